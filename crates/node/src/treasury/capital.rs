//! The capital that the node has paid out and has yet to get back. Unlike a report, it reads no
//! history, so each scrape can include it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tovana_ledger::Queries;
use tovana_protocol::{Address, Amount, BaseHeight};
use tovana_state::Tree;

use super::Location;
use super::positions::RepaymentForecast;
use crate::Context;
use crate::link::messages::GetCapitalInUse;

/// The total of one location.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct CapitalPart {
    pub amount: Amount,
    /// The base heights by which its first and its last vault are repaid, even with no Release.
    pub due_heights: Option<(BaseHeight, BaseHeight)>,
}

/// It has each of `Fronted`, `Credit`, `Assigned` and `Claimed`.
pub type CapitalInUse = BTreeMap<Location, CapitalPart>;

impl CapitalPart {
    fn from_amount(amount: Amount) -> Self {
        Self { amount, due_heights: None }
    }
}

/// Returns the parts that `ledger` holds for `address`. It reads only assigned vaults.
pub(crate) fn sum_ledger_capital(ledger: &Tree, address: Address) -> CapitalInUse {
    let mut capital = CapitalInUse::from([
        (Location::Credit, CapitalPart::from_amount(ledger.get_account(&address).balance)),
        (Location::Assigned, CapitalPart::default()),
        (Location::Claimed, CapitalPart::default()),
    ]);
    let forecast = std::cell::LazyCell::new(|| RepaymentForecast::new(ledger));
    let expired = ledger.list_expired_assignments(address).filter_map(|it| ledger.get_vault(it));
    for record in ledger.list_assignments(&address).chain(expired) {
        let holding = forecast.describe_assignment(address, &record.vault);
        let part = capital.entry(holding.location).or_default();
        part.amount = part.amount.saturating_add(holding.amount);
        if let Some(height) = holding.due_height {
            let (first, last) = part.due_heights.unwrap_or((height, height));
            part.due_heights = Some((first.min(height), last.max(height)));
        }
    }
    capital
}

/// Reads the settled ledger if the replica's head is behind it, as in forced progress, or if the
/// replica does not answer.
pub(crate) async fn fetch_capital_in_use(context: &Context) -> CapitalInUse {
    let head = context.replica.call(&GetCapitalInUse {}).await.ok();
    let settled = &context.settlement.get_view().ledger;
    let settled_height = settled.get_imported_height();
    let (imported_height, mut capital) =
        head.filter(|(height, _)| *height >= settled_height).unwrap_or_else(|| {
            let address = context.keys.get_address();
            (settled_height, block_in_place(|| sum_ledger_capital(settled, address)))
        });
    let fronted = context.sum_payouts_after(imported_height);
    capital.insert(Location::Fronted, CapitalPart::from_amount(fronted));
    capital
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era, Parameters};

    use super::*;

    #[test]
    fn capital_moves_from_credit_through_assigned_to_claimed_vaults() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (claimant, other) = (Actor::Operator(0), Actor::Operator(1));
        let redeem_vault = |network: &mut TestNetwork, actor, amount| {
            let index = network.deposit(actor, Amount(amount)).index;
            network.execute_action(actor, Action::Redeem { vault_indexes: vec![index] }).unwrap();
            (index, network.state.get_imported_height())
        };
        let (claimed_index, _) = redeem_vault(&mut network, claimant, 20_000);
        network.settle_log();
        network.mine_block(vec![network.build_claim(claimant, claimed_index)]);
        let heights = [(claimant, 10_000), (other, 80_000), (claimant, 40_000)]
            .map(|(actor, amount)| redeem_vault(&mut network, actor, amount).1);
        network.deposit(claimant, Amount(160_000));

        let capital = sum_ledger_capital(&network.state, claimant.get_address());
        let [credit, assigned, claimed] =
            [Location::Credit, Location::Assigned, Location::Claimed].map(|it| capital[&it]);
        assert_eq!([credit, assigned, claimed].map(|it| it.amount.0), [160_000, 50_000, 20_000]);
        let (first, last) = assigned.due_heights.unwrap();
        assert_eq!(last.count_blocks_since(first), heights[2].count_blocks_since(heights[0]));
        assert!(credit.due_heights.is_none() && claimed.due_heights.is_some());
    }
}
