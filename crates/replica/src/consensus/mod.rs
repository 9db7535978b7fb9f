//! Orders blocks with Commonware's Simplex.
//!
//! Each epoch is a [`session`] with its own engine, [`blocks`] and [`journal`]. An epoch ends with
//! the first block whose state names another committee, so epochs have no fixed length. A process
//! joins its first session only after the [`guard`] has ruled out a double vote.
//!
//! The library brings its own runtime, so all of this runs on separate threads.

mod activity;
mod application;
mod automaton;
mod block;
mod blocks;
mod broadcast;
mod certificates;
mod channels;
mod clock;
mod context;
mod convert;
mod deadlines;
mod delivery;
mod duplicates;
mod equivocations;
mod exclusions;
mod finalizations;
mod gossip;
pub mod guard;
mod handshake;
mod heads;
mod inbox;
mod interceptor;
mod journal;
mod leaders;
mod manifest;
mod network;
mod pacemaker;
mod participation;
mod recovery;
mod schedule;
mod scheme;
mod session;
mod shards;
#[cfg(test)]
mod simulation;
mod speculation;
mod storage;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::Supervisor;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tovana_protocol::{Address, Committee, NetworkId, SecretKey, get_consensus_namespace};

pub use self::block::{Block, MAX_BLOCK_BYTES};
use self::channels::Channels;
use self::context::Context;
use self::convert::{to_private_key, to_public_key};
pub use self::equivocations::EquivocationLog;
pub use self::interceptor::Interceptor;
pub use self::manifest::Manifest;
use self::network::Network;
pub use self::participation::Participation;
use self::recovery::{JournalContents, list_dropped_operations};
pub use self::scheme::Scheme;
pub use self::shards::{Coding, Commitment, ShardSets};
use self::storage::{Storage, describe_failure};
use crate::chain::Chain;
use crate::runtime;
use crate::sync::{Peers, collect_carryover};
use crate::tasks::FailureSignal;
use crate::{ConsensusConfig, Failure, View, run_blocking};

/// An operator's dependencies.
pub struct Operator {
    pub chain: Arc<Chain>,
    pub peers: Peers,
    pub participation: Arc<Participation>,
    pub failure: FailureSignal,
    key: SecretKey,
    address: Address,
    interceptor: Arc<dyn Interceptor>,
    /// Those that were online at the end of this process's previous session.
    online_operators: Mutex<Option<Vec<PublicKey>>>,
}

/// Runs until `cancellation`. It needs a thread of its own.
pub async fn run_operator(
    config: ConsensusConfig,
    directory: PathBuf,
    (chain, peers, participation): (Arc<Chain>, Peers, Arc<Participation>),
    failure: FailureSignal,
    cancellation: CancellationToken,
) {
    let ConsensusConfig { key, listen_address, interceptor } = config;
    let (thread_count, fallback_directory) = (chain.tuning.consensus_threads, directory.clone());
    let interceptor = interceptor.unwrap_or_else(|| Arc::new(interceptor::Honest));
    let address = key.get_address();
    let operator = Operator {
        chain,
        peers,
        participation,
        failure,
        key,
        address,
        interceptor,
        online_operators: None.into(),
    };
    let run_in_context = move |context| async move {
        let context = Context::new(context);
        let operator = Arc::new(operator);
        let run = async {
            // The journal may hold a fork, which the engine would commit again.
            operator.chain.wait_for_settled_log().await;
            std::fs::create_dir_all(&directory).map_err(describe_failure)?;
            let takeover_epoch = operator.start_carryover(&context, &directory).await?;
            let network = Network::start(context.child("p2p"), &operator, listen_address);
            runtime::select! {
                result = operator.run_sessions(&context, network, &directory) => result,
                Err(failure) = operator.finish_carryover(takeover_epoch, &directory) => Err(failure),
            }
        };
        if let Some(Err(failure)) = cancellation.run_until_cancelled(run).await {
            operator.failure.report(failure);
        }
        operator.set_engine_running(false);
    };
    runtime::run_with_context(thread_count, &fallback_directory, run_in_context).await;
}

