//! Limits deposit requests per coin. A request costs every signer CPU time, and its sender nothing.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tovana_protocol::base::OutPoint;

const WINDOW: Duration = Duration::from_secs(60);
const MAX_REQUESTS_PER_COIN: u8 = 4;
/// About 10 MB, and 20 times what one node can presign in a window.
const MAX_COINS_PER_WINDOW: usize = 1 << 18;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum RateLimitError {
    #[error("input {0} was in {MAX_REQUESTS_PER_COIN} deposit requests within {WINDOW:?}")]
    Coin(OutPoint),
    #[error("deposit requests named {MAX_COINS_PER_WINDOW} inputs within {WINDOW:?}")]
    TableFull,
}

pub(super) struct CoinRateLimiter {
    window_start: Instant,
    request_counts: HashMap<OutPoint, u8>,
}

impl CoinRateLimiter {
    pub fn new(now: Instant) -> Self {
        Self { window_start: now, request_counts: HashMap::new() }
    }

    /// Call this only with proof of ownership, or a stranger could use up a coin's allowance.
    pub fn admit_request(
        &mut self,
        inputs: &[OutPoint],
        now: Instant,
    ) -> Result<(), RateLimitError> {
        if now.duration_since(self.window_start) >= WINDOW {
            *self = Self::new(now);
        }
        let counts = &mut self.request_counts;
        let is_exhausted = |input: &&OutPoint| counts.get(*input) >= Some(&MAX_REQUESTS_PER_COIN);
        if let Some(input) = inputs.iter().find(is_exhausted) {
            return Err(RateLimitError::Coin(*input));
        }
        if counts.len() + inputs.len() > MAX_COINS_PER_WINDOW {
            return Err(RateLimitError::TableFull);
        }
        inputs.iter().for_each(|input| *counts.entry(*input).or_default() += 1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tovana_protocol::base::Txid;

    use super::*;

    #[test]
    fn one_exhausted_coin_refuses_the_request_until_the_window_ends() {
        let [used, fresh] = [0, 1].map(|vout| OutPoint { txid: Txid([7; 32]), vout });
        let start = Instant::now();
        let mut limiter = CoinRateLimiter::new(start);
        for _ in 0..MAX_REQUESTS_PER_COIN {
            assert_eq!(limiter.admit_request(&[used], start), Ok(()));
        }
        assert_eq!(limiter.admit_request(&[fresh, used], start), Err(RateLimitError::Coin(used)));
        assert_eq!(limiter.request_counts.get(&fresh), None, "a refused request is not charged");
        assert_eq!(limiter.admit_request(&[fresh, used], start + WINDOW), Ok(()));
    }
}
