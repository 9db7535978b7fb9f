//! Whatever a coordinator sends, a signer signs only what it checked, and only once.

use std::time::Duration;

use tovana_bridge::presign::{
    Objection, Progress, Proposal, Refusal, Request, Reservation, Response,
};
use tovana_protocol::{Amount, BaseHeight, Signature, VaultIndex};

use crate::cluster::{Cluster, build_terms, derive_keys};

pub const OPERATOR: usize = 1;
pub const WATCHER: usize = 4;
pub const PROPOSE: usize = 1;
pub const SIGN: usize = 2;
pub const CERTIFY: usize = 3;

/// Runs node 0's attempt, and returns its requests. That of `last_round` is not delivered.
pub fn run_until_round(cluster: &Cluster, last_round: usize) -> Vec<Request> {
    run_batch_until_round(cluster, 1, last_round)
}

pub fn run_batch_until_round(
    cluster: &Cluster,
    vault_count: u64,
    last_round: usize,
) -> Vec<Request> {
    let (mut coordinator, now) = (cluster.build_coordinator(0), Duration::ZERO);
    let deposits = (0..vault_count).map(|serial| build_terms(serial, 1_000)).collect();
    let mut attempt = coordinator.start_attempt(&cluster.roster, deposits, now).unwrap();
    let mut requests = vec![attempt.get_request().clone()];
    for _ in 0..last_round {
        let responses = cluster.deliver_round(&attempt, &|_, response| Some(response));
        let Progress::Continue(next) = coordinator.finish_round(attempt, responses, now) else {
            panic!("the attempt ended early");
        };
        attempt = next;
        requests.push(attempt.get_request().clone());
    }
    requests
}

pub fn edit_proposal(requests: &[Request], edit: impl FnOnce(&mut Proposal)) -> Request {
    let Request::Propose(mut proposal) = requests[PROPOSE].clone() else { unreachable!() };
    edit(&mut proposal);
    Request::Propose(proposal)
}

pub fn expect_refusal(cluster: &Cluster, recipient: usize, request: Request) -> Refusal {
    match cluster.deliver_request(0, recipient, request) {
        Response::Refused(refusal) => refusal,
        response => panic!("node {recipient} answered {response:?}"),
    }
}

#[test]
fn a_nonce_signs_once() {
    let cluster = Cluster::new(4, 1);
    let mut request = run_until_round(&cluster, CERTIFY).remove(SIGN);
    let Request::Sign { aggregate_nonces, .. } = &mut request else { unreachable!() };
    aggregate_nonces.reverse();
    assert_eq!(expect_refusal(&cluster, OPERATOR, request), Refusal::UnknownSession);
}

#[test]
fn a_signer_restarted_in_mid_round_has_no_nonce_for_any_message() {
    let mut cluster = Cluster::new(4, 1);
    let requests = run_until_round(&cluster, PROPOSE);
    let first = cluster.deliver_request(0, OPERATOR, requests[PROPOSE].clone());
    cluster.restart_signer(OPERATOR);
    let second = cluster.deliver_request(0, OPERATOR, requests[PROPOSE].clone());
    let (Response::Nonces { nonces: first, .. }, Response::Nonces { nonces: second, .. }) =
        (first, second)
    else {
        panic!("the signer refused");
    };
    assert!(first.iter().all(|nonce| !second.contains(nonce)));

    let requests = run_until_round(&cluster, SIGN);
    cluster.restart_signer(OPERATOR);
    assert_eq!(expect_refusal(&cluster, OPERATOR, requests[SIGN].clone()), Refusal::UnknownSession);
    cluster.deliver_request(0, OPERATOR, requests[PROPOSE].clone());
    assert_eq!(expect_refusal(&cluster, OPERATOR, requests[SIGN].clone()), Refusal::UnknownSession);
}

