//! Dismiss: the claimant wins, because the challenger did not answer an Assert in time.
//!
//! | Inputs, each with both signatures | Outputs |
//! |---|---|
//! | the stage's select output, after `select_timeout`; the verdict output; the disprove output | claimant's anchor, any root bond |
//!
//! The challenger presigns it. A Select, a Disprove or the Forfeit takes away one of its inputs.

use std::array;

use bitcoin::Transaction;
use tovana_circuit::StageId;
use tovana_keys::BaseKey;
use tovana_protocol::Signature;
use tovana_protocol::base::TxOut;

use super::template::{Template, build_key_output, to_taproot};
use super::{Graph, assert, challenge};

const INPUT_COUNT: usize = 3;

/// The challenger's signature for each input.
pub type DismissSignatures = [Signature; INPUT_COUNT];

impl Graph {
    pub(crate) fn compute_dismiss_sighashes(&self, stage: StageId) -> [[u8; 32]; INPUT_COUNT] {
        let template = self.build_dismiss(stage);
        let leaves = [
            self.scripts.build_timeout_spend(stage).get_leaf_hash(),
            self.verdict.dismiss.get_leaf_hash(),
            self.scripts.build_dismiss_spend().get_leaf_hash(),
        ];
        array::from_fn(|index| template.compute_sighash(index, Some(leaves[index])))
    }

    pub fn sign_dismiss(
        &self,
        stage: StageId,
        challenger_signatures: &DismissSignatures,
        claim_key: &BaseKey,
    ) -> Transaction {
        let sighashes = self.compute_dismiss_sighashes(stage);
        let [select, verdict, disprove] = array::from_fn(|index| {
            let claimant_signature = claim_key.sign_sighash(sighashes[index]);
            [to_taproot(&claimant_signature), to_taproot(&challenger_signatures[index])]
        });
        self.build_dismiss(stage).attach_witnesses([
            self.scripts.build_timeout_spend(stage).to_witness(&select),
            self.verdict.dismiss.to_witness(verdict),
            self.scripts.build_dismiss_spend().to_witness(&disprove),
        ])
    }

    fn build_dismiss(&self, stage: StageId) -> Template {
        let select_output = self.get_assert(stage).spend_output(assert::SELECT_VOUT);
        let inputs = [
            select_output.delay_by(self.terms.select_timeout),
            self.challenge.spend_output(challenge::VERDICT_VOUT),
            self.challenge.spend_output(challenge::DISPROVE_VOUT),
        ];
        let mut outputs = vec![build_key_output(self.terms.claim_key)];
        outputs.extend(self.root_bond.map(|bond| TxOut::to_key(bond.claimant_key, bond.amount)));
        Template::new(inputs, outputs)
    }
}
