//! A watcher with no quorum reports no balance that it knows to be outdated.

use std::time::Duration;

use anyhow::Result;
use tovana_client::api::{Account, ErrorCode, PendingCheckpoint, SettlementStatus, route};
use tovana_client::{Client, NodeError};
use tovana_harness::devnet::{BlockConsumer, Devnet, DevnetConfig, Links, NodeId};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Address, Amount, Operation, Receipt, SignedAction, encode};

use crate::damaged_files::kill_node;
use crate::support::{EXECUTABLE, Fixture};

const TIMEOUT: Duration = Duration::from_secs(180);
const PAYER: u64 = 0;
const IDLE_USER: u64 = 1;
const SIDE_PAYEE: u64 = 2;
const BASE_PAYEE: u64 = 3;

fn get_address(devnet: &Devnet, account_index: u64) -> Address {
    devnet.config.get_accounts().derive_account_key(account_index).get_address()
}

/// Returns `None` if the watcher answers `unavailable`.
async fn read_account(devnet: &Devnet, account_index: u64) -> Result<Option<Account>> {
    let address = get_address(devnet, account_index);
    match devnet.connect_node(WATCHER)?.call(&route::GET_ACCOUNT, &[&address], &()).await {
        Err(NodeError::Refused(error)) if error.code == ErrorCode::Unavailable => Ok(None),
        result => Ok(Some(result?)),
    }
}

async fn wait_for_payer_nonce(devnet: &Devnet, expected: Option<u64>) -> Result<()> {
    wait_until(&format!("the watcher reports nonce {expected:?}"), TIMEOUT, async || {
        Ok(read_account(devnet, PAYER).await?.map(|account| account.nonce) == expected)
    })
    .await
}

/// Mines one block at a time, each once the settlement of `node` has the previous one.
async fn mine_until(
    devnet: &Devnet,
    node: NodeId,
    condition: impl Fn(&SettlementStatus) -> bool,
) -> Result<()> {
    let client = devnet.connect_node(node)?;
    for _ in 0..4 * devnet.network.genesis.parameters.inclusion_timeout {
        devnet.base_admin.mine_blocks(1).await?;
        devnet.wait_for_final_block(node, &[BlockConsumer::Settlement]).await?;
        if condition(&client.call(&route::GET_SETTLEMENT, &[], &()).await?) {
            return Ok(());
        }
    }
    anyhow::bail!("the condition is false after 4 times inclusion_timeout")
}

/// Returns a devnet whose genesis has settled.
async fn start_devnet(fixture: &Fixture) -> Result<Devnet> {
    let config = DevnetConfig {
        account_count: 2,
        block_interval: None,
        has_challenging_operators: false,
        parameters: build_short_parameters(),
        era_2: fixture.options.era_2,
        ..DevnetConfig::new(&fixture.options.output_directory, EXECUTABLE)
    };
    let devnet = Devnet::start(config).await?;
    let height = devnet.base.get_tip_height().await?;
    mine_until(&devnet, WATCHER, |status| status.imported_height >= height).await?;
    Ok(devnet)
}

/// Signs the transfer of `PAYER` with nonce 0.
fn sign_transfer(devnet: &Devnet, recipient_index: u64) -> Operation {
    let key = devnet.config.get_accounts().derive_account_key(PAYER);
    let action =
        Action::Transfer { recipient: get_address(devnet, recipient_index), amount: Amount(400) };
    SignedAction::sign(&devnet.network.genesis.compute_network_id(), &key, 0, action).into()
}

