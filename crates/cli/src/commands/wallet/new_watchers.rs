//! Remembers the cosigning watchers that the wallet's network file does not have.

use std::path::PathBuf;
use std::time::Duration;

use tovana_client::{Client, Network, NodeEntry};
use tovana_protocol::FormatVersion;

use super::files::write_json;
use super::registry::{restore_registry, update_registry};
use super::session::Session;
use crate::files::read_json;

/// A payment must not wait longer for the base ledger.
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(5);

fn get_watchers_path(session: &Session, network: &Network) -> PathBuf {
    let network_id = network.genesis.compute_network_id().to_string();
    session.directory.join(format!("watchers-{network_id:.16}.json"))
}

fn load_watchers(session: &Session, network: &Network) -> Vec<NodeEntry> {
    read_json(&get_watchers_path(session, network))
        .map_or_else(|_| Vec::new(), |(FormatVersion::V1, watchers)| watchers)
}

pub fn apply_stored_watchers(session: &Session, mut network: Network) -> Network {
    let mut watchers = load_watchers(session, &network);
    watchers.retain(|watcher| network.find_node(&watcher.address).is_none());
    network.nodes.extend(watchers);
    network
}

/// Reads the registry whatever the age of its copy.
pub async fn update_watchers(session: &Session) -> anyhow::Result<()> {
    session.load_key_file()?;
    let client = Client::new(session.load_network()?)?.with_timeout(Duration::ZERO);
    let files = session.get_files(&client);
    restore_registry(&client, &files);
    // After a failed read, the stored copy may still name a new watcher.
    update_registry(&client, &files, REGISTRY_TIMEOUT).await.ok();
    store_new_watchers(session, &client).await
}

/// Stores the watchers that the registry of `client` has, and its network lacks.
pub async fn store_new_watchers(session: &Session, client: &Client) -> anyhow::Result<()> {
    let (network, found) = (client.get_network(), client.find_new_watchers().await);
    if found.is_empty() {
        return Ok(());
    }
    let watchers = [load_watchers(session, network), found].concat();
    write_json(&get_watchers_path(session, network), &(FormatVersion::V1, watchers))
}
