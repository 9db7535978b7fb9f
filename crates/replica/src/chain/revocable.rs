//! Keeps the blocks that a takeover may drop from clients.
//!
//! A quorum that returns while a takeover is due finalizes further blocks, and their checkpoint
//! races with the takeover. Replicas follow and checkpoint those blocks, because the takeover may
//! never get its votes. No answer depends on them until the base ledger has decided.

use std::sync::atomic::Ordering;

use tovana_ledger::Queries as _;
use tovana_ledger::schedule::is_forced_progress_near;
use tovana_protocol::CertifiedHeader;

use super::Chain;
use crate::{StoreError, View};

impl Chain {
    /// Returns the length of the prefix of `view`'s log that no takeover can drop.
    pub fn count_irrevocable_segments(&self, view: &View) -> Result<u64, StoreError> {
        let limit =
            if self.is_takeover_possible(view) { self.log.get_settled_count()? } else { u64::MAX };
        Ok(view.header.segment_count.min(limit))
    }

    /// Fails if a takeover may drop one of the first `segment_count` segments of `view`.
    pub fn check_irrevocable(&self, view: &View, segment_count: u64) -> Result<(), StoreError> {
        let first_index = self.count_irrevocable_segments(view)?;
        if first_index < segment_count.min(view.header.segment_count) {
            return Err(StoreError::Revocable { first_index });
        }
        Ok(())
    }

    pub fn check_view_irrevocable(&self, view: &View) -> Result<(), StoreError> {
        self.check_irrevocable(view, view.header.segment_count)
    }

    /// Returns the header of the longest irrevocable log. No verifier accepts a receipt under a
    /// takeover, so that yields the header before it, if the log has one.
    pub fn find_irrevocable_header(
        &self,
        view: &View,
    ) -> Result<Option<CertifiedHeader>, StoreError> {
        let segment_count = self.count_irrevocable_segments(view)?;
        let is_usable =
            |it: &CertifiedHeader| it.header.segment_count <= segment_count && !it.is_takeover();
        if view.certified.as_ref().is_none_or(is_usable) {
            return Ok(view.certified.clone());
        }
        let record = self.log.find_last_header(segment_count, view.header.height)?;
        Ok(record.map(|record| record.certified).filter(is_usable))
    }

    /// Whether the base ledger has admitted a takeover after `view`, or may do so before this node
    /// can checkpoint `view`. A node that does not know the base height must assume so.
    fn is_takeover_possible(&self, view: &View) -> bool {
        // Settlement raises this height only after it has listed the takeovers below it.
        let min_height = self.min_takeover_height.load(Ordering::Acquire);
        let is_admitted = (self.takeovers.borrow().last())
            .is_some_and(|last| last.takeover.certified_header.header.epoch >= view.epoch);
        let base = &self.executor.base;
        let Some(missing_blocks) = base.estimate_missing_blocks() else { return true };
        let height = base.get_finalized_height().add_blocks(missing_blocks);
        // A takeover needs forced progress. So a slow settlement stops no receipt of a current head.
        let may_be_forced = || {
            let parameters = view.state.get_config().parameters;
            let lag_blocks = height.count_blocks_since(view.state.get_imported_height());
            lag_blocks >= parameters.get_settlement_delay()
                || is_forced_progress_near(&view.state, &parameters)
        };
        is_admitted || (height.0 >= min_height && may_be_forced())
    }
}
