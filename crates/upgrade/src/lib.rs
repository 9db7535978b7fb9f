//! Moves a live network to a new era. The crate does no I/O.
//!
//! The ledger changes its rules at a *commit* transaction, and *sweeps* then move every vault to an
//! index that no old channel can reject. This crate gets those transactions signed, so that a
//! [`Participant`] consents to the commit only when it can complete the upgrade alone.
//!
//! | Step | The participant | On disk before it answers |
//! |---|---|---|
//! | Pause | stops signing vaults and Releases, and takes its [`Inventory`] | |
//! | Join | checks the [`Plan`] against that, and signs its terms | |
//! | Prepare | checks that settlement will accept the commit | |
//! | Presign | certifies the new vaults | their graphs |
//! | Sweep | signs the sweeps, and verifies everyone's signatures | |
//! | Decide | signs its input of the commit | the [`Decision`] |
//!
//! A cosigning watcher coordinates, and is not trusted. Transfers, withdrawals and disputes go on
//! throughout.

mod attempt;
mod decision;
mod error;
mod inventory;
mod participant;
mod plan;
mod unfundable;

pub use attempt::{Attempt, SweepId};
pub use decision::{Decision, Outcome, SignedSweep};
pub use error::UpgradeError;
pub use inventory::{Inventory, OldVault, View};
pub use participant::{Consent, Participant};
pub use plan::{Coin, MAX_SWEEPS, MAX_SWEPT_VAULTS, Plan, get_abort_height};
