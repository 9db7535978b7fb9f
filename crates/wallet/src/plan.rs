//! The checks and fees of a request. A quote, a dry run and the payment itself all come from here.

use std::time::Duration;

use futures::future::{join, join3};
use serde::Serialize;
use tovana_client::{ClientError, IdempotencyKey};
use tovana_keys::ToProtocol as _;
use tovana_protocol::{Amount, Salt};

use crate::call::{Call, format_origin_lock};
use crate::chain::Chain;
use crate::identifier::{
    BASE_PAYMENT_PREFIX, DEPOSIT_PREFIX, UNKEYED_PREFIX, WITHDRAWAL_PREFIX, is_local_id,
    is_user_id, parse_transfer_id,
};
use crate::withdrawal::find_split_amount;
use crate::{
    AccountView, Error, Failure, Kind, Method, Payee, Record, Request, Row, Signer, State, Store,
    Terms, Transport,
};

/// What a payment will cost. Only the rows that have not executed count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Quote {
    pub due_count: usize,
    pub amount: Amount,
    /// It is less in the end if a recipient gets an account in the meantime.
    pub fee: Amount,
    /// The amount, the fee and `merge_fee`.
    pub total: Amount,
    /// The recipients that have never been paid.
    pub new_account_count: usize,
    /// The limit to which a deposit raises its fee.
    pub max_fee: Option<Amount>,
    /// The fee of a transaction that prepares the coins of a deposit, or of a base payment with a key.
    pub merge_fee: Option<Amount>,
}

/// A request that has passed its checks.
#[derive(Debug)]
pub struct Plan {
    pub quote: Quote,
    pub(crate) record: Record,
    pub(crate) origin: Origin,
    /// The account, and the time at which it was read.
    pub(crate) account: (AccountView, Duration),
}

#[derive(Debug)]
pub(crate) enum Origin {
    /// A transfer that has no nonce and no salt yet.
    NewTransfer,
    /// Any other payment that the store lacked.
    Request,
    /// The record as the store had it.
    Store(Box<Record>),
    /// Withdrawals that only the nodes know.
    Network,
}

impl Quote {
    pub(crate) fn new(record: &Record, fee: Amount) -> Self {
        let amounts =
            record.rows.iter().filter(|row| row.state.is_due()).map(|row| row.terms.amount);
        let (due_count, amount) =
            (amounts.clone().count(), amounts.fold(Amount::ZERO, Amount::saturating_add));
        Self { due_count, amount, fee, total: amount.saturating_add(fee), ..Self::default() }
    }

    pub(crate) fn add_merge_fee(self, merge_fee: Option<Amount>) -> Self {
        Self { total: self.total.saturating_add(merge_fee.unwrap_or_default()), merge_fee, ..self }
    }
}

impl Plan {
    /// Withdrawals above the ledger's limit are split into parts.
    pub fn get_rows(&self) -> &[Row] {
        &self.record.rows
    }

    /// A transfer without a key has an empty `id` until it executes.
    pub fn get_record(&self) -> &Record {
        &self.record
    }

    /// Returns the account as the checks have read it. It is zero if they did not need it.
    pub fn get_account(&self) -> AccountView {
        self.account.0
    }

    pub(crate) fn for_untracked(record: Record) -> Self {
        Self {
            quote: Quote::default(),
            record,
            origin: Origin::Network,
            account: Default::default(),
        }
    }
}

impl Record {
    /// Takes over what a repeat may change: the route and the fees.
    pub(crate) fn apply_request(mut self, requested: &Self) -> Self {
        match (&mut self.method, &requested.method) {
            (
                Method::Withdrawal { is_forced, .. },
                Method::Withdrawal { is_forced: forces, .. },
            ) => {
                *is_forced |= forces;
            }
            (Method::Deposit { max_fee, .. }, &Method::Deposit { max_fee: limit, .. }) => {
                *max_fee = if limit == Amount::ZERO { *max_fee } else { limit };
            }
            _ => {}
        }
        self.is_whole_balance |= requested.is_whole_balance;
        self
    }
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Like [`Self::build_plan`], and also refuses the key of a deposit or a base payment.
    pub(crate) async fn build_exclusive_plan(&self, request: Request) -> Result<Plan, Error> {
        let is_side_payment = !matches!(request.kind, Kind::Deposit | Kind::BasePayment);
        let name = request.key.as_deref().filter(|id| is_side_payment && is_user_id(id));
        let Some(key) = name.and_then(|name| IdempotencyKey::from_text(name).ok()) else {
            return self.build_plan(request).await;
        };
        let (plan, is_used) =
            join(self.build_plan(request), Box::pin(self.is_base_key_used(key))).await;
        let plan = plan?;
        let is_new =
            matches!(plan.origin, Origin::Request) && plan.record.list_states().all(State::is_due);
        if is_new && is_used { Err(Error::KeyReused { id: plan.record.id }) } else { Ok(plan) }
    }

