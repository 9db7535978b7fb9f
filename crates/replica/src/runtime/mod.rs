//! Everything that differs between two runs: time, scheduling, randomness, sockets and disk delays.
//!
//! All but the public routes use this module in place of Tokio, so that the crate's own tests can
//! run whole replicas under the consensus library's deterministic runtime.

#[cfg(not(test))]
mod execution_thread;
#[cfg(test)]
pub mod simulated;
#[cfg_attr(test, expect(dead_code, unused_imports))]
mod system;

use std::time::Duration;

#[cfg(test)]
pub(crate) use self::simulated::facade::*;
#[cfg(not(test))]
pub(crate) use self::{execution_thread::ExecutionThread, system::*};

/// A silent connection is replaced after this time, because TCP's retransmissions back off for as
/// long again as a partition lasted.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
