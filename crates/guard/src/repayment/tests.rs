//! The vault index and the redeemer, against the real ledger.

use std::cell::Cell;
use std::time::Instant;

use tovana_ledger::schedule::{Mode, Progress};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Ledger, Origin, Queries, VaultStatus};
use tovana_protocol::{
    Action, Amount, BaseHeight, DepositPurpose, Era, Operation, Parameters, Segment, SignedAction,
    VaultIndex, encode,
};
use tovana_state::{Key, ReadStore, Tree};
use tovana_storage::Database;

use super::own_transfers::{record_transfer_debit, sum_unsettled_debits};
use super::redeemer::{Redeem, RedeemPost, Redeemer};
use super::{Criteria, FreeVault, FreeVaults, IncomingRepayments};

const WATCHER: Actor = Actor::Watcher(0);
const RIVAL: Actor = Actor::Operator(0);
const VAULT_AMOUNT: u64 = 10_000;

struct CountingStore<'a>(&'a Tree, Cell<usize>);

impl ReadStore for CountingStore<'_> {
    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.1.set(self.1.get() + 1);
        self.0.read(key, read)
    }
}

pub(super) fn build_criteria(parameters: &Parameters, base_fee: u64) -> Criteria<'_> {
    Criteria { parameters, base_fee: Amount(base_fee), has_repay: Box::new(|_| true) }
}

pub(super) fn deposit_vaults(
    network: &mut TestNetwork,
    recipient: Actor,
    amounts: impl IntoIterator<Item = u64>,
    signers: &[Actor],
) -> Vec<VaultIndex> {
    let register = |amount| {
        let (vault, transaction) =
            network.build_deposit(recipient.get_address(), Amount(amount), DepositPurpose::Balance);
        network
            .execute_operation(&network.certify_vault(&vault, signers, network.get_height()))
            .unwrap();
        (vault.index, transaction)
    };
    let (indexes, transactions) = amounts.into_iter().map(register).unzip();
    network.mine_block(transactions);
    indexes
}

fn deposit_equal_vaults(
    network: &mut TestNetwork,
    recipient: Actor,
    count: usize,
) -> Vec<VaultIndex> {
    let signers = network.list_seated_actors();
    deposit_vaults(network, recipient, vec![VAULT_AMOUNT; count], &signers)
}

pub(super) fn select_indexes(
    vaults: &mut FreeVaults,
    ledger: &impl Queries,
    balance: u64,
    base_fee: u64,
) -> Vec<VaultIndex> {
    vaults.update(ledger);
    let parameters = Parameters::default();
    let selected =
        vaults.select_vaults(ledger, &build_criteria(&parameters, base_fee), Amount(balance), 64);
    selected.into_iter().map(FreeVault::get_index).collect()
}

fn plan_redeems(redeemer: &mut Redeemer, network: &TestNetwork, mode: Mode) -> Vec<Redeem> {
    let progress = Progress { height: network.get_height(), mode, ..Progress::default() };
    let criteria = build_criteria(&network.config.parameters, 0);
    match redeemer.process_ledger(&network.state, progress, &criteria) {
        None => Vec::new(),
        Some(RedeemPost::Alternatives(redeems)) => redeems,
        Some(RedeemPost::Amounts(_)) => panic!("era 1 cannot decode a Redeem by amount"),
    }
}

fn post_redeems(redeemer: &mut Redeemer, network: &mut TestNetwork, redeems: Vec<Redeem>) {
    let (network_id, key) = (network.config.network_id, WATCHER.derive_key());
    let sign = |Redeem { nonce, vault_indexes }| {
        Operation::from(SignedAction::sign(
            &network_id,
            &key,
            nonce,
            Action::Redeem { vault_indexes },
        ))
    };
    let post = network.build_posted(&redeems.into_iter().map(sign).collect::<Vec<_>>());
    redeemer.record_post(network.mine_block(vec![post]).height);
}

#[test]
fn one_post_redeems_more_vaults_than_one_redeem_holds() {
    let (mut network, mut redeemer) =
        (TestNetwork::start(Era::One), Redeemer::new(WATCHER.get_address(), 0));
    deposit_equal_vaults(&mut network, WATCHER, 1_000);
    let redeems = plan_redeems(&mut redeemer, &network, Mode::Normal);
    assert!(plan_redeems(&mut redeemer, &network, Mode::Normal).is_empty());
    post_redeems(&mut redeemer, &mut network, redeems);
    assert_eq!(network.get_member(WATCHER).assignment_count, 1_000);
}

