//! An incremental index of a ledger's free vaults, from which one claimant selects by amount.

mod merging;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::{Bound, RangeInclusive};

use tovana_ledger::{MemberStatus, Queries, VaultRecord, VaultStatus};
use tovana_protocol::{Address, Amount, Digest, Parameters, Role, Vault, VaultIndex};

use super::DrainPlan;
use crate::dispute::get_unsigned_reject_index;

/// A Claim, a Repay, and their shares of the fee children and of the claim tree.
const SLOTS_PER_VAULT: u64 = 3;
/// A vault must hold this many times what its slots cost now. Fees may rise before the Repay.
const MIN_COST_MULTIPLE: u64 = 4;

/// Which vaults a claimant takes first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    Rollover,
    /// A former member's stake stays locked until it is spent.
    DepartedSigner,
    Ordinary,
    /// A signer is unavailable, so it needs a Claim unless that signer returns.
    Unreleasable,
    /// It is unreleasable, and the [`DrainPlan`] ranks it first as far as its budget goes.
    Drainable,
}

const PRIORITIES: [Priority; 5] = [
    Priority::Rollover,
    Priority::DepartedSigner,
    Priority::Ordinary,
    Priority::Unreleasable,
    Priority::Drainable,
];

/// The greatest is the oldest of the largest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FreeVault {
    pub amount: Amount,
    index: Reverse<VaultIndex>,
}

/// What a claimant requires of a vault, beyond the ledger's rules.
pub struct Criteria<'a> {
    pub parameters: &'a Parameters,
    /// The expected fee of one base slot.
    pub base_fee: Amount,
    /// Without its presigned Repay, a vault would be assigned but could not be released.
    pub has_repay: Box<dyn Fn(VaultIndex) -> bool + 'a>,
}

pub struct FreeVaults {
    claimant: Address,
    /// The seated members and the quorum, which decide the priorities.
    seats: (Vec<Address>, u32),
    drain_plan: DrainPlan,
    /// The claimant's assigned vaults that are unreleasable, nearly in order of repayment.
    draining: VecDeque<FreeVault>,
    /// `None` for a signer set without the claimant.
    priorities: HashMap<Digest, Option<Priority>>,
    vaults: HashMap<VaultIndex, (Amount, Option<Priority>)>,
    by_priority: [BTreeSet<FreeVault>; PRIORITIES.len()],
    /// The sum of `vaults`. It is a checksum of the index, because the ledger has that sum too.
    total: Amount,
    /// Above this number of vaults, the small ones are merged.
    max_unmerged_count: usize,
}

impl FreeVault {
    pub fn get_index(self) -> VaultIndex {
        self.index.0
    }

    fn from_max_amount(amount: Amount) -> Self {
        Self { amount, index: Reverse(VaultIndex(0)) }
    }
}

impl Criteria<'_> {
    pub(super) fn get_min_vault_amount(&self) -> Amount {
        let cost = Amount(self.base_fee.0.saturating_mul(SLOTS_PER_VAULT * MIN_COST_MULTIPLE));
        cost.max(self.parameters.min_withdrawal_fee)
    }

    fn get_min_amount(&self, priority: Priority) -> Amount {
        let minimum = self.get_min_vault_amount();
        match priority {
            Priority::Rollover => minimum.saturating_sub(self.parameters.rollover_fee),
            _ => minimum,
        }
    }
}

impl FreeVaults {
    pub fn new(claimant: Address) -> Self {
        let (seats, drain_plan, draining, priorities, vaults, by_priority, total) =
            Default::default();
        let max_unmerged_count = merging::MAX_UNMERGED_VAULTS;
        Self {
            claimant,
            seats,
            drain_plan,
            draining,
            priorities,
            vaults,
            by_priority,
            total,
            max_unmerged_count,
        }
    }

    /// Takes effect at the next [`Self::update`].
    pub fn set_drain_plan(&mut self, drain_plan: DrainPlan) {
        if drain_plan.unavailable_signers != self.drain_plan.unavailable_signers
            || drain_plan.drained_signers != self.drain_plan.drained_signers
        {
            *self = Self::new(self.claimant);
        }
        self.drain_plan = drain_plan;
    }

    /// Reads the vaults that were credited, assigned or freed since the last call. Only a change
    /// of seats or available signers, a lost vault or a rollback makes it read all of them.
    pub fn update(&mut self, ledger: &impl Queries) {
        let roster = ledger.get_roster(ledger.get_imported_height());
        let seats = roster.map_or_else(Default::default, |roster| {
            ([roster.operators, roster.cosigning_watchers].concat(), roster.quorum)
        });
        if seats != self.seats || !self.apply_changes(ledger) {
            let (claimant, drain_plan) = (self.claimant, self.drain_plan.clone());
            let max_unmerged_count = self.max_unmerged_count;
            *self = Self { seats, drain_plan, max_unmerged_count, ..Self::new(claimant) };
            self.insert_until_known(ledger, ledger.list_free_vaults());
            if !self.drain_plan.unavailable_signers.is_empty() {
                ledger
                    .list_assignments(&claimant)
                    .for_each(|it| self.record_assignment(ledger, &it));
            }
        }
        let is_resolved = |vault: &mut FreeVault| {
            let record = ledger.get_vault(vault.get_index());
            record.and_then(|record| record.status.get_assignee()) != Some(self.claimant)
        };
        while self.draining.pop_front_if(is_resolved).is_some() {}
    }

