//! Withdrawals of devices that cannot see each other's work, and withdrawals in an outage.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::Value;
use tovana_client::api::server::Json;
use tovana_client::api::{UnpaidWithdrawal, route};
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::NodeId;
use tovana_harness::wait::wait_until;
use tovana_keys::ToBitcoin as _;
use tovana_protocol::{Action, Payment, PaymentKind, Role};
use tovana_wallet::Row;

use crate::support::Fixture;
use crate::wallet_recovery::{start_congestion, start_server, write_network};
use crate::wallet_repeats::{Case, run_cases, start_devnet, write_proxied_network};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User};

const KEY: &str = "--idempotency-key=may";

impl Case<'_> {
    /// Submits a stored attempt late, and with the next nonce, which a post on the base ledger does
    /// not even need. Returns whether it executes, once it is paid.
    pub async fn submit_attempt(&self, row: &Row) -> bool {
        let client = Client::new(self.devnet.network.clone()).unwrap().with_timeout(TIMEOUT);
        let withdrawal = &row.state.get_attempt().unwrap().withdrawal;
        let (identity, reference) = (row.identity.unwrap(), row.terms.reference.clone());
        let kind = PaymentKind::Withdraw(withdrawal.clone().into());
        let action = Action::Pay(Payment { identity, reference, kind }.into());
        match Wallet::new(client, self.get_keys()).execute_action(action).await {
            Err(error) => assert!(!error.is_transient(), "{error}"),
            Ok(_) => {
                let connector = withdrawal.connector.outpoint.to_bitcoin();
                let is_paid = async || Ok(self.devnet.base.get_spend(connector).await?.is_some());
                wait_until("the attempt is paid", TIMEOUT, is_paid).await.unwrap();
                return true;
            }
        }
        false
    }

    /// Leaves the command signed and unsent on the first device. Returns its last withdrawal.
    async fn store_withdrawal(&self, arguments: &[&str]) -> Row {
        self.first.store_command(arguments).await;
        self.first.list_stored_withdrawals().await.pop().unwrap()
    }

    /// Writes a version of a keyed file with one destination.
    fn write_version(&self, amounts: &[u64]) -> String {
        self.write_rows("destination", &Vec::from_iter(amounts.iter().map(|&amount| (0, amount))))
    }

    async fn withdraw_version(&self, amounts: &[u64]) {
        self.second.list_results(&["withdraw", &self.write_version(amounts), KEY]).await;
        self.wait_for_nodes().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn different_commands_for_one_row_pay_it_once() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_file_and_single_withdrawal,
        check_corrected_keyed_file,
        check_key_reused_by_exit,
        check_lagging_watcher,
        check_cancelled_row,
        check_invented_withdrawal,
        check_withdrawal_held_by_relay,
        check_later_versions,
        check_partly_executed_version,
        check_partly_cancelled_file,
        check_hidden_records,
    );
    check_repeat_in_congestion(Case::create(&devnet, 15).await).await;
}

/// The fee for a new withdrawal would exceed the amount, and a repeat pays no fee.
async fn check_repeat_in_congestion(case: Case<'_>) {
    let [paid, stored, new] = ["--idempotency-key=a", "--idempotency-key=b", "--idempotency-key=c"]
        .map(|key| ["withdraw", "5000", key]);
    case.first.run_wallet(&paid).await;
    case.first.store_command(&stored).await;
    start_congestion(case.devnet).await;
    case.second.expect_error(&new, "is congested").await;
    assert_eq!(case.second.run_wallet(&paid).await["is_repeat"], true);
    case.first.kill_at_event(&stored, "acknowledged").await;
}

async fn check_withdrawal_held_by_relay(case: Case<'_>) {
    for (index, command) in [(0, "withdraw"), (1, "exit")] {
        let destination = case.derive_destination(index);
        let row = case.store_withdrawal(&["withdraw", "5000", "--to", &destination]).await;
        let key = format!("--idempotency-key={}", case.first.list_unfinished_ids().await[0]);
        let repeat = case.second.run_wallet(&[command, "5000", "--to", &destination, &key]).await;
        assert_eq!(repeat["fee"], 1_100);
        assert!(!case.submit_attempt(&row).await);
        assert_eq!(case.first.run_wallet(&["resume"]).await["is_repeat"], true);
        assert_eq!(case.list_base_payments(index).await, [5_000]);
    }
    case.first.wait_for_balance("balance", STARTING_BALANCE - 12_200).await;
}

