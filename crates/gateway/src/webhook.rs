//! Delivers each event at least once, in the format of <https://www.standardwebhooks.com>.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use backon::{BackoffBuilder as _, ExponentialBuilder};
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit as _, Mac as _};
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use sha2::Sha256;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tovana_platform::time::get_unix_time_ms;

use crate::Gateway;
use crate::http::build_http_client;
use crate::store::Delivery;
use crate::tokens::list_lines;

const SECRET_PREFIX: &str = "whsec_";
const SECRET_BYTES: std::ops::RangeInclusive<usize> = 24..=64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// It allows 2,000 events a second to a receiver that answers within about 100 ms.
const MAX_CONCURRENT_DELIVERIES: u32 = 256;
/// A few events on which the receiver hangs then hold up no other.
const MIN_CONCURRENT_DELIVERIES: u32 = 8;
/// A slower answer shows a queue at the receiver, which must stay within [`REQUEST_TIMEOUT`].
const TARGET_LATENCY: Duration = Duration::from_secs(5);
/// A failed delivery keeps its slot this long, which limits the requests to a receiver that is down.
const FAILURE_DELAY: Duration = Duration::from_secs(1);
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_secs(1))
    .with_max_delay(Duration::from_mins(5))
    .without_max_times()
    .with_jitter();
/// The attempt from which [`BACKOFF`] gives its longest delay.
const MAX_BACKOFF_STEP: usize = 10;
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Webhook {
    url: Url,
    /// Each signs every delivery, so that a secret can be replaced without a gap.
    secrets: Vec<Hmac<Sha256>>,
    client: reqwest::Client,
}

impl Webhook {
    pub fn load(url: Url, secret_path: &Path) -> anyhow::Result<Self> {
        let scheme = url.scheme();
        ensure!(
            matches!(scheme, "http" | "https"),
            "the webhook's URL has the scheme {scheme:?}; expected http or https"
        );
        let read_file = || parse_secrets(&std::fs::read_to_string(secret_path)?);
        let secrets = read_file()
            .with_context(|| format!("cannot read the secret file {}", secret_path.display()))?;
        Ok(Self { client: build_http_client(&url, REQUEST_TIMEOUT)?, url, secrets })
    }

    async fn post_event(&self, Delivery { id, body, .. }: Delivery) -> anyhow::Result<()> {
        let timestamp = get_unix_time_ms() / 1_000;
        let request = (self.client.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-signature", sign_delivery(&self.secrets, &id, timestamp, &body))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp);
        // The URL may hold a credential.
        let mut response = request.body(body).send().await.map_err(reqwest::Error::without_url)?;
        ensure!(response.status().is_success(), "the status is {}", response.status());
        // A connection is used again only if its response has been read.
        while let Ok(Some(_)) = response.chunk().await {}
        Ok(())
    }
}

fn parse_secrets(text: &str) -> anyhow::Result<Vec<Hmac<Sha256>>> {
    let parse_secret = |(line, line_number): (&str, usize)| {
        let secret =
            line.strip_prefix(SECRET_PREFIX).and_then(|it| BASE64_STANDARD.decode(it).ok());
        let secret = secret.filter(|it| SECRET_BYTES.contains(&it.len())).with_context(|| {
            format!(
                "line {line_number} is no secret; expected {SECRET_PREFIX} and {} to {} bytes in \
                 Base64, as from `echo {SECRET_PREFIX}$(openssl rand -base64 32)`",
                SECRET_BYTES.start(),
                SECRET_BYTES.end()
            )
        })?;
        Ok(Hmac::new_from_slice(&secret)?)
    };
    let secrets = list_lines(text).map(parse_secret).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!secrets.is_empty(), "it has no secret");
    Ok(secrets)
}

fn sign_delivery(secrets: &[Hmac<Sha256>], id: &str, timestamp: u64, body: &str) -> String {
    let content = format!("{id}.{timestamp}.{body}");
    let sign = |secret: &Hmac<Sha256>| {
        let tag = secret.clone().chain_update(&content).finalize().into_bytes();
        format!("v1,{}", BASE64_STANDARD.encode(tag))
    };
    Vec::from_iter(secrets.iter().map(sign)).join(" ")
}

