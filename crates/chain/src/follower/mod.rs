//! A local copy of the base chain.
//!
//! A finalized block has a verified signature, is on disk and never changes. The up to 5 blocks
//! after it may be replaced at any time. Lookups never use the network, so they fail only with the
//! local disk, and an outage of the base ledger only stops the heights.

mod block;
mod index;
mod store;
mod sync;
mod view;

use std::path::Path;
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid};
use parking_lot::RwLock;
use tokio::sync::{SetOnce, watch};
use tovana_protocol::base::{self, OutputKey, TransactionPosition};
use tovana_protocol::{BaseHeight, Genesis};

pub use self::block::{BaseBlock, Confirmation, FinalBlock};
use self::store::Store;
use self::sync::State;
use self::view::View;
use crate::task::{TaskGuard, run_blocking};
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
    _task: Arc<TaskGuard>,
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
        let directory = directory.join("base-blocks");
        let (store, view) = run_blocking(move || open_store(&directory)).await?;
        let unindexed_height = store.get_unindexed_height()?;
        if let Some(stored) =
            store.get_block(BaseHeight(0))?.filter(|block| block.hash != genesis_hash)
        {
            return Err(StoreError::OtherGenesis { stored: stored.hash, expected: genesis_hash });
        }

        let stored_heights = view.get_heights();
        let heights =
            stored_heights.unwrap_or(Heights { tip: BaseHeight(0), finalized: BaseHeight(0) });
        let state = Arc::new(State {
            client,
            genesis_hash,
            finality_key,
            store,
            view: RwLock::new(view),
            heights: watch::Sender::new(heights),
            is_synced: watch::Sender::new(false),
            failure: SetOnce::new(),
        });
        let task = TaskGuard::spawn(Arc::clone(&state).run(unindexed_height));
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

    /// Whether the stream is connected and has reached the base ledger's tip.
    pub fn is_synced(&self) -> bool {
        *self.state.is_synced.borrow()
    }

    pub fn get_finalized_block(
        &self,
        height: BaseHeight,
    ) -> Result<Option<FinalBlock>, StoreError> {
        let cached = self.state.view.read().get_finalized(height).cloned();
        cached.map_or_else(|| self.state.store.get_block(height), |block| Ok(Some(block)))
    }

    /// Returns a finalized transaction without its witnesses, at a cost that does not depend on
    /// the size of its block.
    pub fn get_finalized_transaction(
        &self,
        position: TransactionPosition,
    ) -> Result<Option<base::Transaction>, StoreError> {
        let cached = self.state.view.read().get_finalized(position.height).cloned();
        match cached {
            Some(block) => Ok(block.strip_transaction(position.index)),
            None => self.state.store.get_transaction(position),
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
        recent.map_or_else(|| self.state.store.get_confirmation(txid), |found| Ok(Some(found)))
    }

    /// Returns the confirmation of the transaction that spends `outpoint`.
    pub fn get_spend(&self, outpoint: &OutPoint) -> Result<Option<Confirmation>, StoreError> {
        let recent = self.state.view.read().get_spend(outpoint);
        recent.map_or_else(|| self.state.store.get_spend(outpoint), |found| Ok(Some(found)))
    }

    /// Returns a confirmed transaction, with its witnesses.
    pub fn get_transaction(&self, txid: &Txid) -> Result<Option<Transaction>, StoreError> {
        self.read_transaction(txid, |transaction| Some(transaction.clone()))
    }

    /// Returns an output of a confirmed transaction, whether it is spent or not.
    pub fn get_output(&self, outpoint: &OutPoint) -> Result<Option<TxOut>, StoreError> {
        let vout = outpoint.vout as usize;
        self.read_transaction(&outpoint.txid, |transaction| transaction.output.get(vout).cloned())
    }

    fn read_transaction<T>(
        &self,
        txid: &Txid,
        read: impl FnOnce(&Transaction) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let Some(Confirmation { position, .. }) = self.get_confirmation(txid)? else {
            return Ok(None);
        };
        let index = position.index as usize;
        // A reorg between the two lookups may have replaced the block.
        let block =
            self.get_block(position.height)?.filter(|block| block.txids.get(index) == Some(txid));
        Ok(block.and_then(|block| read(&block.block.txdata[index])))
    }

    /// Completes when a write has failed. The follower then sees no more blocks.
    pub async fn wait_for_failure(&self) -> &StoreError {
        self.state.failure.wait().await
    }

    pub async fn wait_until_synced(&self) {
        wait_for_value(&self.state.is_synced, |is_synced| *is_synced).await;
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

fn open_store(directory: &Path) -> Result<(Store, View), StoreError> {
    let (store, mut view) = (Store::open(directory)?, View::default());
    let mut height = store.get_unindexed_height()?;
    while let Some(block) = store.get_block(height)? {
        view.index.insert_block(&block);
        height = height.next();
    }
    store.get_last_block()?.into_iter().for_each(|block| view.push_finalized(block));
    Ok((store, view))
}

async fn wait_for_value<T>(sender: &watch::Sender<T>, is_expected: impl FnMut(&T) -> bool) {
    sender.subscribe().wait_for(is_expected).await.expect("the caller borrows the sender");
}
