//! Why a funded vault is always credited: the watcher signs a permit only for certificates that it
//! can still register alone, and then registers them in time. These decisions do no I/O.

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_chain::{Confirmation, ToProtocol};
use tovana_ledger::{Host, Ledger, Origin, Queries};
use tovana_protocol::base::{OutPoint, Transaction, TransactionPosition, Txid};
use tovana_protocol::{Address, BaseHeight, Operation, Parameters, VaultCertificate, VaultIndex};
use tovana_state::Tree;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct SignedDeposit {
    pub coordinator: Address,
    pub permit: OutPoint,
    pub expiry_height: BaseHeight,
    pub txid: Txid,
    pub first_index: VaultIndex,
    pub vault_count: u32,
    pub certificate_height: BaseHeight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RegistrationStep {
    Wait,
    /// To the operators, which is free.
    Submit,
    /// On the base ledger, where no quorum can censor it.
    Post,
    Finished,
    /// The deposit is funded, and the ledger no longer accepts its certificates.
    Missed,
}

/// `RegisterVault` reads no base block.
struct RegistrationHost;

impl Host for RegistrationHost {
    fn count_transactions(&mut self, _: BaseHeight) -> u32 {
        0
    }

    fn read_transaction(&mut self, _: TransactionPosition) -> Option<Transaction> {
        None
    }
}

/// Executes the registrations on a copy of the `settled` ledger. No fork can change the roster of
/// a settled height, so they stay valid until they expire.
pub(super) fn check_certificates(
    settled: &Tree,
    certificates: Vec<VaultCertificate>,
    tip: BaseHeight,
) -> anyhow::Result<()> {
    let (config, mut ledger) = (settled.get_config(), settled.clone());
    for certificate in certificates {
        let (height, index) = (certificate.statement.base_height, certificate.vault.index);
        let max_age_blocks = config.parameters.get_max_permit_certificate_age();
        ensure!(
            tip.count_blocks_since(height) <= max_age_blocks,
            "the certificate's base height {height} is over {max_age_blocks} blocks before {tip}"
        );
        if ledger.get_vault(index).is_none_or(|record| record.vault != certificate.vault) {
            Ledger::new(&config, &mut ledger, &mut RegistrationHost)
                .execute_operation(
                    Origin::Segment(0),
                    &Operation::RegisterVault(certificate.into()),
                )
                .with_context(|| format!("the settled ledger refuses vault {index}"))?;
        }
    }
    Ok(())
}

impl SignedDeposit {
    /// Returns the last base height whose import accepts the certificates unconditionally.
    pub fn get_deadline(&self, parameters: &Parameters) -> BaseHeight {
        self.certificate_height.add_blocks(parameters.certificate_lifetime)
    }

    /// `spend` is that of the permit. An unfunded deposit is revoked before its post is due, so
    /// strangers cannot make the watcher pay for one. A vault below `first_era_index` needs no
    /// registration, because an upgrade's sweep credits it.
    pub fn decide_step(
        &self,
        settled: &impl Queries,
        parameters: &Parameters,
        first_era_index: VaultIndex,
        spend: Option<Confirmation>,
        tip: BaseHeight,
    ) -> RegistrationStep {
        let is_registered = self.first_index < first_era_index
            || (self.first_index.0..).take(self.vault_count as usize).all(|index| {
                settled
                    .get_vault(VaultIndex(index))
                    .is_some_and(|it| it.vault.outpoint.txid == self.txid)
            });
        let funding = spend.filter(|spend| spend.txid.to_protocol() == self.txid);
        let (imported, deadline) = (settled.get_imported_height(), self.get_deadline(parameters));
        let is_censored = funding.is_some_and(|funding| {
            imported >= funding.position.height.add_blocks(parameters.fronting_timeout)
        });
        let is_due = tip.add_blocks(parameters.get_registration_margin()) >= deadline;
        let deposit_height = funding.map(|funding| funding.position.height);
        let is_usable =
            settled.is_certificate_usable(self.certificate_height, imported, deposit_height);
        if spend.is_some_and(|spend| spend.is_final) && (is_registered || funding.is_none()) {
            RegistrationStep::Finished
        } else if is_registered {
            RegistrationStep::Wait
        } else if !is_usable {
            funding.map_or(RegistrationStep::Wait, |_| RegistrationStep::Missed)
        } else if is_censored || is_due {
            RegistrationStep::Post
        } else {
            funding.map_or(RegistrationStep::Wait, |_| RegistrationStep::Submit)
        }
    }
}
