//! What one faulty operator can make the other nodes compute or wait for.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::SinkExt as _;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{MAX_SEGMENT_OPERATIONS, Operation, Parameters, Segment, encode, merkle};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, wait_for};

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

    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    cluster.peers.send_modify(|peers| peers[FAULTY_INDEX].url = url);
    cluster.start_all().await;
    wait_for(durations.wait_for(|duration| *duration < PAGE_TIMEOUT * 9 / 10)).await.unwrap();
}
