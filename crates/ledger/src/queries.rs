//! Typed reads of the state. They need nothing else, so they work on a restored snapshot.

use alloc::vec::Vec;

use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, Amount, BaseHeight, Committee, Digest, Member, VaultIndex};
use tovana_state::ReadStore;

use crate::storage::{
    ASSIGNMENT_DEADLINES, CLAIM_FLOORS, CLAIM_ROOTS, CLAIMED_LEAVES, CONFIG, CONNECTOR_USES,
    ELECTED_COMMITTEES, EXPIRED_ASSIGNEES, EXPIRED_ASSIGNMENT_TOTAL, EXPIRED_ASSIGNMENTS,
    FALSE_CLAIMANTS, FORCED_IMPORT_COUNT, IMPORTED_HEIGHT, MEMBER_LIST, MEMBERS, NEXT_VAULT_INDEX,
    OPEN_CLAIM_LIST, OPEN_CLAIMS, PAYMENT_KEYS, PENDING_WITHDRAWALS, REDEEM_COUNTERS, RETRY_QUEUE,
    ROSTERS, ROSTERS_BY_HEIGHT, SEATS, SIGNER_SETS, STANDING_WATCHERS, TOTALS, VAULT_LISTS, VAULTS,
    WITHDRAWALS, WITHDRAWALS_BY_CONNECTOR,
};
use crate::{
    Account, ClaimRecord, Config, MemberRecord, PaymentRecord, PendingWithdrawal, Roster,
    StandingWatcher, Totals, VaultList, VaultRecord, WithdrawalId, WithdrawalState,
    get_account_key, schedule,
};

/// Implemented for every store. The iterators are lazy, and cost two reads an item.
pub trait Queries: ReadStore + Sized {
    /// # Panics
    /// If the store does not descend from a genesis state.
    fn get_config(&self) -> Config {
        CONFIG.get(self, &()).expect("the genesis state holds the configuration")
    }

    fn get_imported_height(&self) -> BaseHeight {
        IMPORTED_HEIGHT.get(self)
    }

    /// Returns the height against which a logged operation expires. In era 2 that is the last import
    /// in the log, because forced imports overtake operations that already have receipts.
    fn get_logged_height(&self) -> BaseHeight {
        BaseHeight(self.get_imported_height().0 - FORCED_IMPORT_COUNT.get(self))
    }

    /// No unpaid withdrawal whose `connector_deadline` is at most this can still execute, whether it
    /// is logged or deferred.
    fn get_expiry_height(&self) -> BaseHeight {
        RETRY_QUEUE.get(self, &()).map_or_else(|| self.get_logged_height(), |it| it.logged_height)
    }

    fn get_totals(&self) -> Totals {
        TOTALS.get(self)
    }

    /// Whether deposits have funded the genesis stakes and balances.
    fn is_open(&self) -> bool {
        self.get_totals().is_funded()
    }

    fn get_account(&self, address: &Address) -> Account {
        Account::read(self, &get_account_key(address))
    }

    /// Returns the committee that certifies the next side block.
    fn get_committee(&self) -> Committee {
        SEATS.get(self).committee.into_iter().collect()
    }

    /// Returns the committee after the import of `height`, or `None` before the first epoch boundary
    /// of era 2.
    fn get_elected_committee(&self, height: BaseHeight) -> Option<Committee> {
        let boundary = height.0 - height.0 % self.get_config().parameters.epoch_length;
        ELECTED_COMMITTEES.get(self, &BaseHeight(boundary))
    }

    /// Returns `None` if `height` is not imported, or if era 1 has deleted its expired roster.
    fn get_roster(&self, height: BaseHeight) -> Option<Roster> {
        ROSTERS.get(self, &ROSTERS_BY_HEIGHT.get(self, &height)?)
    }

