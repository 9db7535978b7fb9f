//! Seeded random schedules of honest, dishonest and corrupted input.
//!
//! After each one, the totals are recomputed from the records and from the base chain, and the log
//! is replayed from genesis with a new executor for every step.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::Mutex;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_ledger::testkit::Actor::{Operator, User, Watcher};
use tovana_ledger::testkit::{Actor, TestChain, TestNetwork};
use tovana_ledger::{
    Config, Event, FEE_ACCOUNT, Ledger, Origin, Queries, schedule, write_genesis_state,
};
use tovana_protocol::base::{OutPoint, Tag, Transaction, TransactionPosition, WatcherDemand};
use tovana_protocol::{
    Action, Address, Amount, DepositPurpose, Era, Operation, Parameters, Segment, Vault,
    Withdrawal, decode, encode,
};
use tovana_simulation::{Random, run_schedules};
use tovana_state::Tree;

use crate::membership::build_application;

const STEP_COUNT: usize = 500;

struct Simulation {
    network: TestNetwork,
    random: Random,
    /// Submitted and not yet delivered, so that halves of a match arrive in either order.
    operations: Vec<Operation>,
    transactions: Vec<Transaction>,
    /// Held until their timelock has passed.
    forfeits: Vec<Transaction>,
    withdrawals: Vec<Withdrawal>,
    vaults: Vec<Vault>,
    spent: HashSet<OutPoint>,
}

impl Simulation {
    fn new(era: Era, random: Random) -> Self {
        let parameters = Parameters {
            availability_window: 13,
            max_availability_delay: 13,
            inclusion_timeout: 100,
            certificate_lifetime: 120,
            epoch_length: 20,
            silence_timeout: 200,
            ..Parameters::default()
        };
        let mut network = TestNetwork::from_era(era, parameters, 7, 2);
        network.fund_genesis();
        Self {
            vaults: network.state.list_free_vaults().map(|record| record.vault).collect(),
            network,
            random,
            operations: Vec::new(),
            transactions: Vec::new(),
            forfeits: Vec::new(),
            withdrawals: Vec::new(),
            spent: HashSet::new(),
        }
    }

    fn choose_actor(&mut self) -> Actor {
        match self.random.random_range(0..18) {
            index @ ..7 => Operator(index),
            index @ ..9 => Watcher(index - 7),
            index => User(index - 9),
        }
    }

    /// Whether to use an input that era 1 lacks. Always false in that era.
    fn choose_era_2_input(&mut self) -> bool {
        self.network.config.rules.get_era() > Era::One && self.random.random_bool(0.4)
    }

    fn run_step(&mut self) {
        let (actor, other) = (self.choose_actor(), self.choose_actor());
        let amount = Amount(10u64.pow(self.random.random_range(0..10)));
        match self.random.random_range(0..100) {
            0..8 => self.submit(actor, Action::Transfer { recipient: other.get_address(), amount }),
            8..15 => self.start_deposit(actor, amount),
            15..23 => {
                let (withdrawal, connector) = self.network.build_withdrawal(actor, amount);
                self.transactions.push(connector);
                self.withdrawals.push(withdrawal.clone());
                let action = match self.choose_era_2_input() {
                    true => TestNetwork::build_exit(&withdrawal),
                    false => Action::Withdraw(withdrawal.into()),
                };
                self.submit(actor, action);
            }
            23..30 => self.spend_connector(actor),
            30..34 => self.prove_connector(),
            34..44 => self.redeem_vault(actor),
            44..56 => self.advance_claim(),
            56..60 => self.change_membership(actor),
            60 => self.misbehave(actor, other),
            61..64 => self.corrupt_input(),
            64..67 => settle_log(&mut self.network),
            68 if self.network.config.rules.requires_seals() => self.withhold_checkpoint(actor),
            67 if self.choose_era_2_input() => self.advance_registry_or_time(actor),
            _ => self.deliver_input(),
        }
    }

    fn submit(&mut self, actor: Actor, action: Action) {
        self.operations.push(self.network.sign_action(actor, action));
    }

