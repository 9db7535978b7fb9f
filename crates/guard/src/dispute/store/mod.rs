//! The node's channels and loans: written once to the store, and indexed in memory.

mod indexed;
mod migration;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Address, BaseHeight, Digest, Signature};
use tovana_storage::{Database, RecordTable, Store, StoreError, Table};

use self::indexed::IndexedTable;
use super::backup::BackupStatus;
use super::calls::CallLimits;
use super::chain_view::{BaseChain, ChainView};
use super::failures::Failures;
use super::live_pages::LivePages;
use super::loan::Loan;
use super::messages::RejectPage;
use super::prefetcher::PAGES;
use super::priority::SetupScheduler;
use super::records::{AcceptedChannel, ChannelKind, ChannelReceipt, HeldChannel};
use super::relay::Refusal;
use super::setup::PendingChannel;
use super::spare_refusals::SpareRefusals;
use super::unrecorded_bonds::EarlierBonds;
use crate::health::Duty;

const ACCEPTED: RecordTable<ChannelId, AcceptedChannel> = RecordTable::new("accepted-channels");
const PENDING: RecordTable<ChannelId, PendingChannel> = RecordTable::new("pending-channels");
const HELD: RecordTable<ChannelId, HeldChannel> = RecordTable::new("held-channel-records");
/// Of pending and held channels. Each takes megabytes, and is read only when it is needed.
const ACCEPTANCES: RecordTable<ChannelId, Acceptance> = RecordTable::new("channel-acceptances");
/// By bond txid. A loan is removed once the spend of its bond is final.
const LOANS: RecordTable<Txid, Loan> = RecordTable::new("channel-loans");
/// The newest channel of each standing watcher, by claimant and watcher. They announce it again.
const ANNOUNCED: Table<(Address, Address), ChannelReceipt> = Table::new("dispute_announcements");

/// Every change is on disk before it is visible. Changes block, and reads do not.
pub struct Channels {
    database: Database,
    store: Store,
    accepted: IndexedTable<ChannelId, AcceptedChannel>,
    pending: IndexedTable<ChannelId, PendingChannel>,
    held: IndexedTable<ChannelId, HeldChannel>,
    loans: IndexedTable<Txid, Loan>,
    /// Held from choosing a spare until its loan is stored, so that a seed is lent once.
    lending_lock: Mutex<()>,
    pub(super) earlier_bonds: EarlierBonds,
    /// The held channels whose acceptance was lost or absent at the last check.
    damaged_ids: RwLock<HashSet<ChannelId>>,
    retired_ids: RwLock<HashSet<ChannelId>>,
    announced: RwLock<BTreeMap<(Address, Address), ChannelReceipt>>,
    /// The relayed calls that have not been answered, by claimant and standing watcher.
    pub(super) refusals: RwLock<BTreeMap<(Address, Address), Refusal>>,
    pub(super) spare_refusals: SpareRefusals,
    /// By reject root.
    stored_pages: RwLock<BTreeMap<OutPoint, BTreeSet<RejectPage>>>,
    pub(super) live_pages: RwLock<LivePages>,
    pub backups: BackupStatus,
    /// By `SetupPriority`, so that a background call holds up no other.
    pub(super) call_limits: [CallLimits; 2],
    pub(super) setup_scheduler: Arc<SetupScheduler>,
    pub(super) game_failures: Failures<ChannelId>,
    /// By claim root.
    pub(super) reject_failures: Failures<OutPoint>,
    changes: watch::Sender<()>,
    is_recovered: watch::Sender<bool>,
}

impl Channels {
    pub fn open(database: &Database, data_directory: &Path, store: &Store) -> anyhow::Result<Self> {
        let directory = data_directory.join("channels");
        migration::import_database(database, &directory, store)?;
        let channels = Self {
            database: database.clone(),
            store: store.clone(),
            accepted: IndexedTable::new(store, ACCEPTED),
            pending: IndexedTable::new(store, PENDING),
            held: IndexedTable::new(store, HELD),
            loans: IndexedTable::new(store, LOANS),
            lending_lock: Mutex::default(),
            earlier_bonds: EarlierBonds::default(),
            damaged_ids: RwLock::default(),
            retired_ids: RwLock::default(),
            announced: RwLock::new(database.list(ANNOUNCED)?.into_iter().collect()),
            refusals: RwLock::default(),
            spare_refusals: SpareRefusals::default(),
            stored_pages: RwLock::default(),
            live_pages: RwLock::default(),
            backups: BackupStatus::default(),
            call_limits: [CallLimits::new(), CallLimits::new()],
            setup_scheduler: Arc::default(),
            game_failures: Failures::new(Duty::Game),
            reject_failures: Failures::new(Duty::Rejects),
            changes: watch::Sender::default(),
            is_recovered: watch::Sender::default(),
        };
        channels.load_records()?;
        Ok(channels)
    }

