//! A log and an index with known contents.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_archive::{Archive, ArchiveError, ChunkTree, Config, IndexEntry, Location, SortedRuns};
use tovana_protocol::{NetworkId, Segment, encode};

pub const CHUNK_SEGMENTS: u64 = 4;

pub fn open_archive(locations: Vec<Location>) -> Result<Archive, ArchiveError> {
    let config = Config { locations, chunk_segments: CHUNK_SEGMENTS, ..Config::default() };
    Archive::open(&config, NetworkId([1; 32]), "unused".as_ref(), None)
}

/// Each call starts with an empty cache.
pub fn open_directories(directories: &[&Path]) -> Archive {
    open_archive(directories.iter().map(|it| Location::Directory(it.into())).collect()).unwrap()
}

pub fn build_segment(index: u64) -> Segment {
    Segment::Operations(vec![ChaCha8Rng::seed_from_u64(index).random::<[u8; 32]>().into()])
}

/// Each segment has one row, whose value is twice its index.
pub fn append_chunk(archive: &Archive, tree: &ChunkTree) -> Result<ChunkTree, ArchiveError> {
    let segments: Vec<_> = tree.get_next_range().map(build_segment).collect();
    let digests: Vec<_> = segments.iter().map(Segment::compute_digest).collect();
    let rows = tree.get_next_range().map(|index| (index, encode(&(2 * index)))).collect();
    tree.append_segments(archive, segments.iter().map(encode), &digests, rows)
}

pub fn build_tree(archive: &Archive, chunk_count: u64) -> ChunkTree {
    (0..chunk_count).fold(ChunkTree::new(archive), |tree, _| append_chunk(archive, &tree).unwrap())
}

/// Returns one sorted entry for each position. A tenth of them have subject 0.
pub fn build_entries(positions: Range<u64>) -> Vec<IndexEntry> {
    let mut rng = ChaCha8Rng::seed_from_u64(positions.start);
    let build_entry = |position| {
        let subject = if rng.random_ratio(1, 10) { 0 } else { rng.random_range(1..500) << 80 };
        IndexEntry { subject, position, value: position / 3 }
    };
    let mut entries: Vec<_> = positions.map(build_entry).collect();
    entries.sort_unstable();
    entries
}

/// Returns `None` once nothing is left to merge or delete.
pub fn advance_runs(
    archive: &Archive,
    runs: &SortedRuns,
) -> Result<Option<SortedRuns>, ArchiveError> {
    runs.delete_obsolete_files(archive)?
        .map_or_else(|| runs.advance_merge(archive), |it| Ok(Some(it)))
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}
