//! Interrupted commands that are repeated, corrected or finished on another device.
//!
//! Each case has its own account and payees, so the cases of a test share one devnet.

use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::routing::{MethodFilter, get, on};
use bitcoin::hashes::{Hash as _, sha256};
use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::{Value, json};
use tovana_client::api::route;
use tovana_client::api::server::Json;
use tovana_client::{Client, Network};
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::wait::wait_until;
use tovana_keys::{BaseKey, Keys, ToBitcoin as _, format_base_address};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Address, Amount, SecretKey};

use crate::support::Fixture;
use crate::wallet_recovery::{start_server, write_network};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User};

/// One account's directories and payees.
pub struct Case<'a> {
    pub devnet: &'a Devnet,
    account_index: u8,
    pub first: User,
    pub second: User,
}

pub async fn start_devnet(fixture: &Fixture) -> Devnet {
    let block_interval = Some(std::time::Duration::from_millis(200));
    let (account_count, starting_balance) = (16, Amount(STARTING_BALANCE));
    let config =
        DevnetConfig { has_challenging_operators: false, ..fixture.options.build_devnet_config() };
    Devnet::start(DevnetConfig { block_interval, account_count, starting_balance, ..config })
        .await
        .unwrap()
}

async fn restore_account(devnet: &Devnet, account_index: u8, name: &str) -> User {
    let options = [&format!("--devnet-account={account_index}"), "--no-passphrase"];
    User::create(devnet, &format!("{name}-{account_index}"), &options).await.0
}

impl<'a> Case<'a> {
    pub async fn create(devnet: &'a Devnet, account_index: u8) -> Self {
        let first = restore_account(devnet, account_index, "first").await;
        let second = restore_account(devnet, account_index, "second").await;
        Self { devnet, account_index, first, second }
    }

    pub async fn restore_wallet(&self, name: &str) -> User {
        restore_account(self.devnet, self.account_index, name).await
    }

    pub fn get_keys(&self) -> Keys {
        self.devnet.config.get_accounts().derive_account_keys(self.account_index.into())
    }

    fn derive_seed(&self, index: u8) -> [u8; 32] {
        sha256::Hash::hash(&[self.account_index, index]).to_byte_array()
    }

    pub fn derive_recipient(&self, index: u8) -> Address {
        SecretKey::from_seed(self.derive_seed(index)).get_address()
    }

    pub fn derive_destination(&self, index: u8) -> String {
        format_base_address(BaseKey::from_secret(&self.derive_seed(index)).get_output_key())
    }

    /// Returns the option `--file`. Each row is a payee's index and an amount.
    pub fn write_rows(&self, payee_column: &str, rows: &[(u8, u64)]) -> String {
        let format_row = |&(index, amount): &(u8, u64)| match payee_column {
            "recipient" => format!("{},{amount}\n", self.derive_recipient(index)),
            _ => format!("{},{amount}\n", self.derive_destination(index)),
        };
        let text =
            format!("{payee_column},amount\n{}", String::from_iter(rows.iter().map(format_row)));
        let name = format!("{}.csv", sha256::Hash::hash(text.as_bytes()));
        format!("--file={}", self.first.write_file(&name, &text))
    }

    /// Waits until every node has executed all that any node has, so that no read is stale.
    pub async fn wait_for_nodes(&self) {
        let client = Client::new(self.devnet.network.clone()).unwrap();
        let read_heights = async || {
            let route = &route::GET_STATUS;
            let reads = client.get_nodes().iter().map(|node| node.call(route, &[], &()));
            let statuses = futures::future::try_join_all(reads).await?;
            anyhow::Ok(Vec::from_iter(statuses.iter().map(|status| status.height.0)))
        };
        let height = read_heights().await.unwrap().into_iter().max().unwrap();
        // A proof is of the state before the newest blocks.
        let has_height = async || Ok(read_heights().await?.iter().all(|it| *it >= height + 3));
        wait_until("every node has the newest block", TIMEOUT, has_height).await.unwrap();
    }

    pub async fn list_balances(&self, count: u8) -> Vec<u64> {
        self.wait_for_nodes().await;
        let client = Client::new(self.devnet.network.clone()).unwrap();
        let reads =
            (0..count).map(|index| client.get_unproved_account(self.derive_recipient(index)));
        join_all(reads).await.into_iter().map(|account| account.unwrap().balance.0).collect()
    }

