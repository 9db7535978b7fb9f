//! The calls that a front end makes.

use std::sync::Arc;
use std::time::Duration;

use tovana_client::{ClientError, IdempotencyKey};
use tovana_ledger::Rules;
use tovana_protocol::Address;

use crate::call::{Call, format_origin_lock, format_payment_lock};
use crate::chain::Chain;
use crate::identifier::{is_local_id, parse_transfer_id};
use crate::pipeline::Pipeline;
use crate::plan::Origin;
use crate::{
    BasePayer, Error, Kind, Method, OnEvent, Outcome, Plan, Record, Report, Request, ResumeOptions,
    Signer, State, Store, Transport,
};

/// No command fails, or takes much longer, for lack of a spare connector.
const SPARE_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The wallet of one account. Its calls may run concurrently, and their futures may be dropped at
/// any time. A call that returns `Err` has sent nothing that can move money, except for the base
/// fee in [`Error::AfterMerge`].
pub struct Engine<S: Store, T, G> {
    pub(crate) store: S,
    pub(crate) transport: T,
    pub(crate) signer: G,
    pub(crate) base_payer: Option<Arc<dyn BasePayer>>,
    pub(crate) address: Address,
    pub(crate) rules: Rules,
    pub(crate) pipeline: Pipeline<S::Lock>,
}

impl<S: Store, T: Transport, G: Signer> Engine<S, T, G> {
    pub fn new(store: S, transport: T, signer: G) -> Self {
        Self {
            base_payer: transport.get_coin_wallet().map(|it| Arc::new(it.clone()) as _),
            address: signer.get_address(),
            rules: Rules::from_genesis(transport.get_genesis()),
            pipeline: Pipeline::default(),
            store,
            transport,
            signer,
        }
    }

    /// Funds and follows base payments through `base_payer`, and not with the transport's coins.
    #[must_use]
    pub fn with_base_payer(self, base_payer: Arc<dyn BasePayer>) -> Self {
        Self { base_payer: Some(base_payer), ..self }
    }

    pub fn get_address(&self) -> Address {
        self.address
    }

    pub fn get_store(&self) -> &S {
        &self.store
    }

    pub fn get_transport(&self) -> &T {
        &self.transport
    }

    /// Makes every check of `request`, and computes its fees. It stores and sends nothing.
    pub async fn prepare(&self, request: Request) -> Result<Plan, Error> {
        let call = self.start_call(request.kind == Kind::Exit, &|_| {})?;
        Call { is_quoted: true, ..call }.build_exclusive_plan(request).await
    }

    /// Like [`Self::prepare`], but if the balance allows it, the quote of a transfer assumes that each
    /// recipient is new. While payments overlap, a single transfer does not wait for the base ledger,
    /// so the key of another device's deposit is not refused (see journal/payroll-marks.md).
    pub async fn prepare_unquoted(&self, request: Request) -> Result<Plan, Error> {
        let call = self.start_call(request.kind == Kind::Exit, &|_| {})?;
        let _preparation = self.pipeline.start_preparation();
        match request.kind == Kind::Transfer && request.rows.len() == 1 && self.pipeline.is_busy() {
            true => call.build_plan(request).await,
            false => Box::pin(call.build_exclusive_plan(request)).await,
        }
    }

    /// Stores the payment of `plan`, and follows it until it is finished or cannot continue.
    pub async fn execute(&self, plan: Plan, on_event: OnEvent<'_>) -> Result<Report, Error> {
        let Plan { mut record, origin, account, .. } = plan;
        let call = self.start_call(record.get_kind() == Kind::Exit, on_event)?;
        let mut locks = Vec::new();
        if !record.id.is_empty() {
            locks.push(call.lock_payment(&record.id).await?);
        }
        // Another call may have stored it, or advanced it, since the plan.
        let mut is_refreshed = true;
        if let Some(stored) = self.store.load_record(&record.id).await? {
            call.progress.lock().is_stored = true;
            let stored = match origin {
                // The plan has compared the rows, and may then have taken another device's amount.
                Origin::Store(_) if record.is_whole_balance => stored,
                _ => stored.match_rows(&record)?,
            };
            if !matches!(&origin, Origin::Store(planned) if **planned == stored) {
                (record, is_refreshed) = (stored.apply_request(&record), false);
            }
        }
        let is_stored = call.progress.lock().is_stored;
        let result = async {
            match (&record.method, origin) {
                (_, Origin::Network) => {
                    Box::pin(call.pay_withdrawals(&mut record, false, false)).await
                }
                (Method::Salted { .. }, Origin::NewTransfer) if !is_stored => {
                    Box::pin(call.start_salted(&mut record, account, &mut locks)).await
                }
                _ if is_refreshed => call.pay_record(&mut record, account.0.nonce, true).await,
                _ => Box::pin(call.resume_record(&mut record, true)).await,
            }
        };
        let result = result.await;
        call.finish_call(record, result).await
    }

