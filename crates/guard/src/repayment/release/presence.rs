//! Which signers this guard has itself seen to be unavailable for Releases. It does no I/O.

use std::collections::BTreeMap;

use tovana_bridge::presign::Roster;
use tovana_protocol::{Address, BaseHeight};

/// A shorter absence is probably a restart.
const LASTING_ABSENCE_BLOCKS: u32 = 30;
/// Blocks can pass between two probes, and say nothing about the signer meanwhile.
const MIN_FAILED_PROBE_COUNT: u32 = 30;
/// A restart between the rounds of a session explains one refusal, but not this many in a row.
const MAX_REFUSAL_COUNT: u32 = 3;
/// A signer that lags fails one session in each block until it catches up, or counts as absent.
/// Without this limit, one that fails just the probe after each session would never be excluded.
const MAX_FAILURE_COUNT: u32 = 40;
const EXCLUSION_BLOCKS: u32 = 1_440;

/// The worst is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Ready,
    /// It failed its last probe, and may return.
    Absent,
    /// It has been absent for too long to be restarting.
    LastinglyAbsent,
    /// It answers probes, but fails sessions.
    Refusing,
}

#[derive(Clone, Default)]
pub(crate) struct SignerPresence(BTreeMap<Address, Record>);

#[derive(Clone, Default)]
struct Record {
    absence_height: Option<BaseHeight>,
    failed_probe_count: u32,
    failure_count: u32,
    refusal_count: u32,
    /// The tip of its first exclusion since it last signed.
    first_exclusion_height: Option<BaseHeight>,
    exclusion_end_height: BaseHeight,
}

impl SignerPresence {
    pub(super) fn record_probe(&mut self, signer: Address, is_ready: bool, tip: BaseHeight) {
        let Record { absence_height, failed_probe_count, .. } = self.0.entry(signer).or_default();
        *absence_height = (!is_ready).then(|| absence_height.unwrap_or(tip));
        *failed_probe_count = if is_ready { 0 } else { failed_probe_count.saturating_add(1) };
    }

    /// `signer` failed a session. That is a refusal if it then answered a probe.
    pub(super) fn record_failure(&mut self, signer: Address, is_refusal: bool, tip: BaseHeight) {
        let record = self.0.entry(signer).or_default();
        record.failure_count += 1;
        record.refusal_count += u32::from(is_refusal);
        if record.refusal_count >= MAX_REFUSAL_COUNT || record.failure_count >= MAX_FAILURE_COUNT {
            record.first_exclusion_height.get_or_insert(tip);
            record.exclusion_end_height = tip.add_blocks(EXCLUSION_BLOCKS);
        }
    }

    pub(super) fn record_signature(&mut self, signer: &Address) {
        self.0.remove(signer);
    }

    pub(super) fn get_availability(&self, signer: &Address, tip: BaseHeight) -> Availability {
        match self.0.get(signer) {
            Some(record) if tip < record.exclusion_end_height => Availability::Refusing,
            Some(_) if self.has_lasting_fault(signer, tip) => Availability::LastinglyAbsent,
            Some(Record { absence_height: Some(_), .. }) => Availability::Absent,
            _ => Availability::Ready,
        }
    }

    /// In ascending order.
    pub fn list_unavailable(&self, tip: BaseHeight) -> Vec<Address> {
        let signers = self.0.keys().copied();
        signers.filter(|signer| self.get_availability(signer, tip) != Availability::Ready).collect()
    }

    pub fn has_lasting_fault(&self, signer: &Address, tip: BaseHeight) -> bool {
        let is_lasting = |height| tip.count_blocks_since(height) >= LASTING_ABSENCE_BLOCKS;
        self.0.get(signer).is_some_and(|record| {
            tip < record.exclusion_end_height
                || (record.failed_probe_count >= MIN_FAILED_PROBE_COUNT
                    && record.absence_height.is_some_and(is_lasting))
        })
    }

    /// Lists the signers whose lasting fault began at least `min_age_blocks` ago, in ascending order.
    pub fn list_lasting_faults(&self, min_age_blocks: u32, tip: BaseHeight) -> Vec<Address> {
        let is_old = |record: &Record| {
            let is_excluded = tip < record.exclusion_end_height;
            let heights =
                [record.absence_height, record.first_exclusion_height.filter(|_| is_excluded)];
            heights.into_iter().flatten().any(|it| tip.count_blocks_since(it) >= min_age_blocks)
        };
        let records = self.0.iter().filter(|(signer, _)| self.has_lasting_fault(signer, tip));
        records.filter(|(_, record)| is_old(record)).map(|(signer, _)| *signer).collect()
    }

