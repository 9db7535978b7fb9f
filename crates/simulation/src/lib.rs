//! Runs a deterministic simulation on many seeds, and names those that fail.
//!
//! | Variable | Effect |
//! |---|---|
//! | `TOVANA_SEED` | Runs only this seed |
//! | `TOVANA_SCHEDULES` | Runs this many seeds, from 0 |

#[cfg(target_os = "linux")]
pub mod faults;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::{Range, RangeInclusive};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::{env, thread};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A machine with this many cores runs a simulation's highest schedule count.
const FULL_CORE_COUNT: u64 = 32;
const MAX_FAILURE_COUNT: usize = 8;

/// A schedule's only source of choice.
pub type Random = ChaCha8Rng;

/// Counts the situations that schedules reached, so that a simulation cannot pass by reaching none.
#[derive(Debug, Default)]
pub struct Coverage(Mutex<BTreeMap<&'static str, u64>>);

impl Coverage {
    pub fn record_case(&self, name: &'static str) {
        *self.0.lock().expect("no panic holds the lock").entry(name).or_default() += 1;
    }

    pub fn record_case_if(&self, condition: bool, name: &'static str) {
        if condition {
            self.record_case(name);
        }
    }
}

/// Returns the last of `versions` for three schedules in four, and otherwise any earlier one.
///
/// # Panics
/// If `versions` has fewer than two elements.
pub fn choose_version<T: Copy>(versions: &[T], random: &mut Random) -> T {
    let (newest, earlier) = versions.split_last().expect("versions is empty");
    let earlier = earlier.choose(random).expect("versions has one element");
    *if random.random_ratio(3, 4) { newest } else { earlier }
}

/// Runs a number of schedules that follows the core count within `schedule_counts`, so that a small
/// machine finishes too. A schedule fails by a panic.
///
/// # Panics
/// If a schedule fails, or if none records one of `required_cases`.
pub fn run_schedules(
    schedule_counts: RangeInclusive<u64>,
    required_cases: &[&str],
    run_schedule: impl Fn(Random, &Coverage) + Sync,
) {
    let coverage = Coverage::default();
    if let Some(seed) = read_variable("TOVANA_SEED") {
        run_schedule(Random::seed_from_u64(seed), &coverage);
        return println!("seed {seed} reached {coverage:?}");
    }
    let (min_count, max_count) = schedule_counts.into_inner();
    let default_count =
        (max_count * count_cores() as u64 / FULL_CORE_COUNT).clamp(min_count, max_count);
    let schedule_count = read_variable("TOVANA_SCHEDULES").unwrap_or(default_count);
    let failed_seeds = list_failed_seeds(0..schedule_count, &coverage, run_schedule);
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} fail; repeat one with TOVANA_SEED");

    let counts = coverage.0.into_inner().expect("no panic holds the lock");
    println!("{schedule_count} schedules reached {counts:#?}");
    for case in required_cases {
        assert!(counts.contains_key(case), "none of {schedule_count} schedules reached {case:?}");
    }
}

/// Shows that a simulation's checks can fail. `run_schedule` has a planted bug.
///
/// # Panics
/// If all of the first `max_schedule_count` schedules pass.
pub fn expect_failure(max_schedule_count: u64, run_schedule: impl Fn(Random, &Coverage)) {
    let has_failed = |seed| !is_passing(seed, &Coverage::default(), &run_schedule);
    assert!((0..max_schedule_count).any(has_failed), "{max_schedule_count} schedules miss the bug");
}

fn list_failed_seeds(
    seeds: Range<u64>,
    coverage: &Coverage,
    run_schedule: impl Fn(Random, &Coverage) + Sync,
) -> Vec<u64> {
    let progress = Mutex::new((seeds, Vec::new()));
    let lock_progress = || progress.lock().expect("no panic holds the lock");
    let take_seed = || {
        let (seeds, failed_seeds) = &mut *lock_progress();
        seeds.next().filter(|_| failed_seeds.len() < MAX_FAILURE_COUNT)
    };
    thread::scope(|scope| {
        for _ in 0..count_cores() {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    if !is_passing(seed, coverage, &run_schedule) {
                        lock_progress().1.push(seed);
                    }
                }
            });
        }
    });
    let mut failed_seeds = std::mem::take(&mut lock_progress().1);
    failed_seeds.sort_unstable();
    failed_seeds
}

fn is_passing(seed: u64, coverage: &Coverage, run_schedule: impl Fn(Random, &Coverage)) -> bool {
    let run_seed = AssertUnwindSafe(|| run_schedule(Random::seed_from_u64(seed), coverage));
    let Err(panic) = catch_unwind(run_seed) else { return true };
    eprintln!("seed {seed}: {}", panic.downcast_ref().map_or("failed", String::as_str));
    false
}

fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

fn read_variable(name: &str) -> Option<u64> {
    let text = env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}; expected an integer")))
}
