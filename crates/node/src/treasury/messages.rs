//! The JSON bodies of the treasury routes on the admin port.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, Receipt};

use crate::membership::MembershipStatus;

pub(crate) const TREASURY_PATH: &str = "/treasury";
pub(crate) const PAYMENT_PATH: &str = "/treasury/payments";
pub(crate) const ACKNOWLEDGEMENT_PATH: &str = "/treasury/acknowledgements";
pub(crate) const KNOWN_PAYMENTS_PATH: &str = "/treasury/known-payments";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PaymentCommand {
    Send(PaymentOrder),
    Resume { id: String },
    Cancel { id: String },
    Lookup { id: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentOrder {
    pub request: PaymentRequest,
    pub idempotency_key: Option<String>,
    /// Whether it is a new payment even if it equals an unreported one.
    pub allows_equal: bool,
}

/// An `amount` that is explicitly null sends the whole balance, or all spare coins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PaymentRequest {
    Side {
        recipient: Address,
        #[serde(deserialize_with = "Deserialize::deserialize")]
        amount: Option<Amount>,
    },
    Base {
        destination: OutputKey,
        #[serde(deserialize_with = "Deserialize::deserialize")]
        amount: Option<Amount>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PaymentReport {
    pub id: String,
    pub state: PaymentState,
    /// Why it is open, or has failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// `None`, with an `amount` of 0, if neither the node nor the ledger has a payment under `id`.
    pub payee: Option<String>,
    pub amount: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Box<Receipt>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub txid: Option<Txid>,
    /// Whether an earlier command has made the payment.
    pub is_repeat: bool,
}

/// `Paid` and `Failed` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Open,
    Paid,
    Failed,
}

/// What a command needs to tell whether it repeats a payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownPayments {
    /// Receives the change of each base payment.
    pub payout_key: OutputKey,
    /// The operation identifier or txid of each of the owner's payments that the node remembers.
    pub ids: Vec<String>,
}

/// A payment that may have been made, and that no command has reported.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnreportedPayment {
    #[serde(default)]
    pub id: String,
    pub request: PaymentRequest,
    pub amount: Amount,
}

/// What a report needs besides the statement of the node's side account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Treasury {
    pub membership: MembershipStatus,
    /// The length of the side log that `membership` reflects.
    pub segment_count: u64,
    /// One for each assigned vault that is unspent at `base_height`.
    pub assignments: Vec<Holding>,
    /// The credited vaults that funded a genesis stake. A statement has no entry for them.
    pub stake_deposits: Vec<(Txid, Amount)>,
    /// The last block that `coins` and `coin_entries` reflect.
    pub base_height: BaseHeight,
    pub coins: Amount,
    pub spare_coins: Amount,
    pub coin_entries: Vec<CoinEntry>,
    #[serde(default)]
    pub unreported_payments: Vec<UnreportedPayment>,
}

/// A part of the node's capital.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub location: Location,
    pub amount: Amount,
    /// The base height at which `next_step` is expected, if that is known.
    pub due_height: Option<BaseHeight>,
    pub next_step: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum Location {
    Coins,
    /// Payouts that the side ledger has not imported.
    Fronted,
    /// The node's own deposits that the side ledger has not credited.
    Deposited,
    /// The side balance.
    Credit,
    Assigned,
    Claimed,
    /// A member's stake, or a standing watcher's bond.
    Stake,
    ChannelBonds,
}

/// The part of one base transaction's effect on the node's coins that has one cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinEntry {
    pub txid: Txid,
    pub height: BaseHeight,
    pub flow: CoinFlow,
    pub change: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoinFlow {
    Received,
    Sent,
    Payouts,
    Deposits,
    /// Repays and Releases.
    Repayments,
    ChannelBonds,
    /// Bonds that a Challenge put at risk, and what the end of a game paid.
    Disputes,
    /// Paid demands and standing leases.
    DemandsAndLeases,
    BaseFees,
}

impl Holding {
    pub fn new(location: Location, amount: Amount, next_step: impl Into<String>) -> Self {
        Self { location, amount, due_height: None, next_step: next_step.into() }
    }

    #[must_use]
    pub fn with_due_height(self, height: BaseHeight) -> Self {
        Self { due_height: Some(height), ..self }
    }
}

impl std::fmt::Display for Location {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl std::fmt::Display for CoinFlow {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
