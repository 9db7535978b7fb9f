//! What the base ledger's answer to a package changes. No answer raises a bid: a conflicting spend
//! of a claim connector voids the Claim as well as a Reject does, and costs nothing if withdrawn.

use tovana_chain::{RejectReason, Rejection};

use super::offer::{Offer, Upload};
use super::outbidding::Delivery;
use super::queue::JobId;
use super::{FeeMachine, PackageId, Reply};
use crate::Outcome;

impl FeeMachine {
    pub(super) fn apply_reply(&mut self, id: PackageId, reply: Reply) {
        let index = self.offers.iter().position(|offer| offer.upload == Upload::InFlight(id));
        let Some(index) = index else { return };
        let offer = &mut self.offers[index];
        let failure_count = offer.upload_failure.take().map_or(0, |(count, _)| count);
        offer.upload = Upload::Done;
        let rejection = match reply {
            Reply::Admitted => None,
            Reply::Rejected(rejection) => Some(rejection),
            Reply::Failed(cause) => {
                (offer.upload, offer.upload_failure) =
                    (Upload::Failed, Some((failure_count + 1, cause)));
                return;
            }
        };
        if rejection.as_ref().is_none_or(is_on_standby) {
            self.queue.update_bids(&offer.members, |bid| bid.is_delivered = true);
            let payment_txid = offer.get_payment_txid();
            if offer.delivery.is_none_or(|delivery| delivery.payment_txid != payment_txid) {
                let (server_height, round_index) = (self.server_height, self.round_index);
                offer.delivery = Some(Delivery { payment_txid, server_height, round_index });
            }
            if let (Some(post), Some(payment)) =
                (self.queue.get_post_mut(offer.members[0]), &offer.payment)
            {
                post.state.latest_txid = Some(payment.txid);
            }
        }
        match (rejection, self.queue.get_post_mut(offer.members[0])) {
            (Some(rejection), Some(post)) => post.apply_rejection(rejection),
            (Some(rejection), None) if !offer.is_post() => self.rebuild_offer(index, &rejection),
            _ => {}
        }
    }

    /// Sends the parents again at once, without whatever was refused.
    fn rebuild_offer(&mut self, index: usize, rejection: &Rejection) {
        let (offer, id) = (&mut self.offers[index], JobId::Broadcast(rejection.txid));
        let is_child = offer.payment.as_ref().is_some_and(|payment| payment.txid == rejection.txid);
        match (&rejection.reason, self.queue.get_job_mut(id)) {
            // An opponent can always send a conflict last, so a second attempt would gain nothing.
            (RejectReason::ReplacementFee { .. }, _) if offer.is_rebuilt => {}
            (RejectReason::ReplacementFee { .. }, _) if is_child && offer.class.is_dispute() => {
                self.wallet.contested.extend(offer.coins.drain(..).map(|coin| coin.outpoint));
                (offer.payment, offer.upload, offer.is_rebuilt) = (None, Upload::Due, true);
            }
            (RejectReason::ReplacementFee { .. }, _) => {
                let family = self.queue.list_with_descendants(rejection.txid);
                let is_refused =
                    |id: &JobId| matches!(id, JobId::Broadcast(txid) if family.contains(txid));
                let members: Vec<_> = offer.members.iter().copied().filter(is_refused).collect();
                if !members.is_empty() && offer.retain_members(|id| !is_refused(id)) {
                    (offer.upload, offer.is_rebuilt) = (Upload::Due, true);
                    // They stay offered with their own child, in case the conflict is withdrawn.
                    let isolated = Offer::new(offer.class, id, self.tip);
                    self.offers.push(Offer { members, is_rebuilt: true, ..isolated });
                }
            }
            (RejectReason::MempoolFull, _) | (_, None) => {}
            (reason, Some(job)) if reason.is_permanent() => {
                tracing::error!(%rejection, "dropping an invalid base transaction");
                offer.upload = Upload::Due;
                if let Some(deadline) = job.terms.deadline.filter(|_| job.terms.class.is_dispute())
                {
                    self.invalid_move = Some((deadline, rejection.to_string()));
                }
                self.finish_broadcast(rejection.txid, Outcome::Conflicted);
            }
            // The base ledger has another tip than this node has.
            (_, Some(job)) => (job.wake_height, offer.upload) = (self.tip.next(), Upload::Due),
        }
    }
}

/// Such a package still competes for the next block.
fn is_on_standby(rejection: &Rejection) -> bool {
    matches!(rejection.reason, RejectReason::ReplacementFee { .. } | RejectReason::MempoolFull)
}
