//! Finds the registered vaults that can never be funded, which would lock their signers' stakes for
//! good. It does no I/O, and keeps nothing that a restart could not derive again.

use std::collections::BTreeMap;

use tovana_chain::Confirmation;
use tovana_chain::ToProtocol as _;
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::base::{OutPoint, Transaction};
use tovana_protocol::{BaseHeight, DepositConflict, Operation, Vault, VaultIndex};

/// Above what all coordinators accept from strangers, and a seventh of the ledger's proof quota.
pub(super) const MAX_CANCELLATIONS_PER_BLOCK: usize = 128;

#[derive(Default)]
pub(super) struct CancellationPlanner {
    vaults: BTreeMap<VaultIndex, RegisteredVault>,
}

enum RegisteredVault {
    Fundable { deposit: Transaction },
    Cancelled { operation: Operation, send_height: BaseHeight },
}

impl CancellationPlanner {
    /// Follows the `settled` ledger. `find_deposit` returns `None` for a vault with no graph here.
    pub fn update_vaults(
        &mut self,
        settled: &impl Queries,
        mut find_deposit: impl FnMut(&Vault) -> anyhow::Result<Option<Transaction>>,
    ) -> anyhow::Result<()> {
        self.vaults.retain(|index, _| {
            settled.get_vault(*index).is_some_and(|it| it.status == VaultStatus::Registered)
        });
        let max_length = self.vaults.len() + MAX_CANCELLATIONS_PER_BLOCK;
        for record in settled.list_registered_vaults() {
            if self.vaults.len() == max_length {
                break;
            }
            if !self.vaults.contains_key(&record.vault.index)
                && let Some(deposit) = find_deposit(&record.vault)?
            {
                self.vaults.insert(record.vault.index, RegisteredVault::Fundable { deposit });
            }
        }
        Ok(())
    }

    /// Returns the new cancellations, for the operators. `get_spend` returns only imported spends.
    pub fn collect_submissions(
        &mut self,
        tip: BaseHeight,
        get_spend: impl Fn(OutPoint) -> anyhow::Result<Option<Confirmation>>,
    ) -> anyhow::Result<Vec<Operation>> {
        let mut operations = Vec::new();
        for (&index, vault) in &mut self.vaults {
            if operations.len() < MAX_CANCELLATIONS_PER_BLOCK
                && let RegisteredVault::Fundable { deposit } = vault
                && let Some(operation) = build_cancellation(index, deposit, &get_spend)?
            {
                operations.push(operation.clone());
                *vault = RegisteredVault::Cancelled { operation, send_height: tip };
            }
        }
        Ok(operations)
    }

    /// Returns one base transaction's worth of the cancellations that the operators have left out.
    pub fn collect_post(&mut self, settled: &impl Queries, tip: BaseHeight) -> Vec<Operation> {
        let (config, imported) = (settled.get_config(), settled.get_imported_height());
        let mut censored = Vec::new();
        for vault in self.vaults.values_mut() {
            if let RegisteredVault::Cancelled { operation, send_height } = vault
                && imported >= send_height.add_blocks(config.parameters.fronting_timeout)
            {
                censored.push((&*operation, send_height));
            }
        }
        censored.truncate(config.rules.count_postable(censored.iter().map(|it| it.0)));
        censored.iter_mut().for_each(|(_, send_height)| **send_height = tip);
        censored.into_iter().map(|(operation, _)| operation.clone()).collect()
    }
}

fn build_cancellation(
    vault_index: VaultIndex,
    deposit: &Transaction,
    get_spend: impl Fn(OutPoint) -> anyhow::Result<Option<Confirmation>>,
) -> anyhow::Result<Option<Operation>> {
    // Permits come last. Their revocations are small, whereas a depositor could spend its own coin
    // in a transaction so large that the ledger's quota admits few proofs that name it.
    for input in deposit.inputs.iter().rev().map(|input| input.previous_output) {
        if let Some(Confirmation { txid, position, .. }) = get_spend(input)?
            && txid.to_protocol() != deposit.compute_txid()
        {
            let conflict =
                DepositConflict { vault_index, deposit: deposit.encode(), input, position };
            return Ok(Some(Operation::CancelRegistration(conflict.into())));
        }
    }
    Ok(None)
}
