//! Which nodes must agree on a refusal, or on any other answer that has no proof.

use std::time::Duration;

use serde_json::json;
use tovana_client::ClientError;
use tovana_client::api::{Account, ErrorCode, route};
use tovana_protocol::{Action, Amount, Operation, SideHeight, encode};
use tovana_wallet::{Kind, Payee, Request, Terms};

use crate::fixture::Fixture;
use crate::mock::Behaviour::*;
use crate::mock::{derive_keys, start_network};
use crate::{RECIPIENT, create_wallet};

#[tokio::test]
async fn one_operator_cannot_refuse_a_transfer() {
    let (client, _) = start_network(&[Refuses, Honest, Honest, Honest, Honest]).await;
    client.prefer_operator(&derive_keys(0).get_address());
    let mut wallet = create_wallet(&client);
    wallet.advance_nonce(0);
    wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
}

#[tokio::test]
async fn repeated_refusal_counts_only_from_a_watcher() {
    let (client, chain) =
        start_network(&[Refuses, Unavailable, Unavailable, Unavailable, Unavailable]).await;
    let mut wallet = create_wallet(&client.clone().with_timeout(Duration::from_secs(3)));
    wallet.advance_nonce(0);
    let error = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap_err();
    assert!(matches!(error, ClientError::Unacknowledged { .. }), "{error}");

    chain.lock().behaviours.reverse();
    let mut wallet = create_wallet(&client);
    wallet.advance_nonce(0);
    let error = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::InsufficientBalance));
}

#[tokio::test]
async fn withdrawals_need_an_amount_the_minimum_fee_and_the_balance() {
    let fixture = Fixture::start_in_era_1().await;
    let (engine, fee) =
        (fixture.start_engine(), fixture.client.get_parameters().min_withdrawal_fee);
    let total = Amount(3 + 2 * fee.0);
    fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (total, 0));
    let check_amounts = async |amounts: [u64; 2], fee| {
        let payee = Payee::Base(fixture.wallet.get_base_key().get_output_key());
        let mut request =
            Request::new(Kind::Withdrawal, amounts.map(|it| Terms::new(payee, Amount(it))).into());
        (request.key, request.allows_local_key, request.fee) =
            (Some("may".to_owned()), true, Some(fee));
        engine
            .prepare(request)
            .await
            .map(|plan| plan.quote.total)
            .map_err(|error| error.get_code().unwrap())
    };
    assert_eq!(check_amounts([1, 2], fee).await, Ok(total));
    assert_eq!(check_amounts([1, 0], fee).await, Err(ErrorCode::InvalidAmount));
    assert_eq!(check_amounts([1, u64::MAX], fee).await, Err(ErrorCode::InvalidAmount));
    assert_eq!(check_amounts([1, 2], Amount(fee.0 - 1)).await, Err(ErrorCode::FeeTooLow));
    assert_eq!(check_amounts([2, 2], fee).await, Err(ErrorCode::InsufficientBalance));
}

#[tokio::test]
async fn two_of_four_operators_refuse_without_a_watcher() {
    let (client, _) =
        start_network(&[Refuses, Refuses, Unavailable, Unavailable, Unavailable]).await;
    assert_eq!(client.get_receipt_by_nonce(RECIPIENT, 0).await.unwrap(), None);
    let error = create_wallet(&client).transfer(RECIPIENT, Amount(1)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::InsufficientBalance));
}

#[tokio::test]
async fn operation_with_a_receipt_is_resolved() {
    let (client, _) = start_network(&[Honest; 5]).await;
    let operation = Operation::from(create_wallet(&client).sign_action(0, Action::Leave));
    let mut submission = client.start_submission(vec![encode(&operation)], 0);
    assert!(submission.receive_resolutions().await.unwrap()[0].1.is_ok());
    assert_eq!(submission.list_unresolved().count(), 0);
}

#[tokio::test]
async fn client_for_exits_believes_neither_the_operators_nor_their_certificates() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let account =
        Account { address: RECIPIENT, balance: Amount(7), nonce: 7, height: SideHeight(0) };
    chain.lock().set_response(4..5, route::GET_ACCOUNT.path, json!(account));
    let watchers = client.restrict_to_watchers().unwrap();
    assert_eq!(watchers.get_honest_threshold(), 1);
    assert_eq!(watchers.get_unproved_account(RECIPIENT).await.unwrap(), account);
}

#[tokio::test]
async fn only_a_strict_timeout_abandons_open_requests() {
    let (client, _) = start_network(&[Stalled; 5]).await;
    let client = client.with_strict_timeout(Duration::ZERO);
    let error = client.get_receipt_by_nonce(RECIPIENT, 0).await.unwrap_err();
    assert!(error.to_string().contains("too few nodes answer"), "{error}");
    let client = client.with_timeout(Duration::ZERO);
    let request = client.get_receipt_by_nonce(RECIPIENT, 0);
    assert!(tokio::time::timeout(Duration::from_millis(200), request).await.is_err());
}
