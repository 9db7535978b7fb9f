//! Unfinished work that a lying node, another device or a later command interferes with.

use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{get, post};
use futures::TryStreamExt as _;
use serde_json::json;
use tovana_base::{Congestion, Reorg};
use tovana_client::api::batch::BatchEvent;
use tovana_client::api::server::Json;
use tovana_client::api::{Account, ApiError, ErrorCode, UnpaidWithdrawal, route};
use tovana_client::{Client, Network, NodeEntry, Wallet};
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_keys::{BaseKey, ToBitcoin as _};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, DepositPurpose, Role, SideHeight, Withdrawal};

use crate::dispute_steps::wait_for_final_import;
use crate::support::{Fixture, get_fees, sum_transfer_fees};
use crate::wallet_bridge::list_side_nodes;
use crate::wallet_payments::write_payroll;
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User, derive_recipient, start_devnet};

const FEE: Amount = Amount(1_000);

type RefusedBatch = Arc<OnceLock<Bytes>>;

/// Opens the account of [`User::restore_funded`], with the base key of older wallets.
fn open_wallet(devnet: &Devnet) -> Wallet {
    let keys = devnet.config.get_accounts().derive_account_keys(0);
    Wallet::new(Client::new(devnet.network.clone()).unwrap(), keys)
}

async fn request_coin(devnet: &Devnet, amount: u64) {
    let coin = TxOut::to_key(open_wallet(devnet).get_base_key().get_output_key(), Amount(amount));
    devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await.unwrap();
    devnet.base_admin.mine_blocks(1).await.unwrap();
}

/// Signs a withdrawal to payee 1 for each of `amounts`, which no node receives.
async fn sign_withdrawals(devnet: &Devnet, amounts: &[u64]) -> Vec<Withdrawal> {
    let signer = User::restore_funded(devnet, "signer").await;
    let rows = String::from_iter(amounts.iter().map(|it| format!("{},{it}\n", derive_payee(1))));
    let file = signer.write_file("rows.csv", &format!("destination,amount\n{rows}"));
    signer.store_command(&["withdraw", "--file", &file, "--name=signed"]).await;
    let rows = signer.list_stored_withdrawals().await.into_iter();
    rows.map(|row| row.state.get_attempt().unwrap().withdrawal.clone()).collect()
}

/// Returns a withdrawal without a key, as earlier releases store it.
fn format_released_withdrawal(nonce: usize, withdrawal: &Withdrawal) -> serde_json::Value {
    json!({ "nonce": nonce, "withdrawal": withdrawal, "signed_height": 1, "is_forced": false })
}

fn derive_payee(index: u8) -> bitcoin::Address {
    let script = BaseKey::from_secret(&[index; 32]).build_script();
    bitcoin::Address::from_script(&script, bitcoin::Network::Regtest).unwrap()
}

/// Returns the option that selects `network`.
pub fn write_network(user: &User, network: &Network) -> String {
    let path = user.directory.join("other-network.toml");
    network.save(&path).unwrap();
    format!("--network={}", path.display())
}

pub async fn start_server(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(tovana_transport::serve_router(listener, router, Default::default()));
    url
}

/// A node that reports `balance` and `nonce` without a proof, and refuses each operation. It keeps
/// the first batch that it refuses.
fn build_lying_node(
    devnet: &Devnet,
    (balance, nonce): (u64, u64),
    unpaid: Vec<UnpaidWithdrawal>,
) -> (Router, RefusedBatch) {
    let (address, balance) = (open_wallet(devnet).get_address(), Amount(balance));
    let account = Account { address, balance, nonce, height: SideHeight(0) };
    let refusal = ApiError::new(ErrorCode::InsufficientBalance, "false refusal");
    let frame = BatchEvent::Refused(vec![(0, refusal)]).encode_frame();
    let refused_batch = RefusedBatch::default();
    let refuse = async |State(refused_batch): State<RefusedBatch>, body: Bytes| {
        refused_batch.get_or_init(|| body);
        frame
    };
    let router = Router::new()
        .route(route::GET_ACCOUNT.path, get(async move || Json(account)))
        .route(route::LIST_ACCOUNTS.path, post(async || Json(Vec::<Account>::new())))
        .route(route::LIST_WITHDRAWALS.path, get(async || Json(unpaid)))
        .route(route::SUBMIT_BATCH_PATH, post(refuse))
        .fallback(async || axum::http::StatusCode::BAD_GATEWAY);
    (router.with_state(refused_batch.clone()), refused_batch)
}

