//! Applies `--timeout` to all steps of a command together. Prompts do not count.

use std::cell::Cell;
use std::pin::pin;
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

    /// Runs `task`, which reads an unknown number of rows. When no time remains, it continues with
    /// the time for `count_rows`, which is their upper bound.
    pub async fn run_for_rows<T>(
        &self,
        task: impl Future<Output = T>,
        count_rows: impl Future<Output = usize>,
    ) -> Result<T, Error> {
        let mut task = pin!(task);
        let error = match self.run_if(true, &mut task).await {
            Err(error) => error,
            result => return result,
        };
        // `task` may hold a lock of the client that `count_rows` needs.
        let row_count = tokio::select! {
            output = &mut task => return Ok(output),
            row_count = tokio::time::timeout(GRACE_PERIOD, count_rows) => row_count.unwrap_or(0),
        };
        if row_count < MAX_BATCH_OPERATIONS {
            return Err(error);
        }
        self.extend_for_rows(row_count);
        self.run_if(true, task).await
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn read_continues_past_the_timeout_only_for_an_account_with_many_rows() {
        for (row_count, expected) in [(100, false), (120_000, true)] {
            let (timer, read) =
                (Timer::new(Duration::from_secs(30)), tokio::time::sleep(Duration::from_secs(300)));
            assert_eq!(timer.run_for_rows(read, async { row_count }).await.is_ok(), expected);
        }
    }
}
