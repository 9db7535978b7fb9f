//! The watcher registry of era 2, read from final base transactions alone.
//!
//! The client reads the histories of the registry's marker scripts. Before each membership tag, and
//! at the end, it applies only each watcher's newest lease. So the number of requests grows with
//! the changes of the cosigning set, and not with the age of the network.

use std::time::Duration;

use bitcoin::ScriptBuf;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{BoxFuture, WeakShared, join_all, try_join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt as _, StreamExt as _};
use tovana_base_client::{BaseClient, ClientError as BaseError, HistoryEntry, ScriptHistory};
use tovana_keys::{ToBitcoin as _, ToProtocol};
use tovana_ledger::Rules;
use tovana_platform::time::SystemTime;
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::registry::{Entry, Marker, Registry, RegistryTag, TagContext};
use tovana_protocol::{Address, BaseHeight, FormatVersion, Genesis, NetworkId, SideHeight};

use crate::api::{CommitteeQuery, route};
use crate::poll::READ_TIMEOUT;
use crate::{
    Client, ClientError, MAX_REGISTRY_AGE, NodeClient, NodeError, OfflineReceipt,
    VerificationError, Verifier,
};

/// The cosigning and retired watchers after the final block at `height`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistrySnapshot {
    version: FormatVersion,
    pub height: BaseHeight,
    pub registry: Registry,
}

struct Reader<'a> {
    base: &'a BaseClient,
    /// Its height is the last one to read.
    context: TagContext<'a>,
    /// The last height that an earlier reader applied.
    start_height: BaseHeight,
    registry: Registry,
    /// Histories whose first page has been read. Each is used once.
    open_histories: &'a OpenHistories,
}

type OpenHistories = parking_lot::Mutex<Vec<(Marker, ScriptHistory)>>;

struct PostedTag {
    txid: bitcoin::Txid,
    height: BaseHeight,
    tag: RegistryTag,
    /// The first and the last.
    outputs: [TxOut; 2],
}

/// A read that concurrent callers share. It fails with the reason why the registry is unreadable.
type SharedRead = WeakShared<BoxFuture<'static, Result<(), String>>>;

/// A copy this close to [`MAX_REGISTRY_AGE`] is renewed in the background, so that no request of a
/// busy client waits for the base ledger.
const REFRESH_MARGIN: Duration = Duration::from_mins(1);

pub(crate) struct RegistryCache {
    snapshot: parking_lot::Mutex<RegistrySnapshot>,
    /// When `snapshot` was last known to be current.
    read_time: parking_lot::Mutex<Option<SystemTime>>,
    reader_lock: tokio::sync::Mutex<()>,
    refresh: parking_lot::Mutex<Option<SharedRead>>,
    /// The newest confirmation of a takeover, with that takeover's height.
    confirmation: parking_lot::Mutex<Option<(SideHeight, SharedRead)>>,
}

impl RegistryCache {
    pub fn new(genesis: &Genesis) -> Self {
        let registry = Registry::from_genesis(genesis);
        let snapshot = RegistrySnapshot {
            version: FormatVersion::V1,
            height: registry.get_start_height(),
            registry,
        };
        Self {
            snapshot: snapshot.into(),
            read_time: None.into(),
            reader_lock: ().into(),
            refresh: None.into(),
            confirmation: None.into(),
        }
    }
}

impl Client {
    /// Reads the registry up to the last final block. From then on, the client accepts only headers
    /// that follow a committee that a watcher signed. Returns `None` in era 1.
    pub async fn read_registry(&self) -> Result<Option<RegistrySnapshot>, ClientError> {
        if !Rules::from_genesis(&self.get_network().genesis).has_watcher_registry() {
            return Ok(None);
        }
        let (read_time, tip) = (SystemTime::now(), self.get_base_tip().await?);
        self.advance_registry(read_time, tip, Vec::new()).await.map(Some)
    }

