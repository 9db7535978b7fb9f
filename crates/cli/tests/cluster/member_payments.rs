//! The owner's commands pay once, keep the node's reserve, and replace no key file.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;
use tovana_chain::wallet::sum_coins;
use tovana_chain::{ToBitcoin as _, fund_transaction};
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_keys::{Keys, format_base_address};
use tovana_node::treasury::PaymentRequest;
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;

use crate::dispute_steps::{BLOCK_INTERVAL, TIMEOUT, build_config};
use crate::membership::run_member;
use crate::support::Fixture;

/// It has no seat, so it redeems no balance, and makes no base transaction by itself.
const NODE: NodeId = NodeId::Watcher(1);
const AMOUNT: Amount = Amount(1_234_567);

async fn run_payment(devnet: &Devnet, arguments: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_member(devnet, NODE, &format!("{arguments} --json")).await?)?)
}

async fn restart_node(devnet: &Devnet) -> Result<()> {
    devnet.restart_nodes(&[NODE])?;
    wait_until_ready(devnet).await
}

async fn wait_until_ready(devnet: &Devnet) -> Result<()> {
    wait_until("the node is ready", TIMEOUT, async || {
        let status = devnet.connect_admin(NODE).get_node_status().await?;
        Ok(status.is_ready && status.settlement_lag_blocks == 0 && status.spare_coins > AMOUNT)
    })
    .await
}

async fn check_output_paths(devnet: &Devnet) -> Result<()> {
    let key_file = devnet.config.get_node_directory(NODE).join("node.key");
    let key = std::fs::read(&key_file)?;
    for (command, output) in [("export-network", "a.toml"), ("report --csv", "a.csv")] {
        for _ in 0..2 {
            run_member(devnet, NODE, &format!("{command} {output}")).await?;
        }
        let result = run_member(devnet, NODE, &format!("{command} {}", key_file.display())).await;
        ensure!(result.is_err() && std::fs::read(&key_file)? == key, "{command} replaced a key");
    }
    Ok(())
}

async fn repeat_side_payment(devnet: &Devnet, owner: &Keys) -> Result<()> {
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(0));
    wallet.transfer(devnet.get_address(NODE), Amount(10 * AMOUNT.0)).await?;
    let (admin, recipient) = (devnet.connect_admin(NODE), owner.get_address());
    let is_credited = async || Ok(admin.get_membership().await?.balance > AMOUNT);
    wait_until("the node has the balance", TIMEOUT, is_credited).await?;
    // The balance does not cover the fee too.
    assert!(run_payment(devnet, &format!("send {recipient} {}", 10 * AMOUNT.0)).await.is_err());
    assert!(admin.read_treasury().await?.unreported_payments.is_empty());
    // The command ends before it has printed this answer.
    admin.send_payment(PaymentRequest::Side { recipient, amount: AMOUNT }).await?;
    restart_node(devnet).await?;
    for expected in [true, false] {
        let sent = run_payment(devnet, &format!("send {recipient} {AMOUNT}")).await?;
        assert_eq!(sent["is_repeat"], expected);
    }
    let spent = 10 * AMOUNT.0 - admin.get_membership().await?.balance.0;
    assert_eq!(spent / AMOUNT.0, 2);
    Ok(())
}

async fn repeat_base_payment(devnet: &Devnet, owner: &Keys) -> Result<()> {
    let address = format_base_address(owner.payout.get_output_key());
    let (command, script) = (format!("send-base {address} {AMOUNT}"), owner.payout.build_script());
    let read_received = async || anyhow::Ok(sum_coins(&devnet.base.list_coins(&script).await?));
    devnet.base_admin.set_block_interval(None).await?;
    let is_sent = async || Ok(read_received().await?.to_sat() == AMOUNT.0);
    tokio::select! {
        result = run_payment(devnet, &command) => panic!("no block is mined, but got {result:?}"),
        result = wait_until("the payment is in the mempool", TIMEOUT, is_sent) => result?,
    }
    restart_node(devnet).await?;
    assert!(run_member(devnet, NODE, "report").await?.contains(&address));
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    for (is_repeat, payment_count) in [(true, 1), (false, 2)] {
        let sent = wait_for("the payment is final", TIMEOUT, async || {
            run_payment(devnet, &command).await.map(Some)
        });
        assert_eq!(sent.await?["is_repeat"], is_repeat);
        assert_eq!(read_received().await?.to_sat(), payment_count * AMOUNT.0);
    }
    assert!(!run_member(devnet, NODE, "report").await?.contains(&address));
    Ok(())
}

