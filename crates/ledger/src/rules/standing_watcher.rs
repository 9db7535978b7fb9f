//! Standing watchers: anyone who locks one channel bond for each operator seat.

pub use tovana_protocol::registry::MAX_STANDING_WATCHERS;
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Address, Amount, BaseHeight, Endpoint, Parameters};
use tovana_state::Store;

use super::membership::{check_endpoint, check_limit};
use super::stake::check_release_delay;
use crate::storage::STANDING_WATCHERS;
use crate::{Config, EntryKind, Event, Host, Ledger, LedgerError, Pool, Queries, StandingWatcher};

impl Config {
    /// Returns what a standing watcher locks, or `None` if that overflows.
    pub fn get_standing_bond(&self) -> Option<Amount> {
        self.parameters.channel_bond.checked_mul(self.seat_count.into())
    }
}

impl StandingWatcher {
    /// Returns what a release would return at the imported height `height`, or why it would fail.
    pub fn get_releasable_bond(
        &self,
        parameters: &Parameters,
        height: BaseHeight,
    ) -> Result<Amount, LedgerError> {
        let left_height = self.left_height.ok_or(LedgerError::NoticeMissing)?;
        check_release_delay(parameters, left_height, height).map(|()| self.bond)
    }
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn bond_watcher(
        &mut self,
        address: Address,
        endpoint: &Endpoint,
    ) -> Result<(), LedgerError> {
        self.check_newcomer(&address)?;
        check_endpoint(endpoint)?;
        if self.config.rules.has_watcher_registry() {
            self.check_registered(&address, WatcherKind::Standing)?;
        }
        let mut watchers = STANDING_WATCHERS.get(self.store);
        check_limit("standing watchers", watchers.len(), MAX_STANDING_WATCHERS)?;
        let bond = self.config.get_standing_bond().ok_or(LedgerError::AmountOverflow)?;
        self.debit_account(&address, bond, Pool::Stakes, EntryKind::Bond)?;

        let endpoint = endpoint.clone();
        watchers.push(StandingWatcher {
            address,
            bond,
            endpoint: endpoint.clone(),
            left_height: None,
        });
        STANDING_WATCHERS.set(self.store, &watchers);
        self.host.emit_event(Event::StandingWatcherBonded { address });
        self.host.emit_event(Event::EndpointAnnounced { address, endpoint });
        Ok(())
    }

    pub(super) fn give_standing_notice(&mut self, address: Address) -> Result<(), LedgerError> {
        if let Some(height) =
            self.store.get_standing_watcher(&address).and_then(|it| it.left_height)
        {
            return Err(LedgerError::NoticeGiven(height));
        }
        let height = self.store.get_imported_height();
        self.update_standing_watcher(&address, |watcher| watcher.left_height = Some(height))?;
        self.host.emit_event(Event::StandingWatcherLeft { address });
        Ok(())
    }

    /// Releases the standing watchers whose notice has run out.
    pub(super) fn release_standing_watchers(&mut self) {
        for watcher in self.store.list_standing_watchers() {
            // It fails for every other standing watcher.
            let _ = self.release_stake(watcher.address);
        }
    }

    /// Frees the slot of a watcher whose notice has run out, and returns its bond.
    pub(super) fn remove_standing_watcher(
        &mut self,
        address: &Address,
    ) -> Result<Amount, LedgerError> {
        let watcher =
            self.store.get_standing_watcher(address).ok_or(LedgerError::NotAMember(*address))?;
        let height = self.store.get_imported_height();
        let bond = watcher.get_releasable_bond(&self.config.parameters, height)?;
        self.free_standing_slot(address);
        Ok(bond)
    }

    /// Takes up to `amount` from a standing bond, and returns it for the caller to credit.
    /// A watcher whose bond is used up loses its slot. Returns `None` for anyone else.
    pub(super) fn take_standing_bond(
        &mut self,
        address: &Address,
        amount: Amount,
    ) -> Option<Amount> {
        let bond = self.store.get_standing_watcher(address)?.bond;
        if bond <= amount {
            self.free_standing_slot(address);
            self.host.emit_event(Event::StandingWatcherLeft { address: *address });
            return Some(bond);
        }
        let remainder = bond.saturating_sub(amount);
        self.update_standing_watcher(address, |watcher| watcher.bond = remainder).ok()?;
        Some(amount)
    }

    pub(super) fn update_standing_watcher(
        &mut self,
        address: &Address,
        change: impl FnOnce(&mut StandingWatcher),
    ) -> Result<(), LedgerError> {
        let mut watchers = STANDING_WATCHERS.get(self.store);
        let watcher = watchers.iter_mut().find(|watcher| watcher.address == *address);
        change(watcher.ok_or(LedgerError::NotAMember(*address))?);
        STANDING_WATCHERS.set(self.store, &watchers);
        Ok(())
    }

    fn free_standing_slot(&mut self, address: &Address) {
        STANDING_WATCHERS
            .update(self.store, |all| all.retain(|watcher| watcher.address != *address));
    }
}
