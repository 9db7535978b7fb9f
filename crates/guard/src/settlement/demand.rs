//! Demands the data of checkpoints that this node could not download.
//!
//! Without that data it could neither judge a Claim nor defend its own.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::FutureExt as _;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_chain::ToBitcoin;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord};
use tovana_ledger::{Queries, Rules};
use tovana_protocol::base::{DemandGrant, Tag, WatcherDemand};
use tovana_protocol::{BaseHeight, Genesis, Parameters};

use super::{Duty, SettledView, get_round_blocks};
use crate::Guard;

/// A download that has not failed gets this long before an attested checkpoint is demanded.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// The same, in the second half of `early_window`.
const URGENT_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// The demand for one checkpoint whose data is missing.
enum Demand {
    /// With the tip at which it is due.
    Scheduled(BaseHeight, Download),
    Posted {
        _handle: PostHandle,
    },
}

#[derive(Clone, Copy)]
struct Download {
    /// When the data was first found missing.
    start: Instant,
    /// The first missing segment, and since when it has been the first.
    missing: (Option<u64>, Instant),
    has_failed: bool,
}

impl Download {
    fn new(now: Instant) -> Self {
        Self { start: now, missing: (None, now), has_failed: false }
    }

    fn record_state(&mut self, missing_index: Option<u64>, has_failed: bool, now: Instant) {
        self.has_failed = has_failed;
        if missing_index != self.missing.0 {
            self.missing = (missing_index, now);
        }
    }

    /// Whether to demand an attested checkpoint now.
    ///
    /// A node that returns has every pending checkpoint to download at once, and its first requests
    /// may fail. So while it `is_catching_up`, it pays only for data that no peer serves. It may then
    /// miss an early settlement, as it would have if it had returned a little later.
    fn is_overdue(&self, timeout: Duration, is_catching_up: bool, now: Instant) -> bool {
        match is_catching_up {
            true => self.has_failed && now >= self.missing.1 + DOWNLOAD_TIMEOUT,
            false => self.has_failed || now >= self.start + timeout,
        }
    }
}

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    // Until then the tip races ahead, and a new node would pay for data before it tried a download.
    guard.base.wait_until_synced().await;
    let mut heights = guard.base.subscribe();
    let mut views = guard.settlement.watch_view();
    let mut failures = guard.settlement.data.failed_indexes.subscribe();
    let (mut demands, mut has_caught_up) = (BTreeMap::new(), false);
    loop {
        let view = guard.settlement.get_view();
        update_demands(&guard, &view, &mut demands, has_caught_up);
        // Settlement is usually about to apply the newest final block.
        has_caught_up |= demands.is_empty()
            && view.height.next() >= guard.base.get_finalized_height()
            && guard.side_chain.wait_until_synced().now_or_never().is_some();
        drop(view);
        // Settlement may lag while the deadline comes closer, so both are watched.
        tokio::select! {
            result = heights.changed() => result?,
            result = views.changed() => result?,
            result = failures.changed() => result?,
        }
    }
}

pub(super) async fn grant_free_demands(guard: Guard) -> anyhow::Result<()> {
    if Rules::from_genesis(&guard.genesis).has_watcher_registry() {
        return std::future::pending().await;
    }
    let own_address = guard.keys.get_address();
    let find_grantee = |view: &SettledView| {
        let roster = view.ledger.get_roster(view.ledger.get_imported_height())?;
        let is_free = |address: &_| schedule::has_free_demands(&view.records, address);
        roster
            .cosigning_watchers
            .into_iter()
            .find(|watcher| !is_free(watcher) && is_free(&own_address))
    };
    loop {
        guard.settlement.wait_for_view(|view| find_grantee(view).is_some()).await;
        let finalized_height = guard.base.get_finalized_height();
        let grantee = find_grantee(&*guard.settlement.wait_for_height(finalized_height).await);
        if let Some(grantee) = grantee {
            let grant = DemandGrant::sign(&guard.network_id, &guard.keys.identity, grantee);
            let mut post =
                guard.broadcaster.post(Post::from_tag(Class::Move, &Tag::DemandGrant(grant)));
            guard.settlement.wait_for_height(post.wait_for_finality().await?.position.height).await;
        }
    }
}

