//! A node's key file, which holds its seed in the clear or encrypted as a wallet's is.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use tovana_keys::Keys;
use tovana_node::key_file::{read_secret_file, read_seed};
use tovana_protocol::Address;
use tovana_protocol::base::OutputKey;

use crate::commands::wallet::key_file::KeyFile;
use crate::files::read_passphrase_file;

/// systemd sets it to the directory that holds a service's credentials.
const CREDENTIALS_VARIABLE: &str = "CREDENTIALS_DIRECTORY";
const CREDENTIAL_NAME: &str = "tovana-passphrase";

pub fn unlock_keys(path: &Path, passphrase_file: Option<&Path>) -> anyhow::Result<Keys> {
    let read_passphrase = || {
        let file = passphrase_file.map(PathBuf::from).or_else(find_credential);
        let file = file.with_context(|| {
            format!("pass --passphrase-file, or provide the systemd credential {CREDENTIAL_NAME}")
        })?;
        ensure!(
            file.is_file(),
            "passphrase_file {} is not a regular file, which a node reads again in each new era",
            file.display()
        );
        read_passphrase_file(&file)
    };
    unlock_seed(path, read_passphrase).map(Keys::from_seed)
}

/// Calls `read_passphrase` only if the file is encrypted.
pub fn unlock_seed(
    path: &Path,
    read_passphrase: impl FnOnce() -> anyhow::Result<String>,
) -> anyhow::Result<[u8; 32]> {
    let Some(key_file) = read_encrypted(path)? else { return read_seed(path) };
    let seed = read_passphrase().and_then(|passphrase| key_file.decrypt_seed(&passphrase));
    seed.with_context(|| format!("cannot decrypt key file {}", path.display()))
}

/// Needs no passphrase.
pub fn read_addresses(path: &Path) -> anyhow::Result<(Address, OutputKey)> {
    if let Some(key_file) = read_encrypted(path)? {
        return Ok((key_file.address, key_file.get_receiving_key()));
    }
    let keys = Keys::from_seed(read_seed(path)?);
    Ok((keys.get_address(), keys.payout.get_output_key()))
}

/// Returns the text of an encrypted key file.
pub fn encrypt_seed(seed: [u8; 32], passphrase: &str) -> anyhow::Result<String> {
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    let mut key_file = KeyFile::encrypt_seed(seed, passphrase)?;
    // A node spends only the coins of its untweaked key.
    key_file.has_descriptor_address = false;
    Ok(toml::to_string(&key_file)?)
}

fn read_encrypted(path: &Path) -> anyhow::Result<Option<KeyFile>> {
    let is_encrypted = read_secret_file::<toml::Table>(path)?.contains_key("encrypted_seed");
    is_encrypted.then(|| read_secret_file(path)).transpose()
}

fn find_credential() -> Option<PathBuf> {
    let directory = PathBuf::from(std::env::var_os(CREDENTIALS_VARIABLE)?);
    Some(directory.join(CREDENTIAL_NAME)).filter(|path| path.exists())
}
