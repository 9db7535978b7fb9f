//! Deposit: moves a wallet's coins into vaults.
//!
//! | Inputs | Outputs |
//! |---|---|
//! | the wallet's coins; in era 2, a permit of each watcher | 1 to 64 vaults; change, which is also the anchor; tag |
//!
//! The vault key changes whenever a signer drops out. So the wallet does not send a transaction,
//! but the terms from which every party builds the same one, and a retry does not involve it.
//!
//! The transaction has version 2, locktime 0 and final sequences. Its tag commits to the network,
//! the first vault index, the recipient, the purpose and the signer set. So each attempt has its own
//! txid, and an aborted one leaves signatures only for a transaction that never exists.

mod permit;
mod request;
mod response;
mod terms;

pub use permit::{SignedPermit, build_permit_output};
pub use request::DepositRequest;
pub use response::DepositResponse;
pub use terms::{
    DepositTerms, MAX_DEPOSIT_INPUTS, MAX_DEPOSIT_VAULTS, check_last_vault, round_up_last_vault,
};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, Amount, VaultIndex};

use crate::SignerSetError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DepositError {
    #[error("inputs has {0} entries; expected 1 to {MAX_DEPOSIT_INPUTS}")]
    InputCount(usize),
    #[error("inputs lists {0} twice")]
    DuplicateInput(OutPoint),
    #[error("purpose is sweep; expected balance, stake or allocation")]
    SweepRequested,
    #[error("amount is {amount}; expected 1 to {limit} ({MAX_DEPOSIT_VAULTS} * max_vault_amount)")]
    Amount { amount: Amount, limit: Amount },
    #[error(
        "amount {amount} leaves a vault below min_vault_amount {minimum}; the next valid amount is \
         {valid_amount}"
    )]
    SmallVault { amount: Amount, minimum: Amount, valid_amount: Amount },
    #[error("ownership_proofs has {proof_count} entries; expected one per input: {input_count}")]
    ProofCount { proof_count: usize, input_count: usize },
    #[error("the ownership proof of input {0} is invalid, or is for another network")]
    InvalidProof(OutPoint),
    #[error(
        "inputs add up to {total}, which is less than amount {amount} + change_amount {change}"
    )]
    Unfunded { total: Amount, amount: Amount, change: Amount },
    #[error("vault index {0} is beyond the last leaf of a claim tree")]
    IndexOutOfRange(VaultIndex),
    #[error(transparent)]
    SignerSet(#[from] SignerSetError),
    #[error("certificates has {certificate_count} entries; expected {vault_count}")]
    CertificateCount { certificate_count: usize, vault_count: usize },
    #[error("the certificate of vault {0} does not match the deposit's terms and signers")]
    CertificateMismatch(VaultIndex),
    #[error("the certificate has no valid signature by signer {0}")]
    InvalidSignature(Address),
    #[error("permits has {permit_count} entries; expected one per watcher: {watcher_count}")]
    PermitCount { permit_count: usize, watcher_count: usize },
    #[error("the deposit has no valid permit signature by watcher {0}")]
    InvalidPermit(Address),
}
