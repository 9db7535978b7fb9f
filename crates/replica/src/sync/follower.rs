//! Follows the chain while this node does not get blocks from consensus.
//!
//! Four stages work on successive responses at once: download, verification, execution and commit.
//! Each passes its results on in order, errors included, and the first error ends them all.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tovana_protocol::{CertifiedHeader, Header, Segment, SideHeight};
use tovana_signatures::verify_certificates;

use super::download::{SyncError, verify_response};
use super::messages::{COMMITS_PATH, CommitQuery, EncodedCommit};
use super::{Peers, RETRY_DELAY, settled, snapshot};
use crate::chain::Chain;
use crate::consensus::Participation;
use crate::execution::{ChainState, HeadState, Violation};
use crate::runtime::{self, Instant};
use crate::segment::{CheckedSegment, HashedSegment};
use crate::store::{Commit, Cursor, HeaderRecord};
use crate::{Peer, StoreError, View, run_blocking};

/// How long consensus may deliver nothing before an operator asks its peers.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a server waits for a new block.
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A peer that serves old blocks on purpose delays this node for this long.
const PEER_ROTATION_INTERVAL: Duration = Duration::from_secs(3);

type Input<T> = mpsc::Receiver<Result<T, SyncError>>;
type Output<T> = mpsc::Sender<Result<T, SyncError>>;

/// Returns only if the disk fails.
pub async fn follow_peers(
    chain: Arc<Chain>,
    peers: Peers,
    participation: Arc<Participation>,
) -> StoreError {
    // A watcher trusts no quorum, so it executes everything itself. So does a node that left a fork.
    if peers.is_operator()
        && !chain.has_rolled_back()
        && let Err(error) = snapshot::jump_to_snapshot(&chain, &peers).await
    {
        return error;
    }
    loop {
        for peer in peers.list_shuffled() {
            participation.wait_for_stall(STALL_TIMEOUT).await;
            match follow_chain(&chain, &peers, &peer, &participation).await {
                Ok(()) => {}
                Err(SyncError::Store(error)) => return error,
                Err(error) => {
                    tracing::debug!(url = peer.url, %error, "cannot follow a peer");
                    runtime::sleep(RETRY_DELAY).await;
                }
            }
        }
        runtime::sleep(RETRY_DELAY).await;
    }
}

/// Commits the stored proposals up to the block of `certified`, if the node has all of them. A
/// watcher has them as shards. An operator has them in its journal, and commits them afterwards.
pub async fn commit_proposals(
    chain: &Arc<Chain>,
    certified: CertifiedHeader,
) -> Result<(), SyncError> {
    let _exclusive = chain.proposals.verification_lock.lock().await;
    let (view, reader) = (chain.get_view(), Arc::clone(chain));
    if certified.header.height <= view.header.height {
        return Ok(());
    }
    let verify = move || {
        verify_certificates([&certified], &reader.network_id, &view.committee).map(|()| certified)
    };
    commit_verified_proposals(chain, run_blocking(verify).await?).await.map(drop)
}

/// Like [`commit_proposals`], for a certificate that the caller has verified. Returns `false` if
/// the block is not in the log, and the shards are not enough.
pub async fn commit_verified_proposals(
    chain: &Arc<Chain>,
    certified: CertifiedHeader,
) -> Result<bool, SyncError> {
    let _exclusive = chain.proposals.commit_lock.lock().await;
    let (view, reader) = (chain.get_view(), Arc::clone(chain));
    let Header { height, epoch, segment_count: certified_count, .. } = certified.header;
    if height <= view.header.height {
        return Ok(true);
    }
    let (mut cursor, segment_count) = (view.get_cursor(), view.header.segment_count);
    chain.posted_certificates.send(certified.clone()).ok();
    chain.record_certified_log(epoch, certified_count);
    let assemble = move || {
        let Chain { proposals, network_id, .. } = &*reader;
        let commit =
            proposals.assemble_commit(certified, network_id, &cursor.committee, segment_count);
        commit.map(|commit| cursor.verify_commit(network_id, &commit).map(|()| commit)).transpose()
    };
    let Some(commit) = run_blocking(assemble).await? else { return Ok(false) };
    execute_and_commit(chain, &view, vec![commit]).await.map(|()| true)
}

