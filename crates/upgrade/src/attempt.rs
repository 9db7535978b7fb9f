//! The transactions that follow from a plan. Each party builds them itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_bridge::joint::{Group, MAX_SESSION_SIGHASHES};
use tovana_bridge::{DepositTerms, SignerSet};
use tovana_keys::ToBitcoin;
use tovana_keys::key_path::{compute_sighashes, verify_signature};
use tovana_ledger::Config;
use tovana_protocol::base::{OutPoint, Transaction, TxOut, Txid};
use tovana_protocol::{
    Address, Amount, Commit, DepositPurpose, Digest, Signature, Vault, VaultIndex,
};

use crate::UpgradeError::{self, InvalidRequest};
use crate::error::require;
use crate::{Plan, SignedSweep};

/// A sweep whose vaults are presigned. Its txid depends on their indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SweepId {
    pub sweep_index: u32,
    pub first_vault_index: VaultIndex,
}

pub struct Attempt {
    pub plan: Plan,
    pub commit: Transaction,
    /// By sweep.
    pub deposits: Vec<DepositTerms>,
    config: Config,
    signers: Arc<SignerSet>,
    old_signer_sets: BTreeMap<Digest, Arc<SignerSet>>,
}

struct UnsignedSweep {
    transaction: Transaction,
    /// The signers and the sighash of each input.
    inputs: Vec<(Arc<SignerSet>, [u8; 32])>,
}

impl Attempt {
    /// `signatures` are those of the plan's signers over its terms.
    pub(crate) fn new(
        config: Config,
        plan: Plan,
        signatures: Vec<(Address, Signature)>,
    ) -> Result<Self, UpgradeError> {
        let signers = Arc::new(SignerSet::new(plan.signers.clone())?);
        let old_signer_sets = plan.build_old_signer_sets()?;
        let mut old_vaults = plan.sweeps.iter().flatten();
        let has_signers = old_vaults.all(|old| {
            old_signer_sets
                .get(&old.signer_set)
                .is_some_and(|it| it.get_vault_key() == old.vault.key)
        });
        require(has_signers, InvalidRequest("old_signer_sets lacks the signers of a vault"))?;

        let commit = Commit { terms: plan.terms, signatures }.build_transaction(
            &plan.list_coins(),
            signers.get_vault_key(),
            plan.sweeps.len(),
        );
        let deposits = build_deposits(&plan, &signers, commit.compute_txid());
        Ok(Self { plan, commit, deposits, config, signers, old_signer_sets })
    }

    /// Splits `sweeps` into the longest runs that each fit in one session of joint signing.
    pub fn split_into_sessions<'a>(
        &self,
        sweeps: &'a [SweepId],
    ) -> impl Iterator<Item = &'a [SweepId]> + use<'a> {
        let input_count = self.deposits.iter().map(|terms| terms.inputs.len()).max();
        sweeps.chunks(MAX_SESSION_SIGHASHES / input_count.unwrap_or(1))
    }

    pub(crate) fn build_vaults(
        &self,
        id: SweepId,
    ) -> Result<(Transaction, Vec<Vault>), UpgradeError> {
        let terms = (self.deposits.get(id.sweep_index as usize))
            .filter(|_| id.first_vault_index >= self.plan.terms.first_vault_index)
            .ok_or(UpgradeError::UnknownSweep(id.sweep_index))?;
        let Config { network_id, parameters, .. } = &self.config;
        Ok(terms.build_deposit(network_id, parameters, &self.signers, id.first_vault_index)?)
    }

    /// Returns the sighashes of `sweeps`, in ascending order of signer set.
    pub(crate) fn build_groups(&self, sweeps: &[SweepId]) -> Result<Vec<Group>, UpgradeError> {
        let mut groups = BTreeMap::new();
        for sweep in self.build_sweeps(sweeps)? {
            for (signers, sighash) in sweep.inputs {
                let entry = groups.entry(signers.get_digest());
                entry.or_insert(Group { signers, sighashes: Vec::new() }).sighashes.push(sighash);
            }
        }
        Ok(groups.into_values().collect())
    }

    /// Verifies `signatures`, which are by group and sighash of [`Self::build_groups`].
    pub(crate) fn complete_sweeps(
        &self,
        sweeps: &[SweepId],
        signatures: Vec<Vec<Signature>>,
    ) -> Result<Vec<SignedSweep>, UpgradeError> {
        let sighashes = self.build_groups(sweeps)?.into_iter().flat_map(|group| group.sighashes);
        let signatures: BTreeMap<_, _> = sighashes.zip(signatures.into_iter().flatten()).collect();
        let find_signature = |(signers, sighash): &(Arc<SignerSet>, _)| {
            let signature = signatures.get(sighash).copied();
            signature.filter(|it| verify_signature(signers.get_vault_key(), *sighash, it))
        };
        let complete_sweep = |(sweep, id): (UnsignedSweep, &SweepId)| {
            let signatures = sweep.inputs.iter().map(find_signature).collect::<Option<_>>();
            let signatures = signatures.ok_or(UpgradeError::UnsignedSweep(id.sweep_index))?;
            Ok(SignedSweep::new(&sweep.transaction, signatures))
        };
        self.build_sweeps(sweeps)?.into_iter().zip(sweeps).map(complete_sweep).collect()
    }

    fn build_sweeps(&self, sweeps: &[SweepId]) -> Result<Vec<UnsignedSweep>, UpgradeError> {
        require(
            sweeps.len() <= MAX_SESSION_SIGHASHES,
            InvalidRequest("too many sweeps for one session"),
        )?;
        let build_sweep = |id: &SweepId| {
            let (transaction, _) = self.build_vaults(*id)?;
            let old_vaults = self.plan.sweeps[id.sweep_index as usize].iter();
            let (signer_sets, spent): (Vec<_>, Vec<_>) = [(&self.signers, Amount::ZERO)]
                .into_iter()
                .chain(
                    old_vaults
                        .map(|old| (&self.old_signer_sets[&old.signer_set], old.vault.amount)),
                )
                .map(|(set, amount)| {
                    (set.clone(), TxOut::to_key(set.get_vault_key(), amount).to_bitcoin())
                })
                .unzip();
            let sighashes = compute_sighashes(&transaction.to_bitcoin(), &spent);
            Ok(UnsignedSweep {
                transaction,
                inputs: signer_sets.into_iter().zip(sighashes).collect(),
            })
        };
        sweeps.iter().map(build_sweep).collect()
    }
}

fn build_deposits(plan: &Plan, signers: &SignerSet, commit_txid: Txid) -> Vec<DepositTerms> {
    let mut deposits = Vec::new();
    for (sweep, vout) in plan.sweeps.iter().zip(1..) {
        let vaults = sweep.iter().map(|old| &old.vault);
        let connector = OutPoint { txid: commit_txid, vout };
        deposits.push(DepositTerms {
            inputs: [connector].into_iter().chain(vaults.clone().map(|it| it.outpoint)).collect(),
            amount: vaults.map(|vault| vault.amount).fold(Amount::ZERO, Amount::saturating_add),
            recipient: match sweep.as_slice() {
                [old] => old.vault.recipient,
                _ => Address([0; 32]),
            },
            purpose: DepositPurpose::Sweep,
            change_key: signers.get_vault_key(),
            change_amount: Amount::ZERO,
        });
    }
    deposits
}
