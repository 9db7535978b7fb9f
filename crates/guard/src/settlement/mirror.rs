//! Keeps the data of each checkpoint in the mirror.
//!
//! Operators must serve that data only while it can be demanded. A node that loses it afterwards
//! cannot execute settlement without their consent, and so can neither judge nor dispute a Claim.

use anyhow::Context as _;
use tovana_ledger::schedule::CheckpointRecord;
use tovana_protocol::{Digest, Segment, merkle};

use crate::Guard;
use crate::mirror::MirrorTable;

/// By log root, and the index of the page's first segment.
const PAGES: MirrorTable<(Digest, u64), Vec<(Segment, merkle::Proof)>> =
    MirrorTable::new("segment-pages");
/// Marks a checkpoint whose pages are all written, by the key of the first.
const CHECKPOINTS: MirrorTable<(Digest, u64), ()> = MirrorTable::new("checkpoints");

const PAGE_BYTES: usize = 8 << 20;

/// The replica must have the checkpoint's data.
pub(super) fn save_checkpoint(guard: &Guard, checkpoint: &CheckpointRecord) -> anyhow::Result<()> {
    let (log_root, range) = (checkpoint.log_root, checkpoint.get_segment_range());
    let key = (log_root, range.start);
    if !guard.mirror.is_enabled() || guard.mirror.get(&CHECKPOINTS, &key)?.is_some() {
        return Ok(());
    }
    let (mut page, mut page_start, mut byte_count) = (Vec::new(), range.start, 0);
    for index in range.clone() {
        let (segment, proof) =
            (guard.segments.get_checkpoint_segment(log_root, range.end, index)?)
                .with_context(|| format!("segment {index} of log {log_root} is not stored"))?;
        byte_count += segment.count_bytes() + size_of::<Digest>() * proof.siblings.len();
        page.push((segment, proof));
        if byte_count >= PAGE_BYTES || index + 1 == range.end {
            guard.mirror.put(&PAGES, &(log_root, page_start), &page)?;
            (page, page_start, byte_count) = (Vec::new(), index + 1, 0);
        }
    }
    guard.mirror.put(&CHECKPOINTS, &key, &())
}

/// Gives the replica the data that it lacks, as far as the mirror has it.
pub(super) fn restore_checkpoint(
    guard: &Guard,
    checkpoint: &CheckpointRecord,
) -> anyhow::Result<()> {
    let (log_root, mut range) = (checkpoint.log_root, checkpoint.get_segment_range());
    if guard.segments.follows_log(log_root, range.end)? {
        return Ok(());
    }
    while !range.is_empty()
        && let Some(page) = guard.mirror.get(&PAGES, &(log_root, range.start))?
    {
        guard.segments.insert_checkpoint_segments(log_root, &page)?;
        range.start += page.len() as u64;
    }
    Ok(())
}
