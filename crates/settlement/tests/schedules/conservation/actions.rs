//! The adversary's moves.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tovana_ledger::testkit::Actor::{self, Watcher};
use tovana_ledger::{Queries, VaultStatus, WithdrawalId};
use tovana_protocol::base::{OutPoint, Tag};
use tovana_protocol::{
    Action, Amount, DepositPurpose, Digest, Operation, SignedAction, Vault, Withdrawal,
};
use tovana_settlement::Records;
use tovana_state::Tree;

use super::{HONEST_MEMBER, Search, list_actors};
use crate::users::demand_data;
use crate::world::World;

pub fn choose_actor(world: &mut World) -> Actor {
    list_actors().choose(&mut world.random).unwrap()
}

impl Search {
    pub fn run_action(&mut self, world: &mut World) {
        let (actor, other) = (choose_actor(world), choose_actor(world));
        let amount = Amount(10u64.pow(world.random.random_range(0..10)));
        let ledger = match world.random.random() {
            true => world.network.state.clone(),
            false => world.get_settlement().ledger.clone(),
        };
        match world.random.random_range(0..200) {
            0..16 => {
                let action = Action::Transfer { recipient: other.get_address(), amount };
                self.submit_action(world, &ledger, actor, action);
            }
            16..32 => self.deposit_vault(world, actor, amount),
            32..62 => self.request_withdrawal(world, &ledger, actor, amount),
            62..80 => self.spend_connectors(world, other),
            80..100 => self.prove_connector(world),
            100..125 => {
                let count = world.random.random_range(1..3);
                let balance = ledger.get_account(&actor.get_address()).balance;
                let free = ledger.list_free_vaults().filter(|it| it.vault.amount <= balance);
                let free: Vec<_> = free.map(|record| record.vault.index).collect();
                let vault_indexes =
                    (0..count).filter_map(|_| free.choose(&mut world.random).copied()).collect();
                self.submit_action(world, &ledger, actor, Action::Redeem { vault_indexes });
            }
            125..145 => self.file_claim(world, actor),
            145..165 => self.close_claim(world),
            165..177 => self.change_membership(world, &ledger, actor),
            177..183 => {
                let challenge = world.network.build_challenge(actor, other);
                world.broadcast_transaction(challenge);
            }
            183..187 => demand_data(world),
            187..191 => {
                let renewal = world.network.sign_renewal(actor);
                world.broadcast_tag(&Tag::LeaseRenewal(renewal));
                if world.network.config.rules.has_watcher_registry() {
                    let lease = world.network.build_renewal(actor);
                    world.broadcast_transaction(lease);
                }
            }
            191 if self.allows_theft && world.random.random_bool(0.2) => {
                let vault = self.vaults.choose(&mut world.random).unwrap();
                if self.positions.contains_key(&vault.outpoint.txid) {
                    let theft = world.network.build_spend(&[vault.outpoint], Vec::new());
                    world.broadcast_transaction(theft);
                }
            }
            _ => {
                if let Some(replayed) = self.operations.choose(&mut world.random).cloned() {
                    self.submit_operation(world, replayed);
                }
            }
        }
    }

    pub fn submit_action(
        &mut self,
        world: &mut World,
        ledger: &Tree,
        actor: Actor,
        action: Action,
    ) {
        let (key, network_id) = (actor.derive_key(), world.network.config.network_id);
        let nonce = ledger.get_account(&key.get_address()).nonce;
        if let Action::Withdraw(withdrawal) = &action {
            let id = WithdrawalId { sender: key.get_address(), nonce };
            self.withdrawals.push((id, Withdrawal::clone(withdrawal)));
        }
        self.submit_operation(world, SignedAction::sign(&network_id, &key, nonce, action).into());
    }

    pub fn submit_operation(&mut self, world: &mut World, operation: Operation) {
        if world.random.random_bool(0.4) {
            let copies = vec![operation.clone(); world.random.random_range(1..3)];
            let posted = world.network.build_posted(&copies);
            world.broadcast_transaction(posted);
        }
        if world.random.random_bool(0.8) {
            world.side_mempool.push(operation.clone());
        }
        self.operations.push(operation);
    }

