//! An opponent that sees the mempool, moves both before and after the node in each block interval,
//! and chooses when the node gets work, crashes or loses its uploads.

use bitcoin::OutPoint;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_base::Reorg;
use tovana_base_client::BLOCK_SLOT_COUNT;
use tovana_broadcaster::testing::chain::{OutsideCoin, build_open_output, build_transaction};
use tovana_broadcaster::{Class, Post};
use tovana_simulation::{Coverage, Random};

use crate::checker::Checker;
use crate::world::{MOVE_TIMEOUT_BLOCKS, World};

/// What it spends on whole blocks. Anyone can stop a move by paying more than the node has.
const BLOCK_BUDGET: u64 = 2_000_000_000;
const MAX_REJECT_COUNT: usize = 4_000;
const REJECT_TIMEOUT_BLOCKS: u32 = 120;
/// The blocks that outages and reorgs may take from one move.
const MAX_LOST_BLOCKS: u32 = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attack {
    FloodClaims,
    FloodDust,
    RequestPayouts,
    WithdrawBids,
    BuyBlock,
    SpendConnectors,
    PinConnector,
    MoveMarket,
    Reorganize,
    Crash,
    FailUploads,
}

const ATTACKS: [Attack; 11] = {
    use Attack::*;
    [
        FloodClaims,
        FloodDust,
        RequestPayouts,
        WithdrawBids,
        BuyBlock,
        SpendConnectors,
        PinConnector,
        MoveMarket,
        Reorganize,
        Crash,
        FailUploads,
    ]
};

pub struct Adversary<'a> {
    random: Random,
    coverage: &'a Coverage,
    /// The chance of each attack in a block. Many are zero, so that the others act undisturbed.
    probabilities: [f64; ATTACKS.len()],
    block_budget: u64,
    reject_count: usize,
    lost_block_count: u32,
}

impl<'a> Adversary<'a> {
    pub fn new(mut random: Random, coverage: &'a Coverage) -> Self {
        let probabilities =
            ATTACKS.map(|_| *[0.0, 0.0, 0.1, 0.3, 0.9].choose(&mut random).unwrap());
        Self {
            random,
            coverage,
            probabilities,
            block_budget: BLOCK_BUDGET,
            reject_count: 0,
            lost_block_count: 0,
        }
    }

    pub fn play_block(&mut self, world: &mut World, checker: &mut Checker) {
        self.assign_duties(world, checker);
        self.inject_faults(world);
        let mut is_disturbed = world.node.is_upload_failing;
        world.add_traffic();

        let mut bluffs = Vec::new();
        if self.choose_attack(Attack::WithdrawBids) {
            let rate = self.choose_rate();
            bluffs.push((world.chain.bid_for_block(rate), rate));
        }
        bluffs.extend(self.send_conflicts(world, checker));
        world.run_node();
        // Work that arrives late finds the coins and the slots taken.
        self.assign_duties(world, checker);
        if self.choose_attack(Attack::Crash) {
            self.coverage.record_case("crash");
            world.node.restart();
            // Until the next block, its coins may be in packages that it has forgotten.
            is_disturbed = true;
        }
        world.run_node();
        bluffs.extend(self.send_conflicts(world, checker));
        for (coins, rate) in bluffs {
            self.coverage.record_case("withdrawn bid");
            world.chain.withdraw_bids(&coins, rate);
        }
        self.buy_block(world);

        world.chain.mine_block();
        checker.check_block(world, is_disturbed);
        self.reorganize(world);
    }

    fn choose_attack(&mut self, attack: Attack) -> bool {
        self.random.random_bool(self.probabilities[attack as usize])
    }

    fn choose_rate(&mut self) -> u64 {
        10u64.pow(self.random.random_range(2..=8))
    }

    fn take_blocks(&mut self, block_count: u32) -> bool {
        let is_allowed = self.lost_block_count + block_count <= MAX_LOST_BLOCKS;
        self.lost_block_count += if is_allowed { block_count } else { 0 };
        is_allowed
    }

