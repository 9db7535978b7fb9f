//! Damaged, stale and incomplete files of the log and the index.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshDeserialize as _;
use tovana_api::{ErrorCode, HistoryQuery, StatementQuery, route};
use tovana_client::NodeError;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{
    CertifiedHeader, FormatVersion, OperationId, Parameters, Receipt, SideHeight, StateCommitment,
    encode, merkle,
};

use crate::carryover::apply_takeover;
use crate::cluster::{Cluster, wait_for};

/// The identifier and height of each operation of user 1, and the number of its statement entries.
type History = (Vec<(OperationId, SideHeight)>, usize);

async fn try_read_history(cluster: &Cluster, index: usize) -> Result<History, NodeError> {
    let node = cluster.build_client([index]).get_nodes()[0].clone();
    let address = Actor::User(1).get_address();
    let query = HistoryQuery { before: None, limit: None };
    let page = node.call(&route::LIST_HISTORY, &[&address], &query).await?;
    let query = StatementQuery { account: Some(address), ..Default::default() };
    let statement = node.call(&route::LIST_STATEMENT_ENTRIES, &[], &query).await?;
    Ok((page.entries.iter().map(|it| (it.id, it.height)).collect(), statement.entries.len()))
}

/// Returns the first answer. Every error before it must be `unavailable`.
async fn read_history(cluster: &Cluster, index: usize) -> History {
    wait_for(async {
        loop {
            match try_read_history(cluster, index).await {
                Ok(history) => return history,
                Err(error) => assert_unavailable(&error),
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

#[track_caller]
pub fn assert_unavailable(error: &NodeError) {
    assert!(
        matches!(error, NodeError::Refused(it) if it.code == ErrorCode::Unavailable),
        "{error}"
    );
}

async fn wait_for_receipts(cluster: &Cluster, index: usize, receipts: &[Receipt]) {
    let height = receipts.iter().map(|it| it.certified_header.header.height).max();
    let replica = cluster.get_replica(index);
    wait_for(replica.wait_for_view(|view| Some(view.header.height) >= height)).await;
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_history_is_complete_after_the_loss_of_any_manifest_or_journal() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 3).await;
    wait_for_receipts(&cluster, 1, &receipts).await;
    let expected = read_history(&cluster, 1).await;
    assert_eq!((expected.0.len(), expected.1), (3, 3));
    for name in ["index", "log"] {
        let directory = cluster.get_directory(1).join(name);
        let list_targets = || {
            let mut paths = list_files(&directory);
            paths.retain(|it| it.ends_with("current") || it.extension() == Some("jnl".as_ref()));
            paths.sort();
            paths
        };
        for index in 0..list_targets().len() {
            cluster.stop_node(1).await;
            let path = list_targets().remove(index);
            fs::remove_file(&path).unwrap();
            cluster.start_node(1).await;
            assert_eq!(read_history(&cluster, 1).await, expected, "without {}", path.display());
            cluster.assert_proved(1, &receipts[..1]).await;
        }
    }
}

/// So many transfers make the index write a table past its journal.
#[tokio::test(flavor = "multi_thread")]
async fn an_index_outlasts_a_rollback_and_a_restart_and_is_rebuilt_if_a_table_is_corrupt() {
    const TRANSFER_COUNT: u64 = 24_000;
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    for _ in 0..TRANSFER_COUNT / 1_000 {
        cluster.execute_transfers(0, 1_000).await;
    }
    let count = cluster.get_replica(0).get_view().header.segment_count;
    let read_segment = |index| cluster.get_replica(0).get_segment(index).unwrap().unwrap();
    let log: Vec<_> = (0..count).map(read_segment).collect();
    cluster.execute_transfers(0, 1).await;
    apply_takeover(&cluster, 0, &log).await;
    let assert_indexed = async |cluster: &Cluster| {
        let (client, sender) = (cluster.build_client([0]), Actor::User(0).get_address());
        for nonce in (0..TRANSFER_COUNT).step_by(100) {
            let receipt = client.get_receipt_by_nonce(sender, nonce).await.unwrap();
            assert!(receipt.is_some(), "nonce {nonce} has no receipt");
        }
    };
    let id = cluster.sign_transfer(0, 1).compute_id();
    let directory = cluster.get_directory(0).join("index");
    for is_corrupt in [false, true] {
        cluster.get_replica(0).get_receipt(id).await.unwrap().unwrap();
        cluster.execute_transfers(0, 1).await;
        read_history(&cluster, 0).await;
        cluster.stop_node(0).await;
        if is_corrupt {
            let tables = list_files(&directory).into_iter().filter(|it| it.extension().is_none());
            let path = tables.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
            let mut bytes = fs::read(&path).unwrap();
            let length = bytes.len();
            (1..9).for_each(|tenths| bytes[length * tenths / 10] ^= u8::MAX);
            fs::write(path, bytes).unwrap();
        }
        cluster.start_node(0).await;
        apply_takeover(&cluster, 0, &log).await;
        assert_indexed(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_is_ahead_of_the_log_does_not_outlast_a_takeover() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 2).await;
    wait_for_receipts(&cluster, 1, &receipts).await;
    read_history(&cluster, 1).await;
    for index in [0, 1] {
        cluster.stop_node(index).await;
    }
    fs::remove_dir_all(cluster.get_directory(0)).unwrap();
    fs::remove_dir_all(cluster.get_directory(1).join("log")).unwrap();
    for index in [1, 0] {
        cluster.start_node(index).await;
        apply_takeover(&cluster, index, &[]).await;
    }
    let receipt = wait_for(async {
        cluster.get_replica(0).wait_until_synced().await;
        cluster.get_replica(0).execute(cluster.sign_transfer(0, 9)).await.unwrap()
    });
    let receipts = [receipt.await];
    wait_for_receipts(&cluster, 1, &receipts).await;
    cluster.assert_proved(1, &receipts).await;
    assert_eq!(read_history(&cluster, 1).await, read_history(&cluster, 0).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_takes_segments_from_settlement_downloads_their_headers() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.start_node(0).await;
    for _ in 0..2 {
        cluster.execute_transfers(0, 1).await;
    }
    let read_segment = |index| cluster.get_replica(0).get_segment(index).unwrap().unwrap();
    let log = [0, 1].map(read_segment);
    apply_takeover(&cluster, 0, &log).await;
    cluster.execute_transfers(0, 1).await;
    let expected = read_history(&cluster, 0).await;
    cluster.stop_node(0).await;

    cluster.start_node(1).await;
    apply_takeover(&cluster, 1, &log).await;
    let node = cluster.build_client([1]).get_nodes()[0].clone();
    let changes = node.call(&route::LIST_COMMITTEE_CHANGES, &[], &Default::default()).await;
    assert_unavailable(&changes.unwrap_err());
    cluster.start_node(0).await;
    assert_eq!(read_history(&cluster, 1).await, expected);
}

/// The fields of a snapshot file before its `byte_count`.
type SnapshotPrefix = (FormatVersion, CertifiedHeader, StateCommitment, merkle::Accumulator);

/// Returns a cluster whose watcher is stopped, and has a snapshot from after the returned receipt.
async fn stop_watcher_with_snapshot() -> (Cluster, Receipt) {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.tuning.snapshot_interval_operations = 1;
    cluster.start_all().await;
    // A large segment is stored in a blob file, which a start does not read.
    let receipts = cluster.execute_transfers(0, 500).await.into_iter();
    let receipt = receipts.max_by_key(|it| it.proof.operation_proof.leaf_count).unwrap();
    let path = cluster.get_directory(1).join("snapshot");
    let read_segment_count = || {
        let (_, _, state, _) =
            SnapshotPrefix::deserialize(&mut fs::read(&path).ok()?.as_slice()).unwrap();
        Some(state.segment_count)
    };
    while read_segment_count() < Some(receipt.certified_header.header.segment_count) {
        cluster.execute_transfers(0, 10).await;
    }
    wait_for_receipts(&cluster, 1, &cluster.execute_transfers(0, 1).await).await;
    read_history(&cluster, 1).await;
    cluster.stop_node(1).await;
    (cluster, receipt)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_with_a_corrupt_table_is_downloaded_again() {
    let (mut cluster, receipt) = stop_watcher_with_snapshot().await;
    let directory = cluster.get_directory(1).join("log");
    let database = fjall::Database::builder(&directory).open().unwrap();
    for name in database.list_keyspace_names() {
        database.keyspace(&name, Default::default).unwrap().rotate_memtable_and_wait().unwrap();
    }
    drop(database);
    // As after a rotation of the journal, only the tables have the rows.
    fs::write(directory.join("0.jnl"), []).unwrap();
    for path in list_files(&directory.join("keyspaces")) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(offset) = memchr::memmem::find(
            &bytes,
            encode(&receipt.operation).last_chunk::<40>().map(|it| &it[..20]).unwrap(),
        ) {
            bytes[offset] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    cluster.start_node(1).await;
    let (node, id) =
        (cluster.build_client([1]).get_nodes()[0].clone(), receipt.operation.compute_id());
    assert_unavailable(&node.call(&route::GET_RECEIPT, &[&id], &()).await.unwrap_err());
    // The guard restarts a replica that has failed.
    wait_for(cluster.get_replica(1).wait_for_failure()).await;
    cluster.stop_node(1).await;
    cluster.start_node(1).await;
    cluster.assert_proved(1, &[receipt]).await;
}

/// The state root does not cover the snapshot's `byte_count`.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_with_a_corrupt_byte_count_is_ignored() {
    let (mut cluster, _) = stop_watcher_with_snapshot().await;
    let path = cluster.get_directory(1).join("snapshot");
    let mut bytes = fs::read(&path).unwrap();
    let mut remainder = bytes.as_slice();
    SnapshotPrefix::deserialize(&mut remainder).unwrap();
    let offset = bytes.len() - remainder.len();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    cluster.start_node(1).await;
    wait_for_receipts(&cluster, 1, &cluster.execute_transfers(0, 1).await).await;
    assert_eq!(cluster.read_counter(1, "certified_violations"), 0);
}
