//! Upgrades with the real participants, MuSig2, ledger and settlement.

mod attempt;
mod counterexamples;
mod schedules;
#[path = "../../../settlement/tests/schedules/source.rs"]
mod source;
mod world;
