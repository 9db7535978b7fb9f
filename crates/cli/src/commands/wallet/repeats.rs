//! Compares a file's rows with what the network says that the account has paid.
//!
//! Without an idempotency key, a row that equals a recent payment may be that payment
//! again or a new one. The wallet then stops. `--from-nonce N` settles it: the payments from nonce
//! `N` on belong to this file, and the earlier ones do not. That holds on any device, so the same
//! command can be repeated until it succeeds.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, bail, ensure};
use tovana_client::api::{Account, StatementEntry};
use tovana_client::{Client, IdempotencyKey, PaymentLabel, SentAction, WithdrawalRow, format_time};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Amount, SignedAction};

use super::history::describe_action;
use super::nonces::NonceSet;
use crate::base_address::format_base_address;

/// Covers two monthly payrolls.
const SEARCH_PERIOD: Duration = Duration::from_hours(62 * 24);
/// Nodes may differ by this much in an entry's time.
const TIME_MARGIN_MS: u64 = 86_400_000;

/// A side address or a base key, and the amount that it is paid.
pub type Row = ([u8; 32], Amount);

pub struct Search<'a> {
    pub client: &'a Client,
    pub account: &'a Account,
    /// The user's option. Without it, a payment that equals a row is an error.
    pub from_nonce: Option<u64>,
    /// The lowest nonce to search. `None` stands for [`SEARCH_PERIOD`].
    pub first_nonce: Option<u64>,
    /// Nonces that are known to belong to other payments, or to other rows.
    pub excluded: NonceSet,
    pub kind: RowKind,
    /// The file's own key. A payment under it is a row, even if a stale read of the key's record lacks it.
    pub key: Option<IdempotencyKey>,
    /// The name of the stored payroll, which an advised command must continue.
    pub name: Option<String>,
    pub cancellation: Option<Cancellation>,
}

/// Recognizes the transfer that has cancelled a stored payroll, or replaced it with fewer rows.
pub struct Cancellation {
    pub first_nonce: u64,
    /// The start of its reference.
    pub prefix: String,
    /// The reference with which the stored rows have replaced others.
    pub own_reference: String,
}

