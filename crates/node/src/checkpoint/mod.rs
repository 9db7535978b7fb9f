//! Posts checkpoints of the replica's log, so that it settles before forced progress is near, and so
//! that operators can front its withdrawals. Where that fails, it posts prefixes, and then the seal.

mod custody;
pub(crate) mod draft;
mod duty;
mod expedited;
mod prefix;
pub(crate) mod seal;
pub(crate) mod takeover;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use anyhow::Context as _;
use tovana_broadcaster::{Bidding, Class, Post, PostHandle};
use tovana_chain::ToBitcoin;
use tovana_guard::health::Duty;
use tovana_ledger::schedule::{self, BlockContext, LogPosition, ScheduleError};
use tovana_ledger::{Config, Queries};
use tovana_protocol::base::{Checkpoint, Tag, Transaction};
use tovana_protocol::{Address, Amount, BaseHeight, Parameters};
use tovana_signatures::SignatureCache;
use tovana_state::{ReadStore, Store};
use tovana_transport::run_blocking;

use self::draft::CheckpointLimit;
pub(crate) use self::duty::Backlog;
use self::duty::CheckpointDuty;
use crate::link::log_copy::copy_silent_log;
use crate::link::messages::{GetBacklog, GetCustodyLog, ProveCheckpoint, ReplicaStatus};
use crate::{Context, NodeKind, Service};

/// Above a checkpoint of the largest committee. It saves decoding posted data.
const MAX_CHECKPOINT_BYTES: usize = 16 * 1024;

/// A checkpoint is projected again at each tip until its block is final.
static VOTES: LazyLock<SignatureCache> = LazyLock::new(SignatureCache::default);

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let mut services = vec![
        Service::from_task("checkpoint", post_checkpoints),
        Service::from_task("log-copy", copy_silent_log),
        Service::from_task("prefix", prefix::post_prefixes),
        Service::from_task("seal", seal::post_seals),
    ];
    if context.kind == NodeKind::Operator {
        services.extend(takeover::build_services(context));
    }
    services
}

/// A checkpoint of this node that has not confirmed, with the position from which it starts.
#[derive(Default)]
struct UnconfirmedPost(Option<(LogPosition, PostHandle)>);

impl UnconfirmedPost {
    /// Cancels the post unless it is still unconfirmed and starts at `start`.
    fn retain_start(&mut self, start: Option<&LogPosition>) {
        self.0.take_if(|(posted_start, handle)| {
            start != Some(posted_start) || handle.get_progress() != Ok(None)
        });
    }

    /// Posts a checkpoint from `start`, unless the previous one is still unconfirmed.
    async fn post_checkpoint(
        &mut self,
        context: &Context,
        start: &LogPosition,
        limit: CheckpointLimit,
        build_post: impl FnOnce(&Tag) -> Post,
    ) -> anyhow::Result<()> {
        if self.0.is_none() {
            let checkpoint = fetch_checkpoint(context, start.clone(), limit).await?;
            let checkpoint = checkpoint.context("the log no longer extends the admitted one")?;
            let tag = Tag::Checkpoint(Box::new(checkpoint));
            self.0 = Some((start.clone(), context.broadcaster.post(build_post(&tag))));
        }
        Ok(())
    }
}

async fn post_checkpoints(context: Context) -> anyhow::Result<()> {
    let (parameters, address) = (&context.genesis.parameters, context.keys.get_address());
    let mut duty = CheckpointDuty::new(parameters.clone(), address);
    // An expedited post may be stuck at its fee cap, which must not delay the regular one.
    let (mut regular, mut expedited) = (UnconfirmedPost::default(), UnconfirmedPost::default());
    loop {
        context.replica.wait_for_log().await;
        // The projection also covers the block that has just become final, which saves waiting for it.
        let finalized_height = context.base.get_finalized_height();
        context.settlement.wait_for_height(BaseHeight(finalized_height.0.saturating_sub(1))).await;
        let tip = context.base.get_tip_height();
        let start =
            run_blocking(&context, move |context| project_admitted_position(context, tip)).await?;
        let mut withdrawal_count = context.replica.get_status().withdrawal_count;
        let (mut backlog, mut operators) = fetch_backlog(&context, &start).await?;
        regular.retain_start(backlog.map(|_| &start));
        expedited.retain_start(backlog.map(|_| &start));
        let min_fee = duty.process_tip(tip, backlog, &operators);
        context.health.report(Duty::Checkpoint, duty.check_delay(tip));
        if let Some(min_fee) = min_fee {
            let build_post = |tag: &Tag| {
                Post::from_tag(Class::Routine, tag)
                    .with_deadline(tip.add_blocks(parameters.availability_window / 8))
                    .with_min_fee(min_fee.to_bitcoin())
            };
            let limit = fetch_limit(&context, backlog, tip).await?;
            regular.post_checkpoint(&context, &start, limit, build_post).await?;
        }
        // A withdrawal that arrives before the next block can still have its checkpoint in it.
        loop {
            let base_fee = Amount(context.broadcaster.get_status().fee_rate);
            let waiting = backlog.and_then(|backlog| backlog.withdrawals);
            if let Some(fee_cap) = waiting
                .and_then(|it| it.find_fee_cap(parameters, (&operators, address), tip, base_fee))
            {
                let build_post = |tag: &Tag| {
                    Post::from_tag(Class::Exit, tag)
                        .with_bidding(Bidding::Expedited)
                        .with_deadline(tip.next())
                        .with_fee_cap(fee_cap.to_bitcoin())
                };
                let limit = fetch_limit(&context, backlog, tip).await?;
                expedited.0.iter().for_each(|(_, post)| post.raise_fee_cap(fee_cap.to_bitcoin()));
                expedited.post_checkpoint(&context, &start, limit, build_post).await?;
            }
            let has_arrival =
                move |status: &ReplicaStatus| status.withdrawal_count != withdrawal_count;
            let may_post = context.kind == NodeKind::Operator && waiting.is_none();
            tokio::select! {
                biased;
                () = context.base.wait_for_tip(tip.next()) => break,
                status = context.replica.wait_for_status(has_arrival), if may_post => {
                    withdrawal_count = status.withdrawal_count;
                }
            }
            (backlog, operators) = fetch_backlog(&context, &start).await?;
        }
    }
}

