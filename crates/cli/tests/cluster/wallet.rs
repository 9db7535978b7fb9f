//! `tovana wallet`, run as a user runs it.

use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt as _, AsyncWriteExt as _, BufReader};
use tovana_client::Client;
use tovana_harness::devnet::NodeId;
use tovana_protocol::{Address, Amount};

use crate::support::{Fixture, sum_transfer_fees};
use crate::wallet_user::{User, derive_recipient, start_devnet};

fn get_text<'a>(value: &'a Value, field: &str) -> &'a str {
    value[field].as_str().unwrap()
}

fn write_file(path: &Path, text: &str) -> String {
    std::fs::write(path, text).unwrap();
    path.to_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn remittance_survives_a_crash_of_each_command() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (sender, _) = User::create(&devnet, "sender", &[]).await;
    let (recipient, created) = User::create(&devnet, "recipient", &["--no-passphrase"]).await;
    let address = get_text(&created, "address");

    sender.expect_error(&["deposit", "90000"], "insufficient_balance").await;
    sender.run_wallet(&["faucet", "100000"]).await;
    sender.kill_at_event(&["deposit", "90000"], "registered").await;
    assert_eq!(sender.run_wallet(&["resume"]).await["amount"], 90_000);
    assert_eq!(sender.run_wallet(&["history"]).await["base_transactions"][0]["kind"], "deposit");

    sender.expect_error(&["send", address, "90001"], "balance 90000 is below").await;
    let mut watcher = recipient.build_command(&["watch", "--after", "0"]).spawn().unwrap();
    let sent = sender.run_wallet(&["send", address, "60000"]).await;
    let payment = BufReader::new(watcher.stdout.take().unwrap()).lines().next_line().await.unwrap();
    assert!(payment.unwrap().contains(get_text(&sent, "id")));
    recipient.wait_for_balance("balance", 60_000).await;
    assert_eq!(recipient.run_wallet(&["history"]).await["entries"][0]["id"], sent["id"]);

    // The recipient has never owned a base coin.
    recipient.kill_at_event(&["withdraw", "50000"], "signed").await;
    assert_eq!(recipient.run_wallet(&["resume"]).await["fee"], 1_100);
    recipient.wait_for_balance("base_balance", 50_000).await;
    recipient.wait_for_balance("balance", 8_900).await;
    assert_eq!(recipient.run_wallet(&["refresh"]).await["nodes"].as_array().unwrap().len(), 5);

    let newer = recipient.run_wallet(&["history", "--limit", "1"]).await;
    let older =
        recipient.run_wallet(&["history", "--before", &newer["next_before"].to_string()]).await;
    assert_eq!(newer["base_transactions"][0]["amount"], 50_000);
    assert_eq!(
        (&older["entries"][0]["id"], &older["base_transactions"][0]),
        (&sent["id"], &Value::Null)
    );

    devnet.kill_nodes(&devnet.list_running_nodes());
    let receipt_file = get_text(&sent, "receipt_file");
    assert_eq!(recipient.run_wallet(&["verify", receipt_file]).await["id"], sent["id"]);
    let altered = std::fs::read_to_string(receipt_file)
        .unwrap()
        .replace(r#""amount": 60000"#, r#""amount": 60001"#);
    let altered_file = write_file(&recipient.directory.join("altered.json"), &altered);
    recipient.expect_error(&["verify", &altered_file], "not a valid receipt").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn payroll_pays_each_row_once() {
    const ROW_COUNT: u8 = 200;
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, _) =
        User::create(&devnet, "employer", &["--devnet-account", "0", "--no-passphrase"]).await;
    let build_file =
        |name: &str, header: &str, format_row: fn(Address, u8) -> String, row_count: u8| {
            let rows: String = (1..=row_count)
                .map(|index| format_row(derive_recipient(index), index % 9 + 1))
                .collect();
            write_file(&user.directory.join(name), &(header.to_owned() + &rows))
        };
    let format_clean = |address, amount| format!("{address},{amount}\n");
    let file = build_file("may.csv", "recipient,amount\n", format_clean, ROW_COUNT);

    // With no quorum, the operators take the transfers and send no receipt.
    let paused = [NodeId::Operator(0), NodeId::Operator(1)];
    paused.iter().for_each(|&node| devnet.pause_node(node).unwrap());
    user.expect_error(&["send", "--name=may", "--file", &file, "--timeout", "2s"], "is unfinished")
        .await;
    paused.iter().for_each(|&node| devnet.resume_node(node).unwrap());

    // The file is saved again by a spreadsheet.
    let format_saved = |address, amount| format!("Zoë;{amount};{address}\r\n;;\r\n");
    let file = build_file(
        "may.csv",
        "\u{feff}May;;\r\nName;Amount;Recipient\r\n",
        format_saved,
        ROW_COUNT,
    );
    let extended = build_file("more.csv", "recipient,amount\n", format_clean, ROW_COUNT + 1);
    user.expect_error(&["send", "--name=may", "--file", &extended], "with other rows").await;
    user.wait_for_balance("nonce", ROW_COUNT.into()).await;
    let quote = user.run_wallet(&["send", "--name=may", "--file", &file, "--dry-run"]).await;
    assert_eq!(quote["unpaid_count"], 0);
    user.run_wallet(&["send", "--name=may", "--file", &file]).await;
    assert_eq!(
        user.run_wallet(&["send", "--name=may", "--file", &file]).await["skipped_count"],
        ROW_COUNT
    );
    let copy = build_file("may (1).csv", "recipient,amount\n", format_clean, ROW_COUNT);
    user.expect_error(&["send", "--file", &copy], "--file needs a --name").await;

    let total: u64 = (1..=ROW_COUNT).map(|index| u64::from(index % 9 + 1)).sum();
    // Each payroll has an idempotency key.
    let total = total + sum_transfer_fees(&devnet, ROW_COUNT.into(), 1);
    let account_fees = sum_transfer_fees(&devnet, 0, ROW_COUNT.into());
    user.wait_for_balance("balance", 1_000_000 - account_fees - total).await;
    let client = Client::new(devnet.network.clone()).unwrap();
    assert_eq!(client.get_unproved_account(derive_recipient(8)).await.unwrap().balance, Amount(9));
    user.run_wallet(&["send", "--file", &copy, "--name", "june"]).await;
    user.wait_for_balance("balance", 1_000_000 - account_fees - 2 * total).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_and_exit_are_paid_with_every_operator_gone() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (withdrawing_user, _) =
        User::create(&devnet, "withdraws", &["--devnet-account", "0"]).await;
    let (exiting_user, _) = User::create(&devnet, "exits", &["--devnet-account", "1"]).await;
    devnet.kill_nodes(&devnet.list_operators());
    devnet.base_admin.set_block_interval(Some(Duration::from_millis(40))).await.unwrap();

    tokio::join!(
        withdrawing_user.run_wallet(&["withdraw", "70000"]),
        exiting_user.run_wallet(&["exit"])
    );
    withdrawing_user.wait_for_balance("base_balance", 70_000).await;
    exiting_user.wait_for_balance("base_balance", 998_900).await;
}

#[tokio::test]
async fn mnemonic_restores_an_encrypted_wallet() {
    let directory = tempfile::tempdir().unwrap();
    let [original, restored] =
        ["original", "restored"].map(|name| User { directory: directory.path().join(name) });
    let created = original.run_wallet(&["new"]).await;
    original.expect_error(&["new"], "already exists").await;
    let key_file = original.directory.join("key.json").metadata().unwrap();
    assert_eq!(key_file.permissions().mode() & 0o777, 0o600);
    let wrong_passphrase = write_file(&directory.path().join("passphrase"), "wrong\n");
    original
        .expect_error(&["backup", "--passphrase-file", &wrong_passphrase], "passphrase is wrong")
        .await;
    assert_eq!(original.run_wallet(&["backup"]).await["mnemonic"], created["mnemonic"]);

    let mut child =
        restored.build_command(&["new", "--restore"]).stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(get_text(&created, "mnemonic").as_bytes()).await.unwrap();
    assert!(child.wait().await.unwrap().success());
    assert_eq!(restored.run_wallet(&["address"]).await, original.run_wallet(&["address"]).await);

    let mistyped = get_text(&created, "address").replacen("tov1", "tov1q", 1);
    original.expect_error(&["send", &mistyped, "5"], "checksum").await;
}
