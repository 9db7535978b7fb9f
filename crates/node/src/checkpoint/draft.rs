//! Builds checkpoints in the replica process, for the guard to post.

use std::ops::Range;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_guard::side_chain::LogId;
use tovana_ledger::Queries;
use tovana_ledger::schedule::LogPosition;
use tovana_protocol::base::Checkpoint;
use tovana_protocol::{Address, Amount, BaseHeight, CertifiedHeader, merkle};
use tovana_replica::{Replica, View};

use super::Backlog;
use super::expedited::WaitingWithdrawals;
use crate::link::messages::{FindConflict, GetBacklog, GetCustodyLog, ProveCheckpoint};
use crate::replica_process::ReplicaContext;

/// Bounds the work of one call during a mass exit.
const MAX_SUMMED_FEE_COUNT: usize = 1_024;

/// Where a checkpoint ends, unless its epoch ends earlier.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum CheckpointLimit {
    Head,
    /// The last header with at most this many segments.
    SegmentCount(u64),
    /// The first header that imports this height, or else the head.
    BaseHeight(BaseHeight),
}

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
    let draft = draft_checkpoint(&context.replica, view.certified.clone(), start)?;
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

/// Returns `None` if the replica's log up to `newest` does not extend `start`.
fn draft_checkpoint(
    replica: &Replica,
    newest: Option<CertifiedHeader>,
    start: LogPosition,
) -> anyhow::Result<Option<Draft>> {
    let start_count = start.log.get_leaf_count();
    let Some(newest) = newest.filter(|newest| newest.header.segment_count > start_count) else {
        return Ok(None);
    };
    if !replica.follows_log(start.log.compute_root(), start_count)? {
        return Ok(None);
    }
    let first = replica.get_covering_header(start_count)?;
    let first = first.with_context(|| format!("no header covers segment {start_count}"))?.header;
    // Only the committee that the previous checkpoint named can certify this one.
    let epoch_end = replica.get_epoch_end(first.epoch).map(|end| end.certified_header);
    let end = (epoch_end.filter(|end| end.header.segment_count <= newest.header.segment_count))
        .unwrap_or(newest);
    let end_count = end.header.segment_count;
    let backlog =
        Backlog { start_count, end_count, oldest_height: first.base_height, withdrawals: None };
    Ok(Some(Draft { start, end, backlog }))
}

/// Returns the first header that imports `height`, among those that cover the segments at `indexes`.
fn find_importing_header(
    replica: &Replica,
    mut indexes: Range<u64>,
    height: BaseHeight,
) -> anyhow::Result<Option<CertifiedHeader>> {
    let mut found = None;
    while !indexes.is_empty() {
        let index = indexes.start.midpoint(indexes.end);
        match replica.get_covering_header(index)?.filter(|it| it.header.base_height >= height) {
            Some(certified) => (found, indexes.end) = (Some(certified), index),
            None => indexes.start = index + 1,
        }
    }
    Ok(found)
}

pub(crate) fn prove_checkpoint(
    context: &ReplicaContext,
    view: &View,
    request: ProveCheckpoint,
) -> anyhow::Result<Option<Checkpoint>> {
    let newest = match request.limit {
        CheckpointLimit::Head => view.certified.clone(),
        CheckpointLimit::SegmentCount(count) => context.replica.find_last_header(count)?,
        CheckpointLimit::BaseHeight(height) => {
            let indexes = request.start.log.get_leaf_count()..view.header.segment_count;
            find_importing_header(&context.replica, indexes, height)?.or(view.certified.clone())
        }
    };
    let Some(draft) = draft_checkpoint(&context.replica, newest, request.start)? else {
        return Ok(None);
    };
    let Draft { start, end, backlog: Backlog { start_count, end_count, .. } } = draft;
    let (epoch, log_root) = (end.header.epoch, end.header.log_root);
    let digests =
        (context.replica.get_segment_digests(log_root, end_count, start_count..end_count)?)
            .with_context(|| format!("segments {start_count}..{end_count} are not stored"))?;
    let mut log = merkle::Tree::from_accumulator(&start.log);
    digests.into_iter().for_each(|digest| log.append(digest));
    let committee = context.replica.get_committee(epoch);
    Ok(Some(Checkpoint {
        committee: committee.with_context(|| format!("epoch {epoch} has no committee"))?,
        extension: request.rules.prove_extension(&log),
        poster_key: request.poster_key,
        certified_header: end,
    }))
}

pub(crate) fn get_custody_log(
    context: &ReplicaContext,
    _: &View,
    GetCustodyLog {}: GetCustodyLog,
) -> anyhow::Result<Option<LogId>> {
    let statement = context.replica.get_custody_statement()?;
    Ok(statement.map(|it| LogId { root: it.log_root, segment_count: it.segment_count }))
}

pub(crate) fn find_conflict(
    context: &ReplicaContext,
    _: &View,
    FindConflict { logs }: FindConflict,
) -> anyhow::Result<Option<LogId>> {
    for log in logs {
        if context.replica.conflicts_with_log(log.root, log.segment_count)? {
            return Ok(Some(log));
        }
    }
    Ok(None)
}
