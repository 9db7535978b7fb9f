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
use tovana_client::{Client, IdempotencyKey, KeyedPayer, Network, PayrollEntry, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::wait::wait_until;
use tovana_keys::{BaseKey, Keys, ToBitcoin as _, format_base_address};
use tovana_protocol::base::TxOut;
use tovana_protocol::{
    Action, Address, Amount, Digest, Payment, PaymentIdentity, PaymentKind, SecretKey,
};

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
    let config = fixture.options.build_devnet_config();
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

    async fn find_stored_name(&self) -> String {
        self.list_unfinished().await[0].as_str().unwrap().split('"').nth(1).unwrap().to_owned()
    }

    async fn request_coin(&self, amount: u64) {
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
        check_corrected_payroll,
        check_payroll_finished_elsewhere,
        check_name_with_from_nonce,
        check_advice_after_equal_payment,
        check_unfunded_payroll,
        check_keyed_transfer,
        check_conflict_after_timeout,
        check_rows_that_differ_in_references,
        check_payroll_replaced_by_prefix,
        check_concurrent_reports,
        check_payroll_of_older_wallet,
        check_expired_key,
        check_cancel_after_unnamed_payment,
        check_required_amount,
        check_partly_adopted_payroll,
        check_copied_directory,
    );
}

async fn check_cancel_after_unnamed_payment(case: Case<'_>) {
    let [paid, unpaid] = [0, 1].map(|index| case.derive_recipient(index).to_string());
    case.second.run_wallet(&["send", &unpaid, "20"]).await;
    case.wait_for_nodes().await;
    let file = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    case.first.store_command(&["send", &file, "--name=may"]).await;
    case.second.run_wallet(&["send", &paid, "10"]).await;
    let client = Client::new(case.devnet.network.clone()).unwrap();
    let mut totals = client.read_agreed(&route::GET_TOTALS, &[], &(), 1).await.unwrap();
    totals.forced_import_count = 1;
    let router = Router::new().route(route::GET_TOTALS.path, get(async move || Json(totals)));
    let network = write_proxied_network(&case.first, router).await;
    case.first.expect_error(&["cancel", "may", &network], "until forced progress ends").await;
    let result = case.first.run_wallet(&["cancel", "may"]).await;
    assert_eq!([&result["cancelled_count"], &result["matched_count"]], [1, 1]);
    assert_eq!((&result["rows"][0]["nonce"], &result["rows"][1]["id"]), (&json!(1), &Value::Null));
}

async fn check_partly_adopted_payroll(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    let recipient = case.derive_recipient(0).to_string();
    case.first.run_wallet(&["send", &recipient, "10", "--idempotency-key=7"]).await;
    case.wait_for_nodes().await;
    let adoption = ["send", &file, "--name=may", "--from-nonce=0"];
    assert_eq!(case.second.run_wallet(&adoption).await["paid_count"], 1);
    case.wait_for_nodes().await;
    for device in [&case.first, &case.restore_wallet("third").await] {
        device.expect_error(&adoption[..3], "with the same options").await;
        assert_eq!(device.run_wallet(&adoption).await["paid_count"], 0);
    }
    assert_eq!(case.list_balances(2).await, [10, 20]);
    case.first.wait_for_balance("nonce", 3).await;
}

/// The stored work is restored from a backup after it has ended.
async fn check_copied_directory(case: Case<'_>) {
    let [recipient, other] = [0, 1].map(|index| case.derive_recipient(index).to_string());
    case.first.store_command(&["send", &recipient, "10"]).await;
    let restore_backup = case.create_backup(None);
    case.second.run_wallet(&["send", &other, "20"]).await;
    let id = case.first.run_wallet(&["resume"]).await["id"].take();
    restore_backup();
    assert_eq!(case.first.run_wallet(&["resume"]).await["id"], id);

    let payroll = ["send", &case.write_rows("recipient", &[(2, 30)]), "--name=may"];
    case.first.store_command(&payroll).await;
    let restore_backup = case.create_backup(Some("may"));
    case.first.run_wallet(&["cancel", "may"]).await;
    restore_backup();
    case.first.expect_error(&["resume"], "has cancelled these payments").await;
    case.first.run_wallet(&["cancel", "may"]).await;
    assert_eq!(case.list_balances(3).await, [10, 20, 0]);
    assert_eq!(case.first.run_wallet(&payroll).await["paid_count"], 1);
}

