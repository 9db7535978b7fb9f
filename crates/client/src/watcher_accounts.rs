//! Reading an account for an exit, from watchers of which only one need be honest.
//!
//! Requiring agreement would let a faulty watcher stop every exit. An exit with a future nonce is
//! worse: it can execute after the user has repeated it. So the nonce is the lowest that a watcher
//! reports, raised only as far as receipts prove.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tovana_platform::time::{Instant, sleep};
use tovana_protocol::{Address, Amount, Operation};

use crate::api::{Account, route};
use crate::directory::compute_retry_delay;
use crate::poll::READ_TIMEOUT;
use crate::{Client, ClientError, NodeClient};

/// The watchers' answers that have the selected nonce or, in era 2, a later one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatcherAccount {
    /// It has the highest balance, so that no watcher can refuse an exit.
    pub account: Account,
    pub min_balance: Amount,
}

impl Client {
    pub async fn read_watcher_account(
        &self,
        address: Address,
    ) -> Result<WatcherAccount, ClientError> {
        let watchers = self.restrict_to_watchers()?;
        let ask = |node: NodeClient| async move {
            node.call(&route::GET_ACCOUNT, &[&address], &()).await
        };
        let node_timeout = match self.interrupts_requests {
            true => READ_TIMEOUT.min(self.get_timeout()),
            false => READ_TIMEOUT,
        };
        let (start, mut pass_count) = (Instant::now(), 0);
        loop {
            let accounts = watchers.ask_all(node_timeout, ask).await;
            let is_complete = accounts.len() == watchers.get_nodes().len();
            let nonces: BTreeSet<_> = accounts.iter().map(|account| account.nonce).collect();
            let proved_nonce = match is_complete && nonces.len() == 1 {
                true => 0,
                false => watchers.prove_min_nonce(address, &nonces).await,
            };
            // The lowest answer counts even if it is stale, because the honest watcher may lag.
            let nonce = proved_nonce.max(nonces.first().copied().unwrap_or(0));
            let elapsed = start.elapsed();
            let is_last_pass = elapsed >= self.get_timeout();
            match self.merge_accounts(address, nonce, &accounts) {
                // A watcher that has not answered may be the honest one.
                Some(read) if is_complete || nonce == proved_nonce || is_last_pass => {
                    if nonces.last() != Some(&nonce) {
                        tracing::warn!("the watchers report the nonces {nonces:?}; using {nonce}");
                    }
                    return Ok(read);
                }
                None if is_last_pass => {
                    let last_error = format!("no watcher reports the account at nonce {nonce}");
                    return Err(ClientError::Unavailable { elapsed, last_error });
                }
                _ => pass_count += 1,
            }
            sleep(compute_retry_delay(2 * pass_count + 2)).await;
        }
    }

    /// Returns a nonce below which all are used. It checks each reported nonce and its predecessor.
    async fn prove_min_nonce(&self, address: Address, reported: &BTreeSet<u64>) -> u64 {
        let nonces: BTreeSet<_> =
            reported.iter().flat_map(|&nonce| [nonce.saturating_sub(1), nonce]).collect();
        let client = &self.clone().with_timeout(Duration::ZERO);
        let prove_use = |nonce: u64| async move {
            let receipt = client.find_certified_action(address, nonce).await.ok()??;
            // A quorum can certify any operation, but cannot forge the account's signature.
            let is_signed = matches!(receipt.operation, Operation::Signed(action)
                if action.verify_signature(client.get_network_id()));
            is_signed.then_some(nonce.saturating_add(1))
        };
        let bounds = join_all(nonces.into_iter().map(prove_use)).await;
        bounds.into_iter().flatten().max().unwrap_or(0)
    }

    /// An exit of era 2 needs no particular nonce, so a faulty watcher that reports an earlier
    /// nonce excludes no answer.
    fn merge_accounts(
        &self,
        address: Address,
        nonce: u64,
        accounts: &[Account],
    ) -> Option<WatcherAccount> {
        let last_nonce =
            if self.get_rules().identifies_withdrawals_by_connector() { u64::MAX } else { nonce };
        let selected =
            accounts.iter().filter(|account| (nonce..=last_nonce).contains(&account.nonce));
        let min_balance = selected.clone().map(|account| account.balance).min()?;
        let account =
            Account { address, nonce, ..*selected.max_by_key(|account| account.balance)? };
        Some(WatcherAccount { account, min_balance })
    }
}
