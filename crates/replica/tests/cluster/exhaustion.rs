//! What one faulty operator can make the other nodes compute or wait for.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use commonware_p2p::{Recipients, Sender as _};
use futures::SinkExt as _;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tovana_api::route;
use tovana_ledger::Queries as _;
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{
    Action, Amount, Header, MAX_SEGMENT_OPERATIONS, Operation, Parameters, Segment, encode, merkle,
};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::mock_operator::spawn_mock_operator;

const FAULTY_INDEX: usize = 3;
const OPERATIONS_CHANNEL: usize = 5;

/// Appends these segments to each proposal.
struct PaddingLeader(Vec<Segment>);

impl Interceptor for PaddingLeader {
    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let segments = [block.list_segments(), self.0.clone()].concat();
        Box::pin(std::future::ready(Some(block.replace_segments(log, segments))))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_executes_no_operation_after_the_first_that_fails() {
    const SEGMENT_COUNT: usize = 4;
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let actor = cluster.nodes[FAULTY_INDEX].actor;
    // The ledger verifies each of these signatures on the one execution thread.
    let forgery = encode(&Operation::Heartbeat(LeaseRenewal {
        watcher: actor.get_address(),
        height: cluster.ledger.get_height().next(),
        signature: actor.derive_key().sign_message(b"other"),
    }));
    let padding = vec![Segment::Operations(vec![forgery; MAX_SEGMENT_OPERATIONS]); SEGMENT_COUNT];
    cluster.nodes[FAULTY_INDEX].interceptor = Some(Arc::new(PaddingLeader(padding)));
    cluster.base.get_admin().mine_blocks(10).await.unwrap();
    cluster.start_all().await;
    while cluster.read_counter(0, "refused_blocks") == 0 {
        cluster.execute_transfers(0, 1).await;
    }
    let failed_count = cluster.read_counter(0, "failed_operations");
    assert!((1..MAX_SEGMENT_OPERATIONS as u64).contains(&failed_count), "{failed_count} failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_current_watcher_leaves_a_slow_peer_before_the_timeout_of_a_page() {
    const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
    let (duration_sender, mut durations) = watch::channel(Duration::MAX);
    let send_slowly = async move || {
        let ((mut sender, chunks), start) = (futures::channel::mpsc::channel(0), Instant::now());
        tokio::spawn(async move {
            while sender.send(Ok::<_, Infallible>(vec![1])).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            duration_sender.send_replace(start.elapsed());
        });
        Body::from_stream(chunks)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/v1/sync/commits", get(send_slowly));
    tokio::spawn(axum::serve(listener, router).into_future());

    let cluster = Cluster::start().await;
    // The watcher chooses each peer at random, so all of them become slow, once it is current.
    cluster.peers.send_modify(|peers| peers.iter_mut().for_each(|peer| peer.url = url.clone()));
    wait_for(durations.wait_for(|duration| *duration < PAGE_TIMEOUT * 9 / 10)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn failing_transfers_of_one_peer_take_only_its_reserved_room() {
    const TRANSFER_COUNT: u32 = 20_000;
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    // With no quorum, no leader removes them.
    cluster.start_node(0).await;
    let action = Action::Transfer { recipient: Actor::User(0).get_address(), amount: Amount(1) };
    let sign_unfunded =
        |index| encode(&cluster.sign(Actor::User(1_000 + index), 0, action.clone()));
    let transfers: Vec<_> = (0..TRANSFER_COUNT).map(sign_unfunded).collect();
    let operator = spawn_mock_operator(&cluster, FAULTY_INDEX, async move |mut channels| {
        for batch in (0..3).flat_map(|_| transfers.chunks(500)) {
            let (sender, message) = (&mut channels[OPERATIONS_CHANNEL].0, encode(&(false, batch)));
            let mut is_sent = false;
            while !is_sent {
                is_sent = !sender.send(Recipients::All, message.clone(), false).is_empty();
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    });
    let (client, mut max_count) = (cluster.build_client([0]), 0);
    wait_for(async {
        while !operator.is_finished() {
            let status = client.get_nodes()[0].call(&route::GET_STATUS, &[], &()).await.unwrap();
            max_count = status.mempool_operation_count.max(max_count);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    // Concurrent verification jobs may each find the reserved room free.
    assert!((1..u64::from(TRANSFER_COUNT) / 2).contains(&max_count), "{max_count} were admitted");
}

/// A leader removes the failing transfer when it tries it, and the next message restores it.
#[tokio::test(flavor = "multi_thread")]
async fn a_forwarded_transfer_replaces_a_failing_one_with_its_nonce() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    for index in 0..FAULTY_INDEX {
        cluster.start_node(index).await;
    }
    let transfers = [1 << 60, 1].map(|amount| encode(&cluster.sign_transfer(0, amount)));
    let message = encode(&(false, transfers.to_vec()));
    let (sender, receiver) = watch::channel(());
    let operator = spawn_mock_operator(&cluster, FAULTY_INDEX, async move |mut channels| {
        while !sender.is_closed() {
            channels[OPERATIONS_CHANNEL].0.send(Recipients::All, message.clone(), false);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    let (replica, payer) = (cluster.get_replica(0), Actor::User(0).get_address());
    wait_for(replica.wait_for_view(|view| view.state.get_account(&payer).nonce == 1)).await;
    drop(receiver);
    operator.await.unwrap();
}

/// Proposes `operation` under the header of a block that follows 256 MiB of unfinalized ones.
struct OversizedCommitLeader {
    operation: Operation,
    term_count: AtomicUsize,
}

impl Interceptor for OversizedCommitLeader {
    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let segments = vec![Segment::Operations(vec![encode(&self.operation)])];
        let block = block.replace_segments(log, segments);
        let header = Header { byte_count: 256 << 20, ..block.get_header().clone() };
        self.term_count.fetch_add((header.view % 8 == 1).into(), Ordering::Relaxed);
        Box::pin(std::future::ready(block.replace_header(header)))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_operator_votes_for_a_block_whose_commit_no_follower_could_download() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let (operation, term_count) = (cluster.sign_transfer(0, 1), 0.into());
    let leader = Arc::new(OversizedCommitLeader { operation, term_count });
    cluster.nodes[FAULTY_INDEX].interceptor = Some(leader.clone());
    cluster.start_all().await;
    wait_until(|| leader.term_count.load(Ordering::Relaxed) > 3).await;
    // An operator executes each block that it votes to notarize, and would find the count false.
    assert_eq!(cluster.read_counter(0, "refused_blocks"), 0);
    cluster.execute_transfers(0, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_source_cannot_hold_every_snapshot_download() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.tuning.snapshot_interval_operations = 1;
    cluster.start_node(0).await;
    cluster.execute_transfers(0, 300).await;
    let (path, replica) = (cluster.get_directory(0).join("snapshot"), cluster.get_replica(0));
    wait_until(|| path.exists()).await;
    replica.stop().await;
    // No socket buffer holds this much.
    std::fs::File::options().write(true).open(path).unwrap().set_len(64 << 20).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url =
        format!("http://{}/v1/sync/snapshot?min_byte_count=0", listener.local_addr().unwrap());
    let router = tovana_replica::build_router(replica.clone());
    let server =
        tokio::spawn(tovana_http_server::serve_router(listener, router, Default::default()));
    let [stranger, peer] = [2, 3].map(|host| {
        let address = std::net::IpAddr::from([127, 0, 0, host]);
        reqwest::Client::builder().no_proxy().local_address(address).build().unwrap()
    });
    let mut downloads = Vec::new();
    for _ in 0..150 {
        downloads.extend(stranger.get(&url).send().await);
    }
    assert_eq!(peer.get(&url).send().await.unwrap().bytes().await.unwrap().len(), 64 << 20);
    server.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_whose_execution_lags_keeps_no_state_for_each_new_block() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    (cluster.tuning.block_interval_ms, cluster.tuning.idle_interval_ms) = (5, 10);
    cluster.tuning.proposal_timeout_ms = 200;
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    // This base ledger does not grow, so the next import stops the execution of operator 3.
    let stalled = Cluster::configure(Parameters::default(), 4).await;
    cluster.base_url = stalled.base.get_url();
    cluster.start_node(3).await;
    let (current, lagging) = (cluster.get_replica(0), cluster.get_replica(3));
    wait_until(|| lagging.is_voting()).await;
    cluster.base.get_admin().mine_blocks(10).await.unwrap();
    for lag in [50, 100, 150, 200] {
        wait_until(|| {
            current.get_view().header.height.0 > lagging.get_view().header.height.0 + lag
        })
        .await;
    }
    let holder_count = Arc::strong_count(&lagging.get_view());
    assert!(holder_count < 100, "{holder_count} tasks keep the head");
}

/// Replaces each proposal's operations with these, until the log has any.
struct OversizedBlockLeader(Segment);

impl Interceptor for OversizedBlockLeader {
    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let segments = Vec::from_iter((log.get_leaf_count() == 0).then(|| self.0.clone()));
        Box::pin(std::future::ready(Some(block.replace_segments(log, segments))))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_faulty_leader_causes_no_more_execution_than_an_honest_one() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    cluster.tuning.max_block_operations = 16;
    let transfers = (0..64).map(|nonce| encode(&cluster.sign_transfer(nonce, 1)));
    let leader = OversizedBlockLeader(Segment::Operations(transfers.collect()));
    cluster.nodes[FAULTY_INDEX].interceptor = Some(Arc::new(leader));
    cluster.start_all().await;
    let is_executed = || cluster.get_replica(0).get_view().header.segment_count > 0;
    wait_until(|| is_executed() || cluster.read_counter(0, "refused_blocks") > 0).await;
    assert!(!is_executed(), "the voters executed a block above max_block_operations");
}
