//! The names and contents of record files.

use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{decode, encode};

const FILE_PREFIX: &str = "record-";

/// The name and types of a directory of records. A file is named by its key in hexadecimal, so
/// an encoded key has at most 120 bytes.
pub struct RecordTable<K, V> {
    name: &'static str,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> RecordTable<K, V> {
    pub const fn new(name: &'static str) -> Self {
        assert!(is_table_name(name), "a table name has only lowercase letters, digits and hyphens");
        Self { name, types: PhantomData }
    }

    pub(super) fn get_directory(self) -> &'static Path {
        Path::new(self.name)
    }

    pub(super) fn build_path(self, key: &K) -> PathBuf
    where
        K: BorshSerialize,
    {
        self.get_directory().join(build_file_name(key))
    }

    pub(super) fn parse_key(self, path: &Path) -> Option<K>
    where
        K: BorshDeserialize,
    {
        decode(&parse_encoded_key(path.strip_prefix(self.name).ok()?.to_str()?)?).ok()
    }
}

impl<K, V> Clone for RecordTable<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for RecordTable<K, V> {}

/// Excludes what else a volume's root may hold, such as `lost+found`.
pub(super) const fn is_table_name(name: &str) -> bool {
    let mut bytes = name.as_bytes();
    while let [b'a'..=b'z' | b'0'..=b'9' | b'-', rest @ ..] = bytes {
        bytes = rest;
    }
    bytes.is_empty()
}

pub(super) fn build_file_name(key: &impl BorshSerialize) -> String {
    format!("{FILE_PREFIX}{}", hex::encode(encode(key)))
}

pub(super) fn parse_encoded_key(file_name: &str) -> Option<Vec<u8>> {
    hex::decode(file_name.strip_prefix(FILE_PREFIX)?).ok()
}
