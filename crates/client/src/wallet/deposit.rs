//! Deposits: from base coins to a side balance.
//!
//! 1. The signers presign the vaults' graphs, and return certificates.
//! 2. The ledger registers the certificates. Its receipts show that the signers are the required
//!    ones, every live cosigning watcher among them.
//! 3. Only then does the wallet sign its inputs and broadcast. Until then, no money has moved.
//! 4. The ledger credits the vaults at 6 confirmations.

use std::cmp::Reverse;
use std::time::Duration;

use bitcoin::{Transaction, TxOut};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tovana_bridge::MAX_DEPOSIT_INPUTS;
use tovana_chain::{Coin, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, BaseHeight, DepositPurpose, Operation, Vault};

use super::Wallet;
use super::deposit_tracker::DepositTracker;
use crate::api::{DepositRequest, DepositResponse, DepositTerms, route};
use crate::base_ledger::count_confirmations;
use crate::poll::Poll;
use crate::{ClientError, NodeClient, NodeError};

/// A second coordinator repeats the presigning and uses up vault indexes, so a client waits longer
/// for each vault that it has in flight.
const COORDINATOR_HEDGE_DELAY: Duration = Duration::from_secs(3);
const HEDGE_DELAY_PER_VAULT: Duration = Duration::from_millis(250);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(180);

/// A certified and registered deposit. It holds no signature that moves money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingDeposit {
    pub terms: DepositTerms,
    pub input_amounts: Vec<Amount>,
    pub response: DepositResponse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "event")]
pub enum DepositProgress {
    Broadcast {
        txid: Txid,
    },
    FeeBumped {
        fee: Amount,
    },
    /// It may fall after a reorg.
    Confirmed {
        confirmation_count: u32,
    },
    /// `tip` is read after the credit is seen.
    Credited {
        tip: BaseHeight,
    },
}

impl PendingDeposit {
    pub fn list_vaults(&self) -> impl Iterator<Item = &Vault> {
        self.response.certificates.iter().map(|certificate| &certificate.vault)
    }
}

impl Wallet {
    /// Deposits from the wallet's coins at the current base fee, and waits for the credit.
    pub async fn deposit(
        &self,
        amount: Amount,
        on_progress: impl FnMut(DepositProgress),
    ) -> Result<PendingDeposit, ClientError> {
        let (coins, fee) = (self.list_coins().await?, self.client.quote_base_fee().await?);
        let deposit = self.certify_deposit(amount, fee, DepositPurpose::Balance, &coins).await?;
        self.complete_deposit(&deposit, on_progress).await?;
        Ok(deposit)
    }

    /// Selects from `coins`, and has the vaults of `amount` presigned and registered.
    pub async fn certify_deposit(
        &self,
        amount: Amount,
        fee: Amount,
        purpose: DepositPurpose,
        coins: &[Coin],
    ) -> Result<PendingDeposit, ClientError> {
        let required = amount.checked_add(fee).ok_or(ClientError::InvalidAmount(amount))?;
        let (coins, change_amount) = select_coins(coins, required)?;
        let terms = DepositTerms {
            inputs: coins.iter().map(|coin| coin.outpoint.to_protocol()).collect(),
            amount,
            recipient: self.get_address(),
            purpose,
            change_key: self.keys.payout.get_output_key(),
            change_amount,
        };
        let (network_id, parameters) = (self.client.get_network_id(), self.client.get_parameters());
        let vault_count = terms.count_vaults(parameters)?;
        let request = &DepositRequest::sign(network_id, terms.clone(), &self.keys.payout);
        let ask = |node: NodeClient| async move {
            let response = node.call(&route::REQUEST_DEPOSIT, &[], request).await?;
            response
                .verify(network_id, parameters, &request.terms)
                .map_err(NodeError::from_invalid)?;
            // A coordinator could otherwise return a well-formed certificate by other signers.
            self.register_vaults(&response).await.map_err(NodeError::from_invalid)?;
            Ok(response)
        };
        let poll = Poll {
            get_hedge_delay: |client| {
                COORDINATOR_HEDGE_DELAY
                    + HEDGE_DELAY_PER_VAULT * client.certifications.count_tasks()
            },
            node_timeout: COORDINATOR_TIMEOUT,
            ..Poll::for_read(&self.client, 1)
        };
        let _vaults: Vec<_> =
            (0..vault_count).map(|_| self.client.certifications.start_task()).collect();
        let response = poll.run(&self.client, ask, |_, _| true).await?;
        let input_amounts = coins.iter().map(|coin| coin.amount.to_protocol()).collect();
        Ok(PendingDeposit { terms, input_amounts, response })
    }

