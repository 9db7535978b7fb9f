//! A history that keeps its cold records on disk gives the states and preimages of one in memory.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, VaultStatus, is_cold_record};
use tovana_protocol::{
    Action, Amount, BaseHeight, Digest, Domain, Era, Payment, PaymentIdentity, PaymentKind, encode,
};
use tovana_prover::{ColdStores, HeightResult, History, HistoryError, Interval, Position, State};
use tovana_state::{ColdStore, catch_cold_error};
use tovana_storage::MemoryDisk;

use crate::fixture::Fixture;
use crate::replay::settle_chain;
use crate::scenarios::*;

const SENDER: Actor = Actor::User(4);

/// Opens the files again, as a restart does. Every height evicts.
fn open_history(fixture: &mut Fixture, directory: &TempDir, snapshot_interval: u64) -> History {
    fixture.cold_stores = ColdStores::open_with_batch_size(directory.path(), None, 1).unwrap();
    fixture.open_history().with_snapshot_interval(snapshot_interval)
}

fn settle_until(history: &History, height: BaseHeight) {
    while history.get_head().get_height() < height {
        history.settle_next_height().unwrap();
        history.get_cold_stores().maintain_stores(ColdStore::compact_files).unwrap();
    }
}

fn derive_key(index: u32) -> Digest {
    Digest::hash_value(Domain::IdempotencyKey, &index)
}

/// Adds 10 keys, a paid and a refunded withdrawal, two spent vaults and some blocks.
fn run_round(network: &mut TestNetwork, round: u32) {
    for index in 10 * round..10 * (round + 1) {
        let kind = PaymentKind::Transfer { recipient: HONEST.get_address(), amount: Amount(1) };
        let (identity, reference) = (PaymentIdentity::from_key(derive_key(index)), String::new());
        network
            .execute_action(SENDER, Action::Pay(Payment { identity, reference, kind }.into()))
            .unwrap();
    }
    let [paid, refunded] = [(); 2].map(|()| {
        let (withdrawal, _) = network.build_withdrawal(SENDER, Amount(900));
        network.execute_action(SENDER, Action::Withdraw(withdrawal.clone().into())).unwrap();
        withdrawal
    });
    let [released, claimed] = [(); 2].map(|()| redeem_new_vault(network, HONEST));
    network.settle_log();
    let block = vec![
        network.build_payout(HONEST, &[paid]),
        network.build_spend(&[refunded.connector.outpoint], Vec::new()),
        network.build_release(HONEST, &[released]),
        network.build_claim(HONEST, claimed.index),
        network.build_repay(HONEST, &claimed),
    ];
    network.mine_block(block);
    network.mine_blocks(70);
    network.settle_log();
}

fn list_runs(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("run".as_ref())).collect()
}

#[test]
fn restarts_replays_and_the_guest_agree_with_a_history_in_memory() {
    let mut network = start_funded_era(Era::NEWEST);
    run_bridge_scenario(&mut network);
    run_round(&mut network, 0);
    let (mut fixture, directory) = (Fixture::new(&network), TempDir::new().unwrap());
    // A restart returns to the last snapshot, while the files have later generations.
    for height in (0..fixture.tip.0).step_by(17).chain([fixture.tip.0]) {
        settle_until(&open_history(&mut fixture, &directory, 100), BaseHeight(height));
    }
    let history = open_history(&mut fixture, &directory, 100);
    settle_until(&history, fixture.tip);
    let head = history.get_head().settlement;
    assert!(head.ledger.has_cold_records() && head.records.has_cold_records());

    for (index, [before, after]) in fixture.list_steps(BaseHeight(0)).into_iter().enumerate() {
        let position = after.get_position();
        if position.is_end() {
            assert_eq!(history.get_digest(position.height).unwrap(), after.compute_digest());
        }
        if index % 11 == 0 {
            let replayed = history.replay_to(before.get_position()).unwrap();
            assert_eq!(replayed.compute_digest(), before.compute_digest());
            fixture.check_step(&[replayed, after]);
        }
    }
    history.scrub_files().unwrap();
}

