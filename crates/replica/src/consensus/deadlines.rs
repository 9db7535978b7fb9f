//! Ends the term of a slow leader, once more than a third of the operators object to it.
//!
//! An objection is a plain message that binds nobody. A nullify vote would: it bars its operator
//! from voting for that view's block, so with a third down, one mistaken vote stalls the term.
//! Each node repeats its objections at a fixed interval, so that message is also its heartbeat.

use std::ops::Range;
use std::time::Duration;

use commonware_consensus::types::View;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender as _};
use commonware_utils::ordered::Quorum;
use tovana_protocol::{decode, encode};

use super::Operator;
use super::leaders::Leaders;
use super::network::Channel;
use super::pacemaker::{HEARTBEAT_INTERVAL, MAX_LISTED_OBJECTIONS};
use super::speculation::Speculation;
use crate::chain::Chain;
use crate::mempool::has_executable;
use crate::runtime::{self, Instant};

const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Firing the timeout again repeats the nullify vote. The engine's own retries slow down with its
/// clock, so they could come half a minute after a partition has healed.
const RETRY_INTERVAL: Duration = Duration::from_millis(800);
const MAX_MESSAGE_BYTES: usize = size_of::<u32>() + MAX_LISTED_OBJECTIONS * size_of::<u64>();

/// Exchanges objections, and fires the engine's timeout in each view of a term that is over.
pub async fn enforce_deadlines(
    Operator { chain, participation, .. }: &Operator,
    leaders: &Leaders,
    speculation: &Speculation,
    (mut sender, mut receiver): Channel,
) -> ! {
    let mut views = leaders.current_view.subscribe();
    let [mut check_time, mut heartbeat_time] = [Instant::now(); 2];
    let (mut sent_terms, mut last_expiry) = (None, None);
    loop {
        runtime::select! {
            Ok((peer, bytes)) = receiver.recv() => drop(record_objections(leaders, &peer, bytes.as_ref())),
            Ok(()) = views.changed() => {}
            () = runtime::sleep_until(check_time) => {
                check_time = Instant::now() + CHECK_INTERVAL;
                check_leader(chain, leaders, speculation);
            }
            () = runtime::sleep_until(heartbeat_time) => {
                heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
                sent_terms = None;
                leaders.set_sync_duration(participation.get_sync_duration());
                chain.metrics.is_voting.set(participation.is_voting(chain).into());
            }
        }
        // The view changes only under this lock, so the next leader's term cannot end by mistake.
        let pacemaker = leaders.pacemaker.lock();
        let (terms, view) = (pacemaker.list_own_objections(), *views.borrow());
        let is_due =
            |(ended, time): (View, Instant)| ended != view || time.elapsed() >= RETRY_INTERVAL;
        if pacemaker.is_term_over() && last_expiry.is_none_or(is_due) {
            last_expiry = Some((view, Instant::now()));
            leaders.clock.set_expired(true);
        }
        drop(pacemaker);
        if sent_terms.as_ref().is_none_or(|sent: &Vec<u64>| !sent.ends_with(&terms)) {
            sender.send(Recipients::All, encode(&terms), true);
            sent_terms = Some(terms);
        }
    }
}

fn check_leader(chain: &Chain, leaders: &Leaders, speculation: &Speculation) {
    let now = Instant::now();
    leaders.pacemaker.lock().detect_offline_operators(now);
    let deadline = leaders.pacemaker.lock().check_deadline(now);
    let is_stalled = (deadline.waiting_limit)
        .is_some_and(|limit| has_executable(chain, chain.mempool.list_owned(), ..limit));
    let has_omitted = (deadline.unproposed_range)
        .is_some_and(|arrivals| has_unproposed(chain, leaders, speculation, arrivals));
    if is_stalled || has_omitted {
        tracing::debug!(term = deadline.term, is_stalled, has_omitted, "objecting to a term");
        leaders.pacemaker.lock().record_own_objection(deadline.term);
    }
}

fn record_objections(leaders: &Leaders, peer: &PublicKey, bytes: &[u8]) -> Option<()> {
    let operator = leaders.scheme.participants().index(peer)?.get() as usize;
    let terms: Vec<u64> = decode(bytes.get(..MAX_MESSAGE_BYTES).unwrap_or(bytes)).ok()?;
    leaders.pacemaker.lock().record_heartbeat(operator, &terms, Instant::now());
    Some(())
}

fn has_unproposed(
    chain: &Chain,
    leaders: &Leaders,
    speculation: &Speculation,
    arrivals: Range<Instant>,
) -> bool {
    let abandoned_views = leaders.abandoned_views.lock().clone();
    let head_view = speculation.get_head_id(&chain.get_view()).view;
    let is_pending = |view| view > head_view && !abandoned_views.contains(&view);
    // A block marks only the operations that were here before it. A client that retries at this
    // node may bring one later, so the later ones count only once that block is final.
    let first_pending = speculation.blocks.find_first_arrival(is_pending);
    let end = first_pending.map_or(arrivals.end, |arrival| arrival.min(arrivals.end));
    has_executable(chain, chain.mempool.list_unproposed(&abandoned_views), arrivals.start..end)
}
