//! The signer: checks a proposal against its own view, and signs each vault index at most once.

use std::sync::Arc;

use parking_lot::Mutex;
use secp256k1::Keypair;
use tovana_keys::Keys;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, BaseHeight, Era, Member, Role, Signature};

use super::batch::Batch;
use super::graph::{compute_attested_digest, find_channel, is_well_formed};
use super::signer_state::{Session, SessionId, State};
use super::{
    BatchGraph, ChannelRejects, Config, MAX_BATCH_VAULTS, NonceBytes, Objection, Proposal, Refusal,
    Request, Reservation, Response,
};
use crate::musig::{SecretNonces, convert_key};
use crate::{Reject, SignerSet};

/// A signer's view. None of it needs the latest side block, so a lagging watcher still signs.
pub trait Environment {
    fn get_base_height(&self) -> BaseHeight;
    fn get_member(&self, address: &Address) -> Option<Member>;
    /// Returns the base height up to which `watcher` may have allocated indexes.
    fn get_allocation_height(&self, _watcher: &Address) -> BaseHeight {
        self.get_base_height()
    }
    /// Returns the era that an upgrade starts, if the batch is for its sweeps.
    fn get_next_era(&self) -> Option<Era> {
        None
    }
    /// Must return `true` if the answer is unknown.
    fn is_spent(&self, outpoint: &OutPoint) -> bool;
    /// The reject trees of the verified channels against this signer.
    fn list_accepted_channels(&self) -> Vec<FanOutTree>;
    /// The reject trees for which this signer requires a Reject by another `claimant`, or `None`
    /// if it shares no vault with it.
    fn list_required_channels(&self, claimant: &Member) -> Option<Vec<FanOutTree>>;
    /// Returns secret random bytes.
    fn generate_entropy(&self) -> [u8; 32];
}

/// What the caller must write to disk before it sends the response.
#[derive(Clone, Debug)]
pub enum Record {
    /// Only the one that ends highest needs to be kept. Pass it to [`Signer::new`].
    Reservation(Reservation),
    Graph(Box<BatchGraph>),
}

/// Takes `&self` and locks only for bookkeeping, so batches are signed in parallel.
pub struct Signer {
    config: Config,
    keys: Keys,
    musig_key: Keypair,
    state: Mutex<State>,
}

type Answer = Result<(Response, Option<Record>), Refusal>;

impl Signer {
    /// `highest` is the highest reservation on this signer's disk or any peer's. No index up to
    /// its end will be signed, since a stale disk looks like a current one.
    pub fn new(config: Config, keys: Keys, highest: Option<Reservation>) -> Self {
        let state = State::new(highest);
        Self { config, musig_key: convert_key(&keys.musig), keys, state: Mutex::new(state) }
    }

    pub fn handle_request(
        &self,
        environment: &impl Environment,
        coordinator: Address,
        request: Request,
    ) -> (Response, Option<Record>) {
        let answer = match request {
            Request::Reserve { vault_count, highest } => {
                self.reserve_indexes(environment, coordinator, vault_count, highest)
            }
            Request::Propose(proposal) => self.open_session(environment, coordinator, proposal),
            Request::Sign { proposal_digest, first_nonces, aggregate_nonces, rejects } => {
                let session_id = (coordinator, proposal_digest);
                self.sign_batch(environment, session_id, &first_nonces, &aggregate_nonces, rejects)
            }
            Request::Certify { proposal_digest, attestations, repay_signatures } => {
                let session_id = (coordinator, proposal_digest);
                self.certify_batch(environment, session_id, attestations, repay_signatures)
            }
        };
        answer.unwrap_or_else(|refusal| (Response::Refused(refusal), None))
    }

    fn reserve_indexes(
        &self,
        environment: &impl Environment,
        coordinator: Address,
        vault_count: u32,
        highest: Option<Reservation>,
    ) -> Answer {
        require(environment.get_member(&coordinator).is_some(), "the sender is not a member")?;
        require((1..=MAX_BATCH_VAULTS).contains(&vault_count), "vault_count is out of range")?;
        let highest = highest.filter(|highest| highest.is_authentic(&self.config, environment));
        let height = environment.get_base_height();
        let mut state = self.state.lock();
        if let Some(highest) = highest {
            highest.replace_if_higher(&mut state.highest);
        }
        let first_index = state.admit_reservation(coordinator, vault_count, height)?;
        let (network_id, key) = (&self.config.network_id, &self.keys.identity);
        let reservation = Reservation::sign(network_id, key, coordinator, first_index, vault_count);
        reservation.replace_if_higher(&mut state.highest);
        Ok((Response::Reserved(reservation.clone()), Some(Record::Reservation(reservation))))
    }

