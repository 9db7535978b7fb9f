//! Converts the checkpoint data in a mirror of version 0.1.0.
//!
//! What that version kept only in the replica's log needs no conversion. Its settlement results are
//! recomputed, and that replay requests every settled checkpoint.

use tovana_protocol::Digest;
use tovana_settlement::LogId;
use tovana_storage::{RecordTable, StoreError};

use super::{CheckpointData, ProvedSegment, VerifiedSegments};

/// Both by log root and first index.
const PROVED_PAGES: RecordTable<(Digest, u64), Vec<ProvedSegment>> =
    RecordTable::new("segment-pages");
const COMPLETION_MARKERS: RecordTable<(Digest, u64), ()> = RecordTable::new("checkpoints");

pub(super) fn import_mirror(data: &CheckpointData) -> Result<(), StoreError> {
    data.store.drain_table(COMPLETION_MARKERS, |_, ()| Ok(()))?;
    data.store.drain_table(PROVED_PAGES, |&(root, start), proved| {
        let segment_count = proved.first().map_or(0, |(_, proof)| proof.leaf_count);
        let segments = VerifiedSegments::verify(LogId { root, segment_count }, start, proved);
        segments.map_or(Ok(()), |segments| data.insert_segments(segments))
    })
}
