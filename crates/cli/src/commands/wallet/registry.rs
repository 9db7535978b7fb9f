//! The wallet's copy of the watcher registry, by which it refuses a retired committee's receipts.
//! Losing it costs only time. A deposit reads the registry itself, whatever the copy's age.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tovana_client::{Client, MAX_REGISTRY_AGE, REGISTRY_READ_TIMEOUT};
use tovana_protocol::{decode, encode};

use super::files::{ACCOUNT, NetworkFiles};

const FILE_NAME: &str = "watcher-registry";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegistryFile {
    read_time: SystemTime,
    #[serde(with = "hex")]
    snapshot: Vec<u8>,
}

pub fn restore_registry(client: &Client, files: &NetworkFiles) {
    if let Some(file) = load_file(files)
        && let Ok(snapshot) = decode(&file.snapshot)
    {
        client.restore_recent_registry(snapshot, file.read_time);
    }
}

/// Returns whether the copy was old, and has been replaced.
pub async fn refresh_registry(client: &Client, files: &NetworkFiles) -> bool {
    let age = load_file(files).and_then(|file| file.read_time.elapsed().ok());
    age.is_none_or(|age| age > MAX_REGISTRY_AGE)
        && (update_registry(client, files, REGISTRY_READ_TIMEOUT).await)
            .inspect_err(|error| {
                tracing::warn!("cannot update the wallet's copy of the watcher registry: {error:#}")
            })
            .is_ok()
}

fn load_file(files: &NetworkFiles) -> Option<RegistryFile> {
    files.load(ACCOUNT, FILE_NAME).ok().flatten()
}

pub async fn update_registry(
    client: &Client,
    files: &NetworkFiles,
    timeout: Duration,
) -> anyhow::Result<()> {
    let (read_time, read) = (SystemTime::now(), client.connect_and_read_registry());
    let Some(snapshot) = tokio::time::timeout(timeout, read).await?? else { return Ok(()) };
    files.save(ACCOUNT, FILE_NAME, &RegistryFile { read_time, snapshot: encode(&snapshot) })
}
