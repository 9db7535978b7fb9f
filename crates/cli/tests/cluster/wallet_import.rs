//! Wallet directories of earlier releases are imported whole, and their unfinished work pays once.

use std::fs::File;
use std::path::PathBuf;
use std::process::Output;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::json;
use tokio::process::Command;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Amount, Era, Salt};
use tovana_wallet::Store as _;

use crate::support::{EXECUTABLE, Fixture};
use crate::wallet_link::Interruption;
use crate::wallet_repeats::{Case, run_cases, start_devnet};
use crate::wallet_schedules::run_command;
use crate::wallet_user::{STARTING_BALANCE, User, derive_recipient};

#[tokio::test(flavor = "multi_thread")]
async fn import_is_atomic_and_repeatable() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_killed_imports,
        check_damaged_record,
        check_running_release,
        check_unnamed_work,
        check_refused_transfer,
        check_removed_rows,
    );
}

impl Case<'_> {
    /// Leaves the `lock` file and a signed transfer of 10 to recipient 0.
    fn store_released_transfer(&self) {
        let lock_path = self.first.find_store_directory().join("lock");
        std::fs::remove_dir(&lock_path).unwrap();
        File::create(lock_path).unwrap();
        let (recipient, salt) = (self.derive_recipient(0), Salt([7; 16]));
        let entry = json!({ "recipient": recipient, "amount": 10, "nonce": 0, "salt": salt });
        self.first.write_record("payrolls/transfer", json!({ "name": null, "entries": [entry] }));
    }
}

async fn check_killed_imports(case: Case<'_>) {
    const PAYROLL_COUNT: usize = 200;
    case.store_released_transfer();
    for index in 0..PAYROLL_COUNT {
        let entry = json!({ "recipient": case.derive_recipient(1), "amount": 1, "nonce": 0, "id": "00".repeat(32) });
        let payroll = json!({ "name": index.to_string(), "entries": vec![entry; 50] });
        case.first.write_record(&format!("payrolls/{index}"), payroll);
    }
    let count_records =
        async |user: &User| user.open_store().list_records(None, usize::MAX).await.unwrap().len();
    let mut delay = Duration::from_millis(5);
    while case.first.find_store_directory().join("payrolls").exists() {
        let mut child = case.first.build_command(&["balance"]).spawn().unwrap();
        tokio::time::timeout(delay, child.wait()).await.ok();
        child.kill().await.unwrap();
        assert!([0, PAYROLL_COUNT + 1].contains(&count_records(&case.first).await));
        delay = delay.mul_f64(1.2);
    }
    // A kill after the transaction leaves the files, and so does a backup that is copied over.
    case.store_released_transfer();
    assert_eq!(case.first.list_unfinished_ids().await.len(), 1);
    assert_eq!(count_records(&case.first).await, PAYROLL_COUNT + 1);
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 10);
    case.store_released_transfer();
    assert_eq!(case.first.run_wallet(&["resume"]).await, json!({}));
    assert_eq!(case.list_balances(1).await, [10]);
}

async fn check_damaged_record(case: Case<'_>) {
    case.store_released_transfer();
    case.first.write_record("withdrawals/0", json!({ "nonce": 0 }));
    case.first.expect_error(&["resume"], "withdrawals/0.json").await;
    std::fs::remove_file(case.first.find_store_directory().join("withdrawals/0.json")).unwrap();
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 10);
}

async fn check_running_release(case: Case<'_>) {
    case.store_released_transfer();
    let lock = File::open(case.first.find_store_directory().join("lock")).unwrap();
    lock.lock().unwrap();
    case.first.expect_error(&["resume"], "a command of an earlier release holds").await;
    lock.unlock().unwrap();
    assert_eq!(case.first.run_wallet(&["resume"]).await["amount"], 10);
}

/// The user repeats an interrupted file, and gives it the name that this release asks for.
async fn check_unnamed_work(case: Case<'_>) {
    let entries = [json!({ "recipient": case.derive_recipient(0), "amount": 10 })];
    let payroll =
        json!({ "name": "unnamed-rows-0123456789abcdef-0", "entries": entries, "is_keyed": true });
    case.first.write_record("payrolls/unnamed", payroll);
    let arguments = ["send", &case.write_rows("recipient", &[(0, 10)]), "--name=may"];
    case.first.expect_error(&arguments, "an earlier release has left").await;
    let backup = case.first.create_copy("backup");
    assert_eq!(case.first.run_wallet(&["resume"]).await["paid_count"], 1);
    assert_eq!(backup.run_wallet(&["resume"]).await["paid_count"], 0);
}

/// The earlier release has reported it as failed, so it must not be sent again.
async fn check_refused_transfer(case: Case<'_>) {
    let entry = json!({ "recipient": case.derive_recipient(0), "amount": 10, "nonce": 0 });
    case.first.write_record("account/refused_transfers", json!([entry]));
    assert_eq!(case.first.read_error(&["resume"]).await["state"], "open");
    case.first.run_wallet(&["send", &case.derive_recipient(1).to_string(), "20"]).await;
    assert_eq!(case.first.read_error(&["resume"]).await["state"], "failed");
    assert_eq!(case.list_balances(2).await, [0, 20]);
}

