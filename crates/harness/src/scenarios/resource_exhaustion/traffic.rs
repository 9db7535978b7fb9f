//! Repeats each kind of abuse at its rate, and counts what it achieves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::requests::Strangers;
use crate::check::Report;

#[derive(Clone, Default)]
pub(super) struct Counters(Arc<Mutex<BTreeMap<&'static str, Counter>>>);

#[derive(Default, Serialize)]
struct Counter {
    request_count: u64,
    failure_count: u64,
    last_error: Option<String>,
}

/// Dropping it stops every request.
pub(super) struct Traffic {
    strangers: Arc<Strangers>,
    counters: Counters,
    tasks: JoinSet<()>,
}

#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub requests_per_second: f64,
    pub max_open_requests: usize,
}

impl Counters {
    /// An abuse that the nodes always refuse may be malformed, and then tests nothing.
    pub fn check_goals(&self, report: &mut Report) {
        let counters = self.0.lock();
        report.add_measurement("abuse", serde_json::json!(*counters));
        for (name, Counter { request_count, failure_count, last_error }) in &*counters {
            report.require(
                failure_count < request_count,
                format_args!(
                    "every request of the abuse {name} failed, the last with {last_error:?}"
                ),
            );
        }
    }

    fn update_counter(&self, name: &'static str, update: impl FnOnce(&mut Counter)) {
        update(self.0.lock().entry(name).or_default());
    }
}

impl Traffic {
    pub fn new(strangers: &Arc<Strangers>, counters: &Counters) -> Self {
        Self { strangers: Arc::clone(strangers), counters: counters.clone(), tasks: JoinSet::new() }
    }

    /// `send_request` gets the number of earlier requests.
    pub fn repeat_request<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
        &mut self,
        name: &'static str,
        pace: Pace,
        send_request: fn(Arc<Strangers>, usize) -> F,
    ) {
        let (strangers, counters) = (Arc::clone(&self.strangers), self.counters.clone());
        self.tasks.spawn(async move {
            let mut ticks = tokio::time::interval(Duration::from_secs(1).div_f64(pace.requests_per_second));
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let (mut requests, mut indexes) = (JoinSet::new(), 0..);
            loop {
                tokio::select! {
                    _ = ticks.tick(), if requests.len() < pace.max_open_requests => {
                        requests.spawn(send_request(Arc::clone(&strangers), indexes.next().unwrap_or_default()));
                        counters.update_counter(name, |counter| counter.request_count += 1);
                    }
                    Some(result) = requests.join_next() => {
                        if let Err(error) = result.map_err(anyhow::Error::from).flatten() {
                            counters.update_counter(name, |counter| {
                                counter.failure_count += 1;
                                counter.last_error = Some(format!("{error:#}"));
                            });
                        }
                    }
                }
            }
        });
    }
}
