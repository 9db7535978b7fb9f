//! The model and the nodes' ledger agree on seeded random histories, with their failures.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tovana_chain::ToBitcoin;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Ledger, Origin, Queries as _, schedule};
use tovana_protocol::base::{Tag, Transaction, TransactionPosition, TxOut, WatcherDemand};
use tovana_protocol::registry::{Change, RegistryTag};
use tovana_protocol::{
    Action, Amount, AmountRedeem, BaseHeight, DepositConflict, DepositPurpose, Digest, Era,
    MAX_REDEEM_VAULTS, Operation, Parameters, Payment, PaymentIdentity, PaymentKind, Proposal,
    Salt, Segment, SignedAction, Vault, VaultIndex, Vote, Withdrawal, encode,
};

use super::{Chain, Model};
use crate::scenarios::build_short_parameters;

const STEP_COUNT: usize = 400;
/// These histories also wait for assignments to expire, which takes tens of thousands of blocks.
const EXPIRY_SEEDS: Range<u64> = 24..28;

struct Generator {
    network: TestNetwork,
    rng: ChaCha8Rng,
    actors: Vec<Actor>,
    vaults: Vec<Vault>,
    redemptions: Vec<(Actor, Vault)>,
    claims: Vec<(Actor, Vault)>,
    withdrawals: Vec<Withdrawal>,
    failed_segments: BTreeSet<u64>,
}

impl Generator {
    fn new(era: Era, seed: u64) -> Self {
        let parameters =
            Parameters { epoch_length: 50, silence_timeout: 1_000, ..build_short_parameters() };
        let mut network = TestNetwork::from_era(era, parameters, 7, 2);
        network.fund_genesis();
        // In the other histories, forced progress waits for a random seal.
        network.seals_deadlines = seed.is_multiple_of(2) || EXPIRY_SEEDS.contains(&seed);
        let members = (0..10).map(Actor::Operator).chain((0..3).map(Actor::Watcher));
        let actors: Vec<_> = members.chain((0..2).map(Actor::User)).collect();
        for actor in actors.iter().cycle().take(2 * actors.len()) {
            network.deposit(*actor, network.genesis.parameters.max_vault_amount);
        }
        let (vaults, redemptions, claims, withdrawals, failed_segments) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { network, rng, actors, vaults, redemptions, claims, withdrawals, failed_segments }
    }

    fn submit_operation(&mut self, operation: Operation) {
        let index = self.network.quorum.header.segment_count;
        if self.rng.random_bool(0.1) {
            let posted = self.network.build_posted(&[operation]);
            self.mine_transaction(posted);
        } else if !self
            .network
            .log_segment(Segment::Operations(vec![encode(&operation)]))
            .is_empty()
        {
            self.failed_segments.insert(index);
        }
    }

    fn submit_action(&mut self, actor: Actor, action: Action) {
        self.submit_operation(self.network.sign_action(actor, action));
    }

    fn mine_transaction(&mut self, transaction: Transaction) -> TransactionPosition {
        self.network.mine_block(vec![transaction])
    }

