//! Slows the heaviest senders as unsettled data nears the limit at which all receipts stop.
//!
//! The last quarter below the limit is a reserve. The more a sender has logged in the current base
//! block, the smaller the part of the reserve that it may use. A block may add only a fraction of
//! that room, so the log approaches the limit geometrically, even while nothing settles. Usage is
//! counted from the finalized log, so a sender gains nothing from using many nodes.

use std::sync::Arc;

use ahash::HashMap;
use tovana_ledger::schedule;
use tovana_protocol::{Address, BaseHeight, Operation, Parameters};

use crate::View;
use crate::segment::CheckedSegment;

/// The budgets of this fraction of `availability_window` add up to the room that is left.
const WINDOW_DIVISOR: u32 = 8;
/// A sender that has logged this much in a base block may use half of the reserve.
const HALF_RESERVE_BYTES: u64 = 256;

#[derive(Clone, Copy)]
pub struct UnsettledData {
    base_height: BaseHeight,
    log_bytes: u64,
    unsettled_bytes: u64,
    limit_bytes: u64,
    window_blocks: u32,
}

/// It is `None` while there is no pressure.
#[derive(Default)]
pub struct Pressure(Option<BlockBudget>);

struct BlockBudget {
    start: UnsettledData,
    used_bytes: u64,
    sender_bytes: HashMap<Address, u64>,
}

impl UnsettledData {
    pub fn from_view(view: &View, parameters: &Parameters) -> Self {
        let log_bytes = schedule::weigh_log(&view.header);
        Self {
            base_height: view.header.base_height,
            log_bytes,
            unsettled_bytes: log_bytes
                .saturating_sub(schedule::get_settled_position(&view.state).weight),
            limit_bytes: parameters.get_max_receipted_bytes(),
            window_blocks: parameters.availability_window,
        }
    }

    /// Rationing starts above 75, and all receipts stop at 100.
    pub fn compute_percent(&self) -> u64 {
        self.unsettled_bytes / (self.limit_bytes / 100).max(1)
    }

    /// The rest holds `availability_window` of 3,000 keyed payments a second.
    fn get_reserve_bytes(&self) -> u64 {
        self.limit_bytes / 4
    }

    /// Returns the growth of the log in this block past which a sender of `sender_bytes` is refused.
    fn compute_block_budget(&self, sender_bytes: u64) -> u64 {
        let reserve = self.get_reserve_bytes();
        let usable = (reserve / (HALF_RESERVE_BYTES + sender_bytes)) * HALF_RESERVE_BYTES;
        let room = (self.limit_bytes - reserve + usable).saturating_sub(self.unsettled_bytes);
        room / u64::from(self.window_blocks / WINDOW_DIVISOR).max(2)
    }
}

impl Pressure {
    /// `data` is the state after the commit, and `actions` has the sender and size of each action.
    pub fn record_commit(
        &mut self,
        data: UnsettledData,
        actions: impl Iterator<Item = (Address, usize)>,
    ) {
        if self.0.as_ref().is_none_or(|budget| budget.start.base_height != data.base_height) {
            self.0 =
                (data.unsettled_bytes > data.limit_bytes - data.get_reserve_bytes()).then(|| {
                    BlockBudget { start: data, used_bytes: 0, sender_bytes: HashMap::default() }
                });
        }
        let Some(budget) = &mut self.0 else { return };
        budget.used_bytes = data.log_bytes.saturating_sub(budget.start.log_bytes);
        // Past this no action is admitted, so a faulty leader cannot grow the map further.
        if budget.used_bytes >= budget.start.compute_block_budget(0) {
            return;
        }
        for (sender, byte_count) in actions {
            *budget.sender_bytes.entry(sender).or_default() += byte_count as u64;
        }
    }

    /// Whether `sender` may add an action behind `waiting_bytes` of its own.
    pub fn admits_action(&self, sender: &Address, waiting_bytes: u64) -> bool {
        let Some(budget) = &self.0 else { return true };
        let sender_bytes = waiting_bytes + budget.sender_bytes.get(sender).unwrap_or(&0);
        budget.used_bytes < budget.start.compute_block_budget(sender_bytes)
    }
}

