//! Corrupt files in the follower's store.

use std::path::{Path, PathBuf};

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use tempfile::TempDir;
use tovana_base::Congestion;
use tovana_chain::{Follower, StoreError};
use tovana_protocol::BaseHeight;

use crate::fixture::{Fixture, start_follower, wait_until};

/// Returns each file's path relative to `root`, and its contents.
fn read_files(root: &Path, directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read_entry = |entry: std::io::Result<std::fs::DirEntry>| match entry.unwrap().path() {
        path if path.is_dir() => read_files(root, &path),
        path => vec![(path.strip_prefix(root).unwrap().into(), std::fs::read(&path).unwrap())],
    };
    directory.read_dir().unwrap().flat_map(read_entry).collect()
}

/// Waits until the dropped follower in `directory` has released its files.
async fn open_database(directory: &Path) -> fjall::Database {
    let mut database = None;
    wait_until(async || {
        tokio::task::yield_now().await;
        database = fjall::Database::builder(directory.join("base-blocks")).open().ok();
        database.is_some()
    })
    .await;
    database.unwrap()
}

async fn broadcast_large_transaction(fixture: &Fixture) -> Transaction {
    let padding = TxOut { value: Amount::ZERO, script_pubkey: vec![0x6a; 200_000].into() };
    let txid = fixture.admin.request_coins(vec![padding]).await.unwrap();
    fixture.client.get_transaction(txid).await.unwrap().unwrap()
}

/// A lookup may fail, but must not return a wrong or empty answer.
fn check_lookups(follower: &Follower, expected: &Transaction) -> Result<(), StoreError> {
    let txid = expected.compute_txid();
    assert_eq!(follower.get_transaction(&txid)?.as_ref(), Some(expected));
    assert_eq!(follower.get_output(&OutPoint::new(txid, 0))?.as_ref(), expected.output.first());
    let spend = follower.get_spend(&expected.input[0].previous_output)?;
    assert_eq!(spend.map(|spend| spend.txid), Some(txid));
    Ok(())
}

/// Mines a large block at height 6, and enough full blocks that an index is written to disk.
async fn mine_indexed_chain(fixture: &Fixture) -> Transaction {
    let large = broadcast_large_transaction(fixture).await;
    let congestion =
        Congestion { initial_fee_rate: 0, fee_rate_increase_per_block: 0, max_fee_rate: 0 };
    fixture.admin.set_congestion(Some(congestion)).await.unwrap();
    fixture.mine_blocks(100).await;
    fixture.admin.set_congestion(None).await.unwrap();
    let store_directory = fixture.directory.path().join("base-blocks");
    // The keyspaces of the library's metadata and of both indexes have tables.
    wait_until(async || {
        fixture.mine_blocks(1).await;
        let keyspaces = store_directory.join("keyspaces").read_dir().unwrap();
        let tables =
            keyspaces.map(|entry| entry.unwrap().path().join("tables").read_dir().unwrap());
        tables.filter_map(|mut tables| tables.next()).count() >= 3
    })
    .await;
    large
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_block_is_not_read_by_lookups_and_is_repaired_without_a_restart() {
    let fixture = Fixture::start().await;
    let large = mine_indexed_chain(&fixture).await;
    let expected = fixture.follower.get_block(BaseHeight(6)).unwrap();
    let Fixture { config, node, client, follower, directory, .. } = fixture;
    drop(follower);
    node.stop().await;
    {
        let database = open_database(directory.path()).await;
        let blocks = database.keyspace("blocks", Default::default).unwrap();
        blocks.insert(6u32.to_be_bytes(), "corrupt").unwrap();
    }

    let follower = start_follower(&config, &client, directory.path()).await;
    check_lookups(&follower, &large).unwrap();
    wait_until(async || follower.get_status().is_repairing).await;
    follower.get_block(BaseHeight(6)).unwrap_err();

    let node = tovana_base::BaseNode::start(config).await.unwrap();
    wait_until(async || {
        node.get_admin().mine_blocks(1).await.unwrap();
        !follower.get_status().is_repairing
    })
    .await;
    let tip = node.get_admin().mine_blocks(100).await.unwrap();
    follower.wait_for_tip(BaseHeight(tip)).await;
    assert!((0..=tip).all(|height| follower.get_block(BaseHeight(height)).unwrap().is_some()));
    assert_eq!(follower.get_block(BaseHeight(6)).unwrap(), expected);
    check_lookups(&follower, &large).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_bit_or_missing_file_never_gives_a_wrong_answer() {
    let fixture = Fixture::start().await;
    let mut transactions = vec![mine_indexed_chain(&fixture).await];
    for height in (7..100).step_by(30).map(BaseHeight) {
        transactions
            .extend(fixture.client.get_block(height).await.unwrap().unwrap().txdata.split_off(1));
    }
    let Fixture { config, node: _node, client, follower, directory, .. } = fixture;
    drop(follower);
    drop(open_database(directory.path()).await);
    let files = read_files(directory.path(), &directory.path().join("base-blocks"));

    for (corrupt_path, original) in files.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        for (is_missing, is_empty) in [(false, false), (true, false), (false, true)] {
            println!("{}, is_missing: {is_missing}, is_empty: {is_empty}", corrupt_path.display());
            let copy = TempDir::new().unwrap();
            for (path, bytes) in &files {
                std::fs::create_dir_all(copy.path().join(path).parent().unwrap()).unwrap();
                std::fs::write(copy.path().join(path), bytes).unwrap();
            }
            let mut bytes = original.clone();
            bytes[original.len() / 2] ^= 1;
            bytes.truncate(if is_empty { 0 } else { original.len() });
            std::fs::write(copy.path().join(corrupt_path), bytes).unwrap();
            if is_missing {
                std::fs::remove_file(copy.path().join(corrupt_path)).unwrap();
            }
            let follower = start_follower(&config, &client, copy.path()).await;
            let is_readable = |expected| check_lookups(&follower, expected).is_ok();
            wait_until(async || follower.is_synced() && transactions.iter().all(is_readable)).await;
        }
    }
}
