//! The Rust SDK as the extension module `tovana._native`.
//!
//! Structured values cross the boundary as JSON text. The package in `clients/python/tovana` gives
//! them types, and stores unfinished operations.

mod client;
mod error;
mod runtime;
mod wallet;
mod withdrawal;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::client::{Client, PaymentStream, Statement};
    #[pymodule_export]
    use crate::wallet::{Wallet, check_idempotency_key, generate_mnemonic};
    #[pymodule_export]
    use crate::withdrawal::WithdrawalPlan;
}
