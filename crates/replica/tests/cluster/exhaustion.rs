//! What one faulty operator can make the other nodes compute or wait for.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use commonware_p2p::{Recipients, Sender as _};
use futures::SinkExt as _;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tovana_api::route;
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{
    Action, Amount, MAX_SEGMENT_OPERATIONS, Operation, Parameters, Segment, encode, merkle,
};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, wait_for};
use crate::mock_operator::spawn_mock_operator;

const FAULTY_INDEX: usize = 3;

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
    const OPERATIONS_CHANNEL: usize = 5;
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
