//! Takes batches from the queue, and retries each until it is certified or nobody waits for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tovana_bridge::presign::{Coordinator, Progress, Roster};
use tovana_bridge::{DepositResponse, DepositTerms};
use tovana_ledger::Rules;
use tovana_protocol::Operation;

use super::bootstrap;
use super::permits::{assign_permits, sign_permits};
use super::round::run_round;
use crate::Context;
use tovana_guard::cosign::get_roster;
use tovana_guard::cosign::{build_config, run_job};

const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// While deposits queue, signers have backlogs of different lengths. Giving up on a busy one would
/// waste the work of all the others, and add to the backlogs.
const BUSY_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(4);
/// A member that misses the first vaults can never claim them, so those wait longer.
const BOOTSTRAP_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(10);
/// Times the number of failures so far: the least time between the starts of two attempts.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn run(context: Context) -> anyhow::Result<()> {
    bootstrap::wait_for_genesis_members(&context).await;
    let coordinator = Coordinator::new(build_config(&context), context.keys.get_address());
    let driver =
        Driver { context, coordinator: Arc::new(coordinator.into()), start: Instant::now() };
    loop {
        let get_limit = || driver.coordinator.lock().get_batch_limit(driver.start.elapsed());
        let mut batch = driver.context.deposits.queue.take_batch(get_limit).await;
        let mut retry_interval = Duration::ZERO;
        while !batch.is_empty() {
            let attempt_start = Instant::now();
            let deposits = batch.iter().map(|deposit| deposit.terms.clone()).collect();
            if let Some(responses) = driver.run_attempt(deposits).await? {
                for (deposit, response) in batch.into_iter().zip(responses) {
                    tokio::spawn(register_vaults(driver.context.clone(), response.clone()));
                    let _ = deposit.reply.send(response);
                }
                break;
            }
            retry_interval = (retry_interval + RETRY_INTERVAL).min(MAX_RETRY_INTERVAL);
            sleep_until(attempt_start + retry_interval).await;
            batch.retain(|deposit| !deposit.reply.is_closed());
        }
    }
}

struct Driver {
    context: Context,
    /// Shared only with the one worker job that is running.
    coordinator: Arc<Mutex<Coordinator>>,
    start: Instant,
}

impl Driver {
    async fn run_attempt(
        &self,
        mut deposits: Vec<DepositTerms>,
    ) -> anyhow::Result<Option<Vec<DepositResponse>>> {
        if !Rules::from_genesis(&self.context.genesis).requires_permits() {
            let Some(roster) = get_roster(&self.context) else { return Ok(None) };
            return self.run_rounds(roster, deposits).await;
        }
        let log_error = |error: anyhow::Error| tracing::warn!("cannot presign: {error:#}");
        let roster = assign_permits(&self.context, &mut deposits).await;
        let Ok(roster) = roster.map_err(log_error) else { return Ok(None) };
        let Some(mut responses) = self.run_rounds(roster, deposits).await? else { return Ok(None) };
        let result = sign_permits(&self.context, &mut responses).await;
        Ok(result.map_err(log_error).ok().map(|()| responses))
    }

    async fn run_rounds(
        &self,
        mut roster: Roster,
        deposits: Vec<DepositTerms>,
    ) -> anyhow::Result<Option<Vec<DepositResponse>>> {
        self.context.exclude_unavailable_operators(&mut roster);
        let deposit_count = deposits.len();
        let start =
            self.run_step(move |machine, now| machine.start_attempt(&roster, deposits, now));
        let mut attempt = match start.await? {
            Ok(attempt) => attempt,
            Err(error) => {
                tracing::warn!("cannot presign: {error}");
                return Ok(None);
            }
        };
        loop {
            let timeout = self.choose_straggler_timeout(deposit_count);
            let responses = run_round(&self.context, &attempt, timeout).await;
            let step = self.run_step(|machine, now| machine.finish_round(attempt, responses, now));
            match step.await? {
                Progress::Continue(next) => attempt = next,
                Progress::Certified(responses) => return Ok(Some(responses)),
                Progress::Failed(faults) => {
                    faults
                        .iter()
                        .for_each(|fault| self.context.deposits.faults.record_fault(fault));
                    return Ok(None);
                }
            }
        }
    }

    fn choose_straggler_timeout(&self, deposit_count: usize) -> Duration {
        if !self.context.replica.get_head().is_open {
            BOOTSTRAP_STRAGGLER_TIMEOUT
        } else if deposit_count > 1 || !self.context.deposits.queue.is_empty() {
            BUSY_STRAGGLER_TIMEOUT
        } else {
            STRAGGLER_TIMEOUT
        }
    }

    async fn run_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Coordinator, Duration) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (coordinator, start) = (self.coordinator.clone(), self.start);
        run_job(&self.context, move |_| step(&mut coordinator.lock(), start.elapsed())).await
    }
}

/// Saves the wallet a round trip. It submits the same operations for its receipts, so a failure
/// here loses nothing.
async fn register_vaults(context: Context, response: DepositResponse) {
    for certificate in response.certificates {
        let vault_index = certificate.vault.index;
        let operation = Operation::RegisterVault(Box::new(certificate));
        if let Err(error) = context.replica.submit(operation).await {
            tracing::debug!(%vault_index, "cannot submit the registration: {error}");
        }
    }
}
