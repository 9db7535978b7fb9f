//! A node is a set of independent services, so that one failing duty does not halt the others.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use backon::{BackoffBuilder as _, ExponentialBuilder};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Metrics;

const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
const RESTART_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_delay(MAX_RESTART_DELAY)
    .without_max_times();

type Task<C> = Arc<dyn Fn(C) -> BoxFuture<'static, anyhow::Result<()>> + Send + Sync>;

/// A background task that takes the shared state `C`, HTTP routes, or both.
pub struct Service<C> {
    pub name: &'static str,
    pub routes: Router,
    task: Option<Task<C>>,
}

impl<C: Clone + Send + Sync + 'static> Service<C> {
    /// `run` starts again after an error or a panic, so it must resume from durable state.
    pub fn from_task<F>(name: &'static str, run: impl Fn(C) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let task: Task<C> = Arc::new(move |context| run(context).boxed());
        Self { name, routes: Router::new(), task: Some(task) }
    }

    pub fn from_routes(name: &'static str, routes: Router) -> Self {
        Self { name, routes, task: None }
    }

    #[must_use]
    pub fn with_routes(self, routes: Router) -> Self {
        Self { routes: self.routes.merge(routes), ..self }
    }

    /// Ends the task for good once the future that `wait` returns has completed.
    #[must_use]
    pub fn stop_after<F>(self, wait: impl Fn(C) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Some(task) = self.task else { return self };
        let run = move |context: C| {
            let (stop, task) = (wait(context.clone()), task(context));
            async move {
                tokio::select! {
                    biased;
                    () = stop => Ok(()),
                    result = task => result,
                }
            }
        };
        Self::from_task(self.name, run).with_routes(self.routes)
    }

    /// Adapts the service to a process whose shared state contains `C`.
    pub fn map_context<D: 'static>(self, extract: fn(D) -> C) -> Service<D> {
        let adapt = |task: Task<C>| -> Task<D> { Arc::new(move |context| task(extract(context))) };
        Service { name: self.name, routes: self.routes, task: self.task.map(adapt) }
    }

    /// Starts the task in `tasks`, and returns the routes.
    pub fn start(self, context: &C, metrics: &Metrics, tasks: &mut JoinSet<()>) -> Router {
        if let Some(task) = self.task {
            tasks.spawn(supervise_task(self.name, task, context.clone(), metrics.clone()));
        }
        self.routes
    }
}

/// Runs `task` until it returns `Ok`.
async fn supervise_task<C: Clone>(name: &'static str, task: Task<C>, context: C, metrics: Metrics) {
    let restart_count = metrics.get_restart_counter(name);
    let mut delays = RESTART_BACKOFF.build();
    loop {
        let start = Instant::now();
        match AssertUnwindSafe(task(context.clone())).catch_unwind().await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => {
                tracing::warn!(service = name, "restarting after an error: {error:#}")
            }
            Err(_) => tracing::error!(service = name, "restarting after a panic"),
        }
        restart_count.inc();
        if start.elapsed() > MAX_RESTART_DELAY {
            delays = RESTART_BACKOFF.build();
        }
        tokio::time::sleep(delays.next().unwrap_or(MAX_RESTART_DELAY)).await;
    }
}
