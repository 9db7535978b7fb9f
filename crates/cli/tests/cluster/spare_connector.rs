//! A withdrawal against a spare connector, under reorgs. The test mines each block itself.

use std::time::Duration;

use anyhow::{Context as _, Result};
use bitcoin::{Transaction, TxOut};
use tovana_base::Reorg;
use tovana_chain::ToProtocol;
use tovana_harness::devnet::{BlockConsumer, Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, BaseHeight};

use crate::support::Fixture;
use crate::wallet_user::{RunningCommand, TIMEOUT, User};

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);

/// Mines a block, and returns its transactions.
async fn mine_block(devnet: &Devnet) -> Result<Vec<Transaction>> {
    let height = BaseHeight(devnet.base_admin.mine_blocks(1).await?);
    let block = devnet.base.get_block(height).await?;
    Ok(block.context("the tip has no block")?.txdata)
}

fn is_connector(output: &TxOut) -> bool {
    output.value.to_sat() == 0 && output.script_pubkey.is_p2tr()
}

fn is_payout(transaction: &Transaction) -> bool {
    matches!(Tag::from_transaction(&transaction.to_protocol()), Some(Tag::Payout { .. }))
}

async fn mine_until_exit(devnet: &Devnet, mut command: RunningCommand) -> Result<()> {
    devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
    assert!(tokio::time::timeout(TIMEOUT, command.child.wait()).await??.success());
    Ok(devnet.base_admin.set_block_interval(None).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_final_spare_of_this_wallet_saves_the_wait() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (config, starting_balance) = (fixture.options.build_devnet_config(), Amount(1_000_000));
    let devnet =
        Devnet::start(DevnetConfig { block_interval: None, starting_balance, ..config }).await?;
    let admin = &devnet.base_admin;
    let options = ["--devnet-account", "0", "--no-passphrase"];
    let (user, _) = User::create(&devnet, "original", &options).await;

    // A reorg removes the spare one block before it would be final.
    let spare_txid = wait_for("the spare confirms", TIMEOUT, async || {
        let mut transactions = mine_block(&devnet).await?.into_iter();
        Ok(transactions
            .find(|found| is_connector(&found.output[0]))
            .map(|found| found.compute_txid()))
    })
    .await?;
    admin.mine_blocks(4).await?;
    let mut first = user.start_command(&["withdraw", "10000"]);
    first.wait_for_event("requesting_connector").await;
    admin.reorganize(&Reorg { depth: 5, dropped: vec![spare_txid], ..Reorg::default() }).await?;
    mine_until_exit(&devnet, first).await?;
    user.wait_for_balance("base_balance", 10_000).await;

    // That withdrawal has requested the next spare. With it, the Payout needs no block at all.
    for _ in 0..2 + 6 {
        devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await?;
    }
    let copy = user.create_copy("copy");
    let mut second = user.start_command(&["withdraw", "20000"]);
    let events = second.wait_for_event("acknowledged").await;
    assert!(!events.contains(&"requesting_connector".to_owned()));

    // The copy must not name that connector again, although the Payout has left the chain.
    let dropped = wait_for("the Payout confirms", TIMEOUT, async || {
        devnet.wait_for_final_block(NodeId::Operator(0), &BlockConsumer::ALL).await?;
        let transactions = mine_block(&devnet).await?;
        let has_payout = transactions.iter().any(is_payout);
        Ok(has_payout.then(|| transactions.iter().map(Transaction::compute_txid).collect()))
    })
    .await?;
    admin.reorganize(&Reorg { depth: 1, dropped, ..Reorg::default() }).await?;
    let is_debited = async || Ok(copy.run_wallet(&["balance"]).await["balance"] == 967_800);
    wait_until("the copy sees the debit", TIMEOUT, is_debited).await?;
    let mut third = copy.start_command(&["withdraw", "30000", "--fee", "1001"]);
    third.wait_for_event("requesting_connector").await;
    mine_until_exit(&devnet, second).await?;
    mine_until_exit(&devnet, third).await?;
    user.wait_for_balance("base_balance", 60_000).await;
    user.wait_for_balance("balance", 1_000_000 - 60_000 - 3_301).await;
    Ok(())
}
