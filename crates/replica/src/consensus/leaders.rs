//! Tracks who leads, and tells the [`Pacemaker`] what the engine does.

use std::ops::Range;
use std::time::Duration;

use commonware_consensus::Viewable;
use commonware_consensus::simplex::elector::{Elector, RoundRobinElector};
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::Participant;
use commonware_utils::ordered::Quorum;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Scheme;
use super::activity::Activity;
use super::blocks::{BlockId, BlockStore};
use super::clock::EngineClock;
use super::pacemaker::Pacemaker;
use super::session::TERM_LENGTH;
use crate::runtime::Instant;

pub struct Leaders {
    pub epoch: Epoch,
    pub scheme: Scheme,
    pub elector: RoundRobinElector<Scheme>,
    pub clock: EngineClock,
    pub pacemaker: Mutex<Pacemaker>,
    /// The view that the engine is in.
    pub current_view: watch::Sender<View>,
    /// The views after the last certified block that a nullification has skipped.
    pub abandoned_views: Mutex<Range<u64>>,
}

fn get_term(view: View) -> u64 {
    view.term_index(TERM_LENGTH)
}

/// Lists `view`, and the first view of each later term.
fn list_term_starts(view: View) -> impl Iterator<Item = View> {
    std::iter::successors(Some(view), |view| Some(view.next_term_start(TERM_LENGTH)))
}

impl Leaders {
    pub fn new(
        first_round: Round,
        scheme: Scheme,
        elector: RoundRobinElector<Scheme>,
        operation_timeout: Duration,
    ) -> Self {
        let (epoch, operator_count) = (first_round.epoch(), scheme.participants().len());
        let term_starts = list_term_starts(View::new(1)).take(operator_count);
        let mut order = vec![0; operator_count];
        for view in term_starts {
            let leader = elector.elect(Round::new(epoch, view), ());
            order[get_term(view) as usize % operator_count] = leader.get() as usize;
        }
        let own_index = scheme.me().map_or(0, |membership| membership.index().get() as usize);
        Self {
            epoch,
            scheme,
            elector,
            clock: EngineClock::default(),
            pacemaker: Pacemaker::new(order, own_index, operation_timeout, Instant::now()).into(),
            current_view: watch::Sender::new(first_round.view()),
            abandoned_views: Mutex::default(),
        }
    }

    pub fn record_activity(&self, activity: &Activity, blocks: &BlockStore) {
        let (view, now) = (activity.view(), Instant::now());
        let payload = match activity {
            Activity::Certification(notarization) => Some(notarization.proposal.payload),
            Activity::Finalization(finalization) => Some(finalization.proposal.payload),
            Activity::Nullification(_) => None,
            Activity::Nullify(vote) => {
                let voter = vote.signer().get() as usize;
                return self.pacemaker.lock().record_objection(get_term(view), voter);
            }
            _ => return,
        };
        let mut pacemaker = self.pacemaker.lock();
        let next_view = payload.map_or(view.next_term_start(TERM_LENGTH), |_| view.next());
        match payload {
            // A finalization repeats what the certification said, unless this node is behind.
            Some(_) if next_view <= *self.current_view.borrow() => {}
            Some(digest) => {
                let block = blocks.get_block(BlockId::new(view, digest));
                // The leader gets the benefit of the doubt for a block that has not arrived.
                match block.map_or(1, |block| block.count_operations()) {
                    0 => {}
                    count => pacemaker.record_operations(get_term(view), count, now),
                }
            }
            None => pacemaker.record_nullification(get_term(view), now),
        }
        if let Activity::Finalization(_) = activity {
            pacemaker.record_finalization(now);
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
        list_term_starts(view)
            .take(self.scheme.participants().len())
            .filter(|view| !pacemaker.should_skip(get_term(*view)))
            .take(2)
            .map(|view| self.elect(view))
            .filter(|leader| Some(*leader) != own_index)
            .filter_map(|leader| self.scheme.participants().key(leader).cloned())
            .collect()
    }

    pub fn trusts_predecessor(&self, view: View) -> bool {
        self.pacemaker.lock().trusts_predecessor(get_term(view))
    }

    pub fn elect(&self, view: View) -> Participant {
        self.elector.elect(Round::new(self.epoch, view), ())
    }
}
