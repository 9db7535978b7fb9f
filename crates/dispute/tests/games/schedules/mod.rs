//! Seeded schedules of whole games, in which one party is honest and an adversary controls the
//! other party and the miner.
//!
//! The honest party is the real state machine, on the real stages and transactions. The adversary
//! may delay each of its moves until the deadline that the move states, so a wrong deadline loses.

mod adversary;
mod chain;
mod checker;
mod honest;
mod miner;

use rand::RngExt;
use tovana_dispute::Transcript;
use tovana_dispute::testing::{Cheater, FrivolousChallenger};
use tovana_protocol::MAX_STAGE_COUNT;
use tovana_simulation::{Coverage, Random, expect_failure, run_schedules};

use self::adversary::{Adversary, file_claims};
use self::chain::ModelChain;
use self::honest::{HonestNode, Role};
use self::miner::Miner;
use crate::support::{Fixture, PARAMETERS, get_claimant_keys};

/// The share of schedules whose final chain also runs on the real base ledger, with its scripts.
const REPLAY_PROBABILITY: f64 = 0.05;

struct Game<'a> {
    fixture: &'static Fixture,
    chain: ModelChain,
    miner: Miner,
    node: HonestNode,
    random: Random,
    coverage: &'a Coverage,
}

impl<'a> Game<'a> {
    fn new(role: Role, mut random: Random, coverage: &'a Coverage) -> Self {
        let fixture = match role {
            Role::Watcher => Fixture::get_guilty(),
            Role::Claimant => Fixture::get_innocent(),
        };
        let (miner, node) = (Miner::new(&mut random), HonestNode::new(fixture, role, &mut random));
        Self { fixture, chain: ModelChain::new(), miner, node, random, coverage }
    }

    /// Plays until `is_over`, which must come before any Claim of the first blocks can be repaid.
    fn play(
        &mut self,
        adversary: &mut impl Adversary,
        is_over: impl Fn(&ModelChain) -> bool,
    ) -> Transcript {
        let Self { chain, miner, node, random, coverage, .. } = self;
        while !is_over(chain) {
            assert!(chain.get_tip_height() < 2 * PARAMETERS.claim_timeout, "the game does not end");
            node.react_to_chain(chain, miner, random, coverage);
            if chain.is_active() {
                adversary.react_to_chain(chain, miner, random, coverage);
            }
            miner.extend_chain(chain, random, coverage);
        }
        checker::check_no_equivocation(node.get_moves());
        if random.random_bool(REPLAY_PROBABILITY) {
            checker::check_valid_on_base_ledger(chain);
            coverage.record_case("replay on the base ledger");
        }
        self.fixture.graph.read_transcript(chain).unwrap().expect("no Challenge is final")
    }
}

/// Most games are short, because a round costs tens of milliseconds.
fn choose_round_limit(random: &mut Random) -> usize {
    if random.random_bool(0.15) { MAX_STAGE_COUNT as usize } else { random.random_range(0..6) }
}

fn play_against_cheater(mut game: Game) {
    let mut cheater =
        Cheater::new(get_claimant_keys(), choose_round_limit(&mut game.random), &mut game.random);
    let claims = file_claims(&mut game.chain, &mut game.miner, &mut game.random);
    game.node.set_false_claims(claims.clone());
    let transcript = game.play(&mut cheater, |chain| checker::are_resolved(chain, &claims));
    checker::check_cheater_lost(&game.chain, &transcript, &claims);
    game.coverage.record_case_if(transcript.disprove.is_some(), "Disprove");
    game.coverage.record_case_if(transcript.disprove.is_none(), "Forfeit after a stall");
    game.coverage.record_case_if(transcript.rounds.len() >= 20, "20 or more rounds");
}

fn play_against_frivolous_challenger(mut game: Game) {
    let round_limit = choose_round_limit(&mut game.random);
    let fixture = game.fixture;
    let mut challenger = FrivolousChallenger::new(round_limit, fixture.seed.clone());
    for transaction in challenger.sign_challenge_and_forfeit(fixture.get_messages()) {
        game.miner.submit_hostile(transaction);
    }
    let transcript = game.play(&mut challenger, |chain| checker::has_outcome(chain, fixture));
    checker::check_claimant_won(fixture, &transcript, game.node.get_moves());
    game.coverage.record_case_if(transcript.rounds.len() >= 20, "20 or more rounds");
}

#[test]
fn an_honest_watcher_rejects_every_false_claim() {
    let cases = [
        "Disprove",
        "Forfeit after a stall",
        "replaced witness",
        "restart",
        "failed read",
        "Select before finality",
    ];
    run_schedules(100..=1_000, &cases, |random, coverage| {
        play_against_cheater(Game::new(Role::Watcher, random, coverage));
    });
}

#[test]
fn an_innocent_claimant_dismisses_every_challenge() {
    let cases = ["20 or more rounds", "replaced witness", "restart", "front-run"];
    run_schedules(100..=1_000, &cases, |random, coverage| {
        play_against_frivolous_challenger(Game::new(Role::Claimant, random, coverage));
    });
}

#[test]
fn deadlines_that_are_one_block_late_lose_a_game() {
    expect_failure(20, |random, coverage| {
        let mut game = Game::new(Role::Watcher, random, coverage);
        game.miner.deadline_error_blocks = 1;
        play_against_cheater(game);
    });
}
