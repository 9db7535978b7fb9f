//! The disprove output, which a Disprove or a Dismiss spends.

use std::ops::Range;

use bitcoin::{Script, ScriptBuf, TapNodeHash};

use super::fragment::{Arguments, Key, ScriptWriter, hash_leaf};
use super::taproot::{build_tree, create_output};
use super::{Scripts, Spend, Terms};
use crate::game::{GAME, LabelId};
use crate::stages::unpack_statement;
use crate::{Evidence, StageId};

/// The roots of subtrees of this many leaves are kept, so a Disprove hashes only one subtree
/// again. It is a power of two, and so does not change the shape of the tree.
const SUBTREE_LEAF_COUNT: usize = 1_024;

impl Terms {
    /// Returns the roots of the subtrees over all contradictions.
    pub(super) fn compile_disprove_subtrees(&self) -> Vec<TapNodeHash> {
        let leaves = self.hash_disprove_leaves(0..usize::MAX);
        leaves.chunks(SUBTREE_LEAF_COUNT).map(|leaves| build_tree(leaves.to_vec(), 0).0).collect()
    }

    fn hash_disprove_leaves(&self, indexes: Range<usize>) -> Vec<TapNodeHash> {
        let (mut writer, key) = (ScriptWriter::default(), self.challenger_key.serialize());
        let mut leaves = Vec::new();
        self.visit_disprove_rows(|index, row| {
            if indexes.contains(&index) {
                leaves.push(hash_leaf(self.write_disprove_script(&mut writer, row, key)));
            }
        });
        leaves
    }

    /// Passes the index and the labels of each leaf to `visit`.
    fn visit_disprove_rows(&self, mut visit: impl FnMut(usize, &[LabelId])) {
        let (public, mut index) = (unpack_statement(&self.statement), 0);
        for stage in StageId::iterate_all() {
            GAME.visit_rows(stage, &public, &mut |_, row| {
                visit(index, row);
                index += 1;
            });
        }
    }

    fn write_disprove_script<'a>(
        &self,
        writer: &'a mut ScriptWriter,
        labels: &[LabelId],
        challenger_key: Key,
    ) -> &'a Script {
        writer.clear();
        labels.iter().for_each(|&label| writer.require_lock(&self.get_label_lock(label)));
        writer.finish_with_keys(&[challenger_key])
    }

    fn build_dismiss_script(&self) -> ScriptBuf {
        ScriptWriter::default().into_script(&self.get_both_keys())
    }
}

impl Scripts {
    pub fn get_disprove_output(&self) -> ScriptBuf {
        let dismiss_leaf = hash_leaf(&self.terms.build_dismiss_script());
        create_output(TapNodeHash::from_node_hashes(dismiss_leaf, self.disprove_root))
    }

    /// Returns the Dismiss's spend of the disprove output. Both parties sign.
    pub fn build_dismiss_spend(&self) -> Spend {
        Spend::new(
            self.terms.build_dismiss_script(),
            Arguments::default(),
            vec![self.disprove_root],
        )
    }

    /// Returns `None` if `evidence` holds no contradiction. The challenger signs.
    pub fn build_disprove_spend(&self, evidence: &Evidence) -> Option<Spend> {
        let (_, labels) = evidence.find_row(&self.terms.statement)?;
        let mut arguments = Arguments::default();
        arguments.open_locks(labels.iter().map(|label| evidence.labels[label]));

        let (mut writer, key) = (ScriptWriter::default(), self.terms.challenger_key.serialize());
        let script = self.terms.write_disprove_script(&mut writer, &labels, key).to_owned();
        let mut path = self.build_disprove_path(&labels);
        path.push(hash_leaf(&self.terms.build_dismiss_script()));
        Some(Spend::new(script, arguments, path))
    }

    /// Returns the path from the leaf of `labels` to `disprove_root`.
    fn build_disprove_path(&self, labels: &[LabelId]) -> Vec<TapNodeHash> {
        let mut leaf_index = 0;
        self.terms.visit_disprove_rows(|index, row| {
            if row == labels {
                leaf_index = index;
            }
        });
        let subtree_index = leaf_index / SUBTREE_LEAF_COUNT;
        let start = subtree_index * SUBTREE_LEAF_COUNT;
        let leaves = self.terms.hash_disprove_leaves(start..start + SUBTREE_LEAF_COUNT);
        let (_, mut path) = build_tree(leaves, leaf_index - start);
        path.extend(build_tree(self.disprove_subtrees.clone(), subtree_index).1);
        path
    }
}
