//! The body of every response whose status is not 200.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Programs match on `code`. `message` names the field and value, and may change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[error("{message} ({code})")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

/// Codes are stable: none is renamed or removed, and new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The body, path or query does not parse.
    MalformedRequest,
    RequestTooLarge,
    NotFound,
    /// The operation is signed for another network.
    WrongNetwork,
    InvalidSignature,
    /// Another operation of the sender has executed with this nonce.
    NonceUsed,
    /// The nonce is further ahead of the account's than the mempool holds.
    NonceTooHigh,
    InsufficientBalance,
    /// The amount is zero, is out of range, or overflows.
    InvalidAmount,
    FeeTooLow,
    /// The operation breaks another rule of the ledger.
    InvalidOperation,
    InvalidDeposit,
    /// The operation or deposit has no result yet. It may still take effect.
    Timeout,
    /// The sender, coin or key has made too many requests.
    RateLimited,
    /// A queue is full.
    Overloaded,
    /// The node is catching up, has no quorum, or does not have this duty.
    Unavailable,
    Internal,
    /// A payment with the same idempotency key and terms has executed.
    DuplicatePayment,
    /// The idempotency key has been used for other payments.
    IdempotencyKeyReused,
    /// This very operation has executed from a base transaction, so it has no receipt.
    ExecutedOnBase,
    /// A takeover has dropped the block from which the client resumes.
    DroppedByTakeover,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::MalformedRequest => 400,
            Self::NotFound => 404,
            Self::NonceUsed
            | Self::DuplicatePayment
            | Self::IdempotencyKeyReused
            | Self::ExecutedOnBase
            | Self::DroppedByTakeover => 409,
            Self::RequestTooLarge => 413,
            Self::WrongNetwork
            | Self::InvalidSignature
            | Self::NonceTooHigh
            | Self::InsufficientBalance
            | Self::InvalidAmount
            | Self::FeeTooLow
            | Self::InvalidOperation
            | Self::InvalidDeposit => 422,
            Self::RateLimited => 429,
            Self::Internal => 500,
            Self::Overloaded | Self::Unavailable => 503,
            Self::Timeout => 504,
        }
    }

    /// Whether the operation's nonce is used, by that operation or by another.
    pub fn is_nonce_used(self) -> bool {
        matches!(self, Self::NonceUsed | Self::ExecutedOnBase)
    }

    /// Whether the same request may succeed later, or at another node.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::NonceTooHigh | Self::RateLimited) || self.get_http_status() >= 500
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}
