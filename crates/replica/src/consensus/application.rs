//! What this operator proposes, and what it votes for.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::{Epochable, Viewable};
use parking_lot::Mutex;
use tovana_chain::FinalBlock;
use tovana_ledger::{Queries, schedule};
use tovana_protocol::{BaseHeight, Digest, Header, Segment};

use super::block::{ConsensusContext, MAX_BLOCK_BYTES};
use super::blocks::BlockId;
use super::convert::to_address;
use super::leaders::Leaders;
use super::speculation::{Executed, Speculation, has_operations};
use super::{Block, Interceptor};
use crate::chain::Chain;
use crate::execution::ChainState;
use crate::mempool::{Candidates, select_operations};
use crate::runtime::{self, Instant};
use crate::segment::{CheckedSegment, HashedSegment};
use crate::sync::MAX_RESPONSE_BYTES;
use crate::{StoreError, get_unix_time_ms};

const MAX_BLOCK_IMPORTS: u32 = 64;
/// About 100 ms of work. A block that took longer than the timeouts would never be final.
const MAX_IMPORT_WEIGHT: usize = 2_048;
/// Leaves room for the header, the imports and the exclusions.
const MAX_OPERATION_BYTES_PER_BLOCK: usize = MAX_BLOCK_BYTES - 4_096;
/// Blocks that become final together are one commit, which must fit in one response to a follower.
const MAX_UNFINALIZED_BYTES: u64 = MAX_RESPONSE_BYTES as u64 / 2;
/// A block from further in the future waits for its vote.
const MAX_CLOCK_SKEW_MS: u64 = 1_000;
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

type Body = (ChainState, Vec<Arc<CheckedSegment>>);

pub struct Application {
    pub chain: Arc<Chain>,
    pub speculation: Arc<Speculation>,
    pub interceptor: Arc<dyn Interceptor>,
    /// What this leader's last block had no room for, and the log root after that block.
    pub leftover: Mutex<Option<(Digest, Candidates)>>,
}

impl Application {
    pub async fn build_block(
        &self,
        context: ConsensusContext,
        leaders: &Leaders,
    ) -> Result<Option<Block>, StoreError> {
        let (start, parent_id) = (Instant::now(), BlockId::new(context.parent.0, context.parent.1));
        let Some(Ok(parent)) = self.speculation.execute_ancestry(parent_id).await? else {
            return Ok(None);
        };
        let parent_block = match parent_id.view {
            0 => None,
            _ => self.speculation.blocks.fetch_briefly(parent_id).await,
        };
        let interval = leaders.get_block_interval(context.view());
        let (timestamp_ms, (state, segments)) =
            self.wait_for_body(&parent, start, interval).await?;
        let parent_state = parent.get_commitment().await;
        let Some(exclusions) = leaders.propose_exclusions(context.view(), parent_block.as_deref())
        else {
            return Ok(None);
        };
        let header = state.describe(Header {
            height: self.speculation.get_child_height(&parent.header),
            parent: parent.digest,
            epoch: context.epoch().get(),
            view: context.view().get(),
            parent_view: context.parent.0.get(),
            leader: to_address(&context.leader),
            timestamp_ms: timestamp_ms.max(parent.header.timestamp_ms),
            parent_state_root: parent_state.compute_root(),
            ..parent.header.clone()
        });
        let hashed = segments.iter().map(|checked| Arc::clone(&checked.hashed)).collect();
        let epoch_height = self.speculation.get_epoch_height(header.height);
        let Some(block) = Block::new(header, epoch_height, hashed, exclusions) else {
            return Ok(None);
        };
        let executed = parent.build_child(block.header.clone(), state, segments).await;
        self.speculation.insert(&block, executed);
        Ok(self.interceptor.edit_proposal(block, &parent.state.log.accumulator).await)
    }