/// The rival sees each post, and takes the vaults that its first nonce names.
#[test]
fn rival_must_take_hundreds_of_vaults_to_stall_four_posts() {
    for (vault_count, rival_vault_count, max_post_count) in
        [(1, 200, 1), (64, 1, 1), (200, 1, 2), (64, 300, 4)]
    {
        let (mut network, mut redeemer) =
            (TestNetwork::start(Era::One), Redeemer::new(WATCHER.get_address(), 0));
        deposit_equal_vaults(&mut network, WATCHER, vault_count);
        deposit_equal_vaults(&mut network, RIVAL, rival_vault_count);
        let mut stalled_count = 0;
        while network.get_balance(WATCHER) != Amount::ZERO {
            let (redeems, balance) =
                (plan_redeems(&mut redeemer, &network, Mode::Normal), network.get_balance(WATCHER));
            for redeem in redeems.iter().filter(|redeem| redeem.nonce == redeems[0].nonce) {
                let vault_indexes = vec![redeem.vault_indexes[0]];
                let _ = network.execute_action(RIVAL, Action::Redeem { vault_indexes });
            }
            post_redeems(&mut redeemer, &mut network, redeems);
            stalled_count += usize::from(network.get_balance(WATCHER) == balance);
            assert!(stalled_count < max_post_count, "{stalled_count} posts stalled");
        }
    }
}

#[test]
fn replica_gets_a_grace_period_unless_progress_is_forced() {
    let mut network = TestNetwork::start(Era::One);
    deposit_equal_vaults(&mut network, WATCHER, 1);
    let [mut normal, mut forced] = [(); 2].map(|()| Redeemer::new(WATCHER.get_address(), 3));
    assert!(!plan_redeems(&mut forced, &network, Mode::Forced { since: BaseHeight(0) }).is_empty());
    for is_expected in [false, false, false, true] {
        assert_eq!(!plan_redeems(&mut normal, &network, Mode::Normal).is_empty(), is_expected);
        network.mine_block(Vec::new());
    }
}

#[test]
fn vault_that_is_not_worth_its_base_fees_is_left() {
    let (mut network, mut vaults) =
        (TestNetwork::start(Era::One), FreeVaults::new(WATCHER.get_address()));
    let signers = network.list_seated_actors();
    let indexes = deposit_vaults(&mut network, RIVAL, [1, 5_000, 500_000], &signers);
    assert_eq!(select_indexes(&mut vaults, &network.state, 600_000, 0), [indexes[2], indexes[1]]);
    assert_eq!(select_indexes(&mut vaults, &network.state, 600_000, 2_000), [indexes[2]]);
}

#[test]
fn vault_rolls_over_once_no_seated_watcher_has_signed_it() {
    let mut network = TestNetwork::from_era(Era::One, Parameters::default(), 4, 2);
    network.fund_genesis();
    // The other watcher's lease lapses, so the vault does not need its signature.
    network.mine_until(BaseHeight(network.config.parameters.cosigner_lease + 20));
    let mut signers = network.list_seated_actors();
    signers.retain(|signer| *signer != Actor::Watcher(1));
    let indexes = deposit_vaults(&mut network, Actor::User(0), [VAULT_AMOUNT], &signers);
    let mut vaults = FreeVaults::new(RIVAL.get_address());
    let mut list_rollovers = |network: &TestNetwork| -> Vec<_> {
        vaults.update(&network.state);
        // At this base fee, only `rollover_fee` makes the vault worth its slots.
        let criteria = build_criteria(&network.config.parameters, 2_000);
        vaults
            .list_rollovers(&network.state, &criteria, Amount(u64::MAX))
            .map(FreeVault::get_index)
            .collect()
    };
    assert_eq!(list_rollovers(&network), []);
    network.execute_action(WATCHER, Action::Leave).unwrap();
    network.mine_until(network.get_height().add_blocks(network.config.parameters.epoch_length));
    assert_eq!(list_rollovers(&network), indexes);
}

#[test]
fn leaver_keeps_its_balance_while_a_seated_signer_can_redeem() {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 5, 1);
    network.fund_genesis();
    let indexes = deposit_equal_vaults(&mut network, RIVAL, 1);
    let mut vaults = FreeVaults::new(RIVAL.get_address());
    network.execute_action(RIVAL, Action::Leave).unwrap();
    assert_eq!(select_indexes(&mut vaults, &network.state, VAULT_AMOUNT, 0), indexes);
    network.mine_until(network.get_height().add_blocks(network.config.parameters.epoch_length));
    assert_eq!(select_indexes(&mut vaults, &network.state, VAULT_AMOUNT, 0), []);
}

