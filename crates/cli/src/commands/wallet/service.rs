//! Opens a wallet directory for a process that keeps running.

use std::path::PathBuf;

use tovana_client::DEFAULT_TIMEOUT;
use tovana_protocol::Digest;
use tovana_wallet::SqliteEngine;

use super::era::follow_upgrade;
use super::{Options, Session};

#[derive(clap::Args)]
pub struct ServiceOptions {
    /// The directory that `tovana wallet new` has made.
    #[arg(long = "wallet", env = "TOVANA_WALLET", value_name = "DIR")]
    directory: PathBuf,
    /// The network file [default: the one given to `wallet new`]
    #[arg(long, env = "TOVANA_NETWORK", value_name = "FILE")]
    network: Option<PathBuf>,
    /// Read the passphrase from this file, not from TOVANA_PASSPHRASE or the terminal.
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Accept this committee's takeover without a third of its predecessor, or without the watchers.
    #[arg(long, env = "TOVANA_TRUST_COMMITTEE", value_name = "DIGEST", value_delimiter = ',')]
    trust_committee: Vec<Digest>,
}

impl ServiceOptions {
    /// Also returns the directory of the wallet's files for its network. No node need be up.
    pub async fn open_engine(self) -> anyhow::Result<(SqliteEngine, PathBuf)> {
        let Self { directory, network, passphrase_file, trust_committee } = self;
        let session = Session::new(Options {
            directory: Some(directory),
            network,
            passphrase_file,
            json: false,
            yes: true,
            timeout: DEFAULT_TIMEOUT,
            trust_committee,
        })?;
        session.load_key_file()?;
        session.load_network()?;
        if let Err(error) = follow_upgrade(&session).await {
            tracing::warn!("using the stored era: {}", error.root_cause());
        }
        let directory = session.get_files(&session.connect().await?).directory;
        Ok((session.open_engine().await?, directory))
    }
}
