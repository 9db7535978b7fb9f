//! A ledger with vaults and members, and valid inputs for it. Seeds come from here.

use std::sync::LazyLock;

use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::{Attestation, Tag, Transaction};
use tovana_protocol::registry::{Change, RegistryTag};
use tovana_protocol::{
    Action, Amount, AmountRedeem, Application, DepositConflict, DepositPurpose, Digest, Era,
    FormatVersion, InclusionProof, Operation, Parameters, Payment, PaymentIdentity, PaymentKind,
    Proposal, Receipt, Segment, VaultIndex, Vote, Withdrawal, encode, merkle,
};

pub struct Fixture {
    pub network: TestNetwork,
    /// Unsigned, so that a mutated one can be signed again.
    pub actions: Vec<(Actor, Action)>,
    pub operations: Vec<Operation>,
    pub transactions: Vec<Transaction>,
    pub receipt: Receipt,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| build_fixture(Era::One));
pub static ERA_2_FIXTURE: LazyLock<Fixture> = LazyLock::new(|| build_later_fixture(Era::Two));
pub static ERA_3_FIXTURE: LazyLock<Fixture> = LazyLock::new(|| build_later_fixture(Era::Three));

const USER: Actor = Actor::User(0);
const OPERATOR: Actor = Actor::Operator(0);
const WATCHER: Actor = Actor::Watcher(0);
const AMOUNT: Amount = Amount(70_000);

fn build_fixture(era: Era) -> Fixture {
    let mut network = TestNetwork::from_era(era, Parameters::default(), 4, 1);
    network.fund_genesis();
    let vault = network.deposit(OPERATOR, AMOUNT);
    let (withdrawal, connector) = network.build_withdrawal(USER, AMOUNT);
    let position = network.mine_block(vec![connector]);
    let receipt = execute_with_receipt(&mut network);

    let actions = list_actions(&withdrawal, vault.index);
    let (new_vault, deposit) =
        network.build_deposit(USER.get_address(), AMOUNT, DepositPurpose::Balance);
    let operations = vec![
        network.certify_vault(&new_vault, &network.list_seated_actors(), network.get_height()),
        Operation::ProveConnector { sender: USER.get_address(), nonce: 0, position },
        Operation::Heartbeat(network.sign_renewal(OPERATOR)),
        receipt.operation.clone(),
    ];

    let tags = list_tags(&network, &operations);
    let mut transactions = vec![
        deposit,
        network.build_payout(OPERATOR, &[withdrawal]),
        network.build_claim(OPERATOR, vault.index),
        network.build_challenge(WATCHER, OPERATOR),
        network.build_reject(OPERATOR, vault.index),
        network.build_repay(OPERATOR, &vault),
    ];
    transactions.extend(tags.iter().map(|tag| network.build_tagged(Vec::new(), tag)));
    Fixture { network, actions, operations, transactions, receipt }
}

/// Adds the inputs that era 1 lacks.
fn build_later_fixture(era: Era) -> Fixture {
    let mut fixture = build_fixture(era);
    let Fixture { network, actions, operations, transactions, .. } = &mut fixture;
    let deposit = &transactions[0];
    let input = deposit.inputs[0].previous_output;
    let kind = PaymentKind::Transfer { recipient: WATCHER.get_address(), amount: AMOUNT };
    let payment =
        Payment { identity: PaymentIdentity::from_key(Digest::ZERO), reference: "7".into(), kind };
    actions.extend([
        (USER, Action::Pay(payment.into())),
        (USER, network.build_join(USER, &network.list_seated_actors())),
    ]);

    let Operation::RegisterVault(certificate) = &operations[0] else { unreachable!() };
    let spend = network.build_spend(&[input], Vec::new());
    let (vault_index, position) = (certificate.vault.index, network.mine_block(vec![spend]));
    let conflict = DepositConflict { vault_index, deposit: deposit.encode(), input, position };
    let votes = [0, 1]
        .map(|parent_view| Vote::Finalize(Proposal { parent_view, header_digest: Digest::ZERO }));
    let entrant = Actor::Watcher(1);
    let announcement = RegistryTag::Announcement(vec![WATCHER.get_address()]);
    let attestation =
        Attestation::sign(&network.config.network_id, &WATCHER.derive_key(), 0, Digest::ZERO);
    transactions.extend([
        network.build_renewal(WATCHER),
        network.build_renewal(entrant),
        network.build_registry_post(announcement, Amount::ZERO),
        network.build_registry_change(Change::Admit(entrant.get_address()), &[WATCHER, entrant]),
        network.build_tagged(Vec::new(), &Tag::Attestation(attestation)),
    ]);
    let (amount, vault_indexes) = (Amount(u64::MAX), vec![vault_index]);
    let redeem =
        AmountRedeem { counter: 0, amount, vault_indexes, min_substitute_amount: Amount(1) };
    let redeem = redeem.sign(&network.config.network_id, &Actor::Operator(0).derive_key());
    operations.extend([
        Operation::RedeemAmount(redeem.into()),
        Operation::CancelRegistration(conflict.into()),
        Operation::ReportEquivocation(vec![network.build_equivocation(Actor::Operator(2), votes)]),
    ]);
    fixture
}

fn list_actions(withdrawal: &Withdrawal, vault_index: VaultIndex) -> Vec<(Actor, Action)> {
    let endpoint = USER.build_endpoint();
    let application =
        Application { member: USER.build_member(), endpoint: endpoint.clone(), approvals: vec![] };
    vec![
        (USER, Action::Withdraw(withdrawal.clone().into())),
        (USER, Action::Transfer { recipient: WATCHER.get_address(), amount: AMOUNT }),
        (OPERATOR, Action::Redeem { vault_indexes: vec![vault_index] }),
        (USER, Action::Join(application.into())),
        (Actor::User(1), Action::BondWatcher { endpoint: endpoint.clone() }),
        (WATCHER, Action::Announce { endpoint }),
        (Actor::Operator(1), Action::Leave),
        (Actor::Operator(1), Action::ReleaseStake),
    ]
}

fn list_tags(network: &TestNetwork, operations: &[Operation]) -> Vec<Tag> {
    let segment_count = network.quorum.header.segment_count;
    let mut tags = vec![
        Tag::Checkpoint(network.quorum.sign_checkpoint(0).into()),
        Tag::PaidDemand { checkpoint_index: 0 },
        Tag::LeaseRenewal(network.sign_renewal(WATCHER)),
        Tag::Operations(operations.iter().map(encode).collect()),
    ];
    let posts = network.quorum.build_posts(0, 0..segment_count);
    tags.extend(posts.into_iter().map(Tag::PostedSegments));
    tags
}

fn execute_with_receipt(network: &mut TestNetwork) -> Receipt {
    let transfer = Action::Transfer { recipient: USER.get_address(), amount: AMOUNT };
    let operation = network.sign_action(Actor::User(2), transfer);
    network.execute_operation(&operation).expect("the transfer is valid");
    let mut log = merkle::Tree::default();
    network.quorum.segments.iter().map(Segment::compute_digest).for_each(|leaf| log.append(leaf));
    let leaf_count = log.get_leaf_count();
    let proof = InclusionProof {
        operation_proof: merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() },
        segment_proof: log.prove(leaf_count - 1, leaf_count).expect("the log has that leaf"),
    };
    let certified_header = network.quorum.sign_checkpoint(0).certified_header;
    Receipt { version: FormatVersion::V1, operation, proof, certified_header }
}
