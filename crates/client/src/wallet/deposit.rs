//! Deposits: from base coins to a side balance.
//!
//! 1. The signers presign the vaults' graphs, and return certificates.
//! 2. The wallet checks that the cosigning watchers are among the signers, and the ledger registers
//!    the certificates.
//! 3. Only then does the wallet sign its inputs and broadcast. Until then, no money has moved.
//! 4. The ledger credits the vaults at 6 confirmations.

use std::time::Duration;

use bitcoin::{Transaction, TxOut};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tovana_base_client::Coin;
use tovana_bridge::{MAX_DEPOSIT_INPUTS, check_last_vault};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, BaseHeight, DepositPurpose, Operation, Vault};

use super::Wallet;
use super::coins::{OwnedCoin, select_coins, sum_coins};
use super::deposit_tracker::DepositTracker;
use crate::api::{DepositRequest, DepositResponse, DepositTerms, route};
use crate::poll::Poll;
use crate::{Client, ClientError, NodeClient, NodeError};

/// A second coordinator repeats the presigning and uses up vault indexes, so a client waits longer
/// for each vault that it has in flight.
const COORDINATOR_HEDGE_DELAY: Duration = Duration::from_secs(3);
const HEDGE_DELAY_PER_VAULT: Duration = Duration::from_millis(250);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(180);
const DEFAULT_MAX_FEE_MULTIPLE: u64 = 4;
const DEFAULT_MAX_FEE_AMOUNT_DIVISOR: u64 = 100;

/// A certified and registered deposit. It holds no signature that moves money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingDeposit {
    pub terms: DepositTerms,
    pub input_amounts: Vec<Amount>,
    pub response: DepositResponse,
    /// The limit for the fees of the deposit and its child. `None` is [`Self::compute_max_fee`].
    #[serde(default)]
    pub max_fee: Option<Amount>,
    /// From [`Wallet::list_unsettled_ancestors`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Transaction>,
    /// False once the deposit has been stored, because an earlier process may have broadcast it. If
    /// the vault becomes unsafe, it is then cancelled on the base ledger, not merely dropped.
    #[serde(skip)]
    pub is_new: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "event")]
pub enum DepositProgress {
    Broadcast {
        txid: Txid,
    },
    FeeBumped {
        fee: Amount,
    },
    /// The next block costs more than `max_fee` allows, or than the wallet's coins hold.
    FeeLimited {
        max_fee: Amount,
    },
    /// The vault is no longer safe to fund, so the wallet spends the inputs back to itself.
    Cancelling {
        reason: String,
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
    /// Returns the default fee limit: 4 times the first `fee`, or 1% of `amount` if that is more.
    pub fn compute_max_fee(amount: Amount, fee: Amount) -> Amount {
        let share = amount.0 / DEFAULT_MAX_FEE_AMOUNT_DIVISOR;
        Amount(fee.0.saturating_mul(DEFAULT_MAX_FEE_MULTIPLE).max(share))
    }

    pub fn get_max_fee(&self) -> Amount {
        self.max_fee.unwrap_or_else(|| Self::compute_max_fee(self.terms.amount, self.get_fee()))
    }

    /// The fee of the deposit transaction itself.
    pub fn get_fee(&self) -> Amount {
        let total = self.input_amounts.iter().copied().fold(Amount::ZERO, Amount::saturating_add);
        total.saturating_sub(self.terms.amount).saturating_sub(self.terms.change_amount)
    }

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
        let (coins, fee) = (self.list_free_coins(&[]).await?, self.client.quote_base_fee().await?);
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
        self.check_deposit_amount(amount)?;
        let required = amount.checked_add(fee).ok_or(ClientError::InvalidAmount(amount))?;
        let inputs = self.select_deposit_inputs(coins, required)?;
        self.certify_inputs(amount, fee, purpose, &Vec::from_iter(inputs.iter().map(|it| it.coin)))
            .await
    }

