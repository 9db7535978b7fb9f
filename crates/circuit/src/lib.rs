//! The dispute game: its stages, their scripts, and the strategy that plays them.
//!
//! A *stage* is a circuit for a partial function, made of wires, local gates, and calls to later
//! stages. The claimant asserts a stage by revealing one *label* (a hash preimage) per wire. If
//! the labels violate a gate, or differ from the ports of the selected call, they satisfy a leaf
//! of the disprove output. Otherwise a false result implies a false call, which the challenger
//! selects. The last stages have no calls, so a lie ends at a gate.
//!
//! | Module | Job |
//! |---|---|
//! | `stage`, `builder`, `arithmetic` | The generic stage type, and how one is built |
//! | `stages`, `game` | The stages, from base heights down to one SHA-256 round |
//! | `contradiction` | The label sets that disprove a claimant |
//! | `secrets`, `scripts` | Labels and selections, and the compiler to Miniscript |
//! | `trace`, `replay`, `strategy` | The true result of each call, and both parties' moves |
//!
//! `journal/design-dispute-game.md` gives the soundness argument.

mod arithmetic;
mod assertion;
mod bits;
mod builder;
mod contradiction;
mod game;
mod replay;
mod scripts;
mod secrets;
mod stage;
mod stages;
mod strategy;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod trace;

pub use assertion::Assertion;
pub use contradiction::{Contradiction, Evidence, Opening};
pub use game::{CallId, MAX_HEIGHT_COUNT, StageId};
pub use scripts::{Scripts, Spend, Terms, WitnessError, get_unspendable_key};
pub use secrets::{LabelHashes, Labels, Selection, SelectionHashes, Selections};
pub use strategy::{Asserter, Player, StrategyError};
pub use tovana_protocol::game::Statement;
pub use trace::{Trace, TraceError, execute_step};
