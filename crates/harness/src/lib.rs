//! Everything that exercises Tovana from outside: the devnet launcher, the load generator, the
//! history checker, misbehaving nodes and the scenarios.

mod aged_state;
pub mod audit;
pub mod check;
pub mod demo;
pub mod devnet;
pub mod history;
pub mod load;
pub mod misbehaviour;
pub mod scenarios;
pub mod wait;