    fn start_deposit(&mut self, recipient: Actor, amount: Amount) {
        let network = &mut self.network;
        let (vault, transaction) =
            network.build_deposit(recipient.get_address(), amount, DepositPurpose::Balance);
        let signers = network.list_seated_actors();
        self.operations.push(network.certify_vault(&vault, &signers, network.get_height()));
        self.transactions.push(transaction);
        self.vaults.push(vault);
    }

    /// Voids a checkpoint at once. Some of its prefixes and seals confirm late, and may be corrupted.
    fn withhold_checkpoint(&mut self, signer: Actor) {
        let network = &mut self.network;
        network.post_checkpoint();
        let Some(checkpoint) = schedule::list_pending_checkpoints(&network.state).last() else {
            return;
        };
        let (key, index) = (Watcher(0).derive_key(), checkpoint.index);
        let demand = WatcherDemand::sign(&network.config.network_id, &key, index, index);
        network.mine_tag(&Tag::WatcherDemand(demand));
        let segment_count = self.random.random_range(checkpoint.get_segment_range()) + 1;
        let tags =
            network.quorum.clone().truncate_log(segment_count).build_prefix_tags(&checkpoint);
        let mut block = Vec::from_iter(tags.iter().map(|it| network.build_tagged(Vec::new(), it)));
        block.push(network.build_seal(signer, network.get_height()));
        self.transactions.extend(block.split_off(self.random.random_range(0..=block.len())));
        network.mine_block(block);
        network.mine_until(checkpoint.get_posting_deadline(&network.config.parameters).next());
    }

    fn spend_connector(&mut self, payer: Actor) {
        let Some(withdrawal) = self.withdrawals.pop() else { return };
        let mut payout = self.network.build_payout(payer, &[withdrawal]);
        match self.random.random_range(0..6) {
            0 => payout.outputs[0].amount.0 += 1,
            1 => payout.outputs.truncate(1),
            _ => {}
        }
        self.transactions.push(payout);
    }

    fn prove_connector(&mut self) {
        let Some(pending) = self.network.state.list_pending_withdrawals().last() else { return };
        let (sender, nonce) = (pending.id.sender, pending.id.nonce);
        for (height, block) in (0..).zip(&self.network.chain.blocks) {
            let txid = pending.withdrawal.connector.outpoint.txid;
            if let Some(index) = block.iter().position(|it| it.compute_txid() == txid) {
                let height = tovana_protocol::BaseHeight(height);
                let position = TransactionPosition { height, index: index as u32 };
                self.operations.push(Operation::ProveConnector { sender, nonce, position });
            }
        }
    }

    fn redeem_vault(&mut self, claimant: Actor) {
        let balance = self.network.get_balance(claimant);
        let vault = self.network.state.list_free_vaults().find(|it| it.vault.amount <= balance);
        let vault_indexes = vault.map(|record| record.vault.index).into_iter().collect();
        self.submit(claimant, Action::Redeem { vault_indexes });
    }

    fn advance_claim(&mut self) {
        let is_release = self.choose_era_2_input();
        let network = &mut self.network;
        let assigned: Vec<_> = network.state.list_assigned_vaults().collect();
        let Some(record) = assigned.choose(&mut self.random) else { return };
        let member =
            network.state.get_member(&record.status.get_assignee().unwrap()).unwrap().member;
        let (claimant, index) = (Actor::from_member(&member), record.vault.index);
        self.transactions.push(if is_release {
            network.build_release(claimant, std::slice::from_ref(&record.vault))
        } else if !network.state.has_claimed(&member.claim_root, index) {
            if self.random.random_bool(0.95) {
                settle_log(network);
            }
            network.build_claim(claimant, index)
        } else if self.random.random_bool(0.7) {
            network.build_repay(claimant, &record.vault)
        } else {
            network.build_reject(claimant, index)
        });
    }

    fn change_membership(&mut self, actor: Actor) {
        let action = match self.random.random_range(0..4) {
            0 if self.choose_era_2_input() => {
                self.network.build_join_with_proof(actor, &self.network.list_seated_actors())
            }
            0 => Action::Join(build_application(&self.network, actor, &[]).into()),
            1 => Action::BondWatcher { endpoint: actor.build_endpoint() },
            2 => Action::Leave,
            _ => Action::ReleaseStake,
        };
        self.submit(actor, action);
    }

