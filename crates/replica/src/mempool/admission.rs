//! Decides what enters the mempool.

use std::cmp::Ordering;
use std::ops::RangeBounds;
use std::sync::{Arc, OnceLock};

use tovana_ledger::{Account, LedgerError, Queries};
use tovana_protocol::{
    Action, Address, Digest, Operation, OperationId, PaymentIdentity, PaymentKind, SignedAction,
};
use tovana_signatures::verify_actions;
use tovana_state::{Overlay, catch_cold_error};

use super::eviction::recheck_operation;
use super::{Pending, Waiter};
use crate::chain::Chain;
use crate::runtime::Instant;
use crate::segment::BatchPosition;
use crate::{StoreError, SubmitError, View};

/// How far an operation's nonce may be ahead of its account's.
const MAX_NONCE_GAP: u64 = 131_072;
const MAX_DEADLINE_CHECKS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readiness {
    Executable,
    /// The operation waits for earlier nonces.
    Ahead {
        account_nonce: u64,
    },
}

/// A client's operation that passed every check but that for room.
pub struct Candidate {
    pub pending: Pending,
    pub waiter: Waiter,
    pub readiness: Readiness,
}

/// Verifies and keeps the encoded operations of this node's clients. Blocks the thread.
pub fn admit_owned(chain: &Chain, operations: Vec<(OperationId, Vec<u8>, Waiter)>) {
    let (view, arrival) = (chain.get_view(), Instant::now());
    let availability = check_availability(chain, &view);
    let mut decoded = Vec::with_capacity(operations.len());
    for (id, encoded, waiter) in operations {
        let decode = |()| Pending::decode(id, encoded, arrival).map_err(SubmitError::Malformed);
        match availability.clone().and_then(decode) {
            Ok(pending) => decoded.push((pending, waiter)),
            Err(error) => waiter.notify(Err(error)),
        }
    }
    let mut refused_count = chain
        .mempool
        .screen_owned(&mut decoded, |sender| chain.get_view().state.get_account(sender).nonce);
    let operations = decoded.iter().map(|(pending, _)| &pending.operation);
    let verdicts = verify_actions(&chain.network_id, operations);
    let mut candidates = Vec::with_capacity(decoded.len());
    for ((pending, waiter), is_valid) in decoded.into_iter().zip(verdicts) {
        let result = match &pending.operation {
            Operation::Signed(action) if !is_valid => Err(describe_forgery(chain, action)),
            operation => check_operation(chain, &view, operation).map_err(|error| match error {
                SubmitError::Rejected(LedgerError::NonceUsed { .. }) => error,
                // The operation may have executed since, or its funds may have arrived.
                SubmitError::Rejected(_) if !chain.is_recent(&view) => SubmitError::NotSynced,
                error => error,
            }),
        };
        match result.and_then(|readiness| check_pressure(chain, &pending, readiness)) {
            Ok(readiness) => candidates.push(Candidate { pending, waiter, readiness }),
            Err(error) => waiter.notify(Err(error)),
        }
    }
    refused_count += chain.mempool.insert_owned(candidates);
    chain.metrics.overloaded_operations.inc_by(refused_count as u64);
}

/// Unsigned operations pass. They are few, and the bridge depends on them.
fn check_pressure(
    chain: &Chain,
    pending: &Pending,
    readiness: Readiness,
) -> Result<Readiness, SubmitError> {
    let Operation::Signed(action) = &pending.operation else { return Ok(readiness) };
    let waiting_count = match readiness {
        Readiness::Executable => 0,
        Readiness::Ahead { account_nonce } => action.nonce - account_nonce,
    };
    let waiting_bytes = waiting_count * pending.encoded.len() as u64;
    let is_admitted = chain.mempool.pressure.read().admits_action(&action.sender, waiting_bytes)
        // A refusal says that this node has not passed the operation on.
        || chain.mempool.stripes.lock_stripe(pending.get_slot()).get_owned(pending.get_slot()).is_some();
    is_admitted.then_some(readiness).ok_or(SubmitError::Throttled)
}

