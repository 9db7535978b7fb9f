use tovana_ledger::testkit::Actor::{Operator, User, Watcher};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Event, Queries};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Amount, DepositPurpose, Era, Operation, Parameters, Vault, VaultCertificate, VaultIndex,
};

use crate::assert_refused;

const AMOUNT: Amount = Amount(70_000);
const RECIPIENT: Actor = User(99);
const SIGNERS: [Actor; 4] = [Operator(0), Operator(1), Operator(2), Watcher(0)];

fn build_deposit(network: &mut TestNetwork) -> (Vault, Transaction) {
    network.build_deposit(RECIPIENT.get_address(), AMOUNT, DepositPurpose::Balance)
}

fn certify_vault(network: &TestNetwork, vault: &Vault) -> Operation {
    network.certify_vault(vault, &SIGNERS, network.get_height())
}

#[test]
fn deposit_is_credited_once_in_either_order() {
    for era in Era::ALL {
        for is_registered_first in [true, false] {
            let mut network = TestNetwork::start(era);
            let (vault, transaction) = build_deposit(&mut network);
            let registration = certify_vault(&network, &vault);
            let posted = network.build_posted(std::slice::from_ref(&registration));
            let mut blocks = [posted, transaction];
            if !is_registered_first {
                blocks.reverse();
            }
            for (transaction, expected) in blocks.into_iter().zip([Amount::ZERO, AMOUNT]) {
                network.mine_block(vec![transaction]);
                assert_eq!(network.get_balance(RECIPIENT), expected);
            }
            assert_refused(network.execute_operation(&registration), "vault_registered");
            let renamed = certify_vault(&network, &Vault { index: VaultIndex(5_000), ..vault });
            assert_refused(network.execute_operation(&renamed), "vault_outpoint_conflict");
        }
    }
}

#[test]
fn certificate_that_overstates_the_output_credits_nothing() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let overstate = |vault| Vault { amount: Amount(AMOUNT.0 + 1), ..vault };
        let (early, early_transaction) = build_deposit(&mut network);
        let (late, late_transaction) = build_deposit(&mut network);
        network.execute_operation(&certify_vault(&network, &overstate(early))).unwrap();
        network.mine_block(vec![early_transaction, late_transaction]);
        let result = network.execute_operation(&certify_vault(&network, &overstate(late)));
        assert_refused(result, "vault_outpoint_conflict");
        assert_eq!(network.get_balance(RECIPIENT), Amount::ZERO);
    }
}

#[test]
fn output_spent_before_its_registration_credits_nothing() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (vault, transaction) = build_deposit(&mut network);
        let spend = network.build_spend(&[vault.outpoint], Vec::new());
        network.mine_block(vec![transaction, spend]);
        network.execute_operation(&certify_vault(&network, &vault)).unwrap();
        assert_eq!(network.get_balance(RECIPIENT), Amount::ZERO);
    }
}

#[test]
fn registration_needs_a_quorum_and_every_live_watcher() {
    for era in Era::ALL {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 40, 2);
        let stake = network.config.parameters.operator_stake;
        let (vault, _) =
            network.build_deposit(Operator(0).get_address(), stake, DepositPurpose::Stake);
        let mut register = |operator_count, others: &[Actor]| {
            let signers: Vec<_> =
                (0..operator_count).map(Operator).chain(others.to_vec()).collect();
            network.execute_operation(&network.certify_vault(
                &vault,
                &signers,
                network.get_height(),
            ))
        };
        assert_refused(register(26, &[Watcher(0), Watcher(1)]), "no_quorum");
        assert_refused(register(40, &[Watcher(0)]), "missing_watcher");
        assert_refused(register(27, &[Watcher(0), Watcher(1), Operator(40)]), "unknown_signer");
        register(27, &[Watcher(0), Watcher(1)]).unwrap();
    }
}

