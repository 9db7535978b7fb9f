//! What the wallet reports is what the ledgers record: states, balances, quotes and fees.

use std::time::Duration;

use futures::FutureExt as _;
use futures::future::join_all;
use serde_json::{Value, json};
use tovana_base::Congestion;
use tovana_harness::devnet::{Devnet, NodeId};

use crate::support::{Fixture, sum_transfer_fees};
use crate::wallet_link::Interruption;
use crate::wallet_repeats::{Case, run_cases, start_devnet};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT};

const QUORUM_BREAKERS: [NodeId; 2] = [NodeId::Operator(0), NodeId::Operator(1)];

fn get_id(value: &Value) -> &str {
    value["payment_id"].as_str().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_and_quotes_agree_with_the_ledger() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(
        &devnet,
        check_lookup_on_other_device,
        check_cancelled_transfer,
        check_repeated_cancellation,
        check_dry_run,
        check_whole_balance,
        check_keyed_deposit,
        check_fee_of_new_account,
        check_withdrawal_resumed_by_other_device,
    );
}

async fn check_lookup_on_other_device(case: Case<'_>) {
    let recipient = case.derive_recipient(0).to_string();
    let file = case.write_rows("recipient", &[(0, 10), (1, 20)]);
    for arguments in
        [&["send", &recipient, "5"][..], &["send", &file, "--name=may"], &["withdraw", "5000"]]
    {
        case.first.store_command(arguments).await;
        let [id] = case.first.list_unfinished_ids().await.try_into().unwrap();
        assert_eq!(case.second.run_wallet(&["lookup", &id]).await["state"], "open");
        case.first.run_wallet(&["resume", &id]).await;
        case.wait_for_nodes().await;
        let lookup = ["lookup", id.as_str()];
        let (stored, found) =
            tokio::join!(case.first.run_wallet(&lookup), case.second.run_wallet(&lookup));
        assert_eq!(stored["state"], "paid");
        assert_eq!((&found["state"], &found["rows"]), (&stored["state"], &stored["rows"]));
    }
}

async fn check_cancelled_transfer(case: Case<'_>) {
    let send = ["send", &case.derive_recipient(0).to_string(), "5"];
    case.first.store_command(&send).await;
    let [id] = case.first.list_unfinished_ids().await.try_into().unwrap();
    case.second.run_wallet(&["cancel", &id]).await;
    assert_eq!(case.first.read_error(&["resume"]).await["state"], "failed");
    let paid = case.first.run_wallet(&send).await;
    assert_eq!(case.first.read_error(&["cancel", get_id(&paid)]).await["state"], "paid");
    assert_eq!(case.list_balances(1).await, [5]);
}

async fn check_repeated_cancellation(case: Case<'_>) {
    case.first
        .store_command(&["send", &case.write_rows("recipient", &[(0, 10)]), "--name=may"])
        .await;
    case.first.interrupt_command(&["cancel", "may"], Interruption::AfterDelivery).await;
    for device in [&case.first, &case.first, &case.second] {
        assert_eq!(device.run_wallet(&["cancel", "may"]).await["state"], "failed");
    }
    case.wait_for_nodes().await;
    let balance = case.first.run_wallet(&["balance"]).await;
    assert_eq!(balance["balance"], STARTING_BALANCE - sum_transfer_fees(case.devnet, 1, 1));
}

async fn check_dry_run(case: Case<'_>) {
    for (command, column) in [("send", "recipient"), ("withdraw", "destination")] {
        let [funded, unfunded] = [5_000, STARTING_BALANCE]
            .map(|amount| case.write_rows(column, &[(0, 5_000), (1, amount)]));
        let arguments = [command, &unfunded, "--name", command, "--dry-run"];
        for arguments in [&arguments[..], &arguments[..4]] {
            assert_eq!(case.first.read_error(arguments).await["code"], "insufficient_balance");
        }
        let arguments = [command, &funded, "--name", command, "--dry-run"];
        let quote = case.first.run_wallet(&arguments).await;
        let balance = case.first.run_wallet(&["balance"]).await["balance"].as_u64().unwrap();
        case.first.list_results(&arguments[..4]).await;
        let fee_count = if command == "send" { 1 } else { 2 };
        let debit = 10_000 + fee_count * quote["fee"].as_u64().unwrap();
        case.first.wait_for_balance("balance", balance - debit).await;
    }
}

async fn check_whole_balance(case: Case<'_>) {
    let send = ["send", &case.derive_recipient(0).to_string(), "--all", "--idempotency-key=all"];
    let amount = STARTING_BALANCE - sum_transfer_fees(case.devnet, 1, 2);
    for device in [&case.first, &case.first, &case.second] {
        assert_eq!(device.run_wallet(&send).await["amount"], amount);
    }
    assert_eq!(case.list_balances(1).await, [amount]);
    case.first.wait_for_balance("balance", 0).await;
    case.request_coin(90_000).await;
    case.first.run_wallet(&["send-base", &case.derive_destination(0), "--all", "--fee=1000"]).await;
    assert_eq!(case.list_base_payments(0).await, [89_000]);
}

