//! Follows a payment of base coins until it is final. An eviction or a reorg may drop it before.

use bitcoin::Transaction;
use tovana_base_client::ClientError as BaseError;
use tovana_protocol::BaseHeight;

use super::Wallet;
use super::conflict::ConflictDetector;
use crate::base_ledger::{PollTimer, count_confirmations};
use crate::{Client, ClientError};

struct PaymentTracker<'a> {
    client: &'a Client,
    transaction: &'a Transaction,
    conflicts: ConflictDetector,
    broadcast_height: Option<BaseHeight>,
}

impl Wallet {
    /// Broadcasts a transaction from [`Self::sign_base_payment`] until it is final. `on_progress`
    /// takes each new confirmation count. An error means that the payment was not made.
    pub async fn complete_base_payment(
        &self,
        transaction: &Transaction,
        mut on_progress: impl FnMut(u32),
    ) -> Result<(), ClientError> {
        let (client, conflicts) = (&self.client, ConflictDetector::default());
        let mut tracker = PaymentTracker { client, transaction, conflicts, broadcast_height: None };
        let (timer, final_count) =
            (PollTimer::start(client), client.get_parameters().confirmations);
        let mut last_count = None;
        loop {
            let result = tracker.poll_confirmations().await.map(|count| {
                if last_count.replace(count) != Some(count) {
                    on_progress(count.min(final_count));
                }
                (count >= final_count).then_some(())
            });
            if timer.finish_poll(result).await?.is_some() {
                return Ok(());
            }
        }
    }
}

impl PaymentTracker<'_> {
    async fn poll_confirmations(&mut self) -> Result<u32, ClientError> {
        let Self { client, transaction, .. } = *self;
        // In this order, a reorg in between cannot overstate the confirmations.
        let (tip, txid) = (client.get_base_tip().await?, transaction.compute_txid());
        if let Some(height) = client.get_base_client().get_confirmation_height(txid).await? {
            return Ok(count_confirmations(height, tip));
        }
        if self.broadcast_height == Some(tip) {
            return Ok(0);
        }
        match client.broadcast_transaction(transaction).await {
            // Such a transaction may still confirm, so only a final conflict ends it.
            Err(ClientError::Base(BaseError::Rejected(it))) if !it.reason.is_permanent() => {
                let conflict = self.conflicts.find_conflict(client, transaction, tip).await?;
                conflict.map_or(Ok(()), |conflict| Err(ClientError::PaymentConflict(conflict)))?;
            }
            result => result?,
        }
        self.broadcast_height = Some(tip);
        Ok(0)
    }
}
