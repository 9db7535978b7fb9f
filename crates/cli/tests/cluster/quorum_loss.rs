//! What the remaining nodes do once operators are gone for good.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use tovana_client::Client;
use tovana_client::api::{
    CURSORS_PER_SEGMENT, HeaderQuery, SettlementStatus, StatementQuery, route,
};
use tovana_harness::devnet::{BlockConsumer, Devnet};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::base::{Tag, WatcherDemand};
use tovana_protocol::{Action, Amount, BaseHeight, Era, Header, Receipt, SignedAction};

use crate::support::Fixture;

const TIMEOUT: Duration = Duration::from_secs(180);
const MAX_BLOCK_COUNT: u32 = 2_000;

/// Mines each block only after every guard has settled the last final one.
pub async fn mine_until(
    devnet: &Devnet,
    condition: impl Fn(&SettlementStatus) -> bool,
) -> Result<()> {
    let first_member = devnet.connect_node(devnet.list_running_nodes()[1])?;
    let mut block_count = 0;
    loop {
        devnet.mine_in_lockstep(block_count, &[BlockConsumer::Settlement]).await?;
        let status = first_member.call(&route::GET_SETTLEMENT, &[], &()).await?;
        if condition(&status) {
            return Ok(());
        }
        ensure!(status.height.0 < MAX_BLOCK_COUNT, "the condition never held: {status:?}");
        block_count = 2;
    }
}

pub async fn execute_transfer(devnet: &Devnet, client: &Client, nonce: u64) -> Result<Receipt> {
    let [key, recipient] = [0, 1].map(|it| devnet.config.get_accounts().derive_account_key(it));
    let action = Action::Transfer { recipient: recipient.get_address(), amount: Amount(1) };
    let transfer = SignedAction::sign(client.get_network_id(), &key, nonce, action).into();
    wait_for("a receipt is issued", TIMEOUT, async || Ok(Some(client.submit(&transfer).await?)))
        .await
}

pub async fn start_seven_operators(fixture: &mut Fixture) -> Result<Devnet> {
    let (options, era_2) = (&mut fixture.options, build_era_parameters(Era::NEWEST).unwrap());
    (options.operator_count, options.era_2) = (7, Some(era_2));
    let parameters = &mut options.parameters;
    (parameters.inclusion_timeout, parameters.silence_timeout, parameters.epoch_length) =
        (240, 200, 60);
    let mut config = options.build_bridge_config();
    (config.block_interval, config.has_challenging_operators) = (None, false);
    Devnet::start(config).await
}

/// Mines until a base block has a takeover, which is not final yet. Returns its header.
async fn mine_takeover(devnet: &Devnet) -> Result<Header> {
    let mut height = devnet.base.get_tip_height().await?;
    loop {
        ensure!(height.0 < MAX_BLOCK_COUNT, "no block up to height {height} has a takeover");
        height = BaseHeight(devnet.base_admin.mine_blocks(1).await?);
        mine_until(devnet, |_| true).await?;
        let block = devnet.base.get_block(height).await?.context("the mined block is missing")?;
        // Votes from before an epoch boundary are void after it.
        let epoch_length = devnet.network.genesis.parameters.epoch_length;
        let boundary = BaseHeight((height.0 - 1) / epoch_length * epoch_length);
        for output in block.txdata.iter().filter_map(|transaction| transaction.output.last()) {
            if let Some(Tag::Takeover(takeover)) = Tag::from_script(output.script_pubkey.as_bytes())
                && takeover.certified_header.header.base_height == boundary
            {
                return Ok(takeover.certified_header.header);
            }
        }
    }
}

