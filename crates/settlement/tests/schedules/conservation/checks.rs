//! Recomputes the outcome of each vault and withdrawal from the base chain.

use std::collections::HashSet;

use tovana_ledger::testkit::Actor;
use tovana_ledger::{
    FEE_ACCOUNT, MemberStatus, Queries, RefundReason, VaultStatus, WithdrawalState,
};
use tovana_protocol::base::{OutPoint, Tag, Transaction, TransactionPosition, TxOut};
use tovana_protocol::{Address, Era, Vault, Withdrawal};
use tovana_settlement::Records;
use tovana_simulation::Coverage;
use tovana_state::Tree;

use super::{HONEST_MEMBER, Search, list_actors};
use crate::world::World;

fn get_transaction(world: &World, position: TransactionPosition) -> &Transaction {
    &world.network.chain.blocks[position.height.0 as usize][position.index as usize]
}

impl Search {
    /// Returns the spend of `outpoint` that `ledger` has imported.
    fn find_spend(
        &self,
        ledger: &Tree,
        outpoint: &OutPoint,
    ) -> Option<(TransactionPosition, usize)> {
        let spend = self.spends.get(outpoint).copied();
        spend.filter(|(position, _)| position.height <= ledger.get_imported_height())
    }

    pub fn check_solvency(&self, world: &World, ledger: &Tree, coverage: &Coverage) {
        let addresses =
            list_actors().map(Actor::get_address).chain([Address([0; 32]), FEE_ACCOUNT]);
        let totals = ledger.get_totals();
        let balances: u64 = addresses.map(|it| ledger.get_account(&it).balance.0).sum();
        let stakes: u64 = ledger.list_members().map(|record| record.stake.0).sum();
        let bonds: u64 = ledger.list_standing_watchers().iter().map(|it| it.bond.0).sum();
        let pending: u64 = ledger.list_pending_withdrawals().map(|it| it.get_total().0).sum();
        let assigned: u64 = ledger.list_assigned_vaults().map(|it| it.vault.amount.0).sum();
        let reward_budgets: u64 = ledger.list_members().map(|it| it.reward_budget.0).sum();
        assert!(reward_budgets <= totals.reserve.0, "the reward budgets exceed the reserve");

        let (mut backing, mut outpoints) = (0, HashSet::new());
        let indexes: HashSet<_> = self.vaults.iter().map(|vault| vault.index).collect();
        for record in indexes.into_iter().filter_map(|index| ledger.get_vault(index)) {
            let Vault { outpoint, key, amount, index, .. } = record.vault;
            if record.status == VaultStatus::Registered {
                continue;
            }
            let position = self.positions[&outpoint.txid];
            assert!(position.height <= ledger.get_imported_height());
            let output = &get_transaction(world, position).outputs[outpoint.vout as usize];
            assert_eq!(*output, TxOut::to_key(key, amount));
            assert!(outpoints.insert(outpoint), "{outpoint} is credited twice");
            let is_spent = self.find_spend(ledger, &outpoint).is_some();
            match record.status {
                VaultStatus::Repaid { claimant } => {
                    let root = ledger.get_member(&claimant).unwrap().member.claim_root;
                    let verdict = world.get_settlement().records.get_claim_verdict(&root, index);
                    assert!(is_spent && (self.allows_theft || verdict == Some(true)));
                    coverage.record_case("repaid vault");
                }
                VaultStatus::Lost => {
                    assert!(is_spent && self.allows_theft, "vault {index} is lost");
                    backing += amount.0;
                    coverage.record_case("lost vault");
                }
                _ => {
                    assert!(!is_spent, "vault {index} is spent but live");
                    backing += amount.0;
                }
            }
        }
        assert_eq!(balances + stakes + bonds + pending + assigned + totals.reserve.0, backing);
        for record in ledger.list_members() {
            let address = record.member.address;
            let assignments = ledger.list_assigned_vaults();
            let assignments = assignments.filter(|it| it.status.get_assignee() == Some(address));
            assert_eq!(record.assignment_count as usize, assignments.count());
            if world.network.config.rules.get_era() >= Era::Two && record.has_seat() {
                assert!(record.stake.0 >= world.get_parameters().operator_stake.0 / 8 * 5);
            }
            coverage.record_case_if(matches!(record.status, MemberStatus::Left { .. }), "leaver");
            coverage.record_case_if(record.status == MemberStatus::Slashed, "slashed member");
        }
        let honest_status = ledger.get_member(&HONEST_MEMBER.get_address()).unwrap().status;
        assert!(self.allows_theft || honest_status != MemberStatus::Slashed);
    }

    pub fn check_withdrawals(&self, world: &World, ledger: &Tree, coverage: &Coverage) {
        let mut paid_outpoints = HashSet::new();
        for id in self.withdrawals.iter().map(|(id, _)| *id).collect::<HashSet<_>>() {
            let Some(state) = ledger.get_withdrawal(&id) else { continue };
            let is_explained = |withdrawal: &Withdrawal| {
                let spend = self.find_spend(ledger, &withdrawal.connector.outpoint);
                let payment = spend.and_then(|(position, index)| {
                    let transaction = get_transaction(world, position);
                    let payer = match Tag::from_transaction(transaction) {
                        Some(Tag::Payout { payer, payment_count }) => {
                            (index < payment_count.into()).then_some(payer)
                        }
                        _ => None,
                    };
                    (transaction.outputs.get(index) == withdrawal.build_payment().as_ref())
                        .then(|| (payer, transaction.compute_txid(), position.height))
                });
                let deadline = withdrawal.connector_deadline;
                match &state {
                    WithdrawalState::Paid { payer, txid } => {
                        payment.is_some_and(|it| (it.0, it.1) == (*payer, *txid))
                    }
                    WithdrawalState::Refunded { reason: RefundReason::ConnectorSpent } => {
                        spend.is_some() && payment.is_none()
                    }
                    WithdrawalState::Refunded { reason: RefundReason::Expired } => {
                        deadline <= ledger.get_imported_height()
                            && !payment.is_some_and(|it| it.0.is_some() && it.2 <= deadline)
                    }
                    WithdrawalState::Pending(pending) => {
                        pending.withdrawal == *withdrawal
                            && payment.is_none_or(|it| it.0.is_none())
                            && (pending.verified_height.is_some()
                                || ledger.get_config().rules.get_era() >= Era::Two
                                || deadline > ledger.get_imported_height())
                    }
                }
            };
            let mut candidates = self.withdrawals.iter().filter(|(other, _)| *other == id);
            let (_, withdrawal) = (candidates.find(|(_, withdrawal)| is_explained(withdrawal)))
                .unwrap_or_else(|| panic!("the base chain does not explain {id:?}: {state:?}"));
            coverage.record_case(match state {
                WithdrawalState::Paid { .. }
                    if !paid_outpoints.insert(withdrawal.connector.outpoint) =>
                {
                    "payment for several withdrawals"
                }
                WithdrawalState::Paid { payer: Some(_), .. } => "paid withdrawal",
                WithdrawalState::Paid { payer: None, .. } => "payment with no payer",
                WithdrawalState::Refunded { .. } => "refunded withdrawal",
                WithdrawalState::Pending(_) => "pending withdrawal",
            });
        }
    }
}
