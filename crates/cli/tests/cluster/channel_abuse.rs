//! One faulty party sends valid channel calls to honest nodes, or answers theirs.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::task::block_in_place;
use tovana_chain::Keys;
use tovana_client::Client;
use tovana_dispute::setup::{Acceptance, ChannelSeed};
use tovana_guard::peer_requests::{
    AnnounceChannels, ConfirmChannel, FetchRejects, OpenChannel, RelayCall, SignRejects,
};
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::TxOut;
use tovana_protocol::registry::{Lease, Registry};
use tovana_protocol::{Action, Digest, Endpoint, SignedAction, decode, encode};
use tovana_transport::peer;

use crate::dispute_adversary::{
    certify_hidden_vault, create_channel_root, create_output, finalize_package, offer_channel,
    sign_spend,
};
use crate::dispute_steps::{CHEATER, TIMEOUT, build_config, deposit_vault, wait_for_final_import};
use crate::support::{Fixture, get_fees};

const HONEST_OPERATOR: NodeId = NodeId::Operator(1);

/// Starts a devnet whose leases outlast the test, since no node renews that of account 1.
async fn start_with_long_leases(fixture: &Fixture) -> Result<Devnet> {
    let mut config = build_config(fixture);
    config.parameters.cosigner_lease = 100_000;
    Devnet::start(config).await
}

/// Enters `keys` in the watcher registry, and waits until every member has imported that.
async fn register_standing_watcher(devnet: &Devnet, keys: &Keys) -> Result<()> {
    let (genesis, height) = (&devnet.network.genesis, devnet.base.get_tip_height().await?);
    let (network_id, registry) = (genesis.compute_network_id(), Registry::from_genesis(genesis));
    let settled = registry.get_last_committee().context("the registry is empty")?;
    let tag = Lease { height, settled, is_terminated: false }.sign(&network_id, &keys.identity);
    let fee_per_block = get_fees(devnet).standing_fee_per_block;
    let fee =
        registry.compute_lease_fee(&genesis.parameters, fee_per_block, &keys.get_address(), height);
    let coin = create_output(devnet, &keys.payout, fee).await?;
    let renewal = sign_spend((coin, fee), &keys.payout, tag.into_outputs(&network_id, fee).into());
    finalize_package(devnet, &[renewal]).await?;
    wait_for_final_import(devnet).await
}

