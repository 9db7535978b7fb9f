//! An exit and another device's withdrawal under one idempotency key, both signed before either executes.

use futures::FutureExt as _;
use futures::future::join_all;
use tovana_client::Client;

use crate::support::Fixture;
use crate::wallet_repeats::{Case, run_cases, start_devnet};

const COMMAND: [&str; 3] = ["withdraw", "5000", "--idempotency-key=may"];
const EXIT: [&str; 4] = ["exit", "5000", "--idempotency-key=may", "--timeout=120s"];

#[tokio::test(flavor = "multi_thread")]
async fn log_decides_the_key_of_an_exit_before_its_post() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(&devnet, check_exit_after_withdrawal, check_exit_before_withdrawal);
}

async fn check_exit_after_withdrawal(case: Case<'_>) {
    case.first.store_command(&COMMAND).await;
    case.second.run_wallet(&COMMAND).await;
    let copy = case.first.create_copy("copy");
    assert_eq!(copy.start_command(&EXIT).wait_for_any_event(&["escalating", "error"]).await, "");
    let repeat = case.first.run_wallet(&EXIT).await;
    assert!(repeat["is_repeat"] == true && repeat["nonce"] == 0, "{repeat}");
}

async fn check_exit_before_withdrawal(case: Case<'_>) {
    case.first.store_command(&COMMAND).await;
    case.first.kill_at_event(&EXIT, "escalating").await;
    case.wait_for_nodes().await;
    let client = Client::new(case.devnet.network.clone()).unwrap();
    let receipt = client.get_receipt_by_nonce(case.get_keys().get_address(), 0).await.unwrap();
    assert!(receipt.is_some(), "the exit is not in the log");
    assert_eq!(case.second.run_wallet(&COMMAND).await["is_repeat"], true);
}