    fn misbehave(&mut self, actor: Actor, other: Actor) {
        if self.choose_era_2_input() {
            let index = self.vaults.choose(&mut self.random).unwrap().index;
            let challenge = self.network.build_challenge(actor, other);
            self.forfeits.push(self.network.build_forfeit(&challenge));
            let claim = self.network.build_claim(other, index);
            return self.transactions.extend([claim, challenge]);
        }
        let (network, vault) = (&mut self.network, self.vaults.choose(&mut self.random).unwrap());
        self.transactions.push(match self.random.random_range(0..12) {
            0 => network.build_spend(&[vault.outpoint], Vec::new()),
            1..5 => network.build_claim(actor, vault.index),
            _ => network.build_challenge(actor, other),
        });
    }

    /// Rarely, it passes the timeouts of games and assignments, which take thousands of blocks.
    fn advance_registry_or_time(&mut self, actor: Actor) {
        let Config { rules, parameters, .. } = &self.network.config;
        match rules.get_assignment_timeout(parameters) {
            Some(timeout) if self.random.random_ratio(1, 8) => {
                self.network.mine_blocks(timeout);
                self.transactions.append(&mut self.forfeits);
            }
            _ => self.transactions.push(self.network.build_renewal(actor)),
        }
    }

    /// Adds a copy of a pending operation or tag with one byte changed.
    fn corrupt_input(&mut self) {
        let operation = self.operations.last().map(encode);
        let tag = self.transactions.last().and_then(Tag::from_transaction).map(|tag| encode(&tag));
        let [operation, tag] = [operation, tag].map(|bytes| {
            let mut bytes = bytes?;
            let index = self.random.random_range(0..bytes.len());
            bytes[index] = self.random.random();
            Some(bytes)
        });
        if let Some(operation) = operation {
            let _ = self.network.execute_segment(Segment::Operations(vec![operation]));
        }
        if let Some(Ok(tag)) = tag.map(|bytes| decode(&bytes)) {
            self.transactions.push(self.network.build_tagged(Vec::new(), &tag));
        }
    }

    fn deliver_input(&mut self) {
        if !self.operations.is_empty() {
            let index = self.random.random_range(0..self.operations.len());
            let operation = self.operations.swap_remove(index);
            if self.random.random_bool(0.3) {
                self.transactions.push(self.network.build_posted(std::slice::from_ref(&operation)));
            }
            if self.random.random_bool(0.8) {
                let _ = self.network.execute_operation(&operation);
            }
        }
        if self.random.random_bool(0.5) {
            let mut block = std::mem::take(&mut self.transactions);
            block.retain(|transaction| self.admit_transaction(transaction));
            self.network.mine_block(block);
        }
    }

    /// Enforces the one base ledger rule that matters here: no output is spent twice.
    fn admit_transaction(&mut self, transaction: &Transaction) -> bool {
        let outpoints = transaction.inputs.iter().map(|input| input.previous_output);
        let is_valid = outpoints.clone().all(|outpoint| !self.spent.contains(&outpoint));
        if is_valid {
            self.spent.extend(outpoints);
        }
        is_valid
    }

