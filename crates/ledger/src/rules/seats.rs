//! Seats, epochs and rosters.
//!
//! The roster of a base height is recorded at the end of its import. The committee changes only at
//! a multiple of `epoch_length`.

use alloc::vec::Vec;

use tovana_protocol::{Address, BaseHeight, Committee, Digest, Domain, Parameters};
use tovana_state::{ReadStore, Store};

use crate::storage::{
    ELECTED_COMMITTEES, OUTAGE_HEIGHT, POSTED_HEARTBEATS, ROSTERS, ROSTERS_BY_HEIGHT, SEATS,
};
use crate::{Event, Host, Ledger, MemberRecord, MemberStatus, Queries, Roster, Seats};

/// The smallest committee that tolerates a fault. A smaller genesis committee keeps its size.
const MIN_COMMITTEE_SIZE: usize = 4;

/// How many operators have a recent heartbeat, which decides what the others' silence means.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Liveness {
    /// The side chain runs, and silent operators yield their seats to newcomers.
    Quorum,
    /// It has halted, and a majority posts heartbeats on the base ledger. All silent operators lose
    /// their seats, so that the others are a quorum.
    Majority,
    /// Nobody can be shown to be absent, so nobody loses a seat.
    Outage,
}

pub(super) fn build_roster(
    store: &impl ReadStore,
    parameters: &Parameters,
    seats: &Seats,
    height: BaseHeight,
) -> Roster {
    let (mut operators, mut watchers) = (seats.operators.clone(), seats.cosigning_watchers.clone());
    operators.sort_unstable();
    watchers.sort_unstable();
    let has_live_lease = |watcher: &Address| {
        store.get_member(watcher).is_some_and(|record| record.has_live_lease(parameters, height))
    };
    Roster {
        operators,
        quorum: Committee::from_iter(seats.committee.iter().copied()).get_quorum() as u32,
        live_watchers: watchers.iter().copied().filter(has_live_lease).collect(),
        cosigning_watchers: watchers,
    }
}

