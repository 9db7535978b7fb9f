//! Challenge: the challenger starts the game.
//!
//! | Input | Outputs |
//! |---|---|
//! | the channel root, on the challenger's key path | verdict output with the root's value, disprove output, challenger's anchor, every stage's commit outputs, tag |
//!
//! The tag makes settlement record a verdict on the claimant, which is what the game is about.

use std::ops::Range;

use bitcoin::{Transaction, Witness};
use tovana_circuit::{Scripts, StageId};
use tovana_keys::BaseKey;
use tovana_protocol::base::{SEQUENCE_FINAL, Tag, TxOut};

use super::template::{Input, Template, build_key_output, build_script_output};
use super::{Graph, VerdictOutput};
use crate::setup::Offer;

pub const VERDICT_VOUT: u32 = tovana_protocol::graph::VERDICT_VOUT;
pub const DISPROVE_VOUT: u32 = 1;
pub const ANCHOR_VOUT: u32 = 2;

pub fn get_commit_vouts(stage: StageId) -> Range<u32> {
    let count_outputs = |stage: StageId| stage.get_commit_output_count() as u32;
    let earlier_stages = StageId::iterate_all().take(stage.0.into());
    let start = ANCHOR_VOUT + 1 + earlier_stages.map(count_outputs).sum::<u32>();
    start..start + count_outputs(stage)
}

pub fn count_outputs() -> usize {
    let commit_count: usize = StageId::iterate_all().map(|it| it.get_commit_output_count()).sum();
    ANCHOR_VOUT as usize + 1 + commit_count + 1
}

pub(super) fn build_template(
    offer: &Offer,
    scripts: &Scripts,
    verdict: &VerdictOutput,
) -> Template {
    let (terms, amount) = (&offer.terms, offer.get_root_amount());
    let root = Input {
        outpoint: terms.statement.channel_root,
        spent: TxOut::to_key(terms.channel_key, amount),
        sequence: SEQUENCE_FINAL,
    };
    let mut outputs = vec![
        TxOut { amount, ..build_script_output(verdict.script_pubkey.clone()) },
        build_script_output(scripts.get_disprove_output()),
        build_key_output(terms.channel_key),
    ];
    let commit_scripts = StageId::iterate_all().flat_map(|stage| scripts.get_commit_outputs(stage));
    outputs.extend(commit_scripts.map(build_script_output));
    let tag = Tag::Challenge { claim_root: terms.statement.claim_root, bond: terms.bond };
    outputs.push(tag.to_output());
    Template::new([root], outputs)
}

impl Graph {
    pub fn sign_challenge(&self, channel_key: &BaseKey) -> Transaction {
        let signature = self.challenge.sign_input(0, None, channel_key);
        self.challenge.attach_witnesses([Witness::p2tr_key_spend(&signature)])
    }
}
