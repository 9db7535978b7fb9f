//! TCP proxies between the nodes of a devnet, through which a test partitions it.
//!
//! Each node gets its own network file, in which every address is a proxy for that node alone. A
//! cut direction holds its bytes back, and delivers them late once it heals. Clients connect to
//! the nodes directly, so they see every side of a partition.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tovana_node::genesis::NETWORK_FILE_NAME;

use super::{Devnet, NodeAddresses, NodeId};

const BUFFER_BYTES: usize = 32 * 1024;

/// The sender and the receiver of bytes.
pub type Direction = (NodeId, NodeId);
type Cuts = watch::Receiver<BTreeSet<Direction>>;

/// Dropping it closes every proxy.
#[derive(Default)]
pub struct Links {
    cuts: watch::Sender<BTreeSet<Direction>>,
    proxies: JoinSet<()>,
}

impl Links {
    /// Replaces the cut directions. An empty set heals the network.
    pub fn set_cuts(&self, directions: BTreeSet<Direction>) {
        self.cuts.send_replace(directions);
    }

    /// Makes `node` use proxies from its next start. `locate` gives each peer's addresses.
    pub async fn route_node(
        &mut self,
        devnet: &Devnet,
        node: NodeId,
        locate: impl Fn(NodeId) -> NodeAddresses,
    ) -> anyhow::Result<()> {
        let network_path = self.write_network_file(devnet, node, locate).await?;
        let file_name = network_path.file_name().unwrap_or_default().to_string_lossy();
        let config_path = devnet.config.get_node_directory(node).join("node.toml");
        let config = std::fs::read_to_string(&config_path)?.replace(NETWORK_FILE_NAME, &file_name);
        Ok(std::fs::write(config_path, config)?)
    }

    /// Starts the proxies of `node`, and returns the path of a network file that names them.
    pub async fn write_network_file(
        &mut self,
        devnet: &Devnet,
        node: NodeId,
        locate: impl Fn(NodeId) -> NodeAddresses,
    ) -> anyhow::Result<PathBuf> {
        let mut network = devnet.network.clone();
        let base_address = self.start_proxy((node, NodeId::Base), locate(NodeId::Base).api).await?;
        network.base_url = format!("http://{base_address}");
        for peer in devnet.config.list_members() {
            let (address, target) = (devnet.get_address(peer), locate(peer));
            for entry in network.nodes.iter_mut().filter(|entry| entry.address == address) {
                entry.api_url =
                    format!("http://{}", self.start_proxy((node, peer), target.api).await?);
                if let Some(p2p_address) = &mut entry.p2p_address {
                    *p2p_address = self.start_proxy((node, peer), target.p2p).await?.into();
                }
            }
        }
        let path = devnet.config.get_genesis_directory().join(format!("network-{node}.toml"));
        network.save(&path)?;
        Ok(path)
    }

    async fn start_proxy(
        &mut self,
        direction: Direction,
        target: SocketAddr,
    ) -> anyhow::Result<SocketAddr> {
        let mut listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, cuts) = (listener.local_addr()?, self.cuts.subscribe());
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (client, _) = axum::serve::Listener::accept(&mut listener).await;
                connections.spawn(forward_connection(client, target, direction, cuts.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(address)
    }
}

async fn forward_connection(
    mut client: TcpStream,
    target: SocketAddr,
    (from, to): Direction,
    cuts: Cuts,
) -> anyhow::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    tokio::try_join!(
        forward_bytes(client_reader, server_writer, (from, to), cuts.clone()),
        forward_bytes(server_reader, client_writer, (to, from), cuts),
    )?;
    Ok(())
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    direction: Direction,
    mut cuts: Cuts,
) -> anyhow::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let byte_count = reader.read(&mut buffer).await?;
        cuts.wait_for(|cuts| !cuts.contains(&direction)).await?;
        if byte_count == 0 {
            return Ok(writer.shutdown().await?);
        }
        writer.write_all(&buffer[..byte_count]).await?;
    }
}