    /// Like [`Self::read_registry`], for a client whose copy is likely to be old. It takes the tip from
    /// the first pages of the histories, which saves one round trip.
    pub async fn connect_and_read_registry(&self) -> Result<Option<RegistrySnapshot>, ClientError> {
        if !self.get_rules().has_watcher_registry() {
            return Ok(None);
        }
        let (read_time, registry) = (SystemTime::now(), self.get_registry_snapshot().registry);
        let renewals = registry.list_entries().map(|entry| Marker::Renewals(entry.address));
        let markers = Vec::from_iter(renewals.chain([Marker::Membership]));
        let scripts =
            Vec::from_iter(markers.iter().map(|&it| build_script(self.get_network_id(), it)));
        let open_history = |script| {
            self.retry_base_request(move || ScriptHistory::open(script, self.get_base_client()))
        };
        let reads = Vec::from_iter(scripts.iter().map(ScriptBuf::as_script).map(open_history));
        let (histories, tips): (Vec<_>, Vec<_>) =
            join_all(reads).await.into_iter().collect::<Result<_, _>>()?;
        let Some(tip) = tips.into_iter().min().flatten() else { return self.read_registry().await };
        self.advance_registry(read_time, tip, markers.into_iter().zip(histories).collect())
            .await
            .map(Some)
    }

    /// Each of `histories` is complete up to `tip`, which was read after `read_time`.
    async fn advance_registry(
        &self,
        read_time: SystemTime,
        tip: BaseHeight,
        histories: Vec<(Marker, ScriptHistory)>,
    ) -> Result<RegistrySnapshot, ClientError> {
        let height = BaseHeight(tip.0.saturating_sub(self.get_parameters().get_finality_depth()));
        // Concurrent deposits share one read.
        let _guard = self.registry.reader_lock.lock().await;
        let (mut snapshot, histories) = (self.get_registry_snapshot(), histories.into());
        if height > snapshot.height {
            let read_tags = || Reader::new(self, snapshot.clone(), height, &histories).read_tags();
            let registry = self.retry_base_request(read_tags).await?;
            snapshot = RegistrySnapshot { height, registry, ..snapshot };
        }
        self.restore_recent_registry(snapshot, read_time);
        Ok(self.get_registry_snapshot())
    }

    /// Fails unless the copy is recent, because a retired committee could otherwise forge any proof.
    pub(crate) async fn refresh_registry(&self) -> Result<(), NodeError> {
        let age = self.registry.read_time.lock().and_then(|time| time.elapsed().ok());
        let is_within = |limit| age.is_some_and(|age| age <= limit);
        if !self.get_rules().has_watcher_registry() || is_within(MAX_REGISTRY_AGE - REFRESH_MARGIN)
        {
            return Ok(());
        }
        let (read, is_new) = self.share_refresh();
        if !is_within(MAX_REGISTRY_AGE) {
            return read.await.map_err(NodeError::UnreadableRegistry);
        }
        if is_new {
            tovana_platform::spawn(read);
        }
        Ok(())
    }

    /// Returns the running read of the registry, or else a new one, and whether it is new. Separate
    /// reads would each open a connection, and then wait for each other.
    fn share_refresh(&self) -> (impl Future<Output = Result<(), String>> + use<>, bool) {
        let mut newest = self.registry.refresh.lock();
        let running =
            newest.as_ref().and_then(WeakShared::upgrade).filter(|it| it.peek().is_none());
        if let Some(running) = running {
            return (running, false);
        }
        let client = self.clone().with_timeout(Duration::ZERO);
        let read = async move {
            client.connect_and_read_registry().await.map(drop).map_err(|error| error.to_string())
        };
        let read = read.boxed().shared();
        *newest = read.downgrade();
        (read, true)
    }

    /// The caller's own loop retries, and reports the cause.
    async fn read_registry_once(&self) -> Result<(), NodeError> {
        let result = self.clone().with_timeout(Duration::ZERO).read_registry().await;
        result.map(drop).map_err(|error| NodeError::UnreadableRegistry(error.to_string()))
    }

    /// Like [`OfflineReceipt::verify`], but has the watchers confirm a takeover. It sends no request
    /// for any other receipt, or if the client trusts the committee that took over.
    pub async fn verify_offline_receipt(&self, offline: &OfflineReceipt) -> Result<(), NodeError> {
        let verifier = self.get_verifier().copy_trust(&self.get_network().genesis);
        match offline.verify_with(&verifier) {
            Err(VerificationError::UnconfirmedTakeover { height, .. }) => {
                let header_height = offline.receipt.certified_header.header.height;
                self.confirm_takeover(&verifier, height, header_height).await
            }
            result => Ok(result?),
        }
    }

