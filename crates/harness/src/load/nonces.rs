//! Each sender's unused nonces.
//!
//! A refused operation leaves a gap that blocks the sender's later ones, so the sender's next
//! operation takes the lowest refused nonce before any new one.

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use parking_lot::Mutex;

pub(super) struct Nonces(Mutex<State>);

struct State {
    /// By account index: the nonce above every one in use.
    next: Vec<u64>,
    gaps: HashMap<u64, Gaps>,
}

/// An account's unused nonces below its next one. There is at least one.
struct Gaps {
    nonces: BTreeSet<u64>,
    last_change: Instant,
}

impl Nonces {
    pub fn new(account_count: usize) -> Self {
        Self(Mutex::new(State { next: vec![0; account_count], gaps: HashMap::new() }))
    }

    pub fn set_next(&self, account: u64, nonce: u64) {
        self.0.lock().next[account as usize] = nonce;
    }

    /// Returns the nonce that [`Self::take_lowest`] would.
    pub fn get_lowest(&self, account: u64) -> u64 {
        let state = self.0.lock();
        let gap = state.gaps.get(&account).and_then(|gaps| gaps.nonces.first());
        *gap.unwrap_or(&state.next[account as usize])
    }

    pub fn take_lowest(&self, account: u64) -> u64 {
        self.edit_account(account, |next, gaps| {
            gaps.pop_first().unwrap_or_else(|| std::mem::replace(next, *next + 1))
        })
    }

    /// Makes the nonce of a refused operation available again.
    pub fn release(&self, account: u64, nonce: u64) {
        self.edit_account(account, |next, gaps| {
            gaps.insert(nonce);
            while *next > 0 && gaps.remove(&(*next - 1)) {
                *next -= 1;
            }
        });
    }

    /// Takes the gaps of each account that has neither taken nor released a nonce since `time`.
    pub fn take_idle_gaps(&self, time: Instant) -> Vec<(u64, BTreeSet<u64>)> {
        let gaps = &mut self.0.lock().gaps;
        let idle = gaps.extract_if(|_, gaps| gaps.last_change <= time);
        idle.map(|(account, gaps)| (account, gaps.nonces)).collect()
    }

    fn edit_account<T>(
        &self,
        account: u64,
        edit: impl FnOnce(&mut u64, &mut BTreeSet<u64>) -> T,
    ) -> T {
        let State { next, gaps } = &mut *self.0.lock();
        let mut nonces = gaps.remove(&account).map(|gaps| gaps.nonces).unwrap_or_default();
        let result = edit(&mut next[account as usize], &mut nonces);
        if !nonces.is_empty() {
            gaps.insert(account, Gaps { nonces, last_change: Instant::now() });
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_nonces_are_reused_lowest_first_and_block_nothing_once_all_are_back() {
        let nonces = Nonces::new(2);
        assert_eq!([(); 5].map(|()| nonces.take_lowest(1)), [0, 1, 2, 3, 4]);
        [2, 1, 3].into_iter().for_each(|nonce| nonces.release(1, nonce));
        assert_eq!((nonces.take_lowest(0), nonces.take_lowest(1)), (0, 1));
        nonces.release(1, 4);
        assert_eq!([(); 2].map(|()| nonces.take_lowest(1)), [2, 3]);
        nonces.release(1, 2);
        assert_eq!(nonces.take_idle_gaps(Instant::now()), [(1, [2].into())]);
        assert_eq!(nonces.get_lowest(1), 4);
    }
}
