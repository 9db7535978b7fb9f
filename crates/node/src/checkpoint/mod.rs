//! Posts checkpoints of the replica's log, so that it settles before forced progress is near.

mod duty;

use anyhow::Context as _;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_guard::health::Duty;
use tovana_ledger::schedule::{self, BlockContext, LogPosition};
use tovana_ledger::{Queries, Rules};
use tovana_protocol::base::{Checkpoint, Tag};
use tovana_protocol::{BaseHeight, CertifiedHeader, merkle};
use tovana_transport::run_blocking;

use self::duty::{Backlog, CheckpointDuty};
use crate::{Context, Service};

/// Above a checkpoint of the largest committee. It saves decoding posted data.
const MAX_CHECKPOINT_BYTES: usize = 16 * 1024;

/// The longest checkpoint that the next base block could admit.
struct Draft {
    start: LogPosition,
    end: CertifiedHeader,
    backlog: Backlog,
}

pub(crate) fn build_services(_: &Context) -> Vec<Service> {
    vec![Service::from_task("checkpoint", post_checkpoints)]
}

async fn post_checkpoints(context: Context) -> anyhow::Result<()> {
    let parameters = &context.genesis.parameters;
    let mut duty = CheckpointDuty::new(parameters.clone(), context.keys.get_address());
    let mut unconfirmed: Option<(LogPosition, PostHandle)> = None;
    loop {
        context.settlement.wait_for_height(context.base.get_finalized_height()).await;
        let tip = context.base.get_tip_height();
        let draft = run_blocking(&context, move |context| draft_checkpoint(context, tip)).await?;
        unconfirmed = unconfirmed.filter(|(start, handle)| {
            draft.as_ref().is_some_and(|draft| draft.start == *start)
                && handle.get_progress() == Ok(None)
        });
        let committee = context.replica.get_view().committee.clone();
        let backlog = draft.as_ref().map(|draft| draft.backlog);
        let min_fee = duty.process_tip(tip, backlog, committee.get_operators());
        context.health.report(Duty::Checkpoint, duty.check_delay(tip));
        if let (Some(draft), Some(min_fee), None) = (draft, min_fee, &unconfirmed) {
            let start = draft.start.clone();
            let checkpoint = run_blocking(&context, |context| prove_draft(context, draft)).await?;
            let post = Post::from_tag(Class::Routine, &Tag::Checkpoint(Box::new(checkpoint)))
                .with_deadline(tip.add_blocks(parameters.availability_window / 8))
                .with_min_fee(min_fee.to_bitcoin());
            unconfirmed = Some((start, context.broadcaster.post(post)));
        }
        context.base.wait_for_tip(tip.next()).await;
    }
}

/// Runs the schedule over the unfinalized blocks. A checkpoint that started at the final position
/// would be void whenever one of them holds another checkpoint.
fn project_admitted_position(context: &Context, tip: BaseHeight) -> anyhow::Result<LogPosition> {
    let (view, parameters) = (context.settlement.get_view(), &context.genesis.parameters);
    let (mut records, committee) = (view.records.clone(), view.ledger.get_committee());
    let (network_id, ledger_committee) = (&context.network_id, Some(&committee));
    for height in (view.height.next().0..=tip.0).map(BaseHeight) {
        let Some(block) = context.base.get_block(height)? else { break };
        schedule::begin_block(&mut records, parameters, height);
        let block_context = BlockContext { network_id, parameters, height, ledger_committee };
        for transaction in &block.block.txdata {
            let script = transaction.output.last().map(|output| output.script_pubkey.as_bytes());
            let script = script.filter(|script| script.len() <= MAX_CHECKPOINT_BYTES);
            if let Some(tag @ Tag::Checkpoint(_)) = script.and_then(Tag::from_script) {
                // A refused checkpoint is a no-op.
                let _ = schedule::observe_tag(
                    &mut records,
                    &block_context,
                    &transaction.to_protocol(),
                    &tag,
                    |signer, message, signature| signer.verify_signature(message, signature),
                );
            }
        }
    }
    Ok(schedule::get_admitted_position(&records))
}

/// Returns `None` if the replica's log does not extend the admitted one.
fn draft_checkpoint(context: &Context, tip: BaseHeight) -> anyhow::Result<Option<Draft>> {
    let (replica, start) = (&context.replica, project_admitted_position(context, tip)?);
    let start_count = start.log.get_leaf_count();
    let newest = replica.get_view().certified.clone();
    let Some(newest) = newest.filter(|newest| newest.header.segment_count > start_count) else {
        return Ok(None);
    };
    if !replica.follows_log(start.log.compute_root(), start_count)? {
        return Ok(None);
    }
    let first = replica.get_covering_header(start_count)?;
    let first = first.with_context(|| format!("no header covers segment {start_count}"))?.header;
    // Only the committee that the previous checkpoint named can certify this one.
    let end = replica.get_epoch_end(first.epoch).map_or(newest, |end| end.certified_header);
    let end_count = end.header.segment_count;
    let backlog = Backlog { start_count, end_count, oldest_height: first.base_height };
    Ok(Some(Draft { start, end, backlog }))
}

fn prove_draft(context: &Context, draft: Draft) -> anyhow::Result<Checkpoint> {
    let Draft { start, end, backlog: Backlog { start_count, end_count, .. } } = draft;
    let (epoch, log_root) = (end.header.epoch, end.header.log_root);
    let digests =
        (context.replica.get_segment_digests(log_root, end_count, start_count..end_count)?)
            .with_context(|| format!("segments {start_count}..{end_count} are not stored"))?;
    let mut log = merkle::Tree::from_accumulator(&start.log);
    digests.into_iter().for_each(|digest| log.append(digest));
    let committee = context.replica.get_committee(epoch);
    Ok(Checkpoint {
        committee: committee.with_context(|| format!("epoch {epoch} has no committee"))?,
        extension: Rules::from_genesis(&context.genesis).prove_extension(&log),
        poster_key: context.keys.payout.get_output_key(),
        certified_header: end,
    })
}
