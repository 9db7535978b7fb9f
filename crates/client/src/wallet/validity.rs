//! Whether a signed withdrawal can still be paid, according to the watchers.

use std::cmp;
use std::time::Duration;

use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, BaseHeight};

use super::{KeyLock, PendingWithdrawal, Wallet};
use crate::api::{ErrorCode, WithdrawalState, route};
use crate::poll::READ_TIMEOUT;
use crate::{ClientError, NodeClient, NodeError};

/// What a watcher's ledger says about a withdrawal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Validity {
    /// An earlier nonce is unused.
    Queued,
    Executable,
    Unfunded,
    Superseded,
    Pending,
    Paid,
    Refunded,
    /// Era 2: it was paid or refunded, or the spend of its connector decides that.
    Closed,
    /// Era 2: another payment has its idempotency key.
    KeyUsed,
    /// Era 2: its lock has another owner.
    LockTaken,
    /// Era 2: it was signed in era 1 for more than `max_vault_amount`, and did not execute there.
    TooLarge,
}

impl Validity {
    /// The reasons for which an honest operator refuses a withdrawal that has not executed.
    pub const REFUSALS: [Self; 5] =
        [Self::Unfunded, Self::Superseded, Self::KeyUsed, Self::LockTaken, Self::TooLarge];
}

pub(super) struct ValidityReport {
    /// Each has a base height that the watcher's ledger had imported.
    pub answers: Vec<(Validity, BaseHeight)>,
    /// The lowest base height that a watcher's log had imported. In era 2 a logged copy of the
    /// withdrawal can execute until that passes its deadline, whatever was force-imported.
    pub logged_height: Option<BaseHeight>,
    /// Whether every watcher answered.
    pub is_complete: bool,
    responders: Vec<Address>,
}

impl ValidityReport {
    pub fn is_unanimous(&self, expected: &[Validity]) -> bool {
        let is_expected = |(validity, _): &(Validity, _)| expected.contains(validity);
        !self.answers.is_empty() && self.answers.iter().all(is_expected)
    }
}

impl Wallet {
    /// Asks every watcher, because only one of them need be honest.
    pub(super) async fn read_validity(
        &self,
        pending: &PendingWithdrawal,
    ) -> Result<ValidityReport, ClientError> {
        let (address, nonce) = (self.get_address(), pending.nonce);
        let fee = self.client.compute_withdrawal_fee(pending.withdrawal.fee, &pending.label);
        let required = pending.withdrawal.amount.saturating_add(fee);
        let ask = |node: NodeClient| async move {
            // In this order, a withdrawal that executes in between is not taken for a failed one.
            let totals = node.call(&route::GET_TOTALS, &[], &()).await?;
            let imported = totals.base_height;
            let logged = BaseHeight(imported.0.saturating_sub(totals.forced_import_count));
            let account = node.call(&route::GET_ACCOUNT, &[&address], &()).await?;
            if self.client.get_rules().identifies_withdrawals_by_connector() {
                let is_funded = account.balance >= required;
                let validity = self.read_by_connector(&node, pending, is_funded, imported).await?;
                return Ok(((validity, imported), logged, node.get_entry().address));
            }
            let validity = match node.call(&route::GET_WITHDRAWAL, &[&address, &nonce], &()).await {
                Ok(status) => match status.state {
                    WithdrawalState::Pending => Validity::Pending,
                    WithdrawalState::Paid => Validity::Paid,
                    WithdrawalState::Refunded => Validity::Refunded,
                },
                Err(NodeError::Refused(error)) if error.code == ErrorCode::NotFound => {
                    match account.nonce.cmp(&nonce) {
                        cmp::Ordering::Less => Validity::Queued,
                        cmp::Ordering::Equal if account.balance < required => Validity::Unfunded,
                        cmp::Ordering::Equal => Validity::Executable,
                        cmp::Ordering::Greater => Validity::Superseded,
                    }
                }
                Err(error) => return Err(error),
            };
            Ok(((validity, imported), logged, node.get_entry().address))
        };
        let watchers = self.client.restrict_to_watchers()?;
        let (mut answers, logged_heights, responders): (Vec<_>, Vec<_>, _) =
            watchers.ask_all(READ_TIMEOUT, ask).await.into_iter().collect();
        // A withdrawal that executed in era 1 has no record by connector once it is paid.
        let is_refusal = |validity: &Validity| Validity::REFUSALS.contains(validity);
        if self.client.get_network().genesis.upgrade.is_some()
            && answers.iter().any(|(validity, _)| is_refusal(validity))
            && let connector = pending.withdrawal.connector.outpoint.to_bitcoin()
            && self.client.get_spend(connector).await?.is_some_and(|spend| spend.height.is_some())
        {
            answers.iter_mut().for_each(|(validity, _)| *validity = Validity::Closed);
        }
        let is_complete = answers.len() == watchers.get_nodes().len();
        let logged_height = logged_heights.into_iter().min();
        Ok(ValidityReport { answers, logged_height, is_complete, responders })
    }

    /// Whether `report` has the answer of each watcher with a live lease, and so an honest one.
    pub(super) async fn has_honest_answer(&self, report: &ValidityReport) -> bool {
        report.is_complete
            || (self.client.check_responders(&report.responders, Duration::ZERO).await)
                .inspect_err(|error| tracing::warn!(%error, "the withdrawal stays unfinished"))
                .is_ok()
    }

    async fn read_by_connector(
        &self,
        node: &NodeClient,
        pending: &PendingWithdrawal,
        is_funded: bool,
        imported: BaseHeight,
    ) -> Result<Validity, NodeError> {
        let (sender, client) = (self.get_address(), &self.client);
        let mut is_lock_taken = false;
        if let Some(KeyLock { key, owner }) = pending.lock {
            let record = node.call(&route::GET_PAYMENT_RECORD, &[&sender, &key.0], &()).await?;
            is_lock_taken = record.is_some_and(|record| record.chain_digest != owner);
        }
        let record = match pending.label.key {
            Some(key) => node.call(&route::GET_PAYMENT_RECORD, &[&sender, &key.0], &()).await?,
            None => None,
        };
        // A ledger that has not imported the commit may still execute it under era 1.
        let upgrade = client.get_network().genesis.upgrade.as_ref();
        let limit = client.get_rules().get_max_withdrawal_amount(client.get_parameters());
        let is_too_large = pending.withdrawal.amount > limit
            && upgrade.is_none_or(|upgrade| upgrade.start.height <= imported);
        // This read is last, so that the withdrawal's own key is not taken for another's.
        let OutPoint { txid, vout } = pending.withdrawal.connector.outpoint;
        Ok(match node.call(&route::GET_CONNECTOR_USE, &[&sender, &txid, &vout], &()).await? {
            Some(usage) if usage.is_pending => Validity::Pending,
            Some(_) => Validity::Closed,
            None if record.is_some() => Validity::KeyUsed,
            None if is_lock_taken => Validity::LockTaken,
            None if is_too_large => Validity::TooLarge,
            None if !is_funded => Validity::Unfunded,
            None => Validity::Executable,
        })
    }
}
