//! Acknowledged blocks that only the consensus journals hold when the quorum vanishes.

use std::fs;
use std::future::ready;
use std::sync::Arc;

use tovana_api::{BalanceQuery, route};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{TakeoverRecord, build_takeover_state};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::base::Takeover;
use tovana_protocol::{
    Action, Amount, Era, FormatVersion, Header, InclusionProof, Operation, Receipt, Segment,
    SideHeight, encode, merkle,
};

use crate::cluster::{Cluster, fail_as_expected, wait_for, wait_until};
use crate::custody::{fetch_from_faulty_node, read_signed_count};
use crate::damage::assert_unavailable;
use crate::outage::stall_transfer;

const TAKEOVER_EPOCH: u64 = 360;

/// Makes the node at `index` continue from the settled `log`, under the same committee.
pub async fn apply_takeover(cluster: &Cluster, index: usize, log: &[Segment]) {
    let mut settled = cluster.ledger.clone();
    log.iter().for_each(|segment| drop(settled.log_segment(segment.clone())));
    let tree: merkle::Tree = log.iter().map(Segment::compute_digest).collect();
    let (log_root, segment_count) = (tree.compute_root(), tree.get_leaf_count());
    let header = Header {
        height: SideHeight(TAKEOVER_EPOCH << 24),
        epoch: TAKEOVER_EPOCH,
        timestamp_ms: 0,
        segment_count,
        byte_count: log.iter().map(|segment| segment.count_bytes() as u64).sum(),
        log_root,
        parent_state_root: build_takeover_state(log_root, segment_count).compute_root(),
        ..Header::from_genesis(&settled.genesis)
    };
    let takeover = Takeover::new(header, settled.state.get_committee());
    let record = TakeoverRecord { height: settled.get_height().next(), takeover };
    settled.record_takeover(&record);
    let (replica, log) = (cluster.get_replica(index), log.to_vec());
    replica.set_settled_ledger(Arc::new(move |_| Box::pin(ready(settled.state.clone()))));
    replica.set_settled_segments(Arc::new(move |_, range| {
        Box::pin(ready(log[range.start as usize..].to_vec()))
    }));
    replica.set_takeovers(vec![record]);
    wait_for(replica.wait_for_view(|view| view.epoch > TAKEOVER_EPOCH)).await;
}

/// The log is deleted, as if a power loss had dropped it.
#[tokio::test(flavor = "multi_thread")]
async fn an_operator_commits_the_final_blocks_of_its_journal_without_a_quorum() {
    let mut cluster = Cluster::start().await;
    let receipts = cluster.execute_transfers(0, 3).await;
    for index in 0..5 {
        cluster.stop_node(index).await;
    }
    fs::remove_dir_all(cluster.get_directory(0).join("log")).unwrap();
    cluster.start_node(0).await;
    let (replica, header) = (cluster.get_replica(0), &receipts[2].certified_header.header);
    wait_for(replica.wait_for_view(|view| view.header.height >= header.height)).await;
    for receipt in &receipts {
        assert!(replica.get_receipt(receipt.operation.compute_id()).await.unwrap().is_some());
    }
}

