//! An application for a seat costs only a refundable stake, so it must cost other nodes nothing.

use anyhow::{Context as _, Result, ensure};
use futures::future::join_all;
use tovana_chain::{Keys, ToBitcoin as _, ToProtocol as _};
use tovana_client::Client;
use tovana_client::api::route;
use tovana_dispute::setup::{ChannelSeed, Offer};
use tovana_guard::peer_requests::{Backup, ListBackups, OpenChannel, StoreLabels};
use tovana_harness::devnet::Devnet;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::{
    Action, Amount, Application, Digest, Endpoint, Role, RootProof, SignedAction, decode, encode,
};
use tovana_transport::peer;

use crate::dispute_adversary::{create_channel_root, create_output, offer_channel};
use crate::dispute_steps::{CHEATER, TIMEOUT, build_config, wait_for_final_import};
use crate::support::Fixture;

fn derive_applicant_keys(devnet: &Devnet) -> Keys {
    devnet.config.get_accounts().derive_account_keys(1)
}

/// Returns an application with a final claim tree root and the approval of every member.
async fn build_join(devnet: &Devnet, keys: &Keys, endpoint: Endpoint) -> Result<Action> {
    let genesis = &devnet.network.genesis;
    let root = create_output(devnet, &keys.claim, Amount::ZERO).await?;
    devnet.base_admin.mine_blocks(genesis.parameters.confirmations).await?;
    wait_for_final_import(devnet).await?;
    let (network_id, member) =
        (genesis.compute_network_id(), keys.build_member(Role::Operator, root));

    let digest = member.compute_approval_digest(&network_id);
    let approvers = devnet.config.list_members().into_iter();
    let approvers = approvers.map(|node| devnet.config.derive_keys(node).identity);
    let mut approvals: Vec<_> =
        approvers.map(|key| (key.get_address(), key.sign_digest(&digest))).collect();
    approvals.sort_by_key(|(address, _)| *address);

    let digest = member.compute_possession_digest(&network_id);
    let transaction = devnet.base.get_transaction(root.txid.to_bitcoin()).await?;
    let transaction = transaction.context("the root has no transaction")?.to_protocol().encode();
    Ok(Action::JoinWithProof {
        application: Box::new(Application { member, endpoint, approvals }),
        key_proof: keys.musig.sign_sighash(digest.0),
        root_proof: Box::new(RootProof {
            transaction,
            signature: keys.claim.sign_sighash(digest.0),
        }),
    })
}

/// Every seat is taken, so the applicant stays queued. Returns once it is a peer of every member.
async fn submit_application(devnet: &Devnet, url: String) -> Result<Keys> {
    let (keys, genesis) = (derive_applicant_keys(devnet), &devnet.network.genesis);
    let action = build_join(devnet, &keys, Endpoint { url, consensus_address: None }).await?;
    let join = SignedAction::sign(&genesis.compute_network_id(), &keys.identity, 0, action);
    Client::new(devnet.network.clone())?.submit(&join.into()).await?;
    let peers = devnet.connect_peers(keys.identity.clone())?;
    for member in &genesis.members {
        let call = async || Ok(Some(peers.call(&member.address, &ListBackups, TIMEOUT).await?));
        wait_for("a member knows the applicant", TIMEOUT, call).await?;
    }
    Ok(keys)
}

fn build_backup(id_byte: u8, byte_count: usize) -> Backup {
    decode(&encode(&([id_byte; 32], vec![0_u8; byte_count], [0_u8; 64]))).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_applicant_stores_nothing_and_an_operator_only_its_quota() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let keys = submit_application(&devnet, devnet.get_api_url(CHEATER)).await?;
    let (applicant, watcher) = (devnet.connect_peers(keys.identity)?, devnet.get_address(WATCHER));
    let operator = devnet.connect_peers(devnet.config.derive_keys(CHEATER).identity)?;

    let labels: StoreLabels = decode(&encode(&(Digest::ZERO, 0_u8, 0_u32, 0_u32)))?;
    let are_stored = [
        applicant.call(&watcher, &build_backup(0, 1), TIMEOUT).await.is_ok(),
        applicant.call(&watcher, &labels, TIMEOUT).await.is_ok(),
        operator.call(&watcher, &labels, TIMEOUT).await.is_ok(),
    ];
    let store = async |byte| operator.call(&watcher, &build_backup(byte, 4 << 20), TIMEOUT).await;
    let mut stored_count = 0;
    for first_byte in (0..12).step_by(3) {
        let results = join_all((first_byte..first_byte + 3).map(store)).await;
        stored_count += results.iter().flatten().count();
    }
    assert_eq!((are_stored, stored_count), ([false; 3], 8));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_applicant_gets_no_channel_in_either_direction() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let (offer_count, offer_counts) = tokio::sync::watch::channel(0);
    let count_offer = move |_, _, _: OpenChannel| {
        offer_count.send_modify(|count| *count += 1);
        std::future::pending()
    };
    let server = devnet.connect_peers(derive_applicant_keys(&devnet).identity)?;
    let routes = peer::route(&std::sync::Arc::new(server), count_offer);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, routes).into_future());
    let keys = submit_application(&devnet, url).await?;

    // Channel roots would be final after 7 blocks.
    let watcher = devnet.connect_node(WATCHER)?;
    let get_height =
        async || anyhow::Ok(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.height);
    let end_height = get_height().await?.add_blocks(40);
    wait_until("40 blocks settle", TIMEOUT, async || Ok(get_height().await? >= end_height)).await?;

    let (genesis, seed) = (&devnet.network.genesis, ChannelSeed::derive(&keys, &Digest::ZERO));
    let operator_keys = devnet.config.derive_keys(CHEATER);
    let root = create_channel_root(&devnet, &seed).await?;
    let accepted = offer_channel(&devnet, &operator_keys, WATCHER, &seed, root).await?.1;
    let offer = Offer::new(
        &genesis.compute_network_id(),
        &genesis.parameters,
        accepted.offer.terms.statement,
        accepted.offer.terms.claim_key,
        &keys.identity,
        &seed,
    )?;
    let offer = Offer { root_bond: accepted.offer.root_bond, ..offer };
    let peers = devnet.connect_peers(keys.identity)?;
    let result = peers.call(&devnet.get_address(WATCHER), &OpenChannel { offer }, TIMEOUT).await;
    let (error, offer_count) = (result.err().map(|it| it.to_string()), *offer_counts.borrow());
    ensure!(
        offer_count == 0 && error.as_ref().is_some_and(|it| it.contains("is neither a watcher")),
        "the applicant got {offer_count} offers, and its own got the error {error:?}"
    );
    Ok(())
}
