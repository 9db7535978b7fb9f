//! The proposals above a watcher's head. None is trusted until a certificate covers it.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tovana_protocol::{Address, CertifiedHeader, Digest, FormatVersion, Header, Segment, decode};
use tovana_storage::{FileAccess, write_file_atomically};
use tovana_transport::decode_prefix;

use super::{MAX_FRAME_BYTES, Preface};
use crate::store::HeaderRecord;

/// With [`MAX_FRAME_BYTES`] in all, for each leader. A faulty one displaces only its own.
const MAX_PROPOSALS_PER_LEADER: usize = 256;

pub struct ProposalPool {
    path: PathBuf,
    /// Oldest first.
    entries: Mutex<HashMap<Address, VecDeque<Entry>>>,
    /// Admits one certificate at a time, because each makes the node decode its blocks.
    pub commit_lock: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Entry {
    digest: Digest,
    preface: Preface,
    frame: Bytes,
    /// The part of `frame` after the preface.
    segments: Bytes,
}

impl ProposalPool {
    pub fn open(path: PathBuf) -> Self {
        let pool = Self { path, entries: Mutex::default(), commit_lock: Default::default() };
        let decode_file = |bytes: Vec<u8>| {
            decode::<(FormatVersion, Vec<(Address, Vec<u8>)>)>(&bytes).map_err(io::Error::other)
        };
        match std::fs::read(&pool.path).and_then(decode_file) {
            Ok((_, frames)) => {
                frames.into_iter().for_each(|(leader, frame)| pool.insert(leader, frame.into()))
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "ignoring the unreadable file of proposals"),
        }
        pool
    }

    /// Ignores a frame that is malformed, or another leader's.
    pub fn insert(&self, leader: Address, frame: Bytes) {
        let mut remainder = frame.as_ref();
        let preface = Preface::deserialize(&mut remainder).ok();
        let Some(preface) = preface.filter(|preface| preface.header.leader == leader) else {
            return;
        };
        let (digest, segments) = (preface.header.compute_digest(), frame.slice_ref(remainder));
        let mut entries = self.entries.lock();
        let queue = entries.entry(leader).or_default();
        queue.push_back(Entry { digest, preface, frame, segments });
        while queue.len() > MAX_PROPOSALS_PER_LEADER
            || queue.iter().map(|entry| entry.frame.len()).sum::<usize>() > MAX_FRAME_BYTES
        {
            queue.pop_front();
        }
    }

    /// Keeps the proposals of `operators` that may follow `head`. Returns those with new segments.
    pub fn prune(&self, head: &Header, operators: &[Address]) -> HashSet<Digest> {
        let mut entries = self.entries.lock();
        entries.retain(|leader, queue| {
            queue.retain(|entry| entry.preface.header.height > head.height);
            operators.contains(leader)
        });
        let is_new = |entry: &&Entry| entry.preface.header.segment_count > head.segment_count;
        entries.values().flatten().filter(is_new).map(|entry| entry.digest).collect()
    }

    pub fn save(&self) -> io::Result<()> {
        let entries: Vec<_> = self.entries.lock().values().flatten().cloned().collect();
        if entries.is_empty() {
            return Ok(());
        }
        let frames: Vec<_> =
            entries.iter().map(|entry| (entry.preface.header.leader, &*entry.frame)).collect();
        write_file_atomically(&self.path, FileAccess::Public, |mut file| {
            (FormatVersion::V1, frames).serialize(&mut file)
        })
    }

    /// Returns the segments after the first `segment_count`, up to the block of `certified`. The
    /// caller must verify them.
    pub fn assemble_commit(
        &self,
        certified: CertifiedHeader,
        segment_count: u64,
    ) -> Option<(HeaderRecord, Vec<Segment>)> {
        let mut ancestry = vec![self.find_entry(certified.header.compute_digest())?];
        while let Preface { header, parent_state } = &ancestry.last()?.preface
            && parent_state.segment_count > segment_count
        {
            ancestry.push(self.find_entry(header.parent)?);
        }
        let mut segments = Vec::new();
        for entry in ancestry.iter().rev() {
            segments.append(&mut decode_prefix(&entry.segments).ok()?);
        }
        let parent_state = ancestry.swap_remove(0).preface.parent_state;
        Some((HeaderRecord { certified, parent_state }, segments))
    }

    fn find_entry(&self, digest: Digest) -> Option<Entry> {
        self.entries.lock().values().flatten().find(|entry| entry.digest == digest).cloned()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{FinalityCertificate, SideHeight, StateCommitment, encode};

    use super::*;

    #[test]
    fn mutated_frames_of_one_leader_stay_bounded_and_displace_no_other() {
        let pool = ProposalPool::open(PathBuf::new());
        let head = Header::from_genesis(&TestNetwork::start().genesis);
        let leaders = [1, 2].map(|byte| Address([byte; 32]));
        let segments = vec![Segment::Operations(vec![vec![5; 50_000]])];
        let parent_state =
            StateCommitment { tree_root: Digest::ZERO, log_root: Digest::ZERO, segment_count: 0 };
        let headers = leaders.map(|leader| Header {
            leader,
            height: SideHeight(1),
            segment_count: 1,
            ..head.clone()
        });
        let frames = headers.each_ref().map(|header| encode(&(header, &parent_state, &segments)));
        pool.insert(leaders[0], frames[0].clone().into());

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for frame in frames.iter().cycle().take(2_000) {
            let mut mutated = frame[..[frame.len(), 300, 0][rng.random_range(0..3)]].to_vec();
            if let Some(byte) = mutated.get_mut(rng.random_range(0..600)) {
                *byte = rng.random();
            }
            pool.insert(leaders[1], mutated.into());
        }
        assert!(pool.prune(&head, &leaders).len() <= 1 + MAX_PROPOSALS_PER_LEADER);
        let certificate = FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: vec![] };
        let certified = CertifiedHeader { header: headers[0].clone(), certificate };
        assert_eq!(pool.assemble_commit(certified, 0).unwrap().1, segments);
    }
}
