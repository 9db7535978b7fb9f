//! The old committee finalizes blocks while a takeover may drop them.

use std::time::Duration;

use futures::StreamExt as _;
use tovana_api::{
    AccountProofQuery, BalanceQuery, CURSORS_PER_SEGMENT, HeaderQuery, HistoryQuery, PaymentQuery,
    StatementQuery, route,
};
use tovana_ledger::schedule::{self, LogPosition, Mode};
use tovana_ledger::testkit::Actor;
use tovana_protocol::{
    BaseHeight, Digest, MAX_SEGMENT_OPERATIONS, Parameters, Receipt, SideHeight, merkle,
};
use tovana_replica::View;

use crate::cluster::{Cluster, wait_for};
use crate::custody::fetch_from_faulty_node;
use crate::damage::assert_unavailable;
use crate::resumption::force_progress_until;

/// Returns an operator in forced progress, the receipt of a settled transfer, and an unsettled one.
/// With `has_custody`, the operator signed both before the outage.
async fn start_forced_progress(has_custody: bool) -> (Cluster, Receipt, Receipt) {
    let parameters = Parameters {
        availability_window: 16,
        max_availability_delay: 16,
        inclusion_timeout: 64,
        ..Parameters::default()
    };
    let mut cluster = Cluster::configure(parameters, 1).await;
    cluster.start_node(0).await;
    let settled = cluster.execute_transfers(0, 1).await.remove(0);
    let unsettled = cluster.execute_transfers(0, 1).await.remove(0);
    if has_custody {
        cluster.get_replica(0).wait_for_custody(&unsettled).await.unwrap();
    }
    let (replica, header) = (cluster.get_replica(0), &settled.certified_header.header);
    let mut log = merkle::Accumulator::default();
    for index in 0..header.segment_count {
        log.append(replica.get_segment(index).unwrap().unwrap().compute_digest());
    }
    replica.set_settled_position(LogPosition {
        log,
        weight: schedule::weigh_log(header),
        side_height: header.height,
        next_committee: header.next_committee,
    });
    force_progress_until(&cluster, cluster.ledger.get_height().add_blocks(270)).await;
    let is_forced = |view: &View| schedule::get_progress(&view.state).mode != Mode::Normal;
    wait_for(replica.wait_for_view(is_forced)).await;
    let id = settled.operation.compute_id();
    wait_for(async { while replica.get_receipt(id).await.is_err() {} }).await;
    (cluster, settled, unsettled)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_serves_a_block_that_a_takeover_may_drop() {
    let (cluster, settled, unsettled) = start_forced_progress(true).await;
    let node = cluster.build_client([0]).get_nodes()[0].clone();
    let (id, sender) = (unsettled.operation.compute_id(), Actor::User(0).get_address());
    macro_rules! assert_refused {
        ($route:ident, $parameters:expr, $query:expr) => {
            let result = node.call(&route::$route, &$parameters, &$query).await;
            assert_unavailable(&result.map(drop).expect_err(stringify!($route)));
        };
    }
    let header = &unsettled.certified_header.header;
    let cursor = header.segment_count * CURSORS_PER_SEGMENT;
    let before = Some(header.segment_count * MAX_SEGMENT_OPERATIONS as u64);
    let proof_query = AccountProofQuery { min_height: SideHeight(0) };
    assert_refused!(GET_RECEIPT, [&id], ());
    assert_refused!(GET_RECEIPT, [&cluster.sign_transfer(2, 1).compute_id()], ());
    assert_refused!(GET_RECEIPT_BY_NONCE, [&sender, &1], ());
    assert_refused!(SUBMIT_OPERATION, [], unsettled.operation);
    assert_refused!(GET_STATE_PROOF, [&id], ());
    assert_refused!(GET_STATE_PROOF, [&settled.operation.compute_id()], ());
    assert_refused!(GET_ACCOUNT, [&sender], ());
    assert_refused!(GET_ACCOUNT_PROOF, [&sender], proof_query);
    assert_refused!(GET_PAYMENT_RECORD_PROOF, [&sender, &Digest::ZERO], proof_query);
    assert_refused!(LIST_HISTORY, [&sender], HistoryQuery::default());
    assert_refused!(LIST_HISTORY, [&sender], HistoryQuery { before, limit: None });
    for end in [None, Some(cursor)] {
        assert_refused!(LIST_STATEMENT_ENTRIES, [], StatementQuery { end, ..Default::default() });
    }
    assert_refused!(GET_PAST_BALANCE, [&sender], BalanceQuery { cursor });
    for before_ms in [None, Some(header.timestamp_ms), Some(header.timestamp_ms + 1)] {
        assert_refused!(FIND_HEADER, [], HeaderQuery { before_ms });
    }
    cluster.get_replica(0).get_receipt(id).await.unwrap_err();

    // An exit reads the settled log up to the time in the status.
    let receipt = node.call(&route::GET_RECEIPT_BY_NONCE, &[&sender, &0], &()).await.unwrap();
    let segment_count = settled.certified_header.header.segment_count;
    assert_eq!(receipt.certified_header.header.segment_count, segment_count);
    let before_ms = Some(node.call(&route::GET_STATUS, &[], &()).await.unwrap().timestamp_ms);
    node.call(&route::FIND_HEADER, &[], &HeaderQuery { before_ms }).await.unwrap();
    let end = Some(segment_count * CURSORS_PER_SEGMENT);
    let query = StatementQuery { account: Some(sender), end, ..Default::default() };
    let page = node.call(&route::LIST_STATEMENT_ENTRIES, &[], &query).await.unwrap();
    assert_eq!(page.entries.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_stream_pauses_until_settlement_rules_a_takeover_out() {
    let (cluster, settled, unsettled) = start_forced_progress(true).await;
    let node = cluster.build_client([0]).get_nodes()[0].clone();
    let recipient = Actor::User(1).get_address();
    let after = Some(settled.proof.segment_proof.leaf_index * MAX_SEGMENT_OPERATIONS as u64);
    let query = PaymentQuery { after };
    let receipts = node.subscribe(&route::STREAM_PAYMENTS, &[&recipient], &query).await;
    let mut receipts = receipts.unwrap().boxed();
    let early = tokio::time::timeout(Duration::from_secs(1), receipts.next()).await;
    assert!(early.is_err(), "the stream has a payment that a takeover may drop");
    cluster.get_replica(0).set_min_takeover_height(BaseHeight(1_000));
    assert_eq!(wait_for(receipts.next()).await.unwrap().unwrap().operation, unsettled.operation);
}

/// Its head predates the outage, so only the base height shows that a takeover is possible.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_after_a_long_outage_serves_no_unsettled_receipt_before_settlement() {
    let parameters =
        Parameters { availability_window: 16, max_availability_delay: 16, ..Parameters::default() };
    let mut cluster = Cluster::configure(parameters, 1).await;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 1).await;
    cluster.assert_proved(1, &receipts).await;
    for index in [0, 1] {
        cluster.stop_node(index).await;
    }
    cluster.base.get_admin().mine_blocks(100).await.unwrap();
    cluster.start_node(1).await;
    let (watcher, id) = (cluster.get_replica(1), receipts[0].operation.compute_id());
    assert!(watcher.get_receipt(id).await.is_err(), "a takeover may have dropped the receipt");
    watcher.set_min_takeover_height(BaseHeight(1_000));
    assert!(watcher.get_receipt(id).await.unwrap().is_some());
}

/// The node is faulty in that it ignores that a takeover is due.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_accepts_no_revocable_receipt_from_a_faulty_node() {
    let (cluster, settled, unsettled) = start_forced_progress(false).await;
    let (replica, sender) = (cluster.get_replica(0), Actor::User(0).get_address());
    replica.get_receipt(unsettled.operation.compute_id()).await.unwrap_err();
    replica.set_min_takeover_height(BaseHeight(1_000));
    let client = cluster.build_client([0]).with_timeout(Duration::ZERO);
    let error = client.get_receipt_by_nonce(sender, 1).await.unwrap_err();
    assert!(error.to_string().contains("the custody has 0 of the 1"), "{error}");
    // The node may also bypass its own wait, and sign nothing.
    let error = fetch_from_faulty_node(&cluster, unsettled, &[]).await.unwrap_err();
    assert!(error.to_string().contains("the custody has 0 of the 1"), "{error}");

    assert_eq!(
        client.get_receipt_by_nonce(sender, 0).await.unwrap().unwrap().operation,
        settled.operation
    );
}