    fn open_session(
        &self,
        environment: &impl Environment,
        coordinator: Address,
        proposal: Proposal,
    ) -> Answer {
        let reservation = &proposal.reservation;
        require(
            reservation.coordinator == coordinator,
            "reservation.coordinator is not the sender",
        )?;
        require(reservation.is_authentic(&self.config, environment), "the reservation is invalid")?;
        self.state.lock().check_unused(reservation)?;
        let signers = self.build_signer_set(&proposal.signers)?;
        let own = &signers.get_members()[self.find_own_index(&signers)?];
        require(
            *own == self.keys.build_member(own.role, own.claim_root),
            "the recipient's keys are wrong",
        )?;
        let is_registered = environment.get_member(&own.address).is_none_or(|known| known == *own);
        require(is_registered, "the recipient's role or claim root is wrong")?;
        let claim_tree = own.get_claim_tree();
        let upgraded = environment.get_next_era().map(|era| self.config.to_upgraded(era));
        let batch = Batch::new(upgraded.as_ref().unwrap_or(&self.config), proposal, signers)?;
        self.check_claimants(&batch, |_, claimant| {
            environment.list_required_channels(claimant).map(drop).ok_or(Objection::NoChannel)
        })?;

        let presign_rejects = |reject_tree| {
            let rejects =
                batch.list_indexes().map(|index| Reject::new(&claim_tree, &reject_tree, index));
            let signatures = rejects.flatten().map(|reject| reject.presign(&self.keys.claim));
            ChannelRejects { reject_tree, signatures: signatures.collect() }
        };
        let rejects =
            environment.list_accepted_channels().into_iter().map(presign_rejects).collect();
        let session_id = (coordinator, batch.proposal_digest);
        let (secret_nonces, nonces) =
            SecretNonces::generate(batch, &self.musig_key, environment.generate_entropy());
        self.state.lock().insert_session(session_id, Session::Proposed(secret_nonces))?;
        Ok((Response::Nonces { nonces, rejects }, None))
    }

    fn sign_batch(
        &self,
        environment: &impl Environment,
        session_id: SessionId,
        first_nonces: &[NonceBytes],
        aggregate_nonces: &[NonceBytes],
        rejects: Vec<Vec<ChannelRejects>>,
    ) -> Answer {
        let is_proposed = |session: &Session| session.has_listed_nonces(first_nonces);
        let Some(Session::Proposed(nonces)) =
            self.state.lock().take_session(session_id, is_proposed)
        else {
            return Err(Refusal::UnknownSession);
        };
        let batch = nonces.get_batch();
        let matches_batch = rejects.len() == batch.get_members().len()
            && rejects.iter().all(|channels| is_well_formed(channels, batch.vaults.len()));
        require(matches_batch, "rejects does not match the batch")?;
        self.check_claimants(batch, |index, claimant| {
            check_claimant(environment, batch, claimant, &rejects[index])
        })?;
        let reservation = batch.proposal.reservation.clone();
        self.state.lock().mark_used(&reservation)?;

        let (batch, partials) = (nonces.sign(&self.musig_key, aggregate_nonces))
            .ok_or_else(|| Refusal::from_reason("aggregate_nonces is malformed"))?;
        let attested =
            compute_attested_digest(&self.config.network_id, batch.proposal_digest, &rejects);
        let attestation = self.keys.identity.sign_digest(&attested);
        let session = Session::Signed { batch, rejects, attestation };
        self.state.lock().insert_session(session_id, session)?;
        Ok((Response::Partials { partials, attestation }, Some(Record::Reservation(reservation))))
    }

