//! Exits of a forced import that wait for the overtaken log.

use tovana_protocol::{Operation, SignedAction, encode};

use super::{ITEM_COST, MAX_DUE_TASKS, Model, Route, RuleResult};

const RETRIED_CODES: [&str; 4] =
    ["insufficient_balance", "nonce_gap", "unknown_idempotency_key", "idempotency_key_reused"];

pub(super) struct DeferredExit {
    signed: SignedAction,
    has_executed: bool,
}

impl Model<'_> {
    pub(super) fn execute_exit(&mut self, signed: SignedAction) -> RuleResult {
        let result = self.execute_action(signed.clone());
        if result.err().is_none_or(|code| RETRIED_CODES.contains(&code)) {
            self.defer_exit(signed, result.is_ok());
        }
        result
    }

    pub(super) fn retry_deferred_exits(&mut self, mut task_count: u64) {
        self.route = Route::Posted;
        for _ in 0..self.deferred_exits.len() {
            let exit = self.deferred_exits.pop_front_if(|_| task_count < MAX_DUE_TASKS);
            let Some(DeferredExit { signed, has_executed }) = exit else { return };
            let byte_count = encode(&Operation::from(signed.clone())).len() as u64;
            task_count += 2 + byte_count.div_ceil(ITEM_COST);
            if !has_executed {
                self.execute_exit(signed).ok();
            } else if self.get_account(&signed.sender).nonce == signed.nonce {
                self.get_account_mut(signed.sender).nonce = signed.nonce.saturating_add(1);
                *self.nonce_offsets.entry(signed.sender).or_default() += 1;
                if self.logged_height < self.height {
                    self.forced_exits.insert((signed.sender, signed.nonce), true);
                }
            } else {
                self.defer_exit(signed, true);
            }
        }
    }

    fn defer_exit(&mut self, signed: SignedAction, has_executed: bool) {
        let is_complete = has_executed && signed.nonce <= self.get_account(&signed.sender).nonce;
        if self.logged_height < self.height && !is_complete {
            if !has_executed {
                self.forced_exits.entry((signed.sender, signed.nonce)).or_default();
            }
            self.deferred_exits.push_back(DeferredExit { signed, has_executed });
        }
    }
}
