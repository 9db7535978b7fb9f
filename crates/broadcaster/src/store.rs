//! The broadcasts that are not final yet, and the blocks that hold the wallet's coins, on disk.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{Amount, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tovana_chain::{BaseKey, StoreError, ToProtocol};
use tovana_protocol::{BaseHeight, FormatVersion, base};
use tovana_storage::{Batch, Database, StorageError, Table};

use crate::machine::CoinIndex;
use crate::{Anchor, Broadcast, Class};

const BROADCASTS: Table<base::Txid, Record> = Table::new("broadcasts");
const PRIORITIES: Table<base::Txid, Priority> = Table::new("priorities");
const COIN_INDEX: Table<u8, CoinIndex> = Table::new("coin-index");

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    transaction: Vec<u8>,
    /// The output index and the secret key.
    anchor: Option<(u32, Option<[u8; 32]>)>,
    deadline: Option<BaseHeight>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Priority {
    version: FormatVersion,
    class: Class,
    fee_cap: Option<u64>,
}

/// No transaction waits for a successful write, so a failure is only recorded, and the next write
/// opens the file again.
pub(crate) struct Store {
    path: PathBuf,
    writer: Mutex<Writer>,
    /// The last error, and whether a write has succeeded since.
    failure: Mutex<Option<(String, bool)>>,
}

struct Writer {
    /// `None` after an error, from which the library does not recover.
    database: Option<Database>,
    /// Each write includes these.
    unsaved: BTreeMap<Txid, Broadcast>,
}

impl Store {
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        // The records hold the secret keys of anchors.
        let directory = directory.join("broadcasts");
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let path = directory.join("broadcasts.redb");
        let database = Some(Database::open_or_reset(&path)?);
        let writer = Mutex::new(Writer { database, unsaved: BTreeMap::new() });
        Ok(Self { path, writer, failure: Mutex::default() })
    }

    /// Returns each failure once at least, and until a write has succeeded.
    pub fn poll_failure(&self) -> Option<String> {
        let mut failure = self.failure.lock();
        let past_failure = failure.take_if(|(_, has_recovered)| *has_recovered);
        past_failure.or_else(|| failure.clone()).map(|(message, _)| message)
    }

    /// Repeats what has failed, unless another write is running.
    pub fn retry_writes(&self) {
        if !self.writer.is_locked() {
            self.write_batch(|_| Ok(()));
        }
    }

    fn get_database(&self) -> Result<Database, StorageError> {
        self.writer.lock().open_database(&self.path).cloned()
    }

    pub fn list_broadcasts(&self) -> Result<Vec<Broadcast>, StoreError> {
        let database = self.get_database()?;
        let priorities = BTreeMap::from_iter(database.list(PRIORITIES)?);
        let rows = database.list(BROADCASTS)?.into_iter();
        rows.map(|(txid, record)| decode_broadcast(record, priorities.get(&txid))).collect()
    }

    /// Without a readable index, the wallet searches the whole chain.
    pub fn get_coin_index(&self) -> CoinIndex {
        self.get_database().and_then(|it| it.get(COIN_INDEX, &0)).ok().flatten().unwrap_or_default()
    }

    pub fn put_coin_index(&self, index: &CoinIndex) {
        self.write_batch(|batch| batch.put(COIN_INDEX, &0, index));
    }

    pub fn insert_broadcasts(&self, broadcasts: &[(Txid, Broadcast)]) {
        self.writer.lock().unsaved.extend(broadcasts.iter().cloned());
        self.write_batch(Batch::skip_sync);
    }

    pub fn remove_broadcasts(&self, txids: &[Txid]) {
        self.writer.lock().unsaved.retain(|txid, _| !txids.contains(txid));
        self.write_batch(|batch| {
            // After a crash, the first round finds each outcome again.
            batch.skip_sync()?;
            txids.iter().try_for_each(|txid| {
                batch.remove(BROADCASTS, &txid.to_protocol())?;
                batch.remove(PRIORITIES, &txid.to_protocol())
            })
        });
    }

    pub fn write_batch(&self, fill: impl FnOnce(&mut Batch) -> Result<(), StorageError>) {
        let mut writer = self.writer.lock();
        let result = writer.write_batch(&self.path, fill);
        let mut failure = self.failure.lock();
        match result {
            Ok(()) => failure.iter_mut().for_each(|(_, has_recovered)| *has_recovered = true),
            Err(error) => *failure = Some((StoreError::from(error).to_string(), false)),
        }
    }
}

impl Writer {
    fn open_database(&mut self, path: &Path) -> Result<&Database, StorageError> {
        let database = self.database.take().map_or_else(|| Database::open_or_reset(path), Ok)?;
        Ok(self.database.insert(database))
    }

