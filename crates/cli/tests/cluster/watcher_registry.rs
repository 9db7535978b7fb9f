//! The watcher registry and early settlement of era 2, on real processes.

use std::time::Duration;

use anyhow::{Context as _, bail};
use tovana_chain::{ToBitcoin as _, ToProtocol as _};
use tovana_client::api::{SettlementStatus, route};
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::misbehaviour::forged_checkpoint::ForgeCheckpoint;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::base::{Attestation, Tag};
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Amount, BaseHeight, Era, Segment};

use crate::dispute_steps::{BLOCK_INTERVAL, TIMEOUT, deposit_vault};
use crate::membership::{run_member, wait_for_output};
use crate::support::{EXECUTABLE, Fixture};
use crate::wallet_user::User;

const WATCHER: NodeId = NodeId::Watcher(0);
const FORGER: NodeId = NodeId::Operator(0);
const OPERATOR: NodeId = NodeId::Operator(1);
const STAKE: Amount = Amount(1_000_000_000);

/// It has the default windows, so that a checkpoint waits 720 blocks unless it settles early.
fn build_config(fixture: &Fixture) -> DevnetConfig {
    let config = DevnetConfig::new(&fixture.options.output_directory, EXECUTABLE);
    DevnetConfig {
        account_count: 1,
        starting_balance: Amount(4 * STAKE.0),
        block_interval: BLOCK_INTERVAL,
        has_challenging_operators: false,
        ..config
    }
}

fn open_wallet(devnet: &Devnet) -> anyhow::Result<Wallet> {
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    Ok(Wallet::new(client, devnet.config.get_accounts().derive_account_keys(0)))
}

async fn wait_for_settlement(devnet: &Devnet, node: NodeId) -> anyhow::Result<SettlementStatus> {
    let tip = devnet.base.get_tip_height().await?;
    let height = BaseHeight(tip.0 - devnet.network.genesis.parameters.get_finality_depth());
    wait_for(&format!("{node} has settled height {height}"), TIMEOUT, async || {
        let status = devnet.connect_node(node)?.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(Some(status).filter(|status| status.height >= height))
    })
    .await
}

