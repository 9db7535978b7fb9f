//! The SQLite store, across connections, threads and processes.

use std::process::Command;

use futures::future::try_join_all;
use tovana_protocol::{Address, Amount, Digest, OperationId};
use tovana_wallet::legacy::{TransferEntry, import_transfers};
use tovana_wallet::{Proof, Record, Request, SqliteEngine, SqliteStore, State, Store};

const DIRECTORY_VARIABLE: &str = "TOVANA_TEST_LOCK_DIRECTORY";

fn build_record(id: &str) -> Record {
    let entry = TransferEntry::new(Address([1; 32]), Amount(5));
    import_transfers(id.to_owned(), vec![entry], None, None)
}

fn mark_as_paid(mut record: Record, nonce: u64) -> Record {
    let (nonce, operation_id) = (Some(nonce), Some(OperationId([2; 32])));
    record.rows[0].state = State::Paid(Proof { nonce, operation_id, ..Proof::default() });
    record
}

fn list_ids(records: Vec<Record>) -> Vec<String> {
    records.into_iter().map(|record| record.id).collect()
}

/// It only has to compile: servers and Python spawn these futures.
#[expect(dead_code)]
fn require_send_futures(engine: &SqliteEngine, request: Request) -> impl Send {
    async move {
        let plan = engine.prepare(request).await.unwrap();
        drop(engine.execute(plan, &|_| {}).await);
        drop(engine.resume("", Default::default(), &|_| {}).await);
        drop(engine.cancel("", &|_| {}).await);
        drop((engine.lookup("").await, engine.list_untracked(true).await));
    }
}

#[tokio::test]
async fn slow_process_undoes_no_outcome() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let [first, second] = [(); 2].map(|()| SqliteStore::open(directory.path()).unwrap());
    let (open, paid) = (build_record("legacy-1"), mark_as_paid(build_record("legacy-1"), 7));
    first.save_record(&paid).await?;
    second.save_record(&open).await?;
    assert_eq!(second.list_unfinished().await?, std::slice::from_ref(&paid));

    first.save_record(&Record { is_reported: true, ..paid.clone() }).await?;
    second.save_record(&paid).await?;
    assert_eq!(second.list_unfinished().await?, []);
    assert_eq!(second.load_next_nonce().await?, 8);
    Ok(())
}

#[tokio::test]
async fn concurrent_writes_are_all_stored_and_listed_in_pages() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let store = SqliteStore::open(directory.path())?;
    let records: Vec<_> = (0..500).map(|index| build_record(&index.to_string())).collect();
    try_join_all(records.iter().map(|record| store.save_record(record))).await?;

    let reopened = SqliteStore::open(directory.path())?;
    assert_eq!(reopened.list_unfinished().await?, records);
    assert_eq!(list_ids(reopened.list_records(None, 2).await?), ["499", "498"]);
    assert_eq!(list_ids(reopened.list_records(Some("2"), 5).await?), ["1", "0"]);
    Ok(())
}

#[tokio::test]
async fn repeated_import_changes_nothing() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let store = SqliteStore::open(directory.path())?;
    store.import_records(vec![build_record("may")], Some(Digest([3; 32])), 20).await?;
    let paid = mark_as_paid(build_record("may"), 7);
    store.save_record(&paid).await?;
    store.import_records(vec![build_record("may")], Some(Digest([4; 32])), 20).await?;

    assert_eq!(store.load_record("may").await?, Some(paid));
    assert_eq!(store.load_value("spare_connectors").await?, Some(Digest([3; 32]).to_string()));
    assert_eq!(store.load_next_nonce().await?, 20);
    Ok(())
}

/// The test runs itself as the second process.
#[tokio::test]
async fn lock_excludes_other_threads_and_processes() -> anyhow::Result<()> {
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        let lock = SqliteStore::open(directory)?.try_lock("nonces").await?;
        std::process::exit(if lock.is_some() { 10 } else { 11 });
    }
    let directory = tempfile::tempdir()?;
    let try_in_child = || {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("lock_excludes").env(DIRECTORY_VARIABLE, directory.path());
        command.output().unwrap().status.code()
    };
    let lock = SqliteStore::open(directory.path())?.try_lock("nonces").await?.unwrap();
    let store = SqliteStore::open(directory.path())?;
    assert!(store.try_lock("nonces").await?.is_none());
    assert!(store.try_lock("coins").await?.is_some());
    assert_eq!(try_in_child(), Some(11));

    drop(lock);
    assert_eq!(try_in_child(), Some(10));
    assert!(store.try_lock("nonces").await?.is_some(), "the child has ended with the lock");
    Ok(())
}
