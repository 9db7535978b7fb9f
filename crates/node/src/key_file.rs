//! The files that hold a node's seed and the base ledger's finality key.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context as _, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tovana_chain::Keys;
use tovana_protocol::FormatVersion;
use tovana_storage::{FileAccess, create_file_atomically};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: FormatVersion,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

pub fn create_key_file(path: &Path, seed: [u8; 32]) -> anyhow::Result<Keys> {
    create_secret_file(path, &toml::to_string(&KeyFile { version: FormatVersion::V1, seed })?)?;
    Ok(Keys::from_seed(seed))
}

pub fn create_base_key_file(path: &Path, secret: [u8; 32]) -> anyhow::Result<()> {
    create_secret_file(path, &format!("{}\n", hex::encode(secret)))
}

/// Refuses to replace an existing file, whose secret may be the only copy.
pub fn create_secret_file(path: &Path, text: &str) -> anyhow::Result<()> {
    ensure!(!path.exists(), "key file {} already exists", path.display());
    create_file_atomically(path, FileAccess::OwnerOnly, |file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write key file {}", path.display()))
}

pub fn read_key_file(path: &Path) -> anyhow::Result<Keys> {
    read_seed(path).map(Keys::from_seed)
}

/// Reads a key file that is not encrypted.
pub fn read_seed(path: &Path) -> anyhow::Result<[u8; 32]> {
    Ok(read_secret_file::<KeyFile>(path)?.seed)
}

/// Parses a TOML file that only its owner and its group may access. Container platforms mount a secret
/// under root, and grant it to the process through a group, on a writable volume with mode 660.
pub fn read_secret_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let name = path.display();
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read key file {name}"))?;
    let mode = std::fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(
        mode & 0o007 == 0,
        "key file {name} has mode {mode:o}; run `chmod 600 {name}`, or mount it with mode 440"
    );
    // The parser's full message quotes the offending line, which may be the seed.
    toml::from_str(&text)
        .map_err(|error| anyhow::anyhow!("key file {name} is malformed: {}", error.message()))
}
