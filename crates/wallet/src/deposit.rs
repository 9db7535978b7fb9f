//! Deposits.
//!
//! A depositor may have no side balance, so a deposit's key is recorded on the base ledger. A
//! *funding* transaction makes one coin for the deposit, and has an empty *marker* output under a
//! base key that the idempotency key selects. A device broadcasts its funding, then lists the
//! markers, and spends the coins of all of them. So the deposits of two devices conflict.
//!
//! A cancellation spends those coins into a single output, which ends the key on every device. A
//! key without a funding is cancelled on the side ledger, which a device reads after its funding.

use bitcoin::{OutPoint, Sequence};
use tovana_client::api::ErrorCode;
use tovana_client::{ClientError, Coin, IdempotencyKey, PendingDeposit, StatementFilter, Wallet};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{OutputKey, Tag, TxOut, Txid};
use tovana_protocol::{Amount, DepositPurpose};

use crate::base_payment::build_paid;
use crate::call::{COIN_LOCK, Call};
use crate::{
    Error, Event, Failure, Method, Payee, Quote, Record, Request, Row, Signer, State, Store, Terms,
    Transport,
};

/// What the base ledger shows under a deposit's key.
enum KeyUse {
    /// The unspent coins of its fundings, which may be none.
    Funded(Vec<Coin>),
    Deposited {
        txid: Txid,
        amount: Amount,
    },
    Cancelled {
        txid: Txid,
    },
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    pub(crate) async fn check_deposit(
        &self,
        record: &mut Record,
        request: &Request,
    ) -> Result<Quote, Error> {
        let (wallet, amount) = (self.get_coin_wallet()?, record.rows[0].terms.amount);
        let (client, mut coins) = (wallet.get_client(), Vec::new());
        let Method::Deposit { key, certified, fee: stored_fee, .. } = &record.method else {
            return Err(Error::KeyReused { id: record.id.clone() });
        };
        if certified.is_some() {
            return match request.fee.filter(|fee| fee != stored_fee) {
                Some(fee) => Err(Error::InvalidRequest(format!(
                    "fee is {fee}; the signed deposit has {stored_fee}, and only max_fee can change"
                ))),
                None => Ok(Quote::default()),
            };
        }
        wallet.check_deposit_amount(amount)?;
        if let Some(key) = *key {
            match self.read_deposit_key(key, Some(record)).await? {
                KeyUse::Funded(funded) => coins = funded,
                _ => return Ok(Quote::default()),
            }
            self.check_side_key(record).await?;
        }
        let fee = client.select_fee(request.fee, client.quote_base_fee(), amount).await?;
        let max_fee = request.max_fee.unwrap_or(PendingDeposit::compute_max_fee(amount, fee));
        if max_fee < fee {
            let message =
                format!("max_fee is {max_fee}, which is below the base ledger fee of {fee}");
            return Err(Error::InvalidRequest(message));
        }
        let has_merge = coins.is_empty() && self.sign_funding(*key, amount, fee).await?.1.is_some();
        record.method = Method::Deposit { key: *key, fee, max_fee, certified: None };
        let (quote, merge_fee) = (Quote::new(record, fee), has_merge.then_some(fee));
        let total = quote.total.saturating_add(merge_fee.unwrap_or_default());
        Ok(Quote { total, max_fee: Some(max_fee), merge_fee, ..quote })
    }

