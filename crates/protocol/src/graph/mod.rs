//! Unsigned transactions of a vault's graph.
//!
//! ```text
//! claim tree leaf[vault_index] ─► Claim ─► claim connector ─┬─► Repay   (+ the vault)
//!                                                           └─► Reject  (+ a reject connector)
//! ```
//!
//! From era 3 on, Repay also spends the end of a chain of [`padding`] that starts at the Claim.
//!
//! Signers build these to sign them, and settlement builds them to authenticate a txid.

mod claim;
mod fan_out;
#[cfg(feature = "std")]
mod leaf_cache;
pub mod padding;
pub mod release;
pub mod repay;

pub use claim::{CLAIM_ANCHOR_VOUT, CLAIM_CONNECTOR_VOUT, ClaimTree};
pub use fan_out::{FAN_OUT_ANCHOR_VOUT, FAN_OUT_ARITY, FanOutTree, VAULT_INDEX_COUNT};
pub use repay::ClaimTerms;

/// The output of a Challenge that the Forfeit spends.
pub const VERDICT_VOUT: u32 = 0;
