//! The steps of a withdrawal, between which Python stores it. A row above the ledger's limit is
//! paid in several *parts*.

use std::collections::HashSet;
use std::mem::take;

use futures::{StreamExt as _, TryStreamExt as _, stream};
use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tovana_client::api::{ApiError, ErrorCode, UnpaidWithdrawal, WithdrawalState};
use tovana_client::{
    ClientError, FinalConnector, IdempotencyKey, PaymentLabel, PendingWithdrawal, RowOutcome,
    RunIdentity, SpareConnector, Wallet, WithdrawalLocks, WithdrawalRow, WithdrawalRun,
};
use tovana_keys::{format_base_address, parse_base_address};
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, Operation, Withdrawal, encode};

use crate::error::{Error, Failure, Result};
use crate::runtime::ProgressSender;

const CONCURRENT_READ_COUNT: usize = 16;

/// Withdrawals whose connectors are final. Nothing is signed yet.
#[pyclass(module = "tovana._native")]
#[derive(Default)]
pub struct WithdrawalPlan {
    key: Option<IdempotencyKey>,
    /// Not split, and without keys.
    requested_rows: Vec<WithdrawalRow>,
    /// Each part, with its state if the ledger has a record of its idempotency key.
    rows: Vec<(WithdrawalRow, Option<PartState>)>,
    connectors: Vec<FinalConnector>,
    fee: Amount,
}

#[derive(Serialize, Deserialize)]
pub struct Part {
    destination: String,
    amount: Amount,
    reference: String,
    /// Absent in era 1, and in the records of older releases.
    #[serde(default)]
    key: Option<IdempotencyKey>,
    state: PartState,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PartState {
    Pending(Box<PendingWithdrawal>),
    /// The txid is unknown for another device's forced exit.
    Paid(Option<Txid>),
    /// It can never be paid.
    Failed(Failure),
    /// The last attempt failed, and it may still be paid.
    Unresolved(Box<PendingWithdrawal>, Failure),
    /// It cannot execute with its lock. [`replace_lost_locks`] ends this state.
    #[serde(skip)]
    LockLost(Box<PendingWithdrawal>),
}

impl Part {
    fn build_row(&self) -> Option<WithdrawalRow> {
        let label = PaymentLabel { reference: self.reference.clone(), key: Some(self.key?) };
        let destination = parse_base_address(&self.destination).ok()?;
        Some(WithdrawalRow { destination, amount: self.amount, label })
    }

    fn get_pending(&self) -> Option<&PendingWithdrawal> {
        match &self.state {
            PartState::Pending(pending) | PartState::Unresolved(pending, _) => Some(pending),
            PartState::Paid(_) | PartState::Failed(_) | PartState::LockLost(_) => None,
        }
    }
}

impl WithdrawalPlan {
    pub async fn prepare(
        wallet: &Wallet,
        key: Option<IdempotencyKey>,
        requested_rows: Vec<WithdrawalRow>,
        fee: Option<Amount>,
    ) -> Result<Self> {
        let client = wallet.get_client();
        let mut plan = Self { key, requested_rows, ..Self::default() };
        let account = client.get_unproved_account(wallet.get_address()).await?;
        plan.read_states(wallet).await?;
        let due_rows = plan.list_due_rows();
        if due_rows.is_empty() {
            return Ok(plan);
        }
        let fee = client.select_withdrawal_fee(fee, &due_rows).await?;
        wallet.check_withdrawals(&account, &due_rows, fee).await?;
        let spares =
            Vec::from_iter(due_rows.iter().map(|_| SpareConnector::generate(account.nonce)));
        let connectors = wallet.obtain_connectors(&spares, &due_rows, fee).await?;
        Ok(Self { connectors, fee, ..plan })
    }

    /// Consumes the connectors, so that none is signed twice.
    pub async fn sign_parts(&mut self, wallet: &mut Wallet) -> Result<Vec<Part>> {
        // The balance may have fallen, and keys may have been used, during the wait for connectors.
        let account = wallet.refresh_account().await?;
        let locks = self.read_states(wallet).await?;
        let due_rows = self.list_due_rows();
        let Self { rows, connectors, fee, .. } = take(self);
        if due_rows.len() > connectors.len() {
            return Err(Error::new(
                "unavailable",
                "the records of the idempotency key have changed",
            ));
        }
        if !due_rows.is_empty() {
            wallet.check_withdrawals(&account, &due_rows, fee).await?;
        }
        let mut signed = wallet.sign_rows(&due_rows, connectors, fee, account.nonce).await?;
        locks.assign_locks(&mut signed);
        let mut new_states = signed.into_iter().map(|pending| PartState::Pending(pending.into()));
        let build_part = |(row, state): (WithdrawalRow, Option<PartState>)| Part {
            destination: format_base_address(row.destination),
            amount: row.amount,
            reference: row.label.reference,
            key: row.label.key,
            state: state.or_else(|| new_states.next()).expect("each due row has a connector"),
        };
        Ok(rows.into_iter().map(build_part).collect())
    }