    /// Paces blocks: operations wait for `interval`, imports alone for twice that, and
    /// an empty block for `idle_interval_ms`. Returns the block's timestamp too.
    async fn wait_for_body(
        &self,
        parent: &Executed,
        start: Instant,
        interval: Duration,
    ) -> Result<(u64, Body), StoreError> {
        let tuning = &self.chain.tuning;
        let parent_age_ms = get_unix_time_ms().saturating_sub(parent.header.timestamp_ms);
        let get_deadline = |interval_ms: u64| {
            let deadline =
                Instant::now() + Duration::from_millis(interval_ms.saturating_sub(parent_age_ms));
            deadline.min(start + Duration::from_millis(tuning.idle_interval_ms))
        };
        let interval_ms = tuning.block_interval_ms.max(interval.as_millis() as u64);
        let operation_deadline = get_deadline(interval_ms);
        let import_deadline = get_deadline(2 * interval_ms);
        let idle_deadline = get_deadline(tuning.idle_interval_ms);
        runtime::sleep_until(operation_deadline).await;

        let mut insertions = self.chain.mempool.watch_insertions();
        let mut base_heights = self.chain.executor.base.subscribe();
        loop {
            // The next interval runs from the start of this block, so a busy leader never idles.
            let timestamp_ms = get_unix_time_ms();
            let (state, segments) = self.build_body(parent).await?;
            let has_operations = state.log.operation_count > parent.state.log.operation_count;
            let deadline = if segments.is_empty() { idle_deadline } else { import_deadline };
            let has_backlog =
                !segments.is_empty() && self.count_lag(state.tree.get_imported_height()) > 1;
            if has_operations || has_backlog {
                return Ok((timestamp_ms, (state, segments)));
            }
            runtime::select! {
                biased;
                () = runtime::sleep_until(deadline) => return Ok((get_unix_time_ms(), (state, segments))),
                Ok(()) = insertions.changed() => {}
                Ok(()) = base_heights.changed(), if segments.is_empty() => {}
            }
        }
    }

    async fn build_body(&self, parent: &Executed) -> Result<Body, StoreError> {
        if self.speculation.ends_epoch(&parent.header) {
            return Ok((parent.state.clone(), Vec::new()));
        }
        let mut segments = self.list_imports(&parent.state)?;
        let mut state = self.chain.executor.execute(parent.state.clone(), &segments).await?.state;
        let is_open = parent.check_receipts_allowed(&state).is_ok()
            && self.count_unfinalized_bytes(&parent.header) <= MAX_UNFINALIZED_BYTES / 2
            && self.chain.estimate_base_lag(state.tree.get_imported_height())
                <= self.chain.get_max_base_lag() / 2;
        let has_operations =
            self.chain.mempool.count_operations() > 0 || self.chain.carryover.has_operations();
        let carried = (is_open && has_operations).then(|| self.chain.carryover.list_candidates());
        let Some(mut carried) = carried.flatten() else { return Ok((state, segments)) };
        let (chain, interceptor) = (Arc::clone(&self.chain), Arc::clone(&self.interceptor));
        let (leftover, views) =
            (self.take_leftover(parent), self.speculation.list_ancestor_views(&parent.header));
        let select = move || {
            let mut select_from = |candidates: &mut Candidates| {
                let admits = |operation: &_| interceptor.admits(operation);
                let max_bytes = MAX_OPERATION_BYTES_PER_BLOCK;
                select_operations(&chain, &mut state, candidates, max_bytes, admits)
            };
            // A new operation could take the nonce or the funds of one that has a receipt.
            let mut selected = Vec::new();
            if !carried.is_empty() {
                selected = select_from(&mut carried)?;
                if selected.is_empty()
                    && let Some(mut skips) = chain.carryover.list_with_skips()
                {
                    selected = select_from(&mut skips)?;
                }
            }
            if !selected.is_empty() {
                segments.extend(selected);
                return Ok(((state, segments), carried));
            }
            let mut candidates = leftover.unwrap_or_else(|| chain.mempool.list_candidates(&views));
            segments.extend(select_from(&mut candidates)?);
            Ok::<_, StoreError>(((state, segments), candidates))
        };
        let (body, candidates) = self.chain.executor.run(select).await?;
        if candidates.has_settled(self.chain.tuning.max_block_operations) {
            *self.leftover.lock() = Some((body.0.log.accumulator.compute_root(), candidates));
        }
        Ok(body)
    }

