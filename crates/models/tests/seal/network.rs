//! The adversary's choices, and the properties.

use stateright::{Model, Property};

use crate::design::{CUTOFF_AGE, Design, Faults, INCLUSION_TIMEOUT, Quorum};
use crate::policy::{Watcher, list_holder_transactions};
use crate::schedule::{FAULTY_SLOT, Header, Schedule, Seal, Transaction};

/// A block of which every honest watcher signed custody settles before forced progress, unless a
/// certified header conflicts with it.
pub const CUSTODY_FINALITY: &str = "custody_finality";
/// Every acknowledged block settles before forced progress, even if no watcher holds it.
pub const RECEIPT_FINALITY: &str = "receipt_finality";
/// A posted exit is imported or forced within `INCLUSION_TIMEOUT`.
pub const EXIT_BOUND: &str = "exit_bound";

#[derive(Clone, Copy)]
pub struct Network {
    pub design: Design,
    pub faults: Faults,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    schedule: Schedule,
    /// The certified headers that honest nodes can download.
    log: Vec<Header>,
    receipt_count: u8,
    is_quorum_up: bool,
    has_quorum_returned: bool,
    watchers: Vec<Watcher>,
    outbid_blocks: u8,
    absent_blocks: u8,
    has_taken_over: bool,
}

/// A `usize` is the index of an honest watcher.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    MineBlock,
    /// Mines a block although an honest transaction is due.
    OutbidBlock,
    /// Mines a block while the honest watchers are away.
    MineBlockInAbsence,
    Confirm(Transaction),
    TakeOver,
    CertifyBlock {
        exit_count: u8,
    },
    DownloadBlock(usize),
    SignCustody(usize),
    CrashOrRestartQuorum,
    CrashOrRestartWatcher(usize),
}

impl Network {
    fn has_honest_quorum(&self, state: &State) -> bool {
        self.faults.quorum != Quorum::Faulty && state.is_quorum_up
    }

    fn can_watchers_crash(&self, state: &State) -> bool {
        self.faults.has_watcher_crashes && !state.has_taken_over
    }

    fn list_honest_transactions(&self, state: &State) -> Vec<Transaction> {
        let mut transactions = Vec::new();
        if self.has_honest_quorum(state) {
            transactions = list_holder_transactions(
                &self.design,
                &state.schedule,
                &state.log,
                (FAULTY_SLOT, u8::MAX),
            );
        }
        for (slot, watcher) in state.watchers.iter().enumerate().filter(|it| it.1.is_up) {
            let log = &state.log[..usize::from(watcher.held_count)];
            let poster = (slot, self.faults.posting_capacity);
            transactions.extend(list_holder_transactions(
                &self.design,
                &state.schedule,
                log,
                poster,
            ));
            let seal = watcher.signed_seals.last();
            transactions.extend(seal.map(|&seal| Transaction::Seal { slot, seal }));
        }
        transactions.retain(|it| state.schedule.apply(&self.design, *it).is_some());
        transactions
    }

    fn list_other_transactions(&self, state: &State) -> Vec<Transaction> {
        let schedule = &state.schedule;
        let mut headers = state.log.clone();
        if self.faults.quorum == Quorum::Faulty {
            for segment_count in 1..=self.faults.max_log_length + 1 {
                let exit_counts = 0..=schedule.count_exits(1);
                headers.extend(exit_counts.map(|exit_count| Header {
                    segment_count,
                    exit_count,
                    is_fork: true,
                }));
            }
        }
        let mut transactions: Vec<_> =
            headers.iter().copied().map(Transaction::Checkpoint).collect();
        for index in 0..schedule.pending.len() {
            transactions.extend([Transaction::Demand { index }, Transaction::Data { index }]);
            let is_held = |watcher: &Watcher| {
                state.log[..usize::from(watcher.held_count)]
                    .contains(&schedule.pending[index].header)
            };
            let mut live_watchers = state.watchers.iter().filter(|it| it.has_live_lease());
            if self.faults.has_early_settlement && live_watchers.all(is_held) {
                transactions.push(Transaction::Attestation { index });
            }
            let slot = FAULTY_SLOT;
            transactions.extend(headers.iter().map(|&header| Transaction::Prefix {
                index,
                slot,
                header,
            }));
        }
        for (slot, watcher) in state.watchers.iter().enumerate() {
            let seals = watcher.signed_seals.iter();
            transactions.extend(seals.map(|&seal| Transaction::Seal { slot, seal }));
        }
        let has_live_lease = state.watchers.iter().any(Watcher::has_live_lease);
        if self.faults.has_faulty_watcher || (self.design.accepts_operator_seal && !has_live_lease)
        {
            let seal = Seal { exit_count: schedule.count_exits(1), min_segment_count: 0 };
            transactions.push(Transaction::Seal { slot: FAULTY_SLOT, seal });
        }
        if schedule.count_exits(0) < self.faults.exit_count + u8::from(state.has_taken_over) {
            transactions.push(Transaction::Exit);
        }
        if !schedule.is_era_3 {
            transactions.push(Transaction::Commit);
        }
        transactions
    }

