//! Deposits that wait for the coordinator.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tovana_bridge::{DepositResponse, DepositTerms};

const MAX_QUEUED_DEPOSITS: usize = 8_192;

#[derive(Debug, thiserror::Error)]
#[error("the queue already holds the limit of {MAX_QUEUED_DEPOSITS} deposits")]
pub(super) struct QueueFull;

pub(super) struct QueuedDeposit {
    pub terms: DepositTerms,
    pub vault_count: u32,
    /// Dropping the receiver withdraws the request.
    pub reply: oneshot::Sender<DepositResponse>,
}

#[derive(Default)]
pub(super) struct DepositQueue {
    deposits: Mutex<VecDeque<QueuedDeposit>>,
    arrival: Notify,
}

impl DepositQueue {
    pub fn push_deposit(
        &self,
        terms: DepositTerms,
        vault_count: u32,
    ) -> Result<oneshot::Receiver<DepositResponse>, QueueFull> {
        let mut deposits = self.deposits.lock();
        if deposits.len() >= MAX_QUEUED_DEPOSITS {
            return Err(QueueFull);
        }
        let (reply, receiver) = oneshot::channel();
        deposits.push_back(QueuedDeposit { terms, vault_count, reply });
        self.arrival.notify_one();
        Ok(receiver)
    }

    pub fn is_empty(&self) -> bool {
        self.deposits.lock().is_empty()
    }

    /// Waits for a deposit, and returns the oldest ones: at least one, and more up to
    /// the limit. There is no batching delay; batches form while the last one is signed.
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
        let mut deposits = self.deposits.lock();
        deposits.retain(|deposit| !deposit.reply.is_closed());
        let (mut batch, mut vault_count) = (Vec::new(), 0);
        while let Some(deposit) = deposits.pop_front_if(|deposit| {
            vault_count == 0 || vault_count + deposit.vault_count <= max_vault_count
        }) {
            vault_count += deposit.vault_count;
            batch.push(deposit);
        }
        batch
    }
}