    fn generate_step(&mut self) -> Option<()> {
        let (actor, other) =
            (*self.actors.choose(&mut self.rng)?, *self.actors.choose(&mut self.rng)?);
        let amount = Amount(self.rng.random_range(0..10) * 1_000_000);
        if self.network.config.rules.get_era() > Era::One && self.rng.random_bool(0.3) {
            self.generate_watcher_tags(actor, other);
        }
        if self.network.config.rules.get_era() >= Era::Three && self.rng.random_bool(0.1) {
            self.generate_seal(actor);
            self.generate_failures(other);
        }
        match self.rng.random_range(0..42) {
            0 => self
                .submit_action(actor, Action::Transfer { recipient: other.get_address(), amount }),
            1..6 => self.generate_deposit(actor, other, amount),
            6..9 => self.generate_withdrawal(actor, amount),
            9..11 => {
                let withdrawal = self.withdrawals.pop()?;
                let (connector, payment) =
                    (withdrawal.connector.outpoint, withdrawal.build_payment()?);
                let spender = match self.rng.random_range(0..4) {
                    0 => self.network.build_spend(&[connector], Vec::new()),
                    1 => self.network.build_spend(&[connector], vec![payment]),
                    _ => self.network.build_payout(actor, &[withdrawal]),
                };
                self.mine_transaction(spender);
            }
            11..14 => {
                let vault = self.vaults.choose(&mut self.rng)?.clone();
                let mut vault_indexes = vec![vault.index];
                if self.rng.random_bool(0.2) {
                    vault_indexes.push(self.vaults.choose(&mut self.rng)?.index);
                }
                self.submit_action(actor, Action::Redeem { vault_indexes });
                let assignee = self.network.state.get_vault(vault.index)?.status.get_assignee();
                if assignee == Some(actor.get_address()) || self.rng.random_bool(0.05) {
                    self.redemptions.push((actor, vault));
                }
            }
            14..16
                if self.network.config.rules.get_era() > Era::One && self.rng.random_bool(0.3) =>
            {
                let (assignee, vault) = self.redemptions.pop()?;
                let payee = if self.rng.random_bool(0.97) { assignee } else { other };
                self.mine_transaction(self.network.build_release(payee, &[vault]));
            }
            14..16 => {
                let (claimant, vault) = self.redemptions.pop()?;
                self.network.post_checkpoint();
                // One Claim in eight comes a block before its Redeem settles.
                let window = self.network.genesis.parameters.availability_window;
                self.network.mine_blocks(window - 1 - u32::from(self.rng.random_ratio(1, 8)));
                self.mine_transaction(self.network.build_claim(claimant, vault.index));
                self.claims.push((claimant, vault));
            }
            16..18 => {
                let (claimant, vault) = self.claims.pop()?;
                let challenges =
                    [actor, other].map(|it| self.network.build_challenge(it, claimant));
                self.network.mine_block(challenges.to_vec());
                if self.rng.random() {
                    let timeout = self.network.genesis.parameters.game_timeout;
                    self.network.mine_blocks(timeout - 1 - u32::from(self.rng.random_ratio(1, 8)));
                    self.network
                        .mine_block(challenges.map(|it| self.network.build_forfeit(&it)).into());
                }
                let spender = match self.rng.random_range(0..40) {
                    0 => self.network.build_spend(&[vault.outpoint], Vec::new()),
                    1..14 => self.network.build_reject(claimant, vault.index),
                    _ => self.network.build_repay(claimant, &vault),
                };
                self.mine_transaction(spender);
            }
            18 => self.submit_action(actor, Action::Leave),
            19..22 => self.submit_action(actor, Action::ReleaseStake),
            22..25 => {
                let mut approvers = self.network.list_seated_actors();
                approvers.retain(|it| *it != other);
                if !matches!(actor, Actor::Watcher(_)) {
                    let max_count =
                        if self.network.config.rules.get_era() > Era::One { 8 } else { 0 };
                    approvers.truncate(self.rng.random_range(0..=max_count));
                }
                self.submit_action(actor, self.network.build_join(actor, &approvers));
            }
            25 => {
                if self.network.config.rules.get_era() > Era::One && self.rng.random() {
                    self.network.mine_renewal(actor);
                }
                self.submit_action(actor, Action::BondWatcher { endpoint: actor.build_endpoint() })
            }
            26 => self.submit_operation(Operation::Heartbeat(self.network.sign_renewal(actor))),
            27 => {
                self.network.mine_tag(&Tag::LeaseRenewal(self.network.sign_renewal(actor)));
            }
            28 => self.generate_demand()?,
            29..31 => self.generate_payment(actor, amount),
            31 => self.generate_exits(actor, other, amount),
            32..34 => self.generate_unfunded_vault(actor, amount),
            34 if self.rng.random_bool(0.3) => {
                let [first, second] =
                    [0, 1].map(|parent_view| Proposal { parent_view, header_digest: Digest::ZERO });
                let vote = *[Vote::Finalize(second), Vote::Notarize(second), Vote::Nullify]
                    .choose(&mut self.rng)?;
                let voters = [actor, other, Actor::Operator(0)]
                    .into_iter()
                    .take(self.rng.random_range(1..4));
                let mut evidence: Vec<_> = voters
                    .map(|it| self.network.build_equivocation(it, [Vote::Finalize(first), vote]))
                    .collect();
                evidence.sort_by_key(|entry| entry.operator);
                self.submit_operation(Operation::ReportEquivocation(evidence));
            }
            35 => {
                for index in 0..self.rng.random_range(3..8) {
                    self.network.mine_tag(&Tag::LeaseRenewal(
                        self.network.sign_renewal(Actor::Operator(index)),
                    ));
                }
            }
            41 if self.network.config.rules.get_era() > Era::One => {
                self.generate_amount_redeems(actor)?
            }
            36..38 => self.generate_checkpoints(),
            _ => self.network.mine_blocks(self.rng.random_range(1..60)),
        }
        Some(())
    }

