//! Payment links, which pay someone who has no account yet.
//!
//! A transfer under a key *funds* an account whose secret the link holds. The first transfer from
//! that account decides the link. Collecting and cancelling both sign that nonce, so the ledger
//! executes exactly one of them. The collector stores the salt of its transfer until the user has
//! seen the outcome, so that a lost answer does not make the collection look like a repeat.

mod code;
mod funding;

use std::any::Any;

use futures::future::try_join_all;
use tovana_client::{ClientError, IdempotencyKey};
use tovana_keys::Keys;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Address, Amount, PaymentIdentity, Receipt, Salt};

pub use self::code::Link;
use crate::call::{CONCURRENT_READ_COUNT, Call};
use crate::chain::build_transfer;
use crate::identifier::{LINK_PREFIX, parse_salt};
use crate::pipeline::BatchEnd;
use crate::{
    AccountView, Engine, Error, ExecutedAction, Failure, Kind, MemoryStore, Method, OnEvent,
    Outcome, Payee, Plan, Quote, Record, Report, Request, Signer, State, Store, Terms, Transport,
};

/// The link's amount follows it, so that a restored wallet can derive the link under any fees.
const FUNDING_REFERENCE: &str = "payment link of ";
const COLLECTION_REFERENCE: &str = "collects a payment link";
/// A tag follows it, which only the link's creator can compute.
const CANCELLATION_REFERENCE: &str = "cancels a payment link ";
const EXIT_KEY: &str = "payment link";

#[derive(Clone, Debug, Default)]
pub struct LinkRequest {
    /// What the collector receives. The sender pays all fees.
    pub amount: Amount,
    /// Equal keys and amounts give one link. The engine generates a key if there is none.
    pub key: Option<String>,
    /// Whether a request without a key is a new link even if an equal one is unfinished.
    pub allows_equal: bool,
}

/// `Collected` and `Cancelled` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    /// The link's account does not hold its amount.
    Unfunded,
    Open,
    /// `recipient` is `None` unless one transfer has paid the whole amount, as after an exit.
    Collected {
        recipient: Option<Address>,
    },
    Cancelled,
}

#[derive(Clone, Debug)]
pub struct LinkStatus {
    pub link: Link,
    /// Whether this wallet has created it, and so can cancel it.
    pub is_own: bool,
    pub state: LinkState,
}

/// The result of collecting or cancelling.
#[derive(Debug)]
#[must_use = "the outcome may be open or failed"]
pub struct LinkReport {
    pub status: LinkStatus,
    /// `Paid` means that this wallet has the funds. After `Open`, repeat the call.
    pub outcome: Outcome,
    /// Whether an earlier call may have reported the same payment. A collection is new only in the
    /// store that has made it, and until [`Engine::acknowledge_link`].
    pub is_repeat: bool,
    /// The receipt of the transfer that has decided the link.
    pub receipt: Option<Receipt>,
    /// Keeps other calls on the store from reporting the same collection as new.
    _lock: Option<Box<dyn Any + Send + Sync>>,
}

type LinkCall<'a, T> = Call<'a, MemoryStore, T, Keys>;

impl<S: Store, T: Transport, G: Signer> Engine<S, T, G> {
    /// Returns the plan of the link's funding, for [`Self::execute`]. Its fee includes the collector's.
    pub async fn prepare_link(&self, request: LinkRequest) -> Result<Plan, Error> {
        let LinkRequest { amount, key, allows_equal } = request;
        let call = self.start_call(false, &|_| {})?;
        if !call.has_identities() {
            return Err(ClientError::RequiresEra2("a payment link").into());
        }
        let total = amount.checked_add(call.compute_fee(1, 1)).filter(|_| amount > Amount::ZERO);
        let total = total.ok_or(ClientError::InvalidAmount(amount))?;
        let is_named = key.is_some();
        if !is_named && !allows_equal {
            let is_equal =
                |it: &Record| self.derive_link(it).is_some_and(|it| it.get_amount() == amount);
            call.check_unreported(is_equal).await?;
        }
        let id = key.unwrap_or_else(|| format!("{LINK_PREFIX}{}", call.generate_salt()));
        // Only a funding with a key shows its link.
        if crate::is_reserved_id(&id) {
            return Err(Error::InvalidRequest(format!(
                "the identifier is {id:?}, whose form is reserved for transfers without a name"
            )));
        }
        let network_id = self.transport.get_network_id();
        let link = Link::derive(&self.signer, network_id, IdempotencyKey::from_text(&id)?, amount);
        let (payee, reference) =
            (Payee::Account(link.get_address()), format!("{FUNDING_REFERENCE}{amount}"));
        let request = Request::new(Kind::Transfer, vec![Terms { payee, amount: total, reference }]);
        let mut plan = call.build_exclusive_plan(Request { key: Some(id), ..request }).await?;
        plan.record.is_reported &= is_named;
        if plan.quote.due_count > 0 {
            let fee = plan.quote.total.saturating_sub(amount);
            plan.quote = Quote { amount, fee, ..plan.quote };
        }
        Ok(plan)
    }

