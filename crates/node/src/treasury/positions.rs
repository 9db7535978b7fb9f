//! What the side ledger holds for the node, and when each part returns.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::{Config, MemberRecord, MemberStatus, Queries, VaultRecord, VaultStatus};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::{Address, Amount, BaseHeight, DepositPurpose, Vault, VaultIndex};
use tovana_state::Tree;

use super::{Holding, Location};
use crate::membership::MembershipStatus;

const RELEASE_STEP: &str = "becomes credit";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Positions {
    pub membership: MembershipStatus,
    pub segment_count: u64,
    pub assignments: Vec<(OutPoint, Holding)>,
    pub repaid_vaults: Vec<OutPoint>,
    pub stake_deposits: Vec<(Txid, Amount)>,
}

/// Predicts when assigned vaults are repaid.
pub(super) struct RepaymentForecast<'a> {
    ledger: &'a Tree,
    config: Config,
    claim_heights: HashMap<(Address, VaultIndex), BaseHeight>,
}

impl Positions {
    /// Reads every vault.
    pub fn from_ledger(ledger: &Tree, segment_count: u64, address: Address) -> Self {
        let forecast = RepaymentForecast::new(ledger);
        let (mut assignments, mut repaid_vaults, mut stake_deposits) = (vec![], vec![], vec![]);
        let indexes = (0..ledger.get_next_vault_index().0).map(VaultIndex);
        for record in indexes.filter_map(|index| ledger.get_vault(index)) {
            let VaultRecord { vault, status, .. } = &record;
            if ledger.is_owed_vault(address, vault.index) {
                assignments.push((vault.outpoint, forecast.describe_assignment(address, vault)));
            } else if *status == (VaultStatus::Repaid { claimant: address }) {
                repaid_vaults.push(vault.outpoint);
            }
            if (vault.recipient, vault.purpose) == (address, DepositPurpose::Stake)
                && *status != VaultStatus::Registered
            {
                stake_deposits.push((vault.outpoint.txid, vault.amount));
            }
        }
        let membership = MembershipStatus::from_ledger(ledger, address);
        Self { membership, segment_count, assignments, repaid_vaults, stake_deposits }
    }
}

impl<'a> RepaymentForecast<'a> {
    pub fn new(ledger: &'a Tree) -> Self {
        let claims = ledger.list_open_claims().filter(|claim| claim.is_true);
        let claim_heights = claims.map(|it| ((it.claimant, it.vault_index), it.height)).collect();
        Self { ledger, config: ledger.get_config(), claim_heights }
    }

    pub fn describe_assignment(&self, claimant: Address, vault: &Vault) -> Holding {
        let (parameters, height) = (&self.config.parameters, self.ledger.get_imported_height());
        let (location, claim_height, next_step) =
            match self.claim_heights.get(&(claimant, vault.index)) {
                Some(claim_height) => (Location::Claimed, *claim_height, "becomes coins"),
                None => {
                    let start = self.ledger.get_assignment_height(vault.index).unwrap_or(height);
                    let next_step = match self.config.rules.allows_releases() {
                        true => "becomes coins, within an hour if its signers sign a Release",
                        false => "becomes coins, through a Claim once its Redeem has settled",
                    };
                    let claim_height = start.add_blocks(parameters.availability_window).max(height);
                    (Location::Assigned, claim_height, next_step)
                }
            };
        let timeout = ClaimTerms::new(self.config.rules.get_era(), parameters).timeout;
        Holding::new(location, vault.amount, next_step)
            .with_due_height(claim_height.add_blocks(timeout))
    }

    /// Returns when the last of `vaults` is repaid, and `earliest` at least.
    fn find_last_height(
        &self,
        vaults: impl Iterator<Item = VaultRecord>,
        earliest: BaseHeight,
    ) -> BaseHeight {
        let get_due_height = |record: VaultRecord| {
            self.describe_assignment(record.status.get_assignee()?, &record.vault).due_height
        };
        vaults.filter_map(get_due_height).fold(earliest, Ord::max)
    }
}