    /// Like [`Self::certify_deposit`], and spends every one of `inputs`.
    pub async fn certify_inputs(
        &self,
        amount: Amount,
        fee: Amount,
        purpose: DepositPurpose,
        inputs: &[Coin],
    ) -> Result<PendingDeposit, ClientError> {
        let coins =
            Vec::from_iter(inputs.iter().map(|&coin| OwnedCoin { coin, key: self.base_key }));
        let (total, required) = (sum_coins(&coins), amount.saturating_add(fee));
        if total < required {
            return Err(ClientError::InsufficientCoins { total, required });
        }
        let parents = coins.iter().map(|owned| owned.coin.outpoint.txid).collect();
        let ancestors = self.list_unsettled_transactions(parents).await?;
        let terms = DepositTerms {
            inputs: coins.iter().map(|owned| owned.coin.outpoint.to_protocol()).collect(),
            amount,
            recipient: self.get_address(),
            purpose,
            change_key: self.base_key.get_output_key(),
            change_amount: total.saturating_sub(required),
        };
        let (network_id, parameters) = (self.client.get_network_id(), self.client.get_parameters());
        let vault_count = terms.count_vaults(parameters)?;
        let request = &DepositRequest::sign(network_id, terms.clone(), &self.base_key);
        let ask = |node: NodeClient| async move {
            let response = node.call(&route::REQUEST_DEPOSIT, &[], request).await?;
            response
                .verify(network_id, parameters, &request.terms)
                .map_err(NodeError::from_invalid)?;
            // A coordinator could otherwise return a well-formed certificate by other signers.
            let certificate = &response.certificates[0];
            self.client.check_vault(certificate).await.map_err(NodeError::from_invalid)?;
            self.register_vaults(&response).await.map_err(NodeError::from_invalid)?;
            Ok(response)
        };
        let poll = build_coordinator_poll(&self.client);
        let _vaults: Vec<_> =
            (0..vault_count).map(|_| self.client.certifications.start_task()).collect();
        let response = poll.run(&self.client, ask, |_, _| true).await?;
        let input_amounts = coins.iter().map(|owned| owned.coin.amount.to_protocol()).collect();
        Ok(PendingDeposit {
            terms,
            input_amounts,
            response,
            max_fee: None,
            ancestors,
            is_new: true,
        })
    }

    /// Refuses an `amount` whose last vault would hold less than `min_vault_amount`.
    pub fn check_deposit_amount(&self, amount: Amount) -> Result<(), ClientError> {
        let genesis = &self.client.get_network().genesis;
        Ok(check_last_vault(amount, &genesis.parameters, genesis.get_min_vault_amount())?)
    }

    /// Whether one deposit can take `required` from `coins`, or they must be merged first.
    pub fn can_fund_deposit(&self, coins: &[Coin], required: Amount) -> bool {
        self.select_deposit_inputs(coins, required).is_ok()
    }

    /// Broadcasts a deposit from [`Self::certify_deposit`], raises its fee up to its limit, and waits
    /// for the credit. An error with the code `invalid_deposit` means that no money has moved into
    /// the vaults, and that the deposit is over.
    pub async fn complete_deposit(
        &self,
        deposit: &PendingDeposit,
        on_progress: impl FnMut(DepositProgress),
    ) -> Result<(), ClientError> {
        DepositTracker::new(self, deposit, on_progress)?.wait_for_credit().await
    }

    fn select_deposit_inputs(
        &self,
        coins: &[Coin],
        required: Amount,
    ) -> Result<Vec<OwnedCoin>, ClientError> {
        let coins = coins.iter().map(|&coin| OwnedCoin { coin, key: self.base_key });
        select_coins(coins.collect(), required, MAX_DEPOSIT_INPUTS)
    }

    async fn register_vaults(&self, response: &DepositResponse) -> Result<(), ClientError> {
        let operations: Vec<_> = list_registrations(response).collect();
        try_join_all(operations.iter().map(|operation| self.client.submit(operation))).await?;
        Ok(())
    }

    pub(super) fn sign_deposit(
        &self,
        deposit: &PendingDeposit,
        key: &BaseKey,
    ) -> Result<Transaction, ClientError> {
        let (network_id, parameters) = (self.client.get_network_id(), self.client.get_parameters());
        let mut transaction = deposit.response.verify(network_id, parameters, &deposit.terms)?;
        let build_spent = |index| TxOut {
            value: deposit.input_amounts.get(index).copied().unwrap_or(Amount::ZERO).to_bitcoin(),
            script_pubkey: key.build_script(),
        };
        let spent: Vec<_> = (0..deposit.terms.inputs.len()).map(build_spent).collect();
        deposit.response.sign_inputs(&mut transaction, &spent, key);
        Ok(transaction)
    }
}

pub(super) fn list_registrations(response: &DepositResponse) -> impl Iterator<Item = Operation> {
    let certificates = response.certificates.iter().cloned();
    certificates.map(|certificate| Operation::RegisterVault(Box::new(certificate)))
}

fn build_coordinator_poll(client: &Client) -> Poll {
    Poll {
        get_hedge_delay: |client| {
            COORDINATOR_HEDGE_DELAY + HEDGE_DELAY_PER_VAULT * client.certifications.count_tasks()
        },
        node_timeout: COORDINATOR_TIMEOUT,
        ..Poll::for_read(client, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::build_offline_client;

    #[test]
    fn second_coordinator_is_asked_later_for_each_vault_in_flight() {
        let client = build_offline_client();
        let poll = build_coordinator_poll(&client);
        assert_eq!((poll.get_hedge_delay)(&client), Duration::from_secs(3));
        let _vaults = [(); 8].map(|()| client.certifications.start_task());
        assert_eq!((poll.get_hedge_delay)(&client), Duration::from_secs(5));
        assert!(poll.node_timeout > Duration::from_secs(120), "a coordinator tries for 120 s");
    }
}
