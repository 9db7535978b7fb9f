//! Exits that fail only because a forced import has overtaken the log.
//!
//! The replicas executed such an exit after the logged operations that funded it, and an operator may
//! have paid it. So each import executes it again, as if it had been posted again, until the log has
//! imported a block. All overtaken operations have executed by then.

use alloc::boxed::Box;

use tovana_protocol::base::TransactionPosition;
use tovana_protocol::{Operation, encode};
use tovana_state::Store;

use super::nonces::NonceUse;
use crate::cost::{ITEM_COST, compute_posted_cost};
use crate::ledger::Route;
use crate::storage::{DEFERRED_EXIT_RANGE, DEFERRED_EXITS, FORCED_IMPORT_COUNT};
use crate::{DeferredExit, Event, Host, Ledger, LedgerError, Origin, Queries};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Queues a posted `operation` if it is an exit, and the overtaken log can resolve its `error`.
    pub(crate) fn defer_exit(
        &mut self,
        position: TransactionPosition,
        operation: &Operation,
        error: &LedgerError,
    ) {
        // Each of these follows the check of the signature.
        let depends_on_log = matches!(
            error,
            LedgerError::InsufficientBalance { .. }
                | LedgerError::NonceGap { .. }
                | LedgerError::UnknownIdempotencyKey(_)
                | LedgerError::IdempotencyKeyReused { .. }
        );
        if let Operation::Signed(signed) = operation
            && signed.action.get_withdrawal().is_some()
            && depends_on_log
            && self.config.rules.tolerates_outages()
            && FORCED_IMPORT_COUNT.get(self.store) > 0
        {
            self.record_forced_exit(Route::BaseTransaction, signed, NonceUse::Ignored);
            let attempt_height = self.store.get_imported_height();
            let exit = DeferredExit { position, operation: operation.clone(), attempt_height };
            let (start, end) = DEFERRED_EXIT_RANGE.get(self.store);
            DEFERRED_EXITS.set(self.store, &end, &exit);
            DEFERRED_EXIT_RANGE.set(self.store, &(start, end + 1));
        }
    }

    /// Executes the oldest exit that this import has not tried. Returns its cost in due tasks.
    pub(crate) fn retry_deferred_exit(&mut self, origin: Origin) -> Option<u32> {
        let (start, end) = DEFERRED_EXIT_RANGE.get(self.store);
        let DeferredExit { position, operation, .. } = (DEFERRED_EXITS.get(self.store, &start))
            .filter(|exit| exit.attempt_height < self.store.get_imported_height())?;
        DEFERRED_EXITS.remove(self.store, &start);
        DEFERRED_EXIT_RANGE.set(self.store, &(start + 1, end));
        let task_count = 1 + compute_posted_cost(&encode(&operation)).div_ceil(ITEM_COST);
        match self.dispatch_logged(origin, Route::BaseTransaction, &operation) {
            Ok(()) => {
                let operation = Box::new(operation);
                self.host.emit_event(Event::PostedOperation {
                    position,
                    operation,
                    error_code: None,
                });
            }
            Err(error) => self.defer_exit(position, &operation, &error),
        }
        Some(task_count as u32)
    }
}
