//! Withdrawals of devices that cannot see each other's work, and withdrawals in an outage.

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::Value;
use tovana_client::api::server::Json;
use tovana_client::api::{UnpaidWithdrawal, route};
use tovana_client::{Client, PendingWithdrawal, Wallet};
use tovana_harness::devnet::NodeId;
use tovana_harness::wait::wait_until;
use tovana_protocol::Role;

use crate::support::Fixture;
use crate::wallet_recovery::{start_congestion, start_server, write_network};
use crate::wallet_repeats::{Case, run_cases, start_devnet, write_proxied_network};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User};

impl Case<'_> {
    /// Acts as a node that has received the first device's stored withdrawal, and posts it later.
    /// Returns whether it is paid.
    pub async fn post_withdrawal(&self, pending: PendingWithdrawal) -> bool {
        let wallet =
            Wallet::new(Client::new(self.devnet.network.clone()).unwrap(), self.get_keys());
        let exit = PendingWithdrawal { is_forced: true, ..pending };
        let result = tokio::time::timeout(TIMEOUT, wallet.complete_withdrawal(&exit, |_| {}));
        result.await.unwrap().is_ok()
    }

    /// Leaves the command signed and unsent on the first device. Returns its last withdrawal.
    async fn store_withdrawal(&self, arguments: &[&str]) -> PendingWithdrawal {
        self.store_withdrawals(arguments).await.pop().unwrap()
    }

    /// Writes a version of a keyed file with one destination.
    fn write_version(&self, amounts: &[u64]) -> String {
        self.write_rows("destination", &Vec::from_iter(amounts.iter().map(|&amount| (0, amount))))
    }

    async fn store_version(&self, amounts: &[u64]) -> Vec<PendingWithdrawal> {
        let file = self.write_version(amounts);
        self.store_withdrawals(&["withdraw", &file, "--idempotency-key=may"]).await
    }

    async fn withdraw_version(&self, amounts: &[u64]) {
        let file = self.write_version(amounts);
        self.second.list_results(&["withdraw", &file, "--idempotency-key=may"]).await;
        self.wait_for_nodes().await;
    }

    async fn store_withdrawals(&self, arguments: &[&str]) -> Vec<PendingWithdrawal> {
        self.first.store_command(arguments).await;
        self.first.list_stored_withdrawals()
    }
}

