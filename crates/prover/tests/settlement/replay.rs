//! Snapshots, restarts and replay give the states of an uninterrupted run.

use std::sync::Arc;

use tovana_circuit::execute_step;
use tovana_protocol::game::Statement;
use tovana_protocol::{BaseHeight, ERA_1_PROGRAM_ROOT};
use tovana_prover::{History, HistoryError, Position, Prover};
use tovana_storage::Disk;

use crate::fixture::Fixture;
use crate::scenarios::*;

pub fn settle_chain(fixture: &Fixture, snapshot_interval: u64) -> History {
    let history = fixture.open_history().with_snapshot_interval(snapshot_interval);
    while history.get_head().get_height() < fixture.tip {
        history.settle_next_height().unwrap();
    }
    history
}

#[test]
fn replay_reaches_every_step_after_old_snapshots_are_thinned() {
    let mut network = start_funded_network();
    run_bridge_scenario(&mut network);
    run_forced_scenario(&mut network);
    let fixture = Fixture::new(&network);
    let history = settle_chain(&fixture, 20);
    let snapshot_count = fixture.disk.list_directory("snapshots".as_ref()).unwrap().len();
    assert!((32..64).contains(&snapshot_count), "{snapshot_count} snapshots");

    for [_, expected] in fixture.list_steps(BaseHeight(0)).into_iter().rev() {
        let position = expected.get_position();
        assert_eq!(
            history.replay_to(position).unwrap().compute_digest(),
            expected.compute_digest()
        );
        if position.is_end() {
            assert_eq!(history.get_digest(position.height).unwrap(), expected.compute_digest());
        }
    }
    let future = history.replay_to(Position::at_end(fixture.tip.next()));
    assert!(matches!(future, Err(HistoryError::NotSettled(_))));
    assert!(matches!(history.settle_next_height(), Err(HistoryError::MissingBlock(_))));
}

#[test]
fn prover_supplies_the_guest_up_to_the_verdict() {
    let mut network = start_funded_network();
    let challenge = network.build_challenge(WATCHER, HONEST);
    let channel_root = challenge.inputs[0].previous_output;
    network.mine_block(vec![challenge]);
    let fixture = Fixture::new(&network);
    let history = Arc::new(settle_chain(&fixture, 20));
    let statement = Statement {
        program_root: ERA_1_PROGRAM_ROOT,
        start_height: BaseHeight(1),
        start_state: history.get_digest(BaseHeight(1)).unwrap(),
        channel_root,
        claim_root: HONEST.build_member().claim_root,
    };
    let mut prover = Prover::new(history);
    for height in fixture.tip.0 - 1..=fixture.tip.0 + 2 {
        for step_index in [0, 1, 2, 3, 4, 45, 21, u32::MAX.into()] {
            execute_step(&mut prover, &statement, BaseHeight(height), step_index).unwrap();
        }
    }
}
