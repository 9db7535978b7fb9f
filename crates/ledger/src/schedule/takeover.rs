//! Which committee may extend the log.
//!
//! Each checkpoint names the committee of the next. The ledger elects one too, and the two differ
//! if a quorum has vanished and was evicted, or if it was slashed and still names itself. The named
//! one then needs the votes of more than a third of the elected one. Without them forced progress
//! starts, and the elected one takes over at the end of the settled log.
//!
//! Anyone may checkpoint a certified log until then, so the settled log is the longest one that a
//! live node holds.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{Checkpoint, Tag, Takeover};
use tovana_protocol::{
    Address, BaseHeight, Committee, Digest, FormatVersion, Header, Parameters, SideHeight,
    Signature, StateCommitment,
};
use tovana_state::{ReadStore, Store};

use super::records::{RecordKey, Schedule};
use super::{BlockContext, LogPosition, Mode, SEGMENT_WEIGHT, ScheduleError, get_settled_position};
use crate::Queries;

/// More side blocks than consensus can order in the time of one base block.
const MAX_SIDE_BLOCKS_PER_BASE_BLOCK: u64 = 1 << 24;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TakeoverRecord {
    /// The base block that contains it. Replicas continue from the settled ledger after that.
    pub height: BaseHeight,
    pub takeover: Takeover,
}

/// Returns the [`BlockContext::ledger_committee`] for `tag`. It is that of the last settled import,
/// which settlement's ledger and the importing ledger have both executed.
pub fn find_ledger_committee(
    store: &impl ReadStore,
    ledger: &impl Queries,
    tag: &Tag,
) -> Option<Committee> {
    let get_height = || super::get_progress(store).forced_height;
    match tag {
        Tag::Checkpoint(_) | Tag::Takeover(_) | Tag::Prefix(_) => {
            ledger.get_elected_committee(get_height())
        }
        // The seated operators exist from genesis on, and an elected committee does not.
        Tag::Seal(_) => Some(ledger.get_roster(get_height())?.operators.into_iter().collect()),
        _ => None,
    }
}

/// Returns the takeover that the current block would admit once it has its votes.
pub fn draft_takeover(store: &impl ReadStore, ledger: &impl Queries) -> Option<Takeover> {
    let schedule = Schedule::load(store);
    let committee = ledger.get_elected_committee(schedule.progress.forced_height)?;
    schedule.draft_takeover(&ledger.get_config().parameters, committee)
}

/// Lists every takeover, oldest first.
pub fn list_takeovers(store: &impl ReadStore) -> impl DoubleEndedIterator<Item = TakeoverRecord> {
    (0..count_takeovers(store)).filter_map(|index| store.get(&RecordKey::Takeover(index).to_key()))
}

fn count_takeovers(store: &impl ReadStore) -> u64 {
    store.get(&RecordKey::TakeoverCount.to_key()).unwrap_or(0)
}

/// Returns the preimage of a takeover's `parent_state_root`. It proves the log, and no account.
pub fn build_takeover_state(log_root: Digest, segment_count: u64) -> StateCommitment {
    StateCommitment { tree_root: Digest([u8::MAX; 32]), log_root, segment_count }
}

pub(super) fn accept_takeover(
    store: &mut impl Store,
    block: &BlockContext,
    takeover: &Takeover,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let (mut schedule, certified) = (Schedule::load(store), &takeover.certified_header);
    let mut unsigned = takeover.clone();
    unsigned.certified_header.certificate.votes.clear();
    let draft =
        |committee: &Committee| schedule.draft_takeover(block.parameters, committee.clone());
    if block.ledger_committee.and_then(draft) != Some(unsigned) {
        return Err(ScheduleError::UnexpectedTakeover(block.height));
    }
    certified.verify_with(block.network_id, &takeover.committee, verify_signature)?;

    schedule.admitted.next_committee = certified.header.next_committee;
    schedule.admitted.side_height = certified.header.height;
    schedule.save(store);
    record_takeover(store, &TakeoverRecord { height: block.height, takeover: takeover.clone() });
    Ok(())
}

/// Checks nothing.
pub(crate) fn record_takeover(store: &mut impl Store, record: &TakeoverRecord) {
    let index = count_takeovers(store);
    store.put(RecordKey::Takeover(index).to_key(), record);
    store.put(RecordKey::TakeoverCount.to_key(), &(index + 1));
}

impl Schedule {
    pub(super) fn check_committee(
        store: &impl ReadStore,
        block: &BlockContext,
        start: &LogPosition,
        Checkpoint { certified_header, committee, .. }: &Checkpoint,
    ) -> Result<(), ScheduleError> {
        let (actual, expected) = (committee.compute_digest(), start.next_committee);
        if actual != expected {
            return Err(ScheduleError::WrongCommittee { actual, expected });
        }
        let Some(elected) = block.ledger_committee else { return Ok(()) };
        if elected.compute_digest() != get_settled_position(store).next_committee
            && !certified_header.has_honest_voter(committee, elected)
        {
            return Err(ScheduleError::UnseatedCommittee(actual));
        }
        // The committee that took over may have certified a log that it thereby abandoned.
        let Header { epoch, segment_count, .. } = certified_header.header;
        match list_takeovers(store).next_back() {
            Some(last) if epoch <= last.takeover.certified_header.header.epoch => {
                Err(ScheduleError::NotAnExtension { segment_count })
            }
            _ => Ok(()),
        }
    }

    fn draft_takeover(&self, parameters: &Parameters, committee: Committee) -> Option<Takeover> {
        let (progress, end) = (&self.progress, &self.admitted);
        let next_committee = committee.compute_digest();
        let is_due = matches!(progress.mode, Mode::Forced { .. })
            && progress.forced_height.next() == progress.height
            && self.checkpoints.to_range().is_empty()
            && next_committee != end.next_committee;
        if !is_due {
            return None;
        }
        // Blocks that never settled have used unknown epochs and heights. Neither grows as fast as
        // these do, so no operator votes twice in a view, and no client sees a height again.
        let boundary = progress.forced_height.0 / parameters.epoch_length * parameters.epoch_length;
        let (log_root, segment_count) = (end.log.compute_root(), end.log.get_leaf_count());
        let header = Header {
            version: FormatVersion::V1,
            height: SideHeight(u64::from(boundary) * MAX_SIDE_BLOCKS_PER_BASE_BLOCK),
            parent: Digest::ZERO,
            epoch: boundary.into(),
            view: Takeover::VIEW,
            parent_view: Takeover::VIEW,
            leader: Address([0; 32]),
            timestamp_ms: 0,
            body_digest: Digest::ZERO,
            segment_count,
            byte_count: end.weight.saturating_sub(segment_count.saturating_mul(SEGMENT_WEIGHT)),
            log_root,
            base_height: BaseHeight(boundary),
            parent_state_root: build_takeover_state(log_root, segment_count).compute_root(),
            next_committee,
        };
        Some(Takeover::new(header, committee))
    }
}
