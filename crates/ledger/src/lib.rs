//! The rules of the Tovana side ledger.
//!
//! A [`Ledger`] applies operations and finalized base blocks to a key-value store, in steps of
//! bounded cost. The same code runs in every node and in the dispute guest, so the crate is
//! `no_std` and reaches the outside only through a [`Host`]. A step that fails changes nothing,
//! and no input panics. [`Queries`] reads the resulting state.
//!
//! Every step preserves [`Totals::is_balanced`]: what the ledger owes equals what its vaults hold.

#![no_std]

extern crate alloc;

mod cold_records;
pub mod cost;
mod era;
mod error;
mod event;
mod genesis;
mod host;
mod import;
mod ledger;
mod queries;
mod records;
mod rules;
pub mod schedule;
pub mod statement;
mod storage;
#[cfg(feature = "testkit")]
pub mod testkit;

pub use cold_records::{is_cold_record, list_cold_read_keys, list_old_block_keys};
pub use era::Rules;
pub use error::LedgerError;
pub use event::Event;
pub use genesis::{Config, write_checked_genesis_state, write_genesis_state};
pub use host::Host;
pub use import::ImportCursor;
pub use ledger::{Ledger, PREFETCH_BATCH_LENGTH, list_transfer_keys, prefetch_accounts};
pub use queries::Queries;
pub use records::*;
pub use rules::{
    FEE_ACCOUNT, MAX_PROOFS_PER_HEIGHT, MAX_QUEUE_LENGTH, MAX_REPORTED_EQUIVOCATIONS,
    MAX_STANDING_WATCHERS, judge_claim,
};
pub use schedule::Origin;
pub use statement::{BalanceChange, EntryKind};
