//! A party restarts with nothing but its channel and its seed.

use tovana_circuit::testing::Lie;
use tovana_dispute::Outcome;

use crate::support::{Fixture, Party, Simulation};

/// Replaces `party`, and checks that the new one does not equivocate.
fn restart_party(party: &mut Party, mut restarted: Party, simulation: &Simulation) {
    party.take_moves(simulation);
    restarted.take_moves(simulation);
    assert!(!restarted.moves.is_empty());
    for repeated in &restarted.moves {
        let original = party.find_move(repeated.kind).unwrap();
        assert_eq!(original.transaction, repeated.transaction, "{:?}", repeated.kind);
        assert_eq!(original.deadline, repeated.deadline, "{:?}", repeated.kind);
    }
    *party = restarted;
}

#[test]
fn both_parties_repeat_their_moves_after_a_restart_at_every_stage() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let build_cheater = || Party::build_cheater(fixture, Lie::deepest(6));
    let (mut cheater, mut watcher) = (build_cheater(), Party::build_honest_challenger(fixture));
    let (mut assert_count, mut select_count) = (0, 0);

    let transcript = simulation.run_game(fixture, |simulation| {
        // Each party restarts just as its move falls due.
        let rounds = simulation.read_transcript(fixture).map(|it| it.rounds).unwrap_or_default();
        if assert_count < rounds.len() {
            assert_count += 1;
            restart_party(&mut watcher, Party::build_honest_challenger(fixture), simulation);
        }
        if rounds.get(select_count).is_some_and(|round| round.select.is_some()) {
            select_count += 1;
            restart_party(&mut cheater, build_cheater(), simulation);
        }
        cheater.play(simulation);
        watcher.play(simulation);
    });
    assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))));
    assert!(transcript.disprove.is_some());
}
