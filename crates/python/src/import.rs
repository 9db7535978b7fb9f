//! Moves the operations of a released SDK into the engine's store.
//!
//! The old database is locked while it is copied, and the same transaction then retires it. A kill
//! between the copy and that commit only repeats the copy, which changes no existing record.

use std::path::Path;
use std::time::Duration;

use rusqlite::{Connection, OpenFlags, OptionalExtension as _};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{from_str, from_value};
use tovana_client::IdempotencyKey;
use tovana_client::api::ErrorCode;
use tovana_keys::parse_base_address;
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, PaymentIdentity};
use tovana_wallet::legacy::{self, SignedWithdrawal, TransferEntry};
use tovana_wallet::{Failure, Kind, Payee, Proof, Record, Row, SqliteStore, State, Terms};

use crate::error::{Error, ErrorFields, Result};

const DATABASE_FILE_NAME: &str = "operations.sqlite3";
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
/// A released SDK refuses to open this format version.
const RETIRED_VERSION: u64 = 2;

type ReadResult<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// A row of a withdrawal, or one part of a row above the ledger's limit.
#[derive(Deserialize)]
struct Part {
    destination: String,
    amount: Amount,
    reference: String,
    key: Option<IdempotencyKey>,
    state: PartState,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum PartState {
    Pending(SignedWithdrawal),
    /// The second field is the last attempt's error.
    Unresolved(SignedWithdrawal, IgnoredAny),
    Paid(Option<Txid>),
    Failed(ErrorFields),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum FinishedDeposit {
    Credited { amount: Amount, txid: Txid },
    Failed { amount: Amount, failed: ErrorFields },
}

/// `address` is that of the account whose operations `directory` holds.
pub async fn import_released_store(
    directory: &Path,
    address: Address,
    store: &SqliteStore,
) -> Result<()> {
    let path = directory.join(DATABASE_FILE_NAME);
    import_database(&path, address, store).await.map_err(|error| Error::from_file(&path, error))
}

async fn import_database(path: &Path, address: Address, store: &SqliteStore) -> ReadResult<()> {
    let path = path.to_owned();
    let read = tokio::task::spawn_blocking(move || lock_and_read(&path, address));
    let Some((connection, records, next_nonce)) = read.await?? else { return Ok(()) };
    store.import_records(records, None, next_nonce).await?;
    // Without its table, a released process that is still running can store and so send nothing.
    let statements = format!(
        "ALTER TABLE operations RENAME TO imported_operations;
        INSERT OR REPLACE INTO counters VALUES ('format_version', {RETIRED_VERSION}); COMMIT"
    );
    Ok(tokio::task::spawn_blocking(move || connection.execute_batch(&statements)).await??)
}

/// Returns a connection with an open write transaction, the operations, and the account's next
/// nonce. Returns `None` if there is nothing to import.
fn lock_and_read(
    path: &Path,
    address: Address,
) -> ReadResult<Option<(Connection, Vec<Record>, u64)>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.execute_batch("PRAGMA synchronous = EXTRA; BEGIN IMMEDIATE")?;
    // A released SDK may have been killed before it created its tables.
    if !connection.table_exists(None, "operations")? {
        return Ok(None);
    }
    let read_counter = |name: &str| {
        let statement = "SELECT value FROM counters WHERE name = ?";
        let value = connection.query_row(statement, [name], |row| row.get(0)).optional()?;
        ReadResult::Ok(value.map_or(0, i64::cast_unsigned))
    };
    if read_counter("format_version")? >= RETIRED_VERSION {
        return Ok(None);
    }
    let (records, next_nonce) = (read_records(&connection, address)?, read_counter("next_nonce")?);
    Ok(Some((connection, records, next_nonce)))
}

fn read_records(connection: &Connection, address: Address) -> ReadResult<Vec<Record>> {
    let mut statement = connection
        .prepare("SELECT key, kind, state, is_finished FROM operations ORDER BY rowid")?;
    let convert_row = |row: rusqlite::Result<(String, String, String, bool)>| {
        let (key, kind, state, is_finished) = row?;
        let record = match kind.as_str() {
            "transfer" => convert_transfers(key.clone(), &state, is_finished),
            "deposit" => convert_deposit(key.clone(), &state, is_finished, address),
            "withdrawal" => convert_withdrawals(key.clone(), &state),
            _ => Err(format!("kind {kind:?} is unknown").into()),
        };
        let record = record.map_err(|error| format!("operation {key:?} is damaged: {error}"))?;
        // The caller chose the key, even if it looks like one that the engine generates.
        Ok(Record { is_reported: true, ..record })
    };
    statement.query_map([], |row| row.try_into())?.map(convert_row).collect()
}

/// Only transfers of era 1 were stored, so none has its key on the ledger.
fn convert_transfers(key: String, state: &str, is_finished: bool) -> ReadResult<Record> {
    let entries: Vec<TransferEntry> = from_str(state)?;
    let mut record = legacy::import_transfers(key, entries, None, None);
    for row in record.rows.iter_mut().filter(|_| is_finished) {
        if let State::Legacy { first_nonce: nonce, .. } = row.state {
            row.state = State::Failed(Failure::PossibleRepeat { nonce });
        }
    }
    Ok(record)
}

fn convert_deposit(
    key: String,
    state: &str,
    is_finished: bool,
    address: Address,
) -> ReadResult<Record> {
    if !is_finished {
        return Ok(legacy::import_deposit(key, from_str(state)?));
    }
    let (amount, state) = match from_str(state)? {
        FinishedDeposit::Credited { amount, txid } => (amount, build_paid(Some(txid))),
        FinishedDeposit::Failed { amount, failed } => (amount, build_failed(failed)),
    };
    let terms = Terms::new(Payee::Account(address), amount);
    Ok(legacy::import_finished(key, Kind::Deposit, vec![(terms, state)]))
}

/// Keeps the order of the parts.
fn convert_withdrawals(key: String, state: &str) -> ReadResult<Record> {
    let parts: Vec<Part> = from_str(state)?;
    let get_signed = |part: &Part| match &part.state {
        PartState::Pending(signed) | PartState::Unresolved(signed, _) => Some(signed.clone()),
        PartState::Paid(_) | PartState::Failed(_) => None,
    };
    let record = legacy::import_withdrawals(key, parts.iter().filter_map(get_signed).collect());
    let mut signed_rows = record.rows.into_iter();
    let convert_part = |Part { destination, amount, reference, key, state }| {
        let state = match state {
            PartState::Paid(txid) => build_paid(txid),
            PartState::Failed(fields) => build_failed(fields),
            _ => return Ok(signed_rows.next().expect("each signed part has a row")),
        };
        let terms =
            Terms { payee: Payee::Base(parse_base_address(&destination)?), amount, reference };
        Ok(Row { terms, state, identity: key.map(|key| PaymentIdentity::from_key(key.0)) })
    };
    let rows = parts.into_iter().map(convert_part).collect::<ReadResult<_>>()?;
    Ok(Record { rows, ..record })
}

fn build_paid(txid: Option<Txid>) -> State {
    State::Paid(Proof { txid, ..Proof::default() })
}

fn build_failed(ErrorFields { code, message }: ErrorFields) -> State {
    State::Failed(match code.as_str() {
        "refunded" => Failure::Refunded,
        _ => {
            let code = from_value(code.into()).unwrap_or(ErrorCode::InvalidOperation);
            Failure::Rejected { code, message }
        }
    })
}
