//! Exits and logged payments that a forced import has reordered.

use tovana_protocol::{Action, Operation, SignedAction, encode};

use super::{ITEM_COST, MAX_DUE_TASKS, Model, Route, RuleResult};

const RETRIED_CODES: [&str; 4] =
    ["insufficient_balance", "nonce_gap", "unknown_idempotency_key", "idempotency_key_reused"];

pub(super) enum DeferredStep {
    ExecuteExit,
    UseExitNonce,
    ExecutePayment { position: (u64, u64), has_own_nonce: bool },
}

impl Model<'_> {
    pub(super) fn execute_exit(&mut self, signed: SignedAction) -> RuleResult {
        let result = self.execute_action(signed.clone());
        if result.is_err_and(|code| RETRIED_CODES.contains(&code))
            && self.logged_height < self.height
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
            self.queue_action(signed, DeferredStep::ExecutePayment { position, has_own_nonce });
        }
        result
    }

    pub(super) fn retry_deferred_actions(&mut self, mut task_count: u64) {
        for _ in 0..self.deferred_actions.len() {
            let next = self.deferred_actions.pop_front_if(|_| task_count < MAX_DUE_TASKS);
            let Some((signed, step)) = next else { return };
            let byte_count = encode(&Operation::from(signed.clone())).len() as u64;
            task_count += 2 + byte_count.div_ceil(ITEM_COST);
            self.retry_action(signed, step);
        }
    }

    fn retry_action(&mut self, signed: SignedAction, step: DeferredStep) {
        let SignedAction { sender, nonce, .. } = signed;
        let next_nonce = self.get_account(&sender).nonce;
        match step {
            DeferredStep::ExecuteExit => {
                self.route = Route::Posted;
                self.execute_exit(signed).ok();
            }
            DeferredStep::UseExitNonce if next_nonce < nonce => self.queue_action(signed, step),
            DeferredStep::UseExitNonce if next_nonce == nonce => {
                self.get_account_mut(sender).nonce = nonce.saturating_add(1);
                *self.nonce_offsets.entry(sender).or_default() += 1;
                if self.logged_height < self.height {
                    self.forced_exits.insert((sender, nonce), true);
                }
            }
            DeferredStep::UseExitNonce => {}
            DeferredStep::ExecutePayment { position, has_own_nonce } => {
                self.route = Route::Logged;
                let nonce =
                    if has_own_nonce { nonce } else { self.withdrawals.get_substitute_nonce() };
                let withdrawal = signed.action.get_withdrawal();
                let is_copy = withdrawal.is_some_and(|it| self.has_used_connector(sender, it));
                match self.apply_action(sender, nonce, signed.action.clone()) {
                    Ok(()) => {
                        self.failures.remove(&position);
                        *self.nonce_offsets.entry(sender).or_default() -= i128::from(!is_copy);
                    }
                    Err(code) if RETRIED_CODES.contains(&code) => self.queue_action(signed, step),
                    Err(_) => {}
                }
            }
        }
    }

    fn queue_action(&mut self, signed: SignedAction, step: DeferredStep) {
        if self.logged_height < self.height {
            self.deferred_actions.push_back((signed, step));
        }
    }
}
