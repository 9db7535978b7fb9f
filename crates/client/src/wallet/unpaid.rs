//! What the nodes show of an account's withdrawals that the ledger has debited.

use futures::future::join_all;
use serde::Serialize;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, BaseHeight, Operation, Receipt, SignedAction};

use crate::api::{MAX_LISTED_WITHDRAWALS, UnpaidWithdrawal, route};
use crate::poll::READ_TIMEOUT;
use crate::{Client, ClientError, NodeClient};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "event")]
pub enum WithdrawalProgress {
    Acknowledged {
        receipt: Box<Receipt>,
    },
    /// The withdrawal has become a forced exit.
    Escalating {
        tip: BaseHeight,
    },
    /// The forced exit is final on the base ledger.
    Posted {
        txid: Txid,
    },
    /// `confirmation_count` is 0 in the mempool, and may fall after a reorg.
    Paid {
        txid: Txid,
        confirmation_count: u32,
    },
}

impl Client {
    /// Lists the unpaid withdrawals of `sender`, each with its logged action if a node has that. A
    /// client that is restricted to watchers needs only one of them for a withdrawal with the
    /// sender's signature. Any other needs all that answer.
    pub async fn list_debited_withdrawals(
        &self,
        sender: Address,
    ) -> Result<Vec<(UnpaidWithdrawal, Option<SignedAction>)>, ClientError> {
        let ask = |node: NodeClient| async move {
            node.call(&route::LIST_WITHDRAWALS, &[&sender], &()).await
        };
        let (mut lists, vote_count) = match self.trusts_quorum {
            true => (Vec::new(), self.get_honest_threshold()),
            false => (self.ask_all(READ_TIMEOUT, ask).await, 1),
        };
        if lists.is_empty() {
            lists.push(self.list_unpaid_withdrawals(sender, vote_count).await?);
        }
        let mut unpaid = Vec::new();
        for listed in lists.iter().flat_map(|list| list.iter().take(MAX_LISTED_WITHDRAWALS)) {
            if !unpaid.contains(listed) {
                unpaid.push(listed.clone());
            }
        }
        unpaid.sort_by_key(|listed| listed.nonce);
        let add_action = async |listed: UnpaidWithdrawal| {
            let receipt = self.find_certified_action(sender, listed.nonce).await.ok().flatten();
            // Nodes could otherwise have the wallet sign a withdrawal to their own key.
            match receipt.map(|receipt| receipt.operation) {
                Some(Operation::Signed(signed))
                    if signed.action.get_withdrawal() == Some(&listed.withdrawal)
                        && signed.verify_signature(self.get_network_id()) =>
                {
                    (listed, Some(signed))
                }
                _ => (listed, None),
            }
        };
        let mut debited = join_all(unpaid.into_iter().map(add_action)).await;
        debited.retain(|(listed, signed)| {
            signed.is_some() || lists.iter().all(|it| it.contains(listed))
        });
        Ok(debited)
    }

    /// Returns the nonce under which the ledger has debited the withdrawal in which `sender` named
    /// `connector`. One of era 1 is found only while it is pending.
    pub async fn find_connector_use(
        &self,
        sender: Address,
        OutPoint { txid, vout }: OutPoint,
    ) -> Result<Option<u64>, ClientError> {
        let (route, vote_count) = (&route::GET_CONNECTOR_USE, self.get_honest_threshold());
        let usage = self.read_agreed(route, &[&sender, &txid, &vout], &(), vote_count).await?;
        Ok(usage.map(|usage| usage.nonce))
    }

    /// Returns the highest base height that any watcher's ledger has imported, or 0 if none answers.
    pub async fn read_imported_height(&self) -> Result<BaseHeight, ClientError> {
        let ask = |node: NodeClient| async move {
            Ok(node.call(&route::GET_TOTALS, &[], &()).await?.base_height)
        };
        let heights = self.restrict_to_watchers()?.ask_all(READ_TIMEOUT, ask).await;
        Ok(heights.into_iter().max().unwrap_or_default())
    }
}
