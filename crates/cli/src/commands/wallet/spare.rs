//! The wallet's spare connector, which saves its next withdrawal a wait of 6 base blocks.

use std::time::Duration;

use tovana_client::{SpareConnector, Wallet};

use super::store::{ACCOUNT, Store};

const FILE_NAME: &str = "spare_connector";
/// No command fails, or takes much longer, for lack of a spare.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub fn load_spare(store: &Store) -> anyhow::Result<Option<SpareConnector>> {
    store.load(ACCOUNT, FILE_NAME)
}

/// The caller holds the store's lock.
pub fn save_spare(store: &Store, spare: &SpareConnector) -> anyhow::Result<()> {
    store.save(ACCOUNT, FILE_NAME, spare)
}

/// Makes sure that the wallet has a spare, and that a node has been asked to create it.
pub async fn ensure_spare(wallet: &Wallet, store: &Store) {
    let request = async {
        let lock = store.lock().await?;
        let spare = match load_spare(store)? {
            Some(spare) => spare,
            None => {
                let spare = SpareConnector::generate(wallet.clone().get_next_nonce().await?);
                save_spare(store, &spare)?;
                spare
            }
        };
        drop(lock);
        anyhow::Ok(wallet.request_spare_connector(&spare).await?)
    };
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        tracing::debug!("cannot request a spare connector: {error:#}");
    }
}
