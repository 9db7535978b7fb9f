//! Measures the native tree: `cargo run --release -p tovana-state --example tree_benchmark [ACCOUNTS [COLD_RECORDS]]`.

use std::collections::VecDeque;
use std::error::Error;
use std::time::Instant;

use tovana_protocol::{Digest, Domain};
use tovana_state::{ColdPolicy, ColdStore, Key, Overlay, SnapshotForm, Store, Tree};

/// The allocator of the `tovana` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn derive_key(index: u64) -> Key {
    Digest::hash_parts(Domain::StateKey, &[&index.to_le_bytes()])
}

fn write_accounts(tree: &mut Tree, count: u64, value: u8) {
    let mut overlay = Overlay::new(std::mem::take(tree));
    (0..count).for_each(|index| overlay.set(derive_key(index), &u128::from(value).to_le_bytes()));
    *tree = overlay.into_tree();
    tree.compute_root();
}

/// Adds records of the size of a key's, in batches that are spread over the whole tree.
fn add_cold_records(tree: &mut Tree, store: &ColdStore, count: u64) -> std::io::Result<()> {
    for start in (0..count).step_by(1_000_000) {
        let mut overlay = Overlay::new(std::mem::take(tree));
        (start..count.min(start + 1_000_000)).for_each(|it| overlay.set(derive_key(!it), &[1; 44]));
        *tree = overlay.into_tree();
        tree.evict_cold_records()?;
        store.compact_files()?;
    }
    tree.retain_cold_files()
}

/// Runs 10,000 blocks of 90 uniform transfers, and keeps the last five versions, as a replica does.
fn run_blocks(tree: &Tree, account_count: u64) {
    let mut versions = VecDeque::from(vec![tree.clone(); 5]);
    for block_index in 0..10_000 {
        let keys =
            (180 * block_index..180 * (block_index + 1)).map(|it| derive_key(it % account_count));
        let (keys, mut overlay) = (Vec::from_iter(keys), Overlay::new(versions[4].clone()));
        overlay.load_values(keys.clone());
        keys.into_iter().for_each(|key| overlay.set(key, &u128::from(block_index).to_le_bytes()));
        versions.push_back(overlay.into_tree());
        versions[5].compute_root();
        versions.pop_front();
    }
}

fn measure_time<T>(label: &str, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = run();
    println!("{label}: {:.1?}", start.elapsed());
    output
}

fn print_resident_memory() -> Result<(), Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let account_count = std::env::args().nth(1).map_or(Ok(2_000_000), |text| text.parse())?;
    let mut tree = Tree::default();
    measure_time("build and hash", || write_accounts(&mut tree, account_count, 0));
    let cold_count = std::env::args().nth(2).map_or(Ok(0), |text| text.parse())?;
    let directory = tempfile::tempdir()?;
    let policy = ColdPolicy::new(|value| value.len() != 16, |_| Vec::new());
    let store = ColdStore::open(directory.path().into(), policy)?;
    tree = tree.with_cold_store(&store);
    measure_time("add cold records", || add_cold_records(&mut tree, &store, cold_count))?;
    print_resident_memory()?;
    println!("nodes: {} bytes", tree.count_unshared_bytes(&Tree::default()));
    measure_time("900,000 transfers in blocks", || run_blocks(&tree, account_count));

    let original = tree.clone();
    for write_count in [600, 100_000, account_count] {
        measure_time(&format!("{write_count} writes and the root"), || {
            write_accounts(&mut tree, write_count, 1)
        });
    }
    print_resident_memory()?;

    let mut snapshot = Vec::new();
    measure_time("write snapshot", || {
        original.write_snapshot_as(SnapshotForm::Delta, &mut snapshot)
    })?;
    measure_time("read snapshot", || {
        store.create_tree().read_related_snapshot(snapshot.as_slice())
    })?;
    println!("snapshot: {} bytes", snapshot.len());
    Ok(())
}
