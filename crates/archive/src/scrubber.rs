//! Finds and repairs bad copies before a dispute or a client needs them.

use std::time::Duration;

use crate::{Archive, ArchiveError, PackId};

/// A step reads about 5 MB of each copy at 1,000 transfers a second, so a year takes about 3 weeks.
const STEP_INTERVAL: Duration = Duration::from_secs(2);

/// Visits the numbered parts of one owner's history in turn, such as the chunks of a tree.
pub struct Scrubber {
    archive: Archive,
    next_index: u64,
    /// The last step replaced a copy, so the next part may lack one too.
    is_repairing: bool,
}

impl Scrubber {
    /// `seed` chooses the first part, so that a node that restarts often still covers every one.
    pub fn new(archive: Archive, seed: u32) -> Self {
        Self { archive, next_index: seed.into(), is_repairing: false }
    }

    /// Repairs the recorded faults, and verifies the files that `list_packs` names for the next one
    /// of `part_count` parts. Fails while a file is known to lack a copy.
    pub fn run_step(
        &mut self,
        part_count: u64,
        list_packs: impl FnOnce(u64) -> Result<Vec<PackId>, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        self.is_repairing = false;
        // Stops at the first failure, which may have been a timeout.
        let mut faulty_packs = self.archive.list_faulty_packs().into_iter();
        faulty_packs.try_for_each(|id| self.archive.scrub_pack(id).map(drop)).ok();
        let Some(index) = self.next_index.checked_rem(part_count) else { return Ok(()) };
        self.next_index = index + 1;
        for id in list_packs(index)? {
            self.is_repairing |= self.archive.scrub_pack(id)?;
        }
        self.archive.check_faults()?;
        if self.is_repairing { Err(ArchiveError::Incomplete) } else { Ok(()) }
    }

    /// Returns the time until the next step. A new or emptied copy is filled with no pause.
    pub fn get_delay(&self) -> Duration {
        if self.is_repairing { Duration::ZERO } else { STEP_INTERVAL }
    }
}
