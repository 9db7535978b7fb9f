//! A follower downloads the block that ends forced progress together with its ancestors.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::BoxFuture;
use tokio::sync::Semaphore;
use tovana_chain::{BaseClient, BaseKey, Coin, ToBitcoin, fund_transaction};
use tovana_client::StatementFilter;
use tovana_ledger::testkit::Actor;
use tovana_ledger::{EntryKind, schedule};
use tovana_protocol::base::{Checkpoint, Seal, Tag, TxOut};
use tovana_protocol::{Action, Amount, BaseHeight, Parameters, Segment, merkle};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::mock_peer::{MockPeer, certify_log};
use crate::statements::read_statement;

/// With no checkpoint, progress is forced at four inclusion timeouts, which is height 256, once the
/// height one timeout earlier is sealed.
const SEALED_HEIGHT: BaseHeight = BaseHeight(192);
const CHECKPOINT_HEIGHT: BaseHeight = BaseHeight(280);
pub const RESUMPTION_HEIGHT: BaseHeight = BaseHeight(281);

/// Keeps the block that imports `RESUMPTION_HEIGHT` at the head of the chain.
struct StoppingLeader;

impl Interceptor for StoppingLeader {
    fn edit_proposal(
        &self,
        block: Block,
        _: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let is_later =
            block.get_header().base_height == RESUMPTION_HEIGHT && block.list_segments().is_empty();
        Box::pin(ready((!is_later).then_some(block)))
    }
}

/// The log holds only imports, so executing it on the first state gives the settled ledger.
pub async fn start_with_settlement(cluster: &mut Cluster, index: usize) {
    cluster.start_node(index).await;
    let state = cluster.ledger.state.clone();
    cluster
        .get_replica(index)
        .set_settled_ledger(Arc::new(move |_| Box::pin(ready(state.clone()))));
}

async fn mine_until(cluster: &Cluster, height: BaseHeight) {
    let tip = BaseClient::new(&cluster.base.get_url()).get_tip_height().await.unwrap();
    cluster.base.get_admin().mine_blocks(height.count_blocks_since(tip)).await.unwrap();
}

/// Seals the first idle deadline of a cluster whose `inclusion_timeout` is 64, and mines to `height`.
pub async fn force_progress_until(cluster: &Cluster, height: BaseHeight) {
    mine_until(cluster, SEALED_HEIGHT).await;
    let (network_id, key) = (&cluster.ledger.config.network_id, Actor::Watcher(0).derive_key());
    broadcast_tag(cluster, &Tag::Seal(Seal::sign(network_id, &key, SEALED_HEIGHT))).await;
    mine_until(cluster, height).await;
}

async fn broadcast_resumption(cluster: &Cluster) {
    let mut quorum = cluster.ledger.quorum.clone();
    quorum.header.base_height = BaseHeight(CHECKPOINT_HEIGHT.0 - 1);
    broadcast_checkpoint(cluster, quorum.sign_checkpoint(0)).await;
}

pub async fn broadcast_checkpoint(cluster: &Cluster, checkpoint: Checkpoint) {
    broadcast_tag(cluster, &Tag::Checkpoint(checkpoint.into())).await;
}

pub async fn broadcast_tag(cluster: &Cluster, tag: &Tag) {
    let tag = tag.to_output().to_bitcoin();
    let key = BaseKey::from_secret(&[1; 32]);
    let output = TxOut::to_key(key.get_output_key(), Amount(10_000)).to_bitcoin();
    let amount = output.value;
    let txid = cluster.base.get_admin().request_coins(vec![output]).await.unwrap();
    let coin = Coin { outpoint: bitcoin::OutPoint::new(txid, 0), amount, height: None };
    let funded = fund_transaction(&key, &[coin], vec![tag], amount / 2).unwrap();
    BaseClient::new(&cluster.base.get_url()).broadcast(&funded.transaction).await.unwrap();
}

