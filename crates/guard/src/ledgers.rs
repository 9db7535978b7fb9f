//! The node's two copies of the ledger, and the two routes by which an operation reaches them.
//!
//! The replica's copy is the newest while a quorum is up. Without one, only settlement advances.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tovana_broadcaster::{Class, Post};
use tovana_chain::Heights;
use tovana_ledger::schedule::{Mode, list_pending_checkpoints};
use tovana_ledger::{Queries, Rules};
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Operation, SideHeight, encode};
use tovana_state::Tree;

use crate::Guard;
use crate::settlement::SettledView;
use crate::side_chain::SideChain;

/// Operators get at least this long to order an operation, however fast base blocks are.
const MIN_SIDE_ROUTE_TIMEOUT: Duration = Duration::from_secs(2);

impl Guard {
    /// Whether settlement has imported more of the base chain than the replica.
    pub fn is_head_behind(&self) -> bool {
        self.side_chain.get_head().ledger.get_imported_height()
            < self.settlement.get_view().ledger.get_imported_height()
    }

    /// Returns the replica's copy and the settled one. The first is normally the newer, but a
    /// colluding quorum can feed the replica a fork.
    pub fn list_ledgers(&self) -> [Tree; 2] {
        [self.side_chain.get_head().ledger, self.settlement.get_view().ledger.clone()]
    }

    /// Returns the copy of the ledger that has imported more of the base chain.
    pub fn get_latest_ledger(&self) -> Tree {
        if self.is_head_behind() {
            self.settlement.get_view().ledger.clone()
        } else {
            self.side_chain.get_head().ledger
        }
    }

    /// Returns the settled ledger if it is the network's current state: settlement has read the
    /// whole base chain, and no quorum is extending the side chain.
    pub fn get_ledger_without_quorum(&self) -> Option<Tree> {
        let settled = self.settlement.get_view();
        let lag_blocks = self.base.get_finalized_height().count_blocks_since(settled.height);
        let is_current =
            self.base.is_synced() && lag_blocks <= self.genesis.parameters.select_timeout;
        let has_no_quorum = match settled.progress.mode {
            Mode::Normal => {
                !self.side_chain.is_synced()
                    && settled.progress.segment_count > 0
                    && list_pending_checkpoints(&settled.records).next().is_none()
            }
            Mode::Forced { .. } | Mode::Resuming { .. } => self.is_head_behind(),
        };
        (is_current && has_no_quorum).then(|| settled.ledger.clone())
    }

    /// Completes when the operators have had their time to order an operation.
    pub async fn wait_for_side_route_timeout(&self) {
        let height =
            self.base.get_tip_height().add_blocks(self.genesis.parameters.fronting_timeout);
        tokio::join!(self.base.wait_for_tip(height), tokio::time::sleep(MIN_SIDE_ROUTE_TIMEOUT));
    }

    /// Posts small operations on the base ledger. Returns the height of the last one, once final.
    pub async fn post_operations(&self, operations: &[Operation]) -> anyhow::Result<BaseHeight> {
        let post = |chunk: &[Operation]| {
            self.broadcaster.post(Post::from_tag(
                Class::Routine,
                &Tag::Operations(chunk.iter().map(encode).collect()),
            ))
        };
        let handles: Vec<_> =
            Rules::from_genesis(&self.genesis).split_into_posts(operations).map(post).collect();
        let mut height = BaseHeight(0);
        for mut handle in handles {
            height = height.max(handle.wait_for_finality().await?.position.height);
        }
        Ok(height)
    }
}

/// Wakes a service when the base chain or either copy of the ledger changes.
pub(crate) struct Changes {
    base: watch::Receiver<Heights>,
    side_chain: Arc<dyn SideChain>,
    head_height: SideHeight,
    settled: watch::Receiver<Arc<SettledView>>,
}

impl Changes {
    pub fn subscribe(guard: &Guard) -> Self {
        Self {
            base: guard.base.subscribe(),
            side_chain: guard.side_chain.clone(),
            head_height: guard.side_chain.get_head().header.height,
            settled: guard.settlement.watch_view(),
        }
    }

    pub async fn wait(&mut self) -> anyhow::Result<()> {
        tokio::select! {
            result = self.base.changed() => result?,
            () = self.side_chain.wait_for_change(self.head_height) => {}
            result = self.settled.changed() => result?,
        }
        self.base.mark_unchanged();
        self.head_height = self.side_chain.get_head().header.height;
        self.settled.mark_unchanged();
        Ok(())
    }
}