    /// Verifies only this signer's own Repay signatures. The statement commits to the graph, so a
    /// certificate shows that each claimant verified its own in the copy that everyone stores.
    fn certify_batch(
        &self,
        environment: &impl Environment,
        session_id: SessionId,
        attestations: Vec<Signature>,
        repay_signatures: Vec<Signature>,
    ) -> Answer {
        let is_signed = |session: &Session| matches!(session, Session::Signed { .. });
        let Some(Session::Signed { batch, rejects, attestation }) =
            self.state.lock().take_session(session_id, is_signed)
        else {
            return Err(Refusal::UnknownSession);
        };
        // The coordinator chooses how long ago the last round was. A Claim filed since then has
        // aged while this signer stored no Reject for it.
        self.check_claimants(&batch, |_, claimant| check_leaves(environment, &batch, claimant))?;
        let own_index = self.find_own_index(&batch.signers)?;
        let is_attested =
            attestations.len() == rejects.len() && attestations[own_index] == attestation;
        require(is_attested, "attestations lacks the recipient's")?;
        let is_claimable = batch.verify_repay_signatures(&repay_signatures, own_index);
        require(is_claimable, "a Repay signature for the recipient is invalid")?;
        let proposal = batch.proposal.clone();
        let graph = BatchGraph { proposal, rejects, attestations, repay_signatures };
        let digest = batch.build_statement(&graph).compute_signed_digest(&self.config.network_id);
        let signature = self.keys.identity.sign_digest(&digest);
        Ok((Response::Certified(signature), Some(Record::Graph(Box::new(graph)))))
    }

    fn build_signer_set(&self, members: &[Member]) -> Result<Arc<SignerSet>, Refusal> {
        let last = self.state.lock().last_signers.clone();
        if let Some(signers) = last.filter(|signers| signers.get_members() == members) {
            return Ok(signers);
        }
        let signers = Arc::new(SignerSet::new(members.to_vec()).map_err(Refusal::from_reason)?);
        self.state.lock().last_signers = Some(signers.clone());
        Ok(signers)
    }

    fn find_own_index(&self, signers: &SignerSet) -> Result<usize, Refusal> {
        let index = signers.find_index(&self.keys.get_address());
        index.ok_or_else(|| Refusal::from_reason("signers does not list the recipient"))
    }

    /// Names every other claimant that fails `check`, so that one retry can drop them all.
    fn check_claimants(
        &self,
        batch: &Batch,
        check: impl Fn(usize, &Member) -> Result<(), Objection>,
    ) -> Result<(), Refusal> {
        let objections: Vec<_> = (batch.get_members().iter().enumerate())
            .filter(|(_, claimant)| claimant.address != self.keys.get_address())
            .filter_map(|(index, claimant)| Some((claimant.address, check(index, claimant).err()?)))
            .collect();
        if objections.is_empty() { Ok(()) } else { Err(Refusal::Objections(objections)) }
    }
}

/// The checks without which `claimant` could take a vault that it is not owed.
fn check_claimant(
    environment: &impl Environment,
    batch: &Batch,
    claimant: &Member,
    channels: &[ChannelRejects],
) -> Result<(), Objection> {
    check_leaves(environment, batch, claimant)?;
    let claim_tree = claimant.get_claim_tree();
    let required = environment.list_required_channels(claimant).ok_or(Objection::NoChannel)?;
    let is_covered = |reject_tree| {
        find_channel(channels, reject_tree).is_some_and(|found| found.verify(batch, &claim_tree))
    };
    if required.iter().all(is_covered) { Ok(()) } else { Err(Objection::NoReject) }
}

fn check_leaves(
    environment: &impl Environment,
    batch: &Batch,
    claimant: &Member,
) -> Result<(), Objection> {
    let claim_tree = claimant.get_claim_tree();
    let is_unspent =
        |index| claim_tree.compute_leaf(index).is_some_and(|leaf| !environment.is_spent(&leaf));
    if batch.list_indexes().all(is_unspent) { Ok(()) } else { Err(Objection::LeafSpent) }
}

fn require(condition: bool, reason: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(Refusal::from_reason(reason)) }
}

impl Reservation {
    /// Checks the reservation, and that a cosigning watcher made it.
    pub fn is_authentic(&self, config: &Config, environment: &impl Environment) -> bool {
        let allocator = environment.get_member(&self.allocator);
        allocator.is_some_and(|allocator| allocator.role == Role::CosigningWatcher)
            && self.verify(&config.network_id, environment.get_allocation_height(&self.allocator))
    }
}