#[test]
fn intervals_from_received_states_continue_the_files_of_the_head() {
    let mut network = start_funded_era(Era::NEWEST);
    let heights = [0, 1, 2].map(|round| {
        run_round(&mut network, round);
        network.get_height()
    });
    let (mut fixture, directory) = (Fixture::new(&network), TempDir::new().unwrap());
    let peer = settle_chain(&fixture, 100);
    fixture.disk = MemoryDisk::new(1);
    let history = open_history(&mut fixture, &directory, 100);
    settle_until(&history, heights[0]);
    for end in [heights[1], heights[2]].map(|height| BaseHeight(height.0 - 5)) {
        let (start, mut bytes) = (peer.export_state(history.get_head().get_height()), Vec::new());
        let start = start.unwrap();
        start.send_snapshot(&mut bytes).unwrap();
        let (expected, stores) = (HeightResult::from_state(&start), history.get_cold_stores());
        let mut interval =
            Interval::new(State::receive_snapshot(&bytes[..], expected, stores).unwrap());
        while interval.get_state().get_height() < end {
            history.extend_interval(&mut interval).unwrap();
        }
        assert!(interval.get_state().settlement.records.has_temporary_cold_files());
        assert!(history.append_interval(interval).unwrap());
        settle_until(&history, end.add_blocks(5));
    }
    drop(history);

    let history = open_history(&mut fixture, &directory, 100);
    assert!(history.get_head().get_height().add_blocks(5) >= fixture.tip);
    for height in (0..=history.get_head().get_height().0).step_by(10).map(BaseHeight) {
        let [actual, expected] = [&history, &peer].map(|it| it.export_state(height).unwrap());
        for (actual, expected) in [
            (actual.settlement.ledger, expected.settlement.ledger),
            (actual.settlement.records, expected.settlement.records),
        ] {
            assert!(actual.iter().eq(expected.iter()), "height {height}");
        }
    }
    for name in ["cold-ledger", "cold-settlement"] {
        let paths = fs::read_dir(directory.path().join(name)).unwrap().map(|it| it.unwrap().path());
        assert_eq!(paths.filter(|it| it.extension() == Some("retained".as_ref())).count(), 1);
    }
}

#[test]
fn memory_does_not_grow_with_keys_withdrawals_vaults_or_blocks() {
    let mut network = start_funded_era(Era::NEWEST);
    let heights = [0, 1, 2].map(|round| {
        run_round(&mut network, round);
        network.get_height()
    });
    let (mut fixture, directory) = (Fixture::new(&network), TempDir::new().unwrap());
    let history = open_history(&mut fixture, &directory, 1_000);
    let counts = heights.map(|height| {
        settle_until(&history, height);
        let state = history.get_head().settlement;
        [&state.ledger, &state.records].map(|tree| (tree.count_resident_entries(), tree.len()))
    });
    for (before, after) in counts[1].into_iter().zip(counts[2]) {
        assert!(after.0 <= before.0 && after.1 > before.1 + 100, "{counts:?}");
    }
}

#[test]
fn a_history_of_portable_snapshots_moves_its_records_and_still_replays_old_heights() {
    let mut network = start_funded_era(Era::NEWEST);
    run_round(&mut network, 0);
    let migration_height = network.get_height();
    run_round(&mut network, 1);
    let (mut fixture, directory) = (Fixture::new(&network), TempDir::new().unwrap());
    settle_until(&fixture.open_history().with_snapshot_interval(100), migration_height);
    for height in [migration_height.next(), fixture.tip] {
        let history = open_history(&mut fixture, &directory, 100);
        assert!(history.get_head().get_height().add_blocks(10) > migration_height);
        settle_until(&history, height);
        assert!(history.get_head().settlement.ledger.has_cold_records());
        for height in [BaseHeight(migration_height.0 / 2), height] {
            let state = history.replay_to(Position::at_end(height)).unwrap();
            assert_eq!(state.compute_digest(), fixture.settle_to(height).compute_digest());
        }
    }
}

/// A Redeem looks for a free vault only in memory.
#[test]
fn no_live_vault_is_cold() {
    let mut network = start_funded_era(Era::NEWEST);
    let vault = redeem_new_vault(&mut network, HONEST);
    let mut record = network.state.get_vault(vault.index).unwrap();
    let statuses = [record.status, VaultStatus::Free, VaultStatus::Registered, VaultStatus::Swept];
    let is_cold = statuses.map(|status| {
        record.status = status;
        is_cold_record(&encode(&record))
    });
    assert_eq!(is_cold, [false, false, false, true]);
}

#[test]
fn a_corrupt_file_fails_the_height_and_a_restart_rebuilds_the_records() {
    let mut network = start_funded_era(Era::NEWEST);
    run_round(&mut network, 0);
    let damage_height = network.get_height();
    run_round(&mut network, 1);
    let (mut fixture, directory) = (Fixture::new(&network), TempDir::new().unwrap());
    let history = open_history(&mut fixture, &directory, 100);
    settle_until(&history, damage_height);
    for path in list_runs(&directory.path().join("cold-ledger")) {
        fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    let read_key = |history: &History| {
        let ledger = history.get_head().settlement.ledger;
        catch_cold_error(|| ledger.get_payment_record(SENDER.get_address(), derive_key(0)))
    };
    read_key(&history).unwrap_err();
    let error = std::iter::repeat_with(|| history.settle_next_height()).find_map(Result::err);
    assert!(matches!(error, Some(HistoryError::ColdRead(_))), "{error:?}");
    history.get_cold_stores().check_health().unwrap_err();

    let history = open_history(&mut fixture, &directory, 100);
    settle_until(&history, fixture.tip);
    assert_eq!(
        history.get_head().compute_digest(),
        fixture.settle_to(fixture.tip).compute_digest()
    );
    assert!(read_key(&history).unwrap().is_some());
}