/// The rows that a correction has removed are signed, so only a cancellation stops them.
async fn check_removed_rows(case: Case<'_>) {
    let entries = [json!({ "recipient": case.derive_recipient(0), "amount": 10 })];
    let payroll =
        json!({ "name": "may", "entries": entries, "is_keyed": true, "has_removed_rows": true });
    case.first.write_record("payrolls/may", payroll);
    assert_eq!(case.first.run_wallet(&["resume"]).await["cancelled_count"], 1);
    assert_eq!(case.second.run_wallet(&["lookup", "may"]).await["state"], "failed");
}

/// A directory that a release has written.
struct ReleasedUser {
    user: User,
    executable: PathBuf,
}

impl ReleasedUser {
    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(self.user.build_command(arguments).as_std().get_args());
        command.env_remove("TOVANA_NETWORK").stdin(std::process::Stdio::null()).kill_on_drop(true);
        command
    }

    async fn run_command(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).output().await.unwrap()
    }

    async fn expect_success(&self, arguments: &[&str]) {
        let output = self.run_command(arguments).await;
        assert!(output.status.success(), "{arguments:?}: {output:?}");
    }

    async fn store_command(&self, arguments: &[&str]) {
        let command = self.build_command(arguments);
        let output = self.user.interrupt_process(command, Interruption::BeforeDelivery, None).await;
        assert!(output.is_none(), "{arguments:?} submitted nothing: {output:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/fd3505e/tovana"]
async fn from_release_fd3505e() -> Result<()> {
    import_released_directory("fd3505e", Era::One).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/2ed60bf/tovana"]
async fn from_release_2ed60bf() -> Result<()> {
    import_released_directory("2ed60bf", Era::One).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/c4f46e39/tovana"]
async fn from_release_c4f46e39() -> Result<()> {
    import_released_directory("c4f46e39", Era::Two).await
}

/// The release runs the nodes and the wallet, in the newest `era` that it has released.
async fn import_released_directory(commit: &str, era: Era) -> Result<()> {
    let directory = PathBuf::from(std::env::var("TOVANA_RELEASED_DIRECTORY")?);
    let (executable, has_keys) =
        (directory.join(commit).join("tovana").canonicalize()?, era >= Era::Two);
    let mut fixture = Fixture::acquire().await;
    fixture.options.era_2 = build_era_parameters(era);
    let mut devnet = Devnet::start(DevnetConfig {
        executable: executable.clone(),
        predates_custody: true,
        block_interval: Some(Duration::from_millis(200)),
        starting_balance: Amount(STARTING_BALANCE),
        ..fixture.options.build_devnet_config()
    })
    .await?;
    let user = User { directory: devnet.config.directory.join("user") };
    let (released, network_file) =
        (ReleasedUser { user, executable }, devnet.config.get_network_file());
    let network = format!("--network={}", network_file.display());
    released.expect_success(&["new", "--no-passphrase", "--devnet-account=0", &network]).await;
    let (user, recipients) = (&released.user, [1, 2, 3].map(|it| derive_recipient(it).to_string()));
    let [april, may] = [0, 1].map(|index| {
        let rows = format!("recipient,amount\n{0},100\n{0},200\n", recipients[index]);
        user.write_file(&format!("{index}.csv"), &rows)
    });
    let april = ["send", "--file", &april, "--name=april"];
    let may = ["send", "--file", &may, "--name=may"];
    released.expect_success(&april).await;
    released.expect_success(&["withdraw", "4000"]).await;
    released.store_command(&may).await;
    if has_keys {
        released.store_command(&["withdraw", "5000", "--idempotency-key=rent"]).await;
        released.store_command(&["withdraw", "6000"]).await;
        released.store_command(&["send", &recipients[2], "300"]).await;
    }
    let backup = user.create_copy("backup");

    devnet.config.executable = EXECUTABLE.into();
    devnet.restart_nodes(&devnet.list_running_nodes())?;
    assert_eq!(user.list_unfinished_ids().await.len(), if has_keys { 4 } else { 1 });
    for arguments in [&may[..], &april, &["send", &recipients[2], "1"], &["withdraw", "4000"]] {
        let output = released.run_command(arguments).await;
        assert!(!output.status.success(), "the earlier release has run {arguments:?}: {output:?}");
    }
    released.run_command(&["resume"]).await;
    assert_eq!(user.run_wallet(&["balance"]).await["nonce"], 3);

    user.list_results(&["resume"]).await;
    run_command(&backup, &["resume"]).await;
    for device in [user, &backup] {
        assert_eq!(device.run_wallet(&april).await["paid_count"], 0);
        assert_eq!(device.run_wallet(&may).await["paid_count"], 0);
        assert_eq!(device.list_unfinished_ids().await, [""; 0]);
    }
    if has_keys {
        let repeat = user.run_wallet(&["withdraw", "5000", "--idempotency-key=rent"]).await;
        assert_eq!(repeat["is_repeat"], true);
    }
    for (recipient, expected) in recipients.iter().zip([300, 300, if has_keys { 300 } else { 0 }]) {
        assert_eq!(user.run_wallet(&["balance", recipient]).await["balance"], expected);
    }
    user.wait_for_balance("base_balance", if has_keys { 15_000 } else { 4_000 }).await;
    let history = user.run_wallet(&["history"]).await;
    assert!(
        history["base_transactions"].as_array().unwrap().iter().any(|it| it["amount"] == 4_000)
    );
    Ok(())
}
