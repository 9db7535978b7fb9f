//! A peer that serves whatever a colluding quorum certifies.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::Query;
use axum::routing::get;
use parking_lot::Mutex;
use tovana_ledger::schedule::Quorum;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{CertifiedHeader, Digest, Header, Segment, StateCommitment, encode};
use tovana_replica::build_segment_router;

use crate::cluster::Cluster;

pub type Record = (CertifiedHeader, StateCommitment);

#[derive(Default)]
pub struct MockPeer {
    /// By the `segment_count` of the query: the response, and the number of requests for it.
    commits: Mutex<HashMap<u64, (Vec<u8>, usize)>>,
    pub snapshot: Mutex<Vec<u8>>,
}

impl MockPeer {
    /// Stands in for every peer of the cluster, and proves the segments of `proved_log`.
    pub async fn start(cluster: &Cluster, proved_log: Vec<Segment>) -> Arc<Self> {
        let peer = Arc::new(Self::default());
        let (commits, snapshot) = (Arc::clone(&peer), Arc::clone(&peer));
        let list_commits = async move |Query(query): Query<HashMap<String, u64>>| {
            let mut commits = commits.commits.lock();
            let Some((response, request_count)) = commits.get_mut(&query["segment_count"]) else {
                return encode(&Vec::<u8>::new());
            };
            *request_count += 1;
            response.clone()
        };
        let router = build_segment_router(proved_log)
            .route("/v1/sync/commits", get(list_commits))
            .route("/v1/sync/epochs", get(async || encode(&Vec::<u8>::new())))
            // What a peer reports after a restart: an epoch, no certificate and no votes.
            .route("/v1/sync/votes", get(async || encode(&(0_u64, None::<u8>, Vec::<u8>::new()))))
            .route("/v1/sync/snapshot", get(async move || snapshot.snapshot.lock().clone()));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        cluster.peers.send_modify(|peers| peers.iter_mut().for_each(|peer| peer.url = url.clone()));
        peer
    }

    /// Answers a node that holds `start` segments with the rest of `log`.
    pub fn serve_commit(&self, start: usize, record: &Record, log: &[Segment]) {
        self.commits.lock().insert(start as u64, (encode(&vec![(record, &log[start..])]), 0));
    }

    pub fn count_requests(&self, start: u64) -> usize {
        self.commits.lock()[&start].1
    }
}

/// Certifies `log` with every operator's key. `edit` may change any field before that.
pub fn certify_log(
    cluster: &Cluster,
    log: &[Segment],
    edit: impl FnOnce(&mut Header, &mut StateCommitment),
) -> Record {
    let operators = cluster.nodes.iter().filter(|node| matches!(node.actor, Actor::Operator(_)));
    let keys = operators.map(|node| node.actor.derive_key()).collect();
    let mut quorum = Quorum::new(&cluster.ledger.genesis, keys);
    log.iter().for_each(|segment| quorum.append_segment(segment.clone()));
    quorum.header.base_height = cluster.ledger.get_height();
    let mut parent =
        StateCommitment { tree_root: Digest::ZERO, log_root: Digest::ZERO, segment_count: 0 };
    edit(&mut quorum.header, &mut parent);
    quorum.header.parent_state_root = parent.compute_root();
    (quorum.sign_checkpoint(0).certified_header, parent)
}
