//! The model and the nodes' ledger agree on seeded random histories, with their failures.

use std::collections::{BTreeSet, HashMap};

use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tovana_chain::ToBitcoin;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries as _, schedule};
use tovana_protocol::base::{Tag, Transaction, TransactionPosition, WatcherDemand};
use tovana_protocol::{
    Action, Amount, BaseHeight, DepositPurpose, Operation, Parameters, Segment, Vault, Withdrawal,
    encode,
};

use super::{Chain, Model, Schedule};
use crate::scenarios::build_short_parameters;

const STEP_COUNT: usize = 400;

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
    fn new(seed: u64) -> Self {
        let parameters =
            Parameters { epoch_length: 50, silence_timeout: 1_000, ..build_short_parameters() };
        let mut network = TestNetwork::from_parameters(parameters, 7, 2);
        network.fund_genesis();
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
        match self.rng.random_range(0..32) {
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
                self.submit_action(actor, Action::Redeem { vault_indexes: vec![vault.index] });
                let assignee = self.network.state.get_vault(vault.index)?.status.get_assignee();
                if assignee == Some(actor.get_address()) || self.rng.random_bool(0.05) {
                    self.redemptions.push((actor, vault));
                }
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
                self.network.mine_block(challenges.into());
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
                approvers.retain(|it| matches!(actor, Actor::Watcher(_)) && *it != other);
                self.submit_action(actor, self.network.build_join(actor, &approvers));
            }
            25 => {
                self.submit_action(actor, Action::BondWatcher { endpoint: actor.build_endpoint() })
            }
            26 => self.submit_operation(Operation::Heartbeat(self.network.sign_renewal(actor))),
            27 => {
                self.network.mine_tag(&Tag::LeaseRenewal(self.network.sign_renewal(actor)));
            }
            28 => self.generate_demand()?,
            _ => self.network.mine_blocks(self.rng.random_range(1..60)),
        }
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
        let (withdrawal, creator) = self.network.build_withdrawal(owner, amount);
        let (position, sender) = (self.mine_transaction(creator), owner.get_address());
        if self.rng.random_bool(0.2) {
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

    /// Demands the oldest pending checkpoint, and posts its data half of the time.
    fn generate_demand(&mut self) -> Option<()> {
        self.network.post_checkpoint();
        let checkpoint = schedule::list_pending_checkpoints(&self.network.state).next()?;
        let (key, index) = (Actor::Watcher(0).derive_key(), checkpoint.index);
        let demand = WatcherDemand::sign(&self.network.config.network_id, &key, index, index);
        self.network.mine_tag(&Tag::WatcherDemand(demand));
        if self.rng.random() {
            for post in self.network.quorum.build_posts(index, checkpoint.get_segment_range()) {
                self.network.mine_tag(&Tag::PostedSegments(post));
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
fn compare_history(seed: u64) -> BTreeSet<String> {
    let mut generator = Generator::new(seed);
    let generate_state = |_| {
        generator.generate_step();
        (generator.network.quorum.segments.len(), generator.network.state.clone())
    };
    let states: Vec<_> = (0..STEP_COUNT).map(generate_state).collect();
    let (chain, network) = (generator.build_chain(), &generator.network);
    let (schedule, balances) =
        (Schedule::compute(&network.genesis, &chain), HashMap::from_iter(network.balances.clone()));
    let mut model = Model::new(&network.genesis, &balances, &chain, &schedule);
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
        assert_eq!(*model.get_committee(), state.get_committee(), "{context}");
        let (step, expected) =
            (schedule.steps[model.height.0 as usize], schedule::get_progress(&state));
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
fn model_agrees_with_the_ledger_on_random_histories() {
    let events: BTreeSet<_> = (0..24).into_par_iter().flat_map(compare_history).collect();
    for name in [
        "AssignmentRestored",
        "ChallengerRewarded",
        "ChannelBondForfeited",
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
