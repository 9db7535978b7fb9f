//! Joint signing, with overlapping signer sets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_bridge::SignerSet;
use tovana_bridge::joint::{
    Coordinator, Group, MAX_SESSION_SIGHASHES, Progress, Request, Response, Signer,
};
use tovana_bridge::presign::{Fault, FaultKind, Refusal};
use tovana_keys::key_path::verify_signature;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, Role, Signature};

use crate::cluster::derive_keys;

const COORDINATOR: Address = Address([7; 32]);

struct Fixture {
    signers: BTreeMap<Address, Signer>,
    groups: Vec<Group>,
    rng: ChaCha8Rng,
}

fn get_address(index: usize) -> Address {
    derive_keys(index).get_address()
}

fn build_group(signer_indexes: &[usize], sighash_count: usize) -> Group {
    let root = OutPoint { txid: Txid([1; 32]), vout: 0 };
    let build_member = |&index| derive_keys(index).build_member(Role::Operator, root);
    let mut members: Vec<_> = signer_indexes.iter().map(build_member).collect();
    members.sort_by_key(|member| member.address);
    let signers = Arc::new(SignerSet::new(members).unwrap());
    Group { signers, sighashes: vec![[9; 32]; sighash_count] }
}

impl Fixture {
    /// Groups and sighashes repeat, so only the entropy makes the nonces differ.
    fn new() -> Self {
        let create_signer = |index| {
            (get_address(index), Signer::new(get_address(index), &derive_keys(index).musig))
        };
        let groups = [(&[0, 1, 2][..], 2), (&[0, 4], 0), (&[1, 2, 3], 3), (&[0, 1, 2], 2)];
        Self {
            signers: (0..4).map(create_signer).collect(),
            groups: groups.map(|(indexes, count)| build_group(indexes, count)).into(),
            rng: ChaCha8Rng::seed_from_u64(1),
        }
    }

    fn send_request(&mut self, signer: Address, request: Request) -> Response {
        let signer = self.signers.get_mut(&signer).unwrap();
        signer.handle_request(COORDINATOR, self.groups.clone(), request, self.rng.random())
    }

    fn run_round(&mut self, coordinator: &Coordinator) -> BTreeMap<Address, Response> {
        let requests = coordinator.get_requests().clone().into_iter();
        requests.map(|(signer, request)| (signer, self.send_request(signer, request))).collect()
    }

    fn open_session(&mut self) -> Coordinator {
        let coordinator = Coordinator::new(self.groups.clone());
        let responses = self.run_round(&coordinator);
        match coordinator.process_responses(responses).unwrap() {
            Progress::Continue(coordinator) => coordinator,
            Progress::Signed(_) => panic!("a session has two rounds"),
        }
    }

    /// `mutate_response` changes each response of signer 2.
    fn run_session(
        &mut self,
        mutate_response: fn(&mut Option<Response>),
    ) -> Result<Vec<Vec<Signature>>, Vec<Fault>> {
        let mut coordinator = Coordinator::new(self.groups.clone());
        loop {
            let mut responses = self.run_round(&coordinator);
            let mut response = responses.remove(&get_address(2));
            mutate_response(&mut response);
            responses.extend(response.map(|response| (get_address(2), response)));
            match coordinator.process_responses(responses)? {
                Progress::Continue(next) => coordinator = next,
                Progress::Signed(signatures) => return Ok(signatures),
            }
        }
    }
}

#[test]
fn each_signature_is_valid_under_the_vault_key_of_its_group() {
    let mut fixture = Fixture::new();
    let signatures = fixture.run_session(|_| {}).unwrap();
    assert_eq!(signatures.iter().map(Vec::len).collect::<Vec<_>>(), [2, 0, 3, 2]);
    for (group, signatures) in fixture.groups.iter().zip(signatures) {
        for (sighash, signature) in group.sighashes.iter().zip(signatures) {
            assert!(verify_signature(group.signers.get_vault_key(), *sighash, &signature));
        }
    }
}

#[test]
fn only_the_faulty_signer_is_blamed() {
    let assert_fault = |kind, mutate_response| {
        let expected = vec![Fault { signer: get_address(2), kind }];
        assert_eq!(Fixture::new().run_session(mutate_response), Err(expected));
    };
    assert_fault(FaultKind::Silent, |response| *response = None);
    assert_fault(FaultKind::MalformedResponse, |response| {
        if let Some(Response::Nonces(nonces)) = response {
            nonces[1].clear();
        }
    });
    assert_fault(FaultKind::InvalidNonce, |response| {
        if let Some(Response::Nonces(nonces)) = response {
            nonces[1][2] = [0xff; 66];
        }
    });
    assert_fault(FaultKind::InvalidPartialSignature, |response| {
        if let Some(Response::Partials(partials)) = response {
            partials.swap(0, 2);
        }
    });
}

#[test]
fn no_nonce_signs_twice_across_replays_and_restarts() {
    let (mut fixture, signer) = (Fixture::new(), get_address(1));
    let mut seen_nonces = BTreeSet::new();
    for restarts in [false, true, false, true] {
        let sign_request = fixture.open_session().get_requests()[&signer].clone();
        let Response::Nonces(nonces) = fixture.send_request(signer, Request::Open) else {
            panic!("a replayed Open is refused");
        };
        assert!(nonces.into_iter().flatten().all(|nonce| seen_nonces.insert(nonce)));
        if restarts {
            fixture.signers.insert(signer, Signer::new(signer, &derive_keys(1).musig));
        } else {
            let response = fixture.send_request(signer, sign_request.clone());
            assert!(matches!(response, Response::Partials(_)));
        }
        fixture.send_request(signer, Request::Open);
        let response = fixture.send_request(signer, sign_request);
        assert_eq!(response, Response::Refused(Refusal::UnknownSession));
    }
}

#[test]
fn signer_refuses_if_its_policy_changes_between_the_rounds() {
    let (mut fixture, signer) = (Fixture::new(), get_address(1));
    let sign_request = fixture.open_session().get_requests()[&signer].clone();
    fixture.groups[0].sighashes[1] = [8; 32];
    let response = fixture.send_request(signer, sign_request);
    assert_eq!(response, Response::Refused(Refusal::UnknownSession));
}

#[test]
fn sessions_of_another_coordinator_displace_nothing() {
    let mut fixture = Fixture::new();
    let coordinator = fixture.open_session();
    let signer = fixture.signers.get_mut(&get_address(1)).unwrap();
    for count in (0..8).chain([MAX_SESSION_SIGHASHES + 1]) {
        let (groups, entropy) = (vec![build_group(&[1], count)], fixture.rng.random());
        let response = signer.handle_request(get_address(0), groups, Request::Open, entropy);
        assert_eq!(matches!(response, Response::Nonces(_)), (1..8).contains(&count));
    }
    let responses = fixture.run_round(&coordinator);
    assert!(matches!(coordinator.process_responses(responses), Ok(Progress::Signed(_))));
}
