//! Exits and logged payments that a forced import has reordered.

use std::collections::BTreeMap;

use tovana_protocol::{Action, BaseHeight, Operation, SignedAction, encode};

use super::{ITEM_COST, MAX_DUE_TASKS, Model, Route, RuleResult};

const RETRIED_CODES: [&str; 4] =
    ["insufficient_balance", "nonce_gap", "unknown_idempotency_key", "idempotency_key_reused"];
const MAX_BATCH_PAYMENTS: usize = 64;
const TASKS_PER_PAYMENT: u64 = 3;
const MAX_BATCH_TASKS: u64 = 768;

#[derive(Clone, Copy)]
enum DeferredStep {
    ExecuteExit,
    UseExitNonce,
    ExecutePayment { position: (u64, u64), has_own_nonce: bool, record_fee: u64 },
}

/// The order of a pass: whether the action is an exit, and the number of earlier ones.
type RetryOrder = (bool, u64);

#[derive(Clone, Default)]
pub(super) struct RetryQueue {
    /// The actions expire against it.
    pub logged_height: BaseHeight,
    actions: BTreeMap<RetryOrder, (SignedAction, DeferredStep)>,
    action_count: u64,
    cursor: Option<RetryOrder>,
    /// The exit at which the pass continues after it has repeated the payments.
    next_exit: Option<RetryOrder>,
    needs_pass: bool,
    has_creditor: bool,
    last_height: BaseHeight,
}

impl RetryQueue {
    fn remove_action(&mut self, order: RetryOrder) {
        self.actions.remove(&order);
        self.needs_pass = true;
    }
}

fn count_posted_tasks(signed: &SignedAction) -> u64 {
    2 + (encode(&Operation::from(signed.clone())).len() as u64).div_ceil(ITEM_COST)
}

