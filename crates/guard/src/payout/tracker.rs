//! An incremental index of a ledger's pending withdrawals, by the height of their next visit.
//!
//! A visit that changes nothing is repeated ever less often, so a backlog, or a flood of
//! withdrawals that can never be paid, costs little in each block.

use std::collections::{BTreeSet, HashMap};

use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::BaseHeight;

/// The delay of a visit is this fraction of the time since the first.
const BACKOFF_DIVISOR: u32 = 4;
const MAX_DELAY_BLOCKS: u32 = 256;

struct Entry<S> {
    sequence: u64,
    first_due_height: BaseHeight,
    due_height: BaseHeight,
    state: S,
}

/// `S` is what the caller remembers about each withdrawal.
#[derive(Default)]
pub struct WithdrawalTracker<S> {
    entries: HashMap<WithdrawalId, Entry<S>>,
    /// By due height, then oldest first.
    schedule: BTreeSet<(BaseHeight, u64, WithdrawalId)>,
}

impl<S: Default> WithdrawalTracker<S> {
    /// Adds the withdrawals that are newer than all tracked ones.
    pub fn add_new_withdrawals(
        &mut self,
        ledger: &impl Queries,
        mut get_due_height: impl FnMut(&PendingWithdrawal) -> BaseHeight,
    ) {
        for pending in ledger.list_newest_pending_withdrawals() {
            let PendingWithdrawal { id, sequence, .. } = pending;
            // A rollback inserts withdrawals before known ones, which changes their sequence.
            if self.entries.get(&id).is_some_and(|entry| entry.sequence == sequence) {
                break;
            }
            self.remove_entry(id);
            let (due_height, state) = (get_due_height(&pending), S::default());
            self.entries
                .insert(id, Entry { sequence, first_due_height: due_height, due_height, state });
            self.schedule.insert((due_height, sequence, id));
        }
    }

    pub fn has_due_withdrawal(&self, tip: BaseHeight) -> bool {
        self.schedule.first().is_some_and(|(due_height, ..)| *due_height <= tip)
    }

    /// Returns a withdrawal that is due and still pending, and schedules its next visit.
    pub fn visit_next(
        &mut self,
        ledger: &impl Queries,
        tip: BaseHeight,
    ) -> Option<(PendingWithdrawal, &mut S)> {
        loop {
            let &(.., id) = self.schedule.first().filter(|_| self.has_due_withdrawal(tip))?;
            let Some(pending) = ledger.get_pending_withdrawal(&id) else {
                self.remove_entry(id);
                continue;
            };
            let age_blocks = tip.count_blocks_since(self.entries[&id].first_due_height);
            let delay_blocks = (age_blocks / BACKOFF_DIVISOR).clamp(1, MAX_DELAY_BLOCKS);
            self.schedule_visit(id, tip.add_blocks(delay_blocks));
            return Some((pending, self.get_state(id)?));
        }
    }

    /// Does nothing for a withdrawal that is not tracked.
    pub fn schedule_visit(&mut self, id: WithdrawalId, due_height: BaseHeight) {
        if let Some(entry) = self.entries.get_mut(&id) {
            self.schedule.remove(&(entry.due_height, entry.sequence, id));
            self.schedule.insert((due_height, entry.sequence, id));
            entry.due_height = due_height;
        }
    }

    /// The same, and the delay between the later visits starts again from one block.
    pub fn restart_visits(&mut self, id: WithdrawalId, due_height: BaseHeight) {
        self.schedule_visit(id, due_height);
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.first_due_height = due_height;
        }
    }

    pub fn get_state(&mut self, id: WithdrawalId) -> Option<&mut S> {
        self.entries.get_mut(&id).map(|entry| &mut entry.state)
    }

    fn remove_entry(&mut self, id: WithdrawalId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.schedule.remove(&(entry.due_height, entry.sequence, id));
        }
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Amount, Era};

    use super::*;

    fn withdraw_amount(network: &mut TestNetwork, user_index: u32, amount: u64) {
        let (withdrawal, _) = network.build_withdrawal(Actor::User(user_index), Amount(amount));
        let action = Action::Withdraw(Box::new(withdrawal));
        network.execute_action(Actor::User(user_index), action).unwrap();
    }

    fn visit_amounts(
        tracker: &mut WithdrawalTracker<()>,
        network: &TestNetwork,
        tip: u32,
    ) -> Vec<u64> {
        tracker.add_new_withdrawals(&network.state, |_| BaseHeight(tip));
        let visit = || Some(tracker.visit_next(&network.state, BaseHeight(tip))?.0);
        std::iter::from_fn(visit).map(|pending| pending.withdrawal.amount.0).collect()
    }

    #[test]
    fn unpayable_withdrawal_is_visited_rarely_and_forgotten_after_its_refund() {
        let (mut network, mut tracker) =
            (TestNetwork::start(Era::One), WithdrawalTracker::default());
        withdraw_amount(&mut network, 0, 1);
        let visits = (0..5_280).flat_map(|tip| visit_amounts(&mut tracker, &network, tip));
        let visit_count = visits.count();
        assert!((20..=50).contains(&visit_count), "visit_count is {visit_count}");

        network.mine_until(network.get_height().add_blocks(100));
        assert!(visit_amounts(&mut tracker, &network, 5_280 + MAX_DELAY_BLOCKS).is_empty());
        assert!(tracker.entries.is_empty() && tracker.schedule.is_empty());
    }

    #[test]
    fn withdrawal_that_a_rollback_inserts_before_a_known_one_is_found() {
        let (mut fork, mut tracker) =
            (TestNetwork::start(Era::NEWEST), WithdrawalTracker::default());
        let mut network = fork.clone();
        withdraw_amount(&mut fork, 0, 2);
        assert_eq!(visit_amounts(&mut tracker, &fork, 0), [2]);
        withdraw_amount(&mut network, 1, 1);
        withdraw_amount(&mut network, 0, 2);
        assert_eq!(visit_amounts(&mut tracker, &network, 0), [1, 2]);
    }
}