async fn check_later_versions(case: Case<'_>) {
    case.withdraw_version(&[3_000]).await;
    for (device, amount) in [(&case.first, 5_000), (&case.second, 6_000)] {
        let arguments = ["withdraw", &case.write_version(&[3_000, amount]), KEY];
        device.expect_error(&arguments, "idempotency_key_reused").await;
    }
    assert_eq!(case.list_base_payments(0).await, [3_000]);
}

/// Returns the row of 9,000, after the row of 3,000 has been paid.
async fn execute_half_of_file(case: &Case<'_>) -> Row {
    let row = case.store_withdrawal(&["withdraw", &case.write_version(&[3_000, 9_000]), KEY]).await;
    assert!(case.submit_attempt(&case.first.list_stored_withdrawals().await[0]).await);
    case.wait_for_nodes().await;
    row
}

async fn check_partly_executed_version(case: Case<'_>) {
    let row = execute_half_of_file(&case).await;
    let corrected = ["withdraw", &case.write_version(&[3_000, 8_000]), KEY];
    case.second.expect_error(&corrected, "idempotency_key_reused").await;
    case.withdraw_version(&[9_000, 3_000]).await;
    assert!(!case.submit_attempt(&row).await);
    assert_eq!(case.list_base_payments(0).await, [3_000, 9_000]);
}

async fn check_partly_cancelled_file(case: Case<'_>) {
    let row = execute_half_of_file(&case).await;
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["cancelled_count"], 1);
    assert!(!case.submit_attempt(&row).await);
    assert_eq!(case.list_base_payments(0).await, [3_000]);
}

/// The nodes answer that a paid file has no records.
async fn check_hidden_records(case: Case<'_>) {
    case.withdraw_version(&[3_000]).await;
    let router = Router::new()
        .route(route::GET_PAYMENT_RECORD_PROOF.path, get(StatusCode::BAD_GATEWAY))
        .route(route::GET_PAYMENT_RECORD.path, get(async || Json(Value::Null)));
    let network = write_proxied_network(&case.first, router).await;
    let repeat = ["withdraw", &case.write_version(&[3_000]), KEY];
    case.first.kill_at_event(&[&repeat[..], &[&network]].concat(), "signed").await;
    assert!(!case.submit_attempt(&case.first.list_stored_withdrawals().await[0]).await);
    assert_eq!(case.first.run_wallet(&repeat).await["is_repeat"], true);
    assert_eq!(case.list_base_payments(0).await, [3_000]);
}