    fn generate_watcher_tags(&mut self, actor: Actor, absent: Actor) {
        let (network, address) = (&mut self.network, actor.get_address());
        let registry = schedule::get_registry(&network.state);
        let present = Vec::from_iter(self.actors.iter().copied().filter(|it| *it != absent));
        let watchers = present.iter().filter(|it| registry.get_entry(&it.get_address()).is_some());
        let last_checkpoint = schedule::list_pending_checkpoints(&network.state).last();
        let block = match (self.rng.random_range(0..8), actor, last_checkpoint) {
            (0..3, Actor::Watcher(_), _) => {
                let changes = [
                    Change::Admit(address),
                    Change::Retire(address),
                    Change::PassOver { survivor: address },
                ];
                vec![
                    network
                        .build_registry_change(*changes.choose(&mut self.rng).unwrap(), &present),
                ]
            }
            (0, ..) => {
                let tag = RegistryTag::Announcement(watchers.map(|it| it.get_address()).collect());
                vec![network.build_registry_post(tag, Amount::ZERO)]
            }
            (1..6, _, Some(last)) => {
                watchers.map(|it| network.build_attestation(*it, &last)).collect()
            }
            _ => vec![network.build_renewal(actor)],
        };
        network.mine_block(block);
    }

    /// Seals a height around the youngest that a watcher, or an operator, may seal.
    fn generate_seal(&mut self, signer: Actor) {
        let min_ages = [1, self.network.config.parameters.get_operator_seal_age()];
        let age_blocks = min_ages.choose(&mut self.rng).unwrap() - self.rng.random_range(0..2);
        let height = BaseHeight(self.network.get_height().next().0.saturating_sub(age_blocks));
        let seal = self.network.build_seal(signer, height);
        self.mine_transaction(seal);
    }

    /// Sometimes logs failing Redeems that use up to all of the quota, for the next steps to meet.
    fn generate_failures(&mut self, sender: Actor) {
        let vault_indexes = vec![VaultIndex(u32::MAX); MAX_REDEEM_VAULTS];
        let redeem = encode(&self.network.sign_action(sender, Action::Redeem { vault_indexes }));
        if let Some(&count) = [76, 77, 151, 152, 153].get(self.rng.random_range(0..15)) {
            self.failed_segments.insert(self.network.quorum.header.segment_count);
            self.network.log_segment(Segment::Operations(vec![redeem; count]));
        }
    }

    /// Posts up to more Redeems than one transaction may hold.
    fn generate_amount_redeems(&mut self, claimant: Actor) -> Option<()> {
        let first_counter = self.network.state.get_redeem_counter(&claimant.get_address());
        let (count, mut operations) = (*[1, 1, 100].choose(&mut self.rng)?, Vec::new());
        for counter in (first_counter..).take(count) {
            let redeem = AmountRedeem {
                counter,
                amount: Amount(self.rng.random_range(0..1_000_000 + 15_000_000 / count as u64)),
                vault_indexes: vec![self.vaults.choose(&mut self.rng)?.index],
                min_substitute_amount: Amount(self.rng.random_range(0..3) * 1_500_000),
            };
            let signed = redeem.sign(&self.network.config.network_id, &claimant.derive_key());
            operations.push(Operation::RedeemAmount(signed.into()));
        }
        let posted = self.network.build_posted(&operations);
        self.mine_transaction(posted);
        Some(())
    }

    fn generate_deposit(&mut self, recipient: Actor, absent_signer: Actor, amount: Amount) {
        let (vault, deposit) =
            self.network.build_deposit(recipient.get_address(), amount, DepositPurpose::Balance);
        let mut signers = self.network.list_seated_actors();
        signers.retain(|signer| *signer != absent_signer);
        let certificate = self.network.certify_vault(&vault, &signers, self.network.get_height());
        if self.rng.random() {
            self.submit_operation(certificate.clone());
        }
        self.mine_transaction(deposit);
        self.submit_operation(certificate);
        self.vaults.extend(self.network.state.get_vault(vault.index).map(|record| record.vault));
    }

