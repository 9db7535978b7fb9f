//! Reading the files that users name, with errors that name them too.

use std::path::Path;

use anyhow::{Context as _, ensure};
use serde::de::DeserializeOwned;

pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    parse_file(path, |text| Ok(serde_json::from_str(text)?))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    parse_file(path, |text| {
        // The parser's message would quote the secret.
        let is_key_file = text
            .parse::<toml::Table>()
            .is_ok_and(|table| table.get("seed").is_some_and(toml::Value::is_str));
        ensure!(!is_key_file, "it is a secret key file");
        Ok(toml::from_str(text)?)
    })
}

/// Removes only the byte order mark and the line ending, because any other character may be part of
/// the passphrase.
pub fn read_passphrase_file(path: &Path) -> anyhow::Result<String> {
    parse_file(path, |text| Ok(text.trim_end_matches(['\r', '\n']).to_owned()))
}

/// Skips the byte order mark that Windows editors add.
pub fn parse_file<T>(
    path: &Path,
    parse_text: impl FnOnce(&str) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let read_file = || parse_text(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'));
    read_file().with_context(|| format!("cannot read {}", path.display()))
}