impl Cancellation {
    fn matches_action(&self, signed: &SignedAction) -> bool {
        let reference = signed.action.get_reference();
        signed.nonce >= self.first_nonce
            && reference.starts_with(&self.prefix)
            && reference != self.own_reference
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowKind {
    Transfer,
    /// A transfer without an idempotency key that a user chose.
    UnnamedTransfer,
    /// A transfer under [`Search::key`].
    OwnTransfer,
    /// A transfer in the format of era 1.
    UnidentifiedTransfer,
    Withdrawal,
}

/// What a search of the log leaves open. A forced exit has no position in it.
#[derive(Default)]
struct Gaps {
    /// The searched nonces that forced exits have used.
    nonces: HashSet<u64>,
    /// The time of the newest action that is older than all searched ones.
    start_ms: u64,
}

impl Search<'_> {
    /// Returns, for each of `rows`, the action that has paid it.
    pub async fn match_rows(&self, rows: &[Row]) -> anyhow::Result<Vec<Option<SentAction>>> {
        Ok(self.match_logged_rows(rows).await?.0)
    }

    /// Returns each searched payment that equals one of `rows`, and refuses none.
    pub async fn list_equal_payments(&self, rows: &[Row]) -> anyhow::Result<Vec<SentAction>> {
        let (rows, mut payments) = (HashSet::<&Row>::from_iter(rows), Vec::new());
        let visit =
            |row, sent: &SentAction| payments.extend(rows.contains(&row).then(|| sent.clone()));
        self.visit_payments(visit).await?;
        Ok(payments)
    }

    /// In era 1, no operation names its payroll. So this fails for any transfer to the account itself or
    /// to one of `payees`, unless `own_payments` has its nonce and row.
    pub async fn refuse_foreign_transfers(
        &self,
        payees: &HashSet<[u8; 32]>,
        own_payments: &HashSet<(u64, Row)>,
    ) -> anyhow::Result<()> {
        let (own_address, mut first) = (self.account.address.0, None);
        let visit = |row @ (payee, _): Row, sent: &SentAction| {
            let has_key = PaymentLabel::from_action(&sent.action.action).key.is_some();
            if ((payee == own_address && !has_key) || payees.contains(&payee))
                && !own_payments.contains(&(sent.action.nonce, row))
            {
                first = Some((payee, sent.action.clone()));
            }
        };
        self.visit_payments(visit).await?;
        let Some((payee, action)) = first else { return Ok(()) };
        let reason = match payee == own_address {
            true => "with which a copy of this directory may have cancelled these payments",
            false => "which may be a corrected version of a row, or its payment",
        };
        let name = self.name.as_deref().unwrap_or_default();
        bail!(
            "nothing more was sent: nonce {} is the {}, {reason}. Run `tovana wallet cancel {name:?}`, \
             and then send only the rows that are still due",
            action.nonce,
            describe_action(&action, None)
        )
    }

    /// Like [`Self::match_rows`], and fails if a forced exit may have paid one of `rows`.
    /// `keyed_rows` are the file's other rows, which their keys show as withdrawn.
    pub async fn match_withdrawals(
        &self,
        rows: &[Row],
        keyed_rows: &[Row],
    ) -> anyhow::Result<Vec<Option<SentAction>>> {
        let (matches, gaps) = self.match_logged_rows(rows).await?;
        let due_rows = rows.iter().zip(&matches).filter(|(_, sent)| sent.is_none());
        let due_rows: Vec<_> = due_rows.map(|(row, _)| *row).collect();
        // An exit of era 2 need not use a nonce.
        if !due_rows.is_empty() && (!gaps.nonces.is_empty() || self.client.has_payment_identities())
        {
            self.check_exits(&due_rows, keyed_rows, gaps).await?;
        }
        Ok(matches)
    }

    async fn match_logged_rows(
        &self,
        rows: &[Row],
    ) -> anyhow::Result<(Vec<Option<SentAction>>, Gaps)> {
        let next_nonce = self.account.nonce;
        let mut unmatched = HashMap::<_, Vec<_>>::new();
        for (index, row) in rows.iter().enumerate().rev() {
            unmatched.entry(*row).or_default().push(index);
        }
        let from_nonce = self.from_nonce.unwrap_or_default();
        ensure!(
            from_nonce <= next_nonce,
            "--from-nonce is {from_nonce}, but the account's next nonce is {next_nonce}"
        );
        let payees: HashSet<_> = rows.iter().map(|(payee, _)| *payee).collect();
        let (mut matches, mut other_payments) = (vec![None; rows.len()], HashMap::new());
        let (mut has_surplus, mut later_payment) = (false, None);
        let visit = |row: Row, sent: &SentAction| match unmatched.get_mut(&row).map(Vec::pop) {
            Some(Some(index)) => matches[index] = Some(sent.clone()),
            indexes if payees.contains(&row.0) => {
                has_surplus |= indexes.is_some();
                other_payments.insert(row.0, sent.clone());
                if self.may_be_correction(&sent.action.action) {
                    later_payment = Some(sent.clone());
                }
            }
            _ => {}
        };
        let gaps = self.visit_payments(visit).await?;
        if self.from_nonce.is_none() {
            let mut unpaid = rows.iter().zip(&matches).filter(|(_, paid)| paid.is_none());
            has_surplus |= unpaid.any(|((payee, _), _)| other_payments.contains_key(payee));
            self.refuse_any_match(&matches, has_surplus)?;
            self.refuse_later_files(later_payment)?;
            return Ok((matches, gaps));
        }
        for ((payee, amount), _) in rows.iter().zip(&matches).filter(|(_, paid)| paid.is_none()) {
            if let Some(SentAction { action, .. }) = other_payments.get(payee) {
                bail!(
                    "nothing was sent: nonce {} is the {}, but the file's row for that payee has \
                     the amount {amount}; remove the row, and pay any difference by itself",
                    action.nonce,
                    describe_action(action, None)
                );
            }
        }
        Ok((matches, gaps))
    }

    /// `has_surplus` says that a payee has further payments. Any of them may be the first of
    /// this file, and a `--from-nonce` above that one would pay rows again, so none is advised.
    fn refuse_any_match(
        &self,
        matches: &[Option<SentAction>],
        has_surplus: bool,
    ) -> anyhow::Result<()> {
        let list_matches = || {
            let unknown =
                matches.iter().flatten().filter(|it| !self.has_own_key(&it.action.action));
            unknown.map(|it| (it.action.nonce, it.timestamp_ms))
        };
        let Some(((first_nonce, first_ms), (last_nonce, last_ms))) =
            list_matches().min().zip(list_matches().max())
        else {
            return Ok(());
        };
        let name = self.name.as_ref().map(|name| format!("--name {name:?} ")).unwrap_or_default();
        let advice = match has_surplus {
            true => "Its payees also have other payments. To pay only the other rows, find this \
                     file's first payment in `tovana wallet statement`, and pass its nonce as \
                     --from-nonce"
                .to_owned(),
            false => format!(
                "If all those payments belong to this file, pass {name}--from-nonce {first_nonce} \
                 to pay only the other rows"
            ),
        };
        bail!(
            "this account has already paid {} of these {} rows, with nonces {first_nonce} to \
             {last_nonce}, from {} to {}, and the wallet cannot tell a repeat from new payments. \
             {advice}. To pay every row again, pass {name}--from-nonce {}",
            list_matches().count(),
            matches.len(),
            format_time(first_ms),
            format_time(last_ms),
            self.account.nonce
        )
    }

    /// Only two names from the user tell a corrected version of a file from another file.
    fn may_be_correction(&self, action: &Action) -> bool {
        let Some(key) = PaymentLabel::from_action(action).key else { return false };
        Some(key) != self.key
            && (key.is_generated() || self.key.is_some_and(IdempotencyKey::is_generated))
    }

    /// `payment` is the first to a payee of the stored payroll that may be a correction.
    fn refuse_later_files(&self, payment: Option<SentAction>) -> anyhow::Result<()> {
        let (Some(name), Some(_), Some(sent)) = (&self.name, self.first_nonce, payment) else {
            return Ok(());
        };
        bail!(
            "nothing was sent: nonce {} is the {}, from a file that may be a corrected version of \
             this one. If so, send that file with --name {name:?}, and with the nonce of its first \
             payment as --from-nonce. To pay every row again, pass --name {name:?} --from-nonce {}",
            sent.action.nonce,
            describe_action(&sent.action, None),
            self.account.nonce
        )
    }

    /// Lists the destination and amount of each searched exit, and removes its nonce from `gaps`.
    async fn list_exits(
        &self,
        gaps: &mut Gaps,
    ) -> anyhow::Result<BTreeMap<u64, (OutputKey, Amount)>> {
        let (address, first_nonce) = (self.account.address, self.first_nonce.unwrap_or(0));
        let mut exits = BTreeMap::new();
        for (nonce, signed) in self.client.list_force_imported_exits(address, first_nonce).await? {
            let is_visited = nonce < self.account.nonce && !self.excluded.contains(nonce);
            if let Some(withdrawal) = signed.action.get_withdrawal()
                && (gaps.nonces.remove(&nonce) || !is_visited)
            {
                exits.insert(nonce, (withdrawal.destination, withdrawal.amount));
            }
        }
        let start_ms = gaps.start_ms.saturating_sub(TIME_MARGIN_MS);
        let entries = self.client.list_executed_exits(address, first_nonce, start_ms).await?;
        let start_ms = self.compute_start_ms().await?;
        for StatementEntry { timestamp_ms, change, cause, .. } in entries {
            let Some((nonce, destination)) = cause.nonce.zip(cause.destination) else { continue };
            gaps.nonces.remove(&nonce);
            if timestamp_ms >= start_ms {
                exits.insert(nonce, (destination, change.debit));
            }
        }
        Ok(exits)
    }

    async fn check_exits(
        &self,
        due_rows: &[Row],
        keyed_rows: &[Row],
        mut gaps: Gaps,
    ) -> anyhow::Result<()> {
        let (exits, mut keyed_rows) = (self.list_exits(&mut gaps).await, keyed_rows.to_vec());
        let exits = exits.context("nothing was sent: cannot read the account's forced exits")?;
        for (nonce, (destination, amount)) in exits {
            for exit in self.split_row(destination, amount) {
                if let Some(index) = keyed_rows.iter().position(|row| *row == exit) {
                    keyed_rows.swap_remove(index);
                    continue;
                }
                let is_match =
                    |row: &Row| *row == exit || (self.from_nonce.is_some() && row.0 == exit.0);
                ensure!(
                    !due_rows.iter().any(is_match),
                    "nothing was sent: a forced exit with nonce {nonce} has withdrawn {amount} to {}, \
                     which may be a row of this file. The base ledger may not show its payment \
                     yet. Remove the row; if it is a further payment, withdraw it by itself",
                    format_base_address(destination)
                );
            }
        }
        let Some(nonce) = gaps.nonces.iter().max() else { return Ok(()) };
        bail!(
            "nothing was sent: nonce {nonce} is a forced exit that the statement does not show \
             yet, so it may have paid a row of this file; try again later"
        )
    }

    /// Visits the account's payments, newest first.
    async fn visit_payments(
        &self,
        mut visit: impl FnMut(Row, &SentAction),
    ) -> anyhow::Result<Gaps> {
        let (first_nonce, start_ms) =
            (self.first_nonce.unwrap_or(0), self.compute_start_ms().await?);
        let mut gaps = Gaps::default();
        // The time of one older action bounds the search for exits.
        let is_needed = |nonce: &u64| *nonce >= first_nonce || self.kind == RowKind::Withdrawal;
        let mut end = self.account.nonce;
        while let Some(nonce) = self.excluded.find_last_missing(end).filter(is_needed) {
            let actions = self.client.list_sent_actions(self.account.address, nonce).await?;
            end = nonce;
            if actions.is_empty() && nonce >= first_nonce {
                gaps.nonces.insert(nonce);
            }
            for sent in actions {
                let skipped = (sent.action.nonce + 1).max(first_nonce)..end;
                gaps.nonces.extend(skipped.filter(|nonce| !self.excluded.contains(*nonce)));
                end = sent.action.nonce;
                if end < first_nonce || sent.timestamp_ms < start_ms {
                    return Ok(Gaps { start_ms: sent.timestamp_ms, ..gaps });
                }
                ensure!(
                    !self.cancellation.as_ref().is_some_and(|it| it.matches_action(&sent.action)),
                    "nothing was sent: this directory or a copy of it has cancelled these payments, \
                     or removed rows, with nonce {end}; run `tovana wallet cancel {:?}`",
                    self.name.as_deref().unwrap_or_default()
                );
                if !self.excluded.contains(end) {
                    self.list_rows(&sent.action.action).into_iter().for_each(|it| visit(it, &sent));
                }
            }
        }
        Ok(gaps)
    }

    fn has_own_key(&self, action: &Action) -> bool {
        self.key.is_some() && PaymentLabel::from_action(action).key == self.key
    }

    fn list_rows(&self, action: &Action) -> Vec<Row> {
        let has_name = PaymentLabel::from_action(action).key.is_some_and(|key| !key.is_generated());
        let has_own_key = self.has_own_key(action);
        match self.kind {
            RowKind::OwnTransfer if !has_own_key => Vec::new(),
            RowKind::UnidentifiedTransfer if matches!(action, Action::Pay(_)) => Vec::new(),
            RowKind::UnnamedTransfer if has_name && !has_own_key => Vec::new(),
            RowKind::Withdrawal => action
                .get_withdrawal()
                .map_or_else(Vec::new, |it| self.split_row(it.destination, it.amount)),
            _ => Vec::from_iter(action.get_transfer().map(|(payee, amount)| (payee.0, amount))),
        }
    }

    /// A file's rows are within the current limit, and a withdrawal of era 1 may be above it.
    fn split_row(&self, destination: OutputKey, amount: Amount) -> Vec<Row> {
        let row = WithdrawalRow { destination, amount, label: PaymentLabel::default() };
        let parts = self.client.list_withdrawal_terms(&[row]);
        parts.iter().map(|part| (destination.0, part.amount)).collect()
    }

    /// A fast local clock would hide recent payments. Only a proved read shows that it is correct.
    async fn compute_start_ms(&self) -> anyhow::Result<u64> {
        if self.first_nonce.is_some()
            || !self.client.read_account(self.account.address).await?.is_proved
        {
            return Ok(0);
        }
        Ok(UNIX_EPOCH.elapsed()?.saturating_sub(SEARCH_PERIOD).as_millis().try_into()?)
    }
}
