//! A day of the account's statement, joined to the caller's identifiers and tied to a proved balance.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_api::{EntryKind, ErrorCode, StatementEntry};
use tovana_client::{Statement, StatementFilter};
use tovana_platform::time::get_unix_time_ms;
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, OperationId};
use tovana_wallet::{State, Store as _};

use crate::Gateway;
use crate::error::{Error, Result};
use crate::incoming::get_sender;
use crate::payments::BaseAddress;

const DAY_MS: u64 = 86_400_000;
/// A proved balance is at most 5 s old. Nodes also differ by a few blocks in an entry's time.
const MAX_PROOF_AGE_MS: u64 = 15_000;

/// A day in UTC, as `YYYY-MM-DD`.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Day {
    start_ms: u64,
}

/// `opening_balance + credit_total - debit_total - fee_total` is `closing_balance`.
#[derive(Debug, Default, Serialize, JsonSchema)]
pub struct Reconciliation {
    pub opening_balance: Amount,
    pub credit_total: Amount,
    pub debit_total: Amount,
    pub fee_total: Amount,
    pub closing_balance: Amount,
    pub entry_count: u64,
    /// The debits and deposits that no payment of this gateway explains.
    pub unmatched_count: u64,
    /// Whether the day has ended.
    pub is_final: bool,
    /// The present balance, which a node has proved against a certified root. The statement leads
    /// from `closing_balance` to it with no gap.
    pub proved_balance: Amount,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct ReconciliationEntry {
    pub cursor: u64,
    pub timestamp_ms: u64,
    pub kind: EntryKind,
    pub credit: Amount,
    pub debit: Amount,
    pub fee: Amount,
    pub balance: Amount,
    /// The caller's identifier of the payment, batch, link, withdrawal or deposit.
    pub payment_id: Option<String>,
    /// The index in the `rows` of that payment.
    pub row_index: Option<u32>,
    /// The customer whose balance was swept.
    pub customer_id: Option<String>,
    /// Whether it has neither identifier, and is no incoming payment.
    pub is_unmatched: bool,
    pub counterparty: Option<Address>,
    pub destination: Option<BaseAddress>,
    pub reference: String,
    pub operation_id: Option<OperationId>,
    pub txid: Option<Txid>,
}

impl TryFrom<String> for Day {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        let start = humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
        let start = start.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let start = start.ok_or_else(|| format!("date is {text:.40?}; expected YYYY-MM-DD"))?;
        Ok(Self { start_ms: start.as_millis() as u64 })
    }
}

impl Gateway {
    /// Returns the next entries of `day` from `cursor` on, and the cursor of those after them.
    pub(crate) async fn list_day_entries(
        &self,
        day: &Day,
        cursor: u64,
    ) -> Result<(Vec<ReconciliationEntry>, Option<u64>)> {
        let mut statement = self.open_day(day, cursor).await?;
        let entries = self.join_entries(statement.read_page().await?.unwrap_or_default()).await?;
        Ok((entries, (!statement.is_at_end()).then(|| statement.get_next_cursor())))
    }