    /// Broadcasts a deposit from [`Self::certify_deposit`], raises its fee as needed, and waits
    /// without limit for the credit.
    pub async fn complete_deposit(
        &self,
        deposit: &PendingDeposit,
        mut on_progress: impl FnMut(DepositProgress),
    ) -> Result<(), ClientError> {
        let transaction = self.sign_deposit(deposit)?;
        let tip = self.client.get_base_tip().await?;
        self.broadcast_deposit(&transaction).await?;
        on_progress(DepositProgress::Broadcast { txid: transaction.compute_txid().to_protocol() });
        DepositTracker::new(self, deposit, transaction, tip, on_progress).wait_for_credit().await
    }

    /// A rejection fails the deposit only once a conflicting spend is final.
    pub(super) async fn broadcast_deposit(
        &self,
        transaction: &Transaction,
    ) -> Result<(), ClientError> {
        let base = self.client.get_base_client();
        let Err(error) = self.client.retry_base_request(|| base.broadcast(transaction)).await
        else {
            return Ok(());
        };
        tracing::debug!(%error, "the base ledger did not accept the deposit");
        let (tip, final_count) =
            (self.client.get_base_tip().await?, self.client.get_parameters().confirmations);
        for input in transaction.input.iter().map(|input| input.previous_output) {
            if let Some(spend) = base.get_spend(input).await?
                && spend.txid != transaction.compute_txid()
                && spend
                    .height
                    .is_some_and(|height| count_confirmations(height, tip) >= final_count)
            {
                return Err(ClientError::DepositConflict {
                    input: input.to_protocol(),
                    txid: spend.txid.to_protocol(),
                });
            }
        }
        Ok(())
    }

    async fn register_vaults(&self, response: &DepositResponse) -> Result<(), ClientError> {
        let operations: Vec<_> = list_registrations(response).collect();
        try_join_all(operations.iter().map(|operation| self.client.submit(operation))).await?;
        Ok(())
    }

    fn sign_deposit(&self, deposit: &PendingDeposit) -> Result<Transaction, ClientError> {
        let (network_id, parameters) = (self.client.get_network_id(), self.client.get_parameters());
        let mut transaction = deposit.response.verify(network_id, parameters, &deposit.terms)?;
        let build_spent = |index| TxOut {
            value: deposit.input_amounts.get(index).copied().unwrap_or(Amount::ZERO).to_bitcoin(),
            script_pubkey: self.keys.payout.build_script(),
        };
        let spent: Vec<_> = (0..transaction.input.len()).map(build_spent).collect();
        for input_index in 0..spent.len() {
            self.keys.payout.sign_input(&mut transaction, input_index, &spent);
        }
        Ok(transaction)
    }
}

pub(super) fn list_registrations(response: &DepositResponse) -> impl Iterator<Item = Operation> {
    let certificates = response.certificates.iter().cloned();
    certificates.map(|certificate| Operation::RegisterVault(Box::new(certificate)))
}

/// Takes the largest coins first. Returns them and the change.
fn select_coins(coins: &[Coin], required: Amount) -> Result<(Vec<Coin>, Amount), ClientError> {
    let mut coins = coins.to_vec();
    coins.sort_by_key(|coin| Reverse(coin.amount));
    let mut total = Amount::ZERO;
    for (index, coin) in coins.iter().enumerate().take(MAX_DEPOSIT_INPUTS) {
        total = total.saturating_add(coin.amount.to_protocol());
        if let Some(change_amount) = total.checked_sub(required) {
            return Ok((coins[..=index].to_vec(), change_amount));
        }
    }
    Err(ClientError::InsufficientCoins { total, required })
}
