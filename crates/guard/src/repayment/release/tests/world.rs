//! The real ledger, policy and joint signing, over a base chain that the ledger imports late.
//!
//! The watcher is the only honest signer. A Release confirms only if its scripts verify.

use std::collections::{BTreeMap, VecDeque};

use tovana_bridge::Release;
use tovana_bridge::joint::{Coordinator, Progress, Signer};
use tovana_keys::{Keys, ToBitcoin, ToProtocol};
use tovana_ledger::schedule::{Quorum, get_progress};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{MemberStatus, Queries, judge_claim, write_genesis_state};
use tovana_protocol::base::{OutPoint, Transaction, TxOut};
use tovana_protocol::graph::repay::build_repay;
use tovana_protocol::{
    Action, Allocation, Amount, DepositPurpose, Digest, Domain, Era, Member, Parameters, Vault,
    VaultIndex,
};

use crate::repayment::release::planner::Spend;
use crate::repayment::release::policy::authorize_release;

pub const HONEST: Actor = Actor::Watcher(0);
pub const COLLUDER: Actor = Actor::Operator(0);
pub const ACTORS: [Actor; 3] = [COLLUDER, Actor::Operator(1), HONEST];
pub const WINDOW_BLOCKS: u32 = 13;
const VAULTS_PER_ACTOR: usize = 4;
const AMOUNT: Amount = Amount(1_000_000);

pub struct World {
    /// Holds the honest signer's settled ledger.
    pub network: TestNetwork,
    /// Each actor has deposited the same number.
    pub vaults: Vec<Vault>,
    unspent: BTreeMap<OutPoint, TxOut>,
    unimported: VecDeque<Transaction>,
    session_count: u64,
}

fn derive_keys(actor: Actor) -> Keys {
    Keys::from_seed(actor.get_address().0)
}

fn build_member(actor: Actor) -> Member {
    let Member { address, role, claim_root, .. } = actor.build_member();
    Member { address, ..derive_keys(actor).build_member(role, claim_root) }
}

impl World {
    pub fn new() -> Self {
        let parameters = Parameters { availability_window: WINDOW_BLOCKS, ..Parameters::default() };
        let mut network = TestNetwork::from_era(Era::NEWEST, parameters, 2, 1);
        network.genesis.members = ACTORS.map(build_member).into();
        network.genesis.allocation = Allocation::from_balances(&[]).unwrap();
        network.state = Default::default();
        network.config = write_genesis_state(&mut network.state, &network.genesis, &[]).unwrap();
        let operator_keys = ACTORS[..2].iter().map(|actor| actor.derive_key());
        network.quorum = Quorum::new(&network.genesis, operator_keys.collect());
        let (vaults, unspent, unimported, session_count) = Default::default();
        let mut world = Self { network, vaults, unspent, unimported, session_count };
        for actor in ACTORS {
            let stake = world.network.config.parameters.get_stake(actor.build_member().role);
            world.deposit(actor, stake, DepositPurpose::Stake);
        }
        for actor in ACTORS.repeat(VAULTS_PER_ACTOR) {
            let vault = world.deposit(actor, AMOUNT, DepositPurpose::Balance);
            world.vaults.push(vault);
        }
        world
    }

    fn deposit(&mut self, recipient: Actor, amount: Amount, purpose: DepositPurpose) -> Vault {
        let (vault, mut deposit) =
            self.network.build_deposit(recipient.get_address(), amount, purpose);
        let key = build_signer_set().get_vault_key();
        deposit.outputs[0] = TxOut::to_key(key, amount);
        let vault =
            Vault { key, outpoint: OutPoint { txid: deposit.compute_txid(), vout: 0 }, ..vault };
        let certificate = self.network.certify_vault(&vault, &ACTORS, self.network.get_height());
        self.network.execute_operation(&certificate).unwrap();
        self.unspent.insert(vault.outpoint, deposit.outputs[0].clone());
        self.network.mine_block(vec![deposit]);
        for actor in ACTORS {
            let leaf_output = TxOut::to_key(self.get_member(actor).claim_key, Amount::ZERO);
            self.unspent.insert(self.compute_leaf(actor, &vault), leaf_output);
        }
        vault
    }

    pub fn get_member(&self, actor: Actor) -> Member {
        self.network.get_member(actor).member
    }

    pub fn compute_leaf(&self, actor: Actor, vault: &Vault) -> OutPoint {
        self.get_member(actor).get_claim_tree().compute_leaf(vault.index).unwrap()
    }

    pub fn find_spend(&self, actor: Actor, vault: &Vault) -> Option<Spend> {
        let outpoints =
            [(vault.outpoint, Spend::Vault), (self.compute_leaf(actor, vault), Spend::Leaf)];
        Some(outpoints.into_iter().find(|(outpoint, _)| !self.unspent.contains_key(outpoint))?.1)
    }

    pub fn redeem_vaults(&mut self, actor: Actor, vaults: &[Vault]) -> bool {
        let vault_indexes = list_indexes(vaults);
        self.network.execute_action(actor, Action::Redeem { vault_indexes }).is_ok()
    }

