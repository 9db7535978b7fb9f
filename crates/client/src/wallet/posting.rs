//! Getting an operation onto the base ledger, where no operator can censor it.

use bitcoin::{Transaction, Txid};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, BaseHeight, MAX_SEGMENT_OPERATIONS, Operation, encode};

use super::Wallet;
use crate::api::route;
use crate::base_ledger::count_confirmations;
use crate::{ClientError, NodeClient};

/// How long one attempt has to confirm.
const ATTEMPT_BLOCKS: u32 = 3;
/// The number of attempts that ask for a relay before the wallet spends its own coins.
const RELAY_ATTEMPT_COUNT: u32 = 2;
/// Watchers are asked first, except in each so many attempts, in case they answer and post nothing.
const OPERATOR_ATTEMPT_PERIOD: u32 = 4;

/// Asks nodes to relay an operation, and then posts it with the wallet's coins, until it confirms.
pub struct Posting {
    operation: Operation,
    txid: Option<Txid>,
    attempt_count: u32,
    next_attempt_height: BaseHeight,
    is_final: bool,
    /// The base fees of the transactions that the wallet itself has broadcast.
    fee_total: Amount,
    /// The last of those transactions.
    own_transaction: Option<Transaction>,
    /// The block that holds the operation, as of the last poll.
    height: Option<BaseHeight>,
}

impl Posting {
    pub fn new(operation: Operation) -> Self {
        let next_attempt_height = BaseHeight(0);
        Self {
            operation,
            txid: None,
            attempt_count: 0,
            next_attempt_height,
            is_final: false,
            fee_total: Amount::ZERO,
            own_transaction: None,
            height: None,
        }
    }

    /// Call it on every poll. Returns the transaction on the call that finds it final.
    pub async fn advance(
        &mut self,
        wallet: &Wallet,
        tip: BaseHeight,
    ) -> Result<Option<Txid>, ClientError> {
        if self.is_final {
            return Ok(None);
        }
        self.height = self.find_confirmation(wallet).await?;
        if let Some(height) = self.height {
            self.is_final =
                count_confirmations(height, tip) >= wallet.client.get_parameters().confirmations;
            return Ok(self.txid.filter(|_| self.is_final));
        }
        if tip >= self.next_attempt_height {
            self.next_attempt_height = tip.add_blocks(ATTEMPT_BLOCKS);
            self.attempt_count += 1;
            match self.start_attempt(wallet).await {
                Ok(txid) => self.txid = Some(txid),
                Err(error) => tracing::warn!(%error, "cannot post the operation; retrying"),
            }
        }
        Ok(None)
    }

    /// Returns the transaction that carries the operation and its block, as of the last poll.
    pub fn get_confirmation(&self) -> Option<(tovana_protocol::base::Txid, BaseHeight)> {
        self.txid.map(|txid| txid.to_protocol()).zip(self.height)
    }

    /// A relay may name any transaction, so this also checks that it carries the operation.
    async fn find_confirmation(&self, wallet: &Wallet) -> Result<Option<BaseHeight>, ClientError> {
        let (Some(txid), base) = (self.txid, wallet.client.get_base_client()) else {
            return Ok(None);
        };
        let Some(height) = base.get_confirmation_height(txid).await? else { return Ok(None) };
        let transaction = base.get_transaction(txid).await?;
        let tag =
            transaction.and_then(|transaction| Tag::from_transaction(&transaction.to_protocol()));
        let Some(Tag::Operations(operations)) = tag else { return Ok(None) };
        let encoded = encode(&self.operation);
        let mut executed = operations.iter().take(MAX_SEGMENT_OPERATIONS);
        Ok(executed.any(|operation| *operation == encoded).then_some(height))
    }

    /// Other users' bids set the base fee, so all attempts together spend at most what is at stake.
    fn get_fee_limit(&self) -> Amount {
        match &self.operation {
            Operation::RegisterVault(certificate) => certificate.vault.amount,
            Operation::Signed(signed) => {
                signed.action.get_withdrawal().map_or(Amount::ZERO, |it| it.amount.max(it.fee))
            }
            _ => Amount::ZERO,
        }
    }

    /// Returns `None` if the wallet's coins or the fee limit do not cover the base fee.
    async fn post_with_own_coins(&mut self, wallet: &Wallet) -> Result<Option<Txid>, ClientError> {
        let fee = wallet.client.quote_base_fee().await?;
        let fee_total = self.fee_total.saturating_add(fee);
        if fee_total > self.get_fee_limit().max(wallet.client.get_parameters().min_withdrawal_fee) {
            // The base ledger may have dropped it, and its fee is counted already.
            if let Some(transaction) = &self.own_transaction {
                wallet.client.broadcast_transaction(transaction).await.ok();
            }
            return Ok(None);
        }
        let outputs = vec![Tag::Operations(vec![encode(&self.operation)]).to_output().to_bitcoin()];
        let transaction = match wallet.sign_base_payment(outputs, fee, &[]).await {
            Err(ClientError::InsufficientCoins { .. } | ClientError::TooManyCoins { .. }) => {
                return Ok(None);
            }
            result => result?,
        };
        // A broadcast that fails may still have reached the base ledger.
        self.fee_total = fee_total;
        let transaction = self.own_transaction.insert(transaction);
        wallet.client.broadcast_transaction(transaction).await?;
        Ok(Some(transaction.compute_txid()))
    }

    async fn start_attempt(&mut self, wallet: &Wallet) -> Result<Txid, ClientError> {
        if self.attempt_count > RELAY_ATTEMPT_COUNT
            && let Some(txid) = self.post_with_own_coins(wallet).await?
        {
            return Ok(txid);
        }
        let operation = &self.operation;
        let asks_watchers = !self.attempt_count.is_multiple_of(OPERATOR_ATTEMPT_PERIOD);
        let watchers = wallet.client.restrict_to_watchers().ok().filter(|_| asks_watchers);
        let ask =
            |node: NodeClient| async move { node.call(&route::RELAY_EXIT, &[], operation).await };
        if let Some(watchers) = watchers
            && let Ok(response) = watchers.ask_once(ask).await
        {
            return Ok(response.txid.to_bitcoin());
        }
        Ok(wallet.client.ask_once(ask).await?.txid.to_bitcoin())
    }
}
