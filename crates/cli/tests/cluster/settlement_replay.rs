//! A node that replays settlement must not spend coins on what an old settled ledger shows.

use anyhow::Result;
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_protocol::VaultIndex;

use crate::dispute_adversary::file_claims;
use crate::dispute_steps::{BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, wait_for_spares};
use crate::support::Fixture;
use crate::watcher_disk_loss::{settle_checkpoint, wait_for_watcher_status};

async fn sum_watcher_coins(devnet: &Devnet) -> Result<u64> {
    let script = devnet.config.derive_keys(WATCHER).payout.build_script();
    Ok(devnet.base.list_coins(&script).await?.iter().map(|coin| coin.amount.to_sat()).sum())
}

/// With no operator to serve the first checkpoint's data, the replay stops before the false Claim.
#[tokio::test(flavor = "multi_thread")]
async fn restored_watcher_funds_channel_roots_only_after_its_replay() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let parameters = &devnet.network.genesis.parameters;
    settle_checkpoint(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&devnet.config.list_members());
    file_claims(&devnet, [VaultIndex(0)]).await?;
    devnet.erase_data(WATCHER)?;
    let initial_coins = sum_watcher_coins(&devnet).await?;

    devnet.start_node(WATCHER)?;
    let url = format!("http://{}/metrics", devnet.get_listen_addresses(WATCHER).admin);
    wait_until("the watcher lacks a channel against every operator", TIMEOUT, async || {
        Ok(reqwest::get(&url).await?.text().await?.contains("dispute_uncovered_claimants 4"))
    })
    .await?;
    for _ in 0..parameters.confirmations {
        let tip = devnet.base_admin.mine_blocks(1).await?;
        wait_for_watcher_status(&devnet, "it has the tip", |it| it.base_tip_height.0 == tip)
            .await?;
    }
    let spent = initial_coins.saturating_sub(sum_watcher_coins(&devnet).await?);
    assert!(spent < parameters.channel_bond.0, "the watcher spent {spent} during its replay");

    let mut operators = devnet.list_operators().into_iter().filter(|node| *node != CHEATER);
    operators.try_for_each(|node| devnet.start_node(node))?;
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    wait_for_spares(&devnet, NodeId::Operator(1)).await
}
