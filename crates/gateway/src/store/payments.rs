//! Payments, what each token has spent on them, and the statement entries that belong to them.

use std::collections::HashMap;

use rusqlite::{Connection, Row, params};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount};

use super::events::insert_event;
use super::{Result, Store, execute_statement, query_rows, read_number, to_integer};
use crate::events::Event;
use crate::payments::{Order, Payment, PaymentKind, PaymentState};

const HOUR_MS: u64 = 3_600_000;
/// A payment counts toward `daily_limit` in its own hour, and in this many more.
const LIMIT_WINDOW_HOURS: u64 = 24;

#[derive(Clone, Debug)]
pub struct StoredPayment {
    pub payment: Payment,
    /// `None` for an identifier that was cancelled before any order came.
    pub order: Option<Order>,
    /// Of the token that has created it.
    pub token_digest: [u8; 32],
}

#[derive(Debug)]
pub enum Insertion {
    Inserted,
    Exists(Box<StoredPayment>),
    OverLimit { remaining: Amount },
}

impl Store {
    pub async fn load_payment(&self, id: &str) -> Result<Option<StoredPayment>> {
        let id = id.to_owned();
        self.0.read(move |connection| read_payment(connection, &id)).await
    }

    /// Returns the payment without its rows.
    pub async fn load_summary(&self, id: &str) -> Result<Option<Payment>> {
        let (statement, id) =
            ("SELECT summary, is_cancelling FROM payments WHERE id = ?", id.to_owned());
        self.0.read(move |it| Ok(query_rows(it, statement, [id], read_summary)?.pop())).await
    }

    /// Counts `cost` toward the token's `daily_limit` in the same transaction.
    pub async fn insert_payment(
        &self,
        StoredPayment { payment, order, token_digest }: StoredPayment,
        cost: Amount,
        daily_limit: Option<Amount>,
    ) -> Result<Insertion> {
        let terms = order.as_ref().map(serde_json::to_string).transpose()?;
        let (payment, summary, rows) = encode_payment(payment)?;
        self.0
            .write(move |connection| {
                if let Some(stored) = read_payment(connection, &payment.id)? {
                    return Ok(Insertion::Exists(stored.into()));
                }
                let hour = payment.created_ms.unwrap_or_default() / HOUR_MS;
                if let Some(limit) = daily_limit
                    && let Some(remaining) =
                        charge_token(connection, token_digest, limit, cost, hour)?
                {
                    return Ok(Insertion::OverLimit { remaining });
                }
                let statement = "INSERT INTO payments VALUES (NULL, ?, ?, 'open', ?, ?, ?, ?, ?)";
                let kind = payment.kind.to_string();
                let values = params![
                    payment.id,
                    kind,
                    payment.is_cancelling,
                    summary,
                    rows,
                    terms,
                    token_digest
                ];
                execute_statement(connection, statement, values).map(|_| Insertion::Inserted)
            })
            .await
    }

    /// Replaces an open payment, and stores `event` with it. `last_nonce` belongs to none of its rows.
    pub async fn update_payment(
        &self,
        payment: Payment,
        last_nonce: Option<u64>,
        event: Option<Event>,
    ) -> Result<()> {
        let row_nonces = payment.rows.iter().zip(0..).map(|(row, index)| (row.nonce, Some(index)));
        let nonces: Vec<(_, Option<u32>)> =
            row_nonces.chain([(payment.summary.nonce, None), (last_nonce, None)]).collect();
        let txid = payment.summary.txid.filter(|_| payment.kind == PaymentKind::Deposit);
        let (payment, summary, rows) = encode_payment(payment)?;
        self.0
            .write(move |connection| {
                let statement = "UPDATE payments SET state = ?, summary = ?, rows = ?
                    WHERE id = ? AND state = 'open' RETURNING position";
                let values = (payment.summary.state.to_string(), summary, rows, &payment.id);
                let positions = query_rows(connection, statement, values, |it| Ok(it.get(0)?))?;
                let Some::<i64>(position) = positions.first().copied() else { return Ok(()) };
                for (nonce, row_index) in nonces {
                    if let Some(nonce) = nonce {
                        let statement = "INSERT OR IGNORE INTO nonces VALUES (?, ?, ?)";
                        execute_statement(
                            connection,
                            statement,
                            (to_integer(nonce), position, row_index),
                        )?;
                    }
                }
                if let Some(txid) = txid {
                    let statement = "INSERT OR IGNORE INTO deposit_txids VALUES (?, ?)";
                    execute_statement(connection, statement, (txid.0, position))?;
                }
                if let Some(address) = payment.link_address {
                    let statement = "INSERT OR REPLACE INTO links VALUES (?, ?, ?)";
                    execute_statement(
                        connection,
                        statement,
                        (position, address.0, payment.is_open()),
                    )?;
                }
                event.map_or(Ok(()), |event| insert_event(connection, event))
            })
            .await
    }

