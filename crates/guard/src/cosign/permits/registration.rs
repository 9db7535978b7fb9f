//! Why a funded vault is always credited: the watcher signs a permit only for certificates that it
//! can still register alone, and then registers them in time. These decisions do no I/O.

use anyhow::{Context as _, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_chain::{Confirmation, ToProtocol};
use tovana_ledger::{Host, Ledger, Origin, Queries};
use tovana_protocol::base::{OutPoint, Transaction, TransactionPosition, Txid};
use tovana_protocol::registry::Registry;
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

/// Fails while a roster without `watcher` could take the index or the output of a new vault.
pub fn check_admission_delay(settled: &impl Queries, watcher: &Address) -> anyhow::Result<()> {
    ensure!(
        !settled.list_new_watchers().contains(watcher),
        "deposits pause until {} base blocks after the seating of cosigning watcher {watcher} have \
         settled",
        settled.get_config().parameters.get_admission_delay()
    );
    Ok(())
}

/// Returns a watcher that the roster of `height` lacks, and that has a seat or can be given one in
/// the unsettled log. That roster then expires with the watcher's admission delay.
fn find_entrant(
    settled: &impl Queries,
    registry: &Registry,
    height: BaseHeight,
) -> Option<Address> {
    let (roster, parameters) = (settled.get_roster(height)?, settled.get_config().parameters);
    (registry.list_live_cosigning(&parameters, height.min(settled.get_logged_height())))
        .map(|entry| entry.address)
        .find(|watcher| !roster.has_watcher(watcher))
}

/// Executes the registrations on a copy of the `settled` ledger. No fork can change the roster of
/// a settled height, so they stay valid until they expire.
pub(super) fn check_certificates(
    settled: &Tree,
    registry: &Registry,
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
        if let Some(watcher) = find_entrant(settled, registry, height) {
            bail!(
                "cosigning watcher {watcher} is admitted, and has no seat at base height {height}"
            );
        }
        let expected = (&certificate.vault, certificate.statement.signer_set);
        if ledger.get_vault(index).is_none_or(|it| (&it.vault, it.signer_set) != expected) {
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

    /// Returns the height by which a registration that is posted at `tip` should confirm.
    pub fn get_post_deadline(
        &self,
        settled: &impl Queries,
        registry: &Registry,
        parameters: &Parameters,
        tip: BaseHeight,
    ) -> BaseHeight {
        let deadline = self.get_deadline(parameters);
        match find_entrant(settled, registry, self.certificate_height) {
            None if tip < deadline => deadline,
            _ => tip.add_blocks(parameters.select_timeout),
        }
    }

    /// `spend` is that of the permit. An unfunded deposit is revoked before its post is due, so
    /// strangers cannot make the watcher pay for one. A vault below `first_era_index` needs no
    /// registration, because an upgrade's sweep credits it.
    pub fn decide_step(
        &self,
        settled: &impl Queries,
        registry: &Registry,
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
        let is_due = tip.add_blocks(parameters.get_registration_margin()) >= deadline
            || (funding.is_some()
                && find_entrant(settled, registry, self.certificate_height).is_some());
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