    pub async fn pay(&self, request: Request, on_event: OnEvent<'_>) -> Result<Report, Error> {
        let call = self.start_call(request.kind == Kind::Exit, &|_| {})?;
        self.execute(call.build_exclusive_plan(request).await?, on_event).await
    }

    /// Continues a stored payment, or its cancellation. It waits while another call runs it.
    pub async fn resume(
        &self,
        id: &str,
        options: ResumeOptions,
        on_event: OnEvent<'_>,
    ) -> Result<Report, Error> {
        let _lock = self.start_call(false, on_event)?.lock_payment(id).await?;
        let mut record =
            self.store.load_record(id).await?.ok_or(Error::UnknownId(id.to_owned()))?;
        options.check_fields(record.get_kind())?;
        match &mut record.method {
            Method::Withdrawal { is_forced, .. } => *is_forced |= options.is_forced,
            Method::Deposit { max_fee, .. } => *max_fee = options.max_fee.unwrap_or(*max_fee),
            _ => {}
        }
        let call = self.start_call(record.get_kind() == Kind::Exit, on_event)?;
        call.progress.lock().is_stored = true;
        if let Some(fee) = options.fee {
            call.raise_base_fee(&mut record, fee).await?;
        }
        let result = call.resume_record(&mut record, options.renews).await;
        call.finish_call(record, result).await
    }

    /// Ends each row of the payment `id` that has not executed, for every device, and reports the
    /// outcome: a row may execute first. It need not be stored here, nor have begun anywhere.
    pub async fn cancel(&self, id: &str, on_event: OnEvent<'_>) -> Result<Report, Error> {
        let call = self.start_call(false, on_event)?;
        let (mut earlier_rows, mut earlier_error) = (Vec::new(), None);
        for record in call.list_earlier_records(id).await? {
            let Report { record, outcome, .. } =
                Box::pin(self.cancel_one(&record.id, on_event)).await?;
            earlier_rows.extend(record.rows);
            if let Outcome::Open(error) = outcome {
                earlier_error = Some(error);
            }
        }
        let mut report = Box::pin(self.cancel_one(id, on_event)).await?;
        if !earlier_rows.is_empty() && report.record.is_finished() {
            report.record.add_earlier_rows(earlier_rows);
            report = call.build_report(report.record, earlier_error);
        }
        Ok(report)
    }

    async fn cancel_one(&self, id: &str, on_event: OnEvent<'_>) -> Result<Report, Error> {
        let call = self.start_call(false, on_event)?;
        let Some(mut record) = self.store.load_record(id).await? else {
            let mut record = call.build_unlisted(id)?;
            record.is_cancelling = true;
            let result = call.cancel_unlisted(&mut record).await;
            return Ok(call.build_report(record, result.err()));
        };
        call.progress.lock().is_stored = true;
        // A withdrawal whose rows are all debited can only be finished.
        record.is_cancelling = record.is_cancelling || record.list_states().any(State::is_due);
        call.save_record(&record).await?;
        let result = call.cancel_record(&mut record).await;
        call.finish_call(record, result).await
    }

    /// Reads the outcome of the payment `id` from the ledgers, and changes nothing. If it is not
    /// stored here, the report has only the rows that have executed.
    pub async fn lookup(&self, id: &str) -> Result<Report, Error> {
        let call = self.start_call(false, &|_| {})?;
        let record = match self.store.load_record(id).await? {
            Some(mut record) => call.refresh_record(&mut record).await.map(|()| record)?,
            None => {
                let mut record = call.read_unlisted(id).await?;
                for mut earlier in call.list_earlier_records(id).await? {
                    call.refresh_record(&mut earlier).await?;
                    record.add_earlier_rows(earlier.rows);
                }
                record
            }
        };
        Ok(call.build_report(record, None))
    }

