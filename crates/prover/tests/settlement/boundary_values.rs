//! Random histories of correctly signed operations and tags whose fields have boundary values.
//! The guest has 32-bit pointers, so a conversion or an allocation could fail there alone.

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::{
    DemandGrant, LeaseRenewal, Tag, Transaction, TransactionPosition, TxOut, WatcherDemand,
};
use tovana_protocol::{
    Action, Address, Amount, Application, BaseHeight, DepositPurpose, Endpoint, Era,
    MAX_OPERATION_BYTES, Operation, Parameters, Segment, SignedAction, VaultIndex, Withdrawal,
    decode, encode,
};

use crate::scenarios::{INCLUSION_TIMEOUT, WATCHER, WINDOW};

struct Generator {
    network: TestNetwork,
    random: ChaCha8Rng,
    withdrawals: Vec<(Address, u64, Withdrawal)>,
    pending_transactions: Vec<Transaction>,
}

impl Generator {
    /// Returns `typical`, or in one of five calls a value at which some integer type overflows.
    fn choose_integer(&mut self, typical: u64) -> u64 {
        let edges =
            [0, 1, typical + 1, (1 << 30) - 1, 1 << 30, (1 << 32) - 1, 1 << 32, 1 << 63, u64::MAX];
        if self.random.random_ratio(4, 5) {
            typical
        } else {
            *edges.choose(&mut self.random).unwrap()
        }
    }

    fn choose_actor(&mut self) -> Actor {
        let index = self.random.random_range(0..4);
        *[
            Actor::Operator(index),
            Actor::Watcher(index / 2),
            Actor::User(index),
            Actor::User(index + 4),
        ]
        .choose(&mut self.random)
        .unwrap()
    }

    /// Matches by address, because a mutated `Join` may have registered other keys.
    fn list_seated_actors(&self) -> Vec<Actor> {
        let actors = (0..8).flat_map(|index| {
            [Actor::Operator, Actor::Watcher, Actor::User].map(|kind| kind(index))
        });
        let find_member = |actor: &Actor| self.network.state.get_member(&actor.get_address());
        actors.filter(|actor| find_member(actor).is_some_and(|record| record.has_seat())).collect()
    }

    fn choose_vault_index(&mut self) -> VaultIndex {
        let state = &self.network.state;
        let vaults = state.list_free_vaults().chain(state.list_assigned_vaults());
        let typical = vaults.choose(&mut self.random).map_or(0, |record| record.vault.index.0);
        VaultIndex(self.choose_integer(typical.into()) as u32)
    }

    fn choose_height(&mut self, offset: u32) -> BaseHeight {
        BaseHeight(self.choose_integer((self.network.get_height().0 + offset).into()) as u32)
    }

    fn choose_endpoint(&mut self) -> Endpoint {
        let length = *[0, 1, 249, 250, 15_000].choose(&mut self.random).unwrap();
        let url = format!(
            "http://{}",
            ["a", "a", "\u{10ffff}"].choose(&mut self.random).unwrap().repeat(length)
        );
        Endpoint { consensus_address: self.random.random::<bool>().then(|| "b".repeat(256)), url }
    }

    fn generate_action(&mut self, actor: Actor) -> Action {
        let amount = Amount(self.choose_integer(1_100_000_000));
        match self.random.random_range(0..12) {
            0 | 1 => Action::Transfer { recipient: self.choose_actor().get_address(), amount },
            2..5 => {
                let amount = Amount(self.choose_integer(900));
                let (mut withdrawal, connector) = self.network.build_withdrawal(actor, amount);
                self.pending_transactions.push(connector);
                withdrawal.fee = Amount(self.choose_integer(withdrawal.fee.0));
                withdrawal.connector_deadline = self.choose_height(4);
                withdrawal.connector.outpoint.vout = self.choose_integer(0) as u32;
                if let Some((.., earlier)) =
                    self.withdrawals.last().filter(|_| self.random.random_ratio(1, 4))
                {
                    withdrawal.connector = earlier.connector;
                }
                let nonce = self.network.state.get_account(&actor.get_address()).nonce;
                self.withdrawals.push((actor.get_address(), nonce, withdrawal.clone()));
                Action::Withdraw(withdrawal.into())
            }
            5 | 6 => {
                let count = *[0, 1, 1, 1, 1, 2, 64, 65].choose(&mut self.random).unwrap();
                Action::Redeem {
                    vault_indexes: (0..count).map(|_| self.choose_vault_index()).collect(),
                }
            }
            7 => {
                let member = actor.build_member();
                let digest = member.compute_approval_digest(&self.network.config.network_id);
                let signers = self.list_seated_actors();
                let signers = if matches!(actor, Actor::Watcher(_)) { &signers[..] } else { &[] };
                let approvals = TestNetwork::collect_signatures(signers, &digest);
                Action::Join(
                    Application { member, endpoint: self.choose_endpoint(), approvals }.into(),
                )
            }
            8 => Action::Leave,
            9 => Action::ReleaseStake,
            10 => Action::BondWatcher { endpoint: self.choose_endpoint() },
            _ => Action::Announce { endpoint: self.choose_endpoint() },
        }
    }

