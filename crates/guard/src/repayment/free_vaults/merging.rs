//! Merges small vaults while there are so many that an upgrade might not sweep them all.
//!
//! Each operator has its own share of the vaults. It redeems the smallest of them before any larger
//! one, and rolls them over into a single vault.

use tovana_ledger::Queries;
use tovana_protocol::Amount;
use tovana_protocol::graph::release::MAX_RELEASE_VAULTS;

use super::{Criteria, FreeVault, FreeVaults, Priority};

/// The other half is for the deposits of a merge's duration, and for the vaults with a sweep each.
pub(super) const MAX_UNMERGED_VAULTS: usize = tovana_upgrade::MAX_SWEPT_VAULTS / 2;

impl FreeVaults {
    /// Lists the vaults that one deposit of at most `budget` should replace, smallest first.
    pub fn list_mergeable(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        budget: Amount,
    ) -> Vec<FreeVault> {
        let vaults = self.list_small_vaults(ledger, criteria, budget);
        // The deposit is a vault too.
        if vaults.len() < 2 { Vec::new() } else { vaults }
    }

    /// The claimant holds one Release's worth of assignments at most, so that merging does not delay
    /// the repayment of what it has fronted.
    pub(super) fn list_small_vaults(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        mut budget: Amount,
    ) -> Vec<FreeVault> {
        if self.vaults.len() <= self.max_unmerged_count {
            return Vec::new();
        }
        let committee = ledger.get_committee();
        let operators = committee.get_operators();
        let share = operators.iter().position(|operator| *operator == self.claimant);
        let Some((share, record)) = share.zip(ledger.get_member(&self.claimant)) else {
            return Vec::new();
        };
        let min_amount = criteria.get_min_vault_amount();
        let max_amount = Amount(criteria.parameters.max_vault_amount.0 / 2);
        let is_redeemable = self.build_filter(ledger, criteria);
        (self.by_priority[Priority::Ordinary as usize].iter().copied())
            .skip_while(|vault| vault.amount < min_amount)
            .take_while(|vault| vault.amount <= max_amount)
            .filter(|vault| vault.get_index().0 as usize % operators.len() == share)
            .filter(is_redeemable)
            .take_while(|vault| {
                budget.checked_sub(vault.amount).map(|rest| budget = rest).is_some()
            })
            .take(MAX_RELEASE_VAULTS.saturating_sub(record.assignment_count as usize))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era, MAX_REDEEM_VAULTS, VaultIndex};

    use super::*;
    use crate::repayment::tests::{build_criteria, deposit_vaults};

    const MAX_COUNT: usize = 200;

    /// Does what the rollover and the redeemer of `operator` do, and returns the redeemed vaults.
    fn merge_share(network: &mut TestNetwork, operator: Actor) -> Vec<VaultIndex> {
        let mut vaults = FreeVaults::new(operator.get_address());
        vaults.max_unmerged_count = MAX_COUNT;
        vaults.update(&network.state);
        let parameters = network.config.parameters.clone();
        let criteria = build_criteria(&parameters, 0);
        let mergeable = vaults.list_mergeable(&network.state, &criteria, Amount(100_000_000));
        let (mut redeemed, amount) = (Vec::new(), mergeable.iter().map(|it| it.amount.0).sum());
        if amount > 0 {
            network.deposit(operator, Amount(amount));
        }
        loop {
            vaults.update(&network.state);
            let balance = network.get_balance(operator);
            let selected =
                vaults.select_vaults(&network.state, &criteria, balance, MAX_REDEEM_VAULTS);
            let vault_indexes = Vec::from_iter(selected.into_iter().map(FreeVault::get_index));
            if vault_indexes.is_empty() {
                return redeemed;
            }
            redeemed.extend(&vault_indexes);
            network.execute_action(operator, Action::Redeem { vault_indexes }).unwrap();
        }
    }

    #[test]
    fn operators_merge_their_own_shares_until_the_vaults_are_few_enough() {
        let mut network = TestNetwork::start(Era::NEWEST);
        let signers = network.list_seated_actors();
        let amounts = (0..1_200).map(|index| 10_000 + index % 7);
        let small = deposit_vaults(&mut network, Actor::User(0), amounts, &signers);
        let count_vaults = |network: &TestNetwork| network.state.list_free_vaults().count();
        let (initial_count, total) = (count_vaults(&network), network.state.sum_free_vaults());

        let first = merge_share(&mut network, Actor::Operator(0));
        assert_eq!(first.len(), MAX_RELEASE_VAULTS);
        assert!(first.iter().all(|index| small.contains(index) && index.0 % 4 == first[0].0 % 4));
        assert_eq!(count_vaults(&network), initial_count - MAX_RELEASE_VAULTS + 1);
        assert_eq!(merge_share(&mut network, Actor::Operator(0)), [], "its Release is pending");
        assert_eq!(merge_share(&mut network, Actor::Watcher(0)), []);

        (1..4).for_each(|index| drop(merge_share(&mut network, Actor::Operator(index))));
        assert!(count_vaults(&network) <= MAX_COUNT, "{} vaults", count_vaults(&network));
        assert_eq!(network.state.sum_free_vaults(), total);

        network.settle_log();
        let vaults =
            Vec::from_iter(first.iter().map(|it| network.state.get_vault(*it).unwrap().vault));
        network.mine_block(vec![network.build_release(Actor::Operator(0), &vaults)]);
        assert_eq!(network.get_member(Actor::Operator(0)).assignment_count, 0);
        assert_eq!(merge_share(&mut network, Actor::Operator(0)), [], "the vaults are few enough");
    }
}
