//! A client that looks for an upgrade.

use std::time::Duration;

use tovana_client::api::route;
use tovana_client::{Client, ClientError, Wallet};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::Tag;
use tovana_protocol::{
    Amount, BaseHeight, Commit, Digest, ERA_2_PROGRAM_ROOT, Era, EraParameters, EraStart,
    UpgradeTerms, VaultIndex,
};

use crate::fixture::{Fixture, WATCHER};
use crate::mock::Behaviour::Honest;
use crate::mock::{derive_keys, start_network_in_era};

/// Mines a commit to `era_parameters` that `signers` have signed. Returns what a node says of it.
async fn mine_commit(
    fixture: &Fixture,
    client: &Client,
    era_parameters: EraParameters,
    signers: &[u8],
) -> EraStart {
    let terms = UpgradeTerms {
        era_parameters,
        roster_height: BaseHeight(0),
        watcher_set: Digest::ZERO,
        first_vault_index: VaultIndex(7),
    };
    let poster = Wallet::new(client.clone(), derive_keys(WATCHER));
    let build_transaction = async |signatures| {
        let output = Tag::Commit(Commit { terms, signatures }.into()).to_output().to_bitcoin();
        poster.sign_base_payment(vec![output], Amount(100), &[]).await.unwrap()
    };
    let inputs = build_transaction(Vec::new()).await.to_protocol().inputs;
    let coins: Vec<_> = inputs.iter().map(|input| input.previous_output).collect();
    let digest = terms.compute_signed_digest(client.get_network_id(), &coins);
    let keys = signers.iter().map(|index| derive_keys(*index).identity);
    let signatures = keys.map(|key| (key.get_address(), key.sign_message(&digest.0))).collect();
    let transaction = build_transaction(signatures).await;
    fixture.confirm_transaction(&transaction).await;
    let (height, commit_txid) =
        (client.get_base_tip().await.unwrap(), transaction.to_protocol().compute_txid());
    EraStart { terms, commit_txid, height, program_height: height, registry_origin: None }
}

#[tokio::test]
async fn client_of_era_2_follows_only_a_final_commit_that_the_watchers_signed() {
    let (client, chain) = start_network_in_era(Era::Two, &[Honest; 5]).await;
    let fixture = Fixture::from_network((client.clone(), chain));
    let find_start = async |reported: &EraStart| {
        let response = serde_json::to_string(reported).unwrap();
        fixture.chain.lock().set_response(0..5, route::GET_ERA.path, &response);
        let network = client.find_upgraded_network().await.unwrap()?;
        assert_eq!(network.genesis.get_era(), Era::NEWEST);
        network.genesis.get_era_start().cloned()
    };
    let finalize_blocks = async || {
        fixture.admin.mine_blocks(client.get_parameters().get_finality_depth()).await.unwrap();
    };
    assert!(client.find_upgraded_network().await.unwrap().is_none(), "no node has answered");

    let newest = EraParameters::new(Digest::ZERO);
    let other_fees = EraParameters { fees: Default::default(), ..newest };
    for (era_parameters, signers) in [
        (newest, &[0, 1, 2, 3][..]),
        (other_fees, &[WATCHER]),
        (EraParameters::new(ERA_2_PROGRAM_ROOT), &[WATCHER]),
    ] {
        let mut start = mine_commit(&fixture, &client, era_parameters, signers).await;
        finalize_blocks().await;
        start.terms.era_parameters = newest;
        assert_eq!(find_start(&start).await, None, "{era_parameters:?} by {signers:?}");
    }
    let start = mine_commit(&fixture, &client, newest, &[WATCHER]).await;
    assert_eq!(find_start(&start).await, None, "the commit is not final");
    finalize_blocks().await;
    assert_eq!(find_start(&start).await, Some(start));
}

#[tokio::test]
async fn era_is_unknown_until_the_watchers_or_enough_nodes_answer() {
    // A mock node refuses this route unless a response is set.
    for (answering_nodes, is_known) in [(0..0, false), (0..1, false), (0..2, true), (4..5, true)] {
        let (client, chain) = start_network_in_era(Era::One, &[Honest; 5]).await;
        chain.lock().set_response(answering_nodes.clone(), route::GET_ERA.path, "null");
        let timeout = if is_known { Duration::from_secs(60) } else { Duration::ZERO };
        match client.with_timeout(timeout).find_upgraded_network().await {
            Ok(None) => assert!(is_known, "nodes {answering_nodes:?} decided the era"),
            Err(ClientError::Unavailable { .. }) => assert!(!is_known),
            result => panic!("unexpected result {result:?}"),
        }
    }
}
