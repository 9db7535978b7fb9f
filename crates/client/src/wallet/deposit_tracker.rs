//! Follows a deposit from its broadcast to its credit.

use std::time::Duration;

use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_platform::time::Instant;
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Parameters};

use super::Wallet;
use super::deposit::{DepositProgress, PendingDeposit, list_registrations};
use super::deposit_funding::Funding;
use super::posting::Posting;
use crate::api::{VaultState, route};
use crate::base_ledger::{PollTimer, count_confirmations};
use crate::poll::Poll;
use crate::{ClientError, NodeClient};

/// Keeps a short block interval from turning a busy moment into a base transaction per deposit.
const IMPORT_GRACE_PERIOD: Duration = Duration::from_secs(10);

pub(super) struct DepositTracker<'a, OnProgress> {
    wallet: &'a Wallet,
    deposit: &'a PendingDeposit,
    funding: Funding<'a>,
    on_progress: OnProgress,
    last_progress: Option<DepositProgress>,
    overdue_time: Option<Instant>,
    registrations: Vec<Posting>,
}

impl<'a, OnProgress: FnMut(DepositProgress)> DepositTracker<'a, OnProgress> {
    pub fn new(
        wallet: &'a Wallet,
        deposit: &'a PendingDeposit,
        on_progress: OnProgress,
    ) -> Result<Self, ClientError> {
        Ok(Self {
            wallet,
            deposit,
            funding: Funding::new(wallet, deposit)?,
            on_progress,
            last_progress: None,
            overdue_time: None,
            registrations: list_registrations(&deposit.response).map(Posting::new).collect(),
        })
    }

    pub async fn wait_for_credit(mut self) -> Result<(), ClientError> {
        let timer = PollTimer::start(&self.wallet.client);
        while timer.finish_poll(self.poll_credit().await).await?.is_none() {}
        Ok(())
    }

    async fn poll_credit(&mut self) -> Result<Option<()>, ClientError> {
        let client = &self.wallet.client;
        // In this order, a reorg in between cannot overstate the confirmations.
        let (tip, txid) = (client.get_base_tip().await?, self.funding.transaction.compute_txid());
        let Some(height) = client.get_base_client().get_confirmation_height(txid).await? else {
            if let Some(progress) = self.funding.advance(tip).await? {
                self.report_change(progress);
            }
            return Ok(None);
        };
        let parameters = client.get_parameters();
        let confirmation_count = count_confirmations(height, tip);
        self.report_change(DepositProgress::Confirmed {
            confirmation_count: confirmation_count.min(parameters.confirmations),
        });
        if confirmation_count >= parameters.confirmations
            && let Ok(true) = self.is_credited().await
        {
            let tip = client.get_base_tip().await?;
            (self.on_progress)(DepositProgress::Credited { tip });
            return Ok(Some(()));
        }
        // Operators that have stopped import nothing. A posted operation forces the import.
        if is_import_overdue(confirmation_count, parameters)
            && self.overdue_time.get_or_insert_with(Instant::now).elapsed() >= IMPORT_GRACE_PERIOD
        {
            for registration in &mut self.registrations {
                registration.advance(self.wallet, tip).await?;
            }
        }
        Ok(None)
    }

    fn report_change(&mut self, progress: DepositProgress) {
        if self.last_progress.replace(progress.clone()).as_ref() != Some(&progress) {
            (self.on_progress)(progress);
        }
    }

    /// One node is enough to say "not yet", so one is asked first.
    async fn is_credited(&self) -> Result<bool, ClientError> {
        let vote_count = self.wallet.client.get_honest_threshold();
        if let Some(height) = self.find_sweep_height().await? {
            let ask = |node: NodeClient| async move {
                Ok(node.call(&route::GET_TOTALS, &[], &()).await?.base_height >= height)
            };
            let client = &self.wallet.client;
            return Poll::for_single_pass(client, vote_count).run(client, ask, bool::eq).await;
        }
        Ok(self.read_credit(1).await? && self.read_credit(vote_count).await?)
    }

    /// Returns the last block with a sweep of the deposit's vaults, if an upgrade has swept all of
    /// them. A sweep credits a vault that the ledger never registered, under another index.
    async fn find_sweep_height(&self) -> Result<Option<BaseHeight>, ClientError> {
        let (client, mut last_height) = (&self.wallet.client, None);
        for vault in self.deposit.list_vaults() {
            let Some(spend) = client.get_spend(vault.outpoint.to_bitcoin()).await? else {
                return Ok(None);
            };
            let spender = client.get_base_client().get_transaction(spend.txid).await?;
            let tag = spender.and_then(|spender| Tag::from_transaction(&spender.to_protocol()));
            let (Some(Tag::Sweep { .. }), Some(height)) = (tag, spend.height) else {
                return Ok(None);
            };
            last_height = last_height.max(Some(height));
        }
        Ok(last_height)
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
}

fn is_import_overdue(confirmation_count: u32, parameters: &Parameters) -> bool {
    confirmation_count > parameters.confirmations + parameters.fronting_timeout
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_have_the_whole_fronting_timeout_to_import_a_final_deposit() {
        let is_overdue = |count| is_import_overdue(count, &Parameters::default());
        assert_eq!([6, 16, 17].map(is_overdue), [false, false, true]);
    }
}
