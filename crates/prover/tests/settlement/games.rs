//! Whole dispute games on the real guest, over a chain with every kind of step.

use std::sync::{Arc, LazyLock};

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tovana_circuit::testing::{FaultyAsserter, Lie, find_call_at, find_contradiction};
use tovana_circuit::{Asserter, Assertion, Player, Statement, execute_step};
use tovana_protocol::{BaseHeight, ERA_1_PROGRAM_ROOT, MAX_STAGE_COUNT};
use tovana_prover::{History, Prover};

use crate::fixture::Fixture;
use crate::scenarios::*;

struct Dispute {
    history: Arc<History>,
    innocent: Statement,
    guilty: Statement,
    /// The (height, step index) of every step, and of the one that reads the verdicts.
    steps: Vec<(BaseHeight, u64)>,
    _fixture: Fixture,
}

static DISPUTE: LazyLock<Dispute> = LazyLock::new(|| {
    let mut network = start_funded_network();
    run_bridge_scenario(&mut network);
    run_availability_scenario(&mut network);
    run_forced_scenario(&mut network);
    run_malformed_scenario(&mut network);
    let challenges =
        [HONEST, CHEATER].map(|actor| (actor, network.build_challenge(WATCHER, actor)));
    network.mine_block(challenges.iter().map(|(_, challenge)| challenge.clone()).collect());

    let fixture = Fixture::new(&network);
    let history = fixture.open_history();
    let mut steps = Vec::new();
    for height in (1..=fixture.tip.0).map(BaseHeight) {
        let step_count = history.settle_next_height().unwrap().get_step_count();
        steps.extend((0..step_count).map(|step_index| (height, step_index)));
    }
    steps.push((fixture.tip.next(), 0));
    let [innocent, guilty] = challenges.map(|(actor, challenge)| Statement {
        program_root: ERA_1_PROGRAM_ROOT,
        start_height: BaseHeight(0),
        start_state: history.get_digest(BaseHeight(0)).unwrap(),
        channel_root: challenge.inputs[0].previous_output,
        claim_root: actor.build_member().claim_root,
    });
    Dispute { history: Arc::new(history), innocent, guilty, steps, _fixture: fixture }
});

fn create_prover() -> Prover {
    Prover::new(DISPUTE.history.clone())
}

/// Returns the indexes of a height, of a step and of an instruction that the guest executes in it.
fn choose_position(statement: &Statement, seed: u64) -> [u64; 3] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let steps = &DISPUTE.steps;
    // Most steps belong to empty blocks, which have few.
    let &(height, step_index) = match seed {
        0 => steps.last().unwrap(),
        _ => steps
            .choose_weighted(&mut rng, |(_, step_index)| (step_index + 1).min(8).pow(2))
            .unwrap(),
    };
    let instruction_count =
        execute_step(&mut create_prover(), statement, height, step_index).unwrap();
    [u64::from(height.0) - 1, step_index, rng.random_range(0..instruction_count)]
}

/// Returns the assertions up to the one that the challenger can disprove.
fn play_lie(lie: Lie) -> Vec<Assertion> {
    let mut faulty_asserter = FaultyAsserter::new(DISPUTE.guilty, create_prover(), lie);
    let mut challenger = Player::new(DISPUTE.guilty, create_prover());
    let mut history = vec![faulty_asserter.assert_stage(&[], None).unwrap()];
    while let Some(call) = challenger.select_call(&history).unwrap() {
        history.push(faulty_asserter.assert_stage(&history, Some(call)).unwrap());
    }
    assert!(find_contradiction(&DISPUTE.guilty, &history).is_some(), "{lie:?} wins");
    history
}

#[test]
fn lie_at_a_random_instruction_ends_at_a_gate() {
    (0..12).into_par_iter().for_each(|seed| {
        let position = choose_position(&DISPUTE.guilty, seed).map(Some);
        let history = play_lie(Lie { position, ..Lie::deepest(seed) });
        assert_eq!(history.len(), MAX_STAGE_COUNT as usize, "seed {seed}");
    });
}

#[test]
fn random_lies_are_disproved() {
    (0..20).into_par_iter().for_each(|seed| drop(play_lie(Lie::random(seed))));
}

#[test]
fn forged_block_is_disproved_at_the_trap() {
    // A bit of the signature, the hash, the height and the transaction count.
    [3, 515, 770, 801].into_par_iter().for_each(|bit| {
        let position = [Some(3), Some(0), Some(1 << 29)];
        let history = play_lie(Lie { forged_bit: Some(bit), position, ..Lie::deepest(1) });
        assert_eq!(history.last().unwrap().stage.get_name(), "instruction");
    });
}

#[test]
fn honest_claimant_defends_a_random_instruction() {
    (0..24).into_par_iter().for_each(|seed| {
        let position = choose_position(&DISPUTE.innocent, seed);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut claimant = Player::new(DISPUTE.innocent, create_prover());
        let mut history = vec![claimant.assert_stage(&[], None).unwrap()];
        while let Some(call) = find_call_at(&history, position)
            .or_else(|| history.last()?.stage.iterate_calls().choose(&mut rng))
        {
            history.push(claimant.assert_stage(&history, Some(call)).unwrap());
        }
        assert!(history.iter().any(|assertion| assertion.stage.get_name() == "instruction"));
        assert_eq!(find_contradiction(&DISPUTE.innocent, &history), None);
    });
}