    pub(crate) async fn build_plan(&self, mut request: Request) -> Result<Plan, Error> {
        request.check_fields(self.get_address())?;
        let stored = match &request.key {
            Some(key) => self.engine.store.load_record(key).await?,
            None => None,
        };
        if stored.is_none() {
            self.check_era(&request)?;
            if let Some(key) = &request.key {
                // A released wallet may have paid under a user's key of this form.
                if is_local_id(key) && !self.is_key_used(key).await? {
                    return Err(Error::InvalidRequest(format!(
                        "the idempotency key is {key:?}, which has the form of an identifier that only \
                         its own wallet directory knows; resume it there, or choose another key"
                    )));
                }
                if let Some((nonce, _)) = parse_transfer_id(key) {
                    Box::pin(self.check_nonce_is_reached(key, nonce)).await?;
                }
                self.check_key_spelling(key).await?;
            }
        }
        if request.is_whole_balance {
            request.rows[0].amount =
                Box::pin(self.find_whole_amount(&mut request, stored.as_ref())).await?;
        }
        let (mut record, mut origin) = self.build_record(&request, stored.as_ref())?;
        if let Some(stored) = stored {
            let stored = stored.match_rows(&record)?;
            Box::pin(self.check_ledger_has_key(&stored)).await?;
            (record, origin) =
                (stored.clone().apply_request(&record), Origin::Store(stored.into()));
        } else if request.key.is_none() && !request.allows_equal {
            let is_equal = |other: &Record| {
                other.has_kind_of(&record)
                    && (other.rows.iter().map(|row| &row.terms).eq(&request.rows)
                        || other.clone().match_rows(&record).is_ok())
            };
            self.check_unreported(is_equal).await?;
        }
        let (quote, account) = match (request.kind, &origin) {
            _ if record.is_finished() || record.is_cancelling => Default::default(),
            (Kind::Transfer, Origin::NewTransfer) => {
                let (account, new_count) =
                    join(self.transport.read_account(false), self.count_new_payee(&record)).await;
                self.quote_transfers(&record, account?, new_count).await?
            }
            (Kind::Transfer, Origin::Request)
                if let Some(checked) = self.check_pipelined(&record).await =>
            {
                checked
            }
            (Kind::Transfer, _) => Box::pin(self.check_transfers(&mut record)).await?,
            (Kind::Withdrawal | Kind::Exit, _) => {
                let is_new = request.key.is_none()
                    || !self.has_identities() && !matches!(origin, Origin::Store(_));
                if !is_new
                    && matches!(origin, Origin::Request)
                    && request.kind == Kind::Withdrawal
                    && is_user_id(&record.id)
                {
                    Box::pin(self.adopt_earlier_keys(&mut record, &request.rows)).await?;
                }
                Box::pin(self.check_withdrawals(&mut record, request.fee, is_new)).await?
            }
            (Kind::Deposit | Kind::BasePayment, _) if record.get_txid().is_some() => {
                let signed_fee = record.get_base_fee().unwrap_or_default();
                if let Some(fee) = request.fee.filter(|&fee| fee != signed_fee) {
                    return Err(Error::InvalidRequest(format!(
                        "fee is {fee}, and the signed {} has {signed_fee}; `resume` can raise the \
                         max_fee of a deposit, and the fee of a base payment",
                        request.kind
                    )));
                }
                Default::default()
            }
            (Kind::Deposit, _) => {
                (Box::pin(self.check_deposit(&mut record, &request)).await?, Default::default())
            }
            (Kind::BasePayment, _) => (
                Box::pin(self.check_base_payment(&mut record, request.fee)).await?,
                Default::default(),
            ),
        };
        let is_reused = |state: &State| matches!(state, State::Failed(Failure::KeyReused { .. }));
        let is_other_file = matches!(record.method, Method::Chained { chain, .. }
            if chain.foreign_nonce.is_some() || chain.has_last_row && !record.is_finished());
        if !matches!(origin, Origin::Store(_))
            && (is_other_file || record.list_states().any(is_reused))
        {
            return Err(Error::KeyReused { id: record.id });
        }
        let is_new = matches!(origin, Origin::Request) && record.list_states().all(State::is_due);
        if request.is_file && is_new && !request.allows_equal {
            Box::pin(self.check_unnamed_files(&record, &request.rows, account.nonce)).await?;
        }
        Ok(Plan { quote, record, origin, account: (account, self.transport.get_time()) })
    }

