//! Under era 2, each channel's root holds a bond, which the winner of its game receives.

use anyhow::{Context as _, Result, ensure};
use bitcoin::{OutPoint, Txid};
use tovana_chain::ToBitcoin as _;
use tovana_dispute::graph::challenge::{ANCHOR_VOUT, VERDICT_VOUT};
use tovana_dispute::setup::{ChannelSeed, Offer, RootBond};
use tovana_guard::peer_requests::OpenChannel;
use tovana_harness::devnet::Devnet;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_for;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, Digest};

use crate::dispute_adversary::{create_channel_root, file_claims, finalize_package, offer_channel};
use crate::dispute_steps::{
    BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, deposit_vault, finalize_spend, find_challenge,
};
use crate::support::Fixture;

async fn start_devnet(fixture: &Fixture) -> Result<Devnet> {
    Devnet::start(build_config(fixture)).await
}

fn build_watcher_payment(devnet: &Devnet) -> bitcoin::TxOut {
    let key = devnet.config.derive_keys(WATCHER).payout.get_output_key();
    TxOut::to_key(key, devnet.network.genesis.parameters.channel_bond).to_bitcoin()
}

async fn require_payment_to_watcher(devnet: &Devnet, challenge_txid: Txid) -> Result<()> {
    let txid = finalize_spend(devnet, &[OutPoint::new(challenge_txid, VERDICT_VOUT)]).await?;
    let outputs = devnet.base.get_transaction(txid).await?.context("no transaction")?.output;
    ensure!(outputs.contains(&build_watcher_payment(devnet)), "the game ends with {outputs:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_channel_needs_a_bond_which_a_frivolous_challenge_pays_to_the_claimant() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let (keys, watcher) = (devnet.config.derive_keys(CHEATER), devnet.get_address(WATCHER));
    let (seed, parameters) =
        (ChannelSeed::derive(&keys, &Digest::ZERO), &devnet.network.genesis.parameters);
    let root = create_channel_root(&devnet, &seed).await?;
    let (graph, request) = offer_channel(&devnet, &keys, WATCHER, &seed, root).await?;

    let (peers, offer) = (devnet.connect_peers(keys.identity.clone())?, &request.offer);
    let bond = offer.root_bond.context("the offer has no bond")?;
    let replace_bond = |root_bond| Offer { root_bond, ..offer.clone() };
    let mut unfunded = offer.clone();
    unfunded.terms.channel_key = bond.challenger_key;
    for (offer, expected) in [
        (replace_bond(None), "root_bond.amount"),
        (replace_bond(Some(RootBond { amount: Amount(1), ..bond })), "root_bond.amount"),
        (
            replace_bond(Some(RootBond { claimant_key: bond.challenger_key, ..bond })),
            "claimant_key",
        ),
        (unfunded, "does not hold the bond"),
    ] {
        let result = peers.call(&watcher, &OpenChannel { offer }, TIMEOUT).await;
        let error = result.err().map(|error| error.to_string()).unwrap_or_default();
        ensure!(error.contains(expected), "the error is {error:?}; expected {expected:?}");
    }

    let confirm = async || Ok(Some(peers.call(&watcher, &request, TIMEOUT).await?));
    wait_for("the channel is confirmed", TIMEOUT, confirm).await?;
    finalize_package(&devnet, &[graph.sign_challenge(&seed.derive_key())]).await?;
    let challenge_txid = graph.get_challenge_txid().to_bitcoin();
    finalize_spend(&devnet, &[OutPoint::new(challenge_txid, ANCHOR_VOUT + 1)]).await?;
    devnet.base_admin.mine_blocks(parameters.select_timeout).await?;
    require_payment_to_watcher(&devnet, challenge_txid).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_recovers_the_bonds_of_lost_spares_and_of_a_won_game() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await?;
    let vault = deposit_vault(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&devnet.list_operators());
    file_claims(&devnet, [vault.index]).await?;
    let txid = wait_for("a Challenge is sent", TIMEOUT, async || find_challenge(&devnet).await);
    let txid = txid.await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.game_timeout + 1).await?;
    require_payment_to_watcher(&devnet, txid).await?;

    devnet.kill_nodes(&[WATCHER]);
    let directory = devnet.config.get_data_directory(WATCHER);
    std::fs::remove_dir_all(directory.with_extension("mirror"))?;
    std::fs::remove_dir_all(directory.join("records/held-channel-records"))?;
    std::fs::remove_dir_all(directory.join("records/pending-channels"))?;
    std::fs::remove_dir_all(directory.join("records/bonded-channel-roots"))?;
    std::fs::remove_file(directory.join("node.redb"))?;
    devnet.start_node(WATCHER)?;
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    // All the first roots are in one transaction, and the spares come last, before its change and its marker.
    let challenge = devnet.base.get_transaction(txid).await?.context("no Challenge")?;
    let roots_txid = challenge.input[0].previous_output.txid;
    let roots = devnet.base.get_transaction(roots_txid).await?.context("no roots")?;
    let spare_root = OutPoint::new(roots_txid, roots.output.len() as u32 - 3);
    let txid = finalize_spend(&devnet, &[spare_root]).await?;
    let spend = devnet.base.get_transaction(txid).await?.context("no root spend")?;
    assert_eq!(spend.output[0], build_watcher_payment(&devnet));
    Ok(())
}
