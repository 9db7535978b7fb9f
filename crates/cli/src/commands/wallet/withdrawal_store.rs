//! Unfinished withdrawals. The ones that a command signed together are one *run*, in one file. The
//! process that follows a run holds its lock, so a run without one was interrupted.

use std::collections::HashSet;
use std::fs::File;

use anyhow::Context as _;
use serde::Deserialize;
use tovana_client::PendingWithdrawal;
use tovana_client::api::UnpaidWithdrawal;

use super::history::has_payout_record;
use super::store::{Store, WITHDRAWALS};

pub struct Run {
    name: String,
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
        let name = withdrawals[0].nonce.to_string();
        let lock = store.try_lock_record(WITHDRAWALS, &name)?;
        let lock = lock.with_context(|| format!("another process is using nonce {name}"))?;
        store.save(WITHDRAWALS, &name, &withdrawals)?;
        Ok(Self { name, withdrawals, lock: Some(lock) })
    }

    /// Loads every run, and locks the interrupted ones. The caller holds the store's lock.
    pub fn load_all(store: &Store) -> anyhow::Result<Vec<Self>> {
        let mut runs = Vec::new();
        for name in store.list_names(WITHDRAWALS)? {
            // In this order, a run that has just finished is not taken for an interrupted one.
            let lock = store.try_lock_record(WITHDRAWALS, &name)?;
            if let Some(record) = store.load::<Record>(WITHDRAWALS, &name)? {
                runs.push(Self { name, withdrawals: record.into(), lock });
            }
        }
        Ok(runs)
    }

    pub fn is_interrupted(&self) -> bool {
        self.lock.is_some()
    }

    pub fn force_exit(&mut self, store: &Store) -> anyhow::Result<()> {
        self.withdrawals.iter_mut().for_each(|pending| pending.is_forced = true);
        match self.is_interrupted() {
            true => store.save(WITHDRAWALS, &self.name, &self.withdrawals),
            false => Ok(()),
        }
    }

    pub fn remove(self, store: &Store) -> anyhow::Result<()> {
        store.remove(WITHDRAWALS, &self.name)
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
pub fn select_untracked(
    store: &Store,
    mut unpaid: Vec<UnpaidWithdrawal>,
) -> anyhow::Result<Vec<UnpaidWithdrawal>> {
    let nonces: HashSet<_> = list_withdrawals(store)?.iter().map(|it| it.nonce).collect();
    unpaid.retain(|it| !nonces.contains(&it.nonce) && !has_payout_record(store, it.nonce));
    Ok(unpaid)
}
