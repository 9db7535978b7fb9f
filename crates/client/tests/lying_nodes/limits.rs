//! Limits on the size of a request, on unread events, and on the base fees of a post.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::response::sse::{Event, Sse};
use axum::routing::get;
use futures::stream;
use tokio::time::timeout;
use tovana_client::api::batch::MAX_BATCH_BYTES;
use tovana_client::api::{PaymentQuery, route};
use tovana_client::{NodeClient, NodeEntry};
use tovana_protocol::*;
use tovana_transport::serve_router;
use tovana_wallet::{Kind, Payee, Request, Terms};

use crate::fixture::Fixture;
use crate::mock::Behaviour::Honest;
use crate::mock::{build_coin, start_network};
use crate::{RECIPIENT, create_wallet};

const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread")]
async fn submission_above_the_byte_limit_takes_several_requests() {
    let (client, _) = start_network(&[Honest; 5]).await;
    let wallet = create_wallet(&client);
    let sign_large_action = |nonce| {
        let endpoint = Endpoint { url: "a".repeat(15_000), consensus_address: None };
        let action = Action::Announce { endpoint };
        encode(&Operation::from(wallet.sign_action(nonce, action)))
    };
    let operations: Vec<_> = (0..150).map(sign_large_action).collect();
    assert!(encode(&operations).len() > MAX_BATCH_BYTES);
    let mut submission = client.start_submission(operations, 0);
    while let Some(resolutions) = submission.receive_within_timeout().await.unwrap() {
        assert!(resolutions.iter().all(|(_, resolution)| resolution.is_ok()));
    }
    assert_eq!(submission.list_unresolved().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_streams_do_not_block_other_requests() {
    let send_events = async || {
        let event = Event::default().data("0".repeat(10_000));
        Sse::new(stream::repeat(Ok::<_, Infallible>(event)))
    };
    let router = Router::new()
        .route(route::STREAM_PAYMENTS.path, get(send_events))
        .route(route::GET_ERA.path, get(async || "null"));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve_router(listener, router, Default::default()));
    let (address, role) = (RECIPIENT, Role::Operator);
    let node = NodeClient::new(NodeEntry { address, role, api_url, p2p_address: None });

    let (mut streams, query) = (Vec::new(), PaymentQuery { after: None });
    for _ in 0..24 {
        streams.push(node.subscribe(&route::STREAM_PAYMENTS, &[&address], &query).await.unwrap());
        for _ in 0..10 {
            let answer = timeout(TIMEOUT, node.call(&route::GET_ERA, &[], &())).await;
            assert_eq!(answer.expect("the unread streams block a call").unwrap(), None);
        }
    }
}

async fn sum_base_coins(wallet: &tovana_client::Wallet) -> Amount {
    let balance = wallet.read_base_balance().await.unwrap();
    balance.confirmed.saturating_add(balance.unconfirmed)
}

#[tokio::test]
async fn exit_spends_no_more_than_its_amount_on_base_fees() {
    let fixture = Fixture::start().await;
    fixture.set_fee_rate(40_000).await;
    let balance = sum_base_coins(&fixture.wallet).await;
    let exits = fixture.start_exits(1).await;
    // The third attempt is the first that may spend coins, and no node relays.
    let wait_for_attempts = async {
        while fixture.chain.lock().relay_indexes.len() < 30 {
            assert_eq!(sum_base_coins(&fixture.wallet).await, balance);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    fixture.mine_until(wait_for_attempts).await;
    assert!(!exits.task.is_finished());
}

#[tokio::test]
async fn rows_above_one_vault_each_pay_for_a_whole_payout() {
    let fixture = Fixture::start().await;
    fixture.set_fee_rate(40_000).await;
    let (client, destination) = (&fixture.client, fixture.wallet.get_base_key().get_output_key());
    let (base_fee, limit) =
        (client.quote_base_fee().await.unwrap(), client.get_parameters().max_vault_amount);
    fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(9 * limit.0), 0));
    let record_fee = 100;
    // Each row has a connector, and a Payout costs five base fees.
    for (amount, base_fee_count) in [(limit, 8 + 8 * 5), (Amount(limit.0 / 8), 8 + 5)] {
        let request =
            Request::new(Kind::Withdrawal, vec![Terms::new(Payee::Base(destination), amount); 8]);
        let plan = fixture
            .start_engine()
            .prepare(Request { key: Some("may".to_owned()), ..request })
            .await;
        let fee = Amount(plan.unwrap().quote.fee.0 / 8);
        let expected = (base_fee.0 * base_fee_count).div_ceil(8) + amount.0 / 10_000 + record_fee;
        assert_eq!(fee, Amount(expected), "the fee of each of 8 rows of {amount}");
    }
}

#[tokio::test]
async fn wallet_downloads_few_outputs_of_strangers_and_reports_its_whole_balance() {
    let fixture = Fixture::start().await;
    fixture.admin.request_coins(vec![build_coin(200, 1); 5_000]).await.unwrap();
    fixture.admin.mine_blocks(1).await.unwrap();
    let client = fixture.client.clone().with_timeout(tovana_client::DEFAULT_TIMEOUT);
    let wallet = tovana_client::Wallet::new(client, fixture.wallet.get_keys().clone());
    let coins = wallet.list_free_coins(&[]).await.unwrap();
    assert_eq!(coins.len(), 2_000);
    assert!(coins.iter().any(|coin| coin.amount.to_sat() == 1_000_000));
    assert_eq!(sum_base_coins(&wallet).await, Amount(1_005_000));
}

#[tokio::test]
async fn base_coins_are_confirmed_only_in_a_final_block() {
    let fixture = Fixture::start().await;
    let keys = [crate::mock::derive_keys(77).payout.get_output_key()];
    let read_balance = async || {
        let balance = fixture.client.read_base_balance(&keys).await.unwrap();
        (balance.confirmed.0, balance.unconfirmed.0)
    };
    fixture.admin.request_coins(vec![build_coin(77, 5_000)]).await.unwrap();
    fixture.admin.mine_blocks(fixture.client.get_parameters().confirmations - 1).await.unwrap();
    assert_eq!(read_balance().await, (0, 5_000));
    fixture.admin.mine_blocks(1).await.unwrap();
    assert_eq!(read_balance().await, (5_000, 0));
}