async fn execute_transfer(devnet: &Devnet) -> Result<Receipt> {
    let (client, transfer) =
        (Client::new(devnet.network.clone())?, sign_transfer(devnet, SIDE_PAYEE));
    let submit = async || Ok(Some(client.submit(&transfer).await?));
    wait_for("the operators issue a receipt", TIMEOUT, submit).await
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_progress_reports_no_balance_that_the_unsettled_log_has_spent() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    execute_transfer(&devnet).await?;
    wait_for_payer_nonce(&devnet, Some(1)).await?;
    devnet.kill_nodes(&devnet.config.list_members());
    devnet.broadcast_tag(&Tag::Operations(Vec::new())).await?;
    devnet.seal_next_block().await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.inclusion_timeout + 20).await?;

    devnet.start_node(WATCHER)?;
    let read_idle_account = async || read_account(&devnet, IDLE_USER).await;
    wait_for("the settled ledger answers", TIMEOUT, read_idle_account).await?;
    assert_eq!(read_account(&devnet, PAYER).await?, None);
    assert_eq!(read_account(&devnet, SIDE_PAYEE).await?, None);
    let addresses = [IDLE_USER, PAYER].map(|index| get_address(&devnet, index)).to_vec();
    devnet.connect_node(WATCHER)?.call(&route::LIST_ACCOUNTS, &[], &addresses).await.unwrap_err();

    mine_until(&devnet, WATCHER, |status| {
        status.pending_checkpoints.last().is_some_and(|it| it.is_stored)
    })
    .await?;
    assert_eq!(read_account(&devnet, PAYER).await?, None);
    assert_eq!(read_account(&devnet, SIDE_PAYEE).await?, None);

    // Only the guard then has the transfer, as the data of the pending checkpoint.
    kill_node(&devnet, WATCHER).await?;
    std::fs::remove_dir_all(devnet.config.get_data_directory(WATCHER).join("replica"))?;
    devnet.start_node(WATCHER)?;
    let watcher = devnet.connect_node(WATCHER)?;
    let read_totals = async || Ok(Some(watcher.call(&route::GET_TOTALS, &[], &()).await?));
    wait_for("the settled ledger answers", TIMEOUT, read_totals).await?;
    assert_eq!(read_account(&devnet, PAYER).await?, None);
    mine_until(&devnet, WATCHER, |status| status.pending_checkpoints.is_empty()).await?;
    wait_for_payer_nonce(&devnet, Some(1)).await?;
    let read_payee = async || read_account(&devnet, SIDE_PAYEE).await;
    assert_eq!(wait_for("the watcher answers", TIMEOUT, read_payee).await?.balance, Amount(400));
    Ok(())
}

/// Returns a devnet whose synced watcher reaches every other process through the links.
async fn start_with_links(fixture: &Fixture) -> Result<(Devnet, Links)> {
    let (devnet, mut links) = (start_devnet(fixture).await?, Links::default());
    links.route_node(&devnet, WATCHER, |peer| devnet.get_listen_addresses(peer)).await?;
    devnet.restart_nodes(&[WATCHER])?;
    let watcher = devnet.connect_node(WATCHER)?;
    let is_synced = async || Ok(watcher.call(&route::GET_STATUS, &[], &()).await?.is_synced);
    wait_until("the watcher is synced", TIMEOUT, is_synced).await?;
    Ok((devnet, links))
}

/// Cuts the watcher off from the operators, and returns once its head is old.
async fn cut_operator_links(devnet: &Devnet, links: &Links) -> Result<()> {
    links.set_cuts(devnet.config.list_members().into_iter().map(|node| (node, WATCHER)).collect());
    let (watcher, payer) = (devnet.connect_node(WATCHER)?, get_address(devnet, PAYER));
    wait_until("the watcher has no recent block", TIMEOUT, async || {
        Ok(watcher.call(&route::LIST_HISTORY, &[&payer], &Default::default()).await.is_err())
    })
    .await
}

