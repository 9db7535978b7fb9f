//! A payment as the store holds it: its identifier, its rows, and the state of each row.

use std::collections::HashMap;
use std::fmt;

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tovana_client::api::ErrorCode;
use tovana_client::{IdempotencyKey, PendingDeposit};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, BaseHeight, OperationId, PaymentIdentity, Salt, Withdrawal};

use crate::chain::Chain;
use crate::identifier::is_generated_id;
use crate::{BaseFunding, Error, Kind, Terms};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub id: String,
    /// Unix time at which the payment was first stored.
    pub created_ms: u64,
    pub method: Method,
    /// A device that does not hold the payment knows only the rows that have executed.
    pub rows: Vec<Row>,
    /// The state of the rows that such a device cannot list, if it knows that there are any.
    #[serde(skip)]
    pub unlisted_state: Option<State>,
    /// Whether the user has asked to cancel it. A later call then signs no row.
    pub is_cancelling: bool,
    /// Whether the user has seen the outcome, or has chosen the identifier and so can ask again.
    pub is_reported: bool,
    /// Whether the user has asked for the whole balance, so that the rows' amounts are an estimate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_whole_balance: bool,
    /// The coin that waits for a deposit or a base payment with a key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub funding_coin: Option<OutPoint>,
}

/// How the ledgers identify a payment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// A single transfer, which has `salt` and one of the nonces from `first_nonce` on.
    Salted { first_nonce: u64, salt: Salt },
    /// Transfers that extend the hash chain of `key`.
    Chained {
        key: IdempotencyKey,
        /// For an imported payroll: the nonce from which an older wallet may have cancelled it.
        legacy_nonce: Option<u64>,
        #[serde(skip)]
        chain: Chain,
    },
    /// Imported transfers without a key. Each unpaid row is [`State::Legacy`]. An abandoned
    /// row was reported as refused, so it is only watched until its nonce is used.
    LegacyTransfers { is_abandoned: bool },
    /// Each row has an identity of its own. `fee` is what the payer of each earns.
    Withdrawal { fee: Amount, is_forced: bool },
    /// `certified` is `None` until the vaults are presigned, or if another device has deposited.
    Deposit {
        key: Option<IdempotencyKey>,
        fee: Amount,
        max_fee: Amount,
        certified: Option<Box<PendingDeposit>>,
    },
    /// `funding` is the newest version, and is `None` until it is signed.
    BasePayment {
        #[serde(default)]
        key: Option<IdempotencyKey>,
        fee: Amount,
        /// If the request had a key and no fee: the limit of a new quote at the time of signing.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        max_fee: Option<Amount>,
        funding: Option<BaseFunding>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub terms: Terms,
    pub state: State,
    /// The identity of a withdrawal, or of a transfer that has executed in a hash chain. A
    /// withdrawal of era 1 has none, and is bound to the nonce of its only attempt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<PaymentIdentity>,
}

/// Only a record on a ledger moves a row to `Paid` or `Failed`, and both are final.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It may have been signed, by this device or by another, and may execute at any time.
    Open,
    /// An open withdrawal that this device has signed with a connector.
    Attempted(Box<Attempt>),
    /// A withdrawal that the ledger has debited under `nonce`, and that waits for its Payout.
    /// `attempt` is the one that executed, if the nodes show it.
    Executed {
        nonce: u64,
        attempt: Option<Box<Attempt>>,
    },
    /// An open transfer of a released wallet, which signed it with `first_nonce` or more. `nonce`
    /// is the one under which it is signed now.
    Legacy {
        first_nonce: u64,
        nonce: Option<u64>,
        salt: Option<Salt>,
    },
    Paid(Proof),
    Failed(Failure),
}

/// Its connector and its deadline never change. The ledger executes at most one attempt of a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub withdrawal: Withdrawal,
    /// The nonce with which it is posted.
    pub nonce: u64,
    /// The base tip at its signature, from which `fronting_timeout` counts.
    pub height: BaseHeight,
    /// Whether only the nodes' word says that these terms are the wallet's. They are never signed.
    pub is_watch_only: bool,
}

