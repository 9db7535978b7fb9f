//! A mass exit that no operator pays: the watchers' state machines against the real ledger.
//!
//! Every transaction confirms in the next block, and the watchers see the ledger 6 blocks late.

use std::collections::{HashMap, VecDeque};

use tovana_chain::{Confirmation, ToBitcoin};
use tovana_ledger::schedule::{Mode, Progress};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, VaultRecord, WithdrawalId};
use tovana_protocol::base::{Transaction, TransactionPosition, Txid};
use tovana_protocol::{
    Action, Amount, BaseHeight, Era, MAX_SEGMENT_OPERATIONS, Operation, Parameters, SignedAction,
};
use tovana_state::Tree;

use super::payer::{Liquidity, Payer, PayoutProgress, Source};
use super::proofs::ProofPlanner;
use super::{ConnectorState, MAX_PROOFS_PER_BLOCK, WithdrawalTracker};
use crate::repayment::Criteria;
use crate::repayment::redeemer::{Redeem, Redeemer};

const PAYER: Actor = Actor::Watcher(0);
const USER: Actor = Actor::User(0);
const EXIT_AMOUNT: u64 = 10_000;
const EXITS_PER_VAULT: usize = 32;

#[derive(Clone)]
struct World {
    network: TestNetwork,
    /// The ledger after each of the last blocks. The watchers see the first.
    ledgers: VecDeque<Tree>,
    /// The transactions of the unspent connectors.
    creations: HashMap<Txid, TransactionPosition>,
}

impl World {
    /// Returns a world whose watchers have just seen `exit_count` exits.
    fn new(watcher_count: u32, exit_count: usize) -> Self {
        let mut network = TestNetwork::from_parameters(Parameters::default(), 4, watcher_count);
        network.fund_genesis();
        for _ in 0..exit_count / EXITS_PER_VAULT {
            network.deposit(USER, Amount(EXITS_PER_VAULT as u64 * EXIT_AMOUNT));
        }
        let mut world = Self { network, ledgers: VecDeque::new(), creations: HashMap::new() };
        let (height, mut transactions, mut exits) =
            (world.network.get_height().next(), Vec::new(), Vec::new());
        for index in 0..exit_count as u32 {
            let (mut withdrawal, creation) =
                world.network.build_withdrawal(USER, Amount(EXIT_AMOUNT));
            withdrawal.connector_deadline =
                height.add_blocks(Parameters::default().inclusion_timeout);
            let position = TransactionPosition { height, index: index + 1 };
            world.creations.insert(creation.compute_txid(), position);
            transactions.push(creation);
            exits.push(world.sign_action(
                USER,
                index.into(),
                Action::Withdraw(Box::new(withdrawal)),
            ));
        }
        transactions.extend(world.build_posts(&exits));
        world.mine_block(transactions);
        (0..6).for_each(|_| world.mine_block(Vec::new()));
        world
    }

    fn sign_action(&self, actor: Actor, nonce: u64, action: Action) -> Operation {
        SignedAction::sign(&self.network.config.network_id, &actor.derive_key(), nonce, action)
            .into()
    }

    fn build_posts(&mut self, operations: &[Operation]) -> Vec<Transaction> {
        operations.chunks(MAX_SEGMENT_OPERATIONS).map(|it| self.network.build_posted(it)).collect()
    }

    fn mine_block(&mut self, transactions: Vec<Transaction>) {
        self.network.mine_block(transactions);
        self.network.take_events();
        self.ledgers.push_back(self.network.state.clone());
        self.ledgers.drain(..self.ledgers.len().saturating_sub(7));
    }

    fn collect_proofs(
        &self,
        planner: &mut ProofPlanner,
        ledger: &Tree,
        tip: BaseHeight,
    ) -> Vec<(WithdrawalId, Operation)> {
        let proofs = planner.collect_proofs(ledger, tip, tip, |_, withdrawal| {
            let txid = withdrawal.connector.outpoint.txid;
            let (position, txid) = (self.creations[&txid], txid.to_bitcoin());
            Ok(ConnectorState::Spendable {
                creation: Confirmation { txid, position, is_final: true },
            })
        });
        proofs.unwrap()
    }

    /// Returns the blocks from the first proof to the last.
    fn prove_exits(&mut self, live_watcher_count: u32) -> usize {
        let build_planner =
            |index| ProofPlanner::new(Actor::Watcher(index).get_address(), Parameters::default());
        let (mut planners, mut block_count) =
            (Vec::from_iter((0..live_watcher_count).map(build_planner)), 0);
        while self.network.state.list_pending_withdrawals().any(|it| it.verified_height.is_none()) {
            let (tip, ledger) = (self.network.get_height(), self.ledgers[0].clone());
            let mut posts = Vec::new();
            for planner in &mut planners {
                let (ids, proofs): (Vec<_>, Vec<_>) =
                    self.collect_proofs(planner, &ledger, tip).into_iter().unzip();
                ids.into_iter().for_each(|id| planner.record_post(id, tip.next()));
                posts.extend(self.build_posts(&proofs));
            }
            // The watchers make the same bid, so their posts are in no particular order.
            posts.sort_by_cached_key(Transaction::compute_txid);
            block_count += usize::from(block_count > 0 || !posts.is_empty());
            self.mine_block(posts);
        }
        let pending_count = self.network.state.list_pending_withdrawals().count();
        assert_eq!(pending_count, self.creations.len(), "exits expired");
        block_count
    }

