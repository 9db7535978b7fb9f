//! Tracks who leads, and tells the [`Pacemaker`] what the engine does.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Viewable;
use commonware_consensus::simplex::elector::{self, Config as _, RoundRobin, Scheduled, Terms};
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::types::{Round, View};
use commonware_cryptography::Sha256;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::Participant;
use commonware_utils::ordered::{Quorum, Set};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::activity::Activity;
use super::blocks::{BlockId, BlockStore};
use super::clock::EngineClock;
use super::exclusions::Exclusions;
use super::pacemaker::Pacemaker;
use super::session::TERM_LENGTH;
use super::{Block, Scheme};
use crate::get_unix_time_ms;
use crate::runtime::{self, Instant};

const SUPPORT_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Leaders {
    pub scheme: Scheme,
    pub clock: EngineClock,
    pub pacemaker: Mutex<Pacemaker>,
    /// The view that the engine is in.
    pub current_view: watch::Sender<View>,
    /// The views after the last certified block that a nullification has skipped.
    pub abandoned_views: Mutex<Range<u64>>,
    /// The view of the newest block that the schedule has taken.
    final_view: Mutex<u64>,
}

/// Gives the engine the leaders of the [`Schedule`](super::schedule::Schedule).
#[derive(Clone)]
pub struct Elector {
    pub leaders: Arc<Leaders>,
    pub terms: Terms,
}

impl elector::Config<Scheme> for Elector {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Elector {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        self.terms
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        let term = get_term(round.view());
        Participant::from_usize(self.leaders.pacemaker.lock().schedule.elect_leader(term))
    }
}

fn get_term(view: View) -> u64 {
    view.term_index(TERM_LENGTH)
}

fn get_age(block: &Block) -> Duration {
    Duration::from_millis(get_unix_time_ms().saturating_sub(block.header.timestamp_ms))
}

/// Lists the owner of each term of a turn. `seed` shuffles them, so that neighbouring keys do not
/// fail in a row. Earlier releases have the same order.
fn list_owners(first_round: Round, scheme: &Scheme, seed: &[u8]) -> Vec<usize> {
    let rotation: elector::RoundRobinElector<Scheme> =
        RoundRobin::<Sha256>::shuffled(seed).build(scheme.participants());
    let get_owner = |term: usize| {
        let round = Round::new(first_round.epoch(), View::new(term as u64));
        elector::Elector::elect(&rotation, round, ()).into()
    };
    (0..scheme.participants().len()).map(get_owner).collect()
}

impl Leaders {
    pub fn new(
        first_round: Round,
        scheme: Scheme,
        seed: &[u8],
        operation_timeout: Duration,
    ) -> Self {
        let owners = list_owners(first_round, &scheme, seed);
        let own_index = scheme.me().map_or(0, |membership| membership.index().get() as usize);
        Self {
            scheme,
            clock: EngineClock::default(),
            pacemaker: Pacemaker::new(owners, own_index, operation_timeout, Instant::now()).into(),
            current_view: watch::Sender::new(first_round.view()),
            abandoned_views: Mutex::default(),
            final_view: Mutex::default(),
        }
    }

    pub fn record_final_block(&self, block: &Block) {
        let (mut final_view, view) = (self.final_view.lock(), block.header.view);
        if view > *final_view {
            *final_view = view;
            let term = get_term(View::new(view));
            self.pacemaker.lock().schedule.record_final_block(term, &block.exclusions);
        }
    }

    /// Returns the exclusions of this operator's block in `view`, or `None` if `parent` gives that
    /// view to another leader. `parent` is `None` if it is the anchor, or no peer has its body.
    pub fn propose_exclusions(&self, view: View, parent: Option<&Block>) -> Option<Exclusions> {
        let (pacemaker, term) = (self.pacemaker.lock(), get_term(view));
        let schedule = &pacemaker.schedule;
        let inherited = parent.map_or(schedule.get_final_exclusions(), |it| &it.exclusions);
        (schedule.derive_leader(term, inherited) == schedule.get_leader(term))
            .then(|| pacemaker.propose_exclusions(inherited, term))
    }

    /// Whether the exclusions of `block` name the elected leader, and follow from those of `parent`.
    /// Waits until the peers' reports justify each change.
    ///
    /// A voter that lacks the body of `parent` cannot check the changes. More than a third of the
    /// operators are honest and have it, unless they lost their journals, so every quorum checks them.
    pub async fn verify_exclusions(&self, block: &Block, parent: Option<&Block>) -> bool {
        let (term, child) = (get_term(View::new(block.header.view)), &block.exclusions);
        let count = self.scheme.participants().len();
        let anchor_exclusions = Exclusions::default();
        let inherited = parent.map(|parent| &parent.exclusions);
        let inherited = inherited.or((block.header.parent_view == 0).then_some(&anchor_exclusions));
        let names_leader = {
            let schedule = &self.pacemaker.lock().schedule;
            schedule.derive_leader(term, child) == schedule.get_leader(term)
        };
        if !names_leader || !child.is_well_formed(term, count) {
            return false;
        }
        let Some(inherited) = inherited else { return true };
        if inherited.build_child(term, child.get_target(), count) != *child {
            return false;
        }
        while !self.pacemaker.lock().supports_exclusions(inherited, child, Instant::now()) {
            runtime::sleep(SUPPORT_POLL_INTERVAL).await;
        }
        true
    }

