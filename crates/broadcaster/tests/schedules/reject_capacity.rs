//! Whether the timeouts have room for the most false Claims, at the fee machine's real rate.

use tovana_protocol::Parameters;
use tovana_protocol::base::{MAX_BLOCK_TRANSACTIONS, MAX_DISPUTE_SLOTS};
use tovana_protocol::graph::padding::PADDING_COUNT;

use crate::world::World;

const TRAFFIC_RATE: u64 = 1_000;
/// Longer than the time for which a conflict stops the sharing of fee children.
const MEASURED_BLOCKS: u64 = 70;
/// A year of deposits, and the unfunded vaults of 80 coordinators.
const YEAR_VAULT_COUNT: u64 = 2_000_000 + 80 * 1_024;

/// Returns how many Claims end in a block if each Reject needs a tree node of its own.
fn measure_reject_rate(has_conflicts: bool) -> u64 {
    let mut world = World::new(16, TRAFFIC_RATE);
    let connectors = world.submit_reject_groups(9_000, 1, 10_000);
    for _ in 0..MEASURED_BLOCKS {
        world.add_traffic();
        world.run_node();
        if has_conflicts {
            world.invalidate_shared_children(&connectors);
        }
        world.chain.mine_block();
    }
    connectors.iter().filter(|connector| world.is_spent(connector)).count() as u64 / MEASURED_BLOCKS
}

/// Claims fill every block until the Forfeit, and then every slot that Rejects leave. Rejects go by
/// deadline. Each of the first Claims also needs a middle node, which takes half a Reject's time.
fn are_rejects_in_time(parameters: &Parameters, vault_count: u64, reject_rate: u64) -> bool {
    let forfeit_height = u64::from(2 * parameters.challenge_window + parameters.game_timeout);
    let mut claim_count = 0;
    (1..=100_000).all(|claim_height| {
        let used_slots = if claim_height <= forfeit_height { 0 } else { MAX_DISPUTE_SLOTS };
        claim_count = vault_count.min(claim_count + MAX_BLOCK_TRANSACTIONS as u64 - used_slots);
        let middle_node_count = claim_count.min(80 * 1_024);
        let reject_height =
            forfeit_height + (claim_count + middle_node_count / 2).div_ceil(reject_rate);
        reject_height < claim_height + u64::from(parameters.claim_timeout)
    })
}

#[test]
fn no_number_of_vaults_outlasts_the_reject_window_of_era_2() {
    let (era_1, era_2) = (Parameters::default(), Parameters::default().extend_for_era_2());
    let rates = [false, true].map(measure_reject_rate);
    println!("Claims that end in a block: {rates:?}");
    for reject_rate in rates {
        assert!(are_rejects_in_time(&era_1, 800, reject_rate));
        for vault_count in [YEAR_VAULT_COUNT, u64::MAX] {
            assert!(!are_rejects_in_time(&era_1, vault_count, reject_rate));
            assert!(
                are_rejects_in_time(&era_2, vault_count, reject_rate),
                "at {reject_rate} a block"
            );
        }
    }
}

/// Until the watcher's first Reject, every slot holds a chain that lacks only its last Padding.
#[test]
fn rejects_outpace_padded_claims_and_the_longest_staged_backlog() {
    let parameters = Parameters::default().extend_for_era_2();
    let timeout = u64::from(parameters.get_padded_claim_timeout());
    let (block_slots, padding_count) = (MAX_BLOCK_TRANSACTIONS as u64, u64::from(PADDING_COUNT));
    // Each Reject also needs a middle node of its own, which takes half as long again.
    // An attacker can also outbid a sixteenth of them without raising the others' bids.
    let reject_rate = measure_reject_rate(true) * 2 / 3 * 15 / 16;
    assert!(reject_rate * (padding_count + 1) > block_slots, "{reject_rate} a block");
    let staging_blocks = u64::from(3 * parameters.challenge_window + parameters.game_timeout);
    let backlog_blocks = (staging_blocks * block_slots / padding_count).div_ceil(reject_rate);
    assert!(timeout == 4_320 && backlog_blocks + 500 <= timeout, "{backlog_blocks} blocks");
}
