//! The store on disks that fail.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_protocol::{Address, NetworkId};
use tovana_storage::{
    Database, Disk, FailureRates, MemoryDisk, MirrorConfig, RecordTable, Scrubber, Store,
    StoreError, Table,
};

const NUMBERS: RecordTable<u8, u64> = RecordTable::new("numbers");
const OWNER: (NetworkId, Address) = (NetworkId([1; 32]), Address([2; 32]));

struct Fixture {
    primary: MemoryDisk,
    mirror: MemoryDisk,
    store: Store,
    scrubber: Scrubber,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let mut fixture = Self::open(MemoryDisk::new(seed), MemoryDisk::new(!seed), OWNER);
        fixture.scrub();
        fixture
    }

    fn open(primary: MemoryDisk, mirror: MemoryDisk, owner: (NetworkId, Address)) -> Self {
        let config = MirrorConfig { disk: Arc::new(mirror.clone()), owner, is_mountable: true };
        let store = Store::open(Arc::new(primary.clone()), Some(config));
        Self { primary, mirror, scrubber: Scrubber::new(store.clone(), 0), store }
    }

    fn restart(self) -> Self {
        Self::open(self.primary, self.mirror, OWNER)
    }

    /// Runs enough ticks for a pass over a small table.
    fn scrub(&mut self) {
        (0..31).for_each(|_| self.scrubber.run_tick().unwrap());
    }
}

fn get_path(key: u8) -> PathBuf {
    format!("numbers/record-{key:02x}").into()
}

fn list_copy(disk: &MemoryDisk) -> BTreeMap<u8, u64> {
    Store::open(Arc::new(disk.clone()), None).list(NUMBERS).unwrap().into_iter().collect()
}

