//! The gateway's database. No payment's safety depends on it, because the ledger knows each key.

mod customers;
mod events;
mod payments;

use std::collections::HashMap;
use std::path::Path;

use rusqlite::{Connection, Params, Row};
use tovana_protocol::Address;
use tovana_wallet::{Database, StoreError};

pub use self::customers::{CustomerBalance, Scope};
pub use self::events::Delivery;
pub use self::payments::{Insertion, StoredPayment};

const FILE_NAME: &str = "gateway.sqlite3";
const FORMAT_VERSION: u32 = 1;
/// `terms` is the order as JSON, and is null for an identifier that was only cancelled. An event's
/// `due_ms` is null once it is delivered.
const SCHEMA: &str = "
    CREATE TABLE payments (
        position INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, kind TEXT NOT NULL,
        state TEXT NOT NULL, is_cancelling INTEGER NOT NULL, summary TEXT NOT NULL,
        rows TEXT NOT NULL, terms TEXT, token BLOB NOT NULL);
    CREATE INDEX payments_by_kind ON payments (kind, position);
    CREATE INDEX payments_by_state ON payments (state, kind, position);
    CREATE TABLE nonces (nonce INTEGER PRIMARY KEY, position INTEGER NOT NULL, row_index INTEGER);
    CREATE TABLE deposit_txids (txid BLOB PRIMARY KEY, position INTEGER NOT NULL);
    CREATE TABLE links (
        position INTEGER PRIMARY KEY, address BLOB NOT NULL UNIQUE, is_open INTEGER NOT NULL);
    CREATE INDEX open_links ON links (position) WHERE is_open;
    CREATE TABLE spending (
        token BLOB, hour INTEGER, amount INTEGER NOT NULL, PRIMARY KEY (token, hour));
    CREATE TABLE events (
        cursor INTEGER PRIMARY KEY, id TEXT NOT NULL, body TEXT NOT NULL,
        attempt_count INTEGER NOT NULL, due_ms INTEGER);
    CREATE INDEX due_events ON events (due_ms) WHERE due_ms IS NOT NULL;
    CREATE TABLE incoming_ids (id TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE customers (
        position INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, address BLOB NOT NULL UNIQUE,
        check_due_ms INTEGER, balance_cursor INTEGER NOT NULL, sweep_due_ms INTEGER);
    CREATE INDEX due_checks ON customers (check_due_ms) WHERE check_due_ms IS NOT NULL;
    CREATE INDEX due_sweeps ON customers (sweep_due_ms) WHERE sweep_due_ms IS NOT NULL;
    CREATE TABLE named_numbers (name TEXT PRIMARY KEY, value INTEGER NOT NULL);";

type Result<T> = std::result::Result<T, StoreError>;

/// Each write is atomic, and durable when it returns.
pub struct Store(Database);

impl Store {
    pub fn open(directory: &Path) -> Result<Self> {
        Database::open(directory, FILE_NAME, FORMAT_VERSION, SCHEMA).map(Self)
    }

    /// `statement` selects the identifier for one address.
    async fn find_addresses(
        &self,
        statement: &'static str,
        addresses: Vec<Address>,
    ) -> Result<HashMap<Address, String>> {
        self.0
            .read(move |connection| {
                let mut ids = HashMap::new();
                for address in addresses {
                    let read_row = |row: &Row<'_>| Ok((address, row.get(0)?));
                    ids.extend(query_rows(connection, statement, [address.0], read_row)?);
                }
                Ok(ids)
            })
            .await
    }

    /// Fails if the disk takes no write.
    pub async fn probe_disk(&self, time_ms: u64) -> Result<()> {
        self.0.write(move |connection| save_number(connection, "probe_ms", time_ms)).await
    }
}

fn save_number(connection: &Connection, name: &str, value: u64) -> Result<()> {
    let statement = "INSERT OR REPLACE INTO named_numbers VALUES (?, ?)";
    execute_statement(connection, statement, (name, to_integer(value))).map(drop)
}

/// Returns the number of changed rows.
fn execute_statement(
    connection: &Connection,
    statement: &str,
    parameters: impl Params,
) -> Result<usize> {
    Ok(connection.prepare_cached(statement)?.execute(parameters)?)
}

fn query_rows<T>(
    connection: &Connection,
    statement: &str,
    parameters: impl Params,
    read_row: impl FnMut(&Row<'_>) -> Result<T>,
) -> Result<Vec<T>> {
    connection.prepare_cached(statement)?.query_and_then(parameters, read_row)?.collect()
}

/// SQLite's integers are signed. Only a limit or a cursor of a request can be out of their range.
fn to_integer(value: u64) -> i64 {
    i64::try_from(value).unwrap_or(i64::MAX)
}

fn read_number(row: &Row<'_>, index: usize) -> Result<u64> {
    Ok(row.get::<_, i64>(index)?.cast_unsigned())
}