    /// Whether a certificate that names `certificate_height` can register a vault at `height`.
    /// `deposit_height` is the block that funded the vault.
    ///
    /// A deposit that confirmed in time is credited however late its registration is, but only
    /// while that roster's watchers keep their seats. Otherwise the keys of former members could
    /// turn an old output into a vault that nobody guards. No certificate outlasts the admission
    /// delay of a later watcher, or it could take the index or the output of a vault that this signed.
    fn is_certificate_usable(
        &self,
        certificate_height: BaseHeight,
        height: BaseHeight,
        deposit_height: Option<BaseHeight>,
    ) -> bool {
        let Config { rules, parameters, .. } = self.get_config();
        let deadline = certificate_height.add_blocks(parameters.certificate_lifetime);
        let has_seated_watchers = |roster: Roster| {
            let seated = SEATS.get(self).cosigning_watchers;
            roster.live_watchers.iter().all(|watcher| seated.contains(watcher))
        };
        let is_superseded = rules.has_watcher_registry() && {
            let end = BaseHeight(height.0.saturating_sub(parameters.get_admission_delay()));
            let added = self.list_added_watchers(certificate_height, end);
            added.iter().any(|watcher| self.get_member(watcher).is_some_and(|it| it.has_seat()))
        };
        !is_superseded
            && (height <= deadline
                || (rules.tolerates_outages()
                    && deposit_height.is_some_and(|height| height <= deadline)
                    && self.get_roster(certificate_height).is_some_and(has_seated_watchers)))
    }

    /// Lists the cosigning watchers of the roster at `end` that the earlier one at `start` lacks.
    fn list_added_watchers(&self, start: BaseHeight, end: BaseHeight) -> Vec<Address> {
        let rosters = (start < end).then(|| self.get_roster(start).zip(self.get_roster(end)));
        let Some((earlier, later)) = rosters.flatten() else { return Vec::new() };
        later.cosigning_watchers.into_iter().filter(|it| !earlier.has_watcher(it)).collect()
    }

    /// Lists the cosigning watchers of era 2 whose admission delay has not ended. A roster without
    /// them can still register vaults, so they sign no permit.
    fn list_new_watchers(&self) -> Vec<Address> {
        let delay_blocks = self.get_config().parameters.get_admission_delay();
        let start = BaseHeight(self.get_logged_height().0.saturating_sub(delay_blocks));
        self.list_added_watchers(start, self.get_imported_height())
    }

    fn get_member(&self, address: &Address) -> Option<MemberRecord> {
        MEMBERS.get(self, address)
    }

    /// In order of joining, former members included.
    fn list_members(&self) -> impl Iterator<Item = MemberRecord> {
        MEMBER_LIST.iterate(self, ()).filter_map(|address| self.get_member(&address))
    }

    fn find_claimant(&self, claim_root: &OutPoint) -> Option<Address> {
        CLAIM_ROOTS.get(self, claim_root)
    }

    fn list_standing_watchers(&self) -> Vec<StandingWatcher> {
        STANDING_WATCHERS.get(self)
    }

    fn get_standing_watcher(&self, address: &Address) -> Option<StandingWatcher> {
        self.list_standing_watchers().into_iter().find(|watcher| watcher.address == *address)
    }

    fn get_vault(&self, index: VaultIndex) -> Option<VaultRecord> {
        VAULTS.get(self, &index)
    }

    /// Returns the index after the highest registered one.
    fn get_next_vault_index(&self) -> VaultIndex {
        NEXT_VAULT_INDEX.get(self)
    }

    /// Returns the index below which vaults belong to earlier eras.
    fn get_first_vault_index(&self) -> VaultIndex {
        schedule::get_era_start(self).map_or(VaultIndex(0), |start| start.terms.first_vault_index)
    }

    /// In ascending order. Empty for a set that signed no registered vault.
    fn get_signers(&self, signer_set: &Digest) -> Vec<Address> {
        SIGNER_SETS.get(self, signer_set).map(|set| set.signers).unwrap_or_default()
    }

