//! Builds checkpoints from the replica's log, for the guard to post.

use std::ops::Range;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_guard::settlement::custody_record::CustodyRecord;
use tovana_guard::settlement::log_audit::{LogEnd, weigh_postable_segment};
use tovana_guard::side_chain::LogId;
use tovana_ledger::Queries;
use tovana_ledger::schedule::LogPosition;
use tovana_protocol::base::Checkpoint;
use tovana_protocol::{Address, Amount, BaseHeight, CertifiedHeader, merkle};
use tovana_replica::{CertifiedLog, StoredLog, View};

use super::Backlog;
use super::expedited::WaitingWithdrawals;
use crate::link::log_copy::LogQuery;
use crate::link::messages::{CheckIncrement, GetBacklog, GetCustodyLog, ProveCheckpoint};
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
    let draft = draft_checkpoint(&context.replica.get_stored_log(), view.certified.clone(), start)?;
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

/// Returns `None` if `log` up to `newest` does not extend `start`.
fn draft_checkpoint(
    log: &impl CertifiedLog,
    newest: Option<CertifiedHeader>,
    start: LogPosition,
) -> anyhow::Result<Option<Draft>> {
    let start_count = start.log.get_leaf_count();
    let Some(newest) = newest.filter(|newest| newest.header.segment_count > start_count) else {
        return Ok(None);
    };
    if !log.follows_log(start.log.compute_root(), start_count)? {
        return Ok(None);
    }
    let first = log.get_covering_header(start_count)?;
    let first = first.with_context(|| format!("no header covers segment {start_count}"))?.header;
    // Only the committee that the previous checkpoint named can certify this one.
    let end = (log.get_epoch_end(first.epoch)?)
        .filter(|end| end.header.segment_count <= newest.header.segment_count)
        .unwrap_or(newest);
    let end_count = end.header.segment_count;
    let backlog =
        Backlog { start_count, end_count, oldest_height: first.base_height, withdrawals: None };
    Ok(Some(Draft { start, end, backlog }))
}

/// Returns the first header that imports `height`, among those that cover the segments at `indexes`.
fn find_importing_header(
    log: &impl CertifiedLog,
    mut indexes: Range<u64>,
    height: BaseHeight,
) -> anyhow::Result<Option<CertifiedHeader>> {
    let mut found = None;
    while !indexes.is_empty() {
        let index = indexes.start.midpoint(indexes.end);
        match log.get_covering_header(index)?.filter(|it| it.header.base_height >= height) {
            Some(certified) => (found, indexes.end) = (Some(certified), index),
            None => indexes.start = index + 1,
        }
    }
    Ok(found)
}

pub(super) fn prove_checkpoint(
    log: &impl CertifiedLog,
    request: ProveCheckpoint,
) -> anyhow::Result<Option<Checkpoint>> {
    let Some(head) = log.get_head()? else { return Ok(None) };
    let newest = match request.limit {
        CheckpointLimit::Head => Some(head),
        CheckpointLimit::SegmentCount(count) => log.find_last_header(count)?,
        CheckpointLimit::BaseHeight(height) => {
            let indexes = request.start.log.get_leaf_count()..head.header.segment_count;
            find_importing_header(log, indexes, height)?.or(Some(head))
        }
    };
    let Some(draft) = draft_checkpoint(log, newest, request.start)? else { return Ok(None) };
    let Draft { start, end, backlog: Backlog { start_count, end_count, .. } } = draft;
    let (epoch, is_stored) = (end.header.epoch, log.follows_log(end.header.log_root, end_count)?);
    anyhow::ensure!(is_stored, "segments {start_count}..{end_count} are not stored");
    let mut tree = merkle::Tree::from_accumulator(&start.log);
    log.read_digests(start_count..end_count)?.into_iter().for_each(|digest| tree.append(digest));
    let committee = log.get_committee(epoch)?;
    Ok(Some(Checkpoint {
        committee: committee.with_context(|| format!("epoch {epoch} has no committee"))?,
        extension: request.rules.prove_extension(&tree),
        poster_key: request.poster_key,
        certified_header: end,
    }))
}

impl LogQuery for GetBacklog {
    /// With no ledger state, it names no withdrawal and no operator, so the node waits for no turn.
    fn read_log(self, log: &StoredLog) -> anyhow::Result<Self::Response> {
        let draft = draft_checkpoint(log, log.get_head()?, self.start)?;
        Ok(draft.map(|draft| (draft.backlog, Vec::new())))
    }
}

impl LogQuery for ProveCheckpoint {
    fn read_log(self, log: &StoredLog) -> anyhow::Result<Self::Response> {
        prove_checkpoint(log, self)
    }
}

impl LogQuery for GetCustodyLog {
    fn read_log(self, log: &StoredLog) -> anyhow::Result<Self::Response> {
        // It is read first, so that a concurrent rollback shows in the next answer.
        let rollback_count = log.count_rollbacks()?;
        let signed_count = log.get_custody_statement()?.map_or(0, |it| it.segment_count);
        let LogId { root, segment_count } = self.recorded;
        let has_recorded = segment_count > signed_count && log.follows_log(root, segment_count)?;
        let last = log.find_last_header(if has_recorded { segment_count } else { signed_count })?;
        let (end, epoch) = last.map(|it| (LogEnd::from(&it.header), it.header.epoch)).unzip();
        let log = end.map(|end| end.log).unwrap_or_default();
        Ok((CustodyRecord { log, epoch: epoch.unwrap_or(0), rollback_count }, end))
    }
}

impl LogQuery for CheckIncrement {
    fn read_log(self, log: &StoredLog) -> anyhow::Result<Self::Response> {
        let Self { increment } = self;
        for LogEnd { log: id, .. } in [increment.start, increment.end] {
            if log.conflicts_with_log(id.root, id.segment_count)? {
                return Ok(false);
            }
        }
        let weights = (increment.get_segment_range())
            .map(|index| log.read_segment(index).map(|segment| weigh_postable_segment(&segment)));
        Ok(increment.has_weight(weights.sum::<Result<_, _>>()?))
    }
}
