//! The watcher's decisions, against the real ledger as its settled one.

use tovana_chain::{Confirmation, ToBitcoin};
use tovana_ledger::Queries;
use tovana_ledger::schedule::get_registry;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{
    Amount, BaseHeight, DepositPurpose, Era, Operation, PERMIT_LIFETIME_BLOCKS, Parameters, Vault,
    VaultIndex,
};

use crate::cosign::permits::cancellation::{CancellationPlanner, MAX_CANCELLATIONS_PER_BLOCK};
use crate::cosign::permits::registration::RegistrationStep::{
    self, Finished, Missed, Post, Submit, Wait,
};
use crate::cosign::permits::registration::{
    SignedDeposit, check_admission_delay, check_certificates,
};

const AMOUNT: Amount = Amount(70_000);
const RECIPIENT: Actor = User(9);

struct Deposit {
    vault: Vault,
    transaction: Transaction,
    registration: Operation,
    record: SignedDeposit,
}

fn start_network() -> TestNetwork {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    network.fund_genesis();
    network
}

fn certify_deposit(network: &mut TestNetwork) -> Deposit {
    let (vault, transaction) =
        network.build_deposit(RECIPIENT.get_address(), AMOUNT, DepositPurpose::Balance);
    let height = network.get_height();
    let registration = network.certify_vault(&vault, &network.list_seated_actors(), height);
    let record = SignedDeposit {
        coordinator: Operator(0).get_address(),
        permit: transaction.inputs[0].previous_output,
        expiry_height: height.add_blocks(PERMIT_LIFETIME_BLOCKS),
        txid: vault.outpoint.txid,
        first_index: vault.index,
        vault_count: 1,
        certificate_height: height,
    };
    Deposit { vault, transaction, registration, record }
}

fn mine_final(network: &mut TestNetwork, transaction: Transaction) -> Option<Confirmation> {
    let txid = transaction.compute_txid().to_bitcoin();
    let position: TransactionPosition = network.mine_block(vec![transaction]);
    Some(Confirmation { txid, position, is_final: true })
}

fn is_signable(network: &TestNetwork, registration: &Operation, tip: BaseHeight) -> bool {
    let Operation::RegisterVault(certificate) = registration else { unreachable!() };
    check_certificates(
        &network.state,
        &get_registry(&network.state),
        vec![(**certificate).clone()],
        tip,
    )
    .is_ok()
}

fn decide_step(
    network: &TestNetwork,
    record: SignedDeposit,
    spend: Option<Confirmation>,
) -> RegistrationStep {
    record.decide_step(
        &network.state,
        &get_registry(&network.state),
        &network.config.parameters,
        record.first_index,
        spend,
        network.get_height(),
    )
}

#[test]
fn permit_needs_a_certificate_that_the_settled_ledger_accepts_with_time_left() {
    let mut network = start_network();
    let Deposit { vault, registration, .. } = certify_deposit(&mut network);
    let (height, signers) = (network.get_height(), network.list_seated_actors());
    let last_tip = height.add_blocks(network.config.parameters.inclusion_timeout);
    assert!(is_signable(&network, &registration, last_tip));
    assert!(!is_signable(&network, &registration, last_tip.next()));
    let unsettled = network.certify_vault(&vault, &signers, height.next());
    let without_quorum = network.certify_vault(&vault, &signers[2..], height);
    assert!(!is_signable(&network, &unsettled, height.next()));
    assert!(!is_signable(&network, &without_quorum, height));

    network.execute_operation(&registration).unwrap();
    assert!(is_signable(&network, &registration, height));
    let other = Vault { index: vault.index, ..certify_deposit(&mut network).vault };
    assert!(!is_signable(&network, &network.certify_vault(&other, &signers, height), height));
}

#[test]
fn permit_is_signed_before_the_opening_of_the_ledger_has_settled() {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    let registration = certify_deposit(&mut network).registration;
    assert!(is_signable(&network, &registration, BaseHeight(20)));
}

