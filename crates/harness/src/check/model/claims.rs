//! Claims and Challenges, and the stakes and rewards that they move.

use std::collections::{HashMap, HashSet};

use tovana_chain::ToProtocol;
use tovana_protocol::base::{ChannelBond, OutPoint, OutputKey};
use tovana_protocol::graph::repay::{CONNECTOR_INPUT_INDEX, build_repay};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{Address, Amount, Role, Vault, VaultIndex};

use super::members::Status;
use super::{ChainTransaction, Model, Origin};

/// A claim root and a vault index.
type Leaf = (OutPoint, VaultIndex);

#[derive(Default)]
pub(super) struct Claims {
    /// The claim key and the origin of each Redeem that no Claim has used.
    pub entitlements: HashMap<Leaf, (OutputKey, Origin)>,
    pub used_leaves: HashSet<Leaf>,
    pub guilty_roots: HashSet<OutPoint>,
    /// The claimant and vault of each unspent claim connector.
    open: HashMap<OutPoint, (Address, VaultIndex)>,
    rewards: HashMap<Address, Rewards>,
}

/// What is left of one claimant's forfeited stake, and who earns it.
#[derive(Default)]
struct Rewards {
    budget: u64,
    challenger: Option<Address>,
}

/// A challenger takes the rewards only from one of a lower rank.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Unbonded,
    Bonded,
    CosigningWatcher,
}

impl Model<'_> {
    /// Whether `claim` is a Claim whose Redeem has executed, and had settled at its height.
    pub fn is_true_claim(&self, claim: &ChainTransaction) -> bool {
        let step = self.schedule.steps[claim.height.0 as usize];
        let is_settled = |origin| match origin {
            Origin::Segment(index) => index < step.segment_count,
            Origin::ForcedImport(height) => height <= step.forced_height,
        };
        authenticate_claim(claim).is_some_and(|(tree, index)| {
            let entitlement = self.claims.entitlements.get(&(tree.root, index));
            entitlement.is_some_and(|&(key, origin)| key == tree.key && is_settled(origin))
        })
    }

    pub(super) fn import_claim(&mut self, claim: &ChainTransaction) {
        let Some((tree, index)) = authenticate_claim(claim) else { return };
        let owner = self.members.find_owner(tree.root);
        if !self.is_true_claim(claim) {
            self.claims.guilty_roots.insert(tree.root);
            owner.into_iter().for_each(|owner| self.slash_member(owner));
        }
        self.claims.entitlements.remove(&(tree.root, index));
        self.claims.used_leaves.insert((tree.root, index));
        let connector = OutPoint { txid: claim.txid.to_protocol(), vout: CLAIM_CONNECTOR_VOUT };
        self.claims.open.extend(owner.map(|owner| (connector, (owner, index))));
    }

    /// Returns the claimant that `spender` pays, if it is a presigned Repay of `vault`.
    pub(super) fn close_repaid_claim(
        &mut self,
        vault: &Vault,
        spender: &ChainTransaction,
    ) -> Option<Address> {
        let spender = spender.transaction.to_protocol();
        let connector = spender.inputs.get(CONNECTOR_INPUT_INDEX)?.previous_output;
        let &(claimant, index) = self.claims.open.get(&connector)?;
        let payout_key = self.members.claimants[&claimant].member.payout_key;
        let repay = build_repay(vault, connector.txid, payout_key, self.parameters.claim_timeout);
        (index == vault.index && spender == repay).then(|| {
            self.claims.open.remove(&connector);
            claimant
        })
    }

    pub(super) fn reject_claim(&mut self, connector: OutPoint) {
        if let Some((claimant, index)) = self.claims.open.remove(&connector) {
            self.cancel_assignment(index, claimant);
            self.pay_reward(claimant, self.parameters.reject_reward);
        }
    }

    pub(super) fn import_challenge(
        &mut self,
        challenge: &ChainTransaction,
        claim_root: OutPoint,
        bond: &ChannelBond,
    ) {
        let is_signed = challenge.transaction.input.first().is_some_and(|input| {
            bond.verify_signature(&self.network_id, input.previous_output.to_protocol(), claim_root)
        });
        let Some(claimant) = self.members.find_owner(claim_root).filter(|_| is_signed) else {
            return;
        };
        if !self.claims.guilty_roots.contains(&claim_root) {
            let amount = self.take_channel_bond(&bond.challenger);
            return self.credit_account(claimant, amount);
        }
        let previous = self.claims.rewards.get(&claimant).and_then(|rewards| rewards.challenger);
        let previous_rank =
            previous.map_or(Rank::Unbonded, |it| self.get_rank(&it).max(Rank::Bonded));
        if self.get_rank(&bond.challenger) > previous_rank {
            self.claims.rewards.entry(claimant).or_default().challenger = Some(bond.challenger);
            self.pay_reward(claimant, self.parameters.challenge_reward);
        }
    }

    pub(super) fn slash_member(&mut self, address: Address) {
        let claimant = self.members.get_claimant_mut(&address);
        self.reserve += claimant.stake;
        self.claims.rewards.entry(address).or_default().budget += claimant.stake;
        (claimant.status, claimant.stake, claimant.unfunded_stake) = (Status::Slashed, 0, 0);
        self.open_if_funded();
    }

    fn take_channel_bond(&mut self, challenger: &Address) -> u64 {
        let channel_bond = self.parameters.channel_bond.0;
        let Some(watcher) = self.members.standing_watchers.get_mut(challenger) else {
            return self.take_stake(challenger, channel_bond, self.get_retained_stake(challenger));
        };
        let amount = channel_bond.min(watcher.bond);
        watcher.bond -= amount;
        if watcher.bond == 0 {
            self.members.standing_watchers.remove(challenger);
        }
        amount
    }

    fn get_rank(&self, challenger: &Address) -> Rank {
        match self.members.claimants.get(challenger).filter(|it| it.status != Status::Slashed) {
            Some(claimant) if claimant.member.role == Role::CosigningWatcher => {
                Rank::CosigningWatcher
            }
            Some(claimant) if claimant.stake > 0 => Rank::Bonded,
            _ if self.members.standing_watchers.contains_key(challenger) => Rank::Bonded,
            _ => Rank::Unbonded,
        }
    }

    fn pay_reward(&mut self, claimant: Address, reward: Amount) {
        if let Some(rewards) = self.claims.rewards.get_mut(&claimant)
            && let Some(challenger) = rewards.challenger
        {
            let amount = reward.0.min(rewards.budget);
            rewards.budget -= amount;
            self.reserve -= amount;
            self.credit_account(challenger, amount);
        }
    }
}

fn authenticate_claim(claim: &ChainTransaction) -> Option<(ClaimTree, VaultIndex)> {
    ClaimTree::authenticate_claim(&claim.transaction.to_protocol())
}
