//! `network.toml`: everything that a client or a node needs to join a network.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tovana_keys::Keys;
use tovana_protocol::{
    Address, Amount, Digest, Domain, FormatVersion, Genesis, GenesisError, Role, SecretKey,
};
use tovana_storage::{ExistingFile, FileAccess, check_output_file, write_output_file};

/// Only `genesis` is trusted. The URLs say where to ask, and the answers are verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub version: FormatVersion,
    /// The base ledger's public API, such as `http://127.0.0.1:3000`.
    pub base_url: String,
    /// The base ledger's test controls.
    pub base_admin_url: Option<String>,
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
    pub p2p_address: Option<SocketAddr>,
}

/// The funded accounts of a test network. Anyone who reads this can spend from all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Devnet {
    pub seed: u64,
    pub account_count: u64,
    pub starting_balance: Amount,
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot access network file {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("invalid network file {path}")]
    Parse { path: PathBuf, source: Box<toml::de::Error> },
    #[error("cannot encode the network as TOML")]
    Encode(#[from] toml::ser::Error),
    #[error("invalid genesis in the network file")]
    Genesis(#[from] GenesisError),
}

impl Network {
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| NetworkError::Io { path: path.into(), source })?;
        let network: Self = toml::from_str(&text)
            .map_err(|source| NetworkError::Parse { path: path.into(), source: source.into() })?;
        network.genesis.validate()?;
        Ok(network)
    }

    /// Replaces only a file of the same network, or one devnet's by another's. Neither a crash nor
    /// a script that waits for `path` sees a part of the file.
    pub fn save(&self, path: &Path) -> Result<(), NetworkError> {
        self.write_file(path, |file| self.can_replace(file))
    }

    /// Like [`Self::save`], but also replaces the file of another network.
    pub fn replace_network_file(&self, path: &Path) -> Result<(), NetworkError> {
        self.write_file(path, |file| Self::parse_file(file).is_some())
    }

    /// Fails if [`Self::save`] would refuse `path`.
    pub fn check_output_path(&self, path: &Path) -> Result<(), NetworkError> {
        (check_output_file(path, |file| self.can_replace(file)).map(drop))
            .map_err(|source| NetworkError::Io { path: path.into(), source })
    }

    fn write_file(
        &self,
        path: &Path,
        is_replaceable: impl FnOnce(ExistingFile) -> bool,
    ) -> Result<(), NetworkError> {
        let text = toml::to_string(self)?;
        let write = |file: &mut dyn io::Write| file.write_all(text.as_bytes());
        write_output_file(path, FileAccess::Public, is_replaceable, write)
            .map_err(|source| NetworkError::Io { path: path.into(), source })
    }

    fn can_replace(&self, file: ExistingFile) -> bool {
        Self::parse_file(file).is_some_and(|existing| {
            (existing.devnet.is_some() && self.devnet.is_some())
                || existing.genesis.compute_network_id() == self.genesis.compute_network_id()
        })
    }

    fn parse_file(file: ExistingFile) -> Option<Self> {
        toml::from_str(&io::read_to_string(file).ok()?).ok()
    }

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