    pub fn record_activity(&self, activity: &Activity, blocks: &BlockStore) {
        let (view, now) = (activity.view(), Instant::now());
        let payload = match activity {
            Activity::Certification(notarization) => Some(notarization.proposal.payload),
            Activity::Finalization(finalization) => Some(finalization.proposal.payload),
            Activity::Nullification(_) => None,
            Activity::Notarization(notarization) => {
                let block = blocks.get_block(BlockId::new(view, notarization.proposal.payload));
                let has_operations = block.as_ref().is_some_and(|it| it.count_operations() > 0);
                let is_own = self.scheme.me().is_some_and(|it| it.index() == self.get_leader(view));
                let mut pacemaker = self.pacemaker.lock();
                if let Some(block) = block.filter(|_| is_own) {
                    pacemaker.set_quorum_round_trip(get_age(&block));
                }
                return pacemaker.record_notarization(
                    view.get(),
                    get_term(view),
                    has_operations,
                    now,
                );
            }
            Activity::Nullify(vote) => {
                let voter = vote.signer().get() as usize;
                return self.pacemaker.lock().record_objection(get_term(view), voter);
            }
            _ => return,
        };
        let block = payload.and_then(|digest| blocks.get_block(BlockId::new(view, digest)));
        if let (Activity::Finalization(_), Some(block)) = (activity, &block) {
            self.record_final_block(block);
        }
        let mut pacemaker = self.pacemaker.lock();
        if let (Activity::Certification(_), Some(block)) = (activity, &block) {
            pacemaker.set_certification_age(get_age(block));
        }
        let next_view = payload.map_or(view.next_term_start(TERM_LENGTH), |_| view.next());
        match payload {
            // A finalization repeats what the certification said, unless this node is behind.
            Some(_) if next_view <= *self.current_view.borrow() => {}
            Some(_) => {
                // The leader gets the benefit of the doubt for a block that has not arrived.
                match block.map_or(1, |block| block.count_operations()) {
                    0 => {}
                    count => pacemaker.record_operations(get_term(view), count, now),
                }
            }
            None => pacemaker.record_nullification(get_term(view), now),
        }
        if let Activity::Finalization(_) = activity {
            pacemaker.record_finalization(view.get(), get_term(view), now);
        }
        pacemaker.enter_term(get_term(next_view), now);
        self.clock.set_slowdown(pacemaker.get_slowdown());
        let mut abandoned = self.abandoned_views.lock();
        let bound = if payload.is_some() { &mut abandoned.start } else { &mut abandoned.end };
        *bound = next_view.get().max(*bound);
        if next_view > *self.current_view.borrow() {
            self.clock.set_expired(false);
            self.current_view.send_replace(next_view);
        }
    }

    pub fn set_sync_duration(&self, duration: Duration) {
        let mut pacemaker = self.pacemaker.lock();
        pacemaker.set_sync_duration(duration);
        self.clock.set_slowdown(pacemaker.get_slowdown());
    }

    /// Returns the next two leaders that are not skipped, without this operator.
    pub fn list_upcoming(&self) -> Vec<PublicKey> {
        let view = *self.current_view.borrow();
        let pacemaker = self.pacemaker.lock();
        let own_index = self.scheme.me().map(|membership| membership.index());
        let terms = (get_term(view)..).take(self.scheme.participants().len());
        let terms = terms.filter(|term| !pacemaker.should_skip(*term)).take(2);
        BTreeSet::from_iter(terms.map(|term| pacemaker.schedule.get_leader(term)))
            .into_iter()
            .map(Participant::from_usize)
            .filter(|leader| Some(*leader) != own_index)
            .filter_map(|leader| self.scheme.participants().key(leader).cloned())
            .collect()
    }

    pub fn list_online(&self) -> Vec<PublicKey> {
        let (pacemaker, keys) = (self.pacemaker.lock(), self.scheme.participants().iter());
        let online = keys.enumerate().filter(|(operator, _)| !pacemaker.is_offline(*operator));
        online.map(|(_, key)| key.clone()).collect()
    }

    /// A dead operator would otherwise cost a timeout in each new epoch, and so would a new member
    /// that has not started its engine.
    pub fn presume_offline_except(&self, online: &[PublicKey]) {
        let keys = self.scheme.participants().iter().enumerate();
        for (operator, _) in keys.filter(|(_, key)| !online.contains(key)) {
            self.pacemaker.lock().presume_offline(operator);
        }
    }

    /// Returns the least time between the block of `view` and its parent.
    pub fn get_block_interval(&self, view: View) -> Duration {
        let is_handoff = view.is_term_start(TERM_LENGTH) && *self.current_view.borrow() < view;
        let pacemaker = self.pacemaker.lock();
        if is_handoff { pacemaker.get_handoff_interval() } else { pacemaker.get_block_interval() }
    }

    pub fn trusts_predecessor(&self, view: View) -> bool {
        self.pacemaker.lock().trusts_predecessor(get_term(view))
    }

    pub fn get_leader(&self, view: View) -> Participant {
        Participant::from_usize(self.pacemaker.lock().schedule.get_leader(get_term(view)))
    }
}
