//! What honest nodes sign and post.

use crate::design::{Design, LEASE_BLOCKS, Trigger};
use crate::schedule::{Header, Schedule, Seal, Transaction};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Watcher {
    pub is_up: bool,
    down_blocks: u8,
    /// The blocks since its lease last lapsed, up to `return_delay`.
    pub lease_blocks: u8,
    pub held_count: u8,
    pub custody_count: u8,
    /// The length of the shortest admitted header that conflicts with its log.
    pub conflict_count: Option<u8>,
    /// Oldest first. Anyone can post any of them, at any time.
    pub signed_seals: Vec<Seal>,
}

/// Returns what a node that holds `log` posts so that this log settles, and nothing that it lacks.
/// It can post `capacity` side blocks for one checkpoint.
pub fn list_holder_transactions(
    design: &Design,
    schedule: &Schedule,
    log: &[Header],
    (slot, capacity): (usize, u8),
) -> Vec<Transaction> {
    let mut transactions = Vec::from_iter(log.last().copied().map(Transaction::Checkpoint));
    for (index, checkpoint) in schedule.pending.iter().enumerate() {
        let max_count = schedule.get_start(index).segment_count.saturating_add(capacity);
        let segment_count = checkpoint.header.segment_count;
        if !log.contains(&checkpoint.header) {
            transactions.push(Transaction::Demand { index });
        } else if segment_count <= max_count {
            transactions.push(Transaction::Data { index });
            continue;
        } else if !design.names_prefix_of_held_log {
            continue;
        }
        let prefix = log.iter().rfind(|it| it.segment_count <= max_count.min(segment_count - 1));
        transactions.extend(prefix.map(|&header| Transaction::Prefix { index, slot, header }));
    }
    transactions
}

impl Watcher {
    pub fn new(design: &Design) -> Self {
        Self {
            is_up: true,
            down_blocks: 0,
            lease_blocks: design.return_delay,
            held_count: 0,
            custody_count: 0,
            conflict_count: None,
            signed_seals: Vec::new(),
        }
    }

    pub fn has_live_lease(&self) -> bool {
        self.down_blocks <= LEASE_BLOCKS
    }

    pub fn advance_clock(&mut self, design: &Design) {
        self.down_blocks =
            if self.is_up { 0 } else { (LEASE_BLOCKS + 1).min(self.down_blocks + 1) };
        self.lease_blocks =
            if self.has_live_lease() { design.return_delay.min(self.lease_blocks + 1) } else { 0 };
    }

    /// `capacity` is the most side blocks that it can post alone.
    pub fn can_sign_custody(
        &self,
        design: &Design,
        schedule: &Schedule,
        log: &[Header],
        capacity: u8,
    ) -> bool {
        let held_log = &log[..usize::from(self.held_count)];
        // A checkpoint of the newest block is not final, so the watcher does not know it.
        let has_unknown_header =
            schedule.pending.iter().any(|it| it.age > 0 && !held_log.contains(&it.header));
        let has_stopped =
            design.trigger == Trigger::ConditionalSeal && !self.signed_seals.is_empty();
        let unsettled_count = self.held_count.saturating_sub(schedule.settled.segment_count);
        self.is_up
            && self.custody_count < self.held_count
            && schedule.get_exit_age() <= Some(design.max_custody_age)
            && (unsettled_count <= capacity || !design.limits_custody_to_capacity)
            && !has_stopped
            && (design.signs_beside_unknown_header || !has_unknown_header)
    }

    /// Reads the final base chain, and signs a seal if one is due.
    pub fn observe_schedule(&mut self, design: &Design, schedule: &Schedule, log: &[Header]) {
        let headers = schedule.pending.iter().map(|checkpoint| checkpoint.header);
        let conflicts = (headers.filter(|header| header.segment_count <= self.held_count))
            .chain([schedule.settled])
            .filter(|header| header.is_fork)
            .map(|header| header.segment_count);
        self.conflict_count = conflicts.chain(self.conflict_count).min();
        self.signed_seals.retain(|seal| seal.exit_count > schedule.settled.exit_count);
        let seal = self.build_seal(design, schedule, &log[..usize::from(self.held_count)]);
        self.signed_seals.extend(seal.filter(|seal| !self.signed_seals.contains(seal)));
    }

    fn build_seal(&self, design: &Design, schedule: &Schedule, log: &[Header]) -> Option<Seal> {
        let is_log_abandoned = design.seals_after_conflict && self.conflict_count.is_some();
        let required_count =
            if design.waits_for_custody_log && !is_log_abandoned { self.custody_count } else { 0 };
        let exit_count = schedule.count_exits(design.seal_age);
        if !schedule.is_era_3
            || exit_count == schedule.settled.exit_count
            || self.lease_blocks < design.return_delay
        {
            return None;
        }
        match design.trigger {
            Trigger::Timeout => None,
            Trigger::Seal => (schedule.settled.segment_count >= required_count)
                .then_some(Seal { exit_count, min_segment_count: 0 }),
            Trigger::ConditionalSeal => {
                let headers = schedule.pending.iter().map(|checkpoint| checkpoint.header);
                let last_held = headers.take_while(|header| log.contains(header)).last();
                let is_imported = last_held.is_some_and(|header| header.exit_count >= exit_count);
                (!is_imported || is_log_abandoned)
                    .then_some(Seal { exit_count, min_segment_count: required_count })
            }
        }
    }
}
