//! Quoting and selecting fees.

use std::collections::HashSet;

use futures::{StreamExt as _, TryStreamExt as _, stream};
use tovana_protocol::{Address, Amount};

use super::{PayrollEntry, Wallet, WithdrawalRow};
use crate::api::{Account, MAX_LISTED_ACCOUNTS, route};
use crate::poll::Poll;
use crate::{Client, ClientError, NodeClient};

const CONCURRENT_READ_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferQuote {
    /// The total. It is less if a recipient gets an account in the meantime.
    pub fee: Amount,
    /// The recipients that have never been paid.
    pub new_account_count: usize,
}

impl Client {
    /// Quotes one transfer to each of `recipients`, on one node's word for which of them are new.
    pub async fn quote_transfers(
        &self,
        recipients: &[Address],
        has_new_key: bool,
    ) -> Result<TransferQuote, ClientError> {
        let new_account_count = self.count_new_accounts(recipients, 1).await?;
        let fee = self.compute_fee(recipients.len(), new_account_count + usize::from(has_new_key));
        Ok(TransferQuote { fee, new_account_count })
    }

    /// Other users' bids set `quote`, and a program does not confirm it. So only a `given` fee may
    /// exceed both `amount` and the network's minimum withdrawal fee.
    pub async fn select_fee(
        &self,
        given: Option<Amount>,
        quote: impl Future<Output = Result<Amount, ClientError>>,
        amount: Amount,
    ) -> Result<Amount, ClientError> {
        if let Some(fee) = given {
            return Ok(fee);
        }
        let (fee, limit) = (quote.await?, amount.max(self.get_parameters().min_withdrawal_fee));
        (fee <= limit).then_some(fee).ok_or(ClientError::FeeExceedsAmount { fee, amount })
    }

    /// Like [`Self::select_fee`], for each of `rows`, whose mean amount is the limit.
    pub async fn select_withdrawal_fee(
        &self,
        given: Option<Amount>,
        rows: &[WithdrawalRow],
    ) -> Result<Amount, ClientError> {
        let total = rows.iter().map(|row| row.amount).fold(Amount::ZERO, Amount::saturating_add);
        let mean_amount = Amount(total.0 / rows.len().max(1) as u64);
        self.select_fee(given, self.quote_row_fee(rows), mean_amount).await
    }

    /// An operator need front no more than `max_vault_amount`, so rows with a larger total may be
    /// paid one by one, and cannot share a base fee.
    pub(super) async fn quote_row_fee(
        &self,
        rows: &[WithdrawalRow],
    ) -> Result<Amount, ClientError> {
        let total = Amount::checked_sum(rows.iter().map(|row| row.amount));
        let is_shared = total.is_some_and(|total| total <= self.get_parameters().max_vault_amount);
        self.quote_withdrawal_fee(if is_shared { rows.len() } else { 1 }).await
    }

    pub(super) fn compute_fee(&self, transfer_count: usize, record_count: usize) -> Amount {
        let fees = self.get_rules().get_fees();
        let multiply = |fee: Amount, count| Amount(fee.0.saturating_mul(count as u64));
        multiply(fees.transfer_fee, transfer_count)
            .saturating_add(multiply(fees.record_fee, record_count))
    }

    /// Counts the distinct `recipients` that have never been paid, as `vote_count` nodes report.
    pub async fn count_new_accounts(
        &self,
        recipients: &[Address],
        vote_count: usize,
    ) -> Result<usize, ClientError> {
        let distinct = Vec::from_iter(HashSet::<Address>::from_iter(recipients.iter().copied()));
        let count_chunk = |addresses: Vec<Address>| async move {
            let addresses = &addresses;
            let ask = |node: NodeClient| async move {
                let accounts = node.call(&route::LIST_ACCOUNTS, &[], addresses).await?;
                let is_new = |it: &&Account| (it.balance, it.nonce) == (Amount::ZERO, 0);
                Ok(accounts.iter().take(addresses.len()).filter(is_new).count())
            };
            Poll::for_read(self, vote_count).run(self, ask, usize::eq).await
        };
        let reads: Vec<_> =
            distinct.chunks(MAX_LISTED_ACCOUNTS).map(Vec::from).map(count_chunk).collect();
        let counts: Vec<_> =
            stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
        Ok(counts.into_iter().sum())
    }
}

impl Wallet {
    /// Checks that `account` can pay `entries` and their fees.
    pub(super) async fn check_transfers(
        &self,
        account: &Account,
        entries: Vec<&PayrollEntry>,
        has_new_key: bool,
    ) -> Result<(), ClientError> {
        let total =
            entries.iter().map(|entry| entry.amount).fold(Amount::ZERO, Amount::saturating_add);
        let add_fee = |account_count| {
            total.saturating_add(
                self.client.compute_fee(entries.len(), account_count + usize::from(has_new_key)),
            )
        };
        let mut required = add_fee(0);
        if required.max(account.balance) < add_fee(entries.len()) {
            let recipients: Vec<_> = entries.iter().map(|entry| entry.recipient).collect();
            let vote_count = self.client.get_honest_threshold();
            required = add_fee(self.client.count_new_accounts(&recipients, vote_count).await?);
        }
        self.check_balance(account, required).await
    }
}
