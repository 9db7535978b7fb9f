//! Finality certificates: a quorum of Simplex finalize votes on one header.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Digest, Domain, Header, NetworkId, Proposal, Signature, Vote};

pub const MAX_OPERATORS: usize = 64;

/// The operators of an epoch, in ascending order of address.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Committee(Vec<Address>);

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct FinalityCertificate {
    /// The round of the votes. It is later than the header's if the block was proposed again.
    pub epoch: u64,
    pub view: u64,
    pub parent_view: u64,
    /// Committee indexes in ascending order, each with its vote.
    pub votes: Vec<(u8, Signature)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct CertifiedHeader {
    pub header: Header,
    pub certificate: FinalityCertificate,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("committee has {0} operators; expected 1 to {MAX_OPERATORS}")]
    CommitteeSize(usize),
    #[error("certificate has {vote_count} votes; the quorum is {quorum}")]
    NoQuorum { vote_count: usize, quorum: usize },
    #[error("certificate's committee indexes are not strictly ascending")]
    UnorderedVotes,
    #[error("certificate names committee index {0}, which does not exist")]
    UnknownSigner(u8),
    #[error("certificate has an invalid vote at committee index {0}")]
    InvalidVote(u8),
}

/// The namespace under which the consensus engine signs.
pub fn get_consensus_namespace(network_id: &NetworkId) -> Vec<u8> {
    [b"tovana/v1/".as_slice(), &network_id.0].concat()
}

impl Committee {
    pub fn get_operators(&self) -> &[Address] {
        &self.0
    }

    /// `n - f` for the largest `f` below `n / 3`: 27 of 40.
    pub fn get_quorum(&self) -> usize {
        self.0.len() - self.0.len().saturating_sub(1) / 3
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::Committee, self)
    }
}

impl FromIterator<Address> for Committee {
    fn from_iter<I: IntoIterator<Item = Address>>(operators: I) -> Self {
        let mut operators: Vec<_> = operators.into_iter().collect();
        operators.sort_unstable();
        operators.dedup();
        Self(operators)
    }
}

impl FinalityCertificate {
    /// Returns the bytes that each finalize vote signs.
    pub fn build_vote_message(&self, network_id: &NetworkId, header_digest: &Digest) -> Vec<u8> {
        let proposal = Proposal { parent_view: self.parent_view, header_digest: *header_digest };
        Vote::Finalize(proposal).build_message(network_id, self.epoch, self.view)
    }
}

impl CertifiedHeader {
    pub fn verify(
        &self,
        network_id: &NetworkId,
        committee: &Committee,
    ) -> Result<(), CertificateError> {
        self.verify_with(network_id, committee, Address::verify_signature)
    }

    /// Takes the signature check, so that a caller can batch or cache it.
    pub fn verify_with(
        &self,
        network_id: &NetworkId,
        committee: &Committee,
        mut verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
    ) -> Result<(), CertificateError> {
        let (votes, operators) = (&self.certificate.votes, committee.get_operators());
        if !(1..=MAX_OPERATORS).contains(&operators.len()) {
            return Err(CertificateError::CommitteeSize(operators.len()));
        }
        let quorum = committee.get_quorum();
        if votes.len() < quorum {
            return Err(CertificateError::NoQuorum { vote_count: votes.len(), quorum });
        }
        if !votes.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::UnorderedVotes);
        }
        let message =
            self.certificate.build_vote_message(network_id, &self.header.compute_digest());
        for &(index, ref signature) in votes {
            let operator =
                operators.get(usize::from(index)).ok_or(CertificateError::UnknownSigner(index))?;
            if !verify_signature(operator, &message, signature) {
                return Err(CertificateError::InvalidVote(index));
            }
        }
        Ok(())
    }
}