    pub async fn list_base_payments(&self, index: u8) -> Vec<u64> {
        let script = BaseKey::from_secret(&self.derive_seed(index)).build_script();
        let coins = self.devnet.base.list_coins(&script).await.unwrap();
        let mut amounts = Vec::from_iter(coins.iter().map(|coin| coin.amount.to_sat()));
        amounts.sort_unstable();
        amounts
    }

    pub async fn list_unfinished(&self) -> Value {
        self.first.run_wallet(&["balance"]).await["unfinished"].take()
    }

    pub async fn request_coin(&self, amount: u64) {
        let keys = self.devnet.config.get_accounts().derive_account_keys(self.account_index.into());
        let coin = TxOut::to_key(keys.get_descriptor_key().get_output_key(), Amount(amount));
        self.devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await.unwrap();
        self.devnet.base_admin.mine_blocks(1).await.unwrap();
    }
}

/// Runs the cases side by side, and names every one that fails.
macro_rules! run_cases {
    ($devnet:expr, $($check:ident),+ $(,)?) => {{
        let mut account_indexes = 0..;
        let cases = [$({
            let case = Case::create($devnet, account_indexes.next().unwrap()).then($check);
            let result = std::panic::AssertUnwindSafe(case).catch_unwind();
            result.map(|result| result.err().map(|_| stringify!($check))).boxed_local()
        }),+];
        let failed_cases = Vec::from_iter(join_all(cases).await.into_iter().flatten());
        assert!(failed_cases.is_empty(), "{failed_cases:?}");
    }};
}
pub(crate) use run_cases;

#[tokio::test(flavor = "multi_thread")]
async fn each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_payroll_finished_elsewhere,
        check_unfunded_payroll,
        check_keyed_transfer,
        check_rows_that_differ_in_references,
        check_concurrent_reports,
        check_payroll_of_older_wallet,
        check_expired_key,
        check_required_amount,
        check_copied_directory,
    );
}

/// The stored work is restored from a backup after it has ended.
async fn check_copied_directory(case: Case<'_>) {
    let [recipient, other] = [0, 1].map(|index| case.derive_recipient(index).to_string());
    let send = ["send", &recipient, "10"];
    case.first.store_command(&send).await;
    let backup = case.first.create_copy("backup");
    case.second.run_wallet(&["send", &other, "20"]).await;
    let id = case.first.run_wallet(&["resume"]).await["id"].take();
    assert!(backup.start_command(&send).wait_for_refusal().await);
    let repeat = backup.run_wallet(&["resume"]).await;
    assert_eq!((&repeat["id"], &repeat["is_repeat"]), (&id, &json!(true)));

    let payroll = ["send", &case.write_rows("recipient", &[(2, 30)]), "--name=may"];
    case.first.store_command(&payroll).await;
    let backup = case.first.create_copy("second");
    case.first.run_wallet(&["cancel", "may"]).await;
    backup.expect_error(&["resume"], "it was cancelled").await;
    case.second.expect_error(&payroll, "it was cancelled").await;
    assert_eq!(case.list_balances(3).await, [10, 20, 0]);
    assert_eq!(backup.run_wallet(&[payroll[0], payroll[1], "--name=may-2"]).await["paid_count"], 1);
}

async fn check_required_amount(case: Case<'_>) {
    let arguments = ["send", &case.derive_recipient(0).to_string(), "2000000"];
    case.first.expect_error(&arguments, "below the required 2000110").await;

    // The balance covers the rows, their fees and a new account, but not the name's record.
    case.first.run_wallet(&[arguments[0], arguments[1], "10"]).await;
    case.wait_for_nodes().await;
    let balance = STARTING_BALANCE - 120;
    let [unfunded, funded] =
        [220, 230].map(|rest| case.write_rows("recipient", &[(0, 10), (1, balance - rest)]));
    let build_arguments = |file| ["send", file, "--name=may"];
    let expected = format!("balance {balance} is below the required {}", balance + 10);
    case.first.expect_error(&build_arguments(&unfunded), &expected).await;
    case.first.run_wallet(&build_arguments(&funded)).await;
    case.first.wait_for_balance("balance", 0).await;
}

