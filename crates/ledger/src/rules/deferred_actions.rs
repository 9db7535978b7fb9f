//! Exits and logged payments that a forced import has reordered.
//!
//! The replicas executed these actions in the log's order, in which each was funded and used its
//! nonce. A payment may therefore have a receipt, and an operator may have paid an exit. Any action
//! can fund any other, so each import retries the queue in passes, until a pass completes no
//! action.
//!
//! The missing credit may be a refund, whose proof is possible only after the log has resumed.
//! While an action still fails, the retries therefore continue for `inclusion_timeout` blocks and
//! one more pass. This includes an exit without a confirmed Payout, because an operator may have
//! broadcast its Payout.

use alloc::boxed::Box;
use alloc::vec::Vec;

use tovana_protocol::base::TransactionPosition;
use tovana_protocol::{Action, Amount, Operation, SignedAction, encode};
use tovana_state::Store;

use super::nonces::NonceUse;
use crate::cost::{ITEM_COST, MAX_DUE_TASKS, compute_posted_cost};
use crate::ledger::Route;
use crate::storage::{
    DEFERRED_ACTION_LISTS, DEFERRED_ACTIONS, FORCED_IMPORT_COUNT, RETRY_QUEUE, SEATS,
};
use crate::{
    Account, DeferredAction, DeferredList, DeferredStep, Event, Host, Ledger, LedgerError, Origin,
    Queries, RetryQueue, WithdrawalId, get_account_key,
};

/// The most payments that one step retries, and nets against each other.
const MAX_BATCH_PAYMENTS: usize = 64;
/// A payment's retry verifies no signature.
const TASKS_PER_PAYMENT: u32 = 3;
/// Bounds the cost of a batch with its netting.
const MAX_BATCH_TASKS: u32 = 768;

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

