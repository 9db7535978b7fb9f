//! Named parties, whose keys follow from their names.

use alloc::format;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::{Address, Digest, Domain, Endpoint, Member, MusigKey, Role, SecretKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Actor {
    Operator(u32),
    Watcher(u32),
    User(u32),
}

impl Actor {
    pub fn derive_key(self) -> SecretKey {
        SecretKey::from_seed(self.derive_bytes("identity"))
    }

    pub fn get_address(self) -> Address {
        self.derive_key().get_address()
    }

    /// The base keys are not curve points, because the ledger never computes with them.
    pub fn build_member(self) -> Member {
        let (role, index) = match self {
            Self::Watcher(index) => (Role::CosigningWatcher, index),
            Self::Operator(index) | Self::User(index) => (Role::Operator, index),
        };
        let mut musig_key = MusigKey([2; 33]);
        musig_key.0[1..].copy_from_slice(&self.derive_bytes("musig"));
        Member {
            address: self.get_address(),
            role,
            musig_key,
            claim_key: OutputKey(self.derive_bytes("claim")),
            payout_key: OutputKey(self.derive_bytes("payout")),
            claim_root: OutPoint { txid: Txid(self.derive_bytes("claim root")), vout: index },
        }
    }

    /// The inverse of [`Self::build_member`].
    pub fn from_member(member: &Member) -> Self {
        let index = member.claim_root.vout;
        [Self::Operator(index), Self::Watcher(index), Self::User(index)]
            .into_iter()
            .find(|actor| actor.derive_bytes("payout") == member.payout_key.0)
            .expect("no actor has this member's payout key")
    }

    pub fn build_endpoint(self) -> Endpoint {
        Endpoint { url: format!("http://{}.invalid", self.get_address()), consensus_address: None }
    }

    pub(super) fn derive_bytes(self, purpose: &str) -> [u8; 32] {
        Digest::hash_value(Domain::KeyDerivation, &(self, purpose)).0
    }
}