pub fn list_action_sizes(segment: &Arc<CheckedSegment>) -> impl Iterator<Item = (Address, usize)> {
    let operations = segment.operations.iter().zip(segment.hashed.segment.get_operations());
    operations.filter_map(|(operation, encoded)| match operation {
        Some(Operation::Signed(action)) => Some((action.sender, encoded.len())),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use tovana_protocol::{Digest, Domain};

    use super::*;

    const ACTION_BYTES: usize = 150;
    const WINDOW_BLOCKS: u32 = 80;
    /// The steady number of actions a block that would reach the limit.
    const MAX_RATE: u64 = 2_000;
    const LIMIT_BYTES: u64 = MAX_RATE * ACTION_BYTES as u64 * WINDOW_BLOCKS as u64;

    struct Log {
        pressure: Pressure,
        data: UnsettledData,
        /// The size of the log at the start of each base block.
        sizes: Vec<u64>,
    }

    impl Log {
        fn new() -> Self {
            let (base_height, log_bytes, unsettled_bytes) = Default::default();
            let data = UnsettledData {
                base_height,
                log_bytes,
                unsettled_bytes,
                limit_bytes: LIMIT_BYTES,
                window_blocks: WINDOW_BLOCKS,
            };
            Self { pressure: Pressure::default(), data, sizes: Vec::new() }
        }

        fn import_block(&mut self, settlement_delay_blocks: u32) {
            self.sizes.push(self.data.log_bytes);
            let settled_bytes = self.sizes.iter().nth_back(settlement_delay_blocks as usize);
            self.data.unsettled_bytes = self.data.log_bytes - settled_bytes.unwrap_or(&0);
            self.data.base_height = self.data.base_height.next();
            self.pressure.record_commit(self.data, std::iter::empty());
        }

        /// Returns the number of admitted actions.
        fn submit_actions(&mut self, sender_indexes: impl Iterator<Item = u64>) -> u64 {
            let mut admitted_count = 0;
            for index in sender_indexes {
                let sender = Address(Digest::hash_value(Domain::KeyDerivation, &index).0);
                if self.pressure.admits_action(&sender, 0) {
                    self.data.log_bytes += ACTION_BYTES as u64;
                    self.data.unsettled_bytes += ACTION_BYTES as u64;
                    self.pressure.record_commit(self.data, [(sender, ACTION_BYTES)].into_iter());
                    admitted_count += 1;
                }
            }
            assert!(self.data.unsettled_bytes < LIMIT_BYTES, "receipts are suspended");
            admitted_count
        }
    }

    #[test]
    fn heavy_senders_get_half_of_the_capacity_and_displace_no_light_one() {
        let (mut log, mut heavy_count) = (Log::new(), 0);
        for _ in 0..4 * WINDOW_BLOCKS {
            log.import_block(WINDOW_BLOCKS);
            heavy_count += log.submit_actions((0..2 * MAX_RATE).map(|index| index % 30));
            assert_eq!(log.submit_actions((100..200).chain(100..200)), 200);
        }
        let rate = heavy_count / u64::from(4 * WINDOW_BLOCKS);
        assert!(rate > MAX_RATE / 2, "the heavy senders got {rate} actions a block");
    }

    /// A checkpoint follows a block within 16 base blocks, and the ledger imports 6 blocks late.
    #[test]
    fn peak_load_of_keyed_payments_is_not_rationed_while_a_watcher_lags() {
        const KEYED_PAYMENT_BYTES: u64 = 230;
        let (parameters, mut log) = (Parameters::default(), Log::new());
        let unsettled_blocks = u64::from(parameters.availability_window) + 16 + 6;
        log.data.limit_bytes = parameters.get_max_receipted_bytes();
        log.data.unsettled_bytes = unsettled_blocks * 60 * 3_000 * KEYED_PAYMENT_BYTES;
        log.pressure.record_commit(log.data, std::iter::empty());
        assert!(log.pressure.0.is_none());
    }

    #[test]
    fn new_senders_do_not_reach_the_limit_while_nothing_settles() {
        let (mut log, mut sender_indexes) = (Log::new(), 0..);
        for _ in 0..WINDOW_BLOCKS / 2 {
            log.import_block(u32::MAX);
            assert!(log.submit_actions(sender_indexes.by_ref().take(5 * MAX_RATE as usize)) > 0);
        }
    }
}
