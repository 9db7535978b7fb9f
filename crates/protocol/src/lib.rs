//! Signed and stored formats of the Tovana side ledger and bridge.
//!
//! The crate is `no_std`, because the dispute guest parses the same bytes with the same code as
//! nodes and wallets. Binary formats use Borsh, which gives each value exactly one encoding.
//! Enum variants are encoded by position, so new variants go last.

#![no_std]

extern crate alloc;
#[cfg(feature = "std")]
extern crate std;

#[macro_use]
mod macros;

mod amount;
pub mod base;
mod block;
mod certificate;
mod digest;
mod encoding;
mod era;
pub mod game;
mod genesis;
pub mod graph;
mod height;
mod keys;
mod member;
pub mod merkle;
mod operation;
mod parameters;
mod payment;
mod receipt;
mod redeem;
pub mod registry;
mod segment;
mod upgrade;
mod vault;
mod vote;
mod withdrawal;

pub use amount::Amount;
pub use block::{Header, StateCommitment};
pub use certificate::{
    CertificateError, CertifiedHeader, Committee, FinalityCertificate, MAX_OPERATORS,
    get_consensus_namespace,
};
pub use digest::{Digest, Domain, NetworkId};
pub use encoding::{DecodeError, FormatVersion, decode, encode, trailing_option};
pub use era::{
    ERA_1_PROGRAM_ROOT, ERA_2_PROGRAM_ROOT, ERA_3_PROGRAM_ROOT, Era, EraParameters, Fees,
};
pub use genesis::{Allocation, Genesis, GenesisError, MAX_COSIGNING_WATCHERS};
pub use height::{BaseHeight, SideHeight};
pub use keys::{Address, AddressError, MusigKey, SecretKey, Signature};
pub use member::{Application, Endpoint, MAX_ENDPOINT_BYTES, Member, Role, RootProof};
pub use operation::{
    ACTION_NAMESPACE, Action, MAX_OPERATION_BYTES, MAX_REDEEM_VAULTS, Operation, OperationId,
    SignedAction,
};
pub use parameters::{
    MAX_HEIGHT_COST, MAX_STAGE_COUNT, PERMIT_LIFETIME_BLOCKS, ParameterError, Parameters,
};
pub use payment::{MAX_REFERENCE_BYTES, Payment, PaymentIdentity, PaymentKind, Salt};
pub use receipt::{InclusionProof, Receipt, ReceiptError};
pub use redeem::{AmountRedeem, MAX_AMOUNT_REDEEM_VAULTS, SignedRedeem};
pub use segment::{
    MAX_SEGMENT_BYTES, MAX_SEGMENT_OPERATIONS, OPERATION_PREFIX_BYTES, SEGMENT_PREFIX_BYTES,
    Segment, SegmentError, SegmentSummary,
};
pub use upgrade::{
    COMMIT_ANCHOR_VOUT, Commit, EraStart, SWEEP_DELAY_BLOCKS, Upgrade, UpgradeTerms,
};
pub use vault::{
    BatchStatement, DepositConflict, DepositPurpose, MAX_VAULT_SIGNERS, Vault, VaultCertificate,
    VaultIndex,
};
pub use vote::{Equivocation, Proposal, Vote};
pub use withdrawal::{CONNECTOR_SIGHASH_TYPE, Connector, Withdrawal};
