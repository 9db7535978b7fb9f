//! Downloads commits, and verifies all that does not need their execution.

use std::sync::{Arc, LazyLock};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tovana_protocol::{
    CertificateError, CertifiedHeader, Digest, Genesis, Header, NetworkId, Segment, SegmentError,
    SideHeight,
};
use tovana_signatures::verify_certificates;
use tovana_transport::decode_prefix;

use super::Peers;
use super::messages::{COMMITS_PATH, CommitQuery, EncodedCommit};
use super::peers::RequestError;
use crate::chain::Chain;
use crate::execution::{LogState, Violation};
use crate::segment::{CheckedSegment, HashedSegment};
use crate::store::{Commit, Cursor, HeaderRecord};
use crate::{Peer, StoreError, run_blocking};

/// A signature costs less in a larger batch, and the other stages of catch-up fill the cores.
const BATCHES_PER_RESPONSE: usize = 6;
/// Keeps the short responses of a follower that is not behind in one batch.
const MIN_BATCH_LENGTH: usize = 4;
/// No honest chain reaches this height, view or segment count, and no sum of them overflows.
const MAX_COUNTER: u64 = 1 << 52;

/// A batch takes tens of milliseconds. On the global pool, the merges of execution, which limits
/// catch-up, would wait for it.
static VERIFICATION_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().thread_name(|_| "verification".to_owned());
    builder.build().expect("cannot start the threads of verification")
});

