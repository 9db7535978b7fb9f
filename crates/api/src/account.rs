//! Accounts and their history.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use tovana_ledger::PaymentRecord;
use tovana_protocol::{Address, Amount, Operation, OperationId, SideHeight, Withdrawal};

pub const DEFAULT_PAGE_ENTRIES: usize = 50;
pub const MAX_PAGE_ENTRIES: usize = 500;
pub const MAX_LISTED_ACCOUNTS: usize = 1_024;
pub const MAX_LISTED_WITHDRAWALS: usize = 4_096;

/// An account in the finalized state. An unknown address has balance 0 and nonce 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Account {
    pub address: Address,
    pub balance: Amount,
    /// The nonce of the account's next action.
    pub nonce: u64,
    /// The side block after which the node read the account.
    pub height: SideHeight,
}

/// A withdrawal that the ledger has debited, and has not seen paid or refunded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnpaidWithdrawal {
    pub nonce: u64,
    pub withdrawal: Withdrawal,
}

/// The withdrawal that named a connector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ConnectorUse {
    pub nonce: u64,
    /// If false, it was paid if the connector was spent into its payment, and otherwise refunded.
    pub is_pending: bool,
}

/// An operation that an account sent or that names it as the recipient.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HistoryEntry {
    /// The position in the log, the same at every node: 256 * segment index + operation index.
    pub position: u64,
    pub id: OperationId,
    pub height: SideHeight,
    pub timestamp_ms: u64,
    pub operation: Operation,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HistoryQuery {
    /// Lists only entries below this position.
    pub before: Option<u64>,
    /// The most entries to list: 50 by default, and at most 500.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HistoryPage {
    /// Newest first.
    pub entries: Vec<HistoryEntry>,
    /// The `before` of the next page, or null on the last page.
    pub next_before: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentQuery {
    /// Starts with the stored payments above this position. Without it, only new ones are sent.
    pub after: Option<u64>,
}
