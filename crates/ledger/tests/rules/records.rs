//! The records and events on which the other crates base their decisions.

use tovana_ledger::schedule::Progress;
use tovana_ledger::testkit::{Actor, TestChain, TestNetwork};
use tovana_ledger::{Event, Host, Ledger, LedgerError, Origin, Queries, Totals, VaultStatus};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Amount, BaseHeight, DepositPurpose, Era, MAX_COSIGNING_WATCHERS, Parameters, VaultIndex,
};

const USER: Actor = Actor::User(0);

#[test]
fn totals_are_balanced_only_if_both_sums_exist_and_are_equal() {
    let totals = Totals { balances: Amount(5), vaults: Amount(5), ..Totals::default() };
    assert!(totals.is_balanced());
    assert!(!Totals { stakes: Amount(1), ..totals }.is_balanced());
    let max = Amount(u64::MAX);
    assert!(!Totals { stakes: max, lost_vaults: max, ..totals }.is_balanced());
}

#[test]
fn vault_is_claimable_once_its_assignment_has_settled() {
    let progress = Progress { segment_count: 5, ..Progress::default() };
    let is_claimable = |segment_index| {
        let (claimant, origin) = (USER.get_address(), Origin::Segment(segment_index));
        VaultStatus::Assigned { claimant, origin, is_rollover: false }.is_claimable(&progress)
    };
    assert_eq!([4, 5].map(is_claimable), [true, false]);
    assert!(!VaultStatus::Free.is_claimable(&progress));
}

#[test]
fn next_vault_index_follows_the_last_registered_one() {
    let mut network = TestNetwork::start(Era::One);
    let vault = network.deposit(USER, Amount(1));
    assert_eq!(network.state.get_next_vault_index(), VaultIndex(vault.index.0 + 1));
}

#[test]
fn certificate_for_the_block_that_posts_it_is_early_and_not_expired() {
    let mut network = TestNetwork::start(Era::One);
    let (vault, _) = network.build_deposit(USER.get_address(), Amount(1), DepositPurpose::Balance);
    let height = network.get_height().next();
    let registration = network.certify_vault(&vault, &network.list_seated_actors(), height);
    let post = network.build_posted(&[registration]);
    network.mine_block(vec![post]);
    let [Event::PostedOperation { error_code, .. }] = &network.take_events()[..] else {
        panic!("expected one posted operation");
    };
    let expected = LedgerError::HeightNotImported { height, imported: height };
    assert_eq!(error_code.as_deref(), Some(expected.get_code()));
}

#[test]
fn ledger_opens_once_when_its_last_unfunded_member_is_slashed() {
    for era in Era::ALL {
        let parameters =
            Parameters { max_vault_amount: Amount(40_000_000_000), ..Parameters::default() };
        let mut network = TestNetwork::from_era(era, parameters, 4, 1);
        let (members, amount) =
            (network.list_seated_actors(), network.state.get_totals().unfunded_allocation);
        let (vault, deposit) =
            network.build_deposit(USER.get_address(), amount, DepositPurpose::Allocation);
        network.execute_operation(&network.certify_vault(&vault, &members, BaseHeight(0))).unwrap();
        let claims = members.iter().map(|member| network.build_claim(*member, vault.index));
        let transactions: Vec<_> = [deposit].into_iter().chain(claims).collect();
        let opens_ledger = |transaction| {
            network.mine_block(vec![transaction]);
            network.take_events().contains(&Event::LedgerOpened)
        };
        let results: Vec<_> = transactions.into_iter().map(opens_ledger).collect();
        assert_eq!(results, [false, false, false, false, false, true]);
    }
}

#[test]
fn queued_watchers_count_toward_the_limit_and_start_with_an_endpoint_and_a_lease() {
    let mut network = TestNetwork::start(Era::One);
    let (approvers, stake) =
        (network.list_seated_actors(), network.config.parameters.watcher_stake);
    let mut submit_application = |index| {
        let watcher = Actor::Watcher(index);
        let transfer = Action::Transfer { recipient: watcher.get_address(), amount: stake };
        network.execute_action(Actor::User(index % 8), transfer).unwrap();
        network.execute_action(watcher, network.build_join(watcher, &approvers))
    };
    let limit = MAX_COSIGNING_WATCHERS as u32;
    (1..limit).try_for_each(&mut submit_application).unwrap();
    assert!(matches!(submit_application(limit), Err(LedgerError::LimitReached { .. })));

    let (watcher, height) = (Actor::Watcher(1), network.mine_block(Vec::new()).height);
    let record = network.get_member(watcher);
    assert_eq!((record.endpoint, record.last_seen), (Some(watcher.build_endpoint()), height));
}

struct CountingHost {
    chain: TestChain,
    read_count: usize,
}

impl Host for CountingHost {
    fn count_transactions(&mut self, height: BaseHeight) -> u32 {
        self.chain.count_transactions(height)
    }

    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction> {
        self.read_count += 1;
        self.chain.read_transaction(position)
    }
}

/// Otherwise a transaction would cost settlement its size times the number of its operations.
#[test]
fn import_reads_a_transaction_once_for_all_of_its_steps() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let post = network.build_posted(&vec![network.sign_action(USER, Action::Leave); 3]);
        let height = network.chain.append_block(vec![post]);
        let mut host = CountingHost { chain: network.chain, read_count: 0 };
        let mut ledger = Ledger::new(&network.config, &mut network.state, &mut host);
        ledger.import_block(Origin::ForcedImport(height), height).unwrap();
        assert_eq!(host.read_count, 1);
    }
}
