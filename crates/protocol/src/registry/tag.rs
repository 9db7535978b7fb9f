//! The registry's tags, and the marker outputs by which a wallet finds them.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{OutputKey, Tag, TxOut};
use crate::{
    Address, Amount, BaseHeight, Committee, Digest, Domain, NetworkId, SecretKey, SideHeight,
    Signature,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryTag {
    Renewal(Renewal),
    /// Starts the pass-over delay of cosigning watchers whose leases have lapsed. It needs no
    /// signature, because every reader can check that, and it removes nobody.
    Announcement(Vec<Address>),
    Change(SignedChange),
}

/// A watcher's statement that `committee` certifies the side block after the settled `side_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SettledCommittee {
    pub side_height: SideHeight,
    pub committee: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    /// The watcher's base tip when it signed. The lease lasts `cosigner_lease` blocks from there.
    pub height: BaseHeight,
    pub settled: SettledCommittee,
    /// The watcher guards nothing any more. It has no effect on a cosigning watcher.
    pub is_terminated: bool,
}

/// Replaces a watcher's lease. An unregistered address becomes a standing watcher.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    pub watcher: Address,
    pub lease: Lease,
    pub signature: Signature,
}

/// A change of the cosigning set. Each also removes the watchers whose pass-over delay has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Signed by the entrant and every remaining watcher or, if none remains, a committee quorum.
    Admit(Address),
    /// Signed by the leaver. Another watcher must have a live lease.
    Retire(Address),
    /// Signed by `survivor`, a remaining watcher.
    PassOver { survivor: Address },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedChange {
    /// The revision of the cosigning set that it replaces.
    pub revision: u64,
    pub change: Change,
    pub signatures: Vec<(Address, Signature)>,
    /// The last committee that a watcher signed. It is read only if no watcher remains.
    pub committee: Option<Committee>,
}

/// Names the script of a registry transaction's first output, for which nobody has a key. A wallet
/// reads that script's history in place of whole blocks, so a tag without its marker is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Marker {
    /// Announcements and changes.
    Membership,
    Renewals(Address),
}

impl Marker {
    pub fn to_output(self, network_id: &NetworkId) -> TxOut {
        let digest = Digest::hash_value(Domain::RegistryMarker, &(network_id, self));
        TxOut::to_key(OutputKey(digest.0), Amount::ZERO)
    }
}

impl RegistryTag {
    pub fn get_marker(&self) -> Marker {
        match self {
            Self::Renewal(renewal) => Marker::Renewals(renewal.watcher),
            Self::Announcement(_) | Self::Change(_) => Marker::Membership,
        }
    }

    /// Returns the first and the last output of the tag's transaction. The last burns `fee`.
    pub fn into_outputs(self, network_id: &NetworkId, fee: Amount) -> [TxOut; 2] {
        let marker = self.get_marker().to_output(network_id);
        [marker, TxOut { amount: fee, ..Tag::Registry(Box::new(self)).to_output() }]
    }
}

impl Lease {
    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::hash_value(Domain::RegistryLease, &(network_id, self))
    }

    pub fn sign(self, network_id: &NetworkId, key: &SecretKey) -> RegistryTag {
        let signature = key.sign_digest(&self.compute_signed_digest(network_id));
        RegistryTag::Renewal(Renewal { watcher: key.get_address(), lease: self, signature })
    }
}

impl Change {
    pub fn compute_signed_digest(&self, network_id: &NetworkId, revision: u64) -> Digest {
        Digest::hash_value(Domain::RegistryChange, &(network_id, revision, self))
    }

    pub fn sign<'a>(
        self,
        network_id: &NetworkId,
        revision: u64,
        keys: impl IntoIterator<Item = &'a SecretKey>,
    ) -> SignedChange {
        let digest = self.compute_signed_digest(network_id, revision);
        let signatures = keys.into_iter().map(|key| (key.get_address(), key.sign_digest(&digest)));
        SignedChange { revision, change: self, signatures: signatures.collect(), committee: None }
    }
}
