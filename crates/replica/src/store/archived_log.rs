//! Moves the oldest segments of the log to the archive, with their headers and Merkle nodes.

use std::sync::Arc;

use fjall::PersistMode;
use tovana_archive::{Archive, ChunkTree};
use tovana_protocol::encode;

use super::log::{CHUNKS_KEY, build_node_key};
use super::{HeaderRecord, Log};
use crate::StoreError;

impl Log {
    pub fn get_chunks(&self) -> Arc<ChunkTree> {
        Arc::clone(&self.chunks.read())
    }

    pub fn count_archived_segments(&self) -> u64 {
        self.chunks.read().count_segments()
    }

    /// Stores a tree that names other files for the same segments.
    pub fn replace_chunks(&self, chunks: ChunkTree) -> Result<(), StoreError> {
        let count = self.count_archived_segments();
        assert_eq!(chunks.count_segments(), count, "only the archiver changes the chunks");
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        batch.insert(&self.metadata, CHUNKS_KEY, encode(&chunks));
        *self.chunks.write() = Arc::new(chunks);
        self.continuity.commit_batch(batch)
    }

    /// Writes the next chunk to the archive, and changes nothing local. It must have settled.
    pub fn upload_next_chunk(&self) -> Result<ChunkTree, StoreError> {
        let chunks = self.get_chunks();
        let range = chunks.get_next_range();
        let segments = range.clone().map(|index| self.read_segment(index).map(|it| encode(&it)));
        let segments: Vec<_> = segments.collect::<Result<_, _>>()?;
        let digests = self.read_digests(range.clone())?;
        if digests.len() != segments.len() {
            return Err(StoreError::Missing {
                kind: "digests of the chunk at",
                index: range.start,
            });
        }
        // A header goes with the last segment that it covers.
        let entries = self.headers.range((range.start + 1).to_be_bytes()..=range.end.to_be_bytes());
        let build_row = |entry| {
            let record: HeaderRecord = self.decode_entry(entry)?;
            Ok((record.certified.header.segment_count, encode(&record)))
        };
        let rows = entries.map(build_row).collect::<Result<_, StoreError>>()?;
        Ok(chunks.append_segments(&self.archive, segments, &digests, rows)?)
    }

    /// Stores what [`Self::upload_next_chunk`] returned, and deletes the chunk's rows, atomically.
    ///
    /// The chunk's root and the nodes above it stay, so that a proof of a local segment needs no
    /// archive. So does the last archived header, at which a search for a header may end.
    pub fn delete_uploaded_chunk(&self, chunks: ChunkTree) -> Result<(), StoreError> {
        let range = self.get_chunks().get_next_range();
        assert_eq!(chunks.count_segments(), range.end, "only the archiver changes the chunks");
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        range.clone().for_each(|index| batch.remove(&self.segments, index.to_be_bytes()));
        for level in 0..(range.end - range.start).ilog2() {
            let indexes = range.start >> level..range.end >> level;
            indexes.for_each(|index| batch.remove(&self.nodes, build_node_key(level, index)));
        }
        for (offset, entry) in self.headers.range(..=range.end.to_be_bytes()).rev().enumerate() {
            let key = entry.key()?;
            let is_of_earlier_chunk = *key <= *range.start.to_be_bytes().as_slice();
            if offset > 0 {
                batch.remove(&self.headers, key);
            }
            if is_of_earlier_chunk {
                break;
            }
        }
        batch.insert(&self.metadata, CHUNKS_KEY, encode(&chunks));
        *self.chunks.write() = Arc::new(chunks);
        self.continuity.commit_batch(batch)
    }
}

/// Lists the archived headers that cover segment `index`, oldest first.
pub(super) fn list_archived_headers(
    archive: Archive,
    chunks: Arc<ChunkTree>,
    mut index: u64,
) -> impl Iterator<Item = Result<HeaderRecord, StoreError>> {
    let mut read_next = move || {
        while index < chunks.count_segments() {
            match archive.read_next_row(chunks.find_rows(&archive, index)?, index + 1)? {
                Some((segment_count, record)) => {
                    index = segment_count;
                    return Ok(Some(record));
                }
                None => index = chunks.get_chunk_range(chunks.get_chunk_index(index)).end,
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || read_next().transpose())
}
