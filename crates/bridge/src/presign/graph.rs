//! Everything about a batch that cannot be recomputed. Every signer stores the same copy.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Address, Digest, Domain, NetworkId, Signature, VaultIndex};

use super::batch::Batch;
use super::{Config, Proposal};
use crate::signer_set::find_member_index;
use crate::{Reject, SignerSet};

/// The most channels for which one claimant presigns Reject in a batch: 4 for each of 16
/// cosigning watchers, and 3 for each of 16 standing watchers.
pub const MAX_CLAIMANT_CHANNELS: usize = 112;

/// A claimant's Reject signatures for one channel, by vault.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelRejects {
    pub reject_tree: FanOutTree,
    pub signatures: Vec<Signature>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchGraph {
    pub proposal: Proposal,
    /// By claimant.
    pub rejects: Vec<Vec<ChannelRejects>>,
    /// Each signer's signature of the two fields above. It lets a signer that lost its disk
    /// recognize what it once checked, whichever peer returns it.
    pub attestations: Vec<Signature>,
    /// The MuSig2 signatures, by vault, then by claimant.
    pub repay_signatures: Vec<Signature>,
}

impl ChannelRejects {
    pub(super) fn verify(&self, batch: &Batch, claim_tree: &ClaimTree) -> bool {
        self.signatures.len() == batch.vaults.len()
            && batch.list_indexes().zip(&self.signatures).all(|(index, signature)| {
                Reject::new(claim_tree, &self.reject_tree, index)
                    .is_some_and(|reject| reject.verify_signature(signature))
            })
    }
}

impl BatchGraph {
    pub fn get_indexes(&self) -> Range<u32> {
        self.proposal.reservation.get_indexes()
    }

    pub fn get_repay_signature(&self, claimant: &Address, index: VaultIndex) -> Option<Signature> {
        let signers = &self.proposal.signers;
        let position = self.get_offset(index)? * signers.len();
        self.repay_signatures.get(position + find_member_index(signers, claimant)?).copied()
    }

    pub fn get_reject_signature(
        &self,
        claimant: &Address,
        reject_tree: &FanOutTree,
        index: VaultIndex,
    ) -> Option<Signature> {
        let channels = self.rejects.get(find_member_index(&self.proposal.signers, claimant)?)?;
        find_channel(channels, reject_tree)?.signatures.get(self.get_offset(index)?).copied()
    }

    /// Checks a copy from a peer: `signer` attested to it, and its own Repay signatures are valid.
    pub fn verify_for_signer(&self, config: &Config, signer: &Address) -> bool {
        let verify = || {
            let index = find_member_index(&self.proposal.signers, signer)?;
            let proposal_digest = self.proposal.compute_digest();
            let attested =
                compute_attested_digest(&config.network_id, proposal_digest, &self.rejects);
            signer.verify_signature(&attested.0, self.attestations.get(index)?).then_some(())?;
            let signers = Arc::new(SignerSet::new(self.proposal.signers.clone()).ok()?);
            let batch = Batch::new(config, self.proposal.clone(), signers).ok()?;
            let is_complete = self.attestations.len() == batch.get_members().len();
            Some(is_complete && batch.verify_repay_signatures(&self.repay_signatures, index))
        };
        verify() == Some(true)
    }

    fn get_offset(&self, index: VaultIndex) -> Option<usize> {
        let indexes = self.get_indexes();
        indexes.contains(&index.0).then(|| (index.0 - indexes.start) as usize)
    }
}

/// Returns the first match, so that a lookup finds the entry that a signer verified.
pub(super) fn find_channel<'a>(
    channels: &'a [ChannelRejects],
    reject_tree: &FanOutTree,
) -> Option<&'a ChannelRejects> {
    channels.iter().find(|channel| channel.reject_tree == *reject_tree)
}

pub(super) fn is_well_formed(channels: &[ChannelRejects], vault_count: usize) -> bool {
    channels.len() <= MAX_CLAIMANT_CHANNELS
        && channels.iter().all(|channel| channel.signatures.len() == vault_count)
}

pub(super) fn compute_attested_digest(
    network_id: &NetworkId,
    proposal_digest: Digest,
    rejects: &[Vec<ChannelRejects>],
) -> Digest {
    Digest::hash_value(Domain::RejectAttestation, &(network_id, proposal_digest, rejects))
}
