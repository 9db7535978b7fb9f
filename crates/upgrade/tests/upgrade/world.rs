//! A base chain with unspent outputs and timelocks, a quorum that checkpoints, and the members.

use std::collections::HashMap;
use std::sync::Arc;

use tovana_bridge::presign::{Proposal, Reservation};
use tovana_bridge::{DepositTerms, SignerSet};
use tovana_keys::{Keys, ToProtocol};
use tovana_ledger::schedule::{self, Quorum};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{MemberStatus, Queries, write_genesis_state};
use tovana_protocol::base::{OutPoint, SEQUENCE_FINAL, Tag, Transaction, TxOut, Txid};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, DepositPurpose, Era, Member, Operation, Parameters, Vault,
    VaultIndex, decode,
};
use tovana_settlement::Settlement;
use tovana_settlement::testing::settle_height;
use tovana_state::Tree;
use tovana_upgrade::{Decision, Outcome, Participant, View};

pub const AMOUNT: Amount = Amount(1_000_000);
/// The only member whose pause, abort and sweeps the invariants may rely on.
pub const HONEST_INDEX: usize = 0;
/// The txid of the inputs that [`TestNetwork::build_spend`] adds.
const FUNDING_TXID: Txid = Txid([0xff; 32]);

pub struct Node {
    pub actor: Actor,
    /// Supplies the MuSig2 key and the coin's key. Both kinds of address are in the same order.
    pub keys: Keys,
    pub participant: Participant,
    pub stored_decision: Option<Vec<u8>>,
}

#[derive(Clone)]
pub struct Deposit {
    pub vault: Vault,
    pub transaction: Transaction,
    pub registration: Operation,
}

pub struct World {
    pub network: TestNetwork,
    pub settlement: Settlement<Tree>,
    /// In ascending order of address.
    pub nodes: Vec<Node>,
    /// Every batch that the members have certified.
    pub proposals: Vec<Proposal>,
    pub deposits: Vec<Deposit>,
    pub next_index: VaultIndex,
    /// The height from which each transaction may confirm.
    mempool: Vec<(BaseHeight, Transaction)>,
    confirmations: HashMap<Txid, BaseHeight>,
    spenders: HashMap<OutPoint, Txid>,
    /// How long the honest member's transactions take, its absence included.
    pub honest_delay_blocks: u32,
}

impl Node {
    pub fn read_decision(&self) -> Option<Arc<Decision>> {
        self.stored_decision.as_ref().map(|bytes| Arc::new(decode(bytes).unwrap()))
    }
}

fn build_parameters() -> Parameters {
    Parameters {
        availability_window: 40,
        max_availability_delay: 13,
        inclusion_timeout: 160,
        certificate_lifetime: 260,
        challenge_window: 20,
        cosigner_lease: 100_000,
        silence_timeout: 100_000,
        select_timeout: 7,
        game_timeout: 488,
        reject_window: 160,
        claim_timeout: 668,
        ..Parameters::default()
    }
}

impl World {
    /// Returns a network whose genesis deposits have settled.
    pub fn new(era: Era) -> Self {
        let mut network = TestNetwork::from_era(era, build_parameters(), 4, 1);
        let mut all_keys = [0, 1, 2, 3, 4].map(|seed| Keys::from_seed([seed; 32]));
        all_keys.sort_by_key(Keys::get_address);
        network.genesis.members.sort_by_key(|member| member.address);
        let mut nodes = Vec::new();
        for (member, keys) in network.genesis.members.iter_mut().zip(all_keys) {
            member.musig_key = keys.build_member(member.role, member.claim_root).musig_key;
            let (actor, parameters) =
                (Actor::from_member(member), network.config.parameters.clone());
            let participant = Participant::new(parameters, actor.derive_key(), keys.payout, None);
            nodes.push(Node { actor, keys, participant, stored_decision: None });
        }
        network.state = Tree::default();
        network.config =
            write_genesis_state(&mut network.state, &network.genesis, &network.balances).unwrap();
        network.quorum = Quorum::new(
            &network.genesis,
            [0, 1, 2, 3].map(|it| Actor::Operator(it).derive_key()).into(),
        );
        let mut world = Self {
            settlement: Settlement::from_genesis(
                &network.genesis,
                network.state.clone(),
                Tree::default(),
            ),
            network,
            nodes,
            proposals: Vec::new(),
            deposits: Vec::new(),
            next_index: VaultIndex(0),
            mempool: Vec::new(),
            confirmations: HashMap::from([(FUNDING_TXID, BaseHeight(0))]),
            spenders: HashMap::new(),
            honest_delay_blocks: 0,
        };
        world.fund_genesis();
        world
    }

