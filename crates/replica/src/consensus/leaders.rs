//! Tracks who leads, and applies the [`Pacemaker`]'s decisions to the engine's clock.

use std::time::Duration;

use commonware_consensus::Viewable;
use commonware_consensus::simplex::elector::{Elector, RoundRobinElector};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::Participant;
use commonware_utils::ordered::Quorum;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Scheme;
use super::activity::Activity;
use super::blocks::{BlockId, BlockStore};
use super::clock::EngineClock;
use super::pacemaker::Pacemaker;
use super::session::TERM_LENGTH;
use super::speculation::has_operations;
use crate::chain::Chain;
use crate::mempool::find_oldest_executable;

const CHECK_INTERVAL: Duration = Duration::from_millis(25);

pub struct Leaders {
    pub epoch: Epoch,
    pub scheme: Scheme,
    pub elector: RoundRobinElector<Scheme>,
    pub clock: EngineClock,
    pub pacemaker: Mutex<Pacemaker>,
    /// The view that the engine is in.
    pub current_view: watch::Sender<View>,
}

fn get_term(view: View) -> u64 {
    view.term_index(TERM_LENGTH)
}

impl Leaders {
    pub fn record_activity(&self, activity: &Activity, blocks: &BlockStore) {
        let (view, now) = (activity.view(), Instant::now());
        let payload = match activity {
            Activity::Certification(notarization) => Some(notarization.proposal.payload),
            Activity::Finalization(finalization) => Some(finalization.proposal.payload),
            Activity::Nullification(_) => None,
            _ => return,
        };
        let mut pacemaker = self.pacemaker.lock();
        let next_view = payload.map_or(view.next_term_start(TERM_LENGTH), |_| view.next());
        match payload {
            // A finalization repeats what the certification said, unless this node is behind.
            Some(_) if next_view <= *self.current_view.borrow() => {}
            Some(digest)
                if blocks
                    .get_block(BlockId::new(view, digest))
                    .is_some_and(|block| !has_operations(&block)) => {}
            Some(_) => pacemaker.record_operations(get_term(view), now),
            None => pacemaker.record_nullification(get_term(view), now),
        }
        if let Activity::Finalization(_) = activity {
            pacemaker.record_finalization(now);
        }
        pacemaker.enter_term(get_term(next_view), self.elect(next_view).get(), now);
        self.clock.set_slowdown(pacemaker.get_slowdown());
        self.current_view.send_if_modified(|current| {
            std::mem::replace(current, next_view.max(*current)) < next_view
        });
    }

    /// Returns the next two leaders that are not suspended, without this operator.
    pub fn list_upcoming(&self) -> Vec<PublicKey> {
        let view = *self.current_view.borrow();
        let pacemaker = self.pacemaker.lock();
        let own_index = self.scheme.me().map(|membership| membership.index());
        std::iter::successors(Some(view), |view| Some(view.next_term_start(TERM_LENGTH)))
            .map(|view| (self.elect(view), get_term(view)))
            .filter(|(leader, term)| !pacemaker.is_suspended(leader.get(), *term))
            .take(2)
            .filter(|(leader, _)| Some(*leader) != own_index)
            .filter_map(|(leader, _)| self.scheme.participants().key(leader).cloned())
            .collect()
    }

    /// Fires the engine's timeout, at most `view_timeout` away, in each view of a term that is over.
    pub async fn enforce_deadlines(&self, chain: &Chain, view_timeout: Duration) -> ! {
        let mut views = self.current_view.subscribe();
        loop {
            views.mark_unchanged();
            let now = Instant::now();
            let deadline = self.pacemaker.lock().check_deadline(now);
            if deadline.is_missed(|| find_oldest_executable(chain).map(Instant::from_std)) {
                self.clock.advance(view_timeout);
                views.changed().await.ok();
            } else {
                tokio::time::timeout(CHECK_INTERVAL, views.changed()).await.ok();
            }
        }
    }

    pub fn elect(&self, view: View) -> Participant {
        self.elector.elect(Round::new(self.epoch, view), ())
    }
}
