//! Simplex votes, and the evidence that an operator cast two that conflict.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Digest, NetworkId, Signature, get_consensus_namespace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub parent_view: u64,
    pub header_digest: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Vote {
    Notarize(Proposal),
    Nullify,
    Finalize(Proposal),
}

/// Two conflicting votes that one operator signed in one view.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Equivocation {
    pub operator: Address,
    pub epoch: u64,
    pub view: u64,
    pub votes: [(Vote, Signature); 2],
}

impl Equivocation {
    /// Whether both votes finalize. An operator that has lost its journal may cast any other pair,
    /// but it finalizes only notarized proposals, and a view has at most one.
    pub fn is_double_finalize(&self) -> bool {
        matches!(self.votes, [(Vote::Finalize(_), _), (Vote::Finalize(_), _)])
    }
}

impl Vote {
    /// Returns the bytes that the vote signs, as the consensus library lays them out.
    pub fn build_message(&self, network_id: &NetworkId, epoch: u64, view: u64) -> Vec<u8> {
        let (suffix, proposal) = match self {
            Self::Notarize(proposal) => ("_NOTARIZE", Some(proposal)),
            Self::Nullify => ("_NULLIFY", None),
            Self::Finalize(proposal) => ("_FINALIZE", Some(proposal)),
        };
        let namespace = [&get_consensus_namespace(network_id), suffix.as_bytes()].concat();
        let mut message = Vec::with_capacity(128);
        write_varint(&mut message, namespace.len() as u64);
        message.extend(namespace);
        write_varint(&mut message, epoch);
        write_varint(&mut message, view);
        if let Some(proposal) = proposal {
            write_varint(&mut message, proposal.parent_view);
            message.extend(proposal.header_digest.0);
        }
        message
    }

    /// Whether an honest operator never casts both in one view. It may notarize one proposal and
    /// then nullify the view, or finalize another proposal that a quorum notarized.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Notarize(left), Self::Notarize(right))
            | (Self::Finalize(left), Self::Finalize(right)) => left != right,
            (Self::Finalize(_), Self::Nullify) | (Self::Nullify, Self::Finalize(_)) => true,
            _ => false,
        }
    }
}

/// Writes unsigned LEB128.
fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}
