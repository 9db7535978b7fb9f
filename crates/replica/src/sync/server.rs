//! Serves the log to other replicas.

use std::fs::File;
use std::io::{BufReader, Read};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use borsh::BorshSerialize;
use bytes::Bytes;
use tokio::sync::Semaphore;
use tovana_api::server::Query;
use tovana_api::{ApiError, ErrorCode};
use tovana_http_server::BodyOverhead;
use tovana_protocol::{Segment, encode, merkle};

use super::messages::*;
use crate::chain::Chain;
use crate::custody::{STATEMENTS_PATH, stream_statements};
use crate::proposals::{CERTIFICATES_PATH, PROPOSALS_PATH, stream_certificates, stream_proposals};
use crate::runtime;
use crate::store::snapshot::Preamble;
use crate::{Replica, StoreError, run_blocking};

const NEW_BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// What a header or a proof adds to a response, roughly.
const OVERHEAD_BYTES: usize = 2_048;

/// Bounds the memory and the disk reads that downloads take at a time.
static READ_PERMITS: Semaphore = Semaphore::const_new(8);
/// The same for replicas near the head, which must not queue behind downloads of old pages.
static TIP_PERMITS: Semaphore = Semaphore::const_new(8);
const MAX_TIP_SEGMENTS: u64 = 64;
/// Each download holds an open file. The server's byte budget thus limits them to 128, and closes
/// those of the source that has the most. A limit on their number would let one client take all.
const SNAPSHOT_OVERHEAD: BodyOverhead = BodyOverhead(4 << 20);
const SNAPSHOT_CHUNK_BYTES: u64 = 256 * 1024;

pub fn build_sync_router() -> Router<Replica> {
    Router::new()
        .route(COMMITS_PATH, get(list_commits))
        .route(SEGMENTS_PATH, get(list_segments))
        .route(EPOCHS_PATH, get(list_epochs))
        .route(SNAPSHOT_PATH, get(send_snapshot))
        .route(VOTES_PATH, get(report_votes))
        .route(CARRYOVER_PATH, get(send_carryover))
        .route(PROPOSALS_PATH, get(stream_proposals))
        .route(CERTIFICATES_PATH, get(stream_certificates))
        .route(STATEMENTS_PATH, get(stream_statements))
}

/// Serves `segments` as a whole log, to a node that fetches the data of a checkpoint.
pub fn build_segment_router(segments: Vec<Segment>) -> Router {
    let tree: merkle::Tree = segments.iter().map(Segment::compute_digest).collect();
    let log = Arc::new((segments, tree));
    let list_segments = async move |Query(query): Query<SegmentQuery>| {
        let (segments, tree) = &*log;
        let page = collect_segments(query.start, |index| {
            let proof = tree.prove(index, query.segment_count);
            Ok(proof.map(|proof| (segments[index as usize].clone(), proof)))
        });
        encode(&page.unwrap_or_default())
    };
    Router::new().route(SEGMENTS_PATH, get(list_segments))
}

async fn list_commits(
    State(replica): State<Replica>,
    Query(query): Query<CommitQuery>,
) -> Result<Vec<u8>, ApiError> {
    let chain = Arc::clone(&replica.chain);
    let new_block = chain.wait_for_view(|view| view.header.height > query.height);
    runtime::timeout(NEW_BLOCK_TIMEOUT, new_block).await.ok();
    let backlog = chain.get_view().header.segment_count.saturating_sub(query.segment_count);
    let permits = if backlog <= MAX_TIP_SEGMENTS { &TIP_PERMITS } else { &READ_PERMITS };
    read_page(permits, move || read_commits(&chain, query)).await
}

/// The blocking thread holds the permit, because it runs on when the client disconnects.
async fn read_page<T: BorshSerialize>(
    permits: &'static Semaphore,
    read: impl FnOnce() -> Result<Vec<T>, StoreError> + Send + 'static,
) -> Result<Vec<u8>, ApiError> {
    let permit = permits.acquire().await;
    let encode_page = move || {
        let _permit = permit;
        read().map(|page| encode(&page))
    };
    Ok(run_blocking(encode_page).await?)
}

