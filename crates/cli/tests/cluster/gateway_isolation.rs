//! No identifier, token or unfunded payment at a gateway harms another payment.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tovana_client::Wallet;
use tovana_harness::devnet::{BlockConsumer, Gateway};
use tovana_harness::wait::wait_until;
use tovana_protocol::Amount;
use tovana_wallet::{
    ClientTransport, Engine, Error, Kind, LinkRequest, MemoryStore, Payee, Request, Terms,
};

use crate::gateway::{
    Company, STARTING_BALANCE, call, get_value, put_value, wait_for_readiness, wait_for_state,
};
use crate::support::Fixture;

fn format_reserved_id(nonce: u64) -> String {
    format!("transfer-{nonce}-{}", "ab".repeat(16))
}

async fn cancel_payment(gateway: &Gateway, token: &str, path: &str) -> u16 {
    call(gateway, token, Method::POST, &format!("{path}/cancel"), Value::Null).await.0
}

#[tokio::test(flavor = "multi_thread")]
async fn identifier_with_the_form_of_a_generated_one_moves_nothing() {
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("gateway").await;
    let (order, link) = (company.build_order("rent", 5), json!({ "amount": 5 }));
    for id in [0, 3, 20_270_110].map(format_reserved_id) {
        let batch = json!({ "rows": [order] });
        for (collection, body) in [("payments", &order), ("batches", &batch), ("links", &link)] {
            let path = format!("/v1/{collection}/{id}");
            let (status, error) = put_value(gateway, &path, body.clone()).await;
            assert_eq!(status, 400, "{path}: {error}");
            assert_eq!(cancel_payment(gateway, Gateway::SPENDING_TOKEN, &path).await, 400);
        }
    }

    // The wallet and the SDKs share the engine.
    let keys = company.devnet.config.get_accounts().derive_account_keys(0);
    let transport = ClientTransport::new(Wallet::new(company.client.clone(), keys.clone()));
    let engine = Engine::new(MemoryStore::default(), transport, keys);
    let key = Some(format_reserved_id(0));
    let link = engine.prepare_link(LinkRequest { amount: Amount(5), key, allows_equal: false });
    assert!(matches!(link.await, Err(Error::InvalidRequest(_))));
    let rows = vec![Terms::new(Payee::Account(company.get_address(2)), Amount(5))];
    let key = Some(format_reserved_id(20_270_110));
    let transfer = engine.prepare_unquoted(Request { key, ..Request::new(Kind::Transfer, rows) });
    assert!(matches!(transfer.await, Err(Error::InvalidRequest(_))));
    assert_eq!(get_value(gateway, "/v1/account").await["balance"], STARTING_BALANCE);
}

#[tokio::test(flavor = "multi_thread")]
async fn token_with_a_limit_cancels_only_its_own_payments() {
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("gateway").await;
    let (spending, limited) = (Gateway::SPENDING_TOKEN, Gateway::LIMITED_TOKEN);
    for (path, creator, canceller, expected) in [
        ("/v1/links/of-another", spending, limited, 403),
        ("/v1/links/own", limited, limited, 200),
        ("/v1/links/of-any", limited, spending, 200),
    ] {
        let (status, link) =
            call(gateway, creator, Method::PUT, path, json!({ "amount": 5 })).await;
        assert_eq!(status, 200, "{link}");
        assert_eq!(cancel_payment(gateway, canceller, path).await, expected, "{path}");
    }
    wait_for_state(gateway, "/v1/links/own", "failed").await;
    let link = get_value(gateway, "/v1/links/of-another").await;
    assert_eq!((&link["state"], &link["is_cancelling"]), (&json!("open"), &json!(false)));
}

#[tokio::test(flavor = "multi_thread")]
async fn request_is_answered_before_its_reads_of_the_nodes_time_out() {
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("gateway").await;
    wait_for_readiness(gateway, true).await;
    for operator in &company.devnet.list_operators()[..2] {
        company.devnet.pause_node(*operator).unwrap();
    }
    wait_for_readiness(gateway, false).await;
    let order = company.build_order("rent", 5);
    let request =
        gateway.send_request(Gateway::SPENDING_TOKEN, Method::PUT, "/v1/payments/rent", &order);
    // The reads alone take over 12 s, and the wait for a receipt 10 more.
    let (status, answer) =
        tokio::time::timeout(Duration::from_secs(18), request).await.unwrap().unwrap();
    assert!(status == 503 || answer["state"] == "open", "{status}: {answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn unfunded_withdrawals_leave_the_balance_to_transfers() {
    const AMOUNT: u64 = STARTING_BALANCE * 2 / 5;
    let fixture = Fixture::acquire().await;
    let company = &Company::start(&fixture).await;
    let gateway = &company.create_gateway("gateway").await;
    let destination = get_value(gateway, "/v1/account").await["base_address"].take();
    for index in 0..60 {
        let order = json!({ "destination": destination, "amount": AMOUNT });
        assert_eq!(put_value(gateway, &format!("/v1/withdrawals/{index}"), order).await.0, 200);
    }
    let get_balance = async || get_value(gateway, "/v1/account").await["balance"].as_u64();
    let is_debited = async || {
        company.devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
        tokio::time::sleep(Duration::from_millis(500)).await;
        Ok(get_balance().await < Some(AMOUNT))
    };
    wait_until("two withdrawals are debited", Duration::from_secs(600), is_debited).await.unwrap();
    for index in 0..5 {
        let (path, order) = (format!("/v1/payments/refund-{index}"), company.build_order("", 5));
        let (_, payment) = put_value(gateway, &path, order).await;
        assert!(!payment.to_string().contains("insufficient_balance"), "{payment}");
    }
}
