//! Halts the follower once the base ledger has finalized two blocks at one height.
//!
//! The side ledger cannot undo what it imported, so a node that carried on would confirm transfers
//! of deposits that no longer exist.

use std::path::Path;
use std::sync::Arc;

use tovana_base_client::MAX_REORG_DEPTH;
use tovana_protocol::base::FinalizedBlock;
use tovana_protocol::{BaseHeight, FormatVersion, Signature, encode};
use tovana_storage::{FileAccess, write_file_atomically};

use super::block::verify_finality;
use super::state::State;
use super::sync::SyncError;
use crate::task::run_blocking;
use crate::{StoreError, ToBitcoin, ToProtocol};

/// Holds both finality records. It is outside the block store, which a repair may delete.
pub const HALT_EVIDENCE_FILE: &str = "base-finality-violation";

/// Fails if a follower in `directory` has halted.
pub(super) fn check_evidence(directory: &Path) -> Result<(), StoreError> {
    let evidence_path = directory.join(HALT_EVIDENCE_FILE);
    if evidence_path.try_exists()? {
        return Err(StoreError::FinalityViolated { evidence_path });
    }
    Ok(())
}

impl State {
    /// Compares the last height that both the follower and the base ledger have finalized. Only the
    /// finality key can cause a halt, and a wrong URL cannot.
    pub(super) async fn check_finality(self: &Arc<Self>) -> Result<(), SyncError> {
        let server_height = self.client.get_tip_height().await?.0.saturating_sub(MAX_REORG_DEPTH);
        let height = self.heights.borrow().finalized.min(BaseHeight(server_height));
        let genesis = self.fetch_finality(BaseHeight(0)).await?;
        if genesis.is_some_and(|genesis| genesis.hash == self.genesis_hash.to_protocol())
            && let Some(served) = self.fetch_finality(height).await?
        {
            let state = Arc::clone(self);
            run_blocking(move || state.compare_finality(served)).await?;
        }
        Ok(())
    }

    async fn fetch_finality(
        &self,
        height: BaseHeight,
    ) -> Result<Option<FinalizedBlock>, SyncError> {
        let finality = self.client.get_finality(height).await?.map(|record| FinalizedBlock {
            height,
            hash: record.hash.to_protocol(),
            transaction_count: record.transaction_count,
            signature: Signature(record.signature.serialize()),
        });
        Ok(finality.filter(|finality| verify_finality(finality, self.finality_key)))
    }

    fn compare_finality(&self, served: FinalizedBlock) -> Result<(), StoreError> {
        let stored = self.get_finalized_block(served.height)?.map(|block| block.finality);
        let Some(stored) = stored.filter(|stored| stored.hash != served.hash) else {
            return Ok(());
        };
        let (stored_hash, served_hash) = (stored.hash.to_bitcoin(), served.hash.to_bitcoin());
        tracing::error!(height = %served.height, %stored_hash, %served_hash, "two base blocks are final");
        let evidence_path = self.directory.join(HALT_EVIDENCE_FILE);
        let evidence = encode(&(FormatVersion::V1, stored, served));
        write_file_atomically(&evidence_path, FileAccess::Public, |file| {
            file.write_all(&evidence)
        })?;
        Err(StoreError::FinalityViolated { evidence_path })
    }
}
