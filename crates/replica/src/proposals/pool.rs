//! The shards of the proposals above a watcher's head. None is trusted until a certificate covers it.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tovana_protocol::{
    Address, CertifiedHeader, Committee, Digest, FormatVersion, Header, NetworkId, decode,
};
use tovana_storage::{FileAccess, write_file_atomically};
use tovana_transport::decode_prefix;

use super::spill::Spill;
use super::{MAX_FRAME_BYTES, Preface, Proposal, build_coding};
use crate::error::may_be_transient;
use crate::segment::{CheckedSegment, HashedSegment};
use crate::store::{Commit, HeaderRecord};

/// With [`MAX_FRAME_BYTES`] in all, for each operator. A faulty one displaces only its own.
pub(super) const MAX_SHARDS_PER_OPERATOR: usize = 1_024;
/// More than the blocks between a proposal and its certificate. The oldest is dropped.
pub(super) const MAX_CHECKED_PROPOSALS: usize = 6;

/// It stays locked while the proposal is checked, so that a commit waits for that result.
type CheckedSlot = Arc<Mutex<Option<RebuiltProposal>>>;

/// The frames of each operator, oldest first.
pub(super) type Queues = HashMap<Address, VecDeque<Entry>>;

pub struct ProposalPool {
    path: PathBuf,
    pub(super) entries: Mutex<Queues>,
    pub(super) spill: Spill,
    /// Frames of `spill`, while they are being committed.
    pub(super) loaded: Mutex<Queues>,
    /// The proposals that were checked ahead of their certificates, oldest first.
    checked: Mutex<VecDeque<(Digest, CheckedSlot)>>,
    /// Admits one certificate at a time, because each makes the node decode its blocks.
    pub commit_lock: tokio::sync::Mutex<()>,
    /// Queues the certificates of clients, so that invalid ones never hold `commit_lock`.
    pub verification_lock: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub preface: Preface,
    pub frame: Bytes,
    /// The part of `frame` after the preface.
    pub shard: Bytes,
}

impl Entry {
    pub fn parse(frame: Bytes) -> Option<Self> {
        let mut remainder = frame.as_ref();
        let preface = Preface::deserialize(&mut remainder).ok()?;
        Some(Self { preface, shard: frame.slice_ref(remainder), frame })
    }
}

pub(super) fn count_bytes(queue: &VecDeque<Entry>) -> usize {
    queue.iter().map(|entry| entry.frame.len()).sum()
}

struct RebuiltProposal {
    proposal: Proposal<Arc<HashedSegment>>,
    /// Set if the signatures were verified ahead of the commit.
    checked_segments: Option<Vec<Arc<CheckedSegment>>>,
}

impl RebuiltProposal {
    fn check_segments(&mut self, network_id: &NetworkId) -> &[Arc<CheckedSegment>] {
        let check =
            || CheckedSegment::check_all(network_id, &self.proposal.segments, |_| Vec::new());
        self.checked_segments.get_or_insert_with(check)
    }
}

