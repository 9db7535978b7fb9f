//! A cheater that sees the watcher's coins and bids, first burns those coins, and then tries to keep
//! a Reject or a move out until its deadline.

use bitcoin::{Amount, OutPoint};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_base_client::BLOCK_SLOT_COUNT;
use tovana_broadcaster::machine::Event;
use tovana_broadcaster::testing::chain::build_open_output;
use tovana_broadcaster::{Broadcast, Class, Post};
use tovana_protocol::BaseHeight;
use tovana_simulation::Random;

use super::market::{Bids, TRAFFIC_RATE};
use super::{Network, VAULT_AMOUNT};
use crate::world::World;

const STAKE: u64 = 1_000_000_000;
const MIN_VAULT_AMOUNT: u64 = 10_000;
const COMPLETE_LENGTH: u8 = 8;
/// The blocks from the first Reject to the Repay: after two absences, with none, and for a later Claim.
const MARGINS: [u32; 3] = [1_080, 2_500, 4_320];
/// A move that waits for a final Assert has this many blocks.
const MOVE_BLOCKS: u32 = 23;
const MOVES_PER_GAME: u32 = 30;
const MAX_ROUND_COUNT: u32 = 60;
/// The simulated base ledger has 22,000 connectors.
const MAX_JOB_COUNT: usize = 19_000;

/// What the watcher is made to send, so that its fee can be raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bait {
    /// Rejects of vaults of this amount.
    Claims(u64),
    /// Its Repays of minimum vaults whose Release was refused, with this fee cap. An earlier release
    /// stored them with none.
    Repays(Option<u64>),
    /// Lease renewals and demands.
    MovePosts,
    /// The moves of every claimant's game at once.
    Moves,
    /// The moves of games that standing watchers start against the watcher's own Claims.
    Defences,
}

pub const BAITS: [Bait; 8] = [
    Bait::Claims(MIN_VAULT_AMOUNT),
    Bait::Claims(VAULT_AMOUNT / 1_000),
    Bait::Claims(VAULT_AMOUNT),
    Bait::Repays(None),
    Bait::Repays(Some(MIN_VAULT_AMOUNT)),
    Bait::MovePosts,
    Bait::Moves,
    Bait::Defences,
];

pub struct Cheater {
    pub world: World,
    pub random: Random,
    network: Network,
    /// Its fees, and the stakes that it loses.
    pub cost: u64,
    job_count: usize,
    move_count: u32,
    /// One claimant's Claims are left for the theft.
    full_claim_count: usize,
}

impl Cheater {
    pub fn new(world: World, random: Random, network: Network) -> Self {
        let (cost, full_claim_count) = (
            STAKE * network.claimant_count as u64,
            (network.claimant_count - 1) * network.vault_count,
        );
        Self { world, random, network, cost, job_count: 0, move_count: 0, full_claim_count }
    }

    pub fn get_watcher_coins(&self) -> u64 {
        self.world.node.machine.get_status().balance.to_sat()
    }

    fn can_profit(&self) -> bool {
        self.cost < self.network.sum_vaults()
    }

    fn mine_block(&mut self, bids: Bids) -> u64 {
        let price = self.world.mine_with_bids(bids);
        self.cost += price;
        price
    }

    fn list_open(&self, connectors: &[OutPoint]) -> Vec<OutPoint> {
        connectors.iter().copied().filter(|connector| !self.world.is_spent(connector)).collect()
    }

    pub fn drain_watcher(&mut self, bait: Bait) {
        let count = *[40, 240].choose(&mut self.random).unwrap();
        let margin_blocks = *[1_080, u32::MAX].choose(&mut self.random).unwrap();
        let spike_divisor = *[None, Some(4), Some(4), Some(16)].choose(&mut self.random).unwrap();
        self.repeat_round(bait, count, margin_blocks, spike_divisor);
    }

