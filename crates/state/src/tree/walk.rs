//! Walks the Merkle nodes of a tree, whether they are materialized, inside a bucket or on disk.

use alloc::vec::Vec;

use tovana_protocol::Digest;

use super::item::{Item, hash_items, split_items};
use super::prefix::Prefix;
use super::subtree::{Content, Subtree};
use super::{Entry, Tree};
use crate::{Preimage, node};

pub(super) struct Node<'a> {
    tree: &'a Tree,
    pub prefix: Prefix,
    target: Target<'a>,
}

enum Target<'a> {
    Subtree(&'a Subtree),
    Items(Vec<Item>),
}

pub(super) enum NodeKind<'a> {
    Empty,
    Leaf(Entry),
    Branch([Node<'a>; 2]),
}

impl<'a> Node<'a> {
    /// The node of `prefix` must be materialized.
    pub fn new(tree: &'a Tree, prefix: Prefix) -> Self {
        Self { tree, prefix, target: Target::Subtree(tree.root.descend_to(&prefix).0) }
    }

    /// Reads the disk if this node is a stub.
    pub fn open(&self) -> NodeKind<'a> {
        match &self.target {
            Target::Items(items) => self.open_items(items),
            Target::Subtree(subtree) => match &subtree.content {
                Content::Bucket(bucket) => self.open_items(&bucket.list_items(self.prefix)),
                Content::Branch(children) => {
                    self.build_branch(children.each_ref().map(Target::Subtree))
                }
            },
        }
    }

    fn open_items(&self, items: &[Item]) -> NodeKind<'a> {
        match items {
            [] => NodeKind::Empty,
            [Item::Resident(entry)] => NodeKind::Leaf(entry.clone()),
            [Item::Stub(stub)] => {
                let entries = self.tree.cold.open_stub(stub).into_iter();
                self.open_items(&entries.map(Item::Resident).collect::<Vec<_>>())
            }
            _ => self.build_branch(
                split_items(items, self.prefix.depth).map(|half| Target::Items(half.to_vec())),
            ),
        }
    }

    fn build_branch(&self, [left, right]: [Target<'a>; 2]) -> NodeKind<'a> {
        let [left_prefix, right_prefix] = self.prefix.get_children();
        let children = [(left_prefix, left), (right_prefix, right)];
        NodeKind::Branch(children.map(|(prefix, target)| Self { tree: self.tree, prefix, target }))
    }

    /// Returns `None` for an empty subtree.
    pub fn compute_preimage(&self) -> Option<Preimage> {
        match self.open() {
            NodeKind::Empty => None,
            NodeKind::Leaf(entry) => Some(entry.value.encode_leaf(&entry.key)),
            NodeKind::Branch(children) => {
                Some(node::encode_branch(&children.each_ref().map(Self::compute_digest)))
            }
        }
    }

    pub fn compute_digest(&self) -> Digest {
        match &self.target {
            Target::Subtree(subtree) => subtree.compute_digest(self.prefix.depth),
            Target::Items(items) => hash_items(items, self.prefix.depth),
        }
    }
}