    /// Ranking a backlog takes a third of a leader's time, so one ranking serves several blocks.
    fn take_leftover(&self, parent: &Executed) -> Option<Candidates> {
        let (log_root, candidates) = self.leftover.lock().take()?;
        (log_root == parent.header.log_root).then_some(candidates)
    }

    fn list_imports(&self, state: &ChainState) -> Result<Vec<Arc<CheckedSegment>>, StoreError> {
        // The import that ends forced progress reads its ancestors from the log.
        let is_forced = schedule::get_progress(&state.tree).mode != schedule::Mode::Normal;
        if is_forced && state.log.get_segment_count() > self.chain.get_view().header.segment_count {
            return Ok(Vec::new());
        }
        let imported = state.tree.get_imported_height();
        let (mut imports, mut weight) = (Vec::new(), 0);
        for offset in 1..=self.count_lag(imported).min(MAX_BLOCK_IMPORTS) {
            let height = imported.add_blocks(offset);
            weight += self
                .chain
                .executor
                .base
                .get_finalized_block(height)?
                .map_or(0, |block| weigh_import(&block));
            if weight > MAX_IMPORT_WEIGHT && !imports.is_empty() {
                break;
            }
            let hashed = HashedSegment::new(Segment::Import(height));
            imports.push(Arc::new(CheckedSegment { hashed, operations: Vec::new() }));
        }
        Ok(imports)
    }

    fn count_unfinalized_bytes(&self, header: &Header) -> u64 {
        header.byte_count.saturating_sub(self.chain.get_view().log.byte_count)
    }

    fn count_lag(&self, imported: BaseHeight) -> u32 {
        self.chain.executor.base.get_finalized_height().count_blocks_since(imported)
    }

    /// Whether `block` may get a notarize vote. The answer changes with time, so it must not decide
    /// certification: operators that have certified a block can no longer vote to skip it, and the
    /// chain would halt for good if the others refused it after a long outage.
    pub fn is_fresh(&self, block: &Block) -> bool {
        !has_operations(block)
            || (self.chain.estimate_base_lag(block.header.base_height)
                <= self.chain.get_max_base_lag()
                && self.count_unfinalized_bytes(&block.header) <= MAX_UNFINALIZED_BYTES)
    }

    /// Returns `None` to abstain, because a verdict is permanent and must be the same everywhere.
    pub async fn judge_block(&self, id: BlockId) -> Result<Option<bool>, StoreError> {
        let block = self.speculation.blocks.fetch_block(id).await;
        let Some(verdict) = self.speculation.execute_ancestry(id).await? else {
            return Ok(None);
        };
        if let Err(violation) = &verdict {
            let Header { leader, view, .. } = block.header;
            tracing::warn!(%leader, view, %violation, "refusing a proposal");
            self.chain.metrics.refused_blocks.inc();
        } else {
            self.speculation.publish_ancestry(id).await;
            wait_for_timestamp(&block).await;
        }
        Ok(Some(self.interceptor.edit_verdict(&block, verdict.is_ok()).await))
    }
}

/// Both votes wait for this. If a block from the future were notarized, an operator with a fast clock
/// would vote to finalize it, and could then not vote to skip it, even after its clock is corrected.
pub async fn wait_for_timestamp(block: &Block) {
    // One long sleep would outlast a correction of this node's own clock.
    while block.header.timestamp_ms > get_unix_time_ms() + MAX_CLOCK_SKEW_MS {
        runtime::sleep(CLOCK_POLL_INTERVAL).await;
    }
}

/// Estimates the work of an import, in units of one untagged transaction.
fn weigh_import(block: &FinalBlock) -> usize {
    let transactions = &block.block.txdata;
    let scripts =
        transactions.iter().flat_map(|each| &each.output).map(|output| &output.script_pubkey);
    let tags = scripts.filter(|script| script.is_op_return());
    transactions.len() + tags.map(|tag| 16 + tag.len() / 128).sum::<usize>()
}
