//! Assert: the claimant reveals one label for each wire of a stage.
//!
//! | Inputs | Outputs |
//! |---|---|
//! | all commit outputs of the stage | select output, claimant's anchor |
//!
//! Nobody presigns it. The claimant has to use this txid, because Dismiss spends from it.

use bitcoin::Transaction;
use tovana_circuit::{Assertion, Labels, Opening, Scripts, Selection, StageId, WitnessError};
use tovana_keys::BaseKey;
use tovana_protocol::base::Txid;

use super::template::{Template, build_key_output, build_script_output};
use super::{Graph, challenge};
use crate::AssertLabels;
use crate::setup::Terms;

pub const SELECT_VOUT: u32 = 0;
pub const ANCHOR_VOUT: u32 = 1;

pub(super) fn build_template(
    terms: &Terms,
    scripts: &Scripts,
    challenge: &Template,
    stage: StageId,
) -> Template {
    let inputs = challenge::get_commit_vouts(stage).map(|vout| challenge.spend_output(vout));
    let select_output = build_script_output(scripts.get_select_output(stage));
    Template::new(inputs, vec![select_output, build_key_output(terms.claim_key)])
}

impl Graph {
    /// `selection` is the one that led to the stage, and `None` for the first stage.
    pub fn sign_assert(
        &self,
        labels: &Labels,
        assertion: &Assertion,
        selection: Option<&Selection>,
        claim_key: &BaseKey,
    ) -> Transaction {
        let template = self.get_assert(assertion.stage);
        let spends = self.scripts.build_assert_spends(labels, assertion, selection);
        template.attach_witnesses(spends.iter().enumerate().map(|(index, spend)| {
            spend.to_witness(&[template.sign_input(index, Some(spend.get_leaf_hash()), claim_key)])
        }))
    }

    pub fn read_assert(
        &self,
        stage: StageId,
        transaction: &Transaction,
    ) -> Result<Opening, WitnessError> {
        let witnesses: Vec<_> = transaction.input.iter().map(|input| &input.witness).collect();
        self.scripts.read_assert(stage, &witnesses)
    }

    /// Returns `None` unless `labels` has a label for every wire of a stage of this channel.
    pub(crate) fn read_labels(&self, labels: &AssertLabels) -> Option<Opening> {
        let stage = StageId::iterate_all().find(|stage| *stage == labels.stage)?;
        self.scripts.read_assert(stage, &[&labels.to_witness()]).ok()
    }

    /// Returns the stage whose Assert has this txid.
    pub fn find_asserted_stage(&self, txid: Txid) -> Option<StageId> {
        StageId::iterate_all().find(|&stage| self.get_assert(stage).get_txid() == txid)
    }
}
