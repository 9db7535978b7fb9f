//! Withdrawals and exits.
//!
//! Each row has a key, so the ledger executes at most one of its attempts, and that key's record is
//! its outcome. All rows of a payment also take the payment's own key as a *lock*. That excludes
//! every other version of a file, and a marker on it cancels all rows that have not executed.

mod attempts;
mod keys;
mod outcome;
mod run;
mod untracked;

use futures::future::join;
use tovana_client::ClientError;
use tovana_protocol::{Amount, Parameters};

pub(crate) use self::keys::{
    derive_child, derive_rows, find_split_amount, get_destination, read_row,
};
pub use self::untracked::KnownWithdrawals;
use crate::call::Call;
use crate::{AccountView, Error, Method, Quote, Record, Row, Signer, State, Store, Transport};

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Refreshes `record` unless it `is_new`, selects its fee, and checks the balance.
    pub(crate) async fn check_withdrawals(
        &self,
        record: &mut Record,
        given_fee: Option<Amount>,
        is_new: bool,
    ) -> Result<(Quote, AccountView), Error> {
        let Method::Withdrawal { fee: stored_fee, is_forced } = record.method else {
            return Err(Error::KeyReused { id: record.id.clone() });
        };
        let refresh = async {
            match is_new {
                true => Ok(()),
                false => self.check_locks(record, is_forced).await,
            }
        };
        let (account, result) = join(self.transport.read_account(false), refresh).await;
        let mut account = result.and(account.map_err(Error::from))?;
        let due_rows: Vec<_> = record.rows.iter().filter(|row| row.state.is_due()).collect();
        // Only a row that is due needs a fee, so congestion stops no repeat.
        if due_rows.is_empty() || record.is_cancelling {
            return Ok((Quote::default(), account));
        }
        let given_fee = given_fee.or(Some(stored_fee).filter(|&fee| fee > Amount::ZERO));
        let fee = self.select_withdrawal_fee(given_fee, &due_rows, is_forced).await?;
        let fees = due_rows.iter().map(|row| self.compute_row_fee(row, fee));
        let quote = Quote::new(record, fees.fold(Amount::ZERO, Amount::saturating_add));
        if quote.total == Amount(u64::MAX) {
            return Err(ClientError::InvalidAmount(quote.amount).into());
        }
        record.method = Method::Withdrawal { fee, is_forced };
        for row in &mut record.rows {
            if matches!(&row.state, State::Attempted(it) if it.withdrawal.fee != fee) {
                if !keys::has_record(row) {
                    let message = format!("fee is {fee}; the signed withdrawal has {stored_fee}");
                    return Err(Error::InvalidRequest(message));
                }
                row.state = State::Open;
            }
        }
        // A signed row may have executed unseen, and so be missing from the balance.
        if record.rows.iter().any(|row| row.state == State::Open) {
            self.check_balance(&mut account, quote.total).await?;
        }
        Ok((quote, account))
    }

    /// Refreshes `record`, and fails if another version of it has the lock. A row's key makes it safe
    /// to send without that read, which one lying watcher can fail, so `is_optional` ignores its errors.
    pub(crate) async fn check_locks(
        &self,
        record: &mut Record,
        is_optional: bool,
    ) -> Result<(), Error> {
        let refresh = self.refresh_all_rows(record);
        let locks = match is_optional {
            true => self
                .run_within(self.get_exit_delay(), refresh)
                .await
                .and_then(Result::ok)
                .unwrap_or_default(),
            false => refresh.await?,
        };
        record.is_cancelling |= record.rows.iter().any(|row| outcome::is_cancelled(row, &locks));
        match !record.is_cancelling
            && record.rows.iter().any(|row| outcome::is_locked_out(row, &locks))
        {
            true => Err(Error::KeyReused { id: record.id.clone() }),
            false => Ok(()),
        }
    }

    /// Other users' bids set the quote, and a program does not confirm it. So only a `given` fee may
    /// exceed both the mean amount of `rows` and the network's minimum.
    pub(crate) async fn select_withdrawal_fee(
        &self,
        given: Option<Amount>,
        rows: &[&Row],
        is_forced: bool,
    ) -> Result<Amount, ClientError> {
        let Parameters { min_withdrawal_fee: minimum, max_vault_amount, .. } =
            *self.get_parameters();
        // A watcher pays an exit at any base fee.
        if let Some(fee) = given.or(is_forced.then_some(minimum)) {
            return (fee >= minimum).then_some(fee).ok_or(ClientError::FeeTooLow { fee, minimum });
        }
        let total =
            rows.iter().map(|row| row.terms.amount).fold(Amount::ZERO, Amount::saturating_add);
        // An operator need front no more than one vault at a time, so larger totals share no base fee.
        let share_count = if total <= max_vault_amount { rows.len() } else { 1 };
        // The one row of a whole balance has yet to be split into parts.
        let part_count = total.0.div_ceil(self.get_withdrawal_limit().0).max(rows.len() as u64);
        let amount = Amount(total.0 / part_count);
        let fee = self.transport.quote_withdrawal_fee(share_count, amount).await?;
        (fee <= amount.max(minimum))
            .then_some(fee)
            .ok_or(ClientError::FeeExceedsAmount { fee, amount })
    }

    /// Returns the amount that withdraws all of `balance`, at `payer_fee` for each part.
    pub(crate) fn compute_withdrawable_amount(&self, balance: Amount, payer_fee: Amount) -> Amount {
        let (limit, fee) =
            (self.get_withdrawal_limit(), payer_fee.saturating_add(self.compute_fee(0, 1)));
        let part_debit = limit.saturating_add(fee).0;
        Amount(balance.0 / part_debit * limit.0 + (balance.0 % part_debit).saturating_sub(fee.0))
    }

    /// Returns what `row` is debited on top of its amount.
    fn compute_row_fee(&self, row: &Row, payer_fee: Amount) -> Amount {
        payer_fee.saturating_add(self.compute_fee(0, keys::get_row_key(row).iter().len()))
    }

    pub(crate) fn get_withdrawal_limit(&self) -> Amount {
        self.engine.rules.get_max_withdrawal_amount(self.get_parameters())
    }

    pub(crate) fn get_parameters(&self) -> &Parameters {
        &self.transport.get_genesis().parameters
    }
}
