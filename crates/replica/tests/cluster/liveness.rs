//! One faulty operator can neither halt the chain nor exhaust its peers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::DecodeExt as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender as _};
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{Operation, Parameters, Segment, decode, encode, merkle};
use tovana_replica::{Block, Failure, Interceptor};

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::mock_operator::spawn_mock_operator;

const FAULTY_INDEX: usize = 3;
const OPERATIONS_CHANNEL: usize = 5;

#[tokio::test(flavor = "multi_thread")]
async fn an_engine_learns_the_finalizations_that_arrive_only_over_http() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    // The others refuse the p2p connections of operator 0.
    cluster.peers.send_modify(|peers| peers[0].p2p_address = None);
    cluster.start_all().await;
    let url = format!("{}/v1/sync/votes?committee_index=0", cluster.peers.borrow()[0].url);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    // The engine reports its floor too, so one certificate shows nothing.
    let mut certificates = std::collections::HashSet::new();
    wait_for(async {
        while certificates.len() < 3 {
            let report = client.get(&url).send().await.unwrap().bytes().await.unwrap();
            let (_, highest, _): (u64, Option<Vec<u8>>, Vec<Vec<u8>>) = decode(&report).unwrap();
            certificates.extend(highest);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    assert!(!cluster.get_replica(0).is_voting());
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_heartbeats_with_invalid_signatures_reach_no_mempool() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..FAULTY_INDEX {
        cluster.start_node(index).await;
    }
    cluster.base.get_admin().mine_blocks(10).await.unwrap();
    let height = cluster.ledger.get_height().next();
    for index in 0..FAULTY_INDEX {
        let replica = cluster.get_replica(index);
        wait_for(replica.wait_for_view(|view| view.header.base_height >= height)).await;
    }
    let actor = cluster.nodes[FAULTY_INDEX].actor;
    let (watcher, mut signature) = (actor.get_address(), actor.derive_key().sign_message(b"other"));
    let forge = |index: u32| {
        signature.0[32..36].copy_from_slice(&index.to_le_bytes());
        encode(&Operation::Heartbeat(LeaseRenewal { watcher, height, signature }))
    };
    // Its execution shows that the batch has arrived.
    let transfer = cluster.sign_transfer(0, 1);
    let batch: Vec<_> = (0..4_000).map(forge).chain([encode(&transfer)]).collect();
    let (_is_running, test_state) = watch::channel(());
    spawn_mock_operator(&cluster, FAULTY_INDEX, async move |mut channels| {
        while test_state.has_changed().is_ok() {
            channels[OPERATIONS_CHANNEL].0.send(Recipients::All, encode(&(false, &batch)), false);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    let sender = Actor::User(0).get_address();
    wait_until(|| cluster.get_replica(0).get_view().state.get_account(&sender).nonce > 0).await;
    cluster.execute_transfers(0, 10).await;
    for index in 0..FAULTY_INDEX {
        assert!(cluster.read_metric(index, "mempool_operations") <= 11);
    }
}

/// Proposes the imports of base blocks that do not exist.
struct FutureImporter;

impl Interceptor for FutureImporter {
    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let base_height = block.get_header().base_height;
        let imports = (1..=50).map(|offset| Segment::Import(base_height.add_blocks(offset)));
        Box::pin(std::future::ready(Some(block.replace_segments(log, imports.collect()))))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_skipped_proposal_with_future_imports_retains_no_state() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    cluster.nodes[FAULTY_INDEX].interceptor = Some(Arc::new(FutureImporter));
    cluster.start_all().await;
    let (mut views, mut past_views) = (cluster.get_replica(0).watch_view(), Vec::new());
    wait_until(|| cluster.get_replica(FAULTY_INDEX).is_voting()).await;
    let skipped_count = cluster.read_counter(0, "skipped_terms");
    while cluster.read_counter(0, "skipped_terms") < skipped_count + 2 {
        wait_for(views.changed()).await.unwrap();
        past_views.push(Arc::downgrade(&views.borrow_and_update()));
    }
    wait_until(|| past_views.iter().all(|view| view.strong_count() == 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_stops_naming_the_batches_that_reach_only_itself() {
    const ROUND_OPERATIONS: u64 = 200;
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..FAULTY_INDEX {
        cluster.start_node(index).await;
    }
    let (queue, mut batches) = tokio::sync::mpsc::channel::<Vec<Vec<u8>>>(1);
    let leader = PublicKey::decode(cluster.nodes[0].actor.get_address().0.to_vec()).unwrap();
    spawn_mock_operator(&cluster, FAULTY_INDEX, async move |mut channels| {
        while let Some(batch) = batches.recv().await {
            let (sender, message) = (&mut channels[OPERATIONS_CHANNEL].0, encode(&(true, batch)));
            while sender.send(Recipients::One(leader.clone()), message.clone(), false).is_empty() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    });
    let sender = Actor::User(0).get_address();
    let get_nonce = || cluster.get_replica(1).get_view().state.get_account(&sender).nonce;
    // Returns whether the operations executed without a fetch by operator 1.
    let run_round = async || {
        let (first, fetched_count) = (get_nonce(), cluster.read_counter(1, "fetched_proposals"));
        let nonces = first..first + ROUND_OPERATIONS;
        let batch: Vec<_> =
            nonces.clone().map(|it| encode(&cluster.sign_transfer(it, 1))).collect();
        while get_nonce() < nonces.end {
            queue.send(batch.clone()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        cluster.read_counter(1, "fetched_proposals") == fetched_count
    };
    wait_for(async { while run_round().await {} }).await;
    wait_for(async { while !(run_round().await && run_round().await && run_round().await) {} })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_is_current_or_voting_without_a_quorum() {
    let mut cluster = Cluster::start().await;
    wait_until(|| cluster.get_replica(0).is_voting() && cluster.get_replica(4).is_current()).await;
    cluster.stop_node(2).await;
    cluster.stop_node(3).await;
    wait_until(|| !cluster.get_replica(0).is_voting() && !cluster.get_replica(4).is_current())
        .await;
    wait_until(|| cluster.read_metric(0, "is_voting") == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_copies_of_an_operator_stops() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    (cluster.tuning.block_interval_ms, cluster.tuning.idle_interval_ms) = (5, 10);
    cluster.add_node(Actor::Operator(0));
    cluster.start_all().await;
    let failures = [0, 5].map(|index| Box::pin(cluster.get_replica(index).wait_for_failure()));
    let (failure, ..) = wait_for(futures::future::select_all(failures)).await;
    assert!(matches!(failure, Failure::DuplicateOperator { .. }), "{failure}");
}

/// Never finishes its verdict on the block of view 3.
struct StalledVerdict;

impl Interceptor for StalledVerdict {
    fn edit_verdict(&self, block: &Block, is_valid: bool) -> BoxFuture<'static, bool> {
        match block.get_header().view {
            3 => Box::pin(std::future::pending()),
            _ => Box::pin(std::future::ready(is_valid)),
        }
    }
}

/// A restart between a notarize vote and its certificate leaves such a view too.
#[tokio::test(flavor = "multi_thread")]
async fn a_sole_operator_abandons_the_descendants_of_an_uncertified_block() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.nodes[0].interceptor = Some(Arc::new(StalledVerdict));
    cluster.start_node(0).await;
    wait_for(cluster.get_replica(0).wait_for_view(|view| view.header.view > 3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_operator_caches_a_bounded_number_of_blocks_and_votes_again() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    (cluster.tuning.block_interval_ms, cluster.tuning.idle_interval_ms) = (5, 10);
    cluster.tuning.proposal_timeout_ms = 200;
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    let (is_paused, pauses) = watch::channel(false);
    cluster.base_url = start_pausable_proxy(&cluster.base_url, pauses).await;
    cluster.start_node(3).await;
    let replicas = [0, 3].map(|index| cluster.get_replica(index).clone());
    let get_height = |index: usize| replicas[index].get_view().header.height.0;
    wait_until(|| replicas[1].is_voting()).await;

    // The next import stops the execution of operator 3.
    is_paused.send_replace(true);
    cluster.base.get_admin().mine_blocks(10).await.unwrap();
    for lag in (50..=400).step_by(50) {
        wait_until(|| get_height(0) > get_height(1) + lag).await;
    }
    let block_count = cluster.read_metric(3, "cached_blocks");
    assert!(block_count < 250, "the operator caches {block_count} blocks");

    is_paused.send_replace(false);
    cluster.stop_node(1).await;
    let expected_height = get_height(0) + 20;
    wait_until(|| get_height(1) >= expected_height).await;
}

/// Returns the URL of a TCP proxy to `url`, which delays responses while `pauses` holds `true`.
async fn start_pausable_proxy(url: &str, pauses: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let address: SocketAddr = url.trim_start_matches("http://").parse().unwrap();
    let forward_connection = move |client: TcpStream, mut pauses: watch::Receiver<bool>| async move {
        let (mut responses, mut server) = TcpStream::connect(address).await?.into_split();
        let (mut requests, mut client) = client.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut server).await });
        let mut buffer = [0; 4_096];
        while let length @ 1.. = responses.read(&mut buffer).await? {
            pauses.wait_for(|is_paused| !is_paused).await.ok();
            client.write_all(&buffer[..length]).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, pauses.clone()));
        }
    });
    proxy_url
}
