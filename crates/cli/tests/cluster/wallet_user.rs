//! A user of `tovana wallet --json`, with a wallet directory of its own.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt as _, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};
use tovana_client::Network;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::wait::wait_until;
use tovana_protocol::{Address, Amount, BaseHeight, SecretKey};
use tovana_wallet::{Row, SqliteStore, State, Store as _};

use crate::support::{EXECUTABLE, Fixture};

pub const TIMEOUT: Duration = Duration::from_secs(300);
pub const STARTING_BALANCE: u64 = 1_000_000;

/// A proxy that never answers. Every command runs with it set, and must ignore it.
static SILENT_PROXY: LazyLock<TcpListener> =
    LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());

pub async fn start_devnet(fixture: &Fixture) -> Devnet {
    let (block_interval, starting_balance) =
        (Some(Duration::from_millis(200)), Amount(STARTING_BALANCE));
    let config =
        DevnetConfig { has_challenging_operators: false, ..fixture.options.build_devnet_config() };
    Devnet::start(DevnetConfig { block_interval, starting_balance, ..config }).await.unwrap()
}

pub fn derive_recipient(index: u8) -> Address {
    SecretKey::from_seed([index; 32]).get_address()
}

pub struct User {
    pub directory: PathBuf,
}

impl User {
    pub async fn create(devnet: &Devnet, name: &str, options: &[&str]) -> (Self, Value) {
        let user = Self { directory: devnet.config.directory.join(name) };
        let network_path = devnet.config.directory.join("network.toml");
        let arguments = [&["new", "--network", network_path.to_str().unwrap()], options].concat();
        let created = user.run_wallet(&arguments).await;
        (user, created)
    }

    /// Creates a new directory for devnet account 0.
    pub async fn restore_funded(devnet: &Devnet, name: &str) -> Self {
        Self::create(devnet, name, &["--devnet-account=0", "--no-passphrase"]).await.0
    }

