//! A mirror whose volume is mounted while the store is open.

use std::fs;
use std::sync::Arc;

use tovana_protocol::{Address, NetworkId};
use tovana_storage::{FileSystem, MirrorConfig, RecordTable, Scrubber, Store};

const NUMBERS: RecordTable<u8, u64> = RecordTable::new("numbers");

/// A node without its data directory cannot tell the empty mount point from a new mirror.
#[test]
fn a_volume_that_is_mounted_over_a_filled_mount_point_is_compared_again() {
    let root = tempfile::tempdir().unwrap();
    let get_path = |name: &str| root.path().join(name);
    let open = |primary_name| {
        let disk = Arc::new(FileSystem::create(get_path("mirror")).unwrap());
        let owner = (NetworkId([1; 32]), Address([2; 32]));
        let primary = Arc::new(FileSystem::create(get_path(primary_name)).unwrap());
        let store = Store::open(primary, Some(MirrorConfig { disk, owner, is_mountable: true }));
        let mut scrubber = Scrubber::new(store.clone(), 0);
        scrubber.run_tick().unwrap();
        (store, scrubber)
    };
    open("lost").0.insert(NUMBERS, &1, &1).unwrap();
    fs::rename(get_path("mirror"), get_path("volume")).unwrap();

    let (store, mut scrubber) = open("data");
    store.insert(NUMBERS, &2, &2).unwrap();
    scrubber.run_tick().unwrap();
    let fill_count = store.count_mirror_fills();
    fs::rename(get_path("mirror"), get_path("mount-point")).unwrap();
    fs::rename(get_path("volume"), get_path("mirror")).unwrap();
    scrubber.run_tick().unwrap();

    store.check_mirror().unwrap();
    for name in ["data", "mirror"] {
        let copy = Store::open(Arc::new(FileSystem::new(get_path(name))), None);
        assert_eq!(copy.list(NUMBERS).unwrap(), [(1, 1), (2, 2)], "{name}");
    }
    assert_eq!(store.count_mirror_fills(), fill_count + 1);
}

/// Nothing tells the empty mount point from the new mirror of a node that has lost both copies.
#[test]
#[should_panic(expected = "the mount point counts as the mirror")]
fn a_node_without_its_data_directory_leaves_an_empty_mount_point_empty() {
    let [primary, mirror] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (disk, owner) =
        (Arc::new(FileSystem::new(mirror.path())), (NetworkId([1; 32]), Address([2; 32])));
    let config = MirrorConfig { disk, owner, is_mountable: true };
    let store = Store::open(Arc::new(FileSystem::new(primary.path())), Some(config));
    Scrubber::new(store.clone(), 0).run_tick().unwrap();
    assert!(store.check_mirror().is_err(), "the mount point counts as the mirror");
}
