//! A coordinator that makes one call at a time, so that anything can happen between two.

use std::collections::BTreeMap;
use std::sync::Arc;

use tovana_bridge::SignerSet;
use tovana_bridge::joint::{self, Group, Progress};
use tovana_bridge::presign::Request;
use tovana_keys::ToProtocol;
use tovana_protocol::base::Transaction;
use tovana_protocol::{
    Address, BaseHeight, Digest, EraParameters, Member, Signature, Vault, VaultIndex, encode,
};
use tovana_upgrade::{Coin, Consent, Inventory, Plan, SweepId, UpgradeError};

use crate::world::{Node, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Pause,
    Join,
    Prepare,
    Authorize,
    Insert,
    SignCommit,
    Finished,
}

pub struct Coordinator {
    pub step: Step,
    /// The node that the step calls next.
    pub node_index: usize,
    /// The node that has certified no earlier vault, and knows only those of the ledger.
    pub graphless_index: Option<usize>,
    pub plan: Option<Plan>,
    /// The vaults whose graphs the members have.
    pub new_vaults: Vec<Vault>,
    pub sweeps: Vec<SweepId>,
    pub sweep_signatures: Vec<Vec<Signature>>,
    /// Of the terms, and later of the commit.
    pub signatures: Vec<Signature>,
    pub start_height: BaseHeight,
    coins: BTreeMap<Address, Coin>,
    inventory: Inventory,
    groups: Vec<Group>,
}

fn build_era_parameters() -> EraParameters {
    EraParameters::new(Digest([1; 32]))
}

pub fn collect_inventory(world: &mut World) -> Result<Inventory, UpgradeError> {
    // Claimants have signed Rejects ahead of the vaults.
    let (proposals, unused_index) = (world.proposals.clone(), VaultIndex(world.next_index.0 + 16));
    world.call_node(0, |_, view| Inventory::collect(view, &proposals, unused_index))
}

impl Coordinator {
    pub fn new(world: &mut World) -> Result<Self, UpgradeError> {
        let mut coins = BTreeMap::new();
        for index in 0..world.nodes.len() {
            let (outpoint, node) = (world.create_coin(), &world.nodes[index]);
            coins.insert(
                node.actor.get_address(),
                Coin { outpoint, key: node.keys.payout.get_output_key() },
            );
        }
        Ok(Self {
            step: Step::Pause,
            node_index: 0,
            graphless_index: None,
            plan: None,
            new_vaults: Vec::new(),
            sweeps: Vec::new(),
            sweep_signatures: Vec::new(),
            signatures: Vec::new(),
            start_height: world.get_height(),
            coins,
            inventory: collect_inventory(world)?,
            groups: Vec::new(),
        })
    }

    pub fn run_until(&mut self, world: &mut World, step: Step) -> Result<(), UpgradeError> {
        while self.step < step {
            self.call_next_node(world)?;
        }
        Ok(())
    }

    pub fn get_commit(&self, world: &World) -> Option<Transaction> {
        let decision = world.nodes.iter().find_map(Node::read_decision)?;
        Some(decision.complete_commit(&self.signatures).unwrap().to_protocol())
    }

    pub fn call_next_node(&mut self, world: &mut World) -> Result<(), UpgradeError> {
        let inventory =
            if self.step == Step::Pause { collect_inventory(world)? } else { Inventory::default() };
        let inventory = match self.step == Step::Pause
            && self.graphless_index == Some(self.node_index)
        {
            true => world
                .call_node(0, |_, view| Inventory::collect(view, &[], inventory.unused_index))?,
            false => inventory,
        };
        let tip = world.get_height();
        world.call_node(
            self.node_index,
            |Node { actor, participant, stored_decision, .. }, view| {
                match self.step {
                    Step::Pause => {
                        let coin = self.coins[&actor.get_address()].outpoint;
                        let consent = Consent { era_parameters: build_era_parameters(), coin };
                        self.inventory.merge_report(participant.pause_signing(
                            consent,
                            self.start_height,
                            inventory,
                        )?);
                    }
                    Step::Join => self
                        .signatures
                        .push(participant.join_plan(view, self.plan.clone().unwrap())?),
                    Step::Prepare => {
                        let signatures = self.coins.keys().copied().zip(self.signatures.clone());
                        participant.prepare_commit(view, signatures.collect())?;
                    }
                    Step::Authorize => {
                        self.groups = participant
                            .authorize_sweeps(&self.sweeps, |it| self.new_vaults.contains(it))?;
                    }
                    Step::Insert => {
                        participant.insert_sweeps(&self.sweeps, self.sweep_signatures.clone())?
                    }
                    Step::SignCommit => {
                        self.signatures.push(participant.sign_commit(view, tip, |decision| {
                            *stored_decision = Some(encode(decision));
                            Ok::<_, UpgradeError>(())
                        })?)
                    }
                    Step::Finished => unreachable!("the attempt has finished"),
                }
                Ok::<_, UpgradeError>(())
            },
        )?;
        self.node_index = (self.node_index + 1) % world.nodes.len();
        if self.node_index == 0 {
            self.step = self.finish_step(world)?;
        }
        Ok(())
    }

