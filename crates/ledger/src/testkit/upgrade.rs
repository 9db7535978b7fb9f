//! Commits and sweeps.

use alloc::vec;
use alloc::vec::Vec;

use tovana_protocol::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Tag, Transaction, TxIn, TxOut};
use tovana_protocol::{Amount, Commit, Era, UpgradeTerms, Vault, VaultIndex};

use super::{Actor, TestNetwork, build_test_era_parameters};
use crate::{Queries, schedule};

const VAULT_KEY: OutputKey = OutputKey([8; 32]);

impl TestNetwork {
    /// Returns the terms that end era 1, or else renew the current era.
    pub fn build_upgrade_terms(&self) -> UpgradeTerms {
        self.build_terms_for(self.config.rules.get_era().max(Era::Two))
    }

    /// Returns terms that start `era`, with the default fees and the newest settled roster.
    pub fn build_terms_for(&self, era: Era) -> UpgradeTerms {
        let roster_height = schedule::get_progress(&self.state).forced_height;
        let watchers = self.state.get_roster(roster_height).map(|roster| roster.cosigning_watchers);
        UpgradeTerms {
            era_parameters: build_test_era_parameters(era).expect("no commit starts era 1"),
            roster_height,
            watcher_set: UpgradeTerms::hash_watchers(&watchers.unwrap_or_default()),
            first_vault_index: VaultIndex(self.sequence),
        }
    }

    pub fn build_commit(&mut self, terms: UpgradeTerms, signers: &[Actor]) -> Transaction {
        let coins = [self.build_spend(&[], Vec::new()).inputs[0].previous_output];
        let digest = terms.compute_signed_digest(&self.config.network_id, &coins);
        let signatures = Self::collect_signatures(signers, &digest);
        Commit { terms, signatures }.build_transaction(&coins, VAULT_KEY, 1)
    }

    /// Returns a sweep of `vaults` into one new vault, and the index of that one.
    pub fn build_sweep(
        &mut self,
        commit: &Transaction,
        vaults: &[Vault],
    ) -> (Transaction, VaultIndex) {
        let first_index = VaultIndex(self.sequence);
        self.sequence += 1;
        let connector = OutPoint { txid: commit.compute_txid(), vout: self.sequence };
        let outpoints = [connector].into_iter().chain(vaults.iter().map(|vault| vault.outpoint));
        let amount = Amount(vaults.iter().map(|vault| vault.amount.0).sum());
        let tag = Tag::Sweep { first_index, vault_count: 1, recipient: vaults[0].recipient };
        let sweep = Transaction::new(
            outpoints.map(|outpoint| TxIn::new(outpoint, SEQUENCE_FINAL)).collect(),
            vec![TxOut::to_key(VAULT_KEY, amount), TxOut::to_anchor(), tag.to_output()],
        );
        (sweep, first_index)
    }

    /// Mines a commit that ends era 1, or else renews the current era, and returns it.
    pub fn mine_commit(&mut self) -> Transaction {
        self.mine_commit_to(self.build_upgrade_terms().era_parameters.get_era())
    }

    /// Mines a commit by every seated member that starts `era`, and returns it.
    pub fn mine_commit_to(&mut self, era: Era) -> Transaction {
        let commit = self.build_commit(self.build_terms_for(era), &self.list_seated_actors());
        self.mine_block(vec![commit.clone()]);
        commit
    }

    /// Mines a sweep of each credited vault of an earlier era.
    pub fn mine_sweeps(&mut self, commit: &Transaction) {
        let records = self.state.list_free_vaults().chain(self.state.list_assigned_vaults());
        let mut vaults: Vec<_> = records.map(|record| record.vault).collect();
        vaults.retain(|vault| vault.index < self.state.get_first_vault_index());
        let sweeps = vaults.chunks(2).map(|pair| self.build_sweep(commit, pair).0).collect();
        self.mine_block(sweeps);
    }
}