    pub async fn request_cancellation(&self, id: &str) -> Result<()> {
        let (statement, id) = ("UPDATE payments SET is_cancelling = 1 WHERE id = ?", id.to_owned());
        self.0.write(move |it| execute_statement(it, statement, [id]).map(drop)).await
    }

    /// Lists the payments that need a driver, oldest first.
    pub async fn list_open_ids(&self) -> Result<Vec<String>> {
        let statement = "SELECT id FROM payments LEFT JOIN links USING (position)
            WHERE state = 'open' AND (address IS NULL OR is_cancelling) ORDER BY +position";
        self.0.read(move |it| query_rows(it, statement, [], |row| Ok(row.get(0)?))).await
    }

    /// Lists the payments below the position `before`, newest first, with their positions and
    /// without their rows.
    pub async fn list_payments(
        &self,
        kind: PaymentKind,
        state: Option<PaymentState>,
        before: u64,
        limit: u32,
    ) -> Result<Vec<(u64, Payment)>> {
        let condition = state.map(|state| format!("state = '{state}' AND")).unwrap_or_default();
        let statement = format!(
            "SELECT summary, is_cancelling, position FROM payments
            WHERE {condition} kind = ? AND position < ? ORDER BY position DESC LIMIT ?"
        );
        let values = (kind.to_string(), to_integer(before), limit);
        let read_row = |row: &Row<'_>| Ok((read_number(row, 2)?, read_summary(row)?));
        self.0.read(move |connection| query_rows(connection, &statement, values, read_row)).await
    }

    /// Returns the identifier and the row's index of the payment with each of `nonces`.
    pub async fn find_nonces(
        &self,
        nonces: Vec<Option<u64>>,
    ) -> Result<Vec<Option<(String, Option<u32>)>>> {
        let statement =
            "SELECT id, row_index FROM nonces JOIN payments USING (position) WHERE nonce = ?";
        self.0
            .read(move |connection| {
                let read_row = |row: &Row<'_>| Ok((row.get(0)?, row.get(1)?));
                let find_nonce = |nonce: Option<u64>| {
                    Ok(query_rows(connection, statement, [nonce.map(to_integer)], read_row)?.pop())
                };
                nonces.into_iter().map(find_nonce).collect()
            })
            .await
    }

    /// Lists the position, the identifier and the address of the funded open links above `after`.
    pub async fn list_open_links(
        &self,
        after: u64,
        limit: u32,
    ) -> Result<Vec<(u64, String, Address)>> {
        let statement = "SELECT position, id, address FROM links JOIN payments USING (position)
            WHERE is_open AND position > ? ORDER BY position LIMIT ?";
        let read_row =
            |row: &Row<'_>| Ok((read_number(row, 0)?, row.get(1)?, Address(row.get(2)?)));
        self.0.read(move |it| query_rows(it, statement, (to_integer(after), limit), read_row)).await
    }

    /// Returns the identifiers of those of `addresses` that are links'.
    pub async fn find_links(&self, addresses: Vec<Address>) -> Result<HashMap<Address, String>> {
        let statement = "SELECT id FROM links JOIN payments USING (position) WHERE address = ?";
        self.find_addresses(statement, addresses).await
    }

    pub async fn find_deposit_id(&self, txid: Txid) -> Result<Option<String>> {
        let statement =
            "SELECT id FROM deposit_txids JOIN payments USING (position) WHERE txid = ?";
        let read_row = |row: &Row<'_>| Ok(row.get(0)?);
        self.0.read(move |it| Ok(query_rows(it, statement, [txid.0], read_row)?.pop())).await
    }
}

/// Returns the payment without its rows, the JSON of that, and the JSON of the rows.
fn encode_payment(mut payment: Payment) -> Result<(Payment, String, String)> {
    let rows = serde_json::to_string(&std::mem::take(&mut payment.rows))?;
    let summary = serde_json::to_string(&payment)?;
    Ok((payment, summary, rows))
}

/// The row starts with `summary` and `is_cancelling`.
fn read_summary(row: &Row<'_>) -> Result<Payment> {
    let payment: Payment = serde_json::from_str(&row.get::<_, String>(0)?)?;
    Ok(Payment { is_cancelling: payment.is_open() && row.get(1)?, ..payment })
}

