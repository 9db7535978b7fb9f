//! The base coins that the node's running duties need.

use tokio::task::block_in_place;
use tovana_broadcaster::BroadcasterStatus;
use tovana_chain::ToProtocol;
use tovana_guard::dispute::overview::list_running_games;
use tovana_guard::payout::compute_min_watcher_capital;
use tovana_guard::side_chain::LedgerSummary;
use tovana_ledger::schedule::{self, Mode};
use tovana_ledger::{MemberStatus, Queries};
use tovana_protocol::{Address, Amount, Parameters, Role};

use crate::Context;

/// A payment of all spare coins leaves this fraction of the fee reserve among them.
const FEE_MARGIN_DIVISOR: u64 = 256;

/// The greater needs more coins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reserve {
    /// The node has no duty.
    None,
    /// The broadcaster's reserves for fees, and this much to pay withdrawals or a stake.
    FeesAnd(Amount),
}

impl Reserve {
    const FEES: Self = Self::FeesAnd(Amount::ZERO);

    /// `pending_exits` is the sum of the settled withdrawals that nobody has paid.
    fn from_ledger(
        ledger: &LedgerSummary,
        address: &Address,
        parameters: &Parameters,
        pending_exits: Amount,
    ) -> Self {
        let Some(record) = ledger.get_member(address) else {
            return ledger.get_standing_watcher(address).map_or(Self::None, |_| Self::FEES);
        };
        match record.status {
            MemberStatus::Slashed => Self::None,
            // The ledger retains a part of the stake for as long as a vault lists the leaver.
            MemberStatus::Left { .. } => match (record.stake, record.assignment_count) {
                (Amount::ZERO, 0) => Self::None,
                _ => Self::FEES,
            },
            MemberStatus::Queued | MemberStatus::Seated | MemberStatus::Leaving => {
                let capital = compute_seat_capital(record.member.role, parameters, pending_exits);
                Self::FeesAnd(capital.saturating_add(record.unfunded_stake))
            }
        }
    }

    pub fn compute_spare_coins(self, status: &BroadcasterStatus) -> Amount {
        match self {
            Self::None => status.balance.to_protocol(),
            Self::FeesAnd(capital) => status.liquidity.to_protocol().saturating_sub(capital),
        }
    }

    /// Returns what a payment of all `spare` coins leaves. The node's duties queue transactions
    /// between the quote and the signature, and their fees must not make the amount unaffordable.
    pub fn compute_fee_margin(self, status: &BroadcasterStatus, spare: Amount) -> Amount {
        let margin = Amount(status.required_fee_reserve.to_sat() / FEE_MARGIN_DIVISOR);
        if self != Self::None && margin < spare { margin } else { Amount::ZERO }
    }
}

fn compute_seat_capital(role: Role, parameters: &Parameters, pending_exits: Amount) -> Amount {
    let vault = parameters.max_vault_amount;
    match role {
        Role::Operator => vault,
        // The minimum includes one vault for exits.
        Role::CosigningWatcher => compute_min_watcher_capital(parameters)
            .saturating_add(pending_exits.saturating_sub(vault)),
    }
}

impl Context {
    /// Returns the base coins that no duty needs.
    pub(crate) fn get_spare_coins(&self) -> Amount {
        let status = self.broadcaster.get_status();
        self.get_reserve(&status).compute_spare_coins(&status)
    }

