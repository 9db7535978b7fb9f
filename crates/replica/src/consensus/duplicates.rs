//! Detects a second process that votes with this operator's key.
//!
//! Two copies cast the same votes until they lead, and then propose different blocks. The first
//! certificate of this operator's view can hold its signature only if it built that block. No other
//! operator can fake that, so none can make an honest one stop.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::blocks::BlockId;

/// More than proposals run ahead of certificates, and than the engine keeps behind them.
const MARGIN_VIEWS: u64 = 128;

#[derive(Default)]
pub struct DuplicateDetector {
    history: Mutex<History>,
    detected_view: SetOnce<u64>,
}

#[derive(Default)]
struct History {
    is_started: bool,
    first_view: u64,
    /// The blocks of this operator's views that this process has built, or seen certified.
    blocks: BTreeSet<BlockId>,
}

impl DuplicateDetector {
    /// Begins to detect. The block of `start_view` was proposed after this process started. No
    /// stored view will do, because a lost disk hides how far an earlier process had voted.
    pub fn start_detection(&self, start_view: u64) {
        let mut history = self.history.lock();
        history.first_view = history.first_view.max(start_view + MARGIN_VIEWS);
        history.is_started = true;
    }

    pub fn record_proposal(&self, block: BlockId) {
        self.history.lock().blocks.insert(block);
    }

    /// `block` is of a view that this operator leads.
    pub fn record_certificate(&self, block: BlockId, has_own_signature: bool) {
        let History { is_started, first_view, blocks } = &mut *self.history.lock();
        if blocks.insert(block) && has_own_signature && *is_started && block.view >= *first_view {
            self.detected_view.set(block.view).ok();
        }
        *first_view = block.view.saturating_sub(MARGIN_VIEWS).max(*first_view);
        blocks.retain(|block| block.view >= *first_view);
    }

    /// Returns the view in which another process signed with this operator's key.
    pub async fn wait_for_duplicate(&self) -> u64 {
        *self.detected_view.wait().await
    }
}

#[cfg(test)]
mod tests {
    use tovana_protocol::Digest;

    use super::*;

    #[test]
    fn only_a_signature_that_this_process_cannot_have_made_shows_a_duplicate() {
        let detector = DuplicateDetector::default();
        // A peer's head has the vote of an earlier process, whose disk is lost.
        detector.record_certificate(BlockId { view: 999, digest: Digest::ZERO }, true);
        detector.start_detection(1_000);
        let build_id = |offset, byte| BlockId {
            view: 999 + MARGIN_VIEWS + offset,
            digest: Digest([byte; 32]),
        };
        detector.record_certificate(build_id(0, 0), true);
        detector.record_proposal(build_id(1, 0));
        detector.record_certificate(build_id(1, 0), true);
        // The engine adds its vote to a block that a quorum certified without it.
        detector.record_certificate(build_id(2, 0), false);
        detector.record_certificate(build_id(2, 0), true);
        detector.record_proposal(build_id(900, 0));
        detector.record_certificate(build_id(900, 0), true);
        detector.record_certificate(build_id(1, 0), true);
        assert_eq!(detector.detected_view.get(), None);

        detector.record_certificate(build_id(900, 1), true);
        assert_eq!(detector.detected_view.get(), Some(&build_id(900, 1).view));
    }
}
