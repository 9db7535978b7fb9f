//! The block store and the index on disk.

use std::path::{Path, PathBuf};

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{TxOut, Txid};
use redb::{Database, ReadableTable, TableDefinition};
use tempfile::TempDir;
use tovana_base::{BaseConfig, BaseNode, NodeError, Reorg};

use crate::fixture::*;

const VALUE: u64 = 0x0001_2345_6789;

fn build_config(directory: &TempDir) -> BaseConfig {
    BaseConfig { data_directory: Some(directory.path().into()), ..BaseConfig::for_test(Vec::new()) }
}

/// Returns the tip height. The tip pays `VALUE`.
async fn store_payment(config: &BaseConfig) -> u32 {
    let node = BaseNode::start(config.clone()).await.unwrap();
    node.get_admin().request_coins(vec![build_output(VALUE)]).await.unwrap();
    let height = node.get_admin().mine_blocks(1).await.unwrap();
    node.stop().await;
    height
}

#[tokio::test]
async fn flipped_bit_in_the_block_file_is_refused() {
    let directory = TempDir::new().unwrap();
    let (config, path) = (build_config(&directory), directory.path().join("blocks.redb"));
    store_payment(&config).await;
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes.windows(8).position(|window| window == VALUE.to_le_bytes()).unwrap();
    bytes[offset + 5] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(matches!(BaseNode::start(config).await, Err(NodeError::CorruptStore(_))));
}

#[tokio::test]
async fn empty_or_missing_block_file_is_refused() {
    let directory = TempDir::new().unwrap();
    let (config, path) = (build_config(&directory), directory.path().join("blocks.redb"));
    store_payment(&config).await;
    std::fs::write(&path, []).unwrap();
    assert!(matches!(BaseNode::start(config.clone()).await, Err(NodeError::CorruptStore(_))));
    std::fs::remove_file(&path).unwrap();
    assert!(matches!(BaseNode::start(config).await, Err(NodeError::CorruptStore(_))));
}

#[tokio::test]
async fn corrupt_last_commit_of_a_killed_node_is_refused() {
    let directory = TempDir::new().unwrap();
    let (config, path) = (build_config(&directory), directory.path().join("blocks.redb"));
    let node = BaseNode::start(config.clone()).await.unwrap();
    node.get_admin().request_coins(vec![build_output(VALUE)]).await.unwrap();
    node.get_admin().mine_blocks(8).await.unwrap();
    // A copy of the open file is what a kill leaves.
    let mut bytes = std::fs::read(&path).unwrap();
    node.stop().await;
    let offset = bytes.windows(8).position(|window| window == VALUE.to_le_bytes()).unwrap();
    bytes[offset + 5] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(matches!(BaseNode::start(config).await, Err(NodeError::CorruptStore(_))));
}

/// Flips one bit under a valid checksum. Returns whether the block has a byte at `offset`.
fn flip_block_bit(directory: &TempDir, height: u32, offset: usize) -> bool {
    let database = Database::open(directory.path().join("blocks.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let mut table = transaction.open_table(TableDefinition::<u32, &[u8]>::new("blocks")).unwrap();
    let mut bytes = table.get(height).unwrap().unwrap().value().to_vec();
    let Some(byte) = bytes.get_mut(offset) else { return false };
    *byte ^= 1;
    table.insert(height, &bytes[..]).unwrap();
    drop(table);
    transaction.commit().unwrap();
    true
}

#[tokio::test]
async fn block_that_differs_from_its_commitments_is_refused() {
    let directory = TempDir::new().unwrap();
    let config = build_config(&directory);
    let tip = store_payment(&config).await;
    for offset in (0..).step_by(7).take_while(|offset| flip_block_bit(&directory, tip, *offset)) {
        let result = BaseNode::start(config.clone()).await;
        let is_refused = matches!(result, Err(NodeError::CorruptBlock { height }) if height == tip);
        assert!(is_refused, "offset {offset}");
        flip_block_bit(&directory, tip, offset);
    }
    BaseNode::start(config).await.unwrap();
}

/// Reads every table of the index. Returns `None` if a request fails.
async fn read_answers(node: &BaseNode, txids: &[Txid]) -> Option<Vec<sha256::Hash>> {
    let script_hash = sha256::Hash::hash(build_output(0).script_pubkey.as_bytes());
    let mut paths = vec!["/blocks".to_owned(), "/tovana/finality/6".to_owned()];
    paths.extend(["", "/utxo"].map(|route| format!("/scripthash/{script_hash}{route}")));
    for txid in txids {
        paths.extend(
            ["raw", "outspends", "merkle-proof"].map(|route| format!("/tx/{txid}/{route}")),
        );
    }
    let (client, mut answers) =
        (reqwest::Client::builder().no_proxy().build().unwrap(), Vec::new());
    for path in paths {
        let response = client.get(node.get_url() + &path).send().await.ok()?;
        answers.push(sha256::Hash::hash(&response.bytes().await.ok()?));
    }
    Some(answers)
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[tokio::test]
async fn stale_corrupt_or_missing_index_is_rebuilt_from_the_blocks() {
    let directory = TempDir::new().unwrap();
    let (config, index_directory) = (build_config(&directory), directory.path().join("index-v1"));
    let mut node = BaseNode::start(config.clone()).await.unwrap();
    let padding = TxOut { script_pubkey: vec![0x6a; 399_000].into(), ..build_output(0) };
    let (admin, mut txids) = (node.get_admin(), Vec::new());
    for value in 0..45 {
        txids.push(admin.request_coins(vec![build_output(value), padding.clone()]).await.unwrap());
    }
    // The index on disk ends with this block, which the reorg replaces.
    admin.mine_blocks(1).await.unwrap();
    admin.reorganize(&Reorg { dropped: txids[2..].to_vec(), ..Reorg::default() }).await.unwrap();
    admin.mine_blocks(9).await.unwrap();
    let expected = read_answers(&node, &txids).await.unwrap();

    for file_index in 0..list_files(&index_directory).len() {
        node.stop().await;
        let files = list_files(&index_directory);
        let path = &files[file_index % files.len()];
        let mut bytes = std::fs::read(path).unwrap();
        bytes.iter_mut().step_by(1_000).for_each(|byte| *byte ^= 1);
        std::fs::write(path, bytes).unwrap();
        node = BaseNode::start(config.clone()).await.unwrap();
        assert_eq!(read_answers(&node, &txids).await.unwrap(), expected, "{}", path.display());
    }
    node.stop().await;
    std::fs::remove_dir_all(index_directory).unwrap();
    let node = BaseNode::start(config).await.unwrap();
    assert_eq!(read_answers(&node, &txids).await.unwrap(), expected);
}