    /// Runs one [`Self::confirm_takeover`] for all concurrent callers, which then verify their
    /// headers again. Every request that waited through the outage gets its receipt at once.
    pub(crate) async fn share_confirmation(
        &self,
        height: SideHeight,
        header_height: SideHeight,
    ) -> Result<(), NodeError> {
        let client = self.clone();
        let confirm = async move {
            let verifier = client.get_verifier();
            if verifier.check_takeovers(header_height).is_err()
                && let Err(NodeError::UnreadableRegistry(reason)) =
                    client.confirm_takeover(verifier, height, header_height).await
            {
                return Err(reason);
            }
            Ok(())
        };
        let confirmation = {
            let mut newest = self.registry.confirmation.lock();
            let running = (newest.as_ref().filter(|it| it.0 == height))
                .and_then(|it| it.1.upgrade())
                .filter(|it| it.peek().is_none());
            let confirmation = running.unwrap_or_else(|| confirm.boxed().shared());
            *newest = confirmation.downgrade().map(|it| (height, it));
            confirmation
        };
        confirmation.await.map_err(NodeError::UnreadableRegistry)
    }

    /// Asks the cosigning watchers for the takeover at `height`, unless their leases show that it has
    /// settled. A node lists only those that its own settlement admitted.
    async fn confirm_takeover(
        &self,
        verifier: &Verifier,
        height: SideHeight,
        header_height: SideHeight,
    ) -> Result<(), NodeError> {
        self.read_registry_once().await?;
        let registry = self.get_registry_snapshot().registry;
        verifier.set_settled_committees(registry.list_settled_committees(self.get_parameters()));
        let ask = async |node: &NodeClient| {
            let query = CommitteeQuery { from_height: height };
            let call = node.call(&route::LIST_COMMITTEE_CHANGES, &[], &query);
            if let Ok(Ok(changes)) = tovana_platform::time::timeout(READ_TIMEOUT, call).await
                && let Some(change) = changes.first()
            {
                verifier.confirm_takeover(node.get_entry().address, change);
            }
        };
        let listed =
            self.get_network().nodes.iter().filter(|it| registry.is_cosigning(&it.address));
        let watchers = [Vec::from_iter(listed.cloned()), self.find_new_watchers().await].concat();
        let watchers: Vec<_> = watchers.into_iter().map(NodeClient::new).collect();
        let mut answers: FuturesUnordered<_> = watchers.iter().map(ask).collect();
        while let Err(error) = verifier.check_takeovers(header_height) {
            answers.next().await.ok_or(error)?;
        }
        Ok(())
    }

    /// Returns what the client has read so far, for a later one to restore.
    pub fn get_registry_snapshot(&self) -> RegistrySnapshot {
        self.registry.snapshot.lock().clone()
    }

    /// Trusts `snapshot`, which must come from a client of the same network. An older one than the
    /// client's own has no effect. The client still reads what has changed since.
    pub fn restore_registry(&self, snapshot: RegistrySnapshot) {
        let mut current = self.registry.snapshot.lock();
        if snapshot.height >= current.height {
            let statements = snapshot.registry.list_settled_committees(self.get_parameters());
            self.get_verifier().set_settled_committees(statements);
            *current = snapshot;
        }
    }

    /// Like [`Self::restore_registry`], but the client needs no base ledger for its proofs until
    /// [`MAX_REGISTRY_AGE`] after `read_time`.
    pub fn restore_recent_registry(&self, snapshot: RegistrySnapshot, read_time: SystemTime) {
        self.restore_registry(snapshot);
        *self.registry.read_time.lock() = Some(read_time);
    }
}

impl<'a> Reader<'a> {
    fn new(
        client: &'a Client,
        start: RegistrySnapshot,
        height: BaseHeight,
        open_histories: &'a OpenHistories,
    ) -> Self {
        let fees = Rules::from_genesis(&client.get_network().genesis).get_fees();
        let context = TagContext {
            network_id: client.get_network_id(),
            parameters: client.get_parameters(),
            standing_fee_per_block: fees.standing_fee_per_block,
            height,
        };
        Self {
            base: client.get_base_client(),
            context,
            start_height: start.height,
            registry: start.registry,
            open_histories,
        }
    }