    /// Whether at most `2f` of these signers are seated operators, where consensus tolerates `f`
    /// faults. One epoch boundary replaces at most `f`, so an honest one is there to act on it.
    /// In era 2, also whether none is a seated cosigning watcher.
    fn needs_rollover(&self, signer_set: &Digest) -> bool {
        let (seats, signers) = (SEATS.get(self), self.get_signers(signer_set));
        let is_signer = |member: &Address| signers.binary_search(member).is_ok();
        let fault_count = seats.committee.len().saturating_sub(1) / 3;
        seats.operators.iter().filter(|it| is_signer(it)).count() <= 2 * fault_count
            || (!seats.cosigning_watchers.iter().any(is_signer)
                && self.get_config().rules.rolls_over_unwatched_vaults())
    }

    /// Vaults whose deposit is not yet imported.
    fn list_registered_vaults(&self) -> impl Iterator<Item = VaultRecord> {
        list_vaults(self, VaultList::Registered)
    }

    /// Oldest first.
    fn list_free_vaults(&self) -> impl Iterator<Item = VaultRecord> {
        list_vaults(self, VaultList::Free)
    }

    /// In order of assignment.
    fn list_assigned_vaults(&self) -> impl Iterator<Item = VaultRecord> {
        list_vaults(self, VaultList::Assigned)
    }

    /// The reverse of [`Self::list_free_vaults`].
    fn list_newest_free_vaults(&self) -> impl Iterator<Item = VaultRecord> {
        list_newest_vaults(self, VaultList::Free)
    }

    /// The reverse of [`Self::list_assigned_vaults`].
    fn list_newest_assigned_vaults(&self) -> impl Iterator<Item = VaultRecord> {
        list_newest_vaults(self, VaultList::Assigned)
    }

    /// In order of assignment. It scans the assigned vaults up to the claimant's last one.
    fn list_assignments(&self, claimant: &Address) -> impl Iterator<Item = VaultRecord> {
        let count = self.get_member(claimant).map_or(0, |record| record.assignment_count);
        self.list_assigned_vaults()
            .filter(|record| record.status.get_assignee() == Some(*claimant))
            .take(count as usize)
    }

    /// Returns the imported height at which an assigned vault was redeemed. Era 1 has no record of it.
    fn get_assignment_height(&self, index: VaultIndex) -> Option<BaseHeight> {
        let deadline = ASSIGNMENT_DEADLINES.get(self, &index)?;
        let Config { rules, parameters, .. } = self.get_config();
        Some(BaseHeight(deadline.0.saturating_sub(rules.get_assignment_timeout(&parameters)?)))
    }

    /// Lists the vaults that `claimant` may still collect, although others may redeem them too.
    fn list_expired_assignments(&self, claimant: Address) -> impl Iterator<Item = VaultIndex> {
        EXPIRED_ASSIGNMENTS.iterate(self, claimant)
    }

    /// Whether a former assignee may spend the vault at any time, whatever its status is.
    fn has_expired_assignment(&self, index: VaultIndex) -> bool {
        EXPIRED_ASSIGNEES.get_first(self, index).is_some()
    }

    /// Whether `claimant` has redeemed the vault, and is neither repaid nor refunded.
    fn is_owed_vault(&self, claimant: Address, index: VaultIndex) -> bool {
        self.get_vault(index).is_some_and(|record| record.status.get_assignee() == Some(claimant))
            || EXPIRED_ASSIGNEES.contains(self, index, claimant)
    }

    /// Whether a Claim or an expired assignment keeps `member` from redeeming the vault again.
    fn is_leaf_in_use(&self, member: &Member, index: VaultIndex) -> bool {
        self.has_claimed(&member.claim_root, index)
            || EXPIRED_ASSIGNEES.contains(self, index, member.address)
    }

    fn sum_free_vaults(&self) -> Amount {
        let Totals { vaults, assigned_vaults, .. } = self.get_totals();
        vaults.saturating_sub(assigned_vaults.saturating_sub(EXPIRED_ASSIGNMENT_TOTAL.get(self)))
    }

