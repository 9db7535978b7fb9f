//! Builds checkpoints in the replica process, for the guard to post.

use anyhow::Context as _;
use tovana_ledger::Queries;
use tovana_ledger::schedule::LogPosition;
use tovana_protocol::base::Checkpoint;
use tovana_protocol::{Address, Amount, CertifiedHeader, merkle};
use tovana_replica::{Replica, View};

use super::Backlog;
use super::expedited::WaitingWithdrawals;
use crate::link::messages::{GetBacklog, ProveCheckpoint};
use crate::replica_process::ReplicaContext;

/// Bounds the work of one call during a mass exit.
const MAX_SUMMED_FEE_COUNT: usize = 1_024;

/// The longest checkpoint that the next base block could admit.
struct Draft {
    start: LogPosition,
    end: CertifiedHeader,
    backlog: Backlog,
}

pub(crate) fn find_backlog(
    context: &ReplicaContext,
    view: &View,
    GetBacklog { start }: GetBacklog,
) -> anyhow::Result<Option<(Backlog, Vec<Address>)>> {
    let draft = draft_checkpoint(&context.replica, view, start)?;
    Ok(draft.map(|Draft { backlog, .. }| {
        let withdrawals = find_waiting_withdrawals(context, view, backlog.start_count);
        (Backlog { withdrawals, ..backlog }, view.committee.get_operators().to_vec())
    }))
}

fn find_waiting_withdrawals(
    context: &ReplicaContext,
    view: &View,
    start_count: u64,
) -> Option<WaitingWithdrawals> {
    let samples = context.fronting.samples.lock();
    let first_sequence = samples.count_withdrawals(start_count);
    let arrival_height = samples.find_arrival_height(first_sequence);
    drop(samples);
    let fees = (view.state.list_newest_pending_withdrawals().take(MAX_SUMMED_FEE_COUNT))
        .take_while(|pending| pending.sequence >= first_sequence)
        .map(|pending| pending.withdrawal.fee)
        .reduce(Amount::saturating_add)?;
    let arrival_height = arrival_height.unwrap_or_else(|| context.base.get_tip_height());
    Some(WaitingWithdrawals { arrival_height, fees })
}

/// Returns `None` if the replica's log does not extend `start`.
fn draft_checkpoint(
    replica: &Replica,
    view: &View,
    start: LogPosition,
) -> anyhow::Result<Option<Draft>> {
    let start_count = start.log.get_leaf_count();
    let newest = view.certified.clone();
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
    let backlog =
        Backlog { start_count, end_count, oldest_height: first.base_height, withdrawals: None };
    Ok(Some(Draft { start, end, backlog }))
}

pub(crate) fn prove_checkpoint(
    context: &ReplicaContext,
    view: &View,
    request: ProveCheckpoint,
) -> anyhow::Result<Checkpoint> {
    let draft = draft_checkpoint(&context.replica, view, request.start)?;
    let draft = draft.context("the log no longer extends the admitted one")?;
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
        extension: request.rules.prove_extension(&log),
        poster_key: request.poster_key,
        certified_header: end,
    })
}
