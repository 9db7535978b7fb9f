//! Runs the real engine against the real ledger, in simulated time.
//!
//! `TOVANA_SCHEDULES` sets the number of schedules, `TOVANA_SEED` the first seed, and `TOVANA_TRACE`
//! prints each command's result.

mod base_ledger;
mod base_payments;
mod cases;
mod devices;
mod earlier_keys;
mod exits;
mod fixture;
mod funding_coins;
mod interruptions;
mod known_faults;
mod links;
mod pipeline;
mod process;
mod schedule;
mod unnamed_files;
mod users;
mod whole_balances;
mod world;

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use tokio::time::sleep;

use crate::process::BLOCK_INTERVAL;
use crate::world::SharedWorld;

const DEFAULT_SCHEDULE_COUNT: u64 = 200;

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

/// Runs `task` with a paused clock, while the base chain of `world` grows.
fn run_in_world<R>(world: &SharedWorld, task: impl Future<Output = R>) -> R {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().start_paused(true).build().unwrap();
    let mine_blocks = async {
        for _ in 0..10_000 {
            sleep(BLOCK_INTERVAL).await;
            world.lock().mine_block();
        }
    };
    runtime.block_on(async {
        tokio::select! {
            biased;
            result = task => result,
            () = mine_blocks => panic!("a command never ends"),
        }
    })
}

#[test]
fn each_payment_is_made_once_and_reported_truthfully() {
    run_schedules(DEFAULT_SCHEDULE_COUNT, schedule::run_schedule);
}

/// `run_schedule` takes a seed, and returns how often each outcome was reported.
fn run_schedules(default_count: u64, run_schedule: fn(u64) -> BTreeMap<String, usize>) {
    let first_seed = read_variable("TOVANA_SEED").unwrap_or(0);
    let schedule_count = read_variable("TOVANA_SCHEDULES").unwrap_or(default_count);
    let (mut outcome_counts, mut failure_count) = (BTreeMap::<_, usize>::new(), 0);
    for seed in first_seed..first_seed + schedule_count {
        match catch_unwind(|| run_schedule(seed)) {
            Ok(counts) => counts
                .into_iter()
                .for_each(|(name, count)| *outcome_counts.entry(name).or_default() += count),
            Err(cause) => {
                eprintln!(
                    "seed {seed}: {}",
                    cause.downcast_ref::<String>().map_or("a command never ends", |it| it)
                );
                failure_count += 1;
            }
        }
    }
    eprintln!("{outcome_counts:#?}");
    assert_eq!(failure_count, 0, "schedules have failed");
}
