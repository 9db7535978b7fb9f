//! Shows that every copy has every file of one owner, and fills a copy that does not.
//!
//! A pass over all files takes hours in a large archive, so its result must outlast a restart. Each
//! copy therefore holds a *marker*: a small file whose name depends on the list of copies and on the
//! number of verified parts. The data directory records the current one. A copy that is new, emptied,
//! moved or restored from an older state lacks it, and that starts a pass from the first part.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::executor::block_on;
use futures::{StreamExt as _, stream};
use tovana_protocol::{FormatVersion, decode, encode};
use tovana_storage::{FileAccess, write_file_atomically};

use crate::pack::PackBuilder;
use crate::{Archive, ArchiveError, PackId};

const MARKER_DIRECTORY: &str = "markers";
/// Bounds the time between two reports, and between two checks of the marker.
const PARTS_PER_STEP: u64 = 128;
/// Hides the round trips to a bucket. Each takes a thread for each copy that is a directory.
const CONCURRENT_FILES: usize = 8;

type ListPacks = Box<dyn Fn(u64) -> Result<Vec<PackId>, ArchiveError> + Send>;

pub struct Verifier {
    archive: Archive,
    markers: Archive,
    record_path: PathBuf,
    /// The last marker that was written to every copy.
    marker: Option<Marker>,
    /// Set while the marker proves nothing.
    needs_reset: bool,
    next_pass_id: u64,
    pass: Option<Pass>,
    skips_absent_files: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Marker {
    pass_id: u64,
    /// A copy that has the marker has the files of this many parts.
    part_count: u64,
    pack: PackId,
}

struct Pass {
    parts: Range<u64>,
    /// Of the owner's value at the start of the pass.
    list_packs: ListPacks,
    has_repaired: bool,
}

impl Verifier {
    /// `name` is unique in the data directory. `seed` is random, so that no two passes have the same
    /// marker. Blocks the thread.
    pub fn open(archive: Archive, name: &str, seed: u64) -> Self {
        let record_path = archive.get_data_directory().join(format!("{name}.marker"));
        // Without a readable record, a pass verifies everything again.
        let record = std::fs::read(&record_path).ok().and_then(|bytes| decode(&bytes).ok());
        let marker = record.map(|(FormatVersion::V1, marker): (_, Marker)| marker);
        let is_current = |it: Marker| {
            build_marker_pack(&archive, it.pass_id, it.part_count).finish().0 == it.pack
        };
        Self {
            needs_reset: !marker.is_some_and(is_current),
            markers: archive.open_directory(MARKER_DIRECTORY),
            archive,
            record_path,
            marker,
            next_pass_id: seed,
            pass: None,
            skips_absent_files: false,
        }
    }

    /// Makes a pass continue past a file that no location has, because its owner recomputes that.
    #[must_use]
    pub fn skip_absent_files(self) -> Self {
        Self { skips_absent_files: true, ..self }
    }

    /// Verifies every part again, unless a pass is doing that.
    pub fn request_full_pass(&mut self) {
        self.needs_reset |= !self.is_in_full_pass();
    }

    /// Makes the next step start from the owner's current value, which has replaced other files.
    pub fn cancel_pass(&mut self) {
        self.pass = None;
    }

