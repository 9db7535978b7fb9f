//! Storage and the admin port.

use std::collections::HashSet;
use std::time::Duration;

use bitcoin::consensus::deserialize;
use bitcoin::hashes::{Hash as _, sha256};
use bitcoin::{Block, ScriptBuf, TxOut};
use tovana_base::{
    BLOCK_SLOT_COUNT, BaseConfig, BaseNode, Congestion, FinalityRecord, Ledger, NodeError, Reorg,
};

use crate::fixture::*;

async fn fetch_block(node: &BaseNode, height: u32) -> Block {
    let hash = fetch(node, &format!("/block-height/{height}")).await.text().await.unwrap();
    deserialize(&fetch(node, &format!("/block/{hash}/raw")).await.bytes().await.unwrap()).unwrap()
}

#[tokio::test]
async fn restart_keeps_the_chain_and_refuses_another_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = Some(directory.path().to_owned());
    let config =
        BaseConfig { data_directory: data_directory.clone(), ..BaseConfig::for_test(vec![]) };
    let node = BaseNode::start(config.clone()).await.unwrap();
    node.get_admin().request_coins(vec![build_output(5)]).await.unwrap();
    node.get_admin().mine_blocks(5).await.unwrap();
    assert_eq!(fetch(&node, "/tovana/finality/6").await.status(), 404);
    let tip = node.get_admin().reorganize(&Reorg { depth: 5, ..Reorg::default() }).await.unwrap();
    let read_state = async |node: &BaseNode| {
        let finality: FinalityRecord =
            fetch(node, "/tovana/finality/6").await.json().await.unwrap();
        (finality, fetch_block(node, tip).await)
    };
    let expected = read_state(&node).await;
    assert_eq!(expected.0.transaction_count, 2);
    node.stop().await;

    let node = BaseNode::start(config).await.unwrap();
    assert_eq!(read_state(&node).await, expected);
    node.stop().await;
    let other = BaseConfig { data_directory, ..BaseConfig::for_test(vec![build_output(1)]) };
    assert!(matches!(BaseNode::start(other).await, Err(NodeError::OtherGenesis { .. })));
}

#[tokio::test]
async fn congestion_fills_every_block_with_valid_transactions() {
    let config = BaseConfig::for_test(vec![]);
    let mut replay = Ledger::new(config.genesis.clone());
    let node = BaseNode::start(config).await.unwrap();
    let congestion =
        Congestion { initial_fee_rate: 500, fee_rate_increase_per_block: 50, max_fee_rate: 9_000 };
    node.get_admin().set_congestion(Some(congestion)).await.unwrap();
    node.get_admin().mine_blocks(3).await.unwrap();
    let tip = node.get_admin().reorganize(&Reorg { depth: 2, ..Reorg::default() }).await.unwrap();
    for height in 1..=tip {
        let block = fetch_block(&node, height).await;
        assert_eq!(block.txdata.len() == 1 + BLOCK_SLOT_COUNT, height > 5);
        for transaction in block.txdata.into_iter().skip(1) {
            replay.submit_transaction(transaction).unwrap();
        }
        replay.mine_block();
    }
}

#[tokio::test]
async fn estimate_holds_after_a_full_block_has_emptied_the_mempool() {
    let node = BaseNode::start(BaseConfig::for_test(vec![])).await.unwrap();
    let congestion =
        Congestion { initial_fee_rate: 800, fee_rate_increase_per_block: 0, max_fee_rate: 800 };
    node.get_admin().set_congestion(Some(congestion)).await.unwrap();
    node.get_admin().mine_blocks(1).await.unwrap();
    node.get_admin().set_congestion(None).await.unwrap();
    let client = tovana_base_client::BaseClient::new(&node.get_url());
    for expected in [600..=800, 1..=1] {
        node.get_admin().mine_blocks(1).await.unwrap();
        let rate = client.estimate_fee_rate().await.unwrap();
        assert!(expected.contains(&rate), "the estimate is {rate}; expected {expected:?}");
    }
}

