//! Watchers' seats in era 2. The registry decides who holds one, and the ledger adds the stake.

use tovana_protocol::registry::{Registry, WatcherKind};
use tovana_protocol::{Address, BaseHeight};
use tovana_state::Store;

use crate::schedule::get_registry;
use crate::storage::{MEMBERS, SEATS};
use crate::{Host, Ledger, LedgerError, MemberRecord, MemberStatus, Queries};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(super) fn check_registered(
        &self,
        address: &Address,
        kind: WatcherKind,
    ) -> Result<(), LedgerError> {
        let height = self.store.get_logged_height();
        let is_registered = get_registry(self.store).get_entry(address).is_some_and(|entry| {
            entry.kind == kind && entry.has_live_lease(&self.config.parameters, height)
        });
        is_registered.then_some(()).ok_or(LedgerError::NotRegistered(*address))
    }

    /// Copies the registry's changes and leases at the end of an import.
    pub(super) fn follow_registry(&mut self, height: BaseHeight) {
        let registry = get_registry(self.store);
        self.update_cosigning_seats(&registry, height);
        // The standing watchers of era 1 have one lease period to register.
        if height <= registry.get_start_height().add_blocks(self.config.parameters.cosigner_lease) {
            return;
        }
        for watcher in self.store.list_standing_watchers() {
            let entry = registry.get_entry(&watcher.address);
            if !entry.is_some_and(|entry| entry.is_active(&self.config.parameters, height)) {
                // It fails for a watcher that has given notice itself.
                let _ = self.give_standing_notice(watcher.address);
            }
        }
    }

    fn update_cosigning_seats(&mut self, registry: &Registry, height: BaseHeight) {
        let previous = SEATS.get(self.store);
        let mut seats = previous.clone();
        // The ledger opens only with every genesis stake, and a member deposits only from a seat.
        let is_open = self.store.is_open();
        seats.cosigning_watchers.append(&mut seats.queued_watchers);
        for address in &seats.cosigning_watchers {
            let Some(record) = self.store.get_member(address) else { continue };
            let Some(entry) = registry.get_entry(address).filter(|it| it.is_cosigning()) else {
                if is_open {
                    self.set_member_status(record, MemberStatus::Left { height });
                }
                continue;
            };
            let last_seen = entry.lease.height;
            if record.status == MemberStatus::Queued {
                self.set_member_status(MemberRecord { last_seen, ..record }, MemberStatus::Seated);
            } else if record.last_seen != last_seen {
                MEMBERS.set(self.store, address, &MemberRecord { last_seen, ..record });
            }
        }
        seats.cosigning_watchers.retain(|address| !is_open || registry.is_cosigning(address));
        if seats != previous {
            SEATS.set(self.store, &seats);
        }
    }
}