    /// Returns the file's path.
    pub fn write_file(&self, name: &str, text: &str) -> String {
        let path = self.directory.join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, text).unwrap();
        path.to_str().unwrap().to_owned()
    }

    pub fn find_store_directory(&self) -> PathBuf {
        let genesis = Network::load(&self.directory.join("network.toml")).unwrap().genesis;
        self.directory.join(format!("network-{:.16}", genesis.compute_network_id().to_string()))
    }

    /// Stores a record as earlier releases do. The next command imports it.
    pub fn write_record(&self, name: &str, value: Value) {
        let path = self.find_store_directory().join(name).with_extension("json");
        self.write_file(
            path.to_str().unwrap(),
            &json!({ "version": "v1", "value": value }).to_string(),
        );
    }

    pub fn open_store(&self) -> SqliteStore {
        SqliteStore::open(self.find_store_directory()).unwrap()
    }

    /// Lists the withdrawals that the device has signed, and that it has not seen end.
    pub async fn list_stored_withdrawals(&self) -> Vec<Row> {
        let records = self.open_store().list_unfinished().await.unwrap();
        let rows = records.into_iter().flat_map(|record| record.rows);
        rows.filter(|row| row.state.get_attempt().is_some()).collect()
    }

    /// Moves the deadline of the only unfinished withdrawal to base block 1, and returns its
    /// identifier. No node has received it, so that stands for the passage of its lifetime.
    pub async fn expire_withdrawal(&self) -> String {
        let store = self.open_store();
        let [mut record] = store.list_unfinished().await.unwrap().try_into().unwrap();
        let State::Attempted(attempt) = &mut record.rows[0].state else { panic!("{record:?}") };
        attempt.withdrawal.connector_deadline = BaseHeight(1);
        store.save_record(&record).await.unwrap();
        record.id
    }

    pub async fn list_unfinished_ids(&self) -> Vec<String> {
        let mut balance = self.run_wallet(&["balance", "--allow-unproved"]).await;
        serde_json::from_value(balance["unfinished_ids"].take()).unwrap()
    }

    /// Copies the whole directory, as a backup does.
    pub fn create_copy(&self, name: &str) -> Self {
        let directory = self.directory.with_added_extension(name);
        let mut command = std::process::Command::new("cp");
        assert!(command.arg("-a").args([&self.directory, &directory]).status().unwrap().success());
        Self { directory }
    }

    /// Returns the error line of a command that must fail.
    pub async fn read_error(&self, arguments: &[&str]) -> Value {
        let output = tokio::time::timeout(TIMEOUT, self.build_command(arguments).output()).await;
        let output = output.unwrap().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{arguments:?}: {output:?}");
        serde_json::from_str(message.lines().last().unwrap()).unwrap()
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(["wallet", "--json", "--wallet"]).arg(&self.directory).args(arguments);
        command.env("TOVANA_PASSPHRASE", "passphrase").env_remove("TOVANA_NETWORK");
        command.env("http_proxy", format!("http://{}", SILENT_PROXY.local_addr().unwrap()));
        command.env_remove("no_proxy").env_remove("NO_PROXY");
        command
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        command
    }

    pub async fn run_wallet(&self, arguments: &[&str]) -> Value {
        let [result] = self.list_results(arguments).await.try_into().unwrap();
        result
    }

    pub async fn list_results(&self, arguments: &[&str]) -> Vec<Value> {
        let output = self.build_command(arguments).output();
        let output = tokio::time::timeout(TIMEOUT, output).await.unwrap().unwrap();
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .map(Result::unwrap)
            .collect()
    }

    pub async fn expect_error(&self, arguments: &[&str], expected: &str) {
        let output = self.build_command(arguments).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{arguments:?}: {message}");
        let (is_usage_error, last_line) = (output.status.code() == Some(2), message.lines().last());
        assert!(
            is_usage_error || serde_json::from_str::<Value>(last_line.unwrap()).is_ok(),
            "{message}"
        );
    }

    pub fn start_command(&self, arguments: &[&str]) -> RunningCommand {
        let mut child = self.build_command(arguments).spawn().unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        RunningCommand { child, lines }
    }

    pub async fn kill_at_event(&self, arguments: &[&str], event: &str) {
        let mut command = self.start_command(arguments);
        command.wait_for_event(event).await;
        command.child.kill().await.unwrap();
    }

    /// A node that has just acknowledged an operation may be ahead of the ones that are read.
    pub async fn wait_for_balance(&self, field: &str, expected: u64) {
        let has_balance =
            async || Ok(self.run_wallet(&["balance", "--allow-unproved"]).await[field] == expected);
        wait_until(&format!("{field} is {expected}"), Duration::from_secs(30), has_balance)
            .await
            .unwrap();
    }
}

pub struct RunningCommand {
    pub child: Child,
    lines: Lines<BufReader<ChildStderr>>,
}

impl RunningCommand {
    /// Returns whether the command fails for an equal payment before it quotes a new one.
    pub async fn wait_for_refusal(self) -> bool {
        let line = self.wait_for_any_event(&["error", "quote"]).await;
        line.contains("nothing was sent: the equal payment")
    }

    /// Returns the first line that reports one of `events`, or an empty one if the command ends first.
    pub async fn wait_for_any_event(mut self, events: &[&str]) -> String {
        let read_events = async {
            while let Some(line) = self.lines.next_line().await.unwrap() {
                if events.iter().any(|event| line.contains(&format!(r#""event":"{event}""#))) {
                    return line;
                }
            }
            String::new()
        };
        tokio::time::timeout(TIMEOUT, read_events).await.unwrap()
    }

    /// Returns the names of the progress events before `event`.
    pub async fn wait_for_event(&mut self, event: &str) -> Vec<String> {
        let mut earlier = Vec::new();
        loop {
            let line = tokio::time::timeout(TIMEOUT, self.lines.next_line()).await.expect(event);
            let progress: Value =
                serde_json::from_str(&line.unwrap().expect(event)).unwrap_or_default();
            match progress["event"].as_str() {
                Some(name) if name == event => return earlier,
                name => earlier.extend(name.map(str::to_owned)),
            }
        }
    }
}
