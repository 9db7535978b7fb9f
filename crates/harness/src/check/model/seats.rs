//! Who holds a seat, orders blocks and must sign vaults.

use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Address, BaseHeight, Committee, Era, Genesis, Role, Signature};

use super::members::{Claimant, Status};
use super::{Model, RuleResult, require};

const MIN_COMMITTEE_SIZE: usize = 4;

#[derive(Clone)]
pub(super) struct Seats {
    pub seat_count: usize,
    /// By base height.
    pub rosters: Vec<Roster>,
    pub committee: Committee,
    /// The last epoch boundary with no live majority. Earlier silence does not count.
    outage_height: BaseHeight,
}

#[derive(Clone)]
pub(super) struct Roster {
    pub quorum: usize,
    pub operators: Vec<Address>,
    pub watchers: Vec<Address>,
    pub live_watchers: Vec<Address>,
}

/// Which operators have a recent heartbeat.
#[derive(PartialEq, Eq)]
enum Liveness {
    Quorum,
    /// On the base ledger.
    Majority,
    Minority,
}

impl Seats {
    pub fn new(genesis: &Genesis) -> Self {
        let committee = genesis.get_committee();
        Self {
            seat_count: committee.get_operators().len(),
            rosters: Vec::new(),
            committee,
            outage_height: BaseHeight(0),
        }
    }
}

impl Roster {
    /// Fails unless the signers are seated, and include a quorum and every live watcher.
    pub fn count_signing_watchers(&self, signatures: &[(Address, Signature)]) -> RuleResult<usize> {
        require(signatures.is_sorted_by(|left, right| left.0 < right.0), "unordered_signers")?;
        let count_among =
            |list: &[Address]| signatures.iter().filter(|it| list.contains(&it.0)).count();
        let (operator_count, watcher_count) =
            (count_among(&self.operators), count_among(&self.watchers));
        require(operator_count + watcher_count == signatures.len(), "unknown_signer")?;
        require(operator_count >= self.quorum, "no_quorum")?;
        require(count_among(&self.live_watchers) == self.live_watchers.len(), "missing_watcher")?;
        Ok(watcher_count)
    }
}

