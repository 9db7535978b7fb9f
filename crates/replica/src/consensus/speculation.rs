//! Executes blocks before they are final, each one once.
//!
//! Proposals are pipelined, so a block's parent is often unfinalized or still executing. Each
//! block gets its own copy of the state, and finalization only has to pick one.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::OnceCell;
use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, Suspension};
use tovana_protocol::{Digest, Header, Segment, SideHeight, StateCommitment};
use tovana_state::Tree;

use super::Block;
use super::blocks::{BlockId, BlockStore};
use crate::chain::Chain;
use crate::execution::{ChainState, Violation};
use crate::runtime;
use crate::segment::{CheckedSegment, MIN_SEGMENTS_PER_JOB};
use crate::{StoreError, View, run_blocking, run_unless_small};

/// An invalid block has no state, and its descendants are not executed.
pub type Verdict<T> = Result<T, Violation>;

/// A block, and the state after it.
pub struct Executed {
    pub header: Header,
    pub digest: Digest,
    pub state: ChainState,
    pub segments: Vec<Arc<CheckedSegment>>,
    /// `None` for the finalized head.
    pub parent_state: Option<StateCommitment>,
    pub parent_tree: Option<Tree>,
    commitment: OnceCell<StateCommitment>,
}

#[derive(Default)]
struct Slot {
    checked: OnceCell<Option<Vec<Arc<CheckedSegment>>>>,
    executed: OnceCell<Verdict<Arc<Executed>>>,
    published: OnceCell<()>,
}

/// The blocks that lead from the finalized head to some block, oldest first.
pub struct Ancestry {
    pub head: Arc<View>,
    pub blocks: Vec<Arc<Block>>,
}

/// The unfinalized blocks of one epoch.
pub struct Speculation {
    chain: Arc<Chain>,
    anchor: Block,
    pub blocks: Arc<BlockStore>,
    slots: Mutex<BTreeMap<BlockId, Arc<Slot>>>,
}

impl Executed {
    fn new(header: Header, state: ChainState) -> Self {
        Self {
            digest: header.compute_digest(),
            header,
            state,
            segments: Vec::new(),
            parent_state: None,
            parent_tree: None,
            commitment: OnceCell::new(),
        }
    }

    pub async fn build_child(
        &self,
        header: Header,
        state: ChainState,
        segments: Vec<Arc<CheckedSegment>>,
    ) -> Self {
        let parent_state = Some(self.get_commitment().await.clone());
        let parent_tree = Some(self.state.tree.clone());
        Self { segments, parent_state, parent_tree, ..Self::new(header, state) }
    }

    /// Whether a child that leads to `child_state` may hold operations. Its own imports may be
    /// what begins or ends a suspension, so both states must allow it.
    pub fn check_receipts_allowed(&self, child_state: &ChainState) -> Result<(), Suspension> {
        [&self.state.tree, &child_state.tree].into_iter().try_for_each(|tree| {
            schedule::check_receipts_allowed(tree, &tree.get_config().parameters, &self.header)
        })
    }

    pub async fn get_commitment(&self) -> &StateCommitment {
        let compute = || {
            let state = self.state.clone();
            run_unless_small(state.tree.is_hashed(), move || state.compute_commitment())
        };
        self.commitment.get_or_init(compute).await
    }
}

impl Speculation {
    pub fn new(chain: Arc<Chain>, anchor: Block, blocks: Arc<BlockStore>) -> Self {
        Self { chain, anchor, blocks, slots: Mutex::default() }
    }

    pub fn get_epoch(&self) -> u64 {
        self.anchor.header.epoch
    }

    /// Whether `header` names another committee. Its descendants in this epoch are then empty,
    /// and repeat its height: they exist only to finalize it.
    pub fn ends_epoch(&self, header: &Header) -> bool {
        header.next_committee != self.anchor.header.next_committee
    }

    pub fn get_child_height(&self, parent: &Header) -> SideHeight {
        if self.ends_epoch(parent) { parent.height } else { parent.height.next() }
    }

    pub fn get_epoch_height(&self, height: SideHeight) -> u64 {
        height.0.saturating_sub(self.anchor.header.height.0)
    }

    pub fn get_head_id(&self, view: &View) -> BlockId {
        let header = self.get_head_header(view);
        BlockId { view: header.view, digest: header.compute_digest() }
    }

    fn get_head_header<'a>(&'a self, view: &'a View) -> &'a Header {
        let head = view.get_head_in_epoch().filter(|_| view.epoch == self.get_epoch());
        head.map_or(&self.anchor.header, |head| &head.header)
    }

    /// Returns the finalized head as the parent of the next block.
    fn get_head(&self, view: &View) -> Arc<Executed> {
        Arc::new(Executed::new(self.get_head_header(view).clone(), view.get_chain_state()))
    }