async fn wait_for_mempool_tag(
    devnet: &Devnet,
    is_expected: impl Fn(&Tag) -> bool,
) -> anyhow::Result<Tag> {
    let url = format!("{}/mempool/txids", devnet.network.base_url);
    let client = reqwest::Client::builder().no_proxy().build()?;
    wait_for("the mempool has the expected tag", TIMEOUT, async || {
        for txid in client.get(&url).send().await?.json::<Vec<_>>().await? {
            let transaction = devnet.base.get_transaction(txid).await?;
            let tag = transaction.and_then(|it| Tag::from_transaction(&it.to_protocol()));
            if tag.as_ref().is_some_and(&is_expected) {
                return Ok(tag);
            }
        }
        Ok(None)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn watchers_join_and_leave_through_the_registry() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let (successor, standing) = (NodeId::Watcher(1), NodeId::Watcher(2));
    // More than the lease fee of 540,000, but the node keeps half as its fee reserve.
    let capital = [(standing, Amount(600_000))].into();
    let devnet =
        Devnet::start(DevnetConfig { spare_watcher_count: 2, capital, ..build_config(&fixture) })
            .await?;
    let (mut wallet, directory) = (open_wallet(&devnet)?, &devnet.config.directory);
    for node in [successor, standing] {
        devnet.start_node(node)?;
        wallet.transfer(devnet.get_address(node), STAKE).await?;
    }
    let bond = format!("bond --url {}", devnet.get_api_url(standing));
    wait_for_output(&devnet, standing, &bond, "in base coins, and its registry entry costs").await;
    let script_pubkey = devnet.config.derive_keys(standing).payout.build_script();
    // The lease fee and the reserve then leave nothing for the base fee.
    let value = bitcoin::Amount::from_sat(480_000);
    devnet
        .base_admin
        .request_coins(vec![bitcoin::TxOut { value, script_pubkey: script_pubkey.clone() }])
        .await?;
    wait_for_output(&devnet, standing, &bond, "could not pay 540000 for its registry entry").await;
    devnet
        .base_admin
        .request_coins(vec![bitcoin::TxOut { value: STAKE.to_bitcoin(), script_pubkey }; 8])
        .await?;
    wait_for_output(&devnet, standing, &bond, "standing watcher").await;

    let apply = async || run_member(&devnet, successor, "apply").await.map(Some);
    let application = wait_for("the watcher applies", TIMEOUT, apply).await?;
    std::fs::write(directory.join("application.json"), application)?;
    let mut join = format!("join --url {} --approvals", devnet.get_api_url(successor));
    for approver in devnet.list_operators().into_iter().chain([WATCHER]) {
        if approver == WATCHER {
            wait_for_output(&devnet, successor, &join, "has not approved this node").await;
        }
        let approval = run_member(&devnet, approver, "approve application.json").await?;
        std::fs::write(directory.join(format!("{approver}.json")), approval)?;
        join += &format!(" {approver}.json");
    }
    wait_for_output(&devnet, successor, &join, "seated").await;
    wait_for_output(&devnet, WATCHER, "leave", "left at base height").await;

    let snapshot =
        wallet.get_client().read_registry().await?.context("the network has no registry")?;
    let entries = snapshot.registry.list_entries().map(|entry| (entry.address, entry.kind));
    let expected = [(WATCHER, WatcherKind::Retired), (successor, WatcherKind::Cosigning)];
    assert_eq!(
        Vec::from_iter(entries),
        expected.map(|(node, kind)| (devnet.get_address(node), kind))
    );
    wait_until("the retirement has settled", TIMEOUT, async || {
        Ok(wait_for_settlement(&devnet, successor).await?.imported_height >= snapshot.height)
    })
    .await?;
    let parameters = &devnet.network.genesis.parameters;
    let delay_end = snapshot.height.add_blocks(parameters.get_admission_delay());
    while devnet.base.get_tip_height().await? < delay_end {
        devnet.base_admin.mine_blocks(parameters.lease_renewal_interval).await?;
        wait_for_settlement(&devnet, successor).await?;
    }
    deposit_vault(&devnet).await?;

    let user = User::restore_funded(&devnet, "wallet").await;
    wait_until("the command-line wallet has a copy of the registry", TIMEOUT, async || {
        user.run_wallet(&["balance"]).await;
        Ok(user.find_store_directory().join("account/watcher-registry.json").exists())
    })
    .await?;
    user.run_wallet(&["send", &devnet.get_address(OPERATOR).to_string(), "1"]).await;

    // The network file of genesis lacks the successor, and too few of its nodes are left for `refresh`.
    let mut network = devnet.network.clone();
    network
        .nodes
        .retain(|node| network.genesis.members.iter().any(|it| it.address == node.address));
    devnet.kill_nodes(&[&devnet.list_operators()[1..], &[WATCHER]].concat());
    let client = Client::new(network)?;
    client.read_registry().await?;
    wait_until("the client finds the successor", TIMEOUT, async || {
        let found = client.find_new_watchers().await;
        Ok(found.iter().map(|node| node.address).eq([devnet.get_address(successor)]))
    })
    .await?;
    Ok(())
}

/// Mines until a checkpoint above `height` is final, and returns its index.
async fn finalize_checkpoint(devnet: &Devnet, height: BaseHeight) -> anyhow::Result<u64> {
    let mut wallet = open_wallet(devnet)?;
    for _ in 0..devnet.network.genesis.parameters.availability_window / 4 {
        wallet.transfer(devnet.get_address(OPERATOR), Amount(1)).await?;
        devnet.base_admin.mine_blocks(1).await?;
        let last = wait_for_settlement(devnet, OPERATOR).await?.pending_checkpoints.pop();
        if let Some(checkpoint) = last.filter(|checkpoint| checkpoint.height > height) {
            return Ok(checkpoint.index);
        }
    }
    bail!("the operators posted no checkpoint above height {height}")
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoint_settles_early_only_once_the_watcher_has_attested() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet =
        Devnet::start(DevnetConfig { block_interval: None, ..build_config(&fixture) }).await?;
    devnet.kill_nodes(&[WATCHER]);
    let index = finalize_checkpoint(&devnet, devnet.base.get_tip_height().await?).await?;
    let is_pending_after = async |block_count| {
        devnet.base_admin.mine_blocks(block_count).await?;
        let status = wait_for_settlement(&devnet, OPERATOR).await?;
        anyhow::Ok(status.pending_checkpoints.iter().any(|checkpoint| checkpoint.index == index))
    };
    let early_blocks = build_era_parameters(Era::NEWEST).unwrap().early_window
        + devnet.network.genesis.parameters.confirmations;
    assert!(is_pending_after(2 * early_blocks).await?);

    devnet.start_node(WATCHER)?;
    loop {
        let tag = wait_for_mempool_tag(&devnet, |tag| matches!(tag, Tag::Attestation(_))).await?;
        devnet.base_admin.mine_blocks(1).await?;
        if matches!(tag, Tag::Attestation(it) if it.checkpoint_index >= index) {
            break;
        }
    }
    assert!(is_pending_after(early_blocks - 2).await?);
    // Its predecessors may take a few heights to execute.
    assert!(!is_pending_after(10).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_demands_withheld_data_once_every_watcher_has_attested() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = build_config(&fixture);
    config.block_interval = Some(Duration::from_millis(300));
    config.misbehaviours.insert(FORGER, "colluding".into());
    let devnet = Devnet::start(config).await?;
    devnet.kill_nodes(&[WATCHER]);
    let request = ForgeCheckpoint::new(&devnet, vec![Segment::Operations(vec![vec![0]])], true);
    let segment_count = devnet.call_node(FORGER, &request, TIMEOUT).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&[FORGER]);
    let find_forged = async || {
        let mut pending =
            wait_for_settlement(&devnet, OPERATOR).await?.pending_checkpoints.into_iter();
        pending.find(|it| it.segment_count == segment_count).context("the forgery is not pending")
    };
    let forged = find_forged().await?;

    let wallet =
        Wallet::new(Client::new(devnet.network.clone())?, devnet.config.derive_keys(WATCHER));
    let attestation = Attestation::sign(
        wallet.get_client().get_network_id(),
        &wallet.get_keys().identity,
        forged.index,
        forged.log_root,
    );
    let outputs = vec![Tag::Attestation(attestation).to_output().to_bitcoin()];
    devnet.base.broadcast(&wallet.sign_base_payment(outputs, Amount(1_000), &[]).await?).await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    wait_for_mempool_tag(&devnet, |tag| *tag == Tag::PaidDemand { checkpoint_index: forged.index })
        .await?;
    devnet
        .base_admin
        .mine_blocks(2 * build_era_parameters(Era::NEWEST).unwrap().early_window)
        .await?;
    assert!(find_forged().await?.missing_segment_count.is_some());
    Ok(())
}