#[test]
fn watcher_is_required_until_its_lease_ends() {
    let mut network = TestNetwork::from_era(Era::One, Parameters::default(), 4, 2);
    network.fund_genesis();
    let renewal = network.sign_renewal(Watcher(1));
    let last_live_height = renewal.height.add_blocks(network.config.parameters.cosigner_lease);
    let tag = Tag::LeaseRenewal(renewal);
    // The second copy is a replay, which must not extend the lease.
    for _ in 0..2 {
        let transaction = network.build_tagged(Vec::new(), &tag);
        network.mine_block(vec![transaction]);
    }
    network.mine_until(last_live_height.next());

    let (vault, _) = build_deposit(&mut network);
    let mut register = |signers: &[Actor], height| {
        network.execute_operation(&network.certify_vault(&vault, signers, height))
    };
    assert_refused(register(&SIGNERS, last_live_height), "missing_watcher");
    assert_refused(register(&SIGNERS[..3], last_live_height.next()), "no_watcher");
    register(&SIGNERS, last_live_height.next()).unwrap();
}

#[test]
fn certificate_can_be_neither_postdated_nor_backdated() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let height = network.get_height();
        let register = |network: &mut TestNetwork, height| {
            let (vault, _) = build_deposit(network);
            network.execute_operation(&network.certify_vault(&vault, &SIGNERS, height))
        };
        assert_refused(register(&mut network, height.next()), "height_not_imported");
        network.mine_until(height.add_blocks(network.config.parameters.certificate_lifetime));
        register(&mut network, height).unwrap();
        network.mine_block(Vec::new());
        assert_refused(register(&mut network, height), "certificate_expired");
    }
}

#[test]
fn each_invalid_certificate_has_its_own_code() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let (vault, _) = build_deposit(&mut network);
        let Operation::RegisterVault(valid) = certify_vault(&network, &vault) else {
            unreachable!()
        };
        let changes: [(fn(&mut VaultCertificate), _); 7] = [
            (|it| it.vault.recipient = User(0).get_address(), "malformed_certificate"),
            (|it| it.signatures.swap(0, 1), "malformed_certificate"),
            (|it| it.signatures[3].1.0[0] ^= 1, "invalid_signature"),
            (|it| it.statement.signer_set.0[0] ^= 1, "signer_set_mismatch"),
            (|it| it.vault.amount = Amount::ZERO, "vault_amount_out_of_range"),
            (|it| it.vault.amount = Amount(u64::MAX), "vault_amount_out_of_range"),
            (|it| it.vault.index = VaultIndex(VAULT_INDEX_COUNT), "vault_index_out_of_range"),
        ];
        for (change, code) in changes {
            let mut certificate = valid.clone();
            change(&mut certificate);
            assert_refused(network.execute_operation(&Operation::RegisterVault(certificate)), code);
        }
    }
}

#[test]
fn ledger_opens_at_the_last_genesis_deposit() {
    let parameters = Parameters { max_vault_amount: Amount(u64::MAX), ..Parameters::default() };
    let mut network = TestNetwork::from_era(Era::One, parameters, 3, 1);
    let (vault, _) = build_deposit(&mut network);
    assert_refused(network.execute_operation(&certify_vault(&network, &vault)), "not_open");

    let stakes =
        SIGNERS.map(|it| (it, network.get_member(it).unfunded_stake, DepositPurpose::Stake));
    let allocation = (RECIPIENT, network.genesis.allocation.total, DepositPurpose::Allocation);
    for (recipient, need, purpose) in stakes.into_iter().chain([allocation]) {
        assert!(!network.state.is_open());
        let (vault, transaction) =
            network.build_deposit(recipient.get_address(), Amount(need.0 + 9), purpose);
        network.execute_operation(&certify_vault(&network, &vault)).unwrap();
        network.mine_block(vec![transaction]);
        assert_eq!(network.get_balance(recipient), Amount(9), "the excess goes to the balance");
    }
    assert_eq!(network.take_events().last(), Some(&Event::LedgerOpened));
}
