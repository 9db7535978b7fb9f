//! The wallet's spare connector, which saves its next withdrawal a wait of 6 base blocks.

use std::ops::Range;
use std::time::Duration;

use tovana_client::{SpareConnector, Wallet};

use super::store::{ACCOUNT, Store};

const FILE_NAME: &str = "spare_connector";
/// No command fails, or takes much longer, for lack of a spare.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

fn load_spare(store: &Store) -> anyhow::Result<Option<SpareConnector>> {
    store.load(ACCOUNT, FILE_NAME)
}

fn save_spare(store: &Store, spare: &SpareConnector) -> anyhow::Result<()> {
    store.save(ACCOUNT, FILE_NAME, spare)
}

/// Removes the spare, so that no other command waits for it too. Returns it if it is usable at
/// `nonce`. The caller holds the store's lock.
pub fn take_spare(store: &Store, nonce: u64) -> anyhow::Result<Option<SpareConnector>> {
    let spare = load_spare(store)?;
    store.remove(ACCOUNT, FILE_NAME)?;
    Ok(spare.filter(|spare| spare.is_usable_at(nonce)))
}

/// Keeps the spare usable after this wallet has used `nonces` without it. The caller holds the
/// store's lock.
pub fn skip_nonces(store: &Store, nonces: Range<u64>) -> anyhow::Result<()> {
    let spare = load_spare(store)?.filter(|spare| spare.is_usable_at(nonces.start));
    let spare = spare.map(|spare| spare.skip_transfers(nonces.end - nonces.start));
    save_spare(store, &spare.unwrap_or_else(|| SpareConnector::generate(nonces.end)))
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