async fn check_required_amount(case: Case<'_>) {
    let arguments = ["send", &case.derive_recipient(0).to_string(), "2000000"];
    case.first.expect_error(&arguments, "below the required 2000110").await;

    // The balance covers the unpaid row and two records, but not the fee of the name's marker.
    case.first.run_wallet(&[arguments[0], arguments[1], "10"]).await;
    case.wait_for_nodes().await;
    let balance = STARTING_BALANCE - 120;
    let [unfunded, funded] =
        [210, 220].map(|fee| case.write_rows("recipient", &[(0, 10), (1, balance - fee)]));
    let build_arguments = |file| ["send", file, "--name=may", "--from-nonce=0"];
    let expected = format!("balance {balance} is below the required {}", balance + 10);
    case.first.expect_error(&build_arguments(&unfunded), &expected).await;
    case.first.run_wallet(&build_arguments(&funded)).await;
    case.first.wait_for_balance("balance", 0).await;
}

async fn check_corrected_payroll(case: Case<'_>) {
    let original = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    let corrected = case.write_rows("recipient", &[(0, 10), (1, 25)]);
    case.first.store_command(&["send", &original]).await;
    for arguments in [["send", &corrected, "--yes"], ["send", &original, "--reference=June"]] {
        case.first.expect_error(&arguments, "If this file is its corrected version").await;
    }
    case.first.run_wallet(&["send", &corrected, "--name", &case.find_stored_name().await]).await;
    case.first.run_wallet(&["resume"]).await;

    // The correction is paid on another device.
    case.first.store_command(&["send", &case.write_rows("recipient", &[(2, 30)])]).await;
    case.wait_for_nodes().await;
    case.second.run_wallet(&["send", &case.write_rows("recipient", &[(2, 35)])]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "may be a corrected version").await;
    assert_eq!(case.list_balances(3).await, [10, 25, 35]);
}

async fn check_payroll_finished_elsewhere(case: Case<'_>) {
    for (index, option) in [(0, "--yes"), (1, "--name=may")] {
        let file = case.write_rows("recipient", &[(index, 10)]);
        case.first.store_command(&["send", &file, option]).await;
        case.second.run_wallet(&["send", &case.derive_recipient(2).to_string(), "1"]).await;
        let from_nonce = format!("--from-nonce={}", 2 * index + 1);
        case.second.run_wallet(&["send", &file, &from_nonce]).await;
        case.wait_for_nodes().await;
        for arguments in [&["resume"][..], &["send", &file, option]] {
            case.first.expect_error(arguments, "already paid 1 of these 1 rows").await;
        }
        let name = case.find_stored_name().await;
        let result = case.first.run_wallet(&["send", &file, "--name", &name, &from_nonce]).await;
        assert_eq!((&result["is_repeat"], case.list_unfinished().await), (&json!(true), json!([])));
    }
    case.wait_for_nodes().await;
    let arguments = ["send", &case.write_rows("recipient", &[(1, 10)]), "--name=may"];
    case.restore_wallet("third").await.expect_error(&arguments, "already paid 1 of these").await;
    assert_eq!(case.list_balances(2).await, [10, 10]);
}