/// Commits the block of `certified` after `view`. `ancestors` are the segments between the two.
pub async fn commit_segments(
    chain: &Arc<Chain>,
    view: &View,
    certified: CertifiedHeader,
    ancestors: Vec<Arc<HashedSegment>>,
    own_segments: Vec<Segment>,
) -> Result<(), SyncError> {
    let (network_id, state) = (chain.network_id, view.get_chain_state());
    let segments = ancestors.iter().map(|it| it.segment.clone()).chain(own_segments).collect();
    let check = move || CheckedSegment::check_all(&network_id, &ancestors, |_| Vec::new());
    let ancestors = run_blocking(check).await;
    wait_for_imports(chain, &state, &ancestors).await?;
    let parent = chain.executor.execute(state, &ancestors).await?.state;
    let parent_state = run_blocking(move || parent.compute_commitment()).await;
    let record = HeaderRecord { certified, parent_state };
    let response = vec![EncodedCommit { record, segments }];
    let (commits, _) = verify_response(chain.network_id, view.get_cursor(), response).await?;
    execute_and_commit(chain, view, commits).await
}

async fn execute_and_commit(
    chain: &Arc<Chain>,
    view: &View,
    commits: Vec<Commit>,
) -> Result<(), SyncError> {
    let head = execute_commits(chain, view.get_chain_state(), &commits).await?;
    chain.commit(view.header.height, None, commits, head).await?;
    Ok(())
}

/// Begins with `peer`, and returns at the first error, empty response or end of an epoch.
async fn follow_chain(
    chain: &Arc<Chain>,
    peers: &Peers,
    peer: &Peer,
    participation: &Participation,
) -> Result<(), SyncError> {
    let view = chain.get_view();
    let (cursor, state) = (view.get_cursor(), view.get_chain_state());
    drop(view);
    let (response_sender, responses) = mpsc::channel(1);
    let (verified_sender, verified) = mpsc::channel(1);
    let (executed_sender, executed) = mpsc::channel(1);
    let earlier_stages = async {
        tokio::join!(
            download_responses(chain, peers, peer, participation, &cursor, response_sender),
            verify_responses(chain, peers, cursor.clone(), responses, verified_sender),
            execute_responses(chain, state, verified, executed_sender),
        );
        std::future::pending().await
    };
    runtime::select! {
        result = commit_responses(chain, cursor.height, executed) => result,
        never = earlier_stages => never,
    }
}

/// Stays one response ahead of verification, which bounds the memory that a lying peer can take.
async fn download_responses(
    chain: &Chain,
    peers: &Peers,
    peer: &Peer,
    participation: &Participation,
    cursor: &Cursor,
    output: Output<(Peer, Vec<EncodedCommit>)>,
) {
    let (mut peer, mut deadline) = (peer.clone(), Instant::now() + PEER_ROTATION_INTERVAL);
    let mut next_query = Some(cursor.build_query());
    while let Some(query) = next_query
        && let Ok(permit) = output.reserve().await
    {
        // Changing the peer here keeps the later stages busy.
        if Instant::now() >= deadline {
            peer = peers.list_shuffled().pop().unwrap_or(peer);
            deadline = Instant::now() + PEER_ROTATION_INTERVAL;
        }
        let response = fetch_commits(chain, peers, &peer, query).await;
        let last = response.as_ref().ok().and_then(|commits| commits.last());
        next_query = (last.map(|commit| &commit.record.certified.header))
            .filter(|header| !cursor.is_ended_by(header))
            .filter(|_| participation.is_stalled(STALL_TIMEOUT))
            .map(|header| CommitQuery {
                height: header.height,
                segment_count: header.segment_count,
            });
        permit.send(response.map(|commits| (peer.clone(), commits)));
    }
}

/// Waits only for as long as the node is behind already. So a peer that is slow on purpose holds
/// up a current node briefly, and a slow link gets twice the time with each attempt.
async fn fetch_commits(
    chain: &Chain,
    peers: &Peers,
    peer: &Peer,
    query: CommitQuery,
) -> Result<Vec<EncodedCommit>, SyncError> {
    let view = chain.get_view();
    // The age does not grow while the system clock is behind.
    let timeout = MIN_RESPONSE_TIMEOUT.max(view.get_age()).max(view.commit_time.elapsed());
    drop(view);
    let response = runtime::timeout(timeout, peers.fetch_page(peer, COMMITS_PATH, &query));
    Ok(response.await.map_err(|_| SyncError::Timeout(timeout))??)
}

