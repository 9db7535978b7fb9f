//! The Rust SDK as the extension module `tovana._native`.
//!
//! Structured values cross the boundary as JSON text. The package in `clients/python/tovana` gives
//! them types.

mod client;
mod error;
mod import;
mod runtime;
mod wallet;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::client::{Client, PaymentStream, Statement};
    #[pymodule_export]
    use crate::wallet::{Wallet, generate_mnemonic, parse_payment_request, render_qr_svg};
}
