//! The idempotency key of a deposit or a base payment.
//!
//! Its sender may have no side balance, so the base ledger records the key. A *funding* transaction
//! makes one coin for the payment, and has an empty *marker* output under a base key that the
//! idempotency key selects. A device broadcasts its funding, then lists the markers, and spends the
//! coins of all of them. So the payments of two devices conflict.
//!
//! A cancellation spends those coins into a single output, which ends the key on every device. A
//! key without a funding is cancelled on the side ledger, which a device reads after its funding.
//! Nothing else ends a key: a payment that loses its coins stays open, and is funded again.

use std::time::Duration;

use bitcoin::{OutPoint, Sequence, Transaction};
use tovana_client::api::ErrorCode;
use tovana_client::{Client, ClientError, Coin, IdempotencyKey};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, Tag, TxOut, Txid};

use crate::call::{COIN_LOCK, Call};
use crate::{Error, Failure, Method, Payee, Record, Row, Signer, State, Store, Terms, Transport};

const FUNDING_MARKER: &str = "deposit marker";
/// The second output of a base payment under a key, which tells it from other spends of its coins.
const PAYMENT_MARKER: &str = "base payment marker";
/// A payment on the side ledger waits for the base ledger for the timeout divided by this.
const MARKER_TIMEOUT_DIVISOR: u32 = 15;

