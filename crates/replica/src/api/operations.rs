//! Submission, receipts and proofs.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use bytes::Bytes;
use tokio::time::{Instant, timeout, timeout_at};
use tovana_api::batch::{BatchEvent, BatchQuery, MAX_BATCH_OPERATIONS};
use tovana_api::server::{ApiResult, Json, Path, Query};
use tovana_api::{ApiError, ErrorCode, StateProof};
use tovana_protocol::{Address, CertifiedHeader, Operation, OperationId, Receipt, decode};

use crate::chain::Chain;
use crate::mempool::Submission;
use crate::segment::Position;
use crate::{Replica, SubmitError, run_blocking, run_unless_small};

const MAX_INLINE_RECEIPTS: usize = 64;
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

/// The response of the batch route, while some operations have no outcome.
struct BatchStream {
    replica: Replica,
    posted_watchers: Vec<Address>,
    submission: Submission,
    unanswered: BTreeSet<u32>,
    deadline: Instant,
}

pub async fn submit(
    State(replica): State<Replica>,
    Json(operation): Json<Operation>,
) -> ApiResult<Receipt> {
    let result = timeout(RECEIPT_TIMEOUT, replica.execute(operation)).await;
    replica.release_receipt(result.unwrap_or(Err(SubmitError::Timeout))?).await
}

pub async fn submit_batch(
    State(replica): State<Replica>,
    Query(query): Query<BatchQuery>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Body, ApiError> {
    replica.get_synced_view()?;
    let operations: Vec<Vec<u8>> =
        decode(&body?).map_err(|error| ApiError::new(ErrorCode::MalformedRequest, error))?;
    let count = operations.len();
    if count > MAX_BATCH_OPERATIONS {
        let message = format!("batch has {count} operations; the limit is {MAX_BATCH_OPERATIONS}");
        return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
    }
    let stream = BatchStream {
        deadline: Instant::now() + RECEIPT_TIMEOUT,
        unanswered: (0..count as u32).collect(),
        submission: Submission::submit(&replica.chain, operations).await,
        replica,
        posted_watchers: query.list_watchers(),
    };
    Ok(Body::from_stream(futures::stream::unfold(stream, async |mut stream| {
        Some((Ok::<_, Infallible>(stream.encode_next_frames().await?), stream))
    })))
}

impl BatchStream {
    async fn encode_next_frames(&mut self) -> Option<Vec<u8>> {
        self.unanswered.first()?;
        let received = timeout_at(self.deadline, self.submission.receive()).await;
        let outcomes = received.ok().filter(|outcomes| !outcomes.is_empty()).unwrap_or_else(|| {
            self.unanswered.iter().map(|&index| (index, Err(SubmitError::Timeout))).collect()
        });
        let (mut included, mut refused) = (Vec::new(), Vec::new());
        for (index, result) in outcomes {
            self.unanswered.remove(&index);
            match result {
                Ok(position) => included.push((index, position)),
                Err(error) => refused.push((index, error.into())),
            }
        }
        let chain = Arc::clone(&self.replica.chain);
        let is_small = included.len() <= MAX_INLINE_RECEIPTS;
        let (frames, certified) =
            run_unless_small(is_small, move || encode_frames(&chain, included, refused)).await;
        if let Some(certified) = certified {
            self.replica.post_certificate(&certified, &self.posted_watchers).await;
        }
        Some(frames)
    }
}

/// Also returns the header of the receipts, if there are any.
fn encode_frames(
    chain: &Chain,
    included: Vec<(u32, Position)>,
    mut refused: Vec<(u32, ApiError)>,
) -> (Vec<u8>, Option<CertifiedHeader>) {
    let (mut frames, mut certified) = (Vec::new(), None);
    if !included.is_empty() {
        match chain.build_block_receipts(included.clone()) {
            Ok(receipts) => {
                certified = Some(receipts.certified_header.clone());
                frames.extend(BatchEvent::Included(Box::new(receipts)).encode_frame());
            }
            Err(error) => {
                refused.extend(included.iter().map(|&(index, _)| (index, error.clone().into())));
            }
        }
    }
    if !refused.is_empty() {
        frames.extend(BatchEvent::Refused(refused).encode_frame());
    }
    (frames, certified)
}

pub async fn get_receipt(
    State(replica): State<Replica>,
    Path(id): Path<OperationId>,
) -> ApiResult<Receipt> {
    let position = find_operation(&replica, id).await?;
    replica.release_receipt(replica.chain.build_receipt(position).await?).await
}

/// State roots trail by one block, so this may wait for the next one.
pub async fn get_state_proof(
    State(replica): State<Replica>,
    Path(id): Path<OperationId>,
) -> ApiResult<StateProof> {
    let position = find_operation(&replica, id).await?;
    // The position would be that of another operation after a takeover.
    replica.chain.check_view_irrevocable(&replica.get_view())?;
    let covered = replica.wait_for_view(|view| {
        let state = view.parent_state.as_ref();
        state.is_some_and(|state| state.segment_count > position.get_segment_index())
            && view.certified.as_ref().is_some_and(|head| !head.is_takeover())
            && replica.is_irrevocable(view)
    });
    let record = timeout(RECEIPT_TIMEOUT, covered).await.ok().and_then(|view| view.get_record());
    let message = format!("no certified state root covers operation {id} yet");
    let record = record.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, message))?;
    let segment_count = record.parent_state.segment_count;
    replica.post_certificate(&record.certified, &[]).await;
    let proof =
        run_blocking(move || replica.chain.prove_operation(position, segment_count)).await?;
    Ok(Json(StateProof { certified_header: record.certified, state: record.parent_state, proof }))
}

async fn find_operation(replica: &Replica, id: OperationId) -> Result<Position, ApiError> {
    let message = format!("operation {id} is not in the log");
    replica.find_in_log(|| replica.chain.find_operation(id), message).await
}
