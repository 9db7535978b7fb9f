//! A generated schedule of transfers, in which a few accounts are far busier than the rest.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use tovana_client::Devnet;
use tovana_protocol::Amount;

use super::{Request, RequestKind};

const MAX_RATE: u64 = 10_000_000;
const MAX_AMOUNT: f64 = 100_000.0;

/// The side of half of all transfers that the first account takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum HotAccount {
    Sender,
    Recipient,
}

#[derive(Clone, Debug)]
pub struct Workload {
    /// Transfers a second, evenly spaced.
    pub rate: u64,
    pub duration: Duration,
    /// Senders and recipients, busiest first.
    pub accounts: Range<u64>,
    /// The `n`th account is chosen in proportion to `1 / n^zipf_exponent`. 0 is uniform.
    pub zipf_exponent: f64,
    pub hot_account: Option<HotAccount>,
    /// Amounts are chosen so that the busiest sender spends about a quarter of this.
    pub starting_balance: Amount,
    pub seed: u64,
}

impl Workload {
    pub fn new(devnet: &Devnet, rate: u64, duration: Duration) -> Self {
        Self {
            rate,
            duration,
            accounts: 0..devnet.account_count,
            zipf_exponent: 1.0,
            hot_account: None,
            starting_balance: devnet.starting_balance,
            seed: devnet.seed,
        }
    }

    /// Fails if fees would exhaust the busiest sender, whose later transfers would be refused.
    pub fn check_fees(&self, fee: Amount) -> anyhow::Result<()> {
        let required = (2.0 * self.count_busiest_transfers() * fee.0 as f64) as u64;
        ensure!(
            required <= self.starting_balance.0,
            "starting_balance is {}; with a fee of {fee}, this load needs {required}",
            self.starting_balance
        );
        Ok(())
    }

    pub fn generate_requests(
        &self,
    ) -> anyhow::Result<impl Iterator<Item = Request> + Clone + Send + use<>> {
        let Self { rate, hot_account, zipf_exponent, .. } = *self;
        ensure!((1..=MAX_RATE).contains(&rate), "rate is {rate}; expected 1 to {MAX_RATE}");
        let first_index = self.accounts.start;
        let account_count = self.accounts.end.saturating_sub(first_index);
        ensure!(account_count >= 2, "the load has {account_count} accounts; expected at least 2");
        let ranks = Zipf::new(account_count as f64, zipf_exponent)
            .with_context(|| format!("invalid Zipf exponent {zipf_exponent}"))?;
        let max_amount = (self.starting_balance.0 as f64 / self.count_busiest_transfers() / 2.0)
            .clamp(1.0, MAX_AMOUNT) as u64;
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        Ok((0..self.count_transfers()).map(move |index| {
            let [mut sender, mut recipient] = [(); 2].map(|()| rng.sample(ranks) as u64 - 1);
            match hot_account.filter(|_| rng.random_bool(0.5)) {
                Some(HotAccount::Sender) => sender = 0,
                Some(HotAccount::Recipient) => (sender, recipient) = (sender.max(1), 0),
                None => {}
            }
            if recipient == sender {
                recipient = (recipient + 1) % account_count;
            }
            Request {
                offset: Duration::from_secs_f64(index as f64 / rate as f64),
                kind: RequestKind::Transfer { recipient: first_index + recipient },
                sender: first_index + sender,
                amount: Amount(rng.random_range(1..=max_amount)),
            }
        }))
    }

    fn count_transfers(&self) -> u64 {
        (self.rate as f64 * self.duration.as_secs_f64()) as u64
    }

    fn count_busiest_transfers(&self) -> f64 {
        let account_count = self.accounts.end.saturating_sub(self.accounts.start);
        // Truncating the sum overestimates the share, which only makes the amounts smaller.
        let weights =
            (1..=account_count.min(10_000)).map(|rank| (rank as f64).powf(-self.zipf_exponent));
        let busiest_share =
            if self.hot_account.is_some() { 1.0 } else { weights.sum::<f64>().recip() };
        (self.count_transfers() as f64 * busiest_share).max(10.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_workload() -> Workload {
        let devnet = Devnet { seed: 7, account_count: 1_000, starting_balance: Amount(1_000_000) };
        Workload::new(&devnet, 2_000, Duration::from_secs(10))
    }

    #[test]
    fn schedule_is_skewed_evenly_spaced_and_affordable() {
        let workload = Workload { accounts: 100..1_000, ..build_workload() };
        let requests: Vec<_> = workload.generate_requests().unwrap().collect();
        assert_eq!(requests.len(), 20_000);
        assert_eq!(requests[3_000].offset, Duration::from_millis(1_500));
        for request in &requests {
            let RequestKind::Transfer { recipient } = request.kind else { panic!("{request:?}") };
            assert_ne!(request.sender, recipient);
            assert!(
                [request.sender, recipient].iter().all(|index| workload.accounts.contains(index))
            );
        }
        let busiest: Vec<_> = requests.iter().filter(|request| request.sender == 100).collect();
        assert!((2_400..3_000).contains(&busiest.len()), "{}", busiest.len());
        assert!(busiest.iter().map(|request| request.amount.0).sum::<u64>() < 300_000);
    }

    #[test]
    fn hot_account_takes_half_of_the_transfers() {
        let count_matches = |hot_account, is_match: fn(&Request) -> bool| {
            let workload = Workload { hot_account, zipf_exponent: 0.0, ..build_workload() };
            workload.generate_requests().unwrap().filter(is_match).count()
        };
        let sent_count = count_matches(Some(HotAccount::Sender), |request| request.sender == 0);
        let received_count = count_matches(Some(HotAccount::Recipient), |request| {
            request.kind == RequestKind::Transfer { recipient: 0 }
        });
        assert!([sent_count, received_count].iter().all(|count| (9_700..10_300).contains(count)));
    }
}
