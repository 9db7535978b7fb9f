//! History that has moved to the archive is served as before, or else is `unavailable`.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tovana_api::{HistoryQuery, StatementQuery, route};
use tovana_client::{NodeError, StatementFilter};
use tovana_ledger::Queries as _;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{Operation, Parameters, Receipt, Segment, encode};

use crate::carryover::apply_takeover;
use crate::cluster::{Cluster, wait_for, wait_until};
use crate::damage::{assert_unavailable, list_files};
use crate::forks::settle_log;
use crate::statements::read_statement;

const CHUNK_SEGMENTS: u64 = 4;
/// Nine chunks, so that the first eight runs of the index are merged.
const ARCHIVED_COUNT: u64 = 9 * CHUNK_SEGMENTS;
const WINDOW_BLOCKS: u32 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts one operator, and returns the receipts of a log with more than [`ARCHIVED_COUNT`] segments.
async fn start_operator() -> (Cluster, Vec<Receipt>) {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    // The first snapshot is after those segments, each of which weighs 16 and has up to 3 operations.
    cluster.tuning.snapshot_interval_operations = ARCHIVED_COUNT * (16 + 3) + 1;
    (cluster.archive.chunk_segments, cluster.archive.window_blocks) =
        (CHUNK_SEGMENTS, WINDOW_BLOCKS);
    cluster.start_node(0).await;
    let mut receipts = Vec::new();
    while cluster.get_replica(0).get_view().header.segment_count < ARCHIVED_COUNT + 2 {
        receipts.extend(cluster.execute_transfers(0, 3).await);
    }
    (cluster, receipts)
}

fn list_segments(cluster: &Cluster, index: usize, segment_count: u64) -> Vec<Segment> {
    (0..segment_count)
        .map(|it| cluster.get_replica(index).get_segment(it).unwrap().unwrap())
        .collect()
}

