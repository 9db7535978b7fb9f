//! Golden digests of the outage rules: shared nonces, deferred actions, retries and netting.
//!
//! A later era must not change these rules for an earlier one. The expected digests come from
//! the released rules. Only a change to the generator may replace them, in a commit that
//! changes no rule.

use std::collections::HashMap;

use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE, TestNetwork};
use tovana_ledger::{Ledger, Origin, Queries};
use tovana_protocol::base::Transaction;
use tovana_protocol::{
    Action, Amount, Digest, Domain, Era, Operation, Parameters, Payment, PaymentIdentity,
    PaymentKind, Salt, Segment, SignedAction, Withdrawal, encode,
};
use tovana_simulation::Random;

const SEED_COUNT: u64 = 48;
const OUTAGE_COUNT: usize = 3;

struct History {
    network: TestNetwork,
    random: Random,
    /// The senders are few, so that their payments fund each other.
    user_count: u32,
    /// The next nonce of each user, as the replicas saw it before the outage.
    nonces: HashMap<u32, u64>,
    unpaid_withdrawals: Vec<Withdrawal>,
    digest: Digest,
}

impl History {
    fn new(era: Era, seed: u64) -> Self {
        let parameters = Parameters {
            availability_window: 13,
            max_availability_delay: 13,
            inclusion_timeout: 52,
            epoch_length: 20,
            ..Parameters::default()
        };
        let mut network = TestNetwork::from_era(era, parameters, 4, 1);
        network.fund_genesis();
        let mut random = Random::seed_from_u64(seed);
        Self {
            network,
            user_count: random.random_range(2..12),
            random,
            nonces: HashMap::new(),
            unpaid_withdrawals: Vec::new(),
            digest: Digest::ZERO,
        }
    }

    /// Adds the state, the new events and `error_codes` to the digest.
    fn record_step(&mut self, error_codes: &[&str]) {
        let (root, events) = (self.network.state.compute_root(), self.network.take_events());
        self.digest =
            Digest::hash_value(Domain::StateRoot, &(self.digest, root, events, error_codes));
    }

    fn generate_action(&mut self, sender: Actor, withdrawal_probability: f64) -> Action {
        let recipient = Actor::User(self.random.random_range(0..self.user_count + 3)).get_address();
        let divisor = *[2, 2, 3, 4, 1_000].choose(&mut self.random).unwrap();
        let amount = Amount(STARTING_BALANCE.0 / divisor);
        let kind = if self.random.random_bool(withdrawal_probability) {
            let (withdrawal, _) = self.network.build_withdrawal(sender, amount);
            self.unpaid_withdrawals.push(withdrawal.clone());
            PaymentKind::Withdraw(withdrawal.into())
        } else if self.random.random() {
            return Action::Transfer { recipient, amount };
        } else {
            PaymentKind::Transfer { recipient, amount }
        };
        let identity = match self.random.random_range(0..24) {
            byte @ 0..6 => PaymentIdentity::from_key(Digest([byte; 32])),
            byte => PaymentIdentity::Salt(Salt([byte; 16])),
        };
        Action::Pay(Payment { identity, reference: String::new(), kind }.into())
    }

    /// A posted action mostly has a nonce that a logged one has too, or will have.
    fn generate_operation(&mut self, is_posted: bool) -> Operation {
        let index = self.random.random_range(0..self.user_count);
        let sender = Actor::User(index);
        let action = self.generate_action(sender, if is_posted { 0.8 } else { 0.05 });
        let account_nonce = self.network.state.get_account(&sender.get_address()).nonce;
        let next_nonce = self.nonces.entry(index).or_insert(account_nonce);
        let nonce = *next_nonce + if is_posted { self.random.random_range(0..4) } else { 0 };
        if !is_posted {
            *next_nonce += if self.random.random_bool(0.03) { 2 } else { 1 };
        }
        let network_id = &self.network.config.network_id;
        let signed = SignedAction::sign(network_id, &sender.derive_key(), nonce, action);
        match !is_posted && self.random.random_bool(0.02) {
            true => Operation::SkipAction(signed.into()),
            false => signed.into(),
        }
    }

    fn generate_block(&mut self, max_post_count: usize) -> Vec<Transaction> {
        let mut block = Vec::new();
        for _ in 0..self.random.random_range(0..=max_post_count) {
            let operation = self.generate_operation(true);
            block.push(self.network.build_posted(&[operation]));
        }
        if !self.unpaid_withdrawals.is_empty() && self.random.random_bool(0.3) {
            let index = self.random.random_range(0..self.unpaid_withdrawals.len());
            let withdrawal = self.unpaid_withdrawals.swap_remove(index);
            block.push(self.network.build_payout(Actor::Operator(0), &[withdrawal]));
        }
        block
    }

    fn force_import(&mut self, max_post_count: usize) {
        let (block, network) = (self.generate_block(max_post_count), &mut self.network);
        let height = network.chain.append_block(block);
        let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
        ledger.import_block(Origin::ForcedImport(height), height).unwrap();
        self.record_step(&[]);
    }

    fn log_operations(&mut self, count: usize) {
        let operations = (0..count).map(|_| encode(&self.generate_operation(false))).collect();
        let errors = self.network.log_segment(Segment::Operations(operations));
        self.record_step(&Vec::from_iter(errors.iter().map(|error| error.get_code())));
    }

    /// Forced imports overtake a log, which then executes and goes on with new operations.
    fn run_outage(&mut self) {
        self.nonces.clear();
        let max_post_count = *[1, 3, 40].choose(&mut self.random).unwrap();
        (0..self.random.random_range(1..5)).for_each(|_| self.force_import(max_post_count));
        (0..self.random.random_range(0..25)).for_each(|_| self.force_import(0));
        let max_operation_count = *[4, 20, 256].choose(&mut self.random).unwrap();
        for _ in 0..self.random.random_range(1..4) {
            let count = self.random.random_range(1..=max_operation_count);
            self.log_operations(count);
            (0..self.random.random_range(0..2)).for_each(|_| self.force_import(1));
        }
        let timeout = self.network.config.parameters.inclusion_timeout;
        for _ in 0..*[2, 10, timeout + 5].choose(&mut self.random).unwrap() {
            let block = self.generate_block(0);
            self.network.mine_block(block);
            self.record_step(&[]);
            self.nonces.clear();
            self.log_operations(1);
        }
    }
}

fn check_histories(era: Era, expected: &str) {
    let hash_history = |seed| {
        let mut history = History::new(era, seed);
        (0..OUTAGE_COUNT).for_each(|_| history.run_outage());
        format!("{}\n", history.digest)
    };
    let actual: String = (0..SEED_COUNT).map(hash_history).collect();
    assert!(actual == expected, "{era} has changed; the digests are now:\n{actual}");
}

#[test]
fn outages_of_era_2_keep_their_digests() {
    check_histories(Era::Two, include_str!("era_2_outage_digests.hex"));
}

#[test]
fn outages_of_era_3_keep_their_digests() {
    check_histories(Era::Three, include_str!("era_3_outage_digests.hex"));
}
