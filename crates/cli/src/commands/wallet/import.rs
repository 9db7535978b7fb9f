//! Moves the JSON records of earlier releases into the store.
//!
//! It first makes the directory unusable for those releases, then stores every record in one
//! transaction, and then moves the files to `imported/`. Repeating any step changes nothing, so a
//! process may be killed between them.

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context as _, bail, ensure};
use bitcoin::Transaction;
use bitcoin::hashes::{Hash as _, sha256};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tovana_client::IdempotencyKey;
use tovana_protocol::{Amount, Digest};
use tovana_storage::list_directory;
use tovana_wallet::legacy::{
    self, GENERATED_NAME_PREFIX, SignedWithdrawal, TransferEntry, UNNAMED_PREFIX, is_unnamed_id,
};
use tovana_wallet::{Record, Request, SqliteStore, Store as _};

use super::error::quote_argument;
use super::files::{ACCOUNT, Collection, NetworkFiles, create_private_directory};

const PAYROLLS: Collection = Collection("payrolls");
const WITHDRAWALS: Collection = Collection("withdrawals");
const DEPOSITS: Collection = Collection("deposits");
const BASE_PAYMENTS: Collection = Collection("base-payments");
const IMPORTED_PATHS: [&str; 10] = [
    PAYROLLS.0,
    WITHDRAWALS.0,
    DEPOSITS.0,
    BASE_PAYMENTS.0,
    "paid-payrolls",
    "account/refused_transfers.json",
    "account/spare_connector.json",
    "account/next_nonce.json",
    "account/revocation_nonces.json",
    "account/transfer_nonces.json",
];

#[derive(Deserialize)]
struct Payroll {
    /// `None` for a single transfer without a key.
    name: Option<String>,
    entries: Vec<TransferEntry>,
    #[serde(default)]
    is_keyed: bool,
    start_nonce: Option<u64>,
    version_nonce: Option<u64>,
    /// Whether an earlier version has signed rows that this one lacks.
    #[serde(default)]
    has_removed_rows: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Withdrawals {
    Identified {
        withdrawals: Vec<SignedWithdrawal>,
        identity: RunIdentity,
        #[serde(default)]
        revocations: Revocations,
    },
    Run(Vec<SignedWithdrawal>),
    Single(Box<SignedWithdrawal>),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RunIdentity {
    Command,
    Unknown,
    Key(IgnoredAny),
}

#[derive(Default, Deserialize)]
struct Revocations {
    /// The index of each row that another device's withdrawal has replaced, and that one's nonce.
    rows: Vec<(usize, u64)>,
}

#[derive(Deserialize)]
struct BasePayment {
    fee: Amount,
    transaction: Transaction,
    #[serde(default)]
    ancestors: Vec<Transaction>,
}

#[derive(Deserialize)]
struct SpareConnector {
    salt: Digest,
}

pub async fn import_directory(files: &NetworkFiles, store: &SqliteStore) -> anyhow::Result<()> {
    let directory = &files.directory;
    let list_paths = || IMPORTED_PATHS.into_iter().filter(|path| directory.join(path).exists());
    if directory.join("lock").is_dir() && list_paths().next().is_none() {
        return Ok(());
    }
    let lock = File::open(directory)?;
    let _lock = tokio::task::spawn_blocking(|| lock.lock().map(|()| lock)).await??;
    let _earlier_locks = exclude_earlier_releases(directory)?;
    let spare = files.load::<SpareConnector>(ACCOUNT, "spare_connector")?;
    let used_nonces: Vec<Range<u64>> = files.load(ACCOUNT, "transfer_nonces")?.unwrap_or_default();
    let next_nonce = files.load(ACCOUNT, "next_nonce")?.max(used_nonces.last().map(|it| it.end));
    let records = read_records(files, &used_nonces)?;
    store.import_records(records, spare.map(|it| it.salt), next_nonce.unwrap_or(0)).await?;
    // A restored backup may bring files that have been imported before.
    let targets = (1..).map(|index| directory.join(format!("imported/{index}")));
    let target = targets.into_iter().find(|path| !path.exists()).context("too many imports")?;
    for path in list_paths() {
        create_private_directory(&target.join(ACCOUNT.0))?;
        fs::rename(directory.join(path), target.join(path))?;
    }
    Ok(())
}

/// Every release opens `lock` as a file before it signs, so a directory of that name stops it.
/// Returns the locks that show that none is running.
fn exclude_earlier_releases(directory: &Path) -> anyhow::Result<Vec<File>> {
    let (lock_path, mut locks) = (directory.join("lock"), Vec::new());
    let mut paths = vec![lock_path.clone()];
    for Collection(name) in [WITHDRAWALS, BASE_PAYMENTS] {
        paths.extend(list_directory(&directory.join(name))?.iter().map(|entry| entry.path()));
    }
    for path in paths.iter().filter(|path| path.is_file()) {
        let file = locks.push_mut(File::open(path)?);
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "a command of an earlier release holds {}; wait for it to end, or stop it",
                path.display()
            ),
            result => result?,
        }
    }
    if lock_path.is_file() {
        fs::remove_file(&lock_path)?;
    }
    create_private_directory(&lock_path)?;
    File::open(directory)?.sync_all()?;
    Ok(locks)
}

