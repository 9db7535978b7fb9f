//! The state that the services of the replica process share.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context as _;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncSeekExt as _;
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tovana_archive::Archive;
use tovana_chain::{BaseClient, Follower, ToBitcoin as _};
use tovana_guard::side_chain::LogId;
use tovana_protocol::{Address, BaseHeight, Genesis, SecretKey, Segment, encode};
use tovana_replica::{ConsensusConfig, GenesisLoader, Interceptor, Peer, Replica};
use tovana_state::{ColdStore, Tree};
use tovana_transport::link::LinkClient;
use tovana_transport::peer::Peers;
use tovana_transport::{Metrics, serve_link};

use crate::NodeKind;
use crate::fronting::Fronting;
use crate::genesis::build_genesis_loader;
use crate::link::messages::{
    GetGuardStatus, GuardStatus, ReadSettledSegments, ReplicaConfig, SETTLED_LEDGER_PATH,
    SettledPrecedence,
};
use crate::link::reconnection::accept_from;

/// Holds every file of the replica process, and none of the guard's.
const DIRECTORY_NAME: &str = "replica";
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct ReplicaContext(Arc<Shared>);

pub(crate) struct Shared {
    pub kind: NodeKind,
    pub address: Address,
    /// An upgrade does not update it. Read the rules and their windows from a state.
    pub genesis: Genesis,
    /// This process's own copy of the base chain.
    pub base: Follower,
    pub replica: Replica,
    pub peers: Peers,
    pub metrics: Metrics,
    pub fronting: Fronting,
    pub guard: LinkClient,
    pub guard_status: watch::Sender<GuardStatus>,
    /// The first `stored_segment_count` that the guard reported to this process.
    pub first_stored_count: OnceLock<u64>,
    /// Accepts the next link, if the guard has announced its restart.
    pub(super) link_listener: Mutex<Option<UnixListener>>,
    /// Set until a restarted guard has caught up. Its status is older than `guard_status` meanwhile.
    is_guard_replaying: AtomicBool,
}

impl ReplicaContext {
    pub(super) async fn open(
        config: &ReplicaConfig,
        interceptor: Option<Arc<dyn Interceptor>>,
        load_genesis: Option<GenesisLoader>,
        guard: LinkClient,
    ) -> anyhow::Result<Self> {
        let (genesis, key) = (&config.network.genesis, SecretKey::from_seed(config.identity_seed));
        let (address, peers) = (key.get_address(), Peers::new(genesis.compute_network_id(), key));
        let status = guard.call(&GetGuardStatus { known: None }).await?;
        insert_peers(&peers, &status);
        let (base, replica) =
            open_replica(config, peers.watch_directory(), interceptor, load_genesis).await?;
        let (client, store) = (guard.clone(), replica.get_cold_store().clone());
        let directory = Path::new(&config.data_directory).join(DIRECTORY_NAME);
        let read_ledger = move |height| {
            fetch_settled_ledger(client.clone(), store.clone(), directory.clone(), height).boxed()
        };
        replica.set_settled_ledger(Arc::new(read_ledger));
        let client = guard.clone();
        replica.set_settled_segments(Arc::new(move |root, range| {
            let log = LogId { root, segment_count: range.end };
            fetch_settled_segments(client.clone(), log, range.start).boxed()
        }));
        let metrics = Metrics::new("replica_service_restarts");
        metrics.register_with(|registry| replica.register_metrics(registry));
        Ok(Self(Arc::new(Shared {
            kind: config.kind,
            address,
            genesis: genesis.clone(),
            base,
            replica,
            peers,
            fronting: Fronting::new(config.fronts_instantly, &metrics),
            metrics,
            guard,
            first_stored_count: status.stored_segment_count.map(OnceLock::from).unwrap_or_default(),
            guard_status: watch::Sender::new(status),
            link_listener: Mutex::default(),
            is_guard_replaying: AtomicBool::default(),
        })))
    }

    pub(super) async fn follow_guard(self) -> anyhow::Result<()> {
        let mut known = None;
        loop {
            let status = self.guard.call(&GetGuardStatus { known }).await?;
            known = Some(status.clone());
            let is_behind = status.stored_segment_count.is_none();
            if self.is_guard_replaying.fetch_and(is_behind, Ordering::Relaxed) && is_behind {
                continue;
            }
            insert_peers(&self.peers, &status);
            self.replica.set_settled_position(status.settled_position.clone());
            self.replica.set_takeovers(status.takeovers.clone());
            self.replica.set_min_takeover_height(status.min_takeover_height);
            if let Some(state) = &status.settled_state {
                self.replica.offer_settled_state(state.clone());
            }
            if let Some(count) = status.stored_segment_count {
                self.first_stored_count.set(count).ok();
            }
            self.guard_status.send_replace(status);
        }
    }

