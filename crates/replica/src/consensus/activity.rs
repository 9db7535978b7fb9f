//! Observes the engine: for delivery, for the leader schedule, and for a restarted peer that asks
//! about its past.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{self, Attributable, Proposal};
use commonware_consensus::{Epochable, Reporter, Roundable, Viewable};
use commonware_cryptography::certificate::Signers;
use commonware_cryptography::sha256;
use commonware_utils::Participant;
use parking_lot::Mutex;
use tovana_protocol::Committee;

use super::blocks::{BlockId, BlockStore};
use super::convert::Finalization;
use super::duplicates::DuplicateDetector;
use super::equivocations::to_equivocation;
use super::finalizations::FinalizationGate;
use super::guard::VoteReport;
use super::journal::{Barrier, Journal};
use super::leaders::Leaders;
use super::{Operator, Scheme};

const VOTES_PER_SIGNER: usize = 4;

pub type Activity = types::Activity<Scheme, sha256::Digest>;
pub type Certificate = types::Certificate<Scheme, sha256::Digest>;
pub type Vote = types::Vote<Scheme, sha256::Digest>;

#[derive(Default)]
pub struct VoteLog(Mutex<Observations>);

#[derive(Default)]
struct Observations {
    highest_certificate: Option<Certificate>,
    /// By committee index. They come from authenticated peers, but are not verified.
    recent_votes: HashMap<u32, VecDeque<Vote>>,
}

#[derive(Clone)]
pub struct ActivityRecorder {
    pub journal: Arc<Journal>,
    pub finalizations: Arc<FinalizationGate<Finalization>>,
    pub operator: Arc<Operator>,
    pub leaders: Arc<Leaders>,
    pub committee: Committee,
    pub own_index: u32,
    pub blocks: Arc<BlockStore>,
    pub duplicates: Arc<DuplicateDetector>,
}

impl VoteLog {
    pub fn build_report(&self, epoch: u64, committee_index: u32) -> VoteReport {
        let observations = self.0.lock();
        let certificate = observations.highest_certificate.as_ref();
        let votes = observations.recent_votes.get(&committee_index).into_iter().flatten();
        VoteReport {
            epoch,
            highest_certificate: certificate
                .filter(|certificate| certificate.epoch().get() == epoch)
                .map(|certificate| certificate.encode().to_vec()),
            recent_votes: votes
                .filter(|vote| vote.epoch().get() == epoch)
                .map(|vote| vote.encode().to_vec())
                .collect(),
        }
    }

    fn record_vote(&self, signer: u32, vote: Vote) {
        let mut observations = self.0.lock();
        let votes = observations.recent_votes.entry(signer).or_default();
        if votes.len() == VOTES_PER_SIGNER {
            votes.pop_front();
        }
        votes.push_back(vote);
    }

    fn record_certificate(&self, certificate: Certificate) {
        let highest = &mut self.0.lock().highest_certificate;
        if highest.as_ref().is_none_or(|highest| highest.round() < certificate.round()) {
            *highest = Some(certificate);
        }
    }
}

impl ActivityRecorder {
    /// This operator's own votes are left out: they may not be durable yet, and anyone can ask.
    fn record_vote(&self, signer: Participant, vote: Vote) {
        if signer.get() != self.own_index {
            self.operator.participation.votes.record_vote(signer.get(), vote);
        }
    }

    /// The certificate may hold a vote of this operator that is not durable yet.
    fn publish_certificate(&self, certificate: Certificate) {
        let participation = Arc::clone(&self.operator.participation);
        let finalizations = self.finalizations.clone();
        self.journal.run_after(Barrier::Actions, move || {
            if let Certificate::Finalization(finalization) = &certificate {
                // The engine does not send a vote from before a restart again.
                finalizations.release(finalization.view().get());
            }
            participation.votes.record_certificate(certificate);
        });
    }

    fn has_own_vote(&self, signers: &Signers) -> bool {
        signers.iter().any(|signer| signer.get() == self.own_index)
    }

    fn check_signers(&self, proposal: &Proposal<sha256::Digest>, signers: &Signers) {
        if self.leaders.get_leader(proposal.view()).get() == self.own_index {
            let block = BlockId::new(proposal.view(), proposal.payload);
            self.duplicates.record_certificate(block, self.has_own_vote(signers));
        }
    }

    fn report_conflict(&self, activity: &Activity) {
        let Some(equivocation) = to_equivocation(activity, &self.committee) else { return };
        tracing::error!(?equivocation, "an operator voted twice in one view");
        self.operator.chain.equivocations.insert(equivocation);
        self.operator.chain.metrics.conflicting_votes.inc();
    }
}

impl Reporter for ActivityRecorder {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        self.leaders.record_activity(&activity, &self.blocks);
        match activity {
            Activity::Notarize(vote) => self.record_vote(vote.signer(), Vote::Notarize(vote)),
            Activity::Nullify(vote) => self.record_vote(vote.signer(), Vote::Nullify(vote)),
            Activity::Finalize(vote) => {
                let is_own = vote.signer().get() == self.own_index;
                self.operator.participation.record_finalize_vote(is_own);
                self.record_vote(vote.signer(), Vote::Finalize(vote));
            }
            Activity::Notarization(value) => {
                tracing::debug!(view = value.view().get(), "notarized a block");
                self.check_signers(&value.proposal, &value.certificate.signers);
                self.blocks.prefetch_block(BlockId::new(value.view(), value.proposal.payload));
                self.publish_certificate(Certificate::Notarization(value));
            }
            Activity::Finalization(value) => {
                tracing::debug!(view = value.view().get(), "finalized a block");
                self.check_signers(&value.proposal, &value.certificate.signers);
                let has_own_vote = self.has_own_vote(&value.certificate.signers);
                self.blocks.record_finalization(value.view().get());
                self.blocks.prefetch_block(BlockId::new(value.view(), value.proposal.payload));
                self.finalizations.submit(value.view().get(), has_own_vote, value.clone());
                self.publish_certificate(Certificate::Finalization(value));
            }
            Activity::Nullification(value) => {
                tracing::debug!(view = value.view().get(), "skipped a term");
                self.operator.chain.metrics.skipped_terms.inc();
                self.publish_certificate(Certificate::Nullification(value));
            }
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => self.report_conflict(&activity),
            Activity::Certification(_) => {}
        }
        Feedback::Ok
    }
}
