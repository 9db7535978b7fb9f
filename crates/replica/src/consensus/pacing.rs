//! Chooses the time between blocks.
//!
//! Short intervals lower the latency only while processors are idle, because each block costs every
//! operator a round of messages and syncs. Large blocks and busy processors both show in how long
//! this node takes to execute a proposal, so the interval follows that time.

use std::time::Duration;

use parking_lot::Mutex;

const INTERVAL_PER_EXECUTION_TIME: u32 = 6;
/// Beyond this, waiting adds more latency than it saves.
const MAX_ADAPTIVE_INTERVAL: Duration = Duration::from_millis(60);
/// The inverse of a new sample's weight.
const SMOOTHING: u32 = 32;

pub struct Pacer {
    min_interval: Duration,
    average_execution_time: Mutex<Duration>,
}

impl Pacer {
    pub fn new(min_interval: Duration) -> Self {
        Self { min_interval, average_execution_time: Mutex::default() }
    }

    pub fn record_execution(&self, duration: Duration) {
        let mut average = self.average_execution_time.lock();
        *average = (*average * (SMOOTHING - 1) + duration.min(MAX_ADAPTIVE_INTERVAL)) / SMOOTHING;
    }

    pub fn get_interval(&self) -> Duration {
        let adaptive = *self.average_execution_time.lock() * INTERVAL_PER_EXECUTION_TIME;
        adaptive.min(MAX_ADAPTIVE_INTERVAL).max(self.min_interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_the_execution_time_within_its_limits() {
        let pacer = Pacer::new(Duration::from_millis(30));
        for (execution_us, expected_ms) in [(100, 30), (7_050, 42), (900_000, 60), (100, 30)] {
            (0..500).for_each(|_| pacer.record_execution(Duration::from_micros(execution_us)));
            assert_eq!(pacer.get_interval().as_millis(), expected_ms);
        }
    }
}
