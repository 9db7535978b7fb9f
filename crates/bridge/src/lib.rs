//! The vault transaction graph and the protocol that presigns it. The crate does no I/O.
//!
//! A wallet states [`DepositTerms`]. The signers [`presign`] one Repay per claimant for each vault
//! of the deposit, and certify that they stored the result. The wallet verifies the
//! [`DepositResponse`], and only then signs the deposit transaction.

mod deposit;
mod graph;
pub mod joint;
mod musig;
pub mod presign;
mod signer_set;

pub use deposit::{
    DepositError, DepositRequest, DepositResponse, DepositTerms, MAX_DEPOSIT_INPUTS,
    MAX_DEPOSIT_VAULTS, SignedPermit, build_permit_output, check_last_vault, round_up_last_vault,
};
pub use graph::{
    CANCELLATION_ANCHOR_VOUT, REJECT_ANCHOR_VOUT, Reject, Release, compute_claim_txid, sign_branch,
    sign_claim, sign_claim_cancellation, sign_paddings, sign_repay,
};
pub use signer_set::{SignerSet, SignerSetError};
