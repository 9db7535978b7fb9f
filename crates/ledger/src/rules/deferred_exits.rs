//! Exits that a forced import executed before the logged operations on which they depend.
//!
//! The replicas executed such an exit in order, so it had its funds and used its nonce, and an operator
//! may have paid it. Each import tries to complete it, until the log has imported a block. All overtaken
//! operations have executed by then.

use alloc::boxed::Box;

use tovana_protocol::base::TransactionPosition;
use tovana_protocol::{BaseHeight, Operation, SignedAction, encode};
use tovana_state::Store;

use super::nonces::NonceUse;
use crate::cost::{ITEM_COST, compute_posted_cost};
use crate::ledger::Route;
use crate::storage::{DEFERRED_EXIT_RANGE, DEFERRED_EXITS, FORCED_IMPORT_COUNT};
use crate::{
    Account, DeferredExit, Event, Host, Ledger, LedgerError, Origin, Queries, get_account_key,
};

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
        if signed.action.get_withdrawal().is_none()
            || !self.config.rules.tolerates_outages()
            || FORCED_IMPORT_COUNT.get(self.store) == 0
        {
            return;
        }
        match result {
            Ok(()) if signed.nonce > self.store.get_account(&signed.sender).nonce => {}
            // Each of these follows the check of the signature.
            Err(
                LedgerError::InsufficientBalance { .. }
                | LedgerError::NonceGap { .. }
                | LedgerError::UnknownIdempotencyKey(_)
                | LedgerError::IdempotencyKeyReused { .. },
            ) => self.record_forced_exit(Route::BaseTransaction, signed, NonceUse::Ignored),
            _ => return,
        }
        let exit = DeferredExit {
            position,
            operation: operation.clone(),
            has_executed: result.is_ok(),
            retry_height,
        };
        let (start, end) = DEFERRED_EXIT_RANGE.get(self.store);
        DEFERRED_EXITS.set(self.store, &end, &exit);
        DEFERRED_EXIT_RANGE.set(self.store, &(start, end + 1));
    }

    /// Retries the oldest exit that this import has not retried. Returns its cost in due tasks.
    pub(crate) fn retry_deferred_exit(&mut self, origin: Origin) -> Option<u32> {
        let retry_height = Some(self.store.get_imported_height());
        let (start, end) = DEFERRED_EXIT_RANGE.get(self.store);
        let DeferredExit { position, operation, has_executed, .. } = (DEFERRED_EXITS
            .get(self.store, &start))
        .filter(|exit| exit.retry_height != retry_height)?;
        DEFERRED_EXITS.remove(self.store, &start);
        DEFERRED_EXIT_RANGE.set(self.store, &(start + 1, end));
        let task_count = 1 + compute_posted_cost(&encode(&operation)).div_ceil(ITEM_COST);
        let result = match &operation {
            Operation::Signed(signed) if has_executed => {
                self.use_exit_nonce(signed);
                Ok(())
            }
            // It follows the rules of a new post, so nothing executes that has expired.
            _ => self.dispatch_logged(origin, Route::BaseTransaction, &operation),
        };
        self.defer_exit(position, &operation, &result, retry_height);
        if result.is_ok() && !has_executed {
            let operation = Box::new(operation);
            self.host.emit_event(Event::PostedOperation { position, operation, error_code: None });
        }
        Some(task_count as u32)
    }

    fn use_exit_nonce(&mut self, signed: &SignedAction) {
        let account = self.store.get_account(&signed.sender);
        if account.nonce == signed.nonce {
            let account = Account { nonce: account.nonce.saturating_add(1), ..account };
            self.store.set(get_account_key(&signed.sender), &account.to_bytes());
            self.record_forced_exit(Route::BaseTransaction, signed, NonceUse::Advances);
        }
    }
}
