//! Accepts a receipt only with its [`Custody`].
//!
//! The node that serves a receipt may be faulty. It may be the only holder of the certificate, or
//! know that a takeover is about to drop the block.

use std::collections::{BTreeSet, HashSet};

use parking_lot::Mutex;
use tovana_protocol::{Address, Header, InclusionProof, OperationId, Receipt, Role, Signature};

use crate::api::{
    Custody, CustodyError, CustodyRequest, CustodyStatement, ReceiptResponse, ReceiptWithCustody,
};
use crate::{Client, NodeClient, NodeError, RegistrySnapshot, VerificationError};

/// The signatures of every operator for about a hundred blocks.
const MAX_CACHED_SIGNATURES: usize = 4_096;

/// The receipts of one block share their signatures, whichever nodes serve them.
#[derive(Default)]
pub(crate) struct SignatureCache(Mutex<HashSet<(Address, CustodyStatement, Signature)>>);

impl Client {
    /// Names the watchers whose signatures replace those of a quorum of operators.
    ///
    /// The registry may be up to [`MAX_REGISTRY_AGE`](crate::MAX_REGISTRY_AGE) old. If it names a
    /// watcher that has gone since, the node answers with the operators' signatures. Era 1 has
    /// no registry, so it takes the watchers of the network file, or else those of the genesis.
    pub async fn build_custody_request(&self) -> Result<CustodyRequest, NodeError> {
        self.refresh_registry().await?;
        let (network, mut watchers) = (self.get_network(), BTreeSet::new());
        if self.get_rules().has_watcher_registry() {
            let RegistrySnapshot { height, registry, .. } = self.get_registry_snapshot();
            let entries = registry.list_live_cosigning(self.get_parameters(), height);
            watchers.extend(entries.map(|entry| entry.address));
        } else {
            let nodes = network.nodes.iter().filter(|it| it.role == Role::CosigningWatcher);
            watchers.extend(nodes.map(|it| it.address));
            if watchers.is_empty() {
                let members = network.genesis.list_members(Role::CosigningWatcher);
                watchers.extend(members.map(|it| it.address));
            }
        }
        Ok(CustodyRequest { watchers })
    }

    /// Verifies `node`'s response to `request`.
    pub(crate) async fn verify_receipt_response(
        &self,
        node: &NodeClient,
        request: &CustodyRequest,
        response: ReceiptResponse,
    ) -> Result<Receipt, NodeError> {
        let (receipt, custody) = match response {
            ReceiptResponse::Plain(receipt) => (receipt, None),
            ReceiptResponse::WithCustody(ReceiptWithCustody { receipt, custody }) => {
                (receipt, Some(custody))
            }
        };
        let receipt = self.verify_receipt(node, receipt).await?;
        let inclusion = (receipt.operation.compute_id(), &receipt.proof);
        self.verify_custody(request, &receipt.certified_header.header, inclusion, custody)?;
        Ok(receipt)
    }

    /// The caller has verified `header`, and `inclusion` against it.
    pub(crate) fn verify_custody(
        &self,
        request: &CustodyRequest,
        header: &Header,
        inclusion: (OperationId, &InclusionProof),
        custody: Option<Custody>,
    ) -> Result<(), VerificationError> {
        let Some(custody) = custody else {
            return if self.requires_custody { Err(CustodyError::Absent.into()) } else { Ok(()) };
        };
        let (_, committee) = self.get_verifier().get_committee(header.height);
        let verify_signature = |signer: &Address, statement: &CustodyStatement, signature: &_| {
            let (cache, key) = (&self.custody_signatures.0, (*signer, *statement, *signature));
            if cache.lock().contains(&key) {
                return true;
            }
            let message = statement.build_message(self.get_network_id());
            let is_valid = signer.verify_signature(&message, signature);
            let mut cache = cache.lock();
            if cache.len() >= MAX_CACHED_SIGNATURES {
                cache.clear();
            }
            cache.extend(is_valid.then_some(key));
            is_valid
        };
        Ok(custody.verify(inclusion, request, &committee, verify_signature)?)
    }
}