/// A block credits, assigns and frees vaults. The index must equal a new one, after few reads.
fn check_incremental_update(vault_count: u64) {
    let (mut network, address) = (TestNetwork::start(Era::NEWEST), WATCHER.get_address());
    let signers = network.list_seated_actors();
    let indexes = deposit_vaults(
        &mut network,
        RIVAL,
        (0..vault_count).map(|index| VAULT_AMOUNT + index),
        &signers,
    );
    let mut vaults = FreeVaults::new(address);
    for (round, index) in indexes.iter().copied().take(4).enumerate() {
        vaults.update(&network.state);
        let fresh = deposit_equal_vaults(&mut network, RIVAL, 4);
        network
            .execute_action(RIVAL, Action::Redeem { vault_indexes: vec![index, fresh[3]] })
            .unwrap();
        if let Some(previous) = round.checked_sub(1).map(|round| indexes[round]) {
            let transactions =
                vec![network.build_claim(RIVAL, previous), network.build_reject(RIVAL, previous)];
            network.mine_block(transactions);
        }
        network.settle_log();

        let [incremental, rebuilt] = [&mut vaults, &mut FreeVaults::new(address)].map(|vaults| {
            let (store, start) = (CountingStore(&network.state, Cell::new(0)), Instant::now());
            let selected = select_indexes(vaults, &store, VAULT_AMOUNT + round as u64, 0);
            println!("{} reads in {:?}", store.1.get(), start.elapsed());
            (selected, store.1.get())
        });
        assert_eq!(incremental.0, rebuilt.0);
        assert!(incremental.1 <= 40, "the update took {} reads", incremental.1);
    }
}

#[test]
fn update_reads_only_the_vaults_that_changed() {
    check_incremental_update(200);
}

#[test]
#[ignore = "a benchmark, which takes minutes to set up"]
fn measure_an_update_among_200_000_vaults() {
    check_incremental_update(200_000);
}

/// A post publishes its signed Redeems, so anyone can execute one for each nonce ahead of it.
#[test]
fn stranger_that_executes_the_smallest_alternatives_delays_no_repayment() {
    const LARGE_AMOUNT: u64 = 1_000_000_000;
    let (mut network, mut redeemer) =
        (TestNetwork::start(Era::One), Redeemer::new(WATCHER.get_address(), 0));
    let signers = network.list_seated_actors();
    deposit_vaults(&mut network, WATCHER, [LARGE_AMOUNT; 4], &signers);
    deposit_vaults(&mut network, Actor::User(0), [1_000; 4], &signers);
    let redeems = plan_redeems(&mut redeemer, &network, Mode::Normal);
    for alternatives in redeems.chunk_by(|left, right| left.nonce == right.nonce) {
        let sum_free_amounts = |redeem: &&Redeem| -> Option<u64> {
            let records = redeem.vault_indexes.iter().map(|index| network.state.get_vault(*index));
            let free = records.map(|record| record.filter(|it| it.status == VaultStatus::Free));
            free.map(|record| Some(record?.vault.amount.0)).sum()
        };
        let valid = alternatives.iter().filter(|redeem| sum_free_amounts(redeem).is_some());
        let vault_indexes = valid.min_by_key(sum_free_amounts).unwrap().vault_indexes.clone();
        network.execute_action(WATCHER, Action::Redeem { vault_indexes }).unwrap();
    }
    post_redeems(&mut redeemer, &mut network, redeems);
    assert_eq!(network.get_balance(WATCHER), Amount::ZERO);
}

/// Otherwise one exit would wait for that credit, and hold back all later ones, without end.
#[test]
fn credit_is_incoming_only_while_a_vault_can_repay_it() {
    let (mut network, mut incoming) =
        (TestNetwork::start(Era::NEWEST), IncomingRepayments::new(WATCHER.get_address()));
    let parameters = network.config.parameters.clone();
    let vault = network.deposit(WATCHER, parameters.max_vault_amount);
    let has_repay = Box::new(|index| index == vault.index);
    let criteria = Criteria { has_repay, ..build_criteria(&parameters, 0) };
    let mut compute_total = |network: &TestNetwork| {
        incoming.compute_total(&network.state, Progress::default(), &criteria, Amount::ZERO)
    };
    assert_eq!(compute_total(&network), vault.amount);
    network.deposit(RIVAL, vault.amount);
    network.execute_action(RIVAL, Action::Redeem { vault_indexes: vec![vault.index] }).unwrap();
    assert_eq!(compute_total(&network), Amount::ZERO);
}

