//! Challenges, and the channel bonds that pay for the frivolous ones.

use tovana_chain::ToProtocol;
use tovana_protocol::base::{ChannelBond, OutPoint};
use tovana_protocol::{Address, Era};

use super::members::StakeLevel;
use super::{ChainTransaction, Model};

impl Model<'_> {
    pub(super) fn import_challenge(
        &mut self,
        challenge: &ChainTransaction,
        claim_root: OutPoint,
        bond: &ChannelBond,
    ) {
        let channel_root = (challenge.transaction.input.first())
            .map(|input| input.previous_output.to_protocol())
            .filter(|root| bond.verify_signature(&self.network_id, *root, claim_root));
        let Some(claimant) = channel_root.and(self.members.find_owner(claim_root)) else { return };
        if self.claims.guilty_roots.contains(&claim_root) {
            self.start_game(challenge, claimant, bond.challenger);
        } else if self.era == Era::One {
            let amount = self.take_channel_bond(&bond.challenger);
            self.credit_account(claimant, amount);
        }
    }

    fn take_channel_bond(&mut self, challenger: &Address) -> u64 {
        let channel_bond = self.parameters.channel_bond.0;
        let Some(watcher) = self.members.standing_watchers.get_mut(challenger) else {
            return self.take_stake(
                challenger,
                channel_bond,
                self.get_stake_level(challenger, StakeLevel::Retained),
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
