//! Era 3's quota of logged operations that are not payments.

use tovana_protocol::{Action, Era, Operation};

use super::{Model, Route, RuleResult, require};
use crate::check::cost::{ITEM_COST, MAX_COSTLY_OPERATION_COST};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Payment,
    Application,
    /// Of an action that is not a payment.
    Skip,
    Other,
}

impl Kind {
    pub fn from_action(action: &Action) -> Self {
        match action {
            Action::Transfer { .. } | Action::Withdraw(_) | Action::Pay(_) => Self::Payment,
            Action::Join(_) | Action::JoinWithProof { .. } => Self::Application,
            _ => Self::Other,
        }
    }

    pub fn from_operation(operation: &Operation) -> Self {
        match operation {
            Operation::Signed(signed) => Self::from_action(&signed.action),
            Operation::SkipAction(signed) => match Self::from_action(&signed.action) {
                Self::Payment => Self::Payment,
                _ => Self::Skip,
            },
            _ => Self::Other,
        }
    }
}

impl Model<'_> {
    pub(super) fn check_quota(&self, kind: Kind) -> RuleResult {
        let limit = match kind {
            Kind::Payment | Kind::Skip => u64::MAX,
            Kind::Application => MAX_COSTLY_OPERATION_COST / 2,
            Kind::Other => MAX_COSTLY_OPERATION_COST,
        };
        require(self.route == Route::Posted || self.costly_operation_cost < limit, "limit_reached")
    }

    pub(super) fn charge_quota(&mut self, kind: Kind, byte_count: usize, has_failed: bool) {
        let is_counted = kind != Kind::Payment && (has_failed || kind != Kind::Other);
        if is_counted
            && self.route == Route::Logged
            && self.schedule.get_active_era(self.era, self.height.next()) >= Era::Three
        {
            self.costly_operation_cost += ITEM_COST + byte_count as u64;
        }
    }
}
