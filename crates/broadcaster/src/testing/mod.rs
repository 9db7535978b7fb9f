//! The fee machine on a base ledger in memory, for simulations. No honest code path uses it.

pub mod chain;
pub mod node;