impl Operator {
    /// Returns the epoch of the last takeover, if the log has one.
    async fn start_carryover(
        &self,
        context: &Context,
        directory: &Path,
    ) -> Result<Option<u64>, Failure> {
        let Some(header) = self.chain.list_takeover_headers().pop() else { return Ok(None) };
        let (chain, epoch) = (Arc::clone(&self.chain), header.epoch);
        let operations = list_dropped_operations(context, self, directory).await?;
        run_blocking(move || chain.carryover.start(&chain.network_id, epoch, operations)).await;
        Ok(Some(epoch))
    }

    async fn finish_carryover(&self, epoch: Option<u64>, directory: &Path) -> Result<(), Failure> {
        let Some(epoch) = epoch else { return Ok(()) };
        collect_carryover(&self.chain, &self.peers, epoch).await;
        self.remove_old_journals(directory)
    }

    /// The journals from before a takeover hold the only durable copy of what it dropped.
    fn remove_old_journals(&self, directory: &Path) -> Result<(), Failure> {
        if !self.chain.carryover.is_finished() {
            return Ok(());
        }
        journal::remove_old_epochs(directory, self.chain.get_view().epoch).map_err(describe_failure)
    }

    /// Commits what the journal shows to be final, and returns once this operator may vote.
    async fn recover_journal(
        &self,
        context: &Context,
        view: &View,
        scheme: &Scheme,
        storage: &Storage,
    ) -> Result<(), Failure> {
        let head_view = view.get_head_in_epoch().map_or(0, |head| head.header.view);
        let journal = JournalContents::read(context, storage, head_view).await?;
        let recover = async {
            journal.commit_final_blocks(&self.chain).await?;
            self.participation.has_recovered_journal.store(true, Ordering::Relaxed);
            guard::wait_until_safe(self, view, scheme, &journal.entries).await;
            Ok(())
        };
        runtime::select! {
            result = recover => result,
            error = journal.commit_checkpointed_blocks(&self.chain) => Err(error.into()),
        }
    }

    async fn run_sessions(
        self: &Arc<Self>,
        context: &Context,
        mut network: Network,
        directory: &Path,
    ) -> Result<(), Failure> {
        // A process that has seen the cluster in an epoch cannot have voted in a later one.
        let mut is_cleared = false;
        let mut next_channels: Option<Channels> = None;
        loop {
            let view = self.chain.get_view();
            let epoch = view.epoch;
            let epoch_end = self.chain.wait_for_view(|next| next.epoch > epoch);
            self.remove_old_journals(directory)?;
            let early_channels = next_channels.take().filter(|it| is_cleared && it.epoch == epoch);
            let Some(scheme) = build_scheme(&self.chain.network_id, &view.committee, &self.key)
            else {
                drop((view, early_channels));
                self.participation.has_recovered_journal.store(true, Ordering::Relaxed);
                epoch_end.await;
                continue;
            };
            let context = context.child("epoch").with_attribute("epoch", view.epoch);
            let storage = Storage::open(self, directory, view.epoch).await?;
            let next_channels = next_channels.insert(network.open_channels(epoch + 1).await?);
            let participate = async {
                if !is_cleared {
                    self.recover_journal(&context, &view, &scheme, &storage).await?;
                    is_cleared = true;
                }
                self.set_engine_running(true);
                let channels = match early_channels {
                    Some(channels) => channels,
                    None => network.open_channels(epoch).await?,
                };
                session::run_session(&context, self, (&network, channels), view, scheme, storage)
                    .await
            };
            runtime::select! {
                biased;
                _ = epoch_end => self.set_engine_running(false),
                result = participate => result?,
                never = next_channels.buffer_messages() => never,
            }
        }
    }

    fn set_engine_running(&self, is_running: bool) {
        tracing::info!(is_running, epoch = self.chain.get_view().epoch, "consensus participation");
        self.participation.set_engine_running(is_running);
        self.chain.metrics.is_voting.set(0);
    }
}

/// Returns `None` unless `key` is in `committee`.
pub fn build_scheme(
    network_id: &NetworkId,
    committee: &Committee,
    key: &SecretKey,
) -> Option<Scheme> {
    let keys: Vec<_> =
        committee.get_operators().iter().map(to_public_key).collect::<Option<_>>()?;
    let namespace = get_consensus_namespace(network_id);
    Scheme::signer(&namespace, keys.try_into().ok()?, to_private_key(key))
}
