//! What a coalition can do, and the honest members' turnover and defence. A refused action is a no-op.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tovana_ledger::testkit::Actor::{self, Operator};
use tovana_ledger::{Queries, VaultRecord, VaultStatus};
use tovana_protocol::base::Transaction;
use tovana_protocol::{
    Action, Amount, DepositPurpose, MAX_REDEEM_VAULTS, Operation, Vault, VaultIndex,
};

use super::{HONEST_WATCHER, History};

const CHECKPOINT_INTERVAL_BLOCKS: u32 = 32;

impl History {
    pub fn run_action(&mut self) {
        let (actor, member) = (self.choose_faulty_actor(), self.choose_member());
        let claimants = self.coalition.values().filter(|actor| self.members.contains(actor));
        let claimant = *claimants.choose(&mut self.random).unwrap();
        match self.random.random_range(0..24) {
            0..3 => {
                let amount = self.choose_amount();
                self.deposit_funds(actor, amount);
            }
            3..6 => self.redeem_and_claim(claimant),
            6..9 => self.close_claims(),
            9..11 => self.start_withdrawal(actor),
            11..13 => self.resolve_withdrawals(actor),
            13 if self.network.get_height().0 >= self.first_theft_height => {
                match self.random.random_bool(0.8) {
                    true => self.claim_falsely(claimant),
                    false => self.leave_and_claim_falsely(claimant),
                }
            }
            14..16 => self.mine_challenges(actor, member),
            16 => self.challenge_cheaters(),
            17 => self.mine_forfeits(),
            18..20 if member != HONEST_WATCHER => {
                self.try_action(member, Action::Leave);
                self.admit_newcomer();
            }
            20 => self
                .members
                .clone()
                .iter()
                .for_each(|it| self.try_action(*it, Action::ReleaseStake)),
            21 => {
                let (recipient, amount) = (self.choose_faulty_actor(), self.choose_amount());
                self.try_action(
                    actor,
                    Action::Transfer { recipient: recipient.get_address(), amount },
                );
            }
            22 => {
                self.network.mine_renewal(actor);
                self.try_action(actor, Action::BondWatcher { endpoint: actor.build_endpoint() });
            }
            _ => {
                let block_count = 1 << self.random.random_range(0..9);
                self.wait_for_blocks(block_count);
            }
        }
        self.post_checkpoint();
    }

    /// Names the ledger's committee, which then signs the next checkpoint.
    fn post_checkpoint(&mut self) {
        let committee = self.network.state.get_committee();
        self.network.quorum.header.next_committee = committee.compute_digest();
        self.network.post_checkpoint();
        let keys = self.members.iter().map(|member| member.derive_key());
        let keys = keys.filter(|key| committee.get_operators().contains(&key.get_address()));
        self.network.quorum.replace_keys(keys.collect());
    }

    fn wait_for_blocks(&mut self, block_count: u32) {
        for _ in 0..block_count.div_ceil(CHECKPOINT_INTERVAL_BLOCKS) {
            self.network.mine_blocks(block_count.min(CHECKPOINT_INTERVAL_BLOCKS));
            self.post_checkpoint();
        }
    }

    fn choose_faulty_actor(&mut self) -> Actor {
        *self.coalition.values().choose(&mut self.random).unwrap()
    }

    fn choose_member(&mut self) -> Actor {
        *self.members.choose(&mut self.random).unwrap()
    }

    fn choose_amount(&mut self) -> Amount {
        Amount(*[1, 10_000, 1_000_000, 2_000_000_000].choose(&mut self.random).unwrap())
    }

    fn try_action(&mut self, actor: Actor, action: Action) {
        let _ = self.network.execute_action(actor, action);
    }

    fn mine_transaction(&mut self, transaction: Transaction) {
        self.network.mine_block(vec![transaction]);
    }

    fn deposit_funds(&mut self, actor: Actor, amount: Amount) {
        let (network, address) = (&mut self.network, actor.get_address());
        let (vault, deposit) = network.build_deposit(address, amount, DepositPurpose::Balance);
        let signers = network.list_seated_actors();
        let certificate = network.certify_vault(&vault, &signers, network.get_height());
        if network.execute_operation(&certificate).is_ok() {
            self.mine_transaction(deposit);
            self.vaults.push(vault);
            if self.coalition.contains_key(&address) {
                self.base_balance -= i128::from(amount.0);
            }
        }
    }

    fn redeem_vault(&mut self, actor: Actor, index: VaultIndex) -> bool {
        self.network.execute_action(actor, Action::Redeem { vault_indexes: vec![index] }).is_ok()
    }

    fn redeem_and_claim(&mut self, actor: Actor) {
        let (max_amount, address) = (self.choose_amount(), actor.get_address());
        self.deposit_funds(actor, max_amount);
        let free = self.network.state.list_free_vaults().filter(|it| it.vault.amount <= max_amount);
        let indexes: Vec<_> = free.map(|it| it.vault.index).take(MAX_REDEEM_VAULTS).collect();
        let mut claims = Vec::new();
        for index in indexes {
            if self.redeem_vault(actor, index) {
                claims.push(self.network.build_claim(actor, index));
            }
        }
        // Some assignments are never claimed, and so keep other stakes locked.
        if !claims.is_empty() && self.random.random_bool(0.9) {
            self.network.settle_log();
            self.network.mine_block(claims);
            let claim_root = self.network.get_member(actor).member.claim_root;
            assert!(
                !self.network.state.has_false_claim(&claim_root),
                "{address} claimed too early"
            );
        }
    }