#[tokio::test]
async fn timer_mines_and_the_public_port_has_no_admin_route() {
    let block_interval = Some(Duration::from_millis(1));
    let node = BaseNode::start(BaseConfig { block_interval, ..BaseConfig::for_test(vec![]) })
        .await
        .unwrap();
    while fetch(&node, "/tovana/finality/20").await.status() == 404 {}
    let public_admin = tovana_base::AdminClient::new(&node.get_url());
    public_admin.mine_blocks(1).await.unwrap_err();
}

#[tokio::test]
async fn block_above_four_megabytes_is_served() {
    let node = BaseNode::start(BaseConfig::for_test(vec![])).await.unwrap();
    let data = TxOut { script_pubkey: ScriptBuf::from(vec![0x6a; 399_000]), ..build_output(0) };
    for _ in 0..12 {
        node.get_admin().request_coins(vec![data.clone()]).await.unwrap();
    }
    let tip = node.get_admin().mine_blocks(1).await.unwrap();
    assert_eq!(fetch_block(&node, tip).await.txdata.len(), 13);
}

#[tokio::test]
async fn a_coin_list_stays_small_however_many_outputs_strangers_create() {
    let script_hash = sha256::Hash::hash(build_output(1).script_pubkey.as_bytes());
    let node = BaseNode::start(BaseConfig::for_test(vec![build_output(1); 20_000])).await.unwrap();
    let admin = node.get_admin();
    // A root, a coin, and then strangers' outputs. The last stay in the mempool.
    for (value, count) in [(0, 1), (9, 1), (0, 5_000), (2, 5_000), (10, 5_000)] {
        admin.mine_blocks(1).await.unwrap();
        admin.request_coins(vec![build_output(value); count]).await.unwrap();
    }
    let body = fetch(&node, &format!("/tovana/coins/{script_hash}")).await.bytes().await.unwrap();
    assert!(body.len() <= 1 << 20, "the coin list has no limit");
    let summary: serde_json::Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(summary["balance"], 20_000 + 9 + 10_000 + 50_000);
    let coins = summary["coins"].as_array().unwrap();
    let count_coins = |value| coins.iter().filter(|coin| coin["value"] == value).count();
    assert_eq!([0, 1, 2, 9, 10].map(count_coins), [1, 1, 1_999, 1, 2_000]);
    let root = coins.iter().find(|coin| coin["value"] == 0).unwrap();
    assert_eq!(root["status"]["block_height"], admin.mine_blocks(1).await.unwrap() - 4);
}

#[tokio::test]
#[should_panic(expected = "the scan grows with the outputs")]
async fn a_coin_summary_scans_no_more_outputs_as_strangers_create_them() {
    let script_hash = sha256::Hash::hash(build_output(1).script_pubkey.as_bytes());
    let count_scanned_chunks = async |output_count| {
        let config = BaseConfig::for_test(vec![build_output(1); output_count]);
        let node = BaseNode::start(config).await.unwrap();
        let response = fetch(&node, &format!("/tovana/coins/{script_hash}")).await;
        // The body starts with one space for each full chunk of outputs that the node has read.
        response.bytes().await.unwrap().iter().take_while(|byte| **byte == b' ').count()
    };
    let counts = [count_scanned_chunks(10_000).await, count_scanned_chunks(20_000).await];
    assert_eq!(counts[0], counts[1], "the scan grows with the outputs");
}

#[tokio::test]
async fn a_long_coin_list_is_streamed_and_has_each_coin_once_although_a_block_is_mined() {
    const CONFIRMED_COUNT: usize = 100_000;
    let script_hash = sha256::Hash::hash(build_output(1).script_pubkey.as_bytes());
    let config = BaseConfig::for_test(vec![build_output(1); CONFIRMED_COUNT]);
    let node = BaseNode::start(config).await.unwrap();
    node.get_admin().request_coins(vec![build_output(5); 3]).await.unwrap();
    let response = fetch(&node, &format!("/scripthash/{script_hash}/utxo")).await;
    node.get_admin().mine_blocks(1).await.unwrap();
    let coins: Vec<serde_json::Value> = response.json().await.unwrap();
    let outpoints: HashSet<_> = coins.iter().map(|coin| (&coin["txid"], &coin["vout"])).collect();
    assert_eq!([coins.len(), outpoints.len()], [CONFIRMED_COUNT + 3; 2]);
    assert_eq!(coins[CONFIRMED_COUNT]["status"]["confirmed"], true, "the list was built at once");
}
