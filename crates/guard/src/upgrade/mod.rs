//! Runs [`tovana_upgrade`].
//!
//! | Service | Duty |
//! |---|---|
//! | `upgrade` | Answers the coordinator, creates the node's coin, and aborts in time |
//! | `upgrade-coordinator` | On the first live watcher, runs an attempt once everyone is ready |
//! | `sweeper` | Broadcasts the sweeps after the commit, and recovers lost ones from peers |
//!
//! All other services see one era. The guard restarts when [`Guard::wait_for_new_era`] completes.

pub(crate) mod calls;
mod coin;
mod coordinator;
mod environment;
mod era_start;
mod inventory;
pub(crate) mod recovery;
mod status;
mod succession;
mod sweeper;
mod withdrawal;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tovana_ledger::{Queries, Rules};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, BaseHeight, Digest, EraParameters};
use tovana_storage::{Database, RecordTable, Store, Table};
use tovana_transport::run_blocking;
use tovana_upgrade::{Decision, Participant};

pub use self::coin::abort_unrecorded_commit;
pub(crate) use self::era_start::{apply_stored_era, check_upgraded_parameters};
pub use self::status::{UpgradeStatus, fetch_status};
use self::succession::{check_era_age, check_era_parameters, find_due_renewal};
use crate::health::Duty;
use crate::{Config, Guard, Service};

/// By the txid of the commit.
const DECISIONS: RecordTable<Txid, Decision> = RecordTable::new("upgrade-decisions");
/// With the height of the era in which it was given, and with which it ends.
const CONSENT: Table<(), Option<(BaseHeight, EraParameters)>> = Table::new("upgrade_consent_v1");
/// The `start_height` of the last decision that this node must abort.
const CANCELLED_HEIGHT: Table<(), BaseHeight> = Table::new("upgrade_cancelled_height");

/// The state that the services of this module share.
pub(crate) struct Upgrader {
    /// A blocking call may hold this lock during a disk write, so async code must not take it.
    participant: Mutex<Participant>,
    /// Lets only one call at a time take a thread to wait for `participant`.
    step_permit: Arc<Semaphore>,
    consent: Mutex<Option<EraParameters>>,
    /// That of the participant's decision, for readers that cannot wait for its lock.
    decided_era: Mutex<Option<EraParameters>>,
    /// An abort must not wait for the next block, which could confirm the commit.
    consent_change: Notify,
    /// Final and unspent.
    coin: Mutex<Option<OutPoint>>,
    /// Of the last coin that this process has created, and for which it knows each signed commit.
    created_coin_txid: Mutex<Option<Txid>>,
    /// Why the last attempt that this node coordinated has failed.
    last_failure: Mutex<Option<String>>,
    is_full_rollover_enabled: AtomicBool,
    /// Set while only pending deposits keep this coordinator from starting an attempt.
    is_draining_deposits: AtomicBool,
    /// Set once settlement has caught up after the start, and has found no later era.
    has_replayed: watch::Sender<bool>,
}

impl Upgrader {
    pub(crate) fn open(
        config: &Config,
        database: &Database,
        store: &Store,
    ) -> anyhow::Result<Self> {
        let (genesis, keys) = (&config.network.genesis, &config.keys);
        let decisions = store.list(DECISIONS)?.into_iter().map(|(_, decision)| decision);
        let decision = (decisions.max_by_key(|decision| decision.start_height))
            .filter(|decision| decision.start_height > genesis.get_era_height());
        let decided_era = decision.as_ref().map(|it| it.terms.era_parameters).into();
        let mut participant = Participant::new(
            genesis.parameters.clone(),
            keys.identity.clone(),
            coin::derive_key(keys),
            decision.map(Arc::new),
        );
        if let Some(height) = database.get(CANCELLED_HEIGHT, &())? {
            participant.cancel_attempt(height);
        }
        let consent = database.get(CONSENT, &())?.flatten();
        let consent = consent.filter(|(era_height, _)| *era_height == genesis.get_era_height());
        Ok(Self {
            participant: participant.into(),
            step_permit: Arc::new(Semaphore::new(1)),
            consent: consent.map(|(_, era_parameters)| era_parameters).into(),
            decided_era,
            consent_change: Notify::new(),
            coin: Mutex::default(),
            created_coin_txid: Mutex::default(),
            last_failure: Mutex::default(),
            is_full_rollover_enabled: AtomicBool::default(),
            is_draining_deposits: AtomicBool::default(),
            has_replayed: watch::Sender::default(),
        })
    }

