//! A whole network in memory, for tests of this crate and of the crates above it.
//!
//! The base chain checks nothing and finalizes each block at once. Every execution asserts that
//! the invariant holds and that a failure changed nothing.

mod actor;
mod chain;
mod eras;
mod registry;
mod transactions;
mod upgrade;

use alloc::boxed::Box;
use alloc::vec::Vec;
use alloc::{format, vec};

use tovana_protocol::base::{BlockHash, OutputKey, Tag, Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Address, Allocation, Amount, BaseHeight, DepositPurpose, Era, EraParameters,
    FormatVersion, Genesis, Operation, Parameters, Segment, SignedAction, Vault, encode,
};
use tovana_state::Tree;

pub use self::actor::Actor;
pub use self::chain::TestChain;
pub use self::eras::{build_test_era_parameters, compare_eras};
use crate::schedule::{self, Quorum};
use crate::{
    Config, Event, Ledger, LedgerError, MemberRecord, Origin, Queries, write_genesis_state,
};

/// The number of users that genesis funds.
pub const USER_COUNT: u32 = 8;
/// What each of those users starts with.
pub const STARTING_BALANCE: Amount = Amount(5_000_000_000);

#[derive(Clone)]
pub struct TestNetwork {
    pub genesis: Genesis,
    pub balances: Vec<(Address, Amount)>,
    pub config: Config,
    pub state: Tree,
    pub chain: TestChain,
    /// The log of everything that executed, and the genesis committee that certifies it.
    pub quorum: Quorum,
    /// Whether [`Self::mine_block`] adds a watcher's seal just before each deadline, which is the
    /// default. Forced progress then starts at the same height in every era.
    pub seals_deadlines: bool,
    /// Makes each vault index and funding input unique.
    sequence: u32,
}

impl TestNetwork {
    /// Returns an open ledger with four operators, one watcher and the default parameters.
    pub fn start(era: Era) -> Self {
        let mut network = Self::from_era(era, Parameters::default(), 4, 1);
        network.fund_genesis();
        network
    }

    /// Returns a ledger at genesis, before any funding.
    pub fn from_era(
        era: Era,
        parameters: Parameters,
        operator_count: u32,
        watcher_count: u32,
    ) -> Self {
        let era_2 = build_test_era_parameters(era);
        Self::from_era_parameters(era_2, parameters, operator_count, watcher_count)
    }

    pub fn from_era_parameters(
        era_2: Option<EraParameters>,
        parameters: Parameters,
        operator_count: u32,
        watcher_count: u32,
    ) -> Self {
        let parameters = if era_2.is_some() { parameters.extend_for_era_2() } else { parameters };
        let operators = (0..operator_count).map(Actor::Operator);
        let members = operators.clone().chain((0..watcher_count).map(Actor::Watcher));
        let balances: Vec<_> = (0..USER_COUNT)
            .map(|index| (Actor::User(index).get_address(), STARTING_BALANCE))
            .collect();
        let genesis = Genesis {
            version: FormatVersion::V1,
            base_genesis_hash: BlockHash([0; 32]),
            base_finality_key: OutputKey([0; 32]),
            parameters,
            allocation: Allocation::from_balances(&balances).expect("the balances are small"),
            members: members.map(Actor::build_member).collect(),
            era_2,
            upgrade: None,
        };
        let mut state = Tree::default();
        let config = write_genesis_state(&mut state, &genesis, &balances).expect("invalid genesis");
        let quorum = Quorum::new(&genesis, operators.map(Actor::derive_key).collect());
        Self {
            genesis,
            balances,
            config,
            state,
            chain: TestChain::default(),
            quorum,
            seals_deadlines: true,
            sequence: 0,
        }
    }

    /// Deposits every stake and the initial balances.
    pub fn fund_genesis(&mut self) {
        for member in self.genesis.members.clone() {
            let stake = self.config.parameters.get_stake(member.role);
            self.deposit_for(member.address, stake, DepositPurpose::Stake);
        }
        while !self.state.is_open() {
            let unfunded = self.state.get_totals().unfunded_allocation;
            let amount = unfunded.min(self.config.parameters.max_vault_amount);
            self.deposit_for(Address([0; 32]), amount, DepositPurpose::Allocation);
        }
        self.take_events();
    }

    pub fn get_height(&self) -> BaseHeight {
        self.state.get_imported_height()
    }

    pub fn get_balance(&self, actor: Actor) -> Amount {
        self.state.get_account(&actor.get_address()).balance
    }

    pub fn get_member(&self, actor: Actor) -> MemberRecord {
        self.state.get_member(&actor.get_address()).expect("the actor is not a member")
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        core::mem::take(&mut self.chain.events)
    }

    /// Signs `action` with the actor's next nonce.
    pub fn sign_action(&self, actor: Actor, action: Action) -> Operation {
        let nonce = self.state.get_account(&actor.get_address()).nonce;
        SignedAction::sign(&self.config.network_id, &actor.derive_key(), nonce, action).into()
    }