/// Returns a stopped operator and watcher, whose base chain has ended forced progress.
pub async fn configure_resumption() -> Cluster {
    let parameters = Parameters {
        availability_window: 16,
        max_availability_delay: 16,
        inclusion_timeout: 64,
        ..Parameters::default()
    };
    let final_tip = RESUMPTION_HEIGHT.add_blocks(parameters.get_finality_depth());
    let cluster = Cluster::configure(parameters, 1).await;
    force_progress_until(&cluster, BaseHeight(CHECKPOINT_HEIGHT.0 - 1)).await;
    broadcast_resumption(&cluster).await;
    mine_until(&cluster, final_tip).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_rolls_back_at_the_last_block_of_a_response() {
    let mut cluster = configure_resumption().await;
    cluster.nodes[0].interceptor = Some(Arc::new(StoppingLeader));
    let mut roots = Vec::new();
    for index in [0, 1] {
        start_with_settlement(&mut cluster, index).await;
        let replica = cluster.get_replica(index);
        let view =
            wait_for(replica.wait_for_view(|view| view.header.base_height == RESUMPTION_HEIGHT))
                .await;
        assert_eq!(schedule::get_progress(&view.state).resumed_at, Some(RESUMPTION_HEIGHT));
        roots.push(view.state.compute_root());
    }
    assert_eq!(roots[0], roots[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_out_of_order_before_a_resumption_do_not_fail_a_watcher() {
    const LAST_HEIGHT: u32 = 320;
    let mut cluster = configure_resumption().await;
    let peer = MockPeer::start(&cluster, Vec::new()).await;
    let ordered = cluster.ledger.get_height().0 + 1..=RESUMPTION_HEIGHT.0;
    let heights = (RESUMPTION_HEIGHT.0..=LAST_HEIGHT).chain(ordered);
    let log: Vec<_> = heights.map(|height| Segment::Import(BaseHeight(height))).collect();
    let prefix = &log[..log.len() - 1];
    peer.serve_commit(0, &certify_log(&cluster, prefix, |_, _| {}), prefix);
    peer.serve_commit(prefix.len(), &certify_log(&cluster, &log, |_, _| {}), &log);

    cluster.start_node(1).await;
    let replica = cluster.get_replica(1);
    // Forced progress has imported the same blocks, so this is the settled ledger.
    let view = wait_for(replica.wait_for_view(|view| view.header.segment_count > 0)).await;
    replica.set_settled_ledger(Arc::new(move |_| Box::pin(ready(view.state.clone()))));
    let timeout = std::time::Duration::from_secs(1);
    tokio::time::timeout(timeout, replica.wait_for_failure()).await.unwrap_err();
    mine_until(&cluster, BaseHeight(LAST_HEIGHT + 10)).await;
    wait_for(replica.wait_for_view(|view| view.header.segment_count == log.len() as u64)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_replaces_the_settled_state_and_its_loss_costs_only_a_download() {
    let mut cluster = configure_resumption().await;
    cluster.tuning.snapshot_interval_operations = 1;
    for index in [0, 1] {
        start_with_settlement(&mut cluster, index).await;
    }
    let is_resumed = |view: &tovana_replica::View| view.header.base_height >= RESUMPTION_HEIGHT;
    wait_for(cluster.get_replica(1).wait_for_view(is_resumed)).await;
    let directory = cluster.get_directory(1);
    wait_for(async {
        while directory.join(format!("resumption-{RESUMPTION_HEIGHT}")).exists() {
            cluster.base.get_admin().mine_blocks(1).await.unwrap();
            cluster.get_replica(1).watch_view().changed().await.unwrap();
        }
    })
    .await;
    cluster.stop_node(1).await;
    std::fs::remove_file(directory.join("snapshot")).unwrap();
    start_with_settlement(&mut cluster, 1).await;
    wait_for(cluster.get_replica(1).wait_for_view(is_resumed)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_shows_the_difference_that_the_settled_order_makes() {
    let mut cluster = configure_resumption().await;
    cluster.start_node(0).await;
    let (mut settled, member) = (cluster.ledger.clone(), Actor::Watcher(0).get_address());
    settled
        .execute_action(Actor::User(0), Action::Transfer { recipient: member, amount: Amount(9) })
        .unwrap();
    let replica = cluster.get_replica(0);
    replica.set_settled_ledger(Arc::new(move |_| Box::pin(ready(settled.state.clone()))));
    wait_for(replica.wait_for_view(|view| view.header.base_height == RESUMPTION_HEIGHT)).await;
    let filter = StatementFilter { account: Some(member), ..Default::default() };
    let (entries, balance) = read_statement(&cluster.build_client([0]), filter).await;
    let kinds: Vec<_> = entries.iter().map(|entry| entry.change.kind).collect();
    assert_eq!((kinds, balance), (vec![EntryKind::Adjustment], Some(Amount(9))));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_loads_the_settled_ledger_once_although_its_views_time_out() {
    const LOAD_DURATION: std::time::Duration = std::time::Duration::from_secs(3);
    let mut cluster = configure_resumption().await;
    cluster.start_node(0).await;
    let (state, load_count) = (cluster.ledger.state.clone(), Arc::new(AtomicUsize::new(0)));
    let (replica, counter) = (cluster.get_replica(0), Arc::clone(&load_count));
    replica.set_settled_ledger(Arc::new(move |_| {
        counter.fetch_add(1, Ordering::Relaxed);
        let state = state.clone();
        Box::pin(async {
            tokio::time::sleep(LOAD_DURATION).await;
            state
        })
    }));
    wait_for(replica.wait_for_view(|view| view.header.base_height == RESUMPTION_HEIGHT)).await;
    assert_eq!(load_count.load(Ordering::Relaxed), 1);
}

/// Settlement serves one read at a time, so a suspended one would block those of a takeover.
#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_load_of_the_settled_ledger_ends_its_request() {
    let mut cluster = configure_resumption().await;
    cluster.start_node(0).await;
    let (permits, responses) = (Arc::new(Semaphore::new(1)), Arc::new(Semaphore::new(0)));
    let shared = (cluster.ledger.state.clone(), Arc::clone(&permits), Arc::clone(&responses));
    cluster.get_replica(0).set_settled_ledger(Arc::new(move |_| {
        let (state, permits, responses) = shared.clone();
        Box::pin(async move {
            let _permit = permits.acquire().await.unwrap();
            let _response = responses.acquire().await.unwrap();
            state
        })
    }));
    wait_until(|| permits.available_permits() == 0).await;
    // A takeover cancels the same tasks.
    wait_for(cluster.get_replica(0).stop()).await;
    responses.add_permits(1);
    wait_until(|| permits.available_permits() == 1).await;
}
