//! Raises the fee of an unconfirmed funding: by replacement, or by a child if it has descendants.

use bitcoin::{OutPoint, Transaction};
use tovana_client::{ClientError, Coin};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::Amount;

use crate::call::{COIN_LOCK, Call};
use crate::funding::KeyTracker;
use crate::key_use::KeyUse;
use crate::{Error, Method, Record, Signer, Store, Transport};

/// The number of blocks that a funding may miss before its fee follows the market.
const FUNDING_ATTEMPT_BLOCKS: u32 = 2;
/// Bounds the reads of one traversal of change outputs. A longer chain gets no fee-paying child.
const MAX_DESCENDANT_COUNT: usize = 24;

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Raises the fee of a payment that an earlier release signed before its funding was final.
    pub(crate) async fn raise_early_spend_fee(
        &self,
        record: &mut Record,
        key_use: &KeyUse,
        tracker: &mut KeyTracker,
    ) -> Result<(), Error> {
        if !record.list_signed_inputs().contains(&key_use.coin.outpoint) {
            return Ok(());
        }
        match &record.method {
            // The stored version conflicts with the unconfirmed one, so at most one confirms.
            Method::BasePayment { funding: Some(stored), .. } => {
                let bid = (key_use.tip, key_use.spend.as_ref().map(|spend| spend.txid));
                if bid.1 != record.get_txid() && tracker.last_bid.replace(bid) != Some(bid) {
                    self.broadcast_bid(&stored.transaction).await?;
                }
                Ok(())
            }
            _ if key_use.coin.height.is_some() => Ok(()),
            _ => self.raise_funding_fee(record, key_use, tracker).await,
        }
    }

    /// Raises the fee of the unconfirmed funding of `key_use` if it is too low, once for each block.
    pub(crate) async fn raise_funding_fee(
        &self,
        record: &mut Record,
        &KeyUse { coin, tip, .. }: &KeyUse,
        tracker: &mut KeyTracker,
    ) -> Result<(), Error> {
        let (wallet, txid) = (self.get_coin_wallet()?, coin.outpoint.txid.to_protocol());
        let is_late =
            tip >= tracker.first_tip.get_or_insert(tip).add_blocks(FUNDING_ATTEMPT_BLOCKS);
        let has_fixed_fee =
            matches!(record.method, Method::BasePayment { .. }) && !record.is_cancelling;
        if tracker.last_bid.replace((tip, None)) == Some((tip, None)) || !has_fixed_fee && !is_late
        {
            return Ok(());
        }
        let client = wallet.get_client();
        let funding = client.read_transaction(txid).await?;
        if funding.output.len() != 3 {
            return Ok(());
        }
        let (rate, ancestor_count) = match has_fixed_fee {
            true => (Amount::ZERO, 0),
            false => (
                client.quote_base_fee().await?,
                wallet.list_unsettled_ancestors(&funding).await?.len(),
            ),
        };
        // The total fee of the funding and `descendant_count` descendants.
        let compute_fee = |descendant_count: usize| {
            let package_size = (ancestor_count + 1 + descendant_count) as u64;
            let quote = Amount(rate.0.saturating_mul(package_size));
            match record.method {
                _ if record.is_cancelling => quote.min(coin.amount.to_protocol()),
                // Half of the increase is left for the deposit itself.
                Method::Deposit { fee, max_fee, .. } => {
                    quote.min(Amount(fee.0.midpoint(max_fee.0)))
                }
                _ => record.get_base_fee().unwrap_or_default(),
            }
        };
        let (fee, mut paid_fee) = (compute_fee(0), wallet.read_transaction_fee(&funding).await?);
        if fee <= paid_fee {
            return Ok(());
        }
        let _lock = self.acquire_lock(COIN_LOCK).await?;
        let (descendants, change) = self.list_change_spenders(&funding).await?;
        if descendants.is_empty() && client.get_spend(coin.outpoint).await?.is_none() {
            return self.replace_funding(record, coin, &funding, fee).await;
        }
        // A replacement would invalidate the descendants, which are other payments.
        for descendant in &descendants {
            paid_fee = paid_fee.saturating_add(wallet.read_transaction_fee(descendant).await?);
        }
        let reserved = self.list_reserved_coins().await?;
        let Some(change) = change.filter(|it| !reserved.contains(it)) else { return Ok(()) };
        if compute_fee(descendants.len()) <= paid_fee {
            return Ok(());
        }
        let child_fee = compute_fee(descendants.len() + 1).saturating_sub(paid_fee);
        let sequence = funding.input[0].sequence;
        match wallet.sign_replacement(&[change], sequence, Vec::new(), child_fee).await {
            Ok(child) => self.broadcast_bid(&child).await,
            Err(ClientError::InsufficientCoins { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Replaces `funding`, which has no descendants, by one that pays `fee`.
    async fn replace_funding(
        &self,
        record: &mut Record,
        coin: Coin,
        funding: &Transaction,
        fee: Amount,
    ) -> Result<(), Error> {
        let (wallet, mut value) = (self.get_coin_wallet()?, coin.amount.to_protocol());
        if matches!(record.method, Method::BasePayment { .. }) && !record.is_cancelling {
            value = value.max(record.rows[0].terms.amount.saturating_add(fee));
        }
        let inputs = Vec::from_iter(funding.input.iter().map(|input| input.previous_output));
        let build_outputs = |value: Amount| {
            let mut outputs = funding.output[..2].to_vec();
            outputs[0].value = value.to_bitcoin();
            outputs
        };
        let replaced = [0, 2].map(|vout| OutPoint { vout, ..coin.outpoint });
        let avoided = [self.list_avoided_coins().await?, replaced.into()].concat();
        let sequence = funding.input[0].sequence;
        let signed = wallet
            .sign_extended_spend(&inputs, sequence, build_outputs(value), fee, &avoided)
            .await;
        let replacement = match signed {
            Err(ClientError::InsufficientCoins { .. }) => {
                // A cancellation or a payment of the whole balance takes `fee` from the key's coin.
                let output_sum = (coin.amount + funding.output[2].value).to_protocol();
                let total = output_sum.saturating_add(wallet.read_transaction_fee(funding).await?);
                let value = total.saturating_sub(fee);
                if value <= fee || !record.is_cancelling && !record.is_whole_balance {
                    return Ok(());
                }
                wallet.sign_replacement(&inputs, sequence, build_outputs(value), fee).await?
            }
            result => result?,
        };
        self.broadcast_funding(record, &replacement).await
    }

    /// Follows the change outputs from `funding`. Returns their spenders, parents first, and the
    /// unspent change output at the end, if there is one.
    async fn list_change_spenders(
        &self,
        funding: &Transaction,
    ) -> Result<(Vec<Transaction>, Option<OutPoint>), Error> {
        let (wallet, mut spenders) = (self.get_coin_wallet()?, Vec::new());
        while spenders.len() < MAX_DESCENDANT_COUNT {
            let parent = spenders.last().unwrap_or(funding);
            let vout = parent.output.len().saturating_sub(1) as u32;
            let change = OutPoint { txid: parent.compute_txid(), vout };
            if !wallet.is_own_coin(change).await? {
                break;
            }
            let Some(spend) = wallet.get_client().get_spend(change).await? else {
                return Ok((spenders, Some(change)));
            };
            spenders.push(wallet.get_client().read_transaction(spend.txid.to_protocol()).await?);
        }
        Ok((spenders, None))
    }

    /// Sums the fees of `funding` and of its fee-paying children, which have its sequence number.
    pub(crate) async fn sum_funding_fees(&self, funding: &Transaction) -> Result<Amount, Error> {
        let wallet = self.get_coin_wallet()?;
        let mut sum = wallet.read_transaction_fee(funding).await?;
        for spender in self.list_change_spenders(funding).await?.0 {
            if spender.output.len() == 1 && spender.input[0].sequence == funding.input[0].sequence {
                sum = sum.saturating_add(wallet.read_transaction_fee(&spender).await?);
            }
        }
        Ok(sum)
    }
}
