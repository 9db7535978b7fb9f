//! Seeded schedules of a whole committee's pacemakers, at the granularity of terms.
//!
//! At first delays are arbitrary, and nodes miss terms or restart, so their records disagree. Then
//! the network stabilizes at some delay. The faulty operators vote as suits them throughout, suspect
//! correct operators, and make every change of the exclusions that suits them and gets a quorum.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tovana_simulation::{Coverage, Random, run_schedules};

use super::backoff::HALVING_INTERVAL;
use super::*;

const OPERATION_TIMEOUT: Duration = Duration::from_millis(400);
const ENGINE_TIMEOUT: Duration = Duration::from_millis(1_300);
const TICK: Duration = Duration::from_millis(50);
const BLOCKS_PER_TERM: u32 = 8;
/// The longest penalty, and time for the timeouts to adapt.
const RECOVERY_TURNS: u64 = 52;
const CHECKED_TURNS: u64 = 4;

struct Committee {
    /// `None` for a faulty operator.
    pacemakers: Vec<Option<Pacemaker>>,
    /// The chance that the faulty operators vote against a term, or stall their own.
    fault_probability: f64,
    /// Whether the faulty operators have stopped sending heartbeats.
    have_crashed: bool,
    /// What the final blocks say, which a node that missed them does not know.
    schedule: Schedule,
    term: u64,
    now: Instant,
    random: Random,
}

impl Committee {
    fn new(mut random: Random) -> Self {
        let (count, now) = (*[4, 7, 10, 16].choose(&mut random).unwrap(), Instant::now());
        let faulty = (0..count).sample(&mut random, (count - 1) / 3);
        let create = |index| Pacemaker::new((0..count).collect(), index, OPERATION_TIMEOUT, now);
        Self {
            pacemakers: (0..count)
                .map(|index| (!faulty.contains(&index)).then(|| create(index)))
                .collect(),
            fault_probability: *[0.0, 0.5, 1.0].choose(&mut random).unwrap(),
            have_crashed: false,
            schedule: Schedule::new((0..count).collect()),
            term: 0,
            now,
            random,
        }
    }

    fn count_faults(&self) -> usize {
        (self.pacemakers.len() - 1) / 3
    }

    fn exchange_heartbeats(&mut self) {
        let is_online = |index: &usize| !self.have_crashed || self.pacemakers[*index].is_some();
        let senders: Vec<_> = (0..self.pacemakers.len()).filter(is_online).collect();
        for node in self.pacemakers.iter_mut().flatten() {
            senders.iter().for_each(|sender| node.heartbeats.record_arrival(*sender, self.now));
            node.detect_offline_operators(self.now);
        }
        let victims = self.list_victims();
        for sender in senders {
            let suspects =
                self.pacemakers[sender].as_ref().map_or(victims, Pacemaker::list_suspects);
            for node in self.pacemakers.iter_mut().flatten() {
                node.record_report(sender, Report { suspects, is_lagging: false }, self.now);
            }
        }
    }

    fn list_victims(&self) -> OperatorSet {
        (0..self.pacemakers.len()).filter(|index| self.pacemakers[*index].is_some()).collect()
    }

    fn get_leader(&self) -> usize {
        self.schedule.derive_leader(self.term, self.schedule.get_final_exclusions())
    }

    /// Returns the exclusions of the current term's blocks.
    fn propose_exclusions(&self) -> Exclusions {
        let (parent, count) = (self.schedule.get_final_exclusions(), self.pacemakers.len());
        let count_supporters = |child: &Exclusions| {
            let nodes = self.pacemakers.iter().flatten();
            nodes.filter(|node| node.supports_exclusions(parent, child, self.now)).count()
        };
        if let Some(leader) = &self.pacemakers[self.get_leader()] {
            let child = leader.propose_exclusions(parent, self.term);
            assert_eq!(count_supporters(&child), count - self.count_faults());
            return child;
        }
        let build_child = |target| parent.build_child(self.term, target, count);
        let (victims, mut target) = (self.list_victims(), parent.get_target());
        for operator in 0..count {
            let is_listed =
                |it: &usize| if *it == operator { victims } else { target }.contains(*it);
            let candidate = (0..count).filter(is_listed).collect();
            if count_supporters(&build_child(candidate)) >= count - 2 * self.count_faults() {
                target = candidate;
            }
        }
        build_child(target)
    }

    fn is_leader_correct(&self) -> bool {
        self.pacemakers[self.get_leader()].is_some()
    }

    fn get_max_slowdown(&self) -> u32 {
        self.pacemakers.iter().flatten().map(Pacemaker::get_slowdown).max().unwrap()
    }

