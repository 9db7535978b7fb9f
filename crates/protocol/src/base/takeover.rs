//! The header by which the settled ledger's committee takes the side chain over without a quorum of
//! its predecessor.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CertifiedHeader, Committee, FinalityCertificate, Header, NetworkId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takeover {
    /// It repeats the settled log, and `committee` both certifies it and is named by it.
    pub certified_header: CertifiedHeader,
    pub committee: Committee,
}

impl Takeover {
    /// Consensus starts at view 1, so none of its votes counts for a takeover.
    pub const VIEW: u64 = 0;

    /// Returns a takeover with no votes yet.
    pub fn new(header: Header, committee: Committee) -> Self {
        let (epoch, view, votes) = (header.epoch, Self::VIEW, Vec::new());
        let certificate = FinalityCertificate { epoch, view, parent_view: view, votes };
        Self { certified_header: CertifiedHeader { header, certificate }, committee }
    }

    pub fn build_vote_message(&self, network_id: &NetworkId) -> Vec<u8> {
        let CertifiedHeader { header, certificate } = &self.certified_header;
        certificate.build_vote_message(network_id, &header.compute_digest())
    }
}

impl CertifiedHeader {
    pub fn is_takeover(&self) -> bool {
        self.certificate.view == Takeover::VIEW
    }

    /// Whether the voters, whose indexes refer to `signers`, are more than a third of `other`. One
    /// of them is then an honest operator of `other`.
    pub fn has_honest_voter(&self, signers: &Committee, other: &Committee) -> bool {
        let (votes, operators) = (self.certificate.votes.iter(), other.get_operators());
        let voters =
            votes.filter_map(|(index, _)| signers.get_operators().get(usize::from(*index)));
        let common: BTreeSet<_> = voters.filter(|voter| operators.contains(voter)).collect();
        common.len() > operators.len() - other.get_quorum()
    }
}
