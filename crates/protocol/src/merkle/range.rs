//! Proofs about a run of leaves: that it is in a tree, and that it extends a smaller tree.

use alloc::vec::Vec;
use core::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Accumulator, Proof, Tree, compute_range_root, get_split, hash_node};
use crate::Digest;

/// The roots of the largest complete subtrees that cover the appended leaves, left to right.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extension(Vec<Digest>);

/// The roots of the largest subtrees outside a run of leaves, left to right.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof(Vec<Digest>);

/// Returns `(level, first leaf)` of the largest complete subtrees that cover `leaves`.
fn list_subtrees(mut leaves: Range<u64>) -> impl Iterator<Item = (u32, u64)> {
    core::iter::from_fn(move || {
        let start = leaves.start;
        let level = leaves.end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        leaves.start += 1 << level;
        Some((level, start))
    })
}

/// Folds the subtree over `span`. Each leaf in `run`, and each largest subtree outside it, goes
/// to `get_node`.
fn fold_run<T>(
    span: Range<u64>,
    run: &Range<u64>,
    get_node: &mut impl FnMut(Range<u64>) -> Option<T>,
    join: fn(T, T) -> T,
) -> Option<T> {
    let leaf_count = span.end - span.start;
    if leaf_count == 1 || span.end <= run.start || run.end <= span.start {
        return get_node(span);
    }
    let middle = span.start + get_split(leaf_count);
    let left = fold_run(span.start..middle, run, get_node, join)?;
    Some(join(left, fold_run(middle..span.end, run, get_node, join)?))
}

impl Extension {
    /// Returns `prefix` grown to `leaf_count` leaves, or `None` if the proof's shape is wrong.
    pub fn apply(&self, prefix: &Accumulator, leaf_count: u64) -> Option<Accumulator> {
        let (mut accumulator, mut roots) = (prefix.clone(), self.0.iter());
        for (level, _) in list_subtrees(prefix.leaf_count..leaf_count) {
            accumulator.append_subtree(level, *roots.next()?);
        }
        (roots.next().is_none() && accumulator.leaf_count == leaf_count).then_some(accumulator)
    }
}

impl RangeProof {
    /// Returns the root that this proof implies, or `None` if its shape is wrong.
    pub fn compute_root(&self, start: u64, leaves: &[Digest], leaf_count: u64) -> Option<Digest> {
        self.fold(start, leaves, leaf_count, |node, _| node, |left, right| hash_node(&left, &right))
    }

    /// For a run that starts at the end of `prefix`, whether the leaves before it are `prefix`.
    pub fn has_prefix(&self, prefix: &Accumulator) -> bool {
        self.0.starts_with(&prefix.peaks)
    }

    /// Returns the implied root, and a proof of each leaf against it.
    pub fn split(
        &self,
        start: u64,
        leaves: &[Digest],
        leaf_count: u64,
    ) -> Option<(Digest, Vec<Proof>)> {
        let start_proof = |leaf_index| Proof { leaf_index, leaf_count, siblings: Vec::new() };
        let map_node =
            |node, leaf_index: Option<u64>| (node, Vec::from_iter(leaf_index.map(start_proof)));
        self.fold(start, leaves, leaf_count, map_node, |(left, mut proofs), (right, mut others)| {
            proofs.iter_mut().for_each(|proof| proof.siblings.push(right));
            others.iter_mut().for_each(|proof| proof.siblings.push(left));
            proofs.append(&mut others);
            (hash_node(&left, &right), proofs)
        })
    }

    /// `map_node` takes a sibling, or a leaf with its index.
    fn fold<T>(
        &self,
        start: u64,
        leaves: &[Digest],
        leaf_count: u64,
        map_node: impl Fn(Digest, Option<u64>) -> T,
        join: fn(T, T) -> T,
    ) -> Option<T> {
        let run = start..start.checked_add(leaves.len() as u64)?;
        if run.is_empty() || run.end > leaf_count {
            return None;
        }
        let (mut leaves, mut siblings) = (leaves.iter(), self.0.iter());
        let mut get_node = |span: Range<u64>| match run.contains(&span.start) {
            true => Some(map_node(*leaves.next()?, Some(span.start))),
            false => Some(map_node(*siblings.next()?, None)),
        };
        fold_run(0..leaf_count, &run, &mut get_node, join).filter(|_| siblings.next().is_none())
    }
}

impl Tree {
    /// Proves that this tree extends the accumulator from which it started.
    pub fn prove_extension(&self) -> Extension {
        self.prove_extension_from(self.pruned_count)
    }

    /// Returns this tree's peaks, as the proof that it extends the empty tree.
    pub fn prove_peaks(&self) -> Extension {
        self.prove_extension_from(0)
    }

    fn prove_extension_from(&self, leaf_count: u64) -> Extension {
        let subtrees = list_subtrees(leaf_count..self.get_leaf_count());
        Extension(subtrees.map(|(level, start)| self.get_node(level, start >> level)).collect())
    }

    /// Proves a run of leaves against the current root.
    pub fn prove_range(&self, run: Range<u64>) -> Option<RangeProof> {
        if run.is_empty() || run.start < self.pruned_count || run.end > self.get_leaf_count() {
            return None;
        }
        let mut siblings = Vec::new();
        let mut collect_sibling = |span: Range<u64>| {
            if !run.contains(&span.start) {
                let get_node = &mut |level, index| self.get_node(level, index);
                siblings.push(compute_range_root(span.start, span.end - span.start, get_node));
            }
            Some(())
        };
        fold_run(0..self.get_leaf_count(), &run, &mut collect_sibling, |(), ()| ())?;
        Some(RangeProof(siblings))
    }
}

#[cfg(test)]
mod tests {
    use super::super::compute_root;
    use super::*;

    #[test]
    fn pruned_tree_proves_every_run_and_its_extension() {
        let leaves: Vec<_> = (1..=19).map(|byte| Digest([byte; 32])).collect();
        for (old_count, count) in (1..=19).flat_map(|new| (0..new).map(move |old| (old, new))) {
            let mut prefix = Accumulator::default();
            leaves[..old_count].iter().for_each(|leaf| prefix.append(*leaf));
            let mut tree = Tree::from_accumulator(&prefix);
            leaves[old_count..count].iter().for_each(|leaf| tree.append(*leaf));
            let (root, leaf_count) = (Some(compute_root(&leaves[..count])), count as u64);

            let extension = tree.prove_extension();
            let grown = extension.apply(&prefix, leaf_count);
            assert_eq!(grown.map(|grown| grown.compute_root()), root);
            for start in old_count..count {
                let proof = tree.prove(start as u64, leaf_count).unwrap();
                assert_eq!(proof.compute_root(leaves[start]), root);
                for end in start + 1..=count {
                    let proof = tree.prove_range(start as u64..end as u64).unwrap();
                    let run = &leaves[start..end];
                    assert_eq!(proof.compute_root(start as u64, run, leaf_count), root);
                    let (_, proofs) = proof.split(start as u64, run, leaf_count).unwrap();
                    assert!(
                        (start..end)
                            .filter_map(|index| tree.prove(index as u64, leaf_count))
                            .eq(proofs)
                    );
                    assert_ne!(proof.compute_root(start as u64 + 1, run, leaf_count), root);
                }
            }
        }
    }
}
