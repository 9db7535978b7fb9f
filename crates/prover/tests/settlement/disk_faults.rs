//! No fault of the disk changes a digest, and a restart repeats no replay of a game.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_circuit::Trace;
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::game::compute_verdict_key;
use tovana_protocol::{BaseHeight, Digest, Era};
use tovana_prover::testing::TestArchive;
use tovana_prover::{History, Prover};
use tovana_storage::{Disk, FailureRates, MemoryDisk};

use crate::fixture::Fixture;
use crate::replay::settle_chain;
use crate::scenarios::*;

fn list_results(history: &History) -> Vec<(Digest, u64)> {
    let heights = (0..=history.get_head().get_height().0).map(BaseHeight);
    heights
        .map(|it| (history.get_digest(it).unwrap(), history.get_step_count(it).unwrap()))
        .collect()
}

/// Any replay fails, because the archive has no block.
fn open_without_archive(fixture: &Fixture) -> History {
    let mut network = TestNetwork::start(Era::NEWEST);
    network.chain.blocks.clear();
    fixture.open_history_with(Arc::new(TestArchive::new(&network, true)))
}

fn read_files(disk: &MemoryDisk) -> Vec<Vec<u8>> {
    let read_file = |path: &std::path::PathBuf| {
        let mut bytes = Vec::new();
        disk.open_file(path).unwrap().read_to_end(&mut bytes).unwrap();
        bytes
    };
    disk.list_files().iter().map(read_file).collect()
}

#[test]
fn failed_syncs_power_losses_and_corruption_change_no_digest() {
    let mut fixture = Fixture::new(&start_funded_network());
    let expected = list_results(&settle_chain(&fixture, u64::MAX / 2));
    let mut resumed_count = 0;
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        fixture.disk = MemoryDisk::new(seed);
        for _ in 0..3 {
            let history = fixture.open_history().with_snapshot_interval(100);
            resumed_count += u32::from(history.get_head().get_height() > BaseHeight(0));
            let rates = FailureRates { sync: 0.1, ..FailureRates::from_uniform_rate(0.03) };
            fixture.disk.set_failure_rates(rates);
            let target = BaseHeight(rng.random_range(0..=fixture.tip.0));
            while history.get_head().get_height() < target {
                history.settle_next_height().unwrap();
            }
            assert!(expected.starts_with(&list_results(&history)), "seed {seed}");
            fixture.disk.lose_power();
            fixture.disk.set_failure_rates(FailureRates::default());
            if let Some(path) = fixture.disk.list_files().choose(&mut rng) {
                fixture.disk.corrupt_file(path).unwrap();
            }
        }
    }
    assert!(resumed_count > 10, "{resumed_count}");
}

#[test]
fn maintenance_replaces_every_corrupt_file() {
    let fixture = Fixture::new(&start_funded_network());
    let mut history = settle_chain(&fixture, 200);
    history.scrub_files().unwrap();
    let expected = read_files(&fixture.disk);
    for restarts in [false, true] {
        fixture.disk.list_files().iter().for_each(|path| fixture.disk.corrupt_file(path).unwrap());
        if restarts {
            history = settle_chain(&fixture, u64::MAX / 2);
        }
        expected.iter().for_each(|_| history.scrub_files().unwrap());
        assert!(read_files(&fixture.disk) == expected, "restarts: {restarts}");
    }
}

#[test]
fn results_without_checksums_are_recomputed() {
    let fixture = Fixture::new(&start_funded_network());
    let expected = list_results(&settle_chain(&fixture, 200));
    fixture.disk.remove_file("results/0".as_ref()).unwrap();
    let mut unchecked = fixture.disk.create_file("heights".as_ref()).unwrap();
    unchecked.write_all(&vec![0; 40 * expected.len()]).unwrap();

    let history = fixture.open_history();
    while history.recompute_next_result().unwrap().is_some() {}
    history.scrub_files().unwrap();
    let actual = list_results(&open_without_archive(&fixture));
    assert!(actual.len() > 1 && expected.starts_with(&actual));
}

#[test]
fn a_full_disk_is_reported_and_does_not_stop_settlement() {
    let fixture = Fixture::new(&start_funded_network());
    fixture.disk.set_failure_rates(FailureRates { write: 1.0, ..FailureRates::default() });
    let error = settle_chain(&fixture, 200).scrub_files().unwrap_err();
    assert!(error.to_string().contains("not full"), "{error}");
}

#[test]
fn a_restarted_game_replays_only_the_disputed_steps() {
    let mut network = start_funded_network();
    let challenge = network.build_challenge(WATCHER, HONEST);
    let key = compute_verdict_key(
        &challenge.inputs[0].previous_output,
        &HONEST.build_member().claim_root,
    );
    network.mine_block(vec![challenge]);
    let fixture = Fixture::new(&network);
    let play = |history: &Arc<History>| {
        let mut prover = Prover::new(history.clone());
        let (height, _) = prover.find_verdict(&key).unwrap().unwrap();
        let first_stage = prover.get_step_states(height, &[1, 3]).unwrap();
        let second_stage = prover.get_step_states(height, &[2]).unwrap();
        let oracle = prover.get_preimages(height, 2, &key).unwrap();
        (first_stage, oracle.find_preimage(&second_stage[0]).unwrap())
    };
    let history = Arc::new(settle_chain(&fixture, u64::MAX / 2).with_snapshot_interval(16));
    let expected = play(&history);
    history.save_move_cache().unwrap();
    fixture.disk.lose_power();

    let history = Arc::new(open_without_archive(&fixture));
    assert_eq!(play(&history), expected);
    assert_eq!(Prover::new(history).get_step_states(fixture.tip, &[1]).unwrap(), expected.0[..1]);
}

#[test]
fn each_of_forty_games_saves_the_start_of_its_height_before_a_stage_needs_it() {
    let mut network = start_funded_network();
    network.mine_blocks(41);
    let fixture = Fixture::new(&network);
    let history = Arc::new(settle_chain(&fixture, u64::MAX / 2).with_snapshot_interval(1));
    let count_saved = || {
        let names = fixture.disk.list_directory("snapshots".as_ref()).unwrap_or_default();
        names.iter().filter(|name| name.ends_with(".disputed")).count()
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    for (index, height) in (fixture.tip.0 - 40..fixture.tip.0).map(BaseHeight).enumerate() {
        // The first stages of a height ask only about steps past its end.
        Prover::new(history.clone()).get_step_states(height, &[1 << 30]).unwrap();
        while count_saved() <= index {
            assert!(Instant::now() < deadline, "the state before height {height} is not saved");
            std::thread::sleep(Duration::from_millis(5));
            history.save_move_cache().unwrap();
        }
    }
    history.shrink_move_cache().unwrap();
    assert_eq!(count_saved(), 4);
}
