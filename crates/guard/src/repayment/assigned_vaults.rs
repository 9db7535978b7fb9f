//! An incremental index of the vaults that the settled ledger has assigned to one claimant.

use std::collections::{HashSet, VecDeque};

use tovana_ledger::schedule::Progress;
use tovana_ledger::{Queries, VaultRecord, judge_claim};
use tovana_protocol::{Address, Amount, Member, Vault, VaultIndex};

pub(crate) struct AssignedVaults {
    claimant: Address,
    /// Every assignment that had settled by then is indexed.
    progress: Option<Progress>,
    /// In order of assignment, which is nearly the order of repayment.
    vaults: VecDeque<(VaultIndex, Amount)>,
    total: Amount,
    /// Executed in a checkpoint that has yet to settle, oldest first.
    unsettled_indexes: Vec<VaultIndex>,
    expired_indexes: HashSet<VaultIndex>,
}

impl AssignedVaults {
    pub fn new(claimant: Address) -> Self {
        let (progress, vaults, total, unsettled_indexes, expired_indexes) = Default::default();
        Self { claimant, progress, vaults, total, unsettled_indexes, expired_indexes }
    }

    pub fn get_total(&self) -> Amount {
        self.total
    }

    /// Returns the vaults whose assignment has settled since the last call, oldest first.
    pub fn update(&mut self, ledger: &impl Queries, progress: Progress) -> Vec<Vault> {
        let previous = self.progress.replace(progress);
        let is_own = |record: &VaultRecord| record.status.get_assignee() == Some(self.claimant);
        let newest: Vec<_> = (ledger.list_newest_assigned_vaults())
            .take_while(|record| {
                !previous.is_some_and(|previous| record.status.is_claimable(&previous))
            })
            .filter(is_own)
            .collect();
        // A forced import can settle ahead of these, and so end the scan before them.
        let earlier = self.unsettled_indexes.iter().filter_map(|index| ledger.get_vault(*index));
        let mut seen_indexes = HashSet::new();
        let (added, unsettled): (Vec<_>, Vec<_>) = (earlier.filter(is_own))
            .chain(newest.into_iter().rev())
            .filter(|record| seen_indexes.insert(record.vault.index))
            // A Claim on an assignment that has not settled is false.
            .partition(|record| record.status.is_claimable(&progress));
        self.unsettled_indexes = unsettled.iter().map(|record| record.vault.index).collect();

        let count = ledger.get_member(&self.claimant).map_or(0, |record| record.assignment_count);
        let remaining_count = (count as usize).saturating_sub(added.len() + unsettled.len());
        let mut position = 0;
        while self.vaults.len() > remaining_count
            && let Some(&(index, amount)) = self.vaults.get(position)
        {
            if ledger.get_vault(index).as_ref().is_some_and(is_own) {
                position += 1;
            } else {
                self.vaults.remove(position);
                self.total = self.total.saturating_sub(amount);
            }
        }
        for VaultRecord { vault, .. } in &added {
            self.vaults.push_back((vault.index, vault.amount));
            self.total = self.total.saturating_add(vault.amount);
        }
        added.into_iter().map(|record| record.vault).collect()
    }

    /// Returns, once each, the vaults that `member` must claim although its assignment has expired.
    /// Otherwise it would stay debited until another signer spent them.
    pub fn update_expired(
        &mut self,
        ledger: &impl Queries,
        progress: Progress,
        member: &Member,
    ) -> Vec<Vault> {
        let tree = member.get_claim_tree();
        let indexes = ledger.list_expired_assignments(self.claimant).filter(|&index| {
            ledger.has_claimed(&tree.root, index)
                || judge_claim(ledger, &tree, index, |origin| progress.has_settled(origin))
        });
        let previous = std::mem::replace(&mut self.expired_indexes, indexes.collect());
        let added = self.expired_indexes.difference(&previous);
        added.filter_map(|index| Some(ledger.get_vault(*index)?.vault)).collect()
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::schedule::get_progress;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era, Parameters};

    use super::*;
    use crate::repayment::{Criteria, FreeVaults};

    #[test]
    fn assignment_is_returned_once_after_it_settles_and_counted_until_it_is_repaid() {
        let (mut network, claimant) = (TestNetwork::start(Era::One), Actor::Watcher(0));
        let [first, _, second] =
            [(claimant, 1), (Actor::Operator(0), 2), (claimant, 4)].map(|(actor, amount)| {
                let vault = network.deposit(actor, Amount(amount));
                network
                    .execute_action(actor, Action::Redeem { vault_indexes: vec![vault.index] })
                    .unwrap();
                vault
            });
        let mut assigned = AssignedVaults::new(claimant.get_address());
        let mut update = |network: &TestNetwork| {
            (assigned.update(&network.state, get_progress(&network.state)), assigned.get_total().0)
        };
        assert_eq!(update(&network), (Vec::new(), 0));
        network.settle_log();
        assert_eq!(update(&network), (vec![first, second.clone()], 5));
        network.mine_block(vec![network.build_claim(claimant, second.index)]);
        network.mine_block(vec![network.build_repay(claimant, &second)]);
        assert_eq!(update(&network), (Vec::new(), 1));
    }

    /// A forced import settles at once, also between two parts of a large checkpoint.
    #[test]
    fn assignment_is_returned_although_a_later_one_settled_first() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let [claimant, rival] = [Actor::Watcher(0), Actor::Operator(0)];
        let [own, other] = [claimant, rival].map(|it| network.deposit(it, Amount(10_000)));
        let build_redeem = |vault: &Vault| Action::Redeem { vault_indexes: vec![vault.index] };
        network.execute_action(claimant, build_redeem(&own)).unwrap();
        let posted = network.build_posted(&[network.sign_action(rival, build_redeem(&other))]);
        let forced_height = network.mine_block(vec![posted]).height;

        let mut assigned = AssignedVaults::new(claimant.get_address());
        let results = [0, 0, u64::MAX, u64::MAX].map(|segment_count| {
            let progress = Progress { segment_count, forced_height, ..Progress::default() };
            assigned.update(&network.state, progress)
        });
        assert_eq!(results, [vec![], vec![], vec![own], vec![]]);
    }

    #[test]
    fn expired_assignment_is_claimed_by_its_owner_and_redeemed_only_by_others() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (owner, parameters) = (Actor::Operator(0), network.config.parameters.clone());
        let vault = network.deposit(owner, Amount(10_000));
        network.execute_action(owner, Action::Redeem { vault_indexes: vec![vault.index] }).unwrap();
        network.mine_blocks(network.config.rules.get_assignment_timeout(&parameters).unwrap());

        let mut assigned = AssignedVaults::new(owner.get_address());
        let results = [0, u64::MAX, u64::MAX].map(|segment_count| {
            let progress = Progress { segment_count, ..Progress::default() };
            assigned.update_expired(&network.state, progress, &owner.build_member())
        });
        assert_eq!(results, [vec![], vec![vault.clone()], vec![]]);

        let has_repay = Box::new(|_| true);
        let criteria = Criteria { parameters: &parameters, base_fee: Amount(1), has_repay };
        let selected_counts = [owner, Actor::Watcher(0)].map(|actor| {
            let mut free = FreeVaults::new(actor.get_address());
            free.update(&network.state);
            free.select_vaults(&network.state, &criteria, vault.amount, 1).len()
        });
        assert_eq!(selected_counts, [0, 1]);
        assert_eq!(network.state.sum_free_vaults(), network.state.get_totals().vaults);
    }
}
