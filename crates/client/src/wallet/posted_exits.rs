//! Forced exits that are on the base ledger, and that no side ledger has executed yet.
//!
//! In era 2 such an exit holds no nonce. So a wallet that has lost its files must find it, or a
//! repeated command pays again.

use futures::{StreamExt as _, TryStreamExt as _, stream};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{OutPoint, Tag, Txid};
use tovana_protocol::{Address, BaseHeight, Operation, decode};

use super::{PaymentLabel, PendingWithdrawal};
use crate::api::{MAX_LISTED_WITHDRAWALS, route};
use crate::base_ledger::count_confirmations;
use crate::poll::READ_TIMEOUT;
use crate::{Client, ClientError, NodeClient};

const CONCURRENT_READ_COUNT: usize = 16;

impl Client {
    /// Lists the unpaid exits of `sender` that any watcher has seen posted. The base ledger and the
    /// sender's signature confirm each. They are watch-only, because a post needs no new signature.
    /// An exit that executes during this call may be missing, so read the unpaid ones afterwards.
    pub async fn list_posted_exits(
        &self,
        sender: Address,
    ) -> Result<Vec<PendingWithdrawal>, ClientError> {
        let is_needed = self.get_rules().identifies_withdrawals_by_connector();
        let Some(watchers) = self.restrict_to_watchers().ok().filter(|_| is_needed) else {
            return Ok(Vec::new());
        };
        let ask = |node: NodeClient| async move {
            let mut txids = node.call(&route::LIST_EXIT_POSTS, &[&sender], &()).await?;
            txids.truncate(MAX_LISTED_WITHDRAWALS);
            if txids.is_empty() {
                return Ok(None);
            }
            let imported = node.call(&route::GET_TOTALS, &[], &()).await?.base_height;
            Ok(Some((node, txids, imported)))
        };
        let mut exits = Vec::<PendingWithdrawal>::new();
        for (node, txids, imported) in
            watchers.ask_all(READ_TIMEOUT, ask).await.into_iter().flatten()
        {
            let read_post = |txid| self.read_post(sender, txid, &node, imported);
            let reads: Vec<_> = txids.into_iter().map(read_post).collect();
            let posts: Vec<_> =
                stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
            for exit in posts.into_iter().flatten() {
                if exits.iter().all(|it| it.withdrawal.connector != exit.withdrawal.connector) {
                    exits.push(exit);
                }
            }
        }
        exits.sort_by_key(|exit| exit.nonce);
        Ok(exits)
    }

    /// Returns the exits of `sender` in a transaction that can still be paid. The ledger of `node`
    /// has imported the base blocks up to `imported`.
    async fn read_post(
        &self,
        sender: Address,
        txid: Txid,
        node: &NodeClient,
        imported: BaseHeight,
    ) -> Result<Vec<PendingWithdrawal>, ClientError> {
        let (base, txid, mut exits) = (self.get_base_client(), txid.to_bitcoin(), Vec::new());
        let height = self.retry_base_request(|| base.get_confirmation_height(txid)).await?;
        let transaction = self.retry_base_request(|| base.get_transaction(txid)).await?;
        let tag = transaction.and_then(|it| Tag::from_transaction(&it.to_protocol()));
        let (Some(height), Some(Tag::Operations(operations))) = (height, tag) else {
            return Ok(exits);
        };
        let tip = self.get_base_tip().await?;
        for bytes in operations {
            let Ok(Operation::Signed(signed)) = decode(&bytes) else { continue };
            let Some(withdrawal) = signed.action.get_withdrawal().cloned() else { continue };
            let outpoint @ OutPoint { txid, vout } = withdrawal.connector.outpoint;
            if signed.sender != sender
                || !signed.verify_signature(self.get_network_id())
                || withdrawal.connector_deadline <= tip
            {
                continue;
            }
            // The payment is on its way until it is final.
            let spend = self.retry_base_request(|| base.get_spend(outpoint.to_bitcoin())).await?;
            let is_paid = spend.and_then(|spend| spend.height).is_some_and(|height| {
                count_confirmations(height, tip) >= self.get_parameters().confirmations
            });
            let has_ended = height <= imported
                && (node.call(&route::GET_CONNECTOR_USE, &[&sender, &txid, &vout], &()).await)
                    .is_ok_and(|usage| usage.is_none_or(|usage| !usage.is_pending));
            if !is_paid && !has_ended {
                exits.push(PendingWithdrawal {
                    nonce: signed.nonce,
                    withdrawal,
                    signed_height: height,
                    is_forced: false,
                    is_watch_only: true,
                    label: PaymentLabel::from_action(&signed.action),
                });
            }
        }
        Ok(exits)
    }
}
