//! A power loss returns a journal to its content at the last sync. Tables are synced when written.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use tovana_archive::Archive;
use tovana_ledger::statement::SegmentEntries;
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::{
    CertifiedHeader, Era, FinalityCertificate, Header, NetworkId, OperationId, Segment,
    StateCommitment, merkle,
};
use tovana_simulation::faults::{Fault, FaultInjector};

use super::*;
use crate::segment::{CheckedSegment, HashedSegment};
use crate::store::{Commit, HeaderRecord, IndexHandle, LogBatch, Tier};

/// So many segments make the index write a table past its journal.
const TABLE_SEGMENTS: u64 = 300;
const SEGMENT_OPERATIONS: u64 = 250;

struct Stores {
    log: Log,
    index: IndexHandle,
}

struct Fixture {
    directory: tempfile::TempDir,
    template: Header,
    accumulator: merkle::Accumulator,
}

impl Fixture {
    fn new() -> Self {
        let template = Header::from_genesis(&TestNetwork::start(Era::NEWEST).genesis);
        Self { directory: tempfile::tempdir().unwrap(), template, accumulator: Default::default() }
    }

    fn open_stores(&self) -> Stores {
        let root = self.directory.path();
        let archive = Archive::open(&Default::default(), NetworkId([1; 32]), root, None).unwrap();
        let log = Log::open(&root.join("log"), &archive).unwrap();
        Stores { index: IndexHandle::open(root.join("index"), archive, &log).unwrap(), log }
    }

    fn get_journal_path(&self, database: &str) -> PathBuf {
        self.directory.path().join(database).join("0.jnl")
    }

    /// Writes the log, the statements and the keys. Returns the identifier of the last operation.
    fn append_segments(&mut self, stores: &Stores, count: u64) -> Result<OperationId, StoreError> {
        let start = self.accumulator.get_leaf_count();
        let build_segment = |index: u64| {
            let operations = (0..SEGMENT_OPERATIONS).map(|offset| encode(&(index, offset)));
            let hashed = HashedSegment::new(Segment::Operations(operations.collect()));
            Arc::new(CheckedSegment { hashed, operations: Vec::new() })
        };
        let segments = Vec::from_iter((start..start + count).map(build_segment));
        let id = segments.last().unwrap().hashed.operation_ids[0];
        let header = Header { segment_count: start + count, ..self.template.clone() };
        let certificate = FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: vec![] };
        let parent_state =
            StateCommitment { tree_root: Digest::ZERO, log_root: Digest::ZERO, segment_count: 0 };
        let record =
            HeaderRecord { certified: CertifiedHeader { header, certificate }, parent_state };
        let (log, mut batch) = (&stores.log, LogBatch::new(&stores.log));
        batch.set_head(&record);
        let commit = Commit { record, segments: segments.clone() };
        batch.insert_commits(self.accumulator.clone(), &[commit]);
        batch.write()?;
        segments.iter().for_each(|checked| self.accumulator.append(checked.hashed.digest));
        let entries = Vec::from_iter((0..count).map(|_| SegmentEntries::default()));
        stores.index.access(|index| index.insert_statements(log, start, &entries))?;
        stores.index.access(|index| index.insert_segments(log, start..start + count)).map(|()| id)
    }
}

impl Stores {
    fn sync_journals(&self) {
        self.log.sync().unwrap();
        self.index.access(|index| index.remove_undo_records(&self.log)).unwrap();
        self.index.access(Index::sync).unwrap();
    }

    fn read_counts(&self) -> [u64; 2] {
        [Index::get_segment_count, Index::count_statement_segments]
            .map(|read| self.index.access(read).unwrap())
    }

    fn has_operation(&self, id: &OperationId) -> bool {
        !self.index.access(|index| index.list_candidates(id, Tier::Local)).unwrap().is_empty()
    }
}

