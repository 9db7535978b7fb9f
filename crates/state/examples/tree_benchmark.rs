//! Measures the native tree: `cargo run --release -p tovana-state --example tree_benchmark [ACCOUNTS]`.

use std::error::Error;
use std::time::Instant;

use tovana_protocol::{Digest, Domain};
use tovana_state::{Key, Overlay, Store, Tree};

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
    print_resident_memory()?;

    let original = tree.clone();
    for write_count in [600, 100_000, account_count] {
        measure_time(&format!("{write_count} writes and the root"), || {
            write_accounts(&mut tree, write_count, 1)
        });
    }
    print_resident_memory()?;

    let mut snapshot = Vec::new();
    measure_time("write snapshot", || original.write_snapshot(&mut snapshot))?;
    measure_time("read snapshot", || Tree::read_snapshot(snapshot.as_slice()))?;
    println!("snapshot: {} bytes", snapshot.len());
    Ok(())
}
