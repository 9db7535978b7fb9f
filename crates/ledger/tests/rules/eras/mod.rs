//! What era 2 changes, and later eras keep. Most tests run one history under both [`ERAS`], and
//! expect a fault of era 1 first and its absence second.

mod costly_operations;
mod data_posts;
mod deferred_actions;
mod equivocations;
mod expired_assignments;
mod old_rosters;
mod outages;
mod payments;
mod releases;
mod repay_forms;
mod rewards;
mod seats;
mod statements;
mod takeover;
mod upgrade;
mod vaults;
mod watcher_seats;
mod withdrawals;

use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{LedgerError, Queries};
use tovana_protocol::{Action, Era, Parameters, Vault};

use super::ERA;
use crate::claims::mine_claim;

const ERAS: [Era; 2] = [Era::One, ERA];

/// Returns an open network with one watcher. Short windows keep the tests quick.
fn start_network(era: Era, operator_count: u32) -> TestNetwork {
    start_with_parameters(era, operator_count, Parameters::default())
}

fn start_with_parameters(era: Era, operator_count: u32, defaults: Parameters) -> TestNetwork {
    let parameters = Parameters { availability_window: 120, ..defaults };
    let mut network = TestNetwork::from_era(era, parameters, operator_count, 1);
    network.fund_genesis();
    network
}

fn get_code(result: Result<(), LedgerError>) -> Result<(), &'static str> {
    result.map_err(|error| error.get_code())
}

/// Funds `actor`, and applies with every approval that the era accepts.
fn join_network(network: &mut TestNetwork, actor: Actor) -> Result<(), LedgerError> {
    network.deposit(actor, network.config.parameters.get_stake(actor.build_member().role));
    if matches!(actor, Actor::Watcher(_)) && network.config.rules.has_watcher_registry() {
        network.mine_admission(actor);
    }
    let needs_approvals =
        network.config.rules.verifies_applicants() || matches!(actor, Actor::Watcher(_));
    let approvers = if needs_approvals { network.list_seated_actors() } else { Vec::new() };
    network.execute_action(actor, network.build_join(actor, &approvers))
}

/// Redeems `vaults`, settles the log, and mines a true Claim for each.
fn claim_vaults(network: &mut TestNetwork, claimant: Actor, vaults: &[Vault]) {
    let vault_indexes = vaults.iter().map(|vault| vault.index).collect();
    network.execute_action(claimant, Action::Redeem { vault_indexes }).unwrap();
    network.settle_log();
    vaults.iter().for_each(|vault| assert!(mine_claim(network, claimant, vault.index)));
}

fn repay_vaults(network: &mut TestNetwork, claimant: Actor, vaults: &[Vault]) {
    network.mine_block(vaults.iter().map(|vault| network.build_repay(claimant, vault)).collect());
}

/// Returns the sum of the actors' balances and stakes.
fn sum_holdings(network: &TestNetwork, actors: &[Actor]) -> u64 {
    let records = actors.iter().filter_map(|actor| network.state.get_member(&actor.get_address()));
    let balances = actors.iter().map(|actor| network.get_balance(*actor));
    records.map(|record| record.stake).chain(balances).map(|amount| amount.0).sum()
}
