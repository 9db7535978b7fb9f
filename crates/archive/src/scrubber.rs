//! Finds and repairs bad copies before a dispute or a client needs them.

use std::time::Duration;

use crate::{Archive, ArchiveError, PackId};

/// A step reads about 5 MB of each copy at 1,000 transfers a second, so a year takes about 3 weeks.
const STEP_INTERVAL: Duration = Duration::from_secs(2);

/// A prime above any number of parts, so that its multiples reach each part in turn.
const SAMPLE_STRIDE: u64 = 11_400_714_819_323_198_549;

/// Visits the numbered parts of one owner's history, such as the chunks of a tree.
///
/// It jumps between distant parts, and so soon finds a copy that is only partly filled. After a repair
/// it continues with the following parts, until one is intact.
pub struct Scrubber {
    archive: Archive,
    sample_index: u64,
    last_index: u64,
    /// The last step replaced a copy, so the next part may lack one too.
    is_repairing: bool,
}

impl Scrubber {
    /// `seed` chooses the first part, so that a node that restarts often still covers every one.
    pub fn new(archive: Archive, seed: u32) -> Self {
        Self { archive, sample_index: seed.into(), last_index: 0, is_repairing: false }
    }

    /// Repairs the recorded faults, and verifies the files that `list_packs` names for the next one
    /// of `part_count` parts. Fails while a file is known to lack a copy.
    pub fn run_step(
        &mut self,
        part_count: u64,
        list_packs: impl FnOnce(u64) -> Result<Vec<PackId>, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        let was_repairing = std::mem::take(&mut self.is_repairing);
        // Stops at the first failure, which may have been a timeout.
        let mut faulty_packs = self.archive.list_faulty_packs().into_iter();
        faulty_packs.try_for_each(|id| self.archive.scrub_pack(id).map(drop)).ok();
        let Some(stride) = SAMPLE_STRIDE.checked_rem(part_count) else { return Ok(()) };
        if !was_repairing {
            self.sample_index = (self.sample_index + stride) % part_count;
        }
        self.last_index =
            if was_repairing { (self.last_index + 1) % part_count } else { self.sample_index };
        for id in list_packs(self.last_index)? {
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
