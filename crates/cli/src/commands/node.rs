//! `tovana operator` and `tovana watcher`.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use rustix::fs::{Access, access, statvfs};
use serde::Deserialize;
use tovana_archive::Location;
use tovana_client::Network;
use tovana_guard::disk_space::DEFAULT_RESERVE_BYTES;
use tovana_guard::settlement::DEFAULT_MAX_REPLAY_BLOCKS;
use tovana_node::genesis::BALANCES_FILE_NAME;
use tovana_node::{Config, Node, NodeKind, ReplicaProcess, Tuning};
use tovana_protocol::{Amount, Role};

use crate::files::read_toml;
use crate::node_key::unlock_keys;
use crate::output::print_result;
use crate::process::{self, wait_for_shutdown};

const PURGE_DELAY_MS: std::ffi::c_long = 100;
const FORCED_PURGE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file with any of the options below, such as `data_dir = "data"`. Its paths are
    /// relative to the file, and flags override it.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    /// Check the options and the files that they name, then exit. Safe beside a running node.
    #[arg(long)]
    check: bool,
    /// Run one of the harness's misbehaviours.
    #[arg(long, hide = true)]
    misbehave: Option<String>,
}

#[derive(clap::Args)]
pub struct ReplicaArguments {
    #[arg(long)]
    misbehave: Option<String>,
}

#[derive(Default, clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    /// The network.toml that `tovana genesis assemble` wrote.
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// The seed that `tovana genesis new-member` or `tovana key new` wrote.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Holds the passphrase of an encrypted key file. By default, the systemd credential
    /// tovana-passphrase does.
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Holds both ledgers, presigned transactions and dispute channels.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// An existing directory on another device, for a second copy of presigned transactions and
    /// dispute channels. A sole watcher needs one.
    #[arg(long, value_name = "DIR")]
    mirror_dir: Option<PathBuf>,
    /// The number of base blocks for which settled history stays on the local disk, before it moves
    /// to the archive [default: 2880]
    #[arg(long, value_name = "BLOCKS")]
    archive_window_blocks: Option<u32>,
    /// The number of log segments in one archived file: a power of two [default: 1024]
    #[arg(long, value_name = "COUNT")]
    archive_chunk_segments: Option<u64>,
    #[arg(skip)]
    #[serde(default)]
    archive: Vec<Location>,
    /// A node with an empty disk starts from a signed snapshot, if that skips more base blocks than
    /// this. A cosigning watcher never does [default: 2880]
    #[arg(long, value_name = "BLOCKS")]
    max_replay_blocks: Option<u32>,
    /// The space on the volume of data_dir that only the guard may use, so that a full disk stops
    /// no dispute. The replica stops when no more is left. The default is 1024.
    #[arg(long, value_name = "MIB", env = "TOVANA_DISK_RESERVE_MIB")]
    disk_reserve_mib: Option<u32>,
    /// Where to serve clients and peers.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// A PEM certificate chain and its private key, for browsers. Nodes and wallets need none.
    #[arg(long, value_name = "FILE")]
    tls_file: Option<PathBuf>,
    /// Where to serve consensus traffic. Operators only.
    #[arg(long, value_name = "IP:PORT")]
    p2p_listen: Option<SocketAddr>,
    /// Where to serve metrics and the node's own status. Keep it private.
    #[arg(long, value_name = "IP:PORT")]
    admin_listen: Option<SocketAddr>,
    /// Pay a withdrawal at once, without waiting 6 blocks for a final checkpoint, if at most AMOUNT
    /// then awaits settlement. A quorum's fork can take that amount. Operators only [default: 0]
    #[arg(long, value_name = "AMOUNT")]
    instant_fronting_limit: Option<Amount>,
    /// The most to lock in Claims for the vaults of a signer that has been unavailable for a day.
    /// Operators only [default: a quarter of the spare capital, up to max_vault_amount]
    #[arg(long, value_name = "AMOUNT")]
    drain_limit: Option<Amount>,
    #[arg(skip)]
    #[serde(default)]
    tuning: Tuning,
}

