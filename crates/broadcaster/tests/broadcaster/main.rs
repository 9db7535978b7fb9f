//! The broadcaster against a real base ledger node on loopback.

mod fixture;

use bitcoin::{Amount, OutPoint, Txid};
use tovana_base::{Congestion, Reorg};
use tovana_broadcaster::{Broadcast, Broadcaster, Class, Outcome, Post};
use tovana_chain::{FundingError, fund_transaction};
use tovana_protocol::BaseHeight;

use crate::fixture::{Fixture, build_output, get_graph_key, presign, wait_until};

const CONGESTION: Congestion =
    Congestion { initial_fee_rate: 1_000, fee_rate_increase_per_block: 20, max_fee_rate: 100_000 };

fn compute_txid(broadcast: &Broadcast) -> Txid {
    broadcast.transaction.compute_txid()
}

async fn start_congested() -> (Fixture, Broadcaster) {
    let fixture = Fixture::start().await;
    fixture.admin.set_congestion(Some(CONGESTION)).await.unwrap();
    // Only a confirmed block shows the fee rate.
    fixture.mine_blocks(1).await;
    let broadcaster = fixture.start_broadcaster();
    (fixture, broadcaster)
}

/// Submits another spend of `root`, which pays at least `fee_rate` a slot.
async fn submit_conflict(fixture: &Fixture, root: OutPoint, fee_rate: u64) -> Txid {
    let key = get_graph_key();
    let funding =
        fixture.admin.request_coins(vec![build_output(&key, 3 * fee_rate)]).await.unwrap();
    let mut conflict = presign(root, 0, 7).transaction;
    conflict
        .input
        .push(bitcoin::TxIn { previous_output: OutPoint::new(funding, 0), ..Default::default() });
    let spent = [build_output(&key, 0), build_output(&key, 3 * fee_rate)];
    (0..2).for_each(|input_index| key.sign_input(&mut conflict, input_index, &spent));
    fixture.client.broadcast(&conflict).await.unwrap();
    conflict.compute_txid()
}

#[tokio::test]
async fn timelocked_transaction_confirms_in_the_first_block_that_allows_it() {
    let (fixture, broadcaster) = start_congested().await;
    let parent = presign(fixture.get_root(0), 0, 2);
    let child = presign(OutPoint::new(compute_txid(&parent), 1), 40, 1);
    let (parent_txid, child_txid) = (compute_txid(&parent), compute_txid(&child));
    broadcaster.submit(vec![child, parent]).await;

    fixture.wait_for_spender(OutPoint::new(parent_txid, 0), None).await;
    let parent_height = fixture.mine_blocks(1).await;
    fixture.mine_blocks(39).await;
    fixture.wait_for_spender(OutPoint::new(child_txid, 0), None).await;
    fixture.mine_blocks(6).await;
    let Outcome::Finalized(confirmation) = broadcaster.wait_for_outcome(child_txid).await else {
        panic!("the child is conflicted");
    };
    assert_eq!(confirmation.position.height, parent_height.add_blocks(40));
}

#[tokio::test]
async fn transaction_returns_after_eviction_reorg_and_restart() {
    let (fixture, broadcaster) = start_congested().await;
    let broadcast = presign(fixture.get_root(0), 0, 1).with_deadline(BaseHeight(35));
    let txid = compute_txid(&broadcast);
    let anchor = OutPoint::new(txid, 0);
    broadcaster.submit(vec![broadcast]).await;

    fixture.wait_for_spender(anchor, None).await;
    fixture.admin.drop_transactions(None).await.unwrap();
    fixture.mine_blocks(1).await;
    fixture.wait_for_spender(anchor, None).await;
    fixture.mine_blocks(5).await;
    fixture
        .admin
        .reorganize(&Reorg { depth: 5, dropped: vec![txid], ..Reorg::default() })
        .await
        .unwrap();
    fixture.wait_for_spender(anchor, None).await;

    drop(broadcaster);
    fixture.admin.drop_transactions(None).await.unwrap();
    let broadcaster = fixture.start_broadcaster();
    fixture.wait_for_spender(anchor, None).await;
    fixture.mine_blocks(6).await;
    assert!(matches!(broadcaster.wait_for_outcome(txid).await, Outcome::Finalized(_)));
}