async fn check_payroll_finished_elsewhere(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    case.first.store_command(&["send", &file, "--name=may"]).await;
    case.second.run_wallet(&["send", &case.derive_recipient(2).to_string(), "1"]).await;
    case.second.run_wallet(&["send", &file, "--idempotency-key=may"]).await;
    let result = case.first.run_wallet(&["resume"]).await;
    assert_eq!((&result["is_repeat"], case.list_unfinished().await), (&json!(true), json!([])));
    assert_eq!(case.list_balances(2).await, [10, 20]);
}

async fn check_rows_that_differ_in_references(case: Case<'_>) {
    let recipient = case.derive_recipient(0);
    for (device, [first, second]) in [(&case.first, [0, 1]), (&case.second, [1, 0])] {
        let rows = format!("{recipient},10,INV-{first}\n{recipient},10,INV-{second}\n");
        let file = device.write_file("invoices.csv", &format!("recipient,amount,id\n{rows}"));
        let arguments = ["send", "--file", &file, "--reference-column=id", "--name=may"];
        assert_eq!(device.run_wallet(&arguments).await["rows"][0]["nonce"], first);
    }
}

/// The payroll stays stored, and stops no other payment.
async fn check_unfunded_payroll(case: Case<'_>) {
    let [ben, eva] = [1, 2].map(|index| case.derive_recipient(index).to_string());
    let file = case.write_rows("recipient", &[(0, 300_000)]);
    case.first.store_command(&["send", &file, "--name=may"]).await;
    case.first.run_wallet(&["send", &ben, "900000"]).await;
    case.first.store_command(&["send", &eva, "100"]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "insufficient_balance").await;
    assert_eq!(case.first.list_unfinished_ids().await, ["may"]);
    assert_eq!(case.list_balances(3).await, [0, 900_000, 100]);
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["cancelled_count"], 1);
    assert_eq!(case.list_unfinished().await, json!([]));
}

async fn check_keyed_transfer(case: Case<'_>) {
    let recipient = case.derive_recipient(0).to_string();
    case.first.store_command(&["send", &recipient, "10", "--idempotency-key=7"]).await;
    assert_eq!(
        case.list_unfinished().await,
        json!([format!("transfer \"7\" of 10 to {recipient}")])
    );
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 10);
    assert_eq!((case.list_unfinished().await, case.list_balances(1).await), (json!([]), vec![10]));
}

async fn check_concurrent_reports(case: Case<'_>) {
    let arguments = ["send", &case.write_rows("recipient", &[(0, 10), (1, 20)]), "--name=may"];
    let results = join_all([&case.first, &case.second].map(|it| it.run_wallet(&arguments))).await;
    assert_eq!(results.iter().map(|it| it["paid_count"].as_u64().unwrap()).sum::<u64>(), 2);
    assert_eq!(case.first.run_wallet(&arguments).await["is_repeat"], true);
}

/// The nodes answer that the key has no record, although the history has its payments.
async fn check_expired_key(case: Case<'_>) {
    let (file, recipient) = (case.write_rows("recipient", &[(0, 10)]), case.derive_recipient(1));
    let transfer = ["send", &recipient.to_string(), "20", "--idempotency-key=7"];
    for arguments in [&["send", &file, "--name=may"][..], &transfer] {
        case.first.store_command(arguments).await;
        case.second.run_wallet(arguments).await;
    }
    case.wait_for_nodes().await;
    let network = start_network_without_keys(&case.first).await;
    assert_eq!(case.first.read_error(&["resume", &network, "--timeout=3s"]).await["state"], "open");
    let repeat = ["send", &file, "--name=may", "--dry-run", &network];
    assert_eq!(case.second.run_wallet(&repeat).await["unpaid_count"], 0);
    let results = case.first.list_results(&["resume"]).await;
    assert!(results.len() == 2 && results.iter().all(|it| it["is_repeat"] == true), "{results:?}");
    assert_eq!(case.list_balances(2).await, [10, 20]);
    assert_eq!(case.list_unfinished().await, json!([]));
}

