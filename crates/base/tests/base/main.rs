//! The base ledger through its public interfaces.

mod esplora;
mod fee_market;
mod fixture;
mod inclusion;
mod node;
mod reorg;
mod rules;
mod storage;
