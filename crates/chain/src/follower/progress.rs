//! Whether the follower's view is current.
//!
//! A delayed stream looks like a live one, heartbeats included. So the base ledger's tip is also
//! requested on another connection, where the age of the answer is known.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;
use tovana_base_client::MAX_REORG_DEPTH;
use tovana_protocol::BaseHeight;

use super::{Heights, wait_for_value};
use crate::BaseClient;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_VIEW_AGE: Duration = Duration::from_secs(10);
const BLOCK_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FollowerStatus {
    /// The stream is connected and has reached the tip, `lag_blocks` is below 5, and `view_age` is
    /// below 10 s.
    pub is_synced: bool,
    /// The blocks that the base ledger is known to have beyond the follower's tip.
    pub lag_blocks: u32,
    /// The time since the last answered request for the base ledger's tip, or else since the start.
    pub view_age: Duration,
    /// The time since the follower's tip changed, or else since the start.
    pub tip_age: Duration,
    /// The store is corrupt, and some lookups fail until a new copy has been downloaded.
    pub is_repairing: bool,
}

struct Observations {
    heights: Heights,
    tip_time: Instant,
    has_reached_tip: bool,
    server_tip: Option<BaseHeight>,
    /// When the request that returned `server_tip` was sent.
    probe_time: Instant,
}

impl Observations {
    fn count_lag_blocks(&self) -> u32 {
        // A finality signature proves that later blocks exist, even before the next probe.
        let proved_tip = BaseHeight(self.heights.finalized.0.saturating_add(MAX_REORG_DEPTH));
        self.server_tip
            .map_or(proved_tip, |tip| tip.max(proved_tip))
            .count_blocks_since(self.heights.tip)
    }

    fn is_synced(&self) -> bool {
        self.has_reached_tip
            && self.server_tip.is_some()
            && self.count_lag_blocks() < MAX_REORG_DEPTH
            && self.probe_time.elapsed() < MAX_VIEW_AGE
    }
}

pub(super) struct Progress(watch::Sender<Observations>);

impl Progress {
    pub fn new(heights: Heights) -> Self {
        let now = Instant::now();
        Self(watch::Sender::new(Observations {
            heights,
            tip_time: now,
            has_reached_tip: false,
            server_tip: None,
            probe_time: now,
        }))
    }

    pub fn get_status(&self, is_repairing: bool) -> FollowerStatus {
        let observations = self.0.borrow();
        FollowerStatus {
            is_synced: observations.is_synced(),
            lag_blocks: observations.count_lag_blocks(),
            view_age: observations.probe_time.elapsed(),
            tip_age: observations.tip_time.elapsed(),
            is_repairing,
        }
    }

    pub fn estimate_missing_blocks(&self) -> Option<u32> {
        let observations = self.0.borrow();
        let unobserved_blocks = observations.probe_time.elapsed().div_duration_f32(BLOCK_INTERVAL);
        let block_count = observations.count_lag_blocks().saturating_add(unobserved_blocks as u32);
        observations.server_tip.map(|_| block_count)
    }

    pub fn estimate_server_tip(&self) -> BaseHeight {
        let observations = self.0.borrow();
        let age = observations.probe_time.elapsed();
        match observations.server_tip {
            Some(tip) if age < MAX_VIEW_AGE => tip.max(observations.heights.tip),
            tip => tip.unwrap_or_default().add_blocks(age.div_duration_f32(BLOCK_INTERVAL) as u32),
        }
    }

    pub async fn wait_until_synced(&self) {
        wait_for_value(&self.0, Observations::is_synced).await;
    }

    pub fn record_heights(&self, heights: Heights, is_at_tip: bool) {
        self.0.send_modify(|observations| {
            if std::mem::replace(&mut observations.heights, heights).tip != heights.tip {
                observations.tip_time = Instant::now();
            }
            observations.has_reached_tip |= is_at_tip;
        });
    }

    /// Returns whether the stream had reached the tip.
    pub fn record_disconnection(&self) -> bool {
        self.0.send_if_modified(|observations| std::mem::take(&mut observations.has_reached_tip))
    }

    pub async fn probe_server(&self, client: &BaseClient) -> Infallible {
        loop {
            let probe_time = Instant::now();
            match client.get_tip_height().await {
                Ok(tip) => self.0.send_modify(|observations| {
                    (observations.server_tip, observations.probe_time) = (Some(tip), probe_time);
                }),
                Err(error) => tracing::debug!(%error, "cannot read the base ledger's tip"),
            }
            tokio::time::sleep_until(probe_time + PROBE_INTERVAL).await;
        }
    }
}
