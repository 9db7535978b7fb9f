//! Answers the engine, which knows blocks only by their digest.
//!
//! A notarize vote says that this operator has the block, that its header names the right view,
//! leader and parent, that its imports are recent, and that its exclusions are justified. Execution
//! runs while those votes travel, and decides the finalize vote.

use std::sync::Arc;
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::types::Round;
use commonware_consensus::{CertifiableAutomaton, Handoff, Relay, Viewable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256;
use commonware_utils::channel::oneshot;
use futures::FutureExt;

use super::application::{Application, wait_for_timestamp};
use super::block::ConsensusContext;
use super::blocks::{BlockId, BlockStore};
use super::broadcast::Broadcaster;
use super::convert::to_consensus_digest;
use super::duplicates::DuplicateDetector;
use super::leaders::Leaders;
use crate::runtime;
use crate::tasks::FailureSignal;

/// A block further above the head executes only when its verdict or its commit needs that. Each early
/// execution keeps every state since the head at its start, so a lagging operator would keep all.
const MAX_EARLY_BLOCKS: u64 = 32;
/// A block becomes fresh when this operator commits its ancestors, or reaches the base ledger again.
const FRESHNESS_POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone)]
pub struct Automaton {
    pub application: Arc<Application>,
    pub leaders: Arc<Leaders>,
    pub blocks: Arc<BlockStore>,
    pub broadcaster: Broadcaster,
    pub duplicates: Arc<DuplicateDetector>,
    pub failure: FailureSignal,
    /// The engine relays the first block of a term twice: when it is built, and with the vote.
    pub last_relayed: Option<BlockId>,
}

/// Runs `compute` until the engine loses interest. `None` leaves the request unanswered, because
/// the engine would take a closed channel as final.
fn spawn_reply<T: Send + 'static>(
    compute: impl Future<Output = Option<T>> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    runtime::spawn(async move {
        runtime::select! {
            () = sender.closed() => {}
            Some(reply) = compute => drop(sender.send(reply)),
        }
    });
    receiver
}

impl Automaton {
    async fn build_proposal(self, context: ConsensusContext) -> Option<sha256::Digest> {
        let view = context.view().get();
        let block =
            self.failure.check(self.application.build_block(context, &self.leaders).await)??;
        let digest = to_consensus_digest(block.get_digest());
        tracing::debug!(view, timestamp_ms = block.header.timestamp_ms, "built a block");
        let id = BlockId { view, digest: block.get_digest() };
        self.duplicates.record_proposal(id);
        self.blocks.insert_block(view, Arc::new(block));
        runtime::spawn(async move { self.application.speculation.publish_ancestry(id).await });
        Some(digest)
    }

    /// An early vote cannot be taken back, so it needs a parent that is going to be certified.
    async fn prepare_handoff(self, context: ConsensusContext) -> Handoff<sha256::Digest> {
        let (view, parent) = (context.view(), BlockId::new(context.parent.0, context.parent.1));
        let Some(digest) = self.clone().build_proposal(context).await else { return Handoff::Wait };
        let is_valid =
            self.failure.check(self.application.speculation.is_valid_chain(parent).await);
        if is_valid == Some(true) && self.leaders.trusts_predecessor(view) {
            Handoff::Vote(digest)
        } else {
            Handoff::Stage(digest)
        }
    }

    async fn check_proposal(self, context: ConsensusContext, id: BlockId) -> Option<bool> {
        let block = self.blocks.receive_block(id).await;
        wait_for_timestamp(&block).await;
        while !self.application.is_fresh(&block) {
            runtime::sleep(FRESHNESS_POLL_INTERVAL).await;
        }
        if block.count_operations() > self.application.chain.tuning.max_block_operations {
            let (view, operation_count) = (id.view, block.count_operations());
            tracing::warn!(view, operation_count, "refusing a proposal above max_block_operations");
            self.application.chain.metrics.refused_blocks.inc();
            return Some(false);
        }
        let parent = self.blocks.get_block(BlockId::from_parent(&block.header));
        let is_valid = block.get_context() == context
            && self.leaders.verify_exclusions(&block, parent.as_deref()).await;
        tracing::debug!(view = id.view, is_valid, "received a block");
        let head_height = self.application.chain.get_view().header.height;
        if is_valid && block.header.height.0.saturating_sub(head_height.0) <= MAX_EARLY_BLOCKS {
            runtime::spawn(async move {
                let executed = self.application.speculation.execute_ancestry(id).await;
                if self.failure.check(executed).flatten().is_some() {
                    tracing::debug!(view = id.view, "executed a block");
                    self.application.speculation.publish_ancestry(id).await;
                }
            });
        }
        Some(is_valid)
    }
}

impl commonware_consensus::Automaton for Automaton {
    type Context = ConsensusContext;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: ConsensusContext) -> oneshot::Receiver<sha256::Digest> {
        spawn_reply(self.clone().build_proposal(context))
    }

    async fn verify(
        &mut self,
        context: ConsensusContext,
        digest: sha256::Digest,
    ) -> oneshot::Receiver<bool> {
        let id = BlockId::new(context.view(), digest);
        spawn_reply(self.clone().check_proposal(context, id))
    }
}

impl CertifiableAutomaton for Automaton {
    /// Builds and sends the first block of a term before its parent is certified.
    async fn prepare(
        &mut self,
        context: ConsensusContext,
    ) -> oneshot::Receiver<Handoff<sha256::Digest>> {
        spawn_reply(self.clone().prepare_handoff(context).map(Some))
    }

    /// The honest operators among those that notarized the block have checked its context.
    async fn certify(&mut self, round: Round, digest: sha256::Digest) -> oneshot::Receiver<bool> {
        let (this, id) = (self.clone(), BlockId::new(round.view(), digest));
        spawn_reply(async move { this.failure.check(this.application.judge_block(id).await)? })
    }
}

impl Relay for Automaton {
    type Digest = sha256::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, digest: sha256::Digest, plan: Plan<PublicKey>) -> Feedback {
        let (Plan::Prepare { round } | Plan::Propose { round }) = plan else { return Feedback::Ok };
        let id = BlockId::new(round.view(), digest);
        if self.last_relayed.replace(id) != Some(id)
            && let Some(block) = self.blocks.get_block(id)
        {
            self.broadcaster.send_block(id.view, block);
        }
        Feedback::Ok
    }
}