    fn fund_genesis(&mut self) {
        let (parameters, total) = (self.get_parameters(), self.network.genesis.allocation.total);
        for member in self.network.genesis.members.clone() {
            let stake = parameters.get_stake(member.role);
            let deposit = self.certify_vault(member.address, stake, DepositPurpose::Stake);
            self.complete_deposit(&deposit);
        }
        for _ in 0..total.0.div_ceil(parameters.max_vault_amount.0) {
            let deposit = self.certify_vault(
                Address([0; 32]),
                parameters.max_vault_amount,
                DepositPurpose::Allocation,
            );
            self.complete_deposit(&deposit);
        }
        self.wait_for_settlement();
    }

    pub fn get_parameters(&self) -> Parameters {
        self.network.config.parameters.clone()
    }

    pub fn get_height(&self) -> BaseHeight {
        self.network.get_height()
    }

    pub fn is_paused(&self) -> bool {
        self.nodes[HONEST_INDEX].participant.is_paused()
    }

    pub fn find_commit(&self) -> Option<Txid> {
        schedule::get_era_start(&self.settlement.records).map(|start| start.commit_txid)
    }

    pub fn is_confirmed(&self, txid: Txid) -> bool {
        self.confirmations.contains_key(&txid)
    }

    pub fn is_spent(&self, outpoint: OutPoint) -> bool {
        self.spenders.contains_key(&outpoint)
    }

    pub fn call_node<T>(&mut self, index: usize, call: impl FnOnce(&mut Node, View) -> T) -> T {
        let Settlement { ledger, records, .. } = &self.settlement;
        let find_spender = &|outpoint| self.spenders.get(&outpoint).copied();
        call(&mut self.nodes[index], View { ledger, records, find_spender })
    }

    pub fn restart_node(&mut self, index: usize) {
        let (parameters, commit_txid) = (self.get_parameters(), self.find_commit());
        let node = &mut self.nodes[index];
        let decision = node.read_decision().filter(|it| Some(it.commit_txid) != commit_txid);
        node.participant =
            Participant::new(parameters, node.actor.derive_key(), node.keys.payout, decision);
    }

    pub fn create_coin(&mut self) -> OutPoint {
        self.network.build_spend(&[], Vec::new()).inputs[0].previous_output
    }

    /// Records a batch under the next indexes, as presigning does.
    pub fn certify_batch(
        &mut self,
        signers: Vec<Member>,
        terms: DepositTerms,
    ) -> (Transaction, Vec<Vault>) {
        let (config, set) = (&self.network.config, SignerSet::new(signers.clone()).unwrap());
        let built = terms
            .build_deposit(&config.network_id, &config.parameters, &set, self.next_index)
            .unwrap();
        let (key, vault_count) = (Actor::Watcher(0).derive_key(), built.1.len() as u32);
        self.proposals.push(Proposal {
            reservation: Reservation::sign(
                &config.network_id,
                &key,
                key.get_address(),
                self.next_index,
                vault_count,
            ),
            attempt_number: 0,
            base_height: self.get_height(),
            signers,
            deposits: vec![terms],
        });
        self.next_index.0 += vault_count;
        built
    }