#[test]
fn vault_must_hold_twelve_base_fees() {
    let (mut network, mut vaults) =
        (TestNetwork::start(Era::NEWEST), FreeVaults::new(WATCHER.get_address()));
    let signers = network.list_seated_actors();
    let indexes = deposit_vaults(&mut network, RIVAL, [23_999, 24_000], &signers);
    assert_eq!(select_indexes(&mut vaults, &network.state, 50_000, 2_000), [indexes[1]]);
}

#[test]
fn only_a_signer_that_is_not_slashed_selects_a_vault() {
    let (mut network, slashed) = (TestNetwork::start(Era::NEWEST), Actor::Operator(1));
    let mut signers = network.list_seated_actors();
    signers.retain(|signer| *signer != RIVAL);
    deposit_vaults(&mut network, RIVAL, [VAULT_AMOUNT], &signers);
    network.mine_block(vec![network.build_claim(slashed, VaultIndex(999))]);
    let selected_counts = [WATCHER, RIVAL, slashed].map(|claimant| {
        let mut vaults = FreeVaults::new(claimant.get_address());
        select_indexes(&mut vaults, &network.state, VAULT_AMOUNT, 0).len()
    });
    assert_eq!(selected_counts, [1, 0, 0]);
}

#[test]
fn selection_fills_one_redeem_whose_vaults_are_then_read_once() {
    let (mut network, mut vaults) =
        (TestNetwork::start(Era::NEWEST), FreeVaults::new(RIVAL.get_address()));
    let indexes = deposit_equal_vaults(&mut network, RIVAL, 65);
    let vault_indexes = select_indexes(&mut vaults, &network.state, 65 * VAULT_AMOUNT, 0);
    assert_eq!(vault_indexes, indexes[..64]);
    network.execute_action(RIVAL, Action::Redeem { vault_indexes }).unwrap();
    vaults.update(&network.state);
    let store = CountingStore(&network.state, Cell::new(0));
    vaults.update(&store);
    assert!(store.1.get() <= 40, "the update took {} reads", store.1.get());
}

#[test]
fn alternatives_are_the_groups_vaults_and_then_those_of_later_groups() {
    let cases: [(_, &[&[usize]]); 2] = [(3, &[&[1], &[2]]), (128, &[&[2, 3], &[2], &[3], &[4]])];
    for (vault_count, expected) in cases {
        let mut network = TestNetwork::start(Era::One);
        let indexes = deposit_equal_vaults(&mut network, WATCHER, vault_count);
        let list_offsets = |redeem: &Redeem| {
            Vec::from_iter(redeem.vault_indexes.iter().map(|it| indexes.binary_search(it).unwrap()))
        };
        let redeems =
            plan_redeems(&mut Redeemer::new(WATCHER.get_address(), 0), &network, Mode::Normal);
        let alternatives = redeems.iter().filter(|redeem| redeem.nonce == 1).map(list_offsets);
        assert_eq!(Vec::from_iter(alternatives), expected);
    }
}

#[test]
fn nonce_count_shrinks_after_a_stalled_post_and_recovers_after_a_complete_one() {
    let (mut network, mut redeemer) =
        (TestNetwork::start(Era::One), Redeemer::new(WATCHER.get_address(), 0));
    for (new_vault_count, expected_nonce_count, is_complete) in
        [(64, 64, false), (63, 16, true), (64, 64, true)]
    {
        deposit_equal_vaults(&mut network, WATCHER, new_vault_count);
        let mut redeems = plan_redeems(&mut redeemer, &network, Mode::Normal);
        let last_nonce = redeems.last().unwrap().nonce;
        assert_eq!(last_nonce - redeems[0].nonce + 1, expected_nonce_count);
        redeems.retain(|redeem| is_complete || redeem.nonce < last_nonce);
        post_redeems(&mut redeemer, &mut network, redeems);
    }
}

