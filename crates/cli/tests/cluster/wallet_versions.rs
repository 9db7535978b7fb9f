//! Stored payrolls that a later command tries to replace, or cancels.

use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::json;
use tovana_client::{Client, IdempotencyKey, Wallet};
use tovana_protocol::{Action, Amount, Digest, Payment, PaymentIdentity, PaymentKind};

use crate::support::Fixture;
use crate::wallet_repeats::{Case, run_cases, start_devnet};
use crate::wallet_schedules::run_command;
use crate::wallet_user::STARTING_BALANCE;

#[tokio::test(flavor = "multi_thread")]
async fn resume_pays_no_replaced_row_and_reports_every_failure() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_corrected_payroll,
        check_correction_on_other_device,
        check_cancellation_on_other_device,
        check_partly_paid_payroll,
        check_equal_payment_without_the_name,
        check_two_failures,
    );
}

/// Submits the rows of payroll "may" from `first_index` on, as a node does that has received them.
async fn submit_rows(case: &Case<'_>, rows: &[(u8, u64)], first_index: usize) -> bool {
    let mut wallet =
        Wallet::new(Client::new(case.devnet.network.clone()).unwrap(), case.get_keys());
    let (key, mut previous) = (IdempotencyKey::from_text("may").unwrap().0, Digest::ZERO);
    for (index, &(payee, amount)) in rows.iter().enumerate() {
        let kind = PaymentKind::Transfer {
            recipient: case.derive_recipient(payee),
            amount: Amount(amount),
        };
        let identity = PaymentIdentity::Key { key, previous };
        let payment = Payment { identity, reference: String::new(), kind };
        previous = payment.compute_chain_digest();
        if index >= first_index && wallet.execute_action(Action::Pay(payment.into())).await.is_err()
        {
            return false;
        }
    }
    true
}

async fn check_corrected_payroll(case: Case<'_>) {
    let rows = [(0, 10), (1, 20)];
    case.first.store_command(&["send", &case.write_rows("recipient", &rows), "--name=may"]).await;
    let backup = case.first.create_copy("backup");
    for version in [&[(0, 10), (1, 25)][..], &[(0, 10)], &[(1, STARTING_BALANCE)]] {
        let file = case.write_rows("recipient", version);
        let error = case.first.read_error(&["send", &file, "--name=may"]).await;
        let expected = (&json!("open"), &json!("idempotency_key_reused"));
        assert_eq!((&error["state"], &error["code"]), expected);
    }
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["cancelled_count"], 2);
    let corrected = case.write_rows("recipient", &[(0, 10), (1, 25)]);
    case.first.run_wallet(&["send", &corrected, "--name=may-2"]).await;
    backup.expect_error(&["resume"], "it was cancelled").await;
    assert!(!submit_rows(&case, &rows, 0).await);
    assert_eq!(case.list_balances(2).await, [10, 25]);
}

async fn check_correction_on_other_device(case: Case<'_>) {
    let [original, corrected] =
        [10, 15].map(|it| case.write_rows("recipient", &[(0, it), (1, 20)]));
    case.first.store_command(&["send", &original, "--name=may"]).await;
    case.second.run_wallet(&["send", &corrected, "--name=may"]).await;
    case.first.expect_error(&["resume"], "idempotency_key_reused").await;
    assert_eq!(case.list_balances(2).await, [15, 20]);
}

async fn check_cancellation_on_other_device(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10)]);
    case.first.store_command(&["send", &file, "--name=may"]).await;
    case.second.run_wallet(&["cancel", "may"]).await;
    case.second.run_wallet(&["send", &file, "--name=june"]).await;
    case.first.expect_error(&["resume"], "it was cancelled").await;
    assert_eq!(case.list_balances(1).await, [10]);
}

/// A node submits the first row before the cancellation, and the second after it.
async fn check_partly_paid_payroll(case: Case<'_>) {
    let rows = [(0, 10), (1, 20)];
    case.first.store_command(&["send", &case.write_rows("recipient", &rows), "--name=may"]).await;
    assert!(submit_rows(&case, &rows[..1], 0).await);
    let result = case.first.run_wallet(&["cancel", "may"]).await;
    assert_eq!([&result["rows"][0]["state"], &result["rows"][1]["state"]], ["paid", "failed"]);
    assert!(!submit_rows(&case, &rows, 1).await);
    assert_eq!(
        (case.list_unfinished().await, case.list_balances(2).await),
        (json!([]), vec![10, 0])
    );
}

/// Equal terms never identify a payment.
async fn check_equal_payment_without_the_name(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    case.first.store_command(&["send", &file, "--name=may"]).await;
    case.second.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    assert_eq!(case.first.run_wallet(&["resume"]).await["paid_count"], 2);
    assert_eq!(case.list_balances(2).await, [20, 20]);
}

async fn check_two_failures(case: Case<'_>) {
    for (command, column) in [("withdraw", "destination"), ("send", "recipient")] {
        let [original, corrected] = [5_000, 6_000].map(|it| case.write_rows(column, &[(0, it)]));
        case.first.store_command(&[command, &original, "--name", command]).await;
        case.second.run_wallet(&[command, &corrected, "--name", command]).await;
        case.wait_for_nodes().await;
    }
    let errors = String::from_utf8(run_command(&case.first, &["resume"]).await.stderr).unwrap();
    assert!(errors.contains("the withdrawal") && errors.contains("the transfer"), "{errors}");
    assert_eq!(case.list_unfinished().await, json!([]));
}