    fn assign_duties(&mut self, world: &mut World, checker: &mut Checker) {
        if self.random.random_bool(0.2) {
            checker.moves.push((world.submit_move(), world.compute_deadline(MOVE_TIMEOUT_BLOCKS)));
        }
        if self.choose_attack(Attack::FloodClaims) && self.reject_count < MAX_REJECT_COUNT {
            let count = *[1, 40, 1_500].choose(&mut self.random).unwrap();
            self.reject_count += count;
            // Signatures that are served late give Rejects an earlier deadline than any move.
            let is_late = self.random.random_bool(0.5);
            self.coverage.record_case_if(is_late && count > 1_000, "late flood");
            let connectors =
                world.submit_rejects(count, if is_late { 1 } else { REJECT_TIMEOUT_BLOCKS });
            let deadline = world.compute_deadline(REJECT_TIMEOUT_BLOCKS);
            checker.claims.extend(connectors.into_iter().map(|connector| (connector, deadline)));
        }
        if self.choose_attack(Attack::RequestPayouts) {
            let status = world.node.machine.get_status();
            let limits = [1_000_000, 1_000_000, status.liquidity.to_sat(), status.balance.to_sat()];
            let amount = checker.register_payment(*limits.choose(&mut self.random).unwrap());
            let post = match self.random.random_bool(0.5) {
                true => world.build_payout(amount),
                false => Post::from_outputs(Class::Routine, vec![build_open_output(amount)]),
            };
            world.node.submit_post(post);
        }
    }

    fn inject_faults(&mut self, world: &mut World) {
        if world.chain.get_height().0.is_multiple_of(MOVE_TIMEOUT_BLOCKS) {
            self.lost_block_count = self.lost_block_count.saturating_sub(MAX_LOST_BLOCKS / 3);
        }
        if self.choose_attack(Attack::FloodDust) {
            self.coverage.record_case("dust");
            let dust = world.node.build_coins(1_500, self.random.random_range(0..3));
            world.chain.pay_outputs(dust, world.traffic_rate + 1);
        }

        if self.choose_attack(Attack::MoveMarket) {
            world.traffic_rate = *[0, 100, 1_000, 1_024, 3_000].choose(&mut self.random).unwrap();
        }
        world.node.is_upload_failing =
            self.choose_attack(Attack::FailUploads) && self.take_blocks(1);
        self.coverage.record_case_if(world.node.is_upload_failing, "failed upload");
    }

    /// Pays for the whole block, just above the node's best bid.
    fn buy_block(&mut self, world: &mut World) {
        // Its own withdrawals and conflicts are single transactions.
        let bands = world.chain.ledger.get_fee_market().bands;
        let rate =
            bands.iter().find(|band| band.slot_count > 1).map_or(0, |band| band.fee_rate) + 1;
        let price = rate * BLOCK_SLOT_COUNT as u64;
        if self.choose_attack(Attack::BuyBlock) && price <= self.block_budget {
            self.coverage.record_case("bought block");
            self.block_budget -= price;
            world.chain.bid_for_block(rate);
        }
    }

    /// Returns a conflict that is to be withdrawn before the block.
    fn send_conflicts(
        &mut self,
        world: &mut World,
        checker: &Checker,
    ) -> Option<(Vec<OutsideCoin>, u64)> {
        let connectors = checker.claims.iter().map(|(connector, _)| *connector);
        let open: Vec<_> =
            connectors.filter(|connector| !world.is_spent(connector)).take(240).collect();
        let mut pinned = *open.choose(&mut self.random)?;
        if self.choose_attack(Attack::PinConnector) {
            self.coverage.record_case("pin");
            for _ in 0..20 {
                let transaction = build_transaction([pinned], vec![build_open_output(0); 100]);
                pinned = OutPoint::new(transaction.compute_txid(), 0);
                world.chain.submit_transaction(transaction);
            }
        }
        if !self.choose_attack(Attack::SpendConnectors) {
            return None;
        }
        // One Claim in eight invalidates the fee child of the other seven.
        let (rate, is_withdrawn) = (self.choose_rate(), self.random.random_bool(0.5));
        self.coverage.record_case_if(!is_withdrawn, "sacrificed Claim");
        let targets: Vec<_> = open.into_iter().step_by(if is_withdrawn { 1 } else { 8 }).collect();
        let coins = world.chain.spend_connectors(&targets, rate);
        is_withdrawn.then_some((coins, rate))
    }

    fn reorganize(&mut self, world: &mut World) {
        let depth = self.random.random_range(1..=5);
        if self.choose_attack(Attack::Reorganize) && self.take_blocks(depth + 1) {
            self.coverage.record_case("reorg");
            let txids =
                world.chain.blocks.iter().rev().take(depth as usize).flat_map(|block| &block.txids);
            let own = txids.filter(|txid| world.node.sent.contains_key(*txid));
            let dropped = own.filter(|_| self.random.random_bool(0.5)).copied().collect();
            let confirm_again = self.random.random_bool(0.5);
            world.chain.reorganize(&Reorg { depth, dropped, confirm_again, ..Reorg::default() });
        }
    }
}
