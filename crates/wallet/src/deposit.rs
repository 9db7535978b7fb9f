//! Deposits. One without a key is stored only with its certificates, because two copies of its
//! record could otherwise each make one.

use tovana_client::api::ErrorCode;
use tovana_client::{Coin, IdempotencyKey, PendingDeposit, StatementFilter};
use tovana_keys::ToProtocol as _;
use tovana_protocol::DepositPurpose;
use tovana_protocol::base::Txid;

use crate::base_payment::build_paid;
use crate::call::{COIN_LOCK, Call};
use crate::{Error, Event, Method, Quote, Record, Request, Signer, State, Store, Transport};

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    pub(crate) async fn check_deposit(
        &self,
        record: &mut Record,
        request: &Request,
    ) -> Result<Quote, Error> {
        let (wallet, amount) = (self.get_coin_wallet()?, record.rows[0].terms.amount);
        let (client, key) = (wallet.get_client(), record.get_base_key());
        wallet.check_deposit_amount(amount)?;
        let coins = match key {
            Some(key) => self.list_funded_coins(record, key).await?,
            None => Some(Vec::new()),
        };
        let Some(coins) = coins else { return Ok(Quote::default()) };
        let fee = client.select_fee(request.fee, client.quote_base_fee(), amount).await?;
        let max_fee = request.max_fee.unwrap_or(PendingDeposit::compute_max_fee(amount, fee));
        if max_fee < fee {
            let message =
                format!("max_fee is {max_fee}, which is below the base ledger fee of {fee}");
            return Err(Error::InvalidRequest(message));
        }
        let required = amount.saturating_add(fee);
        let has_merge = match key {
            _ if !coins.is_empty() => false,
            Some(key) => self.sign_funding(record, key, required, fee).await.map(|_| true)?,
            None => wallet
                .select_funding(required, fee, &self.list_reserved_coins().await?)
                .await?
                .1
                .is_some(),
        };
        record.method = Method::Deposit { key, fee, max_fee, certified: None };
        let quote = Quote::new(record, fee).add_merge_fee(has_merge.then_some(fee));
        Ok(Quote { max_fee: Some(max_fee), ..quote })
    }

    pub(crate) async fn pay_deposit(&self, record: &mut Record) -> Result<(), Error> {
        self.check_signed_transaction(record).await?;
        let Method::Deposit { key, max_fee, certified, .. } = record.method.clone() else {
            return Ok(());
        };
        let mut lock = None;
        let mut deposit = match (certified, key) {
            (Some(deposit), _) => PendingDeposit { is_new: false, ..*deposit },
            (None, Some(key)) if record.is_cancelling => {
                return self.end_base_key(record, key).await;
            }
            (None, _) => {
                lock = Some(self.acquire_lock(COIN_LOCK).await?);
                let deposit = match key {
                    Some(key) => match self.certify_funded_coins(record, key).await? {
                        Some(deposit) => deposit,
                        None => {
                            drop(lock);
                            return self.follow_base_key(record, key).await;
                        }
                    },
                    None => self.certify_free_coins(record).await?,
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
        let complete = self.get_coin_wallet()?.complete_deposit(&deposit, report_progress);
        let (result, ()) = futures::future::join(complete, self.engine.request_spares(1)).await;
        drop(lock);
        match result {
            Ok(()) => {
                self.progress.lock().paid_count += usize::from(deposit.is_new);
                record.rows[0].state = record.get_txid().map_or(State::Open, build_paid);
                Ok(())
            }
            Err(error) if error.get_code() == Some(ErrorCode::InvalidDeposit) => {
                self.end_transaction(record, ErrorCode::InvalidDeposit, error).await
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn certify_free_coins(&self, record: &Record) -> Result<PendingDeposit, Error> {
        let (amount, fee) =
            (record.rows[0].terms.amount, record.get_base_fee().unwrap_or_default());
        let (wallet, reserved) = (self.get_coin_wallet()?, self.list_reserved_coins().await?);
        let (funder, merge) =
            wallet.select_funding(amount.saturating_add(fee), fee, &reserved).await?;
        if let Some(merge) = merge {
            self.progress.lock().merge_txid = Some(merge.compute_txid().to_protocol());
            wallet.get_client().broadcast_transaction(&merge).await?;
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

    /// Returns `None` if `key` has a deposit or a cancellation already.
    async fn certify_funded_coins(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
    ) -> Result<Option<PendingDeposit>, Error> {
        let funder = self.get_coin_wallet()?.clone().with_descriptor_key();
        let (amount, start) = (record.rows[0].terms.amount, self.transport.get_time());
        while let Some((coins, fee)) = self.obtain_funded_coins(record, key).await? {
            (self.on_event)(Event::Certifying);
            let error =
                match funder.certify_inputs(amount, fee, DepositPurpose::Balance, &coins).await {
                    Ok(deposit) => return Ok(Some(deposit)),
                    Err(error) => error,
                };
            // Another device may have spent the coins, or the base ledger dropped them.
            match self.list_funded_coins(record, key).await? {
                Some(current) if has_all_coins(&current, &coins) => {
                    return Err(error.into());
                }
                Some(_) => self.wait_for_retry(start, &error.to_string()).await?,
                None => break,
            }
        }
        Ok(None)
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
