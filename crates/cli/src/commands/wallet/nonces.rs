//! The nonces that this wallet directory has used, and the next one that it may use.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tovana_client::api::Account;
use tovana_client::{Client, PendingWithdrawal};

use super::cancel::load_revocations;
use super::payroll::Payroll;
use super::session::Session;
use super::store::{ACCOUNT, PAYROLLS, Store};
use super::withdrawal_store::list_withdrawals;

const FILE_NAME: &str = "transfer_nonces";
/// Older wallets stored only the next nonce.
const NEXT_NONCE_FILE_NAME: &str = "next_nonce";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Disjoint ranges, in ascending order.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NonceSet(Vec<Range<u64>>);

impl NonceSet {
    /// Loads the nonces of the transfers that this directory knows as its own payments.
    pub fn load(store: &Store) -> anyhow::Result<Self> {
        if let Some(nonces) = store.load(ACCOUNT, FILE_NAME)? {
            return Ok(nonces);
        }
        let mut nonces = Self::default();
        for name in store.list_names(PAYROLLS)? {
            let payroll = store.load::<Payroll>(PAYROLLS, &name)?;
            nonces.insert_all(payroll.iter().flat_map(Payroll::list_paid_nonces));
        }
        Ok(nonces)
    }

    /// The caller holds the store's lock.
    pub fn record_paid(store: &Store, payroll: &Payroll) -> anyhow::Result<()> {
        let mut nonces = Self::load(store)?;
        nonces.insert_all(payroll.list_paid_nonces());
        store.save(ACCOUNT, FILE_NAME, &nonces)
    }

    /// Returns the highest nonce below `end` that the set lacks.
    pub fn find_last_missing(&self, end: u64) -> Option<u64> {
        let nonce = end.checked_sub(1)?;
        self.find_range(nonce).map_or(Some(nonce), |range| range.start.checked_sub(1))
    }

    pub fn into_nonces(self) -> impl Iterator<Item = u64> {
        self.0.into_iter().flatten()
    }

    pub fn contains(&self, nonce: u64) -> bool {
        self.find_range(nonce).is_some()
    }

    fn find_range(&self, nonce: u64) -> Option<&Range<u64>> {
        let index = self.0.partition_point(|range| range.end <= nonce);
        self.0.get(index).filter(|range| range.contains(&nonce))
    }

    pub fn insert_all(&mut self, nonces: impl Iterator<Item = u64>) {
        self.0.extend(nonces.map(|nonce| nonce..nonce.saturating_add(1)));
        self.0.sort_by_key(|range| range.start);
        self.0.dedup_by(|later, earlier| {
            let is_adjacent = later.start <= earlier.end;
            if is_adjacent {
                earlier.end = earlier.end.max(later.end);
            }
            is_adjacent
        });
    }
}

/// Reads the account. Its nonce is above all that this directory has used, whatever a node says,
/// so an equal payment never gets an earlier one's receipt.
pub async fn read_own_account(
    session: &Session,
    client: &Client,
    store: &Store,
) -> anyhow::Result<Account> {
    let address = session.load_key_file()?.address;
    let account = client.get_unproved_account(address).await?;
    Ok(Account { nonce: account.nonce.max(load_min_nonce(store)?), ..account })
}

/// Returns the nonce after this directory's last transfer.
pub fn load_min_nonce(store: &Store) -> anyhow::Result<u64> {
    let sets = load_revocations(store)?.into_values().chain([NonceSet::load(store)?]);
    let used_end = sets.filter_map(|set| set.0.last().map(|range| range.end)).max();
    Ok(used_end.max(store.load(ACCOUNT, NEXT_NONCE_FILE_NAME)?).unwrap_or(0))
}

/// Like [`read_own_account`], but waits while a signed withdrawal holds the next nonce, because a
/// new operation would cancel it in era 1. One that the balance does not cover holds nothing. The
/// caller holds the store's lock.
pub async fn wait_for_free_nonce(
    session: &Session,
    client: &Client,
    store: &Store,
) -> anyhow::Result<Account> {
    let (start, mut is_reported) = (Instant::now(), false);
    loop {
        let account = read_own_account(session, client, store).await?;
        let nonce = account.nonce;
        let is_executable = |pending: &PendingWithdrawal| {
            let debit = pending.withdrawal.amount.saturating_add(pending.withdrawal.fee);
            pending.nonce == nonce && debit <= account.balance
        };
        if client.get_rules().identifies_withdrawals_by_connector()
            || !list_withdrawals(store)?.iter().any(is_executable)
        {
            return Ok(account);
        }
        ensure!(
            start.elapsed() < session.get_timeout(),
            "the withdrawal with nonce {nonce} has not executed yet; wait for it, or run `tovana \
             wallet resume`"
        );
        if !std::mem::replace(&mut is_reported, true) {
            session.console.print_progress(
                &json!({ "event": "waiting_for_withdrawal", "nonce": nonce }),
                format!("Waiting for the withdrawal with nonce {nonce} to execute."),
            );
        }
        tokio::time::sleep(POLL_INTERVAL.max(start.elapsed() / 8)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nonce_set_agrees_with_a_bit_mask() {
        for mask in 0..1_u32 << 10 {
            let is_set = |nonce: &u64| mask >> nonce & 1 == 1;
            let mut nonces = NonceSet::default();
            nonces.insert_all((3..10).filter(is_set));
            nonces.insert_all((0..6).rev().filter(is_set));
            for nonce in 0..12 {
                assert_eq!(nonces.contains(nonce), is_set(&nonce));
                assert_eq!(nonces.find_last_missing(nonce), (0..nonce).rfind(|it| !is_set(it)));
            }
        }
    }
}