    /// Returns the counter of the claimant's next `RedeemAmount`.
    fn get_redeem_counter(&self, claimant: &Address) -> u64 {
        REDEEM_COUNTERS.get(self, claimant).unwrap_or(0)
    }

    /// Whether a Claim for this vault under this root was imported. Each leaf is spent once.
    fn has_claimed(&self, claim_root: &OutPoint, index: VaultIndex) -> bool {
        CLAIMED_LEAVES.contains(self, &(*claim_root, index))
    }

    fn has_false_claim(&self, claim_root: &OutPoint) -> bool {
        FALSE_CLAIMANTS.contains(self, claim_root)
    }

    /// Members' Claims whose connector is unspent, oldest first.
    fn list_open_claims(&self) -> impl Iterator<Item = ClaimRecord> {
        OPEN_CLAIM_LIST.iterate(self, ()).filter_map(|txid| OPEN_CLAIMS.get(self, &txid))
    }

    /// Returns the index of the first vault that was registered after a true Claim of `claimant` was
    /// last rejected. Whoever won a game against it can reject its Claims on older vaults.
    fn get_claim_floor(&self, claimant: &Address) -> VaultIndex {
        CLAIM_FLOORS.get(self, claimant).unwrap_or_default()
    }

    fn get_payment_record(
        &self,
        sender: Address,
        idempotency_key: Digest,
    ) -> Option<PaymentRecord> {
        PAYMENT_KEYS.get(self, &(sender, idempotency_key))
    }

    /// Returns the nonce of the withdrawal in which `sender` named `connector` under era 2.
    fn find_connector_use(&self, sender: Address, connector: OutPoint) -> Option<u64> {
        CONNECTOR_USES.get(self, &(sender, connector)).map(|record| record.nonce)
    }

    /// Like [`Self::find_connector_use`], but also finds a pending withdrawal of era 1. It scans
    /// those that name `connector`, so no rule may call it.
    fn find_withdrawal_nonce(&self, sender: Address, connector: OutPoint) -> Option<u64> {
        self.find_connector_use(sender, connector).or_else(|| {
            (WITHDRAWALS_BY_CONNECTOR.iterate(self, connector))
                .take_while(|id| self.find_connector_use(id.sender, connector) != Some(id.nonce))
                .find_map(|id| (id.sender == sender).then_some(id.nonce))
        })
    }

    fn get_withdrawal(&self, id: &WithdrawalId) -> Option<WithdrawalState> {
        WITHDRAWALS.get(self, id)
    }

    fn get_pending_withdrawal(&self, id: &WithdrawalId) -> Option<PendingWithdrawal> {
        match self.get_withdrawal(id)? {
            WithdrawalState::Pending(pending) => Some(*pending),
            WithdrawalState::Paid { .. } | WithdrawalState::Refunded { .. } => None,
        }
    }

    /// Oldest first.
    fn list_pending_withdrawals(&self) -> impl Iterator<Item = PendingWithdrawal> {
        PENDING_WITHDRAWALS.iterate(self, ()).filter_map(|id| self.get_pending_withdrawal(&id))
    }

    /// The reverse of [`Self::list_pending_withdrawals`].
    fn list_newest_pending_withdrawals(&self) -> impl Iterator<Item = PendingWithdrawal> {
        let ids = PENDING_WITHDRAWALS.iterate_backward(self, ());
        ids.filter_map(|id| self.get_pending_withdrawal(&id))
    }
}

impl<S: ReadStore> Queries for S {}

fn list_vaults(store: &impl ReadStore, list: VaultList) -> impl Iterator<Item = VaultRecord> {
    VAULT_LISTS.iterate(store, list).filter_map(|index| store.get_vault(index))
}

fn list_newest_vaults(
    store: &impl ReadStore,
    list: VaultList,
) -> impl Iterator<Item = VaultRecord> {
    VAULT_LISTS.iterate_backward(store, list).filter_map(|index| store.get_vault(index))
}
