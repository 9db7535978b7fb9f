//! Payments of base coins, and the cancellation of any base transaction.
//!
//! Every version of a payment spends the same coins, so at most one confirms. They also have the
//! same random sequence number, by which a copy of the store recognizes a version that it lacks.

use bitcoin::{OutPoint, Sequence, Transaction};
use futures::FutureExt as _;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tovana_client::api::ErrorCode;
use tovana_client::{
    ClientError, Coin, Conflict, IdempotencyKey, PendingDeposit, Wallet, generate_sequence,
};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, TxOut, Txid};

use crate::call::{COIN_LOCK, Call};
use crate::{
    Error, Event, Failure, Method, Payee, Proof, Quote, Record, Signer, State, Store, Transport,
};

/// A signed transaction whose first output is the payment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BaseFunding {
    pub transaction: Transaction,
    /// Its ancestors that were not final, which the base ledger may forget.
    pub ancestors: Vec<Transaction>,
    /// The output through which a child pays the fee, if the transaction pays none itself.
    pub anchor_vout: Option<u32>,
}

/// The holder of the coins that base payments spend.
pub trait BasePayer: Send + Sync {
    /// Checks that the coins cover the payment, and returns its amount and its fee. An `amount` of
    /// `None` is all that is spare. It reserves nothing.
    fn quote_payment(
        &self,
        destination: OutputKey,
        amount: Option<Amount>,
        fee: Option<Amount>,
    ) -> BoxFuture<'_, Result<(Amount, Amount), Error>>;

    /// Signs a payment that spends none of `reserved`, and sends nothing.
    fn fund_payment(
        &self,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
        reserved: Vec<OutPoint>,
    ) -> BoxFuture<'_, Result<BaseFunding, Error>>;

    /// Broadcasts the transaction until it is final. `on_progress` takes each new confirmation
    /// count. Only [`ClientError::PaymentConflict`] means that it can never confirm.
    fn complete_payment<'a>(
        &'a self,
        funding: &'a BaseFunding,
        on_progress: &'a (dyn Fn(u32) + Sync),
    ) -> BoxFuture<'a, Result<(), ClientError>>;
}

