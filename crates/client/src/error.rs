//! Errors of one node, and of the network as a whole.

use std::time::Duration;

use tovana_protocol::{Address, Amount, OperationId};

use crate::api::batch::MAX_BATCH_OPERATIONS;
use crate::api::{ApiError, ErrorCode};
use crate::{Conflict, VerificationError};

/// Why one node gave no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Refused(#[from] ApiError),
    #[error("{}", describe_transport_error(.0))]
    Transport(#[from] reqwest::Error),
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    #[error("invalid proof: {0}")]
    InvalidProof(#[from] VerificationError),
    #[error(
        "no proof can be verified, because the watcher registry is unreadable on the base ledger: {0}"
    )]
    UnreadableRegistry(String),
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// More nodes refused the request than may be faulty, so an honest node refused it.
    #[error(transparent)]
    Refused(ApiError),
    #[error("no node gave a valid answer in {:.1} s; last error: {last_error}", .elapsed.as_secs_f32())]
    Unavailable { elapsed: Duration, last_error: String },
    #[error(
        "operation {id} has no receipt after {timeout:?}, and may still execute; last error: \
         {last_error}"
    )]
    Unacknowledged { id: OperationId, timeout: Duration, last_error: String },
    #[error("nonce {nonce} is used by another operation, so this one can never execute")]
    Superseded { nonce: u64 },
    #[error("the nodes do not show which action used nonce {nonce}")]
    UnknownAction { nonce: u64 },
    #[error("balance {balance} is below the required {required}")]
    InsufficientBalance { balance: Amount, required: Amount },
    #[error("amount {0} is out of range; expected at least 1, and no overflow with the fee")]
    InvalidAmount(Amount),
    #[error(
        "amount {amount} exceeds the limit of {limit} for one withdrawal, which an upgrade has set \
         since it was signed; cancel it, and then repeat it"
    )]
    WithdrawalTooLarge { amount: Amount, limit: Amount },
    #[error("fee {fee} is below the minimum of {minimum}")]
    FeeTooLow { fee: Amount, minimum: Amount },
    #[error("the base ledger is congested, and the fee of {fee} would exceed the amount {amount}")]
    FeeExceedsAmount { fee: Amount, amount: Amount },
    #[error("the wallet's base coins hold {total}, which is below the required {required}")]
    InsufficientCoins { total: Amount, required: Amount },
    #[error("paying {required} takes {coin_count} base coins; one transaction spends {max_count}")]
    TooManyCoins { required: Amount, coin_count: usize, max_count: usize },
    #[error("the withdrawal with nonce {nonce} cannot execute, because an earlier one has failed")]
    Blocked { nonce: u64 },
    #[error("the statement entry at cursor {cursor} does not continue from balance {balance}")]
    InconsistentStatement { cursor: u64, balance: Amount },
    #[error(
        "a takeover has dropped the entries from cursor {cursor} on; discard those that were read, \
         and read again from that cursor, which lists each that has executed since"
    )]
    DroppedEntries { cursor: u64 },
    #[error(
        "a takeover has dropped the payments above position {after}; discard those that were \
         received, and stream again after that position, which yields each that has executed since"
    )]
    DroppedPayments { after: u64 },
    #[error(
        "account {address} has no proof against a recent root, so the side ledger has stopped or \
         this device's clock is wrong: {reason}"
    )]
    Unproved { address: Address, reason: String },
    #[error("{0} needs era 2, and this network follows the rules of era 1")]
    RequiresEra2(&'static str),
    #[error("{field} has {byte_count} bytes; expected 1 to {max_count}")]
    InvalidLength { field: &'static str, byte_count: usize, max_count: usize },
    #[error(
        "the amounts take {count} withdrawals of at most {limit}; the limit is {MAX_BATCH_OPERATIONS}"
    )]
    TooManyWithdrawals { count: u64, limit: Amount },
    #[error("the deposit cannot confirm: {0}")]
    DepositConflict(Conflict),
    #[error("the base payment cannot confirm: {0}")]
    PaymentConflict(Conflict),
    #[error(
        "it spends transaction {txid}, which the base ledger does not have; it \
         confirms if anyone broadcasts that transaction again"
    )]
    MissingParent { txid: tovana_protocol::base::Txid },
    #[error("cannot list the base coins that unfinished work has reserved")]
    ReservedCoins(#[source] std::io::Error),
    #[error(transparent)]
    Deposit(#[from] tovana_bridge::DepositError),
    #[error(transparent)]
    UnsafeVault(#[from] crate::UnsafeVault),
    #[error(transparent)]
    Recipient(#[from] tovana_keys::RecipientError),
    #[error(transparent)]
    Destination(#[from] tovana_keys::BaseAddressError),
    #[error(transparent)]
    KeySpelling(#[from] tovana_keys::KeySpellingError),
    #[error(
        "the idempotency key or name {0:?} has been used with its accents in Unicode form NFD, which \
         is another key; repeat that spelling, or choose another key for a new payment"
    )]
    DecomposedKey(String),
    #[error(transparent)]
    Base(#[from] tovana_base_client::ClientError),
    #[error("the network lists no {0}")]
    NoNodes(&'static str),
}

impl NodeError {
    pub(crate) fn from_invalid(reason: impl ToString) -> Self {
        Self::InvalidResponse(reason.to_string())
    }
}

impl ClientError {
    /// Whether repeating the same call may succeed.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unavailable { .. } | Self::Unacknowledged { .. } | Self::Unproved { .. } => true,
            Self::Base(error) => !matches!(error, tovana_base_client::ClientError::Rejected(_)),
            _ => false,
        }
    }

    /// Whether the base ledger has refused a transaction that may be valid on another chain.
    pub fn is_temporary_rejection(&self) -> bool {
        use tovana_base_client::ClientError::Rejected;
        matches!(self, Self::Base(Rejected(rejection)) if !rejection.reason.is_permanent())
    }

    /// Returns the API's code for the same condition, if it has one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(error) => Some(error.code),
            Self::Unavailable { .. } | Self::Unproved { .. } => Some(ErrorCode::Unavailable),
            Self::Unacknowledged { .. } => Some(ErrorCode::Timeout),
            Self::Superseded { .. } => Some(ErrorCode::NonceUsed),
            Self::InsufficientBalance { .. } | Self::InsufficientCoins { .. } => {
                Some(ErrorCode::InsufficientBalance)
            }
            Self::InvalidAmount(_)
            | Self::WithdrawalTooLarge { .. }
            | Self::TooManyWithdrawals { .. } => Some(ErrorCode::InvalidAmount),
            Self::DroppedEntries { .. } | Self::DroppedPayments { .. } => {
                Some(ErrorCode::DroppedByTakeover)
            }
            Self::FeeTooLow { .. } => Some(ErrorCode::FeeTooLow),
            Self::Deposit(_) | Self::DepositConflict(_) | Self::UnsafeVault(_) => {
                Some(ErrorCode::InvalidDeposit)
            }
            _ => None,
        }
    }
}

/// Adds the root cause, such as "Connection refused", which `reqwest` does not print.
fn describe_transport_error(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(std::error::Error::source(error), |cause| cause.source());
    causes.last().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}

impl From<crate::BodyError> for NodeError {
    fn from(error: crate::BodyError) -> Self {
        match error {
            crate::BodyError::Transport(error) => Self::Transport(error),
            crate::BodyError::TooLarge(_) => Self::from_invalid(error),
        }
    }
}