    fn generate_operation(&mut self) -> Vec<u8> {
        let (actor, network_id) = (self.choose_actor(), self.network.config.network_id);
        let operation = match self.random.random_range(0..10) {
            0 | 1 => {
                let purposes =
                    [DepositPurpose::Balance, DepositPurpose::Stake, DepositPurpose::Allocation];
                let purpose = *purposes.choose(&mut self.random).unwrap();
                let amount = Amount(self.choose_integer(1_000));
                let (mut vault, deposit) =
                    self.network.build_deposit(actor.get_address(), amount, purpose);
                self.pending_transactions.push(deposit);
                vault.index = VaultIndex(self.choose_integer(vault.index.0.into()) as u32);
                let height = self.choose_height(0);
                self.network.certify_vault(&vault, &self.list_seated_actors(), height)
            }
            2 | 3 if !self.withdrawals.is_empty() => {
                let recent = self.withdrawals.iter().rev().take(4);
                let (sender, nonce, withdrawal) = recent.choose(&mut self.random).unwrap().clone();
                let txid = withdrawal.connector.outpoint.txid;
                let (height, index) = (0..)
                    .zip(&self.network.chain.blocks)
                    .find_map(|(height, block)| {
                        Some((
                            height,
                            block.iter().position(|it| it.compute_txid() == txid)? as u64,
                        ))
                    })
                    .unwrap_or((0, 0));
                let (height, index) =
                    (self.choose_integer(height) as u32, self.choose_integer(index) as u32);
                let position = TransactionPosition { height: BaseHeight(height), index };
                Operation::ProveConnector { sender, nonce, position }
            }
            4 => Operation::Heartbeat(LeaseRenewal::sign(
                &network_id,
                &actor.derive_key(),
                self.choose_height(0),
            )),
            _ => {
                let mut action = self.generate_action(actor);
                if self.random.random_ratio(1, 8) {
                    action = decode(&self.mutate_bytes(encode(&action))).unwrap_or(action);
                }
                let nonce = self.network.state.get_account(&actor.get_address()).nonce;
                SignedAction::sign(&network_id, &actor.derive_key(), nonce, action).into()
            }
        };
        let bytes = encode(&operation);
        if self.random.random_ratio(1, 10) { self.mutate_bytes(bytes) } else { bytes }
    }

    fn mutate_bytes(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        let start = self.random.random_range(0..bytes.len());
        let end = bytes.len().min(start + *[1, 4, 8].choose(&mut self.random).unwrap());
        bytes[start..end].fill(*[0, 0x7f, 0x80, 0xff].choose(&mut self.random).unwrap());
        bytes
    }

    fn generate_tag(&mut self) -> Tag {
        let (actor, network_id) = (self.choose_actor(), self.network.config.network_id);
        let watcher_key = WATCHER.derive_key();
        match self.random.random_range(0..9) {
            0 | 1 => Tag::Operations(
                (0..self.random.random_range(0..4)).map(|_| self.generate_operation()).collect(),
            ),
            2 | 3 => Tag::LeaseRenewal(LeaseRenewal::sign(
                &network_id,
                &watcher_key,
                self.choose_height(1),
            )),
            4 => {
                let (first, last) = (self.choose_integer(3), self.choose_integer(3));
                Tag::WatcherDemand(WatcherDemand::sign(&network_id, &watcher_key, first, last))
            }
            5 => {
                Tag::DemandGrant(DemandGrant::sign(&network_id, &watcher_key, actor.get_address()))
            }
            6 => Tag::PaidDemand { checkpoint_index: self.choose_integer(4) },
            7 => {
                let checkpoint = schedule::list_pending_checkpoints(&self.network.state).next();
                let (index, range) =
                    checkpoint.map_or((0, 0..1), |it| (it.index, it.get_segment_range()));
                let mut post = self.network.quorum.build_posts(index, range).remove(0);
                post.first_segment_index = self.choose_integer(post.first_segment_index);
                Tag::PostedSegments(post)
            }
            _ => {
                let start =
                    schedule::get_admitted_position(&self.network.state).log.get_leaf_count();
                let mut checkpoint = self.network.quorum.sign_checkpoint(start);
                let header = &mut checkpoint.certified_header.header;
                header.segment_count = self.choose_integer(header.segment_count);
                header.byte_count = self.choose_integer(header.byte_count);
                Tag::Checkpoint(checkpoint.into())
            }
        }
    }

