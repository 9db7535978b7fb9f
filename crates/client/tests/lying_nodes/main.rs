//! The SDK against nodes that lie, stall and lose answers.

mod clock_skew;
mod custody;
mod deposits;
mod eras;
mod fixture;
mod forged_proofs;
mod limits;
mod mock;
mod payouts;
mod refusals;
mod registry;
mod statements;
mod takeovers;
mod watchers;
mod withdrawals;

use std::time::Duration;

use bytes::BytesMut;
use mock::Behaviour::{self, *};
use mock::{STARTING_BALANCE, build_event, derive_keys, start_network};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_client::api::ErrorCode;
use tovana_client::api::batch::BatchEvent;
use tovana_client::{Client, ClientError, Wallet};
use tovana_protocol::{Action, Address, Amount, Operation, Role, SignedAction, encode};

const RECIPIENT: Address = Address([1; 32]);
const FAULTS: [Behaviour; 8] = [
    Unavailable,
    Stalled,
    LosesAnswers,
    Refuses,
    ForgesReceipts,
    ReplaysReceipts,
    SendsGarbage,
    Overloaded,
];

fn create_wallet(client: &Client) -> Wallet {
    Wallet::new(client.clone(), derive_keys(200))
}

#[tokio::test]
async fn each_transfer_executes_once_whatever_a_third_of_the_operators_do() {
    let run_transfers = async |fault| {
        let (client, chain) =
            start_network(&[fault, Honest, Honest, fault, Honest, Honest, Honest, Honest]).await;
        for count in 1..=12 {
            // A new client has not learned which nodes to avoid.
            let mut wallet = create_wallet(&Client::new(client.get_network().clone()).unwrap());
            let receipt = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
            assert_eq!(chain.lock().receipts.last(), Some(&receipt), "{fault:?}");
            assert_eq!(chain.lock().receipts.len(), count, "{fault:?}");
        }
    };
    futures::future::join_all(FAULTS.map(run_transfers)).await;
}

#[tokio::test]
async fn forged_receipts_from_every_node_are_never_accepted() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client.with_timeout(Duration::from_secs(1)));
    wallet.advance_nonce(0);
    chain.lock().behaviours.fill(ForgesReceipts);
    let error = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap_err();
    assert!(matches!(error, ClientError::Unacknowledged { .. }), "{error}");
}

#[tokio::test]
async fn overload_is_reported_only_on_request() {
    let (client, _) = start_network(&[Overloaded, Honest, Honest, Honest, Honest]).await;
    let action = Action::Transfer { recipient: RECIPIENT, amount: Amount(1) };
    let signed = SignedAction::sign(client.get_network_id(), &derive_keys(200).identity, 0, action);
    let start = || client.start_submission(vec![encode(&Operation::from(signed.clone()))], 0);
    let reported = start().report_overload().receive_resolutions().await.unwrap();
    assert_eq!(reported[0].1.as_ref().unwrap_err().code, ErrorCode::Overloaded);
    assert!(start().receive_resolutions().await.unwrap()[0].1.is_ok());
}

#[tokio::test]
async fn overdraft_is_refused_and_leaves_the_nonce_free() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client);
    let error = wallet.transfer(RECIPIENT, Amount(STARTING_BALANCE.0 + 1)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::InsufficientBalance));
    wallet.transfer(RECIPIENT, STARTING_BALANCE).await.unwrap();
    assert_eq!(chain.lock().get_account(wallet.get_address()), (Amount::ZERO, 1));
}

#[tokio::test]
async fn watcher_answers_when_every_operator_is_gone() {
    let (client, _) =
        start_network(&[Unavailable, Unavailable, Unavailable, SendsGarbage, LacksQuorum]).await;
    assert_eq!(client.get_unproved_account(RECIPIENT).await.unwrap().balance, STARTING_BALANCE);
    let error = create_wallet(&client).transfer(RECIPIENT, Amount(u64::MAX)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::InsufficientBalance));
}

