//! One faulty operator can neither halt the chain nor exhaust its peers.

use std::sync::Arc;
use std::time::Duration;

use commonware_p2p::{Recipients, Sender as _};
use futures::future::BoxFuture;
use tokio::sync::watch;
use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{Operation, Parameters, Segment, decode, encode, merkle};
use tovana_replica::{Block, Interceptor};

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
