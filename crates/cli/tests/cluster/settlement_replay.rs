//! A node that replays settlement must not act on what an old settled ledger shows.

use anyhow::{Context as _, Result, bail};
use tovana_chain::{ScriptHistory, ToBitcoin as _};
use tovana_client::api::route;
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::base::Tag;
use tovana_protocol::registry::{Marker, RegistryTag};
use tovana_protocol::{Amount, Era, VaultIndex};

use crate::damaged_files::replace_directory;
use crate::dispute_adversary::file_claims;
use crate::dispute_steps::{BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, wait_for_spares};
use crate::eras::run_upgrade;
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

/// Returns the height and the burned amount of the newest confirmed renewal of `node`.
async fn fetch_last_renewal(devnet: &Devnet, node: NodeId) -> Result<(u32, u64)> {
    let network_id = devnet.network.genesis.compute_network_id();
    let marker = Marker::Renewals(devnet.get_address(node)).to_output(&network_id).to_bitcoin();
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

/// Mines a block whenever `node` has read the last one, until it has a lease above `height`.
async fn mine_renewal(devnet: &Devnet, node: NodeId, height: u32) -> Result<(u32, u64)> {
    let admin = devnet.connect_admin(node);
    wait_for(&format!("{node} renews its lease"), TIMEOUT, async || {
        if admin.get_node_status().await?.base_tip_height == devnet.base.get_tip_height().await? {
            devnet.base_admin.mine_blocks(1).await?;
        }
        Ok(Some(fetch_last_renewal(devnet, node).await?).filter(|renewal| renewal.0 > height))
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
    let (mut last_height, _) = mine_renewal(&devnet, STANDING, tip - 1).await?;
    for is_restarted in [false, true] {
        if is_restarted {
            devnet.restart_nodes(&[STANDING])?;
        }
        let (height, burned) = mine_renewal(&devnet, STANDING, last_height).await?;
        let expected = u64::from(height - last_height) * STANDING_FEE_PER_BLOCK;
        assert_eq!(burned, expected, "is_restarted: {is_restarted}");
        last_height = height;
    }
    Ok(())
}

/// Waits until `node` has settled the segment that imports the current tip.
pub async fn wait_until_tip_settles(devnet: &Devnet, node: NodeId) -> Result<()> {
    let (client, tip) = (devnet.connect_node(node)?, devnet.base.get_tip_height().await?);
    wait_until(&format!("{node} settles the import of {tip}"), TIMEOUT, async || {
        Ok(client.call(&route::GET_SETTLEMENT, &[], &()).await?.imported_height >= tip)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_watcher_does_not_take_an_upgraded_network_for_era_1() -> Result<()> {
    restore_watcher_after_upgrade(Era::One).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_watcher_does_not_take_an_upgraded_network_for_era_2() -> Result<()> {
    restore_watcher_after_upgrade(Era::Two).await
}

/// The network file is of `first_era`, and no node serves the data that precedes the commit.
async fn restore_watcher_after_upgrade(first_era: Era) -> Result<()> {
    let mut fixture = Fixture::acquire().await;
    fixture.options.era_2 = build_era_parameters(first_era);
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let upgraded = devnet.upgrade_network(Era::NEWEST).await?;
    devnet.base_admin.set_block_interval(None).await?;
    mine_renewal(&devnet, WATCHER, 0).await?;
    devnet.kill_nodes(&devnet.config.list_members());
    devnet.erase_data(WATCHER)?;
    let tip = devnet.base_admin.mine_blocks(1).await?;

    devnet.start_node(WATCHER)?;
    let (client, admin) = (devnet.connect_node(WATCHER)?, devnet.connect_admin(WATCHER));
    wait_until("the guard answers on the public port", TIMEOUT, async || {
        Ok(client.call(&route::GET_BASE_STATUS, &[], &()).await?.tip.0 == tip)
    })
    .await?;
    let errors = [
        client.call(&route::GET_ERA, &[], &()).await.unwrap_err().into(),
        admin.get_network().await.unwrap_err(),
        run_upgrade(&devnet, WATCHER, &["--check"]).await.unwrap_err(),
    ];
    for error in errors.map(|error| format!("{error:#}")) {
        assert!(error.contains("the network's era"), "{error}");
    }
    let (_, burned) = mine_renewal(&devnet, WATCHER, tip - 1).await?;
    assert_eq!(burned, 0);

    devnet.list_operators().into_iter().try_for_each(|node| devnet.start_node(node))?;
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    let output = run_upgrade(&devnet, WATCHER, &[]).await?;
    assert!(output.contains("already runs"), "{output}");
    let fetch_era = async || Ok(Some(client.call(&route::GET_ERA, &[], &()).await?));
    let start = wait_for("the watcher names the era", TIMEOUT, fetch_era).await?;
    assert_eq!(start.as_ref(), upgraded.get_era_start());
    Ok(())
}

/// Only the renewals on the base ledger show that the backup is stale.
#[tokio::test(flavor = "multi_thread")]
async fn watcher_with_a_disk_of_era_1_replays_the_upgrade_before_it_signs() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let mut devnet = Devnet::start(build_config(&fixture)).await?;
    let directory = devnet.config.get_data_directory(WATCHER);
    let backup = directory.with_added_extension("backup");
    devnet.kill_nodes(&[WATCHER]);
    replace_directory(&directory, &backup)?;
    devnet.start_node(WATCHER)?;
    devnet.upgrade_network(Era::Two).await?;
    devnet.base_admin.set_block_interval(None).await?;
    mine_renewal(&devnet, WATCHER, 0).await?;
    devnet.kill_nodes(&devnet.config.list_members());
    devnet.erase_data(WATCHER)?;
    std::fs::rename(backup, directory)?;
    let log_file = devnet.config.get_log_file(WATCHER);
    std::fs::remove_file(&log_file)?;

    devnet.config.misbehaviours.insert(WATCHER, "without:settlement".to_owned());
    devnet.start_node(WATCHER)?;
    wait_until("the watcher finds its disk stale", TIMEOUT, async || {
        Ok(std::fs::read_to_string(&log_file)?.contains("the disk is empty or stale"))
    })
    .await
}