async fn check_rows_that_differ_in_references(case: Case<'_>) {
    let (recipient, mut rows) = (case.derive_recipient(0), String::new());
    for nonce in 0..2 {
        rows = format!("{recipient},10,INV-{nonce}\n{rows}");
        let file = case.first.write_file("invoices.csv", &format!("recipient,amount,id\n{rows}"));
        let arguments = ["send", "--file", &file, "--reference-column=id", "--from-nonce=0"];
        assert_eq!(case.first.run_wallet(&arguments).await["rows"][0]["nonce"], nonce);
    }
}

async fn check_name_with_from_nonce(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    case.first.run_wallet(&["send", &file, "--name=may", "--from-nonce=0"]).await;
    case.second.run_wallet(&["send", &file, "--idempotency-key=may"]).await;
    assert_eq!(case.list_balances(2).await, [10, 20]);
}

async fn check_advice_after_equal_payment(case: Case<'_>) {
    case.first.run_wallet(&["send", &case.write_rows("recipient", &[(0, 10), (1, 20)])]).await;
    case.first.run_wallet(&["send", &case.derive_recipient(1).to_string(), "20"]).await;
    let extended = case.write_rows("recipient", &[(0, 10), (1, 20), (2, 30)]);
    case.first.expect_error(&["send", &extended], "also have other payments").await;
    let corrected = case.write_rows("recipient", &[(2, 31), (3, 40), (4, 50)]);
    case.first.run_wallet(&["send", &case.write_rows("recipient", &[(2, 30), (3, 40)])]).await;
    case.first.expect_error(&["send", &corrected], "also have other payments").await;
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
    assert_eq!(case.list_unfinished().await, json!(["payroll \"may\""]));
    assert_eq!(case.list_balances(3).await, [0, 900_000, 100]);
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["cancelled_count"], 1);
    assert_eq!(case.list_unfinished().await, json!([]));
}

/// A node submits the interrupted command's second row after the replacement is paid.
async fn check_payroll_replaced_by_prefix(case: Case<'_>) {
    let [original, reduced] =
        [&[(0, 10), (1, 10)][..], &[(0, 10)]].map(|rows| case.write_rows("recipient", rows));
    case.first.store_command(&["send", &original, "--name=may"]).await;
    case.first.run_wallet(&["send", &reduced, "--name=may"]).await;
    let key = IdempotencyKey::from_text("may").unwrap().0;
    let build_row = |index, previous| Payment {
        identity: PaymentIdentity::Key { key, previous },
        reference: String::new(),
        kind: PaymentKind::Transfer { recipient: case.derive_recipient(index), amount: Amount(10) },
    };
    let removed = build_row(1, build_row(0, Digest::ZERO).compute_chain_digest());
    let mut wallet =
        Wallet::new(Client::new(case.devnet.network.clone()).unwrap(), case.get_keys());
    wallet.submit_action(&wallet.sign_action(1, Action::Pay(removed.into()))).await.ok();
    assert_eq!(
        (case.list_unfinished().await, case.list_balances(2).await),
        (json!([]), vec![10, 0])
    );
}

async fn check_keyed_transfer(case: Case<'_>) {
    let recipient = case.derive_recipient(0).to_string();
    case.first.store_command(&["send", &recipient, "10", "--idempotency-key=7"]).await;
    assert_eq!(case.list_unfinished().await, json!([format!("transfer of 10 to {recipient}")]));
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 10);
    assert_eq!((case.list_unfinished().await, case.list_balances(1).await), (json!([]), vec![10]));
}