    /// Returns the link that `record` has funded. Until the funding is paid there is none to share.
    pub fn get_link(&self, record: &Record) -> Option<Link> {
        self.derive_link(record).filter(|_| matches!(record.rows[0].state, State::Paid(_)))
    }

    /// Reads the state of anyone's link, and changes nothing. Only a proof shows it as open or unfunded.
    pub async fn read_link(&self, link: &Link) -> Result<LinkStatus, Error> {
        let engine = self.open_link(link)?;
        let call = engine.start_call(false, &|_| {})?;
        Ok(self.build_status(link, self.read_proved_state(&call, link).await?.0))
    }

    /// A watcher's ledger may lack the funding or the collection, if the operators are gone.
    async fn read_proved_state(
        &self,
        call: &LinkCall<'_, T>,
        link: &Link,
    ) -> Result<(LinkState, AccountView), Error> {
        let start = call.transport.get_time();
        loop {
            match self.read_link_state(call, link).await? {
                (LinkState::Open | LinkState::Unfunded, AccountView { is_proved: false, .. }) => {}
                read => return Ok(read),
            }
            call.wait_for_retry(start, "").await.map_err(|_| Error::UnprovedLink)?;
        }
    }

    /// Like [`Self::read_link`], and takes the watchers' word that it is open, as its exit does.
    pub async fn read_unproved_link(&self, link: &Link) -> Result<LinkStatus, Error> {
        let engine = self.open_link(link)?;
        let call = engine.start_call(false, &|_| {})?;
        let state = match self.read_link_state(&call, link).await? {
            (LinkState::Unfunded, account) if !account.is_proved => {
                self.read_proved_state(&call, link).await?.0
            }
            (state, _) => state,
        };
        Ok(self.build_status(link, state))
    }

    /// Lists every link that any device of this account has funded, newest first. It reads the
    /// account's whole history. While the operators are gone, it shows what the watchers know.
    pub async fn list_links(&self) -> Result<Vec<LinkStatus>, Error> {
        let account = self.transport.read_account(true).await?;
        let call = self.start_call(false, &|_| {})?;
        let (mut end, mut links) = (call.find_next_nonce(&account).await?, Vec::new());
        while let Some(nonce) = end.checked_sub(1) {
            let page = match self.transport.count_unlogged_nonces(nonce).await? {
                0 => self.transport.list_actions(nonce).await,
                count => Ok(vec![None; count]),
            };
            let page = match page {
                // During forced progress, the nonce of an exit has no final action.
                Err(ClientError::UnknownAction { .. })
                    if self.transport.read_withdrawal(nonce, false).await?.is_some() =>
                {
                    vec![None]
                }
                result => result?,
            };
            end = end.saturating_sub(page.len() as u64);
            links.extend(page.iter().flatten().filter_map(|it| self.derive_executed_link(it)));
        }
        let mut statuses = Vec::new();
        for chunk in links.chunks(CONCURRENT_READ_COUNT) {
            statuses.extend(
                try_join_all(chunk.iter().map(|link| self.read_unproved_link(link))).await?,
            );
        }
        Ok(statuses)
    }

    /// Whether a transfer from `sender` with `reference` returns a link of this account. It needs no
    /// store, and no other sender can pass its payment off as one.
    pub fn is_link_cancellation(&self, sender: Address, reference: &str) -> bool {
        reference == self.format_cancellation_reference(sender)
    }

    fn format_cancellation_reference(&self, link_address: Address) -> String {
        let tag = self.signer.derive_secret("payment link cancellation", &link_address.0);
        format!("{CANCELLATION_REFERENCE}{}", hex::encode(&tag[..8]))
    }