/// `used_nonces` are those of the transfers that the directory has reported.
fn read_records(files: &NetworkFiles, used_nonces: &[Range<u64>]) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for (digest, payroll) in list_files::<Payroll>(files, PAYROLLS)? {
        records.push(convert_payroll(payroll, &digest)?);
    }
    let refused: Vec<TransferEntry> = files.load(ACCOUNT, "refused_transfers")?.unwrap_or_default();
    for (index, entry) in refused.into_iter().enumerate() {
        if let Some(nonce) =
            entry.nonce.filter(|it| !used_nonces.iter().any(|used| used.contains(it)))
        {
            records.push(legacy::import_refused(
                format!("{UNNAMED_PREFIX}refused-{nonce}-{index}"),
                entry,
            ));
        }
    }
    for (digest, withdrawals) in list_files(files, WITHDRAWALS)? {
        records.extend(convert_withdrawals(withdrawals, &digest));
    }
    for (digest, deposit) in list_files(files, DEPOSITS)? {
        records.push(legacy::import_deposit(format!("{UNNAMED_PREFIX}{digest}"), deposit));
    }
    for (digest, BasePayment { fee, transaction, ancestors }) in list_files(files, BASE_PAYMENTS)? {
        let id = format!("{UNNAMED_PREFIX}{digest}");
        records.push(legacy::import_base_payment(id, transaction, ancestors, fee));
    }
    Ok(records)
}

/// Returns each file's value and a digest of its bytes, oldest first. Its name may have been reused.
fn list_files<T: serde::de::DeserializeOwned>(
    files: &NetworkFiles,
    collection: Collection,
) -> anyhow::Result<Vec<(String, T)>> {
    let (mut names, mut values) = (files.list_names(collection)?, Vec::new());
    names.sort_by_cached_key(|name| files.get_modification_time(collection, name));
    for name in names {
        let digest = sha256::Hash::hash(&fs::read(files.get_path(collection, &name))?);
        values.extend(files.load(collection, &name)?.map(|it| (format!("{digest:.16}"), it)));
    }
    Ok(values)
}

fn convert_payroll(payroll: Payroll, digest: &str) -> anyhow::Result<Record> {
    let id = payroll.name.unwrap_or_else(|| format!("{UNNAMED_PREFIX}{digest}"));
    let key = payroll.is_keyed.then(|| IdempotencyKey::from_text(&id)).transpose()?;
    let is_generated = id.starts_with(GENERATED_NAME_PREFIX);
    let key = key.map(|key| if is_generated { key.mark_as_generated() } else { key });
    let start_nonce = payroll.version_nonce.or(payroll.start_nonce);
    let record = legacy::import_transfers(id, payroll.entries, key, start_nonce);
    Ok(Record { is_cancelling: payroll.has_removed_rows, ..record })
}

/// The rows that were dropped become a record of their own, whose cancellation is unfinished.
fn convert_withdrawals(stored: Withdrawals, digest: &str) -> Vec<Record> {
    let (rows, identity, revocations) = match stored {
        Withdrawals::Identified { withdrawals, identity, revocations } => {
            (withdrawals, identity, revocations)
        }
        Withdrawals::Run(withdrawals) => {
            (withdrawals, RunIdentity::Unknown, Revocations::default())
        }
        Withdrawals::Single(row) => (vec![*row], RunIdentity::Command, Revocations::default()),
    };
    // The file has only the digest of a key. A repeat under the key finds the rows on the ledger.
    let prefix =
        if let RunIdentity::Key(_) = identity { legacy::KEYED_PREFIX } else { UNNAMED_PREFIX };
    let (mut kept, mut dropped) = (Vec::new(), Vec::new());
    for (index, row) in rows.into_iter().enumerate() {
        let is_dropped = revocations.rows.iter().any(|(dropped_index, _)| *dropped_index == index);
        if is_dropped { &mut dropped } else { &mut kept }.push(row);
    }
    let groups = [(kept, "", false), (dropped, "-dropped", true)].into_iter();
    let build_record = |(rows, suffix, is_cancelling)| Record {
        is_cancelling,
        ..legacy::import_withdrawals(format!("{prefix}{digest}{suffix}"), rows)
    };
    groups.filter(|(rows, ..)| !rows.is_empty()).map(build_record).collect()
}

/// In earlier releases, repeating a command without a key finished it. So a request to a payee of
/// such unfinished work may be meant as its repeat, even if it has gained a name since.
pub async fn check_imported_payments(store: &SqliteStore, request: &Request) -> anyhow::Result<()> {
    let payees: HashSet<_> = request.rows.iter().map(|terms| terms.payee).collect();
    for record in store.list_unfinished().await? {
        let argument = quote_argument(&record.id);
        ensure!(
            !is_unnamed_id(&record.id)
                || record.is_cancelling
                || request.allows_equal
                || request.key.as_ref() == Some(&record.id)
                || !record.rows.iter().any(|row| payees.contains(&row.terms.payee)),
            "nothing was sent: an earlier release has left the {record} unfinished, which has the \
             same payee; run `tovana wallet resume {argument}` or `tovana wallet cancel {argument}` first, or \
             pass --new if this is another payment"
        );
    }
    Ok(())
}