fn count_posted_tasks(signed: &SignedAction) -> u32 {
    1 + compute_posted_cost(&encode(&Operation::from(signed.clone()))).div_ceil(ITEM_COST) as u32
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Queues a posted `operation` if it is an action, and the overtaken log can change its `result` or
    /// reach its nonce. The retries treat every posted action as an exit.
    pub(crate) fn defer_exit(
        &mut self,
        position: TransactionPosition,
        operation: &Operation,
        result: &Result<(), LedgerError>,
    ) {
        let Operation::Signed(signed) = operation else { return };
        if !self.config.rules.tolerates_outages() || FORCED_IMPORT_COUNT.get(self.store) == 0 {
            return;
        }
        let id = WithdrawalId { sender: signed.sender, nonce: signed.nonce };
        // Retries do not expire, so this is the last check of its deadline.
        if depends_on_order(result)
            && (signed.action.get_withdrawal())
                .is_none_or(|it| self.check_withdrawal(&id, it, Route::BaseTransaction).is_ok())
        {
            self.record_forced_exit(Route::BaseTransaction, signed, NonceUse::Ignored);
            self.queue_action(DeferredList::Exits, signed, DeferredStep::ExecuteExit(position));
        } else if result.is_ok() && signed.nonce > self.store.get_account(&signed.sender).nonce {
            self.queue_action(DeferredList::Exits, signed, DeferredStep::UseExitNonce);
        }
    }

    /// Queues an overtaken action that has used its nonce, if it is a payment that a later credit can fund.
    pub(crate) fn defer_payment(
        &mut self,
        signed: &SignedAction,
        has_own_nonce: bool,
        result: &Result<(), LedgerError>,
    ) {
        if depends_on_order(result)
            && matches!(
                signed.action,
                Action::Transfer { .. } | Action::Withdraw(_) | Action::Pay(_)
            )
        {
            let mut record_fee = Amount::ZERO;
            // Otherwise the next sender to this recipient would pay a fee that its receipt lacks.
            if let Some(key) = signed.action.get_transfer().map(|it| get_account_key(&it.0))
                && !self.store.contains(&key)
            {
                self.store.set(key, &Account::default().to_bytes());
                record_fee = self.config.rules.get_fees().record_fee;
            }
            let step = DeferredStep::ExecutePayment { has_own_nonce, record_fee };
            self.queue_action(DeferredList::Payments, signed, step);
        }
    }

    fn queue_action(&mut self, list: DeferredList, signed: &SignedAction, step: DeferredStep) {
        let mut queue = RETRY_QUEUE.get(self.store, &()).unwrap_or_else(|| RetryQueue {
            logged_height: self.store.get_logged_height(),
            ..RetryQueue::default()
        });
        let index = queue.action_count;
        DEFERRED_ACTIONS.set(self.store, &index, &DeferredAction { signed: signed.clone(), step });
        DEFERRED_ACTION_LISTS.push_back(self.store, (queue.logged_height, list), index);
        queue.action_count += 1;
        RETRY_QUEUE.set(self.store, &(), &queue);
    }

    /// Begins an import. `follows_forced` says that overtaken operations may have preceded it.
    pub(crate) fn request_retry_pass(&mut self, origin: Origin, follows_forced: bool) {
        let Some(mut queue) = RETRY_QUEUE.get(self.store, &()) else { return };
        let (parameters, height) = (&self.config.parameters, self.store.get_imported_height());
        if follows_forced || (queue.has_creditor && height <= queue.last_height) {
            queue.needs_pass = true;
            // Strangers' exits must not delay the payments.
            if let Some((DeferredList::Exits, index)) = queue.cursor
                && let Some(first) = self.find_first_action(&queue, DeferredList::Payments)
            {
                (queue.cursor, queue.next_exit_index) = (Some(first), Some(index));
            }
        }
        if follows_forced && matches!(origin, Origin::Segment(_)) {
            // New operations follow this import. The oldest actions get their funds first.
            (queue.cursor, queue.next_exit_index) = (None, None);
            queue.last_height = height.add_blocks(parameters.inclusion_timeout);
            // The replicas' epoch boundary shared the fees of the overtaken log too.
            if (height.0 - 1) / parameters.epoch_length
                > queue.logged_height.0 / parameters.epoch_length
            {
                self.distribute_fees(&SEATS.get(self.store));
            }
        }
        RETRY_QUEUE.set(self.store, &(), &queue);
    }

    fn find_first_action(
        &self,
        queue: &RetryQueue,
        list: DeferredList,
    ) -> Option<(DeferredList, u64)> {
        Some((list, DEFERRED_ACTION_LISTS.get_first(self.store, (queue.logged_height, list))?))
    }

    /// Runs the next step of a pass, after `task_count` due tasks. Returns its cost in due tasks.
    pub(crate) fn retry_deferred_actions(
        &mut self,
        origin: Origin,
        task_count: u32,
    ) -> Option<u32> {
        let mut queue = RETRY_QUEUE.get(self.store, &())?;
        let period = queue.logged_height;
        if queue.cursor.is_none() && core::mem::take(&mut queue.needs_pass) {
            queue.has_creditor = false;
            queue.cursor = (self.find_first_action(&queue, DeferredList::Payments))
                .or_else(|| self.find_first_action(&queue, DeferredList::Exits));
        }
        let is_logged = FORCED_IMPORT_COUNT.get(self.store) == 0;
        let is_expired = is_logged && self.store.get_imported_height() > queue.last_height;
        // The last pass completes, or strangers' exits could keep any later one from its retry.
        if is_logged && queue.cursor.is_none() && (is_expired || !queue.has_creditor) {
            RETRY_QUEUE.remove(self.store, &());
            return None;
        }
        let (list, first_index) = queue.cursor?;
        let batch_length = match list {
            DeferredList::Payments if task_count + MAX_BATCH_TASKS > MAX_DUE_TASKS => return None,
            DeferredList::Payments => MAX_BATCH_PAYMENTS,
            DeferredList::Exits => {
                let added_count = count_posted_tasks(&self.get_deferred_action(first_index).signed);
                (task_count + added_count <= MAX_DUE_TASKS).then_some(1)?
            }
        };
        let mut remaining =
            DEFERRED_ACTION_LISTS.iterate_from(self.store, (period, list), Some(first_index));
        let indexes: Vec<_> = remaining.by_ref().take(batch_length).collect();
        queue.cursor = match remaining.next() {
            None if list == DeferredList::Payments => (queue.next_exit_index.take())
                .map(|index| (DeferredList::Exits, index))
                .or_else(|| self.find_first_action(&queue, DeferredList::Exits)),
            next_index => next_index.map(|index| (list, index)),
        };
        drop(remaining);

        let can_request_pass = queue.needs_pass || !is_expired;
        self.retry_height = Some(period);
        let added_count = match list {
            DeferredList::Payments => self.retry_payments(origin, &mut queue, &indexes),
            DeferredList::Exits => self.retry_exit(origin, &mut queue, first_index),
        };
        self.retry_height = None;
        queue.needs_pass &= can_request_pass;
        RETRY_QUEUE.set(self.store, &(), &queue);
        Some(added_count)
    }

    fn retry_payments(&mut self, origin: Origin, queue: &mut RetryQueue, indexes: &[u64]) -> u32 {
        let mut unfunded = Vec::new();
        for &index in indexes {
            let DeferredAction { signed, step } = self.get_deferred_action(index);
            let DeferredStep::ExecutePayment { has_own_nonce, record_fee } = step else { continue };
            let key = get_account_key(&signed.sender);
            let account = (key, Account::read(self.store, &key));
            let result = self.apply_action(
                origin,
                Route::Segment,
                &signed,
                has_own_nonce,
                account,
                record_fee,
            );
            if depends_on_order(&result) {
                unfunded.push((index, signed, record_fee));
            } else {
                self.remove_deferred_action(queue, DeferredList::Payments, index);
            }
        }
        let (netted_indexes, netting_task_count) = self.net_transfers(&unfunded);
        queue.has_creditor |= netted_indexes.len() < unfunded.len();
        for index in netted_indexes {
            self.remove_deferred_action(queue, DeferredList::Payments, index);
        }
        indexes.len() as u32 * TASKS_PER_PAYMENT + netting_task_count
    }

    fn retry_exit(&mut self, origin: Origin, queue: &mut RetryQueue, index: u64) -> u32 {
        let DeferredAction { signed, step } = self.get_deferred_action(index);
        let operation = Box::new(Operation::from(signed.clone()));
        let task_count = count_posted_tasks(&signed);
        if let DeferredStep::ExecuteExit(position) = step {
            let result = self.dispatch_logged(origin, Route::BaseTransaction, &operation);
            if result.is_err() {
                queue.has_creditor |= depends_on_order(&result);
                // A skipped nonce counts as used until the exits before it have executed.
                if !depends_on_order(&result)
                    && !matches!(result, Err(LedgerError::NonceUsed { .. }))
                {
                    self.remove_deferred_action(queue, DeferredList::Exits, index);
                }
                return task_count;
            }
            self.host.emit_event(Event::PostedOperation { position, operation, error_code: None });
            DEFERRED_ACTIONS.update(self.store, &index, |it| it.step = DeferredStep::UseExitNonce);
            queue.needs_pass = true;
        }
        let account = self.store.get_account(&signed.sender);
        if account.nonce == signed.nonce {
            let account = Account { nonce: account.nonce.saturating_add(1), ..account };
            self.store.set(get_account_key(&signed.sender), &account.to_bytes());
            self.record_forced_exit(Route::BaseTransaction, &signed, NonceUse::Advances);
        }
        if account.nonce >= signed.nonce {
            self.use_skipped_nonce(&signed);
            self.remove_deferred_action(queue, DeferredList::Exits, index);
        }
        task_count
    }

    fn get_deferred_action(&self, index: u64) -> DeferredAction {
        DEFERRED_ACTIONS.get(self.store, &index).expect("each listed index has an action")
    }

    fn remove_deferred_action(&mut self, queue: &mut RetryQueue, list: DeferredList, index: u64) {
        DEFERRED_ACTIONS.remove(self.store, &index);
        DEFERRED_ACTION_LISTS.remove(self.store, (queue.logged_height, list), index);
        queue.needs_pass = true;
    }
}
