//! What a node needs to start.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use tovana_api::Network;
use tovana_chain::Keys;
use tovana_guard::NodeKind;
use tovana_replica::{Interceptor, Tuning};

pub struct Config {
    pub kind: NodeKind,
    pub network: Network,
    pub keys: Keys,
    pub data_directory: PathBuf,
    /// Gets a second copy of the data that cannot be recomputed. Keep it on another device.
    pub mirror_directory: Option<PathBuf>,
    /// The initial balances that genesis commits to. Unused if there are none.
    pub balances_file: PathBuf,
    /// Serves clients and peers.
    pub api_listen: SocketAddr,
    /// Serves consensus traffic. A watcher has none.
    pub p2p_listen: Option<SocketAddr>,
    /// Serves metrics and the node's own status. Keep it off the public network.
    pub admin_listen: Option<SocketAddr>,
    pub tuning: Tuning,
    /// Sees and may edit what consensus proposes and votes for. Only tests set it.
    pub interceptor: Option<Arc<dyn Interceptor>>,
}
