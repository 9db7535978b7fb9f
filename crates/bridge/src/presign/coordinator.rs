//! The coordinator: starts attempts, and carries what it learned from one to the next.

use std::sync::Arc;
use std::time::Duration;

use tovana_protocol::Address;

use super::attempt::{Phase, Plan, Step};
use super::batch_limit::{BatchLimit, MIN_BATCH_LIMIT};
use super::roster::Exclusions;
use super::{
    Attempt, Config, Fault, FaultKind, MAX_BATCH_VAULTS, Refusal, Reservation, Response, Roster,
};
use crate::{DepositError, DepositResponse, DepositTerms, SignerSet, SignerSetError};

/// Has no durable state: after a crash, wallets send their requests again.
pub struct Coordinator {
    config: Config,
    address: Address,
    attempt_count: u64,
    exclusions: Exclusions,
    batch_limit: BatchLimit,
    /// From an attempt that failed before anyone signed. Using it again keeps indexes dense.
    unused_reservation: Option<Reservation>,
    highest: Option<Reservation>,
}

pub enum Progress {
    Continue(Box<Attempt>),
    /// One response for each deposit, in order.
    Certified(Vec<DepositResponse>),
    /// The caller starts another attempt, which leaves out the faulty operators.
    Failed(Vec<Fault>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("no cosigning watcher has a live lease")]
    NoWatcher,
    #[error("{operator_count} operators are eligible to sign; the quorum is {quorum}")]
    NoQuorum { operator_count: usize, quorum: usize },
    #[error("the batch has {0} vaults; expected 1 to {MAX_BATCH_VAULTS}")]
    VaultCount(u64),
    #[error(transparent)]
    Deposit(#[from] DepositError),
    #[error(transparent)]
    SignerSet(#[from] SignerSetError),
}

impl Coordinator {
    pub fn new(config: Config, address: Address) -> Self {
        Self {
            config,
            address,
            attempt_count: 0,
            exclusions: Exclusions::default(),
            batch_limit: BatchLimit::new(),
            unused_reservation: None,
            highest: None,
        }
    }

    /// Makes the allocator hand out only indexes above `reservation`.
    #[must_use]
    pub fn with_highest_reservation(self, reservation: Reservation) -> Self {
        Self { highest: Some(reservation), ..self }
    }

    /// Returns how many vaults the next batch should have. It is small if an operator returns from
    /// its exclusion, since the attempt may well fail. `now` is the time since any fixed instant.
    pub fn get_batch_limit(&self, now: Duration) -> u32 {
        match self.exclusions.has_returning_signer(now) {
            true => MIN_BATCH_LIMIT,
            false => self.batch_limit.get_vault_count(),
        }
    }

    pub fn start_attempt(
        &mut self,
        roster: &Roster,
        deposits: Vec<DepositTerms>,
        now: Duration,
    ) -> Result<Box<Attempt>, StartError> {
        let count_vaults =
            |terms: &DepositTerms| terms.count_proposed_vaults(&self.config.parameters);
        let vault_counts: Vec<_> = deposits.iter().map(count_vaults).collect::<Result<_, _>>()?;
        let vault_count = vault_counts.iter().copied().map(u64::from).sum();
        if !(1..=u64::from(MAX_BATCH_VAULTS)).contains(&vault_count) {
            return Err(StartError::VaultCount(vault_count));
        }
        self.attempt_count += 1;
        let plan = Plan {
            coordinator: self.address,
            attempt_number: self.attempt_count,
            start_time: now,
            base_height: roster.base_height,
            allocator: roster.watchers.first().ok_or(StartError::NoWatcher)?.clone(),
            signers: Arc::new(SignerSet::new(self.exclusions.select_signers(roster, now)?)?),
            max_faulty_count: roster.get_max_faulty_count(),
            deposits,
            vault_counts,
        };
        Ok(match self.unused_reservation.take() {
            Some(reservation) if reservation.vault_count == plan.count_vaults() => {
                plan.propose_batch(&self.config, reservation)
            }
            _ => plan.request_reservation(self.highest.take()),
        })
    }

    /// `responses` has an entry for each recipient: `None` if it did not answer in time.
    pub fn finish_round(
        &mut self,
        attempt: Box<Attempt>,
        responses: Vec<Option<Response>>,
        now: Duration,
    ) -> Progress {
        let unused_reservation = match &attempt.phase {
            Phase::Propose(batch) => Some(batch.proposal.reservation.clone()),
            _ => None,
        };
        let Plan { max_faulty_count, start_time, .. } = attempt.plan;
        let vault_count = attempt.plan.count_vaults();
        match attempt.finish_round(&self.config, responses) {
            Ok(Step::Continue(attempt)) => Progress::Continue(attempt),
            Ok(Step::Certified(responses)) => {
                self.exclusions.record_success(start_time);
                self.batch_limit.record_success(vault_count, now.saturating_sub(start_time));
                Progress::Certified(responses)
            }
            Err(faults) => {
                self.unused_reservation = unused_reservation;
                self.batch_limit = BatchLimit::new();
                // With more failures than any quorum survives, the likely cause is on this side,
                // and exclusions would only shrink the signer set once it is gone.
                let is_widespread = faults.len() > max_faulty_count;
                for fault in &faults {
                    self.apply_refusal(fault);
                    if fault.kind.is_proven() || !is_widespread {
                        self.exclusions.record_fault(fault, now);
                    }
                }
                Progress::Failed(faults)
            }
        }
    }

    fn apply_refusal(&mut self, fault: &Fault) {
        match &fault.kind {
            // The allocator verifies `highest`. A forged one costs its sender an exclusion.
            FaultKind::Refused(Refusal::IndexUsed { highest }) => {
                self.unused_reservation = None;
                if let Some(highest) = highest {
                    highest.replace_if_higher(&mut self.highest);
                }
            }
            FaultKind::Refused(Refusal::InvalidRequest(_)) => self.unused_reservation = None,
            _ => {}
        }
    }
}
