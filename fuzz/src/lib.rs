//! Fuzz targets. Each takes any bytes, and panics only if the code under test is wrong.
//!
//! `fuzz/run.sh` drives them with libFuzzer. The tests of this crate run every seed input.

mod base_ledger;
mod fixture;
mod formats;
mod proposal;
mod responses;
mod side_ledger;
mod stores;
mod votes;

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
    side_ledger::ERA_3_LEDGER,
    proposal::BLOCK,
    proposal::MANIFEST,
    proposal::SHARDS,
    votes::VOTE,
    votes::CERTIFICATE,
    votes::CERTIFIED_HEADER,
    responses::COMMIT_PAGE,
    responses::COMMITTEE_PAGE,
    responses::PEER_RESPONSE,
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

    #[test]
    fn no_flipped_bit_in_a_short_seed_breaks_a_target() {
        let targets = [
            stores::RECORD_STORE,
            stores::CHECKPOINT_PAGE,
            votes::VOTE,
            votes::CERTIFICATE,
            votes::CERTIFIED_HEADER,
            responses::COMMIT_PAGE,
            responses::COMMITTEE_PAGE,
            responses::PEER_RESPONSE,
        ];
        for Target { check_input, list_seeds, name } in targets {
            let mut refused_count = 0;
            for seed in list_seeds().iter().filter(|seed| seed.len() < 1_024) {
                for bit_index in 0..8 * seed.len() {
                    let mut input = seed.clone();
                    input[bit_index / 8] ^= 1 << (bit_index % 8);
                    refused_count += usize::from(!check_input(&input));
                }
            }
            assert!(refused_count > 0, "target {name} accepts every input");
        }
    }
}
