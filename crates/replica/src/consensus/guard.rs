//! Keeps a restarted operator from contradicting a vote that its disk has lost.
//!
//! A stale disk looks like a normal restart, so every start is treated as one. The operator asks
//! a quorum for the highest certificate that each has seen. It cannot have voted more than
//! [`MARGIN_TERMS`] terms beyond that, so it follows without voting until a later view is final,
//! and starts its engine from there.
//!
//! If a quorum shows that the chain has stalled, it probably needs this operator, as after a restart of the whole
//! cluster. The operator then resumes from its journal, unless a peer shows it a vote of its own
//! that the journal lacks. Peers that lie, or that restarted too, can hide a lost vote. So an
//! operator that lost its journal counts among the tolerated faults until it has caught up.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::types::View as ConsensusView;
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::certificate::{Scheme as _, Verifier};
use commonware_parallel::Sequential;
use futures::TryStreamExt as _;
use futures::future::join_all;
use itertools::Itertools as _;
use tovana_protocol::{Address, CertifiedHeader};
use tovana_signatures::verify_certificates;

use super::activity::{Certificate, Vote};
use super::convert::to_finalization;
use super::journal::JournalEntry;
use super::session::TERM_LENGTH;
use super::{Operator, Participation, Scheme};
use crate::View;
use crate::proposals::CERTIFICATES_PATH;
use crate::runtime::{self, Instant};

/// One term for a certificate that the quorum voted for but has not seen, one for the term that
/// it opens, and one for the first proposal of the next.
const MARGIN_TERMS: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// It doubles after each round without a quorum, because a new connection takes three round trips.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REPORT_TIMEOUT: Duration = Duration::from_secs(4);
const STALL_TIMEOUT: Duration = Duration::from_millis(1_500);
/// Operators whose journals are up to date go first, and are usually enough.
const BEHIND_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// What a peer has seen of the current epoch.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct VoteReport {
    pub epoch: u64,
    pub highest_certificate: Option<Vec<u8>>,
    /// The last votes of the operator that asks.
    pub recent_votes: Vec<Vec<u8>>,
}

/// The verified contents of a quorum of reports.
struct Evidence {
    highest_view: ConsensusView,
    own_votes: Vec<Vote>,
}

impl Participation {
    /// Before its engine runs, a node has only the certificate of its head.
    pub fn build_vote_report(&self, view: &View, committee_index: u32) -> VoteReport {
        let mut report = self.votes.build_report(view.epoch, committee_index);
        report.highest_certificate = report.highest_certificate.or_else(|| {
            let finalization = to_finalization(view.get_head_in_epoch()?, &view.committee)?;
            Some(Certificate::Finalization(finalization).encode().to_vec())
        });
        report
    }
}

/// Returns once this operator may vote in the epoch of `view`, above the finalized head.
pub async fn wait_until_safe(
    operator: &Operator,
    view: &View,
    scheme: &Scheme,
    journal: &[JournalEntry],
) {
    let evidence = collect_evidence(operator, view, scheme).await;
    if evidence.highest_view.is_zero() && evidence.is_known_to(journal, 0) {
        return;
    }
    let term_end = evidence.highest_view.term_end(TERM_LENGTH).get();
    let safe_view = term_end + MARGIN_TERMS * TERM_LENGTH.get();
    tracing::info!(safe_view, "following until a later view is final");

    let journal_view = journal.iter().map(Viewable::view).max().unwrap_or_default();
    let mut progress = (get_final_view(operator), Instant::now());
    let (mut highest_view, mut peer_final_view) = (evidence.highest_view, 0);
    while progress.0 <= safe_view {
        runtime::sleep(POLL_INTERVAL).await;
        let final_view = get_final_view(operator);
        let is_behind = journal_view.get() + TERM_LENGTH.get() < evidence.highest_view.get();
        let timeout = if is_behind { BEHIND_STALL_TIMEOUT } else { STALL_TIMEOUT };
        if final_view > progress.0 {
            progress = (final_view, Instant::now());
        } else if progress.1.elapsed() >= timeout {
            let latest = collect_evidence(operator, view, scheme).await;
            // This operator's head also stands still while it downloads a snapshot. New views alone
            // show no progress, because faulty operators may vote only to skip them.
            if latest.highest_view > highest_view {
                let known_view = peer_final_view.max(final_view);
                let reported_view = fetch_final_view(operator, view).await;
                if reported_view.is_none_or(|reported| reported > known_view) {
                    highest_view = latest.highest_view;
                    peer_final_view = reported_view.unwrap_or(known_view);
                    progress.1 = Instant::now();
                    continue;
                }
            }
            if [&evidence, &latest].iter().all(|each| each.is_known_to(journal, final_view)) {
                tracing::info!(%journal_view, "the chain is stalled; resuming from the journal");
                return;
            }
            tracing::warn!(%journal_view, "the journal lacks votes that peers saw; not voting");
            operator.chain.metrics.withheld_resumptions.inc();
            progress.1 = Instant::now();
        }
    }
}

fn get_final_view(operator: &Operator) -> u64 {
    operator.chain.get_view().get_head_in_epoch().map_or(0, |head| head.certificate.view)
}

