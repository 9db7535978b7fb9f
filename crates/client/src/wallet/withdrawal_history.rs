//! The withdrawals that have debited an account, on every route.

use std::collections::{BTreeMap, HashSet};

use tovana_protocol::base::Txid;
use tovana_protocol::{Address, SignedAction, Withdrawal};

use crate::{Client, ClientError};

/// By nonce in the ledger, which differs from the signed one if an exit used no nonce.
pub type ExecutedWithdrawals = BTreeMap<u64, SignedAction>;

impl Client {
    /// Lists the withdrawals in the log from `first_nonce` and `start_ms` on. Forced exits are not in
    /// the log.
    pub(super) async fn list_logged_withdrawals(
        &self,
        sender: Address,
        first_nonce: u64,
        start_ms: u64,
    ) -> Result<ExecutedWithdrawals, ClientError> {
        let (mut end, mut withdrawals) =
            (self.get_unproved_account(sender).await?.nonce, BTreeMap::new());
        while end > first_nonce {
            end -= 1;
            for sent in self.list_sent_actions(sender, end).await? {
                end = sent.action.nonce;
                if end < first_nonce || sent.timestamp_ms < start_ms {
                    return Ok(withdrawals);
                }
                if sent.action.action.get_withdrawal().is_some()
                    && sent.action.verify_signature(self.get_network_id())
                {
                    withdrawals.insert(end, sent.action);
                }
            }
        }
        Ok(withdrawals)
    }

    /// Like [`Self::list_executed_exits`], with each exit's signed action.
    pub(super) async fn list_signed_exits(
        &self,
        sender: Address,
        first_nonce: u64,
        start_ms: u64,
    ) -> Result<ExecutedWithdrawals, ClientError> {
        let exits = self.list_executed_exits(sender, first_nonce, start_ms).await?;
        let txids = exits.iter().filter_map(|entry| entry.cause.txid).collect();
        self.read_executed_posts(sender, first_nonce, txids).await
    }

    /// Lists the exits, signed with `first_nonce` or more, that forced progress has executed in era 2.
    /// No statement shows them until the log continues. The result may have other withdrawals too.
    pub async fn list_force_imported_exits(
        &self,
        sender: Address,
        first_nonce: u64,
    ) -> Result<ExecutedWithdrawals, ClientError> {
        if self.read_account(sender).await?.is_proved {
            return Ok(BTreeMap::new());
        }
        let lists = self.list_exit_posts(sender).await?;
        let txids = lists.into_iter().flat_map(|(txids, _)| txids).collect();
        self.read_executed_posts(sender, first_nonce, txids).await
    }

    /// Returns the nonce under which the ledger of era 2 has debited `withdrawal`.
    pub(super) async fn find_connector_nonce(
        &self,
        sender: Address,
        withdrawal: &Withdrawal,
    ) -> Result<Option<u64>, ClientError> {
        self.find_connector_use(sender, withdrawal.connector.outpoint).await
    }

    async fn read_executed_posts(
        &self,
        sender: Address,
        first_nonce: u64,
        txids: HashSet<Txid>,
    ) -> Result<ExecutedWithdrawals, ClientError> {
        let mut executed = BTreeMap::new();
        for txid in txids {
            for signed in self.read_posted_actions(sender, txid).await? {
                if let Some(withdrawal) = signed.action.get_withdrawal()
                    && signed.nonce >= first_nonce
                    && let Some(nonce) = self.find_connector_nonce(sender, withdrawal).await?
                {
                    executed.insert(nonce, signed);
                }
            }
        }
        Ok(executed)
    }
}
