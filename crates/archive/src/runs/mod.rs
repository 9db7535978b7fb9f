//! An index in sorted immutable files, which are read by range.
//!
//! A run has the entries of a range of positions. Each 8 runs of one size are merged, so a lookup
//! reads a number of runs that grows with the logarithm of the history.

mod block;
mod scan;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;
use tovana_protocol::encode;

use self::block::encode_block;
pub use self::scan::Order;
use self::scan::RunScan;
use crate::pack::{Key, PackBuilder};
use crate::{Archive, ArchiveError, PackId};

const MERGED_RUN_COUNT: usize = 8;
/// About 16 KiB after compression, which is what one lookup reads of a run.
const ENTRIES_PER_BLOCK: usize = 2_048;
/// About 4 MiB after compression, which bounds the work of one step of a merge.
const ENTRIES_PER_PACK: usize = 256 * ENTRIES_PER_BLOCK;

/// No two entries have the same subject and position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexEntry {
    pub subject: u128,
    pub position: u64,
    pub value: u64,
}

/// Each change returns a new value, which the owner must store before it makes the next change.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SortedRuns {
    /// In the order of their positions.
    runs: Vec<Run>,
    merge: Option<Merge>,
    /// The inputs of finished merges, whose files are yet to be deleted.
    obsolete_runs: Vec<Run>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Run {
    positions: Range<u64>,
    /// The number of merges that made it.
    level: u8,
    /// Holds a [`Directory`].
    directory: PackId,
    pack_count: u64,
}

/// The first key and the name of each pack of a run.
type Directory = Vec<(Key, PackId)>;

/// The progress of a merge, which may take hours and so must survive a restart.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Merge {
    first_run_index: u64,
    written_packs: Directory,
    next_key: Key,
}

impl IndexEntry {
    fn get_key(&self) -> Key {
        (self.subject, self.position)
    }
}

impl SortedRuns {
    /// Adds the sorted `entries` of `positions`, which follow those of every earlier run.
    pub fn append_run(
        &self,
        archive: &Archive,
        positions: Range<u64>,
        entries: &[IndexEntry],
    ) -> Result<Self, ArchiveError> {
        let packs = entries.chunks(ENTRIES_PER_PACK).map(|it| write_pack(archive, &positions, it));
        let run = write_run(archive, positions.clone(), 0, &packs.collect::<Result<_, _>>()?)?;
        Ok(Self { runs: [&self.runs[..], &[run]].concat(), ..self.clone() })
    }

    /// Writes one pack of a merge. Returns `None` if no merge is due.
    pub fn advance_merge(&self, archive: &Archive) -> Result<Option<Self>, ArchiveError> {
        let Some(mut merge) = self.merge.clone().or_else(|| self.plan_merge()) else {
            return Ok(None);
        };
        let first_index = merge.first_run_index as usize;
        let indexes = first_index..first_index + MERGED_RUN_COUNT;
        let inputs = &self.runs[indexes.clone()];
        let positions = inputs[0].positions.start..inputs[MERGED_RUN_COUNT - 1].positions.end;
        let keys = merge.next_key..=(u128::MAX, u64::MAX);
        let scans = inputs.iter().map(|run| RunScan::new(archive, run, &keys, Order::Ascending));
        // An error sorts first, so the merge never continues without an input.
        let merged = scans.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        let mut entries: Vec<_> = merged.take(ENTRIES_PER_PACK + 1).try_collect()?;
        let next_entry = entries.get(ENTRIES_PER_PACK).copied();
        entries.truncate(ENTRIES_PER_PACK);
        if !entries.is_empty() {
            merge.written_packs.push(write_pack(archive, &positions, &entries)?);
        }
        let mut next = Self { merge: None, ..self.clone() };
        if let Some(entry) = next_entry {
            next.merge = Some(Merge { next_key: entry.get_key(), ..merge });
        } else {
            let run = write_run(archive, positions, inputs[0].level + 1, &merge.written_packs)?;
            next.obsolete_runs.extend(next.runs.splice(indexes, [run]));
        }
        Ok(Some(next))
    }

    /// Deletes some files of merged runs, and returns `None` if there are none. No reader may still
    /// use an earlier value that has those runs.
    pub fn delete_obsolete_files(&self, archive: &Archive) -> Result<Option<Self>, ArchiveError> {
        const MAX_DELETED_PACKS: u64 = 64;
        let mut next = self.clone();
        let Some(mut run) = next.obsolete_runs.pop() else { return Ok(None) };
        if run.pack_count == 0 {
            archive.delete_pack(run.directory)?;
            return Ok(Some(next));
        }
        // The directory outlasts the stored count, so a repetition after a kill can still read it.
        let (directory, end) = match run.read_directory(archive) {
            // This value is older than the archive, as after a restored backup.
            Err(error) if error.is_absent() => return Ok(Some(next)),
            result => (result?, run.pack_count as usize),
        };
        run.pack_count = run.pack_count.saturating_sub(MAX_DELETED_PACKS);
        let packs = &directory[run.pack_count as usize..end];
        packs.iter().try_for_each(|(_, pack)| archive.delete_pack(*pack))?;
        next.obsolete_runs.push(run);
        Ok(Some(next))
    }

    /// Counts the files that scans read, or will read once the running merge has ended.
    pub fn count_packs(&self) -> u64 {
        let merged_count = self.merge.as_ref().map_or(0, |merge| merge.written_packs.len() as u64);
        self.runs.iter().map(|run| run.pack_count + 1).sum::<u64>() + merged_count
    }

    /// Returns one of the files that [`Self::count_packs`] counts.
    pub fn find_pack(
        &self,
        archive: &Archive,
        mut index: u64,
    ) -> Result<Option<PackId>, ArchiveError> {
        for run in &self.runs {
            match index.cmp(&run.pack_count) {
                std::cmp::Ordering::Less => {
                    return Ok(Some(run.read_directory(archive)?[index as usize].1));
                }
                std::cmp::Ordering::Equal => return Ok(Some(run.directory)),
                std::cmp::Ordering::Greater => index -= run.pack_count + 1,
            }
        }
        Ok(self.merge.as_ref().and_then(|merge| Some(merge.written_packs.get(index as usize)?.1)))
    }

    /// Takes the oldest runs, so that levels never ascend along the positions.
    fn plan_merge(&self) -> Option<Merge> {
        let has_one_level = |runs: &[Run]| runs.iter().map(|run| run.level).all_equal();
        let first_run_index = self.runs.windows(MERGED_RUN_COUNT).position(has_one_level)? as u64;
        Some(Merge { first_run_index, written_packs: Vec::new(), next_key: (0, 0) })
    }
}

impl Run {
    fn read_directory(&self, archive: &Archive) -> Result<Directory, ArchiveError> {
        archive.wait_for_read(archive.read_value(self.directory))
    }
}

/// `entries` are part of the run of `positions`, and not empty.
fn write_pack(
    archive: &Archive,
    positions: &Range<u64>,
    entries: &[IndexEntry],
) -> Result<(Key, PackId), ArchiveError> {
    let mut builder = PackBuilder::new(encode(positions));
    for block in entries.chunks(ENTRIES_PER_BLOCK) {
        builder.push_block(block[0].get_key(), &encode_block(block));
    }
    Ok((entries[0].get_key(), archive.write_pack(builder)?))
}

fn write_run(
    archive: &Archive,
    positions: Range<u64>,
    level: u8,
    packs: &Directory,
) -> Result<Run, ArchiveError> {
    let directory = archive.write_value(encode(&positions), packs)?;
    Ok(Run { positions, level, directory, pack_count: packs.len() as u64 })
}