    /// Indexes the records that are new in the store, as after a mirror was mounted late.
    pub fn load_records(&self) -> anyhow::Result<()> {
        migration::convert_mirrored_channels(&self.store);
        // Loans come first, so that a lent spare never looks free.
        self.loans.load_records()?;
        self.held.load_records()?;
        self.pending.load_records()?;
        self.accepted.load_records()?;
        // An acceptance is stored before its channel, so listing channels first misses none.
        let mut ids: HashSet<_> = self.list_held().iter().map(|held| held.channel.id).collect();
        for id in self.store.list_keys(ACCEPTANCES)? {
            ids.remove(&id);
        }
        *self.damaged_ids.write() = ids;
        self.store
            .list_keys(PAGES)?
            .into_iter()
            .for_each(|(root, page)| self.index_page(root, page));
        self.changes.send_replace(());
        Ok(())
    }

    /// Deletes the channels in which this node will never move again.
    pub fn prune_records(&self, chain: &ChainView<impl BaseChain>) -> anyhow::Result<()> {
        self.handle_lost_records()?;
        self.prune_pending(chain)?;
        for accepted in self.list_accepted() {
            if !chain.read_phase(&accepted.channel)?.is_open() {
                self.retire_channel(&accepted.channel.id)?;
            }
        }
        for held in self.list_held() {
            let channel = &held.channel;
            if !chain.read_phase(channel)?.can_reject() && !self.is_lent(&channel.id) {
                self.remove_pages(channel.reject_root)?;
                self.retire_channel(&channel.id)?;
            }
        }
        Ok(())
    }

    /// Deletes the unfinished setups whose root was closed, with their acceptances.
    pub(super) fn prune_pending(&self, chain: &ChainView<impl BaseChain>) -> anyhow::Result<()> {
        for pending in self.list_pending() {
            let id = &pending.channel.id;
            if self.held.get(id).is_none() && !chain.read_phase(&pending.channel)?.can_reject() {
                self.store.remove(ACCEPTANCES, id)?;
                self.remove_pending(id)?;
            }
        }
        Ok(())
    }

    /// `signatures` must be verified.
    pub(super) fn insert_page(
        &self,
        reject_root: OutPoint,
        page: RejectPage,
        signatures: &Vec<Signature>,
    ) -> anyhow::Result<()> {
        let result = self.store.insert_best_effort(PAGES, &(reject_root, page), signatures);
        result.or_else(StoreError::ignore_conflict)?;
        self.index_page(reject_root, page);
        Ok(())
    }

    /// Lists the pages that are stored, and not known to be lost.
    pub(super) fn list_pages(&self, reject_root: OutPoint) -> BTreeSet<RejectPage> {
        let mut pages = self.stored_pages.read().get(&reject_root).cloned().unwrap_or_default();
        let lost_keys = self.store.list_lost_keys(PAGES).into_iter();
        lost_keys.filter(|key| key.0 == reject_root).for_each(|key| _ = pages.remove(&key.1));
        pages
    }

    fn index_page(&self, reject_root: OutPoint, page: RejectPage) {
        self.stored_pages.write().entry(reject_root).or_default().insert(page);
    }

    /// Deletes the other pages of each channel that is not lent. A borrower may ask for its signature
    /// again.
    pub(super) fn retain_pages(
        &self,
        is_needed: impl Fn(RejectPage) -> bool,
    ) -> anyhow::Result<()> {
        for held in self.list_held().iter().filter(|held| !self.is_lent(&held.channel.id)) {
            let reject_root = held.channel.reject_root;
            let pages = self.stored_pages.read().get(&reject_root).cloned().unwrap_or_default();
            for page in pages.into_iter().filter(|page| !is_needed(*page)) {
                self.stored_pages.write().entry(reject_root).or_default().remove(&page);
                self.store.remove(PAGES, &(reject_root, page))?;
            }
        }
        Ok(())
    }

    fn remove_pages(&self, reject_root: OutPoint) -> anyhow::Result<()> {
        for key in &self.store.list_keys_with_prefix(PAGES, &reject_root)? {
            self.store.remove(PAGES, key)?;
        }
        self.stored_pages.write().remove(&reject_root);
        Ok(())
    }