pub async fn run(
    kind: NodeKind,
    arguments: Arguments,
    process: &process::Arguments,
) -> anyhow::Result<()> {
    // A guard allocates in bursts, on threads that then idle and never run a delayed purge.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    // A huge page is returned only when all of it is free. The replica process inherits this.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
    let mut options = arguments.options;
    if let Some(path) = &arguments.config {
        options = options.merge_file(path)?;
    }
    let mut replica_arguments = process.build_replica_arguments();
    replica_arguments.extend(arguments.misbehave.iter().map(|name| format!("--misbehave={name}")));
    let config = options.build_config(kind, replica_arguments)?;
    check_role(&config)?;
    if arguments.check {
        config.validate()?;
        check_directories(&config)?;
        let addresses = [
            ("listen", Some(config.api_listen)),
            ("p2p_listen", config.p2p_listen),
            ("admin_listen", config.admin_listen),
        ];
        check_listen_hosts(&addresses, |address| UdpSocket::bind(address).map(drop))?;
        return print_result(format!("The config of {} is valid.", config.keys.get_address()));
    }
    process::ignore_hangups()?;
    let node = match &arguments.misbehave {
        None => Node::open(config).await?,
        Some(name) => tovana_harness::misbehaviour::open_node(name, config).await?,
    };
    node.run(crate::process::flush_log, wait_for_shutdown()).await
}

pub async fn run_replica(arguments: ReplicaArguments) -> anyhow::Result<()> {
    tokio::spawn(purge_free_memory());
    process::ignore_hangups()?;
    let mut process = ReplicaProcess::connect().await?;
    if let Some(name) = &arguments.misbehave {
        tovana_harness::misbehaviour::configure_replica(name, &mut process)?;
    }
    process.run(wait_for_shutdown()).await
}

/// With no purge delay, each batch of signatures takes page faults for its tables. With a delay
/// alone, mimalloc keeps what a burst has freed (journal/allocator.md).
async fn purge_free_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    loop {
        tokio::time::sleep(FORCED_PURGE_INTERVAL).await;
        tokio::task::spawn_blocking(|| mimalloc::collect(true)).await.ok();
    }
}

impl Options {
    fn merge_file(self, path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_toml(path)?;
        let resolve = |value: Option<PathBuf>| value.map(|value| path.with_file_name(value));
        Ok(Self {
            network: self.network.or(resolve(file.network)),
            key_file: self.key_file.or(resolve(file.key_file)),
            passphrase_file: self.passphrase_file.or(resolve(file.passphrase_file)),
            data_dir: self.data_dir.or(resolve(file.data_dir)),
            mirror_dir: self.mirror_dir.or(resolve(file.mirror_dir)),
            archive_window_blocks: self.archive_window_blocks.or(file.archive_window_blocks),
            archive_chunk_segments: self.archive_chunk_segments.or(file.archive_chunk_segments),
            archive: file.archive.into_iter().map(|location| location.resolve_path(path)).collect(),
            max_replay_blocks: self.max_replay_blocks.or(file.max_replay_blocks),
            disk_reserve_mib: self.disk_reserve_mib.or(file.disk_reserve_mib),
            listen: self.listen.or(file.listen),
            tls_file: self.tls_file.or(resolve(file.tls_file)),
            p2p_listen: self.p2p_listen.or(file.p2p_listen),
            admin_listen: self.admin_listen.or(file.admin_listen),
            instant_fronting_limit: self.instant_fronting_limit.or(file.instant_fronting_limit),
            drain_limit: self.drain_limit.or(file.drain_limit),
            tuning: file.tuning,
        })
    }

    fn build_config(
        self,
        kind: NodeKind,
        replica_arguments: Vec<String>,
    ) -> anyhow::Result<Config> {
        let network_file = require_option(self.network, "network")?;
        let key_file = require_option(self.key_file, "key_file")?;
        let defaults = tovana_archive::Config::default();
        Ok(Config {
            kind,
            network: Network::load(&network_file)?,
            keys: unlock_keys(&key_file, self.passphrase_file.as_deref())?,
            data_directory: require_option(self.data_dir, "data_dir")?,
            mirror_directory: self.mirror_dir,
            archive: tovana_archive::Config {
                locations: self.archive,
                window_blocks: self.archive_window_blocks.unwrap_or(defaults.window_blocks),
                chunk_segments: self.archive_chunk_segments.unwrap_or(defaults.chunk_segments),
            },
            max_replay_blocks: self.max_replay_blocks.unwrap_or(DEFAULT_MAX_REPLAY_BLOCKS),
            disk_reserve_bytes: compute_reserve_bytes(self.disk_reserve_mib),
            instant_fronting_limit: self.instant_fronting_limit.unwrap_or_default(),
            drain_limit: self.drain_limit,
            balances_file: network_file.with_file_name(BALANCES_FILE_NAME),
            api_listen: require_option(self.listen, "listen")?,
            tls_file: self.tls_file,
            p2p_listen: match kind {
                NodeKind::Operator => Some(require_option(self.p2p_listen, "p2p_listen")?),
                NodeKind::Watcher => None,
            },
            admin_listen: self.admin_listen,
            tuning: self.tuning,
            replica_arguments,
        })
    }
}

