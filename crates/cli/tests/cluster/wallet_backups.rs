//! Stored work of era 1 that is restored from a backup after it has ended.

use bitcoin::hashes::{Hash as _, sha256};
use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::json;
use tovana_client::{Client, Wallet};
use tovana_protocol::{Action, Amount};

use crate::support::Fixture;
use crate::wallet_link::Interruption;
use crate::wallet_repeats::{Case, run_cases, start_devnet};
use crate::wallet_schedules::run_command;

impl Case<'_> {
    /// Leaves a payroll as an earlier release does that is killed after it has saved the nonces.
    pub fn store_era_1_payroll(&self, name: &str, rows: &[(u8, u64)], first_nonce: Option<u64>) {
        let build_entry = |(offset, &(index, amount)): (u64, &(u8, u64))| {
            let nonce = first_nonce.map(|nonce| nonce + offset);
            json!({ "recipient": self.derive_recipient(index), "amount": amount, "nonce": nonce })
        };
        let entries = Vec::from_iter((0..).zip(rows).map(build_entry));
        let path = format!("payrolls/{}", sha256::Hash::hash(name.as_bytes()));
        self.first.write_record(&path, json!({ "name": name, "entries": entries }));
    }

    async fn use_next_nonce(&self) {
        self.wait_for_nodes().await;
        self.second.run_wallet(&["send", &self.derive_recipient(9).to_string(), "7"]).await;
        self.wait_for_nodes().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_repeats_no_ended_work_of_era_1() {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_transfer_paid_with_later_nonce,
        check_cancelled_payroll,
        check_payroll_cancelled_after_lost_nonce,
        check_cancellation_of_other_payroll,
        check_equal_rows_of_two_payrolls,
        check_payroll_of_many_rows,
        check_row_paid_with_earlier_nonce,
        check_exit_paid_by_other_directory,
    );
}

async fn check_exit_paid_by_other_directory(case: Case<'_>) {
    let destination = case.derive_destination(0);
    case.first.store_command(&["withdraw", "5000", "--to", &destination]).await;
    case.second.run_wallet(&["exit", "5000", "--to", &destination]).await;
    case.first.expect_error(&["exit"], "has failed").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_transfer_paid_with_later_nonce(case: Case<'_>) {
    let send = ["send", &case.derive_recipient(0).to_string(), "10"];
    case.first.run_wallet(&send).await;
    case.first.store_command(&send).await;
    let backup = case.first.create_copy("backup");
    case.use_next_nonce().await;
    assert_eq!(case.first.run_wallet(&["resume"]).await["nonce"], 2);
    case.wait_for_nodes().await;
    let repeat = backup.run_wallet(&["resume"]).await;
    assert_eq!((&repeat["nonce"], &repeat["is_repeat"]), (&json!(2), &json!(true)));
    assert_eq!((case.list_unfinished().await, case.list_balances(1).await), (json!([]), vec![20]));
}

/// Each signed row of era 1 needs only its nonce, so a cancellation uses all of them.
async fn check_cancelled_payroll(case: Case<'_>) {
    case.store_era_1_payroll("may", &[(0, 10), (1, 20)], Some(0));
    check_cancellation(&case, 2).await;
    case.first.wait_for_balance("nonce", 2).await;
}

async fn check_payroll_cancelled_after_lost_nonce(case: Case<'_>) {
    case.store_era_1_payroll("may", &[(0, 10)], Some(0));
    case.use_next_nonce().await;
    check_cancellation(&case, 1).await;
}

async fn check_cancellation(case: &Case<'_>, row_count: u64) {
    let backup = case.first.create_copy("backup");
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["cancelled_count"], row_count);
    case.wait_for_nodes().await;
    backup.expect_error(&["resume"], "it was cancelled").await;
    assert_eq!(case.list_balances(2).await, [0, 0]);
}

/// The cancellation takes the nonce of a second payroll in the same directory.
async fn check_cancellation_of_other_payroll(case: Case<'_>) {
    case.store_era_1_payroll("may", &[(0, 10)], Some(0));
    case.store_era_1_payroll("june", &[(1, 10)], Some(0));
    case.first.run_wallet(&["cancel", "may"]).await;
    // Nothing in era 1 says which payroll a cancellation ends. Either outcome must be the true one.
    let is_paid = run_command(&case.first, &["resume"]).await.status.success();
    assert_eq!(case.list_balances(2).await, [0, if is_paid { 10 } else { 0 }]);
    assert_eq!(case.list_unfinished().await, json!([]));
}

/// In era 1, equal rows with one nonce are one operation.
async fn check_equal_rows_of_two_payrolls(case: Case<'_>) {
    case.store_era_1_payroll("january", &[(0, 10)], None);
    case.store_era_1_payroll("february", &[(0, 10)], Some(0));
    assert_eq!(case.first.list_results(&["resume"]).await.len(), 2);
    assert_eq!(case.list_balances(1).await, [20]);
}

async fn check_payroll_of_many_rows(case: Case<'_>) {
    let mut rows = Vec::from_iter((0..200).map(|index| (index % 2, 5)));
    case.store_era_1_payroll("may", &rows, Some(0));
    case.first.interrupt_command(&["resume"], Interruption::AfterDelivery).await;
    rows.reverse();
    let arguments = ["send", &case.write_rows("recipient", &rows), "--name=may"];
    case.first.run_wallet(&arguments).await;
    assert_eq!(case.first.run_wallet(&arguments).await["skipped_count"], 200);
    assert_eq!(case.list_balances(2).await, [500, 500]);
}

async fn check_row_paid_with_earlier_nonce(case: Case<'_>) {
    case.store_era_1_payroll("may", &[(1, 20), (0, 10)], Some(0));
    // It signs as earlier releases do.
    let mut wallet =
        Wallet::new(Client::new(case.devnet.network.clone()).unwrap(), case.get_keys());
    let transfer = Action::Transfer { recipient: case.derive_recipient(0), amount: Amount(10) };
    wallet.execute_action(transfer).await.unwrap();
    case.wait_for_nodes().await;
    for command in [&["resume"][..], &["cancel", "may"]] {
        run_command(&case.first, command).await;
        assert_eq!(case.list_balances(2).await, [10, 0]);
    }
    assert_eq!(case.list_unfinished().await, json!([]));
}