    /// Reads the statement from the start of `day` to the present.
    pub(crate) async fn reconcile_day(&self, day: &Day) -> Result<Reconciliation> {
        // The proof comes first, so that both statements end after its root.
        let (client, account, now_ms) = (self.get_client(), self.get_address(), get_unix_time_ms());
        let proved_balance = client.get_account(account).await?.balance;
        let mut statement = self.open_day(day, 0).await?;
        let opening_balance = statement.get_balance().unwrap_or_default();
        let is_final = day.start_ms + DAY_MS <= now_ms;
        let mut result =
            Reconciliation { opening_balance, is_final, proved_balance, ..Default::default() };
        // The proved balance must be the last one, or one that a recent entry has changed.
        let is_proved_before = |entry: &StatementEntry| {
            entry.timestamp_ms + MAX_PROOF_AGE_MS >= now_ms
                && entry.change.get_previous_balance() == Some(proved_balance)
        };
        let mut is_proved = false;
        while let Some(entries) = statement.read_page().await? {
            is_proved |= entries.iter().any(is_proved_before);
            self.join_entries(entries).await?.iter().for_each(|entry| result.add_entry(entry));
        }
        result.closing_balance = statement.get_balance().unwrap_or_default();
        let (account, cursor) = (Some(account), statement.get_next_cursor());
        let mut later = client
            .open_statement(StatementFilter { account, cursor, ..Default::default() })
            .await?;
        let is_continuous = later.get_balance() == Some(result.closing_balance);
        while let Some(entries) = later.read_page().await? {
            is_proved |= entries.iter().any(is_proved_before);
        }
        if !is_continuous || !is_proved && later.get_balance() != Some(proved_balance) {
            let message = format!(
                "the nodes' statement does not lead from the closing balance of {} to the proved \
                 balance of {proved_balance}",
                result.closing_balance
            );
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        Ok(result)
    }

    async fn open_day(&self, day: &Day, cursor: u64) -> Result<Statement> {
        let (start_ms, end_ms) = (Some(day.start_ms), Some(day.start_ms + DAY_MS));
        let account = Some(self.get_address());
        let filter = StatementFilter { account, cursor, start_ms, end_ms, txid: None };
        Ok(self.get_client().open_statement(filter).await?)
    }

    /// Returns the account's entry before `entry`, if one base transaction has caused both.
    async fn read_previous_entry(&self, entry: &StatementEntry) -> Result<Option<StatementEntry>> {
        let (account, txid) = (Some(self.get_address()), entry.cause.txid);
        let filter = StatementFilter { account, txid, ..Default::default() };
        let (mut statement, mut previous) = (self.get_client().open_statement(filter).await?, None);
        while let Some(entries) = statement.read_page().await? {
            previous = entries.into_iter().rfind(|it| it.cursor < entry.cursor).or(previous);
        }
        Ok(previous)
    }

    async fn join_entries(
        &self,
        mut entries: Vec<StatementEntry>,
    ) -> Result<Vec<ReconciliationEntry>> {
        let previous = match entries.first().filter(|it| is_posted_fee(it)) {
            Some(first) => self.read_previous_entry(first).await?,
            None => None,
        };
        correct_exit_nonces(previous.as_ref(), &mut entries);
        // The nonce of an incoming payment is its sender's.
        let get_own_nonce =
            |it: &StatementEntry| it.cause.nonce.filter(|_| get_sender(it).is_none());
        // In this order, a withdrawal that ends in between is not missed.
        let debited_ids = self.list_debited_withdrawals().await?;
        let matches = self.store.find_nonces(entries.iter().map(get_own_nonce).collect()).await?;
        let senders: Vec<_> = entries.iter().filter_map(get_sender).collect();
        let link_ids = self.store.find_links(senders.clone()).await?;
        let customer_ids = self.store.find_customers(senders).await?;
        let mut joined: Vec<ReconciliationEntry> = Vec::new();
        for (entry, found) in entries.into_iter().zip(matches) {
            let (mut payment_id, mut row_index) = found.unzip();
            payment_id = payment_id.or_else(|| debited_ids.get(&get_own_nonce(&entry)?).cloned());
            if let (EntryKind::Deposit, Some(txid)) = (entry.change.kind, entry.cause.txid) {
                payment_id = self.store.find_deposit_id(txid).await?;
            }
            // The fee of an exit's key has the signed nonce, which another payment may have used.
            if let (EntryKind::Fees, Some(txid)) = (entry.change.kind, entry.cause.txid) {
                let exit = joined.last().filter(|it| it.txid == Some(txid));
                (payment_id, row_index) =
                    (exit.and_then(|it| it.payment_id.clone()), exit.map(|it| it.row_index));
            }
            let sender = get_sender(&entry);
            payment_id = payment_id.or_else(|| link_ids.get(&sender?).cloned());
            let customer_id = sender.and_then(|sender| customer_ids.get(&sender).cloned());
            let is_incoming = sender.is_some() && !self.is_sweep(&entry);
            let StatementEntry { cursor, timestamp_ms, change, cause } = entry;
            joined.push(ReconciliationEntry {
                cursor,
                timestamp_ms,
                kind: change.kind,
                credit: change.credit,
                debit: change.debit,
                fee: change.fee,
                balance: change.balance,
                is_unmatched: payment_id.is_none() && customer_id.is_none() && !is_incoming,
                payment_id,
                row_index: row_index.flatten(),
                customer_id,
                counterparty: cause.counterparty,
                destination: cause.destination.map(BaseAddress),
                reference: cause.reference,
                operation_id: cause.operation_id,
                txid: cause.txid,
            });
        }
        Ok(joined)
    }

    /// Returns the identifiers, by nonce, of the withdrawals that wait for their Payout. The
    /// gateway's store learns their nonces only when they end.
    async fn list_debited_withdrawals(&self) -> Result<HashMap<u64, String>> {
        let mut ids = HashMap::new();
        for record in self.engine.get_store().list_unfinished().await? {
            for row in &record.rows {
                if let State::Executed { nonce, .. } = row.state {
                    ids.insert(nonce, record.id.clone());
                }
            }
        }
        Ok(ids)
    }
}

fn is_posted_fee(entry: &StatementEntry) -> bool {
    entry.change.kind == EntryKind::Fees && entry.cause.txid.is_some()
}

/// An exit does not use the nonce that it is signed with, so another payment may have that one. The
/// exit's debit has a substitute nonce, which this copies to the fee of its key, in the next entry.
/// `previous` precedes `entries`.
fn correct_exit_nonces<'a>(
    mut previous: Option<&'a StatementEntry>,
    entries: &'a mut [StatementEntry],
) {
    for entry in entries {
        if let Some(StatementEntry { change, cause, .. }) = previous
            && (change.kind, cause.txid) == (EntryKind::Exit, entry.cause.txid)
            && change.debit > Amount::ZERO
            && is_posted_fee(entry)
        {
            entry.cause.nonce = cause.nonce;
        }
        previous = Some(entry);
    }
}

