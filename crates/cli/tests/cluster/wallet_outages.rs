//! Withdrawal files while the history, the statement or a revocation is unavailable.

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use serde_json::json;
use tovana_client::Client;
use tovana_client::api::route;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::wait::wait_until;

use crate::support::{Fixture, build_gameless_parameters};
use crate::wallet_repeats::{Case, start_devnet, write_proxied_network};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT};

async fn acquire_fixture() -> Fixture {
    let mut fixture = Fixture::acquire().await;
    fixture.options.parameters = build_gameless_parameters();
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn row_that_cannot_be_compared_or_revoked_stays_unfinished_and_unpaid() {
    let fixture = acquire_fixture().await;
    let devnet = start_devnet(&fixture).await;
    check_exit_without_history(Case::create(&devnet, 0).await).await;
    let (replaced, idle) = (Case::create(&devnet, 2).await, Case::create(&devnet, 3).await);
    let arguments = ["withdraw", "5000", "--idempotency-key=a"];
    tokio::join!(replaced.first.store_command(&arguments), idle.first.store_command(&arguments));
    let forced = Case::create(&devnet, 4).await;
    forced.first.store_command(&arguments).await;
    check_revocation_without_funds(Case::create(&devnet, 1).await).await;

    // Both have expired. A copy of the first may have failed, after which it was made under a new key.
    replaced.second.run_wallet(&["withdraw", "5000", "--idempotency-key=b"]).await;
    replaced.first.expect_error(&["resume"], "expired unexecuted").await;
    forced.first.expect_error(&["exit"], "expired unexecuted").await;
    assert_eq!(idle.first.run_wallet(&["resume"]).await["amount"], 5_000);
}

async fn check_exit_without_history(case: Case<'_>) {
    let destination = case.derive_destination(0);
    case.first.store_command(&["withdraw", &case.write_rows("destination", &[(0, 5_000)])]).await;
    case.second
        .run_wallet(&["withdraw", "5000", "--to", &destination, "--idempotency-key=a"])
        .await;
    case.wait_for_nodes().await;
    let router = Router::new().route(route::LIST_HISTORY.path, get(StatusCode::BAD_GATEWAY));
    let network = write_proxied_network(&case.first, router).await;
    let exit = ["exit", "--to", &case.derive_destination(1)];
    let arguments = [&exit[..], &[&network, "--timeout=5s"]].concat();
    let events = case.first.start_command(&arguments).wait_for_event("error").await;
    assert!(!events.contains(&"escalating".to_owned()), "{events:?}");

    case.first.run_wallet(&exit).await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
    assert_eq!(case.list_base_payments(1).await, [STARTING_BALANCE - 7_100]);
}

async fn check_revocation_without_funds(case: Case<'_>) {
    let amount = (STARTING_BALANCE - 1_000).to_string();
    case.first.store_command(&["withdraw", &case.write_rows("destination", &[(0, 5_000)])]).await;
    case.second.run_wallet(&["withdraw", &amount, "--to", &case.derive_destination(0)]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "not revoked yet").await;

    import_blocks(case.devnet, 2 * case.devnet.network.genesis.parameters.inclusion_timeout).await;
    case.first.expect_error(&["resume"], "was dropped").await;
    assert_eq!(case.first.run_wallet(&["balance"]).await["unfinished"], json!([]));
}

/// Mines `block_count` final blocks, no faster than the watcher's log imports them.
async fn import_blocks(devnet: &Devnet, block_count: u32) {
    let client = Client::new(devnet.network.clone()).unwrap().restrict_to_watchers().unwrap();
    let end_height = client.get_base_tip().await.unwrap().add_blocks(block_count);
    let has_imported = async || {
        let imported = client.read_agreed(&route::GET_TOTALS, &[], &(), 1).await?.base_height;
        if client.get_base_tip().await? < imported.add_blocks(20) {
            devnet.base_admin.mine_blocks(10).await?;
        }
        Ok(imported >= end_height)
    };
    wait_until("the log passes the deadline", TIMEOUT, has_imported).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn file_without_a_key_is_compared_with_the_history_while_no_operator_is_left() {
    let fixture = acquire_fixture().await;
    let devnet = start_devnet(&fixture).await;
    let (resumed, exited) = (Case::create(&devnet, 0).await, Case::create(&devnet, 1).await);
    let terms = ["5000", "--to", &exited.derive_destination(0), "--idempotency-key=a"];
    let file = resumed.write_rows("destination", &[(0, 5_000)]);
    // A transfer takes each stored withdrawal's nonce.
    for (case, arguments) in [(&resumed, &[file.as_str()][..]), (&exited, &terms)] {
        case.first.store_command(&[&["withdraw"], arguments].concat()).await;
        case.second.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    }
    resumed.wait_for_nodes().await;
    devnet.kill_nodes(&devnet.list_operators());
    devnet.restart_nodes(&[NodeId::Watcher(0)]).unwrap();

    let exit = [&["exit", "--timeout=120s"], &terms[..]].concat();
    tokio::join!(
        resumed.first.kill_at_event(&["resume", "--timeout=120s"], "posted"),
        exited.first.kill_at_event(&exit, "posted")
    );
    devnet
        .base_admin
        .mine_blocks(devnet.network.genesis.parameters.inclusion_timeout)
        .await
        .unwrap();
    exited.first.run_wallet(&exit).await;
    let file = exited.write_rows("destination", &[(0, 5_000)]);
    let arguments = ["withdraw", &file, "--timeout=120s"];
    exited.second.expect_error(&arguments, "which may be a row of this file").await;
    assert_eq!(exited.list_base_payments(0).await, [5_000]);
}
