//! Demands for a checkpoint's data, and the posts that answer them.

use tovana_chain::ToProtocol;
use tovana_protocol::base::{DemandGrant, PostedSegments, WatcherDemand};
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Address, BaseHeight, Digest, Era, Segment, Signature};

use super::{ChainTransaction, Checkpoint, Schedule};

const MAX_POST_BYTES: u64 = 390_000;
const MAX_POST_SEGMENTS: usize = 1_024;
const MAX_POST_OPERATIONS: usize = 8_192;
pub(in crate::check) const SEGMENT_WEIGHT_BYTES: u64 = MAX_POST_BYTES / MAX_POST_SEGMENTS as u64;
/// These two limits apply from era 2 on.
const MAX_DEMANDED_CHECKPOINTS: usize = 256;
const MAX_PRICED_POSTS: u64 = 100;

impl Checkpoint {
    fn demand_data(&mut self, era: Era, height: BaseHeight) {
        self.is_demanded |= height < self.window_end && (era == Era::One || height > self.height);
    }

    pub fn add_post(&mut self, post: &PostedSegments) -> Option<()> {
        let (segments, start) = (&post.segments, post.first_segment_index);
        let (prefix, log) = (&self.start.log, &self.end.log);
        let operation_count: usize = segments.iter().map(|it| it.get_operations().len()).sum();
        let digests: Vec<_> = segments.iter().map(Segment::compute_digest).collect();
        let is_valid = self.is_demanded
            && segments.len() <= MAX_POST_SEGMENTS
            && operation_count <= MAX_POST_OPERATIONS
            && segments.iter().all(|segment| segment.check_limits().is_ok())
            && start >= prefix.get_leaf_count()
            && (start > prefix.get_leaf_count() || post.proof.has_prefix(prefix))
            && post.proof.compute_root(start, &digests, log.get_leaf_count())?
                == log.compute_root();
        is_valid.then(|| self.posted_segments.extend((start..).take(segments.len())))
    }
}

impl Schedule {
    pub(super) fn accept_demand_grant(&mut self, grant: &DemandGrant) -> Option<()> {
        let digest = DemandGrant::compute_signed_digest(&self.network_id, &grant.grantee);
        self.verify_demander(&grant.watcher, digest, &grant.signature)?;
        self.free_demanders.insert(grant.grantee);
        Some(())
    }

    pub(super) fn accept_watcher_demand(&mut self, demand: &WatcherDemand) -> Option<()> {
        let digest = demand.compute_signed_digest(&self.network_id);
        self.verify_demander(&demand.watcher, digest, &demand.signature)?;
        let executing_index = self.get_executing_index();
        (self.pending.range_mut(demand.first_index..))
            .take_while(|(index, _)| **index <= demand.last_index)
            .take(if self.era == Era::One { usize::MAX } else { MAX_DEMANDED_CHECKPOINTS })
            .filter(|(index, _)| Some(**index) != executing_index)
            .for_each(|(_, checkpoint)| checkpoint.demand_data(self.era, self.height));
        Some(())
    }

    pub(super) fn accept_paid_demand(
        &mut self,
        entry: &ChainTransaction,
        index: u64,
    ) -> Option<()> {
        let is_executing = self.get_executing_index() == Some(index);
        let checkpoint = self.pending.get_mut(&index).filter(|_| !is_executing)?;
        let [payment, .., burn] = entry.transaction.output.as_slice() else { return None };
        let post_count = checkpoint.get_weight_bytes().div_ceil(MAX_POST_BYTES);
        let [min_payment, min_burn] = match self.era {
            Era::One => [post_count, post_count],
            _ => [0, post_count.min(MAX_PRICED_POSTS)],
        }
        .map(|count| self.parameters.demand_price.0.saturating_mul(count));
        let is_paid = payment.to_protocol().get_key() == Some(checkpoint.poster_key)
            && payment.value.to_sat() >= min_payment
            && burn.value.to_sat() >= min_burn;
        (is_paid && !checkpoint.is_demanded)
            .then(|| checkpoint.demand_data(self.era, self.height))?;
        (checkpoint.is_demanded && self.era > Era::One)
            .then(|| checkpoint.posting_budget = min_burn / 2)
    }

    fn verify_demander(
        &self,
        signer: &Address,
        digest: Digest,
        signature: &Signature,
    ) -> Option<()> {
        let is_free = match self.era {
            Era::One => self.free_demanders.contains(signer),
            _ => self.registry.watchers.get(signer)?.kind != WatcherKind::Standing,
        };
        (is_free && signer.verify_signature(&digest.0, signature)).then_some(())
    }

    pub(super) fn accept_post(
        &mut self,
        entry: &ChainTransaction,
        post: &PostedSegments,
    ) -> Option<()> {
        let checkpoint = self.pending.get_mut(&post.checkpoint_index)?;
        let missing_count = checkpoint.count_missing_segments();
        checkpoint.add_post(post)?;
        let new_count = missing_count - checkpoint.count_missing_segments();
        let repayment = (checkpoint.posting_budget * new_count).checked_div(missing_count)?;
        checkpoint.posting_budget -= repayment;
        self.post_repayments.insert(entry.txid, repayment);
        Some(())
    }
}