#[test]
fn a_power_loss_at_the_write_of_a_table_keeps_the_synced_index() {
    let name = "store::undo::tests::a_power_loss_at_the_write_of_a_table_keeps_the_synced_index";
    let Some(injector) = FaultInjector::preload(name) else { return };
    let mut fixture = Fixture::new();
    let stores = fixture.open_stores();
    let id = fixture.append_segments(&stores, 3).unwrap();
    stores.sync_journals();
    let synced_journal = fs::read(fixture.get_journal_path("index")).unwrap();
    // The power fails at the next sync of the journal, or else after the table.
    injector.arm_fault(&Fault { pattern: "sync */index/0.jnl".to_owned(), call_index: 0 });
    fixture.append_segments(&stores, TABLE_SEGMENTS).ok();
    injector.disarm_fault();
    drop(stores);
    fs::write(fixture.get_journal_path("index"), synced_journal).unwrap();
    let stores = fixture.open_stores();
    assert_eq!(stores.read_counts(), [3, 3]);
    assert!(stores.has_operation(&id));
}

#[test]
fn an_index_that_is_ahead_of_the_log_loses_only_the_keys_of_the_lost_segments() {
    let mut fixture = Fixture::new();
    let stores = fixture.open_stores();
    let synced_id = fixture.append_segments(&stores, 3).unwrap();
    stores.sync_journals();
    let synced_journal = fs::read(fixture.get_journal_path("log")).unwrap();
    let lost_ids = [1, TABLE_SEGMENTS, 2].map(|it| fixture.append_segments(&stores, it).unwrap());
    stores.index.access(|index| index.remove_undo_records(&stores.log)).unwrap();
    drop(stores);
    fs::write(fixture.get_journal_path("log"), synced_journal).unwrap();
    let stores = fixture.open_stores();
    assert_eq!(stores.read_counts(), [3, 3]);
    assert!(stores.has_operation(&synced_id));
    assert!(!lost_ids.iter().any(|id| stores.has_operation(id)));
}

#[test]
fn no_undo_record_outlasts_the_sync_of_its_segments() {
    let mut fixture = Fixture::new();
    let stores = fixture.open_stores();
    let count_records = |index: &Index| {
        Ok(index.entries.prefix([UNDO_KIND]).chain(index.subjects.prefix([UNDO_KIND])).count())
    };
    for count in [1, TABLE_SEGMENTS, 2] {
        fixture.append_segments(&stores, count).unwrap();
        assert_eq!(stores.index.access(count_records).unwrap(), 2);
        stores.sync_journals();
        assert_eq!(stores.index.access(count_records).unwrap(), 0);
    }
}

#[test]
fn a_failed_write_of_the_index_is_no_damage() {
    let name = "store::undo::tests::a_failed_write_of_the_index_is_no_damage";
    let Some(injector) = FaultInjector::preload(name) else { return };
    let mut fixture = Fixture::new();
    let stores = fixture.open_stores();
    fixture.append_segments(&stores, 3).unwrap();
    injector.arm_fault(&Fault { pattern: "write */index/0.jnl".to_owned(), call_index: 0 });
    fixture.append_segments(&stores, 1).unwrap_err();
    assert!(injector.disarm_fault() && !stores.index.is_damaged());
    // The database is now poisoned, as it would be by a corrupt table.
    stores.index.access(Index::flush).unwrap_err();
    assert!(!stores.index.has_corrupt_table());
    drop(stores);
    assert_eq!(fixture.open_stores().read_counts()[0], 3);
}

#[tokio::test]
async fn failed_read_of_an_intact_index_ends_the_replica_and_keeps_the_index() {
    let mut fixture = Fixture::new();
    let stores = fixture.open_stores();
    fixture.append_segments(&stores, 1).unwrap();
    let index = Arc::new(stores.index);
    let error = fjall::Error::Io(std::io::Error::from_raw_os_error(5));
    let result = index.read_for_client(|_| Err::<(), _>(blame_index(error)));
    assert!(matches!(result, Err(StoreError::IndexDamaged)), "the failure is not recorded");
    assert!(matches!(index.wait_for_damage().await, Err(StoreError::Index(_))));
}
