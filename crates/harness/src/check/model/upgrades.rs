//! Commits, which start a new era, and the sweeps of the old era's vaults.

use tovana_chain::ToProtocol;
use tovana_protocol::base::{OutPoint, Tag};
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{
    COMMIT_ANCHOR_VOUT, Commit, DepositPurpose, Era, UpgradeTerms, Vault, VaultIndex,
};

use super::{ChainTransaction, Model, Registry, verify_signatures};
use crate::check::schedule::ValidCommit;

#[derive(Clone, Default)]
pub(super) struct Upgrades {
    /// The last one that the ledger has imported.
    commit: Option<ValidCommit>,
    /// Vaults below this index are from era 1.
    pub era_1_end: VaultIndex,
}

impl Model<'_> {
    pub(super) fn is_of_earlier_era(&self, index: VaultIndex) -> bool {
        self.upgrades.commit.as_ref().is_some_and(|commit| index < commit.terms.first_vault_index)
    }

    /// `block` is the schedule's current one, and `registry` precedes it.
    pub(super) fn find_commit(
        &self,
        block: &[ChainTransaction],
        mut registry: Registry,
    ) -> Option<ValidCommit> {
        block.iter().skip(1).find_map(|entry| {
            if let Some(Tag::Registry(tag)) = &entry.tag {
                registry.read_tag(entry, tag);
            }
            self.authenticate_commit(entry, &registry)
        })
    }

    fn authenticate_commit(
        &self,
        entry: &ChainTransaction,
        registry: &Registry,
    ) -> Option<ValidCommit> {
        let Some(Tag::Commit(commit)) = &entry.tag else { return None };
        let Commit { terms, ref signatures } = **commit;
        let settled_height = self.schedule.steps.last()?.forced_height;
        let end = self.subtract_admission_delay(entry.height).min(settled_height);
        let added = self.list_later_watchers(terms.roster_height, end);
        let is_superseded = self.schedule.era > Era::One
            && registry.list_addresses(WatcherKind::Cosigning).iter().any(|it| added.contains(it));
        let has_signed = |member| signatures.iter().any(|(signer, _)| signer == member);
        let oldest = entry.height.0.saturating_sub(self.schedule.parameters.certificate_lifetime);
        let later_roster = self.seats.rosters.get(oldest.min(settled_height.0) as usize);
        let has_later_members = self.schedule.era > Era::One
            && later_roster.is_some_and(|it| {
                it.watchers.iter().all(has_signed)
                    && it.operators.iter().filter(|&operator| has_signed(operator)).count()
                        >= it.quorum
            });
        let is_usable = terms.roster_height <= settled_height
            && !is_superseded
            && (oldest <= terms.roster_height.0 || has_later_members)
            && self.schedule.commits.keys().all(|height| *height < terms.roster_height);
        let roster =
            self.seats.rosters.get(terms.roster_height.0 as usize).filter(|_| is_usable)?;
        roster.count_signing_watchers(signatures).ok().filter(|count| *count > 0)?;
        roster.operators.iter().chain(&roster.watchers).all(has_signed).then_some(())?;
        let mut watchers = roster.watchers.clone();
        watchers.sort_unstable();
        (terms.watcher_set == UpgradeTerms::hash_watchers(&watchers)).then_some(())?;
        let coins: Vec<_> =
            entry.transaction.input.iter().map(|it| it.previous_output.to_protocol()).collect();
        verify_signatures(signatures, terms.compute_signed_digest(&self.network_id, &coins))
            .ok()?;
        let signers = signatures.iter().map(|(signer, _)| *signer).collect();
        Some(ValidCommit {
            txid: entry.txid,
            terms,
            signers,
            cosigning_watchers: roster.watchers.clone(),
        })
    }

    /// Ends an import.
    pub(super) fn start_committed_era(&mut self) {
        let Some((commit, registry)) = self.schedule.commits.get(&self.height).cloned() else {
            return;
        };
        if std::mem::replace(&mut self.era, commit.terms.era_parameters.get_era()) == Era::One {
            self.upgrades.era_1_end = commit.terms.first_vault_index;
            // Era 1 counted a Challenge as a win.
            self.rewards.losers.clear();
        }
        self.parameters = self.parameters.clone().extend_for_era_2();
        (self.fees, self.registry) = (commit.terms.era_parameters.fees, registry);
        self.upgrades.commit = Some(commit);
    }

    /// Runs before the inputs of `entry` are read as spends. Returns `None` unless it is a sweep.
    pub(super) fn import_sweep(&mut self, entry: &ChainTransaction) -> Option<()> {
        let Some(Tag::Sweep { first_index, vault_count, recipient }) = entry.tag else {
            return None;
        };
        let (commit, (connector, inputs)) =
            (self.upgrades.commit.as_ref()?, entry.transaction.input.split_first()?);
        let bitcoin::OutPoint { txid, vout } = connector.previous_output;
        let signers =
            (txid == commit.txid && vout != COMMIT_ANCHOR_VOUT).then(|| commit.signers.clone())?;
        for input in inputs {
            if !self.remove_swept_vault(input.previous_output.to_protocol()) && inputs.len() == 1 {
                self.credit_account(recipient, entry.transaction.output.first()?.value.to_sat());
            }
        }
        for (vout, output) in (0..vault_count.into()).zip(&entry.transaction.output) {
            let vault = Vault {
                index: VaultIndex(first_index.0.checked_add(vout)?),
                outpoint: OutPoint { txid: entry.txid.to_protocol(), vout },
                key: output.to_protocol().get_key()?,
                amount: output.value.to_protocol(),
                recipient,
                purpose: DepositPurpose::Sweep,
            };
            self.vaults.insert_free_vault(vault, signers.clone());
        }
        Some(())
    }
}
