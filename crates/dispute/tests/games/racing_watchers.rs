//! Two watchers play against one cheater, and one is front-run by the other.

use tovana_circuit::testing::Lie;
use tovana_dispute::{MoveKind, Outcome};

use crate::support::{Fixture, Party, Simulation};

#[test]
fn both_watchers_win_and_the_second_rejects_what_the_first_left() {
    let fixtures = [Fixture::get_guilty(), Fixture::get_second_guilty()];
    let mut simulation = Simulation::new();
    let claims = fixtures.map(|fixture| simulation.file_claims(fixture, &[1, 2, 3, 4]));
    let mut cheaters = fixtures.map(|it| Party::build_cheater(it, Lie::random(10)));
    let mut watchers = fixtures.map(Party::build_honest_challenger);
    simulation.run_game(fixtures[1], |simulation| {
        cheaters.iter_mut().chain(&mut watchers).for_each(|party| party.play(simulation));
    });
    for fixture in fixtures {
        assert!(matches!(simulation.find_outcome(fixture), Some(Outcome::Forfeited(_))));
    }

    let plan_rejects = |simulation: &Simulation, index: usize, claim_count: usize| {
        let claims = claims[index][..claim_count].to_vec();
        fixtures[index].build_rejecter().plan_rejects(simulation, claims).unwrap().moves
    };
    for (index, claim_count) in [(0, 2), (1, 3)] {
        let moves = plan_rejects(&simulation, index, claim_count);
        moves.into_iter().for_each(|it| watchers[index].add_move(it));
    }
    watchers.iter_mut().for_each(|watcher| watcher.play(&mut simulation));
    simulation.finalize_mempool();

    let reject_counts = watchers.map(|watcher| {
        let rejects = watcher.moves.iter().filter(|it| matches!(it.kind, MoveKind::Reject(_)));
        rejects.filter_map(|it| simulation.find_height(&it.transaction)).count()
    });
    assert_eq!(reject_counts, [2, 1]);
    assert!((0..2).all(|index| plan_rejects(&simulation, index, 3).is_empty()));
    let kinds: Vec<_> = plan_rejects(&simulation, 1, 4).iter().map(|it| it.kind).collect();
    assert_eq!(kinds, [MoveKind::Reject(claims[1][3].vault_index)]);
}
