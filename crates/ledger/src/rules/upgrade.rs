//! The ledger's part in an upgrade: the start of an era, and the sweeps of the old vaults.
//!
//! Balances, nonces, withdrawals and members carry over, because the state is never rebuilt.

use tovana_protocol::base::{OutPoint, Tag};
use tovana_protocol::{
    Address, BaseHeight, COMMIT_ANCHOR_VOUT, DepositPurpose, Era, Vault, VaultIndex,
};
use tovana_state::Store;

use crate::import::TaggedTransaction;
use crate::statement::EntryKind;
use crate::storage::{
    DUE_HEIGHT, ERA_1_VAULT_END, NEXT_VAULT_INDEX, SIGNER_SETS, SWEEP_SIGNER_SET, TOTALS,
    VAULT_OUTPUTS, VAULTS,
};
use crate::{
    Event, Host, Ledger, Pool, Queries, SignerSet, VaultOutput, VaultRecord, VaultStatus, schedule,
};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn observe_commit(&mut self, tagged: &TaggedTransaction) {
        let Some((start, signers)) = schedule::authenticate_commit(
            (self.store, self.store),
            self.config,
            (&tagged.transaction, tagged.tag.as_ref()),
            |signer, message, signature| self.host.verify_signature(signer, message, signature),
        ) else {
            return;
        };
        schedule::record_commit(self.store, &start);
        let signer_set = self.hash_signer_set(&signers);
        SWEEP_SIGNER_SET.set(self.store, &signer_set);
        if !SIGNER_SETS.contains(self.store, &signer_set) {
            SIGNER_SETS.set(self.store, &signer_set, &SignerSet { signers, live_vault_count: 0 });
        }
    }

    /// Ends an import. After a commit, the next step needs a [`Ledger`] with the new configuration.
    pub(crate) fn start_committed_era(&mut self, height: BaseHeight) {
        let Some(start) = schedule::finish_block(self.store, self.config, height) else { return };
        let first_index = start.terms.first_vault_index;
        NEXT_VAULT_INDEX.update(self.store, |next| *next = first_index.max(*next));
        if self.config.rules.get_era() == Era::One {
            DUE_HEIGHT.set(self.store, &height);
            ERA_1_VAULT_END.set(self.store, &first_index);
        }
    }

    /// Only all signers of the commit together can spend one of its connectors.
    pub(crate) fn is_sweep(&self, tagged: &TaggedTransaction) -> bool {
        matches!(tagged.tag, Some(Tag::Sweep { .. }))
            && schedule::get_era_start(self.store)
                .zip(tagged.transaction.inputs.first())
                .is_some_and(|(start, input)| {
                    let OutPoint { txid, vout } = input.previous_output;
                    txid == start.commit_txid && vout != COMMIT_ANCHOR_VOUT
                })
    }

    /// Removes one old vault or adds one new one. Returns the number of such steps in the sweep.
    pub(crate) fn step_sweep(
        &mut self,
        sweep: &TaggedTransaction,
        step_index: usize,
    ) -> Option<usize> {
        let Some(Tag::Sweep { first_index, vault_count, recipient }) = sweep.tag else {
            return None;
        };
        self.is_sweep(sweep).then_some(())?;
        let build_vault = |vout: u32| {
            let output = sweep.transaction.outputs.get(vout as usize)?;
            Some(Vault {
                index: VaultIndex(first_index.0.checked_add(vout)?),
                outpoint: OutPoint { txid: sweep.get_txid(), vout },
                key: output.get_key()?,
                amount: output.amount,
                recipient,
                purpose: DepositPurpose::Sweep,
            })
        };
        let old_vaults = &sweep.transaction.inputs[1..];
        if let Some(input) = old_vaults.get(step_index) {
            let was_credited = self.remove_swept_vault(input.previous_output);
            if !was_credited && old_vaults.len() == 1 {
                self.credit_late_deposit(build_vault(0)?);
            }
        } else {
            self.insert_swept_vault(build_vault((step_index - old_vaults.len()) as u32)?);
        }
        Some(old_vaults.len() + usize::from(vault_count))
    }

    /// Returns whether the vault was credited. Its amount stays in the totals, for the new vaults.
    fn remove_swept_vault(&mut self, outpoint: OutPoint) -> bool {
        let output = VAULT_OUTPUTS.get(self.store, &outpoint);
        VAULT_OUTPUTS.remove(self.store, &outpoint);
        if let Some(VaultOutput::Registered(index) | VaultOutput::Credited(index)) = output
            && let Some(mut record) = self.store.get_vault(index)
        {
            let locks_stakes = self.locks_stakes(&record);
            if let Some(assignee) = record.status.get_assignee() {
                self.close_swept_claim(&assignee, index);
            }
            // The right to one true Claim remains, because that Claim may be under way.
            self.restore_assignment(&mut record);
            self.set_vault_status(&mut record, VaultStatus::Swept);
            if locks_stakes {
                self.count_live_vault(&record.signer_set, -1);
            }
        }
        matches!(output, Some(VaultOutput::Credited(_)))
    }

    /// Era 1 counted a vault as live only from its deposit on.
    pub(super) fn locks_stakes(&self, record: &VaultRecord) -> bool {
        record.status != VaultStatus::Registered
            || record.vault.index >= ERA_1_VAULT_END.get(self.store)
    }

    pub(super) fn close_swept_claim(&mut self, claimant: &Address, index: VaultIndex) {
        if let Some(record) = self.store.get_member(claimant)
            && let tree = record.member.get_claim_tree()
            && self.store.has_claimed(&tree.root, index)
            && let Some(leaf) = tree.compute_leaf(index)
        {
            self.close_claim(&tree.build_claim(index, leaf).compute_txid());
        }
    }

    /// An old vault that is funded after the commit counts only once it is swept.
    fn credit_late_deposit(&mut self, vault: Vault) {
        let mut totals = TOTALS.get(self.store);
        if totals.sum_backing().and_then(|sum| sum.checked_add(vault.amount)).is_none() {
            return;
        }
        totals.vaults = totals.vaults.saturating_add(vault.amount);
        totals.reserve = totals.reserve.saturating_add(vault.amount);
        TOTALS.set(self.store, &totals);
        self.credit_account(&vault.recipient, vault.amount, Pool::Reserve, EntryKind::Deposit);
        self.host.emit_event(Event::DepositCredited { vault });
    }

    fn insert_swept_vault(&mut self, vault: Vault) {
        let (index, signer_set) = (vault.index, SWEEP_SIGNER_SET.get(self.store));
        if VAULTS.contains(self.store, &index) {
            return;
        }
        VAULT_OUTPUTS.set(self.store, &vault.outpoint, &VaultOutput::Credited(index));
        let mut record = VaultRecord { vault, signer_set, status: VaultStatus::Registered };
        self.set_vault_status(&mut record, VaultStatus::Free);
        let next_index = VaultIndex(index.0.saturating_add(1));
        NEXT_VAULT_INDEX.update(self.store, |next| *next = next_index.max(*next));
        self.count_live_vault(&signer_set, 1);
    }
}
