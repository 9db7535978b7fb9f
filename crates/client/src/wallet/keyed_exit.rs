//! Lets the log decide the idempotency key of an exit before the exit is posted.
//!
//! Forced imports overtake the unsettled log. So a posted exit can take the key of a logged
//! withdrawal that an operator has already paid, and then both are paid.

use std::time::Duration;

use tovana_platform::time::{sleep, timeout};
use tovana_protocol::{Operation, encode};

use super::{PendingWithdrawal, RunIdentity, Wallet, WithdrawalRun};
use crate::directory::compute_retry_delay;

/// The submission gets the client's timeout divided by this, up to [`MAX_SUBMISSION_TIMEOUT`].
const TIMEOUT_DIVISOR: u32 = 4;
const MAX_SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);

impl Wallet {
    /// Submits `run` if it is a new exit under the user's key. Returns whether another command has
    /// used that key. An exit must not depend on the operators, so no failure or refusal stops it.
    pub(super) async fn submit_keyed_exit(&self, run: &WithdrawalRun<'_>) -> bool {
        if run.is_resumed
            || !matches!(run.identity, RunIdentity::Key(_))
            || !run.withdrawals.iter().all(|it| it.is_forced && !it.is_watch_only)
        {
            return false;
        }
        let decide_key = async {
            if self.submit_exits(run.withdrawals).await {
                return false;
            }
            // A refusal can arrive before every watcher has the block that caused it.
            let mut retry_count = 0;
            while !self.find_repeats(run).await.is_ok_and(|repeats| !repeats.is_empty()) {
                retry_count += 1;
                sleep(compute_retry_delay(retry_count)).await;
            }
            true
        };
        let limit = MAX_SUBMISSION_TIMEOUT.min(self.client.get_timeout() / TIMEOUT_DIVISOR);
        timeout(limit, decide_key).await.unwrap_or(false)
    }

    /// Returns `true` once each of `exits` has a receipt, and `false` at the first refusal.
    async fn submit_exits(&self, exits: &[PendingWithdrawal]) -> bool {
        let encoded = exits.iter().map(|it| encode(&Operation::from(self.sign_withdrawal(it))));
        let mut submission =
            self.client.start_submission(encoded.collect(), self.client.generate_affinity());
        while let Some(resolutions) = submission.receive_resolutions().await {
            if resolutions.iter().any(|(_, result)| result.is_err()) {
                return false;
            }
        }
        true
    }
}