    fn check_era(&self, request: &Request) -> Result<(), ClientError> {
        let has_ledger_key =
            request.key.as_deref().is_some_and(|it| parse_transfer_id(it).is_none())
                && !matches!(request.kind, Kind::Deposit | Kind::BasePayment);
        let feature = match request.kind {
            _ if self.has_identities() => return Ok(()),
            _ if request.rows.iter().any(|terms| !terms.reference.is_empty()) => "a reference",
            Kind::Transfer if request.rows.len() > 1 => "a payroll",
            _ if has_ledger_key && !request.allows_local_key => "an idempotency key",
            _ => return Ok(()),
        };
        Err(ClientError::RequiresEra2(feature))
    }

    /// Fees are zero in the result until the checks select them.
    fn build_record(
        &self,
        request: &Request,
        stored: Option<&Record>,
    ) -> Result<(Record, Origin), Error> {
        let generate_id = |prefix| format!("{prefix}{}", self.generate_salt());
        let id = request.key.clone().unwrap_or_else(|| match request.kind {
            Kind::Transfer => String::new(),
            Kind::Withdrawal | Kind::Exit if self.has_identities() => {
                generate_id(WITHDRAWAL_PREFIX)
            }
            Kind::Withdrawal | Kind::Exit => generate_id(UNKEYED_PREFIX),
            Kind::Deposit => generate_id(DEPOSIT_PREFIX),
            Kind::BasePayment => generate_id(BASE_PAYMENT_PREFIX),
        });
        let given_key = request.key.as_deref().map(IdempotencyKey::from_text).transpose()?;
        let (mut rows, mut origin) =
            (Vec::from_iter(request.rows.iter().cloned().map(Row::new)), Origin::Request);
        let method = match (request.kind, parse_transfer_id(&id), given_key) {
            (Kind::Transfer, Some((first_nonce, salt)), _) if rows.len() == 1 => {
                Method::Salted { first_nonce, salt }
            }
            (_, Some(_), _) => return Err(Error::KeyReused { id }),
            (Kind::Transfer, _, Some(key)) if self.has_identities() => {
                Method::Chained { key, legacy_nonce: None, chain: Chain::default() }
            }
            (Kind::Transfer, ..) => {
                origin = Origin::NewTransfer;
                Method::Salted { first_nonce: 0, salt: Salt([0; 16]) }
            }
            (Kind::Withdrawal | Kind::Exit, ..) => {
                // A withdrawal that was stored in era 1 is not split.
                let is_split = |it: &Record| {
                    it.rows.iter().any(|row| row.identity.is_some()) || it.rows.len() > rows.len()
                };
                if stored.map_or(self.has_identities(), is_split) {
                    rows =
                        self.split_withdrawals(IdempotencyKey::from_text(&id)?, &request.rows)?;
                }
                Method::Withdrawal { fee: Amount::ZERO, is_forced: request.kind == Kind::Exit }
            }
            (Kind::Deposit, _, key) => {
                let (fee, max_fee) = (Amount::ZERO, request.max_fee.unwrap_or_default());
                Method::Deposit { key, fee, max_fee, certified: None }
            }
            (Kind::BasePayment, _, key) => {
                Method::BasePayment { key, fee: Amount::ZERO, max_fee: None, funding: None }
            }
        };
        let (created_ms, is_reported) = (self.transport.get_unix_time_ms(), request.key.is_some());
        let record = Record { created_ms, is_reported, ..Record::new(id, method, rows) };
        // Without a key, no other device makes the same payment.
        Ok((Record { is_whole_balance: request.is_whole_balance && is_reported, ..record }, origin))
    }