    /// Whether a quorum that is down has used up the time that the promise of receipts gives it.
    fn is_return_due(&self, state: &State) -> bool {
        let last_return_age = CUTOFF_AGE - 1;
        let has_sealer = self.faults.has_faulty_watcher
            || state.watchers.iter().any(|watcher| watcher.lease_blocks >= last_return_age);
        self.faults.quorum == Quorum::Returning
            && !state.is_quorum_up
            && has_sealer
            && state.schedule.get_exit_age() >= Some(last_return_age)
    }

    fn add_quorum_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (length, posted_count) = (state.log.len() as u8, state.schedule.count_exits(1));
        let imported_count = state.log.last().map_or(0, |header| header.exit_count);
        if self.faults.quorum == Quorum::Faulty {
            if length < self.faults.max_log_length {
                let exit_counts = imported_count..=posted_count;
                actions.extend(exit_counts.map(|exit_count| Action::CertifyBlock { exit_count }));
            }
            return;
        }
        // The log keeps room for one block for each exit that it has yet to import.
        let has_room = length + self.faults.exit_count < self.faults.max_log_length + posted_count;
        if state.is_quorum_up && has_room {
            actions.push(Action::CertifyBlock { exit_count: posted_count });
        }
        if !state.has_quorum_returned {
            actions.push(Action::CrashOrRestartQuorum);
        }
    }

    /// The new committee continues from the settled log, and then vanishes.
    fn take_over(&self, state: &mut State) {
        let settled_count = state.schedule.settled.segment_count;
        state.schedule.admit_takeover();
        state.log.truncate(settled_count.into());
        (state.has_taken_over, state.has_quorum_returned, state.is_quorum_up) = (true, true, false);
        for watcher in &mut state.watchers {
            (watcher.is_up, watcher.held_count) = (true, watcher.held_count.min(settled_count));
            if self.design.resets_custody_at_takeover {
                watcher.custody_count = watcher.custody_count.min(settled_count);
            }
        }
    }

    fn begin_block(&self, state: &mut State) {
        state.schedule.begin_block(&self.design);
        for watcher in &mut state.watchers {
            watcher.advance_clock(&self.design);
            if watcher.is_up {
                watcher.observe_schedule(&self.design, &state.schedule, &state.log);
            }
        }
    }
}

