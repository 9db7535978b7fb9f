//! Waits for the custody of a receipt, and proves it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tovana_api::{Custody, CustodyRequest, ReceiptResponse, ReceiptWithCustody, SignedLog};
use tovana_protocol::{Address, Committee, Digest, Header, Receipt};

use super::SignedStatement;
use super::collector::{DEMAND_LIFETIME, Statements, WATCHER_TIMEOUT, has_signed};
use crate::chain::Chain;
use crate::runtime::Instant;
use crate::{Replica, StoreError, SubmitError, run_unless_small, runtime};

/// The client then tries another node, which may reach more signers.
const CUSTODY_TIMEOUT: Duration = Duration::from_secs(5);
/// The Merkle nodes of this many last segments are in memory.
const MAX_INLINE_SEGMENTS: u64 = 64;

type Signatures = Vec<(Address, SignedStatement)>;

impl Replica {
    /// Returns once the block of `receipt` has custody, or has settled.
    pub async fn wait_for_custody(&self, receipt: &Receipt) -> Result<(), SubmitError> {
        let (header, proof) = (&receipt.certified_header.header, &receipt.proof.segment_proof);
        self.collect_custody(header, proof.leaf_index, None).await.map(drop)
    }

    pub(crate) async fn release_receipt(
        &self,
        receipt: Receipt,
        request: Option<&CustodyRequest>,
    ) -> Result<ReceiptResponse, SubmitError> {
        let (header, proof) = (&receipt.certified_header.header, &receipt.proof.segment_proof);
        Ok(match self.collect_custody(header, proof.leaf_index, request).await? {
            Some(custody) => ReceiptResponse::WithCustody(ReceiptWithCustody { receipt, custody }),
            None => ReceiptResponse::Plain(receipt),
        })
    }

    /// Subscribes to the operators if a new operation is likely to need them. Their streams then
    /// open while it waits for its block.
    pub(crate) fn prepare_custody(&self, request: Option<&CustodyRequest>) {
        let (collector, view) = (&self.chain.custody_collector, self.get_view());
        let needs_operators = |CustodyRequest { watchers }: &CustodyRequest| {
            watchers.is_empty() || !watchers.is_subset(view.get_live_watchers())
        };
        if collector.are_watchers_late() || request.is_some_and(needs_operators) {
            collector.request_statements(view.committee.get_operators());
        }
    }

    /// Waits for the custody of segment `segment_index` of the log of `header`. Returns its proof if
    /// there is a `request`.
    pub(crate) async fn collect_custody(
        &self,
        header: &Header,
        segment_index: u64,
        request: Option<&CustodyRequest>,
    ) -> Result<Option<Custody>, SubmitError> {
        let (chain, segment_count) = (&self.chain, segment_index + 1);
        let mut signatures = Signatures::new();
        if request.is_some() || chain.log.get_settled_count()? < segment_count {
            match self.select_watchers(request) {
                Some(required) => {
                    let committee = chain.get_committee(header.epoch);
                    let committee = committee.ok_or(StoreError::HeadersMissing)?;
                    signatures =
                        self.wait_for_signatures(&required, &committee, segment_count).await?;
                    tracing::debug!(segment_count, signer_count = signatures.len(), "has custody");
                }
                None => runtime::timeout(CUSTODY_TIMEOUT, chain.take_custody(segment_count))
                    .await
                    .map_err(|_| SubmitError::NotSynced)?,
            }
        }
        // After a rollback during the wait, the signatures would be those of another log.
        if !chain.follows_prefix(header.segment_count, header.log_root).await? {
            return Err(StoreError::Revocable { first_index: segment_index }.into());
        }
        if request.is_none() {
            return Ok(None);
        }
        let prover = Arc::clone(chain);
        let prove = move || prover.prove_custody(signatures, segment_index);
        Ok(Some(run_unless_small(chain.is_near_head(segment_index), prove).await?))
    }

