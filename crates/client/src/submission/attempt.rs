//! One request to one node, and the verification of its answers.

use tovana_protocol::{InclusionProof, OperationId};

use super::{Inclusion, Resolution};
use crate::api::batch::{BatchEvent, BlockReceipts};
use crate::{Client, NodeClient, NodeError, VerificationError};

pub struct Attempt {
    pub client: Client,
    pub node: NodeClient,
    /// For each operation of the request, its index in the submission and its identifier.
    pub requested: Vec<(usize, OperationId)>,
}

impl Attempt {
    pub async fn verify_event(&self, event: BatchEvent) -> Result<Vec<Resolution>, NodeError> {
        match event {
            BatchEvent::Included(receipts) => self.verify_receipts(*receipts).await,
            BatchEvent::Refused(refusals) => refusals
                .into_iter()
                .map(|(index, error)| Ok((self.find_requested(index)?.0, Err(error))))
                .collect(),
        }
    }

    async fn verify_receipts(&self, receipts: BlockReceipts) -> Result<Vec<Resolution>, NodeError> {
        let certified = self.client.verify_header(&self.node, &receipts.certified_header).await?;
        let header = &certified.header;
        let mut resolutions = Vec::new();
        for segment in receipts.segments {
            for (request_index, operation_proof) in segment.operation_proofs {
                let (index, id) = self.find_requested(request_index)?;
                let segment_proof = segment.segment_proof.clone();
                let proof = InclusionProof { operation_proof, segment_proof };
                proof
                    .verify(id, header.log_root, header.segment_count)
                    .map_err(VerificationError::from)?;
                resolutions
                    .push((index, Ok(Inclusion { certified_header: certified.clone(), proof })));
            }
        }
        Ok(resolutions)
    }

    fn find_requested(&self, request_index: u32) -> Result<(usize, OperationId), NodeError> {
        self.requested.get(request_index as usize).copied().ok_or_else(|| {
            NodeError::from_invalid(format_args!("the request has no index {request_index}"))
        })
    }
}
