//! Seeded games in both directions: every lie is disproved, and the truth never is.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_protocol::game::{Statement, Verdict};
use tovana_protocol::{BaseHeight, Digest, MAX_STAGE_COUNT};

use super::{create_fixture, find_stage, play_lie};
use crate::game::GAME;
use crate::testing::{Fault, FaultyAsserter, Lie, find_contradiction};
use crate::{
    Asserter, Assertion, CallId, Contradiction, MAX_HEIGHT_COUNT, Player, StageId, StrategyError,
    Trace, execute_step,
};

#[test]
fn deepest_lie_plays_every_level_down_to_one_wrong_gate() {
    for seed in 0..5 {
        let (history, contradiction) = play_lie(&GAME, Lie::deepest(seed));
        assert_eq!(history.len(), MAX_STAGE_COUNT as usize, "{contradiction:?}");
        let Some(Contradiction::Gate { stage, index }) = contradiction else {
            panic!("seed {seed} ends with {contradiction:?}");
        };
        assert_eq!(stage.get_name(), "SHA-256 round");

        // Without that gate, nothing is left to disprove.
        let mut mutant = GAME.clone();
        mutant.stages[usize::from(stage.0)].gates[index].wrong_rows.clear();
        assert_eq!(play_lie(&mutant, Lie::deepest(seed)).1, None);
    }
}

#[test]
fn lie_aimed_at_each_stage_is_disproved_there() {
    for stage in StageId::iterate_all() {
        let has_gates = !GAME.get_stage(stage).gates.is_empty();
        for fault in [Fault::Port].into_iter().chain(has_gates.then_some(Fault::Gate)) {
            let ends_there = |attempt: u64| {
                let lie = Lie::new(100 * u64::from(stage.0) + attempt, stage, fault);
                let contradiction =
                    play_lie(&GAME, lie).1.unwrap_or_else(|| panic!("{lie:?} wins"));
                let is_port = matches!(contradiction, Contradiction::Port { .. });
                contradiction.get_stage() == stage && is_port == (fault == Fault::Port)
            };
            // Few instructions read a preimage, and the others leave no lie to move into advice.
            assert!((0..20).any(ends_there), "{fault:?} never reaches {}", stage.get_name());
        }
    }
}

#[test]
fn random_lies_are_disproved() {
    for seed in 0..100 {
        assert!(play_lie(&GAME, Lie::random(seed)).1.is_some(), "seed {seed}");
    }
}

/// Every call before the first false one is true.
#[test]
fn wrong_select_at_any_stage_lets_the_faulty_asserter_win() {
    let lie = Lie::deepest(2);
    let (statement, trace) = create_fixture(lie.seed, Verdict::Guilty);
    let correct_game = play_lie(&GAME, lie).0;
    let mut game_count = 0;
    for (round_index, assertion) in correct_game.iter().enumerate() {
        let Some(false_call) = assertion.entry.filter(|call| call.index > 0) else { continue };
        let mut faulty_asserter = FaultyAsserter::new(statement, trace.clone(), lie);
        let mut history = correct_game[..round_index].to_vec();
        let mut call = Some(CallId { index: false_call.index - 1, ..false_call });
        while let Some(selected) = call {
            history.push(faulty_asserter.assert_stage(&history, call).unwrap());
            call = selected.get_callee().iterate_calls().next();
        }
        assert_eq!(find_contradiction(&statement, &history), None, "round {round_index}");
        let answer = Player::new(statement, trace.clone()).select_call(&history[..=round_index]);
        assert_eq!(
            answer.unwrap(),
            None,
            "the faulty asserter asserts a false call in round {round_index}"
        );
        game_count += 1;
    }
    assert!(game_count >= 5, "only {game_count} stages have a true call before the false one");
}

#[test]
fn missing_port_constraint_lets_a_lie_win() {
    for name in ["512 heights", "81 steps", "8 instructions", "SHA-256 round"] {
        let lie = Lie { fault: Fault::Port, stage: find_stage(name).0, ..Lie::deepest(7) };
        let (history, Some(Contradiction::Port { stage, entry: Some(entry), .. })) =
            play_lie(&GAME, lie)
        else {
            panic!("the lie at {name} is no port mismatch");
        };
        assert_eq!(history.last().unwrap().stage, stage);
        let mut mutant = GAME.clone();
        mutant.stages[usize::from(entry.stage.0)].calls[usize::from(entry.index)].outputs.clear();
        assert_eq!(play_lie(&mutant, lie).1, None, "{name}");
    }
}

/// The faulty asserter follows the true trace for as long as it has one, so the guest's trap
/// decides.
#[test]
fn forged_block_is_disproved_at_the_trap() {
    // A bit of the signature, the hash, the height and the transaction count.
    for (seed, bit) in (0..).zip([3, 515, 768, 799, 800]) {
        let position = [Some(1), None, Some(1 << 29)];
        let lie = Lie { forged_bit: Some(bit), position, ..Lie::deepest(seed) };
        let contradiction = play_lie(&GAME, lie).1.unwrap().to_string();
        assert!(
            contradiction.ends_with("(decoder) is violated in stage \"instruction\""),
            "{contradiction}"
        );
    }
}

#[test]
fn second_valid_signature_does_not_mislead_the_challenger() {
    for step in [0, 1] {
        let lie =
            Lie { forged_bit: Some(100), position: [Some(1), Some(step), None], ..Lie::deepest(1) };
        let (history, contradiction) = play_lie(&GAME, lie);
        assert_eq!((history.len(), contradiction.is_some()), (MAX_STAGE_COUNT as usize, true));
    }
}

