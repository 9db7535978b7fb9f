//! Stored work that a later command has replaced, shortened or cancelled.

use std::fs::File;

use futures::FutureExt as _;
use futures::future::join_all;
use tovana_client::{Client, ClientError, IdempotencyKey, PayrollEntry, Wallet};
use tovana_protocol::Amount;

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
        check_unfunded_correction,
        check_cancellation_on_other_device,
        check_backup_of_shortened_payroll,
        check_row_adopted_by_cancellation,
        check_payment_with_other_reference,
        check_named_correction,
        check_queued_equal_transfer,
        check_two_failures,
        check_backup_of_adopted_correction,
        check_older_payment_with_same_reference,
        check_withdrawal_with_other_reference,
    );
    check_overlapping_withdrawals(Case::create(&devnet, 15).await).await;
}

async fn check_unfunded_correction(case: Case<'_>) {
    let [original, corrected] =
        [(0, 10), (1, STARTING_BALANCE)].map(|row| case.write_rows("recipient", &[row]));
    case.first.store_command(&["send", &original, "--name=may"]).await;
    let arguments = ["send", &corrected, "--name=may", "--from-nonce=9"];
    case.first.expect_error(&arguments, "has not replaced the earlier rows").await;
    for arguments in [&arguments[..3], &["resume"]] {
        case.first.expect_error(arguments, "insufficient_balance").await;
    }
    assert_eq!(case.list_balances(2).await, [0, 0]);
}

async fn check_cancellation_on_other_device(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10)]);
    for device in [&case.first, &case.second] {
        device.store_command(&["send", &file, "--name=may"]).await;
    }
    case.second.run_wallet(&["cancel", "may"]).await;
    case.second.run_wallet(&["send", &file, "--name=june"]).await;
    case.first.expect_error(&["resume"], "has cancelled these payments").await;
    assert_eq!(case.list_balances(1).await, [10]);
    let arguments =
        ["send", &case.write_rows("recipient", &[(1, 20)]), "--name=may", "--from-nonce=0"];
    assert_eq!(case.second.run_wallet(&arguments).await["paid_count"], 1);
}

async fn check_backup_of_shortened_payroll(case: Case<'_>) {
    let [original, shortened] =
        [&[(0, 10), (1, 20)][..], &[(0, 10)]].map(|rows| case.write_rows("recipient", rows));
    case.first.store_command(&["send", &original, "--name=may"]).await;
    let restore_backup = case.create_backup(Some("may"));
    case.first.run_wallet(&["send", &shortened, "--name=may"]).await;
    restore_backup();
    case.first.expect_error(&["resume"], "or removed rows").await;
    assert_eq!(case.list_balances(2).await, [10, 0]);
}

async fn check_row_adopted_by_cancellation(case: Case<'_>) {
    let rows = [(0, 10), (1, 20)];
    let file = case.write_rows("recipient", &rows);
    case.first.store_command(&["send", &file, "--name=may"]).await;
    case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10"]).await;
    let result = case.first.run_wallet(&["cancel", "may"]).await;
    assert_eq!([&result["matched_count"], &result["from_nonce"]], [1, 0]);

    let mut wallet =
        Wallet::new(Client::new(case.devnet.network.clone()).unwrap(), case.get_keys());
    let mut entries =
        rows.map(|(index, amount)| PayrollEntry::new(case.derive_recipient(index), Amount(amount)));
    let key = IdempotencyKey::from_text("may").unwrap();
    let result = wallet.pay_keyed_payroll(key, &mut entries, |_| {}).await;
    assert!(matches!(result, Err(ClientError::KeyReused { .. })), "{result:?}");
    case.first.run_wallet(&["send", &file, "--name=may", "--from-nonce=0"]).await;
    assert_eq!(case.list_balances(2).await, [10, 20]);
}

async fn check_payment_with_other_reference(case: Case<'_>) {
    let file = case.write_rows("recipient", &[(0, 10)]);
    case.first.store_command(&["send", &file, "--reference=a", "--from-nonce=0"]).await;
    let recipient = case.derive_recipient(0).to_string();
    case.second.run_wallet(&["send", &recipient, "10", "--reference=b"]).await;
    case.first.expect_error(&["resume"], "has another reference").await;
}

