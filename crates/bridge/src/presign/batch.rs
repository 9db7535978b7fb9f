//! A coordinator's proposal, and the vaults and messages that each party derives from it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_keys::key_path::verify_signature;
use tovana_protocol::base::Transaction;
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::{
    BaseHeight, BatchStatement, DepositPurpose, Digest, Domain, FormatVersion, Member, Signature,
    Vault, VaultCertificate, VaultIndex, merkle,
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
        self.build_deposits(config).map(collect_vaults)
    }

    /// Returns each unsigned deposit transaction with its vaults.
    pub fn build_deposits(
        &self,
        config: &Config,
    ) -> Result<Vec<(Transaction, Vec<Vault>)>, Refusal> {
        let signers = SignerSet::new(self.signers.clone()).map_err(Refusal::from_reason)?;
        build_deposits(config, self, &signers)
    }

    pub(super) fn build_certificates(
        &self,
        vaults: &[Vault],
        statement: &BatchStatement,
        signatures: &[Signature],
    ) -> Vec<VaultCertificate> {
        let addresses = self.signers.iter().map(|signer| signer.address);
        let signatures: Vec<_> = addresses.zip(signatures.iter().copied()).collect();
        let tree = build_vault_tree(vaults);
        let certificates = vaults.iter().zip(0..).map(|(vault, index)| VaultCertificate {
            vault: vault.clone(),
            proof: tree.prove(index, tree.get_leaf_count()).expect("the tree has every vault"),
            statement: statement.clone(),
            signatures: signatures.clone(),
        });
        certificates.collect()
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
        let vaults = collect_vaults(build_deposits(config, &proposal, &signers)?);
        let terms = ClaimTerms::new(config.era, &config.parameters);
        let messages = vaults
            .iter()
            .flat_map(|vault| proposal.signers.iter().map(move |claimant| (vault, claimant)))
            .map(|(vault, claimant)| Repay::new(vault, claimant, terms))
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

    pub fn build_statement(&self, graph: &BatchGraph) -> BatchStatement {
        graph.build_statement(&self.vaults)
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

impl BatchGraph {
    /// Joins the proposal's `vaults` with each signer's signature of the statement. It verifies none.
    pub fn build_certificates(
        &self,
        vaults: &[Vault],
        signatures: &[Signature],
    ) -> Vec<VaultCertificate> {
        self.proposal.build_certificates(vaults, &self.build_statement(vaults), signatures)
    }

    fn build_statement(&self, vaults: &[Vault]) -> BatchStatement {
        BatchStatement {
            version: FormatVersion::V1,
            base_height: self.proposal.base_height,
            signer_set: Member::hash_signer_set(&self.proposal.signers),
            vault_root: build_vault_tree(vaults).compute_root(),
            graph_digest: Digest::hash_value(Domain::BatchGraph, self),
        }
    }
}

fn build_vault_tree(vaults: &[Vault]) -> merkle::Tree {
    vaults.iter().map(Vault::compute_digest).collect()
}

fn collect_vaults(deposits: Vec<(Transaction, Vec<Vault>)>) -> Vec<Vault> {
    deposits.into_iter().flat_map(|(_, vaults)| vaults).collect()
}

fn build_deposits(
    Config { network_id, parameters, .. }: &Config,
    proposal: &Proposal,
    signers: &SignerSet,
) -> Result<Vec<(Transaction, Vec<Vault>)>, Refusal> {
    let Reservation { first_index, vault_count, .. } = proposal.reservation;
    let (mut deposits, mut built_count) = (Vec::new(), 0);
    // One deposit more than a batch can hold is enough to fail the check below.
    for terms in proposal.deposits.iter().take(MAX_BATCH_VAULTS as usize + 1) {
        let index = VaultIndex(first_index.0 + built_count);
        let deposit = terms.build_deposit(network_id, parameters, signers, index);
        let (transaction, vaults) = deposit.map_err(Refusal::from_reason)?;
        built_count += vaults.len() as u32;
        deposits.push((transaction, vaults));
    }
    if built_count != vault_count || vault_count > MAX_BATCH_VAULTS {
        let reason = format!("the deposits do not have the {vault_count} reserved vaults");
        return Err(Refusal::InvalidRequest(reason));
    }
    Ok(deposits)
}