#[tokio::test]
async fn watchers_that_disagree_decide_nothing() {
    let (client, _) =
        start_network(&[Unavailable, Unavailable, Unavailable, Refuses, LacksQuorum]).await;
    let mut network = client.get_network().clone();
    network.nodes[3].role = Role::CosigningWatcher;
    let client = Client::new(network).unwrap().with_timeout(Duration::ZERO);
    let error = client.get_unproved_account(RECIPIENT).await.unwrap_err();
    assert!(error.to_string().contains("the watchers disagree"), "{error}");
}

#[tokio::test]
async fn one_honest_node_proves_a_balance_among_stale_and_forged_proofs() {
    let behaviours = [ServesFrozenState, ForgesReceipts, Refuses, SendsGarbage, Honest];
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client);
    let address = wallet.get_address();
    let read_nonce = async |client: &Client| {
        client.prefer_operator(&derive_keys(0).get_address());
        let read = client.read_account(address).await.unwrap();
        (read.account.nonce, read.is_proved)
    };
    // A new client detects an old root by its time. One that has seen a later block detects any.
    for (nonce, age, reader) in [
        (1, Duration::from_secs(6), &Client::new(client.get_network().clone()).unwrap()),
        (2, Duration::ZERO, &client),
    ] {
        chain.lock().behaviours.fill(Honest);
        chain.lock().freeze_state(address, age);
        wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
        chain.lock().behaviours = behaviours.to_vec();
        assert_eq!(read_nonce(reader).await, (nonce, true));
        assert_eq!(reader.get_preferred_operator(), None);
    }
}

#[tokio::test]
async fn nonce_used_by_another_device_is_skipped() {
    let (client, chain) = start_network(&[Honest, ReplaysReceipts, Honest, Honest, Honest]).await;
    let (mut phone, mut laptop) = (create_wallet(&client), create_wallet(&client));
    for amount in 1..=4 {
        phone.transfer(RECIPIENT, Amount(amount)).await.unwrap();
        laptop.transfer(RECIPIENT, Amount(10 * amount)).await.unwrap();
    }
    assert_eq!(chain.lock().get_account(phone.get_address()), (Amount(890), 8));
}

#[tokio::test]
async fn client_that_missed_every_committee_change_verifies_receipts() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client);
    let old_receipt = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    for first_index in [1, 3, 0, 10, 20] {
        chain.lock().replace_committee(first_index..first_index + 4);
    }
    let new_receipt = wallet.transfer(RECIPIENT, Amount(2)).await.unwrap();

    let (verifier, genesis) = (client.get_verifier(), &client.get_network().genesis);
    verifier.export_receipt(old_receipt).verify(genesis).unwrap();
    let mut offline = verifier.export_receipt(new_receipt);
    offline.verify(genesis).unwrap();
    offline.committee_changes[3].next_committee = genesis.get_committee();
    assert!(offline.verify(genesis).is_err());
    offline.committee_changes.remove(3);
    assert!(offline.verify(genesis).is_err());
}

#[tokio::test]
async fn frame_decoder_waits_for_whole_frames_and_survives_mutation() {
    let (client, _) = start_network(&[Honest; 5]).await;
    let event =
        build_event(0, create_wallet(&client).transfer(RECIPIENT, Amount(1)).await.unwrap());
    let frame = event.encode_frame();
    for length in 0..frame.len() {
        assert_eq!(BatchEvent::decode_frame(&mut frame[..length].into()), Ok(None));
    }
    assert_eq!(BatchEvent::decode_frame(&mut frame[..].into()), Ok(Some(event.clone())));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..20_000 {
        let mut mutated = BytesMut::from(&frame[..]);
        mutated[rng.random_range(0..frame.len())] ^= rng.random_range(1..=u8::MAX);
        assert_ne!(BatchEvent::decode_frame(&mut mutated), Ok(Some(event.clone())));
    }
}