    /// Waits for the restarted guard. The returned future drives the calls to it, until that link closes.
    pub(super) async fn reconnect_guard(
        &self,
        listener: UnixListener,
    ) -> anyhow::Result<impl Future<Output = ()> + use<>> {
        self.is_guard_replaying.store(true, Ordering::Relaxed);
        self.guard_status.send_modify(|status| {
            (status.stored_segment_count, status.precedence) = (None, SettledPrecedence::Never);
        });
        let pid = rustix::process::getppid().context("the replica process has no parent")?;
        let outbound = accept_from(&listener, pid).await?;
        let inbound = accept_from(&listener, pid).await?;
        tokio::spawn(serve_link(inbound, super::routes::build_routes(self)));
        tracing::info!("the replica has reconnected to the restarted guard");
        self.guard.reconnect(outbound).await
    }
}

impl std::ops::Deref for ReplicaContext {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl AsRef<Peers> for ReplicaContext {
    fn as_ref(&self) -> &Peers {
        &self.peers
    }
}

pub(crate) fn get_replica_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(DIRECTORY_NAME)
}

pub(crate) fn get_follower_directory(data_directory: &Path) -> PathBuf {
    get_replica_directory(data_directory).join("follower")
}

/// Recovers the replica from disk. Its directory stays locked until this process ends.
pub async fn open_replica(
    config: &ReplicaConfig,
    peers: watch::Receiver<Vec<Peer>>,
    interceptor: Option<Arc<dyn Interceptor>>,
    load_genesis: Option<GenesisLoader>,
) -> anyhow::Result<(Follower, Replica)> {
    let data_directory = get_replica_directory(config.data_directory.as_ref());
    let follower_directory = get_follower_directory(config.data_directory.as_ref());
    let lock = (std::fs::create_dir_all(&follower_directory))
        .and_then(|()| File::open(&data_directory))
        .with_context(|| format!("cannot open directory {}", data_directory.display()))?;
    // The replica of a killed node may outlive its guard for a moment.
    spawn_blocking(move || lock.lock().map(|()| std::mem::forget(lock))).await??;

    let genesis = Arc::new(config.network.genesis.clone());
    let client =
        BaseClient::with_key(&config.network.base_url, config.network.genesis.base_finality_key);
    let (genesis_hash, finality_key) =
        (genesis.base_genesis_hash.to_bitcoin(), genesis.base_finality_key);
    let base =
        Follower::start_without_witnesses(client, genesis_hash, finality_key, &follower_directory)
            .await?;
    let key = SecretKey::from_seed(config.identity_seed);
    let network_id = genesis.compute_network_id();
    let replica_config = tovana_replica::Config {
        archive: Archive::open(&config.archive, network_id, config.data_directory.as_ref(), None)?,
        load_genesis_state: load_genesis.unwrap_or_else(|| {
            build_genesis_loader(genesis.clone(), (&config.balances_file).into())
        }),
        genesis,
        data_directory: data_directory.clone(),
        identity_key: key.clone(),
        peers,
        consensus: (config.p2p_listen).map(|listen_address| ConsensusConfig {
            key,
            listen_address,
            interceptor,
        }),
        tuning: config.tuning.clone(),
    };
    let replica = (Replica::start(replica_config, base.clone()).await)
        .with_context(|| format!("cannot recover from {}", data_directory.display()))?;
    Ok((base, replica))
}

fn insert_peers(peers: &Peers, status: &GuardStatus) {
    status
        .peers
        .iter()
        .for_each(|peer| peers.insert(peer.address, &peer.url, peer.p2p_address.clone()));
}

/// The ledger may be larger than memory, so it passes through an unnamed file in `directory`.
async fn fetch_settled_ledger(
    guard: LinkClient,
    store: ColdStore,
    directory: PathBuf,
    height: BaseHeight,
) -> Tree {
    loop {
        let fetch = async {
            let mut file = tokio::fs::File::from_std(tempfile::tempfile_in(&directory)?);
            guard.download_response(SETTLED_LEDGER_PATH, encode(&height), &mut file).await?;
            file.rewind().await?;
            let (reader, related) = (BufReader::new(file.into_std().await), store.create_tree());
            anyhow::Ok(spawn_blocking(move || related.read_related_snapshot(reader)).await??)
        };
        match fetch.await {
            Ok(ledger) => return ledger,
            Err(error) => tracing::warn!(%height, "cannot read the settled ledger: {error:#}"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn fetch_settled_segments(guard: LinkClient, log: LogId, start: u64) -> Vec<Segment> {
    loop {
        match guard.call(&ReadSettledSegments { log, start }).await {
            Ok(segments) => return segments,
            Err(error) => tracing::warn!(start, "cannot read the settled log: {error:#}"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
