//! The cheater stops moving, or delays each move.

use tovana_circuit::testing::Lie;
use tovana_dispute::{MoveKind, Outcome};

use crate::support::{Fixture, PARAMETERS, Party, Simulation};

#[test]
fn no_dismiss_becomes_valid_during_a_stall_at_any_stage() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(2));
    let mut watcher = Party::build_honest_challenger(fixture);
    let transcript = simulation.run_game(fixture, |simulation| {
        // Each Assert waits until the previous Dismiss has had its chance.
        let may_assert = simulation.get_next_height().is_multiple_of(PARAMETERS.select_timeout + 2);
        cheater.play_if(simulation, |it| may_assert || !matches!(it.kind, MoveKind::Assert(_)));
        watcher.play(simulation);
    });
    assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))));
    assert!(transcript.disprove.is_some());
    let dismisses = cheater.moves.iter().filter(|it| matches!(it.kind, MoveKind::Dismiss(_)));
    assert_eq!(dismisses.count(), transcript.rounds.len());
}

#[test]
fn a_cheater_that_stops_for_good_forfeits() {
    for round_count in [0, 1, 4] {
        let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
        let mut cheater = Party::build_cheater(fixture, Lie::deepest(3));
        let mut watcher = Party::build_honest_challenger(fixture);
        let transcript = simulation.run_game(fixture, |simulation| {
            let may_assert = simulation.count_rounds(fixture) < round_count;
            cheater.play_if(simulation, |it| may_assert || !matches!(it.kind, MoveKind::Assert(_)));
            watcher.play(simulation);
        });
        assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))));
        assert_eq!((transcript.rounds.len(), transcript.disprove), (round_count, None));
    }
}
