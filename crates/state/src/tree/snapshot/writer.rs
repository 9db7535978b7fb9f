//! Writes a snapshot.

use alloc::vec::Vec;
use std::io::{self, Write};

use super::{BRANCH_TAG, CHUNK_TAG, MAGIC, MAX_CHUNK_BYTES, VERSION};
use crate::Tree;
use crate::tree::hashing::{NodeKind, NodeRef};

/// A chunk has one to two times as many entries, unless their values are long.
const MIN_CHUNK_ENTRIES: u64 = 1_024;

impl Tree {
    pub fn write_snapshot(&self, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(&[&MAGIC[..], &[VERSION], &self.compute_root().0].concat())?;
        let chunk_depth = (self.entry_count / MIN_CHUNK_ENTRIES).max(1).ilog2() as usize;
        let (mut stack, mut chunk) = (alloc::vec![NodeRef::new(&self.root, 0)], Vec::new());
        while let Some(node) = stack.pop() {
            match node.get_kind() {
                NodeKind::Branch([left, right])
                    if node.depth < chunk_depth || !encode_chunk(node, &mut chunk) =>
                {
                    writer.write_all(&[BRANCH_TAG])?;
                    writer
                        .write_all([left, right].map(|it| it.compute_digest().0).as_flattened())?;
                    stack.extend([right, left]);
                    continue;
                }
                NodeKind::Branch(_) => {}
                NodeKind::Empty | NodeKind::Leaf(..) => _ = encode_chunk(node, &mut chunk),
            }
            writer.write_all(&[CHUNK_TAG])?;
            writer.write_all(&(chunk.len() as u32).to_le_bytes())?;
            writer.write_all(&chunk)?;
        }
        Ok(())
    }
}

/// Replaces `chunk` with the entries below `node`. Stops and returns `false` if they do not fit.
fn encode_chunk(node: NodeRef, chunk: &mut Vec<u8>) -> bool {
    chunk.clear();
    node.list_entries().all(|(key, value)| {
        chunk.extend_from_slice(&key.0);
        value.read(|value| {
            chunk.extend_from_slice(&(value.len() as u32).to_le_bytes());
            chunk.extend_from_slice(value);
        });
        chunk.len() <= MAX_CHUNK_BYTES
    })
}
