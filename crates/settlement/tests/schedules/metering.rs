//! Settlement executes only what a header declares, and only as fast as the budget allows.

use tovana_ledger::cost::MAX_HEIGHT_COST;
use tovana_ledger::testkit::Actor::{Operator, User};
use tovana_ledger::testkit::{TestNetwork, compare_eras};
use tovana_ledger::{Queries, schedule, write_genesis_state};
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Amount, BaseHeight, Era, MAX_OPERATION_BYTES, Parameters, Segment};
use tovana_settlement::testing::{settle_height, trace_height};
use tovana_settlement::{Records, Settlement};
use tovana_state::Tree;

const WINDOW: u32 = 20;

fn start_network(era: Era) -> TestNetwork {
    let parameters = Parameters { availability_window: WINDOW, ..Parameters::default() };
    let mut network = TestNetwork::from_era(era, parameters, 4, 1);
    network.fund_genesis();
    network
}

fn settle_to(network: &TestNetwork, height: BaseHeight) -> Settlement<Tree> {
    let mut ledger = Tree::default();
    write_genesis_state(&mut ledger, &network.genesis, &network.balances).unwrap();
    let mut settlement = Settlement::from_genesis(&network.genesis, ledger, Tree::default());
    (0..height.0).for_each(|_| settle_height(&mut settlement, network, u64::MAX));
    settlement
}

fn execute_transfer(network: &mut TestNetwork) {
    let transfer = Action::Transfer { recipient: User(1).get_address(), amount: Amount(1) };
    network.execute_action(User(0), transfer).unwrap();
}

/// Each operation fails, and is one step.
#[test]
fn failed_operations_count_toward_the_budget_of_a_height() {
    let is_within_budget = |era| {
        let mut network = start_network(era);
        let segment = Segment::Operations(vec![vec![0xff; MAX_OPERATION_BYTES]; 7]);
        let max_byte_count =
            if era >= Era::Three { MAX_HEIGHT_COST / 2 * 5 } else { MAX_HEIGHT_COST };
        (0..max_byte_count / 91_400).for_each(|_| network.quorum.append_segment(segment.clone()));
        execute_transfer(&mut network);
        let (expected_root, due_height) =
            (network.state.compute_root(), network.get_height().add_blocks(WINDOW));
        network.post_checkpoint();
        network.mine_blocks(WINDOW + 1);

        let (mut settlement, mut step_count) = (settle_to(&network, due_height), 0);
        trace_height(&mut settlement, &network, 1, |_| step_count += 1);
        settle_height(&mut settlement, &network, u64::MAX);
        assert_eq!(settlement.ledger.compute_root(), expected_root);
        step_count <= max_byte_count / MAX_OPERATION_BYTES as u64 * 8 / 7
    };
    assert_eq!(compare_eras(is_within_budget), [false, true]);
}

#[test]
fn segments_and_imports_that_a_header_does_not_declare_are_no_ops() {
    let run_history = |era| {
        let mut network = start_network(era);
        let declared = network.quorum.header.clone();
        network.mine_blocks(1);
        network.log_segment(Segment::Operations(vec![vec![0xff; MAX_OPERATION_BYTES]]));
        execute_transfer(&mut network);
        network.quorum.header.byte_count = declared.byte_count;
        network.quorum.header.base_height = declared.base_height;
        network.settle_log();
        let ledger = settle_to(&network, network.get_height()).ledger;
        let import_count = ledger.get_imported_height().count_blocks_since(declared.base_height);
        (import_count, ledger.get_account(&User(0).get_address()).nonce)
    };
    assert_eq!(compare_eras(run_history), [(1, 1), (0, 0)]);
}

#[test]
fn assignment_backs_a_claim_only_once_its_whole_checkpoint_has_settled() {
    for (delay_blocks, expected) in [(0, false), (1, true)] {
        let (mut network, claimant) = (start_network(Era::NEWEST), Operator(0));
        let index = network.deposit(claimant, Amount(70_000)).index;
        network.execute_action(claimant, Action::Redeem { vault_indexes: vec![index] }).unwrap();
        network.mine_blocks(100);
        network.post_checkpoint();
        network.mine_blocks(WINDOW - 1 + delay_blocks);
        network.mine_block(vec![network.build_claim(claimant, index)]);

        let Settlement { ledger, records, .. } = settle_to(&network, network.get_height());
        assert_eq!(ledger.list_assigned_vaults().count(), 1);
        assert_eq!(schedule::get_progress(&records), schedule::get_progress(&network.state));
        let verdicts = [
            records.get_claim_verdict(&claimant.build_member().claim_root, index),
            network.state.list_open_claims().next().map(|claim| claim.is_true),
        ];
        assert_eq!(verdicts, [Some(expected); 2]);
    }
}

#[test]
fn forced_import_settles_ahead_of_an_assignment_in_a_partial_checkpoint() {
    let mut network = start_network(Era::NEWEST);
    let [logged, posted] = [Operator(0), Operator(1)].map(|claimant| {
        let vault_indexes = vec![network.deposit(claimant, Amount(70_000)).index];
        network.sign_action(claimant, Action::Redeem { vault_indexes })
    });
    network.execute_operation(&logged).unwrap();
    network.quorum.header.byte_count += 5 * MAX_HEIGHT_COST;
    let checkpoint = Tag::Checkpoint(network.quorum.sign_checkpoint(0).into());
    let post = network.build_posted(&[posted]);
    network.mine_block(vec![post]);
    network.mine_blocks(network.config.parameters.inclusion_timeout - WINDOW - 2);
    network.mine_tag(&checkpoint);
    network.mine_blocks(WINDOW + 1);

    let Settlement { ledger, records, .. } = settle_to(&network, network.get_height());
    let progress = schedule::get_progress(&records);
    let assigned = ledger.list_assigned_vaults();
    assert!(assigned.map(|record| record.status.is_claimable(&progress)).eq([false, true]));
}

/// A quorum that withheld its imports would otherwise get the discount without the ledger's quota.
#[test]
fn discount_starts_only_once_the_settled_imports_have_reached_era_3() {
    let mut network = start_network(Era::Two);
    network.settle_log();
    network.mine_commit_to(Era::Three);
    network.mine_blocks(2 * WINDOW);
    let height_counts = [(); 2].map(|()| {
        network.quorum.header.byte_count += 10 * MAX_HEIGHT_COST;
        let due_height = network.get_height().add_blocks(1 + WINDOW);
        network.settle_log();
        network.get_height().count_blocks_since(due_height)
    });
    assert_eq!(height_counts, [10, 4]);
}