    /// Moves the link's amount to this account, which need not exist. It is safe to repeat.
    /// Call [`Self::acknowledge_link`] once the user has seen the report, and before it is dropped.
    pub async fn collect_link(&self, link: &Link) -> Result<LinkReport, Error> {
        let (call, name) = (self.start_call(false, &|_| {})?, format_collection_name(link));
        let lock = call.acquire_lock(&name).await?;
        let stored_salt = self.store.load_value(&name).await?.and_then(|it| parse_salt(&it));
        let salt = stored_salt.unwrap_or_else(|| call.generate_salt());
        let target = LinkState::Collected { recipient: Some(self.address) };
        Ok(LinkReport { _lock: Some(Box::new(lock)), ..self.spend_link(link, target, salt).await? })
    }

    /// Records that the user has seen the collection of `link`. From then on it is a repeat.
    pub async fn acknowledge_link(&self, link: &Link) -> Result<(), Error> {
        Ok(self.store.save_value(&format_collection_name(link), "").await?)
    }

    /// Takes back all that an own link holds, unless it is collected first. It is safe to repeat.
    pub async fn cancel_link(&self, link: &Link) -> Result<LinkReport, Error> {
        if !link.is_created_by(&self.signer) {
            let message = "another wallet has created this link, and only that one can cancel it";
            return Err(Error::InvalidRequest(message.to_owned()));
        }
        let salt = self.start_call(false, &|_| {})?.generate_salt();
        self.spend_link(link, LinkState::Cancelled, salt).await
    }

    /// Withdraws all that the link holds by a forced exit, which needs no operator. It is safe to
    /// repeat with the same `destination`.
    pub async fn exit_link(
        &self,
        link: &Link,
        destination: OutputKey,
        on_event: OnEvent<'_>,
    ) -> Result<Report, Error> {
        let (engine, request) = self.open_link_exit(link, destination, MemoryStore::default())?;
        engine.pay(request, on_event).await
    }

    /// Returns an engine for the link's account, and the request of [`Self::exit_link`]. A program
    /// that passes its own type of `store` compiles the engine only once.
    pub fn open_link_exit<LinkStore: Store>(
        &self,
        link: &Link,
        destination: OutputKey,
        store: LinkStore,
    ) -> Result<(Engine<LinkStore, T, Keys>, Request), Error> {
        let request =
            Request::new(Kind::Exit, vec![Terms::new(Payee::Base(destination), Amount::ZERO)]);
        let request = Request { key: Some(EXIT_KEY.to_owned()), is_whole_balance: true, ..request };
        let Engine { transport, signer, .. } = self.open_link(link)?;
        Ok((Engine::new(store, transport, signer), request))
    }

    fn derive_link(&self, record: &Record) -> Option<Link> {
        match (&record.method, record.rows.as_slice()) {
            (Method::Chained { key, .. }, [row]) => self.derive_funded_link(*key, &row.terms),
            _ => None,
        }
    }

    /// Returns the link that a transfer with `terms` under `key` funds, if it funds one.
    fn derive_funded_link(&self, key: IdempotencyKey, terms: &Terms) -> Option<Link> {
        let amount = Amount(terms.reference.strip_prefix(FUNDING_REFERENCE)?.parse().ok()?);
        let link = Link::derive(&self.signer, self.transport.get_network_id(), key, amount);
        (terms.payee == Payee::Account(link.get_address())).then_some(link)
    }

    /// Returns an engine for the link's own account.
    fn open_link(&self, link: &Link) -> Result<Engine<MemoryStore, T, Keys>, Error> {
        link.check_network(self.transport.get_network_id())?;
        let keys = link.derive_keys();
        Ok(Engine::new(MemoryStore::default(), self.transport.switch_account(&keys), keys))
    }

