//! One node's machine: its replica, and what a power loss leaves on its disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Handle};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use tempfile::TempDir;
use tokio::sync::watch;
use tovana_archive::Archive;
use tovana_ledger::testkit::Actor;
use tovana_protocol::NetworkId;
use tovana_protocol::{Segment, merkle};

use super::Fixture;
use crate::runtime::simulated::{Process, World};
use crate::store::{HeaderRecord, Log};
use crate::{Block, Config, ConsensusConfig, Interceptor, Peer, Replica, Tuning, runtime, sync};

pub struct Host {
    index: u16,
    operator_count: u16,
    directory: TempDir,
    max_sync_duration: Duration,
    /// Whether the host after the last operator is the cosigning watcher, and not a twin.
    pub has_watcher: bool,
    pub tuning: Tuning,
    pub interceptor: Option<Arc<dyn Interceptor>>,
    pub running: Option<RunningReplica>,
}

pub struct RunningReplica {
    pub replica: Replica,
    pub process: Arc<Process>,
    handle: Handle<()>,
    /// Streams between replicas end once it drops.
    _peers: watch::Sender<Vec<Peer>>,
    /// Each head since the start, oldest first.
    heads: Arc<Mutex<Vec<Option<HeaderRecord>>>>,
}

/// Withholds, delays or corrupts some of its proposals, and inverts some of its verdicts.
pub struct FaultyOperator {
    /// It then votes to notarize, but not to finalize.
    pub holds_verdicts: watch::Receiver<bool>,
}

impl Host {
    pub fn new(index: u16, operator_count: u16, max_sync_duration: Duration) -> Self {
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        Self {
            index,
            operator_count,
            directory,
            max_sync_duration,
            has_watcher: false,
            tuning: Tuning::default(),
            interceptor: None,
            running: None,
        }
    }

    pub fn get_actor(&self) -> Actor {
        self.get_host_actor(self.index)
    }

    /// A twin has the key of the last operator.
    fn get_host_actor(&self, index: u16) -> Actor {
        match self.has_watcher && index == self.operator_count {
            true => Actor::Watcher(0),
            false => Actor::Operator(index.min(self.operator_count - 1).into()),
        }
    }

    pub async fn start_replica(
        &mut self,
        context: &Context,
        world: &Arc<World>,
        fixture: &Fixture,
    ) {
        let describe_peer = |index: u16| Peer {
            address: self.get_host_actor(index).get_address(),
            p2p_address: (index < self.operator_count)
                .then(|| tovana_api::HostPort::Socket(([127, 0, 0, 1], index).into())),
            url: format!("http://127.0.0.1:{index}"),
        };
        let (state, key) = (fixture.ledger.state.clone(), self.get_actor().derive_key());
        let peer_count = self.operator_count + u16::from(self.has_watcher);
        let peers = watch::Sender::new((0..peer_count).map(describe_peer).collect());
        let config = Config {
            genesis: fixture.ledger.genesis.clone().into(),
            load_genesis_state: Arc::new(move |_| Ok(state.clone())),
            data_directory: self.directory.path().into(),
            archive: self.open_archive(),
            identity_key: key.clone(),
            peers: peers.subscribe(),
            consensus: matches!(self.get_actor(), Actor::Operator(_)).then(|| ConsensusConfig {
                key,
                listen_address: ([127, 0, 0, 1], self.index).into(),
                interceptor: self.interceptor.clone(),
            }),
            tuning: self.tuning.clone(),
        };
        let (process, handle) =
            world.start_process(context, self.index, self.max_sync_duration).await;
        let replica =
            process.spawn(Replica::start(config, fixture.base.clone())).await.unwrap().unwrap();
        process.serve_router(sync::build_sync_router().with_state(replica.clone()));
        let (heads, mut views) = (Arc::<Mutex<Vec<_>>>::default(), replica.watch_view());
        let recorded_heads = Arc::clone(&heads);
        process.spawn(async move {
            views.mark_changed();
            while views.changed().await.is_ok() {
                recorded_heads.lock().push(views.borrow().get_record());
            }
        });
        self.running = Some(RunningReplica { replica, process, handle, _peers: peers, heads });
    }

    /// Makes each job of the execution thread take `mean_delay` longer on average.
    pub fn delay_execution(&self, mean_delay: Duration) {
        *self.running.as_ref().unwrap().process.max_execution_delay.lock() = 2 * mean_delay;
    }

    /// Nothing settles in a simulation, so nothing is archived.
    fn open_archive(&self) -> Archive {
        Archive::open(&Default::default(), NetworkId([0; 32]), self.directory.path(), None).unwrap()
    }

    /// Leaves the journal and the log as of their last syncs.
    pub async fn lose_power(&mut self, context: &Context) {
        let Some(RunningReplica { replica, handle, heads, .. }) = self.running.take() else {
            return;
        };
        let durable_height = replica.chain.durable_header.borrow().as_ref().map(|it| it.height);
        let (journal, log) = (self.read_journal(), Arc::downgrade(&replica.chain.log));
        handle.abort();
        drop(replica);
        while log.strong_count() > 0 {
            context.sleep(Duration::from_micros(100)).await;
        }
        // The dropped writer has flushed its buffer.
        journal.into_iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        let is_durable_head = |head: &&Option<HeaderRecord>| {
            Some(head.as_ref().map(|it| it.certified.header.height).unwrap_or_default())
                >= durable_height
        };
        if let Some(head) = heads.lock().iter().find(is_durable_head) {
            Log::open(&self.directory.path().join("log"), &self.open_archive())
                .unwrap()
                .truncate(head.as_ref(), crate::store::TruncationCause::Damage)
                .unwrap();
        }
    }

    /// Returns the durable contents of each file.
    pub fn read_journal(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let list_paths =
            |path| std::fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
        let paths = list_paths(self.directory.path().join("consensus")).flat_map(list_paths);
        paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
    }
}

impl Interceptor for FaultyOperator {
    fn edit_proposal(
        &self,
        block: Block,
        log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let (log, mut rng) = (log.clone(), runtime::get_rng());
        Box::pin(async move {
            match rng.random_range(0..24) {
                0 => return None,
                1 => {
                    return Some(
                        block.replace_segments(&log, vec![Segment::Operations(vec![vec![0]])]),
                    );
                }
                2 => runtime::sleep(Duration::from_millis(rng.random_range(0..1_000))).await,
                _ => {}
            }
            Some(block)
        })
    }

    fn edit_verdict(&self, _: &Block, is_valid: bool) -> BoxFuture<'static, bool> {
        let mut holds_verdicts = self.holds_verdicts.clone();
        Box::pin(async move {
            holds_verdicts.wait_for(|is_held| !is_held).await.ok();
            is_valid ^ runtime::get_rng().random_ratio(1, 64)
        })
    }
}
