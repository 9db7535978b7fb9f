//! A node that replays settlement must not spend coins on what an old settled ledger shows.

use anyhow::{Context as _, Result, bail};
use tovana_chain::{ScriptHistory, ToBitcoin as _};
use tovana_client::api::route;
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::Tag;
use tovana_protocol::registry::{Marker, RegistryTag};
use tovana_protocol::{Amount, VaultIndex};

use crate::dispute_adversary::file_claims;
use crate::dispute_steps::{BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, wait_for_spares};
use crate::membership::wait_for_output;
use crate::support::Fixture;
use crate::watcher_disk_loss::{settle_checkpoint, wait_for_watcher_status};

const STANDING: NodeId = NodeId::Watcher(1);
const STANDING_FEE_PER_BLOCK: u64 = 1_000;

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

/// Returns the height and the burned amount of the newest confirmed renewal of `STANDING`.
async fn fetch_last_renewal(devnet: &Devnet) -> Result<(u32, u64)> {
    let network_id = devnet.network.genesis.compute_network_id();
    let marker = Marker::Renewals(devnet.get_address(STANDING)).to_output(&network_id).to_bitcoin();
    let entry = ScriptHistory::new(&marker.script_pubkey, None).read_entry(&devnet.base).await?;
    let output = entry.and_then(|mut entry| entry.outputs.pop()).context("no renewal")?;
    match Tag::from_script(output.script_pubkey.as_bytes()) {
        Some(Tag::Registry(tag)) => match *tag {
            RegistryTag::Renewal(renewal) => Ok((renewal.lease.height.0, output.value.to_sat())),
            tag => bail!("{tag:?} is no renewal"),
        },
        tag => bail!("{tag:?} is no registry tag"),
    }
}

/// Mines a block whenever `STANDING` has read the last one, until it has a lease above `height`.
async fn mine_renewal(devnet: &Devnet, height: u32) -> Result<(u32, u64)> {
    let admin = devnet.connect_admin(STANDING);
    wait_for("the standing watcher renews its lease", TIMEOUT, async || {
        if admin.get_node_status().await?.base_tip_height == devnet.base.get_tip_height().await? {
            devnet.base_admin.mine_blocks(1).await?;
        }
        Ok(Some(fetch_last_renewal(devnet).await?).filter(|renewal| renewal.0 > height))
    })
    .await
}

/// The replay stops at a checkpoint that the watcher has missed, and that no node serves.
#[tokio::test(flavor = "multi_thread")]
async fn standing_watcher_pays_for_each_block_once_during_a_replay() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig { spare_watcher_count: 1, ..build_config(&fixture) };
    let devnet = Devnet::start(config).await?;
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(1));
    devnet.start_node(STANDING)?;
    wallet.transfer(devnet.get_address(STANDING), Amount(900_000_000)).await?;
    let bond = format!("bond --url {}", devnet.get_api_url(STANDING));
    wait_for_output(&devnet, STANDING, &bond, "standing watcher").await;
    wait_until_tip_settles(&devnet, STANDING).await?;
    devnet.kill_nodes(&[STANDING]);
    wait_until_tip_settles(&devnet, WATCHER).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&devnet.config.list_members());
    let confirmations = devnet.network.genesis.parameters.confirmations;
    let tip = devnet.base_admin.mine_blocks(2 * confirmations).await?;

    devnet.start_node(STANDING)?;
    let (mut last_height, _) = mine_renewal(&devnet, tip - 1).await?;
    for is_restarted in [false, true] {
        if is_restarted {
            devnet.restart_nodes(&[STANDING])?;
        }
        let (height, burned) = mine_renewal(&devnet, last_height).await?;
        let expected = u64::from(height - last_height) * STANDING_FEE_PER_BLOCK;
        assert_eq!(burned, expected, "is_restarted: {is_restarted}");
        last_height = height;
    }
    Ok(())
}

/// Waits until `node` has settled the segment that imports the current tip.
async fn wait_until_tip_settles(devnet: &Devnet, node: NodeId) -> Result<()> {
    let (client, tip) = (devnet.connect_node(node)?, devnet.base.get_tip_height().await?);
    wait_until(&format!("{node} settles the import of {tip}"), TIMEOUT, async || {
        Ok(client.call(&route::GET_SETTLEMENT, &[], &()).await?.imported_height >= tip)
    })
    .await
}