    fn generate_withdrawal(&mut self, owner: Actor, amount: Amount) {
        let (mut withdrawal, creator) = self.network.build_withdrawal(owner, amount);
        let (position, sender) = (self.mine_transaction(creator), owner.get_address());
        if self.rng.random_bool(0.2) {
            if self.network.config.rules.get_era() >= Era::Three && self.rng.random() {
                // The Payout is in the last block before the withdrawal expires, or in the next.
                let delay_blocks = self.rng.random_range(0..2);
                withdrawal.connector_deadline = self.network.get_height().add_blocks(delay_blocks);
            }
            let payout =
                self.network.build_payout(Actor::Operator(0), std::slice::from_ref(&withdrawal));
            self.mine_transaction(payout);
        } else {
            self.withdrawals.push(withdrawal.clone());
        }
        let nonce = self.network.state.get_account(&sender).nonce;
        for _ in 0..2 {
            self.submit_action(owner, Action::Withdraw(withdrawal.clone().into()));
            if self.rng.random() {
                self.submit_operation(Operation::ProveConnector { sender, nonce, position });
            }
        }
    }

    fn generate_payment(&mut self, sender: Actor, amount: Amount) {
        let kind = if self.rng.random_bool(0.8) {
            PaymentKind::Transfer {
                recipient: Actor::User(self.rng.random_range(0..16)).get_address(),
                amount,
            }
        } else {
            PaymentKind::Withdraw(self.network.build_withdrawal(sender, amount).0.into())
        };
        let identity = match self.rng.random_range(0..4) {
            0 => PaymentIdentity::Salt(Salt([0; 16])),
            byte => PaymentIdentity::from_key(Digest([byte; 32])),
        };
        let reference = "x".repeat(self.rng.random_range(250..258));
        let payment = Payment { identity, reference, kind };
        self.submit_action(sender, Action::Pay(payment.clone().into()));
        if let PaymentIdentity::Key { key, .. } = identity {
            let identity = PaymentIdentity::Key { key, previous: payment.compute_chain_digest() };
            self.submit_action(sender, Action::Pay(Payment { identity, ..payment }.into()));
        }
    }

    /// Posts up to more exits than one transaction may hold, with any nonces. Two senders share
    /// each connector.
    fn generate_exits(&mut self, owner: Actor, other: Actor, amount: Amount) {
        let mut exits = Vec::new();
        for _ in 0..if self.rng.random_bool(0.1) { 50 } else { 1 } {
            let (withdrawal, _) = self.network.build_withdrawal(owner, amount);
            for sender in [owner, other] {
                let (network_id, nonce) =
                    (&self.network.config.network_id, self.rng.random_range(0..200));
                let action = match self.rng.random_bool(0.9) {
                    true => TestNetwork::build_exit(&withdrawal),
                    false => Action::Withdraw(withdrawal.clone().into()),
                };
                exits.push(SignedAction::sign(network_id, &sender.derive_key(), nonce, action));
            }
            if exits.len() == 2 {
                self.withdrawals.push(withdrawal);
            }
        }
        let copy = exits[0].action.clone();
        let posted =
            self.network.build_posted(&Vec::from_iter(exits.into_iter().map(Operation::from)));
        self.mine_transaction(posted);
        self.submit_action(owner, copy);
    }

    fn generate_unfunded_vault(&mut self, recipient: Actor, amount: Amount) {
        let (vault, deposit) =
            self.network.build_deposit(recipient.get_address(), amount, DepositPurpose::Balance);
        let signers = self.network.list_seated_actors();
        self.submit_operation(self.network.certify_vault(
            &vault,
            &signers,
            self.network.get_height(),
        ));
        let input = deposit.inputs[0].previous_output;
        let conflict = self.rng.random_bool(0.9).then_some(input);
        let spender = self.network.build_spend(conflict.as_slice(), Vec::new());
        let (position, deposit) = (self.mine_transaction(spender), deposit.encode());
        let conflict = DepositConflict { vault_index: vault.index, deposit, input, position };
        self.submit_operation(Operation::CancelRegistration(conflict.into()));
    }