/// Returns the option that selects nodes which forward every read but that of a key's record.
async fn start_network_without_keys(user: &User) -> String {
    let router = Router::new()
        .route(route::GET_PAYMENT_RECORD.path, get(async || Json(Value::Null)))
        .route(route::GET_PAYMENT_RECORD_PROOF.path, get(async || StatusCode::BAD_GATEWAY));
    write_proxied_network(user, router).await
}

/// Returns the option `--network` for nodes that answer the routes of `router` with it.
pub async fn write_proxied_network(user: &User, router: Router) -> String {
    let mut network = Network::load(&user.directory.join("network.toml")).unwrap();
    for node in &mut network.nodes {
        node.api_url = start_proxy(node.api_url.clone(), router.clone(), MethodFilter::GET).await;
    }
    write_network(user, &network)
}

/// Returns the URL of a server that forwards each request with one of `methods` that `router` lacks.
pub async fn start_proxy(target: String, router: Router, methods: MethodFilter) -> String {
    let http_client = reqwest::Client::builder().no_proxy().build().unwrap();
    let forward = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let path = uri.path_and_query().unwrap();
        let request = http_client.request(method, format!("{target}{path}"));
        let response = request.headers(headers).body(body).send().await.unwrap();
        (response.status(), response.bytes().await.unwrap())
    };
    start_server(router.fallback(on(methods, forward))).await
}

/// Such a wallet named a file after its rows, and used that name as the key.
async fn check_payroll_of_older_wallet(case: Case<'_>) {
    let mut rows =
        [(0, 10), (1, 20)].map(|(it, amount)| (case.derive_recipient(it), Amount(amount)));
    rows.sort_unstable();
    let name = format!("{:.16}", sha256::Hash::hash(&tovana_protocol::encode(&rows.to_vec())));
    let entries =
        rows.map(|(recipient, amount)| json!({ "recipient": recipient, "amount": amount }));
    let path = format!("payrolls/{}", sha256::Hash::hash(name.as_bytes()));
    case.first.write_record(&path, json!({ "name": name, "entries": entries, "is_keyed": true }));
    let first_row = case.write_rows("recipient", &[(0, 10)]);
    case.second.run_wallet(&["send", &first_row, "--name", &name]).await;
    assert_eq!(case.first.run_wallet(&["resume"]).await["paid_count"], 1);
    assert_eq!(case.list_balances(2).await, [10, 20]);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_base_payment_is_made_once_whatever_options_and_devices_finish_it() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_name_on_two_devices,
        check_row_removed_from_stored_file,
        check_row_removed_on_another_device,
        check_added_and_replaced_rows,
        check_key_used_by_exit,
        check_key_of_file_and_single_withdrawal,
        check_parallel_deposits,
    );
    check_repeat_during_resume(Case::create(&devnet, 14).await).await;
    check_posted_exit(Case::create(&devnet, 15).await).await;
}

