//! The node and the chain must agree on each timeout T at T - 1, T and T + 1.

use tovana_circuit::StageId;
use tovana_circuit::testing::Lie;
use tovana_dispute::{Move, MoveKind};
use tovana_protocol::MAX_STAGE_COUNT;

use crate::support::{Fixture, PARAMETERS, Party, Simulation, sign_repay};

/// Checks that the first block that can hold `transaction` is at `expected_height`.
fn check_first_valid_height(
    simulation: &mut Simulation,
    transaction: &bitcoin::Transaction,
    expected_height: u32,
) {
    for (height, is_valid) in (expected_height - 1..).zip([false, true, true]) {
        simulation.mine_until_next_height(height);
        let result = simulation.ledger.submit_transaction(transaction.clone());
        assert_eq!(result.is_ok(), is_valid, "height {height}: {result:?}");
        simulation.ledger.clear_mempool();
    }
}

fn start_game(simulation: &mut Simulation) -> (Party, Party) {
    let fixture = Fixture::get_guilty();
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(4));
    let mut watcher = Party::build_honest_challenger(fixture);
    simulation.start_game(fixture, [&mut cheater, &mut watcher]);
    cheater.take_moves(simulation);
    watcher.take_moves(simulation);
    (cheater, watcher)
}

fn get_move(party: &Party, kind: MoveKind) -> &Move {
    party.find_move(kind).unwrap()
}

#[test]
fn dismiss_is_valid_from_the_block_after_the_deadline_of_select() {
    let mut simulation = Simulation::new();
    let (cheater, watcher) = start_game(&mut simulation);
    let assert = get_move(&cheater, MoveKind::Assert(StageId::FIRST));
    let height = simulation.find_height(&assert.transaction).unwrap() + PARAMETERS.select_timeout;

    assert_eq!(get_move(&watcher, MoveKind::Select(StageId::FIRST)).deadline.0, height - 1);
    let dismiss = get_move(&cheater, MoveKind::Dismiss(StageId::FIRST));
    check_first_valid_height(&mut simulation, &dismiss.transaction, height);
}

#[test]
fn forfeit_is_valid_from_the_block_after_the_deadline_of_the_last_dismiss() {
    let mut simulation = Simulation::new();
    let (cheater, watcher) = start_game(&mut simulation);
    let challenge = get_move(&watcher, MoveKind::Challenge);
    let height = simulation.find_height(&challenge.transaction).unwrap() + PARAMETERS.game_timeout;

    // A Select can replace this Dismiss, and every later stage then needs its time.
    let later_blocks =
        (MAX_STAGE_COUNT - 1) * (PARAMETERS.select_timeout + PARAMETERS.confirmations);
    let dismiss = get_move(&cheater, MoveKind::Dismiss(StageId::FIRST));
    assert_eq!(dismiss.deadline.0 + later_blocks, height - 1);
    let forfeit = get_move(&watcher, MoveKind::Forfeit);
    check_first_valid_height(&mut simulation, &forfeit.transaction, height);
}

#[test]
fn repay_is_valid_from_the_block_after_the_deadline_of_reject() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let claims = simulation.file_claims(fixture, &[9]);
    let height = claims[0].height.0 + PARAMETERS.claim_timeout;

    let repay = sign_repay(&claims[0]);
    let plan = fixture.build_rejecter().plan_rejects(&simulation, claims).unwrap();
    assert_eq!(plan.moves.last().unwrap().deadline.0, height - 1);
    check_first_valid_height(&mut simulation, &repay, height);
}
