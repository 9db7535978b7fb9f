//! Turns a delta into the portable form, one chunk at a time.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use std::io::{self, Cursor, Read};

use tovana_protocol::Digest;

use super::reader::{StoredNode, VerifiedChunk, read_header, read_node, read_view};
use super::writer::{encode_header, write_branch};
use super::{DELTA_VERSION, SnapshotError, VERSION};
use crate::node::get_side;
use crate::tree::cold::ColdView;
use crate::tree::prefix::Prefix;
use crate::tree::subtree::{Content, Subtree};
use crate::{ColdStore, Tree};

struct Export<R> {
    reader: R,
    cold: ColdView,
    unread: Vec<(Prefix, Digest)>,
    output: Cursor<Vec<u8>>,
}

impl ColdStore {
    /// Returns a reader of the portable form of a snapshot. It holds a few megabytes at a time.
    pub fn export_snapshot(
        &self,
        mut reader: impl Read + Send + 'static,
    ) -> Result<Box<dyn Read + Send>, SnapshotError> {
        let (version, root) = read_header(&mut reader)?;
        if version != DELTA_VERSION {
            return Ok(Box::new(Cursor::new(encode_header(version, root)).chain(reader)));
        }
        let (cold, output) =
            (read_view(&mut reader, self)?, Cursor::new(encode_header(VERSION, root)));
        Ok(Box::new(Export { reader, cold, unread: vec![(Prefix::ROOT, root)], output }))
    }
}

impl<R: Read> Export<R> {
    /// Returns no bytes after the last node.
    fn convert_next_node(&mut self) -> Result<Vec<u8>, SnapshotError> {
        let mut bytes = Vec::new();
        match read_node(&mut self.reader, &mut self.unread, true)? {
            None => {}
            Some(StoredNode::Branch(digests)) => write_branch(&mut bytes, digests)?,
            Some(StoredNode::Chunk(chunk)) => {
                let VerifiedChunk { subtree, counts, .. } =
                    chunk.verify(&Tree::default(), &self.cold, None)?;
                let add_parent = |child, depth| {
                    let mut children = [child, Subtree::build(&[], depth + 1)];
                    children.rotate_left(get_side(&chunk.prefix.start, depth));
                    Subtree::new(Content::Branch(children.into()))
                };
                let root = (0..chunk.prefix.depth).rev().fold(subtree, add_parent);
                let part = Tree { root, counts, cold: self.cold.clone() };
                part.write_chunks(chunk.prefix, true, &mut bytes)?;
            }
        }
        Ok(bytes)
    }
}

impl<R: Read> Read for Export<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.output.position() == self.output.get_ref().len() as u64 {
            self.output = Cursor::new(self.convert_next_node().map_err(io::Error::other)?);
        }
        self.output.read(buffer)
    }
}
