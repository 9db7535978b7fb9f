//! One module for each subcommand.

pub mod audit;
pub mod base;
pub mod bench;
pub mod challenge;
pub mod check;
pub mod completions;
pub mod demo;
pub mod devnet;
pub mod gateway;
pub mod genesis;
pub mod joint;
pub mod key;
pub mod member;
pub mod node;
pub mod openapi;
pub mod scenario;
pub mod status;
pub mod upgrade;
pub mod wallet;
