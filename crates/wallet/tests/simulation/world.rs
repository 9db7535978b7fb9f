//! The real ledger, a base chain, and nodes that keep every signature that they have seen.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_keys::Keys;
use tovana_ledger::schedule::TakeoverRecord;
use tovana_ledger::testkit::{Actor, TestNetwork, build_test_era_parameters};
use tovana_ledger::{Event, Ledger, LedgerError, Origin, Queries as _};
use tovana_protocol::base::{OutPoint, OutputKey, Takeover, Transaction, TxOut, Txid};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Connector, Era, Genesis, Operation, Parameters, Segment,
    SignedAction, Withdrawal,
};
use tovana_state::Tree;
use tovana_wallet::{Payee, Terms};

use crate::base_ledger::BaseLedger;

/// What the wallets are told, so that an attempt expires after 60 blocks.
const INCLUSION_TIMEOUT_BLOCKS: u32 = 30;
const FORCED_PROGRESS_BLOCKS: u32 = 15;
const SPONSOR: Actor = Actor::User(0);

pub type SharedWorld = Arc<Mutex<World>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Normal,
    /// The operators refuse the wallet's operations and front nothing, but import base blocks.
    Censoring,
    /// No operator is up. Forced progress imports blocks from `FORCED_PROGRESS_BLOCKS` after `since`.
    Outage {
        since: BaseHeight,
    },
}

/// A fault of a store's write that has taken effect.
#[derive(Clone, Copy, Debug)]
pub enum WriteFault {
    SlowSync,
    FailedSync,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub network: TestNetwork,
    /// The genesis that a new process gets.
    pub genesis: Genesis,
    pub keys: Keys,
    pub mode: Mode,
    /// The probability that one answer is lost, stale or false.
    pub fault_rate: f64,
    /// The state after each change. A stale read takes an older one.
    pub states: Vec<Tree>,
    /// The wallet's actions by nonce. `None` is an exit or a skipped action.
    pub nonce_uses: BTreeMap<u64, Option<SignedAction>>,
    /// The logged actions of payment links, by account and nonce.
    pub link_actions: HashMap<(Address, u64), SignedAction>,
    /// Every action that a node has received.
    pub seen_actions: Vec<SignedAction>,
    /// The debited withdrawals by nonce.
    pub withdrawals: BTreeMap<u64, Withdrawal>,
    pub connectors: HashMap<OutputKey, (Connector, BaseHeight)>,
    pub payouts: HashMap<OutPoint, (Withdrawal, Txid, BaseHeight)>,
    /// Posts that wait for the next base block.
    pub mempool: Vec<Transaction>,
    pub post_heights: HashMap<Txid, BaseHeight>,
    pub write_fault: Option<WriteFault>,
    /// The ledger of the wallet's base coins, whose tip is that of `network`.
    pub base: Option<BaseLedger>,
}

