//! The wallet's deposits, withdrawals and base coins, across interruptions and restores.

use std::collections::HashSet;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::wait::wait_until;
use tovana_keys::format_base_address;

use crate::support::{Fixture, get_fees};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User, derive_recipient, start_devnet};

/// Kills a withdrawal once it is debited. No base block is mined from its signature on.
async fn interrupt_withdrawal(devnet: &Devnet, user: &User) {
    let mut command = user.start_command(&["withdraw", "10000"]);
    command.wait_for_event("signed").await;
    devnet.base_admin.set_block_interval(None).await.unwrap();
    command.wait_for_event("acknowledged").await;
    command.child.kill().await.unwrap();
}

pub fn list_side_nodes(devnet: &Devnet) -> Vec<NodeId> {
    [devnet.list_operators(), vec![NodeId::Watcher(0)]].concat()
}

async fn resume_mining(devnet: &Devnet) {
    devnet.base_admin.set_block_interval(devnet.config.block_interval).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_withdrawal_is_debited_once_also_after_a_restore() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "original").await;
    interrupt_withdrawal(&devnet, &user).await;
    resume_mining(&devnet).await;
    assert!(user.start_command(&["withdraw", "10000"]).wait_for_refusal().await);
    assert_eq!(user.run_wallet(&["resume"]).await["nonce"], 0);

    interrupt_withdrawal(&devnet, &user).await;
    let restored = User::restore_funded(&devnet, "restored").await;
    let address = devnet.config.get_accounts().derive_account_key(0).get_address();
    for node in list_side_nodes(&devnet) {
        let (node, route) =
            (devnet.connect_node(node).unwrap(), tovana_client::api::route::GET_ACCOUNT);
        let is_debited = async || Ok(node.call(&route, &[&address], &()).await?.nonce == 2);
        wait_until("every node has the debit", TIMEOUT, is_debited).await.unwrap();
    }
    assert_eq!(
        restored.run_wallet(&["balance"]).await["unfinished"],
        json!(["withdrawal of 10000"])
    );
    // The withdrawal's Payout is then sent, and not final.
    for _ in 0..9 {
        devnet.mine_in_lockstep(1, &tovana_harness::devnet::BlockConsumer::ALL).await.unwrap();
    }
    let mut exit = restored.start_command(&["exit"]);
    exit.wait_for_event("paid").await;
    resume_mining(&devnet).await;
    assert!(exit.child.wait().await.unwrap().success());
    restored.wait_for_balance("balance", STARTING_BALANCE - 22_200).await;
    restored.wait_for_balance("base_balance", 20_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_resumed_after_its_deadline_is_paid_only_on_request() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "user").await;
    let key = devnet.config.get_accounts().derive_account_keys(0).payout.get_output_key();
    user.store_command(&["withdraw", "10000", "--to", &format_base_address(key)]).await;
    let id = user.expire_withdrawal().await;
    assert_eq!(user.read_error(&["resume"]).await["state"], "open");
    assert_eq!(user.run_wallet(&["resume", &id]).await["amount"], 10_000);
    user.run_wallet(&["send", &derive_recipient(1).to_string(), "1"]).await;

    // The payment went to the key of older wallets. Spending it needs no node.
    let payee = User { directory: devnet.config.directory.join("payee") };
    let created = payee.run_wallet(&["new", "--no-passphrase"]).await;
    devnet.kill_nodes(&list_side_nodes(&devnet));
    let address = created["base_address"].as_str().unwrap();
    user.run_wallet(&["send-base", address, "9000"]).await;
    let coins = devnet.base.list_coins(&parse_script(address)).await.unwrap();
    assert_eq!(coins[0].amount.to_sat(), 9_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_account_has_many_withdrawals_in_flight() {
    const ROW_COUNT: u64 = 40;
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let user = User::restore_funded(&devnet, "exchange").await;
    let results = join_all((0..4).map(|_| user.run_wallet(&["withdraw", "5000"]))).await;
    assert_eq!(results.iter().map(|result| &result["nonce"]).collect::<HashSet<_>>().len(), 4);

    let address = user.run_wallet(&["address"]).await["base_address"].take();
    let row = format!("{},700\n", address.as_str().unwrap());
    let file = user
        .write_file("file.csv", &format!("destination,amount\n{}", row.repeat(ROW_COUNT as usize)));
    let arguments = ["withdraw", "--file", &file, "--name=may"];
    user.kill_at_event(&arguments, "signed").await;
    assert_eq!(user.list_results(&arguments).await.len() as u64, ROW_COUNT);
    assert!(user.list_results(&arguments).await.iter().all(|result| result["is_repeat"] == true));
    user.wait_for_balance("base_balance", 20_000 + ROW_COUNT * 700).await;
    // Each row has an idempotency key.
    let row_debit = 1_700 + get_fees(&devnet).record_fee.0;
    user.wait_for_balance("balance", STARTING_BALANCE - 24_400 - ROW_COUNT * row_debit).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deposit_merges_small_coins_and_gives_up_without_the_watcher() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, created) = User::create(&devnet, "user", &["--no-passphrase"]).await;
    let script_pubkey = parse_script(created["base_address"].as_str().unwrap());
    let coin = bitcoin::TxOut { value: bitcoin::Amount::from_sat(10_000), script_pubkey };
    devnet.base_admin.request_coins(vec![coin.clone(); 100]).await.unwrap();
    user.run_wallet(&["deposit", "900000"]).await;
    user.wait_for_balance("balance", 900_000).await;

    devnet.kill_nodes(&[NodeId::Watcher(0)]);
    let amount = get_fees(&devnet).min_vault_amount.to_string();
    let mut deposit = user.start_command(&["deposit", &amount, "--timeout=1s"]);
    // A coordinator itself gives up after 120 s.
    let events = tokio::time::timeout(Duration::from_secs(60), deposit.wait_for_event("error"));
    assert!(events.await.unwrap().contains(&"certifying".to_owned()));

    devnet.base_admin.request_coins(vec![coin; 100]).await.unwrap();
    let error = user.read_error(&["deposit", "900000", "--timeout=10s"]).await;
    let message = error["message"].as_str().unwrap();
    assert!(message.starts_with("the deposit was not sent: transaction "), "{message}");
}

fn parse_script(address: &str) -> bitcoin::ScriptBuf {
    address.parse::<bitcoin::Address<_>>().unwrap().assume_checked().script_pubkey()
}