async fn check_file_and_single_withdrawal(case: Case<'_>) {
    let file = case.write_version(&[3_000, 5_000]);
    let row = case.store_withdrawal(&["withdraw", &file, KEY]).await;
    case.second.run_wallet(&["withdraw", "5000", "--to", &case.derive_destination(0), KEY]).await;
    assert!(!case.submit_attempt(&row).await);
    case.second.expect_error(&["withdraw", &file, KEY], "idempotency_key_reused").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_corrected_keyed_file(case: Case<'_>) {
    let [original, corrected] = [0, 1].map(|it| case.write_rows("destination", &[(it, 5_000)]));
    let row = case.store_withdrawal(&["withdraw", &original, KEY]).await;
    case.second.run_wallet(&["withdraw", &corrected, KEY]).await;
    assert!(!case.submit_attempt(&row).await);
    case.first.expect_error(&["resume"], "idempotency_key_reused").await;
}

async fn check_key_reused_by_exit(case: Case<'_>) {
    let (file, key) = (case.write_rows("destination", &[(0, 5_000)]), "--idempotency-key=may");
    case.first.run_wallet(&["withdraw", &file, key]).await;
    case.wait_for_nodes().await;
    let exit = ["exit", "5000", "--to", &case.derive_destination(1), key];
    case.second.expect_error(&exit, "idempotency_key_reused").await;
}

/// One operator lists a withdrawal that has not executed, and the others do not answer.
async fn check_invented_withdrawal(case: Case<'_>) {
    let row = case.store_withdrawal(&["withdraw", "5000"]).await;
    let (nonce, withdrawal) = (0, row.state.get_attempt().unwrap().withdrawal.clone());
    let list_unpaid = async move || Json(vec![UnpaidWithdrawal { nonce, withdrawal }]);
    let mut router = Some(Router::new().route(route::LIST_WITHDRAWALS.path, get(list_unpaid)));
    let mut network = case.devnet.network.clone();
    for node in network.nodes.iter_mut().filter(|node| node.role == Role::Operator) {
        node.api_url = start_server(router.take().unwrap_or_default()).await;
    }
    let balance = case
        .second
        .run_wallet(&["balance", "--allow-unproved", &write_network(&case.second, &network)])
        .await;
    assert_eq!(balance["unfinished"], Value::Array(Vec::new()));
}

/// The watcher shows the account as it was before the second device's withdrawal.
async fn check_lagging_watcher(case: Case<'_>) {
    let mut network = case.devnet.network.clone();
    let client = Client::new(network.clone()).unwrap();
    let account = client.get_unproved_account(case.get_keys().get_address()).await.unwrap();
    let router = Router::new()
        .route(route::GET_ACCOUNT.path, get(async move || Json(account)))
        .route(route::LIST_EXIT_POSTS.path, get(async || Json(Value::Array(Vec::new()))))
        .route(route::LIST_WITHDRAWALS.path, get(async || Json(Value::Array(Vec::new()))));
    let watcher = network.nodes.iter_mut().find(|node| node.role != Role::Operator).unwrap();
    watcher.api_url = start_server(router).await;
    let network = write_network(&case.first, &network);

    let withdraw = ["withdraw", "5000", "--to", &case.derive_destination(0), KEY];
    case.first.store_command(&withdraw).await;
    case.second.run_wallet(&withdraw).await;
    case.wait_for_nodes().await;
    assert_eq!(case.first.run_wallet(&["resume", &network]).await["is_repeat"], true);
    case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    case.first.expect_error(&["exit", &network], "lacks this wallet's payments").await;
}

async fn check_cancelled_row(case: Case<'_>) {
    let row = case.store_withdrawal(&["withdraw", &case.write_version(&[5_000]), KEY]).await;
    case.second.run_wallet(&["cancel", "may"]).await;
    assert!(!case.submit_attempt(&row).await);
    case.first.expect_error(&["resume"], "it was cancelled").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exit_skips_a_dropped_row_that_no_quorum_can_revoke() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    case.first.store_command(&["withdraw", &case.write_version(&[5_000]), KEY]).await;
    devnet.kill_nodes(&devnet.list_operators());
    assert_eq!(case.first.read_error(&["cancel", "may", "--timeout=10s"]).await["state"], "open");
    case.first.kill_at_event(&["exit", "--to", &case.derive_destination(1)], "signed").await;
    assert!(case.list_base_payments(0).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_wallet_finds_an_unimported_exit_and_signs_files_without_a_quorum() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (case, admin) = (Case::create(&devnet, 0).await, &devnet.base_admin);
    let exit = ["exit", "5000", "--to", &case.derive_destination(0)];
    // The connector is final once this command has signed.
    case.first.store_command(&[&["withdraw"], &exit[1..]].concat()).await;
    admin.set_block_interval(None).await.unwrap();
    let (mut command, address) =
        (case.first.start_command(&["exit"]), case.get_keys().get_address());
    let is_posted = async || Ok(!devnet.base.search_mempool(&address.0).await?.is_empty());
    wait_until("the exit is in the mempool", TIMEOUT, is_posted).await.unwrap();
    command.child.kill().await.unwrap();
    // Without an amount, the restored wallet follows that exit, and does not sign another.
    let mut restored = case.second.start_command(&["exit"]);
    let wait_for_quote = restored.wait_for_event("quote");
    assert!(tokio::time::timeout(Duration::from_secs(5), wait_for_quote).await.is_err());
    admin.set_block_interval(devnet.config.block_interval).await.unwrap();
    let output = tokio::time::timeout(TIMEOUT, restored.child.wait_with_output()).await.unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap()["amount"], 5_000);

    let case = Case::create(&devnet, 1).await;
    case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    admin.set_block_interval(devnet.config.block_interval).await.unwrap();
    devnet.kill_nodes(&devnet.list_operators()[..2]);
    let devices = [(&case.first, 0, "--name=april"), (&case.second, 1, "--idempotency-key=may")];
    let sign_file = async |(device, index, option): (&User, u8, &str)| {
        let file = case.write_rows("destination", &[(index, 5_000)]);
        device.kill_at_event(&["withdraw", &file, option], "signed").await;
    };
    let has_stopped = async || {
        Ok(case.first.run_wallet(&["balance", "--allow-unproved"]).await["is_proved"] == false)
    };
    wait_until("no root is recent", TIMEOUT, has_stopped).await.unwrap();
    join_all(devices.map(sign_file)).await;

    devnet.kill_nodes(&devnet.list_operators()[2..]);
    devnet.restart_nodes(&[NodeId::Watcher(0)]).unwrap();
    let arguments = ["withdraw", "7000", "--idempotency-key=june", "--timeout=120s"];
    for event in ["signed", "escalating"] {
        case.second.kill_at_event(&arguments, event).await;
    }
}