    /// Selects up to `max_count` vaults that `balance` covers: by priority, then largest first, so
    /// that a repayment takes few base slots. Vaults that are due for a merge come before those.
    pub fn select_vaults(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        mut balance: Amount,
        max_count: usize,
    ) -> Vec<FreeVault> {
        let unlimited = Amount(u64::MAX);
        let (floor, no_floor) = (self.get_first_safe_index(ledger), VaultIndex(0));
        let passes = [
            (Priority::Rollover, unlimited, floor),
            (Priority::Drainable, self.compute_drain_budget(criteria, balance), floor),
            (Priority::DepartedSigner, unlimited, no_floor),
            (Priority::Ordinary, unlimited, no_floor),
            (Priority::Unreleasable, unlimited, floor),
            (Priority::Drainable, unlimited, floor),
            (Priority::Rollover, unlimited, no_floor),
            (Priority::Unreleasable, unlimited, no_floor),
            (Priority::Drainable, unlimited, no_floor),
        ];
        let is_redeemable = self.build_filter(ledger, criteria);
        let mut selected = self.list_small_vaults(ledger, criteria, balance);
        selected.truncate(max_count);
        balance = selected.iter().map(|it| it.amount).fold(balance, Amount::saturating_sub);
        let mut selected_indexes: HashSet<_> = selected.iter().map(|it| it.get_index()).collect();
        for (priority, budget, min_index) in passes {
            let mut budget = budget.min(balance);
            let mut bound = Bound::Included(FreeVault::from_max_amount(budget));
            while selected.len() < max_count
                && let Some(vault) = self.list_below(criteria, priority, bound).find(|vault| {
                    let index = vault.get_index();
                    index >= min_index && !selected_indexes.contains(&index) && is_redeemable(vault)
                })
            {
                selected.push(vault);
                selected_indexes.insert(vault.get_index());
                [balance, budget] = [balance, budget].map(|it| it.saturating_sub(vault.amount));
                bound = match vault.amount <= budget {
                    true => Bound::Excluded(vault),
                    false => Bound::Included(FreeVault::from_max_amount(budget)),
                };
            }
        }
        selected
    }

    /// Lists the redeemable vaults whose amount is in `amounts`, by priority, then largest first.
    pub(super) fn list_redeemable(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        amounts: RangeInclusive<Amount>,
    ) -> impl Iterator<Item = FreeVault> {
        let (min_amount, max_amount) = amounts.into_inner();
        let bound = Bound::Included(FreeVault::from_max_amount(max_amount));
        let vaults = PRIORITIES.into_iter().flat_map(move |priority| {
            self.list_below(criteria, priority, bound).take_while(move |it| it.amount >= min_amount)
        });
        vaults.filter(self.build_filter(ledger, criteria))
    }

    /// Lists the redeemable vaults that are short of claimants, largest first.
    pub fn list_rollovers(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        max_amount: Amount,
    ) -> impl Iterator<Item = FreeVault> {
        let bound = Bound::Included(FreeVault::from_max_amount(max_amount));
        self.list_below(criteria, Priority::Rollover, bound)
            .filter(self.build_filter(ledger, criteria))
    }

    /// Lists the drainable vaults that the drain budget covers, largest first.
    pub fn list_drainable(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        is_eligible: impl Fn(&FreeVault) -> bool,
    ) -> impl Iterator<Item = FreeVault> {
        let balance = ledger.get_account(&self.claimant).balance;
        let mut budget = self.compute_drain_budget(criteria, balance);
        let (is_redeemable, floor) =
            (self.build_filter(ledger, criteria), self.get_first_safe_index(ledger));
        let bound = Bound::Included(FreeVault::from_max_amount(budget));
        self.list_below(criteria, Priority::Drainable, bound).filter(move |vault| {
            let is_listed = vault.amount <= budget
                && vault.get_index() >= floor
                && is_eligible(vault)
                && is_redeemable(vault);
            if is_listed {
                budget = budget.saturating_sub(vault.amount);
            }
            is_listed
        })
    }

    /// Lists the other redeemable vaults that a former member has signed, largest first.
    pub fn list_with_departed_signer(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        max_amount: Amount,
    ) -> impl Iterator<Item = FreeVault> {
        let bound = Bound::Included(FreeVault::from_max_amount(max_amount));
        self.list_below(criteria, Priority::DepartedSigner, bound)
            .filter(self.build_filter(ledger, criteria))
    }

    /// The winner of a game that the claimant missed can reject its Claims below this index, because
    /// Rejects are signed ahead of the vaults.
    fn get_first_safe_index(&self, ledger: &impl Queries) -> VaultIndex {
        match ledger.get_claim_floor(&self.claimant) {
            VaultIndex(0) => VaultIndex(0),
            floor => get_unsigned_reject_index(floor),
        }
    }

