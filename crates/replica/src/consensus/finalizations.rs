//! Hands a finalization to delivery as soon as every vote in it is durable.
//!
//! Only this operator's own vote may not be. The journal releases actions in order, so waiting
//! there would add the syncs of later votes to each receipt.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tokio::sync::broadcast;

/// Older ones are dropped, because a later finalization covers them.
const MAX_QUEUED_FINALIZATIONS: usize = 256;
const RECENT_VOTE_COUNT: usize = 32;

pub struct FinalizationGate<F> {
    sender: broadcast::Sender<F>,
    state: Mutex<State<F>>,
}

struct State<F> {
    durable_views: VecDeque<u64>,
    held: BTreeMap<u64, F>,
}

impl<F: Clone> FinalizationGate<F> {
    pub fn new() -> (Self, broadcast::Receiver<F>) {
        let (sender, receiver) = broadcast::channel(MAX_QUEUED_FINALIZATIONS);
        let state = State { durable_views: VecDeque::new(), held: BTreeMap::new() };
        (Self { sender, state: state.into() }, receiver)
    }

    pub fn submit(&self, view: u64, has_own_vote: bool, finalization: F) {
        let mut state = self.state.lock();
        if has_own_vote && !state.durable_views.contains(&view) {
            state.held.insert(view, finalization);
        } else {
            self.sender.send(finalization).ok();
        }
    }

    /// This operator's finalize vote in `view` is durable, if it cast one.
    pub fn release(&self, view: u64) {
        let mut state = self.state.lock();
        state.durable_views.truncate(RECENT_VOTE_COUNT);
        state.durable_views.push_front(view);
        state.held.remove(&view).map(|finalization| self.sender.send(finalization));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finalization_waits_only_for_the_own_vote_in_it() {
        let (gate, mut receiver) = FinalizationGate::new();
        let mut list_released = || Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()));
        gate.release(3);
        for (view, has_own_vote) in [(1, true), (2, false), (3, true)] {
            gate.submit(view, has_own_vote, view);
        }
        assert_eq!(list_released(), [2, 3]);
        gate.release(1);
        gate.release(1);
        assert_eq!(list_released(), [1]);
    }
}
