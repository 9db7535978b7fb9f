//! The base ledger as a process: a miner thread, a public port and an admin port.

mod admin_routes;
mod clock;
mod esplora;
mod faucet;
mod feed;
mod http;
mod index;
mod miner;
mod public_routes;
mod store;

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bitcoin::{Amount, Block, BlockHash, TxOut};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tovana_http_server::{ServerLimits, serve_public_router, serve_router};
use tovana_tls::server::{PublicCertificate, build_server_config};

use self::feed::Feed;
use self::http::PublicState;
use self::miner::{Command, Miner};
use crate::{AdminClient, FinalityKey, Rejection, build_genesis_block};

const MAX_QUEUED_COMMANDS: usize = 1_024;
const CORRUPTION_REMEDY: &str = "restore a copy of blocks.redb that has every finalized block";

#[derive(Clone, Debug)]
pub struct BaseConfig {
    pub genesis: Block,
    pub finality_key: FinalityKey,
    /// With `None`, the chain is kept in memory only.
    pub data_directory: Option<PathBuf>,
    pub listen: SocketAddr,
    pub admin_listen: SocketAddr,
    pub public_certificate: Option<PublicCertificate>,
    /// With `None`, blocks are mined on request only.
    pub block_interval: Option<Duration>,
}

impl BaseConfig {
    /// Free loopback ports, no disk, mining on request, a public key, and a faucet output last.
    pub fn for_test(mut allocation: Vec<TxOut>) -> Self {
        let finality_key =
            FinalityKey::from_secret([1; 32]).expect("the constant is a valid scalar");
        allocation.push(finality_key.build_faucet_output(Amount::from_sat(10u64.pow(17))));
        let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        Self {
            genesis: build_genesis_block(allocation),
            finality_key,
            data_directory: None,
            listen,
            admin_listen: listen,
            public_certificate: None,
            block_interval: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: SocketAddr, source: std::io::Error },
    #[error("block storage failed: {0}")]
    Storage(#[source] redb::Error),
    #[error("blocks.redb is corrupt: {0}; {CORRUPTION_REMEDY}")]
    CorruptStore(String),
    #[error("the chain index failed: {0}")]
    Index(#[from] fjall::Error),
    #[error("the chain index is unreadable: {0}; restart the node to rebuild it")]
    UnreadableIndex(String),
    #[error("the data directory holds the chain of genesis block {stored}; expected {expected}")]
    OtherGenesis { stored: BlockHash, expected: BlockHash },
    #[error("the stored block at height {height} is corrupt; {CORRUPTION_REMEDY}")]
    CorruptBlock { height: u32 },
    #[error("the faucet output of the genesis block is unusable: {0}")]
    Faucet(Rejection),
    #[error("the miner thread failed: {0}")]
    Miner(#[from] tokio::task::JoinError),
}

impl From<redb::Error> for NodeError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Corrupted(cause) => Self::CorruptStore(cause),
            error => Self::Storage(error),
        }
    }
}

/// A running node. Dropping it stops the node.
pub struct BaseNode {
    address: SocketAddr,
    admin_address: SocketAddr,
    commands: mpsc::SyncSender<Command>,
    miner: Option<tokio::task::JoinHandle<Result<(), NodeError>>>,
    servers: Vec<tokio::task::JoinHandle<()>>,
    /// Closes once no request holds the ledger.
    state_users: watch::Sender<()>,
}

impl BaseNode {
    /// A new chain starts with 5 blocks after block 0, so that block 0 is final at once.
    pub async fn start(config: BaseConfig) -> Result<Self, NodeError> {
        let (listener, address) = bind_listener(config.listen).await?;
        let (admin_listener, admin_address) = bind_listener(config.admin_listen).await?;
        let finality_key = config.finality_key.clone();
        let sign_digest = |digest| finality_key.endorse_tls_key(digest);
        let tls = build_server_config(sign_digest, config.public_certificate.clone());
        let miner = tokio::task::spawn_blocking(|| Miner::open(config)).await??;
        let (commands, receiver) = mpsc::sync_channel(MAX_QUEUED_COMMANDS);

        let (state_users, user) = watch::channel(());
        let state =
            PublicState::new(Arc::clone(&miner.ledger), miner.feed.subscribe(), finality_key, user);
        let public = serve_public_router(listener, public_routes::build_router(state), tls);
        let admin_router = admin_routes::build_router(commands.clone());
        let admin = serve_router(admin_listener, admin_router, ServerLimits::default());
        let servers = vec![
            tokio::spawn(serve_until_stopped(public, miner.feed.subscribe())),
            tokio::spawn(serve_until_stopped(admin, miner.feed.subscribe())),
        ];
        let miner = Some(tokio::task::spawn_blocking(move || miner.run(&receiver)));
        Ok(Self { address, admin_address, commands, miner, servers, state_users })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn get_admin_url(&self) -> String {
        format!("http://{}", self.admin_address)
    }

    pub fn get_admin(&self) -> AdminClient {
        AdminClient::new(&self.get_admin_url())
    }

    /// Returns only if the node fails, as it does on a full disk.
    pub async fn wait(&mut self) -> Result<(), NodeError> {
        let Some(miner) = &mut self.miner else { return Ok(()) };
        let result = miner.await;
        self.miner = None;
        result?
    }

    /// Returns once the data directory and the ports are released.
    pub async fn stop(mut self) {
        self.request_stop();
        if let Err(error) = self.wait().await {
            tracing::error!(%error, "base ledger failed before it stopped");
        }
        for server in self.servers.drain(..) {
            server.abort();
            // The task was either cancelled or had finished.
            let _ = server.await;
        }
        self.state_users.closed().await;
    }

    fn request_stop(&self) {
        // The send fails only if the miner has already stopped.
        let _ = self.commands.send(Command::Stop);
    }
}

impl Drop for BaseNode {
    fn drop(&mut self) {
        self.request_stop();
    }
}

async fn bind_listener(address: SocketAddr) -> Result<(TcpListener, SocketAddr), NodeError> {
    let to_error = |source| NodeError::Listen { address, source };
    let listener = TcpListener::bind(address).await.map_err(to_error)?;
    let bound_address = listener.local_addr().map_err(to_error)?;
    Ok((listener, bound_address))
}

/// Serves until the miner stops, which closes `feed`.
async fn serve_until_stopped(
    server: impl Future<Output = Infallible>,
    mut feed: watch::Receiver<Feed>,
) {
    tokio::select! {
        never = server => match never {},
        () = async { while feed.changed().await.is_ok() {} } => {}
    }
}
