//! One attempt to sign a batch with a fixed signer set.

use std::sync::Arc;
use std::time::Duration;

use tovana_protocol::{Address, BaseHeight, BatchStatement, Member, Role, Signature};

use super::batch::Batch;
use super::blame::{blame_signers, collect_responses};
use super::graph::is_well_formed;
use super::{
    BatchGraph, ChannelRejects, Config, Fault, FaultKind, Proposal, Request, Reservation, Response,
};
use crate::musig::{Aggregator, list_faulty_signers};
use crate::{DepositResponse, DepositTerms, SignerSet};

/// A round in progress. The caller sends [`get_request`](Self::get_request) to each recipient.
pub struct Attempt {
    pub(super) plan: Plan,
    pub(super) phase: Phase,
    request: Request,
}

/// What the coordinator fixes when an attempt starts.
pub(super) struct Plan {
    pub coordinator: Address,
    pub attempt_number: u64,
    pub start_time: Duration,
    pub base_height: BaseHeight,
    pub allocator: Member,
    pub signers: Arc<SignerSet>,
    pub max_faulty_count: usize,
    pub deposits: Vec<DepositTerms>,
    /// By deposit.
    pub vault_counts: Vec<u32>,
}

pub(super) enum Phase {
    Reserve,
    Propose(Batch),
    Sign(Batch, Aggregator, Vec<Vec<ChannelRejects>>),
    Certify(Batch, BatchStatement),
}

pub(super) enum Step {
    Continue(Box<Attempt>),
    Certified(Vec<DepositResponse>),
}

type RoundResult = Result<Step, Vec<Fault>>;

impl Attempt {
    pub fn get_request(&self) -> &Request {
        &self.request
    }

    pub fn get_recipients(&self) -> &[Member] {
        match self.phase {
            Phase::Reserve => std::slice::from_ref(&self.plan.allocator),
            _ => self.plan.signers.get_members(),
        }
    }

    /// Whether the signers that have not answered are now worth a timeout: most have, and so has
    /// every watcher, without whom no retry could succeed.
    pub fn has_only_stragglers(&self, has_answered: impl Fn(usize) -> bool) -> bool {
        let recipients = self.get_recipients();
        let pending = recipients.iter().enumerate().filter(|(index, _)| !has_answered(*index));
        let pending_roles: Vec<_> = pending.map(|(_, signer)| signer.role).collect();
        2 * pending_roles.len() < recipients.len()
            && !pending_roles.contains(&Role::CosigningWatcher)
    }

    pub(super) fn finish_round(
        self,
        config: &Config,
        responses: Vec<Option<Response>>,
    ) -> RoundResult {
        let Self { plan, phase, .. } = self;
        match phase {
            Phase::Reserve => plan.receive_reservation(config, responses),
            Phase::Propose(batch) => plan.receive_nonces(batch, responses),
            Phase::Sign(batch, aggregator, rejects) => {
                plan.receive_partials(batch, &aggregator, rejects, responses)
            }
            Phase::Certify(batch, statement) => {
                plan.receive_signatures(config, &batch, &statement, responses)
            }
        }
    }
}

impl Plan {
    pub fn count_vaults(&self) -> u32 {
        self.vault_counts.iter().sum()
    }

    pub fn request_reservation(self, highest: Option<Reservation>) -> Box<Attempt> {
        let request = Request::Reserve { vault_count: self.count_vaults(), highest };
        self.start_round(Phase::Reserve, request)
    }

    /// `reservation` must be verified, and must have the plan's number of vaults.
    pub fn propose_batch(self, config: &Config, reservation: Reservation) -> Box<Attempt> {
        let proposal = Proposal {
            reservation,
            attempt_number: self.attempt_number,
            base_height: self.base_height,
            signers: self.signers.get_members().to_vec(),
            deposits: self.deposits.clone(),
        };
        let batch = Batch::new(config, proposal.clone(), self.signers.clone())
            .expect("the deposits and the reservation are verified");
        self.start_round(Phase::Propose(batch), Request::Propose(proposal))
    }

    fn receive_reservation(self, config: &Config, responses: Vec<Option<Response>>) -> RoundResult {
        let allocator = std::slice::from_ref(&self.allocator);
        let extract = |response| match response {
            Response::Reserved(reservation) => Some(reservation),
            _ => None,
        };
        let reservation = collect_responses(allocator, 0, responses, extract)?.remove(0);
        let is_valid = reservation.allocator == self.allocator.address
            && reservation.coordinator == self.coordinator
            && reservation.vault_count == self.count_vaults()
            && reservation.verify(&config.network_id, BaseHeight(u32::MAX));
        if !is_valid {
            return Err(blame_signers(allocator, &[0], &FaultKind::InvalidReservation));
        }
        Ok(Step::Continue(self.propose_batch(config, reservation)))
    }