    /// Remembers lost acceptances, which the store forgets once their files are deleted. Removes
    /// lost pending channels, on which nothing relies.
    fn handle_lost_records(&self) -> anyhow::Result<()> {
        self.damaged_ids.write().extend(self.store.list_lost_keys(ACCEPTANCES));
        let lost_ids = [self.store.list_lost_keys(PENDING), self.store.list_lost_keys(ACCEPTANCES)];
        for id in lost_ids.concat() {
            self.remove_pending(&id)?;
            // A failed read of the mirror can hide a held record, so no valid copy may be deleted.
            if matches!(self.store.get(HELD, &id), Ok(None)) {
                self.store.remove_if_corrupt(ACCEPTANCES, &id)?;
            }
        }
        Ok(())
    }

    pub(super) fn notify_change(&self) {
        self.changes.send_replace(());
    }

    /// Fires when a channel is added or retired, or gains a page that peers should hold.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub fn list_accepted(&self) -> Vec<Arc<AcceptedChannel>> {
        self.accepted.list_values()
    }

    /// Returns the lowest start of any channel that this node holds or has accepted.
    pub(crate) fn find_oldest_start_height(&self) -> Option<BaseHeight> {
        let held = self.list_held().into_iter().map(|it| it.channel.get_start_height());
        held.chain(self.list_accepted().into_iter().map(|it| it.channel.get_start_height())).min()
    }

    pub(super) fn get_accepted(&self, id: &ChannelId) -> Option<Arc<AcceptedChannel>> {
        self.accepted.get(id)
    }

    pub fn insert_accepted(&self, accepted: Arc<AcceptedChannel>) -> anyhow::Result<()> {
        self.accepted.insert(accepted.channel.id, accepted)?;
        self.changes.send_replace(());
        Ok(())
    }

    /// Stores a verified copy of a record that this node once had.
    pub(super) fn restore_accepted(&self, accepted: AcceptedChannel) -> anyhow::Result<()> {
        self.accepted.insert_best_effort(accepted.channel.id, accepted.into())?;
        self.changes.send_replace(());
        Ok(())
    }

    pub fn list_pending(&self) -> Vec<Arc<PendingChannel>> {
        self.pending.list_values()
    }

    pub fn insert_pending(
        &self,
        pending: Arc<PendingChannel>,
        acceptance: &Acceptance,
    ) -> anyhow::Result<()> {
        self.store.insert(ACCEPTANCES, &pending.channel.id, acceptance)?;
        Ok(self.pending.insert(pending.channel.id, pending)?)
    }

    /// Makes a pending channel a held one, on which vault signatures may then rely. Without
    /// its acceptance, the channel is dropped.
    pub fn complete_pending(&self, held: Arc<HeldChannel>) -> anyhow::Result<()> {
        let id = held.channel.id;
        if self.held.get(&id).is_none() && self.store.get(ACCEPTANCES, &id)?.is_some() {
            self.held.insert(id, held)?;
            self.changes.send_replace(());
        }
        self.remove_pending(&id)
    }

    pub fn remove_pending(&self, id: &ChannelId) -> anyhow::Result<()> {
        Ok(self.pending.remove(id)?)
    }

    pub fn list_held(&self) -> Vec<Arc<HeldChannel>> {
        self.held.list_values()
    }

    /// Returns the reject tree of the newest channel on which a vault signature may rely.
    pub fn find_covering_channel(
        &self,
        chain: &impl BaseChain,
        claim_tree: ClaimTree,
        program_root: Digest,
    ) -> anyhow::Result<Option<FanOutTree>> {
        let mut channels = self.list_held();
        channels.retain(|held| {
            held.channel.get_claim_tree() == claim_tree
                && held.channel.get_program_root() == program_root
                && held.channel.kind == ChannelKind::Primary
                && self.is_intact(&held.channel.id)
        });
        channels.sort_by_key(|held| held.channel.get_start_height());
        for held in channels.iter().rev() {
            if chain.get_spend(held.channel.get_root())?.is_none() {
                return Ok(Some(held.channel.get_reject_tree()));
            }
        }
        Ok(None)
    }

    pub(super) fn get_held(&self, id: &ChannelId) -> Option<Arc<HeldChannel>> {
        self.held.get(id)
    }

    /// Stores a verified channel from a backup or a lender. Fails if this node holds the same offer
    /// with another Challenge.
    pub fn restore_held(&self, held: HeldChannel, acceptance: &Acceptance) -> anyhow::Result<()> {
        self.store.insert_best_effort(ACCEPTANCES, &held.channel.id, acceptance)?;
        self.damaged_ids.write().remove(&held.channel.id);
        self.held.insert_best_effort(held.channel.id, held.into())?;
        self.changes.send_replace(());
        Ok(())
    }

    /// Stores a channel that this node had lost. It counts as damaged, so its root is then spent.
    pub(super) fn restore_without_acceptance(&self, held: HeldChannel) -> anyhow::Result<()> {
        if self.held.get(&held.channel.id).is_none() {
            self.damaged_ids.write().insert(held.channel.id);
        }
        Ok(self.held.insert_best_effort(held.channel.id, held.into())?)
    }

    pub fn read_acceptance(&self, id: &ChannelId) -> anyhow::Result<Acceptance> {
        self.find_acceptance(id)?.with_context(|| format!("channel {id} has no acceptance"))
    }

    pub(super) fn find_acceptance(&self, id: &ChannelId) -> anyhow::Result<Option<Acceptance>> {
        Ok(self.store.get(ACCEPTANCES, id)?)
    }

    /// Whether the channel is known, and none of its records was found to be lost.
    pub(super) fn is_intact(&self, id: &ChannelId) -> bool {
        self.accepted.is_intact(id)
            || (self.held.is_intact(id)
                && !self.store.is_lost(ACCEPTANCES, id)
                && !self.damaged_ids.read().contains(id))
    }

    fn retire_channel(&self, id: &ChannelId) -> anyhow::Result<()> {
        self.retired_ids.write().insert(*id);
        self.store.remove(ACCEPTANCES, id)?;
        self.held.remove(id)?;
        self.accepted.remove(id)?;
        self.changes.send_replace(());
        Ok(())
    }

    /// Whether this process has deleted the channel, so that its backups are obsolete.
    pub(super) fn is_retired(&self, id: &ChannelId) -> bool {
        self.retired_ids.read().contains(id)
    }

    pub(super) fn list_retired_ids(&self) -> Vec<ChannelId> {
        self.retired_ids.read().iter().copied().collect()
    }

    pub(super) fn list_loans(&self) -> Vec<Arc<Loan>> {
        self.loans.list_values()
    }

    /// A loan outlasts its channel's root, so an unused spare with no loan was never lent.
    pub(super) fn is_lent(&self, id: &ChannelId) -> bool {
        self.list_loans().iter().any(|loan| loan.channel_id == Some(*id))
    }

    /// Returns the loan of `bond_txid`, which `create_loan` supplies the first time. A new loan that
    /// cannot be stored in every copy has no channel, so that its bond returns.
    pub(super) fn get_or_insert_loan(
        &self,
        bond_txid: Txid,
        create_loan: impl FnOnce() -> anyhow::Result<Loan>,
    ) -> anyhow::Result<Arc<Loan>> {
        let _lock = self.lending_lock.lock();
        // An insertion that failed may have reached one copy. Repeating it completes the other.
        self.loans.load_records()?;
        let lost_count = self.store.list_lost_keys(LOANS).len();
        anyhow::ensure!(
            lost_count == 0,
            "{lost_count} loans are unreadable, so any spare may be lent"
        );
        let stored = self.loans.get(&bond_txid);
        let mut loan = stored.clone().map_or_else(|| create_loan().map(Arc::new), Ok)?;
        if loan.channel_id.is_some() {
            match self.loans.insert(bond_txid, loan.clone()) {
                Ok(()) => return Ok(loan),
                // Its borrower may have the seed.
                Err(error) if stored.is_some() => return Err(error.into()),
                Err(error) => tracing::warn!(%bond_txid, "cannot record a loan: {error}"),
            }
            self.loans.remove(&bond_txid)?;
            loan = Arc::new(Loan { channel_id: None, ..*loan });
        }
        self.loans.insert_best_effort(bond_txid, loan.clone())?;
        Ok(loan)
    }

    pub(super) fn remove_loan(&self, bond_txid: &Txid) -> anyhow::Result<()> {
        Ok(self.loans.remove(bond_txid)?)
    }

    pub(super) fn list_announced(&self, claimant: &Address) -> Vec<ChannelReceipt> {
        let watchers = (*claimant, Address([0; 32]))..=(*claimant, Address([u8::MAX; 32]));
        self.announced.read().range(watchers).map(|(_, receipt)| *receipt).collect()
    }

    pub(super) fn insert_announced(&self, receipts: &[ChannelReceipt]) -> anyhow::Result<()> {
        let rows = || {
            receipts
                .iter()
                .map(|receipt| ((receipt.terms.claimant, receipt.terms.challenger), *receipt))
        };
        self.database.write(|batch| {
            rows().try_for_each(|(key, receipt)| batch.put(ANNOUNCED, &key, &receipt))
        })?;
        self.announced.write().extend(rows());
        Ok(())
    }

    pub(super) fn mark_recovered(&self) {
        self.is_recovered.send_replace(true);
    }

    /// Returns once every reachable peer has been asked for the channels that this disk lacks.
    pub(super) async fn wait_until_recovered(&self) {
        let _ = self.is_recovered.subscribe().wait_for(|is_recovered| *is_recovered).await;
    }
}