    /// A recreated network has the same identifier, and so the same store.
    async fn check_ledger_has_key(&self, stored: &Record) -> Result<(), Error> {
        let is_recorded =
            |row: &&Row| matches!(row.state, State::Paid(_)) && stored.get_kind() == Kind::Transfer;
        let identity = stored.rows.iter().filter(is_recorded).find_map(|row| row.identity);
        if let Some((key, _)) = identity.and_then(|identity| identity.get_chain_link())
            && let Ok(read) = self.transport.read_key(IdempotencyKey(key)).await
            && read.is_proved
            && read.record.is_none()
            && self.transport.read_nonce(stored.get_next_nonce().saturating_sub(1)).await.is_err()
        {
            return Err(Error::OtherLedger { id: stored.id.clone() });
        }
        Ok(())
    }

    /// A request without a key may be the user's retry of a command that never reported. One whose
    /// creator still runs is another payment.
    pub(crate) async fn check_unreported(
        &self,
        is_equal: impl Fn(&Record) -> bool,
    ) -> Result<(), Error> {
        for other in self.engine.store.list_unfinished().await? {
            let id = other.id.clone();
            if is_equal(&other)
                && !self.is_lock_held(&format_origin_lock(&id)).await?
                && self.engine.store.load_record(&id).await?.is_some_and(|it| it.needs_resume())
            {
                return Err(Error::Unreported { id });
            }
        }
        Ok(())
    }

    /// A repeat has the amount that its key has recorded.
    async fn find_whole_amount(
        &self,
        request: &mut Request,
        stored: Option<&Record>,
    ) -> Result<Amount, Error> {
        let recorded = match (stored, &request.key) {
            (None, Some(key)) if self.has_identities() => {
                let found = self.read_unlisted(key).await?;
                if found.get_kind() == Kind::Withdrawal && found.unlisted_state.is_some() {
                    let amount = find_split_amount(
                        &request.rows[0],
                        &found.rows,
                        self.get_withdrawal_limit(),
                    );
                    return amount.ok_or(Error::Unlisted);
                }
                found.rows
            }
            _ => stored.map(|it| it.rows.clone()).unwrap_or_default(),
        };
        if !recorded.is_empty() {
            return Ok(recorded
                .iter()
                .map(|row| row.terms.amount)
                .fold(Amount::ZERO, Amount::saturating_add));
        }
        if let (Kind::BasePayment, Payee::Base(destination)) = (request.kind, request.rows[0].payee)
        {
            let key = request.key.as_deref().map(IdempotencyKey::from_text).transpose()?;
            if let Some(key) = key
                && let Some(key_use) = self.read_base_key(key).await?
            {
                let (client, value) = (self.get_coin_client()?, key_use.coin.amount.to_protocol());
                let fee = client.select_fee(request.fee, client.quote_base_fee(), value).await?;
                return Ok(value.saturating_sub(fee).max(Amount(1)));
            }
            let (mut amount, fee) =
                self.get_base_payer()?.quote_payment(destination, None, request.fee).await?;
            if key.is_some() {
                amount = amount.saturating_sub(fee).max(Amount(1));
            }
            request.fee = request.fee.or(Some(fee)).filter(|_| fee > Amount::ZERO);
            return Ok(amount);
        }
        let account = self.transport.read_account(true).await?;
        self.check_whole_balance(&account).await?;
        let amount = match request.rows[0].payee {
            Payee::Account(recipient) => {
                let new_count = self.transport.count_new_accounts(&[recipient], true).await?;
                let fee = self.compute_fee(1, new_count + usize::from(request.key.is_some()));
                account.balance.saturating_sub(fee)
            }
            Payee::Base(_) => {
                let row = Row::new(Terms { amount: account.balance, ..request.rows[0].clone() });
                let fee = self
                    .select_withdrawal_fee(request.fee, &[&row], request.kind == Kind::Exit)
                    .await?;
                request.fee = Some(fee);
                self.compute_withdrawable_amount(account.balance, fee)
            }
        };
        // The balance check then names the least that a payment needs.
        Ok(amount.max(Amount(1)))
    }

    async fn check_whole_balance(&self, account: &AccountView) -> Result<(), Error> {
        let &AccountView { balance, min_balance, nonce, .. } = account;
        let stored_nonce = self.engine.store.load_next_nonce().await?;
        let message = if nonce < stored_nonce {
            format!(
                "the reported balance of {balance} lacks this wallet's payments with nonces {nonce} \
                 to {}, whose funds this would take; try again once they have settled, or pass the \
                 amount that they left",
                stored_nonce - 1
            )
        } else if min_balance != balance {
            format!("the watchers report balances from {min_balance} to {balance}; pass the amount")
        } else {
            return Ok(());
        };
        Err(Error::UncertainBalance(message))
    }

