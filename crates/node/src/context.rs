//! The state that the services of the guard process share.

use std::ops::Deref;
use std::sync::Arc;

use tokio::sync::Mutex;
use tokio::task::block_in_place;
use tovana_archive::Archive;
use tovana_chain::HALT_EVIDENCE_FILE;
use tovana_guard::Guard;
use tovana_protocol::{Action, Receipt, Role, SignedAction};
use tovana_replica::GenesisLoader;
use tovana_transport::peer::Peers;

use crate::checkpoint::seal::SealStatus;
use crate::deposit::Deposits;
use crate::genesis::read_balances_file;
use crate::link::log_copy::LogCopier;
use crate::link::messages::GetNonce;
use crate::replica_process::get_follower_directory;
use crate::treasury::Payments;
use crate::{Config, NodeKind, ReplicaHandle};

#[derive(Clone)]
pub struct Context {
    pub guard: Guard,
    pub replica: ReplicaHandle,
    pub(crate) deposits: Arc<Deposits>,
    /// Held from reading the account's nonce until the action is final.
    pub(crate) nonce_lock: Arc<Mutex<()>>,
    pub(crate) payments: Arc<Payments>,
    pub(crate) seal_status: Arc<SealStatus>,
    pub(crate) log_copier: Arc<LogCopier>,
}

impl Context {
    pub(crate) async fn open(config: &Config, load_genesis: GenesisLoader) -> anyhow::Result<Self> {
        let Config { network, data_directory, balances_file, .. } = config;
        // A dispute about the first heights may need this file later.
        block_in_place(|| read_balances_file(balances_file, &network.genesis.allocation))?;
        let replica = ReplicaHandle::default();
        let source = Arc::new(replica.clone());
        let guard =
            Guard::open(config.build_guard_config(), source.clone(), source, load_genesis).await?;
        // The guard is not halted, so whoever deleted its evidence has ended the replica's halt too.
        std::fs::remove_file(get_follower_directory(data_directory).join(HALT_EVIDENCE_FILE)).ok();
        let deposits = Arc::new(Deposits::new(&guard.genesis));
        let payments = Arc::new(Payments::new(data_directory));
        let archive = Archive::open(&config.archive, guard.network_id, data_directory, None)?;
        let log_copier = Arc::new(LogCopier::new(data_directory, archive));
        let (nonce_lock, seal_status) = Default::default();
        Ok(Self { guard, replica, deposits, nonce_lock, payments, seal_status, log_copier })
    }

    /// Returns the role of the seat whose duties this process performs.
    pub(crate) fn get_role(&self) -> Role {
        match self.kind {
            NodeKind::Operator => Role::Operator,
            NodeKind::Watcher => Role::CosigningWatcher,
        }
    }

    /// Signs `action` with the node's own account, and waits for its receipt. After an error it may
    /// still execute, so callers decide from the ledger's state whether to try again.
    pub async fn execute_action(&self, action: Action) -> anyhow::Result<Receipt> {
        let _guard = self.nonce_lock.lock().await;
        let nonce = self.replica.call(&GetNonce {}).await?;
        let signed = SignedAction::sign(&self.network_id, &self.keys.identity, nonce, action);
        self.replica.execute(signed.into()).await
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
