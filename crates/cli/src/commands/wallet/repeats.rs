//! Compares a file's rows with what the network says that the account has paid.
//!
//! Without an idempotency key, a row that equals a recent payment may be that payment
//! again or a new one. The wallet then stops. `--from-nonce N` settles it: the payments from nonce
//! `N` on belong to this file, and the earlier ones do not. That holds on any device, so the same
//! command can be repeated until it succeeds.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{bail, ensure};
use tovana_client::api::Account;
use tovana_client::{Client, SentAction, format_time};
use tovana_protocol::{Action, Amount};

use super::history::describe_action;
use super::nonces::NonceSet;

/// Covers two monthly payrolls.
const SEARCH_PERIOD: Duration = Duration::from_hours(62 * 24);
/// Payments further apart are described as separate runs.
const MAX_RUN_GAP_MS: u64 = 3_600_000;

/// A side address or a base key, and the amount that it is paid.
pub type Row = ([u8; 32], Amount);

pub struct Search<'a> {
    pub client: &'a Client,
    pub account: &'a Account,
    pub from_nonce: Option<u64>,
    /// Nonces that are known to belong to other payments.
    pub excluded: NonceSet,
    pub kind: RowKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowKind {
    Transfer,
    /// A transfer in the format of era 1.
    UnidentifiedTransfer,
    Withdrawal,
}

impl RowKind {
    fn get_row(self, action: &Action) -> Option<Row> {
        match self {
            Self::UnidentifiedTransfer if matches!(action, Action::Pay(_)) => None,
            Self::Transfer | Self::UnidentifiedTransfer => {
                action.get_transfer().map(|(recipient, amount)| (recipient.0, amount))
            }
            Self::Withdrawal => action.get_withdrawal().map(|it| (it.destination.0, it.amount)),
        }
    }
}

impl Search<'_> {
    /// Returns, for each of `rows`, the action that has paid it.
    pub async fn match_rows(&self, rows: &[Row]) -> anyhow::Result<Vec<Option<SentAction>>> {
        let next_nonce = self.account.nonce;
        let mut unmatched = HashMap::<_, Vec<_>>::new();
        for (index, row) in rows.iter().enumerate().rev() {
            unmatched.entry(*row).or_default().push(index);
        }
        let mut matches = vec![None; rows.len()];
        let Some(from_nonce) = self.from_nonce else {
            return self.refuse_any_match(unmatched, rows.len()).await.map(|()| matches);
        };
        ensure!(
            from_nonce <= next_nonce,
            "--from-nonce is {from_nonce}, but the account's next nonce is {next_nonce}"
        );
        let mut other_payments = HashMap::new();
        self.visit_payments(|row, sent| {
            match unmatched.get_mut(&row).and_then(Vec::pop) {
                Some(index) => matches[index] = Some(sent),
                None => drop(other_payments.insert(row.0, sent)),
            }
            ControlFlow::Continue(())
        })
        .await?;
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
        Ok(matches)
    }

    /// Describes the newest run of payments that equal rows of the file.
    async fn refuse_any_match(
        &self,
        mut unmatched: HashMap<Row, Vec<usize>>,
        row_count: usize,
    ) -> anyhow::Result<()> {
        let mut run = Vec::<(u64, u64)>::new();
        self.visit_payments(|row, SentAction { action, timestamp_ms, .. }| {
            let gap_ms = run.last().map_or(0, |(_, later_ms)| later_ms.abs_diff(timestamp_ms));
            match unmatched.get_mut(&row).map(Vec::pop) {
                _ if gap_ms > MAX_RUN_GAP_MS => return ControlFlow::Break(()),
                Some(None) => return ControlFlow::Break(()),
                Some(Some(_)) => run.push((action.nonce, timestamp_ms)),
                None => {}
            }
            ControlFlow::Continue(())
        })
        .await?;
        let (Some((last_nonce, last_ms)), Some((first_nonce, _))) = (run.first(), run.last())
        else {
            return Ok(());
        };
        bail!(
            "this account has already paid {} of these {row_count} rows, with \
             nonces {first_nonce} to {last_nonce}, at {}, and the wallet cannot tell a repeat from \
             new payments. If those payments belong to this file, pass --from-nonce {first_nonce} \
             to pay only the other rows. To pay every row again, pass --from-nonce {}",
            run.len(),
            format_time(*last_ms),
            self.account.nonce
        )
    }

    /// Visits the account's payments, newest first, down to `from_nonce` or for [`SEARCH_PERIOD`].
    async fn visit_payments(
        &self,
        mut visit: impl FnMut(Row, SentAction) -> ControlFlow<()>,
    ) -> anyhow::Result<()> {
        let start_ms =
            UNIX_EPOCH.elapsed()?.saturating_sub(SEARCH_PERIOD).as_millis().try_into()?;
        let (first_nonce, start_ms) = self.from_nonce.map_or((0, start_ms), |nonce| (nonce, 0));
        let mut end = self.account.nonce;
        while let Some(nonce) = self.excluded.find_last_missing(end).filter(|it| *it >= first_nonce)
        {
            end = nonce;
            let actions = self.client.list_sent_actions(self.account.address, nonce).await?;
            ensure!(
                !actions.is_empty() || self.kind == RowKind::Transfer,
                "nothing was sent: nonce {nonce} is a forced exit, whose terms the network does not \
                 show, so it may have paid a row of this file. Remove the rows that the base ledger \
                 shows as paid, and pass --from-nonce {}",
                nonce + 1
            );
            for sent in actions {
                end = sent.action.nonce;
                if end < first_nonce || sent.timestamp_ms < start_ms {
                    return Ok(());
                }
                if let Some(row) = self.kind.get_row(&sent.action.action)
                    && !self.excluded.contains(end)
                    && visit(row, sent).is_break()
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
