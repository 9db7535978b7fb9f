//! Who signs that they hold the block of a receipt, and what a node answers if too few do.

use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use tokio::sync::{mpsc, watch};
use tovana_api::batch::BatchEvent;
use tovana_api::{
    Custody, CustodyRequest, CustodyStatement, ErrorCode, PaymentQuery, ReceiptResponse,
    ReceiptWithCustody, SignedLog, route,
};
use tovana_archive::Archive;
use tovana_client::{Client, ClientError};
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::Tag;
use tovana_protocol::{
    Address, BaseHeight, Digest, Header, Parameters, Receipt, Signature, decode, encode,
};
use tovana_replica::{Peer, StoredLog};

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::damage::assert_unavailable;
use crate::resumption::broadcast_tag;

const WATCHER: usize = 4;
const STATEMENTS_PATH: &str = "/v1/sync/custody";
/// A node sends one a second while it has no new statement.
const KEEPALIVE_COUNT: usize = 3;

/// Returns the length of the first log that the node at `index` signs, or `None` if it signs none.
pub async fn read_signed_count(cluster: &Cluster, index: usize) -> Option<u64> {
    let url = cluster.build_client([index]).get_nodes()[0].get_entry().api_url.clone();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let mut response = client.get(url + STATEMENTS_PATH).send().await.unwrap();
    let mut frames = Vec::new();
    while frames.len() <= KEEPALIVE_COUNT * size_of::<u32>() {
        frames.extend(wait_for(response.chunk()).await.unwrap().unwrap());
    }
    let mut remainder = frames.as_slice();
    let read_frame = || <Vec<u8> as borsh::BorshDeserialize>::deserialize(&mut remainder).ok();
    let frame = std::iter::from_fn(read_frame).find(|frame| !frame.is_empty())?;
    Some(decode::<(CustodyStatement, Signature)>(&frame).unwrap().0.segment_count)
}

/// Keeps the operators from reading each other's statements. Consensus uses other ports.
pub fn hide_operators(directory: &watch::Sender<Vec<Peer>>) {
    directory.send_modify(|peers| peers[..WATCHER].iter_mut().for_each(|it| it.url += "/absent"));
}

/// Has a client look `receipt` up at a node that serves it with the signatures of `signers`.
pub async fn fetch_from_faulty_node(
    cluster: &Cluster,
    receipt: Receipt,
    signers: &[Actor],
) -> Result<Option<Receipt>, ClientError> {
    let (id, Header { segment_count, log_root, .. }) =
        (receipt.operation.compute_id(), receipt.certified_header.header.clone());
    let statement = CustodyStatement { segment_count, log_root };
    let message = statement.build_message(&cluster.ledger.config.network_id);
    let sign = |actor: &Actor| (actor.get_address(), actor.derive_key().sign_message(&message));
    let (segment_proof, signatures) =
        (receipt.proof.segment_proof.clone(), signers.iter().map(sign).collect());
    let custody = Custody { logs: vec![SignedLog { segment_proof, signatures }] };
    let response = axum::Json(ReceiptWithCustody { receipt, custody });
    let router = Router::new().route(route::GET_RECEIPT.path, get(async || response));
    let mut network = cluster.build_client([0]).get_network().clone();
    network.nodes[0].api_url = start_server(router).await;
    Client::new(network).unwrap().with_timeout(Duration::ZERO).get_receipt(id).await
}

