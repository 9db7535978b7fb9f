//! What a user, a member or a leader can put in front of the side ledger.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use tovana_ledger::testkit::Actor;
use tovana_protocol::base::Transaction;
use tovana_protocol::{Action, Digest, Domain, Header, Segment, decode, encode};
use tovana_replica::Block;

use crate::Target;
use crate::story::STORY;

/// Long enough for every window to pass, and short enough to keep a run fast.
const MAX_EMPTY_BLOCKS: u32 = 4_000;

/// After each step the test network asserts that the totals balance, and that a refused step
/// changed nothing.
pub const LEDGER: Target = Target {
    name: "ledger",
    check_input: |input| decode(input).map(run_steps).is_ok(),
    list_seeds: || {
        let actions = STORY.actions.iter().map(|(actor, it)| Step::Sign(*actor, it.clone()));
        let operations = STORY.operations.iter().map(|it| Step::Execute(encode(it)));
        let transactions = STORY.transactions.iter().map(|it| Step::Mine(it.encode()));
        let steps: Vec<_> = actions.chain(operations).chain(transactions).collect();
        let pairs = steps.iter().map(|step| encode(&vec![step, &Step::Wait(10)]));
        pairs.chain([encode(&steps)]).collect()
    },
};

/// A proposal that decodes has no second encoding.
pub const BLOCK: Target = Target {
    name: "block",
    check_input: |input| {
        Block::decode(input.to_vec()).map(|block| assert_eq!(block.encode(), input)).is_ok()
    },
    list_seeds: || {
        let quorum = &STORY.network.quorum;
        let digests: Vec<_> = quorum.segments.iter().map(Segment::compute_digest).collect();
        let body_digest = Digest::hash_value(Domain::BlockBody, &(1u64, digests));
        let header = Header { body_digest, ..quorum.header.clone() };
        vec![Bytes::from(encode(&(header, 1u64, &quorum.segments))).encode().to_vec()]
    },
};

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Sign(Actor, Action),
    Execute(Vec<u8>),
    Mine(Vec<u8>),
    Wait(u16),
}

fn run_steps(steps: Vec<Step>) {
    let mut network = STORY.network.clone();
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
