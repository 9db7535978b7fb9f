//! The honest watcher. One step a block replaces the tasks around its state machines.

use tovana_guard::NodeKind;
use tovana_guard::settlement::log_audit::{
    LogEnd, LogIncrement, list_increments, weigh_postable_segment,
};
use tovana_guard::settlement::prefix::{DataStatus, PrefixPlanner, count_posted_segments};
use tovana_guard::settlement::sealing::{CustodyReport, Sealer, SealerRecord};
use tovana_guard::settlement::{Duty, list_solo_postable};
use tovana_ledger::schedule::{self, Availability, CheckpointRecord};
use tovana_ledger::testkit::Actor;
use tovana_protocol::Committee;
use tovana_protocol::base::Tag;
use tovana_replica::check_custody_limits;
use tovana_state::Tree;

use super::world::World;

const WATCHER: Actor = Actor::Watcher(0);
const DEMAND_DELAY_BLOCKS: u32 = 120;

/// A rule that the watcher ignores, to show that the simulation then fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Omission {
    CustodyLimits,
    CustodyWait,
    FaultProof,
    Prefix,
    /// The prefix of a checkpoint that the guard has downloaded.
    PrefixOfStored,
    SizeAudit,
    Uptime,
}

pub struct Watcher {
    omission: Option<Omission>,
    pub custody_count: u64,
    stored_record: Option<SealerRecord>,
    /// `None` while the node is down.
    sealer: Option<Sealer>,
}

impl Watcher {
    pub fn new(omission: Option<Omission>) -> Self {
        Self { omission, custody_count: 0, stored_record: None, sealer: None }
    }

    fn applies_rule(&self, rule: Omission) -> bool {
        self.omission != Some(rule)
    }

    /// The node has the first `held_count` segments, or is down if that is `None`.
    pub fn run_block(&mut self, world: &mut World, held_count: Option<usize>, has_quorum: bool) {
        let (tip, parameters) = (world.get_height(), &world.parameters);
        let Some(held_count) = held_count.map(|count| count as u64) else {
            match self.sealer.as_mut().filter(|_| self.omission == Some(Omission::Uptime)) {
                Some(sealer) => sealer.process_tip(parameters, tip),
                None => self.sealer = None,
            }
            return;
        };
        let create_sealer = || Sealer::new(WATCHER.get_address(), self.stored_record, tip);
        let mut sealer = self.sealer.take().unwrap_or_else(create_sealer);
        sealer.process_tip(parameters, tip);
        let record = sealer.get_record();
        if !self.stored_record.is_some_and(|stored| record.is_covered_by(&stored, parameters)) {
            self.stored_record = Some(record);
        }

        let state = world.get_final_state().clone();
        let pending = Vec::from_iter(schedule::list_pending_checkpoints(&state));
        if has_quorum && self.can_take_custody(world, &pending, held_count) {
            self.custody_count = held_count;
        }
        if sealer.process_schedule(&state, parameters) {
            let report = self.build_report(world, held_count);
            if let Ok(Some(sealed_height)) = sealer.process_report(&state, parameters, report) {
                world.post_seal(sealed_height);
            }
        }
        self.sealer = Some(sealer);
        world.custody_count = self.custody_count;
        // A quorum can make the rounds of stripes last until the void, so only urgent posts count.
        let urgent = list_solo_postable(&state, &world.parameters, NodeKind::Watcher);
        let urgent_indexes = Vec::from_iter(urgent.map(|checkpoint| checkpoint.index));
        world.post_log(held_count, |checkpoint| urgent_indexes.contains(&checkpoint.index));
        for checkpoint in &pending {
            self.handle_checkpoint(world, &state, checkpoint, held_count, has_quorum);
        }
    }

    fn can_take_custody(&self, world: &World, pending: &[CheckpointRecord], count: u64) -> bool {
        let (state, header) = (world.get_final_state(), &world.get_quorum(count).header);
        let (height, weight) = (schedule::get_progress(state).height, schedule::weigh_log(header));
        let is_within_limits = || {
            check_custody_limits(state, &world.parameters, height, weight, 0).is_ok()
                && pending.iter().all(|checkpoint| world.is_in_log(checkpoint, count))
        };
        count > self.custody_count
            && schedule::check_receipts_allowed(state, &world.parameters, header).is_ok()
            && (is_within_limits() || !self.applies_rule(Omission::CustodyLimits))
    }

    fn build_report(&self, world: &World, held_count: u64) -> CustodyReport {
        let (state, segment_count) = (world.get_final_state(), self.custody_count);
        let (settled, admitted) =
            (schedule::get_settled_position(state).log, schedule::get_admitted_position(state).log);
        if segment_count <= settled.get_leaf_count() || !self.applies_rule(Omission::CustodyWait) {
            return CustodyReport::Settled;
        }
        let is_true = |increment: &LogIncrement| {
            let segments = &world.get_quorum(segment_count).segments;
            let weights = increment
                .get_segment_range()
                .map(|it| weigh_postable_segment(&segments[it as usize]));
            [increment.start, increment.end].iter().all(|end| world.has_prefix(end.log, held_count))
                && (increment.has_weight(weights.sum()) || !self.applies_rule(Omission::SizeAudit))
        };
        let custody = LogEnd::from(&world.get_quorum(segment_count).header);
        let is_misstated = !list_increments(state, custody).iter().all(is_true);
        let is_refused = || {
            let checkpoint =
                world.get_quorum(held_count).sign_checkpoint(admitted.get_leaf_count());
            let tag = Tag::Checkpoint(checkpoint.into());
            !world.observe_tag(&mut state.clone(), world.get_height().next(), &tag)
        };
        let has_fault_proof = self.applies_rule(Omission::FaultProof)
            && (is_misstated || (admitted.get_leaf_count() < segment_count && is_refused()));
        CustodyReport::Unsettled { log: custody.log, has_fault_proof }
    }

    fn handle_checkpoint(
        &self,
        world: &mut World,
        state: &Tree,
        checkpoint: &CheckpointRecord,
        held_count: u64,
        has_live_quorum: bool,
    ) {
        let is_in_replica = world.is_in_log(checkpoint, held_count);
        let is_stored = is_in_replica || world.fork_root == Some(checkpoint.log_root);
        let demand_height = checkpoint.height.add_blocks(DEMAND_DELAY_BLOCKS);
        if !is_stored
            && checkpoint.availability == Availability::NotDemanded
            && world.get_height() >= demand_height
        {
            world.post_demand(checkpoint.index..=checkpoint.index);
        }
        let duty = Duty::new(&Committee::from_iter([]), &WATCHER.get_address());
        let planner = PrefixPlanner { duty, custody_count: self.custody_count, has_live_quorum };
        let status = DataStatus { is_stored, is_in_replica };
        let count = planner.select_max_count(state, &world.parameters, checkpoint, status);
        if let Some(count) = count.map(|max_count| max_count.min(held_count))
            && count > count_posted_segments(state, checkpoint)
            && self.applies_rule(Omission::Prefix)
            && (!is_stored || self.applies_rule(Omission::PrefixOfStored))
        {
            world.post_tags(world.get_quorum(count).build_prefix_tags(checkpoint));
        }
    }
}