async fn check_name_on_two_devices(case: Case<'_>) {
    let arguments = ["withdraw", &case.write_rows("destination", &[(0, 5_000)]), "--name=may"];
    case.first.store_command(&arguments).await;
    case.second.run_wallet(&arguments).await;
    assert_eq!(case.first.run_wallet(&arguments).await["is_repeat"], true);
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_row_removed_from_stored_file(case: Case<'_>) {
    let (original, key) =
        (case.write_rows("destination", &[(0, 3_000), (0, 5_000)]), "--idempotency-key=may");
    case.first.store_command(&["withdraw", &original, key]).await;
    let reduced = case.write_rows("destination", &[(0, 5_000)]);
    case.first.expect_error(&["withdraw", &reduced, key], "idempotency_key_reused").await;
    case.first.list_results(&["resume"]).await;
    case.wait_for_nodes().await;
    assert_eq!(case.second.run_wallet(&["withdraw", &reduced, key]).await["is_repeat"], true);
    assert_eq!(case.list_base_payments(0).await, [3_000, 5_000]);
}

async fn check_row_removed_on_another_device(case: Case<'_>) {
    let (original, key) =
        (case.write_rows("destination", &[(0, 3_000), (0, 5_000)]), "--idempotency-key=may");
    case.first.store_command(&["withdraw", &original, key]).await;
    case.second
        .run_wallet(&["withdraw", &case.write_rows("destination", &[(0, 5_000)]), key])
        .await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "idempotency").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_key_used_by_exit(case: Case<'_>) {
    let write_row = |index| case.write_rows("destination", &[(index, 5_000)]);
    let (may, june) = ("--idempotency-key=may", "--idempotency-key=june");
    case.first.store_command(&["withdraw", &write_row(0), may]).await;
    case.second.run_wallet(&["exit", "5000", "--to", &case.derive_destination(0), may]).await;
    case.wait_for_nodes().await;
    assert_eq!(case.first.run_wallet(&["resume"]).await["is_repeat"], true);
    assert_eq!(case.list_base_payments(0).await, [5_000]);

    case.first.store_command(&["withdraw", &write_row(1), june]).await;
    case.first.run_wallet(&["exit"]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["withdraw", &write_row(2), june], "idempotency_key_reused").await;
}

async fn check_added_and_replaced_rows(case: Case<'_>) {
    let key = "--idempotency-key=may";
    let [original, extended] = [&[(0, 5_000)][..], &[(0, 5_000), (0, 3_000)]]
        .map(|rows| case.write_rows("destination", rows));
    case.first.run_wallet(&["withdraw", &original, key]).await;
    case.first.expect_error(&["withdraw", &extended, key], "idempotency_key_reused").await;
    let replaced = case.write_rows("destination", &[(1, 5_000)]);
    case.second.expect_error(&["withdraw", &replaced, key], "idempotency_key_reused").await;
    let single = ["withdraw", "5000", "--to", &case.derive_destination(1), key];
    case.second.expect_error(&single, "idempotency_key_reused").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_key_of_file_and_single_withdrawal(case: Case<'_>) {
    for index in 0..2 {
        let (key, destination) =
            (format!("--idempotency-key={index}"), case.derive_destination(index));
        let file = case.write_rows("destination", &[(index, 5_000)]);
        let mut commands =
            [&["withdraw", "5000", "--to", &destination, &key][..], &["withdraw", &file, &key]];
        commands.rotate_left(index.into());
        assert_eq!(case.first.run_wallet(commands[0]).await["fee"], 1_100);
        assert_eq!(case.first.run_wallet(commands[1]).await["is_repeat"], true);
        assert_eq!(case.list_base_payments(index).await, [5_000]);
    }
}

async fn check_parallel_deposits(case: Case<'_>) {
    case.request_coin(500_000).await;
    let deposit = async |amount| case.first.run_wallet(&["deposit", amount]).await;
    join_all(["50000", "51000", "52000"].map(deposit)).await;
}

/// No base block is mined while `resume` runs.
async fn check_repeat_during_resume(case: Case<'_>) {
    let (admin, destination) = (&case.devnet.base_admin, case.derive_destination(0));
    let withdraw = ["withdraw", "5000", "--to", &destination];
    let send_base = ["send-base", &destination, "7000"];
    case.request_coin(90_000).await;
    case.first.store_command(&withdraw).await;
    admin.set_block_interval(None).await.unwrap();
    case.first.kill_at_event(&send_base, "confirmed").await;
    let mut resume = case.first.start_command(&["resume"]);
    let events = resume.wait_for_event("acknowledged").await;
    if !events.contains(&"confirmed".to_owned()) {
        resume.wait_for_event("confirmed").await;
    }
    for arguments in [&withdraw[..], &send_base] {
        assert!(case.first.start_command(arguments).wait_for_refusal().await, "{arguments:?}");
    }
    admin.set_block_interval(case.devnet.config.block_interval).await.unwrap();
    assert!(resume.child.wait().await.unwrap().success());
    assert_eq!(case.list_base_payments(0).await, [5_000, 7_000]);
}

/// No ledger shows the exit, because the operators are gone and forced progress has not started.
async fn check_posted_exit(case: Case<'_>) {
    case.devnet.kill_nodes(&case.devnet.list_operators());
    case.first.kill_at_event(&["exit", "5000"], "posted").await;
    case.devnet.base_admin.set_block_interval(None).await.unwrap();
    let is_listed = async || {
        Ok(case.second.run_wallet(&["balance", "--allow-unproved"]).await["unfinished"]
            == json!(["withdrawal of 5000"]))
    };
    wait_until("the second device lists the exit", TIMEOUT, is_listed).await.unwrap();
}
