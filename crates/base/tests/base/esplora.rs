//! The published `esplora-client` crate against the public port.

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{Address, Block, Network, Txid};
use esplora_client::{AsyncClient, Builder};
use tovana_base::{BaseConfig, BaseNode};

use crate::fixture::*;

#[tokio::test]
async fn esplora_client_reads_and_broadcasts() {
    let config = BaseConfig::for_test(vec![build_output(COIN_VALUE); 2]);
    let coins = list_coins(&config.genesis.txdata[0]);
    let node = BaseNode::start(config).await.unwrap();
    let client = Builder::new(&node.get_url()).build_async().unwrap();
    let script = &coins[0].output.script_pubkey;
    let address = Address::from_script(script, Network::Regtest).unwrap();

    let (single, parent) = (spend(&[&coins[0]], 700), spend(&[&coins[1]], 0));
    let (txid, child) = (single.compute_txid(), spend(&[&get_coin(&parent)], 900));
    assert_eq!(client.broadcast(&single).await.unwrap(), txid);
    let result = client.submit_package(&[parent, child], None, None).await.unwrap();
    assert_eq!((result.package_msg.as_str(), result.tx_results.len()), ("success", 2));
    let error = client.broadcast(&spend(&[&coins[0]], 1)).await.unwrap_err();
    assert!(error.to_string().contains("conflicts with it and pays 700"));

    assert!(!client.get_tx_status(&txid).await.unwrap().confirmed);
    assert_eq!(client.get_mempool_stats().await.unwrap().total_fee.to_sat(), 1_600);
    assert_eq!(client.get_mempool_txids().await.unwrap().len(), 3);
    assert_eq!(client.get_mempool_recent_txs().await.unwrap().len(), 3);
    assert_eq!(client.get_mempool_address_txs(&address).await.unwrap().len(), 3);
    let estimates = client.get_fee_estimates().await.unwrap();
    assert!((1..=25).chain([144, 504, 1_008]).all(|target| estimates.contains_key(&target)));
    assert_eq!(client.get_address_utxos(&address).await.unwrap().len(), 2);

    let height = node.get_admin().mine_blocks(1).await.unwrap();
    let block = check_block_routes(&client, height, txid).await;
    check_merkle_routes(&client, &block, txid).await;

    assert_eq!(client.get_tx(&txid).await.unwrap(), Some(single));
    assert_eq!(client.get_tx(&Txid::all_zeros()).await.unwrap(), None);
    assert_eq!(client.get_tx_info(&txid).await.unwrap().unwrap().fee.to_sat(), 700);
    let description: serde_json::Value =
        fetch(&node, &format!("/tx/{txid}")).await.json().await.unwrap();
    for output in [&description["vout"][0], &description["vin"][0]["prevout"]] {
        assert_eq!(output["scriptpubkey_address"], address.to_string());
        assert_eq!(output["scriptpubkey_type"], "v1_p2tr");
        assert!(
            output["scriptpubkey_asm"]
                .as_str()
                .unwrap()
                .starts_with("OP_PUSHNUM_1 OP_PUSHBYTES_32 ")
        );
    }
    let genesis_txid = coins[0].outpoint.txid;
    let status = client.get_output_status(&genesis_txid, 0).await.unwrap().unwrap();
    assert_eq!((status.txid, status.vin), (Some(txid), Some(0)));
    assert_eq!(client.get_tx_outspends(&genesis_txid).await.unwrap()[0], status);

    assert_eq!(client.get_scripthash_txs(script, None).await.unwrap().len(), 4);
    assert_eq!(client.get_address_txs(&address, Some(txid)).await.unwrap()[0].txid, genesis_txid);
    assert_eq!(client.get_scripthash_utxos(script).await.unwrap().len(), 2);
    let statistics = client.get_address_stats(&address).await.unwrap().chain_stats;
    assert_eq!((statistics.funded_txo_count, statistics.spent_txo_count), (5, 3));
    assert_eq!(client.get_scripthash_stats(script).await.unwrap().chain_stats, statistics);
}

/// Returns the tip, whose first transaction after the coinbase has `txid`.
async fn check_block_routes(client: &AsyncClient, height: u32, txid: Txid) -> Block {
    let hash = client.get_tip_hash().await.unwrap();
    assert_eq!(client.get_height().await.unwrap(), height);
    assert_eq!(client.get_block_hash(height).await.unwrap(), hash);
    let block = client.get_block_by_hash(&hash).await.unwrap().unwrap();
    assert_eq!(client.get_header_by_hash(&hash).await.unwrap(), block.header);
    assert_eq!(client.get_block_status(&hash).await.unwrap().height, Some(height));
    assert_eq!(client.get_block_info(&hash).await.unwrap().tx_count, 4);
    assert_eq!(client.get_block_infos(None).await.unwrap()[0].id, hash);
    assert_eq!(client.get_block_infos(Some(2)).await.unwrap().len(), 3);
    assert_eq!(client.get_block_txids(&hash).await.unwrap()[1], txid);
    assert_eq!(client.get_txid_at_block_index(&hash, 1).await.unwrap(), Some(txid));
    let transactions = client.get_block_txs(&hash, None).await.unwrap();
    assert_eq!(transactions.iter().map(|row| row.to_tx()).collect::<Vec<_>>(), block.txdata);
    block
}

async fn check_merkle_routes(client: &AsyncClient, block: &Block, txid: Txid) {
    let proof = client.get_merkle_proof(&txid).await.unwrap().unwrap();
    let root = proof.merkle.iter().enumerate().fold(txid, |node, (level, sibling)| {
        let pair = if (proof.pos >> level) % 2 == 0 { (node, *sibling) } else { (*sibling, node) };
        Txid::hash(&serialize(&pair))
    });
    assert_eq!(root.to_raw_hash(), block.header.merkle_root.to_raw_hash());
    let merkle_block = client.get_merkle_block(&txid).await.unwrap().unwrap();
    merkle_block.extract_matches(&mut Vec::new(), &mut Vec::new()).unwrap();
}
