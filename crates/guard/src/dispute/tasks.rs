//! Concurrency that the dispute services share.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::time::Duration;

use backon::{BackoffBuilder as _, ExponentialBuilder};
use tokio::task::{self, AbortHandle, JoinSet};

const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(100))
    .with_max_delay(MAX_RETRY_DELAY)
    .without_max_times();

/// At most one task for each key. A task that fails or panics may be started again, and never
/// affects another. Dropping the set stops them all.
pub struct TaskSet<K> {
    tasks: JoinSet<anyhow::Result<()>>,
    running: HashMap<task::Id, (K, AbortHandle)>,
    /// The keys of running tasks, and of those that succeeded.
    started: HashSet<K>,
}

impl<K: Copy + Eq + Hash + std::fmt::Debug> TaskSet<K> {
    pub fn new() -> Self {
        Self { tasks: JoinSet::new(), running: HashMap::new(), started: HashSet::new() }
    }

    pub fn is_started(&self, key: &K) -> bool {
        self.started.contains(key)
    }

    /// A task that has ended counts as running until it is reaped.
    pub fn is_running(&self, key: &K) -> bool {
        self.running.values().any(|(running_key, _)| running_key == key)
    }

    /// Stops and forgets the tasks of all other keys.
    pub fn retain(&mut self, is_needed: impl Fn(&K) -> bool) {
        self.started.retain(&is_needed);
        let obsolete = self.running.extract_if(|_, (key, _)| !is_needed(key));
        obsolete.for_each(|(_, (_, task))| task.abort());
    }

    pub fn start(
        &mut self,
        key: K,
        task: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        if self.started.insert(key) {
            let task = self.tasks.spawn(task);
            self.running.insert(task.id(), (key, task));
        }
    }

    /// Makes the keys of failed tasks available again, and returns how many tasks still run.
    pub fn reap_tasks(&mut self, name: &str) -> usize {
        while let Some(joined) = self.tasks.try_join_next_with_id() {
            let (id, result) = joined.unwrap_or_else(|error| (error.id(), Err(error.into())));
            if let (Some((key, _)), Err(error)) = (self.running.remove(&id), result) {
                tracing::warn!(?key, "{name} failed, and will start again: {error:#}");
                self.started.remove(&key);
            }
        }
        self.running.len()
    }
}

/// Repeats `attempt` until it succeeds. For calls to a peer that may be down for a long time.
pub async fn retry_with_backoff<T, F: Future<Output = anyhow::Result<T>>>(
    name: &str,
    attempt: impl Fn() -> F,
) -> T {
    let mut delays = RETRY_BACKOFF.build();
    loop {
        let delay = delays.next().unwrap_or(MAX_RETRY_DELAY);
        match attempt().await {
            Ok(value) => return value,
            Err(error) if delay < MAX_RETRY_DELAY / 2 || delay == MAX_RETRY_DELAY => {
                tracing::debug!("{name} failed: {error:#}");
            }
            Err(error) => tracing::warn!("{name} keeps failing: {error:#}"),
        }
        tokio::time::sleep(delay).await;
    }
}

/// Completes `work`, and calls `unblock` as soon as it has ended or `timeout` has passed.
pub async fn run_with_soft_timeout<T>(
    work: impl Future<Output = T>,
    timeout: Duration,
    unblock: impl FnOnce(),
) -> T {
    let mut work = std::pin::pin!(work);
    let result = tokio::time::timeout(timeout, &mut work).await;
    unblock();
    match result {
        Ok(output) => output,
        Err(_) => work.await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slow_work_unblocks_others_at_its_soft_timeout_and_continues() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let work = run_with_soft_timeout(receiver, Duration::ZERO, || sender.send(7).unwrap());
        assert_eq!(tokio::time::timeout(MAX_RETRY_DELAY, work).await, Ok(Ok(7)));
    }

    #[tokio::test]
    async fn a_task_that_fails_or_panics_stops_no_other_and_may_start_again() {
        let mut tasks = TaskSet::new();
        tasks.start(0, async { anyhow::bail!("a malformed game") });
        tasks.start(1, async { panic!("a malformed game") });
        (2..800).for_each(|key| tasks.start(key, std::future::pending()));
        while tasks.reap_tasks("a test") > 798 {
            task::yield_now().await;
        }
        assert!((0..800).all(|key| tasks.is_started(&key) == (key >= 2)));
    }
}