/// Another process pays the row after this one's read, which has taken the whole timeout.
async fn check_conflict_after_timeout(case: Case<'_>) {
    let client = Client::new(case.devnet.network.clone()).unwrap();
    let mut wallet = Wallet::new(client.clone(), case.get_keys());
    let mut entries = [PayrollEntry::new(case.derive_recipient(0), Amount(10))];
    let mut payer = KeyedPayer::new(IdempotencyKey::from_text("may").unwrap());
    payer.read_progress(&mut wallet, &mut entries).await.unwrap();
    let arguments = ["send", &case.write_rows("recipient", &[(0, 10)]), "--name=may"];
    tokio::join!(case.first.run_wallet(&arguments), tokio::time::sleep(client.get_timeout()));
    assert!(!payer.pay_entries(&mut wallet, &mut entries, |_| {}).await.unwrap());
    case.wait_for_nodes().await;
    payer.read_progress(&mut wallet, &mut entries).await.unwrap();
    assert!(payer.pay_entries(&mut wallet, &mut entries, |_| {}).await.unwrap());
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
    let results = case.first.list_results(&["resume", &network]).await;
    assert!(results.len() == 2 && results.iter().all(|it| it["is_repeat"] == true), "{results:?}");
    let repeat = ["send", &file, "--name=may", "--dry-run", &network];
    assert_eq!(case.second.run_wallet(&repeat).await["unpaid_count"], 0);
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
        check_from_nonce_on_two_devices,
        check_row_removed_from_stored_file,
        check_row_removed_on_another_device,
        check_added_and_replaced_rows,
        check_row_corrected_on_another_device,
        check_key_used_by_exit,
        check_key_of_file_and_single_withdrawal,
        check_file_after_exit,
        check_parallel_deposits,
    );
    check_lost_nonce(Case::create(&devnet, 13).await).await;
    check_repeat_during_resume(Case::create(&devnet, 14).await).await;
    check_posted_exit(Case::create(&devnet, 15).await).await;
}

