//! The newest snapshot of the ledger state: one file, replaced atomically.
//!
//! It holds a certified header and the state after that header's parent, so the file carries its
//! own proof. Once records are cold, it is a delta over the files of a [`ColdStore`].

use std::fs::File;
use std::io::{self, BufReader, Cursor, Read};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Digest, FormatVersion, StateCommitment, encode};
use tovana_state::{ColdStore, SnapshotForm, Tree};
use tovana_storage::{FileAccess, write_file_atomically};

use super::HeaderRecord;
use crate::error::convert_snapshot_error;
use crate::execution::{ChainState, LogState};

/// Several times a certificate of the largest committee and the peaks of the longest log.
const MAX_PREAMBLE_BYTES: u64 = 64 * 1024;

pub struct Snapshot {
    pub proof: HeaderRecord,
    pub state: ChainState,
}

/// All of a snapshot but the tree, which follows it.
pub struct Preamble {
    pub proof: HeaderRecord,
    pub log: LogState,
}

impl Snapshot {
    pub fn save(&self, path: &Path, cold_store: &ColdStore) -> io::Result<()> {
        let mut tree = self.state.tree.clone();
        tree.retain_cold_files()?;
        write_file_atomically(path, FileAccess::Public, |mut writer| {
            (FormatVersion::V1, &self.proof, &self.state.log).serialize(&mut writer)?;
            tree.write_snapshot_as(SnapshotForm::Delta, writer)
        })?;
        cold_store.release_other_files(&tree)
    }

    /// Checks the state against the header, but not the header's certificate.
    pub fn load(path: &Path, cold_store: &ColdStore) -> io::Result<Self> {
        let mut reader = BufReader::with_capacity(1 << 20, File::open(path)?);
        let preamble = Preamble::read(&mut reader)?;
        let tree = cold_store
            .create_tree()
            .read_related_snapshot(reader)
            .map_err(convert_snapshot_error)?;
        preamble.check_tree_root(tree.compute_root())?;
        Ok(preamble.attach_tree(tree))
    }
}

impl Preamble {
    /// Checks the log summary and the tree's root against the header, but not its certificate.
    pub fn read(reader: impl Read) -> io::Result<Self> {
        let (FormatVersion::V1, proof, log): (_, HeaderRecord, LogState) =
            BorshDeserialize::deserialize_reader(&mut reader.take(MAX_PREAMBLE_BYTES))?;
        if log.accumulator.list_peaks().is_none() || log.operation_count > log.byte_count {
            return Err(io::Error::other("snapshot has an inconsistent log summary"));
        }
        let preamble = Self { proof, log };
        preamble.check_tree_root(preamble.proof.parent_state.tree_root).map(|()| preamble)
    }

    /// Returns the snapshot as a peer reads it. `reader` has the tree that follows this preamble.
    pub fn export_snapshot(
        self,
        reader: impl Read + Send + 'static,
        cold_store: &ColdStore,
    ) -> io::Result<Box<dyn Read + Send>> {
        let tree = cold_store.export_snapshot(reader).map_err(io::Error::other)?;
        Ok(Box::new(Cursor::new(encode(&(FormatVersion::V1, self.proof, self.log))).chain(tree)))
    }

    /// Verifies each chunk of a peer's tree as it arrives.
    pub fn receive_tree(self, reader: impl Read, cold_store: &ColdStore) -> io::Result<Snapshot> {
        let tree = cold_store
            .create_tree()
            .receive_related_snapshot(reader, self.proof.parent_state.tree_root);
        Ok(self.attach_tree(tree.map_err(io::Error::other)?))
    }

    fn check_tree_root(&self, tree_root: Digest) -> io::Result<()> {
        let (log_root, segment_count) =
            (self.log.accumulator.compute_root(), self.log.get_segment_count());
        let expected = self.proof.certified.header.parent_state_root;
        match (StateCommitment { tree_root, log_root, segment_count }).compute_root() {
            actual if actual == expected => Ok(()),
            actual => Err(io::Error::other(format!(
                "snapshot has state root {actual}; its header says {expected}"
            ))),
        }
    }

    fn attach_tree(self, tree: Tree) -> Snapshot {
        Snapshot { proof: self.proof, state: ChainState { tree, log: self.log } }
    }
}
