//! Withdrawals that expire, or whose history, funds or operators are unavailable.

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
async fn expired_withdrawal_is_open_and_only_its_own_identifier_renews_it() {
    let fixture = acquire_fixture().await;
    let devnet = start_devnet(&fixture).await;
    check_exit_without_history(Case::create(&devnet, 0).await).await;
    let case = Case::create(&devnet, 2).await;
    let arguments =
        ["withdraw", "5000", "--to", &case.derive_destination(0), "--idempotency-key=a"];
    case.first.store_command(&arguments).await;
    let [backup, second_backup] = ["backup", "second"].map(|name| case.first.create_copy(name));
    let unfunded = Case::create(&devnet, 1).await;
    store_withdrawal_without_funds(&unfunded).await;
    import_blocks(&devnet, 2 * devnet.network.genesis.parameters.inclusion_timeout).await;

    for device in [&case.first, &backup, &unfunded.first] {
        let error = device.read_error(&["resume"]).await;
        assert!(
            error["state"] == "open" && error["message"].to_string().contains("expired"),
            "{error}"
        );
    }
    assert!(case.list_base_payments(0).await.is_empty());
    // The first device renews it after the backups were made, and the account makes another payment.
    case.first.store_command(&["resume", "a"]).await;
    case.second.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    assert_eq!(backup.read_error(&["resume"]).await["state"], "open");
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 5_000);
    for (device, arguments) in [(&backup, &["resume"][..]), (&second_backup, &arguments)] {
        assert_eq!(device.run_wallet(arguments).await["is_repeat"], true);
    }
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_exit_without_history(case: Case<'_>) {
    let arguments = ["withdraw", &case.write_rows("destination", &[(0, 5_000)]), "--name=a"];
    case.first.store_command(&arguments).await;
    case.second.run_wallet(&arguments).await;
    case.wait_for_nodes().await;
    let router = Router::new().route(route::LIST_HISTORY.path, get(StatusCode::BAD_GATEWAY));
    let network = write_proxied_network(&case.first, router).await;
    let exit = ["exit", "--to", &case.derive_destination(1)];
    let arguments = [&exit[..], &[&network, "--timeout=5s"]].concat();
    let events = case.first.start_command(&arguments).wait_for_event("error").await;
    assert!(!events.contains(&"escalating".to_owned()), "{events:?}");
    case.first.run_wallet(&exit).await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
    assert_eq!(case.list_base_payments(1).await, [STARTING_BALANCE - 7_200]);
}

/// Neither the withdrawal nor its cancellation has funds, so it stays open.
async fn store_withdrawal_without_funds(case: &Case<'_>) {
    case.first.store_command(&["withdraw", "5000", "--idempotency-key=a"]).await;
    case.second.run_wallet(&["withdraw", "--all"]).await;
    case.wait_for_nodes().await;
    let copy = case.first.create_copy("cancels");
    for (device, arguments) in [(&case.first, &["resume"][..]), (&copy, &["cancel", "a"])] {
        let error = device.read_error(arguments).await;
        assert_eq!(
            (&error["state"], &error["code"]),
            (&json!("open"), &json!("insufficient_balance"))
        );
    }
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
async fn key_of_an_exit_is_read_while_no_operator_is_left() {
    let fixture = acquire_fixture().await;
    let devnet = start_devnet(&fixture).await;
    let (resumed, exited) = (Case::create(&devnet, 0).await, Case::create(&devnet, 1).await);
    let terms = ["5000", "--to", &exited.derive_destination(0), "--idempotency-key=a"];
    let file = resumed.write_rows("destination", &[(0, 5_000)]);
    // A transfer takes each stored withdrawal's nonce.
    for (case, arguments) in [(&resumed, &[file.as_str(), "--name=a"][..]), (&exited, &terms)] {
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
    devnet.mine_without_absence(devnet.network.genesis.parameters.inclusion_timeout).await.unwrap();
    exited.first.run_wallet(&exit).await;
    let file = exited.write_rows("destination", &[(0, 5_000)]);
    let arguments = ["withdraw", &file, "--name=a", "--timeout=120s"];
    assert_eq!(exited.second.run_wallet(&arguments).await["is_repeat"], true);
    assert_eq!(exited.list_base_payments(0).await, [5_000]);
}
