//! What a node needs to start.

use std::net::SocketAddr;
use std::path::PathBuf;

use tovana_api::Network;
use tovana_chain::Keys;
use tovana_guard::NodeKind;
use tovana_protocol::Amount;
use tovana_replica::Tuning;
use tovana_transport::PublicCertificate;

use crate::ReplicaConfig;
use crate::genesis::read_balances_file;
use crate::replica_process::list_service_names;

pub struct Config {
    pub kind: NodeKind,
    pub network: Network,
    pub keys: Keys,
    pub data_directory: PathBuf,
    /// Gets a second copy of the data that cannot be recomputed. Keep it on another device.
    pub mirror_directory: Option<PathBuf>,
    /// Where settled history goes once it has left the local window.
    pub archive: tovana_archive::Config,
    /// See [`tovana_guard::Config::max_replay_blocks`].
    pub max_replay_blocks: u32,
    /// The space on the volume of `data_directory` that only the guard may use.
    pub disk_reserve_bytes: u64,
    /// See [`tovana_guard::Config::instant_fronting_limit`].
    pub instant_fronting_limit: Amount,
    /// See [`tovana_guard::Config::drain_limit`].
    pub drain_limit: Option<Amount>,
    /// The initial balances that genesis commits to. Unused if there are none.
    pub balances_file: PathBuf,
    /// Serves clients and peers.
    pub api_listen: SocketAddr,
    /// A public certificate and its key, for clients that do not know this node's identity.
    pub tls_file: Option<PathBuf>,
    /// Serves consensus traffic. A watcher has none.
    pub p2p_listen: Option<SocketAddr>,
    /// Serves metrics and the node's own status. Keep it off the public network.
    pub admin_listen: Option<SocketAddr>,
    pub tuning: Tuning,
    /// With these, the current executable runs a [`ReplicaProcess`](crate::ReplicaProcess).
    pub replica_arguments: Vec<String>,
}

impl Config {
    /// Writes nothing, and opens no store or port.
    pub fn validate(&self) -> anyhow::Result<()> {
        read_balances_file(&self.balances_file, &self.network.genesis.allocation)?;
        self.tls_file.as_deref().map(PublicCertificate::load).transpose()?;
        self.check_listen_addresses()?;
        self.tuning.validate().map_err(anyhow::Error::msg)?;
        self.build_guard_config().validate()
    }

    fn check_listen_addresses(&self) -> anyhow::Result<()> {
        let (api, p2p, admin) = (
            ("listen", Some(self.api_listen)),
            ("p2p_listen", self.p2p_listen),
            ("admin_listen", self.admin_listen),
        );
        for pair in [(api, p2p), (api, admin), (p2p, admin)] {
            let ((left_name, Some(left)), (right_name, Some(right))) = pair else { continue };
            let covers = |wide: SocketAddr, other: SocketAddr| {
                wide.ip() == other.ip()
                    || wide.ip().is_unspecified() && (wide.is_ipv6() || other.is_ipv4())
            };
            anyhow::ensure!(
                left.port() == 0
                    || left.port() != right.port()
                    || !(covers(left, right) || covers(right, left)),
                "{left_name} is {left} and {right_name} is {right}; expected different ports"
            );
        }
        Ok(())
    }

    pub(crate) fn build_guard_config(&self) -> tovana_guard::Config {
        tovana_guard::Config {
            kind: self.kind,
            network: self.network.clone(),
            keys: self.keys.clone(),
            data_directory: self.data_directory.clone(),
            mirror_directory: self.mirror_directory.clone(),
            archive: self.archive.clone(),
            max_replay_blocks: self.max_replay_blocks,
            disk_reserve_bytes: self.disk_reserve_bytes,
            instant_fronting_limit: self.instant_fronting_limit,
            drain_limit: self.drain_limit,
        }
    }

    pub fn build_replica_config(&self) -> ReplicaConfig {
        ReplicaConfig {
            kind: self.kind,
            network: self.network.clone(),
            identity_seed: self.keys.identity.to_seed(),
            data_directory: self.data_directory.clone().into(),
            archive: self.archive.clone(),
            balances_file: self.balances_file.clone().into(),
            api_listen: self.api_listen,
            tls_file: self.tls_file.clone().map(Into::into),
            p2p_listen: self.p2p_listen,
            tuning: self.tuning.clone(),
            fronts_instantly: self.instant_fronting_limit > Amount::ZERO,
            service_names: list_service_names(self.kind),
        }
    }
}
