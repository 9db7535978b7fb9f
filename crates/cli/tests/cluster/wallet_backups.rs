//! Stored work of era 1 that is restored from a backup after it has ended.

use bitcoin::hashes::{Hash as _, sha256};
use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::json;

use crate::support::Fixture;
use crate::wallet_repeats::{Case, run_cases, start_devnet};

impl Case<'_> {
    /// Copies the first device's record of a payroll, or of its single transfer if `name` is `None`.
    /// The result restores it.
    pub fn create_backup(&self, name: Option<&str>) -> impl FnOnce() + use<> {
        let name =
            name.map_or("transfer".to_owned(), |it| sha256::Hash::hash(it.as_bytes()).to_string());
        let path = self.first.find_store_directory().join(format!("payrolls/{name}.json"));
        let bytes = std::fs::read(&path).unwrap();
        let mark_path =
            self.first.find_store_directory().join(format!("paid-payrolls/{name}.json"));
        move || {
            std::fs::write(path, bytes).unwrap();
            std::fs::remove_file(mark_path).ok();
        }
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
        check_corrected_payroll,
        check_row_paid_with_earlier_nonce,
        check_exit_paid_by_other_directory,
    );
}

async fn check_exit_paid_by_other_directory(case: Case<'_>) {
    let destination = case.derive_destination(0);
    case.first.store_command(&["withdraw", "5000", "--to", &destination]).await;
    case.second.run_wallet(&["exit", "5000", "--to", &destination]).await;
    case.first.expect_error(&["exit"], "a paid withdrawal, which may be the same payment").await;
    assert_eq!(case.list_base_payments(0).await, [5_000]);
}

async fn check_transfer_paid_with_later_nonce(case: Case<'_>) {
    let send = ["send", &case.derive_recipient(0).to_string(), "10"];
    case.first.run_wallet(&send).await;
    case.first.store_command(&send).await;
    let restore_backup = case.create_backup(None);
    case.use_next_nonce().await;
    assert_eq!(case.first.run_wallet(&["resume"]).await["nonce"], 2);
    case.wait_for_nodes().await;
    restore_backup();
    case.first.expect_error(&["resume"], "nonce 2 is an equal transfer").await;
    assert_eq!((case.list_unfinished().await, case.list_balances(1).await), (json!([]), vec![20]));
}

async fn check_cancelled_payroll(case: Case<'_>) {
    case.first
        .store_command(&["send", &case.write_rows("recipient", &[(0, 10)]), "--name=may"])
        .await;
    check_cancellation(case).await;
}

async fn check_payroll_cancelled_after_lost_nonce(case: Case<'_>) {
    case.first
        .store_command(&["send", &case.write_rows("recipient", &[(0, 10)]), "--name=may"])
        .await;
    case.use_next_nonce().await;
    check_cancellation(case).await;
}

async fn check_cancellation(case: Case<'_>) {
    let restore_backup = case.create_backup(Some("may"));
    case.first.run_wallet(&["cancel", "may"]).await;
    case.wait_for_nodes().await;
    restore_backup();
    std::fs::remove_dir_all(case.first.find_store_directory().join("account")).unwrap();
    for _ in 0..2 {
        case.first.expect_error(&["resume"], "may have cancelled these payments").await;
    }
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["cancelled_count"], 1);
    assert_eq!(case.list_balances(1).await, [0]);
    let payroll = ["send", &case.write_rows("recipient", &[(0, 10)]), "--name=may"];
    assert_eq!(case.first.run_wallet(&payroll).await["paid_count"], 1);
}

/// The cancellation takes the nonce of a second payroll in the same directory.
async fn check_cancellation_of_other_payroll(case: Case<'_>) {
    for (index, name) in [(0, "--name=may"), (1, "--name=june")] {
        let file = case.write_rows("recipient", &[(index, 10)]);
        case.first.store_command(&["send", &file, name]).await;
    }
    case.first.run_wallet(&["cancel", "may"]).await;
    case.first.run_wallet(&["resume"]).await;
    assert_eq!(case.list_balances(2).await, [0, 10]);
}

async fn check_corrected_payroll(case: Case<'_>) {
    let [original, corrected] = [10, 15].map(|it| case.write_rows("recipient", &[(0, it)]));
    case.first.store_command(&["send", &original, "--name=may"]).await;
    case.second.run_wallet(&["send", &corrected, "--name=may"]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "may be a corrected version").await;
    assert_eq!(case.list_balances(1).await, [15]);
}

async fn check_row_paid_with_earlier_nonce(case: Case<'_>) {
    let [extended, original] =
        [&[(1, 20), (0, 10)][..], &[(0, 10)]].map(|rows| case.write_rows("recipient", rows));
    case.first.store_command(&["send", &extended, "--name=may"]).await;
    case.second.run_wallet(&["send", &original, "--name=may"]).await;
    case.wait_for_nodes().await;
    case.first.expect_error(&["resume"], "or its payment").await;
    assert_eq!(case.first.run_wallet(&["cancel", "may"]).await["matched_count"], 1);
    case.first.run_wallet(&["send", &extended, "--name=may"]).await;
    assert_eq!(case.list_balances(2).await, [10, 20]);
}
