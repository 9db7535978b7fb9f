//! The cheater moves earlier than the order of play suggests.

use tovana_circuit::StageId;
use tovana_circuit::testing::Lie;
use tovana_dispute::{FinalizedChain, MoveKind};

use crate::support::{Fixture, Party, Simulation};

#[test]
fn an_assert_in_the_block_of_the_challenge_is_answered() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut watcher = Party::build_honest_challenger(fixture);
    watcher.play(&mut simulation);

    let assert = fixture.sign_false_assert(Lie::deepest(9), &[], None);
    simulation.ledger.submit_transaction(assert).unwrap();
    simulation.finalize_mempool();
    watcher.play(&mut simulation);
    simulation.finalize_mempool();

    let transcript = simulation.read_transcript(fixture).unwrap();
    assert_eq!(transcript.rounds[0].assert.height, transcript.challenge.height);
    assert!(transcript.rounds[0].select.is_some());
}

#[test]
fn an_assert_that_overtakes_its_select_is_answered_too_after_a_restart() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(9));
    let mut watcher = Party::build_honest_challenger(fixture);
    let transcript = simulation.start_game(fixture, [&mut cheater, &mut watcher]);
    watcher.take_moves(&simulation);

    // The cheater reads the selection from a Select that never confirms.
    let select = &watcher.find_move(MoveKind::Select(StageId::FIRST)).unwrap().transaction;
    let first_assert = simulation.get_transaction(transcript.rounds[0].assert.txid).unwrap();
    let assert = fixture.sign_second_assert(Lie::deepest(9), [&first_assert, select]);
    simulation.ledger.submit_transaction(assert).unwrap();
    simulation.finalize_mempool();

    Party::build_honest_challenger(fixture).play(&mut simulation);
    simulation.finalize_mempool();
    let rounds = simulation.read_transcript(fixture).unwrap().rounds;
    assert_eq!(rounds.len(), 2);
    assert!(rounds.iter().all(|round| round.select.is_some()));
}
