//! Seeded schedules of concurrent coordinators, with lost, late and replayed messages, crashes,
//! old and empty disks, and one operator that lies as a signer and as a coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_bridge::presign::{
    Attempt, Coordinator, NonceBytes, Progress, Refusal, Request, Response,
};
use tovana_bridge::{DepositResponse, DepositTerms};
use tovana_protocol::{Digest, VaultIndex};
use tovana_simulation::{Coverage, Random, run_schedules};

use crate::cluster::{Cluster, Disk, build_terms};
use crate::faulty_signer::{RESPONSE_FAULTS, inject_fault};

const MEMBER_COUNT: usize = 5;
const BYZANTINE: usize = 3;
const WATCHER: usize = 4;
const MAX_FAULTY_STEPS: u32 = 70;
/// Once faults stop, two coordinators need far fewer steps than this.
const MAX_CORRECT_STEPS: u32 = 400;

/// A coordinator with one deposit to certify.
struct Task {
    node: usize,
    terms: DepositTerms,
    coordinator: Coordinator,
    round: Option<Round>,
}

struct Round {
    attempt: Box<Attempt>,
    responses: Vec<Option<Response>>,
    undelivered: Vec<usize>,
}

struct Simulation<'a> {
    cluster: Cluster,
    rng: Random,
    coverage: &'a Coverage,
    now: Duration,
    has_faults: bool,
    sent_requests: Vec<(usize, Request)>,
    backups: Vec<Disk>,
    nonces: BTreeSet<NonceBytes>,
    /// For each node and proposal, the number of nonce sets that have not signed yet.
    open_sessions: BTreeMap<(usize, Digest), u32>,
    proposal_indexes: BTreeMap<Digest, VaultIndex>,
    /// By node. Cleared when it loses its disk, except for certified indexes.
    signed_indexes: Vec<BTreeSet<VaultIndex>>,
    certified_indexes: BTreeSet<VaultIndex>,
}

impl<'a> Simulation<'a> {
    fn new(rng: Random, coverage: &'a Coverage) -> Self {
        Self {
            cluster: Cluster::new(MEMBER_COUNT - 1, 1),
            rng,
            coverage,
            now: Duration::ZERO,
            has_faults: true,
            sent_requests: Vec::new(),
            backups: vec![Disk::default(); MEMBER_COUNT],
            nonces: BTreeSet::new(),
            open_sessions: BTreeMap::new(),
            proposal_indexes: BTreeMap::new(),
            signed_indexes: vec![BTreeSet::new(); MEMBER_COUNT],
            certified_indexes: BTreeSet::new(),
        }
    }

    fn run(mut self) {
        let build_task = |node| Task {
            node,
            terms: build_terms(node as u64, 1_000),
            coordinator: self.cluster.build_coordinator(node),
            round: None,
        };
        let mut tasks = Vec::from([0, BYZANTINE].map(build_task));
        let faulty_step_count = self.rng.random_range(0..MAX_FAULTY_STEPS);
        for step in 0..faulty_step_count + MAX_CORRECT_STEPS {
            self.has_faults = step < faulty_step_count;
            self.now += Duration::from_millis(self.rng.random_range(0..100));
            let index = self.rng.random_range(0..tasks.len());
            if self.draw_fault(0.12) {
                self.inject_event(&mut tasks[index]);
            } else if self.advance_task(&mut tasks[index]) {
                tasks.swap_remove(index);
            }
            if tasks.is_empty() {
                return;
            }
        }
        panic!("a deposit was not certified after the faults stopped");
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        self.has_faults && self.rng.random_bool(probability)
    }

    fn inject_event(&mut self, task: &mut Task) {
        let node = self.rng.random_range(0..MEMBER_COUNT);
        match self.rng.random_range(0..10) {
            0 => self.cluster.restart_signer(node),
            1 => self.restore_backup(node),
            2 => self.backups[node] = self.cluster.nodes[node].disk.get_mut().clone(),
            3 => (task.coordinator, task.round) = (self.cluster.build_coordinator(task.node), None),
            _ => self.replay_request(node),
        }
    }

    /// Restarts with an old or empty disk, and recovers as a node does. The faulty node reports
    /// nothing.
    fn restore_backup(&mut self, node: usize) {
        let mut disk = self.backups[node].clone();
        let other = (node + self.rng.random_range(1..3)) % BYZANTINE;
        let peers =
            if node == WATCHER { [other, (other + 1) % BYZANTINE] } else { [other, WATCHER] };
        for peer in peers.into_iter().filter(|&peer| peer != node) {
            if let Some(highest) = &self.cluster.nodes[peer].disk.get_mut().highest {
                highest.replace_if_higher(&mut disk.highest);
            }
        }
        *self.cluster.nodes[node].disk.get_mut() = disk;
        self.signed_indexes[node].retain(|index| self.certified_indexes.contains(index));
        self.cluster.restart_signer(node);
    }

