//! Signing, submitting and recording the load's transfers.
//!
//! A sender's later nonces wait for its earlier ones, so no nonce may stay unused. A transfer that
//! timed out is therefore still retried, and a refused one's nonce goes to the sender's next
//! transfer, or to a minimal one if none comes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use scopeguard::ScopeGuard;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::{CancellationToken, DropGuard};
use tovana_client::api::ErrorCode;
use tovana_client::{Client, Resolution, Submission};
use tovana_protocol::{
    Action, Amount, Digest, Domain, Operation, OperationId, Payment, PaymentIdentity, PaymentKind,
    encode,
};

use super::LoadOptions;
use super::accounts::Accounts;
use crate::history::{
    Acknowledgement, HistoryWriter, Outcome, Record, TransferRecord, get_unix_time_us,
};

/// Bounds the generator's memory when the network is overloaded or down.
const MAX_UNRESOLVED_TRANSFERS: usize = 1 << 20;
/// Long enough for the refusals of the later nonces in flight, after which no gap is left.
const FILLER_DELAY: Duration = Duration::from_millis(150);
const MIN_SIGNATURES_PER_JOB: usize = 64;
const FILLER_AMOUNT: Amount = Amount(1);

pub(super) struct Transfer {
    scheduled_us: u64,
    sender: u64,
    nonce: u64,
    recipient: u64,
    amount: Amount,
    is_filler: bool,
    /// `None` if too many are unresolved. It then takes no nonce, and is recorded as a timeout.
    permit: Option<OwnedSemaphorePermit>,
}

pub(super) struct TransferSender {
    pub accounts: Accounts,
    client: Client,
    history: HistoryWriter,
    timeout_us: u64,
    retries_overloaded: bool,
    is_keyed: bool,
    permits: Arc<Semaphore>,
    retries: CancellationToken,
}

impl TransferSender {
    pub fn new(
        client: &Client,
        history: &HistoryWriter,
        accounts: Accounts,
        options: &LoadOptions,
    ) -> Self {
        Self {
            accounts,
            client: client.clone(),
            history: history.clone(),
            timeout_us: options.transfer_timeout.as_micros() as u64,
            retries_overloaded: options.retries_overloaded,
            is_keyed: options.is_keyed,
            permits: Arc::new(Semaphore::new(MAX_UNRESOLVED_TRANSFERS)),
            retries: CancellationToken::new(),
        }
    }

    /// Addresses are hashes, so this spreads any set of senders evenly.
    pub fn get_affinity(&self, sender: u64) -> usize {
        let [low, high, ..] = self.accounts.get_address(sender).0;
        u16::from_le_bytes([low, high]).into()
    }

    pub fn admit_transfer(
        &self,
        sender: u64,
        recipient: u64,
        amount: Amount,
        scheduled_us: u64,
    ) -> Transfer {
        let permit = self.permits.clone().try_acquire_owned().ok();
        let nonce = match permit {
            Some(_) => self.accounts.nonces.take_lowest(sender),
            None => self.accounts.nonces.get_lowest(sender),
        };
        Transfer { scheduled_us, sender, nonce, recipient, amount, is_filler: false, permit }
    }

    /// Transfers that timed out are retried until the guard is dropped.
    pub fn guard_retries(&self) -> DropGuard {
        self.retries.clone().drop_guard()
    }

    /// Returns once every transfer is recorded. `transfers` are in order of scheduled time.
    pub async fn send_transfers(
        self: Arc<Self>,
        transfers: Vec<Transfer>,
        affinity: usize,
    ) -> anyhow::Result<()> {
        let (transfers, unsent): (Vec<_>, Vec<_>) =
            transfers.into_iter().partition(|transfer| transfer.permit.is_some());
        self.record_timeouts(
            unsent.iter().map(|transfer| {
                (transfer, OperationId::from_encoded(&self.sign_transfer(transfer)))
            }),
        )?;
        let Some(last) = transfers.last() else { return Ok(()) };
        let deadline_us = last.scheduled_us + self.timeout_us;
        let is_filler = last.is_filler;
        let (transfers, operations) = self.sign_transfers(transfers).await?;
        let mut submission = self.client.start_submission(operations, affinity);
        if !self.retries_overloaded && !is_filler {
            submission = submission.report_overload();
        }

        let timeout = Duration::from_micros(deadline_us.saturating_sub(get_unix_time_us()));
        let record_unresolved = |submission: &Submission| {
            let unresolved = submission.list_unresolved();
            self.record_timeouts(
                unresolved.map(|index| (&transfers[index], submission.get_id(index))),
            )
        };
        // If the load is dropped, its transfers may still execute, so the history needs them.
        let mut guard = scopeguard::guard(submission, |it| drop(record_unresolved(&it)));
        let result =
            tokio::time::timeout(timeout, self.record_resolutions(&mut guard, &transfers)).await;
        let submission = ScopeGuard::into_inner(guard);
        if let Ok(result) = result {
            return result;
        }
        record_unresolved(&submission)?;
        let retries = self.retries.clone();
        tokio::spawn(
            retries.run_until_cancelled_owned(self.retry_transfers(submission, transfers)),
        );
        Ok(())
    }