    fn generate_transaction(&mut self) -> Transaction {
        let (actor, index) = (self.choose_actor(), self.choose_vault_index());
        let index = VaultIndex(index.0 % (1 << 30));
        let vault = self.network.state.get_vault(index);
        let assignee = vault.as_ref().and_then(|record| record.status.get_assignee());
        let member = assignee.and_then(|address| self.network.state.get_member(&address));
        let claimant = member
            .map(|record| record.member)
            .filter(|member| member.address == actor.get_address());
        let mut transaction = match (self.random.random_range(0..60), vault) {
            (0, _) => self.network.build_claim(actor, index),
            (1..12, _) if claimant.is_some() => self.network.build_claim(actor, index),
            (12..18, Some(record)) if claimant.is_some() => {
                self.network.build_repay(actor, &record.vault)
            }
            (18..22, _) => self.network.build_reject(actor, index),
            (22..26, _) => {
                let claimant = self.choose_actor();
                self.network.build_challenge(actor, claimant)
            }
            (26..36, _) => {
                let recent = self
                    .withdrawals
                    .iter()
                    .rev()
                    .take(5)
                    .map(|(.., withdrawal)| withdrawal.clone());
                let withdrawals = recent.sample(&mut self.random, 2);
                let mut payout = self.network.build_payout(actor, &withdrawals);
                let payment_count = self.choose_integer(2) as u16;
                *payout.outputs.last_mut().unwrap() =
                    Tag::Payout { payer: actor.get_address(), payment_count }.to_output();
                payout
            }
            (36, Some(record)) if self.network.get_height().0 > 80 => {
                self.network.build_spend(&[record.vault.outpoint], vec![TxOut::to_anchor()])
            }
            _ => {
                let tag = self.generate_tag();
                self.network.build_tagged(Vec::new(), &tag)
            }
        };
        if self.random.random_ratio(1, 10) {
            let output = transaction.outputs.last_mut().unwrap();
            output.script = self.mutate_bytes(output.script.clone());
        }
        transaction
    }

    /// Appends a segment whether or not its operations succeed, as a colluding quorum may.
    fn append_operations(&mut self) {
        let mut operations: Vec<_> =
            (0..self.random.random_range(1..4)).map(|_| self.generate_operation()).collect();
        operations.iter_mut().for_each(|bytes| bytes.truncate(MAX_OPERATION_BYTES));
        self.network.log_segment(Segment::Operations(operations));
    }
}

/// Returns a settled history of 100 blocks.
pub fn generate_network(era: Era, seed: u64) -> TestNetwork {
    let parameters = Parameters {
        availability_window: WINDOW,
        max_availability_delay: WINDOW,
        inclusion_timeout: INCLUSION_TIMEOUT,
        certificate_lifetime: INCLUSION_TIMEOUT + 1,
        epoch_length: 7,
        silence_timeout: 25,
        fronting_timeout: 3,
        ..Parameters::default()
    };
    let mut network = TestNetwork::from_era(era, parameters, 4, 1);
    network.fund_genesis();
    let (random, withdrawals, pending_transactions) =
        (ChaCha8Rng::seed_from_u64(seed), Vec::new(), Vec::new());
    let mut generator = Generator { network, random, withdrawals, pending_transactions };
    for _ in 0..100 {
        generator.append_operations();
        let mut block: Vec<_> = (0..generator.random.random_range(0..4))
            .map(|_| generator.generate_transaction())
            .collect();
        block.append(&mut generator.pending_transactions);
        // The base ledger confirms a txid once.
        let mut confirmed: Vec<_> = generator.network.chain.blocks.concat();
        block.retain(|transaction| {
            let is_new = !confirmed.contains(transaction);
            confirmed.push(transaction.clone());
            is_new
        });
        generator.network.mine_block(block);
    }
    let mut network = generator.network;
    network.post_checkpoint();
    network.mine_until(network.get_height().add_blocks(2 * WINDOW + 2));
    network
}