impl Model<'_> {
    pub(super) fn subtract_admission_delay(&self, height: BaseHeight) -> BaseHeight {
        let parameters = &self.parameters;
        let delay_blocks = parameters.game_timeout / 4
            + parameters.challenge_window
            + 2 * (parameters.select_timeout + parameters.confirmations);
        BaseHeight(height.0.saturating_sub(delay_blocks))
    }

    /// Lists the watchers at `end` that were seated after `start`.
    pub(super) fn list_later_watchers(&self, start: BaseHeight, end: BaseHeight) -> Vec<Address> {
        let rosters = self.seats.rosters.get(start.0 as usize..=end.0 as usize);
        let Some([first, .., last]) = rosters else { return Vec::new() };
        last.watchers.iter().filter(|it| !first.watchers.contains(it)).copied().collect()
    }

    pub fn get_committee(&self) -> &Committee {
        &self.seats.committee
    }

    pub(super) fn list_seated(&self, role: Role) -> Vec<Address> {
        self.list_members(role, Claimant::has_seat)
    }

    pub(super) fn list_seated_members(&self) -> Vec<Address> {
        [Role::Operator, Role::CosigningWatcher].map(|role| self.list_seated(role)).concat()
    }

    pub(super) fn list_queued(&self, role: Role) -> Vec<Address> {
        self.list_members(role, |claimant| claimant.status == Status::Queued)
    }

    /// In the order of joining.
    fn list_members(&self, role: Role, condition: impl Fn(&Claimant) -> bool) -> Vec<Address> {
        let mut claimants: Vec<_> = (self.members.claimants.values())
            .filter(|claimant| claimant.member.role == role && condition(claimant))
            .collect();
        claimants.sort_by_key(|claimant| claimant.join_index);
        claimants.iter().map(|claimant| claimant.member.address).collect()
    }

    pub(super) fn build_roster(&self) -> Roster {
        let is_live = |claimant: &Claimant| {
            claimant.has_seat()
                && self.height <= claimant.last_seen.add_blocks(self.parameters.cosigner_lease)
        };
        Roster {
            quorum: self.seats.committee.get_quorum(),
            operators: self.list_seated(Role::Operator),
            watchers: self.list_seated(Role::CosigningWatcher),
            live_watchers: self.list_members(Role::CosigningWatcher, is_live),
        }
    }

    pub(super) fn record_roster(&mut self) {
        self.seats.rosters.push(self.build_roster());
    }

    /// Ends an import.
    pub(super) fn update_seats(&mut self) {
        self.seat_members(&self.list_queued(Role::CosigningWatcher), usize::MAX);
        if self.era > Era::One {
            self.follow_registry();
        }
        if self.height.0.is_multiple_of(self.parameters.epoch_length) {
            self.distribute_fees();
            self.free_watcher_slots();
            self.rotate_operators();
        }
        self.record_roster();
    }

    fn follow_registry(&mut self) {
        for address in self.list_seated(Role::CosigningWatcher) {
            let claimant = self.members.get_claimant_mut(&address);
            match self.registry.watchers.get(&address) {
                Some(it) if it.kind == WatcherKind::Cosigning => {
                    claimant.last_seen = it.renewal_height
                }
                _ if self.is_open => claimant.status = Status::Left(self.height),
                _ => {}
            }
        }
        let grace_end = self.registry.start_height.add_blocks(self.parameters.cosigner_lease);
        for (address, watcher) in &mut self.members.standing_watchers {
            if self.height > grace_end && !self.registry.is_active(address, self.height) {
                watcher.notice_height.get_or_insert(self.height);
            }
        }
    }

    pub(super) fn require_registration(&self, address: &Address, kind: WatcherKind) -> RuleResult {
        let is_registered = self.registry.has_live_lease(address, kind, self.logged_height);
        require(self.era == Era::One || is_registered, "not_registered")
    }

    fn free_watcher_slots(&mut self) {
        if self.era == Era::One {
            let leavers =
                self.list_members(Role::CosigningWatcher, |it| it.status == Status::Leaving);
            let spare_count = self.list_seated(Role::CosigningWatcher).len().saturating_sub(1);
            return self.unseat_members(&leavers, spare_count);
        }
        for watcher in Vec::from_iter(self.members.standing_watchers.keys().copied()) {
            // It fails unless the watcher's notice has run out.
            self.release_stake(watcher).ok();
        }
    }

    fn assess_liveness(&self) -> Liveness {
        let count_recent = |get_height: fn(&Claimant) -> Option<BaseHeight>| {
            let is_recent = |height: BaseHeight| {
                self.height <= height.add_blocks(self.parameters.silence_timeout / 2)
            };
            self.list_members(Role::Operator, |it| {
                it.has_seat() && get_height(it).is_some_and(is_recent)
            })
            .len()
        };
        let seated_count = self.list_seated(Role::Operator).len();
        let quorum = seated_count - seated_count.saturating_sub(1) / 3;
        if self.era == Era::One || count_recent(|it| Some(it.last_seen)) >= quorum {
            Liveness::Quorum
        } else if self.is_open && count_recent(|it| it.last_posted) > seated_count / 2 {
            Liveness::Majority
        } else {
            Liveness::Minority
        }
    }

    fn rotate_operators(&mut self) {
        let seat_count = self.seats.seat_count;
        let min_size = MIN_COMMITTEE_SIZE.min(seat_count);
        let queue = self.list_queued(Role::Operator);
        let (seated_count, liveness) =
            (self.list_seated(Role::Operator).len(), self.assess_liveness());
        let incumbent_count = if self.era == Era::One { seat_count } else { seated_count };
        let newcomer_count = queue.len().min((incumbent_count.saturating_sub(1) / 3).max(1));
        let candidate_count = seated_count + newcomer_count;

        // A leaver goes without a successor only if nobody stays in the queue.
        let kept_count = match self.era {
            _ if newcomer_count < queue.len() => seat_count,
            Era::One => min_size,
            _ => (3 * newcomer_count + 1).clamp(min_size, seat_count),
        };
        let leavers = self.list_members(Role::Operator, |it| it.status == Status::Leaving);
        self.unseat_members(&leavers, candidate_count.saturating_sub(kept_count));

        if liveness == Liveness::Minority {
            self.seats.outage_height = self.height;
        }
        let silent = self.list_members(Role::Operator, |claimant| {
            let start = claimant.last_seen.max(self.seats.outage_height);
            claimant.status == Status::Seated
                && self.height > start.add_blocks(self.parameters.silence_timeout)
        });
        let candidate_count = self.list_seated(Role::Operator).len() + newcomer_count;
        let max_eviction_count = match liveness {
            Liveness::Quorum => candidate_count.saturating_sub(seat_count),
            Liveness::Majority => usize::MAX,
            Liveness::Minority => 0,
        };
        self.unseat_members(&silent, max_eviction_count);
        if liveness != Liveness::Majority {
            let vacancy_count = seat_count - self.list_seated(Role::Operator).len();
            self.seat_members(&queue, newcomer_count.min(vacancy_count));
        }

        let operators = self.list_seated(Role::Operator);
        let former =
            self.seats.committee.get_operators().iter().filter(|it| !operators.contains(it));
        let substitutes = former.take(min_size.saturating_sub(operators.len()));
        self.seats.committee = operators.iter().chain(substitutes).copied().collect();
        if self.era > Era::One {
            self.schedule.elected_committees.insert(self.height, self.seats.committee.clone());
        }
    }

    fn seat_members(&mut self, addresses: &[Address], max_count: usize) {
        for address in addresses.iter().take(max_count) {
            let claimant = self.members.get_claimant_mut(address);
            (claimant.status, claimant.last_seen) = (Status::Seated, self.height);
        }
    }

    fn unseat_members(&mut self, addresses: &[Address], max_count: usize) {
        for address in addresses.iter().take(max_count) {
            self.members.get_claimant_mut(address).status = Status::Left(self.height);
        }
    }
}
