//! Follows a withdrawal on the base ledger, and forces the exit if no Payout confirms.

use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::Txid;

use super::Wallet;
use super::posting::Posting;
use super::withdrawal::{PendingWithdrawal, Validity, WithdrawalProgress};
use crate::ClientError;
use crate::api::{ApiError, ErrorCode};
use crate::base_ledger::{PollTimer, count_confirmations};

pub(super) struct WithdrawalTracker<'a> {
    wallet: &'a Wallet,
    pending: &'a PendingWithdrawal,
    on_progress: &'a (dyn Fn(WithdrawalProgress) + Sync),
    posting: Option<Posting>,
    last_payment: Option<(Txid, u32)>,
    next_check_height: BaseHeight,
}

impl<'a> WithdrawalTracker<'a> {
    pub fn new(
        wallet: &'a Wallet,
        pending: &'a PendingWithdrawal,
        on_progress: &'a (dyn Fn(WithdrawalProgress) + Sync),
    ) -> Self {
        let next_check_height = BaseHeight(0);
        Self { wallet, pending, on_progress, posting: None, last_payment: None, next_check_height }
    }

    /// Returns the txid of the final Payout.
    pub async fn wait_for_payout(mut self) -> Result<Txid, ClientError> {
        let timer = PollTimer::start(&self.wallet.client);
        loop {
            if let Some(txid) = timer.finish_poll(self.poll_payout().await).await? {
                return Ok(txid);
            }
        }
    }

    async fn poll_payout(&mut self) -> Result<Option<Txid>, ClientError> {
        let client = &self.wallet.client;
        let connector = self.pending.withdrawal.connector.outpoint;
        let spend = client.get_base_client().get_spend(connector.to_bitcoin()).await?;
        let tip = client.get_base_tip().await?;
        if let Some(spend) = spend {
            let required_count = client.get_parameters().confirmations;
            let confirmation_count = spend
                .height
                .map_or(0, |height| count_confirmations(height, tip).min(required_count));
            let txid = spend.txid.to_protocol();
            if self.last_payment.replace((txid, confirmation_count))
                != Some((txid, confirmation_count))
            {
                (self.on_progress)(WithdrawalProgress::Paid { txid, confirmation_count });
            }
            if confirmation_count == required_count {
                return self.check_payment(txid).await;
            }
            if confirmation_count > 0 {
                return Ok(None);
            }
        }
        let fronting_timeout = client.get_parameters().fronting_timeout;
        if self.pending.is_forced || tip >= self.pending.signed_height.add_blocks(fronting_timeout)
        {
            self.force_exit(tip).await?;
        }
        Ok(None)
    }

    /// A copy of the wallet may have signed the same spare, under the same nonce, into another
    /// payment. Only one of the two withdrawals executes.
    async fn check_payment(&self, txid: Txid) -> Result<Option<Txid>, ClientError> {
        let base = self.wallet.client.get_base_client();
        let Some(payout) = base.get_transaction(txid.to_bitcoin()).await? else { return Ok(None) };
        let (payout, withdrawal) = (payout.to_protocol(), &self.pending.withdrawal);
        let mut payments = payout.inputs.iter().zip(&payout.outputs);
        let payment =
            payments.find(|(input, _)| input.previous_output == withdrawal.connector.outpoint);
        if payment.map(|(_, output)| output) != withdrawal.build_payment().as_ref() {
            return Err(self.report_superseded());
        }
        Ok(Some(txid))
    }

    fn report_superseded(&self) -> ClientError {
        let message = format_args!("another operation has used nonce {}", self.pending.nonce);
        ClientError::Refused(ApiError::new(ErrorCode::NonceUsed, message))
    }

    async fn force_exit(&mut self, tip: BaseHeight) -> Result<(), ClientError> {
        let posting = self.posting.get_or_insert_with(|| {
            (self.on_progress)(WithdrawalProgress::Escalating { tip });
            Posting::new(self.wallet.sign_withdrawal(self.pending).into())
        });
        if let Some(txid) = posting.advance(self.wallet, tip).await? {
            (self.on_progress)(WithdrawalProgress::Posted { txid: txid.to_protocol() });
        }
        if tip < self.next_check_height {
            return Ok(());
        }
        self.next_check_height =
            tip.add_blocks(self.wallet.client.get_parameters().fronting_timeout);
        let nonce = self.pending.nonce;
        match self.wallet.read_validity(self.pending).await {
            Ok(Validity::Superseded) => Err(self.report_superseded()),
            Ok(Validity::Refunded) => Err(ClientError::Refunded { nonce }),
            _ => Ok(()),
        }
    }
}
