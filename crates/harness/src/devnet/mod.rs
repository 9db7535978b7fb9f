//! A network of real processes, and the faults that a test can inject into it.
//!
//! Only a devnet derives keys from a seed. Each process still reads nothing but its own key file.

mod addresses;
mod bootstrap;
mod command;
mod config;
mod files;
mod gateway;
mod links;
mod lockstep;
mod process;
mod tags;
mod upgrade;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal};
use tovana_base::AdminClient;
use tovana_chain::BaseClient;
use tovana_client::{Client, Network, NodeClient};
use tovana_protocol::{Address, SecretKey};
use tovana_transport::peer::{PeerRequest, Peers};

pub use self::addresses::{Hosts, NodeAddresses, PortBlock};
pub use self::config::{DevnetConfig, NodeId};
pub use self::gateway::{Gateway, WebhookReceiver};
pub use self::links::Links;
pub use self::lockstep::BlockConsumer;
use self::process::NodeProcess;
pub use self::process::is_process_running;

/// Dropping it kills every node.
pub struct Devnet {
    pub config: DevnetConfig,
    pub network: Network,
    pub base: BaseClient,
    pub base_admin: AdminClient,
    addresses: BTreeMap<NodeId, NodeAddresses>,
    processes: Mutex<BTreeMap<NodeId, NodeProcess>>,
    _ports: PortBlock,
}

impl Devnet {
    /// Creates or resumes the devnet, and returns once the side ledger accepts transfers.
    pub async fn start(config: DevnetConfig) -> anyhow::Result<Self> {
        let is_resumed = config.load_network()?.is_some();
        let mut devnet = Self::prepare(config).await?;
        let local_nodes = match &devnet.config.hosts {
            Some(hosts) => hosts.local_nodes.clone(),
            None => [vec![NodeId::Base], devnet.config.list_members()].concat(),
        };
        local_nodes.iter().try_for_each(|node| devnet.start_node(*node))?;
        tokio::select! {
            result = bootstrap::open_ledger(&devnet, is_resumed) => result?,
            error = devnet.wait_for_crash() => return Err(error),
        }
        if is_resumed {
            devnet.adopt_era().await?;
        }
        devnet.network.save(&devnet.config.get_network_file())?;
        Ok(devnet)
    }

    /// Creates or loads the files, and starts no process.
    pub async fn prepare(config: DevnetConfig) -> anyhow::Result<Self> {
        tokio::task::spawn_blocking(|| Self::prepare_files(config)).await?
    }

    fn prepare_files(config: DevnetConfig) -> anyhow::Result<Self> {
        let stored_network = config.load_network()?;
        if let Some(network) = &stored_network {
            for node in config.list_nodes() {
                tovana_guard::check_program(&network.genesis, &config.get_data_directory(node))?;
            }
        }
        let ports = match (&stored_network, &config.hosts) {
            (Some(network), _) => PortBlock::reserve(Some(parse_port(&network.base_url)?))?,
            (None, None) => PortBlock::reserve(None)?,
            (None, Some(_)) => PortBlock::reserve_first()?,
        };
        let nodes = [vec![NodeId::Base], config.list_nodes()].concat();
        let addresses = ports.assign_addresses(&nodes, config.hosts.as_ref())?;
        // Scripts take this file as the sign that the devnet is ready.
        let _ = std::fs::remove_file(config.get_network_file());
        let network = stored_network.map_or_else(|| config.create_files(&addresses), Ok)?;
        let base_admin = AdminClient::new(&format!("http://{}", addresses[&NodeId::Base].admin));
        Ok(Self {
            config,
            base: BaseClient::with_key(&network.base_url, network.genesis.base_finality_key),
            network,
            base_admin,
            addresses,
            processes: Mutex::default(),
            _ports: ports,
        })
    }

    pub fn get_address(&self, node: NodeId) -> Address {
        self.config.derive_keys(node).get_address()
    }

    pub fn get_listen_addresses(&self, node: NodeId) -> NodeAddresses {
        self.addresses[&node]
    }

    pub fn get_api_url(&self, node: NodeId) -> String {
        format!("http://{}", self.addresses[&node].api)
    }

    /// Returns a client of one node, which may be a spare that `network.toml` does not list.
    pub fn build_client(&self) -> anyhow::Result<Client> {
        let client = Client::new(self.network.clone())?;
        Ok(if self.config.predates_custody { client.allow_missing_custody() } else { client })
    }

    pub fn connect_node(&self, node: NodeId) -> anyhow::Result<NodeClient> {
        Ok(NodeClient::new(self.config.build_candidate(node, &self.addresses[&node]).build_entry()))
    }

    /// Returns a caller that signs with `key`, and knows every node, spare ones included.
    pub fn connect_peers(&self, key: SecretKey) -> anyhow::Result<Peers> {
        let peers = Peers::new(self.network.genesis.compute_network_id(), key);
        for node in self.config.list_nodes() {
            peers.insert(self.get_address(node), &self.get_api_url(node), None);
        }
        Ok(peers)
    }

    /// Sends a peer request under a throwaway key, as a scenario does to command a misbehaving node.
    pub async fn call_node<R: PeerRequest>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> anyhow::Result<R::Response> {
        let peers = self.connect_peers(SecretKey::from_seed([0; 32]))?;
        Ok(peers.call(&self.get_address(node), request, timeout).await?)
    }

