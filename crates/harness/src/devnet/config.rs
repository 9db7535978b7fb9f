//! What a devnet consists of.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::bail;
use tovana_chain::Keys;
use tovana_client::Devnet as DevnetAccounts;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Amount, Era, EraParameters, Parameters};

use crate::misbehaviour::EAGER_ARCHIVE;

/// One process of a devnet. Indexes past the genesis count are spare nodes, which may join later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeId {
    Base,
    Operator(usize),
    Watcher(usize),
}

#[derive(Clone, Debug)]
pub struct DevnetConfig {
    pub directory: PathBuf,
    /// The `tovana` binary that runs the nodes.
    pub executable: PathBuf,
    /// Whether that binary is of a release whose nodes sign no custody.
    pub predates_custody: bool,
    pub seed: u64,
    pub operator_count: usize,
    pub watcher_count: usize,
    /// Nodes with keys, ports, base coins and a claim root, but no seat. They are not started.
    pub spare_operator_count: usize,
    pub spare_watcher_count: usize,
    pub account_count: u64,
    pub starting_balance: Amount,
    /// Adds 5,000 cold records to the genesis state for each unit. No node may then misbehave.
    pub aged_shard_count: u32,
    /// `None` mines only on request. The bootstrap runs at its own pace before this applies.
    pub block_interval: Option<Duration>,
    /// The least time between two side blocks, in place of the nodes' default.
    pub side_block_interval: Option<Duration>,
    /// Overrides the nodes' tuning of that name.
    pub snapshot_interval_operations: Option<u64>,
    /// Overrides the nodes' option of that name.
    pub max_replay_blocks: Option<u32>,
    /// `max_vault_amount` is raised if the starting balances would need too many vaults.
    pub parameters: Parameters,
    /// The rules of a new devnet. `None` is era 1.
    pub era_2: Option<EraParameters>,
    /// Whether a stored devnet of an earlier era is upgraded to that of `era_2`, which cannot be undone.
    pub upgrades_on_resume: bool,
    /// Base coins of a node. By default, its stake and 8 times `max_vault_amount`.
    pub capital: BTreeMap<NodeId, Amount>,
    /// The operators' option of that name.
    pub instant_fronting_limit: Option<Amount>,
    /// Specifications for [`misbehaviour::open_node`](crate::misbehaviour::open_node).
    pub misbehaviours: BTreeMap<NodeId, String>,
    /// Without them only watchers challenge, and operators open no channels.
    pub has_challenging_operators: bool,
    /// All nodes share one volume, so each reserves far less than a real node does.
    pub disk_reserve_mib: u32,
    /// The hard limit of each process.
    pub open_file_limit: Option<u64>,
    /// Spreads the nodes over several machines. By default, all are on loopback.
    pub hosts: Option<super::Hosts>,
}

impl DevnetConfig {
    /// Four operators, one watcher and 1,000 funded accounts, with default parameters.
    pub fn new(directory: impl Into<PathBuf>, executable: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            executable: executable.into(),
            predates_custody: false,
            seed: 0,
            operator_count: 4,
            watcher_count: 1,
            spare_operator_count: 0,
            spare_watcher_count: 0,
            account_count: 1_000,
            starting_balance: Amount(1_000_000),
            aged_shard_count: 0,
            block_interval: Some(Duration::from_secs(1)),
            side_block_interval: None,
            snapshot_interval_operations: None,
            max_replay_blocks: None,
            parameters: Parameters::default(),
            era_2: build_era_parameters(Era::NEWEST),
            upgrades_on_resume: false,
            capital: BTreeMap::new(),
            instant_fronting_limit: None,
            misbehaviours: BTreeMap::new(),
            has_challenging_operators: true,
            disk_reserve_mib: 32,
            open_file_limit: None,
            hosts: None,
        }
    }

    pub fn get_accounts(&self) -> DevnetAccounts {
        let Self { seed, account_count, starting_balance, .. } = *self;
        DevnetAccounts { seed, account_count, starting_balance }
    }

    pub fn derive_seed(&self, node: NodeId) -> [u8; 32] {
        node.derive_seed(&self.get_accounts())
    }

    pub fn derive_keys(&self, node: NodeId) -> Keys {
        Keys::from_seed(self.derive_seed(node))
    }

    /// Lists operators and watchers, spare ones included.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let operators = (0..self.operator_count + self.spare_operator_count).map(NodeId::Operator);
        let watchers = (0..self.watcher_count + self.spare_watcher_count).map(NodeId::Watcher);
        operators.chain(watchers).collect()
    }

    /// Lists the operators and watchers that genesis seats.
    pub fn list_members(&self) -> Vec<NodeId> {
        self.list_nodes().into_iter().filter(|node| !self.is_spare(*node)).collect()
    }

    /// Lists the nodes to which no promise applies. Asking for no Release is no fault.
    pub fn list_faulty_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_fault = |name: &str| !["claims-only", EAGER_ARCHIVE].contains(&name);
        self.misbehaviours.iter().filter(move |(_, name)| is_fault(name)).map(|(node, _)| *node)
    }

    pub fn is_spare(&self, node: NodeId) -> bool {
        match node {
            NodeId::Base => false,
            NodeId::Operator(index) => index >= self.operator_count,
            NodeId::Watcher(index) => index >= self.watcher_count,
        }
    }
}

impl NodeId {
    pub fn derive_seed(self, accounts: &DevnetAccounts) -> [u8; 32] {
        let (kind, index) = self.split_kind();
        accounts.derive_seed(kind, index as u64)
    }

    /// Returns the node's subcommand and index.
    pub(super) fn split_kind(self) -> (&'static str, usize) {
        match self {
            Self::Base => ("base", 0),
            Self::Operator(index) => ("operator", index),
            Self::Watcher(index) => ("watcher", index),
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, self.split_kind()) {
            (Self::Base, (kind, _)) => formatter.write_str(kind),
            (_, (kind, index)) => write!(formatter, "{kind}-{index}"),
        }
    }
}

impl FromStr for NodeId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        match text.split_once('-').map(|(kind, index)| (kind, index.parse())) {
            None if text == "base" => Ok(Self::Base),
            Some(("operator", Ok(index))) => Ok(Self::Operator(index)),
            Some(("watcher", Ok(index))) => Ok(Self::Watcher(index)),
            _ => bail!("invalid node name {text:?}; expected base, operator-N or watcher-N"),
        }
    }
}