    /// Mines two checkpoints in one block, which may declare the work of several heights.
    fn generate_checkpoints(&mut self) {
        let start = schedule::get_admitted_position(&self.network.state).log.get_leaf_count();
        let checkpoints = [(); 2].map(|()| {
            self.network.mine_blocks(1);
            self.network.quorum.header.byte_count += self.rng.random_range(0..50_000_000);
            let checkpoint = self.network.quorum.sign_checkpoint(start);
            self.network.build_tagged(Vec::new(), &Tag::Checkpoint(checkpoint.into()))
        });
        self.network.mine_block(checkpoints.into());
    }

    /// Mines a commit that may lack a signer. If it is valid, sweeps all vaults some steps later,
    /// and one that is funded only after the commit.
    /// Three members in turn redeem some of the same vaults. Later steps collect them in any order.
    fn generate_expiries(&mut self) {
        let config = self.network.config.clone();
        let timeout = config.rules.get_assignment_timeout(&config.parameters).unwrap();
        let vaults = [(); 8].map(|()| self.network.deposit(Actor::User(0), Amount(1_000_000)));
        for (actor, delay_blocks) in (0..).map(Actor::Operator).zip([0, timeout, timeout]) {
            self.network.mine_blocks(delay_blocks);
            for vault in vaults.sample(&mut self.rng, 6) {
                self.submit_action(actor, Action::Redeem { vault_indexes: vec![vault.index] });
                let index = self.rng.random_range(0..=self.redemptions.len());
                self.redemptions.insert(index, (actor, vault.clone()));
            }
        }
        self.vaults.extend(vaults);
        self.network.post_checkpoint();
        self.network.mine_blocks(config.parameters.inclusion_timeout);
    }

    fn generate_upgrade(&mut self) {
        let (recipient, mut signers) =
            (Actor::User(0).get_address(), self.network.list_seated_actors());
        let (vault, deposit) =
            self.network.build_deposit(recipient, Amount(50_000), DepositPurpose::Balance);
        self.submit_operation(self.network.certify_vault(
            &vault,
            &signers,
            self.network.get_height(),
        ));
        signers.retain(|_| self.rng.random_bool(0.95));
        let next_era = self.network.config.rules.get_era().get_next().unwrap_or(Era::NEWEST);
        let commit = self.network.build_commit(self.network.build_terms_for(next_era), &signers);
        let height = self.mine_transaction(commit.clone()).height;
        self.mine_transaction(deposit);
        if schedule::get_era_start(&self.network.state).is_some_and(|it| it.height == height) {
            (0..20).for_each(|_| _ = self.generate_step());
            let (sweep, _) = self.network.build_sweep(&commit, &[vault]);
            self.mine_transaction(sweep);
            self.network.mine_sweeps(&commit);
            self.vaults = self.network.state.list_free_vaults().map(|it| it.vault).collect();
        }
    }

    /// Demands the oldest pending checkpoint, and posts its data half of the time. Otherwise, from
    /// era 3 on, it names prefixes and posts most of their data.
    fn generate_demand(&mut self) -> Option<()> {
        self.network.post_checkpoint();
        let checkpoint = schedule::list_pending_checkpoints(&self.network.state).next()?;
        let (key, index) = (Actor::Watcher(0).derive_key(), checkpoint.index);
        let demand = WatcherDemand::sign(&self.network.config.network_id, &key, index, index);
        let mut demand = self.network.build_tagged(Vec::new(), &Tag::WatcherDemand(demand));
        if index % 2 == 1 {
            let config = &self.network.config;
            let price = checkpoint.compute_demand_price(&config.rules, &config.parameters);
            demand.outputs = checkpoint.build_demand_outputs(price).into();
        }
        self.mine_transaction(demand);
        if self.rng.random() {
            for post in self.network.quorum.build_posts(index, checkpoint.get_segment_range()) {
                let mut post = self.network.build_tagged(Vec::new(), &Tag::PostedSegments(post));
                let change_key = Actor::Watcher(0).build_member().payout_key;
                post.outputs.insert(0, TxOut::to_key(change_key, Amount(1)));
                self.mine_transaction(post);
            }
        } else if self.network.config.rules.get_era() >= Era::Three {
            for _ in 0..3 {
                let segment_count = self.rng.random_range(checkpoint.get_segment_range()) + 1;
                let prefix = self.network.quorum.clone().truncate_log(segment_count);
                for tag in prefix.build_prefix_tags(&checkpoint) {
                    if self.rng.random_bool(0.8) {
                        self.network.mine_tag(&tag);
                    }
                }
            }
        }
        Some(())
    }

