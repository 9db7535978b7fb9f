//! A guilty claimant asserts a false trace.

use tovana_circuit::testing::Lie;
use tovana_dispute::{MoveKind, Outcome};
use tovana_protocol::MAX_STAGE_COUNT;

use crate::support::{Fixture, PARAMETERS, Party, Simulation};

#[test]
fn the_deepest_lie_is_disproved_and_its_claim_rejected() {
    let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
    let claims = simulation.file_claims(fixture, &[5]);
    let mut cheater = Party::build_cheater(fixture, Lie::deepest(1));
    let mut watcher = Party::build_honest_challenger(fixture);

    let early_plan = fixture.build_rejecter().plan_rejects(&simulation, claims.clone()).unwrap();
    let early_transactions = early_plan.moves.into_iter().map(|it| it.transaction).collect();
    assert!(simulation.ledger.submit_package(early_transactions).is_err());

    let transcript = simulation.run_game(fixture, |simulation| {
        cheater.play(simulation);
        watcher.play(simulation);
    });
    assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))));
    assert!(transcript.disprove.is_some());
    assert!((20..=MAX_STAGE_COUNT as usize).contains(&transcript.rounds.len()));

    let plan = fixture.build_rejecter().plan_rejects(&simulation, claims.clone()).unwrap();
    plan.moves.into_iter().for_each(|it| watcher.add_move(it));
    watcher.play(&mut simulation);
    simulation.finalize_mempool();
    let reject = watcher.find_move(MoveKind::Reject(claims[0].vault_index)).unwrap();
    assert!(simulation.find_height(&reject.transaction).is_some());
    let expected_margin = PARAMETERS.select_timeout - 1 - PARAMETERS.confirmations;
    assert_eq!(simulation.compute_min_margin(&watcher), i64::from(expected_margin));
}

#[test]
fn a_random_lie_is_disproved_although_the_mempool_drops_transactions() {
    for seed in 0..3 {
        let (fixture, mut simulation) = (Fixture::get_guilty(), Simulation::new());
        let mut cheater = Party::build_cheater(fixture, Lie::random(seed));
        let mut watcher = Party::build_honest_challenger(fixture);
        let transcript = simulation.run_game(fixture, |simulation| {
            watcher.play(simulation);
            if !simulation.get_next_height().is_multiple_of(7) {
                simulation.ledger.clear_mempool();
            }
            cheater.play(simulation);
        });
        assert!(matches!(transcript.outcome, Some(Outcome::Forfeited(_))), "seed {seed}");
        assert!(transcript.disprove.is_some(), "seed {seed}");
    }
}
