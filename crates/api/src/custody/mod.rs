//! Custody: signatures which show that the block of a receipt outlives the node that served it.
//!
//! A certificate shows that a block is final, but only the receipt's holder may have that
//! certificate, and a takeover may be about to drop the block. A node signs a [`CustodyStatement`]
//! only for a log that it has synced with a certificate, and that it can still checkpoint in time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::{
    Address, Committee, Digest, InclusionProof, MAX_COSIGNING_WATCHERS, MAX_VAULT_SIGNERS,
    NetworkId, OperationId, Receipt, SegmentSummary, Signature, encode, merkle,
};

/// A request with this header gets the [`Custody`] beside each receipt. Its value is a
/// [`CustodyRequest`].
pub const CUSTODY_HEADER: &str = "tovana-custody";
/// No other message of an identity key starts with these bytes, or has this message's length.
const STATEMENT_PREFIX: &[u8] = b"tovana/v1/custody/";
const OPERATORS_VALUE: &str = "operators";

/// The cosigning watchers that the client takes to be live. With none, it accepts only operators.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CustodyRequest {
    pub watchers: BTreeSet<Address>,
}

/// The log that a signer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CustodyStatement {
    pub segment_count: u64,
    pub log_root: Digest,
}

/// Signatures of logs that equal a receipt's log up to the end of the receipt's segment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Custody {
    pub logs: Vec<SignedLog>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedLog {
    /// The path from the receipt's segment to the signed root. `leaf_count` is the signed length.
    pub segment_proof: merkle::Proof,
    pub signatures: Vec<(Address, Signature)>,
}

/// The response to a request with the header `Tovana-Custody`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptWithCustody {
    pub receipt: Receipt,
    pub custody: Custody,
}

/// A receipt, with its custody if the request has the header `Tovana-Custody`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ReceiptResponse {
    Plain(Receipt),
    WithCustody(ReceiptWithCustody),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CustodyError {
    #[error("the receipt has no custody; the node's release may be older than this client's")]
    Absent,
    #[error("the custody has {0} logs or signatures; the limit is {MAX_VAULT_SIGNERS}")]
    TooLarge(usize),
    #[error("the custody's log of {0} segments differs from the log of the receipt")]
    OtherLog(u64),
    #[error("the custody signature of {0} is invalid")]
    InvalidSignature(Address),
    #[error("{}", describe_missing_signers(.missing_watchers, *.operator_count, *.quorum))]
    Incomplete { missing_watchers: Vec<Address>, operator_count: usize, quorum: usize },
}

impl CustodyStatement {
    pub fn build_message(&self, network_id: &NetworkId) -> Vec<u8> {
        [STATEMENT_PREFIX, &network_id.0, &encode(self)].concat()
    }
}

impl CustodyRequest {
    /// Returns all of the watchers if they have signed, and otherwise a quorum of `committee`.
    ///
    /// Only one watcher need be honest, so none may be missing. The operators stand in for them,
    /// because one watcher could otherwise stop all payments.
    pub fn select_signers(
        &self,
        committee: &Committee,
        has_signed: impl Fn(&Address) -> bool,
    ) -> Result<Vec<Address>, CustodyError> {
        let (signers, missing_watchers): (Vec<_>, Vec<_>) =
            self.watchers.iter().copied().partition(&has_signed);
        if missing_watchers.is_empty() && !signers.is_empty() {
            return Ok(signers);
        }
        let (operators, quorum) = (committee.get_operators().iter(), committee.get_quorum().max(1));
        let signers = Vec::from_iter(operators.copied().filter(has_signed).take(quorum));
        let operator_count = signers.len();
        if operator_count < quorum {
            return Err(CustodyError::Incomplete { missing_watchers, operator_count, quorum });
        }
        Ok(signers)
    }
}

