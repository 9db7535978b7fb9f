//! Which vaults share a sweep, and who signs.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_bridge::{DepositTerms, MAX_DEPOSIT_INPUTS, SignerSet};
use tovana_ledger::{Config, Queries, schedule};
use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::{
    Address, Amount, BaseHeight, Digest, EraParameters, Member, Parameters, UpgradeTerms, Vault,
    VaultIndex,
};
use tovana_state::Tree;

use crate::UpgradeError::{self, InvalidRequest};
use crate::error::require;
use crate::unfundable::UnfundableDeposits;
use crate::{Inventory, OldVault, View};

/// The connectors of this many sweeps fit in one commit.
pub const MAX_SWEEPS: usize = 8_192;
/// Up to this many free vaults keep their amounts. More are merged, which saves presigning.
const TARGET_SHARED_SWEEPS: usize = 1_024;
/// One input is the connector.
const MAX_SWEEP_VAULTS: usize = MAX_DEPOSIT_INPUTS - 1;
/// The most free vaults with which a network can upgrade.
pub const MAX_SWEPT_VAULTS: usize = MAX_SWEEPS * MAX_SWEEP_VAULTS;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub terms: UpgradeTerms,
    /// The signers of the new vaults, in ascending order of address.
    pub signers: Vec<Member>,
    pub old_signer_sets: Vec<Vec<Member>>,
    /// The inputs of the commit. A participant aborts by spending its own.
    pub coins: BTreeMap<Address, Coin>,
    pub sweeps: Vec<Vec<OldVault>>,
    /// See [`Inventory::deposits`].
    pub old_deposits: BTreeMap<Txid, DepositTerms>,
    /// Encoded transactions that can never confirm, parents first. Their vaults have no sweep.
    pub unfundable_deposits: Vec<Vec<u8>>,
}

/// A zero-value output that one participant owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub key: OutputKey,
}

/// Returns the height at which the attempt that paused at `start_height` ends.
///
/// No free vault can be repaid within `claim_timeout` of the pause, which is at least
/// `challenge_window` + `game_timeout` + `reject_window`. So a member that aborts this early can be
/// away for `challenge_window`, lose the race against the commit, and still sweep in time.
pub fn get_abort_height(parameters: &Parameters, start_height: BaseHeight) -> BaseHeight {
    start_height.add_blocks(parameters.game_timeout / 4)
}

impl Inventory {
    /// Fails if there are too many sweeps even without those of the pending deposits.
    pub fn check_sweep_count(&self, ledger: &Tree) -> Result<(), UpgradeError> {
        let count = self.count_lasting_sweeps(ledger);
        require(count <= MAX_SWEEPS, UpgradeError::SweepCount(count))
    }

    /// Whether the coordinating watcher must certify no deposit, and wait with the attempt, until
    /// the pending ones are credited or revoked.
    ///
    /// They may take half of the spare sweeps. The rest is for those that precede the pause.
    pub fn needs_deposit_pause(&self, ledger: &Tree) -> bool {
        // A member that did not certify a vault learns of its revocation only from the ledger.
        let is_revoked = |vault: &Vault| {
            vault.index >= ledger.get_first_vault_index()
                && !self.isolated_vaults.contains_key(&vault.outpoint)
        };
        let revoked = ledger.list_registered_vaults().filter(|it| is_revoked(&it.vault));
        let pending_count = self.count_pending_vaults(ledger) + revoked.count();
        let spare_count = MAX_SWEEPS.checked_sub(self.count_lasting_sweeps(ledger));
        ledger.get_config().rules.requires_permits()
            && spare_count.is_some_and(|spare_count| pending_count > spare_count / 2)
    }

    /// Counts the uncredited vaults that a permit will fund or revoke. Era 1 has no permits.
    fn count_pending_vaults(&self, ledger: &Tree) -> usize {
        let has_permits = ledger.get_config().rules.requires_permits();
        self.isolated_vaults.values().filter(|old| has_permits && !old.is_credited(ledger)).count()
    }

