//! Reports the double votes that the replica has received.

use std::collections::HashSet;
use std::time::Duration;

use tovana_broadcaster::{Class, Post};
use tovana_guard::side_chain::SideChain;
use tovana_protocol::base::Tag;
use tovana_protocol::{Operation, encode};

use crate::Context;
use crate::link::messages::TakeEquivocationReports;

/// Well below the time for which the replica keeps the evidence of a view.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn report_equivocations(context: Context) -> anyhow::Result<()> {
    let mut reported = HashSet::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        context.replica.wait_for_head().await;
        for (evidence, guilty) in context.replica.call(&TakeEquivocationReports {}).await? {
            // Each post slashes another operator, which bounds the fees.
            let previous_count = reported.len();
            reported.extend(guilty);
            if reported.len() == previous_count {
                continue;
            }
            // The guilty may be enough to censor the report, so it goes to both ledgers.
            let report = Operation::ReportEquivocation(evidence);
            let tag = Tag::Operations(vec![encode(&report)]);
            context.broadcaster.post(Post::from_tag(Class::Routine, &tag)).detach();
            if let Err(error) = context.replica.submit(report).await {
                tracing::debug!(%error, "cannot submit a report of double votes");
            }
        }
    }
}
