//! The node's channels: on disk, and indexed in memory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::RwLock;
use tokio::sync::watch;
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_protocol::{Address, FormatVersion, decode, encode};
use tovana_storage::{Database, FileAccess, Table, write_file_atomically};

use super::records::{AcceptedChannel, ChannelReceipt, HeldChannel};
use super::relay::Refusal;
use crate::mirror::{Mirror, MirrorTable};

const ACCEPTED: Table<ChannelId, AcceptedChannel> = Table::new("dispute_accepted_channels");
const HELD: Table<ChannelId, HeldChannel> = Table::new("dispute_held_channels");
/// The newest channel of each standing watcher, by claimant and watcher.
const ANNOUNCED: Table<(Address, Address), ChannelReceipt> = Table::new("dispute_announcements");
const MIRRORED_ACCEPTED: MirrorTable<ChannelId, AcceptedChannel> =
    MirrorTable::new("accepted-channels");
const MIRRORED_HELD: MirrorTable<ChannelId, (HeldChannel, Acceptance)> =
    MirrorTable::new("held-channels");

/// Every change is on disk before it is visible. Changes block, and reads do not.
pub struct Channels {
    database: Database,
    directory: PathBuf,
    mirror: Mirror,
    accepted: RwLock<BTreeMap<ChannelId, Arc<AcceptedChannel>>>,
    held: RwLock<BTreeMap<ChannelId, Arc<HeldChannel>>>,
    announced: RwLock<BTreeMap<(Address, Address), ChannelReceipt>>,
    /// The relayed calls that have not been answered, by claimant and standing watcher.
    pub(super) refusals: RwLock<BTreeMap<(Address, Address), Refusal>>,
    changes: watch::Sender<()>,
    is_recovered: watch::Sender<bool>,
}

impl Channels {
    pub(crate) fn open(
        database: &Database,
        data_directory: &Path,
        mirror: &Mirror,
    ) -> anyhow::Result<Self> {
        fn index_by_channel<V>(rows: Vec<(ChannelId, V)>) -> RwLock<BTreeMap<ChannelId, Arc<V>>> {
            RwLock::new(rows.into_iter().map(|(id, record)| (id, Arc::new(record))).collect())
        }
        let directory = data_directory.join("channels");
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create directory {}", directory.display()))?;
        let channels = Self {
            database: database.clone(),
            directory,
            mirror: mirror.clone(),
            accepted: index_by_channel(database.list(ACCEPTED)?),
            held: index_by_channel(database.list(HELD)?),
            announced: RwLock::new(database.list(ANNOUNCED)?.into_iter().collect()),
            refusals: RwLock::default(),
            changes: watch::Sender::default(),
            is_recovered: watch::Sender::default(),
        };
        channels.synchronize_mirror()?;
        Ok(channels)
    }

    fn synchronize_mirror(&self) -> anyhow::Result<()> {
        let accepted = self.accepted.read().clone();
        self.mirror.synchronize(
            &MIRRORED_ACCEPTED,
            accepted.keys().copied(),
            |id| Ok(accepted[id].as_ref().clone()),
            |_, accepted| self.insert_accepted(accepted),
        )?;
        let mut held = self.held.read().clone();
        held.retain(|_, held| held.is_irreplaceable());
        self.mirror.synchronize(
            &MIRRORED_HELD,
            held.keys().copied(),
            |id| Ok((held[id].as_ref().clone(), self.read_acceptance(id)?)),
            |_, (held, acceptance)| self.insert_held(held, &acceptance),
        )
    }

    /// Fires when a channel is added.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub(super) fn list_accepted(&self) -> Vec<Arc<AcceptedChannel>> {
        self.accepted.read().values().cloned().collect()
    }

    pub(super) fn get_accepted(&self, id: &ChannelId) -> Option<Arc<AcceptedChannel>> {
        self.accepted.read().get(id).cloned()
    }

    pub(super) fn insert_accepted(&self, accepted: AcceptedChannel) -> anyhow::Result<()> {
        self.mirror.put(&MIRRORED_ACCEPTED, &accepted.channel.id, &accepted)?;
        self.database.put(ACCEPTED, &accepted.channel.id, &accepted)?;
        self.accepted.write().insert(accepted.channel.id, Arc::new(accepted));
        self.changes.send_replace(());
        Ok(())
    }

    pub fn list_held(&self) -> Vec<Arc<HeldChannel>> {
        self.held.read().values().cloned().collect()
    }

    pub(super) fn get_held(&self, id: &ChannelId) -> Option<Arc<HeldChannel>> {
        self.held.read().get(id).cloned()
    }

    pub(super) fn insert_held(
        &self,
        held: HeldChannel,
        acceptance: &Acceptance,
    ) -> anyhow::Result<()> {
        if self.mirror.is_enabled() && held.is_irreplaceable() {
            self.mirror.put(
                &MIRRORED_HELD,
                &held.channel.id,
                &(held.clone(), acceptance.clone()),
            )?;
        }
        let path = self.get_acceptance_path(&held.channel.id);
        let bytes = encode(&(FormatVersion::V1, acceptance));
        write_file_atomically(&path, FileAccess::Public, |file| file.write_all(&bytes))
            .with_context(|| format!("cannot write {}", path.display()))?;
        self.database.put(HELD, &held.channel.id, &held)?;
        self.held.write().insert(held.channel.id, Arc::new(held));
        self.changes.send_replace(());
        Ok(())
    }

    pub(super) fn read_acceptance(&self, id: &ChannelId) -> anyhow::Result<Acceptance> {
        let path = self.get_acceptance_path(id);
        let bytes =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let (FormatVersion::V1, acceptance) = decode(&bytes)?;
        Ok(acceptance)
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

    pub(super) fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn get_acceptance_path(&self, id: &ChannelId) -> PathBuf {
        self.directory.join(format!("{id}.acceptance"))
    }
}
