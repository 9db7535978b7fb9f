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
mod inventory;
pub(crate) mod recovery;
mod status;
mod sweeper;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::timeout;
use tovana_ledger::{Queries, Rules, schedule};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, BaseHeight, Digest, Era, EraParameters, EraStart, Genesis};
use tovana_state::ReadStore;
use tovana_storage::{Database, RecordTable, Store, Table};
use tovana_transport::run_blocking;
use tovana_upgrade::{Decision, Participant};

pub use self::coin::abort_unrecorded_commit;
pub use self::status::{UpgradeStatus, fetch_status};
use crate::dispute::REPLACEMENT_AGE_BLOCKS;
use crate::health::Duty;
use crate::{Config, Guard, Service};

/// By the txid of the commit.
const DECISIONS: RecordTable<Txid, Decision> = RecordTable::new("upgrade-decisions");
/// With the height of the era in which it was given, and with which it ends.
const CONSENT: Table<(), Option<(BaseHeight, EraParameters)>> = Table::new("upgrade_consent_v1");
/// The `start_height` of the last decision that this node must abort.
const CANCELLED_HEIGHT: Table<(), BaseHeight> = Table::new("upgrade_cancelled_height");
/// If it is lost, the node starts in an earlier era and finds the commit again.
const ERA_START: Table<(), EraStart> = Table::new("era_start_v1");

/// A channel can reject a vault's Claims for ever, but lets an innocent claimant win only for
/// twice this long after it last gave a signature. So an era of this age renews itself.
const RENEWAL_AGE_BLOCKS: u32 = REPLACEMENT_AGE_BLOCKS;
const ALERT_AGE_BLOCKS: u32 = RENEWAL_AGE_BLOCKS + RENEWAL_AGE_BLOCKS / 32;
/// Separates the restarts of the operators' guards, so that some always serve withdrawals.
const RESTART_INTERVAL: Duration = Duration::from_secs(2);
/// Ends that interval early on a fast base chain, because the protocol's deadlines count blocks.
const RESTART_INTERVAL_BLOCKS: u32 = 2;
/// Covers the short replay of settlement after a restart.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(5);

