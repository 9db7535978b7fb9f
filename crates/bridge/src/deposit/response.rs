//! The certificates of a deposit, and the wallet's check of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::{Member, NetworkId, Parameters, Role, VaultCertificate};

use super::{DepositError, DepositTerms, SignedPermit, build_permit_output};
use crate::SignerSet;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct DepositResponse {
    /// The preimage of the certificates' `signer_set`.
    pub signers: Vec<Member>,
    /// One for each vault output, in output order.
    pub certificates: Vec<VaultCertificate>,
    /// The inputs that follow the wallet's: one for each watcher in `signers`. Empty in era 1.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub permits: Vec<SignedPermit>,
}

impl DepositResponse {
    /// Checks that `signers` certified exactly the vaults that `terms` describe, under their
    /// MuSig2 key, and returns the deposit transaction, which lacks only the wallet's signatures.
    ///
    /// The caller must still check that these signers are the required ones before it signs.
    pub fn verify(
        &self,
        network_id: &NetworkId,
        parameters: &Parameters,
        terms: &DepositTerms,
    ) -> Result<bitcoin::Transaction, DepositError> {
        let vault_count = terms.count_vaults(parameters)? as usize;
        let certificate_count = self.certificates.len();
        if certificate_count != vault_count {
            return Err(DepositError::CertificateCount { certificate_count, vault_count });
        }
        let first = &self.certificates[0];
        let signers = SignerSet::new(self.signers.clone())?;
        // If the coordinator omits a permit that a watcher required, the txid does not match.
        let mut terms = terms.clone();
        terms.inputs.extend(self.permits.iter().map(|permit| permit.outpoint));
        let (transaction, vaults) =
            terms.build_deposit(network_id, parameters, &signers, first.vault.index)?;
        for (certificate, vault) in self.certificates.iter().zip(&vaults) {
            let is_match = certificate.vault == *vault
                && certificate.is_well_formed()
                && certificate.statement.signer_set == signers.get_digest()
                && certificate.statement == first.statement
                && certificate.signatures == first.signatures
                && certificate.signatures.len() == self.signers.len();
            if !is_match {
                return Err(DepositError::CertificateMismatch(vault.index));
            }
        }
        let message = first.statement.compute_signed_digest(network_id);
        for (signer, (address, signature)) in self.signers.iter().zip(&first.signatures) {
            if signer.address != *address || !address.verify_signature(&message.0, signature) {
                return Err(DepositError::InvalidSignature(signer.address));
            }
        }
        self.attach_permits(transaction.to_bitcoin())
    }

    /// Signs the wallet's inputs of `deposit`, which spend `coins`.
    pub fn sign_inputs(
        &self,
        deposit: &mut bitcoin::Transaction,
        coins: &[bitcoin::TxOut],
        key: &BaseKey,
    ) {
        let permits = self.list_watchers().map(|watcher| build_permit_output(watcher.claim_key));
        let spent: Vec<_> = coins.iter().cloned().chain(permits.take(self.permits.len())).collect();
        for input_index in 0..coins.len() {
            key.sign_input(deposit, input_index, &spent);
        }
    }

    pub fn list_watchers(&self) -> impl Iterator<Item = &Member> {
        self.signers.iter().filter(|signer| signer.role == Role::CosigningWatcher)
    }

    fn attach_permits(
        &self,
        mut deposit: bitcoin::Transaction,
    ) -> Result<bitcoin::Transaction, DepositError> {
        let (permit_count, watcher_count) = (self.permits.len(), self.list_watchers().count());
        if ![0, watcher_count].contains(&permit_count) {
            return Err(DepositError::PermitCount { permit_count, watcher_count });
        }
        let input_indexes = deposit.input.len() - permit_count..;
        for ((permit, watcher), index) in
            self.permits.iter().zip(self.list_watchers()).zip(input_indexes)
        {
            deposit.input[index].witness = (permit.verify(&deposit, watcher.claim_key))
                .ok_or(DepositError::InvalidPermit(watcher.address))?;
        }
        Ok(deposit)
    }
}