/// Returns the option that selects a network whose nodes all report the account's first state.
async fn start_stale_network(devnet: &Devnet, user: &User) -> (String, RefusedBatch) {
    let (router, refused_batch) = build_lying_node(devnet, (STARTING_BALANCE, 0), Vec::new());
    let url = start_server(router).await;
    let mut network = devnet.network.clone();
    network.nodes.iter_mut().for_each(|node| node.api_url.clone_from(&url));
    (write_network(user, &network), refused_batch)
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_transfer_that_executes_later_is_not_paid_again() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    execute_refused_transfer(&devnet, &User::restore_funded(&devnet, "user").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_transfer_with_no_identity_is_not_paid_again_in_era_1() {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    let recipient = derive_recipient(1).to_string();
    for option in ["--reference=1", "--idempotency-key=1"] {
        user.expect_error(&["send", &recipient, "5", option], "needs era 2").await;
    }
    let file = write_payroll(&user, "may.csv", &[(1, 5), (2, 7)]);
    user.expect_error(&["send", "--file", &file, "--name=may"], "tovana upgrade").await;
    execute_refused_transfer(&devnet, &user).await;
}

async fn execute_refused_transfer(devnet: &Devnet, user: &User) {
    let recipient = derive_recipient(1).to_string();
    let (stale_network, refused_batch) = start_stale_network(devnet, user).await;
    let mut ids = Vec::new();
    for amount in ["5", "7"] {
        let error = user.read_error(&["send", &recipient, amount, &stale_network]).await;
        assert!(error["message"].as_str().unwrap().contains("false refusal"), "{error}");
        assert_eq!(error["state"], "open");
        ids.push(error["payment_id"].as_str().unwrap().to_owned());
    }
    let operator = devnet.connect_node(NodeId::Operator(0)).unwrap();
    let events = operator.submit_batch(refused_batch.get().unwrap().to_vec());
    events.try_collect::<Vec<_>>().await.unwrap();
    user.wait_for_balance("nonce", 1).await;

    user.expect_error(&["send", &recipient, "5"], &ids[0]).await;
    let resumed = user.run_wallet(&["resume", &ids[0]]).await;
    assert_eq!((&resumed["nonce"], &resumed["is_repeat"]), (&json!(0), &json!(true)));
    assert_eq!(user.run_wallet(&["resume"]).await["nonce"], 1);
    assert_eq!(user.run_wallet(&["send", &recipient, "5"]).await["nonce"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn balance_never_shows_a_nonce_that_the_directory_has_used() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    user.run_wallet(&["send", &derive_recipient(1).to_string(), "5"]).await;
    let (stale_network, _) = start_stale_network(&devnet, &user).await;
    assert_eq!(user.run_wallet(&["balance", "--allow-unproved", &stale_network]).await["nonce"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn exit_is_paid_although_a_watcher_inflates_the_balance_and_invents_an_equal_one() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, payee) = (User::restore_funded(&devnet, "user").await, derive_payee(1).to_string());
    let withdrawal = sign_withdrawals(&devnet, &[5_000]).await.remove(0);
    let unpaid = vec![UnpaidWithdrawal { nonce: 0, withdrawal }];
    let (router, _) = build_lying_node(&devnet, (2 * STARTING_BALANCE, 0), unpaid);
    let api_url = start_server(router).await;
    let (mut network, role) = (devnet.network.clone(), Role::CosigningWatcher);
    let address = derive_recipient(2);
    network.nodes.insert(0, NodeEntry { address, role, api_url, p2p_address: None });
    let network = write_network(&user, &network);
    user.expect_error(&["exit", "--to", &payee, &network], "pass the amount").await;
    assert_eq!(user.run_wallet(&["exit", "5000", "--to", &payee, &network]).await["nonce"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn row_that_a_forced_exit_paid_is_not_withdrawn_again() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, payee) = (User::restore_funded(&devnet, "user").await, derive_payee(1).to_string());
    let exit = user.run_wallet(&["exit", "7000", "--to", &payee]).await;
    let key = format!("--idempotency-key={}", exit["payment_id"].as_str().unwrap());
    let file = user.write_file("file.csv", &format!("destination,amount\n{payee},7000\n"));
    user.expect_error(&["withdraw", "--file", &file], "--file needs a --name").await;
    for device in [&user, &User::restore_funded(&devnet, "restored").await] {
        let repeat = device.run_wallet(&["withdraw", "--file", &file, &key]).await;
        assert_eq!((&repeat["is_repeat"], &repeat["txid"]), (&json!(true), &exit["txid"]));
    }
    user.run_wallet(&["withdraw", "--file", &file, "--name=may"]).await;
    let fees = sum_transfer_fees(&devnet, 0, 2);
    user.wait_for_balance("balance", STARTING_BALANCE - 16_000 - fees).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_that_a_watcher_invented_does_not_lock_the_wallet() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, wallet) = (User::restore_funded(&devnet, "user").await, open_wallet(&devnet));
    let withdrawal = sign_withdrawals(&devnet, &[5_000]).await.remove(0);
    let unpaid = vec![UnpaidWithdrawal { nonce: 0, withdrawal }];
    let is_followed = std::sync::Arc::new(tokio::sync::Notify::new());
    let notifier = is_followed.clone();
    let router = Router::new()
        .route(route::LIST_WITHDRAWALS.path, get(async || Json(unpaid)))
        .route(route::GET_TOTALS.path, get(async move || notifier.notify_one()))
        .fallback(async || axum::http::StatusCode::BAD_GATEWAY);
    let mut network = devnet.network.clone();
    let watcher = network.nodes.iter_mut().find(|node| node.role != Role::Operator).unwrap();
    watcher.api_url = start_server(router).await;

    let mut exit = user.start_command(&["exit", "--timeout=5s", &write_network(&user, &network)]);
    tokio::time::timeout(TIMEOUT, is_followed.notified()).await.unwrap();
    exit.child.kill().await.unwrap();
    user.run_wallet(&["send", &derive_recipient(1).to_string(), "1"]).await;
    assert_eq!(user.run_wallet(&["balance"]).await["unfinished"], json!([]));

    // Beside an honest watcher, the invention does not even delay the exit.
    let honest = devnet.network.nodes.iter().find(|node| node.role != Role::Operator).unwrap();
    network.nodes.push(NodeEntry { address: derive_recipient(2), ..honest.clone() });
    let (watcher, address) =
        (devnet.connect_node(NodeId::Watcher(0)).unwrap(), wallet.get_address());
    let has_transfer =
        async || Ok(watcher.call(&route::GET_ACCOUNT, &[&address], &()).await?.nonce == 1);
    wait_until("the watcher has the transfer", TIMEOUT, has_transfer).await.unwrap();
    let payout = user.run_wallet(&["exit", &write_network(&user, &network)]).await;
    assert_eq!(payout["amount"], STARTING_BALANCE - 1 - sum_transfer_fees(&devnet, 1, 2) - FEE.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn unfunded_row_of_a_file_does_not_lock_the_wallet() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, mut wallet) = (User::restore_funded(&devnet, "user").await, open_wallet(&devnet));
    let withdrawals = sign_withdrawals(&devnet, &[300_000; 3]).await;
    let rows = Vec::from_iter(
        withdrawals.iter().enumerate().map(|(nonce, it)| format_released_withdrawal(nonce, it)),
    );
    user.write_record("withdrawals/0", json!(rows));

    // Another device takes the first nonce, and most of the balance.
    wallet.transfer(derive_recipient(1), Amount(900_000)).await.unwrap();
    user.wait_for_balance("nonce", 1).await;
    assert_eq!(user.run_wallet(&["withdraw", "5000", "--new"]).await["nonce"], 1);
    user.expect_error(&["resume"], "insufficient_balance").await;

    // Until its deadline, a posted copy of a row could execute with any nonce.
    assert_eq!(user.list_stored_withdrawals().await.len(), 3);
    // The wallet allows for a post from just before the deadline.
    let inclusion_timeout = devnet.network.genesis.parameters.inclusion_timeout;
    let end_height = withdrawals[2].connector_deadline.add_blocks(inclusion_timeout);
    // Checkpoints confirm between the steps. Forced progress would keep the rows unfinished.
    while devnet.base.get_tip_height().await.unwrap() < end_height {
        devnet.base_admin.mine_blocks(10).await.unwrap();
        wait_for_final_import(&devnet).await.unwrap();
    }
    wait_for_final_import(&devnet).await.unwrap();
    let expected_balance = user.run_wallet(&["balance"]).await["balance"].take();
    // An expiry is no failure, so the user ends the rows.
    let error = user.read_error(&["resume"]).await;
    assert_eq!(error["state"], "open", "{error}");
    let cancellation = user.run_wallet(&["cancel", error["payment_id"].as_str().unwrap()]).await;
    assert_eq!(cancellation["cancelled_count"], 3);
    let expected_balance =
        json!(expected_balance.as_u64().unwrap() - sum_transfer_fees(&devnet, 1, 0));
    user.wait_for_balance("balance", expected_balance.as_u64().unwrap()).await;
    let account = user.run_wallet(&["balance"]).await;
    assert_eq!((&account["unfinished"], &account["balance"]), (&json!([]), &expected_balance));
}

#[tokio::test(flavor = "multi_thread")]
async fn base_payments_do_not_replace_each_other() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    request_coin(&devnet, 90_000).await;
    request_coin(&devnet, 80_000).await;

    // The first payment was saved, and not broadcast.
    let (first, second) = (derive_payee(1), derive_payee(2));
    let output =
        bitcoin::TxOut { value: Amount(7_000).to_bitcoin(), script_pubkey: first.script_pubkey() };
    let transaction = open_wallet(&devnet).sign_base_payment(vec![output], FEE, &[]).await.unwrap();
    user.write_record(
        &format!("base-payments/{}", transaction.compute_txid()),
        json!({ "address": first.to_string(), "amount": 7_000, "fee": FEE, "transaction": transaction }),
    );
    user.run_wallet(&["send-base", &second.to_string(), "7000"]).await;
    user.expect_error(&["send-base", &first.to_string(), "7000"], "nothing was sent").await;
    user.run_wallet(&["resume"]).await;
    for payee in [first, second] {
        assert_eq!(devnet.base.list_coins(&payee.script_pubkey()).await.unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn base_payment_that_a_reorg_drops_is_broadcast_again() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, admin) = (User::restore_funded(&devnet, "user").await, &devnet.base_admin);
    request_coin(&devnet, 90_000).await;
    request_coin(&devnet, 80_000).await;
    admin.set_block_interval(None).await.unwrap();
    let (address, script) = (derive_payee(1).to_string(), derive_payee(1).script_pubkey());
    let mut command = user.start_command(&["send-base", &address, "7000"]);
    let find_coin = async || Ok(devnet.base.list_coins(&script).await?.pop());
    let coin = wait_for("the payment is broadcast", TIMEOUT, find_coin).await.unwrap();
    admin.mine_blocks(1).await.unwrap();
    let reorg = Reorg { depth: 1, dropped: vec![coin.outpoint.txid], ..Reorg::default() };
    admin.reorganize(&reorg).await.unwrap();

    // An equal payment is a new one while the first command runs.
    let mut second = user.start_command(&["send-base", &address, "7000"]);
    second.wait_for_event("quote").await;
    admin.set_block_interval(devnet.config.block_interval).await.unwrap();
    assert!(command.child.wait().await.unwrap().success());
    assert!(second.child.wait().await.unwrap().success());
    assert_eq!(devnet.base.list_coins(&script).await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_wallet_deposits_a_whole_coin_of_its_older_address() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    request_coin(&devnet, 90_000).await;
    user.run_wallet(&["deposit", "89000", "--fee=1000"]).await;
    user.wait_for_balance("balance", STARTING_BALANCE + 89_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_deposit_is_reported_once_or_else_cancelled() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, wallet) = (User::restore_funded(&devnet, "user").await, open_wallet(&devnet));
    request_coin(&devnet, 90_000).await;
    // The record does not say whether the deposit was broadcast.
    let certify_deposit = async || {
        let (coins, amount) =
            (wallet.list_coins().await.unwrap(), get_fees(&devnet).min_vault_amount);
        let deposit = wallet.certify_deposit(amount, FEE, DepositPurpose::Balance, &coins);
        let deposit = deposit.await.unwrap();
        let name = format!("deposits/{}", deposit.response.certificates[0].vault.outpoint.txid);
        (name, json!(deposit), coins[0].outpoint)
    };
    let (name, record, _) = certify_deposit().await;
    let mut repeat_flags = Vec::new();
    user.write_record(&name, record);
    for device in [&user, &user.create_copy("backup")] {
        repeat_flags.push(device.run_wallet(&["resume"]).await["is_repeat"] == true);
    }

    let (name, record, input) = certify_deposit().await;
    user.write_record(&name, record);
    devnet.kill_nodes(&list_side_nodes(&devnet));
    let lifetime = wallet.get_client().get_parameters().certificate_lifetime;
    devnet.base_admin.mine_blocks(lifetime).await.unwrap();
    user.expect_error(&["resume", "--timeout=1s"], "has failed").await;
    let is_cancelled = devnet.base.get_spend(input).await.unwrap().is_some();
    // Either copy may be the second to report it.
    assert_eq!((repeat_flags, is_cancelled), (vec![true, true], true));
}

#[tokio::test(flavor = "multi_thread")]
async fn default_fee_never_exceeds_the_amount() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, payee) = (User::restore_funded(&devnet, "user").await, derive_payee(1).to_string());
    request_coin(&devnet, 900_000).await;
    start_congestion(&devnet).await;
    let amount = get_fees(&devnet).min_vault_amount.to_string();
    for command in [&["send-base", &payee][..], &["deposit"], &["withdraw"]] {
        user.expect_error(&[command, &[&amount]].concat(), "pass --fee").await;
    }
    let mut withdrawal = user.start_command(&["withdraw", "500000"]);
    withdrawal.wait_for_event("quote").await;
    devnet.base_admin.set_block_interval(devnet.config.block_interval).await.unwrap();
    let output = tokio::time::timeout(TIMEOUT, withdrawal.child.wait_with_output()).await.unwrap();
    let payout: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    let fee = payout["fee"].as_u64().unwrap();
    assert!(fee > 20_000, "{fee}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_withdrawal_is_forced_while_no_node_answers() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    let withdrawal = sign_withdrawals(&devnet, &[5_000]).await.remove(0);
    user.write_record("withdrawals/0", format_released_withdrawal(0, &withdrawal));
    request_coin(&devnet, 90_000).await;
    devnet.kill_nodes(&list_side_nodes(&devnet));
    user.kill_at_event(&["exit", "--timeout=1s"], "posted").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_payroll_is_finished_by_its_rows_in_any_order() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    let file = write_payroll(&user, "may.csv", &[(1, 5), (2, 7)]);
    let paused = [NodeId::Operator(0), NodeId::Operator(1)];
    paused.iter().for_each(|&node| devnet.pause_node(node).unwrap());
    user.expect_error(&["send", "--file", &file, "--name=may", "--timeout=5s"], "is unfinished")
        .await;
    paused.iter().for_each(|&node| devnet.resume_node(node).unwrap());
    let sorted = write_payroll(&user, "may (1).csv", &[(2, 7), (1, 5)]);
    user.run_wallet(&["send", "--file", &sorted, "--name=may"]).await;
    // The records are two accounts and the payroll's idempotency key.
    let fees = sum_transfer_fees(&devnet, 2, 3);
    user.wait_for_balance("balance", STARTING_BALANCE - 12 - fees).await;
    assert_eq!(user.run_wallet(&["send", "--file", &file, "--name=may"]).await["paid_count"], 0);
}

/// Raises the base fee to 20,000, and stops mining.
pub async fn start_congestion(devnet: &Devnet) {
    let congestion = Congestion {
        initial_fee_rate: 20_000,
        fee_rate_increase_per_block: 0,
        max_fee_rate: 20_000,
    };
    // The mempool is refilled only after each block, so a quote during mining could be low.
    devnet.base_admin.set_block_interval(None).await.unwrap();
    devnet.base_admin.set_congestion(Some(congestion)).await.unwrap();
    devnet.base_admin.mine_blocks(1).await.unwrap();
}