impl Gateway {
    /// Deliveries run concurrently, so an event that the receiver refuses holds up no other.
    pub(crate) async fn deliver_events(self: Arc<Self>) -> Infallible {
        if self.webhook.is_none() {
            return std::future::pending().await;
        }
        // For the cursor of each running delivery, the number that ran when it had started.
        let (mut tasks, mut running_counts) = (JoinSet::new(), HashMap::new());
        let mut limit = MIN_CONCURRENT_DELIVERIES;
        loop {
            while let Some(result) = tasks.try_join_next() {
                let (cursor, latency) = result.expect("a delivery has panicked");
                limit = compute_concurrency(running_counts.remove(&cursor).unwrap_or(0), latency);
            }
            let free_count = (limit as usize).saturating_sub(tasks.len());
            let due = self.store.list_due_deliveries(MAX_CONCURRENT_DELIVERIES).await;
            let due = due.inspect_err(|error| tracing::error!(%error, "cannot read the outbox"));
            let new =
                due.into_iter().flatten().filter(|it| !running_counts.contains_key(&it.cursor));
            let new = Vec::from_iter(new.take(free_count));
            let running_count = (tasks.len() + new.len()) as u32;
            for delivery in new {
                running_counts.insert(delivery.cursor, running_count);
                tasks.spawn(self.clone().deliver_event(delivery));
            }
            sleep(if tasks.is_empty() { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL }).await;
        }
    }

    /// Makes one attempt, and returns the event's cursor and the receiver's latency.
    async fn deliver_event(self: Arc<Self>, delivery: Delivery) -> (u64, Duration) {
        let webhook = self.webhook.as_ref().expect("only a gateway with a webhook delivers");
        let (cursor, step) =
            (delivery.cursor, MAX_BACKOFF_STEP.min(delivery.attempt_count as usize));
        let start = Instant::now();
        let result = webhook.post_event(delivery).await;
        let latency = start.elapsed();
        self.monitor.record_delivery(&result);
        let delay = BACKOFF.build().nth(step).filter(|_| result.is_err());
        let retry_time_ms = delay.map(|delay| get_unix_time_ms() + delay.as_millis() as u64);
        let is_stored = self.store.finish_delivery(cursor, retry_time_ms).await.is_ok();
        if result.is_err() || !is_stored {
            sleep(FAILURE_DELAY).await;
        }
        (cursor, latency)
    }
}

/// Returns the limit of concurrent deliveries after one that started as one of `running_count`, and
/// took `latency`. It grows by at most half, because a quiet time does not show the capacity.
fn compute_concurrency(running_count: u32, latency: Duration) -> u32 {
    let factor = TARGET_LATENCY.div_duration_f64(latency).min(1.5);
    let limit = (f64::from(running_count) * factor) as u32;
    limit.clamp(MIN_CONCURRENT_DELIVERIES, MAX_CONCURRENT_DELIVERIES)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn secret_file_needs_the_prefix_and_enough_bytes() {
        let secret = BASE64_STANDARD.encode([7; 24]);
        assert_eq!(parse_secrets(&format!("whsec_{secret}\r\n\nwhsec_{secret}")).unwrap().len(), 2);
        for text in ["", &secret, "whsec_c2hvcnQ=", "whsec_not base64"] {
            assert!(parse_secrets(text).is_err(), "{text}");
        }
    }

    /// Returns the longest latency, and the duration, of a burst of 2,000 deliveries.
    fn simulate_burst(worker_count: usize, service_time: Duration) -> (Duration, Duration) {
        let mut idle_times = vec![Duration::ZERO; worker_count];
        let (mut running, mut limit) = (VecDeque::new(), MIN_CONCURRENT_DELIVERIES);
        let (mut now, mut max_latency, mut due_count) = (Duration::ZERO, Duration::ZERO, 2_000);
        while due_count > 0 || !running.is_empty() {
            while due_count > 0 && running.len() < limit as usize {
                let idle_time = idle_times.iter_mut().min().unwrap();
                *idle_time = now.max(*idle_time) + service_time;
                running.push_back((now, *idle_time, limit));
                due_count -= 1;
            }
            let (start, end, running_count) = running.pop_front().unwrap();
            (now, max_latency) = (end, max_latency.max(end - start));
            limit = compute_concurrency(running_count, end - start);
        }
        (max_latency, now)
    }

    #[test]
    fn burst_keeps_a_receiver_busy_and_within_the_timeout() {
        for (worker_count, service_ms) in [(1, 200), (1, 1_000), (4, 500), (50, 2_000), (200, 100)]
        {
            let service_time = Duration::from_millis(service_ms);
            let (max_latency, duration) = simulate_burst(worker_count, service_time);
            assert!(max_latency < REQUEST_TIMEOUT, "{worker_count} workers: {max_latency:?}");
            let limit = service_time * (2_000 / worker_count as u32 + 10);
            assert!(duration <= limit, "{worker_count} workers: {duration:?}");
        }
    }
}
