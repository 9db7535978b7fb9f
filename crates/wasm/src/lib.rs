//! The client and the wallet engine as a WebAssembly module.
//!
//! The package in `clients/typescript` checks the types of arguments, and gives the results theirs.
//! The crate also compiles for other targets, where it cannot run, so that every lint covers it.

mod call;
mod client;
mod convert;
mod error;
mod offline;
mod request;
mod store;
mod streams;
mod wallet;
