//! A mass exit that no operator pays: the watchers' state machines against the real ledger.
//!
//! Every transaction confirms in the next block, and the watchers see the ledger 6 blocks late.

mod forced_progress;

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use tovana_chain::{Confirmation, ToBitcoin};
use tovana_ledger::schedule::{Mode, Progress};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, VaultRecord, WithdrawalId};
use tovana_protocol::base::{Transaction, TransactionPosition, Txid};
use tovana_protocol::{Action, Amount, BaseHeight, Era, Operation, Parameters, SignedAction};
use tovana_state::Tree;

use super::payer::{Liquidity, Payer, PayoutProgress, Source};
use super::proofs::ProofPlanner;
use super::{ConnectorState, MAX_PROOFS_PER_BLOCK, WithdrawalTracker};
use crate::repayment::Criteria;
use crate::repayment::redeemer::Redeemer;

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

struct PayerState {
    payer: Payer,
    tracker: WithdrawalTracker<()>,
    available: Amount,
}

impl PayerState {
    fn new(era: Era, available: Amount) -> Self {
        let payer = Payer::new(era, Parameters::default(), Vec::new());
        Self { payer, tracker: WithdrawalTracker::default(), available }
    }
}

impl World {
    fn start(era: Era, watcher_count: u32) -> Self {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 4, watcher_count);
        network.fund_genesis();
        Self { network, ledgers: VecDeque::new(), creations: HashMap::new() }
    }

    /// Returns a world whose watchers have just seen `exit_count` exits.
    fn new(era: Era, watcher_count: u32, exit_count: usize) -> Self {
        let mut world = Self::start(era, watcher_count);
        for _ in 0..exit_count / EXITS_PER_VAULT {
            world.network.deposit(USER, Amount(EXITS_PER_VAULT as u64 * EXIT_AMOUNT));
        }
        let block = world.build_exits(0..exit_count, Parameters::default().inclusion_timeout);
        world.mine_block(block);
        (0..6).for_each(|_| world.mine_block(Vec::new()));
        world
    }

    /// Returns the start of the next block: the connectors, and then the posts.
    fn build_exits(&mut self, nonces: Range<usize>, lifetime_blocks: u32) -> Vec<Transaction> {
        let (height, mut transactions, mut exits) =
            (self.network.get_height().next(), Vec::new(), Vec::new());
        for (nonce, index) in nonces.zip(1..) {
            let (mut withdrawal, creation) =
                self.network.build_withdrawal(USER, Amount(EXIT_AMOUNT));
            withdrawal.connector_deadline = height.add_blocks(lifetime_blocks);
            self.creations.insert(creation.compute_txid(), TransactionPosition { height, index });
            transactions.push(creation);
            exits.push(self.sign_action(
                USER,
                nonce as u64,
                Action::Withdraw(Box::new(withdrawal)),
            ));
        }
        transactions.extend(self.build_posts(&exits));
        transactions
    }

    fn sign_action(&self, actor: Actor, nonce: u64, action: Action) -> Operation {
        SignedAction::sign(&self.network.config.network_id, &actor.derive_key(), nonce, action)
            .into()
    }

    fn build_posts(&mut self, operations: &[Operation]) -> Vec<Transaction> {
        self.network
            .config
            .rules
            .split_into_posts(operations)
            .map(|it| self.network.build_posted(it))
            .collect()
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

    /// Also returns the number of proofs.
    fn build_proof_posts(
        &mut self,
        planner: &mut ProofPlanner,
        ledger: &Tree,
    ) -> (Vec<Transaction>, usize) {
        let tip = self.network.get_height();
        let (ids, proofs): (Vec<_>, Vec<_>) =
            self.collect_proofs(planner, ledger, tip).into_iter().unzip();
        ids.into_iter().for_each(|id| planner.record_post(id, tip.next()));
        (self.build_posts(&proofs), proofs.len())
    }

    /// Runs one round of the payer. Also returns the number of exits that it pays.
    fn build_payouts(
        &mut self,
        state: &mut PayerState,
        ledger: &Tree,
    ) -> (Vec<Transaction>, usize) {
        let PayerState { payer, tracker, available } = state;
        let (tip, base_fee) = (self.network.get_height(), Amount::ZERO);
        tracker.add_new_withdrawals(ledger, |_| tip);
        while let Some((pending, ())) = tracker.visit_next(ledger, tip) {
            if self.creations.contains_key(&pending.withdrawal.connector.outpoint.txid) {
                payer.add_withdrawal(pending, Source::Settled, 0, tip);
            }
        }
        let liquidity = Liquidity { available: *available, incoming: Amount::ZERO, base_fee };
        let connectors = payer.select_withdrawals(liquidity, tip).connectors;
        let paid_count = connectors.len();
        available.0 -= paid_count as u64 * EXIT_AMOUNT;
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
        (transactions, paid_count)
    }

    /// Returns the blocks from the first proof to the last.
    fn prove_exits(&mut self, live_watcher_count: u32) -> usize {
        let build_planner =
            |index| ProofPlanner::new(Actor::Watcher(index).get_address(), Parameters::default());
        let (mut planners, mut block_count) =
            (Vec::from_iter((0..live_watcher_count).map(build_planner)), 0);
        while self.network.state.list_pending_withdrawals().any(|it| it.verified_height.is_none()) {
            let ledger = self.ledgers[0].clone();
            let mut posts: Vec<_> = planners
                .iter_mut()
                .flat_map(|planner| self.build_proof_posts(planner, &ledger).0)
                .collect();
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
    fn pay_exits(&mut self, available: Amount, block_count: u32) -> Vec<usize> {
        let (parameters, base_fee) = (Parameters::default(), Amount::ZERO);
        let criteria =
            Criteria { parameters: &parameters, base_fee, has_repay: Box::new(|_| true) };
        let (mut payer, mut paid_counts) =
            (PayerState::new(self.network.config.rules.get_era(), available), Vec::new());
        let mut redeemer = Redeemer::new(PAYER.get_address(), 0);
        for _ in 0..block_count {
            let (tip, ledger) = (self.network.get_height(), self.ledgers[0].clone());
            let (mut transactions, paid_count) = self.build_payouts(&mut payer, &ledger);
            paid_counts.extend(Some(paid_count).filter(|count| *count > 0));

            let progress =
                Progress { mode: Mode::Forced { since: BaseHeight(0) }, ..Progress::default() };
            let redeems = (redeemer.process_ledger(&ledger, progress, &criteria))
                .map(|post| post.sign(&self.network.config.network_id, &PAYER.derive_key()))
                .unwrap_or_default();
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
                payer.available.0 += vault.amount.0;
            }
            self.mine_block(transactions);
        }
        paid_counts
    }
}

#[test]
fn watchers_start_with_different_proofs() {
    let mut world = World::new(Era::One, 2, 2 * EXITS_PER_VAULT);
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
#[ignore = "a benchmark, which takes minutes"]
fn measure_the_blocks_to_prove_and_pay_65_536_exits() {
    const EXIT_COUNT: usize = 65_536;
    // A proof beyond the limit of its block is repeated 7 blocks later, so the last ones are slow.
    const TAIL_BLOCKS: usize = 32;
    let mut world = World::new(Era::One, 4, EXIT_COUNT);
    let block_counts = [1, 2, 4].map(|live_count| world.clone().prove_exits(live_count));
    println!("1, 2 and 4 of 4 watchers prove {EXIT_COUNT} exits in {block_counts:?} blocks");
    let max_block_count = EXIT_COUNT / MAX_PROOFS_PER_BLOCK + TAIL_BLOCKS;
    assert!(block_counts.iter().all(|count| *count <= max_block_count));
    assert_eq!(world.pay_exits(Amount(EXIT_COUNT as u64 * EXIT_AMOUNT), 32), [8_192; 8]);
    assert_eq!(world.network.state.get_totals().pending_withdrawals, Amount::ZERO);
}

#[test]
fn only_capital_limits_a_mass_exit_with_one_of_two_watchers_down() {
    for era in Era::ALL {
        let mut world = World::new(era, 2, 4_096);
        let turn_blocks = Parameters::default().fronting_timeout as usize;
        if era == Era::One {
            assert!(world.prove_exits(1) <= 4_096 / MAX_PROOFS_PER_BLOCK + turn_blocks);
        }
        let paid_counts = world.pay_exits(Amount(1_024 * EXIT_AMOUNT), 64);
        // Each cycle takes one block of Payouts, and its fees and premiums add to the capital.
        assert!(
            paid_counts.len() <= 4 && paid_counts[0] == 1_024,
            "paid_counts is {paid_counts:?}"
        );
        let totals = world.network.state.get_totals();
        assert_eq!([totals.pending_withdrawals, totals.assigned_vaults], [Amount::ZERO; 2]);
    }
}
