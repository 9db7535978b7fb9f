//! The memory and the open files that each node gets.

use std::cell::Cell;
use std::collections::HashMap;
use std::convert::Infallible;

use anyhow::{Context as _, ensure};

use crate::devnet::Devnet;
use crate::wait::POLL_INTERVAL;

pub(super) const OPEN_FILE_LIMIT: u64 = 8_192;
/// For the sum of the peak resident sets of a node's processes. A cgroup would need privileges.
const MEMORY_LIMIT_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub(super) struct ProcessMonitor {
    peak_memory_bytes: Cell<u64>,
}

impl ProcessMonitor {
    pub fn get_peak_memory_bytes(&self) -> u64 {
        self.peak_memory_bytes.get()
    }

    /// Fails once a node exceeds its memory, or a guard has had to start its replica again.
    pub async fn enforce_limits(&self, devnet: &Devnet) -> anyhow::Result<Infallible> {
        let mut replica_pids = HashMap::new();
        loop {
            for node in devnet.list_running_nodes() {
                let bytes = devnet.read_peak_memory_bytes(node);
                let bytes =
                    bytes.with_context(|| format!("cannot read the memory use of {node}"))?;
                self.peak_memory_bytes.update(|peak| peak.max(bytes));
                ensure!(
                    bytes <= MEMORY_LIMIT_BYTES,
                    "{node} used {bytes} bytes of memory; the limit is {MEMORY_LIMIT_BYTES}"
                );
                if let Some((guard_pid, Some(pid))) = devnet.find_pids(node) {
                    ensure!(
                        *replica_pids.entry(guard_pid).or_insert(pid) == pid,
                        "the replica of {node} exited"
                    );
                }
            }
            tokio::time::sleep(4 * POLL_INTERVAL).await;
        }
    }
}
