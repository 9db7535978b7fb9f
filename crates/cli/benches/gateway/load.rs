//! Open-loop load, and its latencies.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy)]
pub struct Load {
    /// Requests a second.
    pub rate: u32,
    pub duration: Duration,
}

impl Load {
    pub fn count_requests(self) -> u32 {
        (self.duration * self.rate).as_secs() as u32
    }

    /// Returns the time from its scheduled start of each request that returns true, in their order.
    pub async fn run<Request: Future<Output = anyhow::Result<bool>> + Send + 'static>(
        self,
        send_request: impl Fn(u32) -> Request,
    ) -> anyhow::Result<Vec<Duration>> {
        let (start, mut tasks) = (Instant::now(), JoinSet::new());
        for index in 0..self.count_requests() {
            let scheduled = start + Duration::from_secs(index.into()) / self.rate;
            sleep_until(scheduled).await;
            let request = send_request(index);
            tasks.spawn(
                async move { anyhow::Ok(request.await?.then(|| (index, scheduled.elapsed()))) },
            );
        }
        let results = tasks.join_all().await.into_iter().filter_map(Result::transpose);
        let mut latencies = results.collect::<anyhow::Result<Vec<_>>>()?;
        latencies.sort_unstable();
        Ok(latencies.into_iter().map(|(_, latency)| latency).collect())
    }
}

/// Returns the p99 in milliseconds.
pub fn print_latencies(name: &str, mut latencies: Vec<Duration>) -> u128 {
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        latencies
            .get(latencies.len().saturating_sub(1) * percent / 100)
            .map_or(0, Duration::as_millis)
    });
    println!("{} {name}: p50 {p50} ms, p99 {p99} ms, max {max} ms", latencies.len());
    p99
}
