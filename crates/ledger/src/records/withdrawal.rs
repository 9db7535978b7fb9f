//! Withdrawals and Payouts.

use alloc::boxed::Box;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutputKey, TransactionPosition, Txid};
use tovana_protocol::{
    Address, Amount, BaseHeight, Digest, SignedAction, Withdrawal, trailing_option,
};

/// The action that requested a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct WithdrawalId {
    pub sender: Address,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalState {
    Pending(Box<PendingWithdrawal>),
    /// `payer` is `None` if the paying transaction had no Payout tag for it.
    Paid {
        payer: Option<Address>,
        txid: Txid,
    },
    Refunded {
        reason: RefundReason,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct PendingWithdrawal {
    pub id: WithdrawalId,
    /// The number of withdrawals before this one.
    pub sequence: u64,
    pub withdrawal: Withdrawal,
    /// The imported height when it executed.
    pub created_height: BaseHeight,
    /// Whether it executed from a base transaction.
    pub is_forced: bool,
    /// The imported height when its signature was verified against the confirmed connector.
    /// From then on it does not expire in era 1. In era 2 none does.
    pub verified_height: Option<BaseHeight>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum RefundReason {
    /// A finalized transaction spent the connector and did not pay.
    ConnectorSpent,
    /// Era 1: nobody proved by `connector_deadline` that the connector confirmed.
    Expired,
}

/// One payment of a Payout, kept for a withdrawal that executes later.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PayoutRecord {
    pub payer: Address,
    pub txid: Txid,
    pub destination: OutputKey,
    pub amount: Amount,
    /// Era 1 does not record it.
    #[borsh(
        serialize_with = "trailing_option::serialize",
        deserialize_with = "trailing_option::deserialize"
    )]
    pub height: Option<BaseHeight>,
}

/// The withdrawal in which a sender named a connector.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ConnectorUse {
    pub nonce: u64,
    /// Identifies its copies, if it was posted and no segment has repeated it yet.
    pub copy_digest: Option<Digest>,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DeferredStep {
    /// The exit that was posted at this position has failed.
    ExecuteExit(TransactionPosition),
    /// The exit has executed before its account reached its nonce.
    UseExitNonce,
    /// The logged payment has failed. It has used its own nonce, or shared that of an exit.
    /// It owes `record_fee` for its recipient's account.
    ExecutePayment { has_own_nonce: bool, record_fee: Amount },
}

/// An action that a forced import has reordered, and that waits for the overtaken log.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct DeferredAction {
    pub signed: SignedAction,
    pub step: DeferredStep,
}

/// A pass retries the payments first. They have receipts, whereas anyone can post exits.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DeferredList {
    Payments,
    Exits,
}

/// The progress of the passes over the deferred actions.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetryQueue {
    /// The last import in the log before the first action. All of them expire against it.
    pub logged_height: BaseHeight,
    pub action_count: u64,
    /// The next action of the current pass.
    pub cursor: Option<(DeferredList, u64)>,
    /// The exit at which the current pass continues after it has repeated the payments.
    pub next_exit_index: Option<u64>,
    /// Whether an action may have become executable since the last pass began.
    pub needs_pass: bool,
    /// Whether an action has failed in the last pass.
    pub has_creditor: bool,
    /// The last import of the log that requests a pass.
    pub last_height: BaseHeight,
}

/// A withdrawal that executed or was deferred in a forced import.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ForcedExit {
    /// The last import in the log, which identifies the period of forced progress.
    pub logged_height: BaseHeight,
    /// Whether its nonce was its account's next.
    pub has_used_nonce: bool,
}

/// What decides the withdrawals that name a spent connector.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ConnectorSpend {
    pub txid: Txid,
    /// The output at the index of the connector's input, if it has a key.
    pub payment: Option<(OutputKey, Amount)>,
    pub payer: Option<Address>,
}

impl PendingWithdrawal {
    /// Returns what the sender was debited: the amount and the fee.
    pub fn get_total(&self) -> Amount {
        self.withdrawal.amount.saturating_add(self.withdrawal.fee)
    }
}
