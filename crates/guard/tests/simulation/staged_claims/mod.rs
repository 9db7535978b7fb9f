//! 40 operators fill every slot with false Claims and Paddings, and bid against one watcher.
//!
//! The base ledger, the transactions, the claimant guards and the fee machine are real. The games
//! are not played: each Forfeit is at its latest height, and the watcher is then away once more.
//! Every window is divided by the schedule's `divisor`, which keeps their proportions.
//! `TOVANA_WINDOW_DIVISOR=1` runs each of them at full size, with a million transactions or more.

mod operators;
mod watcher;

use std::ops::RangeInclusive;

use tovana_broadcaster::testing::chain::Chain;
use tovana_broadcaster::testing::node::Node;
use tovana_keys::ToProtocol;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::{ClaimTerms, FanOutTree};
use tovana_protocol::{BaseHeight, Era, Parameters};

use self::operators::Operators;
use self::watcher::Watcher;

const OPERATOR_COUNT: u8 = 40;
const WATCHER_CAPITAL: u64 = 80_000_000_000;
const WATCHER_COIN_COUNT: u64 = 16;
const MIN_MARGIN_BLOCKS: u32 = 500;
/// A bid never falls. So the operators skip one block in this many, and the Rejects that follow
/// start with ceilings that the new Claims have diluted.
const SKIP_INTERVAL_BLOCKS: u32 = 1_000;

struct Schedule {
    era: Era,
    divisor: u32,
    /// Of the chains that the operators stage until the Forfeit. Each operator's first is complete.
    staged_lengths: RangeInclusive<u8>,
    /// How many blocks they buy after the watcher's return, or `None` for nearly all until a Repay is valid.
    bought_blocks: Option<u32>,
}

#[derive(Debug)]
struct Outcome {
    claim_count: usize,
    complete_count: usize,
    /// From a Reject to the Repay that it prevents. A Claim that is still open counts at the tip.
    min_margin_blocks: i64,
    outbidding_cost: u64,
    watcher_fees: u64,
}

fn get_divisor(default: u32) -> u32 {
    let Ok(text) = std::env::var("TOVANA_WINDOW_DIVISOR") else { return default };
    text.parse().expect("TOVANA_WINDOW_DIVISOR is a positive integer")
}

fn build_parameters(divisor: u32) -> Parameters {
    let defaults = Parameters::default().extend_for_era_2();
    Parameters {
        availability_window: defaults.availability_window / divisor,
        challenge_window: defaults.challenge_window / divisor,
        select_timeout: defaults.select_timeout.div_ceil(divisor),
        game_timeout: defaults.game_timeout / divisor,
        claim_timeout: defaults.claim_timeout / divisor,
        ..defaults
    }
}