/// Returns the tip at which to demand a checkpoint that was first found missing at `first_tip`.
///
/// A cosigning watcher demands so early that it can be away for `challenge_window` blocks from just
/// before, download for an eighth of the window, and still have a move's time left. It never risks
/// the last eighth. Any other node pays, so it lets the watchers go first. Each paid demand burns
/// the price, so it also waits for its `paid_round`, but leaves an eighth and a move's time.
fn choose_demand_height(
    checkpoint_height: BaseHeight,
    first_tip: BaseHeight,
    parameters: &Parameters,
    paid_round: Option<u32>,
) -> BaseHeight {
    let count_eighths = |count: u32| parameters.availability_window * count / 8;
    let absence_blocks = parameters.challenge_window + parameters.select_timeout;
    // In a shorter window, no demand is early enough for such an absence.
    let free_delay_blocks =
        count_eighths(7).checked_sub(absence_blocks).unwrap_or(u32::MAX).min(count_eighths(4));
    let download_end = first_tip.count_blocks_since(checkpoint_height) + count_eighths(1);
    checkpoint_height.add_blocks(match paid_round {
        None => download_end.clamp(free_delay_blocks, count_eighths(7)),
        Some(round) => {
            let turn = count_eighths(6) + round * get_round_blocks(parameters);
            let last_turn =
                parameters.availability_window.saturating_sub(parameters.select_timeout);
            download_end.max(turn.min(last_turn.clamp(count_eighths(6), count_eighths(7))))
        }
    })
}

/// A node that returns after `early_height` gains nothing by haste.
fn choose_download_timeout(
    early_height: BaseHeight,
    tip: BaseHeight,
    window_blocks: u32,
) -> Duration {
    let is_urgent = (1..=window_blocks / 2).contains(&early_height.count_blocks_since(tip.next()));
    if is_urgent { URGENT_DOWNLOAD_TIMEOUT } else { DOWNLOAD_TIMEOUT }
}

/// No demand waits for another. Each is cancelled once its data arrives, another node's demand is
/// final, or its window ends. Once the last watcher's attestation is final, it is due as soon as
/// its download has failed or timed out.
fn update_demands(
    guard: &Guard,
    view: &SettledView,
    demands: &mut BTreeMap<u64, Demand>,
    has_caught_up: bool,
) {
    let (parameters, tip) = (&guard.genesis.parameters, guard.base.get_tip_height());
    let is_free = schedule::has_free_demands(&view.records, &guard.keys.get_address());
    // A node that is catching up sees old attestations, for data that it has yet to ask for.
    let find_early_height = |checkpoint: &CheckpointRecord| {
        schedule::get_early_height(&view.records, parameters, checkpoint.index).filter(|height| {
            tip.next() < *height || view.height >= guard.base.get_finalized_height()
        })
    };
    let (mut previous, mut due) = (std::mem::take(demands), Vec::new());
    for checkpoint in view.list_pending_checkpoints() {
        if checkpoint.availability != Availability::NotDemanded
            || tip.next() >= checkpoint.get_window_end(parameters)
            || guard.settlement.data.is_stored(&checkpoint)
            || schedule::has_started_execution(&view.records, checkpoint.index)
        {
            continue;
        }
        let mut demand = previous.remove(&checkpoint.index).unwrap_or_else(|| {
            let duty = Duty::new(&view.ledger.get_committee(), &guard.keys.get_address());
            let paid_round = (!is_free).then(|| duty.get_first_round(checkpoint.index));
            let height = choose_demand_height(checkpoint.height, tip, parameters, paid_round);
            Demand::Scheduled(height, Download::new(Instant::now()))
        });
        if let Demand::Scheduled(_, download) = &mut demand {
            let data = &guard.settlement.data;
            let missing_index =
                data.find_missing((&checkpoint).into(), checkpoint.get_segment_range());
            let has_failed = data.failed_indexes.borrow().contains(&checkpoint.index);
            download.record_state(missing_index, has_failed, Instant::now());
        }
        let is_early_due = |download: Download| {
            find_early_height(&checkpoint).is_some_and(|height| {
                let window_blocks = guard.genesis.era_2.map_or(0, |era| era.early_window);
                let timeout = choose_download_timeout(height, tip, window_blocks);
                download.is_overdue(timeout, !is_free && !has_caught_up, Instant::now())
            })
        };
        match demand {
            Demand::Scheduled(height, download) if height <= tip || is_early_due(download) => {
                due.push(checkpoint)
            }
            demand => drop(demands.insert(checkpoint.index, demand)),
        }
    }
    // A free demand covers a bounded range. A paid one names one checkpoint.
    let get_range_index = |checkpoint: &CheckpointRecord| {
        checkpoint.index / schedule::MAX_DEMANDED_CHECKPOINTS as u64
    };
    for checkpoints in
        due.chunk_by(|left, right| is_free && get_range_index(left) == get_range_index(right))
    {
        let (first, last) = (&checkpoints[0], &checkpoints[checkpoints.len() - 1]);
        tracing::warn!(first = first.index, last = last.index, "demanding the data of checkpoints");
        let post = if is_free {
            let demand = WatcherDemand::sign(
                &guard.network_id,
                &guard.keys.identity,
                first.index,
                last.index,
            );
            Post::from_tag(Class::Move, &Tag::WatcherDemand(demand))
        } else {
            build_paid_demand(&guard.genesis, first)
        };
        let window_end = first.get_window_end(parameters);
        let due_height = find_early_height(first).map_or(window_end, |it| it.min(window_end));
        let deadline = BaseHeight(due_height.0 - 1);
        let handle = guard.broadcaster.post(post.with_deadline(deadline));
        demands.extend(
            checkpoints
                .iter()
                .map(|checkpoint| (checkpoint.index, Demand::Posted { _handle: handle.clone() })),
        );
    }
}

