//! Which pages of Reject signatures a node fetches and keeps, so that both follow the live vaults.
//!
//! A page is needed if it has a live vault of the settled ledger, or a vault whose graph this node
//! still stores. So is each recent page, whose vaults may be certified and not yet registered.

use std::collections::BTreeSet;

use tovana_ledger::Queries;
use tovana_protocol::{BaseHeight, Vault, VaultIndex};

use super::messages::RejectPage;
use crate::Guard;

/// The default needs every page.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct LivePages {
    first_recent_page: RejectPage,
    /// Those before `first_recent_page` that have a live vault.
    old_pages: BTreeSet<RejectPage>,
}

impl LivePages {
    /// `find_deposit_height` returns the block that funded a vault.
    pub fn from_ledger(
        ledger: &impl Queries,
        find_deposit_height: impl Fn(&Vault) -> anyhow::Result<Option<BaseHeight>>,
    ) -> anyhow::Result<Self> {
        // Indexes are reserved in ascending order. So once a vault has been funded for longer than a
        // registration can take to settle, the ledger has every vault of the pages before it.
        let parameters = ledger.get_config().parameters;
        let max_age_blocks =
            parameters.certificate_lifetime.saturating_add(parameters.inclusion_timeout);
        let is_old =
            |height| ledger.get_imported_height().count_blocks_since(height) > max_age_blocks;
        let mut first_recent_page = RejectPage::from_index(ledger.get_next_vault_index());
        while first_recent_page > RejectPage(0) {
            let mut indexes = first_recent_page.get_indexes().map(VaultIndex);
            if let Some(record) = indexes.find_map(|index| ledger.get_vault(index))
                && find_deposit_height(&record.vault)?.is_some_and(is_old)
            {
                break;
            }
            first_recent_page.0 -= 1;
        }
        let live = ledger.list_registered_vaults().chain(ledger.list_free_vaults());
        let pages = (live.chain(ledger.list_assigned_vaults()))
            .map(|record| RejectPage::from_index(record.vault.index));
        let old_pages = pages.filter(|page| *page < first_recent_page).collect();
        Ok(Self { first_recent_page, old_pages })
    }
}

/// Lists the needed pages that have an index below `end`, in ascending order.
pub(super) fn list_needed_pages(guard: &Guard, end: VaultIndex) -> Vec<RejectPage> {
    let pages = (0..end.0.div_ceil(RejectPage::LENGTH)).map(RejectPage);
    pages.filter(|page| is_page_needed(guard, *page)).collect()
}

pub(super) fn is_page_needed(guard: &Guard, page: RejectPage) -> bool {
    let live = guard.channels.live_pages.read();
    page >= live.first_recent_page
        || live.old_pages.contains(&page)
        || guard.graphs.has_batch_in(page.get_indexes())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Amount, DepositPurpose, Era};

    use super::*;

    #[test]
    fn only_an_old_page_without_a_live_vault_is_not_needed() {
        let (mut network, owner) = (TestNetwork::start(Era::NEWEST), Actor::Operator(0));
        let (signers, mut heights) = (network.list_seated_actors(), BTreeMap::new());
        let [spent, _, _] = [1, 2, 4].map(|page| {
            let (mut vault, deposit) =
                network.build_deposit(owner.get_address(), Amount(20_000), DepositPurpose::Balance);
            vault.index = VaultIndex(page * RejectPage::LENGTH + 7);
            let height = network.get_height();
            network.execute_operation(&network.certify_vault(&vault, &signers, height)).unwrap();
            heights.insert(vault.index, network.mine_block(vec![deposit]).height);
            vault
        });
        network.execute_action(owner, Action::Redeem { vault_indexes: vec![spent.index] }).unwrap();
        network.settle_log();
        network.mine_block(vec![network.build_release(owner, &[spent])]);
        let read_pages = |network: &TestNetwork| {
            let find_height = |vault: &Vault| Ok(heights.get(&vault.index).copied());
            LivePages::from_ledger(&network.state, find_height).unwrap()
        };
        let parameters = network.config.parameters.clone();
        let last_height = heights.values().max().unwrap();
        let end =
            last_height.add_blocks(parameters.certificate_lifetime + parameters.inclusion_timeout);
        network.mine_until(BaseHeight(end.0 - 3));
        assert_eq!(read_pages(&network), LivePages::default(), "page 1 may gain a vault");

        network.mine_until(end.next());
        let old_pages = [0, 2].map(RejectPage).into();
        assert_eq!(read_pages(&network), LivePages { first_recent_page: RejectPage(4), old_pages });
    }
}
