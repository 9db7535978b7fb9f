//! A restored wallet that reaches only one watcher, which hides an unpaid withdrawal.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{MethodFilter, get};
use serde_json::{Value, json};
use tovana_client::SpareConnector;
use tovana_client::api::route;
use tovana_client::api::server::Json;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};

use crate::support::Fixture;
use crate::wallet_recovery::{start_server, write_network};
use crate::wallet_repeats::{Case, start_proxy};

#[tokio::test(flavor = "multi_thread")]
async fn hidden_withdrawal_is_not_repeated_while_a_watcher_is_silent() {
    check_hidden_withdrawal(Fixture::acquire().await, &["6000"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_withdrawal_is_not_repeated_while_a_watcher_is_silent_in_era_1() {
    check_hidden_withdrawal(Fixture::acquire_era_1().await, &[]).await;
}

/// An exit with `other_arguments` cannot be a repeat, so it must not need the silent watcher.
async fn check_hidden_withdrawal(fixture: Fixture, other_arguments: &[&str]) {
    let (block_interval, config) =
        (Some(Duration::from_millis(200)), fixture.options.build_devnet_config());
    let devnet = Devnet::start(DevnetConfig { block_interval, watcher_count: 2, ..config });
    let devnet = devnet.await.unwrap();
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
