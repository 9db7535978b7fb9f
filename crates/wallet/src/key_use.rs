//! What the ledgers show under the idempotency key of a deposit or a base payment.
//!
//! A *funding* transaction makes one coin, and has an empty *marker* output under a base key that
//! the idempotency key selects. The *key's coin* is that of the first funding on the chain, unless
//! an unrelated transaction has finally spent it. Once that funding is final, all devices agree on it.

use std::time::Duration;

use bitcoin::{OutPoint, Transaction};
use tovana_client::api::{ErrorCode, PaymentRecord};
use tovana_client::{Client, Coin, IdempotencyKey};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{OutputKey, Tag, TxOut, Txid};
use tovana_protocol::{Amount, BaseHeight};

use crate::call::Call;
use crate::{Error, Failure, Payee, Record, Signer, Store, Terms, Transport};

const FUNDING_MARKER: &str = "deposit marker";
/// The second output of a base payment under a key, which tells it from other spends of its coin.
const PAYMENT_MARKER: &str = "base payment marker";
/// A payment on the side ledger waits for the base ledger for the timeout divided by this.
const MARKER_TIMEOUT_DIVISOR: u32 = 15;

pub(crate) struct KeyUse {
    pub coin: Coin,
    /// Whether every device will take `coin` for the key's coin, or has seen it finally spent.
    pub is_final: bool,
    pub spend: Option<KeySpend>,
    /// A base tip from before the reads.
    pub tip: BaseHeight,
}

/// The payment or the cancellation under a key.
pub(crate) struct KeySpend {
    pub txid: Txid,
    pub height: Option<BaseHeight>,
    /// `None` for a cancellation.
    pub terms: Option<Terms>,
}

impl KeyUse {
    /// It is 0 in the mempool.
    pub fn count_confirmations(&self, height: Option<BaseHeight>) -> u32 {
        count_confirmations(height, self.tip)
    }
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Returns `None` if `key` has no funding.
    pub(crate) async fn read_base_key(&self, key: IdempotencyKey) -> Result<Option<KeyUse>, Error> {
        // In this order, no funding that is final at `tip` can be missed.
        let client = self.get_coin_client()?;
        let (tip, coins) = (client.get_base_tip().await?, self.list_fundings(key).await?);
        let is_final =
            |height| count_confirmations(height, tip) >= self.get_parameters().confirmations;
        let mut first = None;
        for &coin in &coins {
            let mut key_use = KeyUse { coin, is_final: is_final(coin.height), spend: None, tip };
            if let Some(spend) = client.get_spend(coin.outpoint).await? {
                let (txid, height) = (spend.txid.to_protocol(), spend.height);
                let spender = client.read_transaction(txid).await?;
                let terms = self.read_base_terms(key, &spender);
                // Every other transaction of the wallet has an output for its change too.
                let is_recognized = terms.is_some() || spender.output.len() == 1;
                let has_marker = matches!(terms, Some(Terms { payee: Payee::Base(_), .. }));
                if has_marker || is_recognized && self.spends_only(&spender, &coins).await? {
                    // An earlier release may have spent another coin than the first.
                    key_use.is_final &= first.is_none();
                    key_use.spend = Some(KeySpend { txid, height, terms });
                    return Ok(Some(key_use));
                }
                if is_final(height) {
                    continue;
                }
                key_use.is_final = false;
            }
            first.get_or_insert(key_use);
        }
        Ok(first)
    }

    /// Lists the coins of the fundings of `key`, spent or not, in the order of the chain.
    async fn list_fundings(&self, key: IdempotencyKey) -> Result<Vec<Coin>, Error> {
        let (wallet, mut coins) = (self.get_coin_wallet()?, Vec::new());
        let (client, owner) = (wallet.get_client(), wallet.get_keys().get_descriptor_key());
        let markers = client.list_coins(self.derive_marker_key(FUNDING_MARKER, key)).await?;
        for marker in markers.into_iter().filter(|marker| marker.outpoint.vout == 1) {
            let outpoint = OutPoint { vout: 0, ..marker.outpoint };
            let funding = client.read_transaction(outpoint.txid.to_protocol()).await?;
            // Anyone who has seen a marker can pay to its key.
            if funding.output[0].script_pubkey == owner.build_script()
                && wallet.is_own_coin(funding.input[0].previous_output).await?
            {
                coins.push(Coin { outpoint, amount: funding.output[0].value, ..marker });
            }
        }
        coins.sort_by_key(|coin| (coin.height.is_none(), coin.height, coin.outpoint));
        Ok(coins)
    }

