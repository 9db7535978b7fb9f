//! What a client sees of a healthy cluster.

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tovana_client::api::{ApiError, ErrorCode, HistoryQuery, PaymentQuery, route};
use tovana_ledger::Queries;
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::{Action, Amount, NetworkId, Operation, Receipt, SignedAction};

use crate::cluster::{Cluster, wait_for};

const WATCHER: usize = 4;

#[tokio::test(flavor = "multi_thread")]
async fn receipts_verify_and_every_replica_reaches_the_same_state() {
    let cluster = Cluster::start().await;
    let mut receipts = cluster.execute_transfers(0, 600).await;
    cluster.assert_proved(WATCHER, &receipts[590..]).await;
    receipts.extend(cluster.execute_transfers(WATCHER, 3).await);
    // The verifier rebuilds the vote message itself, so this checks it against the library.
    let (genesis, network_id) = (&cluster.ledger.genesis, cluster.ledger.config.network_id);
    for receipt in receipts.iter().step_by(50) {
        receipt.verify(&network_id, &genesis.get_committee()).unwrap();
    }

    cluster.base.get_admin().mine_blocks(100).await.unwrap();
    let base_height = cluster.ledger.get_height().add_blocks(100);
    let mut roots = Vec::new();
    for index in 0..=WATCHER {
        let replica = cluster.get_replica(index);
        let view =
            wait_for(replica.wait_for_view(|view| view.header.base_height == base_height)).await;
        let balance = view.state.get_account(&Actor::User(1).get_address()).balance;
        assert_eq!(balance.0, STARTING_BALANCE.0 + 603);
        roots.push(view.state.compute_root());
        assert_eq!(cluster.read_counter(index, "certified_violations"), 0);
    }
    assert!(roots.iter().all(|root| *root == roots[0]));
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_operations_get_specific_errors_and_repeats_get_their_receipt() {
    let cluster = Cluster::start().await;
    let (client, replica) = (cluster.build_client(0..4), cluster.get_replica(1));
    let receipt = client.submit(&cluster.sign_transfer(0, 5)).await.unwrap();
    assert_eq!(
        client.submit(&receipt.operation).await.unwrap().proof.operation_proof,
        receipt.proof.operation_proof
    );

    let action = || Action::Transfer { recipient: Actor::User(1).get_address(), amount: Amount(1) };
    let foreign =
        SignedAction::sign(&NetworkId([7; 32]), &Actor::User(0).derive_key(), 1, action());
    let Operation::Signed(valid) = cluster.sign_transfer(1, 1) else { unreachable!() };
    for (operation, expected) in [
        (SignedAction { nonce: 2, ..valid }.into(), ErrorCode::InvalidSignature),
        (foreign.into(), ErrorCode::WrongNetwork),
        (cluster.sign_transfer(0, 6), ErrorCode::NonceUsed),
        (cluster.sign_transfer(1, STARTING_BALANCE.0), ErrorCode::InsufficientBalance),
        (cluster.sign_transfer(1, 0), ErrorCode::InvalidAmount),
        (cluster.sign_transfer(u64::MAX, 1), ErrorCode::NonceTooHigh),
        (cluster.sign(Actor::User(99), 1, action()), ErrorCode::NonceTooHigh),
    ] {
        assert_eq!(ApiError::from(replica.execute(operation).await.unwrap_err()).code, expected);
    }

    // An operation waits for the nonces before it, and leaves if it then fails.
    replica.submit(cluster.sign_transfer(2, 1)).await.unwrap();
    let conflict = replica.submit(cluster.sign_transfer(2, 2)).await.unwrap_err();
    assert_eq!(ApiError::from(conflict).code, ErrorCode::RateLimited);
    let overdraft = replica.execute(cluster.sign_transfer(3, STARTING_BALANCE.0));
    let (overdraft, first) = tokio::join!(overdraft, replica.execute(cluster.sign_transfer(1, 1)));
    first.unwrap();
    assert!(overdraft.unwrap_err().to_string().contains("balance"));
    assert_eq!(client.get_account(Actor::User(0).get_address()).await.unwrap().nonce, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_pool_behind_nonce_gaps_refuses_only_its_own_excess() {
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.tuning.max_pending_operations = 40;
    cluster.start_all().await;
    let replica = cluster.get_replica(0);
    for nonce in 1..=10 {
        replica.submit(cluster.sign_transfer(nonce, 1)).await.unwrap();
    }
    let error = replica.submit(cluster.sign_transfer(11, 1)).await.unwrap_err();
    assert_eq!(ApiError::from(error).code, ErrorCode::Overloaded);
    for nonce in [0, 10] {
        replica.execute(cluster.sign_transfer(nonce, 1)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_pool_refuses_a_batch_without_decoding_its_operations() {
    let mut cluster = Cluster::configure(Default::default(), 4).await;
    cluster.tuning.max_pending_operations = 1;
    cluster.start_all().await;
    // With no quorum, the transfer stays in the mempool.
    cluster.stop_node(2).await;
    cluster.stop_node(3).await;
    let url = format!("{}{}", cluster.peers.borrow()[0].url, route::SUBMIT_BATCH_PATH);
    let is_batch_overloaded = async || {
        let malformed = tovana_protocol::encode(&vec![vec![0xff_u8; 1_000]; 2]);
        let response = reqwest::Client::new().post(&url).body(malformed).send().await.unwrap();
        let frames = response.error_for_status().unwrap().bytes().await.unwrap();
        String::from_utf8_lossy(&frames).contains("the mempool is full")
    };
    assert!(!is_batch_overloaded().await);
    cluster.get_replica(0).submit(cluster.sign_transfer(0, 1)).await.unwrap();
    assert!(is_batch_overloaded().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_pages_and_the_payment_stream_list_each_transfer_once() {
    let cluster = Cluster::start().await;
    let (sender, recipient) = (Actor::User(0).get_address(), Actor::User(1).get_address());
    let mut receipts = cluster.execute_transfers(0, 70).await;
    let client = cluster.build_client(0..4);
    let (path, query) = (recipient.to_string(), PaymentQuery { after: Some(0) });
    let payments = client.get_nodes()[0].subscribe(&route::STREAM_PAYMENTS, &[&path], &query).await;
    receipts.extend(cluster.execute_transfers(0, 5).await);
    let expected: Vec<_> = receipts.iter().map(|receipt| receipt.operation.clone()).collect();

    // Position 0 holds the first transfer, and `after` excludes it.
    let streamed: Vec<Receipt> = wait_for(payments.unwrap().take(74).try_collect()).await.unwrap();
    assert!(streamed.iter().map(|receipt| &receipt.operation).eq(&expected[1..]));

    // Any two operators may answer, and they commit a block at different times.
    for index in 0..4 {
        let replica = cluster.get_replica(index);
        wait_for(replica.wait_for_view(|view| view.state.get_account(&sender).nonce == 75)).await;
    }
    for address in [sender, recipient] {
        let (mut listed, mut query) = (Vec::new(), HistoryQuery { before: None, limit: Some(25) });
        loop {
            let page = client.list_history(address, &query).await.unwrap();
            listed.extend(page.entries.into_iter().map(|entry| entry.operation));
            let Some(before) = page.next_before else { break };
            query.before = Some(before);
        }
        assert!(listed.iter().rev().eq(&expected));
    }
    for nonce in [0, 1, 37, 74] {
        let receipt = client.get_receipt_by_nonce(sender, nonce).await.unwrap().unwrap();
        assert_eq!(receipt.operation, expected[nonce as usize]);
    }
    assert_eq!(client.get_receipt_by_nonce(sender, 75).await.unwrap(), None);
}

/// Returns the status, and the `id` of the first event or else the error's body.
pub async fn open_payment_stream(cluster: &Cluster, last_id: Option<&str>) -> (u16, String) {
    let api_url = cluster.build_client([0]).get_nodes()[0].get_entry().api_url.clone();
    let url = format!("{api_url}/v1/accounts/{}/payments", Actor::User(1).get_address());
    let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url);
    let request = last_id.into_iter().fold(request, |it, id| it.header("Last-Event-ID", id));
    let mut response = request.send().await.unwrap();
    let chunk = wait_for(response.chunk()).await.unwrap().unwrap();
    let line = str::from_utf8(&chunk).unwrap().lines().next().unwrap();
    (response.status().as_u16(), line.trim_start_matches("id: ").to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn payment_stream_that_reconnects_before_its_first_payment_misses_none() {
    let cluster = Cluster::start().await;
    let (_, first_id) = open_payment_stream(&cluster, None).await;
    let proof = cluster.execute_transfers(0, 1).await.remove(0).proof;
    let position = proof.segment_proof.leaf_index * 256 + proof.operation_proof.leaf_index;
    assert_eq!(open_payment_stream(&cluster, Some(&first_id)).await, (200, position.to_string()));
    let (status, body) = open_payment_stream(&cluster, Some("seven")).await;
    assert!(status == 400 && body.contains("seven"), "{body}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_source_cannot_hold_every_payment_stream() {
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.start_node(0).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, recipient) = (listener.local_addr().unwrap(), Actor::User(1).get_address());
    let router = tovana_replica::build_router(cluster.get_replica(0).clone());
    let server =
        tokio::spawn(tovana_http_server::serve_router(listener, router, Default::default()));
    let url = format!("http://{address}/v1/accounts/{recipient}/payments?after=0");
    let [stranger, user] = [2, 3].map(|host| {
        let builder = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        builder.local_address(std::net::IpAddr::from([127, 0, 0, host])).build().unwrap()
    });
    let mut streams = Vec::new();
    for _ in 0..3_500 {
        streams.extend(stranger.get(&url).send().await);
    }
    let mut stream = user.get(&url).send().await.unwrap().error_for_status().unwrap();
    // The server has closed the stranger's first connection.
    let mut bodies: FuturesUnordered<_> = streams.into_iter().map(|it| it.bytes()).collect();
    wait_for(bodies.next()).await.unwrap().unwrap_err();
    drop(bodies);
    cluster.execute_transfers(0, 2).await;
    wait_for(async { while !stream.chunk().await.unwrap().unwrap().starts_with(b"id") {} }).await;
    server.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_payment_streams_read_nothing_for_blocks_that_pay_others() {
    const STREAM_COUNT: u64 = 50;
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.start_node(0).await;
    cluster.execute_transfers(0, 1).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, idle) = (listener.local_addr().unwrap(), Actor::User(2).get_address());
    let router = tovana_replica::build_router(cluster.get_replica(0).clone());
    let server =
        tokio::spawn(tovana_http_server::serve_router(listener, router, Default::default()));
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let mut streams = Vec::new();
    for _ in 0..STREAM_COUNT {
        let request = client.get(format!("http://{address}/v1/accounts/{idle}/payments?after=0"));
        streams.push(request.send().await.unwrap().error_for_status().unwrap());
    }
    for _ in 0..20 {
        cluster.execute_transfers(0, 1).await;
    }
    let transfer = Action::Transfer { recipient: idle, amount: Amount(1) };
    cluster.get_replica(0).execute(cluster.sign(Actor::User(0), 21, transfer)).await.unwrap();
    for stream in &mut streams {
        wait_for(async { while !stream.chunk().await.unwrap().unwrap().starts_with(b"id") {} })
            .await;
    }
    // Each reads the log before it opened, and its payment.
    let read_count = cluster.read_counter(0, "index_reads");
    assert!(read_count <= 4 * STREAM_COUNT, "{read_count} reads");
    server.abort();
}
