//! Each intended transfer is paid once and reported once, across processes, crashes and restores.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bitcoin::hashes::{Hash as _, sha256};
use futures::future::join_all;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tovana_client::Network;
use tovana_protocol::{Address, Role};
use tovana_wallet::{Record, Store as _};

use crate::support::{Fixture, sum_transfer_fees};
use crate::wallet_user::{STARTING_BALANCE, User, derive_recipient, start_devnet};

pub fn write_payroll(user: &User, name: &str, rows: &[(u8, u64)]) -> String {
    let format_row =
        |(index, amount): &(u8, u64)| format!("{},{amount}\n", derive_recipient(*index));
    user.write_file(
        name,
        &format!("recipient,amount\n{}", String::from_iter(rows.iter().map(format_row))),
    )
}

/// Forwards to `url`, and counts the connections. Returns the URL to use in its place.
async fn start_counting_relay(url: &str, connection_count: &Arc<AtomicUsize>) -> String {
    let (target, connection_count) = (url.replace("http://", ""), connection_count.clone());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            connection_count.fetch_add(1, Ordering::Relaxed);
            if let Ok(mut server) = TcpStream::connect(&target).await {
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut client, &mut server).await
                });
            }
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn network_record_decides_which_rows_are_paid() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "original").await;
    let file = write_payroll(&user, "payroll.csv", &[(1, 100), (2, 200), (2, 200)]);
    let january = ["send", "--file", &file, "--name=january"];
    let paid = user.run_wallet(&january).await;
    let restored = User::restore_funded(&devnet, "restored").await;
    let corrected = write_payroll(&user, "payroll (1).csv", &[(1, 101), (2, 200), (2, 200)]);
    for device in [&user, &restored] {
        device.expect_error(&january[..3], "--file needs a --name").await;
        let correction = ["send", "--file", &corrected, "--name=january"];
        device.expect_error(&correction, "idempotency_key_reused").await;
        let repeat = device.run_wallet(&january).await;
        assert_eq!((&repeat["paid_count"], &repeat["rows"]), (&json!(0), &paid["rows"]));
    }
    // A new name is a new idempotency key, so every row is paid again.
    let february = restored.run_wallet(&["send", "--file", &file, "--name=february"]).await;
    assert_eq!(february["paid_count"], 3);
    // The records are two accounts and the idempotency keys of both payrolls.
    let fees = sum_transfer_fees(&devnet, 6, 4);
    user.wait_for_balance("balance", STARTING_BALANCE - 1_000 - fees).await;

    let workbook = user.write_file("payroll.xlsx", "PK\u{3}\u{4}");
    user.expect_error(&["send", "--file", &workbook], "save the sheet as CSV").await;
    user.expect_error(&["send", &Address([0; 32]).to_string(), "1"], "small order").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_another_device_paid_in_another_order_are_not_signed_again() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let laptop = User::restore_funded(&devnet, "laptop").await;
    let server = User::restore_funded(&devnet, "server").await;
    let file = write_payroll(&server, "sorted.csv", &[(2, 5), (1, 5)]);
    server.run_wallet(&["send", "--file", &file, "--name=may"]).await;

    // The laptop was killed after it had saved its nonces.
    laptop.wait_for_balance("nonce", 2).await;
    let build_entry =
        |index| json!({ "recipient": derive_recipient(index), "amount": 5, "nonce": index - 1 });
    let payroll = json!({ "name": "may", "entries": [build_entry(1), build_entry(2)] });
    laptop.write_record(&format!("payrolls/{}", sha256::Hash::hash(b"may")), payroll);
    assert_eq!(laptop.run_wallet(&["resume"]).await["skipped_count"], 2);
    let fees = sum_transfer_fees(&devnet, 2, 3);
    laptop.wait_for_balance("balance", STARTING_BALANCE - 10 - fees).await;
    assert_eq!(laptop.run_wallet(&["balance"]).await["unfinished"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_that_share_a_directory_report_each_transfer_once() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "shared").await;
    let recipient = derive_recipient(1).to_string();
    let send = ["send", &recipient, "5"];
    let results = join_all((0..8).map(|_| user.run_wallet(&send))).await;
    assert_eq!(results.iter().map(|result| &result["id"]).collect::<HashSet<_>>().len(), 8);

    // This is what a process leaves if it is killed just after its report.
    let (store, id) = (user.open_store(), results[0]["payment_id"].as_str().unwrap());
    let record = store.load_record(id).await.unwrap().unwrap();
    let killed = User::restore_funded(&devnet, "killed").await;
    killed.open_store().save_record(&Record { is_reported: false, ..record }).await.unwrap();
    killed.expect_error(&send, "has not been reported").await;
    assert_eq!(killed.run_wallet(&["resume"]).await["is_repeat"], true);

    // A payroll must not take the receipt of an equal unfinished transfer.
    user.store_command(&send).await;
    let payroll = write_payroll(&user, "payroll.csv", &[(1, 5)]);
    assert_eq!(user.run_wallet(&["send", "--file", &payroll, "--name=may"]).await["nonce"], 8);

    // Writes that fail after the payment do not hide it.
    for path in ["account", "receipts"].map(|name| user.find_store_directory().join(name)) {
        std::fs::remove_dir_all(&path).unwrap();
        std::os::unix::fs::symlink("missing", path).unwrap();
    }
    assert_eq!(user.run_wallet(&["resume"]).await["nonce"], 9);
    let fees = sum_transfer_fees(&devnet, 10, 2);
    user.wait_for_balance("balance", STARTING_BALANCE - 50 - fees).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_uses_one_remembered_node_and_replaces_it_when_it_fails() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "phone").await;
    let path = user.directory.join("network.toml");
    let (operator_count, watcher_count) = (Arc::default(), Arc::default());
    let mut network = Network::load(&path).unwrap();
    for node in &mut network.nodes {
        let connection_count =
            if node.role == Role::Operator { &operator_count } else { &watcher_count };
        node.api_url = start_counting_relay(&node.api_url, connection_count).await;
    }
    network.save(&path).unwrap();
    let recipient = derive_recipient(1).to_string();
    // A slow answer makes the wallet ask a second node, so this takes the fewest of several runs.
    let count_connections = async |arguments: &[&str]| {
        let take_count = |count: &AtomicUsize| count.swap(0, Ordering::Relaxed);
        let mut counts = Vec::new();
        for _ in 0..6 {
            user.run_wallet(arguments).await;
            counts.push((take_count(&operator_count), take_count(&watcher_count)));
        }
        counts.into_iter().min_by_key(|(operators, watchers)| operators + watchers).unwrap()
    };
    // The watcher's signature comes with the receipt, so one connection is enough.
    assert_eq!(count_connections(&["send", &recipient, "1"]).await, (1, 0));
    assert_eq!(count_connections(&["balance"]).await, (1, 0));

    let hints = std::fs::read_to_string(user.find_store_directory().join("account/hints.json"));
    let (hints, mut remembered) = (hints.unwrap(), devnet.list_operators());
    remembered.retain(|&node| hints.contains(&devnet.get_address(node).to_string()));
    devnet.kill_nodes(&remembered);
    assert_eq!(count_connections(&["send", &recipient, "1"]).await, (1, 0));
    let fees = sum_transfer_fees(&devnet, 12, 1);
    user.wait_for_balance("balance", STARTING_BALANCE - 12 - fees).await;
}
