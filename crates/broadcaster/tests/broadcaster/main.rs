//! The broadcaster against a real base ledger node on loopback.

mod fixture;

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use tovana_base::{Congestion, Reorg};
use tovana_broadcaster::{Broadcast, Broadcaster, Class, Outcome, Post};
use tovana_chain::{FundingError, fund_transaction};
use tovana_protocol::BaseHeight;

use crate::fixture::{Fixture, build_output, get_graph_key, get_wallet_key, presign, wait_until};

const CONGESTION: Congestion =
    Congestion { initial_fee_rate: 1_000, fee_rate_increase_per_block: 20, max_fee_rate: 100_000 };

fn compute_txid(broadcast: &Broadcast) -> Txid {
    broadcast.transaction.compute_txid()
}

async fn start_congested() -> (Fixture, Broadcaster) {
    let fixture = Fixture::start().await;
    fixture.admin.set_congestion(Some(CONGESTION)).await.unwrap();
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
async fn urgent_transaction_outbids_a_conflict_in_the_mempool() {
    let (fixture, broadcaster) = start_congested().await;
    let root = fixture.get_root(0);
    let conflict = submit_conflict(&fixture, root, 500_000).await;
    let broadcast = presign(root, 0, 1).with_deadline(BaseHeight(35));
    let txid = compute_txid(&broadcast);
    broadcaster.submit(vec![broadcast]).await;
    assert_eq!(fixture.wait_for_spender(root, Some(conflict)).await, txid);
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

#[tokio::test(flavor = "multi_thread")]
async fn flood_confirms_in_deadline_order_within_the_slot_budget() {
    const LEAF_COUNT: u32 = 1_000;
    let (fixture, broadcaster) = start_congested().await;
    let tree = presign(fixture.get_root(0), 0, LEAF_COUNT as usize + 1);
    let leaves = (1..=LEAF_COUNT).map(|vout| {
        presign(OutPoint::new(compute_txid(&tree), vout), 0, 1)
            .with_deadline(BaseHeight(9_000 - vout))
    });
    let mut broadcasts: Vec<_> = leaves.collect();
    let txids: Vec<_> = broadcasts.iter().map(compute_txid).collect();
    broadcasts.push(tree);
    broadcaster.submit(broadcasts).await;

    // The earliest pending deadline always gets a fee child before the next block.
    while let Some(next) = txids.iter().rev().find(|txid| fixture.get_height(txid).is_none()) {
        fixture.wait_for_spender(OutPoint::new(*next, 0), None).await;
        assert!(broadcaster.get_status().required_fee_reserve > Amount::ZERO);
        // A request is answered between rounds, so the whole round is in the mempool after it.
        broadcaster.fund(vec![build_output(&get_graph_key(), u64::MAX)]).await.unwrap_err();
        fixture.mine_blocks(1).await;
    }
    let tip = fixture.follower.get_tip_height();
    assert!(tip.0 - 5 <= 8, "the flood took {} blocks", tip.0 - 5);
    assert!(fixture.get_height(&txids[0]) > fixture.get_height(&txids[999]));

    let blocks =
        (6..=tip.0).map(|height| fixture.follower.get_block(BaseHeight(height)).unwrap().unwrap());
    let is_own = |transaction: &&Transaction| {
        [get_graph_key(), get_wallet_key()]
            .map(|key| key.build_script())
            .contains(&transaction.output[0].script_pubkey)
    };
    let slot_count: usize =
        blocks.map(|block| block.block.txdata.iter().filter(is_own).count()).sum();
    assert!(slot_count <= 1_150, "the flood took {slot_count} slots");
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
