//! A flood of free requests costs a node its budget, and keeps out nobody who has a balance.

use anyhow::Result;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tovana_bridge::{DepositRequest, DepositTerms, MAX_DEPOSIT_VAULTS};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_client::NodeError;
use tovana_client::api::{ConnectorRequest, ErrorCode, SpareConnectorRequest, route};
use tovana_harness::devnet::{BlockConsumer, DevnetConfig, NodeId};
use tovana_harness::wait::wait_for;
use tovana_protocol::base::{OutPoint, OutputKey, TxOut};
use tovana_protocol::{Amount, DepositPurpose, Digest, Domain};

use crate::dispute_steps::TIMEOUT;
use crate::payout_network::Network;
use crate::support::Fixture;

const FIRST_COME_BUDGET: usize = 16_384;

fn derive_key(index: usize) -> OutputKey {
    OutputKey(Digest::hash_value(Domain::KeyDerivation, &index).0)
}

fn get_code(error: NodeError) -> Option<ErrorCode> {
    match error {
        NodeError::Refused(error) => Some(error.code),
        _ => None,
    }
}

/// The request's coin confirms in the next block.
async fn sign_deposit(
    network: &Network,
    account_index: u64,
    amount: Amount,
) -> Result<DepositRequest> {
    let keys = network.devnet.config.get_accounts().derive_account_keys(account_index);
    let coin = TxOut::to_key(keys.payout.get_output_key(), amount).to_bitcoin();
    let txid = network.devnet.base_admin.request_coins(vec![coin]).await?.to_protocol();
    let terms = DepositTerms {
        inputs: vec![OutPoint { txid, vout: 0 }],
        amount,
        recipient: keys.get_address(),
        purpose: DepositPurpose::Balance,
        change_key: keys.payout.get_output_key(),
        change_amount: Amount::ZERO,
    };
    Ok(DepositRequest::sign(network.client.get_network_id(), terms, &keys.payout))
}

/// Only era 1's budget allows a long queue. `deposit_permits` tests that of era 2.
#[tokio::test(flavor = "multi_thread")]
async fn deposit_overtakes_unfunded_requests_that_used_up_their_budget() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    let node = network.devnet.connect_node(NodeId::Operator(0))?;
    let funded = sign_deposit(&network, 0, Amount(250_000)).await?;
    network.mine_blocks(1).await?;
    let vault_amount = network.client.get_parameters().max_vault_amount;
    let amount = Amount(vault_amount.0 * u64::from(MAX_DEPOSIT_VAULTS));
    let mut unfunded = Vec::new();
    for account_index in 1..=75 {
        unfunded.push(sign_deposit(&network, account_index, amount).await?);
    }

    // More indexes than the allocator gives one coordinator. No block refills them.
    let requests = unfunded.iter().cycle().take(300);
    let mut flood: FuturesUnordered<_> =
        requests.map(|request| node.call(&route::REQUEST_DEPOSIT, &[], request)).collect();
    let mut errors = flood.by_ref().filter_map(|result| std::future::ready(result.err()));
    assert_eq!(errors.next().await.and_then(get_code), Some(ErrorCode::RateLimited));
    node.call(&route::REQUEST_DEPOSIT, &[], &funded).await.map(|response| {
        let index = response.certificates[0].vault.index;
        assert!(index.0 < 4_096, "the deposit waited for {index} vaults");
    })?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn spares_share_one_post_in_ten_blocks_unless_a_withdrawal_needs_one() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = fixture.options.build_devnet_config();
    let network =
        Network::start(DevnetConfig { has_challenging_operators: false, ..config }).await?;
    let (devnet, client) = (&network.devnet, &network.client);
    let node = &devnet.connect_node(NodeId::Operator(0))?;
    let request_spare = async |index| {
        let request = SpareConnectorRequest { key: derive_key(index) };
        node.call(&route::REQUEST_SPARE_CONNECTOR, &[], &request).await
    };
    let wait_for_post = async |index| {
        wait_for("the connector is posted", TIMEOUT, async || {
            Ok(client.list_coins(derive_key(index)).await?.first().map(|it| it.outpoint.txid))
        })
        .await
    };
    let mine_block = async || devnet.mine_in_lockstep(1, &BlockConsumer::ALL).await;

    mine_block().await?;
    request_spare(0).await?;
    wait_for_post(0).await?;
    for index in 1..=9 {
        mine_block().await?;
        request_spare(index).await?;
    }
    assert_eq!(client.list_coins(derive_key(1)).await?, []);
    mine_block().await?;
    assert_eq!(wait_for_post(1).await?, wait_for_post(9).await?);

    mine_block().await?;
    request_spare(10).await?;
    request_spare(11).await?;
    let account_key = devnet.config.get_accounts().derive_account_key(0);
    let request = ConnectorRequest::sign(client.get_network_id(), &account_key, 0, derive_key(10));
    if let Err(error) = node.call(&route::REQUEST_CONNECTOR, &[], &request).await {
        assert_eq!(get_code(error), Some(ErrorCode::Timeout));
    }
    assert_eq!(wait_for_post(10).await?, wait_for_post(11).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn account_gets_a_connector_after_strangers_use_up_their_budget() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    network.mine_blocks(1).await?;
    let node = &network.devnet.connect_node(NodeId::Watcher(0))?;

    let requests = stream::iter(0..FIRST_COME_BUDGET + 100).map(async |index| {
        let request = SpareConnectorRequest { key: derive_key(index) };
        node.call(&route::REQUEST_SPARE_CONNECTOR, &[], &request).await.err().map(get_code)
    });
    let errors: Vec<_> =
        requests.buffer_unordered(16).filter_map(std::future::ready).collect().await;
    assert_eq!(errors, [Some(ErrorCode::RateLimited); 100]);

    let account_key = network.devnet.config.get_accounts().derive_account_key(0);
    let request = ConnectorRequest::sign(
        network.client.get_network_id(),
        &account_key,
        0,
        derive_key(usize::MAX),
    );
    // A timeout means that it is queued until the next block.
    if let Err(error) = node.call(&route::REQUEST_CONNECTOR, &[], &request).await {
        assert_eq!(get_code(error), Some(ErrorCode::Timeout));
    }
    network
        .devnet
        .base_admin
        .set_block_interval(Some(std::time::Duration::from_millis(100)))
        .await?;
    assert_eq!(node.call(&route::REQUEST_CONNECTOR, &[], &request).await?.key, request.key);
    Ok(())
}
