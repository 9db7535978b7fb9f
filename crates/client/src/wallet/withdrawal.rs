//! Withdrawals: from a side balance to a base payment.
//!
//! The wallet signs a spend of a final connector into the payment, and submits the operation
//! to the operators. If no Payout confirms within `fronting_timeout`, it has the same operation
//! posted on the base ledger. The payment itself is observed on the base ledger alone.

use futures::future::pending;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{
    Action, Amount, BaseHeight, Operation, Receipt, Signature, SignedAction, Withdrawal,
};

use super::withdrawal_tracker::WithdrawalTracker;
use super::{SpareConnector, Wallet};
use crate::api::{ApiError, ErrorCode, WithdrawalState, route};
use crate::{ClientError, NodeClient, NodeError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingWithdrawal {
    pub nonce: u64,
    pub withdrawal: Withdrawal,
    /// The base tip at signing, from which `fronting_timeout` counts.
    pub signed_height: BaseHeight,
    /// Whether to skip the operators, and post on the base ledger at once.
    pub is_forced: bool,
}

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

/// What a node's ledger says about a withdrawal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Validity {
    /// It has executed, or still can.
    Valid,
    Unfunded,
    Superseded,
    Refunded,
}

impl Wallet {
    /// Withdraws at the minimum fee, and returns the final Payout.
    pub async fn withdraw(
        &mut self,
        destination: OutputKey,
        amount: Amount,
        on_progress: impl FnMut(WithdrawalProgress) + Send,
    ) -> Result<Txid, ClientError> {
        let fee = self.client.get_parameters().min_withdrawal_fee;
        let pending = self.prepare_withdrawal(destination, amount, fee).await?;
        let txid = self.complete_withdrawal(&pending, on_progress).await?;
        self.advance_nonce(pending.nonce + 1);
        Ok(txid)
    }

    /// Checks the balance, waits 6 blocks for a new connector, and signs. Nothing is debited yet.
    pub async fn prepare_withdrawal(
        &mut self,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
    ) -> Result<PendingWithdrawal, ClientError> {
        self.prepare_withdrawal_with_spare(destination, amount, fee, None).await
    }

    /// Like [`Self::prepare_withdrawal`], but does not wait if `spare` is usable and final.
    pub async fn prepare_withdrawal_with_spare(
        &mut self,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
        spare: Option<SpareConnector>,
    ) -> Result<PendingWithdrawal, ClientError> {
        let required = amount.checked_add(fee).filter(|_| amount > Amount::ZERO);
        let required = required.ok_or(ClientError::InvalidAmount(amount))?;
        let minimum = self.client.get_parameters().min_withdrawal_fee;
        if fee < minimum {
            return Err(ClientError::FeeTooLow { fee, minimum });
        }
        let account = self.refresh_account().await?;
        if account.balance < required {
            return Err(ClientError::InsufficientBalance { balance: account.balance, required });
        }
        let spare = spare.filter(|spare| spare.is_usable_at(account.nonce));
        let spare = spare.unwrap_or_else(|| SpareConnector::generate(account.nonce));
        let (connector, key) = self.obtain_connector(&spare).await?;
        let signed_height = self.client.get_base_tip().await?;
        // A forced exit executes up to `inclusion_timeout` later, and must not have expired.
        let lifetime = self.client.get_parameters().inclusion_timeout.saturating_mul(2);
        let mut withdrawal = Withdrawal {
            destination,
            amount,
            fee,
            connector,
            connector_deadline: signed_height.add_blocks(lifetime),
            connector_signature: Signature([0; 64]),
        };
        let sighash = withdrawal.compute_sighash().ok_or(ClientError::InvalidAmount(amount))?;
        withdrawal.connector_signature = key.sign_sighash(sighash);
        Ok(PendingWithdrawal { nonce: account.nonce, withdrawal, signed_height, is_forced: false })
    }

    pub fn sign_withdrawal(&self, pending: &PendingWithdrawal) -> SignedAction {
        self.sign_action(pending.nonce, Action::Withdraw(Box::new(pending.withdrawal.clone())))
    }

    /// Submits the withdrawal, forces the exit if needed, and waits without limit until the
    /// Payout is final. Returns its txid.
    pub async fn complete_withdrawal(
        &self,
        pending: &PendingWithdrawal,
        on_progress: impl FnMut(WithdrawalProgress) + Send,
    ) -> Result<Txid, ClientError> {
        let on_progress = Mutex::new(on_progress);
        let on_progress = |progress| on_progress.lock()(progress);
        let tracker = WithdrawalTracker::new(self, pending, &on_progress);
        tokio::select! {
            result = tracker.wait_for_payout() => result,
            refusal = self.submit_withdrawal(pending, &on_progress), if !pending.is_forced => {
                Err(ClientError::Refused(refusal))
            }
        }
    }

    /// Returns only if the operators refuse the withdrawal, and a watcher confirms the reason.
    /// Any other refusal may be censorship, which the forced exit overcomes.
    async fn submit_withdrawal(
        &self,
        pending_withdrawal: &PendingWithdrawal,
        on_progress: impl Fn(WithdrawalProgress),
    ) -> ApiError {
        let operation = Operation::from(self.sign_withdrawal(pending_withdrawal));
        loop {
            match self.client.submit(&operation).await {
                Ok(receipt) => {
                    break on_progress(WithdrawalProgress::Acknowledged {
                        receipt: Box::new(receipt),
                    });
                }
                Err(ClientError::Refused(refusal)) => {
                    match self.read_validity(pending_withdrawal).await {
                        Ok(Validity::Unfunded | Validity::Superseded) => return refusal,
                        _ => break,
                    }
                }
                Err(_) => {}
            }
        }
        pending().await
    }

    pub(super) async fn read_validity(
        &self,
        pending: &PendingWithdrawal,
    ) -> Result<Validity, ClientError> {
        let (address, nonce) = (self.get_address(), pending.nonce);
        let required = pending.withdrawal.amount.saturating_add(pending.withdrawal.fee);
        let ask = |node: NodeClient| async move {
            // In this order, a withdrawal that executes in between is not taken for superseded.
            let account = node.call(&route::GET_ACCOUNT, &[&address], &()).await?;
            match node.call(&route::GET_WITHDRAWAL, &[&address, &nonce], &()).await {
                Ok(status) if status.state == WithdrawalState::Refunded => Ok(Validity::Refunded),
                Ok(_) => Ok(Validity::Valid),
                Err(NodeError::Refused(error)) if error.code == ErrorCode::NotFound => {
                    Ok(if account.nonce > nonce {
                        Validity::Superseded
                    } else if account.nonce == nonce && account.balance < required {
                        Validity::Unfunded
                    } else {
                        Validity::Valid
                    })
                }
                Err(error) => Err(error),
            }
        };
        self.client.restrict_to_watchers()?.ask_once(ask).await
    }
}
