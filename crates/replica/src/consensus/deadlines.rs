//! Ends the term of a slow leader, once more than a third of the operators object to it.
//!
//! An objection is a plain message that binds nobody. A nullify vote would: it bars its operator
//! from voting for that view's block, so with a third down, one mistaken vote stalls the term.
//! Each node repeats its objections at a fixed interval, so that message is also its heartbeat.
//! It lists the operators that the node suspects too.

use std::ops::Range;
use std::time::Duration;

use borsh::BorshDeserialize;
use commonware_consensus::types::View;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender as _, LimitedSender, Receiver, Recipients, Sender as _};
use commonware_utils::ordered::Quorum;
use tovana_protocol::{decode, encode};

use super::Operator;
use super::channels::Channel;
use super::leaders::Leaders;
use super::pacemaker::{HEARTBEAT_INTERVAL, MAX_LISTED_OBJECTIONS, Report};
use super::speculation::Speculation;
use crate::chain::Chain;
use crate::mempool::has_executable;
use crate::runtime::{self, Instant};

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Firing the timeout again repeats the nullify vote. The engine's own retries slow down with its
/// clock, so they could come half a minute after a partition has healed.
const RETRY_INTERVAL: Duration = Duration::from_millis(400);
const MAX_OBJECTION_BYTES: usize = size_of::<u32>() + MAX_LISTED_OBJECTIONS * size_of::<u64>();
/// Fills the list of objections, because earlier releases ignore only what follows a full list.
const NO_TERM: u64 = u64::MAX;

/// Exchanges objections, and fires the engine's timeout in each view of a term that is over.
pub async fn enforce_deadlines(
    Operator { chain, participation, online_operators, .. }: &Operator,
    leaders: &Leaders,
    speculation: &Speculation,
    (mut sender, mut receiver): Channel,
) -> ! {
    let mut views = leaders.current_view.subscribe();
    let [mut check_time, mut heartbeat_time] = [Instant::now(); 2];
    let (mut sent, mut last_expiry) = (None, None);
    check_leader(chain, leaders, speculation);
    loop {
        runtime::select! {
            Ok((peer, bytes)) = receiver.recv() => drop(record_heartbeat(leaders, &peer, bytes.as_ref())),
            Ok(()) = views.changed() => {}
            () = runtime::sleep_until(check_time) => {
                check_time = Instant::now() + CHECK_INTERVAL;
                record_connections(leaders, &mut sender);
                check_leader(chain, leaders, speculation);
            }
        }
        if Instant::now() >= heartbeat_time {
            heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
            sent = None;
            *online_operators.lock() = Some(leaders.list_online());
            leaders.set_sync_duration(participation.get_sync_duration());
            let excluded = leaders.pacemaker.lock().schedule.get_final_exclusions().get_target();
            chain.metrics.excluded_leader_count.set(excluded.list_members().count() as i64);
            chain.metrics.is_voting.set(participation.is_voting(chain).into());
        }
        // The view changes only under this lock, so the next leader's term cannot end by mistake.
        let mut pacemaker = leaders.pacemaker.lock();
        let (terms, view) = (pacemaker.list_own_objections(), *views.borrow());
        let is_due =
            |(ended, time): (View, Instant)| ended != view || time.elapsed() >= RETRY_INTERVAL;
        let has_proposal =
            || speculation.blocks.find_first_arrival(|it| it == view.get()).is_some();
        if pacemaker.should_nullify(has_proposal, Instant::now()) && last_expiry.is_none_or(is_due)
        {
            last_expiry = Some((view, Instant::now()));
            leaders.clock.set_expired(true);
        }
        let report = pacemaker.build_report(Instant::now());
        drop(pacemaker);
        let is_new = |(sent_terms, sent_report): &(Vec<u64>, Report)| {
            !sent_terms.ends_with(&terms) || *sent_report != report
        };
        if sent.as_ref().is_none_or(is_new) {
            sender.send(Recipients::All, encode_heartbeat(terms.clone(), report), true);
            sent = Some((terms, report));
        }
    }
}

/// The library resolves [`Recipients::All`] to the peers that are connected.
fn record_connections(leaders: &Leaders, sender: &mut impl LimitedSender<PublicKey = PublicKey>) {
    let Ok(peers) = sender.check(Recipients::All).map(|checked| checked.recipients()) else {
        return;
    };
    let indexes = peers.iter().filter_map(|peer| leaders.scheme.participants().index(peer));
    leaders.pacemaker.lock().record_connections(indexes.map(usize::from).collect());
}

fn check_leader(chain: &Chain, leaders: &Leaders, speculation: &Speculation) {
    let now = Instant::now();
    let head_view = chain.get_view().get_head_in_epoch().map_or(0, |head| head.header.view);
    let backlog = chain.mempool.count_backlog();
    let mut pacemaker = leaders.pacemaker.lock();
    pacemaker.set_backlog(backlog);
    leaders.clock.set_slowdown(pacemaker.get_slowdown());
    pacemaker.record_head(head_view, now);
    pacemaker.detect_offline_operators(now);
    let deadline = pacemaker.check_deadline(now);
    drop(pacemaker);
    let is_stalled = (deadline.waiting_limit)
        .is_some_and(|limit| has_executable(chain, chain.mempool.list_owned(), ..limit));
    let has_omitted = (deadline.unproposed_range)
        .is_some_and(|arrivals| has_unproposed(chain, leaders, speculation, arrivals));
    if is_stalled || has_omitted {
        tracing::debug!(term = deadline.term, is_stalled, has_omitted, "objecting to a term");
        leaders.pacemaker.lock().record_own_objection(deadline.term);
    }
}

fn encode_heartbeat(mut terms: Vec<u64>, report: Report) -> Vec<u8> {
    terms.resize(MAX_LISTED_OBJECTIONS, NO_TERM);
    encode(&(terms, report))
}

/// A heartbeat of an earlier release has no report.
fn decode_heartbeat(bytes: &[u8]) -> Option<(Vec<u64>, Option<Report>)> {
    let (terms, mut rest) = bytes.split_at(bytes.len().min(MAX_OBJECTION_BYTES));
    Some((decode(terms).ok()?, Report::deserialize(&mut rest).ok()))
}

fn record_heartbeat(leaders: &Leaders, peer: &PublicKey, bytes: &[u8]) -> Option<()> {
    let operator = leaders.scheme.participants().index(peer)?.get() as usize;
    let ((terms, report), now) = (decode_heartbeat(bytes)?, Instant::now());
    let mut pacemaker = leaders.pacemaker.lock();
    pacemaker.record_heartbeat(operator, &terms, now);
    pacemaker.record_report(operator, report?, now);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeats_are_compatible_with_releases_that_list_no_suspects() {
        assert_eq!(decode_heartbeat(&encode(&vec![7_u64])), Some((vec![7], None)));
        let report = Report { suspects: [2, 63].into_iter().collect(), is_lagging: true };
        let encoded = encode_heartbeat(vec![7], report);
        let terms: Vec<u64> = decode(&encoded[..MAX_OBJECTION_BYTES]).unwrap();
        assert_eq!(terms[..2], [7, NO_TERM]);
        assert_eq!(decode_heartbeat(&encoded), Some((terms, Some(report))));
    }
}
