//! A search for lost or minted money: every action in any order, by either route, with shared and
//! aliased outpoints.

mod actions;
mod checks;
mod era_2;
mod statements;

use std::collections::HashMap;

use rand::RngExt;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::{Queries, WithdrawalId, schedule};
use tovana_protocol::base::{OutPoint, Transaction, TransactionPosition, Txid};
use tovana_protocol::{BaseHeight, Era, Operation, Parameters, Vault, VaultIndex, Withdrawal};
use tovana_simulation::{Coverage, Random, run_schedules};

use crate::checker::check_ledger_verdicts;
use crate::quorum::Operators;
use crate::seals::broadcast_seal;
use crate::world::World;

const HEIGHT_COUNT: u32 = 700;
/// Claims only settled assignments, so no rule may slash it unless a vault key is misused.
const HONEST_MEMBER: Actor = Watcher(0);

#[derive(Default)]
struct Search {
    /// Each nonce has several candidates, because the two ledgers can disagree on the next one.
    withdrawals: Vec<(WithdrawalId, Withdrawal)>,
    vaults: Vec<Vault>,
    operations: Vec<Operation>,
    positions: HashMap<Txid, TransactionPosition>,
    spends: HashMap<OutPoint, (TransactionPosition, usize)>,
    claims: Vec<(Actor, VaultIndex)>,
    /// The Challenges of the channels that may have a locked bond.
    deposits: Vec<(VaultIndex, Transaction)>,
    indexed_block_count: usize,
    allows_theft: bool,
}

fn list_actors() -> impl Iterator<Item = Actor> {
    (0..4).map(Operator).chain((0..8).map(User)).chain([Watcher(0), Watcher(1)])
}

impl Search {
    fn index_blocks(&mut self, world: &World) {
        let blocks = &world.network.chain.blocks;
        for (height, block) in blocks.iter().enumerate().skip(self.indexed_block_count) {
            for (index, transaction) in (0..).zip(block).skip(1) {
                let position = TransactionPosition { height: BaseHeight(height as u32), index };
                self.positions.insert(transaction.compute_txid(), position);
                for (input_index, input) in transaction.inputs.iter().enumerate() {
                    self.spends.insert(input.previous_output, (position, input_index));
                }
            }
        }
        self.indexed_block_count = blocks.len();
    }
}

pub fn create_search_world(era: Era, random: Random) -> World {
    let defaults = Parameters {
        certificate_lifetime: 90,
        epoch_length: 20,
        silence_timeout: 100,
        ..Parameters::default()
    };
    World::new(era, defaults, random)
}

pub fn run_search(mut world: World, coverage: &Coverage) -> World {
    let mut operators = Operators::new(&mut world);
    let mut search = Search {
        vaults: world.network.state.list_free_vaults().map(|record| record.vault).collect(),
        allows_theft: world.random.random_bool(0.25),
        ..Search::default()
    };
    search.index_blocks(&world);
    for height_index in 1..=HEIGHT_COUNT {
        for _ in 0..world.random.random_range(0..5) {
            search.run_action(&mut world);
        }
        if world.network.config.rules.get_era() >= Era::Two {
            search.run_era_2_action(&mut world);
        }
        operators.act(&mut world, coverage);
        broadcast_seal(&mut world);
        world.mine_block();
        search.index_blocks(&world);

        let settlement = world.get_settlement();
        let resumed_at = schedule::get_progress(&settlement.records).resumed_at;
        coverage.record_case_if(resumed_at == Some(world.get_height()), "resumption");
        check_ledger_verdicts(&world, &settlement.ledger);
        if height_index % 50 == 0 && settlement.ledger.is_open() {
            search.check_solvency(&world, &settlement.ledger, coverage);
            search.check_withdrawals(&world, &settlement.ledger, coverage);
        }
    }
    search.check_withdrawals(&world, &world.network.state, coverage);
    world
}

#[test]
fn money_is_conserved_under_every_action() {
    let cases = ["repaid vault", "payment for several withdrawals", "resumption", "leaver"];
    for era in Era::ALL {
        run_schedules(12..=48, &cases, |random, coverage| {
            run_search(create_search_world(era, random), coverage);
        });
    }
}
