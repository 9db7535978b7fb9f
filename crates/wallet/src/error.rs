//! Why a call did nothing, or why a payment is still open.

use tovana_client::ClientError;
use tovana_client::api::ErrorCode;
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, BaseHeight};

use crate::Terms;

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use the wallet's store: {0}")]
pub struct StoreError(pub String);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("the row at index {index} is invalid: {cause}")]
    InvalidRow { index: usize, cause: Box<Self> },
    #[error("a payment with several rows needs an idempotency key or a name")]
    KeyRequired,
    #[error("the equal payment {id:?} is unfinished, or has not been reported")]
    Unreported { id: String },
    #[error("the withdrawal {id:?} holds the account's next nonce; resume or cancel it first")]
    NonceHeld { id: String },
    #[error(
        "the idempotency key or name {id:?} belongs to a payment with other rows, or with another \
         payee, amount or reference"
    )]
    KeyReused { id: String },
    #[error(
        "the store shows payment {id:?} as paid, and the ledger proves that it has no such key; the \
         network may have been recreated, so move the wallet's store away"
    )]
    OtherLedger { id: String },
    #[error(
        "nonce {nonce} is an equal transfer, which a copy of this wallet may have made for one of its \
         rows; cancel it, and send only the rows that the statement lacks"
    )]
    PossibleRepeat { nonce: u64 },
    #[error(
        "a row equals the payment of {} to {} with nonce {nonce}, which has no name on the ledger, so \
         an earlier release may have paid this file",
        terms.amount, terms.payee
    )]
    UnnamedRepeat { nonce: u64, terms: Terms },
    #[error("no stored payment has the identifier {0:?}")]
    UnknownId(String),
    #[error("it has not executed, and nothing on the ledger has ended it")]
    Unexecuted,
    #[error(
        "at least one row has executed, and only a repeat with its terms or its file shows whether all have"
    )]
    Unlisted,
    #[error("it has executed, and its base transaction is not final yet")]
    Pending,
    #[error(
        "its signature expired at base height {deadline}; repeat it under its identifier as the \
         idempotency key, or cancel it"
    )]
    Expired { deadline: BaseHeight },
    #[error(
        "another withdrawal has used its connector; repeat it under its identifier as the \
         idempotency key, or cancel it"
    )]
    ConnectorUsed,
    #[error("the link does not hold its amount of {amount}; ask its sender for the link again")]
    LinkUnfunded { amount: Amount },
    #[error(
        "only the operators can prove that the name is not cancelled, and a base payment without a name \
         needs none of them: {0}"
    )]
    UnprovedKey(ClientError),
    #[error(
        "no node proves the link's account, so its state is unknown; `exit` of the link needs no proof"
    )]
    UnprovedLink,
    #[error("{0}")]
    UncertainBalance(String),
    /// A signer that needs people has given no signature.
    #[error("it is not approved: {0}")]
    Unapproved(String),
    /// A deposit without a key has ended between the merge of its coins and its certification.
    #[error(
        "transaction {txid} merges the coins for a base fee of {fee}, and a repeat uses its coin: {cause}"
    )]
    AfterMerge { txid: Txid, fee: Amount, cause: Box<Self> },
}

impl Error {
    /// Returns the API's code for the same condition, if it has one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        Some(match self {
            Self::Client(error) => return error.get_code(),
            Self::AfterMerge { cause, .. } | Self::InvalidRow { cause, .. } => {
                return cause.get_code();
            }
            Self::Store(_) | Self::OtherLedger { .. } => ErrorCode::Internal,
            Self::InvalidRequest(_) | Self::KeyRequired => ErrorCode::MalformedRequest,
            Self::Unreported { .. } | Self::PossibleRepeat { .. } | Self::UnnamedRepeat { .. } => {
                ErrorCode::DuplicatePayment
            }
            Self::KeyReused { .. } => ErrorCode::IdempotencyKeyReused,
            Self::LinkUnfunded { .. } => ErrorCode::InsufficientBalance,
            Self::UnknownId(_) => ErrorCode::NotFound,
            Self::Unexecuted
            | Self::Unlisted
            | Self::Pending
            | Self::Expired { .. }
            | Self::ConnectorUsed => ErrorCode::Timeout,
            Self::NonceHeld { .. }
            | Self::UnprovedKey(_)
            | Self::UnprovedLink
            | Self::UncertainBalance(_)
            | Self::Unapproved(_) => ErrorCode::Unavailable,
        })
    }
}
