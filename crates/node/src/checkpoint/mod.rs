//! Posts checkpoints of the replica's log, so that it settles before forced progress is near.

pub(crate) mod draft;
mod duty;
pub(crate) mod takeover;

use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_chain::ToBitcoin;
use tovana_guard::health::Duty;
use tovana_guard::side_chain::SideChain;
use tovana_ledger::schedule::{self, BlockContext, LogPosition, ScheduleError};
use tovana_ledger::{Config, Queries};
use tovana_protocol::base::{Checkpoint, Tag, Transaction};
use tovana_protocol::{Address, BaseHeight};
use tovana_state::Store;
use tovana_transport::run_blocking;

pub(crate) use self::duty::Backlog;
use self::duty::CheckpointDuty;
use crate::link::messages::{GetBacklog, ProveCheckpoint};
use crate::{Context, NodeKind, Service};

/// Above a checkpoint of the largest committee. It saves decoding posted data.
const MAX_CHECKPOINT_BYTES: usize = 16 * 1024;

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let mut services = vec![Service::from_task("checkpoint", post_checkpoints)];
    if context.kind == NodeKind::Operator {
        services.extend(takeover::build_services(context));
    }
    services
}

async fn post_checkpoints(context: Context) -> anyhow::Result<()> {
    let parameters = &context.genesis.parameters;
    let mut duty = CheckpointDuty::new(parameters.clone(), context.keys.get_address());
    let mut unconfirmed: Option<(LogPosition, PostHandle)> = None;
    loop {
        context.replica.wait_for_head().await;
        context.settlement.wait_for_height(context.base.get_finalized_height()).await;
        let tip = context.base.get_tip_height();
        let start =
            run_blocking(&context, move |context| project_admitted_position(context, tip)).await?;
        let (backlog, operators) =
            context.replica.call(&GetBacklog { start: start.clone() }).await?.unzip();
        unconfirmed = unconfirmed.filter(|(posted_start, handle)| {
            backlog.is_some() && *posted_start == start && handle.get_progress() == Ok(None)
        });
        let min_fee = duty.process_tip(tip, backlog, &operators.unwrap_or_default());
        context.health.report(Duty::Checkpoint, duty.check_delay(tip));
        if let (Some(min_fee), None) = (min_fee, &unconfirmed) {
            let checkpoint = fetch_checkpoint(&context, start.clone()).await?;
            let post = Post::from_tag(Class::Routine, &Tag::Checkpoint(Box::new(checkpoint)))
                .with_deadline(tip.add_blocks(parameters.availability_window / 8))
                .with_min_fee(min_fee.to_bitcoin());
            unconfirmed = Some((start, context.broadcaster.post(post)));
        }
        context.base.wait_for_tip(tip.next()).await;
    }
}

async fn fetch_checkpoint(context: &Context, start: LogPosition) -> anyhow::Result<Checkpoint> {
    let settled = context.settlement.get_view();
    let rules = schedule::get_config(&settled.records, &settled.ledger).rules;
    let poster_key = context.keys.payout.get_output_key();
    context.replica.call(&ProveCheckpoint { start, poster_key, rules }).await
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
    schedule::observe_tag(records, &block, &transaction, tag, Address::verify_signature)
}
