//! `network.toml`: everything that a client or a node needs to join a network.

use serde::{Deserialize, Serialize};
use tovana_keys::Keys;
use tovana_protocol::{Address, Amount, Digest, Domain, FormatVersion, Genesis, Role, SecretKey};

use crate::HostPort;

/// Only `genesis` is trusted. The URLs say where to ask, and the answers are verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub version: FormatVersion,
    /// The base ledger's public API, such as `http://127.0.0.1:3000`.
    pub base_url: String,
    /// The base ledger's test controls.
    pub base_admin_url: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    pub devnet: Option<Devnet>,
    pub nodes: Vec<NodeEntry>,
    pub genesis: Genesis,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub address: Address,
    pub role: Role,
    pub api_url: String,
    /// The consensus port. Watchers have none.
    pub p2p_address: Option<HostPort>,
}

/// How the web wallet shows amounts. The ledgers know only minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    /// Three letters, as in ISO 4217, such as `USD`.
    pub code: String,
    /// One unit of the currency is `10^decimals` minor units.
    pub decimals: u8,
}

/// The funded accounts of a test network. Anyone who reads this can spend from all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Devnet {
    pub seed: u64,
    pub account_count: u64,
    pub starting_balance: Amount,
}

impl Network {
    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn find_node(&self, address: &Address) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.address == *address)
    }
}

impl Devnet {
    /// Derives the seed of the `index`th party of a `kind`, such as `"account"` or `"operator"`.
    pub fn derive_seed(&self, kind: &str, index: u64) -> [u8; 32] {
        Digest::hash_value(Domain::KeyDerivation, &("devnet", self.seed, kind, index)).0
    }

    /// Derives an account's side ledger key. It is faster than [`Self::derive_account_keys`].
    pub fn derive_account_key(&self, index: u64) -> SecretKey {
        Keys::derive_identity(&self.derive_seed("account", index))
    }

    /// Derives an account's side ledger and base ledger keys.
    pub fn derive_account_keys(&self, index: u64) -> Keys {
        Keys::from_seed(self.derive_seed("account", index))
    }
}