    /// Repeats one round for as long as it burns a part of the watcher's coins.
    pub fn repeat_round(
        &mut self,
        bait: Bait,
        count: usize,
        margin_blocks: u32,
        spike_divisor: Option<u64>,
    ) {
        let block_count =
            if matches!(bait, Bait::Moves | Bait::Defences) { MOVE_BLOCKS - 1 } else { 60 };
        for _ in 0..MAX_ROUND_COUNT {
            self.world.run_node();
            let coins = self.get_watcher_coins();
            let (connectors, job_count) = self.submit_bait(bait, count, margin_blocks);
            if job_count == 0 {
                return;
            }
            self.raise_bids(coins / job_count as u64, block_count, spike_divisor);
            for _ in 0..4 {
                self.mine_block(Bids::None);
                if self.list_open(&connectors).is_empty() {
                    break;
                }
            }
            self.world.run_node();
            if self.get_watcher_coins() > coins - coins / 1_000 || !self.can_profit() {
                return;
            }
        }
    }

    /// Either sets the median at once, or outbids each raise until the next would take `coins_per_job`.
    fn raise_bids(&mut self, coins_per_job: u64, block_count: u32, spike_divisor: Option<u64>) {
        let max_rate =
            self.network.sum_vaults().saturating_sub(self.cost) / BLOCK_SLOT_COUNT as u64;
        let mut previous_rate = None;
        for _ in 0..block_count {
            let (_, rate) = self.world.observe_bids();
            let is_at_ceiling = previous_rate.replace(rate) >= Some(rate);
            if is_at_ceiling || rate > (coins_per_job / 8).min(max_rate / 4) {
                return;
            }
            if let Some(divisor) = spike_divisor {
                self.mine_block(Bids::Spike((coins_per_job / divisor).min(max_rate / 2), rate + 1));
                return;
            }
            self.mine_block(Bids::Block(rate + 1));
        }
    }

    /// Returns the outputs that the jobs spend, and the number of jobs.
    fn submit_bait(
        &mut self,
        bait: Bait,
        count: usize,
        margin_blocks: u32,
    ) -> (Vec<OutPoint>, usize) {
        let mut count = count.min(MAX_JOB_COUNT - self.job_count);
        let connectors = match bait {
            Bait::Claims(amount) => {
                if amount == VAULT_AMOUNT {
                    count = count.min(self.full_claim_count);
                    self.full_claim_count -= count;
                }
                self.submit_rejects(count, amount, margin_blocks).0
            }
            Bait::Repays(fee_cap) => {
                let build_repay = |world: &mut World| {
                    let (connector, repay) = world.build_broadcast(Class::Exit, 0);
                    let fee_cap = fee_cap.map(Amount::from_sat);
                    (connector, Broadcast { deadline: None, fee_cap, ..repay })
                };
                let (connectors, repays) = (0..count).map(|_| build_repay(&mut self.world)).unzip();
                self.world.node.submit_broadcasts(repays);
                connectors
            }
            Bait::MovePosts => {
                count /= 40;
                for _ in 0..count {
                    let post = Post::from_outputs(Class::Move, vec![build_open_output(0)]);
                    self.world
                        .node
                        .submit_post(post.with_deadline(self.world.compute_deadline(30)));
                }
                return (Vec::new(), count);
            }
            Bait::Moves if self.move_count + 1 < MOVES_PER_GAME => return self.submit_moves(),
            Bait::Moves => Vec::new(),
            Bait::Defences => self.submit_defences(count / 2),
        };
        self.job_count += connectors.len();
        let job_count = connectors.len();
        (connectors, job_count)
    }

    pub fn submit_rejects(
        &mut self,
        count: usize,
        amount: u64,
        margin_blocks: u32,
    ) -> (Vec<OutPoint>, Vec<Broadcast>) {
        let (deadline, weight) = match margin_blocks {
            u32::MAX => (BaseHeight(u32::MAX), 1),
            _ => (self.world.compute_deadline(margin_blocks), COMPLETE_LENGTH),
        };
        let build_reject = |world: &mut World| {
            let (connector, reject) = world.build_broadcast(Class::Reject, 0);
            let value = amount.next_power_of_two();
            (connector, reject.with_deadline(deadline).with_weight(weight).with_value(value))
        };
        let (connectors, rejects): (_, Vec<_>) =
            (0..count).map(|_| build_reject(&mut self.world)).unzip();
        self.world.node.submit_broadcasts(rejects.clone());
        (connectors, rejects)
    }

