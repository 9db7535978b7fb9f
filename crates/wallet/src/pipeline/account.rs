//! Reads of the account that concurrent transfers share.
//!
//! The proof of an account that pays in every block waits for the next block. A read for each
//! transfer would add that time to its latency.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tovana_client::ClientError;

use crate::call::Call;
use crate::{AccountView, Signer, Store, Transport};

/// From this age on, one transfer reads the account again.
const REFRESH_AGE: Duration = Duration::from_secs(1);
/// From this age on, the other transfers wait for that read. A proof may be as old.
const MAX_AGE: Duration = Duration::from_secs(5);

/// One read runs at a time, and answers all calls that began before it.
#[derive(Default)]
pub(super) struct SharedRead {
    started_count: AtomicU64,
    /// The number of the last finished read, and its result. Tokio's mutex is fair.
    last: tokio::sync::Mutex<Option<(u64, Result<AccountView, String>)>>,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Like [`Transport::read_account`], but never restricted to the watchers.
    pub(crate) async fn read_shared_account(
        &self,
        is_latest: bool,
    ) -> Result<AccountView, ClientError> {
        let pipeline = &self.engine.pipeline;
        let shared = if is_latest { &pipeline.latest_read } else { &pipeline.proved_read };
        let (earlier_count, start) =
            (shared.started_count.load(Ordering::SeqCst), self.transport.get_time());
        let mut last = shared.last.lock().await;
        if let Some((_, result)) = last.as_ref().filter(|(number, _)| *number > earlier_count) {
            let elapsed = self.transport.get_time().saturating_sub(start);
            return result
                .clone()
                .map_err(|last_error| ClientError::Unavailable { elapsed, last_error });
        }
        let number = shared.started_count.fetch_add(1, Ordering::SeqCst) + 1;
        let result = self.engine.transport.read_account(is_latest).await;
        *last = Some((number, result.as_ref().copied().map_err(ToString::to_string)));
        if let Ok(account) = result {
            pipeline.nonces.lock().update_account(account, self.transport.get_time());
        }
        result
    }

    /// While payments overlap, returns a recent account less their debits, with no request.
    pub(crate) async fn estimate_account(&self) -> Result<AccountView, ClientError> {
        let pipeline = &self.engine.pipeline;
        let is_refreshing = pipeline.proved_read.last.try_lock().is_err();
        let max_age = if is_refreshing { MAX_AGE } else { REFRESH_AGE };
        let available = {
            let nonces = pipeline.nonces.lock();
            nonces.get_available().filter(|_| nonces.is_busy())
        };
        match available {
            Some((account, time)) if self.transport.get_time().saturating_sub(time) < max_age => {
                Ok(account)
            }
            _ => self.read_shared_account(false).await,
        }
    }
}
