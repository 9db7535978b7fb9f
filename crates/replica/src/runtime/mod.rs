//! Everything that differs between two runs: time, scheduling, randomness, sockets and disk delays.
//!
//! All but the public routes use this module in place of Tokio, so that the crate's own tests can
//! run whole replicas under the consensus library's deterministic runtime.

#[cfg(not(test))]
mod execution_thread;
#[cfg(test)]
pub mod simulated;
mod sockets;
#[cfg_attr(test, expect(dead_code, unused_imports))]
mod system;

use std::time::Duration;

#[cfg(test)]
pub(crate) use self::simulated::facade::*;
#[cfg(not(test))]
pub(crate) use self::{execution_thread::ExecutionThread, system::*};

/// A connection that moves no byte for this time is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel ends a connection whose data the peer's kernel has not acknowledged for this time,
/// because TCP's retransmissions back off for as long again as a partition lasted.
#[cfg(any(test, target_os = "linux"))]
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The requests for a connection back off too. The first is repeated after a second.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