    /// Whether `spender` spends no coin of the wallet but `coins`. A deposit has watchers' inputs too.
    async fn spends_only(&self, spender: &Transaction, coins: &[Coin]) -> Result<bool, Error> {
        for input in spender.input.iter().map(|input| input.previous_output) {
            if coins.iter().all(|coin| coin.outpoint != input)
                && self.get_coin_wallet()?.is_own_coin(input).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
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

    /// Returns the side ledger's record of `key`, which may be stale.
    pub(crate) async fn read_side_record(
        &self,
        key: IdempotencyKey,
    ) -> Result<Option<PaymentRecord>, Error> {
        Ok(if self.has_identities() { self.transport.read_key(key).await?.record } else { None })
    }

    /// Ends `record` if `side_record`, which is that of `key`, is a marker from before the import of
    /// the key's funding: no device has then signed a payment. A later marker only starts a
    /// cancellation. Fails if the key is that of a payment on the side ledger.
    pub(crate) async fn apply_side_record(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
        side_record: PaymentRecord,
    ) -> Result<(), Error> {
        if !self.ends_with_marker(key, side_record).await? {
            return Err(Error::KeyReused { id: record.id.clone() });
        }
        let may_be_signed = |it: KeyUse| {
            it.spend.is_some() || it.coin.height.is_some_and(|height| height <= side_record.height)
        };
        match self.read_base_key(key).await?.is_some_and(may_be_signed) {
            true => record.is_cancelling = true,
            // An earlier release signed before its funding was final.
            false if record.get_txid().is_some() => record.is_cancelling = true,
            false => record.fail_due_rows(&Failure::Cancelled),
        }
        Ok(())
    }

    /// Ends `record` if its key is finally cancelled, or has a payment with other terms. Otherwise
    /// returns the transaction that may pay it.
    pub(crate) async fn refresh_base_key(
        &self,
        record: &mut Record,
    ) -> Result<Option<Txid>, Error> {
        let Some(key) = record.get_base_key() else { return Ok(record.get_txid()) };
        let Some(spend) = self.read_base_key(key).await?.and_then(|it| it.spend) else {
            return match self.read_side_record(key).await? {
                Some(it) if self.ends_with_marker(key, it).await? => {
                    self.apply_side_record(record, key, it).await.map(|()| None)
                }
                _ => Ok(None),
            };
        };
        let failure = match spend.terms {
            None => Failure::Cancelled,
            Some(terms) if record.accept_terms(&terms) => return Ok(Some(spend.txid)),
            Some(_) => {
                let message = Error::KeyReused { id: record.id.clone() }.to_string();
                Failure::Rejected { code: ErrorCode::IdempotencyKeyReused, message }
            }
        };
        if self.get_coin_client()?.is_transaction_final(spend.txid).await? {
            record.fail_due_rows(&failure);
        }
        Ok(None)
    }

    /// Whether a deposit or a base payment has taken `key`. A payment on the side ledger must not
    /// need the base ledger, so this is false if that does not answer soon.
    pub(crate) async fn is_base_key_used(&self, key: IdempotencyKey) -> bool {
        let Ok(client) = self.get_coin_client() else { return false };
        let read = async {
            let client = client.clone().with_timeout(Duration::ZERO);
            let markers = client.list_coins(self.derive_marker_key(FUNDING_MARKER, key)).await?;
            Ok::<_, Error>(!markers.is_empty() && self.read_base_key(key).await?.is_some())
        };
        let timeout = self.transport.get_timeout() / MARKER_TIMEOUT_DIVISOR;
        matches!(self.run_within(timeout, read).await, Some(Ok(true)))
    }

    pub(crate) fn get_coin_client(&self) -> Result<&Client, Error> {
        Ok(self.get_coin_wallet()?.get_client())
    }

    pub(crate) fn build_funding_marker(&self, key: IdempotencyKey) -> bitcoin::TxOut {
        TxOut::to_key(self.derive_marker_key(FUNDING_MARKER, key), Amount::ZERO).to_bitcoin()
    }

    pub(crate) fn build_payment_marker(&self, key: IdempotencyKey) -> bitcoin::TxOut {
        TxOut::to_key(self.derive_marker_key(PAYMENT_MARKER, key), Amount::ZERO).to_bitcoin()
    }

    fn derive_marker_key(&self, purpose: &str, key: IdempotencyKey) -> OutputKey {
        BaseKey::from_secret(&self.engine.signer.derive_secret(purpose, &key.0.0)).get_output_key()
    }
}

fn count_confirmations(height: Option<BaseHeight>, tip: BaseHeight) -> u32 {
    height.map_or(0, |height| tip.count_blocks_since(height) + 1)
}