    /// Returns the watchers that must sign, or `None` if this node's own copy is enough.
    ///
    /// While no quorum is up, the head's roster may be out of date, and no operators can stand in
    /// for a silent watcher. Exits read receipts from watchers, and must not depend on it.
    fn select_watchers(&self, request: Option<&CustodyRequest>) -> Option<CustodyRequest> {
        let view = self.get_view();
        let has_quorum = self.chain.is_recent(&view);
        match request {
            Some(request) if !has_quorum || request.watchers.is_empty() => Some(request.clone()),
            None if !has_quorum && !self.peers.is_operator() => None,
            _ => {
                let mut watchers = view.get_live_watchers().clone();
                watchers.extend(request.into_iter().flat_map(|request| &request.watchers));
                Some(CustodyRequest { watchers })
            }
        }
    }

    async fn wait_for_signatures(
        &self,
        required: &CustodyRequest,
        committee: &Committee,
        segment_count: u64,
    ) -> Result<Signatures, SubmitError> {
        let (collector, metrics) = (&self.chain.custody_collector, &self.chain.metrics);
        let select_signatures = |statements: &Statements| {
            let has_signed = |signer: &_| has_signed(statements, signer, segment_count);
            let signers = required.select_signers(committee, has_signed);
            signers.map(|it| Vec::from_iter(it.into_iter().map(|it| (it, statements[&it]))))
        };
        // Only known nodes are followed, so a request cannot fill the collector with addresses.
        let is_known = |watcher: &&Address| self.peers.is_known(watcher);
        collector.request_statements(required.watchers.iter().filter(is_known));
        let mut statements = collector.statements.subscribe();
        let mut wait_for_signers = async |timeout| {
            let signers = statements.wait_for(|statements| select_signatures(statements).is_ok());
            drop(runtime::timeout(timeout, signers).await);
            select_signatures(&statements.borrow())
        };
        let expects_watchers = !required.watchers.is_empty() && !collector.are_watchers_late();
        let watcher_timeout = if expects_watchers { WATCHER_TIMEOUT } else { Duration::ZERO };
        if let Ok(signatures) = wait_for_signers(watcher_timeout).await {
            return Ok(signatures);
        }
        metrics.custody_fallbacks.inc();
        let deadline = Instant::now() + CUSTODY_TIMEOUT;
        loop {
            collector.request_statements(required.watchers.iter().filter(is_known));
            collector.request_statements(committee.get_operators());
            match wait_for_signers(DEMAND_LIFETIME / 2).await {
                Ok(signatures) => return Ok(signatures),
                Err(error) if Instant::now() >= deadline => {
                    metrics.custody_timeouts.inc();
                    return Err(SubmitError::NoCustody(error));
                }
                Err(_) => {}
            }
        }
    }
}

impl Chain {
    /// Returns once this node alone would settle the first `segment_count` segments. A watcher's seal
    /// waits only for what it has signed, so it signs even if the signature goes to nobody.
    async fn take_custody(&self, segment_count: u64) {
        let must_sign = self.is_sealing_watcher(&self.get_view());
        match must_sign {
            true => self.wait_for_own_statement(segment_count).await,
            false => self.sync_segments(segment_count).await,
        }
    }

    /// Whether the first `segment_count` segments of the followed log have the root `log_root`.
    pub(super) async fn follows_prefix(
        self: &Arc<Self>,
        segment_count: u64,
        log_root: Digest,
    ) -> Result<bool, StoreError> {
        let Header { segment_count: head_count, log_root: head_root, .. } = self.get_view().header;
        if head_count == segment_count {
            return Ok(head_root == log_root);
        }
        let log = Arc::clone(&self.log);
        let check = move || log.has_prefix(segment_count, log_root);
        run_unless_small(self.is_near_head(segment_count), check).await
    }

    fn is_near_head(&self, segment_index: u64) -> bool {
        self.log.get_extent().segment_count.saturating_sub(segment_index) <= MAX_INLINE_SEGMENTS
    }

    fn prove_custody(
        &self,
        signatures: Signatures,
        segment_index: u64,
    ) -> Result<Custody, StoreError> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (signer, SignedStatement { statement, signature }) in signatures {
            groups.entry(statement.segment_count).or_default().push((signer, signature));
        }
        let prove_log = |(segment_count, signatures)| {
            let segment_proof = self.log.prove_segment(segment_index, segment_count)?;
            Ok(SignedLog { segment_proof, signatures })
        };
        Ok(Custody { logs: groups.into_iter().map(prove_log).collect::<Result<_, StoreError>>()? })
    }
}
