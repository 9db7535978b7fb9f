//! What a false Claim could take. Claims are free on any of 2^30 indexes, so only those that could
//! release a vault get block slots and fees.

use std::collections::HashMap;

use tovana_bridge::presign::{Config, Proposal};
use tovana_dispute::{ChainError, FinalizedChain};
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{Amount, Vault, VaultIndex};

use super::monitor::NodeState;

/// The vaults that one claimant can claim.
pub struct Exposure {
    claim_tree: ClaimTree,
    /// A cache of whole batches, since deriving any vault of one aggregates all the signers' keys.
    signed_vaults: HashMap<VaultIndex, SignedVault>,
}

/// A vault that this node signed. It can be funded and repaid in one block, with no registration.
struct SignedVault {
    vault: Vault,
    deposit_inputs: Vec<OutPoint>,
}

impl Exposure {
    pub fn new(claim_tree: ClaimTree) -> Self {
        Self { claim_tree, signed_vaults: HashMap::new() }
    }

    pub fn has_vault(
        &mut self,
        node: &impl NodeState,
        config: &Config,
        chain: &impl FinalizedChain,
        index: VaultIndex,
    ) -> anyhow::Result<bool> {
        if !self.signed_vaults.contains_key(&index)
            && let Some(graph) = node.get_graphs().get_graph(index)?
        {
            let vaults = list_signed_vaults(config, &graph.proposal, &self.claim_tree)?;
            self.signed_vaults.extend(vaults.into_iter().map(|it| (it.vault.index, it)));
        }
        if let Some(signed) = self.signed_vaults.get(&index)
            && signed.is_exposed(chain)?
        {
            return Ok(true);
        }
        for vault in node.iterate_registered_vaults(self.claim_tree, index) {
            if chain.find_spender(vault.outpoint)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the amount of the vault of `index` once its deposit is final or has settled. It knows a
    /// signed vault only after [`Self::has_vault`].
    pub fn find_funded_amount(
        &self,
        node: &impl NodeState,
        chain: &impl FinalizedChain,
        index: VaultIndex,
    ) -> Result<Option<Amount>, ChainError> {
        if let Some(signed) = self.signed_vaults.get(&index)
            && signed.is_funded(chain)?
        {
            return Ok(Some(signed.vault.amount));
        }
        let record = node.get_settled_view().ledger.get_vault(index).filter(|record| {
            matches!(record.status, VaultStatus::Free | VaultStatus::Assigned { .. })
        });
        Ok(record.map(|record| record.vault.amount))
    }
}

impl SignedVault {
    fn is_funded(&self, chain: &impl FinalizedChain) -> Result<bool, ChainError> {
        let Some(input) = self.deposit_inputs.first() else { return Ok(false) };
        Ok(chain.find_spender(*input)?.is_some_and(|it| it.txid == self.vault.outpoint.txid))
    }

    fn is_exposed(&self, chain: &impl FinalizedChain) -> Result<bool, ChainError> {
        for input in &self.deposit_inputs {
            if chain.find_spender(*input)?.is_some_and(|it| it.txid != self.vault.outpoint.txid) {
                return Ok(false);
            }
        }
        Ok(chain.find_spender(self.vault.outpoint)?.is_none())
    }
}

/// Returns no vault unless the owner of `claim_tree` is a signer.
fn list_signed_vaults(
    config: &Config,
    proposal: &Proposal,
    claim_tree: &ClaimTree,
) -> anyhow::Result<Vec<SignedVault>> {
    if !proposal.signers.iter().any(|signer| signer.get_claim_tree() == *claim_tree) {
        return Ok(Vec::new());
    }
    let vaults = proposal.build_vaults(config)?;
    let deposits = vaults.chunk_by(|left, right| left.outpoint.txid == right.outpoint.txid);
    let signed_vaults = deposits.zip(&proposal.deposits).flat_map(|(vaults, terms)| {
        let vaults = vaults.iter().cloned();
        vaults.map(|vault| SignedVault { vault, deposit_inputs: terms.inputs.clone() })
    });
    Ok(signed_vaults.collect())
}