    fn finish_step(&mut self, world: &mut World) -> Result<Step, UpgradeError> {
        Ok(match self.step {
            Step::Pause => {
                let (mut inventory, coins) = (self.inventory.clone(), self.coins.clone());
                let txids = inventory.isolated_vaults.keys().map(|it| it.txid).collect();
                let proofs = collect_inventory(world).map(|it| it.encode_conflict_proofs(&txids));
                self.plan = Some(world.call_node(0, |_, view| {
                    inventory.insert_conflict_proofs(view, &proofs.unwrap_or_default());
                    Plan::build(view, build_era_parameters(), inventory, coins)
                })?);
                Step::Join
            }
            Step::Join => Step::Prepare,
            Step::Prepare => {
                self.signatures.clear();
                self.presign_vaults(world)?;
                Step::Authorize
            }
            Step::Authorize => {
                self.sweep_signatures = sign_groups(&world.nodes, &self.groups);
                Step::Insert
            }
            Step::Insert => Step::SignCommit,
            Step::SignCommit | Step::Finished => Step::Finished,
        })
    }

    fn presign_vaults(&mut self, world: &mut World) -> Result<(), UpgradeError> {
        let attempt = world.nodes[0].participant.get_attempt()?.clone();
        world.next_index = world.next_index.max(attempt.plan.terms.first_vault_index);
        for (sweep_index, terms) in (0..).zip(attempt.deposits.clone()) {
            self.sweeps.push(SweepId { sweep_index, first_vault_index: world.next_index });
            self.new_vaults.extend(world.certify_batch(attempt.plan.signers.clone(), terms).1);
            let request = Request::Propose(world.proposals.last().unwrap().clone());
            world
                .nodes
                .iter_mut()
                .try_for_each(|it| it.participant.authorize_presigning(&request))?;
        }
        Ok(())
    }
}

/// Joint signing names a signer by the address of its `keys`.
fn sign_groups(nodes: &[Node], groups: &[Group]) -> Vec<Vec<Signature>> {
    let rename_member = |member: &Member| {
        let node = nodes.iter().find(|node| node.actor.get_address() == member.address).unwrap();
        Member { address: node.keys.get_address(), ..member.clone() }
    };
    let rename_group = |group: &Group| {
        let members = group.signers.get_members().iter().map(rename_member).collect();
        Group { signers: Arc::new(SignerSet::new(members).unwrap()), ..group.clone() }
    };
    let groups: Vec<_> = groups.iter().map(rename_group).collect();
    let mut signers: BTreeMap<_, _> = nodes
        .iter()
        .map(|it| {
            (it.keys.get_address(), joint::Signer::new(it.keys.get_address(), &it.keys.musig))
        })
        .collect();
    let mut coordinator = joint::Coordinator::new(groups.clone());
    loop {
        let responses = coordinator.get_requests().iter().map(|(address, request)| {
            let signer = signers.get_mut(address).unwrap();
            (*address, signer.handle_request(*address, groups.clone(), request.clone(), address.0))
        });
        let responses = responses.collect();
        match coordinator.process_responses(responses).unwrap() {
            Progress::Continue(next) => coordinator = next,
            Progress::Signed(signatures) => return signatures,
        }
    }
}