async fn check_keyed_deposit(case: Case<'_>) {
    case.request_coin(500_000).await;
    let deposit = ["deposit", "50000", "--idempotency-key=may"];
    let (paid, repeat) =
        (case.first.run_wallet(&deposit).await, case.second.run_wallet(&deposit).await);
    assert_eq!((&repeat["txid"], &repeat["is_repeat"]), (&paid["txid"], &json!(true)));
    case.first.wait_for_balance("balance", STARTING_BALANCE + 50_000).await;
}

/// Both senders may be quoted the fee for the recipient's account, and only one pays it.
async fn check_fee_of_new_account(case: Case<'_>) {
    let other = Case::create(case.devnet, 15).await;
    for index in 0..4 {
        let send = ["send", &case.derive_recipient(index).to_string(), "5"];
        let results = join_all([&case.first, &other.first].map(|it| it.run_wallet(&send))).await;
        let total: u64 = results.iter().map(|result| result["fee"].as_u64().unwrap()).sum();
        assert_eq!(total, sum_transfer_fees(case.devnet, 2, 1));
    }
}

async fn check_withdrawal_resumed_by_other_device(case: Case<'_>) {
    let mut command = case.first.start_command(&["withdraw", "5000"]);
    command.wait_for_event("acknowledged").await;
    let backup = case.first.create_copy("backup");
    assert_eq!(backup.run_wallet(&["resume"]).await["is_repeat"], true);
    let output = command.child.wait_with_output().await.unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["is_repeat"], Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_quorum_a_payment_is_open_and_a_balance_is_refused() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (case, other) = (Case::create(&devnet, 0).await, Case::create(&devnet, 1).await);
    let send = ["send", &case.derive_recipient(0).to_string(), "7000", "--timeout=8s"];
    QUORUM_BREAKERS.iter().for_each(|&node| devnet.pause_node(node).unwrap());
    let keyed_send =
        ["send", &other.derive_recipient(0).to_string(), "5", "--name=a", "--timeout=8s"];
    let keyed = async {
        // Each took over three times its timeout when that applied to each request.
        for arguments in [&keyed_send[..], &["cancel", "a", "--timeout=8s"]] {
            let error =
                tokio::time::timeout(Duration::from_secs(16), other.first.read_error(arguments));
            error.await.expect("--timeout bounds the command");
        }
    };
    let (error, ()) = tokio::join!(case.first.read_error(&send), keyed);
    assert_eq!((&error["state"], &error["code"]), (&json!("open"), &json!("timeout")));
    for address in [&[][..], &[send[1]]] {
        let balance = [&["balance", "--timeout=2s"], address].concat();
        case.first.expect_error(&balance, "--allow-unproved").await;
    }
    assert_eq!(case.first.run_wallet(&["balance", "--allow-unproved"]).await["is_proved"], false);

    QUORUM_BREAKERS.iter().for_each(|&node| devnet.resume_node(node).unwrap());
    // It executes, and the first device has not reported it.
    case.first.create_copy("copy").run_wallet(&["resume"]).await;
    assert_eq!(get_id(&case.first.read_error(&send).await), get_id(&error));
    assert_eq!(case.first.run_wallet(&[&send[..3], &["--new"]].concat()).await["nonce"], 1);
    assert_eq!(case.first.run_wallet(&["resume"]).await["is_repeat"], true);
    assert_eq!(case.list_balances(1).await, [14_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn stuck_base_payment_is_unconfirmed_until_it_takes_a_higher_fee() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (case, payee) = (Case::create(&devnet, 0).await, Case::create(&devnet, 1).await.first);
    let address = payee.run_wallet(&["address"]).await["base_address"].take();
    case.request_coin(900_000).await;
    let congestion =
        Congestion { initial_fee_rate: 100, fee_rate_increase_per_block: 0, max_fee_rate: 100 };
    devnet.base_admin.set_congestion(Some(congestion)).await.unwrap();
    devnet.base_admin.mine_blocks(1).await.unwrap();
    let send = ["send-base", address.as_str().unwrap(), "50000"];
    case.first.kill_at_event(&[&send[..], &["--fee=10"]].concat(), "confirmed").await;
    payee.wait_for_balance("unconfirmed_base_balance", 50_000).await;

    let error = case.first.read_error(&[&send[..], &["--fee=5000"]].concat()).await;
    assert_eq!(
        case.first.run_wallet(&["resume", get_id(&error), "--fee=5000"]).await["fee"],
        5_000
    );
    let balance = payee.run_wallet(&["balance"]).await;
    assert_eq!([&balance["base_balance"], &balance["unconfirmed_base_balance"]], [50_000, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn recreated_devnet_blocks_no_new_payment_and_is_named_for_an_old_key() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let case = Case::create(&devnet, 0).await;
    let keyed_send = ["send", &case.derive_recipient(0).to_string(), "5", "--name=may"];
    case.first.run_wallet(&keyed_send).await;
    let (user, mut config) = (case.first, devnet.config.clone());
    drop(devnet);
    config.directory.push("recreated");
    let devnet = Devnet::start(config).await.unwrap();
    let network = format!("--network={}", devnet.config.get_network_file().display());
    user.expect_error(&[&keyed_send[..], &[&network]].concat(), "recreated").await;
    let arguments = [&keyed_send[..3], &[&network]].concat();
    assert_eq!(
        tokio::time::timeout(TIMEOUT, user.run_wallet(&arguments)).await.unwrap()["nonce"],
        0
    );
}