/// Where the ledgers show a payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub nonce: Option<u64>,
    /// The operation of a transfer.
    pub operation_id: Option<OperationId>,
    /// The base transaction of a Payout, a deposit or a base payment.
    pub txid: Option<Txid>,
    /// What the payer of a withdrawal has earned, if the nodes show its attempt.
    pub fee: Option<Amount>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    #[error("it was cancelled")]
    Cancelled,
    #[error(
        "the payment with nonce {nonce} has the same idempotency key or name, and another payee, \
         amount or reference"
    )]
    KeyReused { nonce: u64 },
    #[error("other operations have used every nonce that it could have")]
    Superseded,
    #[error("the withdrawal was not paid, and has been refunded")]
    Refunded,
    #[error(
        "it lost its nonce, and nonce {nonce} is an equal transfer, which a copy of this wallet may \
         have made for it; send it again only if that is another payment"
    )]
    PossibleRepeat { nonce: u64 },
    #[error("the link has already been collected")]
    LinkCollected,
    /// The base ledger can never confirm the transaction.
    #[error("{message}")]
    Rejected { code: ErrorCode, message: String },
}

impl Failure {
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Cancelled | Self::Refunded => ErrorCode::InvalidOperation,
            Self::KeyReused { .. } => ErrorCode::IdempotencyKeyReused,
            Self::Superseded | Self::LinkCollected => ErrorCode::NonceUsed,
            Self::PossibleRepeat { .. } => ErrorCode::DuplicatePayment,
            Self::Rejected { code, .. } => *code,
        }
    }
}

impl State {
    /// Whether it is neither paid nor failed.
    pub fn is_open(&self) -> bool {
        !matches!(self, Self::Paid(_) | Self::Failed(_))
    }

    /// Whether it is open, and the balance has yet to pay for it.
    pub fn is_due(&self) -> bool {
        self.is_open() && !matches!(self, Self::Executed { .. })
    }

    pub fn get_attempt(&self) -> Option<&Attempt> {
        match self {
            Self::Attempted(attempt) => Some(attempt),
            Self::Executed { attempt, .. } => attempt.as_deref(),
            _ => None,
        }
    }
}

impl Row {
    pub fn new(terms: Terms) -> Self {
        Self { terms, state: State::Open, identity: None }
    }
}

impl Record {
    pub fn new(id: String, method: Method, rows: Vec<Row>) -> Self {
        let is_reported = !is_generated_id(&id);
        Self {
            id,
            created_ms: 0,
            method,
            rows,
            unlisted_state: None,
            is_cancelling: false,
            is_reported,
            is_whole_balance: false,
            funding_coin: None,
        }
    }

    pub fn get_kind(&self) -> Kind {
        match self.method {
            Method::Salted { .. } | Method::Chained { .. } | Method::LegacyTransfers { .. } => {
                Kind::Transfer
            }
            Method::Withdrawal { is_forced: false, .. } => Kind::Withdrawal,
            Method::Withdrawal { is_forced: true, .. } => Kind::Exit,
            Method::Deposit { .. } => Kind::Deposit,
            Method::BasePayment { .. } => Kind::BasePayment,
        }
    }

    /// Whether every row is paid or failed.
    pub fn is_finished(&self) -> bool {
        !self.list_states().any(State::is_open)
    }

    /// Whether [`Store::list_unfinished`](crate::Store::list_unfinished) lists it.
    pub fn needs_resume(&self) -> bool {
        !(self.is_finished() && self.is_reported)
    }

    /// Returns the transaction of a deposit or a base payment, or the Payout of the first row.
    pub fn get_txid(&self) -> Option<Txid> {
        match (&self.rows.first()?.state, &self.method) {
            (State::Paid(proof), _) => proof.txid,
            (_, Method::Deposit { certified, .. }) => {
                Some(certified.as_ref()?.list_vaults().next()?.outpoint.txid)
            }
            (_, Method::BasePayment { funding, .. }) => {
                Some(funding.as_ref()?.transaction.compute_txid().to_protocol())
            }
            _ => None,
        }
    }

    /// Returns the fee of a deposit's or a base payment's transaction.
    pub fn get_base_fee(&self) -> Option<Amount> {
        match self.method {
            Method::Deposit { fee, .. } | Method::BasePayment { fee, .. } => Some(fee),
            _ => None,
        }
    }

    /// Returns the key that the base ledger records for a deposit or a base payment.
    pub(crate) fn get_base_key(&self) -> Option<IdempotencyKey> {
        match self.method {
            Method::Deposit { key, .. } | Method::BasePayment { key, .. } => key,
            _ => None,
        }
    }