async fn verify_responses(
    chain: &Chain,
    peers: &Peers,
    mut cursor: Cursor,
    mut input: Input<(Peer, Vec<EncodedCommit>)>,
    output: Output<Vec<Commit>>,
) {
    while let Some(response) = input.recv().await {
        let verify = async {
            let ((peer, response), log) = (response?, cursor.log.accumulator.clone());
            let commits;
            (commits, cursor) = verify_response(chain.network_id, cursor.clone(), response).await?;
            settled::check_commits(chain, peers, &peer, log, &commits).await?;
            Ok(commits)
        };
        let result: Result<Vec<Commit>, _> = verify.await;
        let last = result.as_ref().ok().and_then(|commits| commits.last());
        let continues = last.is_some_and(|last| !cursor.is_ended_by(&last.record.certified.header));
        if output.send(result).await.is_err() || !continues {
            return;
        }
    }
}

async fn execute_responses(
    chain: &Chain,
    mut state: ChainState,
    mut input: Input<Vec<Commit>>,
    output: Output<(Vec<Commit>, HeadState)>,
) {
    while let Some(commits) = input.recv().await {
        let execute = async {
            let commits = commits?;
            let head = execute_commits(chain, state.clone(), &commits).await?;
            state = head.state.clone();
            Ok((commits, head))
        };
        let result = execute.await;
        let has_failed = result.is_err();
        if output.send(result).await.is_err() || has_failed {
            return;
        }
    }
}

/// Stops if consensus has committed first.
async fn commit_responses(
    chain: &Arc<Chain>,
    mut height: SideHeight,
    mut input: Input<(Vec<Commit>, HeadState)>,
) -> Result<(), SyncError> {
    while let Some((commits, state)) = input.recv().await.transpose()?
        && let Some(last_height) = commits.last().map(|last| last.record.certified.header.height)
        && chain.commit(height, None, commits, state).await?
    {
        height = last_height;
    }
    Ok(())
}

/// Executes as settlement would, so the state stays true even if a quorum certified a false one.
async fn execute_commits(
    chain: &Chain,
    state: ChainState,
    commits: &[Commit],
) -> Result<HeadState, SyncError> {
    let Some(last) = commits.last().map(|commit| &commit.record) else { return Ok(state.into()) };
    let header = &last.certified.header;
    let segments: Vec<_> = commits.iter().flat_map(|commit| &commit.segments).cloned().collect();
    // One state root covers all that came before it.
    let parent_count =
        last.parent_state.segment_count.saturating_sub(state.log.get_segment_count());
    let (ancestors, own) = segments.split_at(segments.len().min(parent_count as usize));
    wait_for_imports(chain, &state, &segments).await?;
    let parent = chain.executor.execute(state, ancestors).await?;
    let (parent_state, parent_tree) = (parent.state.clone(), parent.state.tree.clone());
    let (state_root, execution) = tokio::join!(
        run_blocking(move || parent_state.compute_commitment().compute_root()),
        chain.executor.execute_after(parent.state, ancestors, own),
    );
    let execution = execution?;
    settled::check_unsettled_data(chain, &execution.state, header)?;
    let violation = (parent.violation.or(execution.violation))
        .or(Violation::check_field("parent_state_root", header.parent_state_root, state_root).err())
        .or(execution.state.check_header(header).err());
    if let Some(violation) = violation {
        tracing::error!(height = %header.height, %violation, "a quorum certified an invalid block");
        chain.metrics.certified_violations.inc();
        check_committee(&execution.state, header)?;
    }
    let parent_tree = (state_root == header.parent_state_root).then_some(parent_tree);
    Ok(HeadState { state: execution.state, parent_tree })
}

/// Gives up in time to try another peer, because the base block may not exist for years.
pub(super) async fn wait_for_imports(
    chain: &Chain,
    state: &ChainState,
    segments: &[Arc<CheckedSegment>],
) -> Result<(), SyncError> {
    let executor = &chain.executor;
    loop {
        let imports = executor.wait_for_imports(&state.tree, segments);
        match runtime::timeout(PEER_ROTATION_INTERVAL, imports).await {
            Ok(result) => return Ok(result?),
            Err(_) if executor.base.is_synced() => return Err(SyncError::FutureImport),
            Err(_) => {}
        }
    }
}

/// No header after a false `next_committee` can be verified, so the chain stops before it.
fn check_committee(state: &ChainState, header: &Header) -> Result<(), Violation> {
    let expected = state.describe(header.clone()).next_committee;
    Violation::check_field("next_committee", header.next_committee, expected)
}
