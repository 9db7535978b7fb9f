//! The wallet's copy of the watcher registry, by which it refuses a retired committee's receipts.
//! Losing it costs only time. A deposit reads the registry itself, whatever the copy's age.

use std::time::SystemTime;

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

pub async fn refresh_registry(client: &Client, files: &NetworkFiles) {
    let age = load_file(files).and_then(|file| file.read_time.elapsed().ok());
    if age.is_none_or(|age| age > MAX_REGISTRY_AGE)
        && let Err(error) = update_file(client, files).await
    {
        tracing::warn!("cannot update the wallet's copy of the watcher registry: {error:#}");
    }
}

fn load_file(files: &NetworkFiles) -> Option<RegistryFile> {
    files.load(ACCOUNT, FILE_NAME).ok().flatten()
}

async fn update_file(client: &Client, files: &NetworkFiles) -> anyhow::Result<()> {
    let Some(snapshot) =
        tokio::time::timeout(REGISTRY_READ_TIMEOUT, client.read_registry()).await??
    else {
        return Ok(());
    };
    let file = RegistryFile { read_time: SystemTime::now(), snapshot: encode(&snapshot) };
    files.save(ACCOUNT, FILE_NAME, &file)
}
