//! Applies `--timeout` to all steps of a command together. Prompts do not count.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tovana_client::ClientError;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_wallet::Error;

/// A request's own timeout then usually comes first, and its error names the cause.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

pub struct Timer {
    pub timeout: Duration,
    remaining: Cell<Duration>,
}

impl Timer {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, remaining: timeout.saturating_add(GRACE_PERIOD).into() }
    }

    pub fn reset(&self) {
        self.remaining.set(self.timeout.saturating_add(GRACE_PERIOD));
    }

    /// Allows one more timeout for each full batch of a file with `row_count` rows.
    pub fn extend_for_rows(&self, row_count: usize) {
        let extension = self.timeout.saturating_mul((row_count / MAX_BATCH_OPERATIONS) as u32);
        self.remaining.update(|remaining| remaining.saturating_add(extension));
    }

    /// Drops `task` when no time remains, if it `is_bounded`.
    pub async fn run_if<T>(
        &self,
        is_bounded: bool,
        task: impl Future<Output = T>,
    ) -> Result<T, Error> {
        if !is_bounded {
            return Ok(task.await);
        }
        let start = Instant::now();
        let result = tokio::time::timeout(self.remaining.get(), task).await;
        self.remaining.update(|remaining| remaining.saturating_sub(start.elapsed()));
        let last_error = "--timeout has passed".to_owned();
        result.map_err(|_| ClientError::Unavailable { elapsed: self.timeout, last_error }.into())
    }
}
