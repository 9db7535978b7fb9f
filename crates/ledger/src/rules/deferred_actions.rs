//! Exits and logged payments that a forced import has reordered.
//!
//! The replicas executed them in order, so each had its funds and used its nonce. It may have a receipt,
//! or an operator may have paid it. Each import tries to complete it, until the log has imported a block.
//! All overtaken operations have executed by then.

use alloc::boxed::Box;

use tovana_protocol::base::TransactionPosition;
use tovana_protocol::{Action, BaseHeight, Operation, SignedAction, encode};
use tovana_state::Store;

use super::nonces::NonceUse;
use crate::cost::{ITEM_COST, compute_posted_cost};
use crate::ledger::Route;
use crate::storage::{DEFERRED_ACTION_RANGE, DEFERRED_ACTIONS, FORCED_IMPORT_COUNT};
use crate::{
    Account, DeferredAction, DeferredStep, Event, Host, Ledger, LedgerError, Origin, Queries,
    get_account_key,
};

/// Each of these errors follows the check of the signature.
fn depends_on_order(result: &Result<(), LedgerError>) -> bool {
    matches!(
        result,
        Err(LedgerError::InsufficientBalance { .. }
            | LedgerError::NonceGap { .. }
            | LedgerError::UnknownIdempotencyKey(_)
            | LedgerError::IdempotencyKeyReused { .. })
    )
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Queues a posted `operation` if it is an exit, and the overtaken log can change its `result` or
    /// reach its nonce.
    pub(crate) fn defer_exit(
        &mut self,
        position: TransactionPosition,
        operation: &Operation,
        result: &Result<(), LedgerError>,
        retry_height: Option<BaseHeight>,
    ) {
        let Operation::Signed(signed) = operation else { return };
        if signed.action.get_withdrawal().is_none() || !self.config.rules.tolerates_outages() {
            return;
        }
        if depends_on_order(result) {
            self.record_forced_exit(Route::BaseTransaction, signed, NonceUse::Ignored);
            self.queue_action(signed, DeferredStep::ExecuteExit(position), retry_height);
        } else if result.is_ok() && signed.nonce > self.store.get_account(&signed.sender).nonce {
            self.queue_action(signed, DeferredStep::UseExitNonce, retry_height);
        }
    }

    /// Queues an overtaken action that has used its nonce, if it is a payment that a later credit can fund.
    pub(crate) fn defer_payment(
        &mut self,
        signed: &SignedAction,
        has_own_nonce: bool,
        result: &Result<(), LedgerError>,
        retry_height: Option<BaseHeight>,
    ) {
        if depends_on_order(result)
            && matches!(
                signed.action,
                Action::Transfer { .. } | Action::Withdraw(_) | Action::Pay(_)
            )
        {
            self.queue_action(signed, DeferredStep::ExecutePayment { has_own_nonce }, retry_height);
        }
    }

    /// Retries the oldest action that this import has not retried. Returns its cost in due tasks.
    pub(crate) fn retry_deferred_action(&mut self, origin: Origin) -> Option<u32> {
        let retry_height = Some(self.store.get_imported_height());
        let (start, end) = DEFERRED_ACTION_RANGE.get(self.store);
        let DeferredAction { signed, step, .. } = (DEFERRED_ACTIONS.get(self.store, &start))
            .filter(|action| action.retry_height != retry_height)?;
        DEFERRED_ACTIONS.remove(self.store, &start);
        DEFERRED_ACTION_RANGE.set(self.store, &(start + 1, end));
        let operation = Box::new(Operation::from(signed.clone()));
        let task_count = 1 + compute_posted_cost(&encode(&operation)).div_ceil(ITEM_COST);
        let key = get_account_key(&signed.sender);
        let account = Account::read(self.store, &key);
        match step {
            // It follows the rules of a new post, so nothing executes that has expired.
            DeferredStep::ExecuteExit(position) => {
                let result = self.dispatch_logged(origin, Route::BaseTransaction, &operation);
                self.defer_exit(position, &operation, &result, retry_height);
                if result.is_ok() {
                    let event = Event::PostedOperation { position, operation, error_code: None };
                    self.host.emit_event(event);
                }
            }
            DeferredStep::UseExitNonce if account.nonce < signed.nonce => {
                self.queue_action(&signed, step, retry_height);
            }
            DeferredStep::UseExitNonce if account.nonce == signed.nonce => {
                let account = Account { nonce: account.nonce.saturating_add(1), ..account };
                self.store.set(key, &account.to_bytes());
                self.record_forced_exit(Route::BaseTransaction, &signed, NonceUse::Advances);
            }
            DeferredStep::UseExitNonce => {}
            DeferredStep::ExecutePayment { has_own_nonce } => {
                let result = self.apply_action(
                    origin,
                    Route::Segment,
                    &signed,
                    has_own_nonce,
                    (key, account),
                );
                self.defer_payment(&signed, has_own_nonce, &result, retry_height);
            }
        }
        Some(task_count as u32)
    }

    /// Does nothing once the log has imported a block.
    fn queue_action(
        &mut self,
        signed: &SignedAction,
        step: DeferredStep,
        retry_height: Option<BaseHeight>,
    ) {
        if FORCED_IMPORT_COUNT.get(self.store) > 0 {
            let (start, end) = DEFERRED_ACTION_RANGE.get(self.store);
            let action = DeferredAction { signed: signed.clone(), step, retry_height };
            DEFERRED_ACTIONS.set(self.store, &end, &action);
            DEFERRED_ACTION_RANGE.set(self.store, &(start, end + 1));
        }
    }
}
