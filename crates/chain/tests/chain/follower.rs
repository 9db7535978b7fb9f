use std::time::Duration;

use tovana_base::{BaseNode, Congestion, Reorg};
use tovana_chain::{Confirmation, Follower, ToBitcoin, ToProtocol, fund_transaction};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::{OutputKey, Tag, TransactionPosition};

use crate::fixture::{Fixture, get_graph_key, get_wallet_key, presign, start_follower};

#[tokio::test]
async fn transaction_is_final_at_six_confirmations_across_reorgs() {
    let fixture = Fixture::start().await;
    let (root, follower) = (fixture.get_root(0), &fixture.follower);
    let transaction = presign(root, 0, 1);
    let txid = transaction.compute_txid();
    fixture.client.broadcast(&transaction).await.unwrap();
    for depth in 1..=5 {
        fixture.mine_blocks(depth).await;
        let spend = follower.get_spend(&root).unwrap().unwrap();
        assert!(!spend.is_final && spend.position.height > follower.get_finalized_height());
        let reorg = Reorg { depth, confirm_again: false, ..Reorg::default() };
        follower.wait_for_tip(BaseHeight(fixture.admin.reorganize(&reorg).await.unwrap())).await;
        assert_eq!(follower.get_confirmation(&txid).unwrap(), None);
        assert_eq!(follower.get_spend(&root).unwrap(), None);
    }
    fixture.mine_blocks(6).await;
    let confirmation = follower.get_confirmation(&txid).unwrap().unwrap();
    assert!(confirmation.is_final);
    assert_eq!(confirmation.position.height, follower.get_finalized_height());
    assert_eq!(follower.get_spend(&root).unwrap(), Some(confirmation));
    assert_eq!(follower.get_transaction(&txid).unwrap(), Some(transaction));

    let height = fixture.client.get_confirmation_height(txid).await.unwrap();
    assert_eq!(height, Some(confirmation.position.height));
}

#[tokio::test]
async fn outage_in_the_middle_of_a_scan_is_not_the_end_of_the_chain() {
    let fixture = Fixture::start().await;
    let root = fixture.get_root(0);
    let tip = BaseHeight(fixture.admin.mine_blocks(3_000).await.unwrap());
    let Fixture { config, node, client, follower, directory, .. } = fixture;
    node.stop().await;
    assert!(client.get_block(BaseHeight(1)).await.is_err());
    assert!(client.get_spend(root).await.is_err());

    let node = BaseNode::start(config.clone()).await.unwrap();
    assert_eq!(node.get_admin().mine_blocks(1).await.unwrap(), tip.0 + 1);
    follower.wait_for_tip(tip.next()).await;
    let (heights, first_block) =
        (follower.get_heights(), follower.get_block(BaseHeight(1)).unwrap());
    drop(follower);
    node.stop().await;

    let follower = start_follower(&config, &client, directory.path()).await;
    assert_eq!(follower.get_finalized_height(), heights.finalized);
    assert_eq!(follower.get_block(BaseHeight(1)).unwrap(), first_block);
    assert!(!follower.is_synced());
}

#[tokio::test]
async fn chain_under_another_finality_key_is_never_followed() {
    let Fixture { config, client, directory, node: _node, .. } = Fixture::start().await;
    let (genesis_hash, directory) = (config.genesis.block_hash(), directory.path().join("other"));
    let start =
        Follower::start_with(client, genesis_hash, get_graph_key().get_output_key(), &directory);
    assert!(tokio::time::timeout(Duration::from_millis(500), start).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn every_spend_is_found_before_and_after_a_restart() {
    let fixture = Fixture::start().await;
    let congestion =
        Congestion { initial_fee_rate: 9, fee_rate_increase_per_block: 0, max_fee_rate: 9 };
    fixture.admin.set_congestion(Some(congestion)).await.unwrap();
    // Part of this many full blocks is indexed on disk, and the rest in memory.
    fixture.mine_blocks(180).await;
    let tip = fixture.mine_blocks(40).await;
    let check_index = |follower: &Follower| {
        for height in (1..=tip.0 - 5).step_by(3) {
            let block = follower.get_finalized_block(BaseHeight(height)).unwrap().unwrap();
            for (txid, position, transaction) in block.list_transactions().skip(1) {
                let expected = Some(Confirmation { txid, position, is_final: true });
                assert_eq!(follower.get_confirmation(&txid).unwrap(), expected);
                assert_eq!(
                    follower.get_spend(&transaction.input[0].previous_output).unwrap(),
                    expected
                );
            }
        }
    };
    check_index(&fixture.follower);
    let Fixture { config, node, client, follower, directory, .. } = fixture;
    drop(follower);
    node.stop().await;
    check_index(&start_follower(&config, &client, directory.path()).await);
}

#[tokio::test]
async fn transactions_of_small_and_large_blocks_are_read_from_disk() {
    let fixture = Fixture::start().await;
    let key = get_wallet_key();
    let mut confirmations = Vec::new();
    for byte_count in [10, 200_000] {
        let outputs = vec![Tag::Operations(vec![vec![7; byte_count]]).to_output().to_bitcoin()];
        let coins = fixture.client.list_coins(&key.build_script()).await.unwrap();
        let funded = fund_transaction(&key, &coins, outputs, bitcoin::Amount::ZERO).unwrap();
        fixture.client.broadcast(&funded.transaction).await.unwrap();
        let txid = funded.transaction.compute_txid();
        // More blocks than the follower keeps in memory.
        fixture.mine_blocks(100).await;
        confirmations.push(fixture.follower.get_confirmation(&txid).unwrap().unwrap());
    }
    for Confirmation { txid, position, .. } in confirmations {
        let read_transaction =
            |position| fixture.follower.get_finalized_transaction(position).unwrap();
        assert_eq!(read_transaction(position).unwrap().compute_txid(), txid.to_protocol());
        assert_eq!(read_transaction(TransactionPosition { index: 2, ..position }), None);
    }
}

#[tokio::test]
async fn follower_without_witnesses_has_the_same_transactions() {
    let fixture = Fixture::start().await;
    let expected = presign(fixture.get_root(0), 0, 1);
    fixture.client.broadcast(&expected).await.unwrap();
    let tip = fixture.mine_blocks(100).await;
    let (config, directory) = (&fixture.config, tempfile::tempdir().unwrap());
    let key = OutputKey(config.finality_key.get_public_key().serialize());
    let (client, hash) = (fixture.client.clone(), config.genesis.block_hash());
    let follower =
        Follower::start_without_witnesses(client, hash, key, directory.path()).await.unwrap();
    follower.wait_for_tip(tip).await;
    let actual = follower.get_transaction(&expected.compute_txid()).unwrap().unwrap();
    assert!(actual.input[0].witness.is_empty() && !expected.input[0].witness.is_empty());
    assert_eq!(actual.to_protocol(), expected.to_protocol());
}
