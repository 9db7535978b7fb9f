//! Which nodes must agree on a refusal, or on any other answer that has no proof.

use std::time::Duration;

use serde_json::json;
use tovana_client::api::{Account, ErrorCode, route};
use tovana_client::{ClientError, WithdrawalRow};
use tovana_protocol::{Action, Amount, Operation, SideHeight, encode};

use crate::mock::Behaviour::*;
use crate::mock::{STARTING_BALANCE, derive_keys, start_network};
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
    let (client, _) = start_network(&[Honest; 5]).await;
    let (mut wallet, fee) = (create_wallet(&client), client.get_parameters().min_withdrawal_fee);
    let total = Amount(3 + 2 * fee.0);
    let account = Account { balance: total, ..wallet.refresh_account().await.unwrap() };
    let check_amounts = async |amounts: [u64; 2], fee| {
        let destination = wallet.get_base_key().get_output_key();
        let build_row = |amount| WithdrawalRow { destination, amount, label: Default::default() };
        wallet.check_withdrawals(&account, &amounts.map(Amount).map(build_row), fee).await
    };
    assert_eq!(check_amounts([1, 2], fee).await.unwrap(), total);
    assert!(matches!(check_amounts([1, 0], fee).await, Err(ClientError::InvalidAmount(_))));
    assert!(matches!(check_amounts([1, u64::MAX], fee).await, Err(ClientError::InvalidAmount(_))));
    assert!(matches!(
        check_amounts([1, 2], Amount(fee.0 - 1)).await,
        Err(ClientError::FeeTooLow { .. })
    ));
    assert!(matches!(
        check_amounts([2, 2], fee).await,
        Err(ClientError::InsufficientBalance { balance: STARTING_BALANCE, .. })
    ));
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