impl User {
    pub fn list_stored_withdrawals(&self) -> Vec<PendingWithdrawal> {
        let entries = std::fs::read_dir(self.find_store_directory().join("withdrawals"));
        let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
        let read_run = |path| -> Vec<PendingWithdrawal> {
            let record: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
            serde_json::from_value(record["value"]["withdrawals"].clone()).unwrap()
        };
        paths
            .filter(|path| path.extension().is_some_and(|it| it == "json"))
            .flat_map(read_run)
            .collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn different_commands_for_one_row_pay_it_once() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_unkeyed_files,
        check_file_and_single_withdrawal,
        check_corrected_keyed_file,
        check_key_reused_by_exit,
        check_row_withdrawn_by_exit,
        check_lagging_watcher,
        check_dropped_row,
        check_invented_withdrawal,
        check_withdrawal_held_by_relay,
        check_row_of_two_later_versions,
        check_corrected_later_version,
        check_partly_executed_version,
        check_expired_first_version,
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
    case.first.kill_at_event(&stored, "resuming").await;
}

async fn check_withdrawal_held_by_relay(case: Case<'_>) {
    for (index, command) in [(0, "withdraw"), (1, "exit")] {
        let destination = case.derive_destination(index);
        let pending = case.store_withdrawal(&["withdraw", "5000", "--to", &destination]).await;
        let repeat = case.second.run_wallet(&[command, "5000", "--to", &destination]).await;
        assert_eq!(repeat["fee"], 1_000);
        assert!(!case.post_withdrawal(pending).await);
        case.first.expect_error(&["resume"], "was not made, because another command").await;
        assert_eq!(case.list_base_payments(index).await, [5_000]);
    }
    case.first.wait_for_balance("balance", STARTING_BALANCE - 12_000).await;
}

/// The row of 9,000 has another rank in each version.
async fn check_row_of_two_later_versions(case: Case<'_>) {
    case.withdraw_version(&[3_000]).await;
    let pending = case.store_version(&[3_000, 5_000, 9_000]).await.pop().unwrap();
    case.withdraw_version(&[3_000, 9_000]).await;
    assert!(!case.post_withdrawal(pending).await);
}

async fn check_corrected_later_version(case: Case<'_>) {
    case.withdraw_version(&[3_000]).await;
    let pending = case.store_version(&[3_000, 5_000]).await.pop().unwrap();
    case.withdraw_version(&[3_000, 6_000]).await;
    assert!(!case.post_withdrawal(pending).await);
}

async fn check_partly_executed_version(case: Case<'_>) {
    let [first, second] = case.store_version(&[3_000, 9_000]).await.try_into().unwrap();
    assert!(case.post_withdrawal(first).await);
    case.wait_for_nodes().await;
    let corrected = ["withdraw", &case.write_version(&[3_000, 8_000]), "--idempotency-key=may"];
    case.second.expect_error(&corrected, "finish that version first").await;
    case.withdraw_version(&[9_000, 3_000]).await;
    case.withdraw_version(&[3_000, 5_000, 9_000]).await;
    assert!(!case.post_withdrawal(second).await);
    assert_eq!(case.list_base_payments(0).await, [3_000, 5_000, 9_000]);
}

/// The nodes answer that the first version has no records.
async fn check_expired_first_version(case: Case<'_>) {
    let pending = case.store_version(&[3_000]).await.pop().unwrap();
    case.withdraw_version(&[3_000]).await;
    case.withdraw_version(&[3_000, 5_000]).await;
    let mut router =
        Router::new().route(route::GET_PAYMENT_RECORD_PROOF.path, get(StatusCode::BAD_GATEWAY));
    for key in [pending.label.key.unwrap(), pending.lock.unwrap().key] {
        let path = route::GET_PAYMENT_RECORD.path.replace("{key}", &key.0.to_string());
        router = router.route(&path, get(async || Json(Value::Null)));
    }
    let (network, file) =
        (write_proxied_network(&case.second, router).await, case.write_version(&[3_000, 5_000]));
    let repeat = ["withdraw", &file, "--idempotency-key=may", &network];
    case.second.expect_error(&repeat, "show no record of it").await;
}

async fn check_unkeyed_files(case: Case<'_>) {
    let file = case.write_rows("destination", &[(0, 5_000)]);
    let pending = case.store_withdrawal(&["withdraw", &file]).await;
    let extended = case.write_rows("destination", &[(1, 7_000), (0, 5_000)]);
    case.second.list_results(&["withdraw", &extended, "--from-nonce=0"]).await;
    case.second.run_wallet(&["withdraw", &file, "--from-nonce=2"]).await;
    assert!(!case.post_withdrawal(pending).await);
    assert_eq!(case.list_base_payments(0).await, [5_000, 5_000]);
}

async fn check_file_and_single_withdrawal(case: Case<'_>) {
    let (file, key) =
        (case.write_rows("destination", &[(0, 3_000), (0, 5_000)]), "--idempotency-key=may");
    let pending = case.store_withdrawal(&["withdraw", &file, key]).await;
    case.second.run_wallet(&["withdraw", "5000", "--to", &case.derive_destination(0), key]).await;
    assert!(!case.post_withdrawal(pending).await);
    case.second.run_wallet(&["withdraw", &file, key]).await;
    assert_eq!(case.list_base_payments(0).await, [3_000, 5_000]);
}

async fn check_corrected_keyed_file(case: Case<'_>) {
    let [original, corrected] = [0, 1].map(|it| case.write_rows("destination", &[(it, 5_000)]));
    let pending = case.store_withdrawal(&["withdraw", &original, "--idempotency-key=may"]).await;
    case.second.run_wallet(&["withdraw", &corrected, "--idempotency-key=may"]).await;
    assert!(!case.post_withdrawal(pending).await);
}

async fn check_key_reused_by_exit(case: Case<'_>) {
    let (file, key) = (case.write_rows("destination", &[(0, 5_000)]), "--idempotency-key=may");
    case.first.run_wallet(&["withdraw", &file, key]).await;
    case.wait_for_nodes().await;
    let exit = ["exit", "5000", "--to", &case.derive_destination(1), key];
    case.second.expect_error(&exit, "idempotency_key_reused").await;
}

async fn check_row_withdrawn_by_exit(case: Case<'_>) {
    case.first.store_command(&["withdraw", &case.write_rows("destination", &[(0, 5_000)])]).await;
    case.second.run_wallet(&["exit", "5000", "--to", &case.derive_destination(0)]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "was dropped").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

/// One operator lists a withdrawal that has not executed, and the others do not answer.
async fn check_invented_withdrawal(case: Case<'_>) {
    let PendingWithdrawal { nonce, withdrawal, .. } =
        case.store_withdrawal(&["withdraw", "5000"]).await;
    let list_unpaid = async move || Json(vec![UnpaidWithdrawal { nonce, withdrawal }]);
    let mut router = Some(Router::new().route(route::LIST_WITHDRAWALS.path, get(list_unpaid)));
    let mut network = case.devnet.network.clone();
    for node in network.nodes.iter_mut().filter(|node| node.role == Role::Operator) {
        node.api_url = start_server(router.take().unwrap_or_default()).await;
    }
    let balance =
        case.second.run_wallet(&["balance", &write_network(&case.second, &network)]).await;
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

    case.first.store_command(&["withdraw", &case.write_rows("destination", &[(0, 5_000)])]).await;
    case.second.run_wallet(&["withdraw", "5000", "--to", &case.derive_destination(0)]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume", &network], "was dropped").await;

    case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    case.first.expect_error(&["exit", &network], "lacks this wallet's payments").await;
}

async fn check_dropped_row(case: Case<'_>) {
    let [original, corrected] =
        [5_000, 6_000].map(|amount| case.write_rows("destination", &[(0, amount)]));
    let pending = case.store_withdrawal(&["withdraw", &original]).await;
    case.second.run_wallet(&["withdraw", &corrected]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "was dropped").await;
    assert!(!case.post_withdrawal(pending).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn exit_skips_a_dropped_row_that_no_quorum_can_revoke() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    case.first.store_command(&["withdraw", &case.write_rows("destination", &[(0, 5_000)])]).await;
    // An unkeyed withdrawal would take the row's lock, which needs no revocation.
    let destination = case.derive_destination(0);
    case.second
        .run_wallet(&["withdraw", "5000", "--to", &destination, "--idempotency-key=a"])
        .await;
    case.wait_for_nodes().await;
    devnet.kill_nodes(&devnet.list_operators());
    let exit = ["exit", "--to", &case.derive_destination(1)];
    case.first.expect_error(&[&exit[..], &["--timeout=10s"]].concat(), "not revoked yet").await;
    case.first.kill_at_event(&exit, "signed").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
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
    let (mut command, address) = (case.first.start_command(&exit), case.get_keys().get_address());
    let is_posted = async || Ok(!devnet.base.search_mempool(&address.0).await?.is_empty());
    wait_until("the exit is in the mempool", TIMEOUT, is_posted).await.unwrap();
    command.child.kill().await.unwrap();
    assert!(case.second.start_command(&exit).wait_for_refusal().await, "in the mempool");

    admin.mine_blocks(1).await.unwrap();
    devnet.kill_nodes(&[NodeId::Watcher(0)]);
    let withdraw = case.second.start_command(&[&["withdraw"], &exit[1..]].concat());
    assert!(withdraw.wait_for_refusal().await, "with no watcher");

    let case = Case::create(&devnet, 1).await;
    devnet.start_node(NodeId::Watcher(0)).unwrap();
    case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    admin.set_block_interval(devnet.config.block_interval).await.unwrap();
    devnet.kill_nodes(&devnet.list_operators()[..2]);
    let devices = [(&case.first, 0, "--yes"), (&case.second, 1, "--idempotency-key=may")];
    let sign_file = async |(device, index, option): (&User, u8, &str)| {
        let file = case.write_rows("destination", &[(index, 5_000)]);
        device.kill_at_event(&["withdraw", &file, option], "signed").await;
    };
    let has_stopped = async || Ok(case.first.run_wallet(&["balance"]).await["is_proved"] == false);
    wait_until("no root is recent", TIMEOUT, has_stopped).await.unwrap();
    join_all(devices.map(sign_file)).await;

    devnet.kill_nodes(&devnet.list_operators()[2..]);
    devnet.restart_nodes(&[NodeId::Watcher(0)]).unwrap();
    let arguments = ["withdraw", "7000", "--idempotency-key=june", "--timeout=120s"];
    for event in ["signed", "escalating"] {
        case.second.kill_at_event(&arguments, event).await;
    }
}
