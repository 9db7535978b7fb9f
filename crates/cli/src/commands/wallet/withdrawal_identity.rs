//! Decides whether a `withdraw` or `exit` repeats a stored run.

use std::collections::HashSet;

use anyhow::{bail, ensure};
use tovana_client::api::{ApiError, ErrorCode};
use tovana_client::{
    ClientError, IdempotencyKey, PendingWithdrawal, RunIdentity, Wallet, WithdrawalRow,
};

use super::history::has_payout_record;
use super::store::Store;
use super::withdrawal_store::Run;

/// How the wallet tells a repeat from a new withdrawal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Request {
    Single,
    WholeBalance,
    File { from_nonce: Option<u64> },
    Keyed { key: IdempotencyKey, is_file: bool },
}

impl Request {
    pub fn get_identity(self) -> RunIdentity {
        match self {
            Self::Single | Self::WholeBalance => RunIdentity::Command,
            Self::File { .. } => RunIdentity::Unknown,
            Self::Keyed { key, .. } => RunIdentity::Key(key),
        }
    }

    /// Returns the run that this request must finish before it signs anything. Fails if finishing
    /// both could pay a row twice. The caller holds the store's lock.
    pub fn find_repeated_run(
        self,
        wallet: &Wallet,
        store: &Store,
        rows: &[WithdrawalRow],
    ) -> anyhow::Result<Option<Run>> {
        if self == Self::WholeBalance {
            return Ok(None);
        }
        let (terms, mut conflict) = (wallet.get_client().list_withdrawal_terms(rows), None);
        for run in Run::load_all(store)? {
            let signed = wallet.get_client().list_withdrawal_terms(&run.list_rows());
            let PendingWithdrawal { nonce, ref withdrawal, .. } = run.withdrawals[0];
            let has_same_key = matches!(self, Self::Keyed { key, .. } if run.has_key(key));
            let is_repeat = match (self, run.identity) {
                // A file with a key may gain rows.
                (Self::Keyed { .. }, _) => has_same_key && is_subset(&signed, &terms),
                (_, RunIdentity::Key(_)) => false,
                (Self::File { from_nonce }, _) => signed == terms && from_nonce <= Some(nonce),
                _ => signed == terms,
            };
            if is_repeat && run.is_locked() && !has_payout_record(store, nonce, withdrawal) {
                return Ok(Some(run));
            }
            if has_same_key && signed != terms {
                let message = format_args!(
                    "nothing was sent: an unfinished command has the same idempotency key and other \
                     rows, from nonce {nonce} on; run `tovana wallet resume` first"
                );
                bail!(ClientError::Refused(ApiError::new(
                    ErrorCode::IdempotencyKeyReused,
                    message
                )));
            }
            if !has_same_key && self.may_repeat(&terms, &run, &signed) {
                conflict = Some(nonce);
            }
        }
        let Some(nonce) = conflict else { return Ok(None) };
        bail!(
            "nothing was sent: an unfinished command has signed an equal withdrawal, or one to the \
             same destination, from nonce {nonce} on; let `tovana wallet resume` finish it first"
        )
    }

    fn may_repeat(self, terms: &[WithdrawalRow], run: &Run, signed: &[WithdrawalRow]) -> bool {
        let is_file = matches!(self, Self::File { .. } | Self::Keyed { is_file: true, .. });
        let is_distinct = match self {
            Self::Keyed { .. } if matches!(run.identity, RunIdentity::Key(_)) => true,
            Self::File { .. } => false,
            // Two commands that run side by side are two payments.
            _ => !run.is_interrupted,
        };
        // A file may be an interrupted one with a corrected amount.
        let compares_amounts =
            !(is_file && run.is_interrupted && run.identity != RunIdentity::Command);
        let get_terms =
            |row: &WithdrawalRow| (row.destination, compares_amounts.then_some(row.amount));
        let signed: HashSet<_> = signed.iter().map(get_terms).collect();
        !is_distinct && terms.iter().any(|row| signed.contains(&get_terms(row)))
    }
}

impl Run {
    fn has_key(&self, key: IdempotencyKey) -> bool {
        self.identity == RunIdentity::Key(key) || !key.list_row_keys(&self.list_rows()).is_empty()
    }
}

/// Fails if one of `rows` equals a withdrawal of `untracked`, which another directory has made.
pub fn check_untracked_rows(
    wallet: &Wallet,
    rows: &[WithdrawalRow],
    untracked: &[PendingWithdrawal],
) -> anyhow::Result<()> {
    let terms: HashSet<_> = rows.iter().map(|row| (row.destination, row.amount)).collect();
    for pending in untracked {
        let parts = wallet.get_client().list_withdrawal_terms(&[pending.get_row()]);
        ensure!(
            !parts.iter().any(|part| terms.contains(&(part.destination, part.amount))),
            "nothing was sent: the network has an equal withdrawal with nonce {}, which is not paid \
             yet; run `tovana wallet resume` first",
            pending.nonce
        );
    }
    Ok(())
}

/// Both lists are sorted, and may have equal rows.
fn is_subset(subset: &[WithdrawalRow], superset: &[WithdrawalRow]) -> bool {
    let mut remaining = superset.iter();
    subset.iter().all(|row| remaining.any(|other| other == row))
}