    fn build_chain(&self) -> Chain {
        let (mut chain, mut block) =
            (Chain::default(), tovana_base::build_genesis_block(Vec::new()));
        for transactions in &self.network.chain.blocks {
            block.header.prev_blockhash = block.block_hash();
            block.txdata = transactions.iter().map(ToBitcoin::to_bitcoin).collect();
            block.header.merkle_root = block.compute_merkle_root().unwrap();
            chain.append_block(block.clone()).unwrap();
        }
        chain
    }
}

/// Returns the names of the ledger's events.
fn compare_history(era: Era, has_upgrades: bool, seed: u64) -> BTreeSet<String> {
    let mut generator = Generator::new(era, seed);
    let generate_state = |step_index| {
        generator.generate_step();
        if EXPIRY_SEEDS.contains(&seed) && step_index == 0 {
            generator.generate_expiries();
        }
        if has_upgrades && generator.rng.random_ratio(1, 100) {
            generator.generate_upgrade();
        }
        (generator.network.quorum.segments.len(), generator.network.state.clone())
    };
    let states: Vec<_> = (0..STEP_COUNT).map(generate_state).collect();
    let (chain, network) = (generator.build_chain(), &generator.network);
    let balances = HashMap::from_iter(network.balances.clone());
    let mut model = Model::new(&network.genesis, &balances, &chain);
    let addresses: Vec<_> = generator.actors.iter().map(|actor| actor.get_address()).collect();
    for (segment_count, state) in states {
        for segment in &network.quorum.segments[model.segment_count as usize..segment_count] {
            model.execute_segment(segment, false, BaseHeight(u32::MAX));
        }
        let context = format!("seed {seed}, segment_count {segment_count}");
        for address in &addresses {
            let (account, expected) = (model.get_account(address), state.get_account(address));
            assert_eq!(
                (account.balance, account.nonce),
                (expected.balance.0, expected.nonce),
                "{context}"
            );
            let member = model.get_claimants().get(address).map(|it| (it.stake, it.has_seat()));
            assert_eq!(
                member,
                state.get_member(address).map(|it| (it.stake.0, it.has_seat())),
                "{context}"
            );
        }
        let (totals, expected) = (model.compute_totals(), state.get_totals());
        assert_eq!(
            [
                totals.balances,
                totals.stakes,
                totals.reserve,
                totals.pending_withdrawals,
                totals.assigned_vaults,
                totals.unspent_vaults
            ],
            [
                expected.balances,
                expected.stakes,
                expected.reserve,
                expected.pending_withdrawals,
                expected.assigned_vaults,
                expected.vaults
            ],
            "{context}"
        );
        if state.get_config().rules.requires_seals() {
            let expected = schedule::get_sealed_height(&state);
            assert_eq!(model.schedule.sealed_height, expected, "{context}");
        }
        assert_eq!(*model.get_committee(), state.get_committee(), "{context}");
        let (step, expected) =
            (model.schedule.steps[model.height.0 as usize], schedule::get_progress(&state));
        assert_eq!(
            (step.segment_count, step.forced_height, step.is_resumption),
            (
                expected.segment_count,
                expected.forced_height,
                expected.resumed_at == Some(model.height)
            ),
            "{context}"
        );
    }
    let failed_segments: BTreeSet<_> = model.failures.keys().map(|(index, _)| *index).collect();
    assert_eq!(failed_segments, generator.failed_segments, "seed {seed}");
    let events = network.chain.events.iter().map(|event| format!("{event:?}"));
    events.map(|text| text.chars().take_while(char::is_ascii_alphabetic).collect()).collect()
}

#[test]
fn model_agrees_with_the_ledger_of_era_1() {
    compare_histories(Era::One, false);
}

#[test]
fn model_agrees_with_the_ledger_of_era_2() {
    compare_histories(Era::Two, false);
}

#[test]
fn model_agrees_with_the_ledger_of_the_newest_era() {
    compare_histories(Era::NEWEST, false);
}

#[test]
fn model_agrees_with_the_ledger_across_upgrades() {
    compare_histories(Era::One, true);
}