impl World {
    pub fn start(seed: u64, era: Era, balance: u64) -> SharedWorld {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 4, 1);
        network.fund_genesis();
        let mut genesis = network.genesis.clone();
        genesis.parameters.inclusion_timeout = INCLUSION_TIMEOUT_BLOCKS;
        let mut world = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            states: Vec::new(),
            network,
            genesis,
            keys: Keys::from_seed([7; 32]),
            mode: Mode::Normal,
            fault_rate: 0.0,
            nonce_uses: BTreeMap::new(),
            link_actions: HashMap::new(),
            seen_actions: Vec::new(),
            withdrawals: BTreeMap::new(),
            connectors: HashMap::new(),
            payouts: HashMap::new(),
            mempool: Vec::new(),
            post_heights: HashMap::new(),
            write_fault: None,
            base: None,
        };
        world.add_funds(balance);
        Arc::new(world.into())
    }

    pub fn get_address(&self) -> Address {
        self.keys.get_address()
    }

    pub fn get_tip(&self) -> BaseHeight {
        BaseHeight(self.network.chain.blocks.len() as u32 - 1)
    }

    pub fn get_account(&self) -> tovana_ledger::Account {
        self.network.state.get_account(&self.get_address())
    }

    pub fn has_quorum(&self) -> bool {
        !matches!(self.mode, Mode::Outage { .. })
    }

    pub fn has_forced_imports(&self) -> bool {
        self.network.state.get_logged_height() < self.network.get_height()
    }

    pub fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_rate)
    }

    /// Returns how often the ledger has debited the wallet for `terms`, whose payee has no others.
    pub fn count_executions(&self, terms: &Terms) -> usize {
        match terms.payee {
            Payee::Account(address) => {
                (self.network.state.get_account(&address).balance.0 / terms.amount.0) as usize
            }
            Payee::Base(key) => {
                self.withdrawals.values().filter(|it| it.destination == key).count()
            }
        }
    }

    /// Returns how often the payee has received `terms`.
    pub fn count_payments(&self, terms: &Terms) -> usize {
        let Payee::Base(key) = terms.payee else { return self.count_executions(terms) };
        self.payouts.values().filter(|(withdrawal, ..)| withdrawal.destination == key).count()
    }

    pub fn add_funds(&mut self, amount: u64) {
        let action = Action::Transfer { recipient: self.get_address(), amount: Amount(amount) };
        self.network.execute_action(SPONSOR, action).unwrap();
        self.record_changes();
    }

    /// Executes `signed` in the log, unless it is there already.
    pub fn log_action(&mut self, signed: &SignedAction) -> Result<(), LedgerError> {
        if self.nonce_uses.get(&signed.nonce).is_some_and(|it| it.as_ref() == Some(signed))
            || self.link_actions.get(&(signed.sender, signed.nonce)) == Some(signed)
        {
            return Ok(());
        }
        self.network.execute_operation(&signed.clone().into())?;
        if signed.sender == self.get_address() {
            self.nonce_uses.insert(signed.nonce, Some(signed.clone()));
        } else {
            self.link_actions.insert((signed.sender, signed.nonce), signed.clone());
        }
        self.record_changes();
        Ok(())
    }

    pub fn post_action(&mut self, signed: &SignedAction) -> Txid {
        let transaction = self.network.build_posted(&[signed.clone().into()]);
        self.mempool.push_mut(transaction).compute_txid()
    }

    pub fn create_connector(&mut self, key: OutputKey) {
        let is_spent = |it: &(Connector, _)| self.payouts.contains_key(&it.0.outpoint);
        if self.connectors.get(&key).is_none_or(is_spent) {
            let txid = self
                .network
                .build_spend(&[], vec![TxOut::to_key(key, Amount::ZERO)])
                .compute_txid();
            let connector =
                Connector { outpoint: OutPoint { txid, vout: 0 }, key, amount: Amount::ZERO };
            self.connectors.insert(key, (connector, self.get_tip().next()));
        }
    }

    /// Mines the posts and the Payouts, and imports the blocks that are final.
    pub fn mine_block(&mut self) {
        let (height, mut transactions) = (self.get_tip().next(), std::mem::take(&mut self.mempool));
        self.post_heights.extend(transactions.iter().map(|it| (it.compute_txid(), height)));
        for pending in Vec::from_iter(self.network.state.list_pending_withdrawals()) {
            let (withdrawal, is_fronted) = (pending.withdrawal, self.mode == Mode::Normal);
            let outpoint = withdrawal.connector.outpoint;
            if !self.payouts.contains_key(&outpoint)
                && (pending.is_forced || is_fronted)
                && !self.draw_fault()
            {
                assert!(withdrawal.verify_connector_signature());
                let payout = self
                    .network
                    .build_payout(Actor::Operator(0), std::slice::from_ref(&withdrawal));
                self.payouts.insert(outpoint, (withdrawal, payout.compute_txid(), height));
                transactions.push(payout);
            }
        }
        self.network.chain.append_block(transactions);
        self.base.iter_mut().for_each(|base| base.mine_until(height));
        self.import_blocks(self.genesis.parameters.confirmations - 1);
    }

    fn import_blocks(&mut self, depth: u32) {
        while self.network.get_height().add_blocks(depth) < self.get_tip() {
            let (height, tip, network) =
                (self.network.get_height().next(), self.get_tip(), &mut self.network);
            match self.mode {
                Mode::Outage { since } if tip < since.add_blocks(FORCED_PROGRESS_BLOCKS) => return,
                Mode::Outage { .. } => {
                    Ledger::new(&network.config, &mut network.state, &mut network.chain)
                        .import_block(Origin::ForcedImport(height), height)
                        .unwrap()
                }
                _ => network.execute_segment(Segment::Import(height)).unwrap(),
            }
            self.record_changes();
        }
    }

    fn record_changes(&mut self) {
        for event in self.network.take_events() {
            match event {
                Event::WithdrawalCreated { id, withdrawal } => {
                    _ = self.withdrawals.insert(id.nonce, *withdrawal)
                }
                Event::PostedOperation { operation, error_code: None, .. } => {
                    if let Operation::Signed(signed) = *operation
                        && signed.action.get_transfer().is_some()
                    {
                        self.nonce_uses.insert(signed.nonce, Some(signed));
                    }
                }
                _ => {}
            }
        }
        self.states.push(self.network.state.clone());
    }

    /// A node submits or posts an action that it once received, whatever it answered then.
    pub fn replay_action(&mut self) {
        let (nonce, seen) = (self.get_account().nonce, &self.seen_actions);
        let candidates =
            seen.iter().filter(|it| it.nonce == nonce || it.action.get_withdrawal().is_some());
        let candidates: Vec<_> = candidates.rev().take(8).cloned().collect();
        if !candidates.is_empty() {
            let signed = &candidates[self.rng.random_range(..candidates.len())];
            if self.has_quorum() && self.rng.random_bool(0.6) {
                self.log_action(signed).ok();
            } else {
                self.post_action(signed);
            }
        }
    }

    /// Executes every received action that can still execute, on both routes.
    pub fn replay_all_actions(&mut self) {
        self.add_funds(100_000_000);
        for signed in
            self.seen_actions.clone().iter().filter(|it| it.action.get_withdrawal().is_some())
        {
            self.post_action(signed);
        }
        loop {
            let nonce = self.get_account().nonce;
            let candidates =
                Vec::from_iter(self.seen_actions.iter().filter(|it| it.nonce == nonce).cloned());
            if !candidates.iter().any(|signed| self.log_action(signed).is_ok()) {
                break;
            }
        }
        (0..20).for_each(|_| self.mine_block());
    }

    /// A new committee ends an outage, and uses the nonce of an action that now fails.
    pub fn take_over(&mut self) {
        self.mode = Mode::Normal;
        self.mine_block();
        if self.genesis.get_era() >= Era::Two {
            let takeover = Takeover::new(
                self.network.quorum.header.clone(),
                self.network.state.get_committee(),
            );
            self.network
                .record_takeover(&TakeoverRecord { height: self.network.get_height(), takeover });
            let nonce = self.get_account().nonce;
            for signed in self.seen_actions.clone().into_iter().filter(|it| it.nonce == nonce) {
                self.network.execute_operation(&Operation::SkipAction(signed.into())).ok();
            }
            self.record_changes();
        }
    }

    /// Running processes keep the genesis of the old era.
    pub fn upgrade_era(&mut self) {
        let Some(era) = self.genesis.get_era().get_next().filter(|_| self.has_quorum()) else {
            return;
        };
        self.import_blocks(0);
        self.network.mine_commit_to(era);
        // The ledger ignores a commit that follows the last one too soon.
        self.genesis.era_2 = build_test_era_parameters(self.network.config.rules.get_era());
        self.record_changes();
    }
}