#[test]
fn censored_registration_of_a_funded_vault_is_posted_and_credited() {
    let mut network = start_network();
    let Deposit { transaction, registration, record, .. } = certify_deposit(&mut network);
    let spend = mine_final(&mut network, transaction);
    for _ in 0..network.config.parameters.fronting_timeout {
        assert_eq!(decide_step(&network, record, spend), Submit);
        network.mine_blocks(1);
    }
    assert_eq!(decide_step(&network, record, spend), Post);
    let post = network.build_posted(&[registration]);
    network.mine_block(vec![post]);
    assert_eq!(network.get_balance(RECIPIENT), AMOUNT);
    assert_eq!(decide_step(&network, record, spend), Finished);
    assert_eq!(decide_step(&network, SignedDeposit { vault_count: 2, ..record }, spend), Post);
    let reversible = spend.map(|spend| Confirmation { is_final: false, ..spend });
    assert_eq!(decide_step(&network, record, reversible), Wait);
}

#[test]
fn fundable_vault_is_posted_before_its_certificate_expires_however_settlement_lags() {
    let mut network = start_network();
    let record = certify_deposit(&mut network).record;
    let revocation = network.build_spend(&[record.permit], Vec::new());
    let revoked = mine_final(&mut network, revocation);
    let reversible = revoked.map(|spend| Confirmation { is_final: false, ..spend });
    let parameters = &network.config.parameters;
    let due_height = record.get_deadline(parameters).0 - 2 * parameters.challenge_window;
    for (spend, expected) in
        [(None, [Wait, Post]), (reversible, [Wait, Post]), (revoked, [Finished; 2])]
    {
        let decide = |tip| {
            record.decide_step(
                &network.state,
                &get_registry(&network.state),
                parameters,
                VaultIndex(0),
                spend,
                BaseHeight(tip),
            )
        };
        assert_eq!([due_height - 1, due_height].map(decide), expected);
    }
}

#[test]
fn deposit_that_confirms_by_the_deadline_is_posted_later_and_a_miss_is_reported() {
    for (late_blocks, expected_step, expected_balance) in
        [(0, Post, AMOUNT), (1, Missed, Amount::ZERO)]
    {
        let mut network = start_network();
        let Deposit { transaction, registration, record, .. } = certify_deposit(&mut network);
        network.mine_blocks(network.config.parameters.certificate_lifetime - 1 + late_blocks);
        let spend = mine_final(&mut network, transaction);
        network.mine_blocks(1);
        let steps = [spend, None].map(|spend| decide_step(&network, record, spend));
        assert_eq!(steps, [expected_step, Wait]);
        let post = network.build_posted(&[registration]);
        network.mine_block(vec![post]);
        assert_eq!(network.get_balance(RECIPIENT), expected_balance);
    }
}

#[test]
fn only_another_spend_of_an_input_cancels_a_registration() {
    let (mut network, mut planner) = (start_network(), CancellationPlanner::default());
    let Deposit { transaction, registration, record, .. } = certify_deposit(&mut network);
    network.execute_operation(&registration).unwrap();
    let revocation = network.build_spend(&[record.permit], Vec::new());
    let revoked = mine_final(&mut network, revocation);
    let funded = revoked.map(|spend| Confirmation { txid: record.txid.to_bitcoin(), ..spend });
    let submissions = [None, funded, revoked, revoked].map(|spend| {
        planner.update_vaults(&network.state, |_| Ok(Some(transaction.clone()))).unwrap();
        planner.collect_submissions(network.get_height(), |_| Ok(spend)).unwrap()
    });
    assert_eq!(submissions.each_ref().map(Vec::len), [0, 0, 1, 0]);
    network.execute_operation(&submissions[2][0]).unwrap();
    network.mine_blocks(network.config.parameters.fronting_timeout);
    planner.update_vaults(&network.state, |_| unreachable!()).unwrap();
    assert_eq!(planner.collect_post(&network.state, network.get_height()), []);
}

