//! Upgrades with the real participants, MuSig2, ledger and settlement.

mod attempt;
mod counterexamples;
mod schedules;
mod world;