fn count_rollovers(devnet: &Devnet) -> Result<usize> {
    let count = |node| {
        let log = std::fs::read_to_string(devnet.config.get_log_file(node))?;
        Ok(log.matches("depositing to roll vaults over").count())
    };
    devnet.config.list_members().into_iter().map(count).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_of_a_quorum_that_returns_during_a_takeover_are_not_served() -> Result<()> {
    let mut fixture = Fixture::acquire().await;
    let devnet = start_seven_operators(&mut fixture).await?;
    let (client, operators) = (Client::new(devnet.network.clone())?, devnet.list_operators());
    execute_transfer(&devnet, &client, 0).await?;
    devnet.kill_nodes(&operators[..3]);
    mine_until(&devnet, |status| status.is_forced).await?;
    let takeover = mine_takeover(&devnet).await?;
    for survivor in &operators[3..] {
        devnet.connect_admin(*survivor).set_full_rollover(true).await?;
    }

    devnet.restart_nodes(&operators[..3])?;
    let depth = devnet.network.genesis.parameters.get_finality_depth();
    let final_height = BaseHeight(devnet.base.get_tip_height().await?.0 - depth);
    let end = Some((takeover.segment_count + 1) * CURSORS_PER_SEGMENT);
    let query = StatementQuery { end, ..Default::default() };
    for id in devnet.config.list_members() {
        let node = devnet.connect_node(id)?;
        wait_until("the old committee has imported every final block", TIMEOUT, async || {
            Ok(node.call(&route::GET_STATUS, &[], &()).await?.base_height == final_height)
        })
        .await?;
        let header = node.call(&route::FIND_HEADER, &[], &HeaderQuery { before_ms: None }).await;
        ensure!(header.is_err(), "{id} serves a header that the takeover drops");
        let page = node.call(&route::LIST_STATEMENT_ENTRIES, &[], &query).await;
        ensure!(page.is_err(), "{id} serves a statement page that the takeover drops");
    }
    ensure!(count_rollovers(&devnet)? == 0, "a node presigns a rollover that it cannot register");

    mine_until(&devnet, |status| !status.is_forced).await?;
    let header = execute_transfer(&devnet, &client, 1).await?.certified_header.header;
    ensure!(header.epoch > takeover.epoch, "the takeover had no effect");
    mine_until(&devnet, |_| count_rollovers(&devnet).is_ok_and(|count| count > 0)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn four_of_seven_operators_resume_and_keep_the_last_receipt() -> Result<()> {
    let mut fixture = Fixture::acquire().await;
    let devnet = start_seven_operators(&mut fixture).await?;
    let client = Client::new(devnet.network.clone())?;
    let first = execute_transfer(&devnet, &client, 0).await?;
    let (watcher, id) = (devnet.connect_node(WATCHER)?, first.operation.compute_id());
    let is_stored = async |id| Ok(watcher.call(&route::GET_RECEIPT, &[&id], &()).await.is_ok());
    wait_until("a survivor has stored the receipt", TIMEOUT, async || is_stored(id).await).await?;
    let operators = devnet.list_operators();
    devnet.kill_nodes(&operators[..3]);

    mine_until(&devnet, |status| status.is_forced).await?;
    mine_until(&devnet, |status| !status.is_forced).await?;
    execute_transfer(&devnet, &client, 1).await?;

    devnet.kill_nodes(&[operators[3]]);
    devnet.erase_data(operators[3])?;
    devnet.restart_nodes(&operators[3..])?;
    let last = execute_transfer(&devnet, &client, 2).await?;
    client.verify_offline_receipt(&client.get_verifier().export_receipt(last.clone())).await?;
    for node in [WATCHER, operators[3]] {
        let node = devnet.connect_node(node)?;
        for id in [id, last.operation.compute_id()] {
            let fetch = async || Ok(Some(node.call(&route::GET_RECEIPT, &[&id], &()).await?));
            wait_for("the node proves the transfer", TIMEOUT, fetch).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_posts_an_honest_checkpoint_that_is_demanded_with_no_operator_left() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_bridge_config();
    (config.block_interval, config.has_challenging_operators) = (None, false);
    // Leaves a slow poster many blocks.
    (config.parameters.availability_window, config.parameters.max_availability_delay) = (100, 180);
    let devnet = Devnet::start(config).await?;
    let receipt = execute_transfer(&devnet, &Client::new(devnet.network.clone())?, 0).await?;
    let index = receipt.proof.segment_proof.leaf_index;
    mine_until(&devnet, |it| it.pending_checkpoints.iter().any(|it| it.segment_count > index))
        .await?;
    let watcher = devnet.connect_node(WATCHER)?;
    let id = receipt.operation.compute_id();
    let height = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.height;
    wait_until("the watcher has the checkpoints", TIMEOUT, async || {
        let status = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
        let head = watcher.call(&route::GET_RECEIPT, &[&id], &()).await?.certified_header.header;
        Ok(head.base_height >= height && status.pending_checkpoints.iter().all(|it| it.is_stored))
    })
    .await?;
    devnet.kill_nodes(&devnet.list_operators());

    let is_demanded = |status: &SettlementStatus| {
        status.pending_checkpoints.iter().any(|it| it.missing_segment_count.is_some())
    };
    let (network_id, keys) =
        (devnet.network.genesis.compute_network_id(), devnet.config.derive_keys(WATCHER));
    let demand = WatcherDemand::sign(&network_id, &keys.identity, 0, u64::MAX);
    devnet.broadcast_tag(&Tag::WatcherDemand(demand)).await?;
    mine_until(&devnet, is_demanded).await?;
    mine_until(&devnet, |it| it.segment_count > index || it.pending_checkpoints.is_empty()).await?;
    assert!(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.segment_count > index);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn scenario_passes() {
    Fixture::acquire().await.pass_scenario("quorum-loss").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scenario_passes_beside_a_faulty_watcher() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.has_faulty_watcher = true;
    fixture.pass_scenario("quorum-loss").await;
}