/// Returns the highest view that another operator proves final, or `None` if no quorum answers.
async fn fetch_final_view(operator: &Operator, view: &View) -> Option<u64> {
    let fetch_head = async |address: &Address| {
        let subscription = operator.peers.subscribe_to_latest(*address, CERTIFICATES_PATH);
        let heads = runtime::timeout(MAX_REPORT_TIMEOUT, subscription).await.ok()?.ok()?;
        // A node with no final block sends nothing.
        match runtime::timeout(FIRST_REPORT_TIMEOUT, Box::pin(heads).try_next()).await {
            Ok(head) => head.ok()?.map(Some::<CertifiedHeader>),
            Err(_) => Some(None),
        }
    };
    let others = view.committee.get_operators().iter().filter(|it| **it != operator.address);
    let requests = Vec::from_iter(others.map(fetch_head));
    let answers = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    if answers.len() + 1 < view.committee.get_quorum() {
        return None;
    }
    let heads = answers.iter().flatten().filter(|head| head.header.epoch == view.epoch);
    let is_valid = |head: &&CertifiedHeader| {
        verify_certificates([*head], &operator.chain.network_id, &view.committee).is_ok()
    };
    let newest = heads.sorted_by_key(|head| head.certificate.view).rfind(is_valid);
    Some(newest.map_or(0, |head| head.certificate.view))
}

async fn collect_evidence(operator: &Operator, view: &View, scheme: &Scheme) -> Evidence {
    let own_index = scheme.me().map_or(0, |membership| membership.index().get());
    let mut others = view.committee.get_operators().to_vec();
    others.retain(|address| *address != operator.address);
    let mut timeout = FIRST_REPORT_TIMEOUT;
    loop {
        let mut reports = operator.peers.fetch_vote_reports(&others, own_index, timeout).await;
        // A peer in a later epoch has forgotten this one. The chain will follow it there.
        reports.retain(|report| report.epoch <= view.epoch);
        if reports.len() + 1 < view.committee.get_quorum() {
            if timeout < MAX_REPORT_TIMEOUT {
                tracing::info!(
                    report_count = reports.len(),
                    ?timeout,
                    "waiting for a quorum of vote reports"
                );
                timeout *= 2;
            }
            runtime::sleep(POLL_INTERVAL).await;
            continue;
        }
        let certificates = reports.iter().filter_map(|report| report.highest_certificate.as_ref());
        let views = certificates.filter_map(|bytes| verify_certificate(scheme, view.epoch, bytes));
        let votes = reports.iter().flat_map(|report| report.recent_votes.iter().take(8));
        return Evidence {
            highest_view: views.fold(ConsensusView::new(get_final_view(operator)), Ord::max),
            own_votes: votes
                .filter_map(|bytes| verify_own_vote(scheme, view.epoch, bytes))
                .collect(),
        };
    }
}

impl Evidence {
    /// Whether `journal` holds each of this operator's votes that still matters.
    fn is_known_to(&self, journal: &[JournalEntry], final_view: u64) -> bool {
        let finalizations =
            journal.iter().filter(|entry| matches!(entry, JournalEntry::Finalization(_)));
        let floor = finalizations.map(|entry| entry.view().get()).fold(final_view, Ord::max);
        self.own_votes.iter().filter(|vote| vote.view().get() > floor).all(|vote| {
            let expected = match vote.clone() {
                Vote::Notarize(vote) => JournalEntry::Notarize(vote),
                Vote::Nullify(vote) => JournalEntry::Nullify(vote),
                Vote::Finalize(vote) => JournalEntry::Finalize(vote),
            };
            journal.iter().any(|entry| entry.encode() == expected.encode())
        })
    }
}

pub fn verify_certificate(scheme: &Scheme, epoch: u64, bytes: &[u8]) -> Option<ConsensusView> {
    let certificate =
        Certificate::decode_cfg(bytes.to_vec(), &scheme.certificate_codec_config()).ok()?;
    let is_valid = certificate.verify(&mut runtime::get_rng(), scheme, &Sequential);
    (is_valid && certificate.epoch().get() == epoch).then(|| certificate.view())
}

pub fn verify_own_vote(scheme: &Scheme, epoch: u64, bytes: &[u8]) -> Option<Vote> {
    let vote = Vote::decode(bytes.to_vec()).ok()?;
    let rng = &mut runtime::get_rng();
    let (signer, is_valid) = match &vote {
        Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
        Vote::Nullify(vote) => (
            vote.signer(),
            vote.verify::<_, commonware_cryptography::sha256::Digest>(rng, scheme, &Sequential),
        ),
        Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
    };
    (is_valid && signer == scheme.me()?.index() && vote.epoch().get() == epoch).then_some(vote)
}

#[cfg(test)]
mod tests {
    use commonware_consensus::simplex::types::Nullify;
    use commonware_consensus::types::{Epoch, Round};
    use commonware_cryptography::sha256;
    use tovana_protocol::{NetworkId, SecretKey};

    use super::super::build_scheme;
    use super::*;

    #[test]
    fn only_an_own_open_vote_that_the_journal_lacks_bars_a_resumption() {
        let keys = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let committee = keys.iter().map(SecretKey::get_address).collect();
        let [own, other] =
            keys.map(|key| build_scheme(&NetworkId([0; 32]), &committee, &key).unwrap());
        let round = Round::new(Epoch::new(3), ConsensusView::new(9));
        let sign = |scheme| Nullify::sign::<sha256::Digest>(scheme, round).unwrap();
        let verify =
            |signer, epoch| verify_own_vote(&own, epoch, &Vote::Nullify(sign(signer)).encode());
        assert!(verify(&other, 3).is_none() && verify(&own, 2).is_none());

        let evidence =
            Evidence { highest_view: round.view(), own_votes: vec![verify(&own, 3).unwrap()] };
        assert!(!evidence.is_known_to(&[], 8));
        assert!(evidence.is_known_to(&[], 9));
        assert!(evidence.is_known_to(&[JournalEntry::Nullify(sign(&own))], 8));
    }
}