impl BasePayer for Wallet {
    fn quote_payment(
        &self,
        destination: OutputKey,
        amount: Option<Amount>,
        fee: Option<Amount>,
    ) -> BoxFuture<'_, Result<(Amount, Amount), Error>> {
        async move {
            let (client, spare) = (self.get_client(), self.sum_unreserved_coins().await?);
            let fee =
                client.select_fee(fee, client.quote_base_fee(), amount.unwrap_or(spare)).await?;
            let amount = amount.unwrap_or(spare.saturating_sub(fee).max(Amount(1)));
            let output = TxOut::to_key(destination, amount).to_bitcoin();
            Ok(self.sign_base_payment(vec![output], fee, &[]).await.map(|_| (amount, fee))?)
        }
        .boxed()
    }

    fn fund_payment(
        &self,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
        reserved: Vec<OutPoint>,
    ) -> BoxFuture<'_, Result<BaseFunding, Error>> {
        async move {
            let output = TxOut::to_key(destination, amount).to_bitcoin();
            let transaction = self.sign_base_payment(vec![output], fee, &reserved).await?;
            let ancestors = self.list_unsettled_ancestors(&transaction).await?;
            Ok(BaseFunding { transaction, ancestors, anchor_vout: None })
        }
        .boxed()
    }

    fn complete_payment<'a>(
        &'a self,
        funding: &'a BaseFunding,
        on_progress: &'a (dyn Fn(u32) + Sync),
    ) -> BoxFuture<'a, Result<(), ClientError>> {
        self.complete_stored_payment(&funding.transaction, &funding.ancestors, on_progress).boxed()
    }
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    pub(crate) fn get_base_payer(&self) -> Result<&dyn BasePayer, Error> {
        let payer = self.engine.base_payer.as_deref();
        payer.ok_or_else(|| Error::InvalidRequest("this wallet has no base coins".to_owned()))
    }

    pub(crate) async fn list_reserved_coins(&self) -> Result<Vec<OutPoint>, Error> {
        let records = self.engine.store.list_unfinished().await?;
        Ok(records.iter().flat_map(Record::list_reserved_coins).collect())
    }

    pub(crate) async fn check_base_payment(
        &self,
        record: &mut Record,
        fee: Option<Amount>,
    ) -> Result<Quote, Error> {
        let ((destination, amount), key) = (get_payment(record), record.get_base_key());
        let is_requoted = key.is_some() && fee.is_none() && !record.is_whole_balance;
        let (fee, has_funding) = match key {
            None => (
                self.get_base_payer()?.quote_payment(destination, Some(amount), fee).await?.1,
                false,
            ),
            Some(key) => {
                let Some(needs_funding) = self.check_base_key(record, key).await? else {
                    return self.set_fallback_fee(record, fee).await.map(|()| Quote::default());
                };
                let client = self.get_coin_client()?;
                let fee = client.select_fee(fee, client.quote_base_fee(), amount).await?;
                if needs_funding {
                    self.sign_funding(key, amount.saturating_add(fee), fee).await?;
                }
                (fee, needs_funding)
            }
        };
        let max_fee = is_requoted.then(|| PendingDeposit::compute_max_fee(amount, fee));
        record.method = Method::BasePayment { key, fee, max_fee, funding: None };
        Ok(Quote { max_fee, ..Quote::new(record, fee).add_merge_fee(has_funding.then_some(fee)) })
    }

    /// Gives `record`, which follows another device's transaction, a fee for the case that the base
    /// ledger drops that one.
    pub(crate) async fn set_fallback_fee(
        &self,
        record: &mut Record,
        given_fee: Option<Amount>,
    ) -> Result<(), Error> {
        if record.get_base_fee() == Some(Amount::ZERO) && !record.is_finished() {
            let amount = record.rows[0].terms.amount;
            let new_fee =
                given_fee.unwrap_or(self.get_coin_client()?.quote_base_fee().await?.min(amount));
            match &mut record.method {
                Method::Deposit { fee, max_fee, .. } => {
                    (*fee, *max_fee) = (new_fee, new_fee.max(*max_fee))
                }
                Method::BasePayment { fee, .. } => *fee = new_fee,
                _ => {}
            }
        }
        Ok(())
    }

    /// Signs the payment of `record` from its key's `coin`. Other coins pay what that lacks of `fee`,
    /// if there are any. Also returns the signed fee.
    async fn sign_keyed_payment(
        &self,
        record: &Record,
        (key, coin): (IdempotencyKey, Coin),
        fee: Amount,
    ) -> Result<(BaseFunding, Amount), Error> {
        let (destination, amount) = get_payment(record);
        let outputs =
            vec![TxOut::to_key(destination, amount).to_bitcoin(), self.build_payment_marker(key)];
        let inputs = [coin.outpoint];
        let sign = |fee| self.sign_keyed_spend(&inputs, generate_sequence(), outputs.clone(), fee);
        match sign(fee).await {
            Err(Error::Client(ClientError::InsufficientCoins { .. })) => {
                let spare = coin.amount.to_protocol().saturating_sub(amount);
                Ok((sign(spare).await?, spare))
            }
            result => Ok((result?, fee)),
        }
    }

    /// Spends the coin of another device's funding only if the other coins are insufficient.
    async fn sign_unkeyed_payment(
        &self,
        record: &Record,
        fee: Amount,
    ) -> Result<BaseFunding, Error> {
        let ((destination, amount), payer) = (get_payment(record), self.get_base_payer()?);
        let reserved = self.list_reserved_coins().await?;
        if self.transport.get_coin_wallet().is_some()
            && let avoided = self.list_avoided_coins().await?
            && avoided != reserved
            && let Ok(funding) = payer.fund_payment(destination, amount, fee, avoided).await
        {
            return Ok(funding);
        }
        payer.fund_payment(destination, amount, fee, reserved).await
    }

    async fn sign_keyed_spend(
        &self,
        inputs: &[OutPoint],
        sequence: Sequence,
        outputs: Vec<bitcoin::TxOut>,
        fee: Amount,
    ) -> Result<BaseFunding, Error> {
        let (wallet, avoided) = (self.get_coin_wallet()?, self.list_avoided_coins().await?);
        let transaction =
            wallet.sign_extended_spend(inputs, sequence, outputs, fee, &avoided).await?;
        let ancestors = wallet.list_unsettled_ancestors(&transaction).await?;
        Ok(BaseFunding { transaction, ancestors, anchor_vout: None })
    }

    pub(crate) async fn pay_base(&self, record: &mut Record) -> Result<(), Error> {
        while !record.is_finished() {
            let key_coin = match record.get_base_key() {
                Some(key) => self.obtain_key_coin(record, key).await?.map(|coin| (key, coin)),
                None => None,
            };
            if !record.is_finished() {
                self.send_base_payment(record, key_coin).await?;
            }
        }
        Ok(())
    }

    /// A record without a key is stored only with its transaction, or two copies could each sign one.
    /// One with a key stays open if its transaction loses an input.
    async fn send_base_payment(
        &self,
        record: &mut Record,
        key_coin: Option<(IdempotencyKey, Coin)>,
    ) -> Result<(), Error> {
        let payer = self.get_base_payer()?;
        let Method::BasePayment { key, fee, max_fee, funding } = record.method.clone() else {
            unreachable!("the caller has matched the method");
        };
        let (is_new, mut lock) = (funding.is_none(), None);
        let funding = match funding {
            Some(funding) => funding,
            None => {
                lock = Some(self.acquire_lock(COIN_LOCK).await?);
                let (funding, fee) = match key_coin {
                    Some(key_coin) => {
                        // `fee` was quoted before the funding's confirmations.
                        let fee = match max_fee {
                            Some(limit) => {
                                self.get_coin_client()?.quote_base_fee().await?.min(limit).max(fee)
                            }
                            None => fee,
                        };
                        self.sign_keyed_payment(record, key_coin, fee).await?
                    }
                    None => (self.sign_unkeyed_payment(record, fee).await?, fee),
                };
                record.method =
                    Method::BasePayment { key, fee, max_fee, funding: Some(funding.clone()) };
                self.save_record(record).await.map(|()| funding)?
            }
        };
        let (txid, lock) =
            (funding.transaction.compute_txid().to_protocol(), parking_lot::Mutex::new(lock));
        let report_count = |confirmation_count| {
            // The next payment needs this one's change, which exists from the first broadcast on.
            lock.lock().take();
            (self.on_event)(Event::Confirmed { txid, confirmation_count });
        };
        record.rows[0].state = match payer.complete_payment(&funding, &report_count).await {
            Ok(()) => {
                self.progress.lock().paid_count += usize::from(is_new);
                build_paid(txid)
            }
            Err(ClientError::PaymentConflict(_) | ClientError::MissingParent { .. })
                if key.is_some() =>
            {
                record.forget_transaction();
                State::Open
            }
            Err(ClientError::PaymentConflict(conflict)) => {
                self.resolve_conflict(&funding.transaction, conflict).await?
            }
            Err(error) => return Err(error.into()),
        };
        Ok(())
    }

    /// Returns the state of a payment whose `transaction` has finally lost an input.
    async fn resolve_conflict(
        &self,
        transaction: &Transaction,
        conflict: Conflict,
    ) -> Result<State, Error> {
        if let (Conflict::SpentInput { txid, .. }, Some(wallet)) =
            (conflict, self.transport.get_coin_wallet())
        {
            let spender = wallet.get_client().read_transaction(txid).await?;
            if list_inputs(&spender) == list_inputs(transaction)
                && spender.input[0].sequence == transaction.input[0].sequence
            {
                let is_payment = spender.output.first() == transaction.output.first();
                let has_anchor = spender.output.first() == Some(&build_anchor());
                if is_payment || has_anchor || spender.output.len() == 1 {
                    return Ok(if is_payment {
                        build_paid(txid)
                    } else {
                        State::Failed(Failure::Cancelled)
                    });
                }
            }
        }
        let message = ClientError::PaymentConflict(conflict).to_string();
        Ok(State::Failed(Failure::Rejected { code: ErrorCode::InvalidOperation, message }))
    }

    pub(crate) async fn refresh_base_payment(&self, record: &mut Record) -> Result<(), Error> {
        let Method::BasePayment { key: None, funding: Some(funding), .. } = &record.method else {
            if let Some(txid) = self.refresh_base_key(record).await?
                && !record.rows.is_empty()
                && self.get_coin_client()?.is_transaction_final(txid).await?
            {
                record.rows[0].state = build_paid(txid);
            }
            return Ok(());
        };
        let (client, transaction) = (self.get_coin_client()?, &funding.transaction);
        for input in transaction.input.iter().map(|input| input.previous_output) {
            if let Some(txid) = client.find_final_spender(input).await? {
                let conflict = Conflict::SpentInput { input: input.to_protocol(), txid };
                record.rows[0].state = self.resolve_conflict(transaction, conflict).await?;
                break;
            }
        }
        Ok(())
    }

    /// Stores a version of the payment that pays `new_fee`.
    pub(crate) async fn raise_base_fee(
        &self,
        record: &mut Record,
        new_fee: Amount,
    ) -> Result<(), Error> {
        let is_open = !record.is_finished();
        let Method::BasePayment { key, fee, max_fee, funding } = &mut record.method else {
            return Ok(());
        };
        *max_fee = None;
        let Some(funding) = funding else {
            *fee = if is_open { new_fee } else { *fee };
            return Ok(());
        };
        if new_fee < *fee {
            let message = format!("fee is {new_fee}; expected at least the signed fee of {fee}");
            return Err(Error::InvalidRequest(message));
        }
        if is_open && new_fee > *fee {
            // The last output is the change.
            let Transaction { input, output, .. } = &funding.transaction;
            let payment = output[..output.len().saturating_sub(1).max(1)].to_vec();
            let (inputs, sequence) = (list_inputs(&funding.transaction), input[0].sequence);
            if key.is_some() {
                *funding = self.sign_keyed_spend(&inputs, sequence, payment, new_fee).await?;
            } else {
                let wallet = self.get_coin_wallet()?;
                funding.transaction =
                    wallet.sign_replacement(&inputs, sequence, payment, new_fee).await?;
            }
            *fee = new_fee;
            self.save_record(record).await?;
        }
        Ok(())
    }

    /// Spends the inputs of a deposit or a base payment back to the wallet. If the payment confirms
    /// first, it is followed to its end.
    pub(crate) async fn cancel_transaction(&self, record: &mut Record) -> Result<(), Error> {
        if record.get_base_key().is_none() && self.spend_back(record).await? {
            record.fail_due_rows(&Failure::Cancelled);
        }
        match record.method {
            Method::Deposit { .. } => self.pay_deposit(record).await,
            _ => self.pay_base(record).await,
        }
    }

    /// Broadcasts the stored ancestors of the transaction of `record`. A confirmed one may be refused.
    pub(crate) async fn restore_ancestors(&self, record: &Record) -> Result<(), Error> {
        for ancestor in record.list_ancestors().iter().rev() {
            self.get_coin_client()?.broadcast_transaction(ancestor).await.ok();
        }
        Ok(())
    }

    /// Spends the inputs of `record`, which has no key, into one coin of the wallet, and waits until
    /// that or a conflicting transaction is final. Returns whether it was this one.
    async fn spend_back(&self, record: &Record) -> Result<bool, Error> {
        let (client, inputs) = (self.get_coin_client()?, &record.list_signed_inputs());
        if inputs.is_empty() {
            return Ok(false);
        }
        let sequence = match &record.method {
            Method::BasePayment { funding: Some(it), .. } => it.transaction.input[0].sequence,
            _ => Sequence::MAX,
        };
        // A package's rate is the mean fee, rounded down, of a transaction and its unconfirmed ancestors.
        let increase = Amount(1 + record.list_ancestors().len() as u64);
        let min_fee = record.get_base_fee().unwrap_or_default().saturating_add(increase);
        let fee = client.quote_base_fee().await?.min(record.rows[0].terms.amount).max(min_fee);
        self.restore_ancestors(record).await?;
        let wallet = self.get_coin_wallet()?;
        // A spend of a funding's coin into a single output would cancel that funding's key.
        let is_funding = self.is_funding_coin(inputs[0]).await?;
        let outputs = Vec::from_iter(is_funding.then(build_anchor));
        let transaction = wallet.sign_replacement(inputs, sequence, outputs, fee).await?;
        let txid = transaction.compute_txid().to_protocol();
        let report_count =
            |confirmation_count| (self.on_event)(Event::Confirmed { txid, confirmation_count });
        match wallet.complete_base_payment(&transaction, report_count).await {
            Err(ClientError::PaymentConflict(_)) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}

pub(crate) fn build_paid(txid: Txid) -> State {
    State::Paid(Proof { txid: Some(txid), ..Proof::default() })
}

fn build_anchor() -> bitcoin::TxOut {
    bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey: bitcoin::ScriptBuf::new_p2a() }
}

fn get_payment(record: &Record) -> (OutputKey, Amount) {
    let Payee::Base(destination) = record.rows[0].terms.payee else {
        unreachable!("the payee of a base payment is a base key");
    };
    (destination, record.rows[0].terms.amount)
}

fn list_inputs(transaction: &Transaction) -> Vec<OutPoint> {
    transaction.input.iter().map(|input| input.previous_output).collect()
}
