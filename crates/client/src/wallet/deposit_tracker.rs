//! Follows a deposit from its broadcast to its credit.

use std::time::{Duration, Instant};

use bitcoin::{OutPoint, Transaction};
use tovana_chain::{Coin, ToBitcoin as _, fund_transaction};
use tovana_protocol::BaseHeight;

use super::Wallet;
use super::deposit::{DepositProgress, PendingDeposit, list_registrations};
use super::posting::Posting;
use crate::api::{VaultState, route};
use crate::base_ledger::{PollTimer, count_confirmations};
use crate::poll::Poll;
use crate::{ClientError, NodeClient};

const FEE_BUMP_BLOCKS: u32 = 2;
/// Keeps a short block interval from turning a busy moment into a base transaction per deposit.
const IMPORT_GRACE_PERIOD: Duration = Duration::from_secs(10);

pub(super) struct DepositTracker<'a, OnProgress> {
    wallet: &'a Wallet,
    deposit: &'a PendingDeposit,
    transaction: Transaction,
    on_progress: OnProgress,
    confirmation_count: u32,
    next_bump_height: BaseHeight,
    overdue_time: Option<Instant>,
    registrations: Vec<Posting>,
}

impl<'a, OnProgress: FnMut(DepositProgress)> DepositTracker<'a, OnProgress> {
    /// `tip` was read before `transaction` was broadcast.
    pub fn new(
        wallet: &'a Wallet,
        deposit: &'a PendingDeposit,
        transaction: Transaction,
        tip: BaseHeight,
        on_progress: OnProgress,
    ) -> Self {
        Self {
            wallet,
            deposit,
            transaction,
            on_progress,
            confirmation_count: 0,
            next_bump_height: tip.add_blocks(FEE_BUMP_BLOCKS),
            overdue_time: None,
            registrations: list_registrations(&deposit.response).map(Posting::new).collect(),
        }
    }

    pub async fn wait_for_credit(mut self) -> Result<(), ClientError> {
        let timer = PollTimer::start(&self.wallet.client);
        while timer.finish_poll(self.poll_credit().await).await?.is_none() {}
        Ok(())
    }

    async fn poll_credit(&mut self) -> Result<Option<()>, ClientError> {
        let client = &self.wallet.client;
        let height = client
            .get_base_client()
            .get_confirmation_height(self.transaction.compute_txid())
            .await?;
        let tip = client.get_base_tip().await?;
        let Some(height) = height else {
            self.raise_fee(tip).await?;
            return Ok(None);
        };
        let parameters = client.get_parameters();
        let confirmation_count = count_confirmations(height, tip);
        if self.confirmation_count != confirmation_count.min(parameters.confirmations) {
            self.confirmation_count = confirmation_count.min(parameters.confirmations);
            (self.on_progress)(DepositProgress::Confirmed {
                confirmation_count: self.confirmation_count,
            });
        }
        if let Ok(true) = self.is_credited().await {
            let tip = client.get_base_tip().await?;
            (self.on_progress)(DepositProgress::Credited { tip });
            return Ok(Some(()));
        }
        // Operators that have stopped import nothing. A posted operation forces the import.
        if confirmation_count > parameters.confirmations + parameters.fronting_timeout
            && self.overdue_time.get_or_insert_with(Instant::now).elapsed() >= IMPORT_GRACE_PERIOD
        {
            for registration in &mut self.registrations {
                registration.advance(self.wallet, tip).await?;
            }
        }
        Ok(None)
    }

    /// One node is enough to say "not yet", so one is asked first.
    async fn is_credited(&self) -> Result<bool, ClientError> {
        let vote_count = self.wallet.client.get_honest_threshold();
        Ok(self.read_credit(1).await? && self.read_credit(vote_count).await?)
    }

    /// The vaults of one transaction are credited together.
    async fn read_credit(&self, vote_count: usize) -> Result<bool, ClientError> {
        let vault = &self.deposit.response.certificates[0].vault;
        let ask = |node: NodeClient| async move {
            let status = node.call(&route::GET_VAULT, &[&vault.index], &()).await?;
            Ok(status.vault == *vault && status.state != VaultState::Registered)
        };
        let client = &self.wallet.client;
        Poll::for_single_pass(client, vote_count).run(client, ask, bool::eq).await
    }

    /// Raises the fee through a child, because another txid would have no presigned graph.
    async fn raise_fee(&mut self, tip: BaseHeight) -> Result<(), ClientError> {
        if tip < self.next_bump_height {
            return Ok(());
        }
        let client = &self.wallet.client;
        let base = client.get_base_client();
        self.wallet.broadcast_deposit(&self.transaction).await?;
        self.next_bump_height = tip.add_blocks(FEE_BUMP_BLOCKS);
        let (txid, vout) =
            (self.transaction.compute_txid(), self.deposit.response.certificates.len() as u32);
        let amount = self.deposit.terms.change_amount;
        let change =
            Coin { outpoint: OutPoint { txid, vout }, amount: amount.to_bitcoin(), height: None };
        let quote = client.quote_base_fee().await?;
        let fee = quote.saturating_add(quote);
        // Without enough change, or a higher fee than the last child's, the deposit just waits.
        if let Ok(child) =
            fund_transaction(&self.wallet.keys.payout, &[change], Vec::new(), fee.to_bitcoin())
            && base.broadcast(&child.transaction).await.is_ok()
        {
            (self.on_progress)(DepositProgress::FeeBumped { fee });
        }
        Ok(())
    }
}