    /// Returns `None` if block `id` is neither the finalized head nor its descendant, because it
    /// is already final or never will be. The context of the block must have been checked.
    pub async fn fetch_ancestry(&self, id: BlockId) -> Option<Ancestry> {
        loop {
            let head = Some(self.chain.get_view()).filter(|view| view.epoch == self.get_epoch())?;
            let (head_id, mut next, mut blocks) = (self.get_head_id(&head), id, Vec::new());
            while next.view > head_id.view
                && let Some(block) = self.blocks.get_block(next)
            {
                next = Some(BlockId::from_parent(&block.header))
                    .filter(|parent| parent.view < next.view)?;
                blocks.push(block);
            }
            if next.view <= head_id.view {
                blocks.reverse();
                return (next == head_id).then_some(Ancestry { head, blocks });
            }
            runtime::select! {
                _ = self.blocks.fetch_block(next) => {}
                () = self.wait_for_head(next.view) => {}
            }
        }
    }

    /// Executes block `id`, after its ancestors. Returns `None` as [`Self::fetch_ancestry`] does.
    ///
    /// It ends once the head reaches the block's view, because an import of a base block that does
    /// not exist would otherwise keep its task and its state.
    pub async fn execute_ancestry(
        &self,
        id: BlockId,
    ) -> Result<Option<Verdict<Arc<Executed>>>, StoreError> {
        // A lagging leader would otherwise fetch every block since its head, in each of its terms.
        self.blocks.wait_for_backlog().await;
        while let Some(ancestry) = self.fetch_ancestry(id).await {
            if ancestry.blocks.is_empty() {
                return Ok(Some(Ok(self.get_head(&ancestry.head))));
            }
            runtime::select! {
                biased;
                executions = self.execute_blocks(&ancestry) => {
                    return Ok(executions?.map(|mut executions| executions.pop()).transpose());
                }
                () = self.wait_for_head(id.view) => {}
            }
        }
        Ok(None)
    }

    /// Returns once the finalized head is at `view` or later, or the epoch has ended.
    pub async fn wait_for_head(&self, view: u64) {
        let is_reached =
            |head: &View| head.epoch != self.get_epoch() || self.get_head_header(head).view >= view;
        self.chain.wait_for_view(is_reached).await;
    }

    /// Whether block `id` and its unfinalized ancestors are all valid.
    pub async fn is_valid_chain(&self, id: BlockId) -> Result<bool, StoreError> {
        let Some(ancestry) = self.fetch_ancestry(id).await else { return Ok(false) };
        Ok(self.execute_blocks(&ancestry).await?.is_ok())
    }

    pub async fn execute_blocks(
        &self,
        ancestry: &Ancestry,
    ) -> Result<Verdict<Vec<Arc<Executed>>>, StoreError> {
        let slots: Vec<_> =
            ancestry.blocks.iter().map(|block| (block, self.get_slot(block))).collect();
        // The newest block's signatures are verified while its ancestors execute.
        let check_newest = async {
            if let Some((block, slot)) =
                slots.last().filter(|(_, slot)| !slot.executed.initialized())
            {
                self.check_signatures(block, slot).await;
            }
        };
        let execute_all = async {
            let mut executions: Vec<Arc<Executed>> = Vec::new();
            for (block, slot) in &slots {
                let verdict = match (slot.executed.get(), executions.last()) {
                    (Some(verdict), _) => verdict.clone(),
                    (None, Some(parent)) => self.execute_slot(parent, block, slot).await?,
                    (None, None) => {
                        self.execute_slot(&self.get_head(&ancestry.head), block, slot).await?
                    }
                };
                match verdict {
                    Ok(executed) => executions.push(executed),
                    Err(violation) => return Ok(Err(violation)),
                }
            }
            Ok(Ok(executions))
        };
        tokio::join!(check_newest, execute_all).1
    }

    /// Executes as settlement would, for invalid blocks that a quorum has finalized.
    pub async fn execute_invalid_blocks(
        &self,
        ancestry: &Ancestry,
    ) -> Result<Vec<Arc<Executed>>, StoreError> {
        let (mut parent, mut executions) = (self.get_head(&ancestry.head), Vec::new());
        for block in &ancestry.blocks {
            let (network_id, hashed) = (self.chain.network_id, block.segments.clone());
            let check = move || CheckedSegment::check_all(&network_id, &hashed, |_| Vec::new());
            let segments = run_blocking(check).await;
            let state = self.chain.executor.execute(parent.state.clone(), &segments).await?.state;
            parent = Arc::new(parent.build_child(block.header.clone(), state, segments).await);
            executions.push(Arc::clone(&parent));
        }
        Ok(executions)
    }

