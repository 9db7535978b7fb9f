//! SHA-256 digests, and the domains that keep their uses apart.

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

use crate::encode;

hex_newtype! {
    /// A SHA-256 digest.
    #[derive(Default)]
    Digest, 32
}

hex_newtype! {
    /// The digest of a network's genesis. Every signature commits to it.
    NetworkId, 32
}

/// The first byte of every hashed or signed message. The compiler keeps the values unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    /// A leaf of a segment's Merkle tree.
    Operation = 0,
    MerkleNode = 1,
    Segment = 2,
    Header = 3,
    StateRoot = 4,
    Committee = 5,
    Genesis = 6,
    Allocation = 7,
    Action = 8,
    Vault = 9,
    SignerSet = 10,
    VaultBatch = 11,
    LeaseRenewal = 12,
    KeyDerivation = 13,
    PeerMessage = 14,
    StateKey = 15,
    StateLeaf = 16,
    ChannelBond = 17,
    WatcherApproval = 18,
    KeyPossession = 19,
    PaymentTerms = 20,
    BlockBody = 32,
    DepositRequest = 40,
    DepositTerms = 41,
    IndexReservation = 42,
    PresignProposal = 43,
    RejectAttestation = 44,
    BatchGraph = 45,
    NonceSeed = 46,
    AmountRedeem = 54,
    RegistryMarker = 55,
    RegistryLease = 56,
    RegistryChange = 57,
    CheckpointAttestation = 58,
    DemandGrant = 59,
    AvailabilityDemand = 60,
    ScheduleKey = 61,
    SettlementKey = 62,
    SettlementState = 63,
    VerdictKey = 64,
    LabelSeed = 65,
    SelectionSeed = 66,
    Seal = 67,
    SettlementResults = 72,
    ChannelOffer = 80,
    ChannelReceipt = 81,
    ChannelBackup = 82,
    LoanBond = 83,
    ConnectorRequest = 96,
    IdempotencyKey = 104,
    StatementPage = 105,
    UpgradeTerms = 160,
    UpgradeWatchers = 161,
    /// Reserves the first byte of the prefix that the `tls` crate hashes.
    TlsKey = b't',
}

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// Returns `SHA-256(domain || parts)`.
    pub fn hash_parts(domain: Domain, parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new_with_prefix([domain as u8]);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Returns `SHA-256(domain || encode(value))`.
    pub fn hash_value<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Self {
        Self::hash_parts(domain, &[&encode(value)])
    }
}
