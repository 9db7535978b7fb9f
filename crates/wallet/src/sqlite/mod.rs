//! The store of native programs: one SQLite database, and a directory of lock files.

mod database;
mod locks;

use std::path::Path;

use rusqlite::{Connection, OptionalExtension as _, Params, params};
use tovana_client::Wallet;
use tovana_keys::Keys;
use tovana_protocol::Digest;

pub use self::database::Database;
use self::locks::FileLock;
use crate::store::{SPARES_VALUE, get_stage};
use crate::{ClientTransport, Engine, Record, State, Store, StoreError};

const DATABASE_FILE_NAME: &str = "wallet.sqlite3";
const FORMAT_VERSION: u32 = 1;
/// `stage` is 2 for a record that needs no resume.
const SCHEMA: &str = "
    CREATE TABLE payments (
        position INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, stage INTEGER NOT NULL,
        next_nonce INTEGER NOT NULL, record TEXT NOT NULL);
    CREATE INDEX unfinished_payments ON payments (position) WHERE stage < 2;
    CREATE INDEX payments_by_nonce ON payments (next_nonce);
    CREATE TABLE named_values (name TEXT PRIMARY KEY, value TEXT NOT NULL);";
const INSERT_RECORD: &str =
    "INSERT INTO payments (id, stage, next_nonce, record) VALUES (?, ?, ?, ?) ON CONFLICT (id)";
const INSERT_VALUE: &str = "INSERT INTO named_values VALUES (?, ?) ON CONFLICT (name)";
const IMPORTED_NONCE_VALUE: &str = "imported_next_nonce";

pub type SqliteEngine = Engine<SqliteStore, ClientTransport, Keys>;

/// Any number of processes and threads may use one directory. Its calls need a Tokio runtime.
#[derive(Clone)]
pub struct SqliteStore(Database);

impl SqliteEngine {
    /// Pays from the account and the base coins of `wallet`.
    pub fn open(store: SqliteStore, wallet: Wallet) -> Self {
        let database = store.0.clone();
        let wallet = wallet.with_reserved_coins(move || {
            let records = database.read_blocking(read_unfinished).map_err(std::io::Error::other);
            let list_coins = |it: Vec<_>| it.iter().flat_map(Record::list_reserved_coins).collect();
            std::future::ready(records.map(list_coins))
        });
        let keys = wallet.get_keys().clone();
        Self::new(store, ClientTransport::new(wallet), keys)
    }
}

impl SqliteStore {
    /// Creates what is missing, readable only by its owner.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, StoreError> {
        Database::open(directory.as_ref(), DATABASE_FILE_NAME, FORMAT_VERSION, SCHEMA).map(Self)
    }

    /// Adds the work of a released wallet in one transaction. It changes no record or spare that
    /// exists, so it may be repeated.
    pub async fn import_records(
        &self,
        records: Vec<Record>,
        spare_salt: Option<Digest>,
        next_nonce: u64,
    ) -> Result<(), StoreError> {
        self.0
            .write(move |connection| {
                for record in &records {
                    connection
                        .execute(&format!("{INSERT_RECORD} DO NOTHING"), encode_record(record)?)?;
                }
                let spare = spare_salt.map(|salt| (SPARES_VALUE, salt.to_string()));
                for value in
                    spare.into_iter().chain([(IMPORTED_NONCE_VALUE, next_nonce.to_string())])
                {
                    connection.execute(&format!("{INSERT_VALUE} DO NOTHING"), value)?;
                }
                Ok(())
            })
            .await
    }
}

impl Store for SqliteStore {
    type Lock = FileLock;

    async fn try_lock(&self, name: &str) -> Result<Option<FileLock>, StoreError> {
        Ok(FileLock::try_acquire(self.0.get_lock_directory(), name)?)
    }

    async fn load_record(&self, id: &str) -> Result<Option<Record>, StoreError> {
        let id = id.to_owned();
        self.0.read(move |connection| Ok(read_records(connection, "id = ?", [id])?.pop())).await
    }

    async fn save_record(&self, record: &Record) -> Result<(), StoreError> {
        let values = encode_record(record)?;
        let statement = format!(
            "{INSERT_RECORD} DO UPDATE SET stage = excluded.stage, record = excluded.record,
                next_nonce = excluded.next_nonce
            WHERE stage <= excluded.stage AND record != excluded.record"
        );
        let is_paid = record.rows.iter().all(|row| matches!(row.state, State::Paid(_)));
        self.0
            .queue_write(!is_paid, move |it| {
                Ok(it.prepare_cached(&statement)?.execute(values).map(drop)?)
            })
            .await
    }

    async fn list_unfinished(&self) -> Result<Vec<Record>, StoreError> {
        self.0.read(read_unfinished).await
    }

    async fn list_records(
        &self,
        before_id: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let (before_id, limit) =
            (before_id.map(str::to_owned), i64::try_from(limit).unwrap_or(i64::MAX));
        let condition =
            "position < iif(?1 IS NULL, ?2, (SELECT position FROM payments WHERE id = ?1))
            ORDER BY position DESC LIMIT ?3";
        self.0
            .read(move |it| read_records(it, condition, params![before_id, i64::MAX, limit]))
            .await
    }

    async fn load_next_nonce(&self) -> Result<u64, StoreError> {
        let statement = "SELECT max(ifnull((SELECT max(next_nonce) FROM payments), 0),
            ifnull((SELECT CAST(value AS INTEGER) FROM named_values WHERE name = ?), 0))";
        let read = |it: &Connection| {
            Ok(it.query_row(statement, [IMPORTED_NONCE_VALUE], |row| row.get(0))?)
        };
        self.0.read(read).await.map(i64::cast_unsigned)
    }

    async fn load_value(&self, name: &str) -> Result<Option<String>, StoreError> {
        let (statement, name) = ("SELECT value FROM named_values WHERE name = ?", name.to_owned());
        self.0
            .read(move |it| Ok(it.query_row(statement, [name], |row| row.get(0)).optional()?))
            .await
    }

    async fn save_value(&self, name: &str, value: &str) -> Result<(), StoreError> {
        let statement = format!("{INSERT_VALUE} DO UPDATE SET value = excluded.value");
        let values = (name.to_owned(), value.to_owned());
        self.0.write(move |it| Ok(it.execute(&statement, values).map(drop)?)).await
    }
}

fn encode_record(record: &Record) -> Result<(String, u8, i64, String), StoreError> {
    let next_nonce = record.get_next_nonce().cast_signed();
    Ok((record.id.clone(), get_stage(record), next_nonce, serde_json::to_string(record)?))
}

fn read_unfinished(connection: &Connection) -> Result<Vec<Record>, StoreError> {
    read_records(connection, "stage < 2 ORDER BY position", [])
}

fn read_records(
    connection: &Connection,
    condition: &str,
    parameters: impl Params,
) -> Result<Vec<Record>, StoreError> {
    let mut statement =
        connection.prepare_cached(&format!("SELECT record FROM payments WHERE {condition}"))?;
    let texts = statement.query_map(parameters, |row| row.get::<_, String>(0))?;
    texts.map(|text| Ok(serde_json::from_str(&text?)?)).collect()
}
