//! Prefixes: from era 3 on, a void checkpoint is replaced by its longest posted prefix.
//!
//! Posts are proved against the checkpoint's root, so a node that lacks its last segment can post
//! none of the earlier ones. It names a shorter certified header instead, and posts against that.
//! Anyone may name one, because anyone could have checkpointed it.

use alloc::vec;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{Prefix, PrefixSegments};
use tovana_protocol::{Address, BaseHeight, Digest, Signature};
use tovana_state::{Key, ReadStore, Store};

use super::availability::PostedBitmap;
use super::records::{Queue, RecordKey, Schedule};
use super::{
    Availability, BlockContext, CheckpointRecord, LogPosition, ScheduleError, get_checkpoint,
};

/// Each tag adds one entry to the queue, so removing more than one entry per tag shrinks the queue.
const MAX_REMOVED_ENTRIES_PER_TAG: usize = 2;

/// The records that one tag has written. They are obsolete once their checkpoint is not pending.
#[derive(BorshSerialize, BorshDeserialize)]
struct PrefixKeys {
    checkpoint_index: u64,
    keys: Vec<Key>,
}

impl PrefixKeys {
    /// Queues these keys for removal, and removes the oldest obsolete records.
    ///
    /// One void can leave more records than one step of the guest can remove, so later tags remove
    /// them. The queue grows only while its first entry belongs to a pending checkpoint.
    fn enqueue(self, store: &mut impl Store) {
        let queue_key = RecordKey::PrefixKeyQueue.to_key();
        let mut queue: Queue = store.get(&queue_key).unwrap_or_default();
        store.put(RecordKey::PrefixKeys(queue.end).to_key(), &self);
        queue.end += 1;
        let first_pending_index = Schedule::load(store).checkpoints.start;
        for _ in 0..MAX_REMOVED_ENTRIES_PER_TAG {
            let entry_key = RecordKey::PrefixKeys(queue.start).to_key();
            let entry = store.get::<Self>(&entry_key);
            let Some(entry) = entry.filter(|it| it.checkpoint_index < first_pending_index) else {
                break;
            };
            entry.keys.iter().chain([&entry_key]).for_each(|key| store.remove(key));
            queue.start += 1;
        }
        store.put(queue_key, &queue);
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PrefixRecord {
    end: LogPosition,
    imported_height: BaseHeight,
    availability: Availability,
}

impl PrefixRecord {
    fn load_longest(store: &impl ReadStore, checkpoint_index: u64) -> Option<Self> {
        let header_digest = store.get(&RecordKey::LongestPrefix(checkpoint_index).to_key())?;
        store.get(&get_prefix_key(checkpoint_index, header_digest))
    }

    /// Returns `checkpoint` as if it ended at this prefix.
    fn truncate_checkpoint(&self, checkpoint: CheckpointRecord) -> CheckpointRecord {
        CheckpointRecord {
            segment_count: self.end.log.get_leaf_count(),
            log_root: self.end.log.compute_root(),
            weight: self.end.weight,
            imported_height: self.imported_height,
            availability: self.availability,
            ..checkpoint
        }
    }
}

fn get_prefix_key(checkpoint_index: u64, header_digest: Digest) -> Key {
    RecordKey::Prefix { checkpoint_index, header_digest }.to_key()
}

/// Returns pending checkpoint `checkpoint_index` as if it ended at a prefix that has been named.
pub fn get_prefix(
    store: &impl ReadStore,
    checkpoint_index: u64,
    header_digest: &Digest,
) -> Option<CheckpointRecord> {
    let record: PrefixRecord = store.get(&get_prefix_key(checkpoint_index, *header_digest))?;
    Some(record.truncate_checkpoint(get_checkpoint(store, checkpoint_index)?))
}

/// Returns what would settle if pending checkpoint `checkpoint_index` became void now.
pub fn get_longest_posted_prefix(
    store: &impl ReadStore,
    checkpoint_index: u64,
) -> Option<CheckpointRecord> {
    let record = PrefixRecord::load_longest(store, checkpoint_index)?;
    Some(record.truncate_checkpoint(get_checkpoint(store, checkpoint_index)?))
}

pub fn is_prefix_segment_posted(
    store: &impl ReadStore,
    checkpoint_index: u64,
    header_digest: &Digest,
    segment_index: u64,
) -> bool {
    PostedBitmap { checkpoint_index, prefix: Some(*header_digest) }.contains(store, segment_index)
}

pub(super) fn accept_prefix(
    store: &mut impl Store,
    block: &BlockContext,
    Prefix { checkpoint_index, checkpoint: prefix }: &Prefix,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let checkpoint = get_demanded_checkpoint(store, *checkpoint_index)?;
    let certified = &prefix.certified_header;
    let key = get_prefix_key(checkpoint.index, certified.header.compute_digest());
    let segment_count = certified.header.segment_count;
    if segment_count >= checkpoint.segment_count || store.contains(&key) {
        return Err(ScheduleError::NotANewPrefix { index: checkpoint.index, segment_count });
    }
    // The checkpoint's own size and imports may be false, so they do not bound those of the prefix.
    let end = Schedule::load(store).check_header(store, block, &checkpoint.start, prefix)?;
    certified.verify_with(block.network_id, &prefix.committee, verify_signature)?;
    let missing_count = segment_count - checkpoint.get_segment_range().start;
    let availability = Availability::Demanded { missing_count };
    store.put(
        key,
        &PrefixRecord { end, imported_height: certified.header.base_height, availability },
    );
    let keys = vec![key, RecordKey::LongestPrefix(checkpoint.index).to_key()];
    PrefixKeys { checkpoint_index: checkpoint.index, keys }.enqueue(store);
    Ok(())
}

pub(super) fn accept_prefix_post(
    store: &mut impl Store,
    &PrefixSegments { header_digest, ref post }: &PrefixSegments,
) -> Result<(), ScheduleError> {
    let checkpoint_index = post.checkpoint_index;
    let checkpoint = get_demanded_checkpoint(store, checkpoint_index)?;
    let key = get_prefix_key(checkpoint_index, header_digest);
    let mut record: PrefixRecord =
        store.get(&key).ok_or(ScheduleError::UnknownPrefix(header_digest))?;
    let bitmap = PostedBitmap { checkpoint_index, prefix: Some(header_digest) };
    record.availability =
        bitmap.record_post(store, &record.truncate_checkpoint(checkpoint), post)?;
    store.put(key, &record);
    let end_index = post.first_segment_index + post.segments.len() as u64;
    let keys = bitmap.list_keys(post.first_segment_index..end_index).collect();
    PrefixKeys { checkpoint_index, keys }.enqueue(store);

    let is_longer =
        |longest: PrefixRecord| record.end.log.get_leaf_count() > longest.end.log.get_leaf_count();
    if record.availability == Availability::Posted
        && PrefixRecord::load_longest(store, checkpoint_index).is_none_or(is_longer)
    {
        store.put(RecordKey::LongestPrefix(checkpoint_index).to_key(), &header_digest);
    }
    Ok(())
}

fn get_demanded_checkpoint(
    store: &impl ReadStore,
    index: u64,
) -> Result<CheckpointRecord, ScheduleError> {
    get_checkpoint(store, index)
        .filter(|checkpoint| matches!(checkpoint.availability, Availability::Demanded { .. }))
        .ok_or(ScheduleError::NotDemanded(index))
}

impl Schedule {
    /// Admits the longest posted prefix of `void_checkpoint`, once no checkpoint is pending.
    ///
    /// It keeps the checkpoint's height, so it is due at once. It gets a new index, so that the
    /// attestations and audits of an index never apply to another log.
    pub(super) fn admit_longest_prefix(
        &mut self,
        store: &mut impl Store,
        void_checkpoint: CheckpointRecord,
    ) -> Option<CheckpointRecord> {
        let record = PrefixRecord::load_longest(store, void_checkpoint.index)?;
        let index = self.checkpoints.end;
        let prefix = CheckpointRecord { index, ..record.truncate_checkpoint(void_checkpoint) };
        prefix.save(store);
        (self.admitted, self.checkpoints.end) = (record.end, index + 1);
        Some(prefix)
    }
}
