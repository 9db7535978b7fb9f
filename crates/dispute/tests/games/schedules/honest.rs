//! The honest party's node. It drives the state machine as the real one does, and it crashes.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_circuit::Player;
use tovana_circuit::testing::ToyTrace;
use tovana_dispute::{AssertLabels, Challenger, Claimant, FalseClaim, GameError, Move, Outcome};
use tovana_simulation::{Coverage, Random};

use super::chain::ModelChain;
use super::checker::check_labels_are_safe;
use super::miner::Miner;
use crate::support::{Fixture, PARAMETERS, UnreliableChain};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Watcher,
    Claimant,
}

/// Everything that a crash loses.
enum Memory {
    Watcher { challenger: Box<Challenger<Player<ToyTrace>>>, has_planned_rejects: bool },
    Claimant(Box<Claimant<Player<ToyTrace>>>),
}

pub struct HonestNode {
    fixture: &'static Fixture,
    role: Role,
    /// `None` while the node is down.
    memory: Option<Memory>,
    start_height: u32,
    crash_probability: f64,
    reads_unfinalized_blocks: bool,
    /// Whether a quorum stores the labels of Asserts that are not final.
    can_store_labels: bool,
    /// They outlive a crash.
    stored_labels: Vec<AssertLabels>,
    false_claims: Vec<FalseClaim>,
    /// Including those made before a crash.
    moves: Vec<Move>,
}

impl HonestNode {
    /// Either party may be away for `challenge_window` before its first move.
    pub fn new(fixture: &'static Fixture, role: Role, random: &mut Random) -> Self {
        let last_height = PARAMETERS.challenge_window - 1;
        Self {
            fixture,
            role,
            memory: None,
            start_height: *[0, random.random_range(0..last_height), last_height]
                .choose(random)
                .unwrap(),
            crash_probability: *[0.0, 0.01, 0.05].choose(random).unwrap(),
            reads_unfinalized_blocks: random.random_bool(0.8),
            can_store_labels: random.random_bool(0.7),
            stored_labels: Vec::new(),
            false_claims: Vec::new(),
            moves: Vec::new(),
        }
    }

    pub fn set_false_claims(&mut self, claims: Vec<FalseClaim>) {
        self.false_claims = claims;
    }

    pub fn get_moves(&self) -> &[Move] {
        &self.moves
    }

    pub fn react_to_chain(
        &mut self,
        chain: &ModelChain,
        miner: &mut Miner,
        random: &mut Random,
        coverage: &Coverage,
    ) {
        let height = chain.get_tip_height();
        if self.memory.is_some() && chain.is_active() && random.random_bool(self.crash_probability)
        {
            coverage.record_case("restart");
            self.memory = None;
            self.start_height = height + random.random_range(0..=self.get_max_downtime_blocks());
        }
        if self.memory.is_none() && height >= self.start_height {
            self.memory = Some(self.build_memory());
            miner.evict_honest();
        } else if !chain.is_active() {
            return;
        }
        let failing_read = random.random_bool(0.1).then(|| random.random_range(0..60));
        for next_move in self.take_moves(chain, failing_read, coverage) {
            check_labels_are_safe(self.fixture, chain, &self.stored_labels, &next_move);
            miner.submit_honest(&next_move);
            self.moves.push(next_move);
        }
    }

    /// The claimant's slack may already be used up, so it restarts at once.
    fn get_max_downtime_blocks(&self) -> u32 {
        match self.role {
            Role::Watcher => PARAMETERS.select_timeout - 1 - PARAMETERS.confirmations,
            Role::Claimant => 0,
        }
    }

    fn build_memory(&self) -> Memory {
        let (fixture, player) = (self.fixture, self.fixture.build_player());
        match self.role {
            Role::Watcher => {
                let mut challenger = fixture.build_challenger(player);
                self.stored_labels.iter().for_each(|labels| challenger.restore_labels(labels));
                Memory::Watcher { challenger: Box::new(challenger), has_planned_rejects: false }
            }
            Role::Claimant => Memory::Claimant(fixture.build_claimant(player).into()),
        }
    }

    fn take_moves(
        &mut self,
        chain: &ModelChain,
        failing_read: Option<u32>,
        coverage: &Coverage,
    ) -> Vec<Move> {
        let Some(memory) = &mut self.memory else { return Vec::new() };
        let mut moves = Vec::new();
        if let Memory::Watcher { challenger, has_planned_rejects } = memory {
            let entries = chain.list_unfinalized_entries();
            for (inclusion, entry) in entries.filter(|_| self.reads_unfinalized_blocks) {
                let labels = challenger.observe_transaction(inclusion, &entry.transaction);
                if let Some(labels) = labels.filter(|_| self.can_store_labels) {
                    challenger.mark_stored(labels.stage);
                    self.stored_labels.push(labels);
                }
            }
            let outcome =
                self.fixture.graph.read_transcript(chain).unwrap().and_then(|it| it.outcome);
            if matches!(outcome, Some(Outcome::Forfeited(_))) && !*has_planned_rejects {
                let claims = self.false_claims.clone();
                *has_planned_rejects = true;
                moves = self.fixture.build_rejecter().plan_rejects(chain, claims).unwrap().moves;
            }
        }
        let chain = UnreliableChain::new(chain, failing_read);
        loop {
            let result = match memory {
                Memory::Watcher { challenger, .. } => challenger.take_move(&chain),
                Memory::Claimant(claimant) => claimant.take_move(&chain),
            };
            match result {
                Ok(Some(next_move)) => moves.push(next_move),
                Ok(None) => return moves,
                Err(GameError::Chain(_)) => coverage.record_case("failed read"),
                Err(error) => panic!("the honest party has no move: {error}"),
            }
        }
    }
}
