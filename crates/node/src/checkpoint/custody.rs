//! Keeps the guard's [`CustodyRecord`] current, off the path of any receipt.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio::time::sleep;
use tovana_guard::settlement::custody_record::{CustodyRecord, SettledEnd};
use tovana_guard::settlement::log_audit::LogEnd;
use tovana_storage::Table;

use crate::Context;
use crate::link::messages::GetCustodyLog;

const RECORD: Table<(), CustodyRecord> = Table::new("custody_v1");
/// Each write syncs the disk on which receipts wait. The stored record can lack this much custody.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CustodyTracker {
    record: Mutex<CustodyRecord>,
    /// Keeps an answer from before a rollback from following a later one.
    query_lock: tokio::sync::Mutex<()>,
}

/// What the replica's log has of the recorded one.
pub(super) enum CustodyState {
    /// `None` if the node has signed no custody.
    Complete(Option<LogEnd>),
    Shorter,
}

impl CustodyTracker {
    pub(super) fn get_record(&self) -> CustodyRecord {
        *self.record.lock()
    }

    /// Must precede the other calls.
    pub(super) fn load_record(&self, context: &Context) -> anyhow::Result<()> {
        let stored = block_in_place(|| context.database.get(RECORD, &()))?;
        *self.record.lock() = stored.unwrap_or_default();
        Ok(())
    }

    pub(super) async fn update_record(&self, context: &Context) -> anyhow::Result<CustodyState> {
        let _exclusive = self.query_lock.lock().await;
        let query = GetCustodyLog { recorded: self.get_record().log };
        let (reported, end) = context.replica.query_log(query).await?;
        let settled = SettledEnd::from_records(&context.settlement.get_view().records);
        Ok(match self.record.lock().update_from(reported, settled) {
            true => CustodyState::Complete(end),
            false => CustodyState::Shorter,
        })
    }

    pub(super) async fn store_records(&self, context: &Context) -> ! {
        let mut stored = self.get_record();
        loop {
            // The disk's reserve is for disputes. Only a seal that is near may use it for a copy.
            if !context.disk_space.get_usage().is_low()
                && let Err(error) = context.update_retained_copy().await
            {
                tracing::warn!("cannot copy the replica's retained logs: {error:#}");
            }
            // The replica's own duty reports that it does not answer.
            self.update_record(context).await.ok();
            let record = self.get_record();
            if record != stored {
                match block_in_place(|| context.database.put(RECORD, &(), &record)) {
                    Ok(()) => stored = record,
                    Err(error) => tracing::warn!(%error, "cannot store the end of the custody log"),
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
