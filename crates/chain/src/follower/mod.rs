//! A local copy of the base chain.
//!
//! A finalized block has a verified signature, is on disk and never changes. The up to 5 blocks
//! after it may be replaced at any time. Lookups never use the network, so they fail only with the
//! local disk, and an outage of the base ledger only stops the heights.

mod block;
mod halt;
mod index;
mod progress;
mod repair;
mod state;
mod store;
mod sync;
mod view;

use std::path::Path;
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use tovana_protocol::base::{self, OutputKey, TransactionPosition};
use tovana_protocol::{BaseHeight, Genesis};

pub use self::block::{BaseBlock, Confirmation, FinalBlock};
pub use self::halt::HALT_EVIDENCE_FILE;
pub use self::progress::FollowerStatus;
use self::state::State;
use self::view::BlockLocation;
use crate::task::{run_blocking, spawn_critical_task};
use crate::{BaseClient, StoreError, ToBitcoin};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heights {
    pub tip: BaseHeight,
    pub finalized: BaseHeight,
}

/// Its task reconnects forever, and stops when the last clone is dropped.
#[derive(Clone)]
pub struct Follower {
    state: Arc<State>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl Follower {
    /// Returns at once if `directory` holds blocks. Otherwise waits for the base ledger.
    pub async fn start(
        client: BaseClient,
        genesis: &Genesis,
        directory: &Path,
    ) -> Result<Self, StoreError> {
        let genesis_hash = genesis.base_genesis_hash.to_bitcoin();
        Self::start_with(client, genesis_hash, genesis.base_finality_key, directory).await
    }

    pub async fn start_with(
        client: BaseClient,
        genesis_hash: BlockHash,
        finality_key: OutputKey,
        directory: &Path,
    ) -> Result<Self, StoreError> {
        Self::open_state(client, genesis_hash, finality_key, directory, true).await
    }

    /// Like [`Self::start_with`], for a process that reads no witness. The witnesses of one game
    /// take 7.7 MB.
    pub async fn start_without_witnesses(
        client: BaseClient,
        genesis_hash: BlockHash,
        finality_key: OutputKey,
        directory: &Path,
    ) -> Result<Self, StoreError> {
        Self::open_state(client, genesis_hash, finality_key, directory, false).await
    }

    async fn open_state(
        client: BaseClient,
        genesis_hash: BlockHash,
        finality_key: OutputKey,
        directory: &Path,
        keeps_witnesses: bool,
    ) -> Result<Self, StoreError> {
        let directory = directory.to_owned();
        let open =
            move || State::open(client, genesis_hash, finality_key, directory, keeps_witnesses);
        let state = Arc::new(run_blocking(open).await?);
        let stored_heights = state.view.read().get_heights();
        let task = spawn_critical_task(Arc::clone(&state).run());
        let follower = Self { state, _task: Arc::new(task) };
        if stored_heights.is_none() {
            tokio::select! {
                () = follower.wait_for_tip(BaseHeight(1)) => {}
                error = follower.wait_for_failure() => {
                    return Err(std::io::Error::other(error.to_string()).into());
                }
            }
        }
        Ok(follower)
    }

    pub fn get_client(&self) -> &BaseClient {
        &self.state.client
    }

    pub fn get_heights(&self) -> Heights {
        *self.state.heights.borrow()
    }

    pub fn get_tip_height(&self) -> BaseHeight {
        self.get_heights().tip
    }

    pub fn get_finalized_height(&self) -> BaseHeight {
        self.get_heights().finalized
    }

    /// Fires on every block and reorg.
    pub fn subscribe(&self) -> watch::Receiver<Heights> {
        self.state.heights.subscribe()
    }

    /// Whether the view is current. Otherwise a lookup may miss a spend, so nothing may be signed.
    pub fn is_synced(&self) -> bool {
        self.get_status().is_synced
    }

    /// Returns the known lag, plus one block for each block interval since the base ledger last
    /// reported its tip. Returns `None` if it has not done so since the start.
    pub fn estimate_missing_blocks(&self) -> Option<u32> {
        self.state.progress.estimate_missing_blocks()
    }

    /// Returns the base ledger's own tip, which does not advance while this follower reads old
    /// blocks. Without a recent answer, it advances by one for each block interval.
    pub fn estimate_server_tip(&self) -> BaseHeight {
        self.state.progress.estimate_server_tip()
    }

    pub fn get_status(&self) -> FollowerStatus {
        self.state.progress.get_status(*self.state.is_corrupt.borrow())
    }

    pub fn get_finalized_block(
        &self,
        height: BaseHeight,
    ) -> Result<Option<FinalBlock>, StoreError> {
        self.state.get_finalized_block(height)
    }

    /// Returns a finalized transaction without its witnesses, at a cost that does not depend on
    /// the size of its block.
    pub fn get_finalized_transaction(
        &self,
        position: TransactionPosition,
    ) -> Result<Option<base::Transaction>, StoreError> {
        let location = self.state.view.read().locate_block(position.height);
        match location {
            BlockLocation::Cached(block) => Ok(block.strip_transaction(position.index)),
            BlockLocation::Stored => {
                self.state.access_store(|store| store.get_transaction(position))
            }
            BlockLocation::Unfinalized(_) | BlockLocation::Absent => Ok(None),
        }
    }

    /// Returns a block whether it is finalized or not.
    pub fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError> {
        let unfinalized = self.state.view.read().get_unfinalized(height).cloned();
        match unfinalized {
            Some(block) => Ok(Some(block)),
            None => Ok(self.get_finalized_block(height)?.map(|block| block.contents)),
        }
    }

    pub fn list_unfinalized_blocks(&self) -> Vec<Arc<BaseBlock>> {
        self.state.view.read().unfinalized.iter().cloned().collect()
    }

    pub fn get_confirmation(&self, txid: &Txid) -> Result<Option<Confirmation>, StoreError> {
        let recent = self.state.view.read().get_confirmation(txid);
        let read_stored = || self.state.access_store(|store| store.get_confirmation(txid));
        recent.map_or_else(read_stored, |found| Ok(Some(found)))
    }

    /// Returns the confirmation of the transaction that spends `outpoint`.
    pub fn get_spend(&self, outpoint: &OutPoint) -> Result<Option<Confirmation>, StoreError> {
        let recent = self.state.view.read().get_spend(outpoint);
        let read_stored = || self.state.access_store(|store| store.get_spend(outpoint));
        recent.map_or_else(read_stored, |found| Ok(Some(found)))
    }

    /// Returns a confirmed transaction with its witnesses, at a cost that does not depend on the size
    /// of its block.
    pub fn get_transaction(&self, txid: &Txid) -> Result<Option<Transaction>, StoreError> {
        let Some(Confirmation { position, .. }) = self.get_confirmation(txid)? else {
            return Ok(None);
        };
        let read_transaction =
            |block: &BaseBlock| block.block.txdata.get(position.index as usize).cloned();
        let location = self.state.view.read().locate_block(position.height);
        let transaction = match location {
            BlockLocation::Unfinalized(block) => read_transaction(&block),
            BlockLocation::Cached(block) => read_transaction(&block),
            BlockLocation::Stored => {
                self.state.access_store(|store| store.get_transaction_with_witnesses(position))?
            }
            BlockLocation::Absent => None,
        };
        // A reorg between the two lookups may have replaced the block.
        Ok(transaction.filter(|transaction| transaction.compute_txid() == *txid))
    }

    /// Returns an output of a confirmed transaction, whether it is spent or not.
    pub fn get_output(&self, outpoint: &OutPoint) -> Result<Option<TxOut>, StoreError> {
        let transaction = self.get_transaction(&outpoint.txid)?;
        Ok(transaction.and_then(|found| found.output.into_iter().nth(outpoint.vout as usize)))
    }

    /// Completes when a write has failed, or the base ledger has replaced a finalized block. The
    /// follower then sees no more blocks.
    pub async fn wait_for_failure(&self) -> &StoreError {
        self.state.failure.wait().await
    }

    pub async fn wait_until_synced(&self) {
        self.state.progress.wait_until_synced().await;
    }

    pub async fn wait_for_tip(&self, height: BaseHeight) {
        wait_for_value(&self.state.heights, |heights| heights.tip >= height).await;
    }

    pub async fn wait_for_finalized_block(
        &self,
        height: BaseHeight,
    ) -> Result<FinalBlock, StoreError> {
        wait_for_value(&self.state.heights, |heights| heights.finalized >= height).await;
        self.get_finalized_block(height)?.ok_or(StoreError::Corrupt("base block range"))
    }

    /// Waits forever for a transaction that never confirms.
    pub async fn wait_for_finality(&self, txid: &Txid) -> Result<Confirmation, StoreError> {
        loop {
            let next_height = self.get_finalized_height().next();
            if let Some(confirmation) = self.get_confirmation(txid)?.filter(|found| found.is_final)
            {
                return Ok(confirmation);
            }
            self.wait_for_finalized_block(next_height).await?;
        }
    }
}

async fn wait_for_value<T>(sender: &watch::Sender<T>, is_expected: impl FnMut(&T) -> bool) {
    sender.subscribe().wait_for(is_expected).await.expect("the caller borrows the sender");
}
