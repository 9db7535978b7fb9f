//! Follows a payment of base coins until it is final. An eviction or a reorg may drop it before.

use std::collections::HashSet;

use bitcoin::{Transaction, Txid};
use tovana_base_client::ClientError as BaseError;
use tovana_protocol::BaseHeight;

use super::Wallet;
use super::conflict::Package;
use crate::base_ledger::{PollTimer, count_confirmations};
use crate::{Client, ClientError};

const MAX_ANCESTOR_COUNT: usize = 256;

struct PaymentTracker<'a> {
    client: &'a Client,
    transaction: &'a Transaction,
    package: Package,
    broadcast_height: Option<BaseHeight>,
}

impl Wallet {
    /// Lists the transactions that are not final, and on which `transaction` depends. Each comes
    /// after at least one of its children. Store them with it: the base ledger may forget them.
    pub async fn list_unsettled_ancestors(
        &self,
        transaction: &Transaction,
    ) -> Result<Vec<Transaction>, ClientError> {
        self.list_unsettled_transactions(list_parents(transaction)).await
    }

    /// Lists those of `txids` and of their ancestors that are not final.
    pub(super) async fn list_unsettled_transactions(
        &self,
        mut txids: Vec<Txid>,
    ) -> Result<Vec<Transaction>, ClientError> {
        let (client, base) = (&self.client, self.client.get_base_client());
        let (tip, final_count) =
            (client.get_base_tip().await?, client.get_parameters().confirmations);
        let (mut ancestors, mut seen_txids) = (Vec::new(), HashSet::new());
        while let Some(txid) = txids.pop().filter(|_| ancestors.len() < MAX_ANCESTOR_COUNT) {
            if !seen_txids.insert(txid) {
                continue;
            }
            let height = client.retry_base_request(|| base.get_confirmation_height(txid)).await?;
            if height.is_none_or(|height| count_confirmations(height, tip) < final_count)
                && let Some(parent) =
                    client.retry_base_request(|| base.get_transaction(txid)).await?
                && !parent.is_coinbase()
            {
                txids.extend(list_parents(&parent));
                ancestors.push(parent);
            }
        }
        Ok(ancestors)
    }

    /// Like [`Self::complete_stored_payment`], for a transaction that has just been signed.
    pub async fn complete_base_payment(
        &self,
        transaction: &Transaction,
        on_progress: impl FnMut(u32),
    ) -> Result<(), ClientError> {
        let ancestors = self.list_unsettled_ancestors(transaction).await?;
        self.complete_stored_payment(transaction, &ancestors, on_progress).await
    }

    /// Broadcasts a transaction from [`Self::sign_base_payment`], and its `ancestors`, until it is
    /// final. `on_progress` takes each new confirmation count. After [`ClientError::MissingParent`]
    /// the payment may still be made, and after any other error it cannot.
    pub async fn complete_stored_payment(
        &self,
        transaction: &Transaction,
        ancestors: &[Transaction],
        mut on_progress: impl FnMut(u32),
    ) -> Result<(), ClientError> {
        let (client, package) = (&self.client, Package::new(transaction, ancestors));
        let mut tracker = PaymentTracker { client, transaction, package, broadcast_height: None };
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
                self.package.restore_ancestors(client, tip).await?;
                client.broadcast_transaction(transaction).await.ok();
            }
            result => result?,
        }
        self.broadcast_height = Some(tip);
        Ok(0)
    }
}

fn list_parents(child: &Transaction) -> Vec<Txid> {
    child.input.iter().map(|input| input.previous_output.txid).collect()
}
