//! A real Prometheus server that scrapes a devnet, and evaluates the shipped rules on its clock.

use std::fs::{self, File};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tovana_harness::devnet::{Devnet, NodeId, PortBlock};

pub const ALERT_RULES: &str = include_str!("../../../../../deploy/alerts.yml");

pub struct Rule {
    pub name: &'static str,
    /// Its `for` clause, plus any age in minutes that it waits for.
    pub delay_blocks: u32,
    /// Whether it reads a range of samples.
    pub has_window: bool,
}

pub struct Prometheus {
    url: String,
    http: reqwest::Client,
    _process: Child,
    _ports: PortBlock,
}

pub fn list_rules() -> impl Iterator<Item = Rule> {
    ALERT_RULES.split("- alert: Tovana").skip(1).map(|text| {
        let delay = text.lines().find_map(|line| line.trim().strip_prefix("for: "));
        let age =
            text.split_once(" * 60").and_then(|(head, _)| head.rsplit(' ').next()?.parse().ok());
        Rule {
            name: text.lines().next().unwrap(),
            delay_blocks: delay.map_or(0, |delay| split_minutes(delay).0) + age.unwrap_or(0),
            has_window: text.contains("m]"),
        }
    })
}

/// Returns the name of a rule's copy for `block_interval`.
pub fn format_alert_name(name: &str, block_interval: Duration) -> String {
    format!("At{}ms{name}", block_interval.as_millis())
}

fn split_minutes(text: &str) -> (u32, &str) {
    let (count, rest) = text.split_once('m').expect("a rule's durations are in minutes");
    (count.parse().expect("a rule's durations are in minutes"), rest)
}

/// The rules assume a block a minute, so each `for: 2m`, `[10m]` and `* 60` is a number of blocks.
fn scale_rules(block_interval: Duration) -> String {
    let text = (ALERT_RULES.replace("* 60", &format!("* {}", block_interval.as_secs_f64())))
        .replace("alert: Tovana", &format!("alert: {}", format_alert_name("", block_interval)));
    ["for: ", "["].into_iter().fold(text, |text, prefix| {
        let mut parts = text.split(prefix);
        let head = parts.next().unwrap().to_owned();
        parts.map(split_minutes).fold(head, |head, (block_count, rest)| {
            format!("{head}{prefix}{}ms{rest}", (block_interval * block_count).as_millis())
        })
    })
}

impl Prometheus {
    /// It loads one copy of the rules for each of `block_intervals`.
    pub fn start(devnet: &Devnet, block_intervals: &[Duration]) -> Result<Self> {
        let directory = devnet.config.directory.join("prometheus");
        fs::create_dir(&directory)?;
        for (index, interval) in block_intervals.iter().enumerate() {
            fs::write(directory.join(format!("{index}.rules")), scale_rules(*interval))?;
        }
        let members = devnet.config.list_members().into_iter();
        let targets: Vec<_> = members.map(|node| devnet.get_listen_addresses(node).admin).collect();
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "200ms" },
            "rule_files": ["*.rules"],
            "scrape_configs": [{ "job_name": "tovana", "static_configs": [{ "targets": targets }] }],
        });
        fs::write(directory.join("prometheus.yml"), config.to_string())?;
        let ports = PortBlock::reserve(None)?;
        let address = ports.assign_addresses(&[NodeId::Base], None)?[&NodeId::Base].api;
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(&directory)
            .stderr(File::create(directory.join("log"))?)
            .kill_on_drop(true)
            .spawn()
            .context("cannot start prometheus")?;
        let (url, http) = (format!("http://{address}/api/v1/query"), reqwest::Client::new());
        Ok(Self { url, http, _process: process, _ports: ports })
    }

    /// Returns the labels of each series in the result.
    pub async fn run_query(&self, query: &str) -> Result<Vec<Value>> {
        let request = self.http.get(&self.url).query(&[("query", query)]);
        let response: Value = request.send().await?.json().await?;
        ensure!(response["status"] == "success", "{query}: {response}");
        let series = response["data"]["result"].as_array().context("the result is no vector")?;
        Ok(series.iter().map(|series| series["metric"].clone()).collect())
    }
}
