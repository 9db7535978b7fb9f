//! Runs the [`Audit`] after each final base block, and publishes what it covers.

use tokio::task::block_in_place;
use tovana_guard::side_chain::LogId;
use tovana_protocol::Segment;
use tovana_replica::{Replica, StoreError};

use super::audit::{Audit, OwnLog, SettlementSummary, Suspension};
use crate::link::messages::GetSettlementSummary;
use crate::replica_process::ReplicaContext;

impl OwnLog for Replica {
    fn has_prefix(&self, log: LogId) -> Result<bool, StoreError> {
        self.follows_log(log.root, log.segment_count)
    }

    fn read_segment(&self, index: u64) -> Result<Option<Segment>, StoreError> {
        self.get_segment(index)
    }
}

pub(crate) async fn audit_checkpoints(context: ReplicaContext) -> anyhow::Result<()> {
    let mut audit = Audit::new(block_in_place(|| context.replica.get_audit_cursor())?);
    let mut summary = context.guard.call(&GetSettlementSummary { known_height: None }).await?;
    let mut views = context.replica.watch_view();
    loop {
        let request = GetSettlementSummary { known_height: Some(summary.progress.height) };
        let mut next_summary = std::pin::pin!(context.guard.call(&request));
        summary = loop {
            views.mark_unchanged();
            let suspension = block_in_place(|| publish_coverage(&context, &mut audit, &summary))?;
            // A replica that is behind the checkpoints may catch up before the next base block.
            let may_catch_up =
                matches!(suspension, Some(Suspension::UnknownState | Suspension::OtherLog(_)));
            tokio::select! {
                result = &mut next_summary => break result?,
                result = views.changed(), if may_catch_up => result?,
            }
        };
    }
}

fn publish_coverage(
    context: &ReplicaContext,
    audit: &mut Audit,
    summary: &SettlementSummary,
) -> Result<Option<Suspension>, StoreError> {
    let (fronting, stored_cursor) = (&context.fronting, audit.cursor);
    let (coverage, suspension) =
        audit.process_summary(summary, &fronting.samples, &context.replica)?;
    fronting.coverage.send_replace(coverage);
    fronting.samples.lock().remove_settled(summary.progress.segment_count);
    match (fronting.suspension_gauge.set(suspension.is_some().into()), suspension) {
        (0, Some(reason)) => tracing::warn!("fronting is suspended: {reason}"),
        (1, None) => tracing::info!("fronting has resumed"),
        _ => {}
    }
    if let Some(cursor) = audit.cursor.filter(|_| audit.cursor != stored_cursor) {
        context.replica.set_audit_cursor(&cursor)?;
    }
    Ok(suspension)
}
