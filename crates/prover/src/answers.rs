//! The results of the replays that games have asked for, so that a restart repeats none of them.
//!
//! Each file is named `HEIGHT-QUERY`, by the head at the time and the digest of the query.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use sha2::{Digest as _, Sha256};
use tovana_protocol::{BaseHeight, Digest, FormatVersion, decode, encode};
use tovana_storage::disk::{self, Disk, FileError};

use crate::state_cache::MAX_IDLE_HEIGHTS;

const DIRECTORY: &str = "answers";

#[derive(BorshSerialize)]
pub(crate) enum Query<'a> {
    StepDigests { height: BaseHeight, step_counts: &'a [u64] },
    Preimages { height: BaseHeight, step_index: u64, verdict_key: &'a Digest },
}

pub(crate) struct Answers {
    disk: Arc<dyn Disk>,
    entries: Mutex<BTreeMap<Digest, Entry>>,
}

#[derive(Clone)]
struct Entry {
    height: BaseHeight,
    /// Held until it is saved, so that no move waits for a write.
    unsaved_payload: Option<Arc<Vec<u8>>>,
}

impl Query<'_> {
    fn compute_digest(&self) -> Digest {
        Digest(Sha256::digest(encode(self)).into())
    }
}

impl Answers {
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let mut entries = BTreeMap::new();
        for name in disk.list_directory(DIRECTORY.as_ref()).unwrap_or_default() {
            match parse_name(&name).filter(|(digest, _)| !entries.contains_key(digest)) {
                Some((digest, height)) => {
                    entries.insert(digest, Entry { height, unsaved_payload: None });
                }
                None => _ = disk.remove_file(&Path::new(DIRECTORY).join(name)),
            }
        }
        Self { disk, entries: Mutex::new(entries) }
    }

    pub fn get<T: BorshDeserialize>(&self, query: &Query) -> Option<T> {
        let digest = query.compute_digest();
        let Entry { height, unsaved_payload } = self.entries.lock().get(&digest)?.clone();
        let read = || disk::read_checksummed(&*self.disk, &build_path(digest, height)).ok()?;
        let payload = unsaved_payload.or_else(|| read().map(Arc::new))?;
        let (FormatVersion::V1, stored_digest, answer): (_, Digest, _) = decode(&payload).ok()?;
        (stored_digest == digest).then_some(answer)
    }

    pub fn insert(&self, query: &Query, answer: &impl BorshSerialize, head_height: BaseHeight) {
        let digest = query.compute_digest();
        let payload = Arc::new(encode(&(FormatVersion::V1, digest, answer)));
        let new_entry = Entry { height: head_height, unsaved_payload: None };
        self.entries.lock().entry(digest).or_insert(new_entry).unsaved_payload = Some(payload);
    }

    /// Also removes the answers of games that must have ended. Calls must not overlap.
    pub fn save_entries(&self, head_height: BaseHeight) -> Result<(), FileError> {
        let is_expired = |_: &Digest, entry: &mut Entry| {
            head_height.count_blocks_since(entry.height) > MAX_IDLE_HEIGHTS
        };
        let expired: Vec<_> = self.entries.lock().extract_if(.., is_expired).collect();
        for (digest, entry) in expired {
            disk::remove_file(&*self.disk, &build_path(digest, entry.height))?;
        }
        let entries = self.entries.lock().clone();
        for (digest, Entry { height, unsaved_payload }) in entries {
            if let Some(payload) = unsaved_payload {
                disk::create_directory(&*self.disk, DIRECTORY.as_ref())?;
                disk::write_checksummed(&*self.disk, &build_path(digest, height), &payload)?;
                self.entries.lock().insert(digest, Entry { height, unsaved_payload: None });
            }
        }
        Ok(())
    }
}

fn build_path(digest: Digest, height: BaseHeight) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{height}-{digest}"))
}

fn parse_name(name: &str) -> Option<(Digest, BaseHeight)> {
    let (height, digest) = name.split_once('-')?;
    Some((digest.parse().ok()?, height.parse().ok()?))
}