fn read_payment(connection: &Connection, id: &str) -> Result<Option<StoredPayment>> {
    let statement = "SELECT summary, is_cancelling, rows, terms, token FROM payments WHERE id = ?";
    let read_row = |row: &Row<'_>| {
        let rows = serde_json::from_str(&row.get::<_, String>(2)?)?;
        let terms = row.get::<_, Option<String>>(3)?;
        let order = terms.as_deref().map(serde_json::from_str).transpose()?;
        Ok(StoredPayment {
            payment: Payment { rows, ..read_summary(row)? },
            order,
            token_digest: row.get(4)?,
        })
    };
    Ok(query_rows(connection, statement, [id], read_row)?.pop())
}

/// Changes nothing, and returns what the daily limit leaves, if that is less than `cost`.
fn charge_token(
    connection: &Connection,
    token_digest: [u8; 32],
    limit: Amount,
    cost: Amount,
    hour: u64,
) -> Result<Option<Amount>> {
    let statement = "SELECT amount FROM spending WHERE token = ? AND hour >= ?";
    let values = (token_digest, to_integer(hour.saturating_sub(LIMIT_WINDOW_HOURS)));
    let amounts = query_rows(connection, statement, values, |row| read_number(row, 0).map(Amount))?;
    let remaining =
        amounts.into_iter().fold(Amount(to_integer(limit.0) as u64), Amount::saturating_sub);
    if cost > remaining {
        return Ok(Some(remaining));
    }
    let statement = "INSERT INTO spending VALUES (?, ?, ?)
        ON CONFLICT DO UPDATE SET amount = amount + excluded.amount";
    let values = (token_digest, to_integer(hour), to_integer(cost.0));
    execute_statement(connection, statement, values).map(|_| None)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn daily_limit_holds_for_concurrent_requests_and_any_24_hours() {
        let directory = tempfile::tempdir().unwrap();
        // Each insertion opens the database again, as a restarted or a second process does.
        let is_inserted = async |id: u64, created_ms: u64| {
            let payment = Payment::from_id(PaymentKind::Payment, &id.to_string());
            let payment = Payment { created_ms: Some(created_ms), ..payment };
            let store = Store::open(directory.path()).unwrap();
            let insertion = store.insert_payment(
                StoredPayment { payment, order: None, token_digest: [1; 32] },
                Amount(30),
                Some(Amount(100)),
            );
            matches!(insertion.await.unwrap(), Insertion::Inserted)
        };
        let start_ms = 101 * HOUR_MS - 1;
        let results = join_all((0..20).map(|index| is_inserted(index / 2, start_ms))).await;
        assert_eq!(results.into_iter().filter(|&it| it).count(), 3);
        assert!(!is_inserted(50, start_ms + 24 * HOUR_MS).await);
        assert!(is_inserted(50, start_ms + 25 * HOUR_MS).await);
    }

    #[tokio::test]
    #[should_panic(expected = "the second copy exceeds the limit")]
    async fn daily_limit_holds_across_two_copies_of_a_gateway() {
        for (id, expected) in [("first", true), ("second", false)] {
            let directory = tempfile::tempdir().unwrap();
            let payment = Payment::from_id(PaymentKind::Payment, id);
            let stored = StoredPayment { payment, order: None, token_digest: [1; 32] };
            let store = Store::open(directory.path()).unwrap();
            let insertion = store.insert_payment(stored, Amount(60), Some(Amount(100))).await;
            let is_inserted = matches!(insertion.unwrap(), Insertion::Inserted);
            assert_eq!(is_inserted, expected, "the {id} copy exceeds the limit");
        }
    }

    #[tokio::test]
    async fn backup_that_is_copied_over_a_crashed_directory_opens_as_it_was_saved() {
        let [live, backup, crashed] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let copy_files = |source: &Path, target: &Path| {
            let paths = std::fs::read_dir(source).unwrap().map(|it| it.unwrap().path());
            for path in paths.filter(|path| path.is_file()) {
                std::fs::copy(&path, target.join(path.file_name().unwrap())).unwrap();
            }
        };
        let insert_payment = async |store: &Store, id: &str| {
            let payment = Payment::from_id(PaymentKind::Payment, id);
            let stored = StoredPayment { payment, order: None, token_digest: [1; 32] };
            store.insert_payment(stored, Amount::ZERO, None).await.unwrap();
        };
        // The runtime's end waits for the blocking task that holds the last handle.
        let path = live.path().to_owned();
        let fill_store = move || {
            let runtime = tokio::runtime::Runtime::new().unwrap();
            runtime.block_on(insert_payment(&Store::open(&path).unwrap(), "saved"));
        };
        tokio::task::spawn_blocking(fill_store).await.unwrap();
        copy_files(live.path(), backup.path());
        let store = Store::open(live.path()).unwrap();
        insert_payment(&store, "later").await;
        copy_files(live.path(), crashed.path());
        copy_files(backup.path(), crashed.path());
        assert_eq!(Store::open(crashed.path()).unwrap().list_open_ids().await.unwrap(), ["saved"]);
    }
}