    /// Returns the number of exits in each block that pays any. A Repay follows its Claim at once,
    /// because the base ledger, and not this one, enforces `claim_timeout`.
    fn pay_exits(&mut self, mut available: Amount, block_count: u32) -> Vec<usize> {
        let (parameters, base_fee) = (Parameters::default(), Amount::ZERO);
        let criteria =
            Criteria { parameters: &parameters, base_fee, has_repay: Box::new(|_| true) };
        let mut payer = Payer::new(Era::One, parameters.clone(), Vec::new());
        let mut redeemer = Redeemer::new(PAYER.get_address(), 0);
        let (mut tracker, mut paid_counts) = (WithdrawalTracker::<()>::default(), Vec::new());
        for _ in 0..block_count {
            let (tip, ledger) = (self.network.get_height(), self.ledgers[0].clone());
            tracker.add_new_withdrawals(&ledger, |_| tip);
            while let Some((pending, ())) = tracker.visit_next(&ledger, tip) {
                if self.creations.contains_key(&pending.withdrawal.connector.outpoint.txid) {
                    payer.add_withdrawal(pending, Source::Settled, 0, tip);
                }
            }
            let liquidity = Liquidity { available, incoming: Amount::ZERO, base_fee };
            let connectors = payer.select_withdrawals(liquidity, tip).connectors;
            paid_counts.extend(Some(connectors.len()).filter(|count| *count > 0));
            available.0 -= connectors.len() as u64 * EXIT_AMOUNT;
            let mut transactions = Vec::new();
            for payout in
                payer.build_payouts(connectors.into_iter().map(|it| (it, None)), base_fee, tip)
            {
                for withdrawal in &payout.withdrawals {
                    self.creations.remove(&withdrawal.connector.outpoint.txid).expect("paid twice");
                }
                let transaction = self.network.build_payout(PAYER, &payout.withdrawals);
                let progress = PayoutProgress::Final(tip.next(), transaction.compute_txid());
                payer.record_progress(payout.id, progress, tip);
                transactions.push(transaction);
            }

            let progress =
                Progress { mode: Mode::Forced { since: BaseHeight(0) }, ..Progress::default() };
            let sign_redeem = |Redeem { nonce, vault_indexes }| {
                self.sign_action(PAYER, nonce, Action::Redeem { vault_indexes })
            };
            let redeems = redeemer.process_ledger(&ledger, progress, &criteria);
            let redeems: Vec<_> = redeems.into_iter().map(sign_redeem).collect();
            for post in self.build_posts(&redeems) {
                redeemer.record_post(tip.next());
                transactions.push(post);
            }

            let assigned: Vec<_> = self.network.state.list_assigned_vaults().collect();
            if !assigned.is_empty() {
                self.network.settle_log();
            }
            for VaultRecord { vault, .. } in assigned {
                transactions.push(self.network.build_claim(PAYER, vault.index));
                transactions.push(self.network.build_repay(PAYER, &vault));
                available.0 += vault.amount.0;
            }
            self.mine_block(transactions);
        }
        paid_counts
    }
}

#[test]
fn watchers_start_with_different_proofs() {
    let mut world = World::new(2, 2 * EXITS_PER_VAULT);
    let (ledger, tip) = (world.ledgers.remove(0).unwrap(), world.network.get_height());
    let [first, second] = [0, 1].map(|index| {
        let mut planner =
            ProofPlanner::new(Actor::Watcher(index).get_address(), Parameters::default());
        let collect = |delay_blocks| {
            world.collect_proofs(&mut planner, &ledger, tip.add_blocks(delay_blocks))
        };
        (0..100).map(collect).find(|proofs| !proofs.is_empty()).unwrap()
    });
    assert!(first.iter().all(|proof| !second.contains(proof)));
    assert_eq!(first.len() + second.len(), 2 * EXITS_PER_VAULT);
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn any_number_of_watchers_proves_and_pays_65_536_exits_near_the_limits() {
    const EXIT_COUNT: usize = 65_536;
    // A proof beyond the limit of its block is repeated 7 blocks later, so the last ones are slow.
    const TAIL_BLOCKS: usize = 32;
    let mut world = World::new(4, EXIT_COUNT);
    let block_counts = [1, 2, 4].map(|live_count| world.clone().prove_exits(live_count));
    println!("1, 2 and 4 of 4 watchers prove {EXIT_COUNT} exits in {block_counts:?} blocks");
    let max_block_count = EXIT_COUNT / MAX_PROOFS_PER_BLOCK + TAIL_BLOCKS;
    assert!(block_counts.iter().all(|count| *count <= max_block_count));
    assert_eq!(world.pay_exits(Amount(EXIT_COUNT as u64 * EXIT_AMOUNT), 32), [8_192; 8]);
    assert_eq!(world.network.state.get_totals().pending_withdrawals, Amount::ZERO);
}

#[test]
fn only_capital_limits_a_mass_exit_with_one_of_two_watchers_down() {
    let mut world = World::new(2, 4_096);
    let turn_blocks = Parameters::default().fronting_timeout as usize;
    assert!(world.prove_exits(1) <= 4_096 / MAX_PROOFS_PER_BLOCK + turn_blocks);
    let paid_counts = world.pay_exits(Amount(1_024 * EXIT_AMOUNT), 64);
    // Each cycle takes one block of Payouts, and its fees and premiums add to the capital.
    assert!(paid_counts.len() <= 4 && paid_counts[0] == 1_024, "paid_counts is {paid_counts:?}");
    let totals = world.network.state.get_totals();
    assert_eq!([totals.pending_withdrawals, totals.assigned_vaults], [Amount::ZERO; 2]);
}