    /// Records that the user has seen the outcome of a finished payment. Until then it is listed
    /// as unfinished, and an equal request without a key is refused.
    pub async fn acknowledge(&self, id: &str) -> Result<(), Error> {
        if let Some(record) = self.store.load_record(id).await?
            && record.is_finished()
            && !record.is_reported
        {
            self.store.save_record(&Record { is_reported: true, ..record }).await?;
        }
        Ok(())
    }

    /// Whether a call in any process is paying, resuming or reporting the payment `id`.
    pub async fn is_running(&self, id: &str) -> Result<bool, Error> {
        let call = self.start_call(false, &|_| {})?;
        Ok(call.is_lock_held(&format_payment_lock(id)).await?
            || call.is_lock_held(&format_origin_lock(id)).await?)
    }

    /// Returns a plan that follows the account's unpaid withdrawals which this store lacks, if there
    /// are any. A node may have invented them, so they are never stored.
    pub async fn list_untracked(&self, is_forced: bool) -> Result<Vec<Plan>, Error> {
        let record = self.start_call(is_forced, &|_| {})?.find_untracked(is_forced).await?;
        Ok(Vec::from_iter(record.map(Plan::for_untracked)))
    }

    /// Tries to keep `count` connectors ready. Each saves a withdrawal a wait of 6 base blocks.
    pub async fn request_spares(&self, count: usize) {
        let Ok(call) = self.start_call(false, &|_| {}) else { return };
        let result = call.run_within(SPARE_REQUEST_TIMEOUT, call.replenish_spares(count)).await;
        if let Some(Err(error)) = result {
            tracing::debug!(%error, "cannot request a spare connector");
        }
    }

