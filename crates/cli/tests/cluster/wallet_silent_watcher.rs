//! A wallet that reaches no operator, and only one of two watchers.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{MethodFilter, get};
use serde_json::{Value, json};
use tovana_client::SpareConnector;
use tovana_client::api::route;
use tovana_client::api::server::Json;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_protocol::Amount;

use crate::support::Fixture;
use crate::wallet_recovery::{start_server, write_network};
use crate::wallet_repeats::{Case, start_proxy};
use crate::wallet_schedules::{describe_output, run_command};
use crate::wallet_user::STARTING_BALANCE;

#[tokio::test(flavor = "multi_thread")]
async fn hidden_withdrawal_is_not_repeated_while_a_watcher_is_silent() {
    check_hidden_withdrawal(Fixture::acquire().await, &["6000"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_withdrawal_is_not_repeated_while_a_watcher_is_silent_in_era_1() {
    check_hidden_withdrawal(Fixture::acquire_era_1().await, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_withdrawal_blocks_no_exit_while_a_watcher_is_silent() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    case.first.store_command(&["withdraw", "5000", "--to", &case.derive_destination(0)]).await;
    // No node has received the withdrawal, so an earlier deadline stands for the passage of its lifetime.
    let directory = case.first.find_store_directory().join("withdrawals");
    let mut paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|it| it == "json")).unwrap();
    let mut record: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let pending = &mut record["value"]["withdrawals"][0];
    pending["withdrawal"]["connector_deadline"] = json!(1);
    pending["is_forced"] = json!(true);
    std::fs::write(path, record.to_string()).unwrap();
    // The log imports base block 1 before this withdrawal of another account can be paid.
    Case::create(&devnet, 1).await.first.run_wallet(&["withdraw", "5000"]).await;
    check_skipped_withdrawal(&case, STARTING_BALANCE, "expired unexecuted").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn superseded_withdrawal_blocks_no_exit_while_a_watcher_is_silent_in_era_1() {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    case.first.store_command(&["withdraw", "5000", "--to", &case.derive_destination(0)]).await;
    case.second.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    check_skipped_withdrawal(&case, STARTING_BALANCE - 10, "nonce_used").await;
}

/// The first device's stored withdrawal cannot execute. With every watcher, it ends in `final_error`.
async fn check_skipped_withdrawal(case: &Case<'_>, balance: u64, final_error: &str) {
    case.wait_for_nodes().await;
    let mut network = case.devnet.network.clone();
    let watcher = case.devnet.get_address(NodeId::Watcher(1));
    for node in network.nodes.iter_mut().filter(|node| node.address != watcher) {
        node.api_url = start_server(Router::new().fallback(StatusCode::BAD_GATEWAY)).await;
    }
    let (network, destination) = (write_network(&case.first, &network), case.derive_destination(1));
    let exit = ["exit", "--to", &destination, &network, "--timeout=5s"];
    let line = describe_output(&run_command(&case.first, &exit).await);
    assert!(line.contains("is unfinished") && line.contains("may have executed"), "{line}");

    case.first.run_wallet(&exit).await;
    assert_eq!(case.list_base_payments(1).await, [balance - 1_000]);
    case.first.expect_error(&["resume"], final_error).await;
    assert!(case.list_base_payments(0).await.is_empty());
}

async fn start_devnet(fixture: &Fixture) -> Devnet {
    let (block_interval, config) =
        (Some(Duration::from_millis(200)), fixture.options.build_devnet_config());
    let (watcher_count, starting_balance) = (2, Amount(STARTING_BALANCE));
    let config = DevnetConfig { block_interval, watcher_count, starting_balance, ..config };
    Devnet::start(config).await.unwrap()
}

/// An exit with `other_arguments` cannot be a repeat, so it must not need the silent watcher.
async fn check_hidden_withdrawal(fixture: Fixture, other_arguments: &[&str]) {
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    let destination = format!("--to={}", case.derive_destination(0));
    let (third, signer) = (case.restore_wallet("third").await, case.restore_wallet("signer").await);
    // The other devices' spare connectors are older, so they are final once this command has signed.
    signer.store_command(&["withdraw", "5000", &destination]).await;
    devnet.base_admin.set_block_interval(None).await.unwrap();
    signer.kill_at_event(&["resume"], "acknowledged").await;
    case.wait_for_nodes().await;
    // A new connector would need base blocks, which would also pay the hidden withdrawal.
    for device in [&case.first, &case.second, &third] {
        let path = device.find_store_directory().join("account/spare_connector.json");
        let mut record: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let spare: SpareConnector = serde_json::from_value(record["value"].take()).unwrap();
        device.write_record("account/spare_connector", json!(spare.skip_transfers(1)));
    }

    let mut network = devnet.network.clone();
    for node in &mut network.nodes {
        node.api_url = if node.address == devnet.get_address(NodeId::Watcher(1)) {
            let router =
                Router::new().route(route::LIST_WITHDRAWALS.path, get(async || Json(json!([]))));
            start_proxy(node.api_url.clone(), router, MethodFilter::GET.or(MethodFilter::POST))
                .await
        } else {
            start_server(Router::new().fallback(StatusCode::BAD_GATEWAY)).await
        };
    }
    let options = [&destination, &write_network(&case.first, &network), "--timeout=3s"];
    for (device, command) in [(&case.second, "withdraw"), (&third, "exit")] {
        let command = device.start_command(&[&[command, "5000"], &options[..]].concat());
        let line = command.wait_for_any_event(&["signed", "error"]).await;
        assert!(line.contains("has a live lease and does not answer"), "{line}");
    }
    let command = case.first.start_command(&[&["exit"], other_arguments, &options[..]].concat());
    let line = command.wait_for_any_event(&["signed", "error"]).await;
    assert!(line.contains(r#""event":"signed""#), "{line}");
}
