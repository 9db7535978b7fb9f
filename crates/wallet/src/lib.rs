//! The wallet engine, which makes each payment exactly once.
//!
//! Each payment has an identifier, which is stored before anything is signed. Equal terms never
//! identify a payment, and only a record on a ledger ends one: a refusal, a timeout or an expiry
//! leaves it open. So any device and any backup may repeat, resume or cancel it at any time.
//!
//! The [`Engine`] does no I/O of its own, and reads no clock. It uses a [`Store`], a [`Transport`]
//! and a [`Signer`].

// Each implementation's futures are `Send` if its own fields allow it.
#![allow(async_fn_in_trait)]

mod authorization;
mod base_payment;
mod boundary;
mod call;
mod chain;
mod client_transport;
mod deposit;
mod engine;
mod error;
mod funding;
mod funding_fee;
mod identifier;
pub mod json;
mod key_use;
pub mod legacy;
mod link;
mod payment_request;
mod pipeline;
mod plan;
mod qr_code;
mod record;
mod report;
mod request;
mod salted;
mod signer;
#[cfg(all(feature = "sqlite", not(target_family = "wasm")))]
mod sqlite;
mod store;
mod transport;
mod withdrawal;

pub use authorization::{Authorization, Subject};
pub use base_payment::{BaseFunding, BasePayer};
pub use client_transport::ClientTransport;
pub use engine::Engine;
pub use error::{Error, StoreError};
pub use identifier::is_reserved_id;
pub use link::{Link, LinkReport, LinkRequest, LinkState, LinkStatus};
pub use payment_request::{PaymentRequest, RequestPayment};
pub use plan::{Plan, Quote};
pub use qr_code::{render_qr_svg, render_qr_text};
pub use record::{Attempt, Failure, Method, Proof, Record, Row, State};
pub use report::{Event, OnEvent, Outcome, Report};
pub use request::{Kind, Payee, Request, ResumeOptions, Terms};
pub use signer::Signer;
#[cfg(all(feature = "sqlite", not(target_family = "wasm")))]
pub use sqlite::{Database, SqliteEngine, SqliteStore};
pub use store::{MemoryStore, Store, get_stage};
pub use transport::{
    AccountView, ExecutedAction, KeyRead, Payout, RecordedWithdrawal, Submitted, Transport,
    UnpaidWithdrawal,
};
pub use withdrawal::KnownWithdrawals;
