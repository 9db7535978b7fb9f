//! Moves the head's cold records to disk, off the path of any receipt.
//!
//! This task only writes them. The execution of the next block then frees them.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tovana_ledger::{is_cold_record, list_old_block_keys};
use tovana_state::{ColdPolicy, ColdStore};

use crate::chain::Chain;
use crate::{StoreError, run_blocking, runtime};

/// Bounds the delay of the block that frees them.
const MAX_RECORDS_PER_EVICTION: usize = 16_384;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

pub fn open_cold_store(data_directory: &Path) -> std::io::Result<ColdStore> {
    let policy = ColdPolicy::new(is_cold_record, list_old_block_keys);
    ColdStore::open(data_directory.join("cold-ledger"), policy)
}

/// Returns only if the disk fails.
pub async fn evict_cold_records(chain: Arc<Chain>) -> StoreError {
    loop {
        let tree = chain.wait_for_view(|view| view.state.needs_eviction()).await.state.clone();
        if let Err(error) =
            run_blocking(move || tree.write_cold_records(MAX_RECORDS_PER_EVICTION)).await
        {
            return error.into();
        }
    }
}

/// Returns only if the disk fails, or a cold record is unreadable. A restart then rebuilds the state.
pub async fn maintain_cold_files(chain: Arc<Chain>) -> StoreError {
    drop(chain.wait_for_view(|view| view.state.has_cold_records()).await);
    let repeat =
        async |work: fn(&ColdStore) -> std::io::Result<()>| -> Result<Infallible, StoreError> {
            loop {
                runtime::sleep(MAINTENANCE_INTERVAL).await;
                let store = chain.executor.cold_store.clone();
                run_blocking(move || work(&store)).await?;
            }
        };
    // A merge may take minutes.
    let scrub = |store: &ColdStore| store.scrub_pages().and_then(|()| Ok(store.check_health()?));
    let Err(error) = tokio::try_join!(repeat(ColdStore::compact_files), repeat(scrub));
    error
}