    fn receive_nonces(self, batch: Batch, responses: Vec<Option<Response>>) -> RoundResult {
        let (nonces, rejects): (Vec<_>, Vec<_>) =
            self.collect_pairs(responses, |response| match response {
                Response::Nonces { nonces, rejects }
                    if nonces.len() == batch.messages.len()
                        && is_well_formed(&rejects, batch.vaults.len()) =>
                {
                    Some((nonces, rejects))
                }
                _ => None,
            })?;
        let signers = batch.get_members();
        let invalid_rejects = list_faulty_signers(signers.len(), |signer| {
            let claim_tree = signers[signer].get_claim_tree();
            rejects[signer].iter().all(|channel| channel.verify(&batch, &claim_tree))
        });
        let mut faults = blame_signers(signers, &invalid_rejects, &FaultKind::InvalidReject);
        let aggregator = match Aggregator::from_nonces(&batch, nonces) {
            Ok(aggregator) if faults.is_empty() => aggregator,
            result => {
                let invalid_nonces = result.err().unwrap_or_default();
                faults.extend(blame_signers(signers, &invalid_nonces, &FaultKind::InvalidNonce));
                return Err(faults);
            }
        };
        let request = Request::Sign {
            proposal_digest: batch.proposal_digest,
            first_nonces: aggregator.list_first_nonces(),
            aggregate_nonces: aggregator.serialize_nonces(),
            rejects: rejects.clone(),
        };
        Ok(Step::Continue(self.start_round(Phase::Sign(batch, aggregator, rejects), request)))
    }

    fn receive_partials(
        self,
        batch: Batch,
        aggregator: &Aggregator,
        rejects: Vec<Vec<ChannelRejects>>,
        responses: Vec<Option<Response>>,
    ) -> RoundResult {
        let (partials, attestations) =
            self.collect_pairs(responses, |response| match response {
                Response::Partials { partials, attestation } => Some((partials, attestation)),
                _ => None,
            })?;
        let repay_signatures =
            aggregator.aggregate_signatures(&batch, &partials).map_err(|faulty| {
                blame_signers(batch.get_members(), &faulty, &FaultKind::InvalidPartialSignature)
            })?;
        let proposal = batch.proposal.clone();
        let graph = BatchGraph { proposal, rejects, attestations, repay_signatures };
        let statement = batch.build_statement(&graph);
        let request = Request::Certify {
            proposal_digest: batch.proposal_digest,
            attestations: graph.attestations,
            repay_signatures: graph.repay_signatures,
        };
        Ok(Step::Continue(self.start_round(Phase::Certify(batch, statement), request)))
    }

    fn receive_signatures(
        self,
        config: &Config,
        batch: &Batch,
        statement: &BatchStatement,
        responses: Vec<Option<Response>>,
    ) -> RoundResult {
        let signers = batch.get_members();
        let extract = |response| match response {
            Response::Certified(signature) => Some(signature),
            _ => None,
        };
        let signatures = collect_responses(signers, self.max_faulty_count, responses, extract)?;
        let message = statement.compute_signed_digest(&config.network_id);
        let faulty = list_faulty_signers(signers.len(), |signer| {
            signers[signer].address.verify_signature(&message.0, &signatures[signer])
        });
        if !faulty.is_empty() {
            return Err(blame_signers(signers, &faulty, &FaultKind::InvalidCertificateSignature));
        }
        Ok(Step::Certified(self.build_responses(batch, statement, &signatures)))
    }

    fn build_responses(
        &self,
        batch: &Batch,
        statement: &BatchStatement,
        signatures: &[Signature],
    ) -> Vec<DepositResponse> {
        let signers = batch.get_members();
        let mut certificates =
            batch.proposal.build_certificates(&batch.vaults, statement, signatures).into_iter();
        let build_response = |&vault_count: &u32| DepositResponse {
            signers: signers.to_vec(),
            certificates: certificates.by_ref().take(vault_count as usize).collect(),
            permits: Vec::new(),
        };
        self.vault_counts.iter().map(build_response).collect()
    }

    fn collect_pairs<A, B>(
        &self,
        responses: Vec<Option<Response>>,
        extract: impl Fn(Response) -> Option<(A, B)>,
    ) -> Result<(Vec<A>, Vec<B>), Vec<Fault>> {
        let signers = self.signers.get_members();
        let pairs = collect_responses(signers, self.max_faulty_count, responses, extract)?;
        Ok(pairs.into_iter().unzip())
    }

    fn start_round(self, phase: Phase, request: Request) -> Box<Attempt> {
        Box::new(Attempt { plan: self, phase, request })
    }
}
