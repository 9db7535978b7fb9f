//! The errors of the public interface.

use std::io;
use std::sync::Arc;

use tovana_api::CustodyError;
use tovana_archive::ArchiveError;
use tovana_ledger::LedgerError;
use tovana_protocol::base::Txid;
use tovana_protocol::{BaseHeight, DecodeError};
use tovana_state::{ColdError, SnapshotError};

/// Why a submitted operation has no receipt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SubmitError {
    /// The operation fails on the finalized state, and this node has not passed it on.
    #[error(transparent)]
    Rejected(LedgerError),
    #[error(transparent)]
    Malformed(DecodeError),
    #[error("nonce {nonce} is too far ahead of the account's nonce {account_nonce}")]
    NonceTooFarAhead { nonce: u64, account_nonce: u64 },
    #[error("another operation with nonce {nonce} is waiting for a block")]
    NoncePending { nonce: u64 },
    /// A leader may still hold the operation, and include it if it becomes valid.
    #[error("the operation left the mempool, because it fails on the finalized state: {0}")]
    Evicted(LedgerError),
    #[error("the operation has executed from base transaction {0}, and has no receipt")]
    ExecutedOnBase(Txid),
    #[error("the operation has no receipt yet; it may still take effect")]
    Timeout,
    #[error("the mempool is full")]
    Overloaded,
    #[error(
        "the network's unsettled data is near its limit, so each base block admits fewer \
         operations, and the busiest senders are refused first; try again after the next one"
    )]
    Throttled,
    #[error("this node is catching up with the side chain, or reaches no quorum")]
    NotSynced,
    #[error("receipts are suspended: {0}")]
    ReceiptsSuspended(String),
    #[error("the operation has executed, but too few nodes have signed that they hold it: {0}")]
    NoCustody(CustodyError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Why the side chain's data cannot be read or written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("side chain database: {0}")]
    Database(Arc<fjall::Error>),
    #[error("side chain file: {0}")]
    Io(Arc<std::io::Error>),
    #[error("side chain database: {0}")]
    Decode(#[from] DecodeError),
    #[error("side chain database has no {kind} {index}")]
    Missing { kind: &'static str, index: u64 },
    #[error(
        "the log after segment {segment_count} needs the settled state of base height {height}"
    )]
    MissingResumption { segment_count: u64, height: BaseHeight },
    /// Not a fault: the node has just caught up.
    #[error("the history index is {segment_count} segments behind the log")]
    IndexBehind { segment_count: u64 },
    /// A failure of the index itself. The replica rebuilds a corrupt index.
    #[error("history index: {0}")]
    Index(Box<Self>),
    /// Not a fault: clients ask for more than the node reads at a time.
    #[error("too many requests of this kind are queued")]
    Overloaded,
    #[error("the history index is damaged, and is being rebuilt")]
    IndexDamaged,
    #[error("the headers before a takeover are being downloaded")]
    HeadersMissing,
    #[error(
        "a takeover may drop the log from segment {first_index} on; retry once this node has \
         settled the base blocks that decide it"
    )]
    Revocable { first_index: u64 },
    #[error("side chain database has lost writes to keyspace {keyspace}")]
    LostWrites { keyspace: String },
    /// The local data is intact, so this never stops the replica.
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    ColdRead(#[from] ColdError),
    #[error("base chain store: {0}")]
    Base(String),
}

/// Why a replica stopped. The node should exit, and recover from disk when it starts again.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "another process voted with this operator's key in view {view}; run only one node for each key"
    )]
    DuplicateOperator { view: u64 },
    #[error("replica task {task} stopped: {reason}")]
    Task { task: &'static str, reason: String },
}

impl StoreError {
    /// Whether stored data is damaged or missing, as opposed to a failure of the device.
    pub(crate) fn is_corruption(&self) -> bool {
        match self {
            Self::Database(error) => tovana_chain::is_corruption(error),
            Self::Index(cause) => cause.is_corruption(),
            Self::Decode(_) | Self::Missing { .. } | Self::LostWrites { .. } => true,
            _ => false,
        }
    }

    /// Whether background work has failed, for a cause that the library does not report.
    pub(crate) fn is_poisoned(&self) -> bool {
        match self {
            Self::Database(cause) => matches!(**cause, fjall::Error::Poisoned),
            Self::Index(cause) => cause.is_poisoned(),
            _ => false,
        }
    }

    /// Whether the database itself found the damage. A quorum can certify an undecodable operation,
    /// and a rollback can remove a row during a read.
    pub(crate) fn is_corrupt_table(&self) -> bool {
        matches!(self, Self::Database(_)) && self.is_corruption()
    }
}

/// Whether the device or the process failed, so that `error` says nothing about a file's content.
pub(crate) fn may_be_transient(error: &io::Error) -> bool {
    // The cold store moves a corrupt file aside, so the next start finds it missing.
    let is_cold_read = error.get_ref().is_some_and(|cause| cause.is::<ColdError>());
    is_cold_read || !tovana_chain::is_damaged_file(error)
}

/// Preserves what [`may_be_transient`] reads.
pub(crate) fn convert_snapshot_error(error: SnapshotError) -> io::Error {
    match error {
        SnapshotError::Io(error) => error,
        SnapshotError::Cold(error) => error.into(),
        error => io::Error::other(error),
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        Self::Database(Arc::new(error))
    }
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

impl From<tovana_chain::StoreError> for StoreError {
    fn from(error: tovana_chain::StoreError) -> Self {
        Self::Base(error.to_string())
    }
}