    fn write_batch(
        &mut self,
        path: &Path,
        fill: impl FnOnce(&mut Batch) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.open_database(path)?;
        let database = self.database.take().expect("it has just been opened");
        // They have a batch of their own, because `fill` may skip the sync.
        if !self.unsaved.is_empty() {
            database.write(|batch| {
                self.unsaved.iter().try_for_each(|(txid, broadcast)| {
                    let (record, priority) = encode_broadcast(broadcast);
                    batch.put(BROADCASTS, &txid.to_protocol(), &record)?;
                    batch.put(PRIORITIES, &txid.to_protocol(), &priority)
                })
            })?;
            self.unsaved.clear();
        }
        database.write(fill)?;
        self.database = Some(database);
        Ok(())
    }
}

fn encode_broadcast(broadcast: &Broadcast) -> (Record, Priority) {
    let to_secret = |key: BaseKey| key.get_keypair().secret_bytes();
    let record = Record {
        transaction: serialize(&broadcast.transaction),
        anchor: broadcast.anchor.map(|anchor| (anchor.vout, anchor.key.map(to_secret))),
        deadline: broadcast.deadline,
    };
    let fee_cap = broadcast.fee_cap.map(Amount::to_sat);
    (record, Priority { version: FormatVersion::V1, class: broadcast.class, fee_cap })
}

/// The first release stored no priority. Its records with a deadline are moves or Rejects, and a
/// game raises the class of its pending move by submitting it again.
fn decode_broadcast(record: Record, priority: Option<&Priority>) -> Result<Broadcast, StoreError> {
    let default_class = if record.deadline.is_some() { Class::Reject } else { Class::Routine };
    let to_anchor = |(vout, secret): (_, Option<_>)| Anchor {
        vout,
        key: secret.as_ref().map(BaseKey::from_secret),
    };
    Ok(Broadcast {
        transaction: deserialize(&record.transaction)
            .map_err(|_| StoreError::Corrupt("broadcast"))?,
        anchor: record.anchor.map(to_anchor),
        deadline: record.deadline,
        class: priority.map_or(default_class, |priority| priority.class),
        fee_cap: priority.and_then(|priority| priority.fee_cap).map(Amount::from_sat),
        weight: 1,
        value: 1,
        is_defence: false,
    })
}

#[cfg(test)]
mod tests {
    use bitcoin::{Transaction, TxIn, absolute, transaction};
    #[cfg(target_os = "linux")]
    use tovana_simulation::faults::{Fault, FaultInjector};

    use super::*;

    fn build_transaction(lock_height: u32) -> Transaction {
        let (version, lock_time) =
            (transaction::Version::TWO, absolute::LockTime::from_consensus(lock_height));
        Transaction { version, lock_time, input: vec![TxIn::default()], output: Vec::new() }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_broadcast_whose_write_has_failed_is_stored_by_a_retry() {
        let name = "store::tests::a_broadcast_whose_write_has_failed_is_stored_by_a_retry";
        let Some(injector) = FaultInjector::preload(name) else { return };
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path()).unwrap();
        let broadcast = Broadcast::new(Class::Move, build_transaction(1));
        injector.arm_fault(&Fault { pattern: "write *.redb".to_owned(), call_index: 0 });
        store.insert_broadcasts(&[(broadcast.transaction.compute_txid(), broadcast)]);
        assert!(store.poll_failure().is_some() && store.poll_failure().is_some());
        store.retry_writes();
        assert!(store.poll_failure().is_some() && store.poll_failure().is_none());
        drop(store);
        assert_eq!(Store::open(directory.path()).unwrap().list_broadcasts().unwrap().len(), 1);
    }

    #[test]
    fn records_of_the_first_release_load_beside_those_with_a_priority() {
        type ReleasedRecord = (Vec<u8>, Option<(u32, Option<[u8; 32]>)>, Option<u32>);
        const RELEASED: Table<base::Txid, ReleasedRecord> = Table::new("broadcasts");
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path()).unwrap();
        for (lock_height, deadline) in [(0, None), (1, Some(90))] {
            let transaction = build_transaction(lock_height);
            let record = (serialize(&transaction), Some((1, Some([7; 32]))), deadline);
            store.write_batch(|batch| {
                batch.put(RELEASED, &transaction.compute_txid().to_protocol(), &record)
            });
        }
        let key = BaseKey::from_secret(&[7; 32]);
        let broadcast = Broadcast::new(Class::Move, build_transaction(2)).with_anchor(1, key);
        store.insert_broadcasts(&[(
            broadcast.transaction.compute_txid(),
            broadcast.with_fee_cap(Amount::ONE_SAT),
        )]);
        drop(store);

        let mut broadcasts = Store::open(directory.path()).unwrap().list_broadcasts().unwrap();
        broadcasts.sort_by_key(|broadcast| broadcast.transaction.lock_time.to_consensus_u32());
        let terms: Vec<_> =
            broadcasts.iter().map(|item| (item.class, item.deadline, item.fee_cap)).collect();
        let expected = [
            (Class::Routine, None, None),
            (Class::Reject, Some(BaseHeight(90)), None),
            (Class::Move, None, Some(Amount::ONE_SAT)),
        ];
        assert_eq!(terms, expected);
        for anchor in broadcasts.iter().map(|broadcast| broadcast.anchor.unwrap()) {
            assert_eq!((anchor.vout, anchor.key.unwrap().build_script()), (1, key.build_script()));
        }
    }
}
