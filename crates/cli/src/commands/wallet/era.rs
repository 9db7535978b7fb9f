//! Remembers an upgrade that the wallet's network file does not have.

use std::path::PathBuf;

use tovana_client::{Client, Network};
use tovana_protocol::{EraStart, FormatVersion};

use super::session::Session;
use super::store::write_json;
use crate::files::read_json;

fn get_era_path(session: &Session, network: &Network) -> PathBuf {
    let network_id = network.genesis.compute_network_id().to_string();
    session.directory.join(format!("era-{network_id:.16}.json"))
}

/// A file that cannot be read is written again by the next command that follows the network.
pub fn apply_stored_era(session: &Session, mut network: Network) -> Network {
    if network.genesis.era_2.is_none()
        && let Ok((FormatVersion::V1, start)) =
            read_json::<(_, EraStart)>(&get_era_path(session, &network))
    {
        network.genesis = network.genesis.to_upgraded(start);
    }
    network
}

/// Takes effect for the clients that are built afterwards. A command goes on after any failure,
/// because an exit must not depend on a node's answer.
pub async fn follow_upgrade(session: &Session) {
    if let Err(error) = store_new_era(session).await {
        tracing::debug!("cannot check for an upgrade: {error:#}");
    }
}

async fn store_new_era(session: &Session) -> anyhow::Result<()> {
    session.load_key_file()?;
    let client = Client::new(session.load_network()?)?.with_strict_timeout(session.get_timeout());
    let Some(network) = client.find_upgraded_network().await? else { return Ok(()) };
    write_json(
        &get_era_path(session, &network),
        &(FormatVersion::V1, network.genesis.get_era_start()),
    )
}