    /// Repays true Claims, or voids them. A false Claim is never repaid, because a watcher is honest.
    fn close_claims(&mut self) {
        let is_voided = self.random.random_bool(0.3);
        for claim in self.network.state.list_open_claims().collect::<Vec<_>>() {
            let (claimant, index) = (self.coalition[&claim.claimant], claim.vault_index);
            if is_voided {
                let reject = self.network.build_reject(claimant, index);
                self.mine_transaction(reject);
            } else if claim.is_true && self.network.state.is_owed_vault(claim.claimant, index) {
                let vault = self.network.state.get_vault(index).unwrap().vault;
                self.mine_transaction(self.network.build_repay(claimant, &vault));
            }
        }
    }

    fn claim_falsely(&mut self, actor: Actor) {
        let (state, address) = (self.network.state.clone(), actor.get_address());
        let Some(record) = state.get_member(&address) else { return };
        let count = self.random.random_range(1..=self.vaults.len());
        let vaults: Vec<_> = self.vaults.sample(&mut self.random, count).cloned().collect();
        for Vault { index, .. } in vaults {
            let VaultRecord { status, signer_set, .. } = state.get_vault(index).unwrap();
            if state.has_claimed(&record.member.claim_root, index)
                || state.is_owed_vault(address, index)
            {
                continue;
            }
            self.mine_transaction(self.network.build_claim(actor, index));
            if matches!(status, VaultStatus::Free | VaultStatus::Assigned { .. })
                && state.get_signers(&signer_set).contains(&address)
            {
                self.thieves.insert(address);
            }
        }
    }

    /// A newcomer signs one vault, leaves, and releases what stake it can before it cheats.
    fn leave_and_claim_falsely(&mut self, accomplice: Actor) {
        self.admit_newcomer();
        let leaver = *self.members.last().unwrap();
        if !self.coalition.contains_key(&leaver.get_address()) {
            return;
        }
        self.deposit_funds(accomplice, Amount(1_000_000));
        self.try_action(leaver, Action::Leave);
        if self.random.random() {
            self.redeem_vault(accomplice, self.vaults.last().unwrap().index);
        }
        let block_count = 1 << self.random.random_range(5..13);
        self.wait_for_blocks(block_count);
        self.try_action(leaver, Action::ReleaseStake);
        self.claim_falsely(leaver);
    }

    /// No honest operator fronts it, as when the coalition stalls the side chain.
    fn start_withdrawal(&mut self, actor: Actor) {
        let amount = self.choose_amount();
        let (withdrawal, connector) = self.network.build_withdrawal(actor, amount);
        let position = self.network.mine_block(vec![connector]);
        for actor in [actor, self.choose_faulty_actor()] {
            let sender = actor.get_address();
            let nonce = self.network.state.get_account(&sender).nonce;
            self.try_action(actor, Action::Withdraw(withdrawal.clone().into()));
            let proof = Operation::ProveConnector { sender, nonce, position };
            let _ = self.network.execute_operation(&proof);
        }
    }

    /// A Payout goes from the coalition to itself, so it leaves the base balance unchanged.
    fn resolve_withdrawals(&mut self, payer: Actor) {
        let pending = self.network.state.list_pending_withdrawals().choose(&mut self.random);
        let Some(withdrawal) = pending.map(|pending| pending.withdrawal) else { return };
        let spend = match self.random.random_bool(0.8) {
            true => self.network.build_payout(payer, &[withdrawal]),
            false => self.network.build_spend(&[withdrawal.connector.outpoint], Vec::new()),
        };
        self.mine_transaction(spend);
    }

    /// Root bonds are left out: they return to the coalition, or go to an honest claimant.
    fn mine_challenges(&mut self, challenger: Actor, claimant: Actor) {
        let count = *[1, 1, 60].choose(&mut self.random).unwrap();
        let challenges: Vec<_> =
            (0..count).map(|_| self.network.build_challenge(challenger, claimant)).collect();
        self.challenges.extend(challenges.iter().take(2).cloned());
        self.network.mine_block(challenges);
    }

    /// An accomplice is as likely to be first as the honest watcher.
    fn challenge_cheaters(&mut self) {
        for thief in self.thieves.clone() {
            let challengers = [HONEST_WATCHER, self.choose_faulty_actor()];
            let challenger = *challengers.choose(&mut self.random).unwrap();
            self.mine_challenges(challenger, self.coalition[&thief]);
        }
    }

    fn mine_forfeits(&mut self) {
        if !self.thieves.is_empty() && !self.challenges.is_empty() {
            self.wait_for_blocks(self.network.config.parameters.game_timeout);
            let forfeits = self.challenges.drain(..).map(|it| self.network.build_forfeit(&it));
            let forfeits = forfeits.collect();
            self.network.mine_block(forfeits);
        }
    }

    fn admit_newcomer(&mut self) {
        let newcomer = Operator(self.members.len() as u32);
        if self.network.get_balance(newcomer) == Amount::ZERO && self.random.random() {
            self.coalition.insert(newcomer.get_address(), newcomer);
        }
        self.deposit_funds(newcomer, self.network.config.parameters.operator_stake);
        let seated = self.network.list_seated_actors();
        for member in &seated {
            self.network.mine_renewal(*member);
        }
        let approvers =
            if self.network.config.rules.verifies_applicants() { &seated[..] } else { &[] };
        if self
            .network
            .execute_action(newcomer, self.network.build_join(newcomer, approvers))
            .is_ok()
        {
            self.members.push(newcomer);
        }
        self.wait_for_blocks(self.network.config.parameters.epoch_length);
    }
}
