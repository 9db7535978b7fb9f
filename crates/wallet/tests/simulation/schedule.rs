//! One random history: commands on several devices under faults, and then a recovery without any.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt as _;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::RngExt as _;
use tokio::time::{sleep, timeout};
use tovana_protocol::Era;
use tovana_wallet::{Kind, MemoryStore, ResumeOptions};

use crate::process::{BLOCK_INTERVAL, Process};
use crate::run_in_world;
use crate::users::{Command, Session, SharedUser, User};
use crate::world::{Mode, SharedWorld, World};

const EVENT_COUNT: usize = 80;
const MAX_DEVICE_COUNT: usize = 5;

/// Returns how often each outcome was reported.
pub fn run_schedule(seed: u64) -> BTreeMap<String, usize> {
    let era = [Era::NEWEST, Era::NEWEST, Era::Two, Era::One][seed as usize % 4];
    let (world, user) =
        (World::start(seed, era, [50_000, 1_000_000][seed as usize / 4 % 2]), User::new(seed));
    world.lock().fault_rate = [0.0, 0.05, 0.3][seed as usize % 3];
    run_in_world(&world, async {
        let devices = run_with_faults(&world, &user).await;
        recover(&world, &user, &devices).await;
    });
    std::mem::take(&mut user.lock().outcome_counts)
}

async fn run_with_faults(world: &SharedWorld, user: &SharedUser) -> Vec<MemoryStore> {
    let (mut devices, mut processes) =
        (vec![MemoryStore::default(), MemoryStore::default()], FuturesUnordered::new());
    for _ in 0..EVENT_COUNT {
        let (event, device_index, delay_ms) = {
            let rng = &mut user.lock().rng;
            let max_delay_ms = [30, 300, 8_000][rng.random_range(..3_usize)];
            (
                rng.random_range(0..100),
                rng.random_range(..devices.len()),
                rng.random_range(0..max_delay_ms),
            )
        };
        match event {
            0..60 => processes.push(start_process(
                world,
                user,
                devices[device_index].clone(),
                device_index,
            )),
            60..68 if devices.len() < MAX_DEVICE_COUNT => {
                devices.push(devices[device_index].create_backup())
            }
            _ => apply_network_event(&mut world.lock(), event),
        }
        let run_processes = async {
            while processes.next().await.is_some() {}
            std::future::pending::<()>().await;
        };
        timeout(Duration::from_millis(delay_ms), run_processes).await.ok();
        user.lock().check_promises(&world.lock());
    }
    devices
}

fn apply_network_event(world: &mut World, event: u32) {
    match (event, world.mode) {
        (..82, _) => world.replay_action(),
        (82..90, Mode::Outage { .. }) => world.take_over(),
        (82..90, Mode::Censoring) => world.mode = Mode::Normal,
        (82..85, _) => world.mode = Mode::Outage { since: world.get_tip() },
        (85..87, _) => world.mode = Mode::Censoring,
        (90..93, _) => world.upgrade_era(),
        _ if world.has_quorum() => world.add_funds(20_000),
        _ => {}
    }
}

/// Runs up to four commands at once on one engine, or else resumes the device's unfinished work.
fn start_process<'a>(
    world: &'a SharedWorld,
    user: &'a SharedUser,
    store: MemoryStore,
    device_index: usize,
) -> impl Future<Output = ()> + 'a {
    let (era, mut commands) = (world.lock().genesis.get_era(), Vec::new());
    let state = &mut *user.lock();
    for _ in 0..[0, 1, 1, 1, 1, 2, 4][state.rng.random_range(..7_usize)] {
        commands.push(generate_command(state, era, device_index));
    }
    let step_count =
        if state.rng.random_bool(0.5) { state.rng.random_range(0..30) } else { usize::MAX };
    let engine = Process::start(world, &store, step_count);
    async move {
        let session = Session { world, user, engine: &engine, device_index };
        let run_commands = async {
            if commands.is_empty() {
                session.resume_all().await;
            }
            join_all(commands.iter().map(|&(index, command)| session.run_command(index, command)))
                .await;
        };
        engine.get_store().run(run_commands).await;
    }
}

fn generate_command(user: &mut User, era: Era, device_index: usize) -> (usize, Command) {
    let intent_count = user.intents.len();
    if intent_count == 0 || user.rng.random_bool(0.35) {
        return (user.generate_intent(era, device_index), Command::Pay);
    }
    let index = user.rng.random_range(intent_count.saturating_sub(4)..intent_count);
    let is_withdrawal = user.intents[index].versions[0].kind != Kind::Transfer;
    let [is_forced, renews] = [(); 2].map(|()| is_withdrawal && user.rng.random_bool(0.3));
    let command = match user.rng.random_range(0..10) {
        0..4 => Command::Pay,
        4 => {
            user.edit_file(index);
            Command::Pay
        }
        5..7 => Command::Resume(ResumeOptions { is_forced, renews, ..ResumeOptions::default() }),
        7..9 => Command::Cancel,
        _ => Command::Lookup,
    };
    (index, command)
}

/// Every signature that can still execute does, every backup is resumed, and every payment ends.
async fn recover(world: &SharedWorld, user: &SharedUser, devices: &[MemoryStore]) {
    world.lock().fault_rate = 0.0;
    world.lock().take_over();
    world.lock().replay_all_actions();
    user.lock().check_promises(&world.lock());
    for command in [None, Some(Command::Cancel), None] {
        for (device_index, store) in devices.iter().enumerate() {
            let engine = Process::start(world, store, usize::MAX);
            let session = Session { world, user, engine: &engine, device_index };
            let Some(command) = command else {
                session.resume_all().await;
                continue;
            };
            for record in tovana_wallet::Store::list_unfinished(store).await.unwrap() {
                let index =
                    user.lock().intents.iter().position(|it| it.id.as_ref() == Some(&record.id));
                session.run_command(index.expect("the resume has shown it"), command).await;
            }
        }
        // A withdrawal of era 1 that has lost its nonce after an upgrade ends only after its expiry.
        sleep(BLOCK_INTERVAL * if command.is_some() { 100 } else { 10 }).await;
    }
    world.lock().replay_all_actions();
    user.lock().check_promises(&world.lock());
    for store in devices {
        let unfinished = tovana_wallet::Store::list_unfinished(store).await.unwrap();
        assert!(unfinished.is_empty(), "a payment never ends: {:?}", unfinished[0]);
    }
}