    /// Call it after reading the account. The balance has then not been debited for a due row.
    async fn read_states(&mut self, wallet: &Wallet) -> Result<WithdrawalLocks> {
        let (client, mut rows) = (wallet.get_client(), self.requested_rows.clone());
        let locks = match self.key {
            Some(key) => {
                client.assign_withdrawal_keys(wallet.get_address(), key, &mut rows).await?
            }
            None => WithdrawalLocks::default(),
        };
        let parts = client.split_withdrawals(&rows)?;
        let reads = Vec::from_iter(parts.iter().map(|part| read_recorded_state(wallet, part)));
        let states: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        self.rows = parts.into_iter().zip(states).collect();
        Ok(locks)
    }

    fn list_due_rows(&self) -> Vec<WithdrawalRow> {
        self.rows.iter().filter(|(_, state)| state.is_none()).map(|(row, _)| row.clone()).collect()
    }
}

/// Waits, up to the client's timeout, until `parts` have used their nonces, so that the wallet's
/// next operation does not supersede them. [`complete_parts`] handles every failure.
pub async fn submit_parts(wallet: &mut Wallet, parts: &[Part]) {
    let pending: Vec<_> = parts.iter().filter_map(Part::get_pending).collect();
    let operations = pending.iter().map(|it| encode(&Operation::from(wallet.sign_withdrawal(it))));
    let affinity = rand::random::<u16>().into();
    let mut submission = wallet.get_client().start_submission(operations.collect(), affinity);
    while let Ok(Some(resolutions)) = submission.receive_within_timeout().await {
        for (index, resolution) in resolutions {
            if resolution.is_err() {
                return;
            }
            wallet.advance_nonce(pending[index].nonce.saturating_add(1));
        }
    }
}

/// Extends the deadlines that are near. The caller stores `parts` before [`complete_parts`].
pub async fn renew_parts(wallet: &Wallet, parts: &mut [Part]) {
    let withdrawals: Vec<_> = parts.iter().filter_map(Part::get_pending).cloned().collect();
    let unfinished = parts.iter_mut().filter_map(|part| match &mut part.state {
        PartState::Pending(pending) | PartState::Unresolved(pending, _) => Some(pending),
        PartState::Paid(_) | PartState::Failed(_) | PartState::LockLost(_) => None,
    });
    for (pending, renewed) in unfinished.zip(wallet.renew_withdrawals(&withdrawals).await) {
        **pending = renewed;
    }
}

/// Leaves a part in the state `Pending` if it has a new lock, or follows another host's withdrawal.
/// The caller stores `parts`, and calls this again.
pub async fn complete_parts(
    wallet: &Wallet,
    key: IdempotencyKey,
    parts: &mut [Part],
    is_resumed: bool,
    progress: ProgressSender,
) -> Result<()> {
    let paid_parts = parts.iter().filter(|it| matches!(it.state, PartState::Paid(_)));
    let terms: HashSet<_> = paid_parts.map(|it| (it.destination.clone(), it.amount)).collect();
    // The run omits paid parts, so their withdrawals would count as another command's.
    let is_distinct =
        |it: &Withdrawal| terms.contains(&(format_base_address(it.destination), it.amount));
    let (identity, is_distinct) = (RunIdentity::Key(key), &is_distinct);
    let run =
        WithdrawalRun { withdrawals: &[], identity, is_resumed, dropped_rows: &[], is_distinct };
    follow_parts(wallet, &run, parts.iter_mut().collect(), &progress).await?;
    replace_lost_locks(wallet, key, parts).await;
    Ok(())
}

/// Another host's version of the batch may have taken the lock. If `parts` has all that it has
/// withdrawn, they become the next version. Each keeps its key and connector, so it executes once.
async fn replace_lost_locks(wallet: &Wallet, key: IdempotencyKey, parts: &mut [Part]) {
    let rows: Vec<_> = parts.iter().filter_map(Part::build_row).collect();
    let (mut withdrawals, mut states) = (Vec::new(), Vec::new());
    for Part { state, .. } in parts {
        if let PartState::LockLost(pending) = state {
            withdrawals.push(PendingWithdrawal::clone(pending));
            states.push(state);
        }
    }
    if withdrawals.is_empty() {
        return;
    }
    let locks = wallet.get_client().select_batch_lock(wallet.get_address(), key, &rows).await;
    let is_final = matches!(locks, Err(ClientError::KeyReused { .. }));
    let result = locks.map(|locks| locks.assign_locks(&mut withdrawals)).map_err(Failure::from);
    for (state, pending) in states.into_iter().zip(withdrawals) {
        *state = match result.clone() {
            Ok(()) => PartState::Pending(pending.into()),
            Err(failure) if is_final => PartState::Failed(failure),
            Err(failure) => PartState::Unresolved(pending.into(), failure),
        };
    }
}

async fn follow_parts(
    wallet: &Wallet,
    run: &WithdrawalRun<'_>,
    parts: Vec<&mut Part>,
    progress: &ProgressSender,
) -> Result<()> {
    let mut unfinished: Vec<_> =
        parts.into_iter().filter_map(|part| Some((part.get_pending()?.clone(), part))).collect();
    unfinished.sort_by_key(|(pending, _)| pending.nonce);
    let withdrawals: Vec<_> = unfinished.iter().map(|(pending, _)| pending.clone()).collect();
    let report_progress = |nonce, event| {
        let mut event = json!(event);
        event["nonce"] = json!(nonce);
        progress.send_event(event);
    };
    let run = WithdrawalRun { withdrawals: &withdrawals, ..*run };
    let results = wallet.follow_run(&run, report_progress).await?;
    let update_part = async |((pending, part), outcome): ((_, &mut Part), _)| {
        let result = match outcome {
            RowOutcome::Followed(result) => result,
            RowOutcome::Dropped(error) => {
                Err(ClientError::Refused(ApiError::new(ErrorCode::IdempotencyKeyReused, error)))
            }
            RowOutcome::Repeated { nonce } => {
                let row = PendingWithdrawal::get_row(&pending);
                // Another version of the batch may have given the row another slot.
                let has_terms = |it: &WithdrawalRow| {
                    (it.destination, it.amount) == (row.destination, row.amount)
                };
                match read_state_by_nonce(wallet, nonce, has_terms).await {
                    Ok(state) => return part.state = state,
                    Err(error) => Err(error),
                }
            }
        };
        part.state = match result {
            Ok(txid) => PartState::Paid(Some(txid)),
            Err(error @ ClientError::Refused(_)) => resolve_refusal(wallet, pending, error).await,
            Err(error @ ClientError::Refunded { .. }) => PartState::Failed(error.into()),
            Err(error) => PartState::Unresolved(Box::new(pending), error.into()),
        };
    };
    let results = stream::iter(unfinished.into_iter().zip(results));
    results.for_each_concurrent(CONCURRENT_READ_COUNT, update_part).await;
    Ok(())
}

/// Another device may have made the same withdrawal under the same key. Reporting the refusal would
/// then make the caller pay again, so the part takes the state of that withdrawal.
async fn resolve_refusal(
    wallet: &Wallet,
    pending: PendingWithdrawal,
    refusal: ClientError,
) -> PartState {
    let is_duplicate = refusal.get_code() == Some(ErrorCode::DuplicatePayment);
    let has_lost_lock =
        pending.lock.is_some() && refusal.get_code() == Some(ErrorCode::IdempotencyKeyReused);
    let connector = pending.withdrawal.connector.outpoint;
    let error = match read_recorded_state(wallet, &pending.get_row()).await {
        Ok(Some(PartState::Pending(it))) if it.withdrawal.connector.outpoint == connector => {
            refusal
        }
        Ok(Some(state)) => return state,
        // The read was stale.
        Ok(None) if is_duplicate => refusal,
        Ok(None) if has_lost_lock => return PartState::LockLost(pending.into()),
        Ok(None) => return PartState::Failed(refusal.into()),
        Err(error @ ClientError::KeyReused { .. }) => return PartState::Failed(error.into()),
        Err(error) => error,
    };
    PartState::Unresolved(pending.into(), error.into())
}

/// Returns `None` unless the ledger has a record of the idempotency key of `row`.
async fn read_recorded_state(
    wallet: &Wallet,
    row: &WithdrawalRow,
) -> std::result::Result<Option<PartState>, ClientError> {
    let (client, sender) = (wallet.get_client(), wallet.get_address());
    let Some(nonce) = client.find_keyed_withdrawal(sender, row).await? else { return Ok(None) };
    read_state_by_nonce(wallet, nonce, |it| it == row).await.map(Some)
}

async fn read_state_by_nonce(
    wallet: &Wallet,
    nonce: u64,
    is_expected_row: impl Fn(&WithdrawalRow) -> bool,
) -> std::result::Result<PartState, ClientError> {
    let (client, sender) = (wallet.get_client(), wallet.get_address());
    if let Some(receipt) = client.get_receipt_by_nonce(sender, nonce).await?
        && let Operation::Signed(signed) = receipt.operation
        && let Some(withdrawal) = signed.action.get_withdrawal().cloned()
        && let unpaid = vec![UnpaidWithdrawal { nonce, withdrawal }]
        && let Some(pending) = wallet.recover_withdrawals(unpaid).await?.pop()
        && is_expected_row(&pending.get_row())
    {
        return Ok(PartState::Pending(pending.into()));
    }
    // A forced exit has no receipt.
    Ok(match client.get_withdrawal_state(sender, nonce).await? {
        WithdrawalState::Paid => PartState::Paid(None),
        WithdrawalState::Refunded => PartState::Failed(ClientError::Refunded { nonce }.into()),
        WithdrawalState::Pending => return Err(ClientError::UnknownAction { nonce }),
    })
}