    /// Records the result of this leader's own proposal.
    pub fn insert(&self, block: &Block, executed: Executed) {
        executed.segments.par_iter().with_min_len(MIN_SEGMENTS_PER_JOB).for_each(|segment| {
            self.chain.mempool.mark_proposed(block.header.view, segment);
        });
        self.get_slot(block).executed.set(Ok(share(executed))).ok();
    }

    /// Streams this operator's shards of block `id` and its unfinalized ancestors, each once.
    pub async fn publish_ancestry(&self, id: BlockId) -> Option<()> {
        let Ancestry { head, blocks } = self.fetch_ancestry(id).await?;
        for block in &blocks {
            let (slot, feed) = (self.get_slot(block), &self.chain.proposal_feed);
            let parent_state = slot.executed.get()?.as_ref().ok()?.parent_state.clone()?;
            let publish = || feed.publish_block(block, parent_state, head.committee.clone());
            slot.published.get_or_init(publish).await;
        }
        Some(())
    }

    /// Lists the views of `block` and of its executed ancestors, back to the finalized head.
    pub fn list_ancestor_views(&self, block: &Header) -> Vec<u64> {
        let slots = self.slots.lock();
        let get_parent = |child: &&Header| {
            Some(&slots.get(&BlockId::from_parent(child))?.executed.get()?.as_ref().ok()?.header)
        };
        std::iter::successors(Some(block), get_parent).map(|header| header.view).collect()
    }

    pub fn remove_below(&self, view: u64) {
        self.slots.lock().retain(|id, _| id.view >= view);
    }

    fn get_slot(&self, block: &Block) -> Arc<Slot> {
        let id = BlockId { view: block.header.view, digest: block.get_digest() };
        Arc::clone(self.slots.lock().entry(id).or_default())
    }

    async fn check_signatures<'a>(
        &self,
        block: &Block,
        slot: &'a Slot,
    ) -> Option<&'a [Arc<CheckedSegment>]> {
        let check = || {
            let (chain, segments) = (Arc::clone(&self.chain), block.segments.clone());
            let view = block.header.view;
            run_blocking(move || {
                CheckedSegment::check_proposal(&chain.network_id, &segments, |segment| {
                    chain.mempool.mark_proposed(view, segment)
                })
            })
        };
        slot.checked.get_or_init(check).await.as_deref()
    }

    async fn execute_slot(
        &self,
        parent: &Executed,
        block: &Block,
        slot: &Slot,
    ) -> Result<Verdict<Arc<Executed>>, StoreError> {
        let execute = || async {
            let Some(segments) = self.check_signatures(block, slot).await else {
                return Ok(Err(Violation::Forgery));
            };
            let execution = self.chain.executor.execute_proposal(parent.state.clone(), segments);
            let (execution, parent_state) = tokio::join!(execution, parent.get_commitment());
            let check =
                |state| self.check_block(parent, parent_state, block, &state).and(Ok(state));
            Ok(match execution?.and_then(check) {
                Ok(state) => {
                    let header = block.header.clone();
                    Ok(share(parent.build_child(header, state, segments.to_vec()).await))
                }
                Err(violation) => Err(violation),
            })
        };
        slot.executed.get_or_try_init(execute).await.cloned()
    }

    /// The automaton has checked the round, the leader and the link to `parent`.
    fn check_block(
        &self,
        parent: &Executed,
        parent_state: &StateCommitment,
        block: &Block,
        state: &ChainState,
    ) -> Result<(), Violation> {
        let header = &block.header;
        if self.ends_epoch(&parent.header) && !block.segments.is_empty() {
            return Err(Violation::EpochEnded);
        }
        Violation::check_field("height", header.height, self.get_child_height(&parent.header))?;
        let monotonic_ms = header.timestamp_ms.max(parent.header.timestamp_ms);
        Violation::check_field("timestamp_ms", header.timestamp_ms, monotonic_ms)?;
        let state_root = parent_state.compute_root();
        Violation::check_field("parent_state_root", header.parent_state_root, state_root)?;
        state.check_header(header)?;
        if has_operations(block) {
            parent
                .check_receipts_allowed(state)
                .map_err(|suspension| Violation::ReceiptsSuspended(suspension.to_string()))?;
        }
        Ok(())
    }
}

pub fn has_operations(block: &Block) -> bool {
    block.segments.iter().any(|hashed| matches!(hashed.segment, Segment::Operations(_)))
}

/// Starts to hash the state, so that its root is ready when the next block arrives.
fn share(executed: Executed) -> Arc<Executed> {
    let executed = Arc::new(executed);
    let background = Arc::clone(&executed);
    runtime::spawn(async move {
        background.get_commitment().await;
    });
    executed
}
