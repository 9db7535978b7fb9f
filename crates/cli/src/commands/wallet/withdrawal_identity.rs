//! Decides whether a `withdraw` or `exit` repeats a stored run, and whether another device has
//! withdrawn the rows of one.

use std::collections::HashSet;

use anyhow::{Context as _, bail, ensure};
use futures::FutureExt as _;
use futures::future::select_ok;
use tovana_client::api::{ApiError, ErrorCode, WithdrawalState};
use tovana_client::{
    Client, ClientError, IdempotencyKey, PaymentLabel, PendingWithdrawal, Wallet, WithdrawalRow,
};
use tovana_protocol::{Address, PaymentIdentity, SignedAction};

use super::history::has_payout_record;
use super::store::Store;
use super::withdrawal_store::{Run, RunIdentity, list_withdrawals};

/// How the wallet tells a repeat from a new withdrawal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Request {
    Single,
    WholeBalance,
    File { from_nonce: Option<u64> },
    Keyed { key: IdempotencyKey, is_file: bool },
}

pub struct RepeatedRow {
    /// The row's index in its run.
    pub index: usize,
    /// The nonce of the other device's withdrawal.
    pub other_nonce: u64,
    /// Whether the keys show that both are one payment.
    pub is_certain: bool,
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

    /// In era 2, a signed withdrawal stays valid whatever takes its nonce. This lists each that has
    /// not executed, if another command has since withdrawn that row or a corrected version of it.
    pub async fn list_repeated_rows(
        &self,
        wallet: &Wallet,
        store: &Store,
    ) -> anyhow::Result<Vec<RepeatedRow>> {
        let client = wallet.get_client();
        if self.identity == RunIdentity::Command
            || !client.get_rules().identifies_withdrawals_by_connector()
        {
            return Ok(Vec::new());
        }
        // Either the operators or the watchers may be gone.
        let clients = [Some(client.clone()), client.restrict_to_watchers().ok()];
        let reads = clients
            .iter()
            .flatten()
            .map(|client| self.read_other_rows(client, wallet.get_address(), store).boxed_local());
        let (others, _) =
            select_ok(reads).await.context("cannot read what other devices have withdrawn")?;
        if others.is_empty() {
            return Ok(Vec::new());
        }
        let posted = client.list_posted_exits(wallet.get_address()).await?;
        let mut open_rows = Vec::new();
        for (index, pending) in self.withdrawals.iter().enumerate() {
            if posted.iter().all(|exit| exit.withdrawal.connector != pending.withdrawal.connector)
                && !wallet.has_executed(&wallet.sign_withdrawal(pending).action).await?
            {
                open_rows.push((index, pending.get_row()));
            }
        }
        Ok(self.match_other_rows(open_rows, others))
    }

    /// Lists the nonces and rows of later withdrawals that may belong to this run's file.
    async fn read_other_rows(
        &self,
        client: &Client,
        sender: Address,
        store: &Store,
    ) -> anyhow::Result<Vec<(u64, WithdrawalRow)>> {
        let (first_nonce, own_rows) = (self.withdrawals[0].nonce, self.list_rows());
        let sent = client.list_sent_withdrawals(sender, first_nonce, 0).await?;
        let stored: HashSet<_> =
            list_withdrawals(store)?.iter().map(|it| it.withdrawal.connector.outpoint).collect();
        // One watcher's word is enough only with the wallet's signature.
        let is_foreign = |signed: &&SignedAction| {
            let outpoint = signed.action.get_withdrawal().map(|it| it.connector.outpoint);
            outpoint.is_some_and(|outpoint| !stored.contains(&outpoint))
                && signed.verify_signature(client.get_network_id())
        };
        let mut others: Vec<_> = (sent.iter().filter(is_foreign))
            .filter_map(|it| Some((it.nonce, WithdrawalRow::from_action(&it.action)?)))
            .collect();
        if let RunIdentity::Key(key) = self.identity {
            let mut keys = key.list_row_keys(&Vec::from_iter(others.iter().map(|it| it.1.clone())));
            keys.extend(own_rows.iter().filter_map(|row| row.label.key));
            others.retain(|(_, row)| row.label.key.is_some_and(|key| keys.contains(&key)));
            // A single `exit` uses the key itself, and is not in the history.
            if let Some(record) = client.read_payment_record(sender, key).await?
                && record.nonce >= first_nonce
                && own_rows
                    .iter()
                    .chain(others.iter().map(|it| &it.1))
                    .all(|it| it.label.key != Some(key))
                && let Some(row) = own_rows.iter().find(|row| {
                    let identity = PaymentIdentity::from_key(key.0);
                    identity.hash_withdrawal(row.destination, row.amount, &row.label.reference)
                        == record.chain_digest
                })
            {
                let label = PaymentLabel { key: Some(key), ..row.label.clone() };
                others.push((record.nonce, WithdrawalRow { label, ..row.clone() }));
            }
        } else {
            let destinations: HashSet<_> = own_rows.iter().map(|row| row.destination).collect();
            others.retain(|(_, row)| destinations.contains(&row.destination));
        }
        let mut unrefunded = Vec::new();
        for (nonce, row) in others {
            if client.get_withdrawal_state(sender, nonce).await? != WithdrawalState::Refunded {
                unrefunded.push((nonce, row));
            }
        }
        Ok(unrefunded)
    }

    /// `open_rows` are the run's rows that have not executed, with their indexes.
    fn match_other_rows(
        &self,
        mut open_rows: Vec<(usize, WithdrawalRow)>,
        mut others: Vec<(u64, WithdrawalRow)>,
    ) -> Vec<RepeatedRow> {
        let (own_rows, has_user_key) = (self.list_rows(), self.identity != RunIdentity::Unknown);
        let has_same_key = |row: &WithdrawalRow| row.label.key.is_some() && own_rows.contains(row);
        let get_terms = |row: &WithdrawalRow| (row.destination, row.amount);
        others.sort_by_cached_key(|(_, row)| !has_same_key(row));
        let (mut repeated, mut corrections) = (Vec::new(), Vec::new());
        for (other_nonce, other) in others {
            let is_certain = has_user_key || has_same_key(&other);
            let position = match has_same_key(&other) {
                true => open_rows.iter().position(|(_, row)| *row == other),
                false => open_rows.iter().position(|(_, row)| get_terms(row) == get_terms(&other)),
            };
            if let Some((index, _)) = position.map(|position| open_rows.remove(position)) {
                repeated.push(RepeatedRow { index, other_nonce, is_certain });
            } else if own_rows.iter().all(|row| get_terms(row) != get_terms(&other)) {
                corrections.push((other_nonce, other.destination));
            }
        }
        for (index, row) in open_rows {
            let is_correction = |it: &&(u64, _)| has_user_key || it.1 == row.destination;
            if let Some(&(other_nonce, _)) = corrections.iter().find(is_correction) {
                repeated.push(RepeatedRow { index, other_nonce, is_certain: false });
            }
        }
        repeated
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
