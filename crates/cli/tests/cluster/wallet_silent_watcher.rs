//! A wallet that reaches no operator, and only one of two watchers.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{MethodFilter, get};
use serde_json::json;
use tovana_client::api::route;
use tovana_client::api::server::Json;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_protocol::Amount;

use crate::support::Fixture;
use crate::wallet_recovery::{start_server, write_network};
use crate::wallet_repeats::{Case, start_proxy};
use crate::wallet_user::STARTING_BALANCE;

#[tokio::test(flavor = "multi_thread")]
async fn hidden_withdrawal_is_not_repeated_while_a_watcher_is_silent() {
    check_hidden_withdrawal(Fixture::acquire().await, &["--idempotency-key=a"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_withdrawal_is_paid_once_while_a_watcher_is_silent_in_era_1() {
    check_hidden_withdrawal(Fixture::acquire_era_1().await, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_withdrawal_blocks_no_exit_while_a_watcher_is_silent() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    case.first.store_command(&["withdraw", "5000", "--to", &case.derive_destination(0)]).await;
    let id = case.first.expire_withdrawal().await;
    // The log imports base block 1 before this withdrawal of another account can be paid.
    Case::create(&devnet, 1).await.first.run_wallet(&["withdraw", "5000"]).await;
    let exit = build_silent_exit(&case).await;
    case.first.run_wallet(&Vec::from_iter(exit.iter().map(String::as_str))).await;
    assert_eq!(case.list_base_payments(1).await, [STARTING_BALANCE - 1_100]);
    assert_eq!(case.first.list_unfinished_ids().await, [id]);
    assert!(case.list_base_payments(0).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn superseded_withdrawal_blocks_no_exit_while_a_watcher_is_silent_in_era_1() {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    case.first.store_command(&["withdraw", "5000", "--to", &case.derive_destination(0)]).await;
    case.second.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    let exit = build_silent_exit(&case).await;
    let exit = Vec::from_iter(exit.iter().map(String::as_str));
    case.first.run_wallet(&exit).await;
    case.first.expect_error(&["resume"], "nonce_used").await;
    assert_eq!(case.list_base_payments(1).await, [STARTING_BALANCE - 1_010]);
    assert!(case.list_base_payments(0).await.is_empty());
}

/// Returns the arguments of an exit of the whole balance that reaches only one watcher.
async fn build_silent_exit(case: &Case<'_>) -> [String; 4] {
    case.wait_for_nodes().await;
    let mut network = case.devnet.network.clone();
    let watcher = case.devnet.get_address(NodeId::Watcher(1));
    for node in network.nodes.iter_mut().filter(|node| node.address != watcher) {
        node.api_url = start_server(Router::new().fallback(StatusCode::BAD_GATEWAY)).await;
    }
    let destination = format!("--to={}", case.derive_destination(1));
    ["exit".into(), destination, write_network(&case.first, &network), "--timeout=5s".into()]
}

async fn start_devnet(fixture: &Fixture) -> Devnet {
    let (block_interval, config) =
        (Some(Duration::from_millis(200)), fixture.options.build_devnet_config());
    let (watcher_count, starting_balance) = (2, Amount(STARTING_BALANCE));
    let config = DevnetConfig { block_interval, watcher_count, starting_balance, ..config };
    Devnet::start(config).await.unwrap()
}

/// The watcher that answers hides a debited withdrawal. Devices that repeat it have its `key`.
async fn check_hidden_withdrawal(fixture: Fixture, key: &[&str]) {
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    let (destination, signer) = (format!("--to={}", case.derive_destination(0)), &case.first);
    signer.store_command(&[&["withdraw", "5000", &destination], key].concat()).await;
    let backup = signer.create_copy("backup");
    devnet.base_admin.set_block_interval(None).await.unwrap();
    signer.kill_at_event(&["resume"], "acknowledged").await;
    case.wait_for_nodes().await;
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
    let options = [&write_network(&case.first, &network), "--timeout=3s"];
    let third = case.restore_wallet("third").await;
    let mut commands = vec![backup.start_command(&[&["resume"], &options[..]].concat())];
    for (device, command) in [(&case.second, "withdraw"), (&third, "exit")] {
        let arguments = [&[command, "5000", &destination], key, &options].concat();
        commands.extend((!key.is_empty()).then(|| device.start_command(&arguments)));
    }
    // Base blocks pay the hidden withdrawal, so the commands first run without any.
    tokio::time::sleep(Duration::from_secs(5)).await;
    devnet.base_admin.set_block_interval(devnet.config.block_interval).await.unwrap();
    // The exit posts its own attempt, and cannot read the key's record without the silent watcher.
    for command in commands {
        let line = command.wait_for_any_event(&["error", "posted"]).await;
        let is_refused = line.contains("has a live lease and does not answer");
        assert!(is_refused || !line.contains(r#""event":"error""#), "{line}");
    }
    for device in [&backup, &third, signer] {
        device.run_wallet(&["resume"]).await;
    }
    signer.wait_for_balance("balance", STARTING_BALANCE - 6_000 - 100 * key.len() as u64).await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
    // An exit that is another payment must not need the silent watcher.
    case.second.kill_at_event(&[&["exit", "6000"], &options[..]].concat(), "signed").await;
}
