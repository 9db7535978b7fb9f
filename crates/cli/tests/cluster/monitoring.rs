//! What someone on call sees in `tovana status`, `/ready` and the metrics.

use anyhow::Result;
use bitcoin::OutPoint;
use tokio::process::Command;
use tovana_circuit::StageId;
use tovana_dispute::graph::challenge;
use tovana_guard::health::Duty;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::misbehaviour::FileFalseClaims;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_for;

use crate::alerts::prometheus::{ALERT_RULES, list_rules};
use crate::dispute_steps::{
    CHEATER, TIMEOUT, build_config, deposit_vault, finalize_spend, find_challenge,
};
use crate::support::{EXECUTABLE, Fixture};

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");

pub fn list_dashboard_queries() -> Vec<String> {
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    targets.map(|target| target["expr"].as_str().unwrap().replace("$instance", ".*")).collect()
}

/// Returns the readiness, the status and the metrics of `node`, once they contain all of `expected`.
async fn wait_for_report(devnet: &Devnet, node: NodeId, expected: &[&str]) -> Result<String> {
    let admin = devnet.get_listen_addresses(node).admin.to_string();
    wait_for(&format!("{node} reports {expected:?}"), TIMEOUT, async || {
        let readiness = reqwest::get(format!("http://{admin}/ready")).await?.status();
        let status = Command::new(EXECUTABLE).args(["status", &admin]).output().await?;
        let metrics = reqwest::get(format!("http://{admin}/metrics")).await?.text().await?;
        let report = format!("{readiness}\n{}{metrics}", String::from_utf8(status.stdout)?);
        Ok(expected.iter().all(|text| report.contains(text)).then_some(report))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_claim_its_game_the_slashing_and_a_base_outage_are_reported() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_config(&fixture);
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    let devnet = Devnet::start(config).await?;
    let vault = deposit_vault(&devnet).await?;
    let expected =
        ["200 OK", "voting           yes", "tovana_node_signing 1", "tovana_build_info{"];
    let report = wait_for_report(&devnet, CHEATER, &expected).await?;
    assert!(!report.contains("FALSE CLAIM") && !report.contains("DISPUTE"), "{report}");

    devnet.kill_nodes(&[WATCHER]);
    devnet.call_node(CHEATER, &FileFalseClaims(vec![vault]), TIMEOUT).await?;
    let false_claim = format!("FALSE CLAIM by {}", devnet.get_address(CHEATER));
    wait_for_report(&devnet, NodeId::Operator(1), &[&false_claim]).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.start_node(WATCHER)?;
    let find = async || find_challenge(&devnet).await;
    let txid = wait_for("the Challenge is broadcast", TIMEOUT, find).await?;
    let parameters = &devnet.network.genesis.parameters;
    devnet.base_admin.mine_blocks(parameters.confirmations).await?;
    let expected = [
        "503 Service Unavailable",
        "FAILING DUTY stake",
        "the claimant (this node) must assert",
        "tovana_duty_failing{duty=\"stake\"} 1",
        "tovana_node_signing 0",
        "tovana_running_games{party=\"claimant\"} 1",
    ];
    let mut reports = wait_for_report(&devnet, CHEATER, &expected).await?;

    let commit_vout = challenge::get_commit_vouts(StageId::FIRST).start;
    finalize_spend(&devnet, &[OutPoint::new(txid, commit_vout)]).await?;
    let remaining_blocks = parameters.select_timeout + 1 - parameters.confirmations;
    let expected = [
        &format!("DISPUTE {txid}"),
        "the claimant filed a false claim",
        &format!("the challenger (this node) must answer within {remaining_blocks} blocks"),
        "tovana_running_games{party=\"challenger\"} 1",
        "tovana_min_deadline_margin_blocks",
        "tovana_side_is_forked 0",
    ];
    reports += &wait_for_report(&devnet, WATCHER, &expected).await?;
    let queries = [ALERT_RULES, &list_dashboard_queries().join("\n")].concat();
    let words = queries.split(|character: char| character != '_' && !character.is_alphanumeric());
    for name in words.filter(|word| word.starts_with("tovana_")) {
        let is_sample = |line: &str| line.split([' ', '{']).next() == Some(name);
        assert!(reports.lines().any(is_sample), "a query names {name}, which no node exports");
    }

    devnet.kill_nodes(&[NodeId::Base]);
    let expected = ["503 Service Unavailable", "tovana_duty_failing{duty=\"base_view\"} 1"];
    wait_for_report(&devnet, WATCHER, &expected).await?;
    devnet.start_node(NodeId::Base)?;
    wait_for_report(&devnet, WATCHER, &["200 OK"]).await.map(drop)
}

#[test]
fn each_alert_and_each_duty_has_a_runbook_entry() {
    for name in list_rules().map(|rule| rule.name) {
        assert!(MANUAL.contains(&format!("\n| `{name}` |")), "the runbook lacks {name}");
    }
    // The error quotes every variant.
    let error = serde_json::from_str::<Duty>(r#""""#).unwrap_err().to_string();
    let (duties, table) = (error.split_once("one of").unwrap().1, MANUAL.split_once("## Duties"));
    for duty in duties.split('`').skip(1).step_by(2) {
        assert!(table.unwrap().1.contains(&format!("`{duty}`")), "the runbook lacks {duty}");
    }
}
