//! The shards of the proposals above a watcher's head. None is trusted until a certificate covers it.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tovana_protocol::{
    Address, CertifiedHeader, Committee, Digest, FormatVersion, Header, Segment, decode,
};
use tovana_storage::{FileAccess, write_file_atomically};
use tovana_transport::decode_prefix;

use super::{MAX_FRAME_BYTES, Preface, Proposal, build_coding};
use crate::store::HeaderRecord;

/// With [`MAX_FRAME_BYTES`] in all, for each operator. A faulty one displaces only its own.
const MAX_SHARDS_PER_OPERATOR: usize = 1_024;

pub struct ProposalPool {
    path: PathBuf,
    /// Oldest first.
    entries: Mutex<HashMap<Address, VecDeque<Entry>>>,
    /// Admits one certificate at a time, because each makes the node decode its blocks.
    pub commit_lock: tokio::sync::Mutex<()>,
    /// Queues the certificates of clients, so that invalid ones never hold `commit_lock`.
    pub verification_lock: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Entry {
    preface: Preface,
    frame: Bytes,
    /// The part of `frame` after the preface.
    shard: Bytes,
}

impl ProposalPool {
    pub fn open(path: PathBuf) -> Self {
        let (entries, commit_lock, verification_lock) = Default::default();
        let pool = Self { path, entries, commit_lock, verification_lock };
        let decode_file = |bytes: Vec<u8>| {
            decode::<(FormatVersion, Vec<(Address, Vec<u8>)>)>(&bytes).map_err(io::Error::other)
        };
        match std::fs::read(&pool.path).and_then(decode_file) {
            Ok((_, frames)) => {
                frames.into_iter().for_each(|(sender, frame)| pool.insert(sender, frame.into()))
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "ignoring the unreadable file of proposals"),
        }
        pool
    }

    /// Ignores a frame that is malformed.
    pub fn insert(&self, sender: Address, frame: Bytes) {
        let mut remainder = frame.as_ref();
        let Ok(preface) = Preface::deserialize(&mut remainder) else { return };
        let (shard, mut entries) = (frame.slice_ref(remainder), self.entries.lock());
        let queue = entries.entry(sender).or_default();
        queue.push_back(Entry { preface, frame, shard });
        while queue.len() > MAX_SHARDS_PER_OPERATOR
            || queue.iter().map(|entry| entry.frame.len()).sum::<usize>() > MAX_FRAME_BYTES
        {
            queue.pop_front();
        }
    }

    /// Keeps the shards of `operators` that may follow `head`. Returns the blocks with new segments.
    pub fn prune(&self, head: &Header, operators: &[Address]) -> HashSet<Digest> {
        let mut entries = self.entries.lock();
        entries.retain(|leader, queue| {
            queue.retain(|entry| entry.preface.height > head.height);
            operators.contains(leader)
        });
        let is_new = |entry: &&Entry| entry.preface.segment_count > head.segment_count;
        entries.values().flatten().filter(is_new).map(|entry| entry.preface.header_digest).collect()
    }

    pub fn save(&self) -> io::Result<()> {
        let entries = self.entries.lock().clone();
        let frames: Vec<_> = (entries.iter())
            .flat_map(|(sender, queue)| queue.iter().map(move |entry| (sender, &*entry.frame)))
            .collect();
        if frames.is_empty() {
            return Ok(());
        }
        write_file_atomically(&self.path, FileAccess::Public, |mut file| {
            (FormatVersion::V1, frames).serialize(&mut file)
        })
    }

