//! A gateway for devnet account 0, its webhook's receiver, and account 1 as another user.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use reqwest::Method;
use serde_json::{Value, json};
use tovana_client::{Client, Network, StatementFilter, Wallet};
use tovana_harness::devnet::{Gateway, WebhookReceiver};
use tovana_harness::wait::wait_until;
use tovana_protocol::{Action, Address, Amount, Operation, encode};

pub const TIMEOUT: Duration = Duration::from_secs(300);
const RECIPIENT_COUNT: u64 = 10_000;

pub struct Company {
    pub gateway: Arc<Gateway>,
    pub receiver: WebhookReceiver,
    pub client: Client,
    pub address: Address,
    pub recipients: Vec<Address>,
    /// It starts the identifier of each payout.
    run_id: u64,
    user: Wallet,
    user_nonce: AtomicU64,
    executable: PathBuf,
    network_file: PathBuf,
}

/// The path and the body of a request.
pub struct Payout(pub String, pub Value);

impl Company {
    pub async fn start(
        executable: PathBuf,
        network_file: PathBuf,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let (network, receiver) = (Network::load(&network_file)?, WebhookReceiver::start().await?);
        let accounts = network.devnet.context("the network is no devnet")?;
        let get_address = |index| accounts.derive_account_key(index).get_address();
        let directory = directory.join("gateway");
        let gateway = Gateway::create(&executable, &network_file, 0, directory, &receiver).await?;
        let is_ready = async || {
            Ok(gateway.send_request("", Method::GET, "/ready", &Value::Null).await?.0 == 200)
        };
        wait_until("the gateway is ready", TIMEOUT, is_ready).await?;
        let client = Client::new(network)?.with_timeout(TIMEOUT);
        client.prefer_nearby_operators().await;
        let mut user = Wallet::new(client.clone(), accounts.derive_account_keys(1));
        Ok(Self {
            gateway: gateway.into(),
            receiver,
            client,
            address: get_address(0),
            recipients: (2..2 + RECIPIENT_COUNT).map(get_address).collect(),
            run_id: rand::random(),
            user_nonce: user.get_next_nonce().await?.into(),
            user,
            executable,
            network_file,
        })
    }

    pub async fn start_second_copy(&self) -> anyhow::Result<Gateway> {
        let directory = self.gateway.directory.with_file_name("second-gateway");
        Gateway::create(&self.executable, &self.network_file, 0, directory, &self.receiver).await
    }

    pub fn build_payout(&self, index: u32, amount: u64) -> Payout {
        let id = format!("{}-{index}", self.run_id);
        let recipient = self.recipients[index as usize % self.recipients.len()];
        let body = json!({ "recipient": recipient, "amount": amount, "reference": id });
        Payout(format!("/v1/payments/{id}"), body)
    }

    pub async fn create_customer(&self, index: u32) -> anyhow::Result<Address> {
        let path = format!("/v1/customers/{}-{index}", self.run_id);
        let request =
            self.gateway.send_request(Gateway::SPENDING_TOKEN, Method::PUT, &path, &Value::Null);
        let (status, mut customer) = request.await?;
        ensure!(status == 200, "{path} got status {status}: {customer}");
        Ok(serde_json::from_value(customer["address"].take())?)
    }

    /// Signs a plain transfer of the other user. The future ends with its receipt.
    pub fn send_plain(
        &self,
        recipient: Address,
        amount: u64,
    ) -> impl Future<Output = anyhow::Result<bool>> + Send + use<> {
        let action = Action::Transfer { recipient, amount: Amount(amount) };
        let signed = self.user.sign_action(self.user_nonce.fetch_add(1, Ordering::Relaxed), action);
        let mut submission =
            self.client.start_submission(vec![encode(&Operation::from(signed))], 0);
        async move {
            let resolutions = submission.receive_within_timeout().await?;
            ensure!(resolutions.is_some_and(|it| it[0].1.is_ok()), "a plain transfer was refused");
            Ok(true)
        }
    }

    /// Fails unless the ledger has each paid payout of this run once, and no other.
    pub async fn check_statement(&self, expected_count: usize) -> anyhow::Result<()> {
        // A statement covers the receipts that its client has verified.
        self.send_plain(self.recipients[0], 1).await?;
        let filter = StatementFilter { account: Some(self.address), ..StatementFilter::default() };
        let mut statement = self.client.open_statement(filter).await?;
        let (prefix, mut references) = (format!("{}-", self.run_id), HashSet::new());
        while let Some(entries) = statement.read_page().await? {
            for reference in entries.into_iter().map(|entry| entry.cause.reference) {
                if reference.starts_with(&prefix) {
                    ensure!(references.insert(reference), "a payout was paid twice");
                }
            }
        }
        let count = references.len();
        ensure!(
            count == expected_count,
            "the ledger has {count} payouts; expected {expected_count}"
        );
        println!("the ledger has each of the {count} payouts once");
        Ok(())
    }

    /// Returns the gateway's CPU time, which only Linux shows. `/proc` counts hundredths of a second.
    pub fn read_cpu_time(&self) -> Option<Duration> {
        let path = format!("/proc/{}/stat", self.gateway.get_process_id()?);
        let stat = std::fs::read_to_string(path).ok()?;
        let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(str::parse::<u64>);
        Some(Duration::from_millis(10 * ticks.sum::<Result<u64, _>>().ok()?))
    }

    pub fn print_cpu_time(&self, start: Option<Duration>, payment_count: usize) {
        if let Some((start, end)) = start.zip(self.read_cpu_time()) {
            let mean = (end - start) / payment_count as u32;
            println!("gateway CPU time: {} µs a payment", mean.as_micros());
        }
    }
}

impl Payout {
    pub async fn send_to(&self, gateway: &Gateway) -> anyhow::Result<(u16, Value)> {
        gateway.send_request(Gateway::SPENDING_TOKEN, Method::PUT, &self.0, &self.1).await
    }
}
