//! Deposits that wait for the coordinator. A request uses up vault indexes and every signer's CPU
//! time even if it is never funded, so it comes out of a budget.

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tovana_bridge::presign::{COORDINATOR_BURST, COORDINATOR_INDEXES_PER_BLOCK};
use tovana_bridge::{DepositResponse, DepositTerms};
use tovana_guard::cosign::MAX_UNFUNDED_VAULTS;
use tovana_ledger::Rules;
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Amount, BaseHeight, PERMIT_LIFETIME_BLOCKS};

use crate::budget::{BudgetedQueue, OverBudget};

const PERMIT_BURST: u32 = 512;
const PERMITS_PER_BLOCK: u32 = 2;
// Requests alone never reach a watcher's cap, even if none is funded and a revocation takes long.
const _: () = assert!(
    PERMIT_BURST + PERMITS_PER_BLOCK * PERMIT_LIFETIME_BLOCKS < MAX_UNFUNDED_VAULTS / 8 * 7
);

pub(super) struct QueuedDeposit {
    pub terms: DepositTerms,
    pub vault_count: u32,
    /// Dropping the receiver withdraws the request.
    pub reply: oneshot::Sender<DepositResponse>,
}

pub(super) struct DepositQueue {
    deposits: Mutex<BudgetedQueue<OutPoint, QueuedDeposit>>,
    arrival: Notify,
}

impl DepositQueue {
    /// A part of what the watchers allow is left for failed attempts and the node's own deposits.
    pub fn new(rules: Rules) -> Self {
        let [capacity, refill_per_block] = match rules.requires_permits() {
            true => [PERMIT_BURST, PERMITS_PER_BLOCK],
            false => [COORDINATOR_BURST, COORDINATOR_INDEXES_PER_BLOCK].map(|count| count / 8 * 7),
        };
        Self {
            deposits: Mutex::new(BudgetedQueue::new(capacity.into(), refill_per_block.into())),
            arrival: Notify::new(),
        }
    }

    /// `coins` are the inputs with their weights. The caller has verified their ownership.
    pub fn push_request(
        &self,
        terms: DepositTerms,
        vault_count: u32,
        coins: &[(OutPoint, Amount)],
        tip: BaseHeight,
    ) -> Result<oneshot::Receiver<DepositResponse>, OverBudget> {
        let (reply, receiver) = oneshot::channel();
        let deposit = QueuedDeposit { terms, vault_count, reply };
        self.deposits.lock().push(deposit, vault_count.into(), coins, tip)?;
        self.arrival.notify_one();
        Ok(receiver)
    }

    pub fn push_own_deposit(
        &self,
        terms: DepositTerms,
        vault_count: u32,
    ) -> oneshot::Receiver<DepositResponse> {
        let (reply, receiver) = oneshot::channel();
        self.deposits.lock().push_unbudgeted(QueuedDeposit { terms, vault_count, reply });
        self.arrival.notify_one();
        receiver
    }

    pub fn is_empty(&self) -> bool {
        self.deposits.lock().len() == 0
    }

    /// Waits for a deposit, and returns the next ones: at least one, and more up to the limit.
    /// There is no batching delay; batches form while the last one is signed.
    pub async fn take_batch(&self, get_max_vault_count: impl Fn() -> u32) -> Vec<QueuedDeposit> {
        loop {
            let batch = self.pop_batch(get_max_vault_count());
            if !batch.is_empty() {
                return batch;
            }
            self.arrival.notified().await;
        }
    }

    fn pop_batch(&self, max_vault_count: u32) -> Vec<QueuedDeposit> {
        let (mut deposits, mut batch, mut vault_count) = (self.deposits.lock(), Vec::new(), 0);
        while let Some(deposit) = deposits.pop_if(|deposit| {
            vault_count == 0 || vault_count + deposit.vault_count <= max_vault_count
        }) {
            if !deposit.reply.is_closed() {
                vault_count += deposit.vault_count;
                batch.push(deposit);
            }
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The strangers have 10^11 in `coin_count` aged coins, and fund no deposit. The user's coin is
    /// aged too.
    fn is_admitted_within_a_day(coin_count: u64) -> bool {
        let mut queue = BudgetedQueue::new(PERMIT_BURST.into(), PERMITS_PER_BLOCK.into());
        let coin_amount = 100_000_000_000 / coin_count;
        (0..1_440).map(BaseHeight).any(|tip| {
            while queue.pop_if(|()| true).is_some() {}
            let mut push_request =
                |coin, amount| queue.push((), 1, &[(coin, Amount(amount))], tip).is_ok();
            while (1..=coin_count).filter(|&coin| push_request(coin, coin_amount)).count() > 0 {}
            push_request(0, 1_000_000)
        })
    }

    #[test]
    #[should_panic(expected = "the small deposit is refused in every block of a day")]
    fn strangers_with_aged_coins_keep_no_small_deposit_out() {
        let results = [10, 1_000].map(is_admitted_within_a_day);
        assert_eq!(results, [true; 2], "the small deposit is refused in every block of a day");
    }
}