    /// The record is stored only with its certificates. Until then no money has left the wallet.
    pub(crate) async fn pay_deposit(&self, record: &mut Record) -> Result<(), Error> {
        let wallet = self.get_coin_wallet()?;
        let Method::Deposit { key, max_fee, certified, .. } = record.method.clone() else {
            return Ok(());
        };
        let is_current = match (&certified, self.restore_funding(record).await?) {
            // Another device's deposit may lack this one's coin, so both could confirm.
            (Some(deposit), Some(KeyUse::Funded(coins))) => {
                self.check_side_key(record).await?;
                coins.iter().all(|it| deposit.terms.inputs.contains(&it.outpoint.to_protocol()))
            }
            (_, key_use) => key_use.is_none(),
        };
        let mut lock = None;
        let mut deposit = match certified.filter(|_| is_current) {
            Some(deposit) => PendingDeposit { is_new: false, ..*deposit },
            None => {
                lock = Some(self.acquire_lock(COIN_LOCK).await?);
                let Some(deposit) = self.certify_deposit(record).await? else {
                    drop(lock);
                    return self.follow_other_deposit(record).await;
                };
                let (fee, certified) = (deposit.get_fee(), Some(Box::new(deposit.clone())));
                record.method = Method::Deposit { key, fee, max_fee, certified };
                self.save_record(record).await?;
                (self.on_event)(Event::Registered { signer_count: deposit.response.signers.len() });
                deposit
            }
        };
        deposit.max_fee = Some(max_fee);
        let report_progress = |progress| {
            // The next payment needs this one's change, which exists from the first broadcast on.
            lock.take();
            (self.on_event)(Event::Deposit { progress });
        };
        let complete = wallet.complete_deposit(&deposit, report_progress);
        match futures::future::join(complete, self.engine.request_spares(1)).await.0 {
            Ok(()) => {
                self.progress.lock().paid_count += usize::from(deposit.is_new);
                record.rows[0].state = record.get_txid().map_or(State::Open, build_paid);
            }
            Err(error) if error.get_code() == Some(ErrorCode::InvalidDeposit) => {
                if let Some(key) = key
                    && !matches!(self.read_deposit_key(key, Some(record)).await?, KeyUse::Funded(_))
                {
                    return self.follow_other_deposit(record).await;
                }
                let (code, message) = (ErrorCode::InvalidDeposit, error.to_string());
                record.rows[0].state = State::Failed(Failure::Rejected { code, message });
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Broadcasts the funding of a stored deposit that the base ledger does not have. Other devices
    /// may have used its key meanwhile, so this then returns what that key shows.
    async fn restore_funding(&self, record: &Record) -> Result<Option<KeyUse>, Error> {
        let (Method::Deposit { key, certified: Some(deposit), .. }, Some(txid)) =
            (&record.method, record.get_txid())
        else {
            return Ok(None);
        };
        let client = self.get_coin_wallet()?.get_client();
        let stored = client.get_base_client().get_transaction(txid.to_bitcoin()).await;
        if stored.map_err(ClientError::from)?.is_some() {
            return Ok(None);
        }
        for ancestor in &deposit.ancestors {
            // A confirmed ancestor is refused too. The deposit's tracker reports a conflict.
            client.broadcast_transaction(ancestor).await.ok();
        }
        match *key {
            Some(key) => self.read_deposit_key(key, Some(record)).await.map(Some),
            None => Ok(None),
        }
    }

    /// Restores the coins that a cancellation spends. Returns false if the key has ended already.
    pub(crate) async fn prepare_cancellation(&self, record: &Record) -> Result<bool, Error> {
        Ok(matches!(self.restore_funding(record).await?, None | Some(KeyUse::Funded(_))))
    }

    /// Returns `None` if the key has a deposit or a cancellation already.
    async fn certify_deposit(&self, record: &Record) -> Result<Option<PendingDeposit>, Error> {
        let Method::Deposit { key, fee, .. } = record.method else { return Ok(None) };
        let (amount, purpose) = (record.rows[0].terms.amount, DepositPurpose::Balance);
        let read_coins = async || match key {
            Some(key) => self.read_deposit_key(key, Some(record)).await,
            None => Ok(KeyUse::Funded(Vec::new())),
        };
        let KeyUse::Funded(coins) = read_coins().await? else { return Ok(None) };
        let mut funder = self.get_coin_wallet()?.clone().with_descriptor_key();
        if coins.is_empty() {
            let funding;
            (funder, funding) = self.sign_funding(key, amount, fee).await?;
            if let Some(funding) = funding {
                funder.get_client().broadcast_transaction(&funding).await?;
            }
        }
        self.check_side_key(record).await?;
        (self.on_event)(Event::Certifying);
        let KeyUse::Funded(coins) = read_coins().await? else { return Ok(None) };
        if key.is_none() {
            let coins = funder.list_free_coins(&self.list_reserved_coins().await?).await?;
            return Ok(Some(funder.certify_deposit(amount, fee, purpose, &coins).await?));
        }
        // An earlier funding holds the fee of its own time. A child pays the rest.
        let total = coins
            .iter()
            .map(|it| it.amount.to_protocol())
            .fold(Amount::ZERO, Amount::saturating_add);
        let fee = total.checked_sub(amount).map_or(fee, |spare| spare.min(fee));
        if total < amount && !coins.is_empty() {
            return Err(Error::KeyReused { id: record.id.clone() });
        }
        match funder.certify_inputs(amount, fee, purpose, &coins).await {
            // Another device may have spent the coins since they were listed.
            Err(_) if !matches!(read_coins().await?, KeyUse::Funded(_)) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Fails if the key of `record` is that of another payment, or has been cancelled.
    async fn check_side_key(&self, record: &Record) -> Result<(), Error> {
        if let Method::Deposit { key: Some(key), .. } = record.method
            && self.has_identities()
            && self.transport.read_key(key).await?.record.is_some()
        {
            return Err(Error::KeyReused { id: record.id.clone() });
        }
        Ok(())
    }

    /// Returns the wallet whose key will own the deposit's inputs, and the transaction that must
    /// create them first, if any.
    async fn sign_funding(
        &self,
        key: Option<IdempotencyKey>,
        amount: Amount,
        fee: Amount,
    ) -> Result<(Wallet, Option<bitcoin::Transaction>), Error> {
        let (wallet, reserved) = (self.get_coin_wallet()?, self.list_reserved_coins().await?);
        let required = amount.saturating_add(fee);
        let Some(key) = key else {
            return Ok(wallet.select_funding(required, fee, &reserved).await?);
        };
        let funder = wallet.clone().with_descriptor_key();
        let outputs = [
            TxOut::to_key(funder.get_base_key().get_output_key(), required).to_bitcoin(),
            TxOut::to_key(self.derive_marker_key(key), Amount::ZERO).to_bitcoin(),
        ];
        Ok((funder, Some(wallet.sign_base_payment(outputs.into(), fee, &reserved).await?)))
    }

    /// Fails if the key's deposit has another amount than `expected`.
    async fn read_deposit_key(
        &self,
        key: IdempotencyKey,
        expected: Option<&Record>,
    ) -> Result<KeyUse, Error> {
        let funder = self.get_coin_wallet()?.clone().with_descriptor_key();
        let (client, mut coins) = (funder.get_client(), Vec::new());
        for marker in client.list_coins(self.derive_marker_key(key)).await? {
            let outpoint = OutPoint { vout: 0, ..marker.outpoint };
            let funding = client.read_transaction(outpoint.txid.to_protocol()).await?;
            // Anyone who has seen a marker can pay to its key.
            if marker.outpoint.vout != 1
                || funding.output[0].script_pubkey != funder.get_base_key().build_script()
            {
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
            let (txid, spender) = (
                spend.txid.to_protocol(),
                client.read_transaction(spend.txid.to_protocol()).await?,
            );
            // Every other transaction of the wallet has an output for its change too.
            if spender.output.len() == 1 {
                return Ok(KeyUse::Cancelled { txid });
            }
            // Another payment may have spent the coin of a deposit that was never certified.
            if let Some(Tag::Deposit { vault_count, .. }) =
                Tag::from_transaction(&spender.to_protocol())
            {
                let vaults = spender.output.iter().take(vault_count as usize);
                let amount = vaults
                    .map(|it| it.value.to_protocol())
                    .fold(Amount::ZERO, Amount::saturating_add);
                return match expected.filter(|it| it.rows[0].terms.amount != amount) {
                    Some(record) => Err(Error::KeyReused { id: record.id.clone() }),
                    None => Ok(KeyUse::Deposited { txid, amount }),
                };
            }
        }
        Ok(KeyUse::Funded(coins))
    }

    /// Waits until the deposit or the cancellation that another call has made under the key of
    /// `record` is final. That call alone can raise its fee, or broadcast it again.
    async fn follow_other_deposit(&self, record: &mut Record) -> Result<(), Error> {
        let Method::Deposit { key: Some(key), .. } = record.method else { return Ok(()) };
        let start = self.transport.get_time();
        while !matches!(self.read_deposit_key(key, Some(record)).await?, KeyUse::Funded(_)) {
            self.refresh_deposit(record).await?;
            if record.is_finished() {
                return self.save_record(record).await;
            }
            self.wait_for_poll(start).await;
        }
        Err(Error::Unexecuted)
    }

    async fn is_credited(&self, txid: Txid) -> Result<bool, ClientError> {
        let Some(client) = self.transport.get_coin_wallet().map(Wallet::get_client) else {
            return Ok(false);
        };
        if !client.is_transaction_final(txid).await? {
            return Ok(false);
        }
        let (account, txid) = (Some(self.get_address()), Some(txid));
        let filter = StatementFilter { account, txid, ..StatementFilter::default() };
        let entries = client.open_statement(filter).await?.read_page().await?;
        Ok(entries.is_some_and(|entries| !entries.is_empty()))
    }

    pub(crate) async fn refresh_deposit(&self, record: &mut Record) -> Result<(), Error> {
        let key_use = match record.method {
            Method::Deposit { key: Some(key), .. } => self.read_deposit_key(key, None).await?,
            _ => KeyUse::Funded(Vec::new()),
        };
        let txid = match key_use {
            KeyUse::Funded(_) => record.get_txid(),
            KeyUse::Deposited { txid, .. } => Some(txid),
            KeyUse::Cancelled { txid } => {
                if self.get_coin_wallet()?.get_client().is_transaction_final(txid).await? {
                    record.fail_due_rows(&Failure::Cancelled);
                }
                return Ok(());
            }
        };
        if let Some(txid) = txid
            && let [row] = record.rows.as_mut_slice()
            && self.is_credited(txid).await?
        {
            row.state = build_paid(txid);
        }
        Ok(())
    }

    /// Makes `record`, which has no rows, that of the deposit under `key`, if a device has begun one.
    /// If `record` is being cancelled, it first spends the coins that wait for that deposit.
    pub(crate) async fn find_unlisted_deposit(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<(), Error> {
        let Some(wallet) = self.transport.get_coin_wallet() else { return Ok(()) };
        // A marker on the side ledger decides nothing until the base ledger has been read.
        let side_state = record.unlisted_state.replace(State::Open);
        let mut key_use = self.read_deposit_key(key, None).await?;
        if let KeyUse::Funded(coins) = &key_use {
            if coins.is_empty() {
                record.unlisted_state = side_state;
                return Ok(());
            }
            if record.is_cancelling {
                let inputs: Vec<_> = coins.iter().map(|coin| coin.outpoint).collect();
                let fee =
                    wallet.get_client().quote_base_fee().await?.min(coins[0].amount.to_protocol());
                self.spend_back(&inputs, Sequence::MAX, fee).await?;
                key_use = self.read_deposit_key(key, None).await?;
            }
        }
        let [fee, max_fee] = [Amount::ZERO; 2];
        record.method = Method::Deposit { key: Some(key), fee, max_fee, certified: None };
        if let KeyUse::Deposited { amount, .. } = key_use {
            record.rows = vec![Row::new(Terms::new(Payee::Account(self.get_address()), amount))];
            record.unlisted_state = None;
        }
        self.refresh_deposit(record).await
    }

    fn derive_marker_key(&self, key: IdempotencyKey) -> OutputKey {
        BaseKey::from_secret(&self.engine.signer.derive_secret("deposit marker", &key.0.0))
            .get_output_key()
    }
}
