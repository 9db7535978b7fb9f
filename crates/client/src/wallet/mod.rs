//! The single steps of one user's payments: signatures, base coins, vault certificates, connectors
//! and posts. Nothing here is stored, so a repeat after a crash pays again. The engine in
//! `tovana-wallet` combines these steps into payments that are made once.

mod base_payment;
mod coins;
mod conflict;
mod connector;
mod deposit;
mod deposit_funding;
mod deposit_tracker;
mod identity;
mod posted_exits;
mod posting;
mod quote;
mod signer;
mod unpaid;

use tovana_keys::{BaseKey, Keys};
use tovana_protocol::{
    Action, Address, Amount, Operation, Payment, PaymentIdentity, PaymentKind, Receipt,
    SignedAction,
};

pub use self::coins::generate_sequence;
pub use self::conflict::Conflict;
pub use self::deposit::{DepositProgress, PendingDeposit};
pub use self::identity::IdempotencyKey;
use self::identity::InstanceSalt;
pub use self::posting::Posting;
pub use self::quote::TransferQuote;
pub use self::signer::RandomizedSigner;
pub use self::unpaid::WithdrawalProgress;
use crate::api::{Account, ErrorCode};
use crate::{Client, ClientError};

#[derive(Clone)]
pub struct Wallet {
    client: Client,
    keys: Keys,
    base_key: BaseKey,
    /// Every lower nonce is known to be used. `None` until the account is first read.
    next_nonce: Option<u64>,
    salt: InstanceSalt,
    reserved_coins: coins::ReservedCoins,
}

impl Wallet {
    pub fn new(client: Client, keys: Keys) -> Self {
        Self {
            client,
            base_key: keys.payout,
            keys,
            next_nonce: None,
            salt: InstanceSalt::generate(),
            reserved_coins: std::sync::Arc::new(|| Box::pin(async { Ok(Vec::new()) })),
        }
    }

    #[must_use]
    pub fn with_client(self, client: Client) -> Self {
        Self { client, ..self }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_keys(&self) -> &Keys {
        &self.keys
    }

    pub fn get_address(&self) -> Address {
        self.keys.get_address()
    }

    /// Records that every nonce below `nonce` is used, so that a lagging node is not believed.
    pub fn advance_nonce(&mut self, nonce: u64) {
        self.next_nonce = self.next_nonce.max(Some(nonce));
    }

    /// Reads the account. Its nonce is never below one that this wallet has seen.
    pub async fn refresh_account(&mut self) -> Result<Account, ClientError> {
        let mut account = self.client.get_unproved_account(self.get_address()).await?;
        self.advance_nonce(account.nonce);
        account.nonce = self.next_nonce.unwrap_or_default();
        Ok(account)
    }

    pub async fn get_next_nonce(&mut self) -> Result<u64, ClientError> {
        match self.next_nonce {
            Some(nonce) => Ok(nonce),
            None => Ok(self.refresh_account().await?.nonce),
        }
    }

    pub fn sign_action(&self, nonce: u64, action: Action) -> SignedAction {
        SignedAction::sign(self.client.get_network_id(), &self.keys.identity, nonce, action)
    }

    /// Submits `action`. [`ClientError::Superseded`] is the only error that proves that it will
    /// never execute, and so the only one after which it may be signed with a higher nonce.
    pub async fn submit_action(&mut self, action: &SignedAction) -> Result<Receipt, ClientError> {
        let operation = Operation::from(action.clone());
        let SignedAction { sender, nonce, .. } = *action;
        let receipt = match self.client.submit(&operation).await {
            Err(error) if error.get_code().is_some_and(ErrorCode::is_nonce_used) => {
                let receipt = self.client.get_receipt_by_nonce(sender, nonce).await?;
                // A forced exit uses a nonce, and has no receipt.
                let is_transfer = action.action.get_transfer().is_some();
                if receipt.is_none()
                    && !(is_transfer
                        && self.client.get_withdrawal_state(sender, nonce).await.is_ok())
                {
                    self.refresh_account().await?;
                    return Err(error);
                }
                receipt
            }
            result => Some(result?),
        };
        self.advance_nonce(nonce.saturating_add(1));
        receipt
            .filter(|receipt| receipt.operation == operation)
            .ok_or(ClientError::Superseded { nonce })
    }

    /// Signs `action` with the next nonce, and submits it. After [`ClientError::Unacknowledged`]
    /// the next action takes the same nonce, so at most one of the two executes.
    pub async fn execute_action(&mut self, action: Action) -> Result<Receipt, ClientError> {
        loop {
            let nonce = self.get_next_nonce().await?;
            match self.submit_action(&self.sign_action(nonce, action.clone())).await {
                Err(ClientError::Superseded { .. }) => {}
                result => return result,
            }
        }
    }

    pub async fn transfer(
        &mut self,
        recipient: Address,
        amount: Amount,
    ) -> Result<Receipt, ClientError> {
        tovana_keys::check_recipient(recipient)?;
        let action = if self.client.has_payment_identities() {
            let (identity, kind) =
                (PaymentIdentity::Salt(self.salt.0), PaymentKind::Transfer { recipient, amount });
            Action::Pay(Payment { identity, reference: String::new(), kind }.into())
        } else {
            Action::Transfer { recipient, amount }
        };
        self.execute_action(action).await
    }
}