/// Imports base blocks until the node at `index` has archived `log`. Only a log that grows gets the
/// snapshot that archiving waits for.
async fn archive_log(cluster: &Cluster, index: usize, log: &[Segment]) {
    settle_log(cluster, index, log);
    let replica = cluster.get_replica(index);
    while cluster.read_metric(index, "archived_segments") < ARCHIVED_COUNT {
        replica.check_archive().unwrap();
        let height = replica.get_view().state.get_imported_height();
        cluster.base.get_admin().mine_blocks(1).await.unwrap();
        wait_for(replica.wait_for_view(|view| view.state.get_imported_height() > height)).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A node that has just started answers `unavailable` until it has a recent block.
async fn retry_while_unavailable<T>(call: impl AsyncFn() -> Result<T, NodeError>) -> T {
    wait_for(async {
        loop {
            match call().await {
                Ok(value) => return value,
                Err(error) => assert_unavailable(&error),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })
    .await
}

/// Returns the answers of the node at `index` to each kind of query about the operations of `receipts`.
async fn read_answers(cluster: &Cluster, index: usize, receipts: &[Receipt]) -> String {
    let (client, sender) = (cluster.build_client([index]), Actor::User(0).get_address());
    cluster.assert_proved(index, receipts).await;
    for receipt in receipts {
        let Operation::Signed(signed) = &receipt.operation else { unreachable!() };
        let found = client.get_receipt_by_nonce(sender, signed.nonce).await.unwrap().unwrap();
        assert_eq!(found.operation, receipt.operation);
    }
    let (mut history, mut before) = (Vec::new(), None);
    loop {
        let query = HistoryQuery { before, limit: Some(25) };
        let call =
            async || client.get_nodes()[0].call(&route::LIST_HISTORY, &[&sender], &query).await;
        let page = retry_while_unavailable(call).await;
        history.extend(page.entries.iter().map(|entry| (entry.position, entry.id)));
        let Some(next_before) = page.next_before else { break };
        before = Some(next_before);
    }
    assert_eq!(history.len(), receipts.len());
    let start_ms = Some(receipts[receipts.len() / 2].certified_header.header.timestamp_ms);
    let mut statements = Vec::new();
    for account in [Some(sender), Some(tovana_ledger::FEE_ACCOUNT), None] {
        for start_ms in [None, start_ms] {
            let filter = StatementFilter { account, start_ms, ..StatementFilter::default() };
            statements.push(read_statement(&client, filter).await);
        }
    }
    format!("{history:?} {statements:?}")
}

/// Makes each kind of query about the first operation once.
async fn query_first_operation(cluster: &Cluster, receipt: &Receipt) -> [Result<(), NodeError>; 4] {
    let (node, sender) =
        (cluster.build_client([0]).get_nodes()[0].clone(), Actor::User(0).get_address());
    let history = HistoryQuery { before: Some(CHUNK_SEGMENTS * 256), limit: None };
    let statement = StatementQuery { account: Some(sender), ..StatementQuery::default() };
    [
        node.call(&route::GET_RECEIPT, &[&receipt.operation.compute_id()], &()).await.map(drop),
        node.call(&route::GET_RECEIPT_BY_NONCE, &[&sender, &0], &()).await.map(drop),
        node.call(&route::LIST_HISTORY, &[&sender], &history).await.map(drop),
        node.call(&route::LIST_STATEMENT_ENTRIES, &[], &statement).await.map(drop),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_history_is_served_through_restarts_rebuilds_and_a_catch_up() {
    let (mut cluster, receipts) = start_operator().await;
    let log = list_segments(&cluster, 0, cluster.get_replica(0).get_view().header.segment_count);
    let expected = read_answers(&cluster, 0, &receipts).await;
    let height = cluster.get_replica(0).get_view().state.get_imported_height();
    wait_for(archive_log(&cluster, 0, &log)).await;
    let imported = cluster.get_replica(0).get_view().state.get_imported_height();
    assert!(imported >= height.add_blocks(WINDOW_BLOCKS), "archived at {imported}");
    assert_eq!(read_answers(&cluster, 0, &receipts).await, expected);

    // A repeated submission gets the receipt of the first. The restart empties the recent segments.
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    wait_for(cluster.get_replica(0).wait_until_synced()).await;
    let repeated = cluster.build_client([0]).submit(&receipts[0].operation).await.unwrap();
    assert_eq!(repeated.proof.operation_proof, receipts[0].proof.operation_proof);

    for lost_name in ["index", "snapshot"] {
        cluster.stop_node(0).await;
        let path = cluster.get_directory(0).join(lost_name);
        fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
        cluster.start_node(0).await;
        wait_until(|| cluster.read_metric(0, "archived_segments") >= ARCHIVED_COUNT).await;
        assert_eq!(read_answers(&cluster, 0, &receipts).await, expected, "without {lost_name}");
    }

    cluster.start_node(1).await;
    assert_eq!(read_answers(&cluster, 1, &receipts).await, expected);
    assert_eq!(list_segments(&cluster, 1, log.len() as u64), log);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_or_missing_archive_makes_only_old_history_unavailable() {
    let (mut cluster, receipts) = start_operator().await;
    let log = list_segments(&cluster, 0, cluster.get_replica(0).get_view().header.segment_count);
    wait_for(archive_log(&cluster, 0, &log)).await;
    let directory = cluster.get_directory(0).join("archive");
    let damages: [fn(&[u8], &PathBuf); 2] = [
        |bytes, path| fs::write(path, bytes.iter().map(|it| it ^ 1).collect::<Vec<_>>()).unwrap(),
        |_, path| fs::remove_file(path).unwrap(),
    ];
    for damage in damages {
        cluster.stop_node(0).await;
        let paths = list_files(&directory).into_iter();
        let files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        files.iter().for_each(|(bytes, path)| damage(bytes, path));
        cluster.start_node(0).await;

        let recent = cluster.execute_transfers(0, 2).await;
        cluster.assert_proved(0, &recent).await;
        let Operation::Signed(signed) = &recent[0].operation else { unreachable!() };
        let receipt =
            cluster.build_client([0]).get_receipt_by_nonce(signed.sender, signed.nonce).await;
        assert!(receipt.unwrap().is_some());
        for result in query_first_operation(&cluster, &receipts[0]).await {
            assert_unavailable(&result.unwrap_err());
        }
        cluster.get_replica(0).check_archive().unwrap_err();

        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let query =
            async || query_first_operation(&cluster, &receipts[0]).await.into_iter().collect();
        let () = retry_while_unavailable(query).await;
        wait_until(|| cluster.get_replica(0).check_archive().is_ok()).await;
    }
}

/// A rollback deletes the index, and builds it again from the archived log.
#[tokio::test(flavor = "multi_thread")]
async fn a_takeover_rolls_back_to_the_end_of_an_archived_log() {
    let (cluster, receipts) = start_operator().await;
    let log = list_segments(&cluster, 0, cluster.get_replica(0).get_view().header.segment_count);
    wait_for(archive_log(&cluster, 0, &log)).await;
    apply_takeover(&cluster, 0, &log).await;
    assert_eq!(cluster.read_counter(0, "rollbacks"), 1);
    cluster.execute_transfers(0, 1).await;
    assert_eq!(encode(&list_segments(&cluster, 0, log.len() as u64)), encode(&log));
    cluster.assert_proved(0, &receipts).await;
}

/// The older index names runs that a later merge has deleted from the archive.
#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_is_older_than_the_archive_is_rebuilt() {
    let (mut cluster, receipts) = start_operator().await;
    let log = list_segments(&cluster, 0, cluster.get_replica(0).get_view().header.segment_count);
    let expected = read_answers(&cluster, 0, &receipts).await;
    let [index, archive] = ["index", "archive"].map(|name| cluster.get_directory(0).join(name));
    let list_index_files = || {
        let files = if archive.exists() { list_files(&archive) } else { Vec::new() };
        Vec::from_iter(files.into_iter().filter(|path| path.iter().any(|name| name == "index")))
    };
    // With only 5 chunks settled, the index archives them and merges none.
    let replica = cluster.get_replica(0);
    let header = replica.get_view().header.clone();
    let unmerged_count = (5 * CHUNK_SEGMENTS..).find(|count| {
        receipts.iter().any(|receipt| receipt.certified_header.header.segment_count == *count)
    });
    settle_log(&cluster, 0, &log[..unmerged_count.unwrap() as usize]);
    let due_height = header.base_height.add_blocks(WINDOW_BLOCKS);
    while replica.get_view().state.get_imported_height() < due_height {
        cluster.base.get_admin().mine_blocks(1).await.unwrap();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    wait_until(|| list_index_files().len() >= 3 * 4).await;
    cluster.stop_node(0).await;
    let read_file = |path: PathBuf| (fs::read(&path).unwrap(), path);
    let backup = Vec::from_iter(list_files(&index).into_iter().map(read_file));
    let unmerged_files = list_index_files();

    cluster.start_node(0).await;
    wait_for(archive_log(&cluster, 0, &log)).await;
    wait_until(|| unmerged_files.iter().filter(|path| !path.exists()).count() >= 2 * 4).await;
    cluster.stop_node(0).await;
    fs::remove_dir_all(&index).unwrap();
    for (bytes, path) in backup {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }

    cluster.start_node(0).await;
    let query = async || query_first_operation(&cluster, &receipts[0]).await.into_iter().collect();
    let () = retry_while_unavailable(query).await;
    let replica = cluster.get_replica(0);
    wait_until(|| replica.is_history_complete() && replica.check_archive().is_ok()).await;
    assert_eq!(read_answers(&cluster, 0, &receipts).await, expected);
}