impl Model for Network {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            schedule: Schedule { is_era_3: !self.faults.starts_in_era_2, ..Schedule::default() },
            log: Vec::new(),
            receipt_count: 0,
            is_quorum_up: true,
            has_quorum_returned: false,
            watchers: vec![Watcher::new(&self.design); self.faults.honest_watcher_count],
            outbid_blocks: 0,
            absent_blocks: 0,
            has_taken_over: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.schedule.is_forced {
            let can_take_over = self.faults.has_takeover && !state.has_taken_over;
            actions.extend(
                (can_take_over && state.schedule.pending.is_empty()).then_some(Action::TakeOver),
            );
            return;
        }
        let honest_transactions = self.list_honest_transactions(state);
        let imported_count = state.log.last().map_or(0, |header| header.exit_count);
        let is_import_due =
            self.has_honest_quorum(state) && imported_count < state.schedule.count_exits(1);
        if !is_import_due && !self.is_return_due(state) {
            if honest_transactions.is_empty() {
                actions.push(Action::MineBlock);
            } else if state.outbid_blocks < self.faults.max_outbid_blocks {
                actions.push(Action::OutbidBlock);
            } else if state.absent_blocks < self.faults.max_absent_blocks {
                actions.push(Action::MineBlockInAbsence);
            }
        }
        let transactions = [honest_transactions, self.list_other_transactions(state)].concat();
        actions.extend(transactions.into_iter().map(Action::Confirm));
        self.add_quorum_actions(state, actions);
        for (index, watcher) in state.watchers.iter().enumerate() {
            let is_behind = usize::from(watcher.held_count) < state.log.len();
            if watcher.is_up && state.is_quorum_up && is_behind {
                actions.push(Action::DownloadBlock(index));
            }
            let capacity = self.faults.posting_capacity;
            if watcher.can_sign_custody(&self.design, &state.schedule, &state.log, capacity) {
                actions.push(Action::SignCustody(index));
            }
            if self.can_watchers_crash(state) {
                actions.push(Action::CrashOrRestartWatcher(index));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::MineBlock | Action::OutbidBlock => {
                next.outbid_blocks =
                    u8::from(action == Action::OutbidBlock) * (state.outbid_blocks + 1);
                self.begin_block(&mut next);
            }
            Action::MineBlockInAbsence => {
                next.absent_blocks += 1;
                self.begin_block(&mut next);
            }
            Action::TakeOver => self.take_over(&mut next),
            Action::Confirm(transaction) => {
                next.schedule = state.schedule.apply(&self.design, transaction)?;
            }
            Action::CertifyBlock { exit_count } => {
                let segment_count = state.log.len() as u8 + 1;
                next.log.push(Header { segment_count, exit_count, is_fork: false });
                if self.faults.quorum == Quorum::Returning && state.schedule.allows_receipts() {
                    next.receipt_count = segment_count;
                }
            }
            Action::DownloadBlock(index) => next.watchers[index].held_count += 1,
            Action::SignCustody(index) => {
                next.watchers[index].custody_count = state.watchers[index].held_count;
            }
            Action::CrashOrRestartQuorum => {
                next.is_quorum_up ^= true;
                next.has_quorum_returned =
                    next.is_quorum_up && self.faults.quorum == Quorum::Returning;
            }
            Action::CrashOrRestartWatcher(index) => next.watchers[index].is_up ^= true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CUSTODY_FINALITY, |network, state| {
                let Faults { has_faulty_watcher, has_watcher_crashes, .. } = network.faults;
                let counts = state.watchers.iter().map(|watcher| {
                    watcher.custody_count.min(watcher.conflict_count.map_or(u8::MAX, |it| it - 1))
                });
                // A faulty watcher can seal while the honest ones are down.
                (has_faulty_watcher && has_watcher_crashes)
                    || is_settled_in_time(state, counts.min().unwrap_or(0))
            }),
            Property::<Self>::always(RECEIPT_FINALITY, |_, state| {
                is_settled_in_time(state, state.receipt_count)
            }),
            Property::<Self>::always(EXIT_BOUND, |network, state| {
                network.can_watchers_crash(state)
                    || state.schedule.is_forced
                    || state.schedule.get_exit_age() != Some(INCLUSION_TIMEOUT)
            }),
            Property::<Self>::sometimes("custody_precedes_an_overdue_exit", |_, state| {
                state.schedule.get_exit_age() >= Some(CUTOFF_AGE)
                    && state.watchers[0].custody_count > 0
            }),
        ]
    }
}

/// Era 2's timeout still forces an exit that was posted before the commit.
fn is_settled_in_time(state: &State, segment_count: u8) -> bool {
    !state.schedule.is_forced
        || state.schedule.is_exit_from_era_2()
        || state.schedule.settled.segment_count >= segment_count
}
