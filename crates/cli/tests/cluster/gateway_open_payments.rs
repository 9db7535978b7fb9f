//! What a gateway shows of a payment that stays open because the account lacks funds.

use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::{Value, json};
use tovana_client::Wallet;
use tovana_harness::devnet::Gateway;
use tovana_harness::wait::wait_until;
use tovana_protocol::Amount;

use crate::gateway::{Company, STARTING_BALANCE, call, get_value, put_value, wait_for_state};
use crate::support::{Fixture, sum_transfer_fees};

const TIMEOUT: Duration = Duration::from_secs(300);
const BATCH_PATH: &str = "/v1/batches/january";

async fn cancel_payment(gateway: &Gateway, path: &str) {
    let path = format!("{path}/cancel");
    let (status, answer) =
        call(gateway, Gateway::SPENDING_TOKEN, Method::POST, &path, Value::Null).await;
    assert_eq!(status, 200, "{answer}");
}

fn open_wallet(company: &Company, account_index: u64) -> Wallet {
    let keys = company.devnet.config.get_accounts().derive_account_keys(account_index);
    Wallet::new(company.client.clone(), keys)
}

fn open_database(gateway: &Gateway) -> rusqlite::Connection {
    let entries = std::fs::read_dir(gateway.directory.join("wallet")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path().join("gateway.sqlite3"));
    let path = paths.find(|path| path.exists()).expect("no network has gateway.sqlite3");
    let connection = rusqlite::Connection::open(path).unwrap();
    connection.busy_timeout(TIMEOUT).unwrap();
    connection
}

fn count_paid_rows(batch: &Value) -> u64 {
    let rows = batch["rows"].as_array().into_iter().flatten();
    rows.filter(|row| row["state"] == "paid").count() as u64
}

/// Returns a batch that is paid in part, and the number of its paid rows. The gateway is killed
/// while it pays, and another device then leaves too little for the other rows.
async fn interrupt_batch(company: &Company, gateway: &Gateway) -> (Value, u64) {
    const ROW_COUNT: u64 = 10_000;
    const REMAINDER: u64 = 1_000;
    let order = json!({ "rows": vec![company.build_order("", 50); ROW_COUNT as usize] });
    let get_account = async || company.client.get_account(company.get_address(0)).await.unwrap();
    tokio::select! {
        answer = async { put_value(gateway, BATCH_PATH, order.clone()).await; std::future::pending().await } => answer,
        () = async { while get_account().await.nonce == 0 {} } => gateway.kill(),
    }
    // Rows that the nodes already have can take its nonce, or the funds that it has read.
    let drain_account = async || {
        let (mut wallet, fee) = (open_wallet(company, 0), sum_transfer_fees(&company.devnet, 1, 0));
        let amount = wallet.refresh_account().await?.balance.0 - REMAINDER - fee;
        wallet.transfer(company.get_address(1), Amount(amount)).await?;
        Ok(true)
    };
    wait_until("the account is drained", TIMEOUT, drain_account).await.unwrap();
    let paid_count = get_account().await.nonce - 1;
    assert!(paid_count < ROW_COUNT - REMAINDER, "{paid_count} rows were paid before the kill");
    gateway.start().await.unwrap();
    (order, paid_count)
}

#[tokio::test(flavor = "multi_thread")]
async fn unfunded_batch_shows_its_paid_rows_and_can_be_cancelled_after_a_lost_database() {
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("first").await;
    let (order, paid_count) = interrupt_batch(company, gateway).await;
    let lacks_funds = async || {
        Ok(get_value(gateway, BATCH_PATH).await["error"]["code"] == "insufficient_balance")
    };
    wait_until("the batch lacks funds", TIMEOUT, lacks_funds).await.unwrap();
    assert_eq!(count_paid_rows(&get_value(gateway, BATCH_PATH).await), paid_count);

    gateway.kill();
    let restored = &company.create_gateway("restored").await;
    let (status, batch) = put_value(restored, BATCH_PATH, order).await;
    assert_eq!((status, &batch["state"]), (200, &json!("open")), "{}", batch["message"]);
    cancel_payment(restored, BATCH_PATH).await;
    wait_for_state(restored, BATCH_PATH, "failed").await;
    assert_eq!(count_paid_rows(&get_value(restored, BATCH_PATH).await), paid_count);
}

/// The stored rows are malformed, so a poll that reads them fails before its deadline.
#[tokio::test(flavor = "multi_thread")]
async fn long_poll_of_a_batch_reads_no_rows_while_it_waits() {
    const WAIT_SECONDS: u64 = 3;
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("gateway").await;
    let order = json!({ "rows": vec![company.build_order("", 5); 2] });
    assert_eq!(put_value(gateway, BATCH_PATH, order).await.0, 200);
    wait_for_state(gateway, BATCH_PATH, "paid").await;
    let statement =
        "UPDATE payments SET rows = 'malformed', summary = json_set(summary, '$.state', 'open')";
    assert_eq!(open_database(gateway).execute(statement, []).unwrap(), 1);

    let (path, start) = (format!("{BATCH_PATH}?wait_seconds={WAIT_SECONDS}"), Instant::now());
    let request = gateway.send_request(Gateway::READING_TOKEN, Method::GET, &path, &Value::Null);
    let (status, answer) = request.await.unwrap();
    assert!(status >= 500, "the final read has omitted the rows: {answer}");
    assert!(start.elapsed().as_secs() >= WAIT_SECONDS, "a poll has read the rows: {answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn order_behind_an_open_cancellation_is_not_shown_as_accepted() {
    const PATH: &str = "/v1/payments/late";
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    // The account then cannot pay the cancellation's fee.
    let amount = Amount(STARTING_BALANCE - sum_transfer_fees(&company.devnet, 1, 0));
    open_wallet(company, 0).transfer(company.get_address(1), amount).await.unwrap();
    let gateway = &company.create_gateway("gateway").await;
    cancel_payment(gateway, PATH).await;
    let order = company.build_order("late", 5);
    let request = gateway.send_request(Gateway::SPENDING_TOKEN, Method::PUT, PATH, &order);
    let (status, answer) = request.await.unwrap();
    assert_eq!((status, &answer["code"]), (503, &json!("unavailable")), "{answer}");

    open_wallet(company, 1).transfer(company.get_address(0), amount).await.unwrap();
    wait_for_state(gateway, PATH, "failed").await;
    let (status, payment) = put_value(gateway, PATH, order).await;
    assert_eq!((status, &payment["state"]), (200, &json!("failed")), "{payment}");
}
