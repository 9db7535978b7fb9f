//! Measures the native tree: `cargo run --release -p tovana-state --example tree_benchmark [ACCOUNTS]`.

use std::error::Error;
use std::time::Instant;

use tovana_protocol::{Digest, Domain};
use tovana_state::{Entry, Key, Overlay, Store, Tree};

fn derive_key(index: u64) -> Key {
    Digest::hash_parts(Domain::StateKey, &[&index.to_le_bytes()])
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
    let entries = (0..account_count).map(|index| Entry::new(derive_key(index), &[0; 16])).collect();
    let mut tree = measure_time("bulk build", || Tree::from_entries(entries));
    measure_time("first root", || tree.compute_root());
    print_resident_memory()?;

    let original = tree.clone();
    for write_count in [600, 100_000, account_count] {
        let keys: Vec<_> = (0..write_count).map(derive_key).collect();
        measure_time(&format!("{write_count} writes"), || {
            let mut overlay = Overlay::new(std::mem::take(&mut tree));
            keys.iter().for_each(|key| overlay.set(*key, &[1; 16]));
            tree = overlay.into_tree();
        });
        measure_time("root", || tree.compute_root());
    }
    print_resident_memory()?;

    let mut snapshot = Vec::new();
    measure_time("write snapshot", || original.write_snapshot(&mut snapshot))?;
    measure_time("read snapshot", || Tree::read_snapshot(snapshot.as_slice()))?;
    println!("snapshot: {} bytes", snapshot.len());
    Ok(())
}
