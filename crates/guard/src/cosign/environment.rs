//! The node's view, as the signer and the coordinator need it.

use tovana_bridge::presign::{Environment, Roster};
use tovana_chain::ToBitcoin;
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, BaseHeight, Member};

use super::checks;
use crate::side_chain::LedgerSummary;
use crate::{Guard, dispute};

impl Environment for Guard {
    fn get_base_height(&self) -> BaseHeight {
        self.base.get_tip_height()
    }

    fn get_member(&self, address: &Address) -> Option<Member> {
        Some(self.list_ledgers().iter().find_map(|ledger| ledger.get_member(address))?.member)
    }

    fn get_allocation_height(&self, watcher: &Address) -> BaseHeight {
        let records = self.list_ledgers().map(|ledger| ledger.get_member(watcher));
        checks::compute_allocation_end(&records, &self.genesis.parameters)
            .min(self.get_base_height())
    }

    fn is_spent(&self, outpoint: &OutPoint) -> bool {
        !matches!(self.base.get_spend(&outpoint.to_bitcoin()), Ok(None))
    }

    fn list_accepted_channels(&self) -> Vec<FanOutTree> {
        // Signing too few is safe: the watchers then leave this node out of the vault.
        dispute::list_accepted(self, self.get_program_root())
            .inspect_err(|error| tracing::warn!("cannot list the accepted channels: {error:#}"))
            .unwrap_or_default()
    }

    fn list_required_channels(&self, claimant: &Member) -> Option<Vec<FanOutTree>> {
        let records = self.list_ledgers().map(|ledger| ledger.get_member(&claimant.address));
        if checks::is_claimant_excluded(claimant, &records) {
            return None;
        }
        dispute::list_required(self, claimant, self.get_program_root())
            .inspect_err(|error| tracing::debug!("leaving a claimant out: {error:#}"))
            .ok()
    }

    fn generate_entropy(&self) -> [u8; 32] {
        rand::random()
    }
}

/// No ledger registers a vault without such signers. Signing one anyway would let a single member
/// make this node certify any index.
pub(super) fn has_operator_quorum(guard: &Guard, signers: &[Member]) -> bool {
    guard.list_ledgers().iter().any(|ledger| {
        ledger.roster.as_ref().is_some_and(|roster| {
            checks::has_operator_quorum(signers, roster.quorum, |address| {
                ledger.get_member(address)
            })
        })
    })
}

/// Returns the roster at the highest base height that the ledger has imported.
pub fn get_roster(guard: &Guard) -> Option<Roster> {
    let head = guard.side_chain.get_head();
    Some(build_roster(&head, head.imported_height, head.roster.as_ref()?))
}

/// Returns the roster at the highest base height up to `max_height` whose import has settled.
pub fn get_settled_roster(guard: &Guard, max_height: BaseHeight) -> Option<Roster> {
    let view = guard.settlement.get_view();
    let height = view.ledger.get_imported_height().min(max_height);
    let mut roster = view.ledger.get_roster(height)?;
    // Wallets also require a watcher whose lease had lapsed at `height`, and is live again.
    let registry = schedule::get_registry(&view.records);
    let is_live = |watcher: &&Address| {
        let mut entries = registry.list_live_cosigning(&guard.genesis.parameters, view.height);
        roster.live_watchers.contains(watcher) || entries.any(|entry| entry.address == **watcher)
    };
    roster.live_watchers = roster.cosigning_watchers.iter().filter(is_live).copied().collect();
    Some(build_roster(&view.get_summary(), height, &roster))
}

/// Returns the members to which a watcher assigns permits. Seats bound their number.
pub fn list_settled_coordinators(guard: &Guard) -> Vec<Address> {
    let settled = guard.settlement.get_view().get_summary();
    let rosters = settled.roster.iter();
    rosters.flat_map(|it| it.operators.iter().chain(&it.cosigning_watchers)).copied().collect()
}

fn build_roster(
    ledger: &LedgerSummary,
    base_height: BaseHeight,
    roster: &tovana_ledger::Roster,
) -> Roster {
    let list_members = |addresses: &[Address]| {
        let records = addresses.iter().filter_map(|address| ledger.get_member(address));
        records.map(|record| record.member).collect()
    };
    Roster {
        base_height,
        operators: list_members(&roster.operators),
        quorum: roster.quorum as usize,
        watchers: list_members(&roster.live_watchers),
    }
}
