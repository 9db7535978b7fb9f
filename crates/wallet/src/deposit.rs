//! Deposits. One without a key is stored only with its certificates, because two copies of its
//! record could otherwise each make one.

use bitcoin::{OutPoint, Transaction};
use tovana_client::api::ErrorCode;
use tovana_client::{ClientError, Coin, PendingDeposit, StatementFilter, Wallet};
use tovana_keys::ToProtocol as _;
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, DepositPurpose};

use crate::base_payment::build_paid;
use crate::call::{COIN_LOCK, Call};
use crate::{
    Error, Event, Failure, Method, Quote, Record, Request, Signer, State, Store, Transport,
};

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    pub(crate) async fn check_deposit(
        &self,
        record: &mut Record,
        request: &Request,
    ) -> Result<Quote, Error> {
        let (wallet, amount) = (self.get_coin_wallet()?, record.rows[0].terms.amount);
        let (client, key) = (wallet.get_client(), record.get_base_key());
        wallet.check_deposit_amount(amount)?;
        let needs_funding = match key {
            Some(key) => self.check_base_key(record, key).await?,
            None => Some(true),
        };
        let Some(needs_funding) = needs_funding else {
            return self.set_fallback_fee(record, request.fee).await.map(|()| Quote::default());
        };
        let fee = client.select_fee(request.fee, client.quote_base_fee(), amount).await?;
        let max_fee = request.max_fee.unwrap_or(PendingDeposit::compute_max_fee(amount, fee));
        if max_fee < fee {
            let message =
                format!("max_fee is {max_fee}, which is below the base ledger fee of {fee}");
            return Err(Error::InvalidRequest(message));
        }
        let required = amount.saturating_add(fee);
        let has_merge = match key {
            _ if !needs_funding => false,
            Some(key) => self.sign_funding(key, required, fee).await.map(|_| true)?,
            None => self.select_free_coins(required, fee).await?.1.is_some(),
        };
        record.method = Method::Deposit { key, fee, max_fee, certified: None };
        let quote = Quote::new(record, fee).add_merge_fee(has_merge.then_some(fee));
        Ok(Quote { max_fee: Some(max_fee), ..quote })
    }

    pub(crate) async fn pay_deposit(&self, record: &mut Record) -> Result<(), Error> {
        while !record.is_finished() {
            let coin = match record.get_base_key() {
                Some(key) => self.obtain_key_coin(record, key).await?,
                None => None,
            };
            if !record.is_finished() {
                self.send_deposit(record, coin).await?;
            }
        }
        Ok(())
    }

    /// `key_coin` is the only input of a deposit with a key. If that deposit loses it, `record` stays open.
    async fn send_deposit(&self, record: &mut Record, key_coin: Option<Coin>) -> Result<(), Error> {
        let Method::Deposit { key, fee, max_fee, certified } = record.method.clone() else {
            unreachable!("the caller has matched the method");
        };
        let mut lock = None;
        let mut deposit = match certified {
            Some(deposit) => PendingDeposit { is_new: false, ..*deposit },
            None => {
                let deposit = match key_coin {
                    Some(coin) => self.certify_key_coin(record, coin, fee).await?,
                    None => {
                        lock = Some(self.acquire_lock(COIN_LOCK).await?);
                        Some(self.certify_free_coins(record).await?)
                    }
                };
                let Some(deposit) = deposit else { return Ok(()) };
                let (fee, certified) = (deposit.get_fee(), Some(Box::new(deposit.clone())));
                record.method = Method::Deposit { key, fee, max_fee, certified };
                self.save_record(record).await?;
                (self.on_event)(Event::Registered { signer_count: deposit.response.signers.len() });
                deposit
            }
        };
        deposit.max_fee = Some(max_fee);
        if let Some(Coin { outpoint, .. }) = key_coin {
            // What has raised the fee of the funding counts toward the limit.
            let wallet = self.get_coin_wallet()?;
            let funding = wallet.get_client().read_transaction(outpoint.txid.to_protocol()).await?;
            let increase = self.sum_funding_fees(&funding).await?.saturating_sub(fee);
            deposit.max_fee = Some(max_fee.saturating_sub(increase));
        }
        let report_progress = |progress| {
            // The next payment needs this one's change, which exists from the first broadcast on.
            lock.take();
            (self.on_event)(Event::Deposit { progress });
        };
        let complete = self.get_coin_wallet()?.complete_deposit(&deposit, report_progress);
        let (result, ()) = futures::future::join(complete, self.engine.request_spares(1)).await;
        drop(lock);
        match result {
            Ok(()) => {
                self.progress.lock().paid_count += usize::from(deposit.is_new);
                record.rows[0].state = record.get_txid().map_or(State::Open, build_paid);
                Ok(())
            }
            Err(error) if error.get_code() == Some(ErrorCode::InvalidDeposit) && key.is_none() => {
                let (code, message) = (ErrorCode::InvalidDeposit, error.to_string());
                record.fail_due_rows(&Failure::Rejected { code, message });
                Ok(())
            }
            // Another transaction may still pay under the key.
            Err(error) if error.get_code() == Some(ErrorCode::InvalidDeposit) => {
                record.forget_transaction();
                matches!(error, ClientError::DepositConflict(_)).then_some(()).ok_or(error.into())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the wallet whose coins hold `required`, the merge that it needs first, and the coins
    /// that the deposit must not spend.
    async fn select_free_coins(
        &self,
        required: Amount,
        merge_fee: Amount,
    ) -> Result<(Wallet, Option<Transaction>, Vec<OutPoint>), Error> {
        let (wallet, avoided) = (self.get_coin_wallet()?, self.list_avoided_coins().await?);
        let (funder, merge) = match wallet.select_funding(required, merge_fee, &avoided).await {
            Err(ClientError::InsufficientCoins { .. }) => {
                let merge = wallet
                    .sign_merge(required, merge_fee, &self.list_reserved_coins().await?)
                    .await?;
                (wallet.clone(), Some(merge))
            }
            result => result?,
        };
        Ok((funder, merge, avoided))
    }

    async fn certify_free_coins(&self, record: &Record) -> Result<PendingDeposit, Error> {
        let (amount, fee) =
            (record.rows[0].terms.amount, record.get_base_fee().unwrap_or_default());
        let (funder, merge, reserved) =
            self.select_free_coins(amount.saturating_add(fee), fee).await?;
        if let Some(merge) = merge {
            self.progress.lock().merge_txid = Some(merge.compute_txid().to_protocol());
            funder.get_client().broadcast_transaction(&merge).await?;
        }
        (self.on_event)(Event::Certifying);
        let (mut coins, start) =
            (funder.list_free_coins(&reserved).await?, self.transport.get_time());
        loop {
            let error =
                match funder.certify_deposit(amount, fee, DepositPurpose::Balance, &coins).await {
                    Err(error) if error.get_code() == Some(ErrorCode::InvalidDeposit) => error,
                    result => return Ok(result?),
                };
            // The fee bump of an earlier deposit may have spent that deposit's change.
            let current = funder.list_free_coins(&reserved).await?;
            if has_all_coins(&current, &coins) {
                return Err(error.into());
            }
            self.wait_for_retry(start, &error.to_string()).await?;
            coins = current;
        }
    }

    /// Returns `None` if another transaction has spent `coin`.
    async fn certify_key_coin(
        &self,
        record: &Record,
        coin: Coin,
        fee: Amount,
    ) -> Result<Option<PendingDeposit>, Error> {
        let funder = self.get_coin_wallet()?.clone().with_descriptor_key();
        let amount = record.rows[0].terms.amount;
        // The coin holds the fee of its own time.
        let fee = fee.min(coin.amount.to_protocol().saturating_sub(amount));
        (self.on_event)(Event::Certifying);
        match funder.certify_inputs(amount, fee, DepositPurpose::Balance, &[coin]).await {
            Ok(deposit) => Ok(Some(deposit)),
            Err(_) if funder.get_client().get_spend(coin.outpoint).await?.is_some() => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn is_credited(&self, txid: Txid) -> Result<bool, Error> {
        let client = self.get_coin_client()?;
        if !client.is_transaction_final(txid).await? {
            return Ok(false);
        }
        let (account, txid) = (Some(self.get_address()), Some(txid));
        let filter = StatementFilter { account, txid, ..StatementFilter::default() };
        let entries = client.open_statement(filter).await?.read_page().await?;
        Ok(entries.is_some_and(|entries| !entries.is_empty()))
    }

    pub(crate) async fn refresh_deposit(&self, record: &mut Record) -> Result<(), Error> {
        if let Some(txid) = self.refresh_base_key(record).await?
            && let [row] = record.rows.as_mut_slice()
            && self.is_credited(txid).await?
        {
            row.state = build_paid(txid);
        }
        Ok(())
    }
}

fn has_all_coins(current: &[Coin], earlier: &[Coin]) -> bool {
    earlier.iter().all(|coin| current.iter().any(|it| it.outpoint == coin.outpoint))
}
