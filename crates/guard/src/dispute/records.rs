//! What each party stores of a channel.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_chain::Keys;
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{ChannelId, ChannelSeed, Confirmation, Offer};
use tovana_ledger::Rules;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Address, BaseHeight, Digest, Domain, Genesis, NetworkId, Signature};

/// A game covers 2^21 heights from the channel's start. A claimant signs no more Rejects after
/// half of them, so that it can defend its claims on the last such vault for as long again.
pub const MAX_CHANNEL_AGE_BLOCKS: u32 = 1 << 20;
/// A challenger opens the next channel well before that.
pub const REPLACEMENT_AGE_BLOCKS: u32 = MAX_CHANNEL_AGE_BLOCKS / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ChannelKind {
    /// Its holder plays it, and never lends it.
    Primary,
    /// Its holder lends it, and never plays it.
    Spare,
}

/// The part that both parties share.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    pub id: ChannelId,
    pub kind: ChannelKind,
    pub offer: Offer,
    pub challenge_txid: Txid,
    pub reject_root: OutPoint,
}

/// A channel against this node.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AcceptedChannel {
    pub channel: Channel,
    pub confirmation: Confirmation,
    /// Over the channel's `ReceiptTerms`.
    pub challenger_signature: Signature,
}

/// A channel in which this node is the challenger. Its acceptance is a record of its own.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct HeldChannel {
    pub channel: Channel,
    pub claimant: Address,
    pub receipt: ChannelReceipt,
    pub seed_source: SeedSource,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum SeedSource {
    /// The record holds no secret, so peers may store it.
    Derived {
        nonce: Digest,
    },
    Borrowed(ChannelSeed),
}

/// A claimant's promise to sign Reject for a channel, for every new vault. The challenger signs
/// it too, so that a claimant cannot show others a receipt for a channel that it invented.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelReceipt {
    pub terms: ReceiptTerms,
    pub challenger_signature: Signature,
    pub claimant_signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptTerms {
    pub claimant: Address,
    pub challenger: Address,
    pub kind: ChannelKind,
    pub channel_root: OutPoint,
    pub start_height: BaseHeight,
    pub reject_tree: FanOutTree,
}

impl Channel {
    pub fn new(kind: ChannelKind, offer: Offer, graph: &Graph) -> Self {
        Self {
            id: offer.compute_id(),
            kind,
            offer,
            challenge_txid: graph.get_challenge_txid(),
            reject_root: graph.build_reject_tree().root,
        }
    }

    pub fn get_root(&self) -> OutPoint {
        self.offer.terms.statement.channel_root
    }

    /// The claimant's identity. Its address only says where to send calls.
    pub fn get_claim_tree(&self) -> ClaimTree {
        self.offer.terms.get_claim_tree()
    }

    pub fn get_program_root(&self) -> Digest {
        self.offer.terms.statement.program_root
    }

    /// Whether an upgrade has replaced its program, and has swept every vault that it could reject.
    pub fn is_retired(&self, genesis: &Genesis) -> bool {
        self.get_start_height() < genesis.get_era_height()
            && self.get_program_root() != Rules::from_genesis(genesis).get_program_root()
    }

    pub fn get_start_height(&self) -> BaseHeight {
        self.offer.terms.statement.start_height
    }

    pub fn get_challenger(&self) -> Address {
        self.offer.terms.bond.challenger
    }

    pub fn get_reject_tree(&self) -> FanOutTree {
        FanOutTree { root: self.reject_root, key: self.offer.terms.channel_key }
    }

    pub fn build_receipt_terms(&self, claimant: Address) -> ReceiptTerms {
        ReceiptTerms {
            claimant,
            challenger: self.get_challenger(),
            kind: self.kind,
            channel_root: self.get_root(),
            start_height: self.get_start_height(),
            reject_tree: self.get_reject_tree(),
        }
    }
}

impl HeldChannel {
    pub fn derive_seed(&self, keys: &Keys) -> ChannelSeed {
        match &self.seed_source {
            SeedSource::Derived { nonce } => ChannelSeed::derive(keys, nonce),
            SeedSource::Borrowed(seed) => seed.clone(),
        }
    }

    pub fn is_playable(&self) -> bool {
        self.channel.kind == ChannelKind::Primary || self.is_borrowed()
    }

    /// Peers keep no spare: restored without the record of its loan, it could be lent twice.
    pub fn is_irreplaceable(&self) -> bool {
        self.channel.kind == ChannelKind::Primary
    }

    pub fn is_borrowed(&self) -> bool {
        matches!(self.seed_source, SeedSource::Borrowed(_))
    }
}

impl AcceptedChannel {
    pub fn sign_receipt(&self, network_id: &NetworkId, keys: &Keys) -> ChannelReceipt {
        let terms = self.channel.build_receipt_terms(keys.get_address());
        let (challenger_signature, claimant_signature) =
            (self.challenger_signature, terms.sign(network_id, keys));
        ChannelReceipt { terms, challenger_signature, claimant_signature }
    }
}

impl ChannelReceipt {
    pub fn verify_signatures(&self, network_id: &NetworkId) -> anyhow::Result<()> {
        let terms = &self.terms;
        terms.verify_signature(network_id, &terms.challenger, &self.challenger_signature)?;
        terms.verify_signature(network_id, &terms.claimant, &self.claimant_signature)
    }
}

impl ReceiptTerms {
    pub fn sign(&self, network_id: &NetworkId, keys: &Keys) -> Signature {
        keys.identity.sign_digest(&self.compute_digest(network_id))
    }

    pub fn verify_signature(
        &self,
        network_id: &NetworkId,
        signer: &Address,
        signature: &Signature,
    ) -> anyhow::Result<()> {
        let is_valid = signer.verify_signature(&self.compute_digest(network_id).0, signature);
        anyhow::ensure!(
            is_valid,
            "{signer} did not sign the receipt of channel root {}",
            self.channel_root
        );
        Ok(())
    }

    fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::ChannelReceipt, &(network_id, self))
    }
}

#[cfg(test)]
mod tests {
    use tovana_protocol::base::Txid;

    use super::*;

    #[test]
    fn a_claimant_alone_cannot_make_a_receipt_for_another_reject_tree() {
        let [claimant, challenger] = [1, 2].map(|byte| Keys::from_seed([byte; 32]));
        let (network_id, root) = (NetworkId([0; 32]), OutPoint { txid: Txid([0; 32]), vout: 0 });
        let mut terms = ReceiptTerms {
            claimant: claimant.get_address(),
            challenger: challenger.get_address(),
            kind: ChannelKind::Primary,
            channel_root: root,
            start_height: BaseHeight(0),
            reject_tree: FanOutTree { root, key: challenger.claim.get_output_key() },
        };
        let challenger_signature = terms.sign(&network_id, &challenger);
        let verify_receipt = |terms: ReceiptTerms| {
            let claimant_signature = terms.sign(&network_id, &claimant);
            ChannelReceipt { terms, challenger_signature, claimant_signature }
                .verify_signatures(&network_id)
        };
        assert!(verify_receipt(terms).is_ok());
        terms.reject_tree.key = claimant.claim.get_output_key();
        assert!(verify_receipt(terms).is_err());
    }
}