    /// Checks a new single transfer of a busy engine with one small request. Returns `None` if its
    /// key may be used, or the balance may not cover it.
    async fn check_pipelined(&self, record: &Record) -> Option<(Quote, AccountView)> {
        let Method::Chained { key, .. } = record.method else { return None };
        if self.is_quoted || record.rows.len() > 1 || !self.engine.pipeline.is_busy() {
            return None;
        }
        let (account, is_unused) =
            join(self.estimate_account(), self.transport.is_key_reported_unused(key)).await;
        let quote = Quote { new_account_count: 1, ..Quote::new(record, self.compute_fee(1, 2)) };
        Some((quote, account.ok().filter(|account| is_unused && account.balance >= quote.total)?))
    }

    /// Refreshes `record`, and checks that the balance covers its open transfers.
    pub(crate) async fn check_transfers(
        &self,
        record: &mut Record,
    ) -> Result<(Quote, AccountView), Error> {
        let count_new = self.count_new_payee(record);
        let (account, result, new_count) =
            join3(self.estimate_account(), self.refresh_record(record), count_new).await;
        result?;
        match self.quote_transfers(record, account?, new_count).await {
            // The balance may already lack rows that another device has paid since the refresh.
            Err(Error::Client(ClientError::InsufficientBalance { .. })) => {
                let account = self.read_shared_account(true).await?;
                self.refresh_record(record).await?;
                self.quote_transfers(record, account, None).await
            }
            result => result,
        }
    }

    /// Reads whether the payee of a single transfer is new, beside the other reads of its quote.
    fn count_new_payee(
        &self,
        record: &Record,
    ) -> impl Future<Output = Option<usize>> + use<'_, S, T, G> {
        let (payee, transport) = (record.rows.first().map(|row| row.terms.payee), &self.transport);
        let payee = payee.filter(|_| self.is_quoted && record.rows.len() == 1);
        async move {
            let Payee::Account(address) = payee? else { return None };
            transport.count_new_accounts(&[address], false).await.ok()
        }
    }

    /// `new_count` is one node's count of the new accounts, if it has been read.
    async fn quote_transfers(
        &self,
        record: &Record,
        mut account: AccountView,
        new_count: Option<usize>,
    ) -> Result<(Quote, AccountView), Error> {
        let get_recipient = |row: &Row| match row.terms.payee {
            Payee::Account(address) if row.state.is_due() => Some(address),
            _ => None,
        };
        let recipients: Vec<_> = record.rows.iter().filter_map(get_recipient).collect();
        let key_count = match record.method {
            _ if recipients.is_empty() => return Ok((Quote::default(), account)),
            Method::LegacyTransfers { is_abandoned: true } => {
                return Ok((Quote::default(), account));
            }
            Method::Chained { chain, .. } if chain.foreign_nonce.is_some() => {
                return Err(Error::KeyReused { id: record.id.clone() });
            }
            Method::Chained { chain, .. } => usize::from(chain.end.is_none()),
            _ => 0,
        };
        let build_quote = |new_account_count| {
            let fee = self.compute_fee(recipients.len(), new_account_count + key_count);
            Quote { new_account_count, ..Quote::new(record, fee) }
        };
        // One node's word is enough unless the number of new accounts could decide the check.
        let is_close = account.balance < build_quote(recipients.len()).total;
        let quote = build_quote(match new_count.filter(|_| !is_close) {
            Some(count) => count,
            None if is_close || self.is_quoted => {
                self.transport.count_new_accounts(&recipients, is_close).await?
            }
            None => recipients.len(),
        });
        self.check_balance(&mut account, quote.total).await.map(|()| (quote, account))
    }

    /// One node's proof may be a few seconds old, so only the latest balance refuses a payment.
    pub(crate) async fn check_balance(
        &self,
        account: &mut AccountView,
        required: Amount,
    ) -> Result<(), Error> {
        if account.balance < required {
            *account = self.transport.read_account(true).await?;
        }
        let error = ClientError::InsufficientBalance { balance: account.balance, required };
        (account.balance >= required).then_some(()).ok_or(error.into())
    }
}
