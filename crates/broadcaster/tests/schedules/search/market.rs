//! Full blocks of ordinary traffic, and what a cheater adds to them.

use bitcoin::{OutPoint, Transaction};
use tovana_base_client::BLOCK_SLOT_COUNT;
use tovana_broadcaster::testing::chain::{
    Chain, build_open_output, build_spend, build_transaction,
};

use crate::world::World;

/// Others pay it for every slot. A cheater's transactions never pay exactly this.
pub const TRAFFIC_RATE: u64 = 1_000;
const PACKAGE_LENGTH: usize = 128;
const PAYER_COUNT: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bids {
    None,
    /// Every slot at this rate.
    Block(u64),
    /// Half of the slots at the first rate, which sets the median, and half at the second.
    Spike(u64, u64),
    /// This many packages just above the traffic, whose order of fees understates the market.
    ShapedPackages(usize),
}

impl World {
    /// Runs the node, and returns its lowest and its highest rate.
    pub fn observe_bids(&mut self) -> (u64, u64) {
        self.run_node();
        let bands = self.chain.ledger.get_fee_market().bands;
        let rates = || bands.iter().map(|band| band.fee_rate);
        (rates().min().unwrap_or(0), rates().max().unwrap_or(0))
    }

    /// Returns what the cheater paid in the block. Its other bids are withdrawn, at no cost.
    pub fn mine_with_bids(&mut self, bids: Bids) -> u64 {
        self.run_node();
        self.chain.bid_for_block(TRAFFIC_RATE);
        let mut bid_for_half = |rate: u64| {
            for coin in self.chain.take_coins(BLOCK_SLOT_COUNT / 2) {
                self.chain.submit_transaction(build_spend(
                    &[coin],
                    &[],
                    rate.max(TRAFFIC_RATE + 1),
                ));
            }
        };
        match bids {
            Bids::None => {}
            Bids::Block(rate) => [rate; 2].into_iter().for_each(bid_for_half),
            Bids::Spike(median_rate, rate) => {
                bid_for_half(median_rate.max(rate));
                bid_for_half(rate);
            }
            Bids::ShapedPackages(count) => {
                (0..count).for_each(|_| submit_shaped_package(&mut self.chain, TRAFFIC_RATE + 1));
            }
        }
        self.chain.mine_block();
        self.chain.ledger.clear_mempool();
        let txids = self.chain.blocks.last().unwrap().txids.iter().skip(1);
        let fees = txids.filter(|txid| !self.node.sent.contains_key(*txid));
        fees.map(|txid| self.chain.fees[txid]).filter(|fee| *fee != TRAFFIC_RATE).sum()
    }
}

/// Nearly all of the fee lies in payers that branch off the first transactions. Each alone is below
/// `rate`, so the miner takes the package as a whole, with 105 slots that pay nothing after them.
pub fn submit_shaped_package(chain: &mut Chain, rate: u64) {
    let (mut outpoint, mut value) = chain.take_coins(1)[0];
    let payer_fee = (rate * (PACKAGE_LENGTH as u64 - 1)).div_ceil(PAYER_COUNT as u64);
    let mut transactions = Vec::<Transaction>::new();
    let mut append_transaction = |inputs: &[OutPoint], values: &[u64]| {
        let outputs = values.iter().copied().map(build_open_output).collect();
        transactions.push(build_transaction(inputs.iter().copied(), outputs));
        OutPoint::new(transactions.last().unwrap().compute_txid(), 0)
    };
    for _ in 1..PAYER_COUNT {
        outpoint = append_transaction(&[outpoint], &[value]);
    }
    value -= PAYER_COUNT as u64 * payer_fee;
    outpoint = append_transaction(&[outpoint], &[&[value][..], &[payer_fee; PAYER_COUNT]].concat());
    let mut inputs: Vec<_> = (1..=PAYER_COUNT as u32)
        .map(|vout| append_transaction(&[OutPoint { vout, ..outpoint }], &[0]))
        .collect();
    for _ in 2 * PAYER_COUNT + 1..PACKAGE_LENGTH {
        outpoint = append_transaction(&[outpoint], &[value]);
    }
    inputs.push(outpoint);
    append_transaction(&inputs, &[value - rate]);
    chain.ledger.submit_package(transactions).unwrap();
}