const EXPORT_REMEDY: &str =
    "use the file of genesis, or a new one from `tovana member export-network`";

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
        database.write(|batch| {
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

/// The network identifier covers only the parameters that preceded the first upgrade.
pub(crate) fn check_upgraded_parameters(genesis: &Genesis) -> anyhow::Result<()> {
    ensure!(
        genesis.get_era_start().is_none_or(|start| genesis.to_upgraded(start.clone()) == *genesis),
        "parameters or era_2 of the network file do not follow from its upgrade; {EXPORT_REMEDY}"
    );
    Ok(())
}

/// Moves `genesis` to the last era that this node has seen begin.
pub(crate) fn apply_stored_era(genesis: &mut Genesis, database: &Database) -> anyhow::Result<()> {
    if let Some(start) = database.get(ERA_START, &())?
        && start.height > genesis.get_era_height()
    {
        *genesis = genesis.to_upgraded(start);
    }
    Ok(())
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

    /// Completes once a commit is final and stored, and it is this guard's turn to restart.
    pub async fn wait_for_new_era(&self) -> anyhow::Result<()> {
        loop {
            // The eras before the current one may have programs that this binary lacks.
            self.base.wait_until_synced().await;
            let height = self.base.get_finalized_height();
            let tip = self.base.get_tip_height().max(self.base.estimate_server_tip());
            let view = self.settlement.wait_for_height(height).await;
            check_era_start(&self.genesis, &view.records, tip)?;
            drop(view);
            if let Some(start) = self.find_new_era() {
                tracing::info!(commit = %start.commit_txid, height = %start.height, "a new era has begun");
                let era_height = start.height;
                run_blocking(self, move |guard| Ok(guard.database.put(ERA_START, &(), &start)?))
                    .await?;
                let turn = self.find_committee_index().map_or(0, |index| index + 1);
                let last_height = get_restart_height(&self.genesis, era_height, turn);
                timeout(RESTART_INTERVAL * turn, self.base.wait_for_tip(last_height)).await.ok();
                return Ok(());
            }
            self.upgrader.has_replayed.send_replace(true);
            self.settlement.wait_for_height(height.next()).await;
        }
    }

    /// Fails if the network may run later rules than this guard. Only a renewal, which keeps the
    /// rules, can follow the newest era.
    pub async fn check_rules_known(&self) -> anyhow::Result<()> {
        if self.genesis.get_era() == Era::NEWEST {
            return Ok(());
        }
        let mut has_replayed = self.upgrader.has_replayed.subscribe();
        timeout(REPLAY_TIMEOUT, has_replayed.wait_for(|it| *it)).await.ok();
        self.check_era_known()
    }

    /// Fails while the base ledger may hold a commit that settlement has yet to execute. A restored
    /// node starts in the era of its network file or its backup.
    pub fn check_era_known(&self) -> anyhow::Result<()> {
        let may_lack_commit = self.has_head_of_new_era()
            || (self.has_signed_commit() && calls::check_current_view(self).is_err());
        ensure!(
            *self.upgrader.has_replayed.borrow()
                && (!may_lack_commit || self.find_new_era().is_some()),
            "the network's era is unknown until this node's settlement has caught up"
        );
        Ok(())
    }

    fn has_signed_commit(&self) -> bool {
        self.upgrader.decided_era.lock().is_some()
    }

    fn has_head_of_new_era(&self) -> bool {
        self.side_chain.get_head().first_vault_index > self.genesis.get_first_vault_index()
    }

    /// Whether an honest guard may still wait for its turn to restart in this guard's era.
    pub(crate) fn are_peers_restarting(&self, tip: BaseHeight) -> bool {
        self.genesis.get_era_start().is_some_and(|start| {
            let committee = self.settlement.get_view().ledger.get_committee();
            let last_turn = committee.get_operators().len() as u32;
            tip < get_restart_height(&self.genesis, start.height, last_turn)
        })
    }

    fn find_committee_index(&self) -> Option<u32> {
        let committee = self.settlement.get_view().ledger.get_committee();
        let index = committee.get_operators().iter().position(|it| *it == self.keys.get_address());
        index.map(|index| index as u32)
    }

    /// Returns the settled era, if it is later than the one in which this guard started.
    pub fn find_new_era(&self) -> Option<EraStart> {
        let start = schedule::get_era_start(&self.settlement.get_view().records);
        start.filter(|start| start.height > self.genesis.get_era_height())
    }

    /// A cosigning watcher can stop deposits anyway, so its power to pause them adds nothing.
    fn find_upgrade_coordinator(&self) -> Option<Address> {
        let view = self.settlement.get_view();
        view.ledger.get_roster(view.progress.forced_height)?.live_watchers.first().copied()
    }
}

/// The network identifier does not cover the upgrade in a network file, so settlement verifies it.
fn check_era_start(
    genesis: &Genesis,
    records: &impl ReadStore,
    tip: BaseHeight,
) -> anyhow::Result<()> {
    let (height, settled) = (genesis.get_era_height(), schedule::get_era_start(records));
    ensure!(
        height <= tip,
        "the upgrade in the network file has height {height}, above the base tip {tip}; {EXPORT_REMEDY}"
    );
    ensure!(
        schedule::get_progress(records).height < height
            || settled.as_ref().is_some_and(|start| start.height > height)
            || settled.as_ref() == genesis.get_era_start(),
        "the upgrade in the network file is not that of base block {height}; {EXPORT_REMEDY}"
    );
    Ok(())
}

/// Returns the tip at which the guard with `turn` restarts at the latest.
fn get_restart_height(genesis: &Genesis, era_height: BaseHeight, turn: u32) -> BaseHeight {
    era_height.add_blocks(genesis.parameters.get_finality_depth() + RESTART_INTERVAL_BLOCKS * turn)
}

/// Accepts a renewal, or the next era. A program need not hold the rules of any other, and the
/// channels with the new program are opened before the commit.
fn check_era_parameters(genesis: &Genesis, era_parameters: EraParameters) -> anyhow::Result<()> {
    let parameters = genesis.parameters.clone().extend_for_era_2();
    let upgraded = Genesis { parameters, era_2: Some(era_parameters), ..genesis.clone() };
    tovana_prover::find_network_program(&upgraded)?;
    let (current, target) = (genesis.get_era(), upgraded.get_era());
    ensure!(current <= target, "the network runs {current}, and cannot return to {target}");
    if let Some(next) = current.get_next() {
        ensure!(
            target <= next,
            "the network runs {current}, and must upgrade to {next} before {target}"
        );
    }
    // Released wallets follow only the upgrade from era 1.
    let EraParameters { program_root, .. } = era_parameters;
    ensure!(
        genesis.era_2.is_none_or(|it| EraParameters { program_root, ..it } == era_parameters),
        "an upgrade from {current} can change only program_root"
    );
    upgraded.validate().context("the network's parameters do not suit the new era")
}

/// The program of era 1 knows no commit, so only a later era can renew itself.
fn find_due_renewal(genesis: &Genesis, height: BaseHeight) -> Option<EraParameters> {
    genesis
        .era_2
        .filter(|_| height.count_blocks_since(genesis.get_era_height()) >= RENEWAL_AGE_BLOCKS)
}

fn check_era_age(genesis: &Genesis, height: BaseHeight) -> anyhow::Result<()> {
    let start_height = genesis.get_era_height();
    ensure!(
        height.count_blocks_since(start_height) < ALERT_AGE_BLOCKS,
        "from height {} on, old channels can reject true Claims; run `tovana upgrade`",
        start_height.add_blocks(2 * RENEWAL_AGE_BLOCKS)
    );
    Ok(())
}

async fn follow_attempts(guard: Guard) -> anyhow::Result<()> {
    let mut coin_post = None;
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let result = async {
            if let Some(coin) = run_blocking(&guard, move |guard| process_tip(guard, tip)).await? {
                guard.broadcaster.submit(vec![coin::build_abort(&guard, coin, tip)]).await;
            }
            coin::maintain_coin(&guard, &mut coin_post).await?;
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
    use std::collections::BTreeMap;

    use futures::FutureExt as _;
    use tovana_keys::Keys;
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{ERA_1_PROGRAM_ROOT, FormatVersion, decode, encode};
    use tovana_prover::build_era_parameters;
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

    #[test]
    fn altered_upgrade_in_a_network_file_is_refused() {
        let mut network = TestNetwork::start(Era::One);
        let replayed_state = network.state.clone();
        network.mine_commit();
        network.mine_blocks(1);
        let upgraded =
            network.genesis.to_upgraded(schedule::get_era_start(&network.state).unwrap());
        let tip = network.get_height();
        check_era_start(&upgraded, &replayed_state, tip).unwrap();
        check_era_start(&network.genesis, &network.state, tip).unwrap();
        let alterations: [fn(&mut Genesis); 8] = [
            |_| {},
            |it| it.parameters.claim_timeout += 1,
            |it| it.era_2.as_mut().unwrap().fees.transfer_fee.0 += 1,
            |it| it.upgrade.as_mut().unwrap().start.terms.first_vault_index.0 += 1,
            |it| it.upgrade.as_mut().unwrap().start.height.0 += 1,
            |it| it.upgrade.as_mut().unwrap().start.height.0 += 1_000,
            |it| it.upgrade.as_mut().unwrap().start.registry_origin = None,
            |it| it.upgrade.as_mut().unwrap().start.registry_origin.as_mut().unwrap().height.0 += 1,
        ];
        let are_accepted = alterations.map(|alter_genesis| {
            let mut genesis = upgraded.clone();
            alter_genesis(&mut genesis);
            check_upgraded_parameters(&genesis).is_ok()
                && check_era_start(&genesis, &network.state, tip).is_ok()
        });
        assert_eq!(are_accepted, [true, false, false, false, false, false, false, false]);
    }

    #[test]
    fn consent_names_only_the_current_or_the_next_era() {
        let check_consent = |current, consent: Option<EraParameters>| {
            let era_2 = build_era_parameters(current);
            let network = TestNetwork::from_era_parameters(era_2, Default::default(), 4, 1);
            check_era_parameters(&network.genesis, consent.unwrap()).map_err(|it| it.to_string())
        };
        let [_, era_2, era_3] = Era::ALL.map(build_era_parameters);
        for (current, consent) in
            [(Era::One, era_2), (Era::Two, era_2), (Era::Two, era_3), (Era::Three, era_3)]
        {
            assert_eq!(check_consent(current, consent), Ok(()));
        }
        let other_window = era_3.map(|it| EraParameters { early_window: 21, ..it });
        let era_1_program = Some(EraParameters::new(ERA_1_PROGRAM_ROOT));
        for (current, consent, expected) in [
            (Era::One, era_3, "the network runs era 1, and must upgrade to era 2 before era 3"),
            (Era::Three, era_2, "the network runs era 3, and cannot return to era 2"),
            (Era::Two, other_window, "an upgrade from era 2 can change only program_root"),
            (Era::Two, era_1_program, "run a release that includes the network's program"),
        ] {
            let message = check_consent(current, consent).unwrap_err();
            assert!(message.ends_with(expected), "{message}");
        }
    }

    #[test]
    fn era_renews_itself_and_then_alerts_long_before_a_channel_expires() {
        let mut network = TestNetwork::start(Era::One);
        network.mine_commit();
        let era_2 = network.genesis.to_upgraded(schedule::get_era_start(&network.state).unwrap());
        // The next commit needs a settled roster of era 2.
        network.mine_blocks(1);
        network.settle_log();
        network.mine_blocks(1);
        network.mine_commit_to(Era::Three);
        let era_3 = era_2.to_upgraded(schedule::get_era_start(&network.state).unwrap());
        assert_eq!(era_3.get_era(), Era::Three);
        for genesis in [network.genesis, era_2, era_3] {
            let to_height = |age_blocks| genesis.get_era_height().add_blocks(age_blocks);
            assert_eq!(find_due_renewal(&genesis, to_height((1 << 19) - 1)), None);
            assert_eq!(find_due_renewal(&genesis, to_height(1 << 19)), genesis.era_2);
            assert!(check_era_age(&genesis, to_height(1 << 19)).is_ok());
            let error = check_era_age(&genesis, to_height(ALERT_AGE_BLOCKS)).unwrap_err();
            assert!(error.to_string().contains(&to_height(1 << 20).to_string()), "{error}");
        }
    }
}
