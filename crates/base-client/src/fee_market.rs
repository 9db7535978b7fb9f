//! What the best-paying mempool transactions offer. A fee rate is minor units per slot.

use serde::{Deserialize, Serialize};

use crate::BLOCK_SLOT_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeeBand {
    pub fee_rate: u64,
    pub slot_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeeMarket {
    pub tip_height: u32,
    /// The next [`Self::SLOT_COUNT`] slots, in the order in which blocks would fill them.
    pub bands: Vec<FeeBand>,
    /// The fee that more than half of the slots of the last mined block paid.
    #[serde(default)]
    pub last_median_fee: u64,
}

impl FeeMarket {
    pub const SLOT_COUNT: usize = 3 * BLOCK_SLOT_COUNT;

    /// Returns the fee rate of the slot at `index`, or `None` if that slot is free.
    pub fn get_slot_rate(&self, index: usize) -> Option<u64> {
        let mut slot_count = 0usize;
        let band = self.bands.iter().find(|band| {
            slot_count = slot_count.saturating_add(band.slot_count);
            slot_count > index
        });
        band.map(|band| band.fee_rate)
    }

    /// Returns the lowest rate that wins `slot_count` slots in the next block; 0 if they are free.
    pub fn compute_winning_rate(&self, slot_count: usize) -> u64 {
        let last_displaced = self.get_slot_rate(BLOCK_SLOT_COUNT.saturating_sub(slot_count));
        last_displaced.map_or(0, |fee_rate| fee_rate.saturating_add(1))
    }
}