    /// A duty starts when either ledger shows it, and ends only when both do.
    pub(super) fn get_reserve(&self, status: &BroadcasterStatus) -> Reserve {
        let (address, parameters) = (self.keys.get_address(), &self.genesis.parameters);
        // Before the head is read, so that a replica that syncs meanwhile does not count.
        let is_synced = self.replica.get_status().is_synced;
        let view = self.settlement.get_view();
        let exits = view.ledger.get_totals().pending_withdrawals;
        let [settled, head] =
            self.list_ledgers().map(|it| Reserve::from_ledger(&it, &address, parameters, exits));
        let may_be_playing = || {
            let games = block_in_place(|| list_running_games(self));
            !games.is_ok_and(|games| games.iter().all(|game| game.own_party.is_none()))
        };
        let entry = schedule::get_registry(&view.records).get_entry(&address).copied();
        // The head may lack a Join that has not settled. An address joins only once.
        let is_head_stale = !is_synced && view.progress.mode == Mode::Normal;
        let may_be_joining = view.ledger.get_member(&address).is_none()
            && (is_head_stale || entry.is_some_and(|it| it.is_cosigning()));
        let unsettled = if may_be_joining {
            Reserve::FeesAnd(compute_seat_capital(self.get_role(), parameters, exits))
        } else if entry.is_some_and(|it| it.has_live_lease(parameters, view.height)) {
            Reserve::FEES
        } else {
            Reserve::None
        };
        match settled.max(head).max(unsettled) {
            Reserve::None if status.pending_count > 0 || may_be_playing() => Reserve::FEES,
            reserve => reserve,
        }
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::Era;

    use super::*;

    #[test]
    fn quote_of_all_spare_coins_is_still_spare_after_a_checkpoint_is_queued() {
        let build_status = |pending_fees: u64| BroadcasterStatus {
            balance: bitcoin::Amount::from_sat(9_000_000),
            liquidity: bitcoin::Amount::from_sat(8_000_000 - pending_fees),
            required_fee_reserve: bitcoin::Amount::from_sat(1_000_000 + pending_fees),
            ..BroadcasterStatus::default()
        };
        let compute_quote = |reserve: Reserve| {
            let spare = reserve.compute_spare_coins(&build_status(0));
            spare.saturating_sub(reserve.compute_fee_margin(&build_status(0), spare))
        };
        let later_spare = Reserve::FEES.compute_spare_coins(&build_status(1_000));
        assert!((Amount(7_990_000)..=later_spare).contains(&compute_quote(Reserve::FEES)));
        assert_eq!(compute_quote(Reserve::FeesAnd(Amount(7_999_999))), Amount(1));
        assert_eq!(compute_quote(Reserve::None), Amount(9_000_000));
    }

    #[test]
    fn reserve_follows_the_role_and_ends_with_the_last_duty() {
        let network = TestNetwork::start(Era::NEWEST);
        let (parameters, left) =
            (&network.config.parameters, MemberStatus::Left { height: network.get_height() });
        let in_vaults = |count: u64| Amount(count * parameters.max_vault_amount.0);
        let with_bids = |count: u64| in_vaults(count + 1);
        let (operator, watcher) = (Actor::Operator(0), Actor::Watcher(0));
        for (actor, status, stake, assignment_count, exits, expected) in [
            (operator, MemberStatus::Seated, 1, 0, 5, Reserve::FeesAnd(in_vaults(1))),
            (operator, MemberStatus::Leaving, 1, 0, 0, Reserve::FeesAnd(in_vaults(1))),
            (watcher, MemberStatus::Seated, 1, 0, 0, Reserve::FeesAnd(with_bids(2))),
            (watcher, MemberStatus::Seated, 1, 0, 5, Reserve::FeesAnd(with_bids(6))),
            (operator, left, 1, 0, 0, Reserve::FEES),
            (operator, left, 0, 1, 0, Reserve::FEES),
            (operator, left, 0, 0, 0, Reserve::None),
            (operator, MemberStatus::Slashed, 0, 0, 0, Reserve::None),
        ] {
            let address = actor.get_address();
            let mut record = network.state.get_member(&address).unwrap();
            (record.status, record.stake) = (status, Amount(stake));
            record.assignment_count = assignment_count;
            let ledger = LedgerSummary { members: vec![record], ..LedgerSummary::default() };
            let reserve = Reserve::from_ledger(&ledger, &address, parameters, in_vaults(exits));
            assert_eq!(reserve, expected, "{status:?}");
        }
    }
}