    fn check_totals(&self, events: &[Event]) {
        let (state, totals) = (&self.network.state, self.network.state.get_totals());
        let sum = |amounts: Vec<Amount>| Amount::checked_sum(amounts).unwrap();
        let actors = (0..9).flat_map(|index| [Operator(index), Watcher(index), User(index)]);
        let addresses: BTreeSet<Address> =
            actors.map(Actor::get_address).chain([FEE_ACCOUNT]).collect();
        let balances = addresses.iter().map(|address| state.get_account(address).balance);
        assert_eq!(totals.balances, sum(balances.collect()));
        let bonds = state.list_standing_watchers().into_iter().map(|watcher| watcher.bond);
        assert_eq!(
            totals.stakes,
            sum(state.list_members().map(|it| it.stake).chain(bonds).collect())
        );
        let pending = state.list_pending_withdrawals().map(|pending| pending.get_total());
        assert_eq!(totals.pending_withdrawals, sum(pending.collect()));
        let assigned = state.list_assigned_vaults().map(|record| record.vault.amount);
        let expired = addresses.iter().flat_map(|it| state.list_expired_assignments(*it));
        let expired = expired.map(|index| state.get_vault(index).unwrap().vault.amount);
        assert_eq!(totals.assigned_vaults, sum(assigned.chain(expired).collect()));

        let credited = events.iter().filter_map(|event| match event {
            Event::DepositCredited { vault } => Some(vault),
            _ => None,
        });
        let unspent = credited.filter(|vault| !self.spent.contains(&vault.outpoint));
        assert_eq!(totals.vaults, sum(unspent.map(|vault| vault.amount).collect()));

        let live: Vec<_> = state.list_free_vaults().chain(state.list_assigned_vaults()).collect();
        assert_eq!(totals.vaults, sum(live.iter().map(|record| record.vault.amount).collect()));
        let signer_sets: BTreeSet<_> = live.iter().map(|record| record.signer_set).collect();
        for record in state.list_members() {
            let address = record.member.address;
            let listing =
                signer_sets.iter().filter(|set| state.get_signers(set).contains(&address));
            assert_eq!(record.live_signer_set_count as usize, listing.count());
            let assignments = live.iter().filter(|it| it.status.get_assignee() == Some(address));
            assert_eq!(record.assignment_count as usize, assignments.count());
        }
    }

    /// Returns the events of the whole log.
    fn replay_log(&self) -> Vec<Event> {
        let network = &self.network;
        let mut state = Tree::default();
        let config = write_genesis_state(&mut state, &network.genesis, &network.balances).unwrap();
        let mut chain = TestChain { blocks: network.chain.blocks.clone(), events: Vec::new() };
        for (origin, segment) in (0..).map(Origin::Segment).zip(&network.quorum.segments) {
            let mut ledger = Ledger::new(&config, &mut state, &mut chain);
            let mut cursor = match segment {
                Segment::Import(height) => Some(ledger.start_import(origin, *height).unwrap()),
                Segment::Operations(operations) => {
                    ledger.execute_encoded(origin, &operations[0]).unwrap();
                    None
                }
            };
            while let Some(current) = cursor {
                cursor = Ledger::new(&config, &mut state, &mut chain).step_import(current);
                assert!(state.get_totals().is_balanced());
            }
        }
        assert_eq!(state.compute_root(), network.state.compute_root());
        chain.events
    }
}

/// The test kit's quorum never rotates. From era 2 on, its checkpoints are refused once too few of
/// its operators are seated.
fn settle_log(network: &mut TestNetwork) {
    let (header, committee) =
        (network.quorum.certify_header(1, 0), network.genesis.get_committee());
    if !network.config.rules.lets_ledger_committee_resume()
        || header.has_honest_voter(&committee, &network.state.get_committee())
    {
        network.settle_log();
    }
}

fn check_random_schedules(era: Era, schedule_counts: RangeInclusive<u64>, event_kind_count: usize) {
    let event_kinds = Mutex::new(HashSet::new());
    run_schedules(schedule_counts, &["enough kinds of event"], |random, coverage| {
        let mut simulation = Simulation::new(era, random);
        (0..STEP_COUNT).for_each(|_| simulation.run_step());
        let events = simulation.replay_log();
        simulation.check_totals(&events);
        let mut event_kinds = event_kinds.lock().unwrap();
        event_kinds.extend(events.iter().map(std::mem::discriminant));
        coverage.record_case_if(event_kinds.len() >= event_kind_count, "enough kinds of event");
    });
}

#[test]
fn invariant_holds_under_random_schedules() {
    check_random_schedules(Era::NEWEST, 100..=120, 21);
}

#[test]
fn invariant_holds_under_random_schedules_in_era_1() {
    check_random_schedules(Era::One, 24..=200, 22);
}
