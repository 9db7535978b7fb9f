//! Starts, stops and inspects replicas. Each has its own runtime, so stopping one ends its tasks.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tovana_archive::Archive;
use tovana_base::{BaseConfig, BaseNode};
use tovana_chain::{BaseClient, Follower};
use tovana_client::{Client, Network, NodeEntry};
use tovana_ledger::Queries;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{
    Action, Amount, Era, FormatVersion, Operation, Parameters, Receipt, Role, SignedAction,
};
use tovana_replica::{Config, ConsensusConfig, Interceptor, Peer, Replica, Tuning, build_router};

/// Only a hung test reaches it.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Cluster {
    /// The funded state that the replicas start from.
    pub ledger: TestNetwork,
    pub base: BaseNode,
    /// Where a node that starts looks for `base`.
    pub base_url: String,
    pub nodes: Vec<Node>,
    pub peers: watch::Sender<Vec<Peer>>,
    pub tuning: Tuning,
    pub archive: tovana_archive::Config,
    base_config: BaseConfig,
    directory: TempDir,
}

pub struct Node {
    pub actor: Actor,
    pub interceptor: Option<Arc<dyn Interceptor>>,
    api_address: SocketAddr,
    p2p_address: Option<SocketAddr>,
    process: Option<(Replica, Runtime)>,
}

