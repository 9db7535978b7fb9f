//! A model of [`post_urgent_data`] for operators, with the largest load under which they front.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::super::STRIPE_BYTES;
use super::*;

/// Each post of a stripe is only two thirds full.
const POSTS_PER_STRIPE: usize = 24;
/// What a block leaves to data posts. Bids rise above it.
const BLOCK_SLOT_COUNT: usize = 290;

struct Operator {
    /// For each stripe.
    due_heights: Vec<u32>,
    /// The indexes of the posts of the current pass.
    queue: VecDeque<usize>,
}

/// Returns the overdue height of each stripe. A burst at `burst_height` adds to a steady flow.
fn list_overdue_heights(parameters: &Parameters, flow_blocks: u32, burst_height: u32) -> Vec<u32> {
    let flow_bytes = u64::from(flow_blocks) * SUSTAINED_BYTES_PER_BLOCK;
    let flow = (0..flow_bytes).step_by(STRIPE_BYTES as usize);
    let burst = (0..parameters.get_max_solo_posted_bytes()).step_by(STRIPE_BYTES as usize);
    (flow.map(|offset| (offset / SUSTAINED_BYTES_PER_BLOCK) as u32))
        .chain(burst.map(|_| burst_height))
        .collect()
}

/// Returns the most blocks that a post stays overdue, and the number of full blocks.
fn simulate_posting(operator_count: usize, overdue_heights: &[u32]) -> (u32, u32) {
    let (parameters, mut random) = (Parameters::default(), StdRng::seed_from_u64(1));
    let spread_blocks = count_spread_blocks(&parameters, u64::MAX);
    let mut operators = Vec::from_iter((0..operator_count).map(|_| {
        let delay = |height| height + compute_delay_blocks(spread_blocks, random.random());
        Operator { due_heights: overdue_heights.iter().map(delay).collect(), queue: [].into() }
    }));
    let mut post_heights = vec![u32::MAX; overdue_heights.len() * POSTS_PER_STRIPE];
    let (mut tip, mut full_block_count) = (parameters.confirmations, 0);
    while post_heights.contains(&u32::MAX) {
        let settled_height = tip - parameters.get_finality_depth();
        let mut slot_count = 0;
        for offset in 0..operator_count {
            let Operator { due_heights, queue } =
                &mut operators[(offset + tip as usize) % operator_count];
            if queue.is_empty() {
                let mut due: Vec<_> = (0..due_heights.len())
                    .filter(|it| due_heights[*it] <= settled_height)
                    .collect();
                due.sort_by_key(|stripe| due_heights[*stripe]);
                for stripe in due {
                    due_heights[stripe] = u32::MAX;
                    queue.extend(stripe * POSTS_PER_STRIPE..(stripe + 1) * POSTS_PER_STRIPE);
                }
            }
            let max_count = BLOCK_SLOT_COUNT.min(slot_count + SHARED_SLOT_COUNT);
            while slot_count < max_count
                && let Some(index) = queue.pop_front()
            {
                if post_heights[index] > settled_height {
                    post_heights[index] = post_heights[index].min(tip + 1);
                    slot_count += 1;
                }
            }
        }
        full_block_count += u32::from(slot_count == BLOCK_SLOT_COUNT);
        tip += 1;
    }
    let delays = (post_heights.iter().enumerate())
        .map(|(index, height)| height - overdue_heights[index / POSTS_PER_STRIPE]);
    (delays.max().unwrap(), full_block_count)
}

#[test]
fn any_number_of_operators_posts_the_most_data_that_is_fronted_in_time() {
    let parameters = Parameters::default();
    for (flow_blocks, burst_height) in [(0, 10), (720, 10), (720, 400), (720, 720)] {
        let overdue_heights = list_overdue_heights(&parameters, flow_blocks, burst_height);
        for operator_count in [1, 2, 4, 13, 40] {
            let (delay_blocks, full_block_count) =
                simulate_posting(operator_count, &overdue_heights);
            println!(
                "flow_blocks={flow_blocks} burst_height={burst_height} \
                 operator_count={operator_count}: {delay_blocks} blocks, {full_block_count} full"
            );
            assert!(delay_blocks <= parameters.max_availability_delay / 2);
        }
    }
}