/// These cover a claimed future block, and the padding of each trace up to its last transition.
#[test]
fn lie_after_the_verdict_or_in_padding_is_disproved() {
    let height_count = create_fixture(3, Verdict::Guilty).1.get_height_count();
    let positions = [
        [height_count, 0, 200],
        [height_count + 1, 0, 5],
        [u64::from(MAX_HEIGHT_COUNT) - 1, 4_304_672_099, (1 << 30) - 1],
        [height_count - 1, 1 << 31, 1 << 29],
    ];
    for position in positions {
        let lie = Lie { position: position.map(Some), forged_bit: Some(100), ..Lie::deepest(3) };
        assert!(play_lie(&GAME, lie).1.is_some(), "{position:?}");
    }
}

#[test]
fn false_preimage_is_disproved_in_the_compression() {
    let mut lie = Lie::new(5, find_stage("SHA-256 schedule word").0, Fault::Gate);
    // The toy guest's first preimage instruction.
    lie.position = [Some(0), Some(1), Some(90)];
    let preimage_stage = find_stage("preimage word").0;
    let passes_through = |seed| {
        let (history, contradiction) = play_lie(&GAME, Lie { seed, ..lie });
        let is_below = contradiction.unwrap().get_stage() > preimage_stage;
        is_below && history.iter().any(|assertion| assertion.stage == preimage_stage)
    };
    assert!((0..50).any(passes_through));
}

/// Prefers the first calls of a bisection, which cover the transitions that change the digest.
fn choose_call(rng: &mut ChaCha8Rng, history: &[Assertion]) -> Option<CallId> {
    let stage = history.last()?.stage;
    let is_long = GAME.get_stage(stage).span.is_some_and(|span| span.length > 100);
    let call_count = if is_long && !rng.random_ratio(1, 40) { 1 } else { usize::MAX };
    let calls = || stage.iterate_calls().take(call_count);
    let callee =
        calls().map(CallId::get_callee).collect::<BTreeSet<_>>().into_iter().choose(rng)?;
    calls().filter(|call| call.get_callee() == callee).choose(rng)
}

#[test]
fn honest_claimant_answers_every_selection() {
    let mut reached = BTreeSet::new();
    for seed in 0..300 {
        let (statement, trace) = create_fixture(seed, Verdict::Innocent);
        let mut player = Player::new(statement, trace);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut history = vec![player.assert_stage(&[], None).unwrap()];
        while let Some(call) = choose_call(&mut rng, &history) {
            history.push(player.assert_stage(&history, Some(call)).unwrap());
            if call.get_callee().0 > 28 || seed < 5 {
                assert_eq!(player.select_call(&history).unwrap(), None, "seed {seed}");
            }
        }
        reached.extend(history.iter().map(|assertion| assertion.stage));
        assert_eq!(find_contradiction(&statement, &history), None);
    }
    assert_eq!(reached.len(), StageId::iterate_all().len());
}

#[test]
fn toy_guest_matches_its_trace() {
    let (statement, mut trace) = create_fixture(1, Verdict::Innocent);
    let height_count = trace.get_height_count() as u32;
    for offset in [1, height_count, height_count + 1, height_count + 2] {
        for step_index in [0, 1, 2, 301, 302, 1 << 31] {
            execute_step(
                &mut trace,
                &statement,
                statement.start_height.add_blocks(offset),
                step_index,
            )
            .unwrap();
        }
    }
}

#[test]
fn honest_claimant_reveals_nothing_for_a_statement_that_it_cannot_defend() {
    let assert_first = |verdict, change: fn(&mut Statement)| {
        let (mut statement, trace) = create_fixture(1, verdict);
        change(&mut statement);
        Player::new(statement, trace).assert_stage(&[], None).unwrap_err()
    };
    assert!(matches!(assert_first(Verdict::Guilty, |_| ()), StrategyError::Guilty));
    let error = assert_first(Verdict::Innocent, |statement| statement.program_root = Digest::ZERO);
    assert!(matches!(error, StrategyError::WrongProgram { .. }));
}

#[test]
fn verdict_recorded_before_the_start_still_decides() {
    let (mut statement, mut trace) = create_fixture(1, Verdict::Innocent);
    statement.start_height = BaseHeight(statement.start_height.0 + trace.get_height_count() as u32);
    statement.start_state = trace.get_height_state(statement.start_height).unwrap();
    let mut player = Player::new(statement, trace);
    let mut history = vec![player.assert_stage(&[], None).unwrap()];
    while let Some(call) = history.last().unwrap().stage.iterate_calls().last() {
        history.push(player.assert_stage(&history, Some(call)).unwrap());
    }
}

#[test]
fn history_that_is_not_a_path_is_refused() {
    let (statement, trace) = create_fixture(1, Verdict::Innocent);
    let mut player = Player::new(statement, trace);
    let first = player.assert_stage(&[], None).unwrap();
    let cases = [
        (vec![], Some(CallId { stage: StageId::FIRST, index: 0 })),
        (vec![first.clone()], None),
        (vec![first.clone()], Some(CallId { stage: StageId::FIRST, index: 200 })),
        (vec![first], Some(CallId { stage: StageId(200), index: 0 })),
    ];
    for (history, call) in cases {
        assert!(matches!(player.assert_stage(&history, call), Err(StrategyError::InvalidHistory)));
    }
    assert!(matches!(player.select_call(&[]), Err(StrategyError::InvalidHistory)));
}
