//! Users, claimants and the watcher. Each reads either ledger, and uses either route.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{Tag, WatcherDemand};
use tovana_protocol::{Action, Amount, DepositPurpose, Operation, SignedAction, Withdrawal};
use tovana_state::Tree;

use crate::world::{OPERATOR_COUNT, World};

/// Few, so that their operations conflict.
pub const USER_COUNT: u32 = 3;

#[derive(Default)]
pub struct Users {
    withdrawals: Vec<Withdrawal>,
}

impl Users {
    pub fn act(&mut self, world: &mut World) {
        let user = User(world.random.random_range(0..USER_COUNT));
        let claimant = Operator(world.random.random_range(0..OPERATOR_COUNT));
        let amount = Amount(10u64.pow(world.random.random_range(5..10)));
        let ledger = match world.random.random() {
            true => world.network.state.clone(),
            false => world.get_settlement().ledger.clone(),
        };
        match world.random.random_range(0..100) {
            0..20 => {
                let recipient = claimant.get_address();
                submit_action(world, &ledger, user, Action::Transfer { recipient, amount });
            }
            20..30 => deposit_vault(world, claimant, amount),
            30..37 => {
                let (withdrawal, connector) = world.network.build_withdrawal(user, amount);
                world.broadcast_transaction(connector);
                self.withdrawals.push(withdrawal.clone());
                submit_action(world, &ledger, user, Action::Withdraw(withdrawal.into()));
            }
            37..44 => {
                let withdrawals = Vec::from_iter(self.withdrawals.pop());
                let payout = world.network.build_payout(claimant, &withdrawals);
                world.broadcast_transaction(payout);
            }
            44..64 => redeem_vault(world, &ledger, claimant),
            64..84 => claim_settled_vault(world),
            84..86 => claim_early(world),
            86..92 => close_claim(world),
            92..96 => demand_data(world),
            _ => {
                let challenge = world.network.build_challenge(Watcher(0), claimant);
                world.broadcast_transaction(challenge);
            }
        }
    }
}

fn submit_action(world: &mut World, ledger: &Tree, actor: Actor, action: Action) {
    let (key, network_id) = (actor.derive_key(), world.network.config.network_id);
    let nonce = ledger.get_account(&key.get_address()).nonce;
    submit_operation(world, SignedAction::sign(&network_id, &key, nonce, action).into());
}

fn submit_operation(world: &mut World, operation: Operation) {
    if world.random.random_bool(0.3) {
        let posted = world.network.build_posted(std::slice::from_ref(&operation));
        world.broadcast_transaction(posted);
    }
    if world.random.random_bool(0.8) {
        world.side_mempool.push(operation);
    }
}

fn deposit_vault(world: &mut World, recipient: Actor, amount: Amount) {
    let network = &mut world.network;
    let (vault, deposit) =
        network.build_deposit(recipient.get_address(), amount, DepositPurpose::Balance);
    let certificate =
        network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
    submit_operation(world, certificate);
    world.broadcast_transaction(deposit);
}

fn redeem_vault(world: &mut World, ledger: &Tree, claimant: Actor) {
    let balance = ledger.get_account(&claimant.get_address()).balance;
    let vaults = ledger.list_free_vaults().filter(|record| record.vault.amount <= balance);
    if let Some(record) = vaults.choose(&mut world.random) {
        let vault_indexes = vec![record.vault.index];
        submit_action(world, ledger, claimant, Action::Redeem { vault_indexes });
    }
}

fn build_assigned_claim(
    world: &mut World,
    ledger: &Tree,
) -> Option<tovana_protocol::base::Transaction> {
    let record = ledger.list_assigned_vaults().choose(&mut world.random)?;
    let member = ledger.get_member(&record.status.get_assignee()?)?.member;
    Some(world.network.build_claim(Actor::from_member(&member), record.vault.index))
}

fn claim_settled_vault(world: &mut World) {
    if let Some(claim) = build_assigned_claim(world, &world.get_settlement().ledger.clone()) {
        world.broadcast_transaction(claim);
    }
}

/// Claims a vault of the replicas' ledger, around the height at which some checkpoint settles.
fn claim_early(world: &mut World) {
    let checkpoint = schedule::list_pending_checkpoints(&world.get_settlement().records).last();
    let claim = build_assigned_claim(world, &world.network.state.clone());
    if let Some((checkpoint, claim)) = checkpoint.zip(claim) {
        let height = world.choose_height_near(checkpoint.get_window_end(world.get_parameters()));
        world.broadcast_at(height, claim);
    }
}

/// As the watcher ensures, only a true Claim is repaid.
fn close_claim(world: &mut World) {
    let ledger = world.get_settlement().ledger.clone();
    let Some(claim) = ledger.list_open_claims().choose(&mut world.random) else { return };
    let claimant = Actor::from_member(&ledger.get_member(&claim.claimant).unwrap().member);
    let transaction = if claim.is_true && world.random.random_bool(0.7) {
        world.network.build_repay(claimant, &ledger.get_vault(claim.vault_index).unwrap().vault)
    } else {
        world.network.build_reject(claimant, claim.vault_index)
    };
    world.broadcast_transaction(transaction);
}

/// Demands a few checkpoints, at once or around the end of the first one's window.
pub fn demand_data(world: &mut World) {
    let records = world.get_settlement().records.clone();
    let Some(first) = schedule::list_pending_checkpoints(&records).choose(&mut world.random) else {
        return;
    };
    let last_index = first.index + world.random.random_range(0..3);
    let (network_id, key) = (world.network.config.network_id, Watcher(0).derive_key());
    let tag = Tag::WatcherDemand(WatcherDemand::sign(&network_id, &key, first.index, last_index));
    let transaction = world.network.build_tagged(Vec::new(), &tag);
    if world.random.random() {
        let height = world.choose_height_near(first.get_window_end(world.get_parameters()));
        world.broadcast_at(height, transaction);
    } else {
        world.broadcast_transaction(transaction);
    }
}