#[tokio::test]
async fn offer_rises_when_the_market_jumps() {
    let (fixture, broadcaster) = start_congested().await;
    let broadcast = presign(fixture.get_root(0), 0, 1);
    let txid = compute_txid(&broadcast);
    broadcaster.submit(vec![broadcast]).await;
    let first_child = fixture.wait_for_spender(OutPoint::new(txid, 0), None).await;

    let market = fixture.client.get_fee_market().await.unwrap();
    assert!(market.compute_winning_rate(300) < 2_000);
    let traffic = fixture
        .admin
        .request_coins(vec![build_output(&get_graph_key(), 90_000); 310])
        .await
        .unwrap();
    for vout in 0..310 {
        let coin = tovana_chain::Coin {
            outpoint: OutPoint::new(traffic, vout),
            amount: Amount::from_sat(90_000),
            height: None,
        };
        let funded =
            fund_transaction(&get_graph_key(), &[coin], Vec::new(), Amount::from_sat(50_000))
                .unwrap();
        fixture.client.broadcast(&funded.transaction).await.unwrap();
    }
    fixture.mine_blocks(1).await;
    assert_eq!(fixture.get_height(&txid), None);
    fixture.wait_for_spender(OutPoint::new(txid, 0), Some(first_child)).await;
    let tip = fixture.mine_blocks(1).await;
    assert_eq!(fixture.get_height(&txid), Some(tip));
}

#[tokio::test]
async fn conflicted_and_invalid_parents_do_not_delay_their_package() {
    let (fixture, broadcaster) = start_congested().await;
    let mut broadcasts: Vec<_> =
        (0..3).map(|index| presign(fixture.get_root(index), 0, 2)).collect();
    broadcasts.push(presign(OutPoint::new(compute_txid(&broadcasts[0]), 1), 0, 1));
    broadcasts[1].transaction.input[0].witness = broadcasts[2].transaction.input[0].witness.clone();
    let txids: Vec<_> = broadcasts.iter().map(compute_txid).collect();
    submit_conflict(&fixture, fixture.get_root(0), 500_000).await;
    broadcaster.submit(broadcasts).await;

    fixture.wait_for_spender(OutPoint::new(txids[2], 0), None).await;
    let tip = fixture.mine_blocks(1).await;
    assert_eq!(fixture.get_height(&txids[2]), Some(tip));
    fixture.mine_blocks(5).await;
    for index in [0, 1, 3] {
        assert_eq!(broadcaster.wait_for_outcome(txids[index]).await, Outcome::Conflicted);
    }
}

#[tokio::test]
async fn post_confirms_once_across_eviction_and_reorg() {
    let (fixture, broadcaster) = start_congested().await;
    let payment = build_output(&get_graph_key(), 1_500_000_000);
    let list_payments = async || {
        let coins = fixture.client.list_coins(&payment.script_pubkey).await.unwrap();
        coins.into_iter().filter(|coin| coin.amount == payment.value).collect::<Vec<_>>()
    };
    let mut handle = broadcaster.post(Post::from_outputs(Class::Routine, vec![payment.clone()]));
    wait_until(async || !list_payments().await.is_empty()).await;
    fixture.admin.drop_transactions(None).await.unwrap();
    fixture.mine_blocks(1).await;
    wait_until(async || !list_payments().await.is_empty()).await;
    fixture.mine_blocks(1).await;
    handle.wait_for_confirmation().await.unwrap();

    fixture.admin.reorganize(&Reorg { confirm_again: false, ..Reorg::default() }).await.unwrap();
    fixture.mine_blocks(8).await;
    let confirmation = handle.wait_for_finality().await.unwrap();
    let txids: Vec<_> = list_payments().await.iter().map(|coin| coin.outpoint.txid).collect();
    assert_eq!(txids, [confirmation.txid]);
}

#[tokio::test]
async fn funded_coins_are_reserved_until_released() {
    let (_fixture, broadcaster) = start_congested().await;
    let outputs = vec![build_output(&get_graph_key(), 9_000_000_000)];
    let funded = broadcaster.fund(outputs.clone()).await.unwrap();
    let error = broadcaster.fund(outputs.clone()).await.unwrap_err();
    assert!(matches!(error, FundingError::InsufficientFunds { .. }));
    broadcaster.release(&funded.transaction);
    assert_eq!(broadcaster.fund(outputs).await.unwrap(), funded);
}