async fn check_from_nonce_on_two_devices(case: Case<'_>) {
    let arguments = ["withdraw", &case.write_rows("destination", &[(0, 5_000)]), "--from-nonce=0"];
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

async fn check_row_corrected_on_another_device(case: Case<'_>) {
    for (option, original, corrected) in
        [("--idempotency-key=may", (0, 5_000), (1, 5_000)), ("--yes", (2, 5_000), (2, 6_000))]
    {
        let [original, corrected] =
            [original, corrected].map(|it| case.write_rows("destination", &[it]));
        case.first.store_command(&["withdraw", &original, option]).await;
        case.second.run_wallet(&["withdraw", &corrected, option]).await;
        case.wait_for_nodes().await;
        case.first.expect_error(&["resume"], "was dropped").await;
    }
    let payments = join_all((0..3).map(|index| case.list_base_payments(index))).await;
    assert_eq!(payments, [vec![], vec![5_000], vec![6_000]]);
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
    for rows in [&[(0, 5_000)][..], &[(0, 5_000), (0, 3_000)]] {
        case.first.list_results(&["withdraw", &case.write_rows("destination", rows), key]).await;
    }
    let replaced = case.write_rows("destination", &[(1, 5_000)]);
    case.second.expect_error(&["withdraw", &replaced, key], "idempotency_key_reused").await;
    let single = ["withdraw", "5000", "--to", &case.derive_destination(1), key];
    case.second.expect_error(&single, "idempotency_key_reused").await;
    assert_eq!(case.list_base_payments(0).await, [3_000, 5_000]);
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

/// The exit is between two transfers, and so inside a page of the history.
async fn check_file_after_exit(case: Case<'_>) {
    let transfer = ["send", &case.derive_recipient(0).to_string(), "1"];
    case.first.run_wallet(&transfer).await;
    case.wait_for_nodes().await;
    case.first.run_wallet(&["exit", "5000", "--to", &case.derive_destination(0)]).await;
    case.first.run_wallet(&transfer).await;
    let file = case.write_rows("destination", &[(0, 5_000)]);
    for option in ["--yes", "--from-nonce=1"] {
        case.second.expect_error(&["withdraw", &file, option], "a forced exit with nonce 1").await;
    }
    case.second.run_wallet(&["withdraw", &case.write_rows("destination", &[(1, 5_000)])]).await;
}

async fn check_parallel_deposits(case: Case<'_>) {
    case.request_coin(500_000).await;
    let deposit = async |amount| case.first.run_wallet(&["deposit", amount]).await;
    join_all(["50000", "51000", "52000"].map(deposit)).await;
}

/// A withdrawal that loses its nonce gets no new one if the caller finds a repeat.
async fn check_lost_nonce(case: Case<'_>) {
    let keys = case.devnet.config.get_accounts().derive_account_keys(case.account_index.into());
    let mut wallet = Wallet::new(Client::new(case.devnet.network.clone()).unwrap(), keys);
    let (admin, destination) = (&case.devnet.base_admin, wallet.get_base_key().get_output_key());
    let mut pending =
        wallet.prepare_withdrawal(destination, Amount(5_000), Amount(1_000)).await.unwrap();
    admin.set_block_interval(None).await.unwrap();
    pending.signed_height = wallet.get_client().get_base_tip().await.unwrap();
    wallet.transfer(case.derive_recipient(0), Amount(1)).await.unwrap();
    let withdrawals = [pending];
    let results = wallet.follow_withdrawals_unless(&withdrawals, |_, _| {}, || async { true });
    assert!(tokio::time::timeout(TIMEOUT, results).await.unwrap().is_none());
    case.wait_for_nodes().await;
    assert_eq!(wallet.refresh_account().await.unwrap().nonce, 1);
    admin.set_block_interval(case.devnet.config.block_interval).await.unwrap();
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
    check_queued_base_payment(&case, &send_base).await;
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

/// The interrupted payment's record appears while an equal command waits for the store's lock.
async fn check_queued_base_payment(case: &Case<'_>, arguments: &[&str]) {
    let [lock_path, records, hidden] =
        ["lock", "base-payments", "hidden"].map(|it| case.first.find_store_directory().join(it));
    let lock = std::fs::File::open(lock_path).unwrap();
    lock.lock().unwrap();
    std::fs::rename(&records, &hidden).unwrap();
    let mut command = case.first.start_command(arguments);
    command.wait_for_event("waiting_for_lock").await;
    std::fs::rename(&hidden, &records).unwrap();
    drop(lock);
    assert!(command.wait_for_refusal().await);
}

/// No ledger shows the exit, because the operators are gone and forced progress has not started.
async fn check_posted_exit(case: Case<'_>) {
    case.devnet.kill_nodes(&case.devnet.list_operators());
    let exit = ["exit", "5000", "--to", &case.derive_destination(0)];
    case.first.kill_at_event(&exit, "posted").await;
    case.devnet.base_admin.set_block_interval(None).await.unwrap();
    assert!(case.second.start_command(&exit).wait_for_refusal().await);
}

/// In era 1, equal rows with one nonce are one operation.
#[tokio::test(flavor = "multi_thread")]
async fn resume_gives_equal_rows_of_two_payrolls_their_own_nonces() {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    let mut names = ["january", "february"].map(|name| (sha256::Hash::hash(name.as_bytes()), name));
    names.sort_by_key(|(digest, _)| digest.to_string());
    for ((digest, name), nonce) in names.into_iter().zip([None, Some(0)]) {
        let entry = json!({ "recipient": case.derive_recipient(0), "amount": 10, "nonce": nonce });
        let payroll = json!({ "name": name, "entries": [entry] });
        case.first.write_record(&format!("payrolls/{digest}"), payroll);
    }
    assert_eq!(case.first.list_results(&["resume"]).await.len(), 2);
    assert_eq!(case.list_balances(1).await, [20]);

    // Each signed row of era 1 needs only its nonce, so a cancellation uses all of them.
    let file = case.write_rows("recipient", &[(1, 30), (2, 40)]);
    case.first.store_command(&["send", &file, "--name=march"]).await;
    assert_eq!(case.first.run_wallet(&["cancel", "march"]).await["cancelled_count"], 2);
    case.first.wait_for_balance("nonce", 4).await;
    assert_eq!(
        (case.list_unfinished().await, case.list_balances(3).await),
        (json!([]), vec![20, 0, 0])
    );
}