#[test]
fn a_signed_index_is_refused_for_another_deposit_before_and_after_a_restart() {
    let mut cluster = Cluster::new(4, 1);
    let requests = run_until_round(&cluster, CERTIFY);
    let other = edit_proposal(&requests, |proposal| proposal.deposits[0].amount = Amount(2_000));
    for index in [OPERATOR, WATCHER] {
        assert!(matches!(
            expect_refusal(&cluster, index, other.clone()),
            Refusal::IndexUsed { .. }
        ));
        cluster.restart_signer(index);
        assert!(matches!(
            expect_refusal(&cluster, index, other.clone()),
            Refusal::IndexUsed { .. }
        ));
    }
}

#[test]
fn a_claim_filed_after_the_sign_round_gets_no_certificate() {
    let mut cluster = Cluster::new(4, 1);
    let request = run_until_round(&cluster, CERTIFY).remove(CERTIFY);
    let claimant = cluster.nodes[0].member.clone();
    cluster.spent.extend(claimant.get_claim_tree().compute_leaf(VaultIndex(0)));
    let expected = Refusal::Objections(vec![(claimant.address, Objection::LeafSpent)]);
    assert_eq!(expect_refusal(&cluster, WATCHER, request), expected);
}

#[test]
fn of_two_open_sessions_for_one_index_only_one_is_signed() {
    let cluster = Cluster::new(4, 1);
    let mut requests = run_until_round(&cluster, SIGN);
    let other = edit_proposal(&requests, |proposal| proposal.deposits[0].amount = Amount(2_000));
    let Request::Propose(other_proposal) = other.clone() else { unreachable!() };
    let Response::Nonces { nonces, .. } = cluster.deliver_request(0, WATCHER, other) else {
        panic!("the signer refused");
    };
    let response = cluster.deliver_request(0, WATCHER, requests[SIGN].clone());
    assert!(matches!(response, Response::Partials { .. }));

    let Request::Sign { proposal_digest, first_nonces, .. } = &mut requests[SIGN] else {
        unreachable!()
    };
    *first_nonces = nonces;
    *proposal_digest = other_proposal.compute_digest();
    let refusal = expect_refusal(&cluster, WATCHER, requests.remove(SIGN));
    assert!(matches!(refusal, Refusal::IndexUsed { .. }));
}

