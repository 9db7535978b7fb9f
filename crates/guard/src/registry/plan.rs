//! What a watcher posts to the registry next. These functions read state and have no effect.

use tovana_ledger::schedule::{self, CheckpointRecord};
use tovana_ledger::{MemberRecord, MemberStatus};
use tovana_protocol::registry::{Change, Entry, Registry, WatcherKind};
use tovana_protocol::{Address, BaseHeight, Parameters};
use tovana_state::ReadStore;

use crate::side_chain::LedgerSummary;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaseStep {
    Renew,
    Terminate,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum MembershipStep {
    Announce(Vec<Address>),
    Change(Change),
}

/// One watcher's view of the registry at the finalized `height`.
pub(super) struct Planner<'a> {
    pub address: Address,
    pub parameters: &'a Parameters,
    pub height: BaseHeight,
    pub registry: &'a Registry,
    pub settled: &'a LedgerSummary,
}

impl Planner<'_> {
    /// A quorum can forge `head`, so it can prolong a lease and can never end one.
    pub fn plan_lease(&self, head: &LedgerSummary) -> Option<LeaseStep> {
        let is_seated = |ledger: &LedgerSummary| {
            let record = ledger.get_member(&self.address);
            record.is_some_and(|it| it.has_seat() || it.status == MemberStatus::Queued)
        };
        let get_notice = |ledger: &LedgerSummary| {
            ledger.get_standing_watcher(&self.address).map(|watcher| watcher.left_height)
        };
        if is_seated(self.settled) || is_seated(head) || get_notice(self.settled) == Some(None) {
            return Some(LeaseStep::Renew);
        }
        let entry = self.registry.get_entry(&self.address)?;
        let has_duties = match entry.kind {
            // Its live lease would stop deposits, because it can never sign a vault again.
            WatcherKind::Cosigning if self.has_left() => return None,
            // Otherwise a quorum could censor its Join until it is passed over.
            WatcherKind::Cosigning => true,
            WatcherKind::Retired => self.may_have_vaults(&self.settled.get_member(&self.address)?),
            WatcherKind::Standing => match get_notice(self.settled) {
                Some(_) => false,
                None => get_notice(head).map(|_| true)?,
            },
        };
        match has_duties {
            true => Some(LeaseStep::Renew),
            false => entry.is_active(self.parameters, self.height).then_some(LeaseStep::Terminate),
        }
    }

    /// Returns the last height of the lease, if the watcher has a reason to renew it.
    pub fn find_lease_end(&self, head: &LedgerSummary) -> Option<BaseHeight> {
        let entry = self.registry.get_entry(&self.address)?;
        (self.plan_lease(head) == Some(LeaseStep::Renew))
            .then(|| entry.lease.height.add_blocks(self.parameters.cosigner_lease))
    }

    /// A vault that a leaver signed can be registered until `certificate_lifetime` after it left.
    fn may_have_vaults(&self, record: &MemberRecord) -> bool {
        let is_recent = |height| {
            self.settled.imported_height.count_blocks_since(height)
                <= self.parameters.certificate_lifetime
        };
        record.live_signer_set_count > 0
            || matches!(record.status, MemberStatus::Left { height } if is_recent(height))
    }

    pub fn plan_membership(&self) -> Option<MembershipStep> {
        let &Self { address, parameters, height, registry, .. } = self;
        let own_entry = registry.get_entry(&address).filter(|entry| entry.is_cosigning())?;
        if own_entry.is_overdue(parameters, height) {
            return None;
        }
        let list_others = || registry.list_cosigning().filter(|entry| entry.address != address);
        if self.has_left() {
            // The ledger requires a watcher's signature only once it has a seat.
            let has_successor = list_others()
                .any(|it| it.has_live_lease(parameters, height) && self.has_settled_seat(it));
            if has_successor {
                return Some(MembershipStep::Change(Change::Retire(address)));
            }
            // A watcher without a seat renews no lease, so it must not pass over the other
            // watchers.
            self.has_settled_seat(own_entry).then_some(())?;
        }
        if list_others().any(|entry| entry.is_overdue(parameters, height)) {
            return Some(MembershipStep::Change(Change::PassOver { survivor: address }));
        }
        let silent = list_announceable(list_others(), parameters, height);
        (!silent.is_empty()).then_some(MembershipStep::Announce(silent))
    }

    /// Whether the settled log lacks this watcher's Join a whole lease after its admission.
    pub fn is_join_overdue(&self) -> bool {
        let entry = self.registry.get_entry(&self.address).filter(|entry| entry.is_cosigning());
        self.settled.get_member(&self.address).is_none()
            && entry.is_some_and(|entry| {
                self.settled.imported_height.count_blocks_since(entry.entry_height)
                    > self.parameters.cosigner_lease
            })
    }

    /// Whether this watcher is admitted, and a recent `head` lacks its Join.
    pub fn is_join_missing(&self, head: &LedgerSummary) -> bool {
        self.registry.is_cosigning(&self.address)
            && self.height.count_blocks_since(head.imported_height)
                <= self.parameters.select_timeout
            && [self.settled, head].iter().all(|ledger| ledger.get_member(&self.address).is_none())
    }

    fn has_left(&self) -> bool {
        self.settled.get_member(&self.address).is_some_and(|record| {
            !matches!(record.status, MemberStatus::Queued | MemberStatus::Seated)
        })
    }

    fn has_settled_seat(&self, entry: &Entry) -> bool {
        self.settled.roster.iter().any(|roster| roster.cosigning_watchers.contains(&entry.address))
    }
}

pub(super) fn list_announceable<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    parameters: &Parameters,
    height: BaseHeight,
) -> Vec<Address> {
    entries.filter(|it| it.is_announceable(parameters, height)).map(|it| it.address).collect()
}

/// Lists the pending checkpoints for which early settlement awaits `watcher`, oldest first.
pub(super) fn list_unattested(
    records: &impl ReadStore,
    parameters: &Parameters,
    watcher: &Address,
) -> Vec<CheckpointRecord> {
    let (registry, height) =
        (schedule::get_registry(records), schedule::get_progress(records).height);
    if !registry.get_entry(watcher).is_some_and(|entry| entry.is_active(parameters, height))
        || !schedule::can_settle_early(records, parameters)
    {
        return Vec::new();
    }
    let attested_end = schedule::get_attested_end(records, watcher);
    schedule::list_pending_checkpoints(records).filter(|it| it.index >= attested_end).collect()
}

/// Returns a checkpoint that precedes `entry` and whose data is not stored. The other watchers
/// may have attested to it, so it could settle before a demand confirms.
pub(super) fn find_missing_predecessor(
    records: &impl ReadStore,
    entry: &Entry,
    is_stored: impl Fn(&CheckpointRecord) -> bool,
) -> Option<CheckpointRecord> {
    schedule::list_pending_checkpoints(records)
        .take_while(|checkpoint| checkpoint.height <= entry.entry_height)
        .find(|checkpoint| !is_stored(checkpoint))
}