impl ProposalPool {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let (entries, loaded, checked, commit_lock, verification_lock) = Default::default();
        let spill = Spill::open(path.with_extension("spill"))?;
        let pool = Self { path, entries, spill, loaded, checked, commit_lock, verification_lock };
        let decode_file = |bytes: Vec<u8>| {
            decode::<(FormatVersion, Vec<(Address, Vec<u8>)>)>(&bytes).map_err(io::Error::other)
        };
        match std::fs::read(&pool.path).and_then(decode_file) {
            Ok((_, frames)) => {
                for (sender, frame) in frames {
                    pool.insert(sender, frame.into());
                }
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) if may_be_transient(&error) => return Err(error),
            Err(error) => tracing::warn!(%error, "ignoring the corrupt file of proposals"),
        }
        Ok(pool)
    }

    /// Returns the frame's preface, or `None` if the frame is malformed.
    pub(super) fn insert(&self, sender: Address, frame: Bytes) -> Option<Preface> {
        let (entry, mut entries) = (Entry::parse(frame)?, self.entries.lock());
        let (preface, queue) = (entry.preface, entries.entry(sender).or_default());
        queue.push_back(entry);
        while queue.len() > MAX_SHARDS_PER_OPERATOR || count_bytes(queue) > MAX_FRAME_BYTES {
            queue.pop_front();
        }
        Some(preface)
    }

    /// Counts the operators that have streamed a shard of the block `digest`.
    pub fn count_shards(&self, digest: Digest) -> usize {
        let has_shard = |queue: &&VecDeque<Entry>| {
            queue.iter().rev().any(|entry| entry.preface.header_digest == digest)
        };
        self.entries.lock().values().filter(has_shard).count()
    }

    /// Rebuilds the block `digest` and verifies its signatures, so that its commit need not. Blocks
    /// the thread.
    pub fn prepare_commit(&self, digest: Digest, network_id: &NetworkId, committee: &Committee) {
        let (slot, mut checked) = (CheckedSlot::default(), self.checked.lock());
        if checked.iter().any(|(known, _)| *known == digest) {
            return;
        }
        if checked.len() == MAX_CHECKED_PROPOSALS {
            checked.pop_front();
        }
        checked.push_back((digest, Arc::clone(&slot)));
        let mut rebuilt = slot.lock();
        drop(checked);
        *rebuilt = self.rebuild_proposal(digest, committee);
        rebuilt.as_mut().map(|rebuilt| rebuilt.check_segments(network_id));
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

    /// Returns the segments after the first `segment_count`, up to the block of `certified`. Their
    /// signatures are verified, and the caller must check them against the header. Blocks the thread.
    pub fn assemble_commit(
        &self,
        certified: CertifiedHeader,
        network_id: &NetworkId,
        committee: &Committee,
        segment_count: u64,
    ) -> Option<Commit> {
        let get_proposal =
            |digest| self.take_checked(digest).or_else(|| self.rebuild_proposal(digest, committee));
        let mut ancestry = vec![get_proposal(certified.header.compute_digest())?];
        while let Proposal { header, parent_state, .. } = &ancestry.last()?.proposal
            && parent_state.segment_count > segment_count
        {
            ancestry.push(get_proposal(header.parent)?);
        }
        let parent_state = ancestry[0].proposal.parent_state.clone();
        let segments = ancestry.iter_mut().rev().flat_map(|it| it.check_segments(network_id));
        let segments = segments.cloned().collect();
        Some(Commit { record: HeaderRecord { certified, parent_state }, segments })
    }

    fn take_checked(&self, digest: Digest) -> Option<RebuiltProposal> {
        let slot = Arc::clone(&self.checked.lock().iter().find(|(known, _)| *known == digest)?.1);
        slot.lock().take()
    }

    /// Faulty operators are too few to complete a commitment of their own.
    fn rebuild_proposal(&self, digest: Digest, committee: &Committee) -> Option<RebuiltProposal> {
        let (mut groups, entries) = (BTreeMap::<_, Vec<_>>::new(), self.entries.lock());
        let loaded = self.loaded.lock();
        for (index, operator) in (0..).zip(committee.get_operators()) {
            let mut queue = loaded.get(operator).into_iter().chain(entries.get(operator)).flatten();
            if let Some(entry) = queue.find(|entry| entry.preface.header_digest == digest) {
                groups
                    .entry(entry.preface.commitment)
                    .or_default()
                    .push((index, entry.shard.clone()));
            }
        }
        drop((entries, loaded));
        let encoded = groups.into_iter().find_map(|(commitment, shards)| {
            let Some(coding) = build_coding(committee) else { return Some(shards[0].1.to_vec()) };
            let check =
                |(index, shard): (_, Bytes)| coding.check_shard(commitment, index, shard.into());
            coding
                .join_shards(commitment, &shards.into_iter().filter_map(check).collect::<Vec<_>>())
        })?;
        let mut remainder = encoded.as_slice();
        let (header, parent_state) = <(Header, _)>::deserialize(&mut remainder).ok()?;
        let segments = HashedSegment::hash_all(decode_prefix(remainder).ok()?).ok()?;
        let proposal = Proposal { header, parent_state, segments };
        (proposal.header.compute_digest() == digest)
            .then_some(RebuiltProposal { proposal, checked_segments: None })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, FinalityCertificate, Segment, SideHeight, StateCommitment};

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
            segments: vec![Segment::Operations(vec![vec![byte; 200]; 250])],
        });
        let certificate = FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: vec![] };
        let certified = CertifiedHeader { header, certificate };
        let directory = tempfile::tempdir().unwrap();
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (operator_count, fault_count) in [(40, 13), (4, 1), (3, 0)] {
            let pool = ProposalPool::open(directory.path().join("proposals")).unwrap();
            let committee: Committee =
                (0..operator_count).map(|byte| Address([byte; 32])).collect();
            let (operators, network_id) = (committee.get_operators(), NetworkId([0; 32]));
            let assemble_segments = || {
                let commit = pool.assemble_commit(certified.clone(), &network_id, &committee, 0)?;
                Some(Vec::from_iter(commit.segments.iter().map(|it| it.hashed.segment.clone())))
            };
            for (index, sender) in operators.iter().enumerate().take(2 * fault_count + 1) {
                assert_eq!(assemble_segments(), None);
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
                let digest = pool.insert(*sender, frame.into()).unwrap().header_digest;
                // With faulty operators, this runs too early, and must not affect the commit.
                pool.prepare_commit(digest, &network_id, &committee);
            }
            pool.prune(&head, operators);
            assert!(
                pool.entries.lock().values().all(|queue| queue.len() <= MAX_SHARDS_PER_OPERATOR)
            );
            if fault_count == 0 {
                // Only the prepared block remains.
                pool.prune(&head, &[]);
            }
            assert_eq!(assemble_segments().unwrap(), honest.segments);
        }
    }
}
