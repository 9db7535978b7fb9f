//! The fixed transactions on disk, and those who wait for their outcomes.

use std::collections::HashMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use bitcoin::Txid;
use parking_lot::Mutex;
use tokio::sync::watch;
use tovana_protocol::base;
use tovana_storage::{Database, Table};

use super::broadcast::Record;
use super::{Broadcast, Outcome};
use tovana_chain::{StoreError, ToBitcoin, ToProtocol};

const BROADCASTS: Table<base::Txid, Record> = Table::new("broadcasts");

pub(super) struct Registry {
    pub database: Database,
    outcomes: Mutex<HashMap<Txid, watch::Sender<Outcome>>>,
}

impl Registry {
    pub fn open(directory: &Path) -> Result<(Self, Vec<(Txid, Broadcast)>), StoreError> {
        // The records hold the secret keys of anchors.
        let directory = directory.join("broadcasts");
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let database = Database::open(&directory.join("broadcasts.redb"))?;
        let rows = database.list(BROADCASTS)?.into_iter();
        let broadcasts =
            rows.map(|(txid, record)| Ok((txid.to_bitcoin(), Broadcast::from_record(record)?)));
        let broadcasts: Vec<_> = broadcasts.collect::<Result<_, StoreError>>()?;
        let registry = Self { database, outcomes: Mutex::default() };
        registry.register(&broadcasts);
        Ok((registry, broadcasts))
    }

    pub fn contains(&self, txid: &Txid) -> bool {
        self.outcomes.lock().contains_key(txid)
    }

    /// The channel closes once it holds the outcome.
    pub fn subscribe(&self, txid: &Txid) -> Option<watch::Receiver<Outcome>> {
        self.outcomes.lock().get(txid).map(watch::Sender::subscribe)
    }

    pub fn insert(&self, broadcasts: &[(Txid, Broadcast)]) -> Result<(), StoreError> {
        self.database.write(|batch| {
            let mut rows = broadcasts.iter();
            rows.try_for_each(|(txid, broadcast)| {
                batch.put(BROADCASTS, &txid.to_protocol(), &broadcast.to_record())
            })
        })?;
        self.register(broadcasts);
        Ok(())
    }

    pub fn finish(&self, outcomes: &[(Txid, Outcome)]) -> Result<(), StoreError> {
        let result = self.database.write(|batch| {
            // After a crash, the next round finds each outcome again.
            batch.skip_sync()?;
            outcomes.iter().try_for_each(|(txid, _)| batch.remove(BROADCASTS, &txid.to_protocol()))
        });
        let mut senders = self.outcomes.lock();
        for (txid, outcome) in outcomes {
            senders.remove(txid).map(|sender| sender.send_replace(*outcome));
        }
        Ok(result?)
    }

    fn register(&self, broadcasts: &[(Txid, Broadcast)]) {
        let mut senders = self.outcomes.lock();
        for (txid, _) in broadcasts {
            senders.entry(*txid).or_insert_with(|| watch::Sender::new(Outcome::Conflicted));
        }
    }
}