    /// Delivers an old request again. The faulty node changes its own, to get two signatures out of
    /// one nonce or one index.
    fn replay_request(&mut self, recipient: usize) {
        let recent = &self.sent_requests[self.sent_requests.len().saturating_sub(5)..];
        let Some((sender, mut request)) = recent.choose(&mut self.rng).cloned() else { return };
        match &mut request {
            Request::Propose(proposal) if sender == BYZANTINE => {
                proposal.deposits[0].amount.0 += 1;
                let response = self.deliver_request(sender, recipient, request.clone());
                let Response::Nonces { nonces, .. } = response else { return };
                let digest = self.get_proposal_digest(&request);
                let mut sent = self.sent_requests.iter().rev().map(|(_, sent)| sent.clone());
                let Some(mut sign) = sent.find(|sent| matches!(sent, Request::Sign { .. })) else {
                    return;
                };
                if let Request::Sign { proposal_digest, first_nonces, .. } = &mut sign {
                    (*proposal_digest, *first_nonces) = (digest, nonces);
                }
                request = sign;
            }
            Request::Sign { aggregate_nonces, .. } if sender == BYZANTINE => {
                aggregate_nonces.reverse()
            }
            _ => {}
        }
        self.deliver_request(sender, recipient, request);
    }

    /// Starts an attempt, delivers one request, or ends a round. Returns whether the task is done.
    fn advance_task(&mut self, task: &mut Task) -> bool {
        let Some(mut round) = task.round.take() else {
            let deposits = vec![task.terms.clone()];
            let attempt = task.coordinator.start_attempt(&self.cluster.roster, deposits, self.now);
            task.round = Some(self.start_round(task.node, attempt.unwrap()));
            return false;
        };
        if !round.undelivered.is_empty() {
            let index =
                round.undelivered.swap_remove(self.rng.random_range(0..round.undelivered.len()));
            let recipient = self.cluster.find_index(&round.attempt.get_recipients()[index].address);
            round.responses[index] =
                self.call_signer(task.node, recipient, round.attempt.get_request());
            task.round = Some(round);
            return false;
        }
        match task.coordinator.finish_round(round.attempt, round.responses, self.now) {
            Progress::Continue(attempt) => task.round = Some(self.start_round(task.node, attempt)),
            Progress::Certified(responses) => {
                self.check_certificate(&task.terms, &responses[0]);
                return true;
            }
            Progress::Failed(faults) => {
                assert!(!faults.is_empty(), "an attempt failed with nobody to blame");
                for fault in faults.iter().filter(|fault| fault.kind.is_proven()) {
                    let is_guilty =
                        [self.cluster.find_index(&fault.signer), task.node].contains(&BYZANTINE);
                    assert!(is_guilty, "a correct coordinator blamed a correct node: {fault}");
                    self.coverage.record_case("proven fault");
                }
            }
        }
        false
    }

    fn start_round(&mut self, sender: usize, attempt: Box<Attempt>) -> Round {
        self.sent_requests.push((sender, attempt.get_request().clone()));
        let count = attempt.get_recipients().len();
        Round { attempt, responses: vec![None; count], undelivered: (0..count).collect() }
    }

    fn call_signer(
        &mut self,
        sender: usize,
        recipient: usize,
        request: &Request,
    ) -> Option<Response> {
        if self.draw_fault(0.02) {
            return None;
        }
        let response = self.deliver_request(sender, recipient, request.clone());
        if recipient == BYZANTINE && self.draw_fault(0.6) {
            return inject_fault(RESPONSE_FAULTS.choose(&mut self.rng).unwrap(), response);
        }
        (!self.draw_fault(0.02)).then_some(response)
    }

    /// Checks the promises about nonces and indexes on everything that a signer sends.
    fn deliver_request(&mut self, sender: usize, recipient: usize, request: Request) -> Response {
        let digest = self.get_proposal_digest(&request);
        let response = self.cluster.deliver_request(sender, recipient, request);
        let open_count = self.open_sessions.entry((recipient, digest)).or_default();
        match &response {
            Response::Nonces { nonces, .. } => {
                assert!(nonces.iter().all(|nonce| self.nonces.insert(*nonce)), "a nonce repeats");
                *open_count += 1;
            }
            Response::Partials { .. } => {
                *open_count = open_count.checked_sub(1).expect("a nonce signed twice");
                let index = self.proposal_indexes[&digest];
                assert!(self.signed_indexes[recipient].insert(index), "index {index} signed twice");
            }
            Response::Refused(Refusal::IndexUsed { .. }) => self.coverage.record_case("used index"),
            Response::Refused(Refusal::UnknownSession) => {
                self.coverage.record_case("unknown session")
            }
            _ => {}
        }
        response
    }

    fn get_proposal_digest(&mut self, request: &Request) -> Digest {
        match request {
            Request::Reserve { .. } => Digest::ZERO,
            Request::Propose(proposal) => {
                let digest = proposal.compute_digest();
                self.proposal_indexes.insert(digest, proposal.reservation.first_index);
                digest
            }
            Request::Sign { proposal_digest, .. } | Request::Certify { proposal_digest, .. } => {
                *proposal_digest
            }
        }
    }

    fn check_certificate(&mut self, terms: &DepositTerms, response: &DepositResponse) {
        let config = &self.cluster.config;
        response.verify(&config.network_id, &config.parameters, terms).unwrap();
        assert!(response.signers.contains(&self.cluster.nodes[WATCHER].member));
        assert!(response.signers.len() > self.cluster.roster.quorum);
        let index = response.certificates[0].vault.index;
        assert!(self.certified_indexes.insert(index), "index {index} is certified twice");
    }
}

#[test]
fn every_schedule_is_safe_and_ends_with_all_deposits_certified() {
    let cases = ["proven fault", "used index", "unknown session"];
    run_schedules(2_000..=2_000, &cases, |random, coverage| {
        Simulation::new(random, coverage).run()
    });
}