fn build_paid_demand(genesis: &Genesis, checkpoint: &CheckpointRecord) -> Post {
    let price = checkpoint.compute_demand_price(&Rules::from_genesis(genesis), &genesis.parameters);
    let outputs = checkpoint.build_demand_outputs(price);
    Post::from_outputs(Class::Move, outputs.iter().map(ToBitcoin::to_bitcoin).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_height(first_tip: u32, is_free: bool) -> u32 {
        let (parameters, paid_round) = (Parameters::default(), (!is_free).then_some(0));
        choose_demand_height(BaseHeight(0), BaseHeight(first_tip), &parameters, paid_round).0
    }

    #[test]
    fn each_round_of_paid_demands_is_final_before_the_next() {
        let parameters = Parameters::default();
        let heights = [0, 1, 6, 9].map(|round| {
            choose_demand_height(BaseHeight(0), BaseHeight(6), &parameters, Some(round)).0
        });
        assert_eq!(heights, [540, 552, 612, 630]);
    }

    #[test]
    fn download_is_cut_short_only_while_a_demand_can_still_stop_early_settlement() {
        let is_urgent = |tip| {
            choose_download_timeout(BaseHeight(100), BaseHeight(tip), 20) == URGENT_DOWNLOAD_TIMEOUT
        };
        assert_eq!([86, 89, 98, 99, 120].map(is_urgent), [false, true, true, false, false]);
    }

    #[test]
    fn node_that_is_catching_up_pays_only_for_data_that_no_peer_serves() {
        let start = Instant::now();
        let mut download = Download::new(start);
        // The seconds since the start, the first missing segment, and whether a request has failed.
        for (seconds, missing_index, has_failed, expected) in [
            (2, 0, false, false),
            (100, 0, false, false),
            (101, 10, true, false),
            (150, 20, true, false),
            (209, 20, true, false),
            (210, 20, true, true),
        ] {
            let now = start + Duration::from_secs(seconds);
            download.record_state(Some(missing_index), has_failed, now);
            assert_eq!(
                download.is_overdue(URGENT_DOWNLOAD_TIMEOUT, true, now),
                expected,
                "{seconds}"
            );
            assert!(download.is_overdue(URGENT_DOWNLOAD_TIMEOUT, false, now));
        }
    }

    #[test]
    fn returning_node_downloads_before_it_demands() {
        for (first_tip, expected) in [(6, [120, 540]), (400, [490, 540]), (600, [630, 690])] {
            assert_eq!([true, false].map(|is_free| choose_height(first_tip, is_free)), expected);
        }
    }

    #[test]
    fn watcher_that_is_away_for_the_challenge_window_demands_in_time() {
        let Parameters { challenge_window, availability_window, select_timeout, .. } =
            Parameters::default();
        // It leaves just before its demand is due, returns, and does the same again.
        for first_absence in 0..=challenge_window {
            let first_return = choose_height(5, true) - 1 + first_absence;
            let second_departure = choose_height(first_return, true).max(first_return + 1) - 1;
            let second_return = second_departure + challenge_window - first_absence;
            let height = choose_height(second_return, true).max(second_return);
            assert!(height + select_timeout < availability_window, "it demands at {height}");
        }
    }
}