impl Model<'_> {
    pub(super) fn execute_exit(&mut self, signed: SignedAction) -> RuleResult {
        let result = self.execute_action(signed.clone());
        let is_valid = |withdrawal| self.check_withdrawal(signed.sender, withdrawal).is_ok();
        if self.logged_height == self.height {
            return result;
        }
        if result.is_err_and(|code| RETRIED_CODES.contains(&code))
            && signed.action.get_withdrawal().is_none_or(is_valid)
        {
            self.forced_exits.entry((signed.sender, signed.nonce)).or_default();
            self.queue_action(signed, DeferredStep::ExecuteExit);
        } else if result.is_ok() && signed.nonce > self.get_account(&signed.sender).nonce {
            self.queue_action(signed, DeferredStep::UseExitNonce);
        }
        result
    }

    /// Executes the logged action at `position`, which a forced import has overtaken.
    pub(super) fn execute_overtaken(
        &mut self,
        signed: SignedAction,
        position: (u64, u64),
    ) -> RuleResult {
        let has_own_nonce = signed.nonce >= self.get_account(&signed.sender).nonce;
        let is_payment =
            matches!(signed.action, Action::Transfer { .. } | Action::Withdraw(_) | Action::Pay(_));
        let result = self.execute_action(signed.clone());
        if is_payment
            && result.is_err_and(|code| code != "nonce_gap" && RETRIED_CODES.contains(&code))
        {
            let mut record_fee = 0;
            if let Some((recipient, _)) = signed.action.get_transfer()
                && !self.has_account(&recipient)
            {
                self.get_account_mut(recipient);
                record_fee = self.fees.record_fee.0;
            }
            let step = DeferredStep::ExecutePayment { position, has_own_nonce, record_fee };
            self.queue_action(signed, step);
        }
        result
    }

    /// Precedes each import. `is_logged` says that it is not forced.
    pub(super) fn request_retry_pass(&mut self, is_logged: bool) {
        if let Some(queue) = &mut self.retry_queue {
            if self.logged_height < self.height
                || (queue.has_creditor && self.height < queue.last_height)
            {
                queue.needs_pass = true;
                if let (Some((true, _)), Some(&first @ (false, _))) =
                    (queue.cursor, queue.actions.keys().next())
                {
                    queue.next_exit = queue.cursor.replace(first);
                }
            }
            if is_logged && self.logged_height < self.height {
                (queue.cursor, queue.next_exit) = (None, None);
                queue.last_height =
                    self.height.next().add_blocks(self.parameters.inclusion_timeout);
                let epoch_length = self.parameters.epoch_length;
                if self.height.0 / epoch_length > queue.logged_height.0 / epoch_length {
                    self.distribute_fees();
                }
            }
        }
    }

    pub(super) fn retry_deferred_actions(&mut self, mut task_count: u64) {
        let Some(mut queue) = self.retry_queue.take() else { return };
        let is_logged = self.logged_height == self.height;
        let is_expired = is_logged && self.height > queue.last_height;
        while task_count < MAX_DUE_TASKS {
            queue.has_creditor &= !queue.actions.is_empty();
            let first = queue.actions.keys().next().copied().filter(|_| queue.needs_pass);
            let next = queue.cursor.or(first);
            if is_logged && next.is_none() && (is_expired || !queue.has_creditor) {
                return;
            }
            let count_tasks = |order: &RetryOrder| match order {
                (true, _) => count_posted_tasks(&queue.actions[order].0),
                (false, _) => MAX_BATCH_TASKS,
            };
            let Some(order @ (is_exit, _)) =
                next.filter(|it| task_count + count_tasks(it) <= MAX_DUE_TASKS)
            else {
                break;
            };
            queue.needs_pass &= queue.cursor.is_some();
            queue.has_creditor &= queue.cursor.is_some();
            let mut remaining = queue.actions.range(order..).map(|(order, _)| *order);
            let batch: Vec<_> = (remaining.clone().take_while(|order| order.0 == is_exit))
                .take(if is_exit { 1 } else { MAX_BATCH_PAYMENTS })
                .collect();
            queue.cursor = remaining.nth(batch.len());
            if matches!(queue.cursor, Some((true, _))) {
                queue.cursor = queue.next_exit.take().or(queue.cursor);
            }
            let can_request_pass = queue.needs_pass || !is_expired;
            self.retry_height = Some(queue.logged_height);
            task_count += match is_exit {
                true => self.retry_exit(&mut queue, order),
                false => self.retry_payments(&mut queue, &batch),
            };
            self.retry_height = None;
            queue.needs_pass &= can_request_pass;
        }
        self.retry_queue = Some(queue);
    }

    fn retry_exit(&mut self, queue: &mut RetryQueue, order: RetryOrder) -> u64 {
        let (signed, step) = queue.actions[&order].clone();
        let task_count = count_posted_tasks(&signed);
        let SignedAction { sender, nonce, .. } = signed;
        self.route = Route::Posted;
        let result = match step {
            DeferredStep::ExecuteExit => {
                self.execute_action(signed.clone()).inspect(|()| queue.needs_pass = true)
            }
            _ => Ok(()),
        };
        let next_nonce = self.get_account(&sender).nonce;
        match result {
            Err(code) if RETRIED_CODES.contains(&code) => queue.has_creditor = true,
            Err("nonce_used") => {}
            Ok(()) if next_nonce < nonce => {
                queue.actions.insert(order, (signed, DeferredStep::UseExitNonce));
            }
            _ => queue.remove_action(order),
        }
        if result.is_ok() && next_nonce == nonce {
            self.get_account_mut(sender).nonce = nonce.saturating_add(1);
            *self.nonce_offsets.entry(sender).or_default() += 1;
            if self.logged_height < self.height {
                self.forced_exits.insert((sender, nonce), true);
            }
        }
        if result.is_ok()
            && let Some(end) = self.skipped_nonce_ranges.remove(&(sender, nonce))
            && nonce + 1 < end
        {
            self.skipped_nonce_ranges.insert((sender, nonce + 1), end);
        }
        task_count
    }

    fn retry_payments(&mut self, queue: &mut RetryQueue, batch: &[RetryOrder]) -> u64 {
        self.route = Route::Logged;
        let mut unfunded = Vec::new();
        for &order in batch {
            let (signed, step) = queue.actions[&order].clone();
            let DeferredStep::ExecutePayment { has_own_nonce, record_fee, .. } = step else {
                continue;
            };
            let nonce =
                if has_own_nonce { signed.nonce } else { self.withdrawals.get_substitute_nonce() };
            let withdrawal = signed.action.get_withdrawal();
            let is_copy = withdrawal.is_some_and(|it| self.has_used_connector(signed.sender, it));
            match self.apply_action(signed.sender, nonce, signed.action.clone(), record_fee) {
                Ok(()) => self.complete_payment(queue, order, is_copy),
                Err(code) if RETRIED_CODES.contains(&code) => {
                    unfunded.push((order, signed, record_fee))
                }
                Err(_) => queue.remove_action(order),
            }
        }
        let failed_count = unfunded.len();
        let netting_task_count = self.net_transfers(&mut unfunded);
        queue.has_creditor |= unfunded.len() < failed_count;
        for (order, ..) in unfunded {
            self.complete_payment(queue, order, false);
        }
        batch.len() as u64 * TASKS_PER_PAYMENT + netting_task_count
    }

    fn complete_payment(&mut self, queue: &mut RetryQueue, order: RetryOrder, is_copy: bool) {
        if let (signed, DeferredStep::ExecutePayment { position, .. }) = &queue.actions[&order] {
            self.failures.remove(position);
            *self.nonce_offsets.entry(signed.sender).or_default() -= i128::from(!is_copy);
        }
        queue.remove_action(order);
    }

    fn queue_action(&mut self, signed: SignedAction, step: DeferredStep) {
        let empty = RetryQueue { logged_height: self.logged_height, ..RetryQueue::default() };
        let queue = self.retry_queue.get_or_insert(empty);
        let is_exit = !matches!(step, DeferredStep::ExecutePayment { .. });
        queue.actions.insert((is_exit, queue.action_count), (signed, step));
        queue.action_count += 1;
    }
}
