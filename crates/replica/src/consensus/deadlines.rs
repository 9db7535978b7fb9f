//! Ends the term of a slow leader, once more than a third of the operators object to it.
//!
//! An objection is a plain message that binds nobody. A nullify vote would: it bars its operator
//! from voting for that view's block, so with a third down, one mistaken vote stalls the term.

use std::time::{Duration, Instant};

use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender as _};
use commonware_utils::ordered::Quorum;
use tovana_protocol::{decode, encode};

use super::leaders::Leaders;
use super::network::Channel;
use super::pacemaker::{Deadline, MAX_LISTED_OBJECTIONS};
use crate::chain::Chain;
use crate::mempool::has_executable;

const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_MESSAGE_BYTES: usize = size_of::<u32>() + MAX_LISTED_OBJECTIONS * size_of::<u64>();

/// Exchanges objections, and fires the engine's timeout in each view of a term that is over.
pub async fn enforce_deadlines(
    chain: &Chain,
    leaders: &Leaders,
    (mut sender, mut receiver): Channel,
) -> ! {
    let mut views = leaders.current_view.subscribe();
    let mut timer = tokio::time::interval(CHECK_INTERVAL);
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut sent_terms, mut ended_view) = (Vec::new(), None);
    loop {
        tokio::select! {
            Ok((peer, bytes)) = receiver.recv() => drop(record_objections(leaders, &peer, bytes.as_ref())),
            Ok(()) = views.changed() => {}
            _ = timer.tick() => {
                let deadline = leaders.pacemaker.lock().check_deadline(Instant::now());
                if is_missed(&deadline, chain, leaders) {
                    leaders.pacemaker.lock().record_own_objection(deadline.term);
                }
            }
        }
        // The view changes only under this lock, so the next leader's term cannot end by mistake.
        let pacemaker = leaders.pacemaker.lock();
        let (terms, view) = (pacemaker.list_own_objections(), *views.borrow());
        if pacemaker.is_term_over() && ended_view.replace(view) != Some(view) {
            leaders.clock.set_expired(true);
        }
        drop(pacemaker);
        if !terms.is_empty() && terms != sent_terms {
            sender.send(Recipients::All, encode(&terms), true);
            sent_terms = terms;
        }
    }
}

fn record_objections(leaders: &Leaders, peer: &PublicKey, bytes: &[u8]) -> Option<()> {
    let operator = leaders.scheme.participants().index(peer)?.get() as usize;
    let terms: Vec<u64> = decode(bytes.get(..MAX_MESSAGE_BYTES).unwrap_or(bytes)).ok()?;
    let mut pacemaker = leaders.pacemaker.lock();
    terms.into_iter().for_each(|term| pacemaker.record_objection(term, operator));
    Some(())
}

fn is_missed(deadline: &Deadline, chain: &Chain, leaders: &Leaders) -> bool {
    let (mempool, abandoned_views) = (&chain.mempool, leaders.abandoned_views.lock().clone());
    let is_waiting = |limit| has_executable(chain, mempool.list_owned(), ..limit);
    let is_unproposed =
        |range| has_executable(chain, mempool.list_unproposed(&abandoned_views), range);
    deadline.waiting_limit.is_some_and(is_waiting)
        || deadline.unproposed_range.clone().is_some_and(is_unproposed)
}