    async fn record_resolutions(
        self: &Arc<Self>,
        submission: &mut Submission,
        transfers: &[Transfer],
    ) -> anyhow::Result<()> {
        while let Some(resolutions) = submission.receive_resolutions().await {
            let completed_us = get_unix_time_us();
            let mut records = Vec::with_capacity(resolutions.len());
            self.recover_from_refusals(transfers, &resolutions);
            for (index, resolution) in resolutions {
                let outcome = resolution.map_or_else(Outcome::Refused, |inclusion| {
                    self.history.keep_certificate(&inclusion.certified_header);
                    Outcome::Acknowledged(Acknowledgement::new(
                        &inclusion.certified_header.header,
                        &inclusion.proof,
                    ))
                });
                records.push(self.build_record(
                    &transfers[index],
                    submission.get_id(index),
                    completed_us,
                    outcome,
                ));
            }
            self.history.append_records(&records)?;
        }
        Ok(())
    }

    async fn retry_transfers(
        self: Arc<Self>,
        mut submission: Submission,
        transfers: Vec<Transfer>,
    ) {
        while let Some(resolutions) = submission.receive_resolutions().await {
            self.recover_from_refusals(&transfers, &resolutions);
        }
    }

    fn recover_from_refusals(&self, transfers: &[Transfer], resolutions: &[Resolution]) {
        let refused = (resolutions.iter())
            .filter(|(_, result)| {
                result.as_ref().is_err_and(|error| error.code != ErrorCode::NonceUsed)
            })
            .map(|(index, _)| &transfers[*index]);
        // A refused filler means that the account is empty, so the later transfers fail anyway.
        for transfer in refused.filter(|transfer| !transfer.is_filler) {
            self.accounts.nonces.release(transfer.sender, transfer.nonce);
        }
    }

    /// Returns, for each of `operator_count` affinities, minimal transfers for the refused nonces
    /// that block an idle sender's later ones.
    pub fn take_fillers(&self, operator_count: usize) -> Vec<Vec<Transfer>> {
        let mut batches = Vec::from_iter((0..operator_count).map(|_| Vec::new()));
        for (sender, nonces) in self.accounts.nonces.take_idle_gaps(Instant::now() - FILLER_DELAY) {
            let fillers = nonces.into_iter().map(|nonce| self.build_filler(sender, nonce));
            batches[self.get_affinity(sender) % operator_count].extend(fillers);
        }
        batches
    }

    fn build_filler(&self, sender: u64, nonce: u64) -> Transfer {
        Transfer {
            scheduled_us: get_unix_time_us(),
            sender,
            nonce,
            recipient: sender,
            amount: FILLER_AMOUNT,
            is_filler: true,
            permit: self.permits.clone().try_acquire_owned().ok(),
        }
    }

    /// A busy sender's transfers stay in one request, because separate ones would arrive out of order.
    async fn sign_transfers(
        self: &Arc<Self>,
        transfers: Vec<Transfer>,
    ) -> anyhow::Result<(Vec<Transfer>, Vec<Vec<u8>>)> {
        let (this, is_small) = (self.clone(), transfers.len() < 2 * MIN_SIGNATURES_PER_JOB);
        let sign_all = move || {
            let jobs = transfers.par_iter().with_min_len(MIN_SIGNATURES_PER_JOB);
            let operations = jobs.map(|transfer| this.sign_transfer(transfer)).collect();
            (transfers, operations)
        };
        Ok(if is_small { sign_all() } else { tokio::task::spawn_blocking(sign_all).await? })
    }

    fn sign_transfer(&self, transfer: &Transfer) -> Vec<u8> {
        let (recipient, amount) = (self.accounts.get_address(transfer.recipient), transfer.amount);
        let action = if self.is_keyed {
            // A key belongs to its sender, and each nonce of a sender executes once.
            let key = Digest::hash_value(Domain::IdempotencyKey, &transfer.nonce);
            let identity = PaymentIdentity::from_key(key);
            let kind = PaymentKind::Transfer { recipient, amount };
            Action::Pay(Payment { identity, reference: String::new(), kind }.into())
        } else {
            Action::Transfer { recipient, amount }
        };
        encode(&Operation::from(self.accounts.sign_action(transfer.sender, transfer.nonce, action)))
    }

    fn record_timeouts<'a>(
        &self,
        transfers: impl Iterator<Item = (&'a Transfer, OperationId)>,
    ) -> anyhow::Result<()> {
        let build_record = |(transfer, id): (&Transfer, _)| {
            self.build_record(
                transfer,
                id,
                transfer.scheduled_us + self.timeout_us,
                Outcome::TimedOut,
            )
        };
        self.history.append_records(&transfers.map(build_record).collect::<Vec<_>>())
    }

    fn build_record(
        &self,
        transfer: &Transfer,
        id: OperationId,
        completed_us: u64,
        outcome: Outcome,
    ) -> Record {
        Record::Transfer(TransferRecord {
            scheduled_us: transfer.scheduled_us,
            completed_us,
            id,
            sender: self.accounts.get_address(transfer.sender),
            nonce: transfer.nonce,
            recipient: self.accounts.get_address(transfer.recipient),
            amount: transfer.amount,
            outcome,
        })
    }
}