    async fn read_tags(mut self) -> Result<Registry, BaseError> {
        // The membership seldom changes, so the last leases are read at the same time.
        let (tags, mut leases) =
            try_join(self.list_membership_tags(), self.list_newest_leases(None)).await?;
        for posted in tags.iter().rev() {
            let earlier_leases = self.list_newest_leases(Some(posted.txid)).await?;
            for posted in earlier_leases.iter().chain([posted]) {
                posted.apply_to(&mut self.registry, self.context);
            }
        }
        if !tags.is_empty() {
            leases = self.list_newest_leases(None).await?;
        }
        leases.iter().for_each(|posted| posted.apply_to(&mut self.registry, self.context));
        Ok(self.registry)
    }

    /// Lists the unread tags, newest first.
    async fn list_membership_tags(&self) -> Result<Vec<PostedTag>, BaseError> {
        let (mut history, mut tags) = (self.open_history(Marker::Membership, None), Vec::new());
        while let Some(posted) =
            self.read_tag(&mut history, Marker::Membership, BaseHeight(0)).await?
        {
            tags.push(posted);
        }
        Ok(tags)
    }

    async fn list_newest_leases(
        &self,
        end: Option<bitcoin::Txid>,
    ) -> Result<Vec<PostedTag>, BaseError> {
        let searches =
            self.registry.list_entries().map(|entry| self.find_newest_lease(*entry, end));
        Ok(try_join_all(Vec::from_iter(searches)).await?.into_iter().flatten().collect())
    }

    /// Anyone can replay an old renewal, so the newest lease need not be the last one posted. No
    /// lease is newer than its block, which ends the search. Of equal ones, the first posted counts.
    async fn find_newest_lease(
        &self,
        entry: Entry,
        end: Option<bitcoin::Txid>,
    ) -> Result<Option<PostedTag>, BaseError> {
        let marker = Marker::Renewals(entry.address);
        let (mut history, mut min_height, mut newest) =
            (self.open_history(marker, end), entry.lease.height.next(), None);
        while let Some(posted) = self.read_tag(&mut history, marker, min_height).await? {
            let mut registry = self.registry.clone();
            posted.apply_to(&mut registry, self.context);
            if let Some(renewed) = registry.get_entry(&entry.address)
                && renewed.lease.height >= min_height
            {
                (min_height, newest) = (renewed.lease.height, Some(posted));
            }
        }
        Ok(newest)
    }

    fn open_history(&self, marker: Marker, end: Option<bitcoin::Txid>) -> ScriptHistory {
        let mut histories = self.open_histories.lock();
        match histories.iter().position(|(it, _)| *it == marker && end.is_none()) {
            Some(index) => histories.swap_remove(index).1,
            None => ScriptHistory::new(&build_script(self.context.network_id, marker), end),
        }
    }

    /// Returns the next older tag of `marker` that is final, unread, and not below `min_height`.
    async fn read_tag(
        &self,
        history: &mut ScriptHistory,
        marker: Marker,
        min_height: BaseHeight,
    ) -> Result<Option<PostedTag>, BaseError> {
        while let Some(entry) = history.read_entry(self.base).await?
            && entry.height >= min_height.max(self.start_height.next())
        {
            if entry.height <= self.context.height
                && let Some(posted) = PostedTag::from_entry(entry)
                && posted.tag.get_marker() == marker
            {
                return Ok(Some(posted));
            }
        }
        Ok(None)
    }
}

fn build_script(network_id: &NetworkId, marker: Marker) -> ScriptBuf {
    marker.to_output(network_id).to_bitcoin().script_pubkey
}

impl PostedTag {
    fn from_entry(HistoryEntry { txid, height, outputs }: HistoryEntry) -> Option<Self> {
        let [first, .., last] = outputs.as_slice() else { return None };
        let Tag::Registry(tag) = Tag::from_script(last.script_pubkey.as_bytes())? else {
            return None;
        };
        tag.check_limits().ok()?;
        Some(Self { txid, height, tag: *tag, outputs: [first, last].map(ToProtocol::to_protocol) })
    }

    fn apply_to(&self, registry: &mut Registry, context: TagContext) {
        let context = TagContext { height: self.height, ..context };
        // Anyone can write any tag, and a refused one is a no-op.
        let _ = registry.apply_tag(&context, &self.tag, &self.outputs, Address::verify_signature);
    }
}
