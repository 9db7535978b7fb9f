//! A node is a set of independent services, so that one failing duty does not halt the others.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::Context;

const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);

type Task = Arc<dyn Fn(Context) -> BoxFuture<'static, anyhow::Result<()>> + Send + Sync>;

/// One duty: a background task, HTTP routes, or both.
pub struct Service {
    pub name: &'static str,
    pub routes: Router,
    pub(crate) task: Option<Task>,
}

impl Service {
    /// `run` starts again after an error or a panic, so it must resume from durable state.
    pub fn from_task<F>(
        name: &'static str,
        run: impl Fn(Context) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let task: Task = Arc::new(move |context| run(context).boxed());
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
    pub fn stop_after<F>(self, wait: impl Fn(Context) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Some(task) = self.task else { return self };
        let run = move |context: Context| {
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
}

/// Runs `task` until it returns `Ok`.
pub(crate) async fn supervise_task(name: &'static str, task: Task, context: Context) {
    let mut delay = MIN_RESTART_DELAY;
    loop {
        let start = Instant::now();
        match AssertUnwindSafe(task(context.clone())).catch_unwind().await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => {
                tracing::warn!(service = name, "restarting after an error: {error:#}")
            }
            Err(_) => tracing::error!(service = name, "restarting after a panic"),
        }
        context.metrics.count_restart(name);
        if start.elapsed() > MAX_RESTART_DELAY {
            delay = MIN_RESTART_DELAY;
        }
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(MAX_RESTART_DELAY);
    }
}
