//! A coordinator's proposal, and the vaults and messages that each party derives from it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_keys::key_path::verify_signature;
use tovana_protocol::{
    BaseHeight, BatchStatement, DepositPurpose, Digest, Domain, FormatVersion, Member, Signature,
    Vault, VaultIndex, merkle,
};

use super::{BatchGraph, Config, Refusal, Reservation};
use crate::graph::Repay;
use crate::musig::MessageBatch;
use crate::{DepositTerms, MAX_DEPOSIT_VAULTS, SignerSet};

/// A deposit is never split across batches.
pub const MAX_BATCH_VAULTS: u32 = MAX_DEPOSIT_VAULTS;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The vaults take its indexes in order, and use all of them.
    pub reservation: Reservation,
    /// Tells apart the attempts that share a reservation.
    pub attempt_number: u64,
    /// The height that the certificate will name.
    pub base_height: BaseHeight,
    pub signers: Vec<Member>,
    pub deposits: Vec<DepositTerms>,
}

impl Proposal {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::PresignProposal, self)
    }

    /// Whether its vaults belong to the next era. Only an upgrade may propose such a batch.
    pub fn has_sweep(&self) -> bool {
        self.deposits.iter().any(|terms| terms.purpose == DepositPurpose::Sweep)
    }

    /// Returns the vaults in the order of their indexes.
    pub fn build_vaults(&self, config: &Config) -> Result<Vec<Vault>, Refusal> {
        let signers = SignerSet::new(self.signers.clone()).map_err(Refusal::from_reason)?;
        build_vaults(config, self, &signers)
    }
}

/// Nothing here comes from a peer: every party rebuilds the graph itself.
pub(super) struct Batch {
    pub proposal: Proposal,
    pub proposal_digest: Digest,
    pub signers: Arc<SignerSet>,
    pub vaults: Vec<Vault>,
    /// The sighash of each Repay, by vault, then by claimant.
    pub messages: Vec<[u8; 32]>,
}

impl Batch {
    /// `signers` must be built from `proposal.signers`.
    pub fn new(
        config: &Config,
        proposal: Proposal,
        signers: Arc<SignerSet>,
    ) -> Result<Self, Refusal> {
        let vaults = build_vaults(config, &proposal, &signers)?;
        let claim_timeout = match proposal.has_sweep() {
            true => config.parameters.clone().extend_for_era_2().claim_timeout,
            false => config.parameters.claim_timeout,
        };
        let messages = vaults
            .iter()
            .flat_map(|vault| proposal.signers.iter().map(move |claimant| (vault, claimant)))
            .map(|(vault, claimant)| Repay::new(vault, claimant, claim_timeout))
            .map(|repay| Some(repay?.compute_vault_sighash()))
            .collect::<Option<_>>()
            .ok_or_else(|| Refusal::from_reason("a vault index is out of range"))?;
        Ok(Self { proposal_digest: proposal.compute_digest(), proposal, signers, vaults, messages })
    }

    pub fn get_members(&self) -> &[Member] {
        self.signers.get_members()
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = VaultIndex> {
        self.vaults.iter().map(|vault| vault.index)
    }

    /// Checks the shape of `signatures`, and those of one claimant.
    pub fn verify_repay_signatures(&self, signatures: &[Signature], claimant_index: usize) -> bool {
        let key = self.signers.get_vault_key();
        signatures.len() == self.messages.len()
            && (self.messages.iter().zip(signatures))
                .skip(claimant_index)
                .step_by(self.get_members().len())
                .all(|(message, signature)| verify_signature(key, *message, signature))
    }

    pub fn build_vault_tree(&self) -> merkle::Tree {
        self.vaults.iter().map(Vault::compute_digest).collect()
    }

    pub fn build_statement(&self, graph: &BatchGraph) -> BatchStatement {
        BatchStatement {
            version: FormatVersion::V1,
            base_height: self.proposal.base_height,
            signer_set: self.signers.get_digest(),
            vault_root: self.build_vault_tree().compute_root(),
            graph_digest: Digest::hash_value(Domain::BatchGraph, graph),
        }
    }
}

impl MessageBatch for Batch {
    fn get_signers(&self) -> &SignerSet {
        &self.signers
    }

    fn get_messages(&self) -> &[[u8; 32]] {
        &self.messages
    }
}

fn build_vaults(
    Config { network_id, parameters }: &Config,
    proposal: &Proposal,
    signers: &SignerSet,
) -> Result<Vec<Vault>, Refusal> {
    let Reservation { first_index, vault_count, .. } = proposal.reservation;
    let mut vaults: Vec<Vault> = Vec::new();
    // One deposit more than a batch can hold is enough to fail the check below.
    for terms in proposal.deposits.iter().take(MAX_BATCH_VAULTS as usize + 1) {
        let index = vaults.last().map_or(first_index, |vault| VaultIndex(vault.index.0 + 1));
        let deposit = terms.build_deposit(network_id, parameters, signers, index);
        vaults.extend(deposit.map_err(Refusal::from_reason)?.1);
    }
    if vaults.len() != vault_count as usize || vault_count > MAX_BATCH_VAULTS {
        let reason = format!("the deposits do not have the {vault_count} reserved vaults");
        return Err(Refusal::InvalidRequest(reason));
    }
    Ok(vaults)
}
