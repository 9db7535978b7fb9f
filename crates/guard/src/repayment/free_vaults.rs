//! An incremental index of a ledger's free vaults, from which one claimant selects by amount.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::ops::{Bound, RangeInclusive};

use tovana_ledger::{MemberStatus, Queries, VaultRecord, VaultStatus};
use tovana_protocol::{Address, Amount, Digest, Parameters, Role, Vault, VaultIndex};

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
}

const PRIORITIES: [Priority; 3] =
    [Priority::Rollover, Priority::DepartedSigner, Priority::Ordinary];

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
    /// `None` for a signer set without the claimant.
    priorities: HashMap<Digest, Option<Priority>>,
    vaults: HashMap<VaultIndex, (Amount, Option<Priority>)>,
    by_priority: [BTreeSet<FreeVault>; PRIORITIES.len()],
    /// The sum of `vaults`. It is a checksum of the index, because the ledger has that sum too.
    total: Amount,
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
    fn get_min_amount(&self, priority: Priority) -> Amount {
        let cost = Amount(self.base_fee.0.saturating_mul(SLOTS_PER_VAULT * MIN_COST_MULTIPLE));
        let minimum = cost.max(self.parameters.min_withdrawal_fee);
        match priority {
            Priority::Rollover => minimum.saturating_sub(self.parameters.rollover_fee),
            _ => minimum,
        }
    }
}

impl FreeVaults {
    pub fn new(claimant: Address) -> Self {
        let (seats, priorities, vaults, by_priority, total) = Default::default();
        Self { claimant, seats, priorities, vaults, by_priority, total }
    }

    /// Reads the vaults that were credited, assigned or freed since the last call. Only a change
    /// of seats, a lost vault or a rollback makes it read all of them.
    pub fn update(&mut self, ledger: &impl Queries) {
        let roster = ledger.get_roster(ledger.get_imported_height());
        let seats = roster.map_or_else(Default::default, |roster| {
            ([roster.operators, roster.cosigning_watchers].concat(), roster.quorum)
        });
        if seats != self.seats || !self.apply_changes(ledger) {
            *self = Self { seats, ..Self::new(self.claimant) };
            self.insert_until_known(ledger, ledger.list_free_vaults());
        }
    }

    /// Selects up to `max_count` vaults that `balance` covers: by priority, then largest first, so
    /// that a repayment takes few base slots.
    pub fn select_vaults(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        mut balance: Amount,
        max_count: usize,
    ) -> Vec<FreeVault> {
        let (is_redeemable, mut selected) = (self.build_filter(ledger, criteria), Vec::new());
        for priority in PRIORITIES {
            let mut bound = Bound::Included(FreeVault::from_max_amount(balance));
            while selected.len() < max_count
                && let Some(vault) = self.list_below(criteria, priority, bound).find(&is_redeemable)
            {
                selected.push(vault);
                balance = balance.saturating_sub(vault.amount);
                bound = match vault.amount <= balance {
                    true => Bound::Excluded(vault),
                    false => Bound::Included(FreeVault::from_max_amount(balance)),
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
        let claim_root = ledger.get_member(&self.claimant).map(|record| record.member.claim_root);
        move |vault| {
            let index = vault.get_index();
            ledger.get_vault(index).is_some_and(|record| record.status == VaultStatus::Free)
                && claim_root.is_some_and(|claim_root| !ledger.has_claimed(&claim_root, index))
                && (criteria.has_repay)(index)
        }
    }

    /// Returns whether the index matches the ledger afterwards.
    fn apply_changes(&mut self, ledger: &impl Queries) -> bool {
        let totals = ledger.get_totals();
        let expected_total = totals.vaults.saturating_sub(totals.assigned_vaults);
        // Credited vaults join the back of the ledger's list, and freed ones the front.
        self.insert_until_known(ledger, ledger.list_newest_free_vaults());
        self.insert_until_known(ledger, ledger.list_free_vaults());
        let mut assigned = ledger.list_newest_assigned_vaults();
        while self.total > expected_total
            && let Some(record) = assigned.next()
        {
            self.remove_vault(record.vault.index);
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
            let priority = *(self.priorities.entry(signer_set))
                .or_insert_with(|| compute_priority(ledger, &signer_set, self.claimant));
            self.vaults.insert(index, (amount, priority));
            self.total = self.total.saturating_add(amount);
            if let Some(priority) = priority {
                self.by_priority[priority as usize]
                    .insert(FreeVault { amount, index: Reverse(index) });
            }
        }
    }

    fn remove_vault(&mut self, index: VaultIndex) {
        let Some((amount, priority)) = self.vaults.remove(&index) else { return };
        self.total = self.total.saturating_sub(amount);
        if let Some(priority) = priority {
            self.by_priority[priority as usize]
                .remove(&FreeVault { amount, index: Reverse(index) });
        }
    }
}

/// Returns `None` if `claimant` cannot redeem the set's vaults.
fn compute_priority(
    ledger: &impl Queries,
    signer_set: &Digest,
    claimant: Address,
) -> Option<Priority> {
    let signers = ledger.get_signers(signer_set);
    let records: Vec<_> = signers.iter().filter_map(|signer| ledger.get_member(signer)).collect();
    records
        .iter()
        .find(|it| it.member.address == claimant && it.status != MemberStatus::Slashed)?;
    // Without a seated watcher among the signers, the payer of forced exits cannot be repaid.
    let has_watcher =
        records.iter().any(|it| it.has_seat() && it.member.role == Role::CosigningWatcher);
    Some(if !has_watcher || ledger.needs_rollover(signer_set) {
        Priority::Rollover
    } else if records.iter().all(|record| record.has_seat()) {
        Priority::Ordinary
    } else {
        Priority::DepartedSigner
    })
}