/// Forced imports with exits alternate with logged actions whose nonces are near the account's.
#[test]
fn model_agrees_with_the_ledger_on_overtaken_actions() {
    let (mut generator, user) = (Generator::new(Era::NEWEST, 0), Actor::User(0));
    let (Generator { network, rng, .. }, mut states) = (&mut generator, Vec::new());
    for _ in 0..2_000 {
        let nonce = network.state.get_account(&user.get_address()).nonce + rng.random_range(0..5);
        let mut amount = Amount(rng.random_range(0..4) * 1_000);
        if rng.random_bool(0.1) {
            // Only a later credit funds it.
            amount = amount.saturating_add(network.get_balance(user));
        } else if rng.random_bool(0.3) {
            let credit = Action::Transfer { recipient: user.get_address(), amount: Amount(9_000) };
            let credit = encode(&network.sign_action(Actor::User(1), credit));
            network.log_segment(Segment::Operations(vec![credit]));
        }
        if rng.random_bool(0.05) {
            // Transfers above every balance, of which only cycles execute. Some fill several batches.
            for _ in 0..rng.random_range(1..100) {
                let [sender, recipient] = [(); 2].map(|()| Actor::User(2 * rng.random_range(0..3)));
                let (recipient, amount) = (recipient.get_address(), Amount(1 << 40));
                let transfer = network.sign_action(sender, Action::Transfer { recipient, amount });
                network.log_segment(Segment::Operations(vec![encode(&transfer)]));
            }
        }
        let action = match rng.random() {
            true => TestNetwork::build_exit(&network.build_withdrawal(user, amount).0),
            false => Action::Transfer { recipient: Actor::User(1).get_address(), amount },
        };
        let (network_id, nonce) = (&network.config.network_id, nonce.saturating_sub(2));
        let operation = SignedAction::sign(network_id, &user.derive_key(), nonce, action).into();
        match rng.random_range(0..20) {
            0 => network.mine_blocks(1),
            1..8 => {
                let posted = network.build_posted(&[operation]);
                let height = network.chain.append_block(vec![posted]);
                let mut ledger =
                    Ledger::new(&network.config, &mut network.state, &mut network.chain);
                ledger.import_block(Origin::ForcedImport(height), height).unwrap();
            }
            _ => drop(network.log_segment(Segment::Operations(vec![encode(&operation)]))),
        }
        let account = network.state.get_account(&user.get_address());
        states.push((network.quorum.segments.len(), network.get_height(), account));
    }
    let (chain, network) = (generator.build_chain(), &generator.network);
    let balances = HashMap::from_iter(network.balances.clone());
    let mut model = Model::new(&network.genesis, &balances, &chain);
    for (segment_count, height, expected) in states {
        for segment in &network.quorum.segments[model.segment_count as usize..segment_count] {
            model.execute_segment(segment, false, BaseHeight(u32::MAX));
        }
        model.force_imports(height);
        let account = model.get_account(&user.get_address());
        assert_eq!(
            (account.balance, account.nonce),
            (expected.balance.0, expected.nonce),
            "height {height}"
        );
    }
}

