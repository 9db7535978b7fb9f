//! Follows a withdrawal on the base ledger, and forces the exit if no Payout confirms.

use std::fmt::Arguments;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tovana_keys::{ToBitcoin as _, ToProtocol as _, format_base_address};
use tovana_protocol::base::Txid;
use tovana_protocol::{BaseHeight, Operation};

use super::Wallet;
use super::posting::Posting;
use super::validity::Validity;
use super::withdrawal::{PendingWithdrawal, WithdrawalProgress};
use crate::ClientError;
use crate::api::{ApiError, ErrorCode};
use crate::base_ledger::{PollTimer, count_confirmations};

/// A watcher that does not answer may be the honest one. The others end a withdrawal without it
/// only after this many checks in a row, and only if it has no live lease.
const MAX_INCOMPLETE_CHECKS: u32 = 4;

/// In era 1, a posted operation fails if its predecessor is not before it on the base ledger. So
/// withdrawals that the operators have not ordered are posted one after another.
pub(super) struct PostingOrder {
    postable_index: AtomicUsize,
    /// The first withdrawal that has failed and left its nonce unused.
    gap_index: AtomicUsize,
}

#[derive(Clone, Copy)]
pub(super) struct PostingTurn<'a> {
    pub index: usize,
    pub order: &'a PostingOrder,
}

impl Default for PostingOrder {
    fn default() -> Self {
        Self { postable_index: 0.into(), gap_index: usize::MAX.into() }
    }
}

impl PostingTurn<'_> {
    pub fn pass_on(self) {
        self.order.postable_index.fetch_max(self.index + 1, Ordering::Relaxed);
    }

    pub fn record_result(self, result: &Result<Txid, ClientError>) {
        match result {
            Err(ClientError::Refused(refusal)) if !refusal.code.is_nonce_used() => {
                self.order.gap_index.fetch_min(self.index, Ordering::Relaxed);
            }
            _ => self.pass_on(),
        }
    }

    fn is_due(self) -> bool {
        self.index <= self.order.postable_index.load(Ordering::Relaxed)
    }

    fn is_blocked(self) -> bool {
        self.index > self.order.gap_index.load(Ordering::Relaxed)
    }
}

pub(super) struct WithdrawalTracker<'a> {
    wallet: &'a Wallet,
    pending: &'a PendingWithdrawal,
    on_progress: &'a (dyn Fn(WithdrawalProgress) + Sync),
    turn: PostingTurn<'a>,
    posting: Option<Posting>,
    /// It doubles with each repost, because a lying watcher can deny every post, and each has a fee.
    repost_delay_blocks: u32,
    last_payment: Option<(Txid, u32)>,
    next_check_height: BaseHeight,
    /// The consecutive checks in which every answer was a failure.
    failed_check_count: u32,
}

