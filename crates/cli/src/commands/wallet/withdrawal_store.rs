//! Unfinished withdrawals. The ones that a command signed together are one *run*, in one file. The
//! process that follows a run holds its lock, so a run without one was interrupted.

use std::collections::HashSet;
use std::fs::File;

use anyhow::Context as _;
use serde::Deserialize;
use tovana_client::PendingWithdrawal;
use tovana_protocol::Withdrawal;

use super::history::has_payout_record;
use super::store::{LoadedRecord, Store, WITHDRAWALS};

pub struct Run {
    /// `None` if the run is not stored.
    name: Option<String>,
    pub withdrawals: Vec<PendingWithdrawal>,
    /// `None` if another process follows the run.
    lock: Option<File>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Record {
    Run(Vec<PendingWithdrawal>),
    /// The form of older wallets.
    Single(Box<PendingWithdrawal>),
}

impl Run {
    /// `withdrawals` is not empty. The caller holds the store's lock.
    pub fn create(store: &Store, withdrawals: Vec<PendingWithdrawal>) -> anyhow::Result<Self> {
        // An unfunded withdrawal does not hold its nonce, so the nonce alone is not unique.
        let PendingWithdrawal { nonce, withdrawal, .. } = &withdrawals[0];
        let name = format!("{nonce}-{}", withdrawal.connector.key);
        let lock = store.try_lock_record(WITHDRAWALS, &name)?;
        let lock = lock.with_context(|| format!("another process is using nonce {nonce}"))?;
        store.save(WITHDRAWALS, &name, &withdrawals)?;
        Ok(Self { name: Some(name), withdrawals, lock: Some(lock) })
    }

    /// A node may have invented `withdrawals`, so they are not stored, and hold no nonce.
    pub fn from_network(withdrawals: Vec<PendingWithdrawal>) -> Option<Self> {
        (!withdrawals.is_empty()).then_some(Self { name: None, withdrawals, lock: None })
    }

    /// Loads every run, and locks the interrupted ones. The caller holds the store's lock.
    pub fn load_all(store: &Store) -> anyhow::Result<Vec<Self>> {
        let build_run = |LoadedRecord::<Record> { name, value, lock }| Self {
            name: Some(name),
            withdrawals: value.into(),
            lock,
        };
        Ok(store.lock_records(WITHDRAWALS)?.into_iter().map(build_run).collect())
    }

    pub fn is_interrupted(&self) -> bool {
        self.lock.is_some()
    }

    pub fn force_exit(&mut self, store: &Store) -> anyhow::Result<()> {
        self.withdrawals.iter_mut().for_each(|pending| pending.is_forced = true);
        match &self.name {
            Some(name) if self.is_interrupted() => store.save(WITHDRAWALS, name, &self.withdrawals),
            _ => Ok(()),
        }
    }

    pub fn remove(self, store: &Store) -> anyhow::Result<()> {
        self.name.map_or(Ok(()), |name| store.remove(WITHDRAWALS, &name))
    }
}

impl From<Record> for Vec<PendingWithdrawal> {
    fn from(record: Record) -> Self {
        match record {
            Record::Run(withdrawals) => withdrawals,
            Record::Single(pending) => vec![*pending],
        }
    }
}

pub fn list_withdrawals(store: &Store) -> anyhow::Result<Vec<PendingWithdrawal>> {
    Ok(store.list::<Record>(WITHDRAWALS)?.into_iter().flat_map(Vec::from).collect())
}

/// Keeps those of `unpaid` that this directory neither follows nor has seen paid.
pub fn select_untracked<T>(
    store: &Store,
    mut unpaid: Vec<T>,
    get_terms: fn(&T) -> (u64, &Withdrawal),
) -> anyhow::Result<Vec<T>> {
    let stored = list_withdrawals(store)?;
    let connectors: HashSet<_> = stored.iter().map(|it| it.withdrawal.connector.outpoint).collect();
    unpaid.retain(|listed| {
        let (nonce, withdrawal) = get_terms(listed);
        !connectors.contains(&withdrawal.connector.outpoint)
            && !has_payout_record(store, nonce, withdrawal)
    });
    Ok(unpaid)
}
