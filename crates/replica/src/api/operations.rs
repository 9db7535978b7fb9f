//! Submission, receipts and proofs.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use bytes::Bytes;
use futures::{StreamExt as _, stream};
use tokio::time::{Instant, timeout, timeout_at};
use tovana_api::batch::{BatchEvent, BlockReceipts, MAX_BATCH_OPERATIONS};
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{ApiError, CustodyRequest, ErrorCode, ReceiptResponse, StateProof};
use tovana_protocol::{Operation, OperationId, decode};

use crate::chain::Chain;
use crate::client_pools::{LOOKUPS, SUBMISSIONS};
use crate::mempool::Submission;
use crate::segment::Position;
use crate::{Replica, SubmitError};

const MAX_INLINE_RECEIPTS: usize = 64;
/// The blocks of one request that wait for custody at a time. Later ones then share a frame.
const MAX_HELD_FRAMES: usize = 16;
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

/// The response of the batch route, while some operations have no outcome.
struct BatchStream {
    chain: Arc<Chain>,
    submission: Submission,
    unanswered: BTreeSet<u32>,
    deadline: Instant,
}

/// What one wake-up of a [`BatchStream`] yields.
struct Outcomes {
    receipts: Option<BlockReceipts>,
    refusals: Vec<(u32, ApiError)>,
}

pub async fn submit(
    State(replica): State<Replica>,
    request: Option<CustodyRequest>,
    Json(operation): Json<Operation>,
) -> ApiResult<ReceiptResponse> {
    replica.prepare_custody(request.as_ref());
    let result = timeout(RECEIPT_TIMEOUT, replica.execute(operation)).await;
    let receipt = result.unwrap_or(Err(SubmitError::Timeout))?;
    Ok(Json(replica.release_receipt(receipt, request.as_ref()).await?))
}

pub async fn submit_batch(
    State(replica): State<Replica>,
    request: Option<CustodyRequest>,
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
    if replica.chain.mempool.refuses_whole_batch(&operations) {
        return Err(SubmitError::Overloaded.into());
    }
    replica.prepare_custody(request.as_ref());
    let stream = BatchStream {
        deadline: Instant::now() + RECEIPT_TIMEOUT,
        unanswered: (0..count as u32).collect(),
        submission: Submission::submit(&replica.chain, operations).await,
        chain: Arc::clone(&replica.chain),
    };
    let outcomes =
        stream::unfold(stream, async |mut stream| Some((stream.receive_outcomes().await?, stream)));
    let frames = outcomes.map(move |it| encode_frames(replica.clone(), request.clone(), it));
    Ok(Body::from_stream(frames.buffered(MAX_HELD_FRAMES).map(Ok::<_, Infallible>)))
}

impl BatchStream {
    async fn receive_outcomes(&mut self) -> Option<Outcomes> {
        self.unanswered.first()?;
        let received = timeout_at(self.deadline, self.submission.receive()).await;
        let outcomes = received.ok().filter(|outcomes| !outcomes.is_empty()).unwrap_or_else(|| {
            self.unanswered.iter().map(|&index| (index, Err(SubmitError::Timeout))).collect()
        });
        let (mut included, mut refusals) = (Vec::new(), Vec::new());
        for (index, result) in outcomes {
            self.unanswered.remove(&index);
            match result {
                Ok(position) => included.push((index, position)),
                Err(error) => refusals.push((index, error.into())),
            }
        }
        if included.is_empty() {
            return Some(Outcomes { receipts: None, refusals });
        }
        let (chain, positions) = (Arc::clone(&self.chain), included.clone());
        let build_receipts = move || chain.build_block_receipts(positions);
        let receipts = match included.len() <= MAX_INLINE_RECEIPTS {
            true => build_receipts(),
            false => SUBMISSIONS.run_work(build_receipts).await,
        };
        let receipts = receipts.map_err(|error| {
            refusals.extend(included.iter().map(|&(index, _)| (index, error.clone().into())));
        });
        Some(Outcomes { receipts: receipts.ok(), refusals })
    }
}

/// Waits for the custody of the receipts, and turns them into refusals if there is none in time.
async fn encode_frames(
    replica: Replica,
    request: Option<CustodyRequest>,
    Outcomes { receipts, mut refusals }: Outcomes,
) -> Vec<u8> {
    let mut frames = Vec::new();
    if let Some(receipts) = receipts.map(Box::new)
        && let Some(last) = receipts.segments.last()
    {
        let (header, segment_index) =
            (&receipts.certified_header.header, last.segment_proof.leaf_index);
        match replica.collect_custody(header, segment_index, request.as_ref()).await {
            Ok(Some(custody)) => {
                frames.extend(BatchEvent::IncludedWithCustody(receipts, custody).encode_frame());
            }
            Ok(None) => frames.extend(BatchEvent::Included(receipts).encode_frame()),
            Err(error) => {
                let proofs = receipts.segments.iter().flat_map(|it| &it.operation_proofs);
                let error = ApiError::from(error);
                refusals.extend(proofs.map(|(index, _)| (*index, error.clone())));
            }
        }
    }
    if !refusals.is_empty() {
        frames.extend(BatchEvent::Refused(refusals).encode_frame());
    }
    frames
}

pub async fn get_receipt(
    State(replica): State<Replica>,
    Path(id): Path<OperationId>,
    request: Option<CustodyRequest>,
) -> ApiResult<ReceiptResponse> {
    let receipt =
        replica.chain.build_receipt(&LOOKUPS, find_operation(&replica, id).await?).await?;
    Ok(Json(replica.release_receipt(receipt, request.as_ref()).await?))
}

/// State roots trail by one block, so this may wait for the next one.
pub async fn get_state_proof(
    State(replica): State<Replica>,
    Path(id): Path<OperationId>,
) -> ApiResult<StateProof> {
    let rollback_count = replica.chain.metrics.rollbacks.get();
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
    let record = record.filter(|_| replica.chain.metrics.rollbacks.get() == rollback_count);
    let record = record.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, message))?;
    let segment_count = record.parent_state.segment_count;
    replica.collect_custody(&record.certified.header, position.get_segment_index(), None).await?;
    let proof =
        LOOKUPS.run_work(move || replica.chain.prove_operation(position, segment_count)).await?;
    Ok(Json(StateProof { certified_header: record.certified, state: record.parent_state, proof }))
}

async fn find_operation(replica: &Replica, id: OperationId) -> Result<Position, ApiError> {
    let message = format!("operation {id} is not in the log");
    replica.find_in_log(|| replica.chain.find_operation(id), message).await
}
