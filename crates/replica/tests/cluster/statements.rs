//! Statements through the API, for new blocks and for a log that has to be replayed.

use futures::{StreamExt as _, TryStreamExt as _};
use tovana_client::api::{EntryKind, MAX_STATEMENT_ENTRIES, StatementEntry};
use tovana_client::{Client, StatementFilter};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE};
use tovana_protocol::Amount;

use crate::cluster::{Cluster, wait_for};

/// Returns the entries, and the closing balance.
pub async fn read_statement(
    client: &Client,
    filter: StatementFilter,
) -> (Vec<StatementEntry>, Option<Amount>) {
    let (mut statement, mut entries) = (client.open_statement(filter).await.unwrap(), Vec::new());
    while let Some(page) = statement.read_page().await.unwrap() {
        entries.extend(page);
    }
    // Nodes may differ in the time.
    entries.iter_mut().for_each(|entry| entry.timestamp_ms = 0);
    (entries, statement.get_balance())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followed_statement_has_no_entry_before_its_future_start() {
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.start_all().await;
    let start_ms = cluster.get_replica(0).get_view().header.timestamp_ms + 3_000;
    let account = Some(Actor::User(1).get_address());
    let filter = StatementFilter { account, start_ms: Some(start_ms), ..Default::default() };
    let statement = cluster.build_client([0]).open_statement(filter).await.unwrap();
    cluster.execute_transfers(0, 1).await;
    let replica = cluster.get_replica(0);
    wait_for(replica.wait_for_view(|view| view.header.timestamp_ms >= start_ms)).await;
    cluster.execute_transfers(0, 1).await;
    let entries: Vec<_> = wait_for(statement.stream_entries().take(1).try_collect()).await.unwrap();
    assert!(entries[0].timestamp_ms >= start_ms, "{entries:?} is before {start_ms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_is_paged_filtered_streamed_and_rebuilt_from_the_log() {
    const COUNT: u64 = MAX_STATEMENT_ENTRIES as u64 / 2 + 10;
    let mut cluster = Cluster::configure(Default::default(), 1).await;
    cluster.tuning.snapshot_interval_operations = 500;
    cluster.start_all().await;
    let client = cluster.build_client([0]);
    let receipts = cluster.execute_transfers(0, COUNT).await;
    let filter =
        StatementFilter { account: Some(Actor::User(1).get_address()), ..Default::default() };
    let (entries, balance) = read_statement(&client, filter).await;
    assert_eq!((entries.len() as u64, balance), (COUNT, Some(Amount(STARTING_BALANCE.0 + COUNT))));

    let cursor = entries.last().unwrap().cursor + 1;
    let stream =
        client.open_statement(StatementFilter { cursor, ..filter }).await.unwrap().stream_entries();
    let last_ms = receipts.iter().map(|it| it.certified_header.header.timestamp_ms).max().unwrap();
    client.submit(&cluster.sign_transfer(COUNT, 7)).await.unwrap();
    let streamed: Vec<_> = wait_for(stream.take(1).try_collect()).await.unwrap();
    assert_eq!(streamed[0].change.credit, Amount(7));

    let earlier =
        read_statement(&client, StatementFilter { end_ms: Some(last_ms + 1), ..filter }).await;
    assert_eq!(earlier, (entries, balance));
    let (later, _) =
        read_statement(&client, StatementFilter { start_ms: Some(last_ms + 1), ..filter }).await;
    assert_eq!(later, [StatementEntry { timestamp_ms: 0, ..streamed[0].clone() }]);

    let (expected, _) = read_statement(&client, StatementFilter::default()).await;
    let (fees, transfers): (Vec<_>, Vec<_>) =
        expected.iter().partition(|entry| entry.change.kind == EntryKind::Fees);
    assert_eq!(transfers.len() as u64, 2 * (COUNT + 1));
    let fee_total: u64 = fees.iter().map(|entry| entry.change.credit.0).sum();
    assert_eq!(fee_total, (COUNT + 1) * cluster.ledger.config.rules.get_fees().transfer_fee.0);
    cluster.stop_node(0).await;
    std::fs::remove_dir_all(cluster.get_directory(0).join("index")).unwrap();
    cluster.start_node(0).await;
    assert_eq!(
        read_statement(&cluster.build_client([0]), StatementFilter::default()).await.0,
        expected
    );
}
