//! Quoting and selecting fees.

use std::collections::HashSet;

use futures::{StreamExt as _, TryStreamExt as _, stream};
use tovana_protocol::{Address, Amount};

use crate::api::{Account, MAX_LISTED_ACCOUNTS, route};
use crate::poll::Poll;
use crate::{Client, ClientError, NodeClient};

const CONCURRENT_READ_COUNT: usize = 8;
/// A low estimate, because the last Payout of a file is not full.
const WITHDRAWALS_PER_PAYOUT: u128 = 8;
/// A Payout and its checkpoint each bid twice the base fee. The rest is for the payer's repayment.
const BASE_FEES_PER_PAYOUT: u128 = 5;
/// Requests for connectors go to random nodes, so only those of a long file share their posts.
const MAX_CONNECTOR_POSTS: u128 = 128;
/// A payer earns this fraction of the amount for its capital's time. That is 10% a year if nine
/// vaults in ten are repaid by a Release in 70 blocks, and the tenth by a Claim in 4,500.
const CAPITAL_FEE_DIVISOR: u64 = 10_000;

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

    /// Returns the fee that covers the operators' costs for each of `withdrawal_count` withdrawals
    /// that are made together, and whose mean amount is `amount`.
    pub async fn quote_withdrawal_fee(
        &self,
        withdrawal_count: usize,
        amount: Amount,
    ) -> Result<Amount, ClientError> {
        let (base_fee, count) = (self.quote_base_fee().await?, withdrawal_count.max(1) as u128);
        // Other users' withdrawals may share these transactions too, but the wallet cannot know that.
        let base_fee_count = count.min(MAX_CONNECTOR_POSTS)
            + BASE_FEES_PER_PAYOUT * count.div_ceil(WITHDRAWALS_PER_PAYOUT);
        let base_share = u128::from(base_fee.0).saturating_mul(base_fee_count).div_ceil(count);
        let fee = Amount(base_share.try_into().unwrap_or(u64::MAX))
            .saturating_add(Amount(amount.0 / CAPITAL_FEE_DIVISOR));
        Ok(fee.max(self.get_parameters().min_withdrawal_fee))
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

    fn compute_fee(&self, transfer_count: usize, record_count: usize) -> Amount {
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
