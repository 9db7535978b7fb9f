//! Unfinished withdrawals. The ones that a command signed together are one *run*, in one file. The
//! process that follows a run holds its lock.

use std::collections::HashSet;
use std::fs::File;

use anyhow::Context as _;
use serde::{Deserialize, Serialize};
use tovana_client::{PendingWithdrawal, RunIdentity, Wallet, WithdrawalRow};
use tovana_protocol::Withdrawal;

use super::history::has_payout_record;
use super::store::{LoadedRecord, Store, WITHDRAWALS};

pub struct Run {
    /// `None` if the run is not stored.
    name: Option<String>,
    pub withdrawals: Vec<PendingWithdrawal>,
    pub identity: RunIdentity,
    pub revocations: Revocations,
    /// `None` if another process follows the run.
    lock: Option<File>,
    /// Held by the command that signed the run.
    origin_lock: Option<File>,
    /// Whether that command has ended. Another process may be finishing the run.
    pub is_interrupted: bool,
    /// Whether another directory's command made these withdrawals for the same request.
    pub is_repeat: bool,
}

/// The dropped rows of a run whose signatures are not revoked yet.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// Each row's index, and the nonce of the withdrawal that has replaced it.
    pub rows: Vec<(usize, u64)>,
    /// Whether each unfinished row waits for its revocation, a readable history, or the confirmation
    /// of its failure.
    pub are_other_rows_finished: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Record {
    Identified {
        withdrawals: Vec<PendingWithdrawal>,
        identity: RunIdentity,
        #[serde(default)]
        revocations: Revocations,
    },
    /// The forms of older wallets.
    Run(Vec<PendingWithdrawal>),
    Single(Box<PendingWithdrawal>),
}

impl Run {
    /// `withdrawals` is not empty. The caller holds the store's lock.
    pub fn create(
        store: &Store,
        withdrawals: Vec<PendingWithdrawal>,
        identity: RunIdentity,
    ) -> anyhow::Result<Self> {
        // An unfunded withdrawal does not hold its nonce, so the nonce alone is not unique.
        let PendingWithdrawal { nonce, withdrawal, .. } = &withdrawals[0];
        let name = format!("{nonce}-{}", withdrawal.connector.key);
        let lock = store.try_lock_record(WITHDRAWALS, &name)?;
        let lock = Some(lock.with_context(|| format!("another process is using nonce {nonce}"))?);
        let origin_lock = Some(store.lock_origin(WITHDRAWALS, &name)?);
        let (name, is_interrupted, is_repeat) = (Some(name), false, false);
        let run = Self {
            name,
            withdrawals,
            identity,
            revocations: Revocations::default(),
            lock,
            origin_lock,
            is_interrupted,
            is_repeat,
        };
        run.save(store).map(|()| run)
    }

    /// A node may have invented `withdrawals`, so they are not stored, and hold no nonce.
    pub fn from_network(withdrawals: Vec<PendingWithdrawal>) -> Option<Self> {
        let (name, lock, origin_lock, is_interrupted, is_repeat) = Default::default();
        let identity = RunIdentity::Command;
        let run = Self {
            name,
            withdrawals,
            identity,
            revocations: Revocations::default(),
            lock,
            origin_lock,
            is_interrupted,
            is_repeat,
        };
        (!run.withdrawals.is_empty()).then_some(run)
    }

    /// Loads every run, and locks those that no process follows. The caller holds the store's lock.
    pub fn load_all(store: &Store) -> anyhow::Result<Vec<Self>> {
        let build_run = |LoadedRecord::<Record> { name, value, lock, is_interrupted }| {
            let (withdrawals, identity, revocations) = value.into_parts();
            Self {
                name: Some(name),
                withdrawals,
                identity,
                revocations,
                lock,
                origin_lock: None,
                is_interrupted,
                is_repeat: false,
            }
        };
        Ok(store.lock_records(WITHDRAWALS)?.into_iter().map(build_run).collect())
    }

    pub fn mark_as_repeat(self) -> Self {
        Self { is_repeat: true, ..self }
    }

    /// Whether this process follows the run.
    pub fn is_locked(&self) -> bool {
        self.lock.is_some()
    }

    pub fn list_rows(&self) -> Vec<WithdrawalRow> {
        self.withdrawals.iter().map(PendingWithdrawal::get_row).collect()
    }

    pub fn force_exit(&mut self, store: &Store) -> anyhow::Result<()> {
        self.withdrawals.iter_mut().for_each(|pending| pending.is_forced = true);
        self.save(store)
    }

    /// Stores each new deadline before it is signed, because that version can execute until then.
    pub async fn renew_deadlines(&mut self, wallet: &Wallet, store: &Store) -> anyhow::Result<()> {
        let renewed = wallet.renew_withdrawals(&self.withdrawals).await;
        if renewed == self.withdrawals {
            return Ok(());
        }
        self.withdrawals = renewed;
        self.save(store)
    }

    pub fn save_revocations(
        &mut self,
        store: &Store,
        revocations: Revocations,
    ) -> anyhow::Result<()> {
        self.revocations = revocations;
        self.save(store)
    }

    pub fn remove(self, store: &Store) -> anyhow::Result<()> {
        let result = self.name.map_or(Ok(()), |name| store.remove(WITHDRAWALS, &name));
        drop(self.origin_lock);
        result
    }

    fn save(&self, store: &Store) -> anyhow::Result<()> {
        let Some(name) = self.name.as_ref().filter(|_| self.is_locked()) else { return Ok(()) };
        let (withdrawals, identity) = (self.withdrawals.clone(), self.identity);
        let revocations = self.revocations.clone();
        store.save(WITHDRAWALS, name, &Record::Identified { withdrawals, identity, revocations })
    }
}

impl Record {
    fn into_parts(self) -> (Vec<PendingWithdrawal>, RunIdentity, Revocations) {
        match self {
            Self::Identified { withdrawals, identity, revocations } => {
                (withdrawals, identity, revocations)
            }
            Self::Run(withdrawals) => (withdrawals, RunIdentity::Unknown, Revocations::default()),
            // The wallets that wrote this form had no `--file`.
            Self::Single(pending) => (vec![*pending], RunIdentity::Command, Revocations::default()),
        }
    }
}

pub fn list_withdrawals(store: &Store) -> anyhow::Result<Vec<PendingWithdrawal>> {
    Ok(store
        .list::<Record>(WITHDRAWALS)?
        .into_iter()
        .flat_map(|record| record.into_parts().0)
        .collect())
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

/// Like [`select_untracked`], for `posted` exits and `unpaid` withdrawals, which may overlap.
pub fn merge_untracked(
    store: &Store,
    mut posted: Vec<PendingWithdrawal>,
    mut unpaid: Vec<PendingWithdrawal>,
) -> anyhow::Result<Vec<PendingWithdrawal>> {
    let connectors: HashSet<_> = unpaid.iter().map(|it| it.withdrawal.connector.outpoint).collect();
    posted.retain(|it| !connectors.contains(&it.withdrawal.connector.outpoint));
    unpaid.append(&mut posted);
    select_untracked(store, unpaid, |it| (it.nonce, &it.withdrawal))
}
