//! The state that a node's services share.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, anyhow};
use tokio::sync::Mutex;
use tovana_chain::{BaseClient, Broadcaster, Follower, Keys};
use tovana_client::Network;
use tovana_ledger::Queries;
use tovana_protocol::{Action, Address, Genesis, NetworkId, Receipt, SignedAction};
use tovana_replica::{ConsensusConfig, Replica, SubmitError};
use tovana_storage::{Database, Table};

use crate::dispute::Channels;
use crate::genesis::GenesisState;
use crate::mirror::Mirror;
use crate::peer::Peers;
use crate::presign::{GraphStore, Presigning};
use crate::settlement::SettlementHandle;
use crate::{Config, Metrics, NodeKind};

/// The network and the node to which a data directory belongs.
const OWNER: Table<(), (NetworkId, Address)> = Table::new("owner");

#[derive(Clone)]
pub struct Context(Arc<Shared>);

pub struct Shared {
    pub kind: NodeKind,
    pub network: Network,
    pub genesis: Arc<Genesis>,
    pub network_id: NetworkId,
    pub keys: Keys,
    pub data_directory: PathBuf,
    /// Each service defines its own tables.
    pub database: Database,
    pub(crate) mirror: Mirror,
    pub base: Follower,
    /// Spends the coins of `keys.payout`. Nothing else may.
    pub broadcaster: Broadcaster,
    pub channels: Channels,
    pub graphs: GraphStore,
    pub(crate) presigning: Presigning,
    pub peers: Peers,
    pub metrics: Metrics,
    pub replica: Replica,
    pub settlement: SettlementHandle,
    /// Held from reading the account's nonce until the action is final.
    nonce_lock: Mutex<()>,
}

impl Context {
    pub(crate) async fn open(config: &Config) -> anyhow::Result<Self> {
        let Config { kind, network, keys, data_directory, .. } = config;
        let genesis = Arc::new(network.genesis.clone());
        genesis.validate()?;
        let network_id = genesis.compute_network_id();
        let database = open_database(config, network_id)?;
        let owner = (network_id, keys.get_address());
        let mirror = Mirror::open(config.mirror_directory.as_deref(), data_directory, owner)?;

        let peers = Peers::new(network_id, keys.identity.clone())?;
        for node in &network.nodes {
            peers.insert(node.address, &node.api_url, node.p2p_address);
        }
        let genesis_state = tokio::task::block_in_place(|| {
            GenesisState::open(genesis.clone(), config.balances_file.clone())
        })?;
        let base =
            Follower::start(BaseClient::new(&network.base_url), &genesis, data_directory).await?;
        let broadcaster = Broadcaster::start(base.clone(), keys.payout, data_directory)?;
        let replica_config = tovana_replica::Config {
            genesis: genesis.clone(),
            load_genesis_state: genesis_state.load.clone(),
            data_directory: data_directory.join("replica"),
            own_address: keys.get_address(),
            peers: peers.watch_directory(),
            consensus: config.p2p_listen.map(|listen_address| ConsensusConfig {
                key: keys.identity.clone(),
                listen_address,
                interceptor: config.interceptor.clone(),
            }),
            tuning: config.tuning.clone(),
        };
        let replica = Replica::start(replica_config, base.clone()).await?;
        let settlement = tokio::task::block_in_place(|| {
            SettlementHandle::open(config, genesis_state.load.clone(), &base, &replica)
        })?;

        Ok(Self(Arc::new(Shared {
            kind: *kind,
            network: network.clone(),
            genesis,
            network_id,
            keys: keys.clone(),
            data_directory: data_directory.clone(),
            channels: Channels::open(&database, data_directory, &mirror)?,
            database,
            graphs: GraphStore::open(data_directory, &mirror)?,
            mirror,
            presigning: Presigning::new()?,
            base,
            broadcaster,
            peers,
            metrics: Metrics::default(),
            replica,
            settlement,
            nonce_lock: Mutex::default(),
        })))
    }

    /// Completes when a store has failed. Only a restart opens it again, and a node that carried
    /// on would look healthy while it missed Claims and moves.
    pub(crate) async fn wait_for_failure(&self) -> anyhow::Error {
        tokio::select! {
            failure = self.replica.wait_for_failure() => failure.into(),
            error = self.base.wait_for_failure() => anyhow!("{error}"),
            error = self.broadcaster.wait_for_failure() => anyhow!("broadcast store: {error}"),
            error = self.graphs.wait_for_failure() => anyhow!("graph store: {error}"),
            error = self.database.wait_for_failure() => anyhow!("node store: {error}"),
        }
    }

    /// Signs `action` with the node's own account, and waits for its receipt. After a timeout it
    /// may still execute, so callers decide from the ledger's state whether to try again.
    pub async fn execute_action(&self, action: Action) -> Result<Receipt, SubmitError> {
        let _guard = self.nonce_lock.lock().await;
        let nonce = self.replica.get_view().state.get_account(&self.keys.get_address()).nonce;
        let signed = SignedAction::sign(&self.network_id, &self.keys.identity, nonce, action);
        self.replica.execute(signed.into()).await
    }
}

impl Deref for Context {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

/// Refuses a data directory of another node or network, whose votes and labels are not ours.
fn open_database(config: &Config, network_id: NetworkId) -> anyhow::Result<Database> {
    let directory = config.data_directory.display();
    std::fs::create_dir_all(&config.data_directory)
        .with_context(|| format!("cannot create data directory {directory}"))?;
    let database = Database::open(&config.data_directory.join("node.redb"))?;
    let owner = (network_id, config.keys.get_address());
    match database.get(OWNER, &())? {
        None => database.put(OWNER, &(), &owner)?,
        Some(stored) => anyhow::ensure!(
            stored == owner,
            "data directory {directory} belongs to node {} of network {}, not node {} of network {}",
            stored.1,
            stored.0,
            owner.1,
            owner.0,
        ),
    }
    Ok(database)
}