/// Returns the URL of a new server.
pub async fn start_server(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn build_request(watchers: &[Actor]) -> CustodyRequest {
    CustodyRequest { watchers: watchers.iter().map(|actor| actor.get_address()).collect() }
}

/// Submits a transfer to the node at `index`. Returns the signers of its verified custody, each of
/// which has synced its block.
async fn list_signers(
    cluster: &Cluster,
    index: usize,
    nonce: u64,
    request: &CustodyRequest,
) -> Vec<usize> {
    let (client, transfer) = (cluster.build_client([index]), cluster.sign_transfer(nonce, 1));
    let node = &client.get_nodes()[0];
    let response = wait_for(async {
        loop {
            match node.call_with_custody(&route::SUBMIT_OPERATION, &[], &transfer, request).await {
                Ok(response) => return response,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    });
    let ReceiptResponse::WithCustody(ReceiptWithCustody { receipt, custody }) = response.await
    else {
        panic!("the receipt has no custody");
    };
    let signatures = custody.logs.iter().flat_map(|log| &log.signatures);
    let find_node = |(signer, _): &(Address, _)| {
        cluster.nodes.iter().position(|node| node.actor.get_address() == *signer).unwrap()
    };
    let signers = Vec::from_iter(signatures.map(find_node));
    for &signer in &signers {
        let durable_count = cluster.get_replica(signer).count_durable_segments();
        assert!(
            durable_count > receipt.proof.segment_proof.leaf_index,
            "node {signer} is not synced"
        );
    }
    let verify_signature = |signer: &Address, statement: &CustodyStatement, signature: &_| {
        signer.verify_signature(&statement.build_message(client.get_network_id()), signature)
    };
    let (inclusion, committee) =
        ((transfer.compute_id(), &receipt.proof), cluster.ledger.genesis.get_committee());
    custody.verify(inclusion, request, &committee, verify_signature).unwrap();
    signers
}

#[track_caller]
fn assert_operator_quorum(signers: &[usize]) {
    assert!(signers.len() == 3 && !signers.contains(&WATCHER), "the signers are {signers:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_stand_in_for_a_watcher_until_it_returns_with_an_empty_disk() {
    let mut cluster = Cluster::start().await;
    let request = build_request(&[Actor::Watcher(0)]);
    cluster.stop_node(WATCHER).await;
    for nonce in 0..8 {
        assert_operator_quorum(&list_signers(&cluster, nonce as usize % 4, nonce, &request).await);
    }
    assert!(cluster.read_counter(0, "custody_fallbacks") > 0);

    std::fs::remove_dir_all(cluster.get_directory(WATCHER)).unwrap();
    cluster.start_node(WATCHER).await;
    // Two operators are now too few for a quorum of signatures, and all four still vote.
    for index in [2, 3] {
        cluster.peers.send_modify(|peers| peers[index].url += "/absent");
    }
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    for nonce in 8..16 {
        assert_eq!(list_signers(&cluster, 0, nonce, &request).await, [WATCHER]);
    }
}

/// The client's registry is stale, so it names a watcher that has gone, or none.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_for_other_watchers_than_the_live_ones_gets_the_operators() {
    let cluster = Cluster::start().await;
    let requests = [&[][..], &[Actor::Watcher(1)], &[Actor::Watcher(0), Actor::Watcher(1)]];
    for (nonce, watchers) in (0..).zip(requests) {
        assert_operator_quorum(&list_signers(&cluster, 0, nonce, &build_request(watchers)).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_that_lies_or_stalls_is_no_signer_and_stops_no_receipt() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(WATCHER).await;
    let (network_id, request) =
        (cluster.ledger.config.network_id, build_request(&[Actor::Watcher(0)]));
    let encode_statement = |signer: Actor, segment_count, log_root| {
        let statement = CustodyStatement { segment_count, log_root };
        let signature = signer.derive_key().sign_message(&statement.build_message(&network_id));
        encode(&encode(&(statement, signature)))
    };
    for nonce in 0..5 {
        let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
        let frame = match nonce {
            0 => encode_statement(Actor::Watcher(1), header.segment_count, header.log_root),
            1 => encode_statement(Actor::Watcher(0), header.segment_count, Digest::ZERO),
            2 => encode_statement(Actor::Watcher(0), u64::MAX, header.log_root),
            3 => vec![u8::MAX; 64],
            _ => Vec::new(),
        };
        let (sender, mut subscriptions) = mpsc::unbounded_channel();
        let send_frame = async move || {
            sender.send(()).ok();
            let frames = stream::iter([Ok::<_, std::io::Error>(frame)]);
            Body::from_stream(frames.chain(stream::pending()))
        };
        let url = start_server(Router::new().route(STATEMENTS_PATH, get(send_frame))).await;
        cluster.peers.send_modify(|peers| peers[WATCHER].url = url);
        // Of five subscriptions by four operators, one follows a refusal of the frame.
        for _ in 0..=WATCHER {
            wait_for(subscriptions.recv()).await;
        }
        for index in 0..WATCHER {
            assert_operator_quorum(&list_signers(&cluster, index, nonce, &request).await);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_returns_a_receipt_until_it_has_custody() {
    let mut cluster = Cluster::start().await;
    for index in 0..WATCHER {
        wait_until(|| cluster.get_replica(index).is_voting()).await;
    }
    cluster.stop_node(WATCHER).await;
    let directory = cluster.peers.borrow().clone();
    hide_operators(&cluster.peers);
    // The stream starts after position 0.
    let transfer = cluster.execute_transfers(0, 2).await.remove(1).operation;
    let (node, id) = (cluster.build_client([0]).get_nodes()[0].clone(), transfer.compute_id());
    let [sender, recipient] = [0, 1].map(|index| Actor::User(index).get_address());
    let query = PaymentQuery { after: Some(0) };
    let payments = node.subscribe(&route::STREAM_PAYMENTS, &[&recipient], &query).await;
    let mut payments = payments.unwrap().boxed();
    let requests = async {
        tokio::join!(
            async { node.call(&route::SUBMIT_OPERATION, &[], &transfer).await.map(drop) },
            async { node.call(&route::GET_RECEIPT, &[&id], &()).await.map(drop) },
            async { node.call(&route::GET_STATE_PROOF, &[&id], &()).await.map(drop) },
            async { node.call(&route::GET_RECEIPT_BY_NONCE, &[&sender, &1], &()).await.map(drop) },
            node.submit_batch(encode(&vec![encode(&transfer)])).try_collect::<Vec<_>>(),
        )
    };
    let (submission, lookup, state_proof, lookup_by_nonce, events) = tokio::select! {
        results = requests => results,
        payment = payments.next() => panic!("the stream yields {payment:?}"),
    };
    for error in [submission, lookup, state_proof, lookup_by_nonce].map(Result::unwrap_err) {
        assert_unavailable(&error);
        assert!(error.to_string().contains("1 of the 3 required operators"), "{error}");
    }
    let events = events.unwrap();
    let [BatchEvent::Refused(refusals)] = &events[..] else { panic!("the batch has {events:?}") };
    assert_eq!(refusals[0].1.code, ErrorCode::Unavailable);

    cluster.peers.send_replace(directory);
    wait_for(payments.next()).await.unwrap().unwrap();
    assert_operator_quorum(&list_signers(&cluster, 0, 1, &build_request(&[])).await);
}

/// Forced progress may begin in the base blocks that the head has not imported.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_signs_no_head_that_is_far_behind_the_base_ledger() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..WATCHER {
        cluster.start_node(index).await;
    }
    let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
    wait_for(cluster.get_replica(1).wait_for_view(|view| view.header.height >= header.height))
        .await;
    for index in 1..WATCHER {
        cluster.stop_node(index).await;
    }
    assert!(read_signed_count(&cluster, 0).await >= Some(header.segment_count));

    cluster.stop_node(0).await;
    let block_count = Parameters::default().availability_window / 8 + 10;
    cluster.base.get_admin().mine_blocks(block_count).await.unwrap();
    for index in [0, 1] {
        cluster.start_node(index).await;
        cluster.get_replica(index).set_min_takeover_height(BaseHeight(1_000));
    }
    assert_eq!(read_signed_count(&cluster, 1).await, None);
    // What a node signed in time stays valid, and it has stored that.
    assert!(read_signed_count(&cluster, 0).await >= Some(header.segment_count));
}

/// Mines `block_count` final blocks, and executes a transfer after
/// their import. Returns whether the watcher signs its block.
async fn is_next_block_signed(cluster: &Cluster, block_count: u32) -> bool {
    let depth = Parameters::default().get_finality_depth();
    let tip = cluster.base.get_admin().mine_blocks(block_count + depth).await.unwrap();
    let (operator, watcher) = (cluster.get_replica(0), cluster.get_replica(1));
    wait_for(operator.wait_for_view(|view| view.header.base_height.0 + depth >= tip)).await;
    let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
    wait_for(watcher.wait_for_view(|view| view.header.height >= header.height)).await;
    // Each call keeps a subscription open for seconds.
    wait_for(async { while read_signed_count(cluster, 0).await < Some(header.segment_count) {} })
        .await;
    read_signed_count(cluster, 1).await;
    (watcher.get_stored_log())
        .get_custody_statement()
        .unwrap()
        .is_some_and(|it| it.segment_count >= header.segment_count)
}

/// Its seal would wait for that log, and exits for its seal.
#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_leaves_a_log_that_it_might_not_settle_in_time_to_the_operators() {
    for has_unknown_checkpoint in [false, true] {
        let mut cluster = Cluster::configure(Parameters::default(), 1).await;
        cluster.start_all().await;
        let (tag, block_count) = match has_unknown_checkpoint {
            true => (Tag::Checkpoint(cluster.ledger.quorum.sign_checkpoint(0).into()), 1),
            false => (Tag::Operations(Vec::new()), 902),
        };
        let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
        wait_for(async {
            while read_signed_count(&cluster, 1).await < Some(header.segment_count) {}
        })
        .await;
        broadcast_tag(&cluster, &tag).await;
        assert!(!is_next_block_signed(&cluster, block_count).await, "it signs after {tag:?}");
    }
}

/// The files of a running node are locked, as those of one that hangs are.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_running_watcher_has_the_log_in_its_custody() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let header = cluster.execute_transfers(0, 1).await.remove(0).certified_header.header;
    wait_for(async { while read_signed_count(&cluster, 1).await < Some(header.segment_count) {} })
        .await;
    let (directory, genesis) = (cluster.get_directory(1), cluster.ledger.genesis.clone());
    let archive = Archive::open(&cluster.archive, genesis.compute_network_id(), &directory, None);
    let (archive, copy_directory) = (archive.unwrap(), directory.with_extension("copy"));
    let copy = StoredLog::open_copy(&directory, &copy_directory, &archive, genesis.into()).unwrap();

    assert!(copy.get_custody_statement().unwrap().unwrap().segment_count >= header.segment_count);
    let segments = copy.read_segments(header.log_root, header.segment_count, 0).await.unwrap();
    assert_eq!(segments.len() as u64, header.segment_count);
    std::fs::remove_dir_all(copy_directory).unwrap();
    let receipts = cluster.execute_transfers(0, 1).await;
    cluster.stop_node(1).await;
    cluster.start_node(1).await;
    cluster.assert_proved(1, &receipts).await;
}

/// An exit reads the account's last action from the watchers, of which one may withhold its signature.
#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_with_no_quorum_serves_its_own_copy_only_to_a_request_without_custody() {
    const SURVIVOR: usize = 2;
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.add_node(Actor::Watcher(1));
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 1).await;
    cluster.assert_proved(SURVIVOR, &receipts).await;
    for index in 0..=SURVIVOR {
        cluster.stop_node(index).await;
    }
    cluster.start_node(SURVIVOR).await;
    let (client, sender) = (cluster.build_client([1, SURVIVOR]), Actor::User(0).get_address());
    assert!(client.find_certified_action(sender, 0).await.unwrap().is_some());
    let client = client.with_timeout(Duration::ZERO);
    client.get_receipt_by_nonce(sender, 0).await.unwrap_err();

    cluster.start_node(1).await;
    wait_for(async { while client.get_receipt_by_nonce(sender, 0).await.is_err() {} }).await;
}