#[test]
fn grace_period_restarts_when_the_account_uses_a_nonce() {
    let (mut network, mut redeemer) =
        (TestNetwork::start(Era::One), Redeemer::new(WATCHER.get_address(), 1));
    let indexes = deposit_equal_vaults(&mut network, WATCHER, 2);
    assert!(plan_redeems(&mut redeemer, &network, Mode::Normal).is_empty());
    network.execute_action(WATCHER, Action::Redeem { vault_indexes: vec![indexes[0]] }).unwrap();
    for expected_count in [0, 1] {
        network.mine_blocks(1);
        assert_eq!(plan_redeems(&mut redeemer, &network, Mode::Normal).len(), expected_count);
    }
}

#[test]
fn posted_redeem_leaves_the_funds_of_an_unsettled_transfer() {
    check_redeem_before_transfer(&[15_110, 200]);
}

#[test]
#[should_panic(expected = "the Redeem has taken the transfer's funds")]
fn posted_redeem_leaves_the_funds_of_a_transfer_whose_record_is_lost() {
    check_redeem_before_transfer(&[]);
}

fn check_redeem_before_transfer(recorded_debits: &[u64]) {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    network.fund_genesis();
    deposit_equal_vaults(&mut network, WATCHER, 3);
    let directory = tempfile::tempdir().unwrap();
    let open_database = || Database::open(&directory.path().join("node.redb")).unwrap();
    for &debit in recorded_debits {
        record_transfer_debit(&open_database(), 0, Amount(debit)).unwrap();
    }

    let mut redeemer = Redeemer::new(WATCHER.get_address(), 0);
    redeemer.set_reserved_amount(sum_unsettled_debits(&open_database(), 0).unwrap());
    let parameters = network.config.parameters.clone();
    let post = redeemer.process_ledger(
        &network.state,
        Progress::default(),
        &build_criteria(&parameters, 0),
    );
    let operations = post.unwrap().sign(&network.config.network_id, &WATCHER.derive_key());
    let transaction = network.build_posted(&operations);
    network.mine_block(vec![transaction]);

    let transfer =
        Action::Transfer { recipient: Actor::User(9).get_address(), amount: Amount(15_000) };
    network.execute_action(WATCHER, transfer).expect("the Redeem has taken the transfer's funds");
    assert_eq!(network.get_member(WATCHER).assignment_count, 1);
    assert_eq!(sum_unsettled_debits(&open_database(), 1).unwrap(), Amount::ZERO);
}

/// A deferred transfer has used its nonce, and waits for a credit that the outage has delayed.
#[test]
fn posted_redeem_leaves_the_funds_of_a_deferred_transfer() {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    network.fund_genesis();
    deposit_equal_vaults(&mut network, WATCHER, 3);
    let directory = tempfile::tempdir().unwrap();
    let database = Database::open(&directory.path().join("node.redb")).unwrap();
    record_transfer_debit(&database, 0, Amount(35_110)).unwrap();
    let height = network.chain.append_block(Vec::new());
    let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
    ledger.import_block(Origin::ForcedImport(height), height).unwrap();
    let (payee, amount) = (Actor::User(9), Amount(35_000));
    let expected = network.get_balance(payee).saturating_add(amount);
    let transfer = Action::Transfer { recipient: payee.get_address(), amount };
    network.log_segment(Segment::Operations(vec![encode(&network.sign_action(WATCHER, transfer))]));
    network.mine_blocks(1);

    assert_eq!(network.state.get_account(&WATCHER.get_address()).nonce, 1);
    for settled_nonce in
        [0, super::own_transfers::read_settled_nonce(&network.state, &WATCHER.get_address())]
    {
        let (mut network, parameters) = (network.clone(), network.config.parameters.clone());
        let mut redeemer = Redeemer::new(WATCHER.get_address(), 0);
        redeemer.set_reserved_amount(sum_unsettled_debits(&database, settled_nonce).unwrap());
        let criteria = build_criteria(&parameters, 0);
        if let Some(post) = redeemer.process_ledger(&network.state, Progress::default(), &criteria)
        {
            let operations = post.sign(&network.config.network_id, &WATCHER.derive_key());
            let transaction = network.build_posted(&operations);
            network.mine_block(vec![transaction]);
        }
        let credit = Action::Transfer { recipient: WATCHER.get_address(), amount: Amount(6_000) };
        network.execute_action(Actor::User(0), credit).unwrap();
        network.mine_blocks(1);
        let balance = network.get_balance(payee);
        assert_eq!(balance, expected, "the receipt is void with settled_nonce {settled_nonce}");
    }
}
