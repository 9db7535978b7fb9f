//! Failures of the local copy of the base chain.

use std::path::PathBuf;

use bitcoin::BlockHash;
use tovana_storage::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("base block store failed: {0}")]
    Blocks(#[from] fjall::Error),
    #[error("broadcast store failed: {0}")]
    Broadcasts(#[from] StorageError),
    #[error("file system operation failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("a stored {0} is corrupt")]
    Corrupt(&'static str),
    #[error("the base block store has genesis block {stored}; expected {expected}")]
    OtherGenesis { stored: BlockHash, expected: BlockHash },
    #[error(
        "halted: the base ledger replaced a finalized block, so deposits and payouts may have been \
         reversed. Its operator must restore the original chain; then delete {} and restart this node",
        evidence_path.display()
    )]
    FinalityViolated { evidence_path: PathBuf },
}

impl StoreError {
    /// Whether the files are damaged, so that deleting them loses nothing.
    pub(crate) fn is_corruption(&self) -> bool {
        match self {
            Self::Blocks(error) => crate::is_corruption(error),
            error => matches!(error, Self::Corrupt(_)),
        }
    }

    /// Whether a new copy of the files may help, as for corruption or a bad sector.
    pub(crate) fn needs_new_copy(&self) -> bool {
        const EIO: i32 = 5;
        match self {
            Self::Blocks(
                fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)),
            ) if error.raw_os_error() == Some(EIO) => true,
            error => error.is_corruption(),
        }
    }
}
