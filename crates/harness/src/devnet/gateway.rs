//! A `tovana gateway` process for a devnet account, and a receiver of its webhooks.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use axum::http::StatusCode;
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::Value;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use super::process::NodeProcess;
use crate::wait::wait_until;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const WEBHOOK_SECRET: &str = "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

/// Dropping it kills the process.
pub struct Gateway {
    executable: PathBuf,
    /// Holds the wallet, the token file and the log.
    pub directory: PathBuf,
    webhook_url: String,
    process: Mutex<Option<(NodeProcess, String)>>,
    client: reqwest::Client,
}

pub struct WebhookReceiver {
    pub url: String,
    state: Arc<ReceiverState>,
    _server: AbortOnDropHandle<std::io::Result<()>>,
}

#[derive(Default)]
struct ReceiverState {
    is_failing: AtomicBool,
    /// By identifier: each accepted event, and the number of its deliveries.
    events: Mutex<HashMap<String, (Value, usize)>>,
}

impl Gateway {
    pub const SPENDING_TOKEN: &str = "token-without-a-limit";
    pub const READING_TOKEN: &str = "token-that-only-reads";
    /// It has `max_amount=1000` and `daily_limit=2500`.
    pub const LIMITED_TOKEN: &str = "token-with-both-limits";

    /// Creates the wallet in `directory`, and starts the gateway.
    pub async fn create(
        executable: &Path,
        network_file: &Path,
        account_index: u64,
        directory: PathBuf,
        receiver: &WebhookReceiver,
    ) -> anyhow::Result<Self> {
        let mut command = tokio::process::Command::new(executable);
        command
            .args(["wallet", "new", "--no-passphrase", "--wallet"])
            .arg(directory.join("wallet"));
        command.arg("--network").arg(network_file).arg(format!("--devnet-account={account_index}"));
        let output = command.stdin(Stdio::null()).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let tokens = format!(
            "{}\n{} access=read\n{} max_amount=1000 daily_limit=2500\n",
            Self::SPENDING_TOKEN,
            Self::READING_TOKEN,
            Self::LIMITED_TOKEN
        );
        std::fs::write(directory.join("tokens"), tokens)?;
        std::fs::write(directory.join("secret"), WEBHOOK_SECRET)?;
        let gateway = Self {
            executable: executable.to_owned(),
            directory,
            webhook_url: receiver.url.clone(),
            process: Mutex::default(),
            client: reqwest::Client::builder().no_proxy().http2_prior_knowledge().build()?,
        };
        gateway.start().await.map(|()| gateway)
    }

    /// Returns once the gateway listens.
    pub async fn start(&self) -> anyhow::Result<()> {
        let (log_path, mut command) = (self.directory.join("log"), Command::new(&self.executable));
        let log_start = log_path.metadata().map_or(0, |metadata| metadata.len() as usize);
        command.current_dir(&self.directory).env_remove("TOVANA_NETWORK");
        command.args(["gateway", "--wallet=wallet", "--listen=127.0.0.1:0", "--token-file=tokens"]);
        command.args(["--webhook-secret-file=secret", "--webhook-url", &self.webhook_url]);
        let process = Mutex::new(NodeProcess::spawn(command, &log_path)?);
        let find_url = || {
            let log =
                String::from_utf8_lossy(&std::fs::read(&log_path).ok()?[log_start..]).into_owned();
            Some(log.split_once("Listening on ")?.1.split_once('\n')?.0.to_owned())
        };
        let has_started =
            async || Ok(find_url().is_some() || process.lock().get_exit_status().is_some());
        wait_until("the gateway listens", START_TIMEOUT, has_started).await?;
        let url = find_url()
            .with_context(|| format!("the gateway has exited; see {}", log_path.display()))?;
        *self.process.lock() = Some((process.into_inner(), url));
        Ok(())
    }

    pub fn kill(&self) {
        *self.process.lock() = None;
    }

    /// Fails every file write of the process, or stops doing so.
    pub fn set_disk_full(&self, is_full: bool) -> anyhow::Result<()> {
        let mut process = self.process.lock();
        process.as_mut().context("the gateway is down")?.0.limit_file_size(is_full.then_some(0))
    }

    pub fn get_process_id(&self) -> Option<i32> {
        Some(self.process.lock().as_ref()?.0.get_pid().as_raw_nonzero().get())
    }

    /// Returns the status and the body, which is a JSON string if it is no JSON. A null `body` is
    /// not sent.
    pub async fn send_request(
        &self,
        token: &str,
        method: Method,
        path: &str,
        body: &Value,
    ) -> anyhow::Result<(u16, Value)> {
        let url = self.process.lock().as_ref().context("the gateway is down")?.1.clone() + path;
        let request = self.client.request(method, url).bearer_auth(token);
        let response = if body.is_null() { request } else { request.json(body) }.send().await?;
        let (status, text) = (response.status().as_u16(), response.text().await?);
        Ok((status, serde_json::from_str(&text).unwrap_or(Value::String(text))))
    }
}

impl WebhookReceiver {
    pub async fn start() -> anyhow::Result<Self> {
        let (listener, state) =
            (TcpListener::bind("127.0.0.1:0").await?, Arc::<ReceiverState>::default());
        let (url, shared) = (format!("http://{}/", listener.local_addr()?), state.clone());
        let receive_event = move |axum::Json(event): axum::Json<Value>| async move {
            if shared.is_failing.load(Ordering::SeqCst) {
                return StatusCode::INTERNAL_SERVER_ERROR;
            }
            shared.events.lock().entry(event["id"].to_string()).or_insert((event, 0)).1 += 1;
            StatusCode::NO_CONTENT
        };
        let router = axum::Router::new().route("/", axum::routing::post(receive_event));
        let server = tokio::spawn(axum::serve(listener, router).into_future());
        Ok(Self { url, state, _server: AbortOnDropHandle::new(server) })
    }

    /// Answers each delivery with an error, or stops doing so.
    pub fn set_failing(&self, is_failing: bool) {
        self.state.is_failing.store(is_failing, Ordering::SeqCst);
    }

    /// Lists the data of the distinct events of one type, with the number of each one's deliveries.
    pub fn list_events(&self, event_type: &str) -> Vec<(Value, usize)> {
        let events = self.state.events.lock();
        let matches = events.values().filter(|(event, _)| event["type"] == event_type);
        matches.map(|(event, count)| (event["data"].clone(), *count)).collect()
    }

    pub fn count_events(&self) -> usize {
        self.state.events.lock().len()
    }
}
