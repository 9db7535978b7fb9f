//! Delivers each event at least once, in the format of <https://www.standardwebhooks.com>.

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use backon::{BackoffBuilder as _, ExponentialBuilder};
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit as _, Mac as _};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Url, redirect};
use sha2::Sha256;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tovana_platform::time::get_unix_time_ms;

use crate::Gateway;
use crate::store::Delivery;
use crate::tokens::list_lines;

const SECRET_PREFIX: &str = "whsec_";
const SECRET_BYTES: std::ops::RangeInclusive<usize> = 24..=64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// It allows 2,000 events a second to a receiver that answers within about 100 ms.
const MAX_CONCURRENT_DELIVERIES: u32 = 256;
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
        // Only the configuration decides where an event goes.
        let builder = reqwest::Client::builder().redirect(redirect::Policy::none()).no_proxy();
        Ok(Self { url, secrets, client: builder.timeout(REQUEST_TIMEOUT).build()? })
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
        let (mut tasks, mut running_cursors) = (JoinSet::new(), HashSet::new());
        loop {
            while let Some(result) = tasks.try_join_next() {
                running_cursors.remove(&result.expect("a delivery has panicked"));
            }
            let free_count = MAX_CONCURRENT_DELIVERIES as usize - tasks.len();
            let due = self.store.list_due_deliveries(MAX_CONCURRENT_DELIVERIES).await;
            let due = due.inspect_err(|error| tracing::error!(%error, "cannot read the outbox"));
            let new = due.into_iter().flatten().filter(|it| running_cursors.insert(it.cursor));
            for delivery in new.take(free_count) {
                tasks.spawn(self.clone().deliver_event(delivery));
            }
            sleep(if tasks.is_empty() { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL }).await;
        }
    }

    /// Makes one attempt, and returns the event's cursor.
    async fn deliver_event(self: Arc<Self>, delivery: Delivery) -> u64 {
        let webhook = self.webhook.as_ref().expect("only a gateway with a webhook delivers");
        let (cursor, step) =
            (delivery.cursor, MAX_BACKOFF_STEP.min(delivery.attempt_count as usize));
        let result = webhook.post_event(delivery).await;
        self.monitor.record_delivery(&result);
        let delay = BACKOFF.build().nth(step).filter(|_| result.is_err());
        let retry_time_ms = delay.map(|delay| get_unix_time_ms() + delay.as_millis() as u64);
        let is_stored = self.store.finish_delivery(cursor, retry_time_ms).await.is_ok();
        if result.is_err() || !is_stored {
            sleep(FAILURE_DELAY).await;
        }
        cursor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_file_needs_the_prefix_and_enough_bytes() {
        let secret = BASE64_STANDARD.encode([7; 24]);
        assert_eq!(parse_secrets(&format!("whsec_{secret}\r\n\nwhsec_{secret}")).unwrap().len(), 2);
        for text in ["", &secret, "whsec_c2hvcnQ=", "whsec_not base64"] {
            assert!(parse_secrets(text).is_err(), "{text}");
        }
    }
}
