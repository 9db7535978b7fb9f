//! The compiler from stages to taproot outputs.
//!
//! | Output | Leaf | Needs |
//! |---|---|---|
//! | commit, for wires | one | the claimant, and one label of each of up to 400 wires |
//! | commit, for the entry | one | the claimant, a selection of a call to this stage, and the label of that call |
//! | select | select | both parties, and a selection of one of the stage's calls |
//! | | timeout | both parties, and `select_timeout` |
//! | disprove | one per contradiction | the challenger, and the labels that prove it |
//! | | dismiss | both parties |

mod commit;
mod disprove;
mod fragment;
mod select;
mod taproot;

use std::collections::HashMap;

use bitcoin::{ScriptBuf, TapNodeHash, Witness, XOnlyPublicKey};
use tovana_protocol::game::Statement;

use self::fragment::Key;
pub use self::taproot::{Spend, get_unspendable_key};
use crate::game::{GAME, LabelId};
use crate::secrets::{Lock, Secret, compute_lock};
use crate::{CallId, LabelHashes, SelectionHashes, StageId};

/// Everything that the scripts of a channel depend on. Neither party needs to check the other's
/// hashes: a party that sends bad ones harms only itself.
#[derive(Clone, Debug)]
pub struct Terms {
    pub statement: Statement,
    pub claimant_key: XOnlyPublicKey,
    pub challenger_key: XOnlyPublicKey,
    /// In base blocks, at least 1.
    pub select_timeout: u16,
    pub label_hashes: LabelHashes,
    pub selection_hashes: SelectionHashes,
}

impl Terms {
    fn get_label_lock(&self, label: LabelId) -> Lock {
        self.label_hashes.0[label as usize]
    }

    fn get_selection_lock(&self, call: CallId) -> Lock {
        self.selection_hashes.0[GAME.get_call_label(call) as usize]
    }

    fn get_both_keys(&self) -> [Key; 2] {
        [self.claimant_key.serialize(), self.challenger_key.serialize()]
    }
}

/// A witness that the base ledger accepts for the expected output never gives one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    #[error("the witnesses reveal no label for wire {wire} of stage {}", stage.0)]
    MissingLabel { stage: StageId, wire: u16 },
    #[error("the witnesses answer no selected call to stage {}", .0.0)]
    MissingEntry(StageId),
    #[error("the witness selects no call of stage {}", .0.0)]
    MissingSelection(StageId),
}

/// The compiled outputs of one channel.
#[derive(Clone, Debug)]
pub struct Scripts {
    terms: Terms,
    commit_outputs: Vec<Vec<ScriptBuf>>,
    select_outputs: Vec<ScriptBuf>,
    /// The root over the contradictions' leaves.
    disprove_root: TapNodeHash,
    disprove_subtrees: Vec<TapNodeHash>,
}

impl Scripts {
    pub fn compile(terms: Terms) -> Self {
        let disprove_subtrees = terms.compile_disprove_subtrees();
        Self {
            commit_outputs: StageId::iterate_all()
                .map(|id| terms.compile_commit_outputs(id))
                .collect(),
            select_outputs: StageId::iterate_all()
                .map(|id| terms.compile_select_output(id))
                .collect(),
            disprove_root: taproot::build_tree(disprove_subtrees.clone(), 0).0,
            disprove_subtrees,
            terms,
        }
    }

    pub fn get_terms(&self) -> &Terms {
        &self.terms
    }

    /// The Assert of `stage` must spend all of these.
    pub fn get_commit_outputs(&self, stage: StageId) -> Vec<ScriptBuf> {
        self.commit_outputs[usize::from(stage.0)].clone()
    }

    pub fn get_select_output(&self, stage: StageId) -> ScriptBuf {
        self.select_outputs[usize::from(stage.0)].clone()
    }
}

/// Indexes every possible preimage in `witnesses` by its hash. Reading by hash, not by position,
/// also finds what a party reveals by giving two locks the same hash.
fn collect_secrets(witnesses: &[&Witness]) -> HashMap<Lock, Secret> {
    let elements = witnesses.iter().flat_map(|witness| witness.iter());
    let secrets = elements.filter_map(|element| Secret::try_from(element).ok());
    secrets.map(|secret| (compute_lock(&secret), secret)).collect()
}
