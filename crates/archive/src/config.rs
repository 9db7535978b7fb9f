//! Where a node archives history, and when.

use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::ArchiveError;
use crate::backend::{Backend, DEFAULT_PREFIX, parse_prefix};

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
#[serde(rename_all = "snake_case", try_from = "LocationTable")]
pub enum Location {
    /// The node never creates it, because a missing one may be on a volume that is not mounted.
    Directory(PathBuf),
    S3(S3Location),
}

/// As a struct, it names an unknown key, such as an option that follows the table in the file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LocationTable {
    directory: Option<PathBuf>,
    s3: Option<S3Location>,
}

impl TryFrom<LocationTable> for Location {
    type Error = &'static str;

    fn try_from(table: LocationTable) -> Result<Self, Self::Error> {
        match (table.directory, table.s3) {
            (Some(directory), None) => Ok(Self::Directory(directory)),
            (None, Some(location)) => Ok(Self::S3(location)),
            _ => Err("an [[archive]] table needs either `directory` or `s3`, and not both"),
        }
    }
}

/// Equal for two spellings of one location.
#[derive(PartialEq)]
enum Identity {
    Directory { device: u64, inode: u64 },
    S3 { endpoint: url::Url, bucket: String, prefix: String },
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

    /// Fails if two copies are one location. It accesses each directory, so a start leaves it out.
    pub fn check_distinct_copies(
        &self,
        mirror_directory: Option<&Path>,
    ) -> Result<(), ArchiveError> {
        let mirror = mirror_directory.filter(|_| self.locations.len() == 1);
        let mirror = mirror.map(|parent| Location::Directory(parent.join(DEFAULT_PREFIX)));
        let mut copies = Vec::new();
        for location in self.locations.iter().chain(&mirror) {
            let Some(identity) = location.find_identity() else { continue };
            let name = Backend::from_location(location)?.to_string();
            if let Some((_, other)) = copies.iter().find(|(other, _)| *other == identity) {
                return Err(ArchiveError::Config(format!(
                    "archive {other} and archive {name} are the same location; expected one for \
                     each copy"
                )));
            }
            copies.push((identity, name));
        }
        Ok(())
    }
}

impl Location {
    /// Returns `None` if the location is missing or invalid.
    fn find_identity(&self) -> Option<Identity> {
        Some(match self {
            Self::Directory(path) => {
                let metadata = path.metadata().ok()?;
                Identity::Directory { device: metadata.dev(), inode: metadata.ino() }
            }
            Self::S3(S3Location { endpoint, bucket, prefix, .. }) => Identity::S3 {
                endpoint: endpoint.trim_end_matches('/').parse().ok()?,
                bucket: bucket.clone(),
                prefix: parse_prefix(prefix).ok()?.into(),
            },
        })
    }

    /// Makes its path relative to the directory of `config_file`, unless it is absolute.
    #[must_use]
    pub fn resolve_path(mut self, config_file: &Path) -> Self {
        let (Self::Directory(path) | Self::S3(S3Location { credentials_file: path, .. })) =
            &mut self;
        *path = config_file.with_file_name(&*path);
        self
    }
}