fn describe_forgery(chain: &Chain, action: &SignedAction) -> SubmitError {
    let (actual, expected) = (action.network_prefix, chain.network_id.get_prefix());
    SubmitError::Rejected(if actual == expected {
        LedgerError::InvalidSignature(action.sender)
    } else {
        LedgerError::WrongNetwork { actual, expected }
    })
}

/// Verifies and keeps the operations that peers sent. Blocks the thread.
pub fn admit_forwarded<'a>(
    chain: &Chain,
    operations: impl Iterator<Item = (Address, &'a [u8], Option<BatchPosition>)>,
    arrival: Instant,
) {
    let decode = |(peer, encoded, batch_position): (_, &[u8], Option<_>)| {
        let pending =
            Pending::decode(OperationId::from_encoded(encoded), encoded.to_vec(), arrival);
        let batch_position = batch_position.map(OnceLock::from).unwrap_or_default();
        Some((peer, Pending { batch_position, ..pending.ok()? }))
    };
    let mut decoded = operations.filter_map(decode).collect();
    let view = chain.get_view();
    // A transfer costs less to execute than to verify.
    let conflicts = chain.mempool.screen_forwarded(&mut decoded, |operation| {
        is_transfer(operation) && check_operation(chain, &view, operation).is_err()
    });
    let operations = decoded.iter().map(|(_, pending)| &pending.operation);
    let verdicts = verify_actions(&chain.network_id, operations);
    let view = chain.get_view();
    let admit = |((peer, pending), is_valid): ((Address, Pending), bool)| {
        if !is_valid {
            chain.mempool.budgets.record_forgery(peer, arrival);
        }
        let is_admitted = is_valid && may_execute(chain, &view, peer, &pending);
        if is_admitted && let Some(occupant) = conflicts.get(&pending.id) {
            resolve_conflict(chain, &view, peer, occupant, arrival);
        }
        is_admitted.then(|| (peer, Arc::new(pending)))
    };
    let admitted = decoded.into_iter().zip(verdicts).filter_map(admit).collect();
    chain
        .mempool
        .insert_forwarded(admitted, |sender| chain.get_view().state.get_account(sender).nonce);
}

/// Frees the slot of `occupant` if that fails. The owners of the sender's other operation with its
/// nonce would otherwise object to this leader. A check that frees nothing costs `peer` its budget.
fn resolve_conflict(
    chain: &Chain,
    view: &View,
    peer: Address,
    occupant: &Arc<Pending>,
    arrival: Instant,
) {
    let (budgets, is_cheap) = (&chain.mempool.budgets, is_transfer(&occupant.operation));
    if !is_cheap && !budgets.allows_failure(&peer, arrival) {
        return;
    }
    match recheck_operation(chain, view, occupant) {
        Some(error) => chain.mempool.evict(occupant, error),
        None if is_cheap => {}
        None => budgets.record_failure(peer, occupant.get_weight(), arrival),
    }
}

fn is_transfer(operation: &Operation) -> bool {
    matches!(operation, Operation::Signed(signed) if signed.action.get_transfer().is_some())
}

/// Executes a forwarded operation whose failure could cost a leader more than a transfer does.
/// Within the peer's budget it stays even so, because the peer's state may be the newer one.
fn may_execute(chain: &Chain, view: &View, peer: Address, pending: &Pending) -> bool {
    let (budgets, Pending { operation, arrival, .. }) = (&chain.mempool.budgets, pending);
    if is_transfer(operation) {
        return true;
    }
    if !budgets.allows_failure(&peer, *arrival) {
        return false;
    }
    match check_operation(chain, view, operation) {
        Ok(_) => true,
        Err(SubmitError::Rejected(LedgerError::NonceUsed { .. })) => false,
        // The peer has not checked the signatures inside an action that was ahead of its nonce.
        Err(SubmitError::Rejected(LedgerError::InvalidSignature(_)))
            if !matches!(operation, Operation::Signed(_)) =>
        {
            budgets.record_forgery(peer, *arrival);
            false
        }
        Err(_) => {
            budgets.record_failure(peer, pending.get_weight(), *arrival);
            true
        }
    }
}

