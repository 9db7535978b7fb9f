//! A single transfer without a key, which leaves no record in the ledger's state.
//!
//! Its identifier is its first nonce and its salt. A device signs it, or its cancellation, with a
//! later nonce only after it has seen which other operation used each earlier one. So at most one
//! signature is valid at a time, and any device finds the outcome among a few receipts.

use std::time::Duration;

use tovana_client::ClientError;
use tovana_protocol::{Action, Amount, PaymentIdentity, Salt, SignedAction};

use crate::call::Call;
use crate::chain::{build_transfer, read_terms};
use crate::identifier::format_transfer_id;
use crate::pipeline::BatchEnd;
use crate::{
    AccountView, Error, ExecutedAction, Failure, Method, Payee, Record, Row, Signer, Store, Terms,
    Transport,
};

/// The number of nonces that one transfer may try before it fails. This bounds the search for the
/// transfer's receipt.
const NONCE_WINDOW: u64 = 16;
const MAX_ACCOUNT_AGE: Duration = Duration::from_secs(1);
const CANCELLATION_REFERENCE: &str = "cancels the transfer with this salt";

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Gives a new transfer its nonce and salt, stores it, and pays it. The locks of the nonces and of
    /// the payment are added to `locks`, so that the caller stores the outcome under them.
    pub(crate) async fn start_salted(
        &self,
        record: &mut Record,
        (mut account, read_time): (AccountView, Duration),
        locks: &mut Vec<S::Lock>,
    ) -> Result<(), Error> {
        locks.push(self.lock_nonces().await?);
        // An unfinished payment may have used many nonces that the store does not show yet.
        let has_unfinished = !self.engine.store.list_unfinished().await?.is_empty();
        if has_unfinished || self.transport.get_time().saturating_sub(read_time) > MAX_ACCOUNT_AGE {
            let latest = self.transport.read_account(has_unfinished).await?;
            account = AccountView { nonce: latest.nonce.max(account.nonce), ..latest };
        }
        let nonce = self.find_next_nonce(&account).await?;
        self.check_nonce_is_free(&AccountView { nonce, ..account }).await?;
        let (first_nonce, salt) = (nonce, self.generate_salt());
        record.method = Method::Salted { first_nonce, salt };
        if record.id.is_empty() {
            (record.id, record.is_reported) = (format_transfer_id(first_nonce, salt), false);
            locks.push(self.lock_payment(&record.id).await?);
        }
        self.save_record(record).await?;
        self.submit_salted(record, first_nonce, true).await
    }

    /// Pays or cancels a transfer that has its identifier.
    pub(crate) async fn resume_salted(&self, record: &mut Record) -> Result<(), Error> {
        let _lock = self.lock_nonces().await?;
        let nonce = self.refresh_salted(record).await?;
        if !record.is_finished() {
            self.check_nonce_is_reached(&record.id, nonce).await?;
        }
        self.submit_salted(record, nonce, false).await
    }

    /// The wallet generates no identifier with a future nonce, so a caller has chosen `id`. Its
    /// submission would hold the lock of the nonces until its timeout, and pay at some later time.
    pub(crate) async fn check_nonce_is_reached(&self, id: &str, nonce: u64) -> Result<(), Error> {
        let next_nonce = self.find_next_nonce(&self.transport.read_account(true).await?).await?;
        if nonce >= next_nonce.saturating_add(NONCE_WINDOW) {
            return Err(Error::InvalidRequest(format!(
                "the identifier is {id:?}, whose form is reserved for the transfer with nonce \
                 {nonce}, and the account's next nonce is {next_nonce}"
            )));
        }
        Ok(())
    }

    /// Examines the used nonces of the window, and returns the first that may be unused.
    pub(crate) async fn refresh_salted(&self, record: &mut Record) -> Result<u64, Error> {
        let Method::Salted { first_nonce: mut nonce, .. } = record.method else { return Ok(0) };
        let used_end = self.transport.read_account(true).await?.nonce;
        while nonce < used_end && !record.is_finished() {
            self.apply_nonce_use(record, nonce, self.transport.read_nonce(nonce).await?).await?;
            nonce += 1;
        }
        Ok(nonce)
    }

    /// Other operations have used the nonces of the window below `nonce`.
    async fn submit_salted(
        &self,
        record: &mut Record,
        mut nonce: u64,
        is_new: bool,
    ) -> Result<(), Error> {
        let Method::Salted { salt, .. } = record.method else { return Ok(()) };
        while !record.is_finished() {
            let terms = match record.rows.first() {
                Some(row) if !record.is_cancelling => row.terms.clone(),
                _ => self.build_cancellation(self.has_identities()),
            };
            let identity = self.has_identities().then_some(PaymentIdentity::Salt(salt));
            let entropy =
                identity.map_or(derive_entropy(salt), |_| self.transport.generate_entropy());
            let signed = self.sign_action(nonce, build_transfer(&terms, identity), entropy).await?;
            let sent = self.register_action(signed);
            // In era 1 every call creates the same operation, so only the first counts it as its own.
            if identity.is_none() && !is_new {
                self.progress.lock().own_ids.clear();
            }
            let mut batch = self.submit_signed(vec![sent]).await;
            let executed = match batch.end {
                BatchEnd::Conflict(error) | BatchEnd::Stopped(error) if !is_nonce_used(&error) => {
                    return Err(error.into());
                }
                BatchEnd::Complete => batch.included.pop().map(|(_, executed)| executed),
                _ => self.transport.read_nonce(nonce).await?,
            };
            self.apply_nonce_use(record, nonce, executed).await?;
            nonce = nonce.saturating_add(1);
        }
        Ok(())
    }

    /// Ends `record` if the action with `nonce` belongs to it, or has taken its last nonce.
    async fn apply_nonce_use(
        &self,
        record: &mut Record,
        nonce: u64,
        executed: Option<ExecutedAction>,
    ) -> Result<(), Error> {
        let Method::Salted { first_nonce, salt } = record.method else { return Ok(()) };
        if let Some(executed) = executed
            && let Some(terms) = read_terms(&executed.signed.action)
            && self.has_salt(&executed.signed, salt).await?
        {
            let has_reference = matches!(executed.signed.action, Action::Pay(_));
            let is_cancellation = terms == self.build_cancellation(has_reference);
            if !is_cancellation && record.unlisted_state.take().is_some() {
                record.rows.push(Row::new(terms.clone()));
            }
            match record.rows.first_mut() {
                Some(row) if row.terms == terms => row.state = self.accept_transfer(&executed),
                _ if is_cancellation => record.fail_due_rows(&Failure::Cancelled),
                _ => record.fail_due_rows(&Failure::KeyReused { nonce }),
            }
        } else if nonce - first_nonce == NONCE_WINDOW - 1 {
            record.fail_due_rows(&Failure::Superseded);
        }
        Ok(())
    }

    /// A transfer of era 1 has no field for its salt, so the salt selects its signature.
    async fn has_salt(&self, signed: &SignedAction, salt: Salt) -> Result<bool, Error> {
        match &signed.action {
            Action::Pay(payment) => Ok(payment.identity == PaymentIdentity::Salt(salt)),
            _ => self.has_entropy(signed, derive_entropy(salt)).await,
        }
    }

    /// Returns a transfer of 1 to the wallet itself.
    pub(crate) fn build_cancellation(&self, has_reference: bool) -> Terms {
        let reference = if has_reference { CANCELLATION_REFERENCE } else { "" }.to_owned();
        Terms { payee: Payee::Account(self.get_address()), amount: Amount(1), reference }
    }

    pub(crate) fn generate_salt(&self) -> Salt {
        Salt(*self.transport.generate_entropy().first_chunk().expect("entropy has 32 bytes"))
    }
}

fn derive_entropy(Salt(salt): Salt) -> [u8; 32] {
    std::array::from_fn(|index| salt.get(index).copied().unwrap_or(u8::MAX))
}

fn is_nonce_used(error: &ClientError) -> bool {
    error.get_code().is_some_and(|code| code.is_nonce_used())
}
