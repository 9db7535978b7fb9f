//! Tags: the `OP_RETURN` output through which a base transaction passes data to the side ledger.
//!
//! A tag is the last output. Its script is `OP_RETURN` and one minimal push of `TVNA`, the format
//! version and the encoded [`Tag`]. Anyone can write any tag, so readers authenticate it.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Attestation, ChannelBond, Checkpoint, DemandGrant, LeaseRenewal, OutPoint, PostedSegments,
    Prefix, PrefixSegments, Seal, Takeover, Transaction, TxOut, WatcherDemand,
};
use crate::registry::RegistryTag;
use crate::{Address, Amount, Commit, Digest, Era, FormatVersion, VaultIndex, decode, encode};

const MAGIC: [u8; 4] = *b"TVNA";
const OP_RETURN: u8 = 0x6a;
const OP_PUSHDATA1: u8 = 0x4c;
const OP_PUSHDATA2: u8 = 0x4d;
const OP_PUSHDATA4: u8 = 0x4e;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Tag {
    /// The first `vault_count` outputs are vaults. The ledger reads at most 256.
    Deposit {
        vault_count: u16,
        /// Makes the txid commit to the vault indexes, recipient and signers, so that no output
        /// ever has two graphs. Signers and the wallet check it; the ledger does not.
        terms: Digest,
    },
    /// The first `payment_count` inputs are connectors, each paid by the output at its index.
    Payout {
        payer: Address,
        payment_count: u16,
    },
    Claim {
        claim_root: OutPoint,
        vault_index: VaultIndex,
    },
    /// The first input is the channel root.
    Challenge {
        claim_root: OutPoint,
        bond: ChannelBond,
    },
    /// Encoded operations. The first 256 execute when the ledger imports the block.
    Operations(Vec<Vec<u8>>),
    Checkpoint(Box<Checkpoint>),
    LeaseRenewal(LeaseRenewal),
    WatcherDemand(WatcherDemand),
    /// Demands one checkpoint's data. Output 0 pays its poster, and the tag's amount is burned.
    PaidDemand {
        checkpoint_index: u64,
    },
    PostedSegments(PostedSegments),
    DemandGrant(DemandGrant),
    /// Starts a new era after its block.
    Commit(Box<Commit>),
    /// The first `vault_count` outputs are vaults, which replace those among the inputs.
    Sweep {
        first_index: VaultIndex,
        vault_count: u16,
        /// Is credited if the only old vault was not.
        recipient: Address,
    },
    /// Output 0 is the tag's [`Marker`](crate::registry::Marker).
    Registry(Box<RegistryTag>),
    Attestation(Attestation),
    Takeover(Box<Takeover>),
    Seal(Seal),
    Prefix(Box<Prefix>),
    PrefixSegments(PrefixSegments),
}

impl Tag {
    /// Returns the era that introduced this variant. Earlier eras treat it as malformed.
    pub fn get_first_era(&self) -> Era {
        match self {
            Self::Deposit { .. }
            | Self::Payout { .. }
            | Self::Claim { .. }
            | Self::Challenge { .. }
            | Self::Operations(_)
            | Self::Checkpoint(_)
            | Self::LeaseRenewal(_)
            | Self::WatcherDemand(_)
            | Self::PaidDemand { .. }
            | Self::PostedSegments(_)
            | Self::DemandGrant(_) => Era::One,
            Self::Commit(_) | Self::Sweep { .. } => Era::Two,
            Self::Registry(_) | Self::Attestation(_) | Self::Takeover(_) => Era::Two,
            Self::Seal(_) | Self::Prefix(_) | Self::PrefixSegments(_) => Era::Three,
        }
    }

    pub fn to_output(&self) -> TxOut {
        let payload = encode(&(MAGIC, FormatVersion::V1, self));
        let script = [build_prefix(payload.len()), payload].concat();
        TxOut { amount: Amount::ZERO, script }
    }

    /// Returns `None` for a transaction with no tag or a malformed one.
    pub fn from_transaction(transaction: &Transaction) -> Option<Self> {
        Self::from_script(&transaction.outputs.last()?.script)
    }

    pub fn from_script(script: &[u8]) -> Option<Self> {
        let prefix_length = match script {
            [OP_RETURN, OP_PUSHDATA4, ..] => 6,
            [OP_RETURN, OP_PUSHDATA2, ..] => 4,
            [OP_RETURN, OP_PUSHDATA1, ..] => 3,
            [OP_RETURN, ..] => 2,
            _ => return None,
        };
        let (prefix, payload) = script.split_at_checked(prefix_length)?;
        if prefix != build_prefix(payload.len()) {
            return None;
        }
        let (FormatVersion::V1, tag) = decode(payload.strip_prefix(&MAGIC)?).ok()?;
        Some(tag)
    }
}

fn build_prefix(payload_length: usize) -> Vec<u8> {
    let [a, b, c, d] = (payload_length as u32).to_le_bytes();
    match payload_length {
        ..0x4c => [OP_RETURN, a].into(),
        0x4c..0x100 => [OP_RETURN, OP_PUSHDATA1, a].into(),
        0x100..0x1_0000 => [OP_RETURN, OP_PUSHDATA2, a, b].into(),
        _ => [OP_RETURN, OP_PUSHDATA4, a, b, c, d].into(),
    }
}