    fn certify_vault(
        &mut self,
        recipient: Address,
        amount: Amount,
        purpose: DepositPurpose,
    ) -> Deposit {
        let actors = self.network.list_seated_actors();
        let signers: Vec<_> = actors.iter().map(|it| self.network.get_member(*it).member).collect();
        let (inputs, change_key) = (vec![self.create_coin()], signers[0].payout_key);
        let terms = DepositTerms {
            inputs,
            amount,
            recipient,
            purpose,
            change_key,
            change_amount: Amount::ZERO,
        };
        let (transaction, mut vaults) = self.certify_batch(signers, terms);
        let vault = vaults.remove(0);
        let registration = self.network.certify_vault(&vault, &actors, self.get_height());
        Deposit { vault, transaction, registration }
    }

    /// Certifies a deposit to an account of its own, whose balance the invariants check.
    pub fn certify_deposit(&mut self) -> Deposit {
        let recipient = Actor::User(100 + self.deposits.len() as u32).get_address();
        let deposit = self.certify_vault(recipient, AMOUNT, DepositPurpose::Balance);
        self.deposits.push(deposit.clone());
        deposit
    }

    pub fn complete_deposit(&mut self, deposit: &Deposit) {
        self.network.execute_operation(&deposit.registration).unwrap();
        self.broadcast_after(0, deposit.transaction.clone());
    }

    /// Returns a credited vault that `claimant` can afford to redeem.
    pub fn fund_claimant(&mut self, claimant: Actor) -> Vault {
        self.fund_account(claimant, AMOUNT)
    }

    pub fn fund_account(&mut self, actor: Actor, amount: Amount) -> Vault {
        let deposit = self.certify_vault(actor.get_address(), amount, DepositPurpose::Balance);
        self.complete_deposit(&deposit);
        self.mine_blocks(1);
        deposit.vault
    }

    pub fn redeem_vault(&mut self, claimant: Actor, vault: &Vault) -> bool {
        let action = Action::Redeem { vault_indexes: vec![vault.index] };
        self.network.execute_action(claimant, action).is_ok()
    }

    /// Broadcasts a Claim on a vault of the first era, and its Repay.
    pub fn claim_vault(&mut self, claimant: Actor, vault: &Vault) {
        let mut repay = self.network.build_repay(claimant, vault);
        repay.inputs[1].sequence = self.network.genesis.parameters.claim_timeout;
        self.broadcast_after(0, self.network.build_claim(claimant, vault.index));
        self.broadcast_after(0, repay);
    }

    pub fn broadcast_after(&mut self, delay_blocks: u32, transaction: Transaction) {
        let first_input = transaction.inputs[0].previous_output;
        let is_repeated = |(_, it): &(_, Transaction)| {
            it.spends_output(first_input) && it.outputs == transaction.outputs
        };
        if !self.mempool.iter().any(is_repeated) {
            self.mempool.push((self.get_height().add_blocks(1 + delay_blocks), transaction));
        }
    }

    pub fn wait_for_settlement(&mut self) {
        self.mine_blocks(self.get_parameters().availability_window + 15);
    }

    pub fn mine_blocks(&mut self, block_count: u32) {
        for _ in 0..block_count {
            if self.get_height().0.is_multiple_of(10) {
                let start =
                    schedule::get_admitted_position(&self.network.state).log.get_leaf_count();
                let tag = Tag::Checkpoint(self.network.quorum.sign_checkpoint(start).into());
                let checkpoint = self.network.build_tagged(Vec::new(), &tag);
                self.broadcast_after(0, checkpoint);
            }
            let (block, previous_commit) = (self.select_block(), self.find_commit());
            self.network.mine_block(block);
            settle_height(&mut self.settlement, &self.network, u64::MAX);
            for index in 0..self.nodes.len() {
                if self.find_commit() != previous_commit {
                    self.restart_node(index);
                }
                self.run_duties(index);
            }
        }
    }