    /// Returns the segments after the first `segment_count`, up to the block of `certified`. The
    /// caller must verify them.
    pub fn assemble_commit(
        &self,
        certified: CertifiedHeader,
        committee: &Committee,
        segment_count: u64,
    ) -> Option<(HeaderRecord, Vec<Segment>)> {
        let mut ancestry =
            vec![self.rebuild_proposal(certified.header.compute_digest(), committee)?];
        while let Proposal { header, parent_state, .. } = ancestry.last()?
            && parent_state.segment_count > segment_count
        {
            ancestry.push(self.rebuild_proposal(header.parent, committee)?);
        }
        let parent_state = ancestry[0].parent_state.clone();
        let segments = ancestry.into_iter().rev().flat_map(|proposal| proposal.segments).collect();
        Some((HeaderRecord { certified, parent_state }, segments))
    }

    /// Faulty operators are too few to complete a commitment of their own.
    fn rebuild_proposal(&self, digest: Digest, committee: &Committee) -> Option<Proposal> {
        let (mut groups, entries) = (BTreeMap::<_, Vec<_>>::new(), self.entries.lock());
        for (index, operator) in (0..).zip(committee.get_operators()) {
            let mut queue = entries.get(operator).into_iter().flatten();
            if let Some(entry) = queue.find(|entry| entry.preface.header_digest == digest) {
                groups
                    .entry(entry.preface.commitment)
                    .or_default()
                    .push((index, entry.shard.clone()));
            }
        }
        drop(entries);
        let encoded = groups.into_iter().find_map(|(commitment, shards)| {
            let Some(coding) = build_coding(committee) else { return Some(shards[0].1.to_vec()) };
            let check =
                |(index, shard): (_, Bytes)| coding.check_shard(commitment, index, shard.into());
            coding
                .join_shards(commitment, &shards.into_iter().filter_map(check).collect::<Vec<_>>())
        })?;
        let mut remainder = encoded.as_slice();
        let (header, parent_state) = <(Header, _)>::deserialize(&mut remainder).ok()?;
        let segments = decode_prefix(remainder).ok()?;
        (header.compute_digest() == digest).then_some(Proposal { header, parent_state, segments })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, FinalityCertificate, SideHeight, StateCommitment};

    use super::*;

    #[test]
    fn honest_voters_suffice_whatever_the_leader_and_its_accomplices_stream() {
        let head = Header::from_genesis(&TestNetwork::start(Era::NEWEST).genesis);
        let header = Header { height: SideHeight(1), segment_count: 1, ..head.clone() };
        let [honest, forged] = [5, 6].map(|byte| Proposal {
            header: header.clone(),
            parent_state: StateCommitment {
                tree_root: Digest::ZERO,
                log_root: Digest::ZERO,
                segment_count: 0,
            },
            segments: vec![Segment::Operations(vec![vec![byte; 50_000]])],
        });
        let certificate = FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: vec![] };
        let certified = CertifiedHeader { header, certificate };
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (operator_count, fault_count) in [(40, 13), (4, 1), (3, 0)] {
            let pool = ProposalPool::open(PathBuf::new());
            let committee: Committee =
                (0..operator_count).map(|byte| Address([byte; 32])).collect();
            let operators = committee.get_operators();
            for (index, sender) in operators.iter().enumerate().take(2 * fault_count + 1) {
                assert_eq!(pool.assemble_commit(certified.clone(), &committee, 0), None);
                let proposal = if index < fault_count { &forged } else { &honest };
                let frame = proposal.encode_frame(&committee, index).unwrap();
                for _ in 0..if index < fault_count / 4 { 2_000 } else { 0 } {
                    let mut mutated =
                        frame[..[frame.len(), 100, 0][rng.random_range(0..3)]].to_vec();
                    if let Some(byte) = mutated.get_mut(rng.random_range(0..200)) {
                        *byte = rng.random();
                    }
                    pool.insert(*sender, mutated.into());
                }
                pool.insert(*sender, frame.into());
            }
            pool.prune(&head, operators);
            assert!(
                pool.entries.lock().values().all(|queue| queue.len() <= MAX_SHARDS_PER_OPERATOR)
            );
            let (_, segments) = pool.assemble_commit(certified.clone(), &committee, 0).unwrap();
            assert_eq!(segments, honest.segments);
        }
    }
}
