//! Forced exits that are on the base ledger, and that no side ledger has executed yet.
//!
//! In era 2 such an exit holds no nonce. So a wallet that has lost its files must find it, or a
//! repeated command pays again.

use futures::{StreamExt as _, TryStreamExt as _, stream};
use parking_lot::Mutex;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{OutPoint, Tag, Txid};
use tovana_protocol::{Address, BaseHeight, Operation, SignedAction, decode};

use crate::api::{MAX_LISTED_WITHDRAWALS, route};
use crate::base_ledger::count_confirmations;
use crate::poll::{Poll, READ_TIMEOUT};
use crate::{Client, ClientError, NodeClient};

const CONCURRENT_READ_COUNT: usize = 16;

/// The watcher that listed a post, and the last base block that its ledger has imported.
type PostSource = (NodeClient, BaseHeight);

impl Client {
    /// Lists the unpaid exits of `sender` that are posted, or in the mempool. The base ledger and the
    /// sender's signature confirm each. An exit that executes during this call may be missing, so
    /// read the debited ones afterwards.
    pub async fn list_signed_posts(
        &self,
        sender: Address,
    ) -> Result<Vec<SignedAction>, ClientError> {
        let get_connector = |it: &SignedAction| it.action.get_withdrawal().map(|it| it.connector);
        let mut exits = Vec::new();
        for (txids, source) in self.list_exit_posts(sender).await? {
            let read_post = |txid| self.read_post(sender, txid, source.as_ref());
            let reads: Vec<_> = txids.into_iter().map(read_post).collect();
            let posts: Vec<_> =
                stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
            for exit in posts.into_iter().flatten() {
                if exits.iter().all(|it| get_connector(it) != get_connector(&exit)) {
                    exits.push(exit);
                }
            }
        }
        exits.sort_by_key(|exit| exit.nonce);
        Ok(exits)
    }

    /// Lists the posts of `sender` in the mempool, and in the blocks that no settled log has imported.
    async fn list_exit_posts(
        &self,
        sender: Address,
    ) -> Result<Vec<(Vec<Txid>, Option<PostSource>)>, ClientError> {
        let is_needed = self.get_rules().identifies_withdrawals_by_connector();
        let Some(watchers) = self.restrict_to_watchers().ok().filter(|_| is_needed) else {
            return Ok(Vec::new());
        };
        // In this order, a post that confirms in between is not missed.
        let base = self.get_base_client();
        let unconfirmed = self.retry_base_request(|| base.search_mempool(&sender.0)).await?;
        let ask = |node: NodeClient| async move {
            let mut txids = node.call(&route::LIST_EXIT_POSTS, &[&sender], &()).await?;
            txids.truncate(MAX_LISTED_WITHDRAWALS);
            if txids.is_empty() {
                return Ok((txids, None));
            }
            let imported = node.call(&route::GET_TOTALS, &[], &()).await?.base_height;
            Ok((txids, Some((node, imported))))
        };
        let mut lists = watchers.ask_all(READ_TIMEOUT, ask).await;
        if lists.is_empty() {
            lists.push((self.search_unimported_blocks(sender).await?, None));
        }
        lists.push((unconfirmed.iter().map(|txid| txid.to_protocol()).collect(), None));
        Ok(lists)
    }

    /// Lists the actions of `sender`, paid or not, in the recent base blocks that the log has not
    /// imported. It downloads those blocks.
    pub async fn list_unlogged_posts(
        &self,
        sender: Address,
    ) -> Result<Vec<SignedAction>, ClientError> {
        let mut actions = Vec::new();
        for txid in self.search_unimported_blocks(sender).await? {
            actions.extend(self.read_posted_actions(sender, txid).await?);
        }
        Ok(actions)
    }

