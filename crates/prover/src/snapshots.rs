//! The directory of snapshots, each named `HEIGHT-STEPS.snapshot`.
//!
//! Every snapshot can be recomputed, so an unreadable one is skipped.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::PathBuf;

use tovana_protocol::BaseHeight;
use tovana_state::Tree;
use tovana_storage::{FileAccess, remove_partial_files, write_file_atomically};

use crate::thread_pool::run_on_pool;
use crate::{Position, State};

/// The newest snapshots are all kept.
const RECENT_COUNT: usize = 32;
/// Of the older ones, one in this many is kept.
const THINNING_FACTOR: usize = 8;
const RECENT_EXTENSION: &str = "snapshot";
/// Marks a snapshot that has survived thinning.
const ARCHIVED_EXTENSION: &str = "archived";
const READ_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct Snapshots {
    directory: PathBuf,
}

impl Snapshots {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        remove_partial_files(&directory)?;
        Ok(Self { directory })
    }

    pub fn save(&self, state: &State) -> io::Result<()> {
        let Position { height, step_count } = state.get_position();
        let path = self.directory.join(format!("{height}-{step_count:x}.{RECENT_EXTENSION}"));
        write_file_atomically(&path, FileAccess::Public, |file| state.write_snapshot(file))?;
        self.thin_old_snapshots()
    }

    /// Returns the newest readable snapshot whose position passes `is_usable`.
    pub fn load_newest(
        &self,
        related_ledger: &Tree,
        is_usable: impl Fn(Position) -> bool,
    ) -> io::Result<Option<State>> {
        let mut usable =
            self.list_files()?.into_iter().rev().filter(|(position, _)| is_usable(*position));
        Ok(usable.find_map(|(_, path)| {
            File::open(&path)
                .and_then(|file| {
                    run_on_pool(|| {
                        State::read_snapshot(
                            BufReader::with_capacity(READ_BUFFER_BYTES, file),
                            related_ledger,
                        )
                    })
                })
                .inspect_err(
                    |error| tracing::warn!(?path, %error, "skipping a settlement snapshot"),
                )
                .ok()
        }))
    }

    fn thin_old_snapshots(&self) -> io::Result<()> {
        let mut recent = self.list_files()?;
        recent.retain(|(_, path)| {
            path.extension().is_some_and(|extension| extension == RECENT_EXTENSION)
        });
        if recent.len() >= RECENT_COUNT + THINNING_FACTOR
            && let [removed @ .., (_, kept)] = &recent[..THINNING_FACTOR]
        {
            fs::rename(kept, kept.with_extension(ARCHIVED_EXTENSION))?;
            removed.iter().try_for_each(|(_, path)| fs::remove_file(path))?;
        }
        Ok(())
    }

    /// Returns the snapshots in ascending order of position.
    fn list_files(&self) -> io::Result<Vec<(Position, PathBuf)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let position = path.file_stem().and_then(|stem| parse_position(stem.to_str()?));
            files.extend(position.map(|position| (position, path)));
        }
        files.sort_unstable();
        Ok(files)
    }
}

fn parse_position(stem: &str) -> Option<Position> {
    let (height, step_count) = stem.split_once('-')?;
    Some(Position {
        height: height.parse::<BaseHeight>().ok()?,
        step_count: u64::from_str_radix(step_count, 16).ok()?,
    })
}