    fn deposit_vault(&mut self, world: &mut World, recipient: Actor, amount: Amount) {
        use DepositPurpose::{Allocation, Balance, Stake};
        let purpose = *[Balance, Balance, Stake, Allocation].choose(&mut world.random).unwrap();
        let (mut vault, deposit) =
            world.network.build_deposit(recipient.get_address(), amount, purpose);
        let previous = self.vaults.choose(&mut world.random).unwrap();
        match world.random.random_range(0..12) {
            0 => vault.index = previous.index,
            1 => vault = Vault { index: vault.index, recipient: vault.recipient, ..*previous },
            2 => vault.amount.0 += 1,
            _ => {}
        }
        let network = &world.network;
        let certificate =
            network.certify_vault(&vault, &network.list_seated_actors(), network.get_height());
        self.submit_operation(world, certificate);
        self.deposits.push((vault.index, deposit.clone()));
        world.broadcast_transaction(deposit);
        self.vaults.push(vault);
    }

    fn request_withdrawal(
        &mut self,
        world: &mut World,
        ledger: &Tree,
        sender: Actor,
        amount: Amount,
    ) {
        let (mut withdrawal, connector) = world.network.build_withdrawal(sender, amount);
        let recent = self.withdrawals.iter().rev().take(6).choose(&mut world.random);
        let assigned = ledger.list_assigned_vaults().choose(&mut world.random);
        match (world.random.random_range(0..10), recent, assigned) {
            (0..2, Some((_, shared)), _) => {
                withdrawal = shared.clone();
                withdrawal.fee.0 += world.random.random_range(0..2);
            }
            (2, Some((_, shared)), _) => withdrawal.connector = shared.connector,
            // The same payment, with another split between the amount and the connector.
            (3, Some((_, shared)), _) if shared.amount.0 > 1 => {
                withdrawal = shared.clone();
                withdrawal.connector.amount.0 += withdrawal.amount.0 - 1;
                withdrawal.amount = Amount(1);
            }
            // The vault is the connector, and its Repay is the payment.
            (4, _, Some(record)) => {
                let assignee = ledger.get_member(&record.status.get_assignee().unwrap()).unwrap();
                withdrawal.connector.outpoint = record.vault.outpoint;
                withdrawal.connector.amount = Amount(record.vault.amount.0 - 1);
                (withdrawal.destination, withdrawal.amount) =
                    (assignee.member.payout_key, Amount(1));
            }
            (5, _, _) if !self.claims.is_empty() => {
                let (claimant, index) = *self.claims.last().unwrap();
                let txid = world.network.build_claim(claimant, index).compute_txid();
                withdrawal.connector.outpoint = OutPoint { txid, vout: 0 };
            }
            _ => world.broadcast_transaction(connector),
        }
        withdrawal.connector_deadline =
            world.get_height().add_blocks(world.random.random_range(0..150));
        self.submit_action(world, ledger, sender, Action::Withdraw(withdrawal.into()));
    }

