//! What a follower's handles and its task share.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bitcoin::BlockHash;
use parking_lot::RwLock;
use tokio::sync::{SetOnce, watch};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::OutputKey;

use super::progress::Progress;
use super::repair::REPAIR_DIRECTORY;
use super::store::Store;
use super::view::{BlockLocation, View};
use super::{FinalBlock, Heights, halt, wait_for_value};
use crate::remove_directory;
use crate::{BaseClient, StoreError};

pub(super) const STORE_DIRECTORY: &str = "base-blocks";

pub(super) struct State {
    pub client: BaseClient,
    pub genesis_hash: BlockHash,
    pub finality_key: OutputKey,
    pub directory: PathBuf,
    pub keeps_witnesses: bool,
    /// `None` after a repair closed the old files and failed to open the new ones. A thread that needs
    /// both locks takes this one before `view`.
    pub store: RwLock<Option<Store>>,
    pub view: RwLock<View>,
    pub heights: watch::Sender<Heights>,
    pub progress: Progress,
    /// Set from the detection of corruption to the end of its repair.
    pub is_corrupt: watch::Sender<bool>,
    pub failure: SetOnce<StoreError>,
}

impl State {
    pub fn open(
        client: BaseClient,
        genesis_hash: BlockHash,
        finality_key: OutputKey,
        directory: PathBuf,
        keeps_witnesses: bool,
    ) -> Result<Self, StoreError> {
        halt::check_evidence(&directory)?;
        let store_directory = directory.join(STORE_DIRECTORY);
        // The library panics on some corrupt files, and reports some failed reads as corruption.
        let open = || {
            let result = std::panic::catch_unwind(|| open_store(&store_directory, genesis_hash));
            result.unwrap_or(Err(StoreError::Corrupt("base block file")))
        };
        let result =
            open().or_else(|error| if error.is_corruption() { open() } else { Err(error) });
        let (store, view) = match result {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "the base block store is corrupt; downloading it again");
                remove_directory(&store_directory)?;
                open_store(&store_directory, genesis_hash)?
            }
            result => result?,
        };
        remove_directory(&directory.join(REPAIR_DIRECTORY))?;
        let heights =
            view.get_heights().unwrap_or(Heights { tip: BaseHeight(0), finalized: BaseHeight(0) });
        Ok(Self {
            client,
            genesis_hash,
            finality_key,
            directory,
            keeps_witnesses,
            store: RwLock::new(Some(store)),
            view: RwLock::new(view),
            heights: watch::Sender::new(heights),
            progress: Progress::new(heights),
            is_corrupt: watch::Sender::new(false),
            failure: SetOnce::new(),
        })
    }

    pub async fn run(self: Arc<Self>) {
        let error = tokio::select! {
            error = self.follow_across_repairs() => error,
            never = self.scrub_and_repair() => match never {},
            never = self.progress.probe_server(&self.client) => match never {},
        };
        tracing::error!(%error, "the base follower has stopped");
        self.failure.set(error).ok();
    }

    async fn follow_across_repairs(self: &Arc<Self>) -> StoreError {
        loop {
            let error = self.follow_chain().await;
            self.progress.record_disconnection();
            // The library also refuses writes after a compaction has read a corrupt file.
            let is_repairable = match &error {
                StoreError::Blocks(fjall::Error::Poisoned) => {
                    *self.is_corrupt.borrow()
                        || self.scrub_store(0).await.is_err_and(|error| error.needs_new_copy())
                }
                error => error.is_corruption(),
            };
            if !is_repairable {
                return error;
            }
            wait_for_value(&self.is_corrupt, |is_corrupt| !is_corrupt).await;
        }
    }

    /// Starts a repair if `access` finds corruption. The store stays in use until the new one is whole.
    pub fn access_store<T>(
        &self,
        access: impl FnOnce(&Store) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.use_store(access, StoreError::needs_new_copy)
    }

    /// As [`Self::access_store`], but a failed write starts no repair. It ends the follower.
    pub fn write_store(
        &self,
        write: impl FnOnce(&Store) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.use_store(write, StoreError::is_corruption)
    }

    fn use_store<T>(
        &self,
        access: impl FnOnce(&Store) -> Result<T, StoreError>,
        needs_repair: fn(&StoreError) -> bool,
    ) -> Result<T, StoreError> {
        let store = self.store.read();
        let result = store.as_ref().ok_or(StoreError::Corrupt("base block file")).and_then(access);
        if let Err(error) = &result
            && needs_repair(error)
            && !self.is_corrupt.send_replace(true)
        {
            tracing::warn!(%error, "the base block store is corrupt; downloading it again");
        }
        result
    }

    pub fn get_finalized_block(
        &self,
        height: BaseHeight,
    ) -> Result<Option<FinalBlock>, StoreError> {
        let location = self.view.read().locate_block(height);
        match location {
            BlockLocation::Cached(block) => Ok(Some(block)),
            BlockLocation::Stored => {
                self.access_store(|store| store.get_required_block(height)).map(Some)
            }
            BlockLocation::Unfinalized(_) | BlockLocation::Absent => Ok(None),
        }
    }
}

fn open_store(directory: &Path, genesis_hash: BlockHash) -> Result<(Store, View), StoreError> {
    let (store, mut view) = (Store::open(directory)?, View::default());
    if let Some(stored) = store.get_block(BaseHeight(0))?.filter(|block| block.hash != genesis_hash)
    {
        return Err(StoreError::OtherGenesis { stored: stored.hash, expected: genesis_hash });
    }
    let mut height = store.get_unindexed_height()?;
    while let Some(block) = store.get_block(height)? {
        view.index.insert_block(&block);
        height = height.next();
    }
    store.get_last_block()?.into_iter().for_each(|block| view.push_finalized(block));
    if height != view.get_first_unfinalized_height() {
        return Err(StoreError::Corrupt("base block range"));
    }
    Ok((store, view))
}