/// Splits the stake or standing bond in `status` by when each part returns.
pub(crate) fn list_stake_parts(ledger: &Tree, status: &MembershipStatus) -> Vec<Holding> {
    let (amount, left_height) = match (&status.member, &status.standing_watcher) {
        (Some(record), _) => match record.status {
            MemberStatus::Left { height } => (record.stake, Some(height)),
            MemberStatus::Leaving => (record.stake, Some(status.next_epoch_height)),
            _ => (record.stake, None),
        },
        (None, Some(watcher)) => (watcher.bond, watcher.left_height),
        (None, None) => return Vec::new(),
    };
    let delay_blocks = ledger.get_config().parameters.certificate_lifetime;
    let mut parts = match (left_height.map(|it| it.add_blocks(delay_blocks)), &status.member) {
        (None, _) => vec![Holding::new(Location::Stake, amount, "is locked until the node leaves")],
        (Some(height), None) => vec![describe_release(amount, height)],
        (Some(height), Some(record)) => split_stake(ledger, record, height).into(),
    };
    parts.retain(|part| part.amount != Amount::ZERO);
    parts
}

fn describe_release(amount: Amount, height: BaseHeight) -> Holding {
    Holding::new(Location::Stake, amount, RELEASE_STEP).with_due_height(height)
}

fn split_stake(ledger: &Tree, record: &MemberRecord, unlock_height: BaseHeight) -> [Holding; 2] {
    let (forecast, address) = (RepaymentForecast::new(ledger), &record.member.address);
    let Config { rules, parameters, .. } = &forecast.config;
    // The ledger's own rule gives the split, for a leaver that has nothing else to wait for.
    let status = MemberStatus::Left { height: BaseHeight(0) };
    let leaver = MemberRecord { status, assignment_count: 0, ..record.clone() };
    let first_amount =
        leaver.get_releasable_stake(&forecast.config, unlock_height).unwrap_or_default();
    let first_height = match rules.get_assignment_timeout(parameters) {
        Some(_) => unlock_height,
        None => forecast.find_last_height(ledger.list_assignments(address), unlock_height),
    };

    let mut signer_sets = HashMap::new();
    let mut is_signed = |record: &VaultRecord| {
        let is_signer = || ledger.get_signers(&record.signer_set).contains(address);
        *signer_sets.entry(record.signer_set).or_insert_with(is_signer)
    };
    let registered = ledger.list_registered_vaults().filter(|_| rules.requires_permits());
    let unassigned = ledger.list_free_vaults().chain(registered).filter(&mut is_signed);
    let (count, total) = unassigned.fold((0, Amount::ZERO), |(count, total), record| {
        (count + 1, total.saturating_add(record.vault.amount))
    });
    let assigned = ledger.list_assigned_vaults().filter(is_signed);
    let retained = record.stake.saturating_sub(first_amount);
    let second = if count == 0 {
        describe_release(retained, forecast.find_last_height(assigned, first_height))
    } else {
        let next_step =
            format!("{RELEASE_STEP} once {count} vaults that hold {total} are redeemed and repaid");
        Holding::new(Location::Stake, retained, next_step)
    };
    [describe_release(first_amount, first_height), second]
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era, Parameters};

    use super::*;

    #[test]
    fn expired_assignment_is_still_capital() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let claimant = Actor::Operator(0);
        let vault = network.deposit(claimant, Amount(50_000));
        let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
        network.execute_action(claimant, redeem).unwrap();
        let timeout = network.config.rules.get_assignment_timeout(&network.config.parameters);
        network.mine_blocks(timeout.unwrap() + 1);
        assert_eq!(network.state.get_vault(vault.index).unwrap().status, VaultStatus::Free);
        let positions = Positions::from_ledger(&network.state, 0, claimant.get_address());
        let amounts: Vec<_> = positions.assignments.iter().map(|(_, it)| it.amount).collect();
        assert_eq!(amounts, [vault.amount]);
    }
}
