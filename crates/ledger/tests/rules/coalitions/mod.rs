//! A seeded search over the actions of coalitions, for a history in which cheating pays.
//!
//! A coalition is any set of members that leaves out one cosigning watcher. Its base transactions
//! are free and have no timelocks, and it orders the log, so it has more power than a real one.

mod actions;

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{Event, FEE_ACCOUNT, Queries};
use tovana_protocol::base::Transaction;
use tovana_protocol::{Address, Amount, Era, Parameters, Vault};

const OPERATOR_COUNT: u32 = 5;
const HONEST_WATCHER: Actor = Watcher(0);
const ACTION_COUNT: usize = 120;
/// A rollover is a service, and may earn its amount divided by this.
const VALUE_PER_ROLLOVER_FEE: i128 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Violation {
    /// The coalition lost less than half a stake for each member that tried to take a vault.
    CheapFalseClaim,
    /// An honest member that still has its seat lost stake.
    SeatedStakeLoss,
    /// Honest leavers paid more than their rollovers were worth.
    ExcessiveRolloverFees,
    /// The coalition made no false Claim, and earned more than its rollovers were worth.
    CoalitionGain,
}

struct History {
    network: TestNetwork,
    random: ChaCha8Rng,
    members: Vec<Actor>,
    coalition: BTreeMap<Address, Actor>,
    vaults: Vec<Vault>,
    challenges: Vec<Transaction>,
    /// What the coalition received on the base ledger, less what it paid there.
    base_balance: i128,
    /// The members that made a false Claim on a vault that it could have released.
    thieves: BTreeSet<Address>,
    /// A slashed member can do little, so many histories have no false Claim or only late ones.
    first_theft_height: u32,
    rollover_value: i128,
    /// By the member's address.
    released_stakes: BTreeMap<Address, u64>,
    /// What each honest member had lost when it last had a seat.
    seated_losses: BTreeMap<Address, u64>,
}

/// The shortest windows. The large `reject_reward` stands for thousands of Claims.
fn build_parameters() -> Parameters {
    Parameters {
        availability_window: 32,
        max_availability_delay: 13,
        inclusion_timeout: 109,
        certificate_lifetime: 110,
        challenge_window: 13,
        select_timeout: 7,
        game_timeout: 481,
        reject_window: 155,
        claim_timeout: 649,
        epoch_length: 8,
        reject_reward: Amount(20_000_000),
        ..Parameters::default()
    }
}

impl History {
    fn new(era: Era, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut network = TestNetwork::from_era(era, build_parameters(), OPERATOR_COUNT, 2);
        network.fund_genesis();
        let members = network.list_seated_actors();
        let share = random.random();
        let is_faulty = |actor: &Actor| {
            *actor == Operator(0) || (*actor != HONEST_WATCHER && random.random_bool(share))
        };
        let coalition = members.iter().copied().filter(is_faulty).chain([User(0), User(1)]);
        Self {
            coalition: coalition.map(|actor| (actor.get_address(), actor)).collect(),
            vaults: network.state.list_free_vaults().map(|record| record.vault).collect(),
            first_theft_height: random.random_range(0..1_600),
            network,
            random,
            members,
            challenges: Vec::new(),
            base_balance: 0,
            thieves: BTreeSet::new(),
            rollover_value: 0,
            released_stakes: BTreeMap::new(),
            seated_losses: BTreeMap::new(),
        }
    }

    /// Only the coalition pays fees, withdraws and redeems, so those pools all count as its own.
    fn compute_wealth(&self) -> i128 {
        let (state, totals) = (&self.network.state, self.network.state.get_totals());
        let holdings = self.coalition.keys().chain([&FEE_ACCOUNT]).flat_map(|address| {
            let stake = state.get_member(address).map(|record| record.stake);
            let bond = state.get_standing_watcher(address).map(|watcher| watcher.bond);
            [Some(state.get_account(address).balance), stake, bond]
        });
        let amounts =
            holdings.flatten().chain([totals.pending_withdrawals, totals.assigned_vaults]);
        self.base_balance + amounts.map(|amount| i128::from(amount.0)).sum::<i128>()
    }

