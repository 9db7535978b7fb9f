//! Makes channel setups between operators yield the CPU to receipts, deposits and games.
//!
//! Such setups are 1,560 of the 1,760 that 40 operators and a watcher need. No vault waits for one,
//! because signers require only the watchers' channels.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tovana_protocol::Address;

use super::roles::{ChallengerRole, find_role};
use crate::Guard;

/// Leaves a thread about a tenth of a contended core, so that a setup is slowed and never starved.
#[cfg(target_os = "linux")]
const BACKGROUND_NICE_INCREMENT: i32 = 10;
/// Bounds the pause between two setups, for example after the process was suspended during a job.
const MAX_JOB_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetupPriority {
    Normal,
    Background,
}

impl SetupPriority {
    pub fn from_parties(guard: &Guard, challenger: &Address, claimant: &Address) -> Self {
        let is_operator = |address| find_role(guard, address) == Some(ChallengerRole::Operator);
        if is_operator(challenger) && is_operator(claimant) {
            Self::Background
        } else {
            Self::Normal
        }
    }
}

/// Runs the CPU-bound jobs of setups, and spaces background setups by how long those jobs take.
///
/// A low priority alone sheds no load: on a saturated machine, more slow jobs would run at once.
#[derive(Default)]
pub struct SetupScheduler {
    last_job_duration: Mutex<Duration>,
    last_start_time: tokio::sync::Mutex<Option<Instant>>,
}

impl SetupScheduler {
    /// Blocks until `job` has ended. `job` must take no lock that other work needs.
    pub fn run_job<T: Send>(&self, priority: SetupPriority, job: impl FnOnce() -> T + Send) -> T {
        if priority == SetupPriority::Normal {
            return job();
        }
        let start_time = Instant::now();
        // An unprivileged thread cannot raise its priority again, so a pool's thread will not do.
        let result = std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                lower_thread_priority();
                job()
            });
            thread.join()
        });
        *self.last_job_duration.lock() = start_time.elapsed().min(MAX_JOB_DURATION);
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Returns when the next background setup may start. If `member_count` nodes share a machine,
    /// they then together start one setup in the time of one job. No peer can lengthen the wait.
    pub async fn wait_for_turn(&self, member_count: u32) {
        let mut last_start_time = self.last_start_time.lock().await;
        if let Some(time) = *last_start_time {
            let pause = *self.last_job_duration.lock() * member_count;
            tokio::time::sleep_until(time + pause).await;
        }
        *last_start_time = Some(Instant::now());
    }
}

/// Only Linux has a nice value for each thread. Elsewhere, the call would slow the whole guard.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(BACKGROUND_NICE_INCREMENT) {
        tracing::warn!("cannot lower the priority of a channel setup: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn only_a_background_job_runs_at_a_lower_priority() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let (scheduler, initial) = (SetupScheduler::default(), get_nice_value());
        let actual = [SetupPriority::Background, SetupPriority::Normal]
            .map(|priority| scheduler.run_job(priority, get_nice_value));
        assert_eq!(actual, [(initial + BACKGROUND_NICE_INCREMENT).min(19), initial]);
    }

    #[tokio::test]
    async fn a_slow_background_job_spaces_the_next_setups() {
        let (scheduler, job_duration) = (SetupScheduler::default(), Duration::from_millis(20));
        scheduler.run_job(SetupPriority::Background, || std::thread::sleep(job_duration));
        let start_time = Instant::now();
        futures::future::join_all([5; 3].map(|count| scheduler.wait_for_turn(count))).await;
        assert!(start_time.elapsed() >= 2 * 5 * job_duration);
    }
}
