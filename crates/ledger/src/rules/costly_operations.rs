//! The quota of logged operations that take longer than their bytes pay for, from era 3 on.
//!
//! A byte of the log then has the price of a payment's. Any other operation can verify signatures
//! one by one, or read many records. The state bounds how often most of them succeed: once for each
//! vault, or for each member and height. So the quota counts their failures, which no honest leader
//! logs, and only those successes that a quorum could repeat at will.

use tovana_protocol::{Action, Era, Operation, encode};
use tovana_state::Store;

use super::membership::check_limit;
use crate::cost::{ITEM_COST, MAX_COSTLY_OPERATION_COST};
use crate::ledger::Route;
use crate::schedule::get_active_era;
use crate::storage::COSTLY_OPERATION_COST;
use crate::{Host, Ledger, LedgerError, Queries};

const QUOTA_NAME: &str = "cost units of failed operations and applications at this height";

fn is_payment(action: &Action) -> bool {
    matches!(action, Action::Transfer { .. } | Action::Withdraw(_) | Action::Pay(_))
}

fn is_application(action: &Action) -> bool {
    matches!(action, Action::Join(_) | Action::JoinWithProof { .. })
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// An action is checked only after its nonce, which an overtaken one uses even if it fails.
    pub(crate) fn check_action_quota(
        &self,
        route: Route,
        action: &Action,
    ) -> Result<(), LedgerError> {
        match action {
            _ if is_payment(action) => Ok(()),
            // Honest leaders log applications, so those must leave room for the other operations.
            _ if is_application(action) => self.check_quota(route, MAX_COSTLY_OPERATION_COST / 2),
            _ => self.check_quota(route, MAX_COSTLY_OPERATION_COST),
        }
    }

    pub(crate) fn check_operation_quota(
        &self,
        route: Route,
        operation: &Operation,
    ) -> Result<(), LedgerError> {
        match operation {
            Operation::Signed(_) | Operation::SkipAction(_) => Ok(()),
            _ => self.check_quota(route, MAX_COSTLY_OPERATION_COST),
        }
    }

    fn check_quota(&self, route: Route, limit: u64) -> Result<(), LedgerError> {
        let used_cost = if route == Route::Segment { self.get_used_quota() } else { 0 };
        check_limit(QUOTA_NAME, used_cost as usize, limit as usize)
    }

    /// Counts `operation`, which has just had `result`, toward the quota of the imported height.
    pub(crate) fn charge_costly_operation(
        &mut self,
        route: Route,
        operation: &Operation,
        result: &Result<(), LedgerError>,
    ) {
        let is_counted = match (operation, result) {
            (Operation::Signed(signed), Ok(())) => is_application(&signed.action),
            (Operation::Signed(signed), Err(_)) => !is_payment(&signed.action),
            (Operation::SkipAction(signed), _) => !is_payment(&signed.action),
            _ => result.is_err(),
        };
        if !is_counted || route != Route::Segment {
            return;
        }
        let (height, used_cost) = (self.store.get_imported_height(), self.get_used_quota());
        if used_cost < MAX_COSTLY_OPERATION_COST
            && get_active_era(self.store, self.config, height.next()) >= Era::Three
        {
            let cost = used_cost + ITEM_COST + encode(operation).len() as u64;
            COSTLY_OPERATION_COST.set(self.store, &(), &(height, cost));
        }
    }

    fn get_used_quota(&self) -> u64 {
        let record = COSTLY_OPERATION_COST.get(self.store, &());
        record.filter(|it| it.0 == self.store.get_imported_height()).map_or(0, |it| it.1)
    }
}
