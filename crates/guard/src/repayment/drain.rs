//! How much of a claimant's capital may wait for Claims on vaults that cannot be released.
//!
//! One unavailable signer ends Releases for all of its vaults. Their value must move to new vaults
//! through Claims, but capital that fronts withdrawals must not wait for a Claim's timeout.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_bridge::presign;
use tovana_chain::ToProtocol;
use tovana_ledger::Roster;
use tovana_protocol::{Address, Amount, Parameters};

use crate::{Guard, NodeKind};

/// Unless the operator sets `drain_limit`, it is this fraction of the spare capital, and at most
/// `max_vault_amount`.
const DEFAULT_LIMIT_DIVISOR: u64 = 4;

/// What the guard knows that a selection of vaults needs. It is empty in era 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DrainPlan {
    /// In ascending order.
    pub unavailable_signers: Vec<Address>,
    /// Those of `unavailable_signers` whose vaults are drained, in ascending order.
    pub drained_signers: Vec<Address>,
    /// Zero if nothing is to be drained.
    pub spare_capital: Amount,
    /// The operator's `drain_limit`.
    pub limit: Option<Amount>,
}

impl DrainPlan {
    /// Returns how much more to drain. A deposit of spare capital does not change it.
    pub(super) fn compute_budget(
        &self,
        parameters: &Parameters,
        balance: Amount,
        draining_amount: Amount,
    ) -> Amount {
        if self.spare_capital == Amount::ZERO {
            return Amount::ZERO;
        }
        let capital = self.spare_capital.saturating_add(balance).saturating_add(draining_amount);
        let default = Amount(capital.0 / DEFAULT_LIMIT_DIVISOR).min(parameters.max_vault_amount);
        self.limit.unwrap_or(default).min(capital).saturating_sub(draining_amount)
    }
}

impl Guard {
    /// Leaves the fee reserve, and the `max_vault_amount` that paying withdrawals needs.
    pub fn get_spare_capital(&self) -> Amount {
        let liquidity = self.broadcaster.get_status().liquidity.to_protocol();
        liquidity.saturating_sub(self.genesis.parameters.max_vault_amount)
    }

    pub fn get_drain_plan(&self) -> DrainPlan {
        let (tip, presence) = (self.base.get_tip_height(), self.signer_presence.lock().clone());
        let unavailable_signers = presence.list_unavailable(tip);
        // Most absences end within a day, and a Claim cannot be taken back when the signer returns.
        let delay_blocks = match self.is_full_rollover_enabled() {
            true => 0,
            false => self.genesis.parameters.silence_timeout,
        };
        let mut drained_signers = presence.list_lasting_faults(delay_blocks, tip);
        // A watcher's coins back the forced exits.
        let is_draining = self.kind == NodeKind::Operator
            && self.drain_limit != Some(Amount::ZERO)
            && !drained_signers.is_empty()
            && (self.settlement.get_view().get_summary().roster.as_ref())
                .is_some_and(|roster| can_sign_without(roster, &unavailable_signers));
        drained_signers.retain(|_| is_draining);
        let spare_capital = if is_draining { self.get_spare_capital() } else { Amount::ZERO };
        DrainPlan { unavailable_signers, drained_signers, spare_capital, limit: self.drain_limit }
    }

    /// An operator that signs deposits but no Releases would make each new vault need a Claim.
    pub fn exclude_unavailable_operators(&self, roster: &mut presign::Roster) {
        self.signer_presence.lock().exclude_operators(roster, self.base.get_tip_height());
    }
}

fn can_sign_without(roster: &Roster, signers: &[Address]) -> bool {
    let is_available = |member: &Address| !signers.contains(member);
    roster.live_watchers.iter().all(is_available)
        && roster.operators.iter().filter(|it| is_available(it)).count() >= roster.quorum as usize
}

