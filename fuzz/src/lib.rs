//! Fuzz targets. Each takes any bytes, and panics only if the code under test is wrong.
//!
//! `fuzz/run.sh` drives them with libFuzzer. The tests of this crate run every seed input.

mod base_ledger;
mod fixture;
mod formats;
mod proposal;
mod side_ledger;
mod stores;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the input was accepted, so that a test notices a seed that has gone stale.
    pub check_input: fn(&[u8]) -> bool,
    /// Valid inputs, from which mutation starts.
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    formats::RECORDS,
    formats::TEXT,
    formats::FRAMES,
    formats::SPREADSHEET,
    base_ledger::TRANSACTION,
    base_ledger::TAPSCRIPT,
    base_ledger::MEMPOOL,
    side_ledger::LEDGER,
    side_ledger::ERA_2_LEDGER,
    proposal::BLOCK,
    proposal::MANIFEST,
    proposal::SHARDS,
    stores::RECORD_STORE,
    stores::CHECKPOINT_PAGE,
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_is_accepted() {
        for Target { name, check_input, list_seeds } in TARGETS {
            let seeds = list_seeds();
            assert!(!seeds.is_empty(), "target {name} has no seed");
            for (index, seed) in seeds.iter().enumerate() {
                assert!(check_input(seed), "target {name} refuses seed {index}");
            }
        }
    }
}