    /// Runs the next term, in which a block takes `delay` and a nullification half of that.
    /// Returns whether it certified any block.
    fn run_term(&mut self, delay: Duration, miss_probability: f64) -> bool {
        self.exchange_heartbeats();
        self.term += 1;
        let (term, leader, exclusions) = (self.term, self.get_leader(), self.propose_exclusions());
        let is_faulty = self.random.random_bool(self.fault_probability);
        let is_stalled = is_faulty && !self.is_leader_correct();
        let tolerated_count = if is_faulty && !self.have_crashed { 0 } else { self.count_faults() };
        let (absent, mut present): (Vec<_>, Vec<_>) = self
            .pacemakers
            .iter_mut()
            .flatten()
            .partition(|_| self.random.random_bool(miss_probability));
        present.iter_mut().for_each(|node| node.enter_term(term, self.now));

        // A node with another leader casts no vote.
        let dissenters = present.iter().filter(|node| node.schedule.get_leader(term) != leader);
        let is_stalled = is_stalled || dissenters.count() > tolerated_count;
        let (start, mut objection_count) = (self.now, absent.len());
        while objection_count <= tolerated_count && (is_stalled || self.now < start + delay) {
            let objects = |node: &Pacemaker| {
                node.is_opposed(term) || node.check_deadline(self.now).waiting_limit.is_some()
            };
            objection_count = absent.len() + present.iter().filter(|node| objects(node)).count();
            // The engine's own timeout ends a term whose leader this node takes for itself.
            if self.now > start + ENGINE_TIMEOUT * MAX_SLOWDOWN {
                objection_count = usize::MAX;
            }
            self.now += TICK;
        }
        if objection_count > tolerated_count {
            self.now += delay / 2;
            present.iter_mut().for_each(|node| node.record_nullification(term, self.now));
            return false;
        }
        for block_index in 0..BLOCKS_PER_TERM {
            self.now += if block_index == 0 { Duration::ZERO } else { delay };
            for node in &mut present {
                node.record_operations(term, 1, self.now);
                node.record_finalization(0, term, self.now);
                node.schedule.record_final_block(term, &exclusions);
            }
        }
        self.schedule.record_final_block(term, &exclusions);
        true
    }

    fn restart_node(&mut self) {
        let (count, now) = (self.pacemakers.len(), self.now);
        let index = self.random.random_range(0..count);
        if let Some(node) = &mut self.pacemakers[index] {
            *node = Pacemaker::new((0..count).collect(), index, OPERATION_TIMEOUT, now);
        }
    }

    fn list_excluded(&self) -> Vec<usize> {
        self.schedule.get_final_exclusions().list_excluded(self.term).list_members().collect()
    }

    fn excludes_correct_operator(&self) -> bool {
        self.list_excluded().iter().any(|operator| self.pacemakers[*operator].is_some())
    }

    fn check_exclusions(&self, coverage: &Coverage) {
        assert!(self.list_excluded().len() <= self.count_faults());
        for (index, node) in self.pacemakers.iter().enumerate() {
            assert!(node.as_ref().is_none_or(|node| !node.list_suspects().contains(index)));
        }
        coverage.record_case_if(self.excludes_correct_operator(), "correct leader excluded");
        coverage.record_case_if(self.get_max_slowdown() == MAX_SLOWDOWN, "longest timeouts");
    }
}

#[test]
fn every_correct_leader_completes_its_terms_once_the_network_is_stable() {
    let cases = ["correct leader excluded", "longest timeouts"];
    run_schedules(200..=2_000, &cases, |random, coverage| {
        let mut committee = Committee::new(random);
        let count = committee.pacemakers.len() as u64;
        let miss_probability = *[0.0, 0.05, 0.3].choose(&mut committee.random).unwrap();
        let max_delay_ms = *[300, 1_000, 30_000].choose(&mut committee.random).unwrap();
        for _ in 0..committee.random.random_range(0..10 * count) {
            let delay = Duration::from_millis(committee.random.random_range(1..max_delay_ms));
            committee.run_term(delay, miss_probability);
            if committee.random.random_bool(miss_probability) {
                committee.restart_node();
            }
            committee.check_exclusions(coverage);
        }

        let delay = TICK * *[1, 4, 12, 60].choose(&mut committee.random).unwrap();
        for index in 0..(RECOVERY_TURNS + CHECKED_TURNS) * count {
            let has_succeeded = committee.run_term(delay, 0.0);
            let must_succeed = committee.is_leader_correct() && index >= RECOVERY_TURNS * count;
            assert!(
                has_succeeded || !must_succeed,
                "term {} failed at delay {delay:?}",
                committee.term
            );
            assert!(index < RECOVERY_TURNS * count || !committee.excludes_correct_operator());
        }
    });
}

/// Overload raises the timeouts while a third of the operators is down. Their terms must not cost
/// those timeouts, nor keep them raised afterwards.
#[test]
fn crashed_leaders_neither_cost_nor_raise_the_timeouts() {
    run_schedules(100..=1_000, &["timeouts raised"], |random, coverage| {
        let mut committee = Committee::new(random);
        let count = committee.pacemakers.len();
        (committee.have_crashed, committee.fault_probability) = (true, 1.0);
        committee.now += 2 * HEARTBEAT_TIMEOUT;
        let mut run_checked_term = |delay: Duration| {
            let start = committee.now;
            committee.run_term(delay, 0.0);
            let duration = committee.now - start;
            let is_quick = duration <= delay / 2 + TICK;
            assert!(is_quick || committee.is_leader_correct(), "a skip took {duration:?}");
            (committee.now, committee.get_max_slowdown())
        };

        let overload = [600, 2_000, 5_000].map(Duration::from_millis);
        let (end, slowdown) =
            (0..count).flat_map(|_| overload).map(&mut run_checked_term).last().unwrap();
        coverage.record_case_if(slowdown > 1, "timeouts raised");
        let recovery = end + 2 * HALVING_INTERVAL * MAX_SLOWDOWN.ilog2();
        for _ in 0..100 {
            let (now, slowdown) = run_checked_term(6 * TICK);
            assert!(now < recovery || slowdown == 1, "slowdown is still {slowdown}");
        }
        assert_eq!(committee.list_excluded().len(), committee.count_faults());
        assert!(!committee.excludes_correct_operator());
    });
}