#[track_caller]
pub fn wait_for<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move {
        let result = tokio::time::timeout(TEST_TIMEOUT, future).await;
        result.unwrap_or_else(|_| panic!("the test timed out at {caller}"))
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
    let poll = async move {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    wait_for(poll)
}

/// Skips the panic hook, by which another test of this process detects failed tasks.
pub fn fail_as_expected(message: &'static str) -> ! {
    std::panic::resume_unwind(Box::new(message))
}

/// Each node has a loopback address of its own, so nothing takes its ports while it is stopped.
fn generate_loopback_address() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

impl Cluster {
    /// Returns four operators and a watcher, all running and synced.
    pub async fn start() -> Self {
        let mut cluster = Self::configure(Parameters::default(), 4).await;
        cluster.start_all().await;
        cluster
    }

    /// Configures the operators, and a watcher after them, without starting any.
    pub async fn configure(parameters: Parameters, operator_count: u32) -> Self {
        Self::configure_era(Era::NEWEST, parameters, operator_count).await
    }

    pub async fn configure_era(era: Era, parameters: Parameters, operator_count: u32) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).try_init().ok();
        let mut ledger = TestNetwork::from_era(era, parameters, operator_count, 1);
        ledger.fund_genesis();
        let base = BaseNode::start(BaseConfig::for_test(Vec::new())).await.unwrap();
        // The funding used a base chain in memory. The real one continues from its height.
        base.get_admin().mine_blocks(ledger.get_height().0).await.unwrap();
        let mut cluster = Self {
            ledger,
            base_url: base.get_url(),
            base,
            nodes: Vec::new(),
            peers: watch::Sender::default(),
            tuning: Tuning {
                block_interval_ms: 20,
                idle_interval_ms: 60,
                min_coded_block_bytes: 1_000,
                ..Tuning::default()
            },
            archive: tovana_archive::Config::default(),
            base_config: BaseConfig::for_test(Vec::new()),
            directory: TempDir::new().unwrap(),
        };
        (0..operator_count).for_each(|index| cluster.add_node(Actor::Operator(index)));
        cluster.add_node(Actor::Watcher(0));
        cluster
    }

    pub fn add_node(&mut self, actor: Actor) {
        let host = generate_loopback_address();
        let api_address = SocketAddr::from((host, 7_000));
        let p2p_address = (!matches!(actor, Actor::Watcher(_))).then(|| (host, 7_001).into());
        let peer = Peer {
            address: actor.get_address(),
            p2p_address: p2p_address.map(tovana_api::HostPort::Socket),
            url: format!("http://{api_address}"),
        };
        self.peers.send_modify(|peers| peers.push(peer));
        self.nodes.push(Node { actor, interceptor: None, api_address, p2p_address, process: None });
    }

    pub async fn start_all(&mut self) {
        for index in 0..self.nodes.len() {
            self.start_node(index).await;
        }
        for index in 0..self.nodes.len() {
            wait_for(self.get_replica(index).wait_until_synced()).await;
        }
    }

    pub async fn start_node(&mut self, index: usize) {
        self.try_start_node(index).await.unwrap();
    }

    /// After an error, the node is stopped.
    pub async fn try_start_node(&mut self, index: usize) -> Result<(), String> {
        let (node, directory) = (&self.nodes[index], self.get_directory(index));
        let genesis_state = self.ledger.state.clone();
        let network_id = self.ledger.genesis.compute_network_id();
        let config = Config {
            genesis: Arc::new(self.ledger.genesis.clone()),
            load_genesis_state: Arc::new(move |_| Ok(genesis_state.clone())),
            data_directory: directory.clone(),
            archive: Archive::open(&self.archive, network_id, &directory, None).unwrap(),
            identity_key: node.actor.derive_key(),
            peers: self.peers.subscribe(),
            consensus: node.p2p_address.map(|listen_address| ConsensusConfig {
                key: node.actor.derive_key(),
                listen_address,
                interceptor: node.interceptor.clone(),
            }),
            tuning: self.tuning.clone(),
        };
        let (base_url, api_address) = (self.base_url.clone(), node.api_address);
        let is_base_reachable = base_url == self.base.get_url();
        let genesis_hash = self.base_config.genesis.block_hash();
        let finality_key = OutputKey(self.base_config.finality_key.get_public_key().serialize());
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.unwrap();
        let replica = runtime.spawn(async move {
            let client = BaseClient::new(&base_url);
            let base = Follower::start_with(client, genesis_hash, finality_key, &directory).await;
            let base = base.map_err(|error| error.to_string())?;
            // A replica serves only the settled log until it knows the base height.
            tokio::select! {
                () = wait_until(|| !is_base_reachable || base.estimate_missing_blocks().is_some()) => {}
                error = base.wait_for_failure() => return Err(error.to_string()),
            }
            let replica = Replica::start(config, base).await.map_err(|error| error.to_string())?;
            let listener = tokio::net::TcpListener::bind(api_address).await.unwrap();
            let listener = axum::serve::ListenerExt::tap_io(listener, |stream| {
                stream.set_nodelay(true).ok();
            });
            tokio::spawn(axum::serve(listener, build_router(replica.clone())).into_future());
            Ok(replica)
        });
        match replica.await.unwrap_or_else(|panic| Err(panic.to_string())) {
            Ok(replica) => self.nodes[index].process = Some((replica, runtime)),
            Err(error) => {
                tokio::task::spawn_blocking(move || drop(runtime)).await.unwrap();
                return Err(error);
            }
        }
        Ok(())
    }

    pub async fn stop_node(&mut self, index: usize) {
        let (replica, runtime) = self.nodes[index].process.take().expect("the node is stopped");
        wait_for(replica.stop()).await;
        tokio::task::spawn_blocking(move || drop((replica, runtime))).await.unwrap();
    }

    pub fn get_replica(&self, index: usize) -> &Replica {
        &self.nodes[index].process.as_ref().expect("the node is stopped").0
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    /// Returns a client that knows only the nodes at `indexes`.
    pub fn build_client(&self, indexes: impl IntoIterator<Item = usize>) -> Client {
        let describe = |node: &Node| NodeEntry {
            address: node.actor.get_address(),
            role: if node.p2p_address.is_some() { Role::Operator } else { Role::CosigningWatcher },
            api_url: format!("http://{}", node.api_address),
            p2p_address: node.p2p_address.map(Into::into),
        };
        let network = Network {
            version: FormatVersion::V1,
            base_url: self.base.get_url(),
            base_admin_url: None,
            currency: None,
            devnet: None,
            nodes: indexes.into_iter().map(|index| describe(&self.nodes[index])).collect(),
            genesis: self.ledger.genesis.clone(),
        };
        Client::new(network).unwrap().with_timeout(TEST_TIMEOUT)
    }

    pub fn sign(&self, actor: Actor, nonce: u64, action: Action) -> Operation {
        SignedAction::sign(&self.ledger.config.network_id, &actor.derive_key(), nonce, action)
            .into()
    }

    /// Signs a transfer from user 0 to user 1.
    pub fn sign_transfer(&self, nonce: u64, amount: u64) -> Operation {
        let (recipient, amount) = (Actor::User(1).get_address(), Amount(amount));
        self.sign(Actor::User(0), nonce, Action::Transfer { recipient, amount })
    }

    /// Executes `count` more transfers from user 0 at once, through the node at `index`.
    pub async fn execute_transfers(&self, index: usize, count: u64) -> Vec<Receipt> {
        let replica = self.get_replica(index);
        wait_for(replica.wait_until_synced()).await;
        let first = replica.get_view().state.get_account(&Actor::User(0).get_address()).nonce;
        let transfers = (first..first + count).map(|nonce| self.sign_transfer(nonce, 1));
        let receipts = transfers.map(|transfer| replica.execute(transfer));
        wait_for(futures::future::try_join_all(receipts)).await.unwrap()
    }

    /// Checks that the node at `index` proves each operation, at the position of its receipt.
    pub async fn assert_proved(&self, index: usize, receipts: &[Receipt]) {
        let replica = self.get_replica(index);
        let height = receipts.iter().map(|receipt| receipt.certified_header.header.height).max();
        wait_for(replica.wait_for_view(|view| Some(view.header.height) >= height)).await;
        let client = self.build_client([index]);
        for receipt in receipts {
            let proved =
                client.get_state_proof(receipt.operation.compute_id()).await.unwrap().proof;
            assert_eq!(proved.operation_proof, receipt.proof.operation_proof);
            assert_eq!(proved.segment_proof.leaf_index, receipt.proof.segment_proof.leaf_index);
        }
    }

    pub fn read_counter(&self, index: usize, name: &str) -> u64 {
        self.read_metric(index, &format!("{name}_total"))
    }

    pub fn read_metric(&self, index: usize, name: &str) -> u64 {
        let (mut registry, mut text) = (Registry::default(), String::new());
        self.get_replica(index).register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        let prefix = format!("side_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let processes: Vec<_> =
            self.nodes.iter_mut().filter_map(|node| node.process.take()).collect();
        let stop = || {
            for (replica, runtime) in processes {
                runtime.block_on(replica.stop());
            }
        };
        std::thread::spawn(stop).join().ok();
    }
}
