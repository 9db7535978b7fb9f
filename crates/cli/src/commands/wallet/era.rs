//! Remembers an upgrade that the wallet's network file does not have, and then its new watchers.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use tovana_client::{Client, Network};
use tovana_protocol::{Era, EraStart, FormatVersion};

use super::files::write_json;
use super::new_watchers::{apply_stored_watchers, update_watchers};
use super::session::Session;
use crate::files::read_json;

const CHECK_INTERVAL: Duration = Duration::from_hours(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

fn get_era_path(session: &Session, network: &Network) -> PathBuf {
    let network_id = network.genesis.compute_network_id().to_string();
    session.directory.join(format!("era-{network_id:.16}.json"))
}

/// A file that cannot be read is written again by the next command that follows the network.
pub fn apply_stored_era(session: &Session, mut network: Network) -> Network {
    if let Ok((FormatVersion::V1, start)) =
        read_json::<(_, EraStart)>(&get_era_path(session, &network))
        && start.terms.era_parameters.get_era() > network.genesis.get_era()
    {
        network.genesis = network.genesis.to_upgraded(start);
    }
    apply_stored_watchers(session, network)
}

/// Takes effect for the clients that are built afterwards. Fails if the era is unknown.
pub async fn follow_upgrade(session: &Session) -> anyhow::Result<()> {
    let result = store_new_era(session).await;
    if let Err(error) = update_watchers(session).await {
        tracing::debug!("cannot check for new watchers: {error:#}");
    }
    result.inspect_err(|error| tracing::debug!("cannot check for an upgrade: {error:#}"))
}

/// For a command that otherwise needs only one connection. If it `needs_keys`, it fails unless the
/// nodes say whether era 1 has ended. The rules of any later era work in the following ones too.
pub async fn follow_upgrade_if_due(session: &Session, needs_keys: bool) -> anyhow::Result<()> {
    let (Ok(_), Ok(network)) = (session.load_key_file(), session.load_network()) else {
        return Ok(());
    };
    let era = network.genesis.get_era();
    if era == Era::One && needs_keys {
        return follow_upgrade(session).await;
    }
    let path = get_era_path(session, &network).with_extension("checked");
    let age = read_json::<SystemTime>(&path).ok().and_then(|time| time.elapsed().ok());
    if era.get_next().is_some()
        && age.is_none_or(|age| age > CHECK_INTERVAL)
        && write_json(&path, &SystemTime::now()).is_ok()
    {
        tokio::time::timeout(CHECK_TIMEOUT, store_new_era(session)).await.ok();
    }
    Ok(())
}

async fn store_new_era(session: &Session) -> anyhow::Result<()> {
    session.load_key_file()?;
    let client = Client::new(session.load_network()?)?.with_strict_timeout(session.timer.timeout);
    let upgraded = client.find_upgraded_network().await;
    let upgraded =
        upgraded.context("nothing was sent: cannot tell whether the network has upgraded")?;
    let Some(network) = upgraded else { return Ok(()) };
    write_json(
        &get_era_path(session, &network),
        &(FormatVersion::V1, network.genesis.get_era_start()),
    )
}