/// All but `Store` are the peer's fault.
#[derive(Debug, thiserror::Error)]
pub enum SyncError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error("the header at height {0} is out of order, or has another parent state")]
    Inconsistent(u64),
    #[error("the peer does not prove segment {index} of the log with root {log_root}")]
    Unproved { log_root: Digest, index: u64 },
    #[error("the first {segment_count} segments are not those of the log with root {log_root}")]
    Fork { log_root: Digest, segment_count: u64 },
    #[error("the log has {byte_count} unsettled bytes; the limit is {limit}")]
    UnsettledData { byte_count: u64, limit: u64 },
    #[error("the log imports a base block that is not final")]
    FutureImport,
    #[error("the response did not arrive in {0:?}")]
    Timeout(std::time::Duration),
    #[error("invalid snapshot: {0}")]
    Snapshot(std::io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Cursor {
    pub(super) fn is_ended_by(&self, header: &Header) -> bool {
        header.next_committee != self.committee.compute_digest()
    }

    pub(super) fn build_query(&self) -> CommitQuery {
        CommitQuery { height: self.height, segment_count: self.log.get_segment_count() }
    }

    /// Verifies `commit` as [`verify_response`] does, apart from its operations' signatures.
    pub(super) fn verify_commit(
        &mut self,
        network_id: &NetworkId,
        Commit { record, segments }: &Commit,
    ) -> Result<(), SyncError> {
        verify_certificates([&record.certified], network_id, &self.committee)?;
        self.advance(record, &Vec::from_iter(segments.iter().map(|it| Arc::clone(&it.hashed))))
    }

    fn advance(
        &mut self,
        record: &HeaderRecord,
        segments: &[Arc<HashedSegment>],
    ) -> Result<(), SyncError> {
        let header = &record.certified.header;
        let is_consistent = header.epoch == self.epoch
            && header.height > self.height
            && has_valid_round(&record.certified)
            && record.parent_state.compute_root() == header.parent_state_root;
        if !is_consistent {
            return Err(SyncError::Inconsistent(header.height.0));
        }
        segments.iter().for_each(|hashed| self.log.append(hashed));
        self.height = header.height;
        Ok(self.log.check_header(header)?)
    }
}

/// Consensus starts from the head's certificate, and counts on from its view and height.
fn has_valid_round(CertifiedHeader { header, certificate }: &CertifiedHeader) -> bool {
    let counters = [header.height.0, header.segment_count, header.view, certificate.view];
    certificate.epoch == header.epoch
        && certificate.parent_view < certificate.view
        && counters.into_iter().all(|counter| counter <= MAX_COUNTER)
}

/// Returns the commits after `cursor`, up to the end of its epoch at most, and the new cursor.
pub async fn download_commits(
    chain: &Chain,
    peers: &Peers,
    peer: &Peer,
    cursor: Cursor,
) -> Result<(Vec<Commit>, Cursor), SyncError> {
    let response = peers.fetch_page(peer, COMMITS_PATH, &cursor.build_query()).await?;
    verify_response(chain.network_id, cursor, response).await
}

/// Returns the commits of `response` up to the end of the epoch, and the cursor after them.
pub async fn verify_response(
    network_id: NetworkId,
    mut cursor: Cursor,
    response: Vec<EncodedCommit>,
) -> Result<(Vec<Commit>, Cursor), SyncError> {
    let verify = move || Ok((verify_commits(&network_id, &mut cursor, response)?, cursor));
    run_blocking(move || VERIFICATION_POOL.install(verify)).await
}

/// Returns the segments that a replica at `genesis` accepts from the body of a response.
pub fn verify_first_page(genesis: &Genesis, body: &[u8]) -> Option<Vec<Segment>> {
    let committee = genesis.get_committee();
    let mut cursor =
        Cursor { height: SideHeight(0), log: LogState::default(), epoch: 0, committee };
    let commits =
        verify_commits(&genesis.compute_network_id(), &mut cursor, decode_prefix(body).ok()?)
            .ok()?;
    let segments = commits.iter().flat_map(|commit| &commit.segments);
    Some(segments.map(|checked| checked.hashed.segment.clone()).collect())
}

fn verify_commits(
    network_id: &NetworkId,
    cursor: &mut Cursor,
    mut response: Vec<EncodedCommit>,
) -> Result<Vec<Commit>, SyncError> {
    let epoch_end =
        response.iter().position(|commit| cursor.is_ended_by(&commit.record.certified.header));
    response.truncate(epoch_end.map_or(usize::MAX, |index| index + 1));
    split_batches(&response).try_for_each(|batch| {
        let headers = batch.iter().map(|commit| &commit.record.certified);
        verify_certificates(headers, network_id, &cursor.committee)
    })?;
    let hash = |EncodedCommit { record, segments }| -> Result<_, SyncError> {
        Ok((record, HashedSegment::hash_all(segments)?))
    };
    let hashed: Vec<_> = response.into_par_iter().map(hash).collect::<Result<_, _>>()?;
    hashed.iter().try_for_each(|(record, segments)| cursor.advance(record, segments))?;
    let segments: Vec<_> = hashed.iter().flat_map(|(_, segments)| segments).cloned().collect();
    let check_batch = |batch| CheckedSegment::check_batch(network_id, batch, |_| Vec::new());
    let checked: Vec<_> = split_batches(&segments).flat_map_iter(check_batch).collect();
    let mut checked = checked.into_iter();
    let commits = hashed.into_iter().map(|(record, segments)| Commit {
        record,
        segments: checked.by_ref().take(segments.len()).collect(),
    });
    Ok(commits.collect())
}

fn split_batches<T: Sync>(items: &[T]) -> impl ParallelIterator<Item = &[T]> {
    items.par_chunks(items.len().div_ceil(BATCHES_PER_RESPONSE).max(MIN_BATCH_LENGTH))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{BaseHeight, Era, FinalityCertificate, StateCommitment, decode, encode};

    use super::*;

    fn build_commit(network: &TestNetwork) -> EncodedCommit {
        let segments = vec![Segment::Import(BaseHeight(1)), Segment::Operations(vec![vec![7; 40]])];
        let mut log = LogState::default();
        segments.iter().for_each(|segment| log.append(&HashedSegment::new(segment.clone())));
        let parent_state =
            StateCommitment { tree_root: Digest::ZERO, log_root: Digest::ZERO, segment_count: 0 };
        let header = Header {
            height: SideHeight(1),
            segment_count: 2,
            log_root: log.accumulator.compute_root(),
            parent_state_root: parent_state.compute_root(),
            ..Header::from_genesis(&network.genesis)
        };
        let mut certificate =
            FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: Vec::new() };
        let vote =
            certificate.build_vote_message(&network.config.network_id, &header.compute_digest());
        let mut keys = [0, 1, 2, 3].map(|index| Actor::Operator(index).derive_key());
        keys.sort_by_key(|key| key.get_address());
        certificate.votes = (0..3).zip(keys.map(|key| key.sign_message(&vote))).collect();
        let certified = CertifiedHeader { header, certificate };
        EncodedCommit { record: HeaderRecord { certified, parent_state }, segments }
    }

    #[test]
    fn no_mutated_commit_passes_verification() {
        let network = TestNetwork::start(Era::NEWEST);
        let committee = network.genesis.get_committee();
        let cursor =
            Cursor { height: SideHeight(0), log: LogState::default(), epoch: 0, committee };
        let is_accepted = |bytes: &[u8]| {
            let verify = |commit| {
                verify_commits(&network.config.network_id, &mut cursor.clone(), vec![commit])
            };
            decode(bytes).is_ok_and(|commit| verify(commit).is_ok())
        };
        let encoded = encode(&build_commit(&network));
        assert!(is_accepted(&encoded));

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(3);
        for index in 0..encoded.len() {
            let mut mutated = encoded.clone();
            mutated[index] ^= rng.random_range(1..=u8::MAX);
            assert!(!is_accepted(&mutated), "byte {index} is not verified");
            assert!(!is_accepted(&encoded[..index]));
        }
    }
}