    fn spend_connectors(&mut self, world: &mut World, payer: Actor) {
        let mut batch: Vec<Withdrawal> = Vec::new();
        for _ in 0..world.random.random_range(1..4) {
            let recent = self.withdrawals.iter().rev().take(12).choose(&mut world.random);
            let Some((_, withdrawal)) = recent else { return };
            let outpoint = withdrawal.connector.outpoint;
            let is_vault = self.vaults.iter().any(|vault| vault.outpoint == outpoint);
            if (self.allows_theft || !is_vault)
                && self.positions.contains_key(&outpoint.txid)
                && batch.iter().all(|it| it.connector.outpoint != outpoint)
            {
                batch.push(withdrawal.clone());
            }
        }
        if batch.is_empty() {
            return;
        }
        let mut payout = world.network.build_payout(payer, &batch);
        let (payer, tag_index) = (payer.get_address(), batch.len());
        match world.random.random_range(0..12) {
            0 => payout.outputs[0].amount.0 += 1,
            1 => payout.outputs.truncate(tag_index),
            2 => payout.outputs.swap(0, tag_index - 1),
            3 => {
                let payment_count = *[0, 1, u16::MAX].choose(&mut world.random).unwrap();
                payout.outputs[tag_index] = Tag::Payout { payer, payment_count }.to_output();
            }
            // The payment is also a vault.
            4 => {
                let terms = Digest::ZERO;
                payout.outputs[tag_index] = Tag::Deposit { vault_count: 1, terms }.to_output();
                let (template, _) =
                    world.network.build_deposit(payer, Amount(1), DepositPurpose::Balance);
                let outpoint = OutPoint { txid: payout.compute_txid(), vout: 0 };
                let (key, amount) = (batch[0].destination, payout.outputs[0].amount);
                let (vault, network) =
                    (Vault { outpoint, key, amount, ..template }, &world.network);
                let signers = network.list_seated_actors();
                let certificate = network.certify_vault(&vault, &signers, network.get_height());
                self.submit_operation(world, certificate);
                self.vaults.push(vault);
            }
            _ => {}
        }
        world.broadcast_transaction(payout);
    }

    fn prove_connector(&mut self, world: &mut World) {
        let recent = self.withdrawals.iter().rev().take(12).choose(&mut world.random);
        let Some((WithdrawalId { sender, nonce }, withdrawal)) = recent.cloned() else { return };
        let outpoint = withdrawal.connector.outpoint;
        let position = match world.random.random_bool(0.7) {
            true => self.positions.get(&outpoint.txid).copied(),
            false => self.spends.get(&outpoint).map(|(position, _)| *position),
        };
        if let Some(position) = position {
            self.submit_operation(world, Operation::ProveConnector { sender, nonce, position });
        }
    }

    fn file_claim(&mut self, world: &mut World, actor: Actor) {
        let choice = world.random.random_range(0..100);
        let ledger = match choice {
            0..8 => world.network.state.clone(),
            _ => world.get_settlement().ledger.clone(),
        };
        let Some(record) = ledger.list_assigned_vaults().choose(&mut world.random) else { return };
        let assignee = ledger.get_member(&record.status.get_assignee().unwrap()).unwrap().member;
        let claimant = if choice == 0 { actor } else { Actor::from_member(&assignee) };
        if claimant == HONEST_MEMBER && choice < 8 {
            return;
        }
        let claim = world.network.build_claim(claimant, record.vault.index);
        self.claims.push((claimant, record.vault.index));
        world.broadcast_transaction(claim);
    }

    fn close_claim(&mut self, world: &mut World) {
        let recent = self.claims.iter().rev().take(10).choose(&mut world.random);
        let Some(&(claimant, index)) = recent else { return };
        let (records, root) = (&world.get_settlement().records, claimant.build_member().claim_root);
        let Some(is_true) = records.get_claim_verdict(&root, index) else { return };
        let record = world.get_settlement().ledger.get_vault(index);
        let transaction = match record.filter(|record| record.status != VaultStatus::Registered) {
            Some(record) if (is_true || self.allows_theft) && world.random.random_bool(0.7) => {
                world.network.build_repay(claimant, &record.vault)
            }
            _ => world.network.build_reject(claimant, index),
        };
        world.broadcast_transaction(transaction);
    }

    fn change_membership(&mut self, world: &mut World, ledger: &Tree, actor: Actor) {
        let action = match world.random.random_range(0..8) {
            0..2 => {
                let needs_approvals =
                    matches!(actor, Watcher(_)) || world.network.config.rules.verifies_applicants();
                let approvers =
                    if needs_approvals { world.network.list_seated_actors() } else { Vec::new() };
                world.network.build_join(actor, &approvers)
            }
            2 => Action::BondWatcher { endpoint: actor.build_endpoint() },
            3..5 => Action::Leave,
            _ => Action::ReleaseStake,
        };
        self.submit_action(world, ledger, actor, action);
    }
}