/// What the base ledger shows under a key.
pub(crate) enum KeyUse {
    /// The unspent coins of its fundings, which may be none.
    Funded(Vec<Coin>),
    Spent {
        txid: Txid,
        terms: Terms,
    },
    Cancelled {
        txid: Txid,
    },
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Returns the coins that wait for the payment, or `None` if its key has ended.
    pub(crate) async fn list_funded_coins(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<Option<Vec<Coin>>, Error> {
        // A cancellation reads in this order too.
        let side_record = match self.has_identities() {
            true => self.transport.read_key(key).await?.record,
            false => None,
        };
        let KeyUse::Funded(coins) = self.read_base_key(key, Some(record)).await? else {
            return Ok(None);
        };
        let Some(side_record) = side_record else { return Ok(Some(coins)) };
        if coins.is_empty()
            && record.get_txid().is_none()
            && self.ends_with_marker(key, side_record).await?
        {
            record.fail_due_rows(&Failure::Cancelled);
            return Ok(None);
        }
        Err(Error::KeyReused { id: record.id.clone() })
    }

    /// Stores `record`, and makes sure that the base ledger has a funding for it. Returns the coins
    /// that it must spend and the fee that they leave, or `None` if its key has ended.
    pub(crate) async fn obtain_funded_coins(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<Option<(Vec<Coin>, Amount)>, Error> {
        let (amount, fee) =
            (record.rows[0].terms.amount, record.get_base_fee().unwrap_or_default());
        let start = self.transport.get_time();
        while let Some(coins) = self.list_funded_coins(record, key).await? {
            if coins.is_empty() {
                let funding =
                    self.sign_funding(record, key, amount.saturating_add(fee), fee).await?;
                self.save_record(record).await?;
                self.broadcast_funding(&funding, start).await?;
                continue;
            }
            let amounts = coins.iter().map(|coin| coin.amount.to_protocol());
            let spare = amounts.fold(Amount::ZERO, Amount::saturating_add).checked_sub(amount);
            // An earlier funding holds the fee of its own time.
            let fee = spare.ok_or(Error::KeyReused { id: record.id.clone() })?.min(fee);
            return self.save_record(record).await.map(|()| Some((coins, fee)));
        }
        Ok(None)
    }

    /// The coin holds at least `value`. That of a base payment holds the change too, from which a
    /// replacement pays a higher fee.
    pub(crate) async fn sign_funding(
        &self,
        record: &Record,
        key: IdempotencyKey,
        value: Amount,
        fee: Amount,
    ) -> Result<Transaction, Error> {
        let (wallet, reserved) = (self.get_coin_wallet()?, self.list_reserved_coins().await?);
        let sign = |value| {
            let owner = wallet.get_keys().get_descriptor_key().get_output_key();
            let outputs =
                [TxOut::to_key(owner, value).to_bitcoin(), self.build_marker(FUNDING_MARKER, key)];
            wallet.sign_base_payment(outputs.into(), fee, &reserved)
        };
        let funding = sign(value).await?;
        let Method::BasePayment { .. } = record.method else { return Ok(funding) };
        Ok(sign(value.saturating_add(funding.output[2].value.to_protocol())).await?)
    }

    /// Fails if the base ledger has kept dropping fundings for the timeout since `start`.
    async fn broadcast_funding(&self, funding: &Transaction, start: Duration) -> Result<(), Error> {
        self.wait_for_retry(start, "the base ledger does not keep the funding").await?;
        Ok(self.get_coin_client()?.broadcast_transaction(funding).await?)
    }

    pub(crate) fn build_payment_marker(&self, key: IdempotencyKey) -> bitcoin::TxOut {
        self.build_marker(PAYMENT_MARKER, key)
    }

    /// Broadcasts the ancestors of the signed transaction of `record`, if the base ledger lacks it.
    /// Other devices may have used its key meanwhile, so this then returns what that key shows.
    pub(crate) async fn restore_funding(&self, record: &Record) -> Result<Option<KeyUse>, Error> {
        // A member's base payment has no key, and no coin wallet.
        let is_restored = !matches!(record.method, Method::BasePayment { key: None, .. });
        let Some(txid) = record.get_txid().filter(|_| is_restored) else { return Ok(None) };
        let client = self.get_coin_client()?;
        let stored = client.get_base_client().get_transaction(txid.to_bitcoin()).await;
        if stored.map_err(ClientError::from)?.is_some() {
            return Ok(None);
        }
        for ancestor in record.list_ancestors().iter().rev() {
            // A confirmed ancestor is refused too. The transaction's tracker reports a conflict.
            client.broadcast_transaction(ancestor).await.ok();
        }
        match record.get_base_key() {
            Some(key) => self.read_base_key(key, Some(record)).await.map(Some),
            None => Ok(None),
        }
    }

    /// Forgets the signed transaction of `record` unless it conflicts with every other under its key.
    pub(crate) async fn check_signed_transaction(&self, record: &mut Record) -> Result<(), Error> {
        let (Some(key_use), Some(key)) =
            (self.restore_funding(record).await?, record.get_base_key())
        else {
            return Ok(());
        };
        let inputs = record.list_reserved_coins();
        let is_exclusive = match key_use {
            // It may be an earlier version of this transaction, with a lower fee.
            KeyUse::Spent { txid, .. } | KeyUse::Cancelled { txid } => {
                let spender = self.get_coin_client()?.read_transaction(txid).await?;
                spender.input.iter().any(|input| inputs.contains(&input.previous_output))
            }
            KeyUse::Funded(coins) => {
                let coins = match record.is_cancelling {
                    true => Some(coins),
                    false => self.list_funded_coins(record, key).await?,
                };
                coins.is_some_and(|coins| coins.iter().all(|coin| inputs.contains(&coin.outpoint)))
            }
        };
        if !is_exclusive {
            record.forget_transaction();
        }
        Ok(())
    }

    /// Ends the key of `record`, which has no signed transaction, unless a payment has spent its
    /// coins. Without coins it first funds one, because the account may have no side balance.
    async fn cancel_base_key(&self, record: &Record, key: IdempotencyKey) -> Result<(), Error> {
        let start = self.transport.get_time();
        while let KeyUse::Funded(coins) = self.read_base_key(key, None).await? {
            let rate = self.get_coin_client()?.quote_base_fee().await?;
            if coins.is_empty() {
                let _lock = self.acquire_lock(COIN_LOCK).await?;
                let funding = self.sign_funding(record, key, rate.max(Amount(1)), rate).await?;
                self.broadcast_funding(&funding, start).await?;
            } else {
                let inputs: Vec<_> = coins.iter().map(|coin| coin.outpoint).collect();
                self.spend_back(&inputs, Sequence::MAX, rate.min(coins[0].amount.to_protocol()))
                    .await?;
            }
        }
        Ok(())
    }

    /// Cancels `record`, which has no signed transaction, and waits for the outcome of its key.
    pub(crate) async fn end_base_key(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<(), Error> {
        self.cancel_base_key(record, key).await?;
        self.follow_base_key(record, key).await
    }

    /// The signed transaction of `record` can never confirm, because of `error`. That fails a
    /// payment without a key. Another device could still pay one with a key, so that stays open.
    pub(crate) async fn end_transaction(
        &self,
        record: &mut Record,
        code: ErrorCode,
        error: ClientError,
    ) -> Result<(), Error> {
        let Some(key) = record.get_base_key() else {
            record.fail_due_rows(&Failure::Rejected { code, message: error.to_string() });
            return Ok(());
        };
        record.forget_transaction();
        match self.read_base_key(key, Some(record)).await? {
            KeyUse::Funded(_) if record.is_cancelling => self.end_base_key(record, key).await,
            KeyUse::Funded(_) => Err(error.into()),
            _ => self.follow_base_key(record, key).await,
        }
    }

    /// Fails if the key's payment has other terms than `expected`.
    pub(crate) async fn read_base_key(
        &self,
        key: IdempotencyKey,
        expected: Option<&Record>,
    ) -> Result<KeyUse, Error> {
        let script = self.get_coin_wallet()?.get_keys().get_descriptor_key().build_script();
        let (client, mut coins) = (self.get_coin_client()?, Vec::new());
        for marker in client.list_coins(self.derive_marker_key(FUNDING_MARKER, key)).await? {
            let outpoint = OutPoint { vout: 0, ..marker.outpoint };
            let funding = client.read_transaction(outpoint.txid.to_protocol()).await?;
            // Anyone who has seen a marker can pay to its key.
            if marker.outpoint.vout != 1 || funding.output[0].script_pubkey != script {
                continue;
            }
            let Some(spend) = client.get_spend(outpoint).await? else {
                coins.push(Coin {
                    outpoint,
                    amount: funding.output[0].value,
                    height: marker.height,
                });
                continue;
            };
            let txid = spend.txid.to_protocol();
            let spender = client.read_transaction(txid).await?;
            // Every other transaction of the wallet has an output for its change too.
            if spender.output.len() == 1 {
                return Ok(KeyUse::Cancelled { txid });
            }
            // Another payment may have spent the coin of one that was never signed.
            if let Some(terms) = self.read_base_terms(key, &spender) {
                return match expected.filter(|it| it.rows[0].terms != terms) {
                    Some(record) => Err(Error::KeyReused { id: record.id.clone() }),
                    None => Ok(KeyUse::Spent { txid, terms }),
                };
            }
        }
        Ok(KeyUse::Funded(coins))
    }

    /// Returns `None` unless `spender` is a deposit, or a base payment under `key`.
    fn read_base_terms(&self, key: IdempotencyKey, spender: &Transaction) -> Option<Terms> {
        let transaction = spender.to_protocol();
        if let Some(Tag::Deposit { vault_count, .. }) = Tag::from_transaction(&transaction) {
            let amounts = transaction.outputs.iter().take(vault_count as usize).map(|it| it.amount);
            let amount = amounts.fold(Amount::ZERO, Amount::saturating_add);
            return Some(Terms::new(Payee::Account(self.get_address()), amount));
        }
        let payment = transaction.outputs.first()?;
        (spender.output.get(1) == Some(&self.build_payment_marker(key)))
            .then_some(Terms::new(Payee::Base(payment.get_key()?), payment.amount))
    }

    /// Whether a deposit or a base payment has taken `key`. A payment on the side ledger must not
    /// need the base ledger, so this is false if that does not answer soon.
    pub(crate) async fn is_base_key_used(&self, key: IdempotencyKey) -> bool {
        let Ok(client) = self.get_coin_client() else { return false };
        let read = async {
            let client = client.clone().with_timeout(Duration::ZERO);
            let markers = client.list_coins(self.derive_marker_key(FUNDING_MARKER, key)).await?;
            let key_use = match markers.is_empty() {
                true => return Ok::<_, Error>(false),
                false => self.read_base_key(key, None).await?,
            };
            Ok(key_use.into_coins().is_none_or(|coins| !coins.is_empty()))
        };
        let timeout = self.transport.get_timeout() / MARKER_TIMEOUT_DIVISOR;
        matches!(self.run_within(timeout, read).await, Some(Ok(true)))
    }

    /// Waits until the payment or the cancellation that has spent the coins of `key` is final. Only
    /// the call that has signed it can raise its fee, or broadcast it again.
    pub(crate) async fn follow_base_key(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<(), Error> {
        let start = self.transport.get_time();
        while !record.is_finished() {
            if let KeyUse::Funded(_) = self.read_base_key(key, Some(record)).await? {
                return Err(Error::Unexecuted);
            }
            self.refresh_record(record).await?;
            if !record.is_finished() {
                self.wait_for_poll(start).await;
            }
        }
        self.save_record(record).await
    }

    /// Ends `record` if its key has a final cancellation, or a payment with other terms. Otherwise
    /// returns the transaction that may pay it.
    pub(crate) async fn refresh_base_key(
        &self,
        record: &mut Record,
    ) -> Result<Option<Txid>, Error> {
        let Some(key) = record.get_base_key() else { return Ok(record.get_txid()) };
        let (txid, failure) = match self.read_base_key(key, None).await? {
            KeyUse::Funded(_) => return Ok(record.get_txid()),
            KeyUse::Cancelled { txid } => (txid, Failure::Cancelled),
            KeyUse::Spent { txid, terms } if record.rows.iter().all(|row| row.terms == terms) => {
                return Ok(Some(txid));
            }
            KeyUse::Spent { txid, .. } => {
                let error = Error::KeyReused { id: record.id.clone() };
                let code = ErrorCode::IdempotencyKeyReused;
                (txid, Failure::Rejected { code, message: error.to_string() })
            }
        };
        if self.get_coin_client()?.is_transaction_final(txid).await? {
            record.fail_due_rows(&failure);
        }
        Ok(None)
    }

    /// Makes `record`, which has no rows, that of the deposit or the base payment under `key`, if a
    /// device has begun one. If `record` is being cancelled, it first spends the coins that wait.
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
        let mut key_use = self.read_base_key(key, None).await?;
        match &key_use {
            KeyUse::Funded(coins) if coins.is_empty() => {
                record.unlisted_state = side_state;
                return Ok(());
            }
            KeyUse::Funded(_) if record.is_cancelling => {
                self.cancel_base_key(record, key).await?;
                key_use = self.read_base_key(key, None).await?;
            }
            _ => {}
        }
        let (key, fee) = (Some(key), Amount::ZERO);
        record.method = Method::Deposit { key, fee, max_fee: fee, certified: None };
        if let KeyUse::Spent { terms, .. } = key_use {
            if let Payee::Base(_) = terms.payee {
                record.method = Method::BasePayment { key, fee, funding: None };
            }
            (record.rows, record.unlisted_state) = (vec![Row::new(terms)], None);
        }
        self.refresh_record(record).await
    }

    pub(crate) fn get_coin_client(&self) -> Result<&Client, Error> {
        Ok(self.get_coin_wallet()?.get_client())
    }

    fn build_marker(&self, purpose: &str, key: IdempotencyKey) -> bitcoin::TxOut {
        TxOut::to_key(self.derive_marker_key(purpose, key), Amount::ZERO).to_bitcoin()
    }

    fn derive_marker_key(&self, purpose: &str, key: IdempotencyKey) -> OutputKey {
        BaseKey::from_secret(&self.engine.signer.derive_secret(purpose, &key.0.0)).get_output_key()
    }
}

impl KeyUse {
    pub fn into_coins(self) -> Option<Vec<Coin>> {
        if let Self::Funded(coins) = self { Some(coins) } else { None }
    }
}