    pub fn list_operators(&self) -> Vec<NodeId> {
        (0..self.config.operator_count).map(NodeId::Operator).collect()
    }

    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        self.processes.lock().keys().copied().collect()
    }

    /// Starts a stopped or spare node, and returns without waiting for it.
    pub fn start_node(&self, node: NodeId) -> anyhow::Result<()> {
        let addresses = self.addresses.get(&node).with_context(|| format!("no node is {node}"))?;
        let mut processes = self.processes.lock();
        ensure!(!processes.contains_key(&node), "{node} is already running");
        let command = self.config.build_command(node, addresses);
        processes.insert(node, NodeProcess::spawn(command, &self.config.get_log_file(node))?);
        Ok(())
    }

    /// Sends SIGKILL to all of `nodes` before it waits for any, so that they fail together.
    pub fn kill_nodes(&self, nodes: &[NodeId]) {
        let mut processes = self.processes.lock();
        let mut killed: Vec<_> = nodes.iter().filter_map(|node| processes.remove(node)).collect();
        for process in &mut killed {
            let _ = process.send_signal(Signal::KILL);
        }
    }

    pub fn restart_nodes(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        self.kill_nodes(nodes);
        nodes.iter().try_for_each(|node| self.start_node(*node))
    }

    pub fn pause_node(&self, node: NodeId) -> anyhow::Result<()> {
        self.send_signal(node, Signal::STOP)
    }

    pub fn resume_node(&self, node: NodeId) -> anyhow::Result<()> {
        self.send_signal(node, Signal::CONT)
    }

    /// Leaves a stopped node with only its seed.
    pub fn erase_data(&self, node: NodeId) -> anyhow::Result<()> {
        ensure!(!self.processes.lock().contains_key(&node), "{node} is still running");
        let data_directory = self.config.get_data_directory(node);
        let default_mirror = data_directory.with_added_extension("mirror");
        if default_mirror.exists() {
            std::fs::remove_dir_all(default_mirror)?;
        }
        Ok(std::fs::remove_dir_all(data_directory)?)
    }

    /// Fails every file write of `node` for `duration`. The node may carry on, or exit when it
    /// notices. [`Self::wait_for_crash`] then starts it again, as a supervisor would do.
    pub async fn fill_disk(&self, node: NodeId, duration: Duration) -> anyhow::Result<()> {
        // While the process is not in the map, it is not started again with a working disk.
        let process = self.processes.lock().remove(&node);
        let mut process = process.with_context(|| format!("{node} is not running"))?;
        process.limit_file_size(Some(0))?;
        tokio::time::sleep(duration).await;
        process.limit_file_size(None)?;
        process.had_full_disk = true;
        self.processes.lock().insert(node, process);
        self.check_processes()
    }

    /// Returns the pids of the guard process and, if it has one now, of its replica process.
    pub fn find_pids(&self, node: NodeId) -> Option<(Pid, Option<Pid>)> {
        self.processes
            .lock()
            .get(&node)
            .map(|process| (process.get_pid(), process.find_replica_pid()))
    }

    pub fn read_peak_memory_bytes(&self, node: NodeId) -> Option<u64> {
        self.processes.lock().get(&node)?.read_peak_memory_bytes()
    }

    pub fn read_cpu_time(&self, node: NodeId) -> Option<Duration> {
        self.processes.lock().get(&node)?.read_cpu_time()
    }

    /// Completes when a node exits that was not killed through this devnet.
    pub async fn wait_for_crash(&self) -> anyhow::Error {
        loop {
            if let Err(error) = self.check_processes() {
                return error;
            }
            tokio::time::sleep(crate::wait::POLL_INTERVAL).await;
        }
    }

    fn check_processes(&self) -> anyhow::Result<()> {
        let mut processes = self.processes.lock();
        let exited = (processes.iter_mut())
            .find_map(|(node, process)| Some((*node, process.get_exit_status()?)));
        let Some((node, status)) = exited else { return Ok(()) };
        if processes.remove(&node).is_some_and(|process| process.had_full_disk) {
            drop(processes);
            return self.start_node(node);
        }
        let log_file = self.config.get_log_file(node);
        let log = std::fs::read_to_string(&log_file).unwrap_or_default();
        let last_line = log.lines().last().unwrap_or_default();
        bail!("{node} ended with {status}; the last line of {} is: {last_line}", log_file.display())
    }

    fn send_signal(&self, node: NodeId, signal: Signal) -> anyhow::Result<()> {
        let mut processes = self.processes.lock();
        processes
            .get_mut(&node)
            .with_context(|| format!("{node} is not running"))?
            .send_signal(signal)
    }
}

impl Drop for Devnet {
    /// A node that outlived the base ledger would end its log with connection errors.
    fn drop(&mut self) {
        let mut nodes = self.list_running_nodes();
        nodes.reverse();
        self.kill_nodes(&nodes);
    }
}

fn parse_port(url: &str) -> anyhow::Result<u16> {
    let port = url.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.with_context(|| format!("base_url {url:?} has no port"))
}
