//! Spaces a service's base transactions, so that the requests in between share one.

use std::time::Duration;

use tokio::time::Instant;
use tovana_protocol::BaseHeight;

const BATCHES_PER_BLOCK: u32 = 8;
const MIN_DELAY: Duration = Duration::from_millis(2);
const MAX_DELAY: Duration = Duration::from_secs(2);

/// The block interval is not a protocol parameter, so the pacer measures it.
pub struct Pacer {
    height: BaseHeight,
    height_time: Instant,
    block_interval: Duration,
}

impl Pacer {
    pub fn new(tip: BaseHeight) -> Self {
        Self { height: tip, height_time: Instant::now(), block_interval: Duration::ZERO }
    }

    /// Call it after sending a batch.
    pub async fn pause(&mut self, tip: BaseHeight) {
        let elapsed = self.height_time.elapsed();
        if let Some(block_interval) = elapsed.checked_div(tip.count_blocks_since(self.height)) {
            *self = Self { block_interval, ..Self::new(tip) };
        }
        tokio::time::sleep((self.block_interval / BATCHES_PER_BLOCK).clamp(MIN_DELAY, MAX_DELAY))
            .await;
    }
}
