//! The challenger answers an Assert before it is final, and the cheater then reorganizes.

use std::cell::RefCell;
use std::rc::Rc;

use bitcoin::Transaction;
use tovana_base::Reorg;
use tovana_circuit::StageId;
use tovana_circuit::testing::Lie;
use tovana_dispute::{AssertLabels, MoveKind, Outcome};
use tovana_keys::ToProtocol;
use tovana_protocol::{decode, encode};

use crate::support::{Fixture, PARAMETERS, Party, Simulation};

type Store = Rc<RefCell<Vec<AssertLabels>>>;

/// Restores `store`, and adds the labels of each Assert at the tip to it.
fn start_watcher(fixture: &Fixture, store: &Store) -> Party {
    let (mut challenger, store) = (fixture.build_challenger(fixture.build_player()), store.clone());
    store.borrow().iter().for_each(|labels| challenger.restore_labels(labels));
    Party::new(move |simulation| {
        for (inclusion, transaction) in simulation.list_tip_transactions() {
            if let Some(labels) = challenger.observe_transaction(inclusion, &transaction) {
                challenger.mark_stored(labels.stage);
                store.borrow_mut().push(labels);
            }
        }
        challenger.take_move(simulation)
    })
}

/// Gives the first Assert 5 confirmations and its Select 4. Returns both.
fn answer_first_assert(simulation: &mut Simulation, store: &Store) -> [Transaction; 2] {
    let fixture = Fixture::get_guilty();
    let mut watcher = start_watcher(fixture, store);
    watcher.play(simulation);
    simulation.finalize_mempool();
    let assert = fixture.sign_false_assert(Lie::deepest(7), &[], None);
    simulation.ledger.submit_transaction(assert.clone()).unwrap();
    for _ in 0..5 {
        simulation.ledger.mine_block();
        watcher.play(simulation);
    }
    [assert, watcher.find_move(MoveKind::Select(StageId::FIRST)).unwrap().transaction.clone()]
}

#[test]
fn every_answer_confirms_in_the_block_after_its_assert() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(1));
    let mut watcher = start_watcher(fixture, &Store::default());
    let transcript = simulation.run_game(fixture, |simulation| {
        cheater.play(simulation);
        watcher.play(simulation);
    });
    for round in &transcript.rounds {
        let answer = round.select.or(transcript.disprove).unwrap();
        assert_eq!(answer.height, round.assert.height.next());
    }
}

#[test]
fn a_restarted_watcher_disproves_a_witness_that_was_replaced_under_its_select() {
    let (fixture, mut simulation, store) =
        (Fixture::get_guilty(), Simulation::new(), Store::default());
    let [_, select] = answer_first_assert(&mut simulation, &store);
    let replacements = vec![fixture.sign_false_assert(Lie::deepest(8), &[], None), select];
    simulation.ledger.reorganize(&Reorg { depth: 5, replacements, ..Reorg::default() }).unwrap();
    simulation.finalize_mempool();
    assert!(simulation.read_transcript(fixture).unwrap().rounds[0].select.is_some());

    let mut watcher_without_labels = start_watcher(fixture, &Store::default());
    watcher_without_labels.take_moves(&simulation);
    assert!(watcher_without_labels.find_move(MoveKind::Disprove).is_none());
    start_watcher(fixture, &store).play(&mut simulation);
    simulation.finalize_mempool();
    assert!(simulation.read_transcript(fixture).unwrap().disprove.is_some());
}

#[test]
fn the_game_goes_on_from_an_assert_that_a_reorg_removed_for_good() {
    let (fixture, mut simulation, store) =
        (Fixture::get_guilty(), Simulation::new(), Store::default());
    let [first_assert, select] = answer_first_assert(&mut simulation, &store);
    let second_assert = fixture.sign_second_assert(Lie::deepest(7), [&first_assert, &select]);
    let second_stage =
        fixture.graph.find_asserted_stage(second_assert.compute_txid().to_protocol());

    let mut simulation = Simulation::new();
    Party::build_honest_challenger(fixture).play(&mut simulation);
    simulation.ledger.submit_transaction(second_assert).unwrap();
    simulation.finalize_mempool();
    let mut watcher = start_watcher(fixture, &store);
    let transcript = simulation.run_game(fixture, |simulation| watcher.play(simulation));
    assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))));
    let [round] = transcript.rounds[..] else { panic!("{transcript:?}") };
    let delay_blocks = round.select.unwrap().height.count_blocks_since(round.assert.height);
    assert_eq!((round.stage, delay_blocks), (second_stage.unwrap(), PARAMETERS.confirmations));
}

#[test]
fn labels_that_a_peer_has_altered_are_ignored() {
    let (fixture, mut simulation, store) =
        (Fixture::get_guilty(), Simulation::new(), Store::default());
    answer_first_assert(&mut simulation, &store);
    let bytes = encode(&store.take()[0]);
    // The stage, and the first byte of a label.
    for (index, mask) in [(0, 1), (0, 0xff), (5, 1)] {
        let mut bytes = bytes.clone();
        bytes[index] ^= mask;
        store.borrow_mut().push(decode(&bytes).unwrap());
    }
    simulation.finalize_mempool();
    let mut watcher = start_watcher(fixture, &store);
    watcher.take_moves(&simulation);
    assert_eq!(Vec::from_iter(watcher.moves.iter().map(|it| it.kind)), [MoveKind::Forfeit]);
}
