//! Each sender's unused nonces.
//!
//! A refused operation leaves a gap that blocks the sender's later ones, so the sender's next
//! operation takes the lowest refused nonce before any new one.

use std::collections::BTreeSet;

use parking_lot::Mutex;

pub(super) struct Nonces(Mutex<State>);

struct State {
    /// By account index: the nonce above every one in use.
    next: Vec<u64>,
    /// The account index and nonce of each unused nonce below that.
    gaps: BTreeSet<(u64, u64)>,
}

impl State {
    fn get_lowest(&self, account: u64) -> u64 {
        let gap = self.gaps.range((account, 0)..=(account, u64::MAX)).next();
        gap.map_or(self.next[account as usize], |(_, nonce)| *nonce)
    }
}

impl Nonces {
    pub fn new(account_count: usize) -> Self {
        Self(Mutex::new(State { next: vec![0; account_count], gaps: BTreeSet::new() }))
    }

    pub fn set_next(&self, account: u64, nonce: u64) {
        self.0.lock().next[account as usize] = nonce;
    }

    /// Returns the nonce that [`Self::take_lowest`] would.
    pub fn get_lowest(&self, account: u64) -> u64 {
        self.0.lock().get_lowest(account)
    }

    pub fn take_lowest(&self, account: u64) -> u64 {
        let mut state = self.0.lock();
        let nonce = state.get_lowest(account);
        if !state.gaps.remove(&(account, nonce)) {
            state.next[account as usize] += 1;
        }
        nonce
    }

    /// Takes `nonce` if it still blocks a higher one.
    pub fn take_gap(&self, account: u64, nonce: u64) -> bool {
        self.0.lock().gaps.remove(&(account, nonce))
    }

    /// Makes the nonce of a refused operation available again.
    pub fn release(&self, account: u64, nonce: u64) {
        let State { next, gaps } = &mut *self.0.lock();
        gaps.insert((account, nonce));
        let next = &mut next[account as usize];
        while *next > 0 && gaps.remove(&(account, *next - 1)) {
            *next -= 1;
        }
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
        assert!(!nonces.take_gap(1, 2));
        assert_eq!([(); 2].map(|()| nonces.take_lowest(1)), [2, 3]);
    }
}
