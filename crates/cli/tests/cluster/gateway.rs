//! `tovana gateway` pays each identifier once, and reports each incoming payment, through any fault.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt as _, stream};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use tovana_client::{Client, StatementFilter, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, Gateway, WebhookReceiver};
use tovana_harness::wait::wait_until;
use tovana_protocol::{Address, Amount};

use crate::support::{EXECUTABLE, Fixture};

const TIMEOUT: Duration = Duration::from_secs(600);
pub const STARTING_BALANCE: u64 = 1_000_000;
const CALLER_COUNT: usize = 32;
const PAYMENTS_PER_FAULT: usize = 100;

pub struct Company {
    pub devnet: Devnet,
    pub client: Client,
    receiver: WebhookReceiver,
    /// The identifiers that any gateway has answered with status 200.
    accepted_ids: Mutex<BTreeSet<String>>,
}

impl Company {
    pub async fn start(fixture: &Fixture) -> Self {
        let devnet = Devnet::start(DevnetConfig {
            account_count: 3,
            starting_balance: Amount(STARTING_BALANCE),
            block_interval: None,
            has_challenging_operators: false,
            ..fixture.options.build_devnet_config()
        });
        let devnet = devnet.await.unwrap();
        let client = Client::new(devnet.network.clone()).unwrap().with_timeout(TIMEOUT);
        let receiver = WebhookReceiver::start().await.unwrap();
        Self { devnet, client, receiver, accepted_ids: Mutex::default() }
    }

    pub fn get_address(&self, account_index: u64) -> Address {
        self.devnet.config.get_accounts().derive_account_key(account_index).get_address()
    }

    pub async fn create_gateway(&self, name: &str) -> Gateway {
        let (config, receiver) = (&self.devnet.config, &self.receiver);
        let (network_file, directory) = (config.get_network_file(), config.directory.join(name));
        Gateway::create(EXECUTABLE.as_ref(), &network_file, 0, directory, receiver).await.unwrap()
    }

    pub fn build_order(&self, id: &str, amount: u64) -> Value {
        json!({ "recipient": self.get_address(2), "amount": amount, "reference": id })
    }

    /// Repeats each request until it is paid, as a caller must after any error of the server.
    async fn pay_all(&self, gateway: &Gateway, indexes: Range<usize>) {
        let pay = |index: usize| async move {
            let id = &format!("payout-{index}");
            let (path, order) = (format!("/v1/payments/{id}"), self.build_order(id, 5));
            let is_paid = async || {
                let request =
                    gateway.send_request(Gateway::SPENDING_TOKEN, Method::PUT, &path, &order);
                let Ok((200, payment)) = request.await.inspect(|(status, body)| {
                    assert!(*status == 200 || *status >= 500, "{id}: {body}");
                }) else {
                    return Ok(false);
                };
                assert_ne!(payment["state"], "failed", "{payment}");
                self.accepted_ids.lock().insert(id.clone());
                Ok(payment["state"] == "paid")
            };
            wait_until(&format!("{id} is paid"), TIMEOUT, is_paid).await.unwrap();
        };
        stream::iter(indexes).for_each_concurrent(CALLER_COUNT, pay).await;
    }