    /// Whether the next step has work to do at once.
    pub fn is_in_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// Returns whether every copy has the files that `list_packs` names for each of `part_count`
    /// parts. Fails while it fills a copy, and at a file that it cannot repair. Blocks the thread.
    pub fn run_step(
        &mut self,
        part_count: u64,
        list_packs: impl Fn(u64) -> Result<Vec<PackId>, ArchiveError> + Send + 'static,
    ) -> Result<bool, ArchiveError> {
        if part_count == 0 || self.archive.is_mirror_excluded() {
            self.pass = None;
            return Ok(part_count == 0);
        }
        if self.archive.has_restored_file.swap(false, Ordering::Relaxed) {
            self.request_full_pass();
        }
        let previous_pack = self.marker.map(|marker| marker.pack);
        let marker = self.confirm_marker()?;
        if self.pass.is_none() && marker.part_count == part_count {
            return Ok(true);
        }
        let pass = self.pass.get_or_insert_with(|| Pass {
            parts: marker.part_count.min(part_count)..part_count,
            list_packs: Box::new(list_packs),
            has_repaired: false,
        });
        // The owner may count as complete, so it must learn of the new pass before a long step.
        if previous_pack.is_some_and(|pack| pack != marker.pack) {
            return Ok(false);
        }
        let result = pass.verify_next_parts(&self.archive, self.skips_absent_files);
        self.archive.has_restored_file.store(false, Ordering::Relaxed);
        result?;
        if !pass.parts.is_empty() {
            return if pass.has_repaired { Err(ArchiveError::Incomplete) } else { Ok(false) };
        }
        let verified_count = pass.parts.end;
        let next = self.write_marker(verified_count)?;
        // A copy that was replaced during this step has the new marker, and not the old one.
        self.needs_reset = !self.markers.has_file(marker.pack)?;
        self.pass = None;
        if self.needs_reset {
            return Ok(false);
        }
        self.replace_marker(next);
        Ok(verified_count == part_count)
    }

    fn is_in_full_pass(&self) -> bool {
        self.pass.is_some() && self.marker.is_some_and(|marker| marker.part_count == 0)
    }

    /// Returns a marker that every copy has. If the last one is missing, the new one covers no part.
    fn confirm_marker(&mut self) -> Result<Marker, ArchiveError> {
        if let Some(marker) = self.marker.filter(|_| !self.needs_reset)
            && self.markers.has_file(marker.pack)?
        {
            return Ok(marker);
        }
        (self.needs_reset, self.pass) = (true, None);
        let marker = self.write_marker(0)?;
        self.needs_reset = false;
        self.replace_marker(marker);
        Ok(marker)
    }

    fn write_marker(&self, part_count: u64) -> Result<Marker, ArchiveError> {
        let pass_id = self.next_pass_id;
        let pack =
            self.markers.write_pack(build_marker_pack(&self.archive, pass_id, part_count))?;
        Ok(Marker { pass_id, part_count, pack })
    }

    /// A failure here costs a pass at the next start, or leaves a small unused file.
    fn replace_marker(&mut self, marker: Marker) {
        self.next_pass_id = self.next_pass_id.wrapping_add(1);
        let record = encode(&(FormatVersion::V1, marker));
        let write = |file: &mut dyn std::io::Write| file.write_all(&record);
        if let Err(error) = write_file_atomically(&self.record_path, FileAccess::OwnerOnly, write) {
            tracing::warn!("cannot write {}: {error}", self.record_path.display());
        }
        if let Some(previous) = self.marker.replace(marker)
            && let Err(error) = self.markers.delete_pack(previous.pack)
        {
            tracing::warn!("cannot delete an obsolete marker: {error}");
        }
    }
}

impl Pass {
    /// After an error, the next call repeats the same parts.
    fn verify_next_parts(
        &mut self,
        archive: &Archive,
        skips_absent_files: bool,
    ) -> Result<(), ArchiveError> {
        let (mut packs, mut end) = (Vec::new(), self.parts.start);
        while end < self.parts.end.min(self.parts.start + PARTS_PER_STEP) {
            packs.extend((self.list_packs)(end)?);
            end += 1;
        }
        let check_pack = async |id| (id, archive.is_complete(id).await);
        let mut checks = stream::iter(packs).map(&check_pack).buffered(CONCURRENT_FILES);
        while let Some((id, is_complete)) = block_on(checks.next()) {
            match if is_complete { Ok(false) } else { archive.scrub_pack(id) } {
                Ok(is_repaired) => self.has_repaired |= is_repaired,
                Err(error) if skips_absent_files && error.is_absent() => {}
                Err(error) => return Err(error),
            }
        }
        self.parts.start = end;
        Ok(())
    }
}

fn build_marker_pack(archive: &Archive, pass_id: u64, part_count: u64) -> PackBuilder {
    PackBuilder::new(encode(&(archive.list_copy_names(), pass_id, part_count)))
}