/// Like [`read_account`] for the nonce of `PAYER`, but does not accept a stale answer.
async fn read_nonce_over_http(devnet: &Devnet) -> Result<Option<u64>> {
    let (watcher, payer) = (devnet.connect_node(WATCHER)?, get_address(devnet, PAYER));
    let url = format!("{}/v1/accounts/{payer}", watcher.get_entry().api_url);
    let url = url.replace("https://", "http://");
    let response = reqwest::Client::builder().no_proxy().build()?.get(url).send().await?;
    if response.status() == reqwest::StatusCode::SERVICE_UNAVAILABLE {
        return Ok(None);
    }
    Ok(Some(response.json::<Account>().await?.nonce))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_watcher_reports_no_account_from_before_a_posted_certificate() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, links) = start_with_links(&fixture).await?;
    cut_operator_links(&devnet, &links).await?;
    assert_eq!(read_nonce_over_http(&devnet).await?, Some(0));

    let certified = execute_transfer(&devnet).await?.certified_header;
    let watcher = devnet.connect_node(WATCHER)?;
    watcher.call(&route::SUBMIT_CERTIFICATE, &[], &certified).await.unwrap_err();
    assert_eq!(read_nonce_over_http(&devnet).await?, None);
    let client = Client::new(devnet.network.clone())?;
    let exit_account = client.read_watcher_account(get_address(&devnet, PAYER)).await?.account;
    assert_eq!(exit_account.nonce, 0);

    links.set_cuts(Default::default());
    let is_current = async || Ok(read_nonce_over_http(&devnet).await? == Some(1));
    wait_until("the watcher has the transfer", TIMEOUT, is_current).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_watcher_reports_no_account_from_before_a_checkpoint() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, links) = start_with_links(&fixture).await?;
    cut_operator_links(&devnet, &links).await?;
    // The new blocks hold only imports, so nobody posts their certificates.
    let height = devnet.base.get_tip_height().await?;
    let confirmations = devnet.network.genesis.parameters.confirmations;
    mine_until(&devnet, WATCHER, |status| {
        let is_later = |it: &&PendingCheckpoint| it.height > height.add_blocks(confirmations);
        status.pending_checkpoints.iter().filter(is_later).count() >= 2
    })
    .await?;
    let is_refused = async || Ok(read_nonce_over_http(&devnet).await?.is_none());
    wait_until("the watcher answers unavailable", TIMEOUT, is_refused).await?;
    wait_for_payer_nonce(&devnet, Some(0)).await
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the watcher reports an old nonce")]
async fn a_cut_off_watcher_that_gets_no_certificate_reports_no_old_account() {
    let fixture = Fixture::acquire().await;
    let (devnet, links) = start_with_links(&fixture).await.unwrap();
    cut_operator_links(&devnet, &links).await.unwrap();
    // A posted transfer has no receipt, so the watcher gets no certificate.
    let transfer = encode(&sign_transfer(&devnet, BASE_PAYEE));
    devnet.broadcast_tag(&Tag::Operations(vec![transfer])).await.unwrap();
    // No checkpoint of the blocks that these make final can be final itself.
    let confirmations = devnet.network.genesis.parameters.confirmations;
    devnet.base_admin.mine_blocks(confirmations).await.unwrap();
    let client = Client::new(devnet.network.clone()).unwrap();
    let is_executed =
        async || Ok(client.get_unproved_account(get_address(&devnet, PAYER)).await?.nonce == 1);
    wait_until("the operators execute the transfer", TIMEOUT, is_executed).await.unwrap();
    let nonce = read_nonce_over_http(&devnet).await.unwrap();
    assert_ne!(nonce, Some(0), "the watcher reports an old nonce");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_is_cut_off_stops_reporting_accounts() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, links) = start_with_links(&fixture).await?;
    links.set_cuts(devnet.list_running_nodes().into_iter().map(|node| (node, WATCHER)).collect());
    execute_transfer(&devnet).await?;
    wait_for_payer_nonce(&devnet, None).await?;
    links.set_cuts(Default::default());
    wait_for_payer_nonce(&devnet, Some(1)).await
}

/// No block is mined after the restart, so forced progress does not end.
#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_that_returns_does_not_hide_the_order_of_forced_progress() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    execute_transfer(&devnet).await?;
    let (members, parameters) = (devnet.config.list_members(), &devnet.network.genesis.parameters);
    devnet.kill_nodes(&members);
    devnet
        .broadcast_tag(&Tag::Operations(vec![encode(&sign_transfer(&devnet, BASE_PAYEE))]))
        .await?;
    devnet.seal_next_block().await?;
    let tip = devnet.base_admin.mine_blocks(parameters.inclusion_timeout + 20).await?;

    devnet.restart_nodes(&members)?;
    let watcher = devnet.connect_node(WATCHER)?;
    wait_until("the head and settlement have every final block", TIMEOUT, async || {
        let head_height = watcher.call(&route::GET_STATUS, &[], &()).await?.base_height;
        let settled_height = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.height;
        Ok(head_height.min(settled_height).0 + parameters.confirmations > tip)
    })
    .await?;
    let read_payee = async || read_account(&devnet, BASE_PAYEE).await;
    assert_eq!(wait_for("the watcher answers", TIMEOUT, read_payee).await?.balance, Amount(400));
    Ok(())
}