    pub fn execute_action(&mut self, actor: Actor, action: Action) -> Result<(), LedgerError> {
        self.execute_operation(&self.sign_action(actor, action))
    }

    pub fn execute_operation(&mut self, operation: &Operation) -> Result<(), LedgerError> {
        self.execute_segment(Segment::Operations(vec![encode(operation)]))
    }

    /// Executes an import or one operation, and appends it to the log if it succeeds.
    pub fn execute_segment(&mut self, segment: Segment) -> Result<(), LedgerError> {
        let (previous_state, event_count) = (self.state.clone(), self.chain.events.len());
        let mut ledger = Ledger::new(&self.config, &mut self.state, &mut self.chain);
        let origin = Origin::Segment(self.quorum.header.segment_count);
        let result = match &segment {
            Segment::Import(height) => ledger.import_block(origin, *height),
            Segment::Operations(operations) => operations.iter().try_for_each(|bytes| {
                let operation =
                    Operation::decode(bytes).map_err(LedgerError::MalformedOperation)?;
                ledger.execute_operation(origin, &operation)
            }),
        };
        if let Err(error) = result {
            let message = format!("a step that failed with \"{error}\" had an effect");
            assert_eq!(self.state.compute_root(), previous_state.compute_root(), "{message}");
            assert_eq!(self.chain.events.len(), event_count, "{message}");
            return Err(error);
        }
        let totals = self.state.get_totals();
        assert!(totals.is_balanced(), "the invariant is broken: {totals:?}");
        self.adopt_rules();
        self.quorum.append_segment(segment);
        Ok(())
    }

    /// Appends a segment whether or not it succeeds, as a colluding quorum may. Returns its errors.
    pub fn log_segment(&mut self, segment: Segment) -> Vec<LedgerError> {
        let mut ledger = Ledger::new(&self.config, &mut self.state, &mut self.chain);
        let failures = ledger.execute_segment(self.quorum.header.segment_count, &segment);
        self.adopt_rules();
        self.quorum.append_segment(segment);
        failures.into_iter().map(|(_, error)| error).collect()
    }

    /// Follows the state's rules, which the import of a commit changes.
    pub fn adopt_rules(&mut self) {
        self.config = self.state.get_config();
        self.quorum.rules = self.config.rules;
    }

    pub fn mine_tag(&mut self, tag: &Tag) -> TransactionPosition {
        let transaction = self.build_tagged(Vec::new(), tag);
        self.mine_block(vec![transaction])
    }

    pub fn mine_blocks(&mut self, block_count: u32) {
        self.mine_until(self.get_height().add_blocks(block_count));
    }

    /// Mines and imports one block. Returns the position of its first transaction.
    pub fn mine_block(&mut self, mut transactions: Vec<Transaction>) -> TransactionPosition {
        transactions.extend(self.seals_deadlines.then(|| self.build_due_seal()).flatten());
        let height = self.chain.append_block(transactions);
        self.execute_segment(Segment::Import(height)).expect("an earlier block is not imported");
        TransactionPosition { height, index: 1 }
    }

    pub fn mine_until(&mut self, height: BaseHeight) {
        while self.get_height() < height {
            self.mine_block(Vec::new());
        }
    }

    /// Adds `record` to the schedule, as if a block had admitted it.
    pub fn record_takeover(&mut self, record: &schedule::TakeoverRecord) {
        schedule::takeover::record_takeover(&mut self.state, record);
    }

    /// Mines a checkpoint of the whole log.
    pub fn post_checkpoint(&mut self) {
        let start = schedule::get_admitted_position(&self.state).log.get_leaf_count();
        self.mine_tag(&Tag::Checkpoint(Box::new(self.quorum.sign_checkpoint(start))));
    }

    /// Mines blocks until everything that has executed so far is settled.
    pub fn settle_log(&mut self) {
        let last_segment = Origin::Segment(self.quorum.header.segment_count - 1);
        self.post_checkpoint();
        let limit = self.get_height().add_blocks(2 * self.config.parameters.availability_window);
        while !schedule::get_progress(&self.state).has_settled(last_segment) {
            assert!(self.get_height() < limit, "the checkpoint did not settle by height {limit}");
            self.mine_block(Vec::new());
        }
    }

    /// Registers, mines and credits a vault.
    pub fn deposit(&mut self, recipient: Actor, amount: Amount) -> Vault {
        self.deposit_for(recipient.get_address(), amount, DepositPurpose::Balance)
    }

    fn deposit_for(
        &mut self,
        recipient: Address,
        amount: Amount,
        purpose: DepositPurpose,
    ) -> Vault {
        let (vault, transaction) = self.build_deposit(recipient, amount, purpose);
        let certificate = self.certify_vault(&vault, &self.list_seated_actors(), self.get_height());
        self.execute_operation(&certificate).expect("the vault was not registered");
        self.mine_block(vec![transaction]);
        vault
    }

    pub fn list_seated_actors(&self) -> Vec<Actor> {
        let seated = self.state.list_members().filter(MemberRecord::has_seat);
        seated.map(|record| Actor::from_member(&record.member)).collect()
    }
}