#[test]
fn censored_cancellations_are_posted_one_full_transaction_at_a_time() {
    let (mut network, mut planner) = (start_network(), CancellationPlanner::default());
    let deposits: Vec<_> =
        (0..=MAX_CANCELLATIONS_PER_BLOCK).map(|_| certify_deposit(&mut network)).collect();
    deposits.iter().for_each(|it| network.execute_operation(&it.registration).unwrap());
    let permits: Vec<_> = deposits.iter().map(|deposit| deposit.record.permit).collect();
    let revocation = network.build_spend(&permits, Vec::new());
    let spend = mine_final(&mut network, revocation);
    let lookup_counts = [(); 2].map(|()| {
        let mut count = 0;
        let find_deposit = |vault: &Vault| {
            count += 1;
            Ok(deposits.iter().find(|it| it.vault == *vault).map(|it| it.transaction.clone()))
        };
        planner.update_vaults(&network.state, find_deposit).unwrap();
        count
    });
    let submission_counts = [(); 2]
        .map(|()| planner.collect_submissions(network.get_height(), |_| Ok(spend)).unwrap().len());
    assert_eq!([lookup_counts, submission_counts], [[MAX_CANCELLATIONS_PER_BLOCK, 1]; 2]);

    network.mine_blocks(network.config.parameters.fronting_timeout - 1);
    assert_eq!(planner.collect_post(&network.state, network.get_height()), []);
    network.mine_blocks(1);
    let mut posts = Vec::new();
    for _ in 0..10 {
        let operations = planner.collect_post(&network.state, network.get_height());
        posts.extend((!operations.is_empty()).then(|| network.build_posted(&operations)));
    }
    assert_eq!(posts.len(), 5);
    network.mine_block(posts);
    assert_eq!(network.state.list_registered_vaults().count(), 0);
}

#[test]
fn vault_of_an_earlier_era_is_not_registered() {
    let mut network = start_network();
    let Deposit { transaction, record, .. } = certify_deposit(&mut network);
    let spend = mine_final(&mut network, transaction);
    let (parameters, index) = (&network.config.parameters, VaultIndex(record.first_index.0 + 1));
    let tip = record.get_deadline(parameters);
    let decide = |spend| {
        record.decide_step(
            &network.state,
            &get_registry(&network.state),
            parameters,
            index,
            spend,
            tip,
        )
    };
    assert_eq!([None, spend].map(decide), [Wait, Finished]);
}

#[test]
fn admission_stops_permits_of_the_old_roster_and_makes_its_funded_vaults_due() {
    let mut network = start_network();
    let Deposit { transaction, registration, record, .. } = certify_deposit(&mut network);
    network.mine_admission(Watcher(1));
    assert!(!is_signable(&network, &registration, network.get_height()));
    let spend = mine_final(&mut network, transaction);
    assert_eq!([None, spend].map(|spend| decide_step(&network, record, spend)), [Wait, Post]);

    // An entrant whose lease has lapsed cannot be seated, so it stops no deposit.
    network.mine_blocks(network.config.parameters.cosigner_lease);
    let registration = certify_deposit(&mut network).registration;
    assert!(is_signable(&network, &registration, network.get_height()));
}

#[test]
fn new_watcher_signs_permits_exactly_when_the_old_roster_registers_no_vault() {
    let (mut network, entrant) = (start_network(), Watcher(1));
    network.deposit(entrant, network.config.parameters.watcher_stake);
    network.mine_admission(entrant);
    let registration = certify_deposit(&mut network).registration;
    network.execute_action(entrant, network.build_join(entrant, &[])).unwrap();
    let delay_blocks = network.config.parameters.get_admission_delay();
    for age_blocks in 0..=delay_blocks {
        network.mine_blocks(1);
        let can_sign = [Watcher(0), entrant]
            .map(|it| check_admission_delay(&network.state, &it.get_address()).is_ok());
        assert_eq!(can_sign, [true, age_blocks == delay_blocks]);
        assert_eq!(network.clone().execute_operation(&registration).is_err(), can_sign[1]);
    }
}