/// After an outage, receipts resume once the overdue operations have settled. A checkpoint settles
/// only as a whole, and the imports of three days take 50 heights, so such a backlog is divided.
///
/// A quorum can falsify the heights by which it is divided, so a watcher's first part is its whole
/// custody log, which has `custody_count` segments.
fn select_limit(
    (records, parameters): (&impl ReadStore, &Parameters),
    backlog: Backlog,
    tip: BaseHeight,
    custody_count: u64,
) -> CheckpointLimit {
    let is_long = tip.count_blocks_since(backlog.oldest_height) > parameters.inclusion_timeout
        && schedule::find_unsealed_height(records, parameters).is_some();
    match is_long {
        false => CheckpointLimit::Head,
        true if custody_count > backlog.start_count => CheckpointLimit::SegmentCount(custody_count),
        true => CheckpointLimit::BaseHeight(
            backlog.oldest_height.add_blocks(parameters.availability_window),
        ),
    }
}

async fn fetch_limit(
    context: &Context,
    backlog: Option<Backlog>,
    tip: BaseHeight,
) -> anyhow::Result<CheckpointLimit> {
    let Some(backlog) = backlog else { return Ok(CheckpointLimit::Head) };
    let custody_count = match context.kind {
        NodeKind::Operator => 0,
        NodeKind::Watcher => fetch_custody_count(context).await?,
    };
    let schedule = (&context.settlement.get_view().records, &context.genesis.parameters);
    Ok(select_limit(schedule, backlog, tip, custody_count))
}

async fn fetch_custody_count(context: &Context) -> anyhow::Result<u64> {
    let recorded = context.seal_status.custody.get_record().log;
    Ok(context.replica.query_log(GetCustodyLog { recorded }).await?.0.log.segment_count)
}

/// Also returns the operators, or none if there is no backlog.
async fn fetch_backlog(
    context: &Context,
    start: &LogPosition,
) -> anyhow::Result<(Option<Backlog>, Vec<Address>)> {
    let (backlog, operators) =
        context.replica.query_log(GetBacklog { start: start.clone() }).await?.unzip();
    Ok((backlog, operators.unwrap_or_default()))
}

/// Returns `None` if no header within `limit` extends `start`.
async fn fetch_checkpoint(
    context: &Context,
    start: LogPosition,
    limit: CheckpointLimit,
) -> anyhow::Result<Option<Checkpoint>> {
    let settled = context.settlement.get_view();
    let rules = schedule::get_config(&settled.records, &settled.ledger).rules;
    let poster_key = context.keys.payout.get_output_key();
    context.replica.query_log(ProveCheckpoint { start, limit, poster_key, rules }).await
}

/// Runs the schedule over the unfinalized blocks. A checkpoint that started at the final position
/// would be void whenever one of them holds another checkpoint.
fn project_admitted_position(context: &Context, tip: BaseHeight) -> anyhow::Result<LogPosition> {
    let (view, parameters) = (context.settlement.get_view(), &context.genesis.parameters);
    let mut records = view.records.clone();
    for height in (view.height.next().0..=tip.0).map(BaseHeight) {
        let Some(block) = context.base.get_block(height)? else { break };
        schedule::begin_block(&mut records, parameters, height);
        for transaction in &block.block.txdata {
            let script = transaction.output.last().map(|output| output.script_pubkey.as_bytes());
            let script = script.filter(|script| script.len() <= MAX_CHECKPOINT_BYTES);
            if let Some(tag @ Tag::Checkpoint(_)) = script.and_then(Tag::from_script) {
                // A refused checkpoint is a no-op.
                let _ = admit_checkpoint(&mut records, &view.ledger, height, &tag);
            }
        }
    }
    Ok(schedule::get_admitted_position(&records))
}

fn admit_checkpoint(
    records: &mut impl Store,
    ledger: &impl Queries,
    height: BaseHeight,
    tag: &Tag,
) -> Result<(), ScheduleError> {
    let Config { network_id, parameters, .. } = &schedule::get_config(records, ledger);
    let committee = schedule::find_ledger_committee(records, ledger, tag);
    let block =
        BlockContext { network_id, parameters, height, ledger_committee: committee.as_ref() };
    let transaction = Transaction::new(Vec::new(), Vec::new());
    schedule::observe_tag(records, &block, &transaction, tag, |signer, message, signature| {
        VOTES.verify_signature(signer, message, signature)
    })
}
