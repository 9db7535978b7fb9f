//! The state that a node's services share.

use std::ops::Deref;
use std::sync::Arc;

use tokio::task::block_in_place;
use tovana_api::ApiError;
use tovana_guard::{Guard, GuardBuilder};
use tovana_ledger::Queries;
use tovana_ledger::schedule::Mode;
use tovana_replica::{ConsensusConfig, Replica};
use tovana_state::Tree;
use tovana_transport::peer::Peers;

use crate::Config;
use crate::deposit::Deposits;
use crate::genesis::GenesisState;
use crate::side_chain::LocalReplica;

#[derive(Clone)]
pub struct Context {
    pub guard: Guard,
    pub replica: Replica,
    pub(crate) deposits: Arc<Deposits>,
}

impl Context {
    pub(crate) async fn open(config: &Config) -> anyhow::Result<Self> {
        let Config { network, keys, data_directory, .. } = config;
        let builder = GuardBuilder::open(tovana_guard::Config {
            kind: config.kind,
            network: network.clone(),
            keys: keys.clone(),
            data_directory: data_directory.clone(),
            mirror_directory: config.mirror_directory.clone(),
        })
        .await?;
        let genesis = Arc::new(network.genesis.clone());
        let genesis_state =
            block_in_place(|| GenesisState::open(genesis.clone(), config.balances_file.clone()))?;
        let replica_config = tovana_replica::Config {
            genesis,
            load_genesis_state: genesis_state.load.clone(),
            data_directory: data_directory.join("replica"),
            own_address: keys.get_address(),
            peers: builder.peers.watch_directory(),
            consensus: config.p2p_listen.map(|listen_address| ConsensusConfig {
                key: keys.identity.clone(),
                listen_address,
                interceptor: config.interceptor.clone(),
            }),
            tuning: config.tuning.clone(),
        };
        let replica = Replica::start(replica_config, builder.base.clone()).await?;
        let local = Arc::new(LocalReplica(replica.clone()));
        let guard =
            block_in_place(|| builder.build(local.clone(), local, genesis_state.load.clone()))?;
        replica.set_settled_ledger(Arc::new(guard.settlement.build_ledger_reader()));
        Ok(Self { guard, replica, deposits: Arc::default() })
    }

    /// Returns the settled ledger if it is the network's current state: settlement has read the
    /// whole base chain, and no quorum is extending the side chain.
    pub fn get_ledger_without_quorum(&self) -> Option<Tree> {
        let settled = self.settlement.get_view();
        let lag_blocks = self.base.get_finalized_height().count_blocks_since(settled.height);
        let is_current =
            self.base.is_synced() && lag_blocks <= self.genesis.parameters.select_timeout;
        let has_no_quorum = match settled.progress.mode {
            Mode::Normal => {
                !self.replica.is_synced()
                    && settled.progress.segment_count > 0
                    && settled.list_pending_checkpoints().next().is_none()
            }
            Mode::Forced { .. } | Mode::Resuming { .. } => {
                self.replica.get_view().state.get_imported_height()
                    < settled.ledger.get_imported_height()
            }
        };
        (is_current && has_no_quorum).then(|| settled.ledger.clone())
    }

    /// Returns the ledger from which public queries are answered, unless both copies may be stale.
    pub fn get_current_ledger(&self) -> Result<Tree, ApiError> {
        match self.get_ledger_without_quorum() {
            Some(ledger) => Ok(ledger),
            None => Ok(self.replica.get_synced_view()?.state.clone()),
        }
    }

    pub(crate) async fn wait_for_failure(&self) -> anyhow::Error {
        tokio::select! {
            failure = self.replica.wait_for_failure() => failure.into(),
            error = self.guard.wait_for_failure() => error,
        }
    }
}

impl Deref for Context {
    type Target = Guard;

    fn deref(&self) -> &Guard {
        &self.guard
    }
}

impl AsRef<Peers> for Context {
    fn as_ref(&self) -> &Peers {
        &self.peers
    }
}
