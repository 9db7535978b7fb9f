//! What the head ledger lets a node do before settlement: front withdrawals, prove connectors and
//! redeem vaults. All of it saves time, and the guard does each again from the settled ledger.
//! These services run in the replica process.

pub(crate) mod handover;
pub(crate) mod proofs;
pub(crate) mod vaults;
pub(crate) mod withdrawals;