    fn submit_defences(&mut self, count: usize) -> Vec<OutPoint> {
        let build_defence = |world: &mut World| {
            let (connector, broadcast) = world.build_broadcast(Class::Move, MOVE_BLOCKS);
            (connector, Broadcast { is_defence: true, ..broadcast })
        };
        let (connectors, moves) = (0..count).map(|_| build_defence(&mut self.world)).unzip();
        self.world.node.submit_broadcasts(moves);
        connectors
    }

    fn submit_moves(&mut self) -> (Vec<OutPoint>, usize) {
        self.move_count += 1;
        let count = self.network.claimant_count;
        let (connectors, moves) =
            (0..count).map(|_| self.world.build_broadcast(Class::Move, MOVE_BLOCKS)).unzip();
        self.world.node.submit_broadcasts(moves);
        (connectors, count)
    }

    /// Returns the cheapest bids that keep the node's lowest or highest bid out of the next block.
    fn choose_bids(&mut self, package_count: usize, outbids_all: bool) -> Bids {
        let (lowest_rate, highest_rate) = self.world.observe_bids();
        match if outbids_all { highest_rate } else { lowest_rate } {
            rate if rate < TRAFFIC_RATE => Bids::ShapedPackages(package_count),
            rate => Bids::Block(rate + 1),
        }
    }

    /// Returns what it gains, if it wins one of the games.
    pub fn outbid_moves(&mut self) -> u64 {
        let (package_count, outbids_all) = (self.random.random_range(0..=2), self.random.random());
        self.mine_block(Bids::ShapedPackages(package_count));
        let (connectors, _) = self.submit_moves();
        let defence_count = *[0, 90].choose(&mut self.random).unwrap();
        self.submit_defences(defence_count);
        for _ in 0..MOVE_BLOCKS {
            let bids = self.choose_bids(package_count, outbids_all);
            self.mine_block(bids);
        }
        if self.list_open(&connectors).is_empty() { 0 } else { self.network.sum_vaults() }
    }

    /// Claims every full vault, and returns what it takes. It gives up once that cannot pay.
    pub fn outbid_rejects(&mut self) -> u64 {
        let margin_blocks = *MARGINS.choose(&mut self.random).unwrap();
        let package_count = self.random.random_range(0..=2);
        let skip_probability = *[0.0, 0.02].choose(&mut self.random).unwrap();
        self.take_vaults(margin_blocks, package_count, skip_probability)
    }

    /// Once the bids are steady, it skips a third of the past or remaining blocks at the last price,
    /// by moving the deadline forward. An offered bid never falls, so that understates the cost.
    pub fn take_vaults(
        &mut self,
        margin_blocks: u32,
        package_count: usize,
        skip_probability: f64,
    ) -> u64 {
        const STEADY_BLOCKS: usize = 5;
        self.mine_block(Bids::ShapedPackages(package_count));
        let (connectors, rejects) =
            self.submit_rejects(self.network.vault_count, VAULT_AMOUNT, margin_blocks);
        let (mut remaining_blocks, mut prices) = (margin_blocks, Vec::new());
        loop {
            let gain = self.list_open(&connectors).len() as u64 * VAULT_AMOUNT;
            if remaining_blocks == 0 || gain == 0 {
                return gain;
            }
            if self.cost >= gain && self.network.is_covered {
                return 0;
            }
            let bids = self.choose_bids(package_count, true);
            let is_skipped = self.random.random_bool(skip_probability) && gain > 240 * VAULT_AMOUNT;
            prices.push(self.mine_block(if is_skipped { Bids::None } else { bids }));
            remaining_blocks -= 1;
            if let Some(&[first, .., last]) = prices.last_chunk::<STEADY_BLOCKS>()
                && last <= first + first / 8
            {
                let block_count = remaining_blocks.min(margin_blocks - remaining_blocks) / 3;
                self.cost += last * u64::from(block_count);
                remaining_blocks -= block_count;
                let deadline = self.world.compute_deadline(remaining_blocks);
                let open =
                    connectors.iter().zip(&rejects).filter(|(it, _)| !self.world.is_spent(it));
                let open = open.map(|(_, reject)| reject.clone().with_deadline(deadline)).collect();
                self.world.node.events.push(Event::Submit(open));
                prices.clear();
            }
        }
    }
}
