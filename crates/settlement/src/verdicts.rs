//! Judging Claims, and recording the verdict that a dispute game is about.

use tovana_ledger::{judge_claim, schedule};
use tovana_protocol::base::{OutPoint, Transaction};
use tovana_protocol::game::{Verdict, compute_verdict_key};
use tovana_protocol::graph::ClaimTree;
use tovana_state::Store;

use crate::records::RecordKey;
use crate::{ChallengeRecord, Records, Settlement};

impl<S: Store> Settlement<S> {
    pub(crate) fn record_claim(&mut self, transaction: &Transaction) {
        let Some((tree, vault_index)) = ClaimTree::authenticate_claim(transaction) else { return };
        let claim_root = tree.root;
        // Only metered settlement executes a part of a checkpoint before that part has settled.
        let is_metered = self.get_tip_config().rules.meters_settlement();
        let is_settled =
            |origin| !is_metered || schedule::get_progress(&self.records).has_settled(origin);
        let is_true = judge_claim(&self.ledger, &tree, vault_index, is_settled);
        self.records.put(RecordKey::Claim { claim_root, vault_index }.to_key(), &is_true);
        if !is_true && self.records.get_first_false_claim(&claim_root).is_none() {
            self.records
                .put(RecordKey::FirstFalseClaim { claim_root }.to_key(), &self.cursor.height);
        }
    }

    /// The channel root is the outpoint that the transaction spends, so it has one record at most.
    pub(crate) fn record_challenge(&mut self, transaction: &Transaction, claim_root: &OutPoint) {
        let Some(input) = transaction.inputs.first() else { return };
        let verdict = match self.records.get_first_false_claim(claim_root) {
            Some(_) => Verdict::Guilty,
            None => Verdict::Innocent,
        };
        let record = ChallengeRecord { height: self.cursor.height, verdict };
        self.records.put(compute_verdict_key(&input.previous_output, claim_root), &record);
    }
}