    pub(crate) fn start_call<'a>(
        &'a self,
        is_forced: bool,
        on_event: OnEvent<'a>,
    ) -> Result<Call<'a, S, T, G>, Error> {
        let transport = match is_forced {
            true => self.transport.restrict_to_watchers()?,
            false => self.transport.clone(),
        };
        Ok(Call {
            engine: self,
            transport,
            on_event,
            is_quoted: false,
            progress: Default::default(),
        })
    }
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Pays a record whose states and balance have just been checked. The other methods' futures
    /// are boxed, because thousands of chained transfers may each hold and move this one.
    async fn pay_record(&self, record: &mut Record, nonce: u64, renews: bool) -> Result<(), Error> {
        if record.is_cancelling {
            Box::pin(self.cancel_record(record)).await?;
        }
        match record.method {
            _ if record.is_finished() => self.save_record(record).await,
            Method::Salted { .. } => {
                self.save_record(record).await?;
                Box::pin(self.resume_salted(record)).await
            }
            Method::Chained { .. } => {
                self.save_record(record).await?;
                self.pay_chain(record, nonce).await
            }
            Method::LegacyTransfers { .. } => Box::pin(self.pay_legacy(record)).await,
            Method::Withdrawal { .. } => {
                let was_cancelling = record.is_cancelling;
                let result = Box::pin(self.pay_withdrawals(record, renews, true)).await;
                if record.is_cancelling == was_cancelling {
                    return result;
                }
                // The run has found another device's cancellation.
                Box::pin(self.cancel_withdrawals(record)).await?;
                Box::pin(self.pay_withdrawals(record, false, true)).await
            }
            Method::Deposit { .. } => Box::pin(self.pay_deposit(record)).await,
            Method::BasePayment { .. } => Box::pin(self.pay_base(record)).await,
        }
    }

    async fn resume_record(&self, record: &mut Record, renews: bool) -> Result<(), Error> {
        let mut nonce = 0;
        match record.get_kind() {
            _ if record.is_finished() || record.is_cancelling => {}
            Kind::Transfer => nonce = self.check_transfers(record).await?.1.nonce,
            Kind::Withdrawal | Kind::Exit => self.check_locks(record, true).await?,
            Kind::Deposit | Kind::BasePayment => {}
        }
        self.pay_record(record, nonce, renews).await
    }

    async fn cancel_record(&self, record: &mut Record) -> Result<(), Error> {
        match record.method {
            _ if record.is_finished() => Ok(()),
            Method::Salted { .. } => self.resume_salted(record).await,
            Method::Chained { .. } => self.cancel_chain(record).await,
            Method::LegacyTransfers { .. } => self.pay_legacy(record).await,
            Method::Withdrawal { .. } => self.cancel_withdrawals(record).await,
            Method::Deposit { .. } | Method::BasePayment { .. } => {
                Box::pin(self.cancel_transaction(record)).await
            }
        }
    }

    /// Returns a record without rows for a payment that is not stored here.
    fn build_unlisted(&self, id: &str) -> Result<Record, Error> {
        let method = match parse_transfer_id(id) {
            Some((first_nonce, salt)) => Method::Salted { first_nonce, salt },
            None if is_local_id(id) || !self.has_identities() => {
                return Err(Error::UnknownId(id.to_owned()));
            }
            None => {
                let chain = Chain { lists_rows: true, ..Chain::default() };
                Method::Chained { key: IdempotencyKey::from_text(id)?, legacy_nonce: None, chain }
            }
        };
        let record = Record::new(id.to_owned(), method, Vec::new());
        Ok(Record { unlisted_state: Some(State::Open), ..record })
    }

    /// Returns what the ledgers show of a payment that is not stored here.
    pub(crate) async fn read_unlisted(&self, id: &str) -> Result<Record, Error> {
        let mut record = self.build_unlisted(id)?;
        self.refresh_record(&mut record).await?;
        self.list_recorded_rows(&mut record).await.map(|()| record)
    }

    async fn cancel_unlisted(&self, record: &mut Record) -> Result<(), Error> {
        let (found, mut earlier_rows) = (self.read_unlisted(&record.id).await?, Vec::new());
        match found.method {
            _ if let Some(key) = found.get_base_key().filter(|_| !found.is_finished()) => {
                return Box::pin(self.find_unlisted_spend(record, key)).await;
            }
            // A hash chain of transfers does not show whether it has all of its rows.
            Method::Chained { .. } if found.rows.is_empty() => {
                self.check_key_spelling(&record.id).await?;
                earlier_rows = Box::pin(self.list_earlier_paid_rows(&record.id)).await?;
            }
            Method::Chained { .. } => {}
            _ if found.unlisted_state == Some(State::Open) => {}
            _ => {
                *record = found;
                return Ok(());
            }
        }
        self.cancel_record(record).await?;
        if earlier_rows.is_empty() {
            return self.list_recorded_rows(record).await;
        }
        // They took no lock, so only their file shows whether other rows may still execute.
        record.add_earlier_rows(earlier_rows);
        record.unlisted_state = Some(State::Open);
        self.refresh_record(record).await
    }

    /// Finds the withdrawals, the deposit or the base payment under the key of a refreshed, unlisted `record`.
    async fn list_recorded_rows(&self, record: &mut Record) -> Result<(), Error> {
        match record.method {
            Method::Chained { key, chain: Chain { foreign_nonce: Some(nonce), .. }, .. } => {
                self.list_locked_withdrawals(record, key, nonce).await
            }
            Method::Chained { key, .. } if record.rows.is_empty() => {
                Box::pin(self.find_unlisted_spend(record, key)).await
            }
            // A payroll may have more rows, which are due or have been cancelled. The first row of a
            // threshold signer's payroll has no mark, so none of its transfers counts as single.
            Method::Chained { chain, .. }
                if !chain.has_last_row
                    && (chain.has_first_row
                        || record.rows.len() > 1
                        || !self.engine.signer.is_local()) =>
            {
                record.unlisted_state = Some(State::Open);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Fails if a payment under the key `text`, which the store lacks, could repeat one under a key
    /// that looks the same. A spelling that the ledger has keeps its meaning.
    pub(crate) async fn check_key_spelling(&self, text: &str) -> Result<(), Error> {
        let error = match (tovana_keys::check_key_spelling(text), tovana_keys::decompose_key(text))
        {
            (Err(error), _) => error.into(),
            (Ok(()), Some(decomposed)) if self.is_key_used(&decomposed).await? => {
                ClientError::DecomposedKey(text.to_owned())
            }
            (Ok(()), _) => return Ok(()),
        };
        self.is_key_used(text).await?.then_some(()).ok_or(error.into())
    }

    pub(crate) async fn is_key_used(&self, text: &str) -> Result<bool, Error> {
        if self.engine.store.load_record(text).await?.is_some() {
            return Ok(true);
        }
        match IdempotencyKey::from_text(text) {
            Ok(key) if self.has_identities() => {
                Ok(self.transport.read_key(key).await?.record.is_some())
            }
            _ => Ok(false),
        }
    }

    /// Probes take turns, because each holds the lock for a moment itself.
    pub(crate) async fn is_lock_held(&self, name: &str) -> Result<bool, Error> {
        let _turn = self.acquire_lock("probes").await?;
        let is_held = self.engine.store.try_lock(name).await?.is_none();
        Ok(is_held)
    }
}
