//! Loads and saves `network.toml`.

use std::io;
use std::path::{Path, PathBuf};

use tovana_protocol::GenesisError;
use tovana_storage::{ExistingFile, FileAccess, check_output_file, write_output_file};

use crate::Network;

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
}