    fn count_lasting_sweeps(&self, ledger: &Tree) -> usize {
        self.count_sweeps() - self.count_pending_vaults(ledger)
    }

    fn count_sweeps(&self) -> usize {
        self.free_vaults.len().div_ceil(self.get_group_length()) + self.isolated_vaults.len()
    }

    fn get_group_length(&self) -> usize {
        self.free_vaults.len().div_ceil(TARGET_SHARED_SWEEPS).clamp(1, MAX_SWEEP_VAULTS)
    }
}

impl Plan {
    /// `inventory` has the reports of all participants, who own `coins`.
    pub fn build(
        view: View,
        era_parameters: EraParameters,
        mut inventory: Inventory,
        coins: BTreeMap<Address, Coin>,
    ) -> Result<Self, UpgradeError> {
        let roster_height = schedule::get_progress(view.records).forced_height;
        let (signers, watcher_set) = read_roster(view, roster_height, &coins)?;
        let unfundable_deposits = inventory.remove_unfundable_vaults();
        let sweep_count = inventory.count_sweeps();
        require(sweep_count <= MAX_SWEEPS, UpgradeError::SweepCount(sweep_count))?;
        let group_length = inventory.get_group_length();
        let mut free_vaults: Vec<_> = inventory.free_vaults.into_values().collect();
        // Merging neighbours keeps a spread of sizes, from which any balance can redeem.
        free_vaults.sort_by_key(|old| old.vault.amount);

        let sweeps: Vec<_> = (free_vaults.chunks(group_length).map(<[_]>::to_vec))
            .chain(inventory.isolated_vaults.into_values().map(|old| vec![old]))
            .collect();

        Ok(Self {
            terms: UpgradeTerms {
                era_parameters,
                roster_height,
                watcher_set,
                first_vault_index: inventory.unused_index,
            },
            signers,
            old_signer_sets: inventory.signer_sets.into_values().collect(),
            coins,
            sweeps,
            old_deposits: inventory.deposits,
            unfundable_deposits,
        })
    }

    pub fn list_coins(&self) -> Vec<OutPoint> {
        self.coins.values().map(|coin| coin.outpoint).collect()
    }

    /// Checks that the plan sweeps all of a participant's `inventory`, whatever the others do.
    pub(crate) fn verify(
        &self,
        view: View,
        inventory: &Inventory,
        abort_height: BaseHeight,
    ) -> Result<(), UpgradeError> {
        let UpgradeTerms { roster_height, first_vault_index: actual, .. } = self.terms;
        let (parameters, minimum) = (view.get_config().parameters, inventory.unused_index);
        // This also gives each attempt its own commit, so the sweeps of an earlier one are void.
        require(actual >= minimum, UpgradeError::UsedIndex { actual, minimum })?;
        // A commit that confirmed after its roster had expired would release the sweeps alone.
        let last_height =
            abort_height.add_blocks(parameters.challenge_window + 2 * parameters.confirmations);
        require(
            last_height <= compute_earliest_expiry(view, roster_height),
            UpgradeError::ExpiringRoster(roster_height),
        )?;
        require(
            self.signers == read_roster(view, roster_height, &self.coins)?.0,
            InvalidRequest("signers are not the seated participants"),
        )?;
        self.verify_sweeps(view, inventory)?;
        self.authenticate_old_vaults(view)
    }

    pub(crate) fn build_old_signer_sets(
        &self,
    ) -> Result<BTreeMap<Digest, Arc<SignerSet>>, UpgradeError> {
        let sets = self.old_signer_sets.iter().cloned().map(SignerSet::new);
        sets.map(|set| Ok(set.map(|set| (set.get_digest(), Arc::new(set)))?)).collect()
    }

