//! Challenges, and the channel bonds that pay for the frivolous ones.

use std::collections::HashMap;

use tovana_chain::ToProtocol;
use tovana_protocol::Address;
use tovana_protocol::base::{ChannelBond, OutPoint, TransactionPosition};

use super::members::StakeLevel;
use super::proofs::find_input;
use super::{ChainTransaction, Model, RuleResult, require};

/// A channel root and a claim root.
type Channel = (OutPoint, OutPoint);

#[derive(Default)]
pub(super) struct Bonds {
    owners: HashMap<Channel, Address>,
}

impl Model<'_> {
    pub(super) fn sum_locked_bonds(&self) -> u64 {
        self.bonds.owners.len() as u64 * self.parameters.channel_bond.0
    }

    pub(super) fn lock_bond(&mut self, owner: Address, channel: Channel) -> RuleResult {
        require(!self.bonds.owners.contains_key(&channel), "bond_locked")?;
        self.debit_account(owner, self.parameters.channel_bond.0)?;
        self.bonds.owners.insert(channel, owner);
        Ok(())
    }

    pub(super) fn release_bond(
        &mut self,
        channel: Channel,
        position: TransactionPosition,
    ) -> RuleResult {
        let owner = *self.bonds.owners.get(&channel).ok_or("bond_not_releasable")?;
        require(position.height < self.height, "bond_not_releasable")?;
        find_input(self.read_proved_transaction(position)?, channel.0)
            .ok_or("bond_not_releasable")?;
        self.bonds.owners.remove(&channel);
        self.credit_account(owner, self.parameters.channel_bond.0);
        Ok(())
    }

    pub(super) fn import_challenge(
        &mut self,
        challenge: &ChainTransaction,
        claim_root: OutPoint,
        bond: &ChannelBond,
    ) {
        let channel_root = (challenge.transaction.input.first())
            .map(|input| input.previous_output.to_protocol())
            .filter(|root| bond.verify_signature(&self.network_id, *root, claim_root));
        let Some((channel_root, claimant)) = channel_root.zip(self.members.find_owner(claim_root))
        else {
            return;
        };
        let is_justified = self.claims.guilty_roots.contains(&claim_root);
        if let Some(owner) = self.bonds.owners.remove(&(channel_root, claim_root)) {
            let recipient = if is_justified { owner } else { claimant };
            self.credit_account(recipient, self.parameters.channel_bond.0);
        } else if !is_justified {
            let amount = self.take_channel_bond(&bond.challenger);
            self.credit_account(claimant, amount);
        }
        if is_justified {
            self.start_game(challenge, claimant, bond.challenger);
        }
    }

    fn take_channel_bond(&mut self, challenger: &Address) -> u64 {
        let channel_bond = self.parameters.channel_bond.0;
        let Some(watcher) = self.members.standing_watchers.get_mut(challenger) else {
            return self.take_stake(
                challenger,
                channel_bond,
                self.get_stake_level(challenger, StakeLevel::ChargeFloor),
            );
        };
        let amount = channel_bond.min(watcher.bond);
        watcher.bond -= amount;
        if watcher.bond == 0 {
            self.members.standing_watchers.remove(challenger);
        }
        amount
    }
}