#[cfg(test)]
mod tests {
    use tovana_ledger::Queries;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, DepositPurpose, Era, VaultIndex};

    use super::*;
    use crate::repayment::FreeVaults;
    use crate::repayment::tests::{build_criteria, deposit_vaults, select_indexes};

    const CLAIMANT: Actor = Actor::Operator(0);
    const ABSENT: Actor = Actor::Operator(3);

    /// Returns four vaults of 20,000 that the absent operator signed, and two of 10,000 without it.
    fn deposit_both_kinds(network: &mut TestNetwork) -> [Vec<VaultIndex>; 2] {
        let mut signers = network.list_seated_actors();
        let unreleasable = deposit_vaults(network, CLAIMANT, [20_000; 4], &signers);
        signers.retain(|signer| *signer != ABSENT);
        [unreleasable, deposit_vaults(network, CLAIMANT, [10_000; 2], &signers)]
    }

    fn build_plan(spare_capital: u64) -> DrainPlan {
        DrainPlan {
            unavailable_signers: vec![ABSENT.get_address()],
            drained_signers: vec![ABSENT.get_address()],
            spare_capital: Amount(spare_capital),
            limit: None,
        }
    }

    fn build_index(spare_capital: u64) -> FreeVaults {
        let mut vaults = FreeVaults::new(CLAIMANT.get_address());
        vaults.set_drain_plan(build_plan(spare_capital));
        vaults
    }

    #[test]
    fn budget_is_the_operators_limit_or_else_a_quarter_of_the_capital_up_to_one_vault() {
        let parameters = Parameters { max_vault_amount: Amount(1_000), ..Parameters::default() };
        for (spare_capital, limit, expected) in [
            (1_700, None, 400),
            (1_000_000, None, 900),
            (1_000_000, Some(150), 50),
            (1_000_000, Some(5_000), 4_900),
            (1_700, Some(5_000), 1_900),
        ] {
            let plan = DrainPlan { limit: limit.map(Amount), ..build_plan(spare_capital) };
            assert_eq!(plan.compute_budget(&parameters, Amount(200), Amount(100)).0, expected);
        }
    }

    #[test]
    fn vault_of_a_briefly_absent_signer_is_not_drained_with_those_of_another() {
        let (mut network, mut vaults) = (TestNetwork::start(Era::NEWEST), build_index(0));
        let [old, _] = deposit_both_kinds(&mut network);
        let mut plan = build_plan(1_000_000);
        plan.unavailable_signers.push(Actor::Operator(1).get_address());
        plan.unavailable_signers.sort();
        let criteria = build_criteria(&network.config.parameters, 0);
        for expected in [old, Vec::new()] {
            vaults.set_drain_plan(plan.clone());
            vaults.update(&network.state);
            let drained = vaults.list_drainable(&network.state, &criteria, |_| true);
            assert_eq!(Vec::from_iter(drained.map(|vault| vault.get_index())), expected);
            plan.drained_signers.clear();
        }
    }

    #[test]
    fn claimant_without_spare_capital_takes_releasable_vaults_first() {
        let (mut network, mut vaults) = (TestNetwork::start(Era::NEWEST), build_index(0));
        let [old, new] = deposit_both_kinds(&mut network);
        assert_eq!(
            select_indexes(&mut vaults, &network.state, 40_000, 0),
            [new[0], new[1], old[0]]
        );
        vaults.set_drain_plan(DrainPlan::default());
        assert_eq!(select_indexes(&mut vaults, &network.state, 40_000, 0), old[..2]);
    }

    #[test]
    fn a_quarter_of_the_spare_capital_drains_unreleasable_vaults_at_a_time() {
        let (mut network, mut vaults) = (TestNetwork::start(Era::NEWEST), build_index(60_000));
        let [old, new] = deposit_both_kinds(&mut network);
        let vault_indexes = select_indexes(&mut vaults, &network.state, 20_000, 0);
        assert_eq!(vault_indexes, old[..1]);
        // The balance of 100,000 counts as capital.
        let criteria = build_criteria(&network.config.parameters, 0);
        assert_eq!(vaults.list_drainable(&network.state, &criteria, |_| true).count(), 2);
        drop(criteria);

        network.execute_action(CLAIMANT, Action::Redeem { vault_indexes }).unwrap();
        for vaults in [&mut vaults, &mut build_index(60_000)] {
            assert_eq!(select_indexes(vaults, &network.state, 20_000, 0), new);
        }
        network.settle_log();
        let vault = network.state.get_vault(old[0]).unwrap().vault;
        network.mine_block(vec![
            network.build_claim(CLAIMANT, old[0]),
            network.build_repay(CLAIMANT, &vault),
        ]);
        assert_eq!(select_indexes(&mut vaults, &network.state, 20_000, 0), old[1..2]);
    }

    #[test]
    fn vault_whose_claim_a_challenger_can_reject_comes_last_unless_it_is_releasable() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let signers = network.list_seated_actors();
        let old = deposit_vaults(&mut network, CLAIMANT, [20_000; 2], &signers);
        network.execute_action(CLAIMANT, Action::Redeem { vault_indexes: vec![old[0]] }).unwrap();
        network.settle_log();
        let block =
            vec![network.build_claim(CLAIMANT, old[0]), network.build_reject(CLAIMANT, old[0])];
        network.mine_block(block);
        // The claimant signs Rejects for at most nine pages of 256 indexes ahead of its vaults.
        deposit_vaults(&mut network, CLAIMANT, [18_000], &signers);
        for _ in 0..9 * 256 {
            network.build_deposit(Address([1; 32]), Amount(1), DepositPurpose::Balance);
        }
        let new = deposit_vaults(&mut network, CLAIMANT, [15_000], &signers);
        let mut vaults = build_index(0);
        assert_eq!(select_indexes(&mut vaults, &network.state, 20_000, 0), new);
        vaults.set_drain_plan(DrainPlan::default());
        assert_eq!(select_indexes(&mut vaults, &network.state, 20_000, 0), old[1..]);
    }
}