    pub fn is_claim_true(&self, actor: Actor, vault: &Vault) -> bool {
        let (ledger, tree) = (&self.network.state, self.get_member(actor).get_claim_tree());
        judge_claim(ledger, &tree, vault.index, |origin| get_progress(ledger).has_settled(origin))
    }

    pub fn build_claim(&self, actor: Actor, vault: &Vault) -> Transaction {
        self.get_member(actor)
            .get_claim_tree()
            .build_claim(vault.index, self.compute_leaf(actor, vault))
    }

    pub fn build_repay(&self, actor: Actor, vault: &Vault) -> Transaction {
        let claim_txid = self.build_claim(actor, vault).compute_txid();
        build_repay(
            vault,
            claim_txid,
            &self.get_member(actor),
            self.network.genesis.get_claim_terms(),
        )
    }

    /// Spends only the claim connector.
    pub fn build_reject(&self, actor: Actor, vault: &Vault) -> Transaction {
        Transaction::new(
            self.build_repay(actor, vault).inputs[1..2].to_vec(),
            vec![TxOut::to_anchor()],
        )
    }

    pub fn authorize_release(
        &self,
        actor: Actor,
        indexes: &[VaultIndex],
    ) -> anyhow::Result<Release> {
        let ledger = &self.network.state;
        authorize_release(ledger, get_progress(ledger), actor.get_address(), indexes)
    }

    pub fn sign_release(&mut self, assignee: Actor, release: Release) -> bitcoin::Transaction {
        self.session_count += 1;
        let entropy = Digest::hash_value(Domain::NonceSeed, &self.session_count).0;
        let mut signers = BTreeMap::from(ACTORS.map(|actor| {
            (actor.get_address(), Signer::new(actor.get_address(), &derive_keys(actor).musig))
        }));
        let (groups, address) = (release.get_groups().to_vec(), assignee.get_address());
        let mut coordinator = Coordinator::new(groups.clone());
        loop {
            let responses =
                coordinator.get_requests().clone().into_iter().map(|(signer, request)| {
                    let machine = signers.get_mut(&signer).unwrap();
                    (signer, machine.handle_request(address, groups.clone(), request, entropy))
                });
            match coordinator.process_responses(responses.collect()).unwrap() {
                Progress::Continue(next) => coordinator = next,
                Progress::Signed(signatures) => {
                    return release.sign(signatures, &derive_keys(assignee).claim);
                }
            }
        }
    }

    pub fn confirm_release(&mut self, release: &bitcoin::Transaction) -> bool {
        let spent: Option<Vec<_>> = (release.input.iter())
            .map(|input| Some(self.unspent.get(&input.previous_output.to_protocol())?.to_bitcoin()))
            .collect();
        spent.is_some_and(|spent| tovana_base::verify_scripts(release, &spent).is_ok())
            && self.confirm_transaction(release.to_protocol())
    }

    /// Returns `false`, and changes nothing, unless all inputs are unspent.
    pub fn confirm_transaction(&mut self, transaction: Transaction) -> bool {
        let mut outpoints = transaction.inputs.iter().map(|input| &input.previous_output);
        if !outpoints.all(|outpoint| self.unspent.contains_key(outpoint)) {
            return false;
        }
        self.unspent.retain(|outpoint, _| !transaction.spends_output(*outpoint));
        let txid = transaction.compute_txid();
        self.unspent
            .extend((0..).map(|vout| OutPoint { txid, vout }).zip(transaction.outputs.clone()));
        self.unimported.push_back(transaction);
        true
    }

    /// Imports the oldest transaction, if there is one, and checks the invariants.
    pub fn import_transaction(&mut self) -> bool {
        let Some(transaction) = self.unimported.pop_front() else { return false };
        self.network.mine_block(vec![transaction]);
        assert_ne!(self.network.get_member(HONEST).status, MemberStatus::Slashed);
        assert_eq!(self.network.state.get_totals().lost_vaults, Amount::ZERO);
        true
    }

    /// Imports everything, and checks that each actor holds exactly what it deposited.
    pub fn check_holdings(&mut self) {
        while self.import_transaction() {}
        for actor in ACTORS {
            let (address, payout_key) = (actor.get_address(), self.get_member(actor).payout_key);
            let coins = self.unspent.values().filter(|output| output.get_key() == Some(payout_key));
            let assigned = self.network.state.list_assignments(&address).map(|it| it.vault.amount);
            let amounts = coins.map(|coin| coin.amount).chain(assigned);
            let total = amounts.fold(self.network.get_balance(actor), Amount::saturating_add);
            assert_eq!(total.0, AMOUNT.0 * VAULTS_PER_ACTOR as u64, "holdings of {actor:?}");
        }
    }
}

pub fn build_signer_set() -> tovana_bridge::SignerSet {
    let mut members = ACTORS.map(build_member);
    members.sort_by_key(|member| member.address);
    tovana_bridge::SignerSet::new(members.into()).unwrap()
}

pub fn list_indexes(vaults: &[Vault]) -> Vec<VaultIndex> {
    vaults.iter().map(|vault| vault.index).collect()
}