    fn select_block(&mut self) -> Vec<Transaction> {
        let (height, mut block) = (self.get_height().next(), Vec::new());
        for (due_height, transaction) in std::mem::take(&mut self.mempool) {
            let is_claim = matches!(Tag::from_transaction(&transaction), Some(Tag::Claim { .. }));
            let is_mature = transaction.inputs.iter().all(|input| {
                self.confirmations.get(&input.previous_output.txid).is_some_and(|created| {
                    input.sequence == SEQUENCE_FINAL || created.add_blocks(input.sequence) <= height
                })
            });
            if transaction.inputs.iter().any(|input| self.is_spent(input.previous_output)) {
                continue;
            }
            if due_height > height || !(is_mature || is_claim) {
                self.mempool.push((due_height, transaction));
                continue;
            }
            let txid = transaction.compute_txid();
            self.confirmations.insert(txid, height);
            self.spenders.extend(transaction.inputs.iter().map(|it| (it.previous_output, txid)));
            block.push(transaction);
        }
        block
    }

    fn run_duties(&mut self, index: usize) {
        let tip = self.get_height();
        let (coin, committed) = self.call_node(index, |node, view| {
            if node.participant.resume_after_abort(view).is_some() {
                node.stored_decision = None;
            }
            let is_committed =
                |it: &Arc<Decision>| it.find_outcome(view.find_spender) == Some(Outcome::Committed);
            (node.participant.process_tip(tip), node.read_decision().filter(is_committed))
        });
        if index != HONEST_INDEX {
            return;
        }
        let abort = coin.map(|coin| self.network.build_spend(&[coin], vec![TxOut::to_anchor()]));
        let sweeps = committed.iter().flat_map(|decision| &decision.sweeps);
        let sweeps = sweeps.filter(|sweep| !self.is_spent(sweep.first_old_vault));
        let sweeps = sweeps.map(|sweep| sweep.to_transaction().unwrap().to_protocol());
        for transaction in sweeps.chain(abort).collect::<Vec<_>>() {
            self.broadcast_after(self.honest_delay_blocks, transaction);
        }
    }

    /// Mines until every old Repay has matured, and then checks the outcome.
    pub fn check_invariants(&mut self) {
        self.mine_blocks(self.network.genesis.parameters.claim_timeout + 1);
        assert!(!self.nodes.iter().any(|node| node.participant.is_paused()), "a member is paused");

        let transactions = self.network.chain.blocks.iter().flatten();
        let mut commits =
            transactions.filter(|it| matches!(Tag::from_transaction(it), Some(Tag::Commit(_))));
        let last_commit = commits.next_back().map(Transaction::compute_txid);
        let ledger = &self.network.state;
        for store in [ledger, &self.settlement.ledger, &self.settlement.records] {
            let start = schedule::get_era_start(store);
            assert_eq!(start.map(|start| start.commit_txid), last_commit, "one_live_era");
        }

        let mut backing = Amount::ZERO;
        for record in ledger.list_free_vaults().chain(ledger.list_assigned_vaults()) {
            let Vault { index, outpoint, amount, .. } = record.vault;
            assert!(index >= ledger.get_first_vault_index(), "vault_guarded: {index} is not swept");
            assert!(self.is_confirmed(outpoint.txid) && !self.is_spent(outpoint), "new_era_backed");
            backing = backing.saturating_add(amount);
        }
        let totals = ledger.get_totals();
        assert_eq!((totals.vaults, totals.lost_vaults), (backing, Amount::ZERO), "new_era_backed");

        for Deposit { vault, .. } in &self.deposits {
            let expected =
                if self.is_confirmed(vault.outpoint.txid) { AMOUNT } else { Amount::ZERO };
            assert_eq!(ledger.get_account(&vault.recipient).balance, expected, "credited_once");
        }
        for record in ledger.list_members() {
            let is_guilty = ledger.has_false_claim(&record.member.claim_root);
            assert_eq!(record.status == MemberStatus::Slashed, is_guilty, "honest_never_slashed");
        }
    }
}