    fn set_consent(
        &self,
        database: &Database,
        era_height: BaseHeight,
        consent: Option<EraParameters>,
    ) -> anyhow::Result<Option<BaseHeight>> {
        let mut participant = self.participant.lock();
        // A renewal runs with no stored consent.
        let is_cancelled = consent.is_none() || *self.consent.lock() != consent;
        let decided_height = participant.get_decision().map(|decision| decision.start_height);
        let has_consent = self.consent.lock().is_some();
        database.write(|batch| {
            withdrawal::replace_consent_id(batch, era_height, has_consent)?;
            if let Some(height) = decided_height.filter(|_| is_cancelled) {
                batch.put(CANCELLED_HEIGHT, &(), &height)?;
            }
            batch.put(CONSENT, &(), &consent.map(|it| (era_height, it)))
        })?;
        *self.consent.lock() = consent;
        if is_cancelled {
            participant.cancel_attempt(BaseHeight(u32::MAX));
            self.consent_change.notify_one();
        }
        Ok(decided_height.map(|_| era_height))
    }
}

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    vec![
        Service::from_task("upgrade", follow_attempts).with_routes(calls::build_routes(guard)),
        Service::from_task("upgrade-coordinator", coordinator::coordinate_attempts),
        Service::from_task("sweeper", sweeper::broadcast_sweeps)
            .with_routes(recovery::build_route(guard)),
    ]
}

impl Guard {
    /// Agrees to an upgrade or, with `None`, withdraws that and aborts any attempt. Blocks.
    ///
    /// Returns the height of the current era if a commit that this node has signed may still confirm.
    pub fn set_upgrade_consent(
        &self,
        consent: Option<EraParameters>,
    ) -> anyhow::Result<Option<BaseHeight>> {
        consent.map(|it| check_era_parameters(&self.genesis, it)).transpose()?;
        self.upgrader.set_consent(&self.database, self.genesis.get_era_height(), consent)
    }

    /// Makes the node roll over every vault of a former member, until it restarts.
    pub fn set_full_rollover(&self, is_enabled: bool) {
        self.upgrader.is_full_rollover_enabled.store(is_enabled, Ordering::Relaxed);
    }

    pub fn is_full_rollover_enabled(&self) -> bool {
        self.upgrader.is_full_rollover_enabled.load(Ordering::Relaxed)
    }

    /// Fails while new deposits would keep an upgrade from starting.
    pub(crate) fn check_deposits_allowed(&self) -> anyhow::Result<()> {
        ensure!(
            !self.upgrader.is_draining_deposits.load(Ordering::Relaxed),
            "deposits are paused until the pending ones fit in the sweeps of an upgrade"
        );
        Ok(())
    }

    pub(crate) fn get_upgrade_consent(&self) -> Option<EraParameters> {
        let explicit = *self.upgrader.consent.lock();
        explicit.or_else(|| find_due_renewal(&self.genesis, self.base.get_finalized_height()))
    }

    pub(crate) fn get_program_root(&self) -> Digest {
        Rules::from_genesis(&self.genesis).get_program_root()
    }

    /// Lists the current rules, and those of the next era if it has another program. A signed commit
    /// outranks a change of consent, because the new vaults rely on the channels for it.
    pub(crate) fn list_channel_rules(&self) -> impl Iterator<Item = Rules> + use<> {
        let next = (self.find_new_era().map(|start| start.terms.era_parameters))
            .or(*self.upgrader.decided_era.lock())
            .or(self.get_upgrade_consent())
            .filter(|next| next.program_root != self.get_program_root());
        [Rules::from_genesis(&self.genesis)].into_iter().chain(next.map(Rules::from_era_parameters))
    }

    /// Whether a signature that creates or releases a vault could break an upgrade. Blocks. Ask
    /// after storing the record or reading the assignment.
    pub(crate) fn is_paused_by_upgrade(&self) -> bool {
        self.has_head_of_new_era()
            || self.find_new_era().is_some()
            || self.upgrader.participant.lock().is_paused()
    }