    /// Signs the transfer that gives the link the state `target`, unless another has decided it. The
    /// report is new if the deciding transfer has `salt`.
    async fn spend_link(
        &self,
        link: &Link,
        target: LinkState,
        salt: Salt,
    ) -> Result<LinkReport, Error> {
        let engine = self.open_link(link)?;
        let call = engine.start_call(false, &|_| {})?;
        let (mut state, mut account) = self.read_link_state(&call, link).await?;
        if state == LinkState::Unfunded && !account.is_proved {
            (state, account) = self.read_proved_state(&call, link).await?;
        }
        if state == LinkState::Unfunded {
            return Err(Error::LinkUnfunded { amount: link.get_amount() });
        }
        if state == LinkState::Open && target != LinkState::Cancelled {
            self.store.save_value(&format_collection_name(link), &salt.to_string()).await?;
        }
        let start = call.transport.get_time();
        let submit = async {
            while state == LinkState::Open {
                let (amount, reference) = match target {
                    LinkState::Cancelled => (
                        account.balance.saturating_sub(call.compute_fee(1, 0)),
                        self.format_cancellation_reference(link.get_address()),
                    ),
                    _ => (link.get_amount(), COLLECTION_REFERENCE.to_owned()),
                };
                let terms = Terms { payee: Payee::Account(self.address), amount, reference };
                let action = build_transfer(&terms, Some(PaymentIdentity::Salt(salt)));
                let entropy = call.transport.generate_entropy();
                let sent =
                    call.register_action(call.sign_action(account.nonce, action, entropy).await?);
                let mut batch = call.submit_signed(vec![sent]).await;
                match (batch.included.pop(), batch.end) {
                    (Some((_, executed)), _) => {
                        state = self.classify_action(&call, link, &executed);
                        break;
                    }
                    (_, BatchEnd::Conflict(error)) => {
                        call.wait_for_retry(start, &error.to_string()).await?
                    }
                    (_, BatchEnd::Stopped(error)) => return Err(error.into()),
                    _ => {}
                }
                // A stale read may lack the funding, and must not lower the amount of a cancellation.
                let (read_state, read_account) = self.read_link_state(&call, link).await?;
                if read_state != LinkState::Unfunded {
                    (state, account) = (read_state, read_account);
                }
            }
            Ok(())
        };
        let outcome = match submit.await {
            Err(error) => Outcome::Open(error),
            Ok(()) if state == target => Outcome::Paid,
            Ok(()) if state == LinkState::Cancelled => Outcome::Failed(Failure::Cancelled),
            Ok(()) => Outcome::Failed(Failure::LinkCollected),
        };
        let progress = std::mem::take(&mut *call.progress.lock());
        let is_repeat = progress.link_identity != Some(PaymentIdentity::Salt(salt));
        let status = self.build_status(link, state);
        Ok(LinkReport { status, outcome, is_repeat, receipt: progress.receipt, _lock: None })
    }

    /// A takeover may have skipped the first nonces of the link's account.
    async fn read_link_state(
        &self,
        call: &LinkCall<'_, T>,
        link: &Link,
    ) -> Result<(LinkState, AccountView), Error> {
        let required = link.get_amount().saturating_add(call.compute_fee(1, 0));
        let mut account = call.transport.read_account(false).await?;
        // A proof may be a few seconds older than the funding.
        if account.nonce == 0 && account.balance < required {
            account = AccountView {
                is_proved: account.is_proved,
                ..call.transport.read_account(true).await?
            };
        }
        for nonce in 0..account.nonce {
            let is_unlogged = call.transport.count_unlogged_nonces(nonce).await? > 0;
            let read = if is_unlogged { Ok(None) } else { call.transport.read_nonce(nonce).await };
            let state = match read {
                Ok(Some(executed)) => self.classify_action(call, link, &executed),
                _ if call.transport.read_withdrawal(nonce, false).await?.is_some() => {
                    LinkState::Collected { recipient: None }
                }
                Ok(None) => continue,
                Err(error) => return Err(error.into()),
            };
            return Ok((state, account));
        }
        Ok((
            if account.balance >= required { LinkState::Open } else { LinkState::Unfunded },
            account,
        ))
    }

    /// Returns the state that the first action of the link's account gives it. Any holder can sign
    /// any terms, so a reference alone shows no payment to this wallet.
    fn classify_action(
        &self,
        call: &LinkCall<'_, T>,
        link: &Link,
        executed: &ExecutedAction,
    ) -> LinkState {
        call.accept_transfer(executed);
        let action = &executed.signed.action;
        if let Action::Pay(payment) = action {
            call.progress.lock().link_identity = Some(payment.identity);
        }
        let transfer = action.get_transfer().filter(|(_, amount)| *amount >= link.get_amount());
        let recipient = transfer.map(|(recipient, _)| recipient);
        let is_to_sender = recipient.is_some()
            && (recipient == Some(self.address)) == link.is_created_by(&self.signer);
        match is_to_sender && action.get_reference().starts_with(CANCELLATION_REFERENCE) {
            true => LinkState::Cancelled,
            false => LinkState::Collected { recipient },
        }
    }

    fn build_status(&self, link: &Link, state: LinkState) -> LinkStatus {
        LinkStatus { link: link.clone(), is_own: link.is_created_by(&self.signer), state }
    }
}

/// Returns the name of the lock, and of the stored salt, of this wallet's collection of `link`.
fn format_collection_name(link: &Link) -> String {
    format!("collection {}", link.get_address())
}
