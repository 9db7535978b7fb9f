//! `tovana base`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use bitcoin::hex::FromHex;
use tovana_base::{BaseConfig, BaseNode, FinalityKey};
use tovana_transport::PublicCertificate;

use crate::files::parse_file;
use crate::process::wait_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// Block 0, Bitcoin-serialized, as hex.
    #[arg(long, value_name = "FILE")]
    genesis_block: PathBuf,
    /// The 32-byte secret that signs finality, as hex.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Holds the chain. An existing one resumes from it.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Where to serve the Esplora routes and the block stream.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// A PEM certificate chain and its private key, for browsers. Nodes and wallets need none.
    #[arg(long, value_name = "FILE")]
    tls_file: Option<PathBuf>,
    /// Where to serve mining, reorgs, congestion and the faucet. It has no authentication.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    admin_listen: SocketAddr,
    /// The time between blocks, or `manual` to mine only on request.
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_interval)]
    block_interval: BlockInterval,
}

/// The alias keeps clap from treating the flag as optional.
type BlockInterval = Option<Duration>;

fn parse_interval(text: &str) -> Result<BlockInterval, humantime::DurationError> {
    (text != "manual").then(|| humantime::parse_duration(text)).transpose()
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let genesis = read_hex_file(&arguments.genesis_block, "genesis block", |bytes| {
        Ok(bitcoin::consensus::deserialize(bytes)?)
    })?;
    let finality_key = read_hex_file(&arguments.key_file, "finality key", |bytes| {
        Ok(FinalityKey::from_secret(bytes.try_into().context("expected 32 bytes")?)?)
    })?;
    let mut node = BaseNode::start(BaseConfig {
        genesis,
        finality_key,
        data_directory: Some(arguments.data_dir),
        listen: arguments.listen,
        public_certificate: arguments
            .tls_file
            .as_deref()
            .map(PublicCertificate::load)
            .transpose()?,
        admin_listen: arguments.admin_listen,
        block_interval: arguments.block_interval,
    })
    .await?;
    tracing::info!(url = node.get_url(), admin_url = node.get_admin_url(), "base ledger started");
    tokio::select! {
        result = node.wait() => result?,
        () = wait_for_shutdown() => node.stop().await,
    }
    Ok(())
}

fn read_hex_file<T>(
    path: &Path,
    description: &str,
    decode: impl FnOnce(&[u8]) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    parse_file(path, |text| decode(&Vec::from_hex(text.trim())?))
        .with_context(|| format!("invalid {description}"))
}