/// Unfunded exits make each pass span several imports, and outlast `inclusion_timeout`.
#[test]
fn model_agrees_with_the_ledger_on_long_passes_skipped_nonces_and_new_recipients() {
    let mut generator = Generator::new(Era::NEWEST, 0);
    let (Generator { network, rng, .. }, mut states) = (&mut generator, Vec::new());
    let (network_id, users) =
        (network.config.network_id, Vec::from_iter((100..130).map(Actor::User)));
    let mut exits = Vec::new();
    for (index, &user) in users.iter().cycle().take(700).enumerate() {
        let amount = Amount(if index % 7 < 2 { 1_000 } else { 1_000_000 });
        let (withdrawal, _) = network.build_withdrawal(user, amount);
        let action = match amount.0 {
            1_000 if rng.random_bool(0.8) => Action::Withdraw(withdrawal.into()),
            _ => TestNetwork::build_exit(&withdrawal),
        };
        let nonce = rng.random_range(0..3);
        exits.push(SignedAction::sign(&network_id, &user.derive_key(), nonce, action).into());
    }
    let posts = exits.chunks(64).map(|exits| network.build_posted(exits)).collect();
    let height = network.chain.append_block(posts);
    let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
    ledger.import_block(Origin::ForcedImport(height), height).unwrap();
    let timeout = network.config.parameters.inclusion_timeout;
    let first_overtaken_index = network.quorum.header.segment_count;
    for block_index in 0..timeout + 10 {
        for _ in 0..if block_index == 0 { 30 } else { 0 } {
            let sender = *users.choose(rng).unwrap();
            let recipient = Actor::User(rng.random_range(120..140)).get_address();
            let nonce = network.state.get_account(&sender.get_address()).nonce.max(2);
            let action = Action::Transfer { recipient, amount: Amount(500) };
            let signed = SignedAction::sign(&network_id, &sender.derive_key(), nonce, action);
            network.log_segment(Segment::Operations(vec![encode(&Operation::from(signed))]));
        }
        if !(20..timeout - 10).contains(&block_index) {
            let recipient = users.choose(rng).unwrap().get_address();
            let credit = Action::Transfer { recipient, amount: Amount(5_000) };
            network.execute_action(Actor::User(1), credit).unwrap();
        }
        network.mine_blocks(1);
        states.push((network.quorum.segments.len(), network.state.clone()));
    }
    assert_eq!(network.state.get_expiry_height(), network.get_height());
    let (chain, network) = (generator.build_chain(), &generator.network);
    let balances = HashMap::from_iter(network.balances.clone());
    let mut model = Model::new(&network.genesis, &balances, &chain);
    let mut segments = network.quorum.segments.iter();
    for (segment_count, state) in states {
        for segment in segments.by_ref().take(segment_count - model.segment_count as usize) {
            if model.segment_count == first_overtaken_index {
                model.force_imports(height);
            }
            model.execute_segment(segment, false, BaseHeight(u32::MAX));
        }
        for address in users.iter().map(|user| user.get_address()) {
            let (actual, expected) = (model.get_account(&address), state.get_account(&address));
            assert_eq!((actual.balance, actual.nonce), (expected.balance.0, expected.nonce));
        }
        let expected_count = model.height.count_blocks_since(state.get_expiry_height());
        assert_eq!(model.compute_totals().forced_import_count, expected_count);
    }
}

#[test]
fn model_skips_only_a_failing_action_after_a_takeover() {
    let (mut generator, user) = (Generator::new(Era::NEWEST, 0), Actor::User(0));
    generator.network.mine_blocks(1);
    let (chain, network) = (generator.build_chain(), &generator.network);
    let balances = HashMap::from_iter(network.balances.clone());
    let mut model = Model::new(&network.genesis, &balances, &chain);
    for segment in &network.quorum.segments {
        model.execute_segment(segment, false, BaseHeight(u32::MAX));
    }
    let initial = model.get_account(&user.get_address());
    let accounts = [(false, 1 << 60), (true, 1), (true, 1 << 60)].map(|(has_takeover, amount)| {
        let recipient = Actor::User(1).get_address();
        let transfer = Action::Transfer { recipient, amount: Amount(amount) };
        let signed = SignedAction::sign(
            &network.config.network_id,
            &user.derive_key(),
            initial.nonce,
            transfer,
        );
        let segment = Segment::Operations(vec![encode(&Operation::SkipAction(signed.into()))]);
        model.schedule.takeover_heights.extend(has_takeover.then_some(model.height));
        model.execute_segment(&segment, false, BaseHeight(u32::MAX));
        model.get_account(&user.get_address())
    });
    assert_eq!(
        accounts,
        [initial, initial, super::Account { nonce: initial.nonce + 1, ..initial }]
    );
}

fn compare_histories(era: Era, has_upgrades: bool) {
    let seed_count = if era == Era::One { EXPIRY_SEEDS.start } else { EXPIRY_SEEDS.end };
    let events: BTreeSet<_> = (0..seed_count)
        .into_par_iter()
        .flat_map(|seed| compare_history(era, has_upgrades, seed))
        .collect();
    assert_eq!(events.contains("ChannelBondForfeited"), era == Era::One);
    assert!(era == Era::One || events.contains("AssignmentExpired"));
    for name in [
        "AssignmentRestored",
        "ChallengerRewarded",
        "CommitteeChanged",
        "MemberSlashed",
        "StakeReleased",
        "StandingWatcherLeft",
        "VaultLost",
        "VaultRepaid",
        "WithdrawalPaid",
        "WithdrawalRefunded",
    ] {
        assert!(events.contains(name), "no history has the event {name}");
    }
}
