//! `side-log.bin`: the side chain from genesis, as consecutive Borsh-encoded [`Commit`]s.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufRead as _, BufReader};
use std::path::Path;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tovana_protocol::merkle::Accumulator;
use tovana_protocol::{
    Action, Address, CertifiedHeader, Committee, Digest, Genesis, Header, NetworkId, Operation,
    OperationId, Segment, SegmentSummary, StateCommitment, merkle,
};
use tovana_signatures::{verify_actions, verify_certificates};

pub const SIDE_LOG_FILE_NAME: &str = "side-log.bin";

/// The log is read in batches of about this size, each of which is verified on all cores.
const BATCH_BYTES: usize = 32 << 20;
const MAX_BATCH_COMMITS: usize = 4_096;

/// A certified header, with the segments that it adds to the previous commit's log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub certified: CertifiedHeader,
    /// The preimage of the header's `parent_state_root`.
    pub parent_state: StateCommitment,
    pub segments: Vec<Segment>,
}

/// The root of every prefix of a log.
#[derive(Clone, Default)]
pub(crate) struct Prefixes {
    pub digests: Vec<Digest>,
    accumulator: Accumulator,
    segment_counts: HashMap<Digest, u64>,
}

/// What stays in memory of a log whose certificates and roots hold.
pub(super) struct VerifiedLog {
    /// Starts with the genesis header.
    pub headers: Vec<Header>,
    pub prefixes: Prefixes,
    /// The operation ids of each segment.
    pub operation_ids: Vec<Vec<Digest>>,
    /// The segments with a malformed operation, or an action with an invalid signature.
    pub forged_segments: HashSet<u64>,
    /// The sender of each `ReleaseStake` with a valid signature.
    pub stake_releasers: Vec<Address>,
}

struct HashedSegment {
    digest: Digest,
    operation_ids: Vec<Digest>,
    is_forged: bool,
    stake_releasers: Vec<Address>,
}

pub fn read_commits(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Commit>> + use<>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut reader = BufReader::with_capacity(1 << 20, file);
    let mut read_commit = move || {
        let has_more = !reader.fill_buf()?.is_empty();
        has_more.then(|| Commit::deserialize_reader(&mut reader)).transpose()
    };
    Ok(std::iter::from_fn(move || read_commit().context("a commit is malformed").transpose()))
}

impl Prefixes {
    pub fn append(&mut self, digest: Digest) {
        self.digests.push(digest);
        self.accumulator.append(digest);
        self.segment_counts.insert(self.accumulator.compute_root(), self.get_segment_count());
    }

    pub fn get_segment_count(&self) -> u64 {
        self.accumulator.get_leaf_count()
    }

    /// Returns the length of the prefix whose root is `log_root`.
    pub fn find_segment_count(&self, log_root: &Digest) -> Option<u64> {
        self.segment_counts.get(log_root).copied().or((*log_root == Digest::ZERO).then_some(0))
    }
}

impl VerifiedLog {
    /// `committees` are untrusted: a header selects the next one by its digest. So are the posted
    /// `takeovers`: no receipt after one settles unless the schedule admits it.
    pub fn verify(
        path: &Path,
        genesis: &Genesis,
        committees: &[Committee],
        takeovers: &[&Header],
    ) -> anyhow::Result<Self> {
        let (network_id, first_committee) = (genesis.compute_network_id(), genesis.get_committee());
        let committees: HashMap<_, _> = (committees.iter().chain([&first_committee]))
            .map(|committee| (committee.compute_digest(), committee))
            .collect();
        let mut log = Self {
            headers: vec![Header::from_genesis(genesis)],
            prefixes: Prefixes::default(),
            operation_ids: Vec::new(),
            forged_segments: HashSet::new(),
            stake_releasers: Vec::new(),
        };
        let mut commits = read_commits(path)?;
        loop {
            let batch = read_batch(&mut commits)?;
            if batch.is_empty() {
                return Ok(log);
            }
            let hash_commit = |(index, commit): (usize, &Commit)| -> anyhow::Result<Vec<_>> {
                let previous =
                    batch[..index].last().map_or(log.get_head(), |it| &it.certified.header);
                let takeover = takeovers.iter().copied().find(|it| {
                    it.log_root == previous.log_root
                        && (previous.epoch..commit.certified.header.epoch).contains(&it.epoch)
                });
                let committee = committees
                    .get(&takeover.unwrap_or(previous).next_committee)
                    .context("its committee is missing")?;
                verify_certificates([&commit.certified], &network_id, committee)?;
                Ok(commit.segments.par_iter().map(|it| hash_segment(it, &network_id)).collect())
            };
            let results: Vec<_> = batch.par_iter().enumerate().map(hash_commit).collect();
            for (commit, result) in batch.iter().zip(results) {
                result
                    .and_then(|segments| log.append_commit(commit, segments))
                    .with_context(|| format!("side block {}", commit.certified.header.height))?;
            }
        }
    }

