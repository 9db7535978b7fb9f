//! Which Claims are true, and how each one ends.

use std::collections::{HashMap, HashSet};

use tovana_chain::ToProtocol;
use tovana_protocol::base::{OutPoint, OutputKey};
use tovana_protocol::graph::repay::{CONNECTOR_INPUT_INDEX, ClaimTerms, build_repay};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{Address, BaseHeight, Vault, VaultIndex};

use super::{ChainTransaction, Model, Origin};

/// A claim root and a vault index.
type Leaf = (OutPoint, VaultIndex);

#[derive(Clone, Default)]
pub(super) struct Claims {
    /// The claim key and the origin of each Redeem that no Claim has used.
    pub entitlements: HashMap<Leaf, (OutputKey, Origin)>,
    pub used_leaves: HashSet<Leaf>,
    pub guilty_roots: HashSet<OutPoint>,
    /// The claimant and vault of each unspent claim connector, and whether its Claim is true.
    open: HashMap<OutPoint, (Address, VaultIndex, bool)>,
}

impl Model<'_> {
    /// Whether `claim` is a Claim whose Redeem has executed, and had settled at its height.
    pub fn is_true_claim(&self, claim: &ChainTransaction) -> bool {
        authenticate_claim(claim)
            .is_some_and(|(tree, index)| self.is_entitled(tree, index, claim.height))
    }

    pub(super) fn is_entitled(
        &self,
        tree: ClaimTree,
        index: VaultIndex,
        height: BaseHeight,
    ) -> bool {
        let step = self.schedule.steps[height.0 as usize];
        let is_settled = |origin| match origin {
            Origin::Segment(index) => index < step.segment_count,
            Origin::ForcedImport(height) => height <= step.forced_height,
        };
        let entitlement = self.claims.entitlements.get(&(tree.root, index));
        entitlement.is_some_and(|&(key, origin)| key == tree.key && is_settled(origin))
    }

    pub(super) fn import_claim(&mut self, claim: &ChainTransaction) {
        let Some((tree, index)) = authenticate_claim(claim) else { return };
        let owner = self.members.find_owner(tree.root);
        let is_true = self.is_true_claim(claim);
        if !is_true {
            self.claims.guilty_roots.insert(tree.root);
            owner.into_iter().for_each(|owner| self.slash_member(owner));
        }
        self.claims.entitlements.remove(&(tree.root, index));
        self.claims.used_leaves.insert((tree.root, index));
        let connector = OutPoint { txid: claim.txid.to_protocol(), vout: CLAIM_CONNECTOR_VOUT };
        self.claims.open.extend(owner.map(|owner| (connector, (owner, index, is_true))));
    }

    /// Returns the claimant that `spender` pays, if it is a presigned Repay of `vault`.
    pub(super) fn close_repaid_claim(
        &mut self,
        vault: &Vault,
        spender: &ChainTransaction,
    ) -> Option<Address> {
        let spender = spender.transaction.to_protocol();
        let connector = spender.inputs.get(CONNECTOR_INPUT_INDEX)?.previous_output;
        let &(claimant, index, _) = self.claims.open.get(&connector)?;
        let era = self.schedule.get_active_era(self.era, self.height.next());
        let mut terms = ClaimTerms::new(era, &self.parameters);
        if self.is_of_earlier_era(vault.index) {
            terms.is_padded &= spender.inputs.len() == 3;
            terms.timeout = spender.inputs.last()?.sequence;
        }
        let repay =
            build_repay(vault, connector.txid, &self.members.claimants[&claimant].member, terms);
        (index == vault.index && spender == repay).then(|| {
            self.claims.open.remove(&connector);
            claimant
        })
    }

    pub(super) fn close_swept_claim(&mut self, claimant: Address, index: VaultIndex) {
        self.claims.open.retain(|_, claim| (claim.0, claim.1) != (claimant, index));
    }

    pub(super) fn reject_claim(&mut self, connector: OutPoint) {
        if let Some((claimant, index, is_true)) = self.claims.open.remove(&connector) {
            self.cancel_assignment(index, claimant);
            self.reward_reject(claimant, is_true);
        }
    }
}

fn authenticate_claim(claim: &ChainTransaction) -> Option<(ClaimTree, VaultIndex)> {
    ClaimTree::authenticate_claim(&claim.transaction.to_protocol())
}