    fn record_events(&mut self) {
        for event in self.network.take_events() {
            match event {
                Event::VaultRepaid { amount, rollover_fee, .. } => {
                    self.base_balance += i128::from(amount.0);
                    if rollover_fee != Amount::ZERO {
                        self.rollover_value += i128::from(amount.0);
                    }
                }
                Event::StakeReleased { address, amount } => {
                    *self.released_stakes.entry(address).or_default() += amount.0;
                }
                _ => {}
            }
        }
    }

    fn list_violations(&mut self, initial_wealth: i128) -> Vec<Violation> {
        self.record_events();
        let stake = self.network.config.parameters.operator_stake.0;
        let (mut violations, mut rollover_fees) = (Vec::new(), 0);
        for record in self.network.state.list_members() {
            let address = record.member.address;
            if self.coalition.contains_key(&address) {
                continue;
            }
            let loss = stake - record.stake.0 - self.released_stakes.get(&address).unwrap_or(&0);
            let seated_loss = self.seated_losses.entry(address).or_default();
            if record.has_seat() {
                *seated_loss = loss;
                violations.extend((loss > 0).then_some(Violation::SeatedStakeLoss));
            }
            rollover_fees += i128::from(loss - *seated_loss);
        }
        if rollover_fees > self.rollover_value / VALUE_PER_ROLLOVER_FEE {
            violations.push(Violation::ExcessiveRolloverFees);
        }
        let cost = initial_wealth + rollover_fees - self.compute_wealth();
        if cost < self.thieves.len() as i128 * i128::from(stake / 2) {
            violations.push(match self.thieves.is_empty() {
                true => Violation::CoalitionGain,
                false => Violation::CheapFalseClaim,
            });
        }
        violations
    }
}

/// Returns the seeds that have each violation, and how many histories had a theft and a rollover.
fn search_histories(era: Era) -> (BTreeMap<Violation, Vec<u64>>, [usize; 2]) {
    let run_history = |seed| {
        let (mut history, mut violations) = (History::new(era, seed), BTreeSet::new());
        let initial_wealth = history.compute_wealth();
        for _ in 0..ACTION_COUNT {
            history.run_action();
            violations.extend(history.list_violations(initial_wealth));
        }
        (seed, violations, [!history.thieves.is_empty(), history.rollover_value > 0])
    };
    let seed_count = std::env::var("TOVANA_COALITION_SEEDS").map_or(48, |it| it.parse().unwrap());
    let results: Vec<_> = (0..seed_count).into_par_iter().map(run_history).collect();
    let mut seeds = BTreeMap::<_, Vec<_>>::new();
    for (seed, violations, _) in &results {
        violations.iter().for_each(|violation| seeds.entry(*violation).or_default().push(*seed));
    }
    let coverage = [0, 1].map(|index| results.iter().filter(|result| result.2[index]).count());
    let counts: Vec<_> = seeds.iter().map(|(violation, seeds)| (violation, seeds.len())).collect();
    println!(
        "{era:?}: {seed_count} histories, {coverage:?} with a theft and a rollover: {counts:?}"
    );
    (seeds, coverage)
}

#[test]
fn search_finds_each_kind_of_profitable_cheat_in_era_1() {
    use Violation::*;
    let found: Vec<_> = search_histories(Era::One).0.into_keys().collect();
    assert_eq!(found, [CheapFalseClaim, SeatedStakeLoss, ExcessiveRolloverFees, CoalitionGain]);
}

#[test]
fn search_finds_no_profitable_cheat_in_era_2() {
    assert_no_profitable_cheat(Era::Two);
}

#[test]
fn search_finds_no_profitable_cheat_in_the_newest_era() {
    assert_no_profitable_cheat(Era::NEWEST);
}

fn assert_no_profitable_cheat(era: Era) {
    let (seeds, coverage) = search_histories(era);
    assert_eq!(seeds, BTreeMap::new());
    assert!(!coverage.contains(&0), "histories with a theft and with a rollover: {coverage:?}");
}