/// Operators 2 and 3 could have completed the certificate, and issued a receipt.
#[tokio::test(flavor = "multi_thread")]
async fn a_takeover_executes_a_block_with_finalize_votes_before_any_new_operation() {
    let (mut cluster, _) = stall_transfer().await;
    for index in 1..5 {
        cluster.stop_node(index).await;
        cluster.nodes[index].interceptor = None;
    }
    cluster.stop_node(0).await;
    for index in [0, 1] {
        cluster.start_node(index).await;
        apply_takeover(&cluster, index, &[]).await;
        // The operations must outlast a restart between the takeover and the first block.
        cluster.stop_node(index).await;
    }
    for index in [2, 3] {
        fs::remove_dir_all(cluster.get_directory(index)).unwrap();
        cluster.start_node(index).await;
        apply_takeover(&cluster, index, &[]).await;
    }
    cluster.start_node(0).await;
    let replica = cluster.get_replica(2);
    wait_for(replica.wait_until_synced()).await;
    let conflicting = wait_for(replica.execute(cluster.sign_transfer(0, 2))).await;
    assert!(conflicting.is_err(), "another transfer with nonce 0 has a receipt");
    let view = wait_for(replica.wait_for_view(|view| view.header.segment_count > 0)).await;
    let receipt = replica.get_receipt(cluster.sign_transfer(0, 1).compute_id()).await.unwrap();
    assert!(receipt.is_some(), "the log of {} segments lacks it", view.header.segment_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_with_no_seat_waits_for_no_dropped_operation() {
    let (mut cluster, _) = stall_transfer().await;
    for index in 0..5 {
        cluster.stop_node(index).await;
        cluster.nodes[index].interceptor = None;
    }
    // Only a node outside the committee keeps a journal with the transfer.
    cluster.add_node(Actor::Operator(4));
    fs::rename(cluster.get_directory(0), cluster.get_directory(5)).unwrap();
    for index in [5, 0, 1, 2, 3] {
        if (1..4).contains(&index) {
            fs::remove_dir_all(cluster.get_directory(index)).unwrap();
        }
        cluster.start_node(index).await;
        apply_takeover(&cluster, index, &[]).await;
    }
    wait_until(|| cluster.get_replica(5).is_current()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_head_that_is_a_takeover_certifies_no_receipt_and_gives_no_past_balance() {
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 1).await;
    cluster.assert_proved(1, &receipts).await;
    cluster.stop_node(0).await;
    let (watcher, id) = (cluster.get_replica(1), receipts[0].operation.compute_id());
    apply_takeover(&cluster, 1, &[watcher.get_segment(0).unwrap().unwrap()]).await;
    assert!(!watcher.get_receipt(id).await.unwrap().unwrap().certified_header.is_takeover());
    let node = cluster.build_client([1]).get_nodes()[0].clone();
    let (address, query) = (Actor::User(2).get_address(), BalanceQuery { cursor: 0 });
    let balance = node.call(&route::GET_PAST_BALANCE, &[&address], &query).await;
    assert_unavailable(&balance.unwrap_err());
}

/// The settled log takes the funds of user 1's first transfer, but not of its second.
#[tokio::test(flavor = "multi_thread")]
async fn a_carried_action_that_fails_voids_no_later_receipt() {
    let mut cluster = Cluster::configure_era(Era::NEWEST, Default::default(), 1).await;
    cluster.start_node(0).await;
    let (replica, recipient) = (cluster.get_replica(0), Actor::User(2).get_address());
    let [first, second] = [(0, STARTING_BALANCE.0 + 1_000), (1, 1)].map(|(nonce, amount)| {
        cluster.sign(Actor::User(1), nonce, Action::Transfer { recipient, amount: Amount(amount) })
    });
    let (failed_id, id) = (first.compute_id(), second.compute_id());
    wait_for(replica.wait_until_synced()).await;
    for operation in [cluster.sign_transfer(0, STARTING_BALANCE.0 / 2), first, second] {
        wait_for(replica.execute(operation)).await.unwrap();
    }
    let conflicting = Segment::Operations(vec![encode(&cluster.sign_transfer(0, 1))]);
    apply_takeover(&cluster, 0, &[conflicting]).await;
    cluster.execute_transfers(0, 1).await;
    let receipt = replica.get_receipt(id).await.unwrap();
    assert!(receipt.is_some(), "a failed action voided the next receipt of its sender");
    assert!(replica.get_receipt(failed_id).await.unwrap().is_none());
    let (client, sender) = (cluster.build_client([0]), Actor::User(1).get_address());
    assert!(client.get_receipt_by_nonce(sender, 0).await.unwrap().is_none());
    // A replica alone has no route for withdrawals, so the search for an exit ends with this timeout.
    let client = client.with_timeout(std::time::Duration::from_secs(15));
    for (nonce, expected) in [(0, &[0][..]), (1, &[1, 0])] {
        let sent = client.list_sent_actions(sender, nonce).await.unwrap();
        let amounts = sent.iter().map(|it| it.action.action.get_transfer().unwrap().1.0);
        assert_eq!(Vec::from_iter(amounts), expected);
    }

    let transfer = Action::Transfer { recipient, amount: Amount::ZERO };
    let Operation::Signed(failing) = cluster.sign(Actor::User(1), 2, transfer) else {
        unreachable!()
    };
    let error = wait_for(replica.execute(Operation::SkipAction(failing.into()))).await.unwrap_err();
    assert!(error.to_string().contains("only a leader proposes it"), "{error}");
}

/// This breaks the assumption that an honest signer of a receipt's custody survives with its disk.
/// Only a receipt that waits for the watcher needs less, and the watcher could then stop all payments.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "no surviving node has the block of the receipt")]
async fn a_receipt_survives_the_loss_of_all_operators_while_the_watcher_is_unreachable() {
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.start_all().await;
    cluster.stop_node(1).await;
    let transfer = cluster.sign_transfer(0, 1);
    let Ok(receipt) = cluster.build_client([0, 1]).submit(&transfer).await else { return };
    cluster.stop_node(0).await;
    cluster.start_node(1).await;
    let watcher = cluster.build_client([1]).get_nodes()[0].clone();
    if watcher.call(&route::SUBMIT_CERTIFICATE, &[], &receipt.certified_header).await.is_err() {
        fail_as_expected("no surviving node has the block of the receipt");
    }
}

/// The watcher never gets the block, and of the operators only one signer of the custody survives.
#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_survives_on_any_signer_while_the_watcher_is_unreachable() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(4).await;
    let receipt = cluster.build_client(0..5).submit(&cluster.sign_transfer(0, 1)).await.unwrap();
    let segment_index = receipt.proof.segment_proof.leaf_index;
    let has_synced =
        |index: &usize| cluster.get_replica(*index).count_durable_segments() > segment_index;
    let [_, _, survivor, ..] = Vec::from_iter((0..4).filter(has_synced))[..] else {
        panic!("fewer than a quorum have synced the block of the receipt");
    };
    for index in 0..4 {
        cluster.stop_node(index).await;
    }
    fs::remove_dir_all(cluster.get_directory(survivor).join("consensus")).unwrap();
    for index in [survivor, 4] {
        cluster.start_node(index).await;
    }
    let lookup =
        cluster.build_client([4]).get_receipt_by_nonce(Actor::User(0).get_address(), 0).await;
    assert_eq!(lookup.unwrap().unwrap().proof.segment_proof.leaf_index, segment_index);
}

/// Operators 2 and 3 complete the certificate, and serve a receipt that no other node can finalize.
/// The settled transfer stands in for a forced exit.
#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_whose_certificate_vanished_survives_a_conflicting_takeover() {
    let (mut cluster, header) = stall_transfer().await;
    let mut quorum = cluster.ledger.quorum.clone();
    quorum.header = header.clone();
    let path = merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() };
    let receipt = Receipt {
        version: FormatVersion::V1,
        operation: cluster.sign_transfer(0, 1),
        proof: InclusionProof { operation_proof: path.clone(), segment_proof: path },
        certified_header: quorum.certify_header(header.view, header.parent_view),
    };
    for index in [0, 1, 4] {
        assert_eq!(read_signed_count(&cluster, index).await, None, "node {index} signed the block");
    }
    let lookup = fetch_from_faulty_node(&cluster, receipt, &[2, 3].map(Actor::Operator)).await;
    for index in 0..5 {
        cluster.stop_node(index).await;
        cluster.nodes[index].interceptor = None;
    }
    let settled_log = [Segment::Operations(vec![encode(&cluster.sign_transfer(0, 2))])];
    for index in 0..4 {
        if index >= 2 {
            fs::remove_dir_all(cluster.get_directory(index)).unwrap();
        }
        cluster.start_node(index).await;
        apply_takeover(&cluster, index, &settled_log).await;
    }
    cluster.execute_transfers(0, 1).await;
    let id = cluster.sign_transfer(0, 1).compute_id();
    let is_void = cluster.get_replica(0).get_receipt(id).await.unwrap().is_none();
    assert!(is_void, "the takeover kept a block whose certificate no survivor has");
    let error = lookup.expect_err("the takeover voided the receipt");
    assert!(error.to_string().contains("the custody has 2 of the 3"), "{error}");
}