    /// Runs `fault` while the payments of `round` are in flight.
    async fn pay_through(&self, gateway: &Gateway, round: usize, fault: impl Future<Output = ()>) {
        let start = round * PAYMENTS_PER_FAULT;
        let inject_fault = async {
            while self.accepted_ids.lock().len() <= start {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            fault.await;
        };
        tokio::join!(self.pay_all(gateway, start..start + PAYMENTS_PER_FAULT), inject_fault);
    }

    async fn send_incoming(&self, recipient: Address, amount: u64) {
        let keys = self.devnet.config.get_accounts().derive_account_keys(1);
        Wallet::new(self.client.clone(), keys).transfer(recipient, Amount(amount)).await.unwrap();
    }

    /// Counts the payouts on the ledger by their references.
    async fn count_payouts(&self) -> BTreeMap<String, usize> {
        let filter = StatementFilter { account: Some(self.get_address(2)), ..Default::default() };
        let (mut statement, mut counts) =
            (self.client.open_statement(filter).await.unwrap(), BTreeMap::new());
        while let Some(entries) = statement.read_page().await.unwrap() {
            entries.into_iter().for_each(|it| *counts.entry(it.cause.reference).or_default() += 1);
        }
        counts
    }
}

/// Repeats the request while the server fails, which an overloaded machine can cause.
pub async fn call(
    gateway: &Gateway,
    token: &str,
    method: Method,
    path: &str,
    body: Value,
) -> (u16, Value) {
    let answer = Mutex::new(None);
    let is_answered = async || {
        let (status, body) = gateway.send_request(token, method.clone(), path, &body).await?;
        *answer.lock() = Some((status, body));
        Ok(status < 500)
    };
    wait_until(&format!("{path} is answered"), TIMEOUT, is_answered).await.unwrap();
    answer.into_inner().unwrap()
}

pub async fn get_value(gateway: &Gateway, path: &str) -> Value {
    let (status, body) =
        call(gateway, Gateway::READING_TOKEN, Method::GET, path, Value::Null).await;
    assert_eq!(status, 200, "{path}: {body}");
    body
}

pub async fn put_value(gateway: &Gateway, path: &str, body: Value) -> (u16, Value) {
    call(gateway, Gateway::SPENDING_TOKEN, Method::PUT, path, body).await
}

pub async fn wait_for_state(gateway: &Gateway, path: &str, expected: &str) {
    let has_state = async || Ok(get_value(gateway, path).await["state"] == expected);
    wait_until(&format!("{path} is {expected}"), TIMEOUT, has_state).await.unwrap();
}

pub async fn wait_for_readiness(gateway: &Gateway, expected: bool) {
    let request = async || gateway.send_request("", Method::GET, "/ready", &Value::Null).await;
    let is_expected = async || Ok((request().await?.0 == 200) == expected);
    wait_until(&format!("readiness is {expected}"), TIMEOUT, is_expected).await.unwrap();
}

async fn list_stored_ids(gateway: &Gateway) -> BTreeSet<String> {
    let (mut ids, mut query) = (BTreeSet::new(), String::new());
    loop {
        let page = get_value(gateway, &format!("/v1/payments?limit=7{query}")).await;
        for payment in page["items"].as_array().unwrap() {
            assert!(ids.insert(payment["id"].as_str().unwrap().to_owned()), "{payment}");
        }
        match page["next_cursor"].as_u64() {
            Some(cursor) => query = format!("&cursor={cursor}"),
            None => return ids,
        }
    }
}

async fn create_customer(gateway: &Gateway, id: &str) -> Address {
    let (_, customer) = put_value(gateway, &format!("/v1/customers/{id}"), Value::Null).await;
    serde_json::from_value(customer["address"].clone()).unwrap()
}

fn copy_wallet(gateway: &Gateway, source: &str, target: &str) {
    std::fs::remove_dir_all(gateway.directory.join(target)).ok();
    let mut command = Command::new("cp");
    assert!(
        command
            .current_dir(&gateway.directory)
            .args(["-R", source, target])
            .status()
            .unwrap()
            .success()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_pays_each_identifier_once_and_reports_each_payment_through_faults() {
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let (gateway, account) = (&company.create_gateway("first").await, company.get_address(0));
    let early_customer = create_customer(gateway, "early").await;

    company.receiver.set_failing(true);
    let kill_gateway = async {
        gateway.kill();
        let accepted_ids = company.accepted_ids.lock().clone();
        copy_wallet(gateway, "wallet", "backup");
        company.send_incoming(account, 1_001).await;
        company.send_incoming(early_customer, 1_002).await;
        gateway.start().await.unwrap();
        assert!(list_stored_ids(gateway).await.is_superset(&accepted_ids));
    };
    company.pay_through(gateway, 0, kill_gateway).await;
    company.receiver.set_failing(false);

    let late_customer = create_customer(gateway, "late").await;
    let fill_disk = async {
        wait_for_readiness(gateway, true).await;
        gateway.set_disk_full(true).unwrap();
        let order = company.build_order("refused", 5);
        let request = gateway.send_request(
            Gateway::SPENDING_TOKEN,
            Method::PUT,
            "/v1/payments/refused",
            &order,
        );
        assert_eq!(request.await.unwrap().0, 503);
        company.send_incoming(account, 1_003).await;
        wait_for_readiness(gateway, false).await;
        gateway.set_disk_full(false).unwrap();
    };
    company.pay_through(gateway, 1, fill_disk).await;

    let stop_quorum = async {
        let operators = &company.devnet.list_operators()[..2];
        wait_for_readiness(gateway, true).await;
        company.devnet.kill_nodes(operators);
        wait_for_readiness(gateway, false).await;
        operators.iter().for_each(|&node| company.devnet.start_node(node).unwrap());
    };
    company.pay_through(gateway, 2, stop_quorum).await;

    let restore_backup = async {
        gateway.kill();
        copy_wallet(gateway, "backup", "wallet");
        company.send_incoming(late_customer, 1_004).await;
        gateway.start().await.unwrap();
    };
    company.pay_through(gateway, 3, restore_backup).await;
    // The backup lacks this payment, so the ledger answers for it.
    wait_for_state(gateway, "/v1/payments/payout-150", "paid").await;
    let (status, error) =
        put_value(gateway, "/v1/payments/payout-150", company.build_order("other", 5)).await;
    assert_eq!((status, &error["code"]), (409, &json!("idempotency_key_reused")));
    assert_eq!(create_customer(gateway, "late").await, late_customer);

    let (second, payment_count) = (&company.create_gateway("second").await, 5 * PAYMENTS_PER_FAULT);
    tokio::join!(
        company.pay_all(gateway, 0..payment_count),
        company.pay_all(second, 4 * PAYMENTS_PER_FAULT - 10..payment_count)
    );

    let expected_counts = (0..payment_count).map(|index| (format!("payout-{index}"), 1));
    assert_eq!(company.count_payouts().await, expected_counts.collect());
    let fees = crate::support::sum_transfer_fees(&company.devnet, 1, 1);
    let sweep_fees = crate::support::sum_transfer_fees(&company.devnet, 2, 0);
    let expected_balance =
        STARTING_BALANCE + 4_010 - sweep_fees - (5 + fees) * payment_count as u64;
    let is_complete = async || {
        Ok(company.receiver.count_events() >= payment_count + 4
            && get_value(gateway, "/v1/account").await["balance"] == expected_balance)
    };
    wait_until("each event is delivered, and each customer swept", TIMEOUT, is_complete)
        .await
        .unwrap();
    assert_eq!(company.receiver.list_events("payment.paid").len(), payment_count);
    let incoming = company.receiver.list_events("incoming.received");
    let incoming =
        incoming.iter().map(|(it, _)| (it["amount"].as_u64().unwrap(), it["customer_id"].as_str()));
    let mut incoming = Vec::from_iter(incoming);
    incoming.sort_unstable();
    assert_eq!(
        incoming,
        [(1_001, None), (1_002, Some("early")), (1_003, None), (1_004, Some("late"))]
    );

    // A copy that never held a link does not take its refund for income.
    assert_eq!(put_value(gateway, "/v1/links/gift", json!({ "amount": 6_000 })).await.0, 200);
    let is_funded = async || {
        Ok(put_value(gateway, "/v1/links/gift", json!({ "amount": 6_000 })).await.1["link"]
            .is_string())
    };
    wait_until("the link is funded", TIMEOUT, is_funded).await.unwrap();
    call(gateway, Gateway::SPENDING_TOKEN, Method::POST, "/v1/links/gift/cancel", Value::Null)
        .await;
    wait_for_state(gateway, "/v1/links/gift", "failed").await;
    company.send_incoming(account, 1_005).await;
    let third = &company.create_gateway("third").await;
    let list_amounts = async || {
        let page = get_value(third, "/v1/events").await;
        let events = page["items"].as_array().unwrap().iter();
        Vec::from_iter(events.map(|event| event["data"]["amount"].as_u64().unwrap()))
    };
    let is_current = async || Ok(list_amounts().await.contains(&1_005));
    wait_until("the copy has read the statement", TIMEOUT, is_current).await.unwrap();
    assert_eq!(list_amounts().await, [1_001, 1_003, 1_005]);
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_request_without_authority_or_with_bad_input_moves_nothing() {
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("gateway").await;
    let (spending, limited) = (Gateway::SPENDING_TOKEN, Gateway::LIMITED_TOKEN);
    let order = |amount| company.build_order("refused", amount);
    let recipient = company.get_address(2);
    let (_, account) = call(gateway, spending, Method::GET, "/v1/account", Value::Null).await;
    let withdrawal = json!({ "destination": account["base_address"], "amount": 5, "fee": 5_000 });
    for (token, request, body, expected) in [
        ("", "PUT /v1/payments/a", order(5), "401 unauthorized"),
        ("token-without-a-limi", "PUT /v1/payments/a", order(5), "401 unauthorized"),
        ("", "GET /metrics", Value::Null, "401 unauthorized"),
        (Gateway::READING_TOKEN, "PUT /v1/payments/a", order(5), "403 forbidden"),
        (Gateway::READING_TOKEN, "POST /v1/payments/a/cancel", Value::Null, "403 forbidden"),
        (limited, "PUT /v1/payments/a", order(1_001), "403 limit_exceeded"),
        (
            limited,
            "PUT /v1/batches/a",
            json!({ "rows": [order(600), order(600)] }),
            "403 limit_exceeded",
        ),
        (limited, "PUT /v1/withdrawals/a", withdrawal, "403 limit_exceeded"),
        (spending, "PUT /v1/payments/a", order(STARTING_BALANCE), "422 insufficient_balance"),
        (spending, "PUT /v1/payments/a", order(0), "422 invalid_amount"),
        (
            spending,
            "PUT /v1/payments/a",
            json!({ "recipient": recipient, "amount": 1.5 }),
            "400 malformed_request",
        ),
        (
            spending,
            "PUT /v1/payments/a",
            json!({ "recipient": "tov1", "amount": 5 }),
            "400 malformed_request",
        ),
        (
            spending,
            "PUT /v1/payments/a",
            company.build_order(&"x".repeat(257), 5),
            "400 malformed_request",
        ),
        (spending, "PUT /v1/payments/a%20", order(5), "400 malformed_request"),
        (spending, "PUT /v1/batches/a", json!({ "rows": [] }), "400 malformed_request"),
        (
            spending,
            "PUT /v1/batches/a",
            json!({ "rows": vec![order(1); 10_001] }),
            "400 malformed_request",
        ),
        (spending, "GET /v1/payments?limit=0", Value::Null, "400 malformed_request"),
        (spending, "GET /v1/reconciliations/2027-02-30", Value::Null, "400 malformed_request"),
        (spending, "GET /v1/payments/a", Value::Null, "404 not_found"),
        (spending, "GET /v1/customers/a", Value::Null, "404 not_found"),
    ] {
        let (method, path) = request.split_once(' ').unwrap();
        let (status, error) = call(gateway, token, method.parse().unwrap(), path, body).await;
        assert_eq!(
            format!("{status} {}", error["code"].as_str().unwrap_or("")),
            expected,
            "{request}: {error}"
        );
    }

    // With the most that their fees can be, two of these fit the daily limit.
    let pay_limited = async |index: usize| {
        let (id, path) = (format!("limited-{index}"), format!("/v1/payments/limited-{index}"));
        let (status, _) =
            call(gateway, limited, Method::PUT, &path, company.build_order(&id, 1_000)).await;
        assert!(matches!(status, 200 | 403));
        (status == 200).then_some(id)
    };
    let paid_ids =
        BTreeSet::from_iter(join_all((0..10).map(pay_limited)).await.into_iter().flatten());
    gateway.kill();
    gateway.start().await.unwrap();
    assert_eq!((paid_ids.len(), pay_limited(10).await), (2, None));
    assert_eq!(
        call(gateway, limited, Method::POST, "/v1/payments/b/cancel", Value::Null).await.0,
        403
    );
    for id in &paid_ids {
        wait_for_state(gateway, &format!("/v1/payments/{id}"), "paid").await;
    }

    // A cancellation ends an identifier before its request comes, or while no quorum can pay it.
    let cancel = async |path: &str| {
        call(gateway, spending, Method::POST, &format!("{path}/cancel"), Value::Null).await
    };
    cancel("/v1/payments/late").await;
    wait_for_state(gateway, "/v1/payments/late", "failed").await;
    assert_eq!(
        put_value(gateway, "/v1/payments/late", order(5)).await.1["error"]["code"],
        "cancelled"
    );
    let paid_path = format!("/v1/payments/{}", paid_ids.first().unwrap());
    assert_eq!(cancel(&paid_path).await.1["state"], "paid");
    assert_eq!(put_value(gateway, &paid_path, order(5)).await.0, 409);
    // No base block comes, so this withdrawal has no connector, and stays unsigned.
    let withdrawal = json!({ "destination": account["base_address"], "amount": 5_000 });
    assert_eq!(put_value(gateway, "/v1/withdrawals/unsigned", withdrawal).await.1["state"], "open");
    cancel("/v1/withdrawals/unsigned").await;
    wait_for_state(gateway, "/v1/withdrawals/unsigned", "failed").await;

    assert_eq!(company.count_payouts().await, paid_ids.into_iter().map(|id| (id, 1)).collect());
    let has_events = async || Ok(company.receiver.count_events() == 4);
    wait_until("each event is delivered", TIMEOUT, has_events).await.unwrap();
    let replay =
        call(gateway, spending, Method::POST, "/v1/events/replay", json!({ "cursor": 0 })).await;
    assert_eq!(replay.1["event_count"], 4);
    let is_replayed = async || Ok(company.receiver.list_events("withdrawal.failed")[0].1 > 1);
    wait_until("the event is delivered again", TIMEOUT, is_replayed).await.unwrap();
}
