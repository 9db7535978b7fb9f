//! An incremental index of the vaults that the settled ledger has assigned to one claimant.

use std::collections::VecDeque;

use tovana_ledger::schedule::Progress;
use tovana_ledger::{Queries, VaultRecord};
use tovana_protocol::{Address, Amount, Vault, VaultIndex};

pub(crate) struct AssignedVaults {
    claimant: Address,
    /// Every assignment that had settled by then is indexed.
    progress: Option<Progress>,
    /// In order of assignment, which is nearly the order of repayment.
    vaults: VecDeque<(VaultIndex, Amount)>,
    total: Amount,
}

impl AssignedVaults {
    pub fn new(claimant: Address) -> Self {
        Self { claimant, progress: None, vaults: VecDeque::new(), total: Amount::ZERO }
    }

    pub fn get_total(&self) -> Amount {
        self.total
    }

    /// Returns the vaults whose assignment has settled since the last call, oldest first.
    pub fn update(&mut self, ledger: &impl Queries, progress: Progress) -> Vec<Vault> {
        let previous = self.progress.replace(progress);
        let is_own = |record: &VaultRecord| record.status.get_assignee() == Some(self.claimant);
        let (mut added, unsettled): (Vec<_>, Vec<_>) = (ledger.list_newest_assigned_vaults())
            .take_while(|record| {
                !previous.is_some_and(|previous| record.status.is_claimable(&previous))
            })
            .filter(is_own)
            // A Claim on an assignment that has not settled is false.
            .partition(|record| record.status.is_claimable(&progress));
        added.reverse();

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
}

#[cfg(test)]
mod tests {
    use tovana_ledger::schedule::get_progress;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::Action;

    use super::*;

    #[test]
    fn assignment_is_returned_once_after_it_settles_and_counted_until_it_is_repaid() {
        let (mut network, claimant) = (TestNetwork::start(), Actor::Watcher(0));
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
}
