//! Commits the blocks that become final.
//!
//! Receipts go out before the log is synced: a quorum has the block and its finalize vote in the
//! journal, so consensus would commit it again after a power loss. The journal lets go of a block
//! only when the log is durable beyond it.

use std::sync::Arc;

use commonware_consensus::Viewable;
use tokio::sync::broadcast::{self, error::RecvError};
use tovana_protocol::CertifiedHeader;

use super::Operator;
use super::blocks::{BlockId, BlockStore};
use super::convert::{Finalization, to_certificate, to_finalization};
use super::journal::Journal;
use super::leaders::Leaders;
use super::speculation::{Ancestry, Executed, Speculation};
use crate::StoreError;
use crate::execution::HeadState;
use crate::runtime;
use crate::store::{Commit, HeaderRecord};

/// The views below the head whose blocks are kept for peers that are slightly behind.
pub const RETAINED_VIEWS: u64 = 48;
/// Consensus is keeping up if it finalizes views that are at most this far behind the chain.
const MAX_DELIVERY_LAG: u64 = 2;

pub struct Delivery {
    pub operator: Arc<Operator>,
    pub leaders: Arc<Leaders>,
    pub speculation: Arc<Speculation>,
    pub blocks: Arc<BlockStore>,
    pub journal: Arc<Journal>,
}

impl Delivery {
    pub async fn commit_blocks(
        &self,
        mut finalizations: broadcast::Receiver<Finalization>,
    ) -> Result<(), StoreError> {
        loop {
            match finalizations.recv().await {
                Ok(finalization) => self.deliver_finalization(&finalization).await?,
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return Ok(()),
            }
        }
    }

    /// Runs beside [`Self::commit_blocks`], which must not wait for a block that a quorum withholds.
    pub async fn commit_checkpointed_blocks(&self) -> Result<(), StoreError> {
        let chain = &self.operator.chain;
        let mut certificates = chain.posted_certificates.subscribe();
        loop {
            let Ok(certified) = certificates.recv().await else { continue };
            let finalization = to_finalization(&certified, &chain.get_view().committee);
            if let Some(finalization) = finalization {
                self.deliver_finalization(&finalization).await?;
            }
        }
    }

    pub async fn release_journal(&self) -> ! {
        let mut headers = self.operator.chain.durable_header.subscribe();
        loop {
            let header = headers.borrow_and_update().clone();
            if let Some(header) = header.filter(|it| it.epoch == self.speculation.get_epoch()) {
                self.journal.release_below(header.view.saturating_sub(RETAINED_VIEWS));
            }
            headers.changed().await.ok();
        }
    }

    async fn deliver_finalization(&self, finalization: &Finalization) -> Result<(), StoreError> {
        let id = BlockId::new(finalization.view(), finalization.proposal.payload);
        while let Some(ancestry) = self.speculation.fetch_ancestry(id).await {
            let executions = runtime::select! {
                biased;
                executions = self.execute_blocks(&ancestry) => executions?,
                () = self.speculation.wait_for_head(id.view) => break,
            };
            if self.try_commit(&ancestry, &executions, finalization).await? {
                break;
            }
        }
        if let Some(block) = self.blocks.get_block(id) {
            self.leaders.record_final_block(&block);
        }
        let view = self.operator.chain.get_view();
        let head_view = self.speculation.get_head_id(&view).view;
        if head_view.checked_sub(id.view).is_some_and(|lag| lag <= MAX_DELIVERY_LAG) {
            self.operator.participation.record_delivery();
        }
        self.speculation.remove_below(head_view);
        self.blocks.remove_below(head_view.saturating_sub(RETAINED_VIEWS));
        Ok(())
    }

    async fn execute_blocks(&self, ancestry: &Ancestry) -> Result<Vec<Arc<Executed>>, StoreError> {
        match self.speculation.execute_blocks(ancestry).await? {
            Ok(executions) => Ok(executions),
            Err(violation) => {
                tracing::error!(%violation, "a quorum certified an invalid block");
                self.operator.chain.metrics.certified_violations.inc();
                self.speculation.execute_invalid_blocks(ancestry).await
            }
        }
    }

    /// Returns `false` if the HTTP follower moved the head meanwhile.
    async fn try_commit(
        &self,
        ancestry: &Ancestry,
        executions: &[Arc<Executed>],
        finalization: &Finalization,
    ) -> Result<bool, StoreError> {
        let chain = &self.operator.chain;
        let (Some(last), Some(certificate)) = (executions.last(), to_certificate(finalization))
        else {
            return Ok(true);
        };
        let is_true = last.state.check_header(&last.header).is_ok();
        let Some(parent_state) = last.parent_state.clone().filter(|_| is_true) else {
            // A quorum certified a false header. The follower handles that.
            self.operator.participation.report_stall();
            return Ok(true);
        };
        let certified = CertifiedHeader { header: last.header.clone(), certificate };
        let segments = executions.iter().flat_map(|each| &each.segments).cloned().collect();
        let commits = vec![Commit { record: HeaderRecord { certified, parent_state }, segments }];
        let head = HeadState { state: last.state.clone(), parent_tree: last.parent_tree.clone() };
        let is_committed = chain.commit(ancestry.head.header.height, None, commits, head).await?;
        tracing::debug!(view = last.header.view, is_committed, "committed a block");
        Ok(is_committed)
    }
}
