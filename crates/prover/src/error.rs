//! Why settlement cannot run or replay on this node.

use std::error::Error;
use std::sync::Arc;

use tovana_protocol::{BaseHeight, Digest};
use tovana_settlement::BlockError;
use tovana_state::ColdError;
use tovana_storage::disk::FileError;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("settlement has not finished base height {0}")]
    NotSettled(BaseHeight),
    #[error("finalized base block {0} is not stored")]
    MissingBlock(BaseHeight),
    #[error("segment {index} of log {log_root} is not stored")]
    MissingSegment { log_root: Digest, index: u64 },
    #[error("this node has not replayed base height {0} yet, and no peer has supplied its state")]
    SkippedHeight(BaseHeight),
    #[error(
        "the snapshot of base height {adopted_height} from which this node started is false: its \
         own replay differs at base height {height}"
    )]
    FalseAdoption { adopted_height: BaseHeight, height: BaseHeight },
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error("{0}; check that the volume is writable and not full")]
    File(#[from] FileError),
    #[error(transparent)]
    ColdRead(#[from] ColdError),
    #[error("cannot write cold records: {0}; check that the volume is writable and not full")]
    ColdWrite(Arc<std::io::Error>),
    #[error("cannot load the genesis state: {0}")]
    Genesis(#[from] std::io::Error),
    #[error("cannot read the archive: {0}")]
    Archive(Box<dyn Error + Send + Sync>),
}

impl HistoryError {
    pub fn from_cold_write(error: std::io::Error) -> Self {
        Self::ColdWrite(Arc::new(error))
    }

    pub fn from_archive(error: impl Into<Box<dyn Error + Send + Sync>>) -> Self {
        Self::Archive(error.into())
    }
}
