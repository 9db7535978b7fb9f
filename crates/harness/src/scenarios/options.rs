//! The size of a scenario.

use std::path::PathBuf;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Era, EraParameters, Parameters};

use crate::devnet::{BlockConsumer, DevnetConfig, NodeId};

/// Every operator sends each vote to every other, which takes most of the CPU of a scenario.
const LONG_SIDE_BLOCK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    pub output_directory: PathBuf,
    /// The `tovana` binary that runs the nodes.
    pub executable: PathBuf,
    pub operator_count: usize,
    pub account_count: u64,
    /// Multiplies the transfer rate, and the numbers of deposits, withdrawals and claims.
    pub scale: f64,
    /// Replaces the scenario's own rate of transfers a second, whatever `scale` is.
    pub transfer_rate: Option<u64>,
    /// Multiplies every base block interval, for a machine that is too small for the schedule.
    /// Above 1, it also makes side blocks rarer.
    pub slowdown: f64,
    pub parameters: Parameters,
    pub era_2: Option<EraParameters>,
    /// In a challenge flood, every honest operator challenges as well as the watcher.
    pub has_challenging_operators: bool,
    /// A second cosigning watcher seals every height at once, and helps no log to settle.
    pub has_faulty_watcher: bool,
    /// Unless it is empty, each base block waits until these parts of every running node have
    /// processed the last final one. That suits a test on a loaded machine, and proves no deadline.
    pub lockstep_consumers: &'static [BlockConsumer],
}

impl Options {
    /// The full size: 40 operators, 2,000,000 accounts and the default parameters.
    pub fn new(output_directory: impl Into<PathBuf>, executable: impl Into<PathBuf>) -> Self {
        Self {
            seed: 0,
            output_directory: output_directory.into(),
            executable: executable.into(),
            operator_count: 40,
            account_count: 2_000_000,
            scale: 1.0,
            transfer_rate: None,
            slowdown: 1.0,
            has_challenging_operators: false,
            has_faulty_watcher: false,
            lockstep_consumers: &[],
            parameters: Parameters::default(),
            era_2: build_era_parameters(Era::NEWEST),
        }
    }

    /// Four operators, short windows and a fiftieth of the load: the size of a test.
    #[must_use]
    pub fn shrink(self) -> Self {
        Self {
            operator_count: 4,
            account_count: 2_000,
            scale: 0.02,
            parameters: build_short_parameters(),
            ..self
        }
    }

    /// Returns at least 1.
    pub fn scale_count(&self, full_count: usize) -> usize {
        ((full_count as f64 * self.scale).round() as usize).max(1)
    }

    pub fn get_transfer_rate(&self, full_rate: usize) -> u64 {
        self.transfer_rate.unwrap_or(self.scale_count(full_rate) as u64)
    }

    pub fn scale_interval(&self, interval_ms: u64) -> Duration {
        Duration::from_millis(interval_ms).mul_f64(self.slowdown)
    }

    /// The most operators that may fail or lie: 13 of 40.
    pub fn get_fault_count(&self) -> usize {
        self.operator_count.saturating_sub(1) / 3
    }

    pub fn build_rng(&self) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(self.seed)
    }

    /// Returns a devnet of this size in `output_directory/devnet`, for the scenario to adjust.
    pub fn build_devnet_config(&self) -> DevnetConfig {
        let mut config = DevnetConfig {
            seed: self.seed,
            operator_count: self.operator_count,
            account_count: self.account_count,
            parameters: self.parameters.clone(),
            era_2: self.era_2,
            block_interval: self.lockstep_consumers.is_empty().then(|| self.scale_interval(1_000)),
            side_block_interval: (self.slowdown > 1.0).then_some(LONG_SIDE_BLOCK_INTERVAL),
            ..DevnetConfig::new(self.output_directory.join("devnet"), &self.executable)
        };
        if self.has_faulty_watcher {
            config.watcher_count = 2;
            config.misbehaviours.insert(NodeId::Watcher(1), "premature-seals".into());
        }
        config
    }

    /// The same with fewer side blocks, for a scenario with no goal for the latency of receipts.
    pub fn build_bridge_config(&self) -> DevnetConfig {
        let side_block_interval = Some(LONG_SIDE_BLOCK_INTERVAL);
        DevnetConfig { side_block_interval, ..self.build_devnet_config() }
    }
}

/// The default parameters with shorter waiting windows. A move's timeout is unchanged.
pub fn build_short_parameters() -> Parameters {
    Parameters {
        availability_window: 60,
        max_availability_delay: 60,
        inclusion_timeout: 480,
        certificate_lifetime: 600,
        challenge_window: 120,
        cosigner_lease: 240,
        game_timeout: 1_416,
        reject_window: 468,
        claim_timeout: 2_004,
        ..Parameters::default()
    }
}
