//! A committee takes over from a slashed quorum, whose settled log no replica has followed.

use std::future::ready;
use std::sync::Arc;

use tovana_client::api::{EntryKind, StatementQuery, route};
use tovana_ledger::Queries;
use tovana_ledger::schedule::{TakeoverRecord, build_takeover_state};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::base::Takeover;
use tovana_protocol::{Action, Amount, Header, Parameters, Segment, SideHeight, encode, merkle};

use crate::api::open_payment_stream;
use tovana_replica::{StoreError, SubmitError};

use crate::cluster::{Cluster, wait_for};

#[tokio::test(flavor = "multi_thread")]
async fn replicas_leave_their_own_log_for_the_settled_one_and_keep_it_across_restarts() {
    const EPOCH: u64 = 360;
    let mut cluster = Cluster::configure(Parameters::default(), 4).await;
    cluster.start_all().await;
    let mut receipts = cluster.execute_transfers(0, 1).await;
    let common_count = receipts[0].certified_header.header.segment_count;
    let abandoned = cluster.execute_transfers(0, 1).await.remove(0);
    for index in 0..5 {
        cluster.assert_proved(index, std::slice::from_ref(&abandoned)).await;
    }

    let read_segment = |index| cluster.get_replica(0).get_segment(index).unwrap().unwrap();
    let mut log: Vec<_> = (0..common_count).map(read_segment).collect();
    let forged = [cluster.sign_transfer(1, 500), cluster.sign(Actor::User(0), 9, Action::Leave)];
    log.push(Segment::Operations(forged.iter().map(encode).collect()));
    let mut settled = cluster.ledger.clone();
    log.iter().for_each(|segment| drop(settled.log_segment(segment.clone())));
    // As after forced imports, the settled ledger has changes that the log lacks.
    let transfer =
        Action::Transfer { recipient: Actor::User(1).get_address(), amount: Amount(1_010) };
    settled.execute_action(Actor::User(2), transfer).unwrap();
    let (withdrawal, _) = settled.build_withdrawal(Actor::User(1), Amount(1));
    settled.execute_action(Actor::User(1), Action::Withdraw(withdrawal.into())).unwrap();
    let tree: merkle::Tree = log.iter().map(Segment::compute_digest).collect();
    let (log_root, segment_count) = (tree.compute_root(), tree.get_leaf_count());
    let header = Header {
        height: SideHeight(EPOCH << 24),
        epoch: EPOCH,
        segment_count,
        byte_count: 1_000_000,
        log_root,
        parent_state_root: build_takeover_state(log_root, segment_count).compute_root(),
        ..Header::from_genesis(&settled.genesis)
    };
    let takeover = Takeover::new(header, settled.state.get_committee());
    let record = TakeoverRecord { height: settled.get_height().next(), takeover };

    for is_restart in [false, true] {
        for index in 0..5 {
            let (replica, log, state) =
                (cluster.get_replica(index), log.clone(), settled.state.clone());
            assert_eq!(replica.get_view().epoch > EPOCH, is_restart && index != 4);
            replica.set_settled_ledger(Arc::new(move |_| Box::pin(ready(state.clone()))));
            replica.set_settled_segments(Arc::new(move |_, range| {
                Box::pin(ready(vec![log[range.start as usize].clone()]))
            }));
            replica.set_takeovers(vec![record.clone()]);
        }
        wait_for(cluster.get_replica(0).wait_for_view(|view| view.epoch > EPOCH)).await;
        receipts.extend(cluster.execute_transfers(0, 1).await);
        let height = receipts[receipts.len() - 1].certified_header.header.height;
        for index in 0..5 {
            let replica = cluster.get_replica(index);
            let view = wait_for(replica.wait_for_view(|view| view.header.height >= height)).await;
            let balance = view.state.get_account(&Actor::User(1).get_address()).balance;
            assert_eq!(balance.0, STARTING_BALANCE.0 + 500 + 9 + receipts.len() as u64);
            let query = StatementQuery {
                account: Some(Actor::User(1).get_address()),
                ..Default::default()
            };
            let node = cluster.build_client([index]).get_nodes()[0].clone();
            let page = wait_for(async {
                loop {
                    if let Ok(page) = node.call(&route::LIST_STATEMENT_ENTRIES, &[], &query).await {
                        break page;
                    }
                }
            })
            .await;
            let credits: u64 = page.entries.iter().map(|entry| entry.change.credit.0).sum();
            assert_eq!(balance.0, STARTING_BALANCE.0 + credits);
            assert!(page.entries.iter().any(|entry| entry.change.kind == EntryKind::Adjustment));
            for receipt in receipts.iter().chain([&abandoned]) {
                let stored = replica.get_receipt(receipt.operation.compute_id()).await.unwrap();
                assert_eq!(stored.is_some(), *receipt != abandoned);
            }
            // The signatures of the new log are long enough for the abandoned receipt.
            let error = replica.wait_for_custody(&abandoned).await.unwrap_err();
            assert!(matches!(error, SubmitError::Store(StoreError::Revocable { .. })), "{error}");
        }
        // The takeover keeps `segment_count` segments, and reuses the positions after them.
        let [kept_id, dropped_id] = [1, 0].map(|offset| (segment_count * 256 - offset).to_string());
        let (status, body) = open_payment_stream(&cluster, Some(&dropped_id)).await;
        assert!(status == 409 && body.contains(&format!("after id {kept_id},")), "{body}");
        let (status, id) = open_payment_stream(&cluster, Some(&kept_id)).await;
        assert!(status == 200 && id.ends_with("/1"), "{id}");
        if !is_restart {
            for index in 0..5 {
                cluster.stop_node(index).await;
            }
            let name = format!("resumption-{}", record.height);
            std::fs::remove_file(cluster.get_directory(4).join(name)).unwrap();
            for index in 0..5 {
                cluster.start_node(index).await;
            }
        }
    }
}
