//! Writes a snapshot.

use alloc::vec::Vec;
use std::io::{self, Write};

use tovana_protocol::{Digest, encode};

use super::packed::{encode_subtree, write_checked};
use super::{
    BRANCH_TAG, CHUNK_TAG, DELTA_VERSION, MAGIC, MAX_CHUNK_BYTES, PACKED_TAG, SnapshotForm, VERSION,
};
use crate::tree::prefix::Prefix;
use crate::tree::subtree::Content;
use crate::tree::walk::{Node, NodeKind};
use crate::{Entry, Tree, catch_cold_error};

/// A chunk has one to two times as many entries, unless their values are long.
const MIN_CHUNK_ENTRIES: u64 = 1_024;
/// A stub has about this many entries where no entry is resident.
const ENTRIES_PER_STUB: u64 = 32;

impl Tree {
    /// Writes the [portable](SnapshotForm::Portable) form.
    pub fn write_snapshot(&self, writer: impl Write) -> io::Result<()> {
        self.write_snapshot_as(SnapshotForm::Portable, writer)
    }

    pub fn write_snapshot_as(&self, form: SnapshotForm, mut writer: impl Write) -> io::Result<()> {
        let reference =
            (form != SnapshotForm::Portable).then(|| self.cold.to_reference()).flatten();
        let version = if reference.is_some() { DELTA_VERSION } else { VERSION };
        writer.write_all(&encode_header(version, self.compute_root()))?;
        let Some(reference) = reference else {
            return self.write_chunks(Prefix::ROOT, true, writer);
        };
        write_checked(&mut writer, &encode(&reference))?;
        match form {
            SnapshotForm::Delta => self.write_packed_nodes(writer),
            _ => self.write_chunks(Prefix::ROOT, false, writer),
        }
    }

    /// Writes the materialized node of `prefix`, which has all entries of the tree.
    pub(super) fn write_chunks(
        &self,
        prefix: Prefix,
        has_cold_entries: bool,
        mut writer: impl Write,
    ) -> io::Result<()> {
        let chunk_depth = prefix.depth + compute_chunk_depth(self.len());
        let (mut stack, mut chunk) = (alloc::vec![Node::new(self, prefix)], Vec::new());
        while let Some(node) = stack.pop() {
            let mut encode_node = || {
                let entries = match has_cold_entries {
                    true => self.list_entries(&node.prefix)?,
                    false => self.list_resident_entries(&node.prefix),
                };
                Ok::<_, io::Error>(encode_chunk(&entries, &mut chunk))
            };
            match catch_cold_error(|| node.open())? {
                NodeKind::Branch([left, right])
                    if node.prefix.depth < chunk_depth || !encode_node()? =>
                {
                    write_branch(&mut writer, [&left, &right].map(Node::compute_digest))?;
                    stack.extend([right, left]);
                    continue;
                }
                NodeKind::Branch(_) => {}
                NodeKind::Empty | NodeKind::Leaf(_) => _ = encode_node()?,
            }
            writer.write_all(&[CHUNK_TAG])?;
            writer.write_all(&(chunk.len() as u32).to_le_bytes())?;
            writer.write_all(&chunk)?;
        }
        Ok(())
    }

    fn write_packed_nodes(&self, mut writer: impl Write) -> io::Result<()> {
        let item_count = self.count_resident_entries() + self.len() / ENTRIES_PER_STUB;
        let chunk_depth = compute_chunk_depth(item_count);
        let (mut stack, mut bytes) = (alloc::vec![(&self.root, 0)], Vec::new());
        while let Some((subtree, depth)) = stack.pop() {
            if let (Content::Branch(children), true) = (&subtree.content, depth < chunk_depth) {
                write_branch(
                    &mut writer,
                    children.each_ref().map(|it| it.compute_digest(depth + 1)),
                )?;
                stack.extend(children.iter().rev().map(|child| (child, depth + 1)));
            } else {
                bytes.clear();
                encode_subtree(subtree, &mut bytes);
                writer.write_all(&[PACKED_TAG])?;
                write_checked(&mut writer, &bytes)?;
            }
        }
        Ok(())
    }
}

fn compute_chunk_depth(item_count: u64) -> usize {
    (item_count / MIN_CHUNK_ENTRIES).max(1).ilog2() as usize
}

pub(super) fn encode_header(version: u8, root: Digest) -> Vec<u8> {
    [&MAGIC[..], &[version], &root.0].concat()
}

pub(super) fn write_branch(writer: &mut impl Write, digests: [Digest; 2]) -> io::Result<()> {
    writer.write_all(&[BRANCH_TAG])?;
    writer.write_all(digests.map(|digest| digest.0).as_flattened())
}

/// Replaces `chunk` with `entries`. Stops and returns `false` if they do not fit.
fn encode_chunk(entries: &[Entry], chunk: &mut Vec<u8>) -> bool {
    chunk.clear();
    entries.iter().all(|Entry { key, value }| {
        chunk.extend_from_slice(&key.0);
        value.read(|value| {
            chunk.extend_from_slice(&(value.len() as u32).to_le_bytes());
            chunk.extend_from_slice(value);
        });
        chunk.len() <= MAX_CHUNK_BYTES
    })
}
