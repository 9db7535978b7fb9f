//! Where a node archives history, and when.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::ArchiveError;
use crate::backend::Backend;

/// A chunk is built in memory, and a segment has up to 128 KiB.
const MAX_CHUNK_SEGMENTS: u64 = 4_096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// Each holds a whole copy. Without any, the archive is a directory in the data directory.
    pub locations: Vec<Location>,
    /// The number of base blocks for which settled history stays on the local disk.
    pub window_blocks: u32,
    /// The number of segments in one file. History that is already archived keeps its own.
    pub chunk_segments: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Location {
    /// The node never creates it, because a missing one may be on a volume that is not mounted.
    Directory(PathBuf),
    S3(S3Location),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Location {
    /// The only host that the node contacts, such as `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    #[serde(default)]
    pub prefix: String,
    /// A TOML file with `access_key_id` and `secret_access_key`. There is no other source of
    /// credentials: neither the environment nor a metadata service is read.
    pub credentials_file: PathBuf,
}

impl Default for Config {
    fn default() -> Self {
        Self { locations: Vec::new(), window_blocks: 2_880, chunk_segments: 1_024 }
    }
}

impl Config {
    /// Reads the credentials files, and accesses no archive.
    pub fn validate(&self) -> Result<(), ArchiveError> {
        let count = self.chunk_segments;
        if !count.is_power_of_two() || count > MAX_CHUNK_SEGMENTS {
            return Err(ArchiveError::Config(format!(
                "archive_chunk_segments is {count}; expected a power of two up to \
                 {MAX_CHUNK_SEGMENTS}"
            )));
        }
        for (index, location) in self.locations.iter().enumerate() {
            let backend = Backend::from_location(location)?;
            if self.locations[..index].contains(location) {
                return Err(ArchiveError::Config(format!("archive {backend} is listed twice")));
            }
        }
        Ok(())
    }
}

impl Location {
    /// Makes its path relative to the directory of `config_file`, unless it is absolute.
    #[must_use]
    pub fn resolve_path(mut self, config_file: &Path) -> Self {
        let (Self::Directory(path) | Self::S3(S3Location { credentials_file: path, .. })) =
            &mut self;
        *path = config_file.with_file_name(&*path);
        self
    }
}