    pub fn get_head(&self) -> &Header {
        self.headers.last().expect("headers starts with the genesis header")
    }

    pub fn get_operation_id(&self, (segment_index, index): (u64, u64)) -> Option<OperationId> {
        Some(OperationId(self.operation_ids.get(segment_index as usize)?.get(index as usize)?.0))
    }

    fn append_commit(
        &mut self,
        commit: &Commit,
        segments: Vec<HashedSegment>,
    ) -> anyhow::Result<()> {
        for segment in segments {
            let index = self.prefixes.get_segment_count();
            self.prefixes.append(segment.digest);
            self.operation_ids.push(segment.operation_ids);
            self.forged_segments.extend(segment.is_forged.then_some(index));
            self.stake_releasers.extend(segment.stake_releasers);
        }
        let (previous, header, state) =
            (self.get_head(), &commit.certified.header, &commit.parent_state);
        ensure!(header.height > previous.height, "it follows side block {}", previous.height);
        ensure!(
            header.segment_count == self.prefixes.get_segment_count()
                && self.prefixes.find_segment_count(&header.log_root) == Some(header.segment_count),
            "its segments do not match log_root {}",
            header.log_root
        );
        ensure!(
            state.compute_root() == header.parent_state_root
                && state.segment_count >= previous.segment_count
                && self.prefixes.find_segment_count(&state.log_root) == Some(state.segment_count),
            "its parent_state_root does not commit to the {} earlier segments",
            previous.segment_count
        );
        self.headers.push(header.clone());
        Ok(())
    }
}

fn read_batch(
    commits: &mut impl Iterator<Item = anyhow::Result<Commit>>,
) -> anyhow::Result<Vec<Commit>> {
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES
        && batch.len() < MAX_BATCH_COMMITS
        && let Some(commit) = commits.next().transpose()?
    {
        byte_count += commit.segments.iter().map(Segment::count_bytes).sum::<usize>();
        batch.push(commit);
    }
    Ok(batch)
}

fn hash_segment(segment: &Segment, network_id: &NetworkId) -> HashedSegment {
    let operation_ids = segment.compute_leaves();
    let summary = match segment {
        Segment::Import(height) => SegmentSummary::Import(*height),
        Segment::Operations(_) => SegmentSummary::Operations {
            count: operation_ids.len() as u32,
            root: merkle::compute_root(&operation_ids),
        },
    };
    let operations: Vec<_> =
        segment.get_operations().iter().flat_map(|bytes| Operation::decode(bytes)).collect();
    let verdicts = verify_actions(network_id, operations.iter());
    let is_forged = operations.len() < operation_ids.len() || verdicts.contains(&false);
    let stake_releasers = operations.into_iter().zip(verdicts).filter_map(|entry| match entry {
        (Operation::Signed(signed), true) => {
            (signed.action == Action::ReleaseStake).then_some(signed.sender)
        }
        _ => None,
    });
    let stake_releasers = stake_releasers.collect();
    HashedSegment { digest: summary.compute_digest(), operation_ids, is_forged, stake_releasers }
}