/// Whether a leader could now include one of the oldest `operations` that arrived within
/// `arrivals`. Each sender's must be in nonce order.
pub fn has_executable(
    chain: &Chain,
    mut operations: Vec<Arc<Pending>>,
    arrivals: impl RangeBounds<Instant>,
) -> bool {
    let view = chain.get_view();
    operations.dedup_by_key(|pending| pending.get_slot().0);
    operations.retain(|pending| arrivals.contains(&pending.arrival));
    operations.sort_unstable_by_key(|pending| pending.arrival);
    let mut oldest = operations.iter().take(MAX_DEADLINE_CHECKS);
    oldest.any(|pending| execute_on_copy(chain, &view, &pending.operation).is_ok())
}

fn check_availability(chain: &Chain, view: &View) -> Result<(), SubmitError> {
    if !chain.is_synced(view) {
        return Err(SubmitError::NotSynced);
    }
    if chain.is_forked() {
        return Err(SubmitError::ReceiptsSuspended("another log has settled".to_owned()));
    }
    chain.check_view_irrevocable(view)?;
    view.check_receipts_allowed()
        .map_err(|suspension| SubmitError::ReceiptsSuspended(suspension.to_string()))
}

/// Executes the operation on a copy of the finalized state, unless it waits for earlier nonces.
pub fn check_operation(
    chain: &Chain,
    view: &View,
    operation: &Operation,
) -> Result<Readiness, SubmitError> {
    if let Operation::SkipAction(_) = operation {
        return Err(SubmitError::Rejected(LedgerError::InvalidSkip("only a leader proposes it")));
    }
    if let Operation::Signed(action) = operation {
        let account = view.state.get_account(&action.sender);
        let (nonce, account_nonce) = (action.nonce, account.nonce);
        // Keys are free, so a key without an account cannot queue anything.
        let max_gap = if account == Account::default() { 0 } else { MAX_NONCE_GAP };
        match nonce.cmp(&account_nonce) {
            Ordering::Greater if nonce - account_nonce <= max_gap => {
                let verdict = catch_cold_error(|| check_key_is_unused(view, action));
                verdict.map_err(StoreError::from)?.map_err(SubmitError::Rejected)?;
                return Ok(Readiness::Ahead { account_nonce });
            }
            Ordering::Greater => {
                return Err(SubmitError::NonceTooFarAhead { nonce, account_nonce });
            }
            Ordering::Less | Ordering::Equal => {}
        }
    }
    execute_on_copy(chain, view, operation).map(|()| Readiness::Executable)
}

/// Refuses the first transfer under a key that has a record, which no earlier nonce can make valid.
/// Each such transfer would otherwise block its sender's later nonces until its own turn and recheck.
fn check_key_is_unused(view: &View, signed: &SignedAction) -> Result<(), LedgerError> {
    let Action::Pay(payment) = &signed.action else { return Ok(()) };
    let (PaymentIdentity::Key { key, previous: Digest::ZERO }, PaymentKind::Transfer { .. }) =
        (payment.identity, &payment.kind)
    else {
        return Ok(());
    };
    match view.state.get_payment_record(signed.sender, key) {
        None => Ok(()),
        Some(record) if record.chain_digest == payment.compute_chain_digest() => {
            Err(LedgerError::DuplicatePayment { nonce: record.nonce })
        }
        Some(record) => Err(LedgerError::IdempotencyKeyReused { nonce: record.nonce }),
    }
}

pub(super) fn execute_on_copy(
    chain: &Chain,
    view: &View,
    operation: &Operation,
) -> Result<(), SubmitError> {
    let segment_index = view.header.segment_count;
    (chain.executor)
        .execute_operations(&mut Overlay::new(view.state.clone()), |execute| {
            execute(segment_index, operation)
        })?
        .map_err(SubmitError::Rejected)
}