impl Reconciliation {
    fn add_entry(&mut self, entry: &ReconciliationEntry) {
        self.credit_total = self.credit_total.saturating_add(entry.credit);
        self.debit_total = self.debit_total.saturating_add(entry.debit);
        self.fee_total = self.fee_total.saturating_add(entry.fee);
        self.entry_count += 1;
        self.unmatched_count += u64::from(entry.is_unmatched);
    }
}

#[cfg(test)]
mod tests {
    use tovana_api::{BalanceChange, Cause};

    use super::*;

    const SUBSTITUTE_NONCE: u64 = 1 << 52;

    fn build_entry(kind: EntryKind, debit: u64, nonce: u64, txid: Option<u8>) -> StatementEntry {
        let change = BalanceChange::new(Address([1; 32]), kind, Amount::ZERO);
        let txid = txid.map(|byte| Txid([byte; 32]));
        StatementEntry {
            cursor: 0,
            timestamp_ms: 0,
            change: BalanceChange { debit: Amount(debit), ..change },
            cause: Cause { nonce: Some(nonce), txid, ..Cause::default() },
        }
    }

    #[test]
    fn only_the_fee_of_an_exit_takes_its_nonce_wherever_a_page_starts() {
        let rows = [
            (build_entry(EntryKind::Exit, 5, SUBSTITUTE_NONCE, Some(1)), SUBSTITUTE_NONCE),
            (build_entry(EntryKind::Fees, 0, 0, Some(1)), SUBSTITUTE_NONCE),
            // A posted cancellation, in the same transaction.
            (build_entry(EntryKind::Fees, 0, 1, Some(1)), 1),
            // The repeat of an exit debits nothing, and pays no fee.
            (build_entry(EntryKind::Exit, 0, 2, Some(2)), 2),
            (build_entry(EntryKind::Fees, 0, 3, Some(2)), 3),
            // Exits without keys, before a posted and a logged cancellation.
            (build_entry(EntryKind::Exit, 5, SUBSTITUTE_NONCE + 1, Some(3)), SUBSTITUTE_NONCE + 1),
            (build_entry(EntryKind::Fees, 0, 4, Some(4)), 4),
            (build_entry(EntryKind::Exit, 5, SUBSTITUTE_NONCE + 2, Some(5)), SUBSTITUTE_NONCE + 2),
            (build_entry(EntryKind::Fees, 0, 5, None), 5),
        ];
        for page_start in 0..rows.len() {
            let (mut entries, expected): (Vec<_>, Vec<_>) = rows.iter().cloned().unzip();
            let (earlier, page) = entries.split_at_mut(page_start);
            correct_exit_nonces(earlier.last(), page);
            let nonces: Vec<_> = page.iter().filter_map(|entry| entry.cause.nonce).collect();
            assert_eq!(nonces, expected[page_start..], "page_start is {page_start}");
        }
    }
}