impl<'a> WithdrawalTracker<'a> {
    pub fn new(
        wallet: &'a Wallet,
        pending: &'a PendingWithdrawal,
        on_progress: &'a (dyn Fn(WithdrawalProgress) + Sync),
        turn: PostingTurn<'a>,
    ) -> Self {
        let next_check_height = BaseHeight(0);
        Self {
            wallet,
            pending,
            on_progress,
            turn,
            posting: None,
            repost_delay_blocks: 0,
            last_payment: None,
            next_check_height,
            failed_check_count: 0,
        }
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
        if self.turn.is_blocked() && self.depends_on_nonce() {
            return Err(ClientError::Blocked { nonce: self.pending.nonce });
        }
        let client = &self.wallet.client;
        let connector = self.pending.withdrawal.connector.outpoint;
        // In this order, a reorg in between cannot overstate the confirmations.
        let tip = client.get_base_tip().await?;
        if let Some(spend) = client.get_spend(connector.to_bitcoin()).await? {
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
    /// payment or an equal one. Only one of the two withdrawals executes.
    async fn check_payment(&self, txid: Txid) -> Result<Option<Txid>, ClientError> {
        let base = self.wallet.client.get_base_client();
        let Some(payout) = base.get_transaction(txid.to_bitcoin()).await? else { return Ok(None) };
        let withdrawal = &self.pending.withdrawal;
        let connector = withdrawal.connector.outpoint.to_bitcoin();
        // The signature covers the payment.
        let input = payout.input.iter().find(|input| input.previous_output == connector);
        let signature = input.and_then(|input| input.witness.nth(0)).unwrap_or_default();
        if !signature.starts_with(&withdrawal.connector_signature.0) {
            return Err(self.report_other_payout());
        }
        Ok(Some(txid))
    }

    fn depends_on_nonce(&self) -> bool {
        !self.wallet.client.get_rules().identifies_withdrawals_by_connector()
    }

    fn report_superseded(&self) -> ClientError {
        let nonce = self.pending.nonce;
        build_refusal(
            ErrorCode::NonceUsed,
            format_args!("another operation has used nonce {nonce}"),
        )
    }

    /// The paid withdrawal may be the same command's, from before a restore. A retry would pay twice.
    fn report_other_payout(&self) -> ClientError {
        let nonce = self.pending.nonce;
        let message = format_args!(
            "another operation has used nonce {nonce}: a paid withdrawal, which may be the same \
             payment from another directory; check the destination's coins before repeating this one"
        );
        build_refusal(ErrorCode::NonceUsed, message)
    }

    async fn force_exit(&mut self, tip: BaseHeight) -> Result<(), ClientError> {
        if self.pending.is_watch_only {
            self.turn.pass_on();
        } else if self.turn.is_due() || !self.depends_on_nonce() {
            let posting = self.posting.get_or_insert_with(|| {
                (self.on_progress)(WithdrawalProgress::Escalating { tip });
                Posting::new(self.wallet.sign_withdrawal(self.pending).into())
            });
            if let Some(txid) = posting.advance(self.wallet, tip).await? {
                (self.on_progress)(WithdrawalProgress::Posted { txid: txid.to_protocol() });
            }
            if posting.height.is_some() {
                self.turn.pass_on();
            }
        }
        if tip < self.next_check_height {
            return Ok(());
        }
        self.next_check_height =
            tip.add_blocks(self.wallet.client.get_parameters().fronting_timeout);
        self.check_validity(tip).await
    }

    /// Fails once no watcher says that the withdrawal can still be paid. After a false failure the
    /// user would withdraw again, and pay twice.
    async fn check_validity(&mut self, tip: BaseHeight) -> Result<(), ClientError> {
        let Ok(report) = self.wallet.read_validity(self.pending).await else { return Ok(()) };
        let deadline = self.pending.withdrawal.connector_deadline;
        let may_be_logged = !self.depends_on_nonce() && report.logged_height < Some(deadline);
        let mut results = Vec::new();
        for &(validity, imported) in &report.answers {
            match self.apply_answer(validity, imported, tip, may_be_logged).await {
                Err(error) if error.is_transient() => return Err(error),
                result => results.push(result),
            }
        }
        let result = results.into_iter().reduce(Result::or).unwrap_or(Ok(()));
        self.failed_check_count = if result.is_err() { self.failed_check_count + 1 } else { 0 };
        if !report.is_complete && self.failed_check_count < MAX_INCOMPLETE_CHECKS {
            Ok(())
        } else if self.wallet.has_honest_answer(&report).await {
            result
        } else if tip >= deadline || self.has_lost_nonce().await {
            // No further post can execute, so waiting would only block the account's other exits.
            Err(ClientError::UnconfirmedFailure { nonce: self.pending.nonce })
        } else {
            Ok(())
        }
    }

    /// Whether a receipt of era 1 shows that the account has signed the nonce into another operation.
    async fn has_lost_nonce(&self) -> bool {
        if !self.depends_on_nonce() {
            return false;
        }
        let client = self.wallet.client.clone().with_timeout(Duration::ZERO);
        let read = client.find_certified_action(self.wallet.get_address(), self.pending.nonce);
        let Some(Operation::Signed(signed)) = read.await.ok().flatten().map(|it| it.operation)
        else {
            return false;
        };
        let connector = signed.action.get_withdrawal().map(|withdrawal| &withdrawal.connector);
        connector != Some(&self.pending.withdrawal.connector)
            && signed.verify_signature(client.get_network_id())
    }

    async fn apply_answer(
        &mut self,
        validity: Validity,
        imported: BaseHeight,
        tip: BaseHeight,
        may_be_logged: bool,
    ) -> Result<(), ClientError> {
        let PendingWithdrawal { nonce, ref withdrawal, .. } = *self.pending;
        let deadline = withdrawal.connector_deadline;
        let posted_height = self.posting.as_ref().and_then(|posting| posting.height);
        let has_post_failed = posted_height.is_some_and(|height| height < imported);
        let is_repost_due =
            posted_height.is_some_and(|height| tip >= height.add_blocks(self.repost_delay_blocks));
        match validity {
            Validity::Pending => Ok(()),
            Validity::Superseded => Err(self.report_superseded()),
            Validity::Refunded => Err(ClientError::Refunded { nonce }),
            // If this connector is unspent, the paid withdrawal is another with the same nonce.
            Validity::Paid => {
                let connector = withdrawal.connector.outpoint.to_bitcoin();
                let spend = self.wallet.client.get_spend(connector).await?;
                spend.map(drop).ok_or_else(|| self.report_other_payout())
            }
            Validity::Closed => {
                let connector = withdrawal.connector.outpoint.to_bitcoin();
                let spend = self.wallet.client.get_spend(connector).await?;
                spend.map(drop).ok_or(ClientError::Refunded { nonce })
            }
            Validity::KeyUsed => Err(build_refusal(
                ErrorCode::DuplicatePayment,
                format_args!("another command has used the withdrawal's idempotency key"),
            )),
            Validity::LockTaken => Err(ClientError::Refused(build_lock_error(self.pending))),
            Validity::TooLarge => Err(build_refusal(
                ErrorCode::InvalidAmount,
                format_args!(
                    "the network upgraded before the withdrawal of {} executed, and that amount exceeds max_vault_amount; \
                     nothing was debited, and a new withdrawal is split into parts",
                    withdrawal.amount
                ),
            )),
            _ if imported.min(tip) >= deadline && may_be_logged => {
                Err(ClientError::DeadlinePassed { deadline })
            }
            _ if imported.min(tip) >= deadline => Err(build_refusal(
                ErrorCode::InvalidOperation,
                format_args!("the withdrawal expired unexecuted at base height {deadline}"),
            )),
            Validity::Unfunded if has_post_failed => Err(build_refusal(
                ErrorCode::InsufficientBalance,
                format_args!("the balance did not cover the exit with nonce {nonce}"),
            )),
            Validity::Executable if has_post_failed && is_repost_due => {
                let fronting_timeout = self.wallet.client.get_parameters().fronting_timeout;
                self.repost_delay_blocks =
                    self.repost_delay_blocks.saturating_mul(2).saturating_add(fronting_timeout);
                self.posting = None;
                Ok(())
            }
            Validity::Queued | Validity::Executable | Validity::Unfunded => Ok(()),
        }
    }
}

fn build_refusal(code: ErrorCode, message: Arguments) -> ClientError {
    ClientError::Refused(ApiError::new(code, message))
}

pub(super) fn build_lock_error(pending: &PendingWithdrawal) -> ApiError {
    let message = format_args!(
        "the withdrawal of {} to {} was not made, because another command has meanwhile withdrawn an \
         equal row, or other rows under its idempotency key",
        pending.withdrawal.amount,
        format_base_address(pending.withdrawal.destination)
    );
    ApiError::new(ErrorCode::IdempotencyKeyReused, message)
}
