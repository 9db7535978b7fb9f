//! After Forfeit: one Reject for each false claim, earliest deadline first, and then
//! longest chain first.
//!
//! A Reject costs one block slot, an eighth of a fee child, and its share of the reject tree node
//! above it, which serves 1,024 neighbouring vault indexes.

use std::cmp::Reverse;
use std::collections::HashSet;

use bitcoin::Transaction;
use tovana_bridge::{REJECT_ANCHOR_VOUT, Reject, sign_branch};
use tovana_keys::{BaseKey, ToProtocol};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::{
    CLAIM_CONNECTOR_VOUT, ClaimTree, FAN_OUT_ANCHOR_VOUT, FAN_OUT_ARITY, FanOutTree,
};
use tovana_protocol::{BaseHeight, Signature, VaultIndex};

use crate::{ChainError, FinalizedChain, Move, MoveKind, Urgency};

/// A finalized Claim that settlement judged false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FalseClaim {
    pub txid: Txid,
    pub vault_index: VaultIndex,
    pub height: BaseHeight,
    /// A [`ClaimantGuard`](crate::guarding::ClaimantGuard) replaces it with what the chain shows.
    pub urgency: Urgency,
    /// The claimant's Reject signature for this channel and vault.
    pub reject_signature: Option<Signature>,
}

impl FalseClaim {
    pub fn get_connector(&self) -> OutPoint {
        OutPoint { txid: self.txid, vout: CLAIM_CONNECTOR_VOUT }
    }

    /// Returns the last height at which a Reject is still safe.
    pub fn get_deadline(&self) -> BaseHeight {
        BaseHeight(self.urgency.repay_height.map_or(u32::MAX, |height| height.0.saturating_sub(1)))
    }
}

#[derive(Debug, Default)]
pub struct RejectPlan {
    /// Parents come first, and deadlines never decrease.
    pub moves: Vec<Move>,
    /// Claims without a valid Reject signature. Where the channel covers every vault, these name
    /// no vault that the claimant signed, and so have no Repay either.
    pub unsigned_claims: Vec<FalseClaim>,
}

pub struct Rejecter {
    claim_tree: ClaimTree,
    reject_tree: FanOutTree,
    key: BaseKey,
}

impl Rejecter {
    pub fn new(claim_tree: ClaimTree, reject_tree: FanOutTree, key: BaseKey) -> Self {
        Self { claim_tree, reject_tree, key }
    }

    pub fn get_tree(&self) -> &FanOutTree {
        &self.reject_tree
    }

    pub fn verify_signature(&self, index: VaultIndex, signature: &Signature) -> bool {
        verify_reject_signature((self.claim_tree, self.reject_tree), index, signature)
    }

    /// Plans the Rejects of those `claims` whose connectors are unspent, with the tree nodes that
    /// they need. One bad claim never holds up another.
    pub fn plan_rejects(
        &self,
        chain: &impl FinalizedChain,
        mut claims: Vec<FalseClaim>,
    ) -> Result<RejectPlan, ChainError> {
        claims.sort_by_key(|claim| {
            (claim.get_deadline(), Reverse(claim.urgency.chain_length), claim.vault_index)
        });
        let mut plan = RejectPlan::default();
        let mut planned_groups = HashSet::new();
        let mut planned_outpoints = HashSet::new();
        for claim in claims {
            if chain.find_spender(claim.get_connector())?.is_some() {
                continue;
            }
            let Some(reject) = self.sign_reject(&claim) else {
                plan.unsigned_claims.push(claim);
                continue;
            };
            if planned_groups.insert(claim.vault_index.0 / FAN_OUT_ARITY) {
                for node in self.sign_branch(claim.vault_index) {
                    let outpoint = node.input[0].previous_output.to_protocol();
                    if planned_outpoints.insert(outpoint) && chain.find_spender(outpoint)?.is_none()
                    {
                        plan.moves.push(self.build_move(MoveKind::RejectTreeNode, node, &claim));
                    }
                }
            }
            plan.moves.push(self.build_move(MoveKind::Reject(claim.vault_index), reject, &claim));
        }
        Ok(plan)
    }

    fn sign_reject(&self, claim: &FalseClaim) -> Option<Transaction> {
        let reject = Reject::new(&self.claim_tree, &self.reject_tree, claim.vault_index)?;
        let signature = claim.reject_signature.filter(|it| reject.verify_signature(it))?;
        Some(reject.complete(&signature, &self.key))
    }

    fn sign_branch(&self, index: VaultIndex) -> impl Iterator<Item = Transaction> {
        sign_branch(&self.reject_tree, index, &self.key).into_iter().flatten()
    }

    fn build_move(&self, kind: MoveKind, transaction: Transaction, claim: &FalseClaim) -> Move {
        let is_node = kind == MoveKind::RejectTreeNode;
        let anchor_vout = if is_node { FAN_OUT_ANCHOR_VOUT } else { REJECT_ANCHOR_VOUT };
        let (deadline, Urgency { chain_length: weight, value, .. }) =
            (claim.get_deadline(), claim.urgency);
        Move { kind, transaction, anchor_vout, anchor_key: self.key, deadline, weight, value }
    }
}

/// Whether `signature` is the claimant's, for the Reject of `index` between these two trees.
pub fn verify_reject_signature(
    (claim_tree, reject_tree): (ClaimTree, FanOutTree),
    index: VaultIndex,
    signature: &Signature,
) -> bool {
    Reject::new(&claim_tree, &reject_tree, index).is_some_and(|it| it.verify_signature(signature))
}