    fn list_below(
        &self,
        criteria: &Criteria,
        priority: Priority,
        bound: Bound<FreeVault>,
    ) -> impl Iterator<Item = FreeVault> + use<'_> {
        let min_amount = criteria.get_min_amount(priority);
        let vaults = self.by_priority[priority as usize].range((Bound::Unbounded, bound));
        vaults.rev().copied().take_while(move |vault| vault.amount >= min_amount)
    }

    fn build_filter(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
    ) -> impl Fn(&FreeVault) -> bool {
        let member = ledger.get_member(&self.claimant).map(|record| record.member);
        move |vault| {
            let index = vault.get_index();
            ledger.get_vault(index).is_some_and(|record| record.status == VaultStatus::Free)
                && member.as_ref().is_some_and(|member| !ledger.is_leaf_in_use(member, index))
                && (criteria.has_repay)(index)
        }
    }

    /// Returns whether the index matches the ledger afterwards.
    fn apply_changes(&mut self, ledger: &impl Queries) -> bool {
        let expected_total = ledger.sum_free_vaults();
        // Credited vaults join the back of the ledger's list, and freed ones the front.
        self.insert_until_known(ledger, ledger.list_newest_free_vaults());
        self.insert_until_known(ledger, ledger.list_free_vaults());
        let mut assigned = ledger.list_newest_assigned_vaults();
        while self.total > expected_total
            && let Some(record) = assigned.next()
        {
            if self.remove_vault(record.vault.index) {
                self.record_assignment(ledger, &record);
            }
        }
        self.total == expected_total
    }

    fn insert_until_known(
        &mut self,
        ledger: &impl Queries,
        records: impl Iterator<Item = VaultRecord>,
    ) {
        for VaultRecord { vault: Vault { index, amount, .. }, signer_set, .. } in records {
            if self.vaults.contains_key(&index) {
                break;
            }
            let priority = self.find_priority(ledger, signer_set);
            self.vaults.insert(index, (amount, priority));
            self.total = self.total.saturating_add(amount);
            if let Some(priority) = priority {
                self.by_priority[priority as usize]
                    .insert(FreeVault { amount, index: Reverse(index) });
            }
        }
    }

    fn find_priority(&mut self, ledger: &impl Queries, signer_set: Digest) -> Option<Priority> {
        *self.priorities.entry(signer_set).or_insert_with(|| {
            compute_priority(ledger, &signer_set, self.claimant, &self.drain_plan)
        })
    }

    fn record_assignment(&mut self, ledger: &impl Queries, record: &VaultRecord) {
        if record.status.get_assignee() == Some(self.claimant)
            && matches!(
                self.find_priority(ledger, record.signer_set),
                Some(Priority::Unreleasable | Priority::Drainable)
            )
        {
            let Vault { index, amount, .. } = record.vault;
            self.draining.push_back(FreeVault { amount, index: Reverse(index) });
        }
    }

    fn compute_drain_budget(&self, criteria: &Criteria, balance: Amount) -> Amount {
        let amounts = self.draining.iter().map(|vault| vault.amount);
        let draining_amount = amounts.fold(Amount::ZERO, Amount::saturating_add);
        self.drain_plan.compute_budget(criteria.parameters, balance, draining_amount)
    }

    /// Returns whether the vault was indexed.
    fn remove_vault(&mut self, index: VaultIndex) -> bool {
        let Some((amount, priority)) = self.vaults.remove(&index) else { return false };
        self.total = self.total.saturating_sub(amount);
        if let Some(priority) = priority {
            self.by_priority[priority as usize]
                .remove(&FreeVault { amount, index: Reverse(index) });
        }
        true
    }
}

/// Returns `None` if `claimant` does not redeem the set's vaults.
fn compute_priority(
    ledger: &impl Queries,
    signer_set: &Digest,
    claimant: Address,
    drain_plan: &DrainPlan,
) -> Option<Priority> {
    let signers = ledger.get_signers(signer_set);
    let records: Vec<_> = signers.iter().filter_map(|signer| ledger.get_member(signer)).collect();
    match records.iter().find(|it| it.member.address == claimant)?.status {
        MemberStatus::Slashed => return None,
        // A Redeem would tie a leaver's released stake up again, so it is only the last resort.
        MemberStatus::Left { .. } if records.iter().any(|it| it.has_seat()) => return None,
        _ => {}
    }
    // Without a seated watcher among the signers, the payer of forced exits cannot be repaid.
    let has_watcher =
        records.iter().any(|it| it.has_seat() && it.member.role == Role::CosigningWatcher);
    Some(if !has_watcher || ledger.needs_rollover(signer_set) {
        Priority::Rollover
    } else if signers.iter().any(|signer| drain_plan.drained_signers.contains(signer)) {
        Priority::Drainable
    } else if signers.iter().any(|signer| drain_plan.unavailable_signers.contains(signer)) {
        Priority::Unreleasable
    } else if records.iter().all(|record| record.has_seat()) {
        Priority::Ordinary
    } else {
        Priority::DepartedSigner
    })
}