#[track_caller]
fn assert_error_contains<T>(result: Result<T, StoreError>, expected: &str) {
    let message = result.err().expect("the call succeeded").to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_record_is_never_replaced() {
    let Fixture { store, primary, mirror, .. } = Fixture::new(1);
    store.insert(NUMBERS, &1, &10).unwrap();
    store.insert(NUMBERS, &1, &10).unwrap();
    assert_error_contains(store.insert_best_effort(NUMBERS, &1, &11), "another value");
    primary.corrupt_file(&get_path(1)).unwrap();
    assert_error_contains(store.insert(NUMBERS, &1, &11), "another value");
    mirror.corrupt_file(&get_path(1)).unwrap();
    assert!(matches!(store.insert(NUMBERS, &1, &11), Err(StoreError::Lost(_))));
}

#[test]
fn the_scrubber_repairs_any_one_file() {
    let mut fixture = Fixture::new(2);
    fixture.store.insert(NUMBERS, &1, &10).unwrap();
    for disk in [fixture.primary.clone(), fixture.mirror.clone()] {
        for path in disk.list_files() {
            let expected = tovana_storage::disk::read_checksummed(&disk, &path).unwrap();
            disk.corrupt_file(&path).unwrap();
            fixture.scrub();
            assert_eq!(tovana_storage::disk::read_checksummed(&disk, &path).unwrap(), expected);
            fixture.store.check_redundancy().unwrap();
        }
    }
}

#[test]
fn a_lost_record_is_reported_before_it_is_read_and_can_be_restored() {
    let mut fixture = Fixture::new(3);
    fixture.store.insert(NUMBERS, &1, &10).unwrap();
    fixture.primary.corrupt_file(&get_path(1)).unwrap();
    fixture.mirror.corrupt_file(&get_path(1)).unwrap();
    fixture.scrub();
    let store = fixture.store;
    assert_error_contains(store.check_primary(), "numbers/record-01: checksum mismatch");
    assert_eq!(store.list_lost_keys(NUMBERS), [1]);
    assert_eq!(store.list(NUMBERS).unwrap(), []);
    store.insert_best_effort(NUMBERS, &1, &10).unwrap();
    store.check_redundancy().unwrap();
}

#[test]
fn a_read_needs_either_copy_and_no_write() {
    let Fixture { store, primary, mirror, .. } = Fixture::new(4);
    store.insert(NUMBERS, &1, &10).unwrap();
    for (failed, read_only) in [(&primary, &mirror), (&mirror, &primary)] {
        failed.set_failure_rates(FailureRates::from_uniform_rate(1.0));
        read_only.set_failure_rates(FailureRates { write: 1.0, sync: 1.0, ..Default::default() });
        let store = Fixture::open(primary.clone(), mirror.clone(), OWNER).store;
        assert_eq!(store.list(NUMBERS).unwrap(), [(1, 10)]);
    }
    assert_eq!(store.get(NUMBERS, &2).unwrap(), None);
}

#[test]
fn a_read_outlasts_an_unresponsive_mirror() {
    let Fixture { store, mirror, .. } = Fixture::new(5);
    store.insert(NUMBERS, &1, &10).unwrap();
    let _stall = mirror.stall();
    assert_eq!(store.get(NUMBERS, &2).unwrap(), None);
    store.insert_best_effort(NUMBERS, &2, &20).unwrap();
    assert_eq!(store.list(NUMBERS).unwrap(), [(1, 10), (2, 20)]);
    assert_error_contains(store.check_mirror(), "timed out");
}

#[test]
fn a_full_or_unmounted_mirror_blocks_only_signing_and_then_catches_up() {
    let fill = |disk: &MemoryDisk| {
        disk.set_failure_rates(FailureRates { write: 1.0, ..Default::default() })
    };
    for (fail, expected) in
        [(fill as fn(&_), "not full"), (MemoryDisk::unmount, "mount its volume")]
    {
        let mut fixture = Fixture::new(6);
        fail(&fixture.mirror);
        for key in 0..20 {
            fixture.store.insert_best_effort(NUMBERS, &key, &0).unwrap();
            assert_error_contains(fixture.store.check_mirror(), expected);
        }
        fixture = fixture.restart();
        fixture.scrub();
        assert_error_contains(fixture.store.check_mirror(), expected);
        assert_error_contains(fixture.store.insert(NUMBERS, &0, &0), expected);
        fixture.store.check_primary().unwrap();

        fixture.mirror.mount();
        fixture.mirror.set_failure_rates(FailureRates::default());
        fixture.scrubber.run_tick().unwrap();
        fixture.store.check_redundancy().unwrap();
        assert_eq!(list_copy(&fixture.mirror).len(), 20);
    }
}

#[test]
fn a_replaced_mirror_is_filled_on_request() {
    let mut fixture = Fixture::new(7);
    fixture.store.insert(NUMBERS, &1, &10).unwrap();
    fixture.mirror.erase();
    fixture.scrub();
    assert_error_contains(fixture.store.check_mirror(), "INITIALIZE");
    fixture.mirror.create_file(Path::new("INITIALIZE")).unwrap();
    fixture.scrubber.run_tick().unwrap();
    fixture.store.check_redundancy().unwrap();
    assert_eq!(list_copy(&fixture.mirror), [(1, 10)].into());
}

#[test]
fn a_mirror_that_is_mounted_late_restores_an_empty_primary() {
    let mut fixture = Fixture::new(8);
    fixture.store.insert(NUMBERS, &1, &10).unwrap();
    fixture.primary.erase();
    fixture.mirror.unmount();
    fixture = fixture.restart();
    fixture.scrub();
    let restores = fixture.store.subscribe_to_restores();
    fixture.mirror.mount();
    fixture.scrub();
    assert!(restores.has_changed().unwrap());
    assert_eq!(list_copy(&fixture.primary), [(1, 10)].into());
}

#[test]
fn the_mirror_of_another_node_is_neither_read_nor_written() {
    let Fixture { store, mirror, .. } = Fixture::new(9);
    store.insert(NUMBERS, &1, &10).unwrap();
    let mut other = Fixture::open(MemoryDisk::new(0), mirror, (OWNER.0, Address([3; 32])));
    other.store.insert_best_effort(NUMBERS, &2, &20).unwrap();
    other.scrub();
    assert_error_contains(other.store.check_mirror(), "belongs to node");
    assert_eq!(other.store.list(NUMBERS).unwrap(), [(2, 20)]);
    assert_eq!(list_copy(&other.mirror), [(1, 10)].into());
}

#[test]
fn an_import_moves_every_row() {
    const SOURCE: Table<u8, u64> = Table::new("numbers");
    let directory = tempfile::tempdir().unwrap();
    let database = Database::open(&directory.path().join("test.redb")).unwrap();
    database.write(|batch| (0..100).try_for_each(|key| batch.put(SOURCE, &key, &1))).unwrap();
    let store = Fixture::new(10).store;
    store.insert(NUMBERS, &0, &2).unwrap();
    store.import_table(&database, SOURCE, NUMBERS).unwrap();
    assert_eq!(store.list(NUMBERS).unwrap().iter().map(|(_, value)| value).sum::<u64>(), 101);
    assert_eq!(database.list(SOURCE).unwrap(), []);
}

/// Whatever fails, an `insert` that succeeded is in both copies after a power loss. So is an
/// `insert_best_effort`, once the store reports full redundancy.
#[test]
fn acknowledged_records_survive_random_failures() {
    let mut acknowledged_count = 0;
    for seed in 0..60 {
        let (mut fixture, mut rng) = (Fixture::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let disks = [fixture.primary.clone(), fixture.mirror.clone()];
        let (mut in_any_copy, mut in_every_copy) = (BTreeMap::new(), BTreeMap::new());
        for _ in 0..4 {
            for disk in &disks {
                let rate = *[0.0, 0.03, 0.2].choose(&mut rng).unwrap();
                disk.set_failure_rates(FailureRates::from_uniform_rate(rate));
            }
            for _ in 0..20 {
                let (store, key) = (&fixture.store, rng.random_range(0..16));
                let value = rng.random_range(0..2);
                match rng.random_range(0..20) {
                    0..7 if store.insert(NUMBERS, &key, &value).is_ok() => {
                        assert_eq!(*in_any_copy.entry(key).or_insert(value), value, "seed {seed}");
                        in_every_copy.insert(key, value);
                    }
                    7..11 if store.insert_best_effort(NUMBERS, &(key + 16), &0).is_ok() => {
                        in_any_copy.insert(key + 16, 0);
                    }
                    11..13 => {
                        if let Some((actual, expected)) =
                            store.get(NUMBERS, &key).ok().zip(in_every_copy.get(&key))
                        {
                            assert_eq!(actual, Some(*expected), "seed {seed}");
                        }
                    }
                    13..17 => _ = fixture.scrubber.run_tick(),
                    17 => fixture.mirror.unmount(),
                    18.. => fixture.mirror.mount(),
                    _ => {}
                }
                if fixture.store.check_redundancy().is_ok() {
                    in_every_copy.clone_from(&in_any_copy);
                }
            }
            let copies = disks.each_ref().map(|disk| {
                disk.mount();
                disk.lose_power();
                disk.set_failure_rates(FailureRates::default());
                list_copy(disk)
            });
            for (key, value) in &in_any_copy {
                let copy_count = copies.iter().filter(|copy| copy.get(key) == Some(value)).count();
                let expected = if in_every_copy.contains_key(key) { 2 } else { 1 };
                assert!(copy_count >= expected, "seed {seed}: key {key} has {copy_count} copies");
            }
            fixture = fixture.restart();
        }
        fixture.scrubber.run_tick().unwrap();
        fixture.store.check_redundancy().unwrap();
        acknowledged_count += in_every_copy.len();
    }
    assert!(acknowledged_count > 300, "{acknowledged_count}");
}

#[test]
fn a_failed_sync_and_a_power_loss_do_not_make_a_new_mirror_look_unmounted() {
    for seed in 0..64 {
        let mirror = MemoryDisk::new(!seed);
        mirror.set_failure_rates(FailureRates { sync: 0.3, ..FailureRates::default() });
        let fixture = Fixture::open(MemoryDisk::new(seed), mirror, OWNER).restart();
        fixture.mirror.lose_power();
        fixture.mirror.set_failure_rates(FailureRates::default());
        let mut fixture = fixture.restart();
        fixture.scrubber.run_tick().unwrap();
        fixture.store.check_mirror().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn listing_by_prefix_decodes_no_other_key_of_either_copy() {
    /// Panics if it is decoded with a first byte other than 1.
    #[derive(Debug, PartialEq)]
    struct CheckedKey(u8);
    impl borsh::BorshDeserialize for CheckedKey {
        fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
            let [prefix, index] = <[u8; 2]>::deserialize_reader(reader)?;
            assert_eq!(prefix, 1);
            Ok(Self(index))
        }
    }
    let Fixture { store, .. } = Fixture::new(0);
    for key in [[0_u8, 1], [1, 2], [1, 3], [16, 1]] {
        store.insert(RecordTable::new("pairs"), &key, &()).unwrap();
    }
    let keys = store.list_keys_with_prefix(RecordTable::<CheckedKey, ()>::new("pairs"), &1_u8);
    assert_eq!(keys.unwrap(), [CheckedKey(2), CheckedKey(3)]);
}

#[test]
fn an_empty_primary_copy_rules_out_no_record_until_the_copies_are_compared() {
    let Fixture { store, mirror, .. } = Fixture::new(20);
    store.insert(NUMBERS, &1, &10).unwrap();
    let mut fixture = Fixture::open(MemoryDisk::new(21), mirror, OWNER);
    assert_eq!([1, 2].map(|key| fixture.store.may_contain(NUMBERS, &key)), [true, true]);
    fixture.scrub();
    assert_eq!([1, 2].map(|key| fixture.store.may_contain(NUMBERS, &key)), [true, false]);
}