impl Custody {
    /// Checks the custody of operation `id`, whose `proof` the caller has verified against a header
    /// that `committee` certified. It also covers every earlier operation under that header.
    /// `verify_signature` may cache its results.
    pub fn verify(
        &self,
        (id, proof): (OperationId, &InclusionProof),
        request: &CustodyRequest,
        committee: &Committee,
        mut verify_signature: impl FnMut(&Address, &CustodyStatement, &Signature) -> bool,
    ) -> Result<(), CustodyError> {
        let signature_count = self.logs.iter().map(|log| log.signatures.len()).sum::<usize>();
        let item_count = signature_count.max(self.logs.len());
        if item_count > MAX_VAULT_SIGNERS {
            return Err(CustodyError::TooLarge(item_count));
        }
        let mut signatures = BTreeMap::new();
        for log in &self.logs {
            let error = CustodyError::OtherLog(log.segment_proof.leaf_count);
            let statement = log.derive_statement(id, proof).ok_or(error)?;
            signatures.extend(log.signatures.iter().map(|(signer, it)| (signer, (statement, it))));
        }
        for signer in request.select_signers(committee, |it| signatures.contains_key(it))? {
            let (statement, signature) = signatures[&signer];
            if !verify_signature(&signer, &statement, signature) {
                return Err(CustodyError::InvalidSignature(signer));
            }
        }
        Ok(())
    }
}

impl SignedLog {
    /// Returns `None` unless both logs have the same segments up to that of operation `id`.
    fn derive_statement(
        &self,
        id: OperationId,
        InclusionProof { operation_proof, segment_proof }: &InclusionProof,
    ) -> Option<CustodyStatement> {
        let count = operation_proof.leaf_count.try_into().ok()?;
        let root = operation_proof.compute_root(id.into())?;
        let leaf = SegmentSummary::Operations { count, root }.compute_digest();
        let log_root = self.segment_proof.compute_root(leaf)?;
        let is_consistent = self.segment_proof.leaf_index == segment_proof.leaf_index
            && compute_prefix_root(&self.segment_proof, leaf)
                == compute_prefix_root(segment_proof, leaf);
        let segment_count = self.segment_proof.leaf_count;
        is_consistent.then_some(CustodyStatement { segment_count, log_root })
    }
}

/// Returns the root of the prefix that ends with `leaf`, whose other leaves are under the left
/// siblings of `proof`. The caller must check that `proof` leads to the root of its tree.
pub fn compute_prefix_root(proof: &merkle::Proof, leaf: Digest) -> Digest {
    let (index, last_index) = (proof.leaf_index, proof.leaf_count.saturating_sub(1));
    let is_right_child = |level: u32| (index >> level) % 2 == 1;
    let levels = (0..u64::BITS)
        .filter(|&level| is_right_child(level) || index >> level < last_index >> level);
    let left_siblings = levels.zip(&proof.siblings).filter(|(level, _)| is_right_child(*level));
    left_siblings.fold(leaf, |node, (_, sibling)| merkle::hash_node(sibling, &node))
}

fn describe_missing_signers(watchers: &[Address], operator_count: usize, quorum: usize) -> String {
    let operators = format!("the custody has {operator_count} of the {quorum} required operators");
    match watchers {
        [] => operators,
        _ => format!("{operators}, and lacks the watchers {}", join_addresses(watchers)),
    }
}

fn join_addresses<'a>(addresses: impl IntoIterator<Item = &'a Address>) -> String {
    Vec::from_iter(addresses.into_iter().map(Address::to_string)).join(",")
}

impl fmt::Display for CustodyRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.watchers.is_empty() {
            return formatter.write_str(OPERATORS_VALUE);
        }
        formatter.write_str(&join_addresses(&self.watchers))
    }
}

impl FromStr for CustodyRequest {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == OPERATORS_VALUE {
            return Ok(Self::default());
        }
        let count = text.split(',').count();
        if count > MAX_COSIGNING_WATCHERS {
            return Err(format!("it has {count} watchers; the limit is {MAX_COSIGNING_WATCHERS}"));
        }
        let watchers = text.split(',').map(|item| item.trim().parse()).collect::<Result<_, _>>();
        let describe_error =
            |error| format!("{error}; expected {OPERATORS_VALUE:?} or comma-separated addresses");
        Ok(Self { watchers: watchers.map_err(describe_error)? })
    }
}

#[cfg(test)]
mod tests;