fn run_schedule(schedule: Schedule) -> Outcome {
    let Schedule { era, divisor, staged_lengths, bought_blocks } = schedule;
    let parameters = build_parameters(divisor);
    let terms = ClaimTerms::new(era, &parameters);

    // Block 0 ends with each operator's claim root, and then the root of each reject tree.
    let owners: Vec<_> = (1..=2 * OPERATOR_COUNT).map(Node::new).collect();
    let coin_value = WATCHER_CAPITAL / WATCHER_COIN_COUNT / u64::from(divisor);
    let coins = Node::new(0).build_coins(WATCHER_COIN_COUNT as usize, coin_value);
    let roots = owners.iter().flat_map(|owner| owner.build_coins(1, 0));
    let mut chain = Chain::new(coins.into_iter().chain(roots).collect());
    let genesis = &chain.blocks[0];
    let first_vout = (genesis.block.txdata[0].output.len() - owners.len()) as u32;
    let build_tree = |(vout, owner): (u32, &Node)| {
        let root = OutPoint { txid: genesis.txids[0].to_protocol(), vout };
        (FanOutTree { root, key: owner.key.get_output_key() }, owner.key)
    };
    let mut claim_trees: Vec<_> = (first_vout..).zip(&owners).map(build_tree).collect();
    let reject_trees = claim_trees.split_off(OPERATOR_COUNT.into());

    let mut operators = Operators::new(&mut chain, claim_trees.clone(), terms, staged_lengths);
    let first_height = chain.get_height().next();
    let forfeit_height =
        first_height.add_blocks(2 * parameters.challenge_window + parameters.game_timeout);
    let return_height = forfeit_height.add_blocks(parameters.challenge_window);
    let repay_height = first_height.add_blocks(terms.timeout);
    let is_bought = |height: BaseHeight| {
        let age_blocks = height.count_blocks_since(return_height);
        height >= return_height
            && match bought_blocks {
                Some(block_count) => age_blocks < block_count / divisor,
                None => !(age_blocks + 1).is_multiple_of(SKIP_INTERVAL_BLOCKS / divisor),
            }
    };
    let trees = claim_trees.into_iter().zip(reject_trees);
    let mut watcher = Watcher::new(era, &parameters, trees, (first_height, forfeit_height));

    let is_finished = |chain: &Chain, operators: &mut Operators| {
        let margin_blocks = operators.find_oldest_open_margin(chain);
        chain.get_height() >= repay_height && margin_blocks.is_none_or(|margin| margin <= 0)
    };
    while !is_finished(&chain, &mut operators) {
        let height = chain.get_height();
        assert!(height < BaseHeight(3 * parameters.claim_timeout), "Claims are open at {height}");
        if height >= return_height {
            watcher.run_services(&mut chain, operators.list_claims());
        }
        if is_bought(height) {
            operators.buy_block(&mut chain);
        } else if height < bought_blocks.map_or(return_height, |_| repay_height) {
            operators.fill_free_slots(&mut chain, height >= forfeit_height);
        }
        chain.mine_block();
    }
    let margins = operators.list_margins(&chain);
    let outcome = Outcome {
        claim_count: operators.list_claims().len(),
        complete_count: margins.len(),
        min_margin_blocks: margins.into_iter().min().unwrap(),
        outbidding_cost: operators.outbidding_cost,
        watcher_fees: watcher.node.sum_fees(&chain, |_| true),
    };
    println!("{era}, windows divided by {divisor}: {outcome:?}");
    outcome
}

fn check_margin(divisor: u32, staged_lengths: RangeInclusive<u8>) {
    let schedule = Schedule { era: Era::Three, divisor, staged_lengths, bought_blocks: Some(400) };
    let outcome = run_schedule(schedule);
    assert!(outcome.min_margin_blocks >= i64::from(MIN_MARGIN_BLOCKS / divisor), "{outcome:?}");
    assert!(
        outcome.complete_count > 20_000 / divisor as usize
            && outcome.claim_count > 100_000 / divisor as usize,
        "{outcome:?}"
    );
    assert!(outcome.watcher_fees < WATCHER_CAPITAL / u64::from(divisor), "{outcome:?}");
}

#[test]
fn chains_of_every_length_are_rejected_with_500_blocks_to_spare() {
    check_margin(get_divisor(20), 1..=7);
}

#[test]
#[ignore = "a benchmark with half a million transactions"]
fn measure_margins_for_chains_of_each_single_length() {
    (1..=7).for_each(|length| check_margin(get_divisor(20), length..=length));
}

/// In era 2 a shorter attack also succeeds, once its backlog outlasts the timeout. So that cost is
/// an upper bound. The 17 blocks in which bids double do not shrink with the windows, so a divisor
/// above 10 understates era 3's cost. The broadcaster's tests compare the ceilings at full size.
#[test]
#[ignore = "a benchmark with half a million transactions"]
fn measure_outbidding_costs_in_eras_2_and_3() {
    let [era_3_cost, era_2_cost] =
        [(Era::Three, 8..=8), (Era::Two, 1..=1)].map(|(era, staged_lengths)| {
            let outcome = run_schedule(Schedule {
                era,
                divisor: get_divisor(10),
                staged_lengths,
                bought_blocks: None,
            });
            assert!(outcome.min_margin_blocks <= 0, "the attack failed: {outcome:?}");
            outcome.outbidding_cost
        });
    assert!(era_3_cost >= era_2_cost);
}
