//! Names and posts the prefixes that [`PrefixPlanner`] selects.

use tovana_broadcaster::{Class, Post};
use tovana_guard::settlement::prefix::{DataStatus, PrefixPlanner, count_posted_segments};
use tovana_guard::settlement::{Duty, SettledView, is_in_replica, post_prefix_data};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, Availability, CheckpointRecord};
use tovana_protocol::base::{Prefix, Tag};
use tovana_protocol::{Digest, Era};

use super::draft::CheckpointLimit;
use super::{admit_checkpoint, fetch_checkpoint, fetch_custody_count};
use crate::Context;

/// A demanded checkpoint, and the greatest length of the prefix that it needs.
type PrefixTask = (CheckpointRecord, u64);

pub(super) async fn post_prefixes(context: Context) -> anyhow::Result<()> {
    loop {
        context.settlement.wait_for_view(has_demand).await;
        context.base.wait_until_synced().await;
        let view = context.settlement.wait_for_height(context.base.get_finalized_height()).await;
        let height = view.height;
        match select_prefix(&context, &view).await {
            Ok(Some((prefix, max_count))) => {
                drop(view);
                tokio::select! {
                    result = post_prefix(&context, &prefix) => result?,
                    () = wait_until_superseded(&context, &prefix, max_count) => {}
                }
            }
            Ok(None) => {}
            // The replica's own duty reports that it does not answer.
            Err(error) => tracing::debug!("cannot select a prefix: {error:#}"),
        }
        context.settlement.wait_for_height(height.next()).await;
    }
}

fn has_demand(view: &SettledView) -> bool {
    view.list_pending_checkpoints().any(|checkpoint| is_demanded(&checkpoint))
}

pub(super) fn is_demanded(checkpoint: &CheckpointRecord) -> bool {
    matches!(checkpoint.availability, Availability::Demanded { .. })
}

async fn list_tasks(context: &Context, view: &SettledView) -> anyhow::Result<Vec<PrefixTask>> {
    let config = schedule::get_config(&view.records, &view.ledger);
    if schedule::get_active_era(&view.records, &config, view.height) < Era::Three {
        return Ok(Vec::new());
    }
    let planner = PrefixPlanner {
        duty: Duty::new(&view.ledger.get_committee(), &context.keys.get_address()),
        custody_count: fetch_custody_count(context).await?,
        has_live_quorum: context.replica.get_status().is_current,
    };
    let own_count = context.replica.count_log_segments().await?;
    let demanded: Vec<_> = (view.list_pending_checkpoints())
        .take_while(|checkpoint| checkpoint.get_segment_range().start < own_count)
        .filter(is_demanded)
        .collect();
    let (parameters, mut tasks) = (&context.genesis.parameters, Vec::new());
    for checkpoint in demanded {
        let status = DataStatus {
            is_stored: context.settlement.data.is_stored(&checkpoint),
            is_in_replica: is_in_replica(context, &checkpoint).await,
        };
        let max_count = planner.select_max_count(&view.records, parameters, &checkpoint, status);
        tasks.extend(max_count.map(|max_count| (checkpoint, max_count)));
    }
    Ok(tasks)
}

/// Returns the longest header of the replica's log that `task` allows.
pub(super) async fn fetch_prefix(
    context: &Context,
    (demanded, max_count): &PrefixTask,
) -> anyhow::Result<Option<Prefix>> {
    let limit = CheckpointLimit::SegmentCount(*max_count);
    let checkpoint = fetch_checkpoint(context, demanded.start.clone(), limit).await?;
    Ok(checkpoint.map(|checkpoint| Prefix { checkpoint_index: demanded.index, checkpoint }))
}

fn compute_header_digest(prefix: &Prefix) -> Digest {
    prefix.checkpoint.certified_header.header.compute_digest()
}

fn is_named(view: &SettledView, prefix: &Prefix) -> bool {
    let digest = compute_header_digest(prefix);
    schedule::get_prefix(&view.records, prefix.checkpoint_index, &digest).is_some()
}

pub(super) fn is_acceptable(view: &SettledView, prefix: &Prefix) -> bool {
    let tag = Tag::Prefix(Box::new(prefix.clone()));
    is_named(view, prefix)
        || admit_checkpoint(&mut view.records.clone(), &view.ledger, view.height, &tag).is_ok()
}

/// Also returns the `max_count` of the prefix's task.
async fn select_prefix(
    context: &Context,
    view: &SettledView,
) -> anyhow::Result<Option<(Prefix, u64)>> {
    for task @ (demanded, max_count) in &list_tasks(context, view).await? {
        if let Some(prefix) = fetch_prefix(context, task).await?
            && prefix.checkpoint.certified_header.header.segment_count
                > count_posted_segments(&view.records, demanded)
            && is_acceptable(view, &prefix)
        {
            return Ok(Some((prefix, *max_count)));
        }
    }
    Ok(None)
}

/// Completes once the task of `prefix` has ended, or an earlier checkpoint has a new one.
async fn wait_until_superseded(context: &Context, prefix: &Prefix, max_count: u64) {
    let (index, mut first_tasks) = (prefix.checkpoint_index, None);
    let mut view = context.settlement.get_view();
    loop {
        // The guard has the data, so a replica that does not answer stops no post.
        if let Ok(tasks) = list_tasks(context, &view).await {
            let tasks = tasks.iter().map(|(demanded, max_count)| (demanded.index, *max_count));
            let tasks = Vec::from_iter(tasks.filter(|task| task.0 <= index));
            if !tasks.contains(&(index, max_count))
                || *first_tasks.get_or_insert_with(|| tasks.clone()) != tasks
            {
                return;
            }
        }
        view = context.settlement.wait_for_height(view.height.next()).await;
    }
}

async fn post_prefix(context: &Context, prefix: &Prefix) -> anyhow::Result<()> {
    let index = prefix.checkpoint_index;
    if !is_named(&context.settlement.get_view(), prefix) {
        let segment_count = prefix.checkpoint.certified_header.header.segment_count;
        tracing::warn!(index, segment_count, "naming a prefix of a demanded checkpoint");
        let post = Post::from_tag(Class::Move, &Tag::Prefix(Box::new(prefix.clone())));
        let timeout_blocks = context.genesis.parameters.select_timeout;
        let post = post.with_deadline(context.base.get_tip_height().add_blocks(timeout_blocks));
        let confirmation = context.broadcaster.post(post).wait_for_finality().await?;
        context.settlement.wait_for_height(confirmation.position.height).await;
    }
    post_prefix_data(context, index, compute_header_digest(prefix)).await
}
