//! Operators that propose invalid blocks, censor, or collude.

use std::sync::Arc;

use futures::future::BoxFuture;
use tovana_ledger::Queries;
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::{
    BaseHeight, Digest, Header, Operation, Parameters, Segment, SignedAction, encode, merkle,
};
use tovana_replica::{Block, Interceptor, Tuning};

use crate::cluster::{Cluster, wait_for, wait_until};

/// Censors everything, and spoils its proposals in turn in each of several ways.
struct InvalidLeader {
    forged: Vec<Operation>,
    votes_for_anything: bool,
}

impl Interceptor for InvalidLeader {
    fn admits(&self, _: &Operation) -> bool {
        false
    }

    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let header = block.get_header().clone();
        let edited = match self.forged.get(header.timestamp_ms as usize % (self.forged.len() + 1)) {
            Some(operation) => Some(
                block.replace_segments(log, vec![Segment::Operations(vec![encode(operation)])]),
            ),
            None => block.replace_header(Header { parent_state_root: Digest([1; 32]), ..header }),
        };
        Box::pin(std::future::ready(edited))
    }

    fn edit_verdict(&self, _: &Block, is_valid: bool) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(is_valid || self.votes_for_anything))
    }
}

fn forge_operations(cluster: &Cluster) -> Vec<Operation> {
    let Operation::Signed(signed) = cluster.sign_transfer(0, 1) else { unreachable!() };
    let theft = SignedAction { sender: Actor::User(2).get_address(), ..signed };
    vec![theft.into(), cluster.sign_transfer(0, STARTING_BALANCE.0 + 1)]
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_leader_is_skipped() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    let forged = forge_operations(&cluster);
    cluster.nodes[0].interceptor =
        Some(Arc::new(InvalidLeader { forged, votes_for_anything: true }));
    cluster.start_all().await;
    let mut receipts = Vec::new();
    while cluster.read_counter(1, "refused_blocks") < 3 {
        receipts.extend(cluster.execute_transfers(1, 1).await);
    }
    cluster.assert_proved(4, &receipts).await;
    let state = &cluster.get_replica(4).get_view().state;
    assert_eq!(state.get_account(&Actor::User(2).get_address()).balance, STARTING_BALANCE);
    assert_eq!(cluster.read_counter(4, "certified_violations"), 0);
}

/// Adds an operation to each block that imports `.0` or a later base block.
struct LateLeader(BaseHeight, Operation);

impl Interceptor for LateLeader {
    fn edit_proposal(
        &self,
        mut block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        if block.get_header().base_height >= self.0 {
            let operations = Segment::Operations(vec![encode(&self.1)]);
            let segments = [block.list_segments(), vec![operations]].concat();
            block = block.replace_segments(log, segments);
        }
        Box::pin(std::future::ready(Some(block)))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_imports_suspend_receipts_may_hold_no_operation() {
    let parameters = Parameters {
        availability_window: 16,
        max_availability_delay: 16,
        inclusion_timeout: 64,
        ..Parameters::default()
    };
    // With no checkpoint, progress is forced at four timeouts. Receipts stop 2.25 windows before.
    let suspension_height = BaseHeight(4 * 64 - 36);
    let mut cluster = Cluster::configure(parameters, 4).await;
    let leader = Arc::new(LateLeader(suspension_height, cluster.sign_transfer(0, 1)));
    cluster.nodes.iter_mut().for_each(|node| node.interceptor = Some(leader.clone()));
    cluster.start_all().await;
    let block_count = suspension_height.count_blocks_since(cluster.ledger.get_height());
    cluster.base.get_admin().mine_blocks(block_count).await.unwrap();

    let sender = Actor::User(0).get_address();
    let is_executed = || cluster.get_replica(0).get_view().state.get_account(&sender).nonce > 0;
    wait_until(|| is_executed() || cluster.read_counter(0, "refused_blocks") > 0).await;
    // A child may be refused before its parent is final, so the next leaders get their turns.
    let skipped_count = cluster.read_counter(0, "skipped_terms");
    wait_until(|| cluster.read_counter(0, "skipped_terms") >= skipped_count + 3).await;
    assert!(!is_executed());
}

/// Sends valid blocks without operations.
struct Censor;

impl Interceptor for Censor {
    fn admits(&self, _: &Operation) -> bool {
        false
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_censoring_leader_loses_its_term() {
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    // The censor's empty blocks come well within the engine's own timeouts.
    cluster.tuning =
        Tuning { idle_interval_ms: 600, proposal_timeout_ms: 5_000, ..cluster.tuning.clone() };
    cluster.nodes[0].interceptor = Some(Arc::new(Censor));
    cluster.start_all().await;
    let skipped_count = cluster.read_counter(1, "skipped_terms");
    for nonce in 0.. {
        let transfer = cluster.sign_transfer(nonce, 1);
        let copies = (1..4).map(|index| cluster.get_replica(index).execute(transfer.clone()));
        wait_for(futures::future::try_join_all(copies)).await.unwrap();
        if cluster.read_counter(1, "skipped_terms") > skipped_count {
            break;
        }
        assert!(nonce < 500, "no term was skipped");
    }
}

/// Appends the same forgery to each block, and so does every other operator.
struct Colluder(Operation);

impl Interceptor for Colluder {
    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let segments = vec![Segment::Operations(vec![encode(&self.0)])];
        Box::pin(std::future::ready(Some(block.replace_segments(log, segments))))
    }

    fn edit_verdict(&self, _: &Block, _: bool) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(true))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_treats_certified_forgeries_as_no_ops() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.nodes[0].interceptor = Some(Arc::new(Colluder(forge_operations(&cluster).remove(0))));
    cluster.start_all().await;
    wait_until(|| cluster.read_counter(1, "certified_violations") > 0).await;
    let watcher = cluster.get_replica(1);
    let view = wait_for(watcher.wait_for_view(|view| view.header.segment_count > 0)).await;
    assert_eq!(view.state.compute_root(), cluster.ledger.state.compute_root());
    assert!(!watcher.has_valid_signatures(0).unwrap());
}
