//! Withdrawals: from a side balance to a base payment.
//!
//! The wallet signs a spend of a final connector into the payment, and submits the operation
//! to the operators. If no Payout confirms within `fronting_timeout`, it has the same operation
//! posted on the base ledger. The payment itself is observed on the base ledger alone.

use futures::future::{join_all, pending, ready, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{
    Action, Amount, BaseHeight, Digest, Operation, Payment, PaymentIdentity, PaymentKind, Receipt,
    Signature, SignedAction, Withdrawal, encode,
};

use super::validity::Validity;
use super::withdrawal_tracker::{PostingOrder, PostingTurn, WithdrawalTracker, build_lock_error};
use super::{FinalConnector, KeyLock, PaymentLabel, SpareConnector, Wallet, WithdrawalRow};
use crate::api::{Account, ApiError, ErrorCode, MAX_LISTED_WITHDRAWALS, UnpaidWithdrawal, route};
use crate::directory::compute_retry_delay;
use crate::{ClientError, NodeClient};

/// What the operators say to a submitted withdrawal.
type Answer = Result<Receipt, ApiError>;
/// A withdrawal, and the sender of its answer until it has one.
type Submitted = (SignedAction, Option<oneshot::Sender<Answer>>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingWithdrawal {
    pub nonce: u64,
    pub withdrawal: Withdrawal,
    /// The base tip at signing, from which `fronting_timeout` counts.
    pub signed_height: BaseHeight,
    /// Whether to skip the operators, and post on the base ledger at once.
    pub is_forced: bool,
    /// Whether only a node's word says that these terms are the wallet's. They are never signed.
    #[serde(default)]
    pub is_watch_only: bool,
    #[serde(default)]
    pub label: PaymentLabel,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock: Option<KeyLock>,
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

impl PendingWithdrawal {
    pub fn get_row(&self) -> WithdrawalRow {
        let Withdrawal { destination, amount, .. } = self.withdrawal;
        WithdrawalRow { destination, amount, label: self.label.clone() }
    }

    /// Under era 2 it is always a `Pay`, because a used nonce cancels a `Withdraw`.
    pub(super) fn build_action(&self, has_payment_identities: bool) -> Action {
        let (withdrawal, label) = (Box::new(self.withdrawal.clone()), &self.label);
        if !has_payment_identities && *label == PaymentLabel::default() {
            return Action::Withdraw(withdrawal);
        }
        let identity = match self.lock {
            Some(KeyLock { key: lock, owner }) => {
                let key = label.key.map_or(Digest::ZERO, |key| key.0);
                PaymentIdentity::Locked { key, lock: lock.0, owner }
            }
            None => label.get_withdrawal_identity(),
        };
        let reference = label.reference.clone();
        Action::Pay(Payment { identity, reference, kind: PaymentKind::Withdraw(withdrawal) }.into())
    }
}

impl Wallet {
    /// Withdraws at the quoted fee, and returns the final Payout. An amount above the ledger's limit
    /// is paid in parts, and the result is the Payout of the last.
    pub async fn withdraw(
        &mut self,
        destination: OutputKey,
        amount: Amount,
        mut on_progress: impl FnMut(WithdrawalProgress) + Send,
    ) -> Result<Txid, ClientError> {
        let row = WithdrawalRow { destination, amount, label: PaymentLabel::default() };
        let rows = self.client.split_withdrawals(&[row])?;
        let fee = self.client.quote_row_fee(&rows).await?;
        let account = self.refresh_account().await?;
        self.check_withdrawals(&account, &rows, fee).await?;
        let spares: Vec<_> = rows.iter().map(|_| SpareConnector::generate(account.nonce)).collect();
        let connectors = self.obtain_connectors(&spares, &rows, fee).await?;
        let withdrawals = self.sign_rows(&rows, connectors, fee, account.nonce).await?;
        let results = self.complete_withdrawals(&withdrawals, |_, it| on_progress(it)).await;
        let txids: Vec<_> = results.into_iter().collect::<Result<_, _>>()?;
        // An exit of era 2 may have left its nonce unused.
        if !self.client.get_rules().identifies_withdrawals_by_connector() {
            self.advance_nonce(account.nonce + 1);
        }
        Ok(txids[txids.len() - 1])
    }

    /// Signs one of `connectors` into each of `rows`, with consecutive nonces.
    pub async fn sign_rows(
        &self,
        rows: &[WithdrawalRow],
        connectors: Vec<FinalConnector>,
        fee: Amount,
        first_nonce: u64,
    ) -> Result<Vec<PendingWithdrawal>, ClientError> {
        let tip = self.client.get_base_tip().await?;
        let sign_row = |((row, connector), nonce): ((&WithdrawalRow, _), _)| {
            let pending =
                self.sign_connector(connector, row.destination, row.amount, fee, nonce, tip)?;
            Ok(PendingWithdrawal { label: row.label.clone(), ..pending })
        };
        rows.iter().zip(connectors).zip(first_nonce..).map(sign_row).collect()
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
        let account = self.refresh_account().await?;
        let row = WithdrawalRow { destination, amount, label: PaymentLabel::default() };
        self.check_withdrawals(&account, &[row], fee).await?;
        let spare = spare.filter(|spare| spare.is_usable_at(account.nonce));
        let spare = spare.unwrap_or_else(|| SpareConnector::generate(account.nonce));
        let connector = self.obtain_connector_within(&spare, amount.max(fee)).await?;
        let tip = self.client.get_base_tip().await?;
        self.sign_connector(connector, destination, amount, fee, account.nonce, tip)
    }

    /// Checks that `account` can withdraw each of `rows` for `fee`, and returns the total debit.
    pub async fn check_withdrawals(
        &self,
        account: &Account,
        rows: &[WithdrawalRow],
        fee: Amount,
    ) -> Result<Amount, ClientError> {
        rows.iter().try_for_each(|row| tovana_keys::check_destination(row.destination))?;
        let limit = self.client.get_rules().get_max_withdrawal_amount(self.client.get_parameters());
        let add_debit = |total: Amount, &WithdrawalRow { amount, ref label, .. }| {
            let total = Amount::checked_sum([
                total,
                amount,
                self.client.compute_withdrawal_fee(fee, label),
            ]);
            let total = total.filter(|_| (Amount(1)..=limit).contains(&amount));
            total.ok_or(ClientError::InvalidAmount(amount))
        };
        let total = rows.iter().try_fold(Amount::ZERO, add_debit)?;
        let minimum = self.client.get_parameters().min_withdrawal_fee;
        if fee < minimum {
            return Err(ClientError::FeeTooLow { fee, minimum });
        }
        self.check_balance(account, total).await.map(|()| total)
    }

    /// Signs `connector` into the payment. `tip` is the current base height.
    pub fn sign_connector(
        &self,
        FinalConnector { connector, key }: FinalConnector,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
        nonce: u64,
        tip: BaseHeight,
    ) -> Result<PendingWithdrawal, ClientError> {
        let mut withdrawal = Withdrawal {
            destination,
            amount,
            fee,
            connector,
            connector_deadline: tip.add_blocks(self.get_lifetime_blocks()),
            connector_signature: Signature([0; 64]),
        };
        let sighash = withdrawal.compute_sighash().ok_or(ClientError::InvalidAmount(amount))?;
        // The Payout's witness then shows whose withdrawal it pays, if a copied wallet shares the spare.
        withdrawal.connector_signature = key.sign_sighash_with_entropy(sighash, rand::random());
        let (is_forced, is_watch_only, label, lock) = Default::default();
        Ok(PendingWithdrawal {
            nonce,
            withdrawal,
            signed_height: tip,
            is_forced,
            is_watch_only,
            label,
            lock,
        })
    }

    /// Prepares to follow withdrawals from [`Client::list_unpaid_withdrawals`].
    ///
    /// [`Client::list_unpaid_withdrawals`]: crate::Client::list_unpaid_withdrawals
    pub async fn recover_withdrawals(
        &self,
        unpaid: Vec<UnpaidWithdrawal>,
    ) -> Result<Vec<PendingWithdrawal>, ClientError> {
        let signed_height = self.client.get_base_tip().await?;
        let recover = async |UnpaidWithdrawal { nonce, withdrawal }| {
            // Nodes could otherwise have the wallet sign a withdrawal to their own key.
            let receipt = self.client.find_certified_action(self.get_address(), nonce).await;
            let label = match receipt.ok().flatten().map(|receipt| receipt.operation) {
                Some(Operation::Signed(signed))
                    if signed.action.get_withdrawal() == Some(&withdrawal)
                        && signed.verify_signature(self.client.get_network_id()) =>
                {
                    Some((
                        PaymentLabel::from_action(&signed.action),
                        KeyLock::from_action(&signed.action),
                    ))
                }
                _ => None,
            };
            let (is_forced, is_watch_only, (label, lock)) =
                (false, label.is_none(), label.unwrap_or_default());
            PendingWithdrawal {
                nonce,
                withdrawal,
                signed_height,
                is_forced,
                is_watch_only,
                label,
                lock,
            }
        };
        Ok(join_all(unpaid.into_iter().map(recover)).await)
    }

    /// Like [`Self::recover_withdrawals`], for when every operator may lie. One watcher is enough
    /// for a withdrawal with the wallet's signature. Any other needs all watchers that answer.
    pub async fn recover_from_watchers(&self) -> Result<Vec<PendingWithdrawal>, ClientError> {
        let (watchers, address) = (self.client.restrict_to_watchers()?, self.get_address());
        let ask = |node: NodeClient| async move {
            node.call(&route::LIST_WITHDRAWALS, &[&address], &()).await
        };
        let mut lists = watchers.ask_watchers(ask).await?;
        if lists.is_empty() {
            lists.push(watchers.list_unpaid_withdrawals(address, 1).await?);
        }
        let mut unpaid = Vec::new();
        for listed in lists.iter().flat_map(|list| list.iter().take(MAX_LISTED_WITHDRAWALS)) {
            if !unpaid.contains(listed) {
                unpaid.push(listed.clone());
            }
        }
        unpaid.sort_by_key(|listed| listed.nonce);
        let mut recovered = self.recover_withdrawals(unpaid).await?;
        recovered.retain(|pending| {
            let listed =
                UnpaidWithdrawal { nonce: pending.nonce, withdrawal: pending.withdrawal.clone() };
            !pending.is_watch_only || lists.iter().all(|list| list.contains(&listed))
        });
        Ok(recovered)
    }

    pub fn sign_withdrawal(&self, pending: &PendingWithdrawal) -> SignedAction {
        self.sign_action(pending.nonce, pending.build_action(self.client.has_payment_identities()))
    }

    /// Submits the withdrawal, forces the exit if needed, and waits without limit until the
    /// Payout is final. Returns its txid.
    pub async fn complete_withdrawal(
        &self,
        pending: &PendingWithdrawal,
        mut on_progress: impl FnMut(WithdrawalProgress) + Send,
    ) -> Result<Txid, ClientError> {
        let withdrawals = std::slice::from_ref(pending);
        self.complete_withdrawals(withdrawals, |_, progress| on_progress(progress)).await.remove(0)
    }

    /// Like [`Self::complete_withdrawal`], for up to 4,096 `withdrawals` in order of nonce.
    /// `on_progress` also takes the nonce. A caller that stores withdrawals uses
    /// [`Self::renew_withdrawals`] and [`Self::follow_withdrawals`] instead.
    pub async fn complete_withdrawals(
        &self,
        withdrawals: &[PendingWithdrawal],
        on_progress: impl FnMut(u64, WithdrawalProgress) + Send,
    ) -> Vec<Result<Txid, ClientError>> {
        self.follow_withdrawals(&self.renew_withdrawals(withdrawals).await, on_progress).await
    }

    /// Extends the deadlines that are near. Store the result before following it: a later process
    /// would otherwise report a failure at the old deadline, while the new version can still execute.
    pub async fn renew_withdrawals(
        &self,
        withdrawals: &[PendingWithdrawal],
    ) -> Vec<PendingWithdrawal> {
        let ends = join_all(withdrawals.iter().map(|it| self.may_have_ended(it))).await;
        let rows = withdrawals.iter().zip(ends);
        // A copy of an expired withdrawal may have been reported as failed, and then made again.
        // That takes another debit. An exit's nonce may be ahead of the account's, so it shows none.
        let is_final = match rows.clone().filter(|row| row.1).map(|row| row.0.nonce).min() {
            Some(nonce) => self.has_debit_since(nonce).await.unwrap_or(true),
            None => false,
        };
        let renewals = Vec::from_iter(rows.map(|(pending, has_ended)| async move {
            if has_ended && (is_final || pending.is_forced) {
                pending.clone()
            } else {
                self.renew_deadline(pending).await
            }
        }));
        join_all(renewals).await
    }

    /// Whether the account has used `nonce`, or has made an exit since, which needs no nonce.
    async fn has_debit_since(&self, nonce: u64) -> Result<bool, ClientError> {
        Ok(!self.client.list_posted_exits(self.get_address()).await?.is_empty()
            || self.client.get_unproved_account(self.get_address()).await?.nonce > nonce
            || !self.list_executed_withdrawals(nonce).await?.is_empty())
    }

    /// Whether the log of era 2 may have passed the deadline of `pending` without executing it.
    async fn may_have_ended(&self, pending: &PendingWithdrawal) -> bool {
        let deadline = pending.withdrawal.connector_deadline;
        self.client.get_rules().identifies_withdrawals_by_connector()
            && !self.client.get_base_tip().await.is_ok_and(|tip| tip < deadline)
            && !self.read_validity(pending).await.is_ok_and(|report| {
                report.logged_height.is_some_and(|height| height < deadline)
                    || report.is_unanimous(&[Validity::Pending, Validity::Closed])
            })
    }

    /// Like [`Self::complete_withdrawals`], but signs only the given deadlines.
    pub async fn follow_withdrawals(
        &self,
        withdrawals: &[PendingWithdrawal],
        on_progress: impl FnMut(u64, WithdrawalProgress) + Send,
    ) -> Vec<Result<Txid, ClientError>> {
        let results = self.follow_withdrawals_unless(withdrawals, on_progress, || ready(false));
        results.await.expect("no withdrawal counts as a repeat")
    }

    /// Like [`Self::follow_withdrawals`]. The operation that takes a withdrawal's nonce may be
    /// another device's payment of the same row. So this calls `has_repeat` before it signs with a
    /// new nonce, and returns `None` if that is `true`.
    pub async fn follow_withdrawals_unless<Check: Future<Output = bool>>(
        &self,
        withdrawals: &[PendingWithdrawal],
        on_progress: impl FnMut(u64, WithdrawalProgress) + Send,
        has_repeat: impl Fn() -> Check,
    ) -> Option<Vec<Result<Txid, ClientError>>> {
        let (on_progress, order) = (&Mutex::new(on_progress), &PostingOrder::default());
        let (mut submitted, mut payouts) = (Vec::new(), Vec::new());
        for (index, pending) in withdrawals.iter().enumerate() {
            let (sender, answer) = oneshot::channel();
            if !pending.is_forced && !pending.is_watch_only {
                submitted.push((self.sign_withdrawal(pending), Some(sender)));
            }
            payouts.push(async move {
                let on_progress = |progress| on_progress.lock()(pending.nonce, progress);
                let turn = PostingTurn { index, order };
                let tracker = WithdrawalTracker::new(self, pending, &on_progress, turn);
                let result = tokio::select! {
                    result = tracker.wait_for_payout() => result,
                    Some(refusal) = self.receive_answer(pending, answer, &on_progress, turn) => {
                        Err(ClientError::Refused(refusal))
                    }
                };
                turn.record_result(&result);
                match result {
                    Err(error) => Err(self.classify_failure(pending, error).await),
                    result => result,
                }
            });
        }
        tokio::select! {
            results = join_all(payouts) => Some(results),
            () = self.submit_withdrawals(submitted, has_repeat) => None,
        }
    }

    /// A forced exit executes up to `inclusion_timeout` later, and must not have expired.
    fn get_lifetime_blocks(&self) -> u32 {
        self.client.get_parameters().inclusion_timeout.saturating_mul(2)
    }

    /// Extends the deadline of a withdrawal that is resumed long after its signature. The nonce,
    /// connector and payment stay, so at most one of the two versions executes.
    async fn renew_deadline(&self, pending: &PendingWithdrawal) -> PendingWithdrawal {
        let (mut pending, lifetime) = (pending.clone(), self.get_lifetime_blocks());
        // No nonce cancels an unfunded withdrawal of era 2, so it has to expire.
        let unrenewed: &[_] = match self.client.get_rules().identifies_withdrawals_by_connector() {
            true => &[Validity::Pending, Validity::Unfunded],
            false => &[Validity::Pending],
        };
        if !pending.is_watch_only
            && let Ok(tip) = self.client.get_base_tip().await
            && pending.withdrawal.connector_deadline < tip.add_blocks(lifetime / 4 * 3)
            && !(self.read_validity(&pending).await)
                .is_ok_and(|report| report.is_unanimous(unrenewed))
        {
            pending.withdrawal.connector_deadline = tip.add_blocks(lifetime);
            pending.signed_height = tip;
        }
        pending
    }

    /// Under era 2, anyone can post a refused withdrawal once the balance covers it.
    async fn classify_failure(
        &self,
        pending: &PendingWithdrawal,
        error: ClientError,
    ) -> ClientError {
        let deadline = pending.withdrawal.connector_deadline;
        let may_execute = self.client.get_rules().identifies_withdrawals_by_connector()
            && error.get_code() == Some(ErrorCode::InsufficientBalance)
            && !self.has_expired(pending).await;
        if may_execute { ClientError::Unfunded { deadline } } else { error }
    }

    /// Whether the log has passed the deadline of `pending`, so that no route executes it any more.
    pub(super) async fn has_expired(&self, pending: &PendingWithdrawal) -> bool {
        let deadline = pending.withdrawal.connector_deadline;
        if self.client.get_base_tip().await.is_ok_and(|tip| tip >= deadline)
            && let Ok(report) = self.read_validity(pending).await
        {
            return report.logged_height >= Some(deadline) && self.has_honest_answer(&report).await;
        }
        false
    }

    /// Retries until `has_repeat` is `true`. Under era 2, a withdrawal that loses its nonce stays
    /// valid on the base ledger, so it is signed again with the same connector.
    async fn submit_withdrawals<Check: Future<Output = bool>>(
        &self,
        mut submitted: Vec<Submitted>,
        has_repeat: impl Fn() -> Check,
    ) {
        self.submit_batch(&mut submitted).await;
        let mut retry_count = 0;
        while submitted.iter().any(|(_, sender)| sender.is_some()) {
            retry_count += 1;
            tovana_platform::time::sleep(compute_retry_delay(retry_count)).await;
            if self.assign_new_nonces(&mut submitted).await.is_ok() {
                // In this order, the check covers every nonce below the new ones.
                if has_repeat().await {
                    return;
                }
                self.submit_batch(&mut submitted).await;
            }
        }
        pending().await
    }

    /// Takes the sender of each withdrawal that needs no new nonce. One submission keeps the nonces
    /// in order.
    async fn submit_batch(&self, submitted: &mut [Submitted]) {
        let accepts_new_nonce = self.client.get_rules().identifies_withdrawals_by_connector();
        let encoded =
            submitted.iter().map(|(action, _)| encode(&Operation::from(action.clone()))).collect();
        let mut submission = self.client.start_submission(encoded, self.client.generate_affinity());
        let mut has_gap = false;
        while !has_gap && let Some(resolutions) = submission.receive_resolutions().await {
            for (index, resolution) in resolutions {
                match &resolution {
                    Err(refusal) if accepts_new_nonce && refusal.code.is_nonce_used() => {
                        continue;
                    }
                    resolution => has_gap |= accepts_new_nonce && resolution.is_err(),
                }
                let (action, sender) = &mut submitted[index];
                let answer =
                    resolution.map(|inclusion| inclusion.into_receipt(action.clone().into()));
                // The receiver is gone if the withdrawal has been paid.
                let _ = sender.take().map(|sender| sender.send(answer).is_ok());
            }
        }
    }

    /// Keeps only the withdrawals that have no answer and have not executed.
    async fn assign_new_nonces(&self, submitted: &mut Vec<Submitted>) -> Result<(), ClientError> {
        submitted.retain(|(_, sender)| sender.is_some());
        let first_nonce = self.client.get_unproved_account(self.get_address()).await?.nonce;
        let reads = submitted.iter().map(|(signed, _)| self.has_executed(&signed.action));
        let mut results = try_join_all(reads).await?.into_iter();
        submitted.retain(|_| results.next() == Some(false));
        for ((signed, _), nonce) in submitted.iter_mut().zip(first_nonce..) {
            *signed = self.sign_action(nonce, signed.action.clone());
        }
        Ok(())
    }

    /// Whether the ledger of era 2 has debited the withdrawal in `action`, under any nonce.
    pub async fn has_executed(&self, action: &Action) -> Result<bool, ClientError> {
        let withdrawal = action.get_withdrawal().expect("only withdrawals are submitted");
        Ok(self.client.find_connector_nonce(self.get_address(), withdrawal).await?.is_some())
    }

    /// Returns the operators' refusal if every watcher confirms its reason. Any other refusal may
    /// be censorship, which the forced exit overcomes.
    async fn receive_answer(
        &self,
        pending: &PendingWithdrawal,
        answer: oneshot::Receiver<Answer>,
        on_progress: impl Fn(WithdrawalProgress),
        turn: PostingTurn<'_>,
    ) -> Option<ApiError> {
        match answer.await.ok()? {
            Ok(receipt) => {
                turn.pass_on();
                on_progress(WithdrawalProgress::Acknowledged { receipt: Box::new(receipt) });
                None
            }
            Err(refusal) => {
                let report = self.read_validity(pending).await.ok()?;
                // The code decides whether the failure is final, so the operators do not choose it.
                let refusal = if report.is_unanimous(&[Validity::LockTaken]) {
                    build_lock_error(pending)
                } else if self.client.has_payment_identities()
                    && report.answers.iter().any(|(validity, _)| *validity == Validity::Unfunded)
                {
                    ApiError { code: ErrorCode::InsufficientBalance, ..refusal }
                } else {
                    refusal
                };
                (report.is_complete && report.is_unanimous(&Validity::REFUSALS)).then_some(refusal)
            }
        }
    }
}
