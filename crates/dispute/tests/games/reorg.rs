//! A reorg replaces the witness of an Assert under the same txid.

use bitcoin::Transaction;
use tovana_base::Reorg;
use tovana_circuit::StageId;
use tovana_circuit::testing::Lie;
use tovana_dispute::{Inclusion, MoveKind, Outcome};
use tovana_keys::ToProtocol;
use tovana_protocol::BaseHeight;

use crate::support::{Fixture, Party, Simulation};

/// Confirms one version of the first Assert, then replaces it at 5 confirmations.
/// Returns the claimant of the second version, and the transaction of the first.
fn replace_first_assert(simulation: &mut Simulation, watcher: &mut Party) -> (Party, Transaction) {
    let fixture = Fixture::get_guilty();
    watcher.play(simulation);
    simulation.finalize_mempool();
    let [first, second] = [7, 8].map(|seed| {
        let mut cheater = Party::build_cheater(fixture, Lie::deepest(seed));
        cheater.take_moves(simulation);
        cheater
    });
    let [replaced, replacement] = [&first, &second].map(|it| it.moves[0].transaction.clone());
    assert_eq!(replaced.compute_txid(), replacement.compute_txid());
    assert_ne!(replaced, replacement);

    simulation.ledger.submit_transaction(replaced.clone()).unwrap();
    for _ in 0..5 {
        simulation.ledger.mine_block();
        watcher.play(simulation);
    }
    assert!(watcher.find_move(MoveKind::Select(StageId::FIRST)).is_none());
    let reorg = Reorg { depth: 5, replacements: vec![replacement], ..Reorg::default() };
    simulation.ledger.reorganize(&reorg).unwrap();
    (second, replaced)
}

#[test]
fn the_watcher_answers_only_the_witness_that_became_final() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut watcher = Party::build_honest_challenger(fixture);
    let (mut cheater, _) = replace_first_assert(&mut simulation, &mut watcher);
    let transcript = simulation.run_game(fixture, |simulation| {
        cheater.play(simulation);
        watcher.play(simulation);
    });
    assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))));
    assert!(transcript.disprove.is_some());
}

#[test]
fn a_watcher_that_saw_both_witnesses_disproves_at_once() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut watcher = Party::build_honest_challenger(fixture);
    let (_, replaced) = replace_first_assert(&mut simulation, &mut watcher);

    let mut challenger = fixture.build_challenger(fixture.build_player());
    let txid = replaced.compute_txid().to_protocol();
    challenger.observe_transaction(Inclusion { txid, height: BaseHeight(0) }, &replaced);
    Party::new(move |chain| challenger.take_move(chain)).play(&mut simulation);
    simulation.finalize_mempool();
    let transcript = simulation.read_transcript(fixture).unwrap();
    assert_eq!((transcript.rounds.len(), transcript.disprove.is_some()), (1, true));
}

#[test]
fn an_answer_that_is_computed_early_is_the_same_and_is_revealed_only_at_finality() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut cheater = Party::build_cheater(fixture, Lie::random(1));
    let mut watcher = Party::build_honest_challenger(fixture);
    let mut challenger = fixture.build_challenger(fixture.build_player());
    let mut observer = Party::new(move |simulation| {
        for (inclusion, transaction) in simulation.list_tip_transactions() {
            challenger.observe_transaction(inclusion, &transaction);
        }
        challenger.take_move(simulation)
    });
    let is_disproved = |simulation: &Simulation| {
        simulation.read_transcript(fixture).is_some_and(|transcript| transcript.disprove.is_some())
    };
    simulation.run_until(is_disproved, |simulation| {
        cheater.play(simulation);
        observer.play(simulation);
        watcher.take_moves(simulation);
        let [early, late] = [&observer, &watcher].map(|party| {
            let moves = party.moves.iter().filter(|it| it.kind != MoveKind::Disprove);
            moves.map(|it| &it.transaction).collect::<Vec<_>>()
        });
        assert!(early == late);
    });
    let transcript = simulation.read_transcript(fixture).unwrap();
    let assert_height = transcript.rounds.last().unwrap().assert.height;
    assert_eq!(transcript.disprove.unwrap().height, assert_height.next());
}
