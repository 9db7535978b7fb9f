//! What a user or a member can submit to the side ledger.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::Transaction;
use tovana_protocol::{Action, Segment, decode, encode};

use crate::Target;
use crate::fixture::{ERA_2_FIXTURE, ERA_3_FIXTURE, FIXTURE, Fixture};

/// Long enough for every window to pass, and short enough to keep a run fast.
const MAX_EMPTY_BLOCKS: u32 = 4_000;

/// After each step the test network asserts that the totals balance, and that a refused step
/// changed nothing.
pub const LEDGER: Target = Target {
    name: "ledger",
    check_input: |input| decode(input).map(|steps| run_steps(&FIXTURE, steps)).is_ok(),
    list_seeds: || list_seeds(&FIXTURE),
};

pub const ERA_2_LEDGER: Target = Target {
    name: "ledger-era-2",
    check_input: |input| decode(input).map(|steps| run_steps(&ERA_2_FIXTURE, steps)).is_ok(),
    list_seeds: || list_seeds(&ERA_2_FIXTURE),
};

pub const ERA_3_LEDGER: Target = Target {
    name: "ledger-era-3",
    check_input: |input| decode(input).map(|steps| run_steps(&ERA_3_FIXTURE, steps)).is_ok(),
    list_seeds: || list_seeds(&ERA_3_FIXTURE),
};

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Sign(Actor, Action),
    Execute(Vec<u8>),
    Mine(Vec<u8>),
    Wait(u16),
}

fn list_seeds(fixture: &Fixture) -> Vec<Vec<u8>> {
    let actions = fixture.actions.iter().map(|(actor, it)| Step::Sign(*actor, it.clone()));
    let operations = fixture.operations.iter().map(|it| Step::Execute(encode(it)));
    let transactions = fixture.transactions.iter().map(|it| Step::Mine(it.encode()));
    let steps: Vec<_> = actions.chain(operations).chain(transactions).collect();
    let pairs = steps.iter().map(|step| encode(&vec![step, &Step::Wait(10)]));
    pairs.chain([encode(&steps)]).collect()
}

fn run_steps(fixture: &Fixture, steps: Vec<Step>) {
    let mut network = fixture.network.clone();
    let last_height = network.get_height().add_blocks(MAX_EMPTY_BLOCKS);
    let mut spent = HashSet::new();
    for step in steps {
        match step {
            Step::Sign(actor, action) => drop(network.execute_action(actor, action)),
            Step::Execute(bytes) => drop(network.execute_segment(Segment::Operations(vec![bytes]))),
            Step::Mine(bytes) => {
                // The ledger relies on the base ledger for this rule alone.
                let transaction = Transaction::decode(&bytes).ok().filter(|transaction| {
                    transaction.inputs.iter().all(|input| spent.insert(input.previous_output))
                });
                network.mine_block(Vec::from_iter(transaction));
            }
            Step::Wait(block_count) => {
                let height = network.get_height().add_blocks(block_count.into());
                network.mine_until(height.min(last_height));
            }
        }
    }
}
