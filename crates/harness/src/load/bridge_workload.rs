//! A generated schedule of deposits and withdrawals.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_protocol::Amount;

use super::{Request, RequestKind, Workload};

/// Each deposit and withdrawal is a task with a wallet, and the schedule is held in memory.
const MAX_REQUEST_COUNT: usize = 1_000_000;

/// Requests at random times, from uniformly chosen accounts.
#[derive(Clone, Debug)]
pub struct BridgeWorkload {
    pub deposit_count: usize,
    pub withdrawal_count: usize,
    /// The offset at which `duration` begins.
    pub start: Duration,
    pub duration: Duration,
    pub accounts: Range<u64>,
    /// A deposit is up to a tenth of this, and a withdrawal up to a fifth.
    pub starting_balance: Amount,
    pub seed: u64,
}

impl BridgeWorkload {
    /// Uses the accounts, the duration and the seed of `transfers`.
    pub fn new(transfers: &Workload, deposit_count: usize, withdrawal_count: usize) -> Self {
        let Workload { duration, ref accounts, starting_balance, seed, .. } = *transfers;
        let accounts = accounts.clone();
        Self {
            deposit_count,
            withdrawal_count,
            start: Duration::ZERO,
            duration,
            accounts,
            starting_balance,
            seed,
        }
    }

    /// Merges the deposits and withdrawals into `transfers`, in order of offset.
    pub fn merge_requests<Transfers: Iterator<Item = Request> + Clone + Send>(
        &self,
        transfers: Transfers,
    ) -> anyhow::Result<impl Iterator<Item = Request> + Clone + Send + use<Transfers>> {
        let mut requests = self.generate_requests()?.into_iter().peekable();
        let mut transfers = transfers.peekable();
        Ok(std::iter::from_fn(move || {
            let limit = transfers.peek().map_or(Duration::MAX, |transfer| transfer.offset);
            requests.next_if(|request| request.offset < limit).or_else(|| transfers.next())
        }))
    }

    fn generate_requests(&self) -> anyhow::Result<Vec<Request>> {
        let count = self.deposit_count.saturating_add(self.withdrawal_count);
        ensure!(
            count <= MAX_REQUEST_COUNT,
            "the load has {count} deposits and withdrawals; expected at most {MAX_REQUEST_COUNT}"
        );
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let mut requests = Vec::with_capacity(count);
        for index in 0..self.deposit_count.max(self.withdrawal_count) {
            let kinds = [
                (RequestKind::Deposit, self.deposit_count, 10),
                (RequestKind::Withdraw, self.withdrawal_count, 5),
            ];
            for (kind, _, divisor) in kinds.into_iter().filter(|(_, count, _)| index < *count) {
                requests.push(Request {
                    offset: self.start + self.duration.mul_f64(rng.random()),
                    kind,
                    sender: rng.random_range(self.accounts.clone()),
                    amount: Amount(rng.random_range(1..(self.starting_balance.0 / divisor).max(2))),
                });
            }
        }
        requests.sort_by_key(|request| request.offset);
        Ok(requests)
    }
}

#[cfg(test)]
mod tests {
    use tovana_client::Devnet;

    use super::*;

    #[test]
    fn merged_schedule_is_complete_and_in_order() {
        let devnet = Devnet { seed: 7, account_count: 100, starting_balance: Amount(1_000) };
        let transfers = Workload::new(&devnet, 2, Duration::from_secs(10));
        let requests = BridgeWorkload::new(&transfers, 30, 70)
            .merge_requests(transfers.generate_requests().unwrap());
        let requests: Vec<_> = requests.unwrap().collect();
        assert!(requests.is_sorted_by_key(|request| request.offset));
        let count_kind = |kind| requests.iter().filter(|request| request.kind == kind).count();
        let counts = [RequestKind::Deposit, RequestKind::Withdraw].map(count_kind);
        assert_eq!((counts, requests.len()), ([30, 70], 120));
    }
}