    /// A cosigning watcher can stop deposits anyway, so its power to pause them adds nothing.
    fn find_upgrade_coordinator(&self) -> Option<Address> {
        let view = self.settlement.get_view();
        view.ledger.get_roster(view.progress.forced_height)?.live_watchers.first().copied()
    }
}

async fn follow_attempts(guard: Guard) -> anyhow::Result<()> {
    let (mut coin_post, mut withdrawal_posts) = (None, BTreeMap::new());
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let result = async {
            if let Some(coin) = run_blocking(&guard, move |guard| process_tip(guard, tip)).await? {
                guard.broadcaster.submit(vec![coin::build_abort(&guard, coin, tip)]).await;
            }
            withdrawal::end_withdrawn_consent(&guard).await?;
            coin::maintain_coin(&guard, &mut coin_post).await?;
            withdrawal::record_withdrawals(&guard, &mut withdrawal_posts).await?;
            check_era_age(&guard.genesis, tip)
        };
        guard.health.report(Duty::Upgrade, result.await);
        tokio::select! {
            () = guard.base.wait_for_tip(tip.next()) => {}
            () = guard.upgrader.consent_change.notified() => {}
        }
    }
}

/// Returns the coin to spend, if an abort is due.
fn process_tip(guard: &Guard, tip: BaseHeight) -> anyhow::Result<Option<OutPoint>> {
    let mut participant = guard.upgrader.participant.lock();
    if let Some(decision) =
        inventory::read_settled_view(guard, |view| participant.resume_after_abort(view))
    {
        tracing::warn!(commit = %decision.commit_txid, "the upgrade was aborted");
        *guard.upgrader.decided_era.lock() = None;
        guard.store.remove(DECISIONS, &decision.commit_txid)?;
    }
    Ok(participant.process_tip(tip))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;
    use tovana_keys::Keys;
    use tovana_ledger::schedule;
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, EraStart, FormatVersion, decode, encode};
    use tovana_storage::MemoryDisk;
    use tovana_upgrade::Coin;

    use super::*;
    use crate::NodeKind;

    #[test]
    fn cancellation_makes_the_abort_due_at_once_and_after_a_restart() {
        let (mut network, directory) = (TestNetwork::start(Era::One), tempfile::tempdir().unwrap());
        network.mine_commit();
        let EraStart { terms, commit_txid, height, .. } =
            schedule::get_era_start(&network.state).unwrap();
        let config = Config {
            kind: NodeKind::Operator,
            network: tovana_api::Network {
                version: FormatVersion::V1,
                base_url: String::new(),
                base_admin_url: None,
                currency: None,
                devnet: None,
                nodes: Vec::new(),
                genesis: network.genesis,
            },
            keys: Keys::from_seed([1; 32]),
            data_directory: directory.path().into(),
            archive: Default::default(),
            mirror_directory: None,
            max_replay_blocks: crate::settlement::DEFAULT_MAX_REPLAY_BLOCKS,
            disk_reserve_bytes: crate::disk_space::DEFAULT_RESERVE_BYTES,
            instant_fronting_limit: Default::default(),
            drain_limit: None,
        };
        let database = Database::open(&directory.path().join("node.redb")).unwrap();
        let store = Store::open(Arc::new(MemoryDisk::new(0)), None);
        let outpoint = OutPoint { txid: Txid([1; 32]), vout: 0 };
        let coin = Coin { outpoint, key: config.keys.claim.get_output_key() };
        let coins = BTreeMap::from([(config.keys.get_address(), coin)]);
        let decision = encode(&(terms, commit_txid, height, coins, [0_u32; 2]));
        store.insert(DECISIONS, &commit_txid, &decode(&decision).unwrap()).unwrap();

        let open_upgrader = || Upgrader::open(&config, &database, &store).unwrap();
        let upgrader = open_upgrader();
        assert_eq!(upgrader.participant.lock().process_tip(height), None);
        assert!(upgrader.set_consent(&database, BaseHeight(0), None).unwrap().is_some());
        assert!(upgrader.consent_change.notified().now_or_never().is_some());
        for upgrader in [upgrader, open_upgrader()] {
            assert_eq!(upgrader.participant.lock().process_tip(height), Some(outpoint));
        }
    }
}