    /// Leaves the operators with a lasting fault out of new vaults, as far as a quorum remains.
    pub fn exclude_operators(&self, roster: &mut Roster, tip: BaseHeight) {
        let spare_count = roster.operators.len().saturating_sub(roster.quorum);
        let excluded =
            roster.operators.extract_if(.., |it| self.has_lasting_fault(&it.address, tip));
        excluded.take(spare_count).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::Actor::Operator;

    use super::*;

    fn list_signing_operators(presence: &SignerPresence, tip: u32) -> Vec<u32> {
        let operators = (0..4).map(|index| Operator(index).build_member()).collect();
        let (base_height, watchers) = Default::default();
        let mut roster = Roster { base_height, operators, quorum: 3, watchers };
        presence.exclude_operators(&mut roster, BaseHeight(tip));
        roster.operators.iter().map(|member| member.claim_root.vout).collect()
    }

    #[test]
    fn operator_that_refuses_three_sessions_in_a_row_is_left_out_for_a_day() {
        let (mut presence, signer) = (SignerPresence::default(), Operator(1).get_address());
        (0..2).for_each(|_| presence.record_failure(signer, true, BaseHeight(0)));
        presence.record_signature(&signer);
        for _ in 0..3 {
            assert_eq!(list_signing_operators(&presence, 0), [0, 1, 2, 3]);
            presence.record_failure(signer, true, BaseHeight(0));
            presence.record_probe(signer, true, BaseHeight(0));
        }
        assert_eq!(list_signing_operators(&presence, 1_439), [0, 2, 3]);
        assert_eq!(list_signing_operators(&presence, 1_440), [0, 1, 2, 3]);
    }

    #[test]
    fn operator_that_feigns_a_restart_in_each_session_is_left_out() {
        let (mut presence, signer) = (SignerPresence::default(), Operator(1).get_address());
        for tip in (0..MAX_FAILURE_COUNT).map(BaseHeight) {
            assert_eq!(presence.get_availability(&signer, tip), Availability::Ready);
            presence.record_probe(signer, false, tip);
            presence.record_failure(signer, false, tip);
            presence.record_probe(signer, true, tip);
        }
        assert_eq!(list_signing_operators(&presence, MAX_FAILURE_COUNT), [0, 2, 3]);
    }

    #[test]
    fn age_of_an_absence_counts_from_its_start_and_ends_with_one_answer() {
        let (mut presence, signer) = (SignerPresence::default(), Operator(1).get_address());
        for start in [100, 2_000] {
            (0..MIN_FAILED_PROBE_COUNT)
                .for_each(|_| presence.record_probe(signer, false, BaseHeight(start)));
            assert_eq!(presence.list_lasting_faults(1_440, BaseHeight(start + 1_439)), []);
            assert_eq!(presence.list_lasting_faults(1_440, BaseHeight(start + 1_440)), [signer]);
            presence.record_probe(signer, true, BaseHeight(start + 1_440));
            assert_eq!(presence.list_lasting_faults(0, BaseHeight(start + 1_440)), []);
        }
    }

    #[test]
    fn refusal_is_a_day_old_only_if_it_recurs_after_the_exclusion() {
        let (mut presence, signer) = (SignerPresence::default(), Operator(1).get_address());
        (0..MAX_REFUSAL_COUNT).for_each(|_| presence.record_failure(signer, true, BaseHeight(0)));
        assert_eq!(presence.list_lasting_faults(0, BaseHeight(0)), [signer]);
        for tip in [1_439, 1_440].map(BaseHeight) {
            assert_eq!(presence.list_lasting_faults(1_440, tip), []);
        }
        presence.record_failure(signer, true, BaseHeight(1_450));
        assert_eq!(presence.list_lasting_faults(1_440, BaseHeight(1_450)), [signer]);
    }

    /// A lasting fault leaves the signer out of new vaults.
    #[test]
    fn single_failed_probes_are_no_lasting_fault_however_fast_blocks_come() {
        let (mut presence, signer) = (SignerPresence::default(), Operator(1).get_address());
        for height in (0..10_000).step_by(100) {
            presence.record_probe(signer, false, BaseHeight(height));
            assert!(!presence.has_lasting_fault(&signer, BaseHeight(height + 49)));
            presence.record_probe(signer, true, BaseHeight(height + 50));
        }
    }

    #[test]
    fn absent_operators_are_left_out_until_they_return_but_a_quorum_remains() {
        let mut presence = SignerPresence::default();
        for (index, height) in [(1, 0), (2, 0), (1, 20)].repeat(MIN_FAILED_PROBE_COUNT as usize) {
            presence.record_probe(Operator(index).get_address(), false, BaseHeight(height));
        }
        assert_eq!(list_signing_operators(&presence, 29), [0, 1, 2, 3]);
        assert_eq!(list_signing_operators(&presence, 30), [0, 2, 3]);
        presence.record_probe(Operator(1).get_address(), true, BaseHeight(30));
        assert_eq!(list_signing_operators(&presence, 30), [0, 1, 3]);
    }
}
