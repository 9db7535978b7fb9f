//! The claimants that withhold a spare channel, or its Reject signatures. A cosigning watcher signs
//! no vault with them, or a claimant could choose that no stranger can challenge it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{BaseHeight, Member};

use super::coverage::is_refusal_overdue;
use crate::Guard;

/// Lets a claimant restart, or catch up with the state that an offer names.
const GRACE_PERIOD: Duration = Duration::from_secs(30);

/// The first of the latest run of failed calls, by claimant and channel root.
#[derive(Default)]
pub struct SpareRefusals(Mutex<BTreeMap<(ClaimTree, OutPoint), (Instant, BaseHeight)>>);

impl SpareRefusals {
    pub fn record_call(&self, guard: &Guard, tree: ClaimTree, root: OutPoint, is_refused: bool) {
        if is_refused {
            let first_failure = (Instant::now(), guard.base.get_finalized_height());
            self.0.lock().entry((tree, root)).or_insert(first_failure);
        } else {
            self.remove_channel(root);
        }
    }

    /// For a channel about which no more calls are made.
    pub fn remove_channel(&self, root: OutPoint) {
        self.0.lock().retain(|key, _| key.1 != root);
    }

    pub fn is_overdue(&self, guard: &Guard, claimant: &Member) -> bool {
        self.0.lock().iter().any(|((tree, _), (instant, height))| {
            *tree == claimant.get_claim_tree()
                && instant.elapsed() > GRACE_PERIOD
                && is_refusal_overdue(guard, claimant, *height)
        })
    }
}
