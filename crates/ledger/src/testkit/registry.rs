//! Transactions of the watcher registry, of early settlement and of seals.

use alloc::vec;
use alloc::vec::Vec;

use tovana_protocol::base::{Attestation, Seal, Tag, Transaction};
use tovana_protocol::registry::{Change, Lease, RegistryTag, SignedChange};
use tovana_protocol::{Amount, BaseHeight};

use super::{Actor, TestNetwork};
use crate::Queries;
use crate::schedule::{self, CheckpointRecord};

/// Bounds the search for a watcher's key.
const MAX_ACTOR_INDEX: u32 = 256;

impl TestNetwork {
    pub fn build_registry_post(&mut self, tag: RegistryTag, fee: Amount) -> Transaction {
        self.build_spend(&[], tag.into_outputs(&self.config.network_id, fee).into())
    }

    /// Returns a renewal for the imported height, in the format of the network's era. In era 2 it
    /// makes an unregistered actor a standing watcher.
    pub fn build_renewal(&mut self, actor: Actor) -> Transaction {
        if !self.config.rules.has_watcher_registry() {
            return self.build_tagged(Vec::new(), &Tag::LeaseRenewal(self.sign_renewal(actor)));
        }
        let (height, settled) = (self.get_height(), schedule::get_settled_committee(&self.state));
        let fee = schedule::get_registry(&self.state).compute_lease_fee(
            &self.config.parameters,
            self.config.rules.get_fees().standing_fee_per_block,
            &actor.get_address(),
            height,
        );
        let lease = Lease { height, settled, is_terminated: false };
        self.build_registry_post(lease.sign(&self.config.network_id, &actor.derive_key()), fee)
    }

    pub fn build_registry_change(&mut self, change: Change, signers: &[Actor]) -> Transaction {
        let keys: Vec<_> = signers.iter().map(|signer| signer.derive_key()).collect();
        let revision = schedule::get_registry(&self.state).get_revision();
        let signed = SignedChange {
            committee: Some(self.state.get_committee()),
            ..change.sign(&self.config.network_id, revision, &keys)
        };
        self.build_registry_post(RegistryTag::Change(signed), Amount::ZERO)
    }

    pub fn build_attestation(
        &mut self,
        actor: Actor,
        checkpoint: &CheckpointRecord,
    ) -> Transaction {
        let (network_id, key) = (self.config.network_id, actor.derive_key());
        let attestation =
            Attestation::sign(&network_id, &key, checkpoint.index, checkpoint.log_root);
        self.build_tagged(Vec::new(), &Tag::Attestation(attestation))
    }

    pub fn build_seal(&mut self, actor: Actor, sealed_height: BaseHeight) -> Transaction {
        let seal = Seal::sign(&self.config.network_id, &actor.derive_key(), sealed_height);
        self.build_tagged(Vec::new(), &Tag::Seal(seal))
    }

    /// Returns a watcher's seal if the next block is the last in which it delays no deadline. It has
    /// no input, so that vault indexes are the same in every era.
    pub(super) fn build_due_seal(&self) -> Option<Transaction> {
        let (height, parameters) = (self.get_height(), &self.config.parameters);
        schedule::find_unsealed_height(&self.state, parameters)
            .filter(|it| it.add_blocks(parameters.inclusion_timeout) <= height.add_blocks(2))?;
        let watcher = schedule::get_registry(&self.state).list_cosigning().next()?.address;
        let mut actors = (0..MAX_ACTOR_INDEX).flat_map(|it| [Actor::Watcher(it), Actor::User(it)]);
        let key = actors.find(|actor| actor.get_address() == watcher)?.derive_key();
        let seal = Seal::sign(&self.config.network_id, &key, height);
        Some(Transaction::new(Vec::new(), vec![Tag::Seal(seal).to_output()]))
    }

    pub fn mine_renewal(&mut self, actor: Actor) {
        let renewal = self.build_renewal(actor);
        self.mine_block(vec![renewal]);
    }

    /// Mines the registry's admission of `entrant`, signed by every seated member.
    pub fn mine_admission(&mut self, entrant: Actor) {
        let signers = [self.list_seated_actors(), vec![entrant]].concat();
        let admission = self.build_registry_change(Change::Admit(entrant.get_address()), &signers);
        self.mine_block(vec![admission]);
    }
}