/// Bonds account 1, which runs no node, and waits until every member has seen that.
async fn bond_standing_watcher(devnet: &Devnet) -> Result<Keys> {
    let keys = devnet.config.get_accounts().derive_account_keys(1);
    register_standing_watcher(devnet, &keys).await?;
    let endpoint = Endpoint { url: devnet.get_api_url(CHEATER), consensus_address: None };
    let network_id = devnet.network.genesis.compute_network_id();
    let bond = SignedAction::sign(&network_id, &keys.identity, 0, Action::BondWatcher { endpoint });
    Client::new(devnet.network.clone())?.submit(&bond.into()).await?;
    let peers = devnet.connect_peers(keys.identity.clone())?;
    let no_channels: AnnounceChannels = decode(&encode(&0_u32))?;
    for member in &devnet.network.genesis.members {
        let announce = async || Ok(Some(peers.call(&member.address, &no_channels, TIMEOUT).await?));
        wait_for("a member knows the standing watcher", TIMEOUT, announce).await?;
    }
    Ok(keys)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claimant_signs_nothing_from_a_stale_view_or_for_a_spent_root() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let (keys, claimant) =
        (devnet.config.derive_keys(WATCHER), devnet.get_address(HONEST_OPERATOR));
    let peers = devnet.connect_peers(keys.identity.clone())?;
    let mut channels = Vec::new();
    for byte in [1, 2] {
        let seed = ChannelSeed::derive(&keys, &Digest([byte; 32]));
        let root = create_channel_root(&devnet, &seed).await?;
        let (graph, request) = offer_channel(&devnet, &keys, HONEST_OPERATOR, &seed, root).await?;
        channels.push((graph, request, seed.derive_key(), root));
    }
    // The claimant stores only final blocks, and its stale view must show both bonds.
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    wait_for_final_import(&devnet).await?;
    let [(confirmed, confirmation, confirmed_key, root), (withheld, withheld_request, key, _)] =
        &channels[..]
    else {
        unreachable!()
    };
    peers.call(&claimant, confirmation, TIMEOUT).await?;
    let page: SignRejects = decode(&encode(&(confirmed.build_reject_tree().root, 0_u32)))?;
    peers.call(&claimant, &page, TIMEOUT).await?;

    // Both roots are spent while the claimant is down, and it restarts with no base ledger.
    devnet.kill_nodes(&[HONEST_OPERATOR]);
    let bond = devnet.network.genesis.parameters.channel_bond;
    let output = TxOut::to_key(key.get_output_key(), bond);
    let close = sign_spend((*root, bond), confirmed_key, vec![output]);
    finalize_package(&devnet, &[close, withheld.sign_challenge(key)]).await?;
    devnet.kill_nodes(&[NodeId::Base]);
    devnet.start_node(HONEST_OPERATOR)?;
    let wait_for_refusals = async |expected: [&str; 2]| {
        let poll = async || {
            let confirm = peers.call(&claimant, withheld_request, TIMEOUT).await.map(drop);
            let sign = peers.call(&claimant, &page, TIMEOUT).await.map(drop);
            let errors = [confirm, sign].map(|it| it.expect_err("the claimant signed").to_string());
            let mut pairs = errors.iter().zip(expected);
            ensure!(pairs.all(|(error, expected)| error.contains(expected)), "got {errors:?}");
            Ok(true)
        };
        wait_until(&format!("the claimant answers {expected:?}"), TIMEOUT, poll).await
    };
    wait_for_refusals(["catching up with the base ledger"; 2]).await?;
    devnet.start_node(NodeId::Base)?;
    wait_for_refusals(["is spent", "no channel has reject root"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relayed_call_is_served_during_a_flood_of_offers() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_with_long_leases(&fixture).await?;
    let (keys, claimant) =
        (bond_standing_watcher(&devnet).await?, devnet.get_address(HONEST_OPERATOR));
    devnet.base_admin.set_block_interval(None).await?;
    let seed = ChannelSeed::derive(&keys, &Digest::ZERO);
    let root = create_channel_root(&devnet, &seed).await?;
    let offer = offer_channel(&devnet, &keys, HONEST_OPERATOR, &seed, root).await?.1.offer;
    let (peers, request) = (devnet.connect_peers(keys.identity)?, OpenChannel { offer });

    let first_answer = tokio::sync::Notify::new();
    let repeat_offer = async |_| {
        loop {
            match peers.call(&claimant, &request, 4 * TIMEOUT).await {
                Ok(_) => first_answer.notify_one(),
                Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
            }
        }
    };
    let relay_offer = async {
        first_answer.notified().await;
        let relayed: RelayCall = decode(&encode(&(claimant, 0_u8, &request)))?;
        peers.call(&devnet.get_address(WATCHER), &relayed, TIMEOUT).await?;
        Ok(())
    };
    tokio::select! {
        result = relay_offer => result,
        _ = join_all((0..400).map(repeat_offer)) => unreachable!(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_from_strangers_leaves_the_blocking_threads_to_moves() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let (pid, _) = devnet.find_pids(WATCHER).context("the watcher is not running")?;
    let count_threads = || std::fs::read_dir(format!("/proc/{pid}/task")).map(Iterator::count);
    let initial_count = count_threads()?;
    let request: FetchRejects = decode(&encode(&([0_u8; 136], vec![0_u32; 1_024])))?;
    let connect = |byte| devnet.connect_peers(Keys::from_seed([byte; 32]).identity);
    let strangers = (1..=10).map(connect).collect::<Result<Vec<_>, _>>()?;
    let watcher = devnet.get_address(WATCHER);
    let calls = strangers.iter().cycle().take(600).map(|it| it.call(&watcher, &request, TIMEOUT));
    let mut responses: FuturesUnordered<_> = calls.collect();
    for _ in 0..100 {
        responses.next().await.transpose()?;
    }
    let thread_count = count_threads()?;
    ensure!(thread_count < initial_count + 64, "{initial_count} threads grew to {thread_count}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signer_relays_no_reject_page_of_an_unregistered_vault() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_with_long_leases(&fixture).await?;
    let vault = deposit_vault(&devnet).await?;
    let (keys, claimant) = (bond_standing_watcher(&devnet).await?, devnet.get_address(CHEATER));
    devnet.base_admin.set_block_interval(None).await?;
    // The claimant's own node takes no part in this vault, and so does not know its index.
    let page = certify_hidden_vault(&devnet, vault.index, 3_072).await?.0 / 256;

    let seed = ChannelSeed::derive(&keys, &Digest::ZERO);
    let root = create_channel_root(&devnet, &seed).await?;
    let request = offer_channel(&devnet, &keys, CHEATER, &seed, root).await?.1;
    let (peers, signer) = (devnet.connect_peers(keys.identity)?, devnet.get_address(WATCHER));
    let receipt = peers.call(&claimant, &request, TIMEOUT).await?;
    peers.call(&signer, &decode::<AnnounceChannels>(&encode(&vec![receipt]))?, TIMEOUT).await?;
    let relayed = encode(&(claimant, 2_u8, receipt.terms.reject_tree.root, page));
    let result = peers.call(&signer, &decode::<RelayCall>(&relayed)?, TIMEOUT).await;
    let error = result.err().context("the page was signed")?;
    ensure!(error.to_string().contains("has no vaults"), "the claimant is blamed: {error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claimant_that_gives_a_signer_other_labels_is_blamed_for_its_refusal() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = start_with_long_leases(&fixture).await?;
    let (keys, claimant) =
        (bond_standing_watcher(&devnet).await?, devnet.config.derive_keys(CHEATER));
    let seed = ChannelSeed::derive(&keys, &Digest::ZERO);
    let root = create_channel_root(&devnet, &seed).await?;
    let request = offer_channel(&devnet, &keys, CHEATER, &seed, root).await?.1;
    let mut label_keys = Keys::from_seed([9; 32]);
    label_keys.claim = claimant.claim;
    let [acceptance, other_acceptance] = [&claimant, &label_keys]
        .map(|keys| block_in_place(|| Acceptance::sign(&request.offer, keys).unwrap().0));

    // From here on, the claimant answers with the other labels and refuses each confirmation.
    devnet.kill_nodes(&[CHEATER]);
    let (call_count, mut call_counts) = tokio::sync::watch::channel(0);
    let answer = other_acceptance.clone();
    let open = move |_, _, _: OpenChannel| std::future::ready(Ok(answer.clone()));
    let confirm = move |_, _, request: ConfirmChannel| {
        let is_relayed = request.offer.terms.statement.channel_root == root;
        call_count.send_modify(|count| *count += u32::from(is_relayed));
        std::future::ready(Err(anyhow::anyhow!("the claimant refuses")))
    };
    let server = std::sync::Arc::new(devnet.connect_peers(claimant.identity.clone())?);
    let routes = peer::route(&server, open).merge(peer::route(&server, confirm));
    let listener = tokio::net::TcpListener::bind(devnet.get_listen_addresses(CHEATER).api).await?;
    tokio::spawn(axum::serve(listener, routes).into_future());

    let (peers, signer) = (devnet.connect_peers(keys.identity)?, devnet.get_address(WATCHER));
    for (acceptance, expected) in
        [(other_acceptance, "Dismiss signature 0 is invalid"), (acceptance, "the claimant refuses")]
    {
        let call: RelayCall =
            decode(&encode(&(claimant.get_address(), 3_u8, &request, acceptance)))?;
        let error = peers.call(&signer, &call, TIMEOUT).await.err().context("no refusal")?;
        ensure!(error.to_string().contains(expected), "{error}");
    }
    // A signer repeats a call only while it holds the claimant responsible.
    tokio::time::timeout(TIMEOUT, call_counts.wait_for(|count| *count >= 2)).await??;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_spends_the_root_of_a_relayed_confirmation_frames_no_claimant() -> Result<()>
{
    let fixture = Fixture::acquire().await;
    let devnet = start_with_long_leases(&fixture).await?;
    let (keys, claimant) =
        (bond_standing_watcher(&devnet).await?, devnet.config.derive_keys(HONEST_OPERATOR));
    let seed = ChannelSeed::derive(&keys, &Digest::ZERO);
    let root = create_channel_root(&devnet, &seed).await?;
    let request = offer_channel(&devnet, &keys, HONEST_OPERATOR, &seed, root).await?.1;
    let acceptance = block_in_place(|| Acceptance::sign(&request.offer, &claimant))?.0;

    devnet.kill_nodes(&[HONEST_OPERATOR]);
    let (peers, signer) = (devnet.connect_peers(keys.identity)?, devnet.get_address(WATCHER));
    let call: RelayCall = decode(&encode(&(claimant.get_address(), 3_u8, &request, acceptance)))?;
    let error = peers.call(&signer, &call, TIMEOUT).await.err().context("no refusal")?;
    ensure!(error.to_string().contains("the peer is unreachable"), "{error}");
    let (key, bond) = (seed.derive_key(), devnet.network.genesis.parameters.channel_bond);
    let output = TxOut::to_key(key.get_output_key(), bond);
    finalize_package(&devnet, &[sign_spend((root, bond), &key, vec![output])]).await?;

    // Without another operator, a vault has a quorum only if the signer accepts the claimant.
    devnet.start_node(HONEST_OPERATOR)?;
    wait_for_final_import(&devnet).await?;
    devnet.kill_nodes(&[NodeId::Operator(2)]);
    tokio::time::timeout(TIMEOUT, deposit_vault(&devnet))
        .await
        .context("deposits have stopped")?
        .map(drop)
}