    /// Finds the posts of `sender` without the watchers' index.
    async fn search_unimported_blocks(&self, sender: Address) -> Result<Vec<Txid>, ClientError> {
        let (base, tip) = (self.get_base_client(), self.get_base_tip().await?);
        let min_imported = &Mutex::new(tip);
        let ask = |node: NodeClient| async move {
            let totals = node.call(&route::GET_TOTALS, &[], &()).await?;
            let imported =
                BaseHeight(totals.base_height.0.saturating_sub(totals.forced_import_count));
            let mut min_imported = min_imported.lock();
            *min_imported = imported.min(*min_imported);
            Ok(())
        };
        Poll::for_read(self, self.get_honest_threshold()).run(self, ask, |(), ()| true).await?;
        // An older post has passed its deadline.
        let lifetime_blocks = self.get_parameters().inclusion_timeout.saturating_mul(2);
        let first_height = min_imported.lock().next().0.max(tip.0.saturating_sub(lifetime_blocks));
        let read_block =
            |height| self.retry_base_request(move || base.get_block(BaseHeight(height)));
        let mut blocks =
            stream::iter(first_height..=tip.0).map(read_block).buffered(CONCURRENT_READ_COUNT);
        let mut txids = Vec::new();
        while let Some(block) = blocks.try_next().await? {
            for transaction in block.iter().flat_map(|block| &block.txdata) {
                if !self.decode_actions(sender, transaction).is_empty() {
                    txids.push(transaction.compute_txid().to_protocol());
                }
            }
        }
        Ok(txids)
    }

    /// Returns the actions in a base transaction that `sender` has signed.
    pub async fn read_posted_actions(
        &self,
        sender: Address,
        txid: Txid,
    ) -> Result<Vec<SignedAction>, ClientError> {
        let base = self.get_base_client();
        let transaction =
            self.retry_base_request(|| base.get_transaction(txid.to_bitcoin())).await?;
        Ok(transaction.map(|it| self.decode_actions(sender, &it)).unwrap_or_default())
    }

    fn decode_actions(
        &self,
        sender: Address,
        transaction: &bitcoin::Transaction,
    ) -> Vec<SignedAction> {
        let Some(Tag::Operations(operations)) = Tag::from_transaction(&transaction.to_protocol())
        else {
            return Vec::new();
        };
        let decode_action = |bytes: &Vec<u8>| {
            let Ok(Operation::Signed(signed)) = decode(bytes) else { return None };
            let is_match =
                signed.sender == sender && signed.verify_signature(self.get_network_id());
            is_match.then_some(signed)
        };
        operations.iter().filter_map(decode_action).collect()
    }

    /// Returns the exits of `sender` in a transaction that can still be paid.
    async fn read_post(
        &self,
        sender: Address,
        txid: Txid,
        source: Option<&PostSource>,
    ) -> Result<Vec<SignedAction>, ClientError> {
        let (base, mut exits) = (self.get_base_client(), Vec::new());
        let height =
            self.retry_base_request(|| base.get_confirmation_height(txid.to_bitcoin())).await?;
        let tip = self.get_base_tip().await?;
        let height = height.unwrap_or(tip);
        for signed in self.read_posted_actions(sender, txid).await? {
            let Some(withdrawal) = signed.action.get_withdrawal().cloned() else { continue };
            let outpoint @ OutPoint { txid, vout } = withdrawal.connector.outpoint;
            if withdrawal.connector_deadline <= tip {
                continue;
            }
            // The payment is on its way until it is final.
            let spend = self.retry_base_request(|| base.get_spend(outpoint.to_bitcoin())).await?;
            let is_paid = spend.and_then(|spend| spend.height).is_some_and(|height| {
                count_confirmations(height, tip) >= self.get_parameters().confirmations
            });
            let has_ended = match source.filter(|(_, imported)| height <= *imported) {
                Some((node, _)) => {
                    (node.call(&route::GET_CONNECTOR_USE, &[&sender, &txid, &vout], &()).await)
                        .is_ok_and(|usage| usage.is_none_or(|usage| !usage.is_pending))
                }
                None => false,
            };
            if !is_paid && !has_ended {
                exits.push(signed);
            }
        }
        Ok(exits)
    }
}
