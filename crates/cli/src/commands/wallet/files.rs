//! The JSON files beside the store: receipts, the log that `history` reads, and caches. No payment
//! depends on them.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt as _;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context as _;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tovana_protocol::FormatVersion;
use tovana_storage::{FileAccess, list_directory, write_file_atomically};

use crate::files::read_json;

/// The name of a subdirectory.
#[derive(Clone, Copy)]
pub struct Collection(pub &'static str);

pub const ACCOUNT: Collection = Collection("account");
pub const TRANSACTIONS: Collection = Collection("transactions");
pub const RECEIPTS: Collection = Collection("receipts");

/// The wallet's directory for one network.
pub struct NetworkFiles {
    pub directory: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Versioned<T> {
    version: FormatVersion,
    value: T,
}

impl NetworkFiles {
    pub fn get_path(&self, collection: Collection, name: &str) -> PathBuf {
        self.directory.join(collection.0).join(name).with_added_extension("json")
    }

    pub fn get_modification_time(&self, collection: Collection, name: &str) -> Option<SystemTime> {
        self.get_path(collection, name).metadata().and_then(|it| it.modified()).ok()
    }

    pub fn save(
        &self,
        collection: Collection,
        name: &str,
        value: &impl Serialize,
    ) -> anyhow::Result<()> {
        write_json(
            &self.get_path(collection, name),
            &Versioned { version: FormatVersion::V1, value },
        )
    }

    pub fn load<T: DeserializeOwned>(
        &self,
        collection: Collection,
        name: &str,
    ) -> anyhow::Result<Option<T>> {
        let path = self.get_path(collection, name);
        path.try_exists()?.then(|| Ok(read_json::<Versioned<T>>(&path)?.value)).transpose()
    }

    pub fn list_names(&self, collection: Collection) -> anyhow::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in list_directory(&self.directory.join(collection.0))? {
            // A crash can leave a temporary file, which has no extension.
            let file_name = entry.file_name();
            names.extend(file_name.to_string_lossy().strip_suffix(".json").map(str::to_owned));
        }
        names.sort();
        Ok(names)
    }

    pub fn list<T: DeserializeOwned>(&self, collection: Collection) -> anyhow::Result<Vec<T>> {
        let names = self.list_names(collection)?;
        names.iter().filter_map(|name| self.load(collection, name).transpose()).collect()
    }
}

pub fn create_private_directory(directory: &Path) -> anyhow::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.with_context(|| format!("cannot create {}", directory.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    path.parent().map(create_private_directory).transpose()?;
    write_file_atomically(path, FileAccess::OwnerOnly, |file| {
        Ok(serde_json::to_writer_pretty(file, value)?)
    })
    .with_context(|| format!("cannot write {}", path.display()))
}