async fn check_named_correction(case: Case<'_>) {
    let [original, corrected] = [10, 15].map(|it| case.write_rows("recipient", &[(0, it)]));
    case.first.store_command(&["send", &original]).await;
    case.second.run_wallet(&["send", &case.derive_recipient(0).to_string(), "1"]).await;
    case.second.run_wallet(&["send", &corrected, "--name=may"]).await;
    case.first.expect_error(&["resume"], "may be a corrected version").await;
    assert_eq!(case.list_balances(1).await, [16]);
}

/// The test holds the locks of a running `send`, which then ends unfinished.
async fn check_queued_equal_transfer(case: Case<'_>) {
    let arguments = ["send", &case.derive_recipient(0).to_string(), "10"];
    case.first.store_command(&arguments).await;
    let locks = ["lock", "payrolls/new-transfer.origin"]
        .map(|name| File::open(case.first.find_store_directory().join(name)).unwrap());
    locks.iter().for_each(|file| file.lock().unwrap());
    let mut command = case.first.start_command(&arguments);
    command.wait_for_event("waiting_for_lock").await;
    drop(locks);
    let line = command.wait_for_any_event(&["error"]).await;
    assert!(line.contains("nothing was sent: the transfer of another command"), "{line}");
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 10);
}

async fn check_two_failures(case: Case<'_>) {
    for (command, column) in [("withdraw", "destination"), ("send", "recipient")] {
        let [original, corrected] = [5_000, 6_000].map(|it| case.write_rows(column, &[(0, it)]));
        case.first.store_command(&[command, &original]).await;
        case.second.run_wallet(&[command, &corrected]).await;
        case.wait_for_nodes().await;
    }
    let errors = String::from_utf8(run_command(&case.first, &["resume"]).await.stderr).unwrap();
    assert!(errors.contains("was dropped") && errors.contains("a corrected version"), "{errors}");
}

async fn check_backup_of_adopted_correction(case: Case<'_>) {
    let [original, corrected] = [10, 15].map(|it| case.write_rows("recipient", &[(0, it)]));
    case.first.store_command(&["send", &original, "--name=may"]).await;
    let restore_backup = case.create_backup(Some("may"));
    case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "15"]).await;
    case.first.run_wallet(&["send", &corrected, "--name=may", "--from-nonce=0"]).await;
    restore_backup();
    case.first.expect_error(&["resume"], "or removed rows").await;
}

async fn check_older_payment_with_same_reference(case: Case<'_>) {
    for option in ["--reference=a", "--reference=b"] {
        case.first.run_wallet(&["send", &case.derive_recipient(0).to_string(), "10", option]).await;
    }
    let file = case.write_rows("recipient", &[(0, 10)]);
    let result = case.first.run_wallet(&["send", &file, "--reference=a", "--from-nonce=0"]).await;
    assert_eq!(result["rows"][0]["nonce"], 0);
}

async fn check_withdrawal_with_other_reference(case: Case<'_>) {
    let destination = case.derive_destination(0);
    case.first.run_wallet(&["withdraw", "5000", "--to", &destination, "--reference=b"]).await;
    case.wait_for_nodes().await;
    let file = case.write_rows("destination", &[(0, 5_000)]);
    let arguments = ["withdraw", &file, "--reference=a", "--from-nonce=0"];
    case.first.expect_error(&arguments, "but their references are").await;
}

/// An equal withdrawal is interrupted while a new one waits for its connector.
async fn check_overlapping_withdrawals(case: Case<'_>) {
    let (admin, arguments) = (&case.devnet.base_admin, ["withdraw", "5000"]);
    case.second.store_command(&arguments).await;
    admin.set_block_interval(None).await.unwrap();
    let [source, target] = [&case.second, &case.first].map(|it| it.find_store_directory());
    std::fs::remove_dir_all(target.join("account")).unwrap();
    let mut command = case.first.start_command(&arguments);
    command.wait_for_event("requesting_connector").await;
    std::fs::rename(source.join("withdrawals"), target.join("withdrawals")).unwrap();
    admin.set_block_interval(case.devnet.config.block_interval).await.unwrap();
    assert!(command.wait_for_refusal().await);
}
