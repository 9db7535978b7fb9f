//! Repeated commands of a wallet whose network has upgraded.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{MethodFilter, get};
use tovana_client::api::route;
use tovana_client::api::server::Json;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_protocol::{Amount, Era, Role};

use crate::support::Fixture;
use crate::wallet_recovery::write_network;
use crate::wallet_repeats::{Case, start_proxy, write_proxied_network};

#[tokio::test(flavor = "multi_thread")]
async fn large_withdrawal_of_era_1_is_paid_once_and_an_exit_blocks_no_payroll() {
    let fixture = Fixture::acquire_era_1().await;
    let config = fixture.options.build_devnet_config();
    let amount = config.parameters.max_vault_amount.0 * 3 / 2;
    let (block_interval, starting_balance) = (Some(Duration::from_millis(100)), Amount(3 * amount));
    let config = DevnetConfig { block_interval, account_count: 1, starting_balance, ..config };
    let devnet = Devnet::start(config).await.unwrap();
    let case = Case::create(&devnet, 0).await;
    let withdraw = ["withdraw", &amount.to_string(), "--to", &case.derive_destination(0)];
    case.first.store_command(&withdraw).await;
    devnet.base_admin.set_block_interval(None).await.unwrap();
    case.first.kill_at_event(&["resume"], "acknowledged").await;
    devnet.base_admin.set_block_interval(block_interval).await.unwrap();
    devnet.upgrade_network(Era::Two).await.unwrap();

    assert!(case.first.start_command(&withdraw).wait_for_refusal().await);
    case.first.run_wallet(&["resume"]).await;
    assert_eq!(case.list_base_payments(0).await, [amount]);
    case.first.run_wallet(&["exit", "5000"]).await;
    let payroll = ["send", &case.write_rows("recipient", &[(0, 700), (1, 700)]), "--name=may"];
    assert_eq!(case.first.run_wallet(&payroll).await["paid_count"], 2);
    check_unknown_era(&case, &payroll).await;
}

/// The second device has the network file of era 1, and repeats a `payroll` that was paid in era 2.
async fn check_unknown_era(case: &Case<'_>, payroll: &[&str]) {
    case.wait_for_nodes().await;
    let router = Router::new().route(route::GET_ERA.path, get(StatusCode::BAD_GATEWAY));
    let network = write_proxied_network(&case.second, router).await;
    let arguments = [payroll, &[&network, "--timeout=3s"]].concat();
    case.second.expect_error(&arguments, "cannot tell whether the network has upgraded").await;
    let exit = ["exit", "5000", "--idempotency-key=a", &network, "--timeout=1s"];
    case.second.expect_error(&exit, "cannot tell whether the network has upgraded").await;

    let mut network = case.devnet.network.clone();
    let watcher = network.nodes.iter_mut().find(|node| node.role != Role::Operator).unwrap();
    let router = Router::new().route(route::GET_ERA.path, get(async || Json(None::<()>)));
    watcher.api_url = start_proxy(watcher.api_url.clone(), router, MethodFilter::GET).await;
    let network = write_network(&case.second, &network);
    assert_eq!(case.second.run_wallet(&[payroll, &[&network]].concat()).await["is_repeat"], true);
}
