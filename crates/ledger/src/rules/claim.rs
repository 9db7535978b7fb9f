//! Verdicts on Claims.

use tovana_protocol::VaultIndex;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_state::{ReadStore, Store};

use crate::import::TaggedTransaction;
use crate::storage::{
    ASSIGNMENTS, CLAIM_FLOORS, CLAIMED_LEAVES, FALSE_CLAIMANTS, OPEN_CLAIM_LIST, OPEN_CLAIMS,
};
use crate::{ClaimRecord, Event, Host, Ledger, Origin, Queries, VaultStatus, schedule};

/// Returns whether a Claim is true: the vault is assigned to the owner of `tree`, and that
/// assignment had settled at the Claim's height.
///
/// Settlement asks at that height. The ledger asks later, when it imports the Claim. An assignment
/// is removed only after its Claim, so they agree.
pub fn judge_claim(
    store: &impl ReadStore,
    tree: &ClaimTree,
    vault_index: VaultIndex,
    is_settled: impl FnOnce(Origin) -> bool,
) -> bool {
    ASSIGNMENTS
        .get(store, &(tree.root, vault_index))
        .is_some_and(|assignment| assignment.claim_key == tree.key && is_settled(assignment.origin))
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn record_claim(&mut self, tagged: &TaggedTransaction) {
        let Some((tree, vault_index)) = ClaimTree::authenticate_claim(&tagged.transaction) else {
            return;
        };
        let (txid, claim_root, height) = (tagged.get_txid(), tree.root, tagged.position.height);
        let progress = schedule::get_progress(self.store);
        let is_true =
            judge_claim(self.store, &tree, vault_index, |origin| progress.has_settled(origin));
        ASSIGNMENTS.remove(self.store, &(claim_root, vault_index));
        CLAIMED_LEAVES.set(self.store, &(claim_root, vault_index), &());
        if !is_true {
            FALSE_CLAIMANTS.set(self.store, &claim_root, &());
        }
        self.host.emit_event(Event::ClaimJudged { txid, claim_root, vault_index, is_true });
        let Some(claimant) = self.store.find_claimant(&claim_root) else { return };
        let status = self.store.get_vault(vault_index).map(|record| record.status);
        if is_true && status == Some(VaultStatus::Swept) {
            return;
        }
        let claim = ClaimRecord { txid, claimant, vault_index, height, is_true };
        OPEN_CLAIMS.set(self.store, &txid, &claim);
        OPEN_CLAIM_LIST.push_back(self.store, (), txid);
        if !is_true {
            self.slash_members(&[claimant]);
        }
    }

    /// Handles a spend other than Repay, whose vault input has already closed the claim.
    /// Returns `false` if `outpoint` is not the connector of an open claim.
    pub(crate) fn handle_claim_connector_spend(&mut self, outpoint: OutPoint) -> bool {
        if outpoint.vout != CLAIM_CONNECTOR_VOUT {
            return false;
        }
        let Some(claim) = OPEN_CLAIMS.get(self.store, &outpoint.txid) else { return false };
        let ClaimRecord { txid, claimant, vault_index, is_true, .. } = claim;
        self.close_claim(&txid);
        self.host.emit_event(Event::ClaimRejected { txid, claimant, vault_index });
        if let Some(mut record) = self.store.get_vault(vault_index) {
            if record.status.get_assignee() == Some(claimant) {
                self.restore_assignment(&mut record);
            } else if self.remove_expired_assignment(claimant, &record.vault) {
                self.refund_assignee(claimant, &record.vault);
            }
        }
        if is_true && self.config.rules.records_claim_floors() {
            CLAIM_FLOORS.set(self.store, &claimant, &self.store.get_next_vault_index());
        }
        self.reward_reject(claimant, is_true);
        true
    }

    pub(crate) fn close_claim(&mut self, txid: &Txid) {
        OPEN_CLAIMS.remove(self.store, txid);
        OPEN_CLAIM_LIST.remove(self.store, (), *txid);
    }
}
