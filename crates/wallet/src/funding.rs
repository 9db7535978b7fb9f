//! Decides whether the idempotency key of a deposit or a base payment may pay.
//!
//! Its sender may have no side balance, so the base ledger records the key: see [`crate::key_use`].
//! Each payment and each cancellation under a key spends the key's coin, and is signed only once
//! that coin is final. So they all conflict, whoever broadcasts them and whenever. A funding pays
//! only the wallet, so any number of them may confirm.
//!
//! A cancellation spends the coin into a single output. A key without a funding is cancelled by a
//! marker on the side ledger, which counts if it precedes that ledger's import of the funding.

use std::cmp::Reverse;
use std::time::Duration;

use bitcoin::{OutPoint, Sequence, Transaction};
use tovana_client::{ClientError, Coin, DepositProgress, IdempotencyKey};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{TxOut, Txid};
use tovana_protocol::{Amount, BaseHeight};

use crate::call::{COIN_LOCK, Call};
use crate::key_use::KeyUse;
use crate::{Error, Event, Method, Payee, Record, Row, Signer, State, Store, Terms, Transport};

/// What one call remembers while it follows a key.
#[derive(Default)]
pub(crate) struct KeyTracker {
    /// Since when the base ledger has shown no funding.
    unfunded_time: Option<Duration>,
    /// The tip at which the call first saw a funding.
    pub first_tip: Option<BaseHeight>,
    /// The tip and the transaction that the call has last tried to replace.
    pub last_bid: Option<(BaseHeight, Option<Txid>)>,
    last_progress: Option<(Txid, u32)>,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Checks a request under `key`. Returns whether it needs a funding, or `None` if it has nothing
    /// to sign.
    pub(crate) async fn check_base_key(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<Option<bool>, Error> {
        let key_use = self.read_base_key(key).await?;
        if let Some(spend) = key_use.as_ref().and_then(|it| it.spend.as_ref()) {
            let is_same = spend.terms.as_ref().is_none_or(|terms| record.accept_terms(terms));
            return is_same.then_some(None).ok_or(Error::KeyReused { id: record.id.clone() });
        }
        if !self.has_identities() {
            return Ok(Some(key_use.is_none()));
        }
        let read = self.transport.read_key(key).await?;
        match read.record {
            Some(it) => self.apply_side_record(record, key, it).await.map(|()| None),
            None if read.is_proved => Ok(Some(key_use.is_none())),
            // A funding would only pay a fee, and wait for the operators.
            None => self.wait_for_key_proof(key).await.map(|()| Some(key_use.is_none())),
        }
    }

    async fn wait_for_key_proof(&self, key: IdempotencyKey) -> Result<(), Error> {
        match self.transport.read_key_after_import(key, BaseHeight(0)).await {
            Err(error) if error.is_transient() => Err(Error::UnprovedKey(error)),
            result => Ok(result.map(drop)?),
        }
    }

    /// Funds `key`, and waits until its coin is final. Returns that coin if `record` may spend it, and
    /// `None` once `record` is finished. Nothing under a key is signed or broadcast without this.
    pub(crate) async fn obtain_key_coin(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<Option<Coin>, Error> {
        let (start, mut tracker) = (self.transport.get_time(), KeyTracker::default());
        self.save_listed_record(record).await?;
        while !record.is_finished() {
            match Box::pin(self.advance_key(record, key, &mut tracker)).await {
                Ok(Some(coin)) => {
                    if !record.list_signed_inputs().contains(&coin.outpoint) {
                        record.forget_transaction();
                    }
                    return Ok(Some(coin));
                }
                Ok(None) if record.is_finished() => break,
                Ok(None) => {}
                // An unreachable base ledger only delays the wait.
                Err(Error::Client(error @ ClientError::Base(_))) if error.is_transient() => {
                    tracing::debug!(%error, "cannot read the key of {record}");
                }
                Err(error) => return Err(error),
            }
            self.wait_for_poll(start).await;
        }
        Ok(None)
    }

    async fn advance_key(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
        tracker: &mut KeyTracker,
    ) -> Result<Option<Coin>, Error> {
        let Some(key_use) = self.read_base_key(key).await? else {
            return self.fund_key(record, key, tracker).await.map(|()| None);
        };
        let (coin, funding_txid) = (key_use.coin, key_use.coin.outpoint.txid.to_protocol());
        tracker.unfunded_time = None;
        self.load_cancellation(record).await?;
        if record.funding_coin.replace(coin.outpoint) != Some(coin.outpoint) {
            self.save_listed_record(record).await?;
        }
        if let Some(spend) = &key_use.spend {
            let is_same = spend.terms.as_ref().map(|terms| record.accept_terms(terms));
            let is_spend_final =
                key_use.count_confirmations(spend.height) >= self.get_parameters().confirmations;
            if let Some(terms) =
                spend.terms.clone().filter(|_| record.rows.is_empty() && is_spend_final)
            {
                add_unlisted_row(record, terms);
            } else if record.is_cancelling && spend.height.is_none() {
                self.broadcast_cancellation(record, &key_use, tracker).await?;
            } else if is_same == Some(true)
                && key_use.is_final
                && (is_spend_final || !record.is_cancelling)
                && record.list_signed_inputs().contains(&coin.outpoint)
            {
                return Ok(Some(coin));
            } else if is_same == Some(true) && spend.height.is_none() {
                self.raise_early_spend_fee(record, &key_use, tracker).await?;
            }
            self.report_confirmations(record, spend.txid, &key_use, spend.height, tracker);
            self.refresh_record(record).await?;
            return match is_same == Some(false) && !record.is_cancelling {
                true => Err(Error::KeyReused { id: record.id.clone() }),
                false => Ok(None),
            };
        }
        let Some(height) = coin.height.filter(|_| key_use.is_final) else {
            if coin.height.is_none() {
                self.raise_funding_fee(record, &key_use, tracker).await?;
            }
            self.report_confirmations(record, funding_txid, &key_use, coin.height, tracker);
            return Ok(None);
        };
        if record.is_cancelling {
            return self.broadcast_cancellation(record, &key_use, tracker).await.map(|()| None);
        }
        if self.has_identities()
            && let Some(side_record) = self.transport.read_key_after_import(key, height).await?
        {
            return self.apply_side_record(record, key, side_record).await.map(|()| None);
        }
        let (value, amount) = (coin.amount.to_protocol(), record.rows[0].terms.amount);
        if value < amount && record.is_whole_balance {
            let amount = value.saturating_sub(record.get_base_fee().unwrap_or_default());
            record.rows[0].terms.amount = amount.max(Amount(1));
        } else if value < amount {
            return Err(Error::KeyReused { id: record.id.clone() });
        }
        Ok(Some(coin))
    }

    /// Broadcasts a funding, unless the side ledger has ended the key. A cancellation needs one too,
    /// because the account may have no side balance.
    async fn fund_key(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
        tracker: &mut KeyTracker,
    ) -> Result<(), Error> {
        let (client, is_first) = (self.get_coin_client()?, tracker.unfunded_time.is_none());
        let unfunded_time = *tracker.unfunded_time.get_or_insert(self.transport.get_time());
        if !is_first {
            self.wait_for_retry(unfunded_time, "the base ledger does not keep the funding").await?;
        }
        // An earlier release signed before its funding was final. If that funding confirms, the
        // payment conflicts with every other.
        if is_first && !record.list_ancestors().is_empty() {
            return self.restore_ancestors(record).await;
        }
        self.load_cancellation(record).await?;
        let side_result = match self.read_side_record(key).await {
            Ok(Some(side_record)) => self.apply_side_record(record, key, side_record).await,
            result => result.map(drop),
        };
        if record.is_finished() || side_result.is_err() && !record.is_cancelling {
            return side_result;
        }
        let (value, fee) = match (record.is_cancelling, record.get_base_fee()) {
            (false, Some(fee)) => (record.rows[0].terms.amount.saturating_add(fee), fee),
            _ => client.quote_base_fee().await.map(|rate| (rate, rate))?,
        };
        let _lock = self.acquire_lock(COIN_LOCK).await?;
        let funding = self.sign_funding(key, value, fee).await?;
        self.broadcast_funding(record, &funding).await
    }

    /// Signs a funding whose coin holds `value`.
    pub(crate) async fn sign_funding(
        &self,
        key: IdempotencyKey,
        value: Amount,
        fee: Amount,
    ) -> Result<Transaction, Error> {
        let wallet = self.get_coin_wallet()?;
        let owner = wallet.get_keys().get_descriptor_key().get_output_key();
        let outputs = [TxOut::to_key(owner, value).to_bitcoin(), self.build_funding_marker(key)];
        match wallet
            .sign_base_payment(outputs.to_vec(), fee, &self.list_avoided_coins().await?)
            .await
        {
            Err(ClientError::InsufficientCoins { .. }) => {
                let reserved = self.list_reserved_coins().await?;
                Ok(wallet.sign_base_payment(outputs.into(), fee, &reserved).await?)
            }
            result => Ok(result?),
        }
    }

    /// Lists the reserved coins, and each coin of another device's funding that a transaction would
    /// select first. A deposit of only such coins would count as the payment under their key.
    pub(crate) async fn list_avoided_coins(&self) -> Result<Vec<OutPoint>, Error> {
        let wallet = self.get_coin_wallet()?.clone().with_descriptor_key();
        let mut avoided = self.list_reserved_coins().await?;
        let mut coins = wallet.list_free_coins(&avoided).await?;
        coins.sort_by_key(|coin| (Reverse(coin.amount), coin.outpoint));
        for Coin { outpoint, height, .. } in coins {
            match (self.is_funding_coin(outpoint).await?, height) {
                (true, _) => avoided.push(outpoint),
                (false, Some(_)) => break,
                (false, None) => {}
            }
        }
        Ok(avoided)
    }

    /// Whether `outpoint` may be the coin of a funding. Another wallet's named payment has the same
    /// output layout, but its first input is not this wallet's.
    pub(crate) async fn is_funding_coin(&self, outpoint: OutPoint) -> Result<bool, Error> {
        if outpoint.vout != 0 {
            return Ok(false);
        }
        let wallet = self.get_coin_wallet()?;
        let parent = wallet.get_client().read_transaction(outpoint.txid.to_protocol()).await?;
        Ok(matches!(&parent.output[..], [_, marker, _] if marker.value.to_sat() == 0)
            && wallet.is_own_coin(parent.input[0].previous_output).await?)
    }

    /// Reserves the coin of `funding` first.
    pub(crate) async fn broadcast_funding(
        &self,
        record: &mut Record,
        funding: &Transaction,
    ) -> Result<(), Error> {
        record.funding_coin = Some(OutPoint { txid: funding.compute_txid(), vout: 0 });
        self.save_listed_record(record).await?;
        self.broadcast_bid(funding).await
    }

    /// Spends the key's coin back to the wallet, once for each block and each rival.
    async fn broadcast_cancellation(
        &self,
        record: &Record,
        key_use: &KeyUse,
        tracker: &mut KeyTracker,
    ) -> Result<(), Error> {
        let bid = Some((key_use.tip, key_use.spend.as_ref().map(|spend| spend.txid)));
        if tracker.last_bid == bid {
            return Ok(());
        }
        let (wallet, coin) = (self.get_coin_wallet()?, key_use.coin);
        let mut rival_fee = record.get_base_fee().unwrap_or_default();
        if let Some(spend) = key_use.spend.as_ref().filter(|spend| spend.terms.is_some()) {
            let payment = wallet.get_client().read_transaction(spend.txid).await?;
            rival_fee = wallet.read_transaction_fee(&payment).await?;
        }
        // A package's rate is the mean fee, rounded down, of a transaction and its unconfirmed ancestors.
        let package_size = 1 + u64::from(coin.height.is_none());
        let quote = wallet.get_client().quote_base_fee().await?.0.saturating_mul(package_size);
        let fee = Amount(quote).max(rival_fee.saturating_add(Amount(package_size)));
        let fee = fee.min(coin.amount.to_protocol());
        let inputs = [coin.outpoint];
        self.broadcast_bid(
            &wallet.sign_replacement(&inputs, Sequence::MAX, Vec::new(), fee).await?,
        )
        .await?;
        tracker.last_bid = bid;
        Ok(())
    }

    /// Ignores the refusal of a `transaction` that has lost to another. The next read shows which.
    pub(crate) async fn broadcast_bid(&self, transaction: &Transaction) -> Result<(), Error> {
        match self.get_coin_client()?.broadcast_transaction(transaction).await {
            Err(error) if error.is_temporary_rejection() => Ok(()),
            result => Ok(result?),
        }
    }

    fn report_confirmations(
        &self,
        record: &Record,
        txid: Txid,
        key_use: &KeyUse,
        height: Option<BaseHeight>,
        tracker: &mut KeyTracker,
    ) {
        let confirmation_count =
            key_use.count_confirmations(height).min(self.get_parameters().confirmations);
        let last = tracker.last_progress.replace((txid, confirmation_count));
        if last.is_none_or(|(last_txid, _)| last_txid != txid)
            && matches!(record.method, Method::Deposit { .. } if !record.is_cancelling)
        {
            (self.on_event)(Event::Deposit { progress: DepositProgress::Broadcast { txid } });
        }
        if last != tracker.last_progress {
            (self.on_event)(Event::Confirmed { txid, confirmation_count });
        }
    }

    /// `cancel` takes no lock, so it may have changed the stored record since this call loaded it.
    async fn load_cancellation(&self, record: &mut Record) -> Result<(), Error> {
        if !record.is_cancelling {
            let stored = self.engine.store.load_record(&record.id).await?;
            record.is_cancelling = stored.is_some_and(|it| it.is_cancelling);
        }
        Ok(())
    }

    /// A device that does not hold the payment stores nothing.
    async fn save_listed_record(&self, record: &Record) -> Result<(), Error> {
        if record.rows.is_empty() { Ok(()) } else { self.save_record(record).await }
    }

    /// Makes `record`, which has no rows, that of the deposit or the base payment under `key`, if a
    /// device has begun one. If `record` is being cancelled, it first waits for the key's end.
    pub(crate) async fn find_unlisted_spend(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<(), Error> {
        if self.transport.get_coin_wallet().is_none() {
            return Ok(());
        }
        // A marker on the side ledger decides nothing until the base ledger has been read.
        let side_state = record.unlisted_state.replace(State::Open);
        let is_marked = side_state != Some(State::Open);
        let key_use = self.read_base_key(key).await?;
        let is_unconfirmed = |it: &KeyUse| it.spend.is_none() && it.coin.height.is_none();
        if key_use.as_ref().is_none_or(|it| is_marked && is_unconfirmed(it)) {
            record.unlisted_state = side_state;
            return Ok(());
        }
        let fee = Amount::ZERO;
        record.method = Method::Deposit { key: Some(key), fee, max_fee: fee, certified: None };
        if record.is_cancelling {
            return self.obtain_key_coin(record, key).await.map(drop);
        }
        if let Some(terms) = key_use.and_then(|it| it.spend?.terms) {
            add_unlisted_row(record, terms);
        }
        self.refresh_record(record).await
    }
}

/// Gives `record`, which has no rows, the `terms` of the payment that has spent its key's coin.
fn add_unlisted_row(record: &mut Record, terms: Terms) {
    if let Payee::Base(_) = terms.payee {
        let key = record.get_base_key();
        record.method =
            Method::BasePayment { key, fee: Amount::ZERO, max_fee: None, funding: None };
    }
    (record.rows, record.unlisted_state) = (vec![Row::new(terms)], None);
}