pub(super) fn compute_reserve_bytes(disk_reserve_mib: Option<u32>) -> u64 {
    disk_reserve_mib.map_or(DEFAULT_RESERVE_BYTES, |mib| u64::from(mib) << 20)
}

/// The wrong command would start, and silently leave out the duties of the member's seat.
fn check_role(config: &Config) -> anyhow::Result<()> {
    let address = config.keys.get_address();
    match (config.network.find_node(&address).map(|node| node.role), config.kind) {
        (Some(Role::Operator), NodeKind::Watcher) => {
            bail!("key_file belongs to operator {address}; run `tovana operator`")
        }
        (Some(Role::CosigningWatcher), NodeKind::Operator) => {
            bail!("key_file belongs to watcher {address}; run `tovana watcher`")
        }
        _ => Ok(()),
    }
}

/// Is stricter than a start, which a failed mirror must not prevent.
fn check_directories(config: &Config) -> anyhow::Result<()> {
    let data_directory = std::path::absolute(&config.data_directory)?;
    ensure!(
        data_directory.exists() || !data_directory.iter().any(|name| name == "~"),
        "data_dir is {}, but only a shell expands `~`; use an absolute path",
        data_directory.display()
    );
    // The node creates `data_dir`, but neither `mirror_dir` nor an archive's directory.
    let ancestor = data_directory.ancestors().find(|path| path.exists());
    let archives = config.archive.locations.iter().map(|location| match location {
        Location::Directory(path) => ("archive", Some(path.as_path())),
        Location::S3(_) => ("archive", None),
    });
    let directories = [("data_dir", ancestor), ("mirror_dir", config.mirror_directory.as_deref())];
    for (name, path) in directories.into_iter().chain(archives) {
        let Some(path) = path else { continue };
        ensure!(path.is_dir(), "{name}: {} is not a directory", path.display());
        access(path, Access::WRITE_OK | Access::EXEC_OK)
            .with_context(|| format!("{name}: cannot write to {}", path.display()))?;
    }
    config.archive.check_distinct_copies(config.mirror_directory.as_deref())?;
    if let (Some(mirror), Ok(data)) = (&config.mirror_directory, data_directory.canonicalize()) {
        ensure!(
            !mirror.canonicalize()?.starts_with(&data),
            "mirror_dir {} resolves to a path inside data_dir {}, and would be lost with it",
            mirror.display(),
            data.display()
        );
    }
    if let Some(volume) = ancestor.map(statvfs).transpose()? {
        let volume_mib = volume.f_blocks.saturating_mul(volume.f_frsize) >> 20;
        let reserve_mib = config.disk_reserve_bytes >> 20;
        ensure!(
            reserve_mib < volume_mib,
            "disk_reserve_mib is {reserve_mib}; expected less than the {volume_mib} MiB of the \
             volume of data_dir"
        );
    }
    Ok(())
}

/// Binds each IP address with port 0, because a running node holds the configured ports.
fn check_listen_hosts(
    addresses: &[(&str, Option<SocketAddr>)],
    bind_socket: impl Fn(SocketAddr) -> io::Result<()>,
) -> anyhow::Result<()> {
    for (name, address) in addresses {
        let Some(address) = *address else { continue };
        let mut any_port = address;
        any_port.set_port(0);
        bind_socket(any_port).with_context(|| {
            format!("{name} is {address}; expected an IP address of this machine, or 0.0.0.0")
        })?;
    }
    Ok(())
}

fn require_option<T>(value: Option<T>, name: &str) -> anyhow::Result<T> {
    let flag = name.replace('_', "-");
    value.with_context(|| format!("pass --{flag}, or set {name} in the --config file"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listen_address_that_cannot_be_bound_is_named() {
        let addresses = [("listen", None), ("p2p_listen", "127.0.0.1:7001".parse().ok())];
        let refuse_socket = |address: SocketAddr| {
            assert_eq!(address.port(), 0);
            Err(io::ErrorKind::AddrNotAvailable.into())
        };
        let message = check_listen_hosts(&addresses, refuse_socket).unwrap_err().to_string();
        assert!(message.starts_with("p2p_listen is 127.0.0.1:7001; expected"), "{message}");
    }
}
