//! Posts the next checkpoint when this node is on duty.

use anyhow::Context as _;
use tovana_broadcaster::{Class, Post};
use tovana_guard::settlement::{Duty, SettledView, get_round_blocks};
use tovana_ledger::Rules;
use tovana_ledger::schedule::{self, LogPosition};
use tovana_protocol::base::{Checkpoint, Tag};
use tovana_protocol::{Parameters, merkle};

use crate::{Context, Service};
use tovana_transport::run_blocking;

/// Every 10 blocks by default. The previous checkpoint must be final before the next is built.
fn get_checkpoint_interval(parameters: &Parameters) -> u32 {
    (parameters.availability_window / 72).max(parameters.confirmations)
}

pub(crate) fn build_services(_: &Context) -> Vec<Service> {
    vec![Service::from_task("checkpoint", run)]
}

async fn run(context: Context) -> anyhow::Result<()> {
    loop {
        let view = context.settlement.wait_for_height(context.base.get_finalized_height()).await;
        let height = view.height;
        if is_on_duty(&context, &view) {
            let start = schedule::get_admitted_position(&view.records);
            drop(view);
            post_checkpoint(&context, start).await?;
        }
        context.settlement.wait_for_height(height.next()).await;
    }
}

fn is_on_duty(context: &Context, view: &SettledView) -> bool {
    let parameters = &context.genesis.parameters;
    let last_height = schedule::get_last_checkpoint_height(&view.records);
    let next_height = view.height.add_blocks(parameters.confirmations);
    let due_height = last_height.add_blocks(get_checkpoint_interval(parameters));
    let round = next_height.count_blocks_since(due_height) / get_round_blocks(parameters);
    // The log's length varies, so it spreads the duty where a regular height would not.
    let task_index = schedule::get_admitted_position(&view.records).weight;
    let duty = Duty::new(&context.replica.get_view().committee, &context.keys.get_address());
    next_height >= due_height && duty.is_on_duty(task_index, round)
}

/// Returns once settlement has seen this checkpoint, or another one that makes it obsolete.
async fn post_checkpoint(context: &Context, start: LogPosition) -> anyhow::Result<()> {
    let position = start.clone();
    let checkpoint = run_blocking(context, move |context| build_checkpoint(context, &position));
    let Some(checkpoint) = checkpoint.await? else { return Ok(()) };
    let slack = context.genesis.parameters.availability_window / 8;
    let post = Post::from_tag(Class::Routine, &Tag::Checkpoint(Box::new(checkpoint)));
    let mut post = context
        .broadcaster
        .post(post.with_deadline(context.base.get_tip_height().add_blocks(slack)));
    let is_obsolete = |view: &SettledView| schedule::get_admitted_position(&view.records) != start;
    tokio::select! {
        confirmation = post.wait_for_finality() => {
            context.settlement.wait_for_height(confirmation?.position.height).await;
        }
        _ = context.settlement.wait_for_view(is_obsolete) => {}
    }
    Ok(())
}

/// Returns `None` if the replica's log does not extend `start`.
fn build_checkpoint(context: &Context, start: &LogPosition) -> anyhow::Result<Option<Checkpoint>> {
    let (replica, start_count) = (&context.replica, start.log.get_leaf_count());
    let newest = replica.get_view().certified.clone();
    let Some(newest) = newest.filter(|newest| newest.header.segment_count > start_count) else {
        return Ok(None);
    };
    if !replica.follows_log(start.log.compute_root(), start_count)? {
        return Ok(None);
    }
    // Only the committee that the previous checkpoint named can certify this one.
    let first = replica.get_covering_header(start_count)?;
    let epoch =
        first.with_context(|| format!("no header covers segment {start_count}"))?.header.epoch;
    let certified_header = replica.get_epoch_end(epoch).map_or(newest, |end| end.certified_header);
    let header = &certified_header.header;
    let range = start_count..header.segment_count;
    let digests = replica.get_segment_digests(header.log_root, range.end, range)?;
    let mut log = merkle::Tree::from_accumulator(&start.log);
    digests.context("the log has a gap")?.into_iter().for_each(|digest| log.append(digest));
    Ok(Some(Checkpoint {
        committee: replica
            .get_committee(epoch)
            .with_context(|| format!("epoch {epoch} has no committee"))?,
        extension: Rules::from_genesis(&context.genesis).prove_extension(&log),
        poster_key: context.keys.payout.get_output_key(),
        certified_header,
    }))
}