#[test]
fn an_invalid_proposal_is_refused() {
    let cluster = Cluster::new(4, 1);
    let requests = run_until_round(&cluster, PROPOSE);
    let reserve = |allocator, coordinator, first_index| {
        let (key, coordinator) =
            (derive_keys(allocator).identity, cluster.get_address(coordinator));
        Reservation::sign(&cluster.config.network_id, &key, coordinator, VaultIndex(first_index), 1)
    };
    let own = cluster.get_address(OPERATOR);
    let find_own = |proposal: &Proposal| proposal.signers.iter().position(|m| m.address == own);
    let edits: [&dyn Fn(&mut Proposal); 10] = [
        &|proposal| proposal.reservation.first_index.0 += 1,
        &|proposal| proposal.reservation = reserve(0, 0, 0),
        &|proposal| proposal.reservation = reserve(WATCHER, 3, 0),
        &|proposal| proposal.reservation = reserve(WATCHER, 0, 1 << 29),
        &|proposal| proposal.deposits.push(build_terms(1, 1)),
        &|proposal| proposal.deposits.clear(),
        &|proposal| proposal.signers.reverse(),
        &|proposal| proposal.signers.retain(|signer| signer.address != own),
        &|proposal| {
            let index = find_own(proposal).unwrap();
            proposal.signers[index].payout_key = cluster.nodes[0].member.payout_key;
        },
        &|proposal| {
            let index = find_own(proposal).unwrap();
            proposal.signers[index].claim_root.vout += 100;
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let refusal = expect_refusal(&cluster, OPERATOR, edit_proposal(&requests, edit));
        assert!(matches!(refusal, Refusal::InvalidRequest(_)), "edit {index}: {refusal}");
    }
}

#[test]
fn a_watcher_gives_no_partial_signature_for_a_forged_reject() {
    let cluster = Cluster::new(4, 1);
    let mut request = run_until_round(&cluster, SIGN).remove(SIGN);
    let Request::Sign { rejects, .. } = &mut request else { unreachable!() };
    // A valid entry behind a forged one must not count, because lookups return the first.
    for channels in rejects.iter_mut().filter(|channels| !channels.is_empty()) {
        channels.push(channels[0].clone());
        channels[0].signatures[0] = Signature([3; 64]);
    }
    let Refusal::Objections(objections) = expect_refusal(&cluster, WATCHER, request) else {
        panic!("expected objections");
    };
    assert_eq!(Vec::from_iter(objections.iter().map(|(_, why)| *why)), [Objection::NoReject; 4]);
}

#[test]
fn a_signer_that_could_not_claim_does_not_certify() {
    let cluster = Cluster::new(4, 1);
    let mut request = run_until_round(&cluster, CERTIFY).remove(CERTIFY);
    let Request::Certify { repay_signatures, .. } = &mut request else { unreachable!() };
    repay_signatures.rotate_left(1);
    for index in 0..5 {
        let refusal = expect_refusal(&cluster, index, request.clone());
        assert!(matches!(refusal, Refusal::InvalidRequest(_)));
        assert!(cluster.nodes[index].disk.lock().graphs.is_empty());
    }
}

#[test]
fn one_coordinator_cannot_use_up_the_vault_indexes() {
    let cluster = Cluster::new(4, 1);
    let request = Request::Reserve { vault_count: 64, highest: None };
    let is_granted = |coordinator| {
        matches!(
            cluster.deliver_request(coordinator, WATCHER, request.clone()),
            Response::Reserved(_)
        )
    };
    assert_eq!((0..300).filter(|_| is_granted(0)).count(), 16_384 / 64);
    assert!(is_granted(1));
}

#[test]
fn a_former_watcher_cannot_use_up_the_vault_indexes() {
    let (mut cluster, former_index) = (Cluster::new(4, 2), WATCHER + 1);
    let (former, key) = (cluster.get_address(former_index), derive_keys(former_index).identity);
    cluster.allocation_heights.insert(former, BaseHeight(10));
    for height in 11..14 {
        cluster.roster.base_height = BaseHeight(height);
        let last_index = VaultIndex(1_310_720 + 512 * height - 1);
        let highest = Reservation::sign(&cluster.config.network_id, &key, former, last_index, 1);
        assert!(highest.verify(&cluster.config.network_id, BaseHeight(height)));
        let build_request = |highest| Request::Reserve { vault_count: 1, highest };
        cluster.deliver_request(former_index, WATCHER, build_request(Some(highest)));
        let response = cluster.deliver_request(OPERATOR, WATCHER, build_request(None));
        assert!(matches!(response, Response::Reserved(_)), "height {height}: {response:?}");
    }
}

#[test]
fn a_recovering_signer_accepts_only_the_graph_that_it_signed() {
    let cluster = Cluster::new(4, 1);
    cluster.certify_deposit(&build_terms(0, 1_000)).unwrap();
    let graph = cluster.nodes[0].disk.lock().graphs.remove(0);
    let watcher = cluster.get_address(WATCHER);
    assert!(graph.verify_for_signer(&cluster.config, &watcher));
    assert!(!graph.verify_for_signer(&cluster.config, &derive_keys(9).get_address()));

    let mut edited = [graph.clone(), graph.clone(), graph];
    edited[0].rejects.iter_mut().for_each(Vec::clear);
    edited[1].repay_signatures.rotate_left(1);
    edited[2].proposal.deposits[0].amount = Amount(999);
    assert!(edited.iter().all(|graph| !graph.verify_for_signer(&cluster.config, &watcher)));
}

/// Neither the base ledger nor the settled one shows the first vault yet.
#[test]
#[should_panic(expected = "the watcher has signed an index twice")]
fn restored_watcher_repeats_no_index_that_every_peer_hides() {
    let mut cluster = Cluster::new(4, 1);
    let [first_index, second_index] = [0, 1].map(|serial| {
        let response = cluster.certify_deposit(&build_terms(serial, 1_000)).unwrap();
        for index in 0..cluster.nodes.len() {
            *cluster.nodes[index].disk.get_mut() = Default::default();
            cluster.restart_signer(index);
        }
        response.certificates[0].vault.index
    });
    assert_ne!(first_index, second_index, "the watcher has signed an index twice");
}
