//! One request to one node, and the verification of its answers.

use std::sync::Arc;

use futures::{Stream, StreamExt as _, TryStreamExt as _};
use tovana_protocol::{InclusionProof, OperationId};

use super::{Inclusion, Resolution};
use crate::api::batch::{BatchEvent, BlockReceipts};
use crate::api::{Custody, CustodyRequest};
use crate::{Client, NodeClient, NodeError, VerificationError};

pub struct Attempt {
    client: Client,
    node: NodeClient,
    custody: CustodyRequest,
    /// For each operation of the request, its index in the submission and its identifier.
    requested: Vec<(usize, OperationId)>,
}

impl Attempt {
    /// Sends `body`, which has the `requested` operations, and streams the verified answers.
    pub async fn start(
        client: Client,
        node: NodeClient,
        requested: Vec<(usize, OperationId)>,
        body: Vec<u8>,
    ) -> Result<impl Stream<Item = Result<Vec<Resolution>, NodeError>>, NodeError> {
        // An operation whose receipt the client could not verify is not sent.
        let custody = client.build_custody_request().await?;
        // An honest node answers each operation once, so this bounds what a faulty node can send.
        let events = node.submit_batch_with_custody(body, Some(&custody)).take(requested.len() + 1);
        let attempt = Arc::new(Self { client, node, custody, requested });
        Ok(events.and_then(move |event| {
            let attempt = attempt.clone();
            async move { attempt.verify_event(event).await }
        }))
    }

    async fn verify_event(&self, event: BatchEvent) -> Result<Vec<Resolution>, NodeError> {
        match event {
            BatchEvent::Included(receipts) => self.verify_receipts(*receipts, None).await,
            BatchEvent::IncludedWithCustody(receipts, custody) => {
                self.verify_receipts(*receipts, Some(custody)).await
            }
            BatchEvent::Refused(refusals) => refusals
                .into_iter()
                .map(|(index, error)| Ok((self.find_requested(index)?.0, Err(error))))
                .collect(),
        }
    }

    async fn verify_receipts(
        &self,
        receipts: BlockReceipts,
        custody: Option<Custody>,
    ) -> Result<Vec<Resolution>, NodeError> {
        let certified = self.client.verify_header(&self.node, &receipts.certified_header).await?;
        let header = &certified.header;
        let mut inclusions = Vec::new();
        for segment in receipts.segments {
            for (request_index, operation_proof) in segment.operation_proofs {
                let (index, id) = self.find_requested(request_index)?;
                let segment_proof = segment.segment_proof.clone();
                let proof = InclusionProof { operation_proof, segment_proof };
                proof
                    .verify(id, header.log_root, header.segment_count)
                    .map_err(VerificationError::from)?;
                inclusions.push((index, id, proof));
            }
        }
        // The custody of the last segment covers the earlier ones, in whatever order they came.
        let last = inclusions.iter().max_by_key(|(_, _, proof)| proof.segment_proof.leaf_index);
        if let Some((_, id, proof)) = last {
            self.client.verify_custody(&self.custody, header, (*id, proof), custody)?;
        }
        let resolve = |(index, _, proof)| {
            (index, Ok(Inclusion { certified_header: certified.clone(), proof }))
        };
        Ok(inclusions.into_iter().map(resolve).collect())
    }

    fn find_requested(&self, request_index: u32) -> Result<(usize, OperationId), NodeError> {
        self.requested.get(request_index as usize).copied().ok_or_else(|| {
            NodeError::from_invalid(format_args!("the request has no index {request_index}"))
        })
    }
}
