//! Demands the data of checkpoints that this node could not download.
//!
//! Without that data it could neither judge a Claim nor defend its own.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tovana_broadcaster::{Class, Post};
use tovana_chain::ToBitcoin;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord};
use tovana_ledger::{Queries, Rules};
use tovana_protocol::base::{DemandGrant, Tag, WatcherDemand};
use tovana_protocol::{BaseHeight, Genesis};

use super::SettledView;
use crate::Guard;

pub(super) async fn run(guard: Guard) -> anyhow::Result<()> {
    // Until then the tip races ahead, and a new node would pay for data before it tried a download.
    guard.base.wait_until_synced().await;
    let mut heights = guard.base.subscribe();
    let mut views = guard.settlement.watch_view();
    let mut demand_heights = BTreeMap::new();
    loop {
        let demands = build_demands(&guard, &guard.settlement.get_view(), &mut demand_heights)?;
        let confirmations = try_join_all(demands.into_iter().map(|demand| {
            let mut post = guard.broadcaster.post(demand);
            async move { post.wait_for_finality().await }
        }));
        for confirmation in confirmations.await? {
            guard.settlement.wait_for_height(confirmation.position.height).await;
        }
        // Settlement may lag while the deadline comes closer, so both are watched.
        tokio::select! {
            result = heights.changed() => result?,
            result = views.changed() => result?,
        }
    }
}

pub(super) async fn grant_free_demands(guard: Guard) -> anyhow::Result<()> {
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
/// A cosigning watcher demands halfway through the window. Any other node pays, so it lets the
/// watchers go first. A node that has been away gets an eighth of the window to download, except
/// that a cosigning watcher never risks the last eighth.
fn choose_demand_height(
    checkpoint_height: BaseHeight,
    first_tip: BaseHeight,
    window: u32,
    is_free: bool,
) -> BaseHeight {
    let after_eighths = |count: u32| checkpoint_height.add_blocks(window * count / 8);
    let download_end = first_tip.add_blocks(window / 8);
    match is_free {
        true => download_end.clamp(after_eighths(4), after_eighths(7)),
        false => download_end.max(after_eighths(6)),
    }
}

/// `demand_heights` holds the result of [`choose_demand_height`] for each missing checkpoint.
fn build_demands(
    guard: &Guard,
    view: &SettledView,
    demand_heights: &mut BTreeMap<u64, BaseHeight>,
) -> anyhow::Result<Vec<Post>> {
    let (parameters, tip) = (&guard.genesis.parameters, guard.base.get_tip_height());
    let is_free = schedule::has_free_demands(&view.records, &guard.keys.get_address());
    let (previous_heights, mut missing) = (std::mem::take(demand_heights), Vec::new());
    for checkpoint in view.list_pending_checkpoints() {
        if checkpoint.availability != Availability::NotDemanded
            || tip.next() >= checkpoint.get_window_end(parameters)
            || guard.settlement.data.is_stored(&checkpoint)
        {
            continue;
        }
        let height = previous_heights.get(&checkpoint.index).copied().unwrap_or_else(|| {
            choose_demand_height(checkpoint.height, tip, parameters.availability_window, is_free)
        });
        demand_heights.insert(checkpoint.index, height);
        missing.extend((height <= tip).then_some(checkpoint));
    }
    let (Some(first), Some(last)) = (missing.first(), missing.last()) else {
        return Ok(Vec::new());
    };
    tracing::warn!(first = first.index, last = last.index, "demanding the data of checkpoints");
    let posts = if is_free {
        let demand =
            WatcherDemand::sign(&guard.network_id, &guard.keys.identity, first.index, last.index);
        vec![Post::from_tag(Class::Move, &Tag::WatcherDemand(demand))]
    } else {
        missing.iter().map(|checkpoint| build_paid_demand(&guard.genesis, checkpoint)).collect()
    };
    let deadline = BaseHeight(first.get_window_end(parameters).0 - 1);
    Ok(posts.into_iter().map(|post| post.with_deadline(deadline)).collect())
}

fn build_paid_demand(genesis: &Genesis, checkpoint: &CheckpointRecord) -> Post {
    let price = checkpoint.compute_demand_price(&Rules::from_genesis(genesis), &genesis.parameters);
    let outputs = checkpoint.build_demand_outputs(price);
    Post::from_outputs(Class::Move, outputs.iter().map(ToBitcoin::to_bitcoin).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returning_node_downloads_before_it_demands() {
        for (first_tip, expected) in [(6, [360, 540]), (400, [490, 540]), (600, [630, 690])] {
            let choose = |is_free| {
                choose_demand_height(BaseHeight(0), BaseHeight(first_tip), 720, is_free).0
            };
            assert_eq!([true, false].map(choose), expected);
        }
    }
}