async fn repeat_payments_after_disk_loss(devnet: &Devnet, owner: &Keys) -> Result<()> {
    devnet.kill_nodes(&[NODE]);
    devnet.erase_data(NODE)?;
    devnet.start_node(NODE)?;
    wait_until_ready(devnet).await?;
    let address = format_base_address(owner.payout.get_output_key());
    for command in
        [format!("send {} {AMOUNT}", owner.get_address()), format!("send-base {address} {AMOUNT}")]
    {
        let message = run_payment(devnet, &command).await.unwrap_err().to_string();
        let (_, id) = message.split_once("pass --after ").expect(&message);
        let sent = run_payment(devnet, &format!("{command} --after {id:.64}")).await?;
        assert_eq!(sent["is_repeat"], false);
    }
    Ok(())
}

/// A payment that the node has lost is in the mempool, and another transaction takes its coin.
async fn repeat_replaced_payment(devnet: &Devnet) -> Result<()> {
    let [payer, payee] = [8, 9].map(|byte| Keys::from_seed([byte; 32]).payout);
    let payment = TxOut::to_key(payee.get_output_key(), AMOUNT).to_bitcoin();
    let funding = TxOut::to_key(payer.get_output_key(), Amount(2 * AMOUNT.0)).to_bitcoin();
    devnet.base_admin.request_coins(vec![funding.clone()]).await?;
    let coin = wait_for("the coin has confirmed", TIMEOUT, async || {
        let coins = devnet.base.list_coins(&funding.script_pubkey).await?;
        Ok(coins.into_iter().find(|coin| coin.height.is_some()))
    });
    let coins = [coin.await?];
    let spend_coin =
        |outputs, fee| fund_transaction(&payer, &coins, outputs, bitcoin::Amount::from_sat(fee));
    let mut lost = spend_coin(vec![payment], 10_000)?.transaction;
    lost.output[1].script_pubkey = devnet.config.derive_keys(NODE).payout.build_script();
    payer.sign_input(&mut lost, 0, &[funding]);

    devnet.base_admin.set_block_interval(None).await?;
    devnet.base.broadcast(&lost).await?;
    let command = format!("send-base {} {AMOUNT}", format_base_address(payee.get_output_key()));
    let replace_payment = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        devnet.base.broadcast(&spend_coin(Vec::new(), 100_000)?.transaction).await?;
        anyhow::Ok(devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?)
    };
    let send_payment =
        async { tokio::time::timeout(TIMEOUT, run_payment(devnet, &command)).await? };
    tokio::try_join!(send_payment, replace_payment)?;
    assert_eq!(sum_coins(&devnet.base.list_coins(&payee.build_script()).await?).to_sat(), AMOUNT.0);
    Ok(())
}

async fn repeat_payment_of_whole_balance(devnet: &Devnet, owner: &Keys) -> Result<()> {
    let (admin, recipient) = (devnet.connect_admin(NODE), owner.get_address());
    let fee = Client::new(devnet.network.clone())?.get_rules().get_fees().transfer_fee;
    let amount = admin.get_membership().await?.balance.saturating_sub(fee);
    admin.send_payment(PaymentRequest::Side { recipient, amount }).await?;
    restart_node(devnet).await?;
    assert_eq!(run_payment(devnet, &format!("send {recipient} --all")).await?["is_repeat"], true);
    Ok(())
}

/// Without a quorum, the node cannot know whether it has joined.
async fn send_all_without_quorum(devnet: &Devnet, owner: &Keys) -> Result<()> {
    devnet.kill_nodes(&devnet.list_operators());
    devnet.restart_nodes(&[NODE])?;
    let command = format!("send-base {} --all", format_base_address(owner.payout.get_output_key()));
    let send = async || run_payment(devnet, &command).await.map(Some);
    wait_for("the node sends its spare coins", TIMEOUT, send).await?;
    let script = devnet.config.derive_keys(NODE).payout.build_script();
    let kept = sum_coins(&devnet.base.list_coins(&script).await?).to_sat();
    assert_eq!(kept / devnet.network.genesis.parameters.max_vault_amount.0, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_commands_of_the_owner_pay_once_and_keep_the_reserve() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig {
        spare_watcher_count: 1,
        parameters: Default::default(),
        ..build_config(&fixture)
    };
    let (devnet, owner) = (Devnet::start(config).await?, Keys::from_seed([7; 32]));
    devnet.start_node(NODE)?;
    wait_until_ready(&devnet).await?;
    check_output_paths(&devnet).await?;
    repeat_side_payment(&devnet, &owner).await?;
    repeat_base_payment(&devnet, &owner).await?;
    repeat_payments_after_disk_loss(&devnet, &owner).await?;
    repeat_replaced_payment(&devnet).await?;
    repeat_payment_of_whole_balance(&devnet, &owner).await?;
    send_all_without_quorum(&devnet, &owner).await
}
