//! Duties that must go on while the replica follows a fork, or nothing at all.

use std::time::Duration;

use anyhow::{Context as _, Result};
use tovana_base::Congestion;
use tovana_chain::ToBitcoin;
use tovana_client::Wallet;
use tovana_client::api::{WithdrawalState, route};
use tovana_guard::health::Duty;
use tovana_harness::devnet::NodeId;
use tovana_harness::misbehaviour::forged_checkpoint::{ForgeCheckpoint, ReadSettledLedger};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::{Action, Amount, Operation, Segment, SignedAction, Vault, encode};

use crate::payout_network::{AMOUNT, Network};
use crate::support::Fixture;
use crate::watcher_disk_loss::wait_for_watcher_status;

const TIMEOUT: Duration = Duration::from_secs(180);
const FORGER: NodeId = NodeId::Operator(0);

async fn deposit_vault(network: &Network, account_index: u64) -> Result<Vault> {
    let keys = network.devnet.config.get_accounts().derive_account_keys(account_index);
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(2 * AMOUNT.0));
    network.devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
    let deposit = Wallet::new(network.client.clone(), keys).deposit(AMOUNT, |_| {}).await?;
    deposit.list_vaults().next().cloned().context("the deposit has no vault")
}

/// Checkpoints a log in which the watcher redeems `vault`. Its Claim is then true in the settled
/// ledger, and slashes it in the log that the operators extend.
async fn forge_redeem(network: &Network, vault: &Vault) -> Result<()> {
    let Network { devnet, client } = network;
    let (sender, watcher) = (
        devnet.config.get_accounts().derive_account_key(0),
        devnet.config.derive_keys(WATCHER).identity,
    );
    let transfer = Action::Transfer { recipient: watcher.get_address(), amount: vault.amount };
    let mut operations = Vec::new();
    for (key, action) in
        [(sender, transfer), (watcher, Action::Redeem { vault_indexes: vec![vault.index] })]
    {
        let nonce = client.get_unproved_account(key.get_address()).await?.nonce;
        operations.push(encode(&Operation::from(SignedAction::sign(
            client.get_network_id(),
            &key,
            nonce,
            action,
        ))));
    }
    let request = ForgeCheckpoint::new(devnet, vec![Segment::Operations(operations)], false);
    devnet.call_node(FORGER, &request, TIMEOUT).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_that_a_fork_has_slashed_pays_an_exit_and_redeems() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.parameters = build_short_parameters();
    // With no Release, the watcher files a Claim.
    config.misbehaviours.extend(
        (1..4).map(|index| (NodeId::Operator(index), "without:payer,release-signer".into())),
    );
    config.misbehaviours.insert(FORGER, "colluding".into());
    // Enough for its stake and its fees, and too little to pay the exit.
    config.capital.insert(
        FORGER,
        Amount(
            config.parameters.operator_stake.0
                + config.parameters.challenge_reward.0
                + AMOUNT.0 / 2,
        ),
    );
    let network = Network::start(config).await?;
    let (devnet, admin) = (&network.devnet, &network.devnet.base_admin);
    let address = devnet.get_address(WATCHER);

    admin.set_block_interval(Some(Duration::from_millis(100))).await?;
    let vaults = [deposit_vault(&network, 0).await?, deposit_vault(&network, 1).await?];
    forge_redeem(&network, &vaults[0]).await?;
    let mut height = 0;
    wait_until("the watcher's Claim is final", TIMEOUT, async || {
        let mut tags = Vec::new();
        while height + devnet.config.parameters.confirmations
            < devnet.base.get_tip_height().await?.0
        {
            height += 1;
            tags.extend(network.list_tags(height).await?);
        }
        Ok(tags.iter().any(|tag| matches!(tag, Tag::Claim { .. })))
    })
    .await?;

    let request = network.sign_request(2, 5_000).await?;
    network.post_forced_exit(&request).await?;
    devnet.mine_without_absence(devnet.config.parameters.inclusion_timeout).await?;
    assert_eq!(network.wait_for_payout(&request, None).await?.1, address);
    let read = ReadSettledLedger { addresses: Vec::new(), vault_indexes: vec![vaults[1].index] };
    wait_until("the watcher redeems its credit", TIMEOUT, async || {
        let record = devnet.call_node(FORGER, &read, TIMEOUT).await?.vaults.pop().flatten();
        Ok(record.is_some_and(|record| record.status.get_assignee() == Some(address)))
    })
    .await
}

/// Only in era 1 does a pending withdrawal expire.
#[tokio::test(flavor = "multi_thread")]
async fn watcher_posts_the_proof_of_an_unpaid_exit_before_it_expires() -> Result<()> {
    const LIFETIME_BLOCKS: u32 = 240;
    let fixture = Fixture::acquire_era_1().await;
    let mut config = fixture.options.build_devnet_config();
    config.parameters = build_short_parameters();
    let members = config.list_members().into_iter();
    config.misbehaviours =
        members.map(|node| (node, "without:payer,connector-proofs".into())).collect();
    let network = Network::start(config).await?;
    let request = network.sign_request(0, LIFETIME_BLOCKS).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.mine_blocks(LIFETIME_BLOCKS + 10).await?;

    let SignedAction { sender, nonce, .. } = &request.signed;
    let watcher = network.devnet.connect_node(WATCHER)?;
    let status = watcher.call(&route::GET_WITHDRAWAL, &[sender, nonce], &()).await?;
    assert_eq!(status.state, WithdrawalState::Pending);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_post_heartbeats_while_there_is_no_quorum() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.parameters.silence_timeout = 200;
    let network = Network::start(config).await?;
    network.devnet.kill_nodes(&[2, 3].map(NodeId::Operator));
    // This one's replica never syncs.
    network.devnet.kill_nodes(&[NodeId::Operator(1)]);
    network.devnet.start_node(NodeId::Operator(1))?;
    for _ in 0..2 {
        network.devnet.base_admin.mine_blocks(100).await?;
        let mut silent: Vec<_> = network.list_operators().take(2).collect();
        wait_until("both operators post a heartbeat", TIMEOUT, async || {
            for tag in network.list_tags(network.devnet.base_admin.mine_blocks(1).await?).await? {
                silent.retain(
                    |address| !matches!(&tag, Tag::LeaseRenewal(it) if it.watcher == *address),
                );
            }
            Ok(silent.is_empty())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lease_renewal_that_cannot_confirm_is_reported_until_one_does() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Network::start(fixture.options.build_devnet_config()).await?.devnet;
    // The watcher cannot afford this fee rate.
    let fee_rate = 100_000_000_000;
    let congestion = Congestion {
        initial_fee_rate: fee_rate,
        fee_rate_increase_per_block: 0,
        max_fee_rate: fee_rate,
    };
    for congestion in [Some(congestion), None] {
        let is_expected = congestion.is_some();
        devnet.base_admin.set_congestion(congestion).await?;
        wait_until("the lease duty follows the congestion", TIMEOUT, async || {
            devnet.base_admin.mine_blocks(1).await?;
            let status = wait_for_watcher_status(&devnet, "the watcher answers", |_| true).await?;
            Ok(status.failing_duties.contains_key(&Duty::Lease) == is_expected)
        })
        .await?;
    }
    Ok(())
}
