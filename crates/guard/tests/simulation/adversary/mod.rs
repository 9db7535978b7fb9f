//! The operators, the other users of the base ledger and the watcher's hardware, acting together.
//!
//! It sees the mempool and the watcher's state, and moves both before and after the watcher in each
//! block interval. Its only limits are those of [`faults`] and the price of whole blocks.

mod challenge;
mod claimant;
mod faults;
mod market;
mod outbox;
mod presigning;

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_dispute::setup::Offer;
use tovana_guard::dispute::setup::{PendingChannel, SetupEvent};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{MAX_STAGE_COUNT, Vault};
use tovana_prover::History;
use tovana_simulation::{Coverage, Random};
use tovana_storage::MemoryDisk;

use self::challenge::FrivolousChallenge;
use self::claimant::FalseClaimant;
use self::faults::Faults;
use self::market::Market;
use self::outbox::Outbox;
use self::presigning::Depositor;
use crate::network::Network;
use crate::watcher::{Claimants, Watcher};

/// Longer than `select_timeout`. With no transaction for this long, and none due as soon, the
/// watcher runs only once in [`IDLE_STEP_BLOCKS`].
const QUIET_BLOCKS: u32 = 35;
const IDLE_STEP_BLOCKS: u32 = 30;

/// What the operators are trying to take.
#[derive(Default)]
pub struct Targets {
    pub vaults: Vec<Vault>,
    /// Of the Claims on those vaults.
    pub connectors: Vec<OutPoint>,
    /// Of the Claims on indexes with no vault. The operators never spend them.
    pub flood_connectors: Vec<OutPoint>,
}

/// What the adversary's parts share.
struct Context<'a> {
    random: Random,
    coverage: &'a Coverage,
    outbox: Outbox,
    targets: Targets,
    /// Its own settlement, on a disk that never fails.
    history: Arc<History>,
}

impl Context<'_> {
    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).unwrap()
    }

    /// Many are zero, so that the other attacks act undisturbed.
    fn choose_probability(&mut self) -> f64 {
        self.choose_value(&[0.0, 0.0, 0.05, 0.3, 0.9])
    }

    /// Most games are short, because a round costs tens of milliseconds.
    fn choose_round_limit(&mut self) -> usize {
        let is_long = self.random.random_bool(0.2);
        if is_long { MAX_STAGE_COUNT as usize } else { self.random.random_range(0..8) }
    }

    /// Records the case `name` if it is chosen.
    fn choose_case(&mut self, probability: f64, name: &'static str) -> bool {
        let is_chosen = self.random.random_bool(probability);
        self.coverage.record_case_if(is_chosen, name);
        is_chosen
    }
}

/// The operators as the watcher's peers.
struct Operators<'a> {
    context: Context<'a>,
    claimants: Vec<FalseClaimant>,
}

pub struct Adversary<'a> {
    operators: Operators<'a>,
    depositor: Depositor,
    challenge: Option<FrivolousChallenge>,
    market: Market,
    faults: Faults,
}

impl<'a> Adversary<'a> {
    pub fn new(network: &Network, random: Random, coverage: &'a Coverage) -> Self {
        let history = network.open_history(&MemoryDisk::new(0)).unwrap();
        let (outbox, targets) = Default::default();
        let mut context = Context { random, coverage, outbox, targets, history };
        let indexes = 1..=network.list_operators().len();
        let claimants =
            indexes.map(|index| FalseClaimant::new(network, index, &mut context)).collect();
        Self {
            depositor: Depositor::new(&mut context),
            challenge: context
                .random
                .random_bool(0.3)
                .then(|| FrivolousChallenge::new(&mut context)),
            market: Market::new(&mut context),
            faults: Faults::new(&mut context),
            operators: Operators { context, claimants },
        }
    }

    pub fn get_targets(&self) -> &Targets {
        &self.operators.context.targets
    }

    /// Returns what it has bid for whole blocks, and not withdrawn.
    pub fn get_block_fees(&self) -> u64 {
        self.market.block_fees
    }

    pub fn has_finished(&self) -> bool {
        self.operators.claimants.iter().all(|claimant| claimant.has_claimed)
    }

    pub fn play_turn(&mut self, network: &mut Network, watcher: &mut Watcher) {
        let is_idle = self.is_idle(network, watcher);
        if is_idle {
            (0..IDLE_STEP_BLOCKS).for_each(|_| network.chain.mine_block());
            self.market.renew_budget();
        }
        self.faults.damage_disks(&mut self.operators.context, network, watcher);
        self.advance_plans(network, watcher);
        self.market.open_block(&mut self.operators.context, network, watcher, !is_idle);
        watcher.run_services(network, &mut self.operators);
        if self.faults.crash_watcher(&mut self.operators.context, network, watcher, is_idle) {
            watcher.run_services(network, &mut self.operators);
        }
        let Operators { context, claimants } = &mut self.operators;
        for claimant in claimants {
            claimant.answer_moves(context, network, watcher);
        }
        self.challenge.iter_mut().for_each(|it| it.answer_moves(context, network, watcher));
        self.market.close_block(context, network, watcher, &mut self.faults);
        context.outbox.submit_due(network, &mut context.random);
        network.chain.mine_block();
        self.faults.reorganize_chain(context, network, watcher);
    }

    fn advance_plans(&mut self, network: &mut Network, watcher: &mut Watcher) {
        let Operators { context, claimants } = &mut self.operators;
        network.settle_final_blocks(&context.history);
        let Some(start_height) = self.depositor.finish_height else {
            return self.depositor.request_vaults(context, network, watcher, claimants);
        };
        let claim_count = context.targets.connectors.len();
        for claimant in claimants {
            claimant.file_claims(context, network, start_height, &self.depositor.deposits);
            claimant.answer_fetches(context, network, watcher);
        }
        if context.targets.connectors.len() > claim_count {
            self.faults.renew_budget();
        }
        self.challenge.iter_mut().for_each(|it| it.open_channel(context, network, watcher));
    }

    fn is_idle(&self, network: &Network, watcher: &Watcher) -> bool {
        network.list_recent_blocks(QUIET_BLOCKS).iter().all(|block| block.txids.len() == 1)
            && !has_pending_move(watcher)
            && !self
                .operators
                .context
                .outbox
                .has_due_within(network, QUIET_BLOCKS + IDLE_STEP_BLOCKS)
    }
}

/// Whether a move or a Reject could confirm in the next block.
fn has_pending_move(watcher: &Watcher) -> bool {
    watcher.broadcaster.machine.get_status().min_deadline_margin_blocks.is_some()
}

impl Claimants for Operators<'_> {
    fn answer_offer(&mut self, offer: &Offer) -> Option<SetupEvent> {
        self.claimants.iter_mut().find_map(|it| it.answer_offer(&mut self.context, offer))
    }

    fn answer_confirmation(
        &mut self,
        network: &Network,
        pending: &PendingChannel,
    ) -> Option<SetupEvent> {
        let mut claimants = self.claimants.iter_mut();
        let event = claimants.find_map(|claimant| claimant.answer_confirmation(network, pending));
        event.filter(|_| !self.context.choose_case(0.3, "withheld receipt"))
    }
}