pub(crate) fn record_roster(
    store: &mut impl Store,
    parameters: &Parameters,
    seats: &Seats,
    height: BaseHeight,
) {
    let roster = build_roster(store, parameters, seats, height);
    let digest = Digest::hash_value(Domain::StateKey, &roster);
    if !ROSTERS.contains(store, &digest) {
        ROSTERS.set(store, &digest, &roster);
    }
    ROSTERS_BY_HEIGHT.set(store, &height, &digest);
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// The last step of an import.
    pub(crate) fn update_seats(&mut self, height: BaseHeight) {
        let has_registry = self.config.rules.has_watcher_registry();
        if has_registry {
            self.follow_registry(height);
        }
        let mut seats = SEATS.get(self.store);
        let is_boundary = height.0.is_multiple_of(self.config.parameters.epoch_length);
        if is_boundary || !seats.queued_watchers.is_empty() {
            for watcher in core::mem::take(&mut seats.queued_watchers) {
                self.seat_member(&watcher, height);
                seats.cosigning_watchers.push(watcher);
            }
            if is_boundary {
                self.distribute_fees(&seats);
                if has_registry {
                    self.release_standing_watchers();
                } else {
                    self.retire_watchers(&mut seats, height);
                }
                self.rotate_operators(&mut seats, height);
                self.elect_committee(&mut seats, height);
            }
            SEATS.set(self.store, &seats);
        }
        record_roster(self.store, &self.config.parameters, &seats, height);
    }

    /// The last cosigning watcher keeps its seat, because no vault can be signed without one.
    fn retire_watchers(&mut self, seats: &mut Seats, height: BaseHeight) {
        for record in self.read_members(&seats.cosigning_watchers) {
            if record.status == MemberStatus::Leaving && seats.cosigning_watchers.len() > 1 {
                self.unseat_member(seats, record, height);
            }
        }
    }

    /// Newcomers take vacant seats first, then those of leavers, then those of silent operators.
    ///
    /// One boundary seats at most as many as consensus tolerates faults, so newcomers that never
    /// start cannot halt it at once. A leaver goes without a successor only if nobody is queued.
    fn rotate_operators(&mut self, seats: &mut Seats, height: BaseHeight) {
        let seat_count = self.config.seat_count as usize;
        let protects_incumbents = self.config.rules.protects_incumbents();
        let incumbent_count = if protects_incumbents { seats.operators.len() } else { seat_count };
        let max_newcomer_count = (incumbent_count.saturating_sub(1) / 3).max(1);
        let newcomer_count = seats.queued_operators.len().min(max_newcomer_count);
        let mut excess = (seats.operators.len() + newcomer_count).saturating_sub(seat_count);
        let is_queue_drained = newcomer_count == seats.queued_operators.len();
        let mut min_size = self.get_min_committee_size();
        if protects_incumbents {
            min_size = min_size.max(3 * newcomer_count + 1);
        }

        let operators = self.read_members(&seats.operators);
        let liveness = self.assess_liveness(&operators, height);
        let (leavers, others): (Vec<_>, Vec<_>) =
            operators.into_iter().partition(|record| record.status == MemberStatus::Leaving);
        for leaver in leavers {
            let has_spare = seats.operators.len() + newcomer_count > min_size;
            if excess > 0 || (is_queue_drained && has_spare) {
                excess = excess.saturating_sub(1);
                self.unseat_member(seats, leaver, height);
            }
        }
        let silence_timeout = self.config.parameters.silence_timeout;
        // Operators return from an outage one by one, and the first must not evict the others.
        if liveness == Liveness::Outage {
            OUTAGE_HEIGHT.set(self.store, &height);
        }
        let outage_height =
            if protects_incumbents { OUTAGE_HEIGHT.get(self.store) } else { BaseHeight(0) };
        let is_silent = |it: &MemberRecord| {
            height.count_blocks_since(it.last_seen.max(outage_height)) > silence_timeout
        };
        let max_eviction_count = match liveness {
            Liveness::Quorum => excess,
            Liveness::Majority => usize::MAX,
            Liveness::Outage => 0,
        };
        for record in others.into_iter().filter(is_silent).take(max_eviction_count) {
            self.unseat_member(seats, record, height);
        }
        let mut vacancy_count = seat_count.saturating_sub(seats.operators.len());
        if liveness == Liveness::Majority {
            // The limit on newcomers counted the evicted operators as incumbents.
            vacancy_count = 0;
        }
        for newcomer in seats.queued_operators.drain(..newcomer_count.min(vacancy_count)) {
            self.seat_member(&newcomer, height);
            seats.operators.push(newcomer);
        }
    }

    fn assess_liveness(&self, operators: &[MemberRecord], height: BaseHeight) -> Liveness {
        let timeout = self.config.parameters.silence_timeout / 2;
        let is_recent = |seen: &BaseHeight| height.count_blocks_since(*seen) <= timeout;
        let absent_count = operators.iter().filter(|it| !is_recent(&it.last_seen)).count();
        if !self.config.rules.protects_incumbents()
            || absent_count <= operators.len().saturating_sub(1) / 3
        {
            return Liveness::Quorum;
        }
        let posted_heights =
            operators.iter().filter_map(|it| POSTED_HEARTBEATS.get(self.store, &it.member.address));
        // An evicted genesis member could not deposit the stake that opens the ledger.
        match self.store.is_open() && 2 * posted_heights.filter(is_recent).count() > operators.len()
        {
            true => Liveness::Majority,
            false => Liveness::Outage,
        }
    }

    /// If slashing left too few operators, former ones keep ordering blocks. They sign no vault.
    fn elect_committee(&mut self, seats: &mut Seats, height: BaseHeight) {
        let former = seats.committee.iter().filter(|address| !seats.operators.contains(address));
        let shortfall = self.get_min_committee_size().saturating_sub(seats.operators.len());
        let committee: Committee =
            seats.operators.iter().chain(former.take(shortfall)).copied().collect();
        if self.config.rules.lets_ledger_committee_resume() {
            ELECTED_COMMITTEES.set(self.store, &height, &committee);
        }
        if committee.get_operators() != seats.committee {
            seats.committee = committee.get_operators().into();
            self.host.emit_event(Event::CommitteeChanged { committee });
        }
    }

    fn get_min_committee_size(&self) -> usize {
        MIN_COMMITTEE_SIZE.min(self.config.seat_count as usize)
    }

    fn seat_member(&mut self, address: &Address, height: BaseHeight) {
        if let Some(record) = self.store.get_member(address) {
            self.set_member_status(
                MemberRecord { last_seen: height, ..record },
                MemberStatus::Seated,
            );
        }
    }

    fn unseat_member(&mut self, seats: &mut Seats, record: MemberRecord, height: BaseHeight) {
        seats.remove(&record.member.address);
        self.set_member_status(record, MemberStatus::Left { height });
    }

    fn read_members(&self, addresses: &[Address]) -> Vec<MemberRecord> {
        addresses.iter().filter_map(|address| self.store.get_member(address)).collect()
    }
}