    /// Lists the ancestors of the signed base transaction that were not final, children first.
    pub(crate) fn list_ancestors(&self) -> &[Transaction] {
        match &self.method {
            Method::Deposit { certified: Some(deposit), .. } => &deposit.ancestors,
            Method::BasePayment { funding: Some(funding), .. } => &funding.ancestors,
            _ => &[],
        }
    }

    pub(crate) fn forget_transaction(&mut self) {
        match &mut self.method {
            Method::Deposit { certified, .. } => *certified = None,
            Method::BasePayment { funding, .. } => *funding = None,
            _ => {}
        }
    }

    /// Lists the base coins that no other transaction may spend while this payment is open.
    pub fn list_reserved_coins(&self) -> Vec<OutPoint> {
        match self.is_finished() {
            true => Vec::new(),
            false => self.list_signed_inputs().into_iter().chain(self.funding_coin).collect(),
        }
    }

    pub(crate) fn list_signed_inputs(&self) -> Vec<OutPoint> {
        match &self.method {
            Method::Deposit { certified: Some(deposit), .. } => {
                deposit.terms.inputs.iter().map(|input| input.to_bitcoin()).collect()
            }
            Method::BasePayment { funding: Some(funding), .. } => {
                funding.transaction.input.iter().map(|input| input.previous_output).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the nonce after that of the last paid transfer.
    pub fn get_next_nonce(&self) -> u64 {
        let get_end = |row: &Row| match row.state {
            State::Paid(Proof { nonce, operation_id: Some(_), .. }) => nonce?.checked_add(1),
            _ => None,
        };
        self.rows.iter().filter_map(get_end).max().unwrap_or(0)
    }

    pub(crate) fn list_states(&self) -> impl Iterator<Item = &State> {
        self.rows.iter().map(|row| &row.state).chain(&self.unlisted_state)
    }

    /// Whether a payment with `terms` under the key of this record is its only row. A row for the
    /// whole balance takes their amount, because each device computes its own.
    pub(crate) fn accept_terms(&mut self, terms: &Terms) -> bool {
        if let [row] = self.rows.as_mut_slice()
            && self.is_whole_balance
            && row.state.is_open()
            && row.terms.amount != terms.amount
            && (row.terms.payee, &row.terms.reference) == (terms.payee, &terms.reference)
        {
            row.terms.amount = terms.amount;
            self.forget_transaction();
        }
        self.rows.iter().all(|row| row.terms == *terms)
    }

    /// Ends each row that has not executed.
    pub(crate) fn fail_due_rows(&mut self, failure: &Failure) {
        let states = self.rows.iter_mut().map(|row| &mut row.state).chain(&mut self.unlisted_state);
        for state in states.filter(|state| state.is_due()) {
            *state = State::Failed(failure.clone());
        }
    }

    /// A withdrawal and an exit count as one kind.
    pub(crate) fn has_kind_of(&self, other: &Self) -> bool {
        let merge_exit = |kind| if kind == Kind::Exit { Kind::Withdrawal } else { kind };
        merge_exit(self.get_kind()) == merge_exit(other.get_kind())
    }

    /// Returns this record with its rows in the order of `requested`. Fails unless both have the
    /// same terms, because a payment is immutable under its identifier.
    pub(crate) fn match_rows(mut self, requested: &Self) -> Result<Self, Error> {
        let is_comparable = self.rows.len() == requested.rows.len() && self.has_kind_of(requested);
        let mut groups = HashMap::<_, Vec<_>>::new();
        for row in self.rows.into_iter().rev() {
            groups.entry(row.terms.clone()).or_default().push(row);
        }
        let rows: Option<_> =
            requested.rows.iter().map(|row| groups.get_mut(&row.terms)?.pop()).collect();
        self.rows =
            rows.filter(|_| is_comparable).ok_or(Error::KeyReused { id: self.id.clone() })?;
        Ok(self)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, id) = (self.get_kind(), &self.id);
        match self.rows.as_slice() {
            [] => write!(formatter, "payment {id:?}"),
            [Row { terms, .. }] if kind == Kind::Deposit => {
                write!(formatter, "{kind} {id:?} of {}", terms.amount)
            }
            [Row { terms, .. }] => {
                write!(formatter, "{kind} {id:?} of {} to {}", terms.amount, terms.payee)
            }
            rows => write!(formatter, "{kind} {id:?} with {} rows", rows.len()),
        }
    }
}