/// Stops at the end of an epoch, because the next committee is known only after execution. Each
/// replica gets a takeover from its own settlement.
fn read_commits(chain: &Chain, query: CommitQuery) -> Result<Vec<EncodedCommit>, StoreError> {
    if chain.log.get_extent().gap.as_ref().is_some_and(|gap| query.segment_count < gap.end) {
        return Ok(Vec::new());
    }
    let head = chain.get_view().get_record();
    let mut commits: Vec<EncodedCommit> = Vec::new();
    let (mut height, mut segment_count, mut byte_count) = (query.height, query.segment_count, 0);
    for record in chain.log.list_headers(segment_count).chain(head.map(Ok)) {
        let record = record?;
        let header = &record.certified.header;
        let first_epoch = commits.first().map(|first| first.record.certified.header.epoch);
        // No correct replica is past a header whose segments it lacks.
        let is_inconsistent = header.height <= height && header.segment_count > segment_count;
        if is_inconsistent
            || record.certified.is_takeover()
            || byte_count >= TARGET_COMMITS_BYTES
            || first_epoch.is_some_and(|epoch| epoch != header.epoch)
        {
            break;
        }
        if header.height > height && header.segment_count >= segment_count {
            let segments =
                (segment_count..header.segment_count).map(|index| chain.log.read_segment(index));
            let segments: Vec<_> = segments.collect::<Result<_, _>>()?;
            byte_count += OVERHEAD_BYTES + segments.iter().map(Segment::count_bytes).sum::<usize>();
            (height, segment_count) = (header.height, header.segment_count);
            commits.push(EncodedCommit { record, segments });
        }
    }
    Ok(commits)
}

async fn list_segments(
    State(replica): State<Replica>,
    Query(query): Query<SegmentQuery>,
) -> Result<Vec<u8>, ApiError> {
    let (log, SegmentQuery { log_root, segment_count, start }) = (replica.get_stored_log(), query);
    read_page(&READ_PERMITS, move || log.collect_segments(log_root, segment_count, start)).await
}

pub fn collect_segments(
    start: u64,
    read: impl Fn(u64) -> Result<Option<ProvedSegment>, StoreError>,
) -> Result<Vec<ProvedSegment>, StoreError> {
    let (mut page, mut byte_count) = (Vec::new(), 0);
    while byte_count < TARGET_SEGMENTS_BYTES
        && let Some(proved) = read(start.saturating_add(page.len() as u64))?
    {
        byte_count += OVERHEAD_BYTES + proved.0.count_bytes();
        page.push(proved);
    }
    Ok(page)
}

async fn list_epochs(State(replica): State<Replica>, Query(query): Query<EpochQuery>) -> Vec<u8> {
    replica.chain.read_committee_changes(|changes| {
        let start = changes.partition_point(|it| it.certified_header.header.epoch < query.start);
        encode(&changes[start..])
    })
}

async fn send_snapshot(
    State(replica): State<Replica>,
    Query(query): Query<SnapshotQuery>,
) -> Response {
    let permit = TIP_PERMITS.acquire().await;
    let open = move || {
        let _permit = permit;
        let mut file = BufReader::new(File::open(&replica.chain.snapshots.path).ok()?);
        let preamble = Preamble::read(&mut file).ok()?;
        let is_ahead = preamble.proof.certified.header.byte_count >= query.min_byte_count;
        is_ahead.then(|| preamble.export_snapshot(file, &replica.chain.executor.cold_store).ok())?
    };
    let Some(reader) = run_blocking(open).await else { return ().into_response() };
    let read_chunk = async |mut reader: Box<dyn Read + Send>| {
        let permit = READ_PERMITS.acquire().await;
        let read = move || {
            let (_permit, mut chunk) = (permit, Vec::new());
            reader.by_ref().take(SNAPSHOT_CHUNK_BYTES).read_to_end(&mut chunk)?;
            Ok::<_, std::io::Error>((!chunk.is_empty()).then_some((chunk, reader)))
        };
        run_blocking(read).await
    };
    let chunks = futures::stream::try_unfold(reader, read_chunk);
    (Extension(SNAPSHOT_OVERHEAD), Body::from_stream(chunks)).into_response()
}

async fn report_votes(State(replica): State<Replica>, Query(query): Query<VoteQuery>) -> Vec<u8> {
    encode(&replica.participation.build_vote_report(&replica.get_view(), query.committee_index))
}

async fn send_carryover(
    State(replica): State<Replica>,
    Query(EpochQuery { start }): Query<EpochQuery>,
) -> Result<Bytes, ApiError> {
    let message = format!("this node has no list for a takeover of epoch {start}");
    let list = replica.chain.carryover.get_own_list(start);
    list.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, message))
}