    /// A sweep never expires, and credits the recipient that the plan names. So one of an invented
    /// vault would take the deposit that later creates that output.
    fn authenticate_old_vaults(&self, view: View) -> Result<(), UpgradeError> {
        let Config { network_id, parameters, .. } = view.get_config();
        let signer_sets = self.build_old_signer_sets()?;
        // A deposit's txid commits to its recipient, signers and indexes.
        let rebuild_vaults = |OldVault { vault, signer_set }: &OldVault| {
            let first_index = VaultIndex(vault.index.0.checked_sub(vault.outpoint.vout)?);
            let (terms, signers) =
                (self.old_deposits.get(&vault.outpoint.txid)?, signer_sets.get(signer_set)?);
            Some(terms.build_deposit(&network_id, &parameters, signers, first_index).ok()?.1)
        };
        self.sweeps.iter().flatten().try_for_each(|old @ OldVault { vault, signer_set }| {
            let record = view.ledger.get_vault(vault.index);
            let is_authentic = record
                .is_some_and(|it| it.vault == *vault && it.signer_set == *signer_set)
                || rebuild_vaults(old).is_some_and(|vaults| vaults.contains(vault));
            require(
                is_authentic && vault.index < self.terms.first_vault_index,
                UpgradeError::UnknownVault(vault.index),
            )
        })
    }

    fn verify_sweeps(&self, view: View, inventory: &Inventory) -> Result<(), UpgradeError> {
        let parameters = view.get_config().parameters;
        require(self.sweeps.len() <= MAX_SWEEPS, UpgradeError::SweepCount(self.sweeps.len()))?;
        let mut swept = BTreeMap::new();
        for sweep in &self.sweeps {
            for old @ OldVault { vault, .. } in sweep {
                // A "vault" of amount 0 could be the connector of another sweep.
                let is_vault = (Amount(1)..=parameters.max_vault_amount).contains(&vault.amount);
                require(is_vault, InvalidRequest("the amount of a vault is out of range"))?;
                let is_new = swept.insert(vault.outpoint, old).is_none();
                require(is_new, InvalidRequest("a vault is in two sweeps"))?;
                let is_free = inventory.free_vaults.contains_key(&vault.outpoint);
                require(is_free || sweep.len() == 1, UpgradeError::SharedSweep(vault.index))?;
            }
        }
        let mut unfundable = UnfundableDeposits::default();
        unfundable.insert_proofs(view, &self.unfundable_deposits);
        let vaults = inventory.list_vaults();
        vaults.filter(|old| !unfundable.contains(old.vault.outpoint.txid)).try_for_each(|old| {
            let is_swept = swept.get(&old.vault.outpoint) == Some(&old);
            require(is_swept, UpgradeError::MissingSweep(old.vault.index))
        })
    }
}

/// Returns the last height at which the roster is valid whatever watchers are seated after it.
fn compute_earliest_expiry(view: View, roster_height: BaseHeight) -> BaseHeight {
    let Config { parameters, rules, .. } = view.get_config();
    let expiry = roster_height.add_blocks(parameters.certificate_lifetime);
    let roster = view.ledger.get_roster(roster_height).filter(|_| rules.has_watcher_registry());
    let Some(roster) = roster else { return expiry };
    let registry = schedule::get_registry(view.records);
    let entrants = registry.list_cosigning().filter(|entry| !roster.has_watcher(&entry.address));
    let seat_height = (entrants.map(|entry| entry.entry_height.max(roster_height)))
        .fold(schedule::get_progress(view.records).height, Ord::min);
    expiry.min(seat_height.add_blocks(parameters.get_admission_delay()))
}

/// Returns the seated participants and the `watcher_set`. The others sign only their old vaults.
fn read_roster(
    view: View,
    roster_height: BaseHeight,
    coins: &BTreeMap<Address, Coin>,
) -> Result<(Vec<Member>, Digest), UpgradeError> {
    let roster =
        view.ledger.get_roster(roster_height).ok_or(UpgradeError::ExpiringRoster(roster_height))?;
    let is_seated =
        |it: &Address| roster.operators.contains(it) || roster.cosigning_watchers.contains(it);
    let signers: Vec<_> = coins.keys().copied().filter(is_seated).collect();
    roster.check_signers(&signers)?;
    let members = signers.iter().filter_map(|it| Some(view.ledger.get_member(it)?.member));
    Ok((members.collect(), UpgradeTerms::hash_watchers(&roster.cosigning_watchers)))
}
