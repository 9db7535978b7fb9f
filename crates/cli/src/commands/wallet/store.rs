//! What a wallet keeps for one network: JSON files, each replaced atomically.
//!
//! Work is saved here before anything is sent, so that `wallet resume` can finish it.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt as _;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tovana_client::PendingDeposit;
use tovana_protocol::FormatVersion;
use tovana_storage::{FileAccess, list_directory, write_file_atomically};

use super::base_coins::BasePayment;
use super::payroll_store::list_unfinished_payrolls;
use super::withdrawal_store::list_withdrawals;
use crate::files::read_json;

/// A subdirectory of the store.
#[derive(Clone, Copy)]
pub struct Collection(&'static str);

pub const ACCOUNT: Collection = Collection("account");
pub const BASE_PAYMENTS: Collection = Collection("base-payments");
pub const DEPOSITS: Collection = Collection("deposits");
pub const WITHDRAWALS: Collection = Collection("withdrawals");
pub const PAYROLLS: Collection = Collection("payrolls");
/// Under a payroll's file name: the digest of its rows if all are paid, or else null.
pub const PAID_PAYROLLS: Collection = Collection("paid-payrolls");
pub const TRANSACTIONS: Collection = Collection("transactions");
pub const RECEIPTS: Collection = Collection("receipts");
const LOCK_EXTENSION: &str = "lock";
const ORIGIN_EXTENSION: &str = "origin";

#[derive(Clone)]
pub struct Store {
    directory: PathBuf,
}

pub struct LoadedRecord<T> {
    pub name: String,
    pub value: T,
    /// `None` if another process holds it.
    pub lock: Option<File>,
    /// Whether the command that created it has ended. Another process may be finishing it.
    pub is_interrupted: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Versioned<T> {
    version: FormatVersion,
    value: T,
}

impl Store {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Waits until no other process is choosing nonces or coins. Dropping the file releases it.
    pub async fn lock(&self) -> anyhow::Result<File> {
        create_private_directory(&self.directory)?;
        let file = File::create(self.directory.join("lock"))?;
        let locked = tokio::task::spawn_blocking(|| file.lock().map(|()| file)).await?;
        locked.with_context(|| format!("cannot lock {}", self.directory.display()))
    }

    /// Returns `None` if another process holds the record's lock.
    pub fn try_lock_record(
        &self,
        collection: Collection,
        name: &str,
    ) -> anyhow::Result<Option<File>> {
        let file = self.open_lock_file(collection, name, LOCK_EXTENSION)?;
        Ok(is_acquired(file.try_lock())?.then_some(file))
    }

    /// The command that creates a record holds this lock until it ends. An equal command is a second
    /// payment only during that time. The caller holds the store's lock.
    pub fn lock_origin(&self, collection: Collection, name: &str) -> anyhow::Result<File> {
        let file = self.open_lock_file(collection, name, ORIGIN_EXTENSION)?;
        Ok(file.lock().map(|()| file)?)
    }

    /// Returns `None` while a command holds the lock of [`Self::lock_origin`].
    pub fn try_share_origin(
        &self,
        collection: Collection,
        name: &str,
    ) -> anyhow::Result<Option<File>> {
        let file = self.open_lock_file(collection, name, ORIGIN_EXTENSION)?;
        Ok(is_acquired(file.try_lock_shared())?.then_some(file))
    }

    fn open_lock_file(
        &self,
        collection: Collection,
        name: &str,
        extension: &str,
    ) -> anyhow::Result<File> {
        create_private_directory(&self.directory.join(collection.0))?;
        Ok(File::create(self.get_path(collection, name).with_extension(extension))?)
    }

    /// Loads every record, and locks those that no other process follows.
    pub fn lock_records<T: DeserializeOwned>(
        &self,
        collection: Collection,
    ) -> anyhow::Result<Vec<LoadedRecord<T>>> {
        let mut records = Vec::new();
        for name in self.list_names(collection)? {
            // In this order, work that has just finished is not taken for interrupted work.
            let lock = self.try_lock_record(collection, &name)?;
            let is_interrupted =
                lock.is_some() || self.try_share_origin(collection, &name)?.is_some();
            records.extend(self.load(collection, &name)?.map(|value| LoadedRecord {
                name,
                value,
                lock,
                is_interrupted,
            }));
        }
        Ok(records)
    }

    pub fn get_path(&self, collection: Collection, name: &str) -> PathBuf {
        self.directory.join(collection.0).join(name).with_added_extension("json")
    }

    pub fn save(
        &self,
        collection: Collection,
        name: &str,
        value: &impl Serialize,
    ) -> anyhow::Result<()> {
        write_json(
            &self.get_path(collection, name),
            &Versioned { version: FormatVersion::V1, value },
        )
    }

    pub fn load<T: DeserializeOwned>(
        &self,
        collection: Collection,
        name: &str,
    ) -> anyhow::Result<Option<T>> {
        let path = self.get_path(collection, name);
        path.try_exists()?.then(|| Ok(read_json::<Versioned<T>>(&path)?.value)).transpose()
    }

    pub fn list_names(&self, collection: Collection) -> anyhow::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in list_directory(&self.directory.join(collection.0))? {
            // A crash can leave a temporary file, which has no extension.
            let file_name = entry.file_name();
            names.extend(file_name.to_string_lossy().strip_suffix(".json").map(str::to_owned));
        }
        names.sort();
        Ok(names)
    }

    pub fn list<T: DeserializeOwned>(&self, collection: Collection) -> anyhow::Result<Vec<T>> {
        let names = self.list_names(collection)?;
        names.iter().filter_map(|name| self.load(collection, name).transpose()).collect()
    }

    /// Another process may have finished the same work, so a missing file is no error.
    pub fn remove(&self, collection: Collection, name: &str) -> anyhow::Result<()> {
        let path = self.get_path(collection, name);
        for path in ["json", LOCK_EXTENSION, ORIGIN_EXTENSION].map(|it| path.with_extension(it)) {
            match std::fs::remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Describes each piece of work that `wallet resume` would finish.
    pub fn list_unfinished(&self) -> anyhow::Result<Vec<String>> {
        let payrolls = list_unfinished_payrolls(self)?.into_iter();
        let deposits = self.list::<PendingDeposit>(DEPOSITS)?.into_iter();
        let withdrawals = list_withdrawals(self)?.into_iter();
        let payments = self.list::<BasePayment>(BASE_PAYMENTS)?.into_iter();
        Ok((payrolls.map(|payroll| payroll.to_string()))
            .chain(payments.map(|payment| format!("base payment of {}", payment.amount)))
            .chain(deposits.map(|deposit| format!("deposit of {}", deposit.terms.amount)))
            .chain(
                withdrawals.map(|pending| format!("withdrawal of {}", pending.withdrawal.amount)),
            )
            .collect())
    }
}

fn is_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

pub fn create_private_directory(directory: &Path) -> anyhow::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create {}", directory.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    path.parent().map(create_private_directory).transpose()?;
    write_file_atomically(path, FileAccess::OwnerOnly, |file| {
        Ok(serde_json::to_writer_pretty(file, value)?)
    })
    .with_context(|| format!("cannot write {}", path.display()))
}
