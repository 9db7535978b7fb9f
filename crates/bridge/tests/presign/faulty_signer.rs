//! A faulty signer is named, and the next attempt succeeds without it.

use std::time::Duration;

use tovana_bridge::presign::{Fault, FaultKind, Objection, Progress, Refusal, Response};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Signature, VaultIndex};

use crate::cluster::{Cluster, build_terms};

const FAULTY: usize = 2;
const WATCHER: usize = 4;

/// Every way to fail that a signer controls by its response alone.
pub const RESPONSE_FAULTS: [FaultKind; 7] = [
    FaultKind::Silent,
    FaultKind::MalformedResponse,
    FaultKind::InvalidNonce,
    FaultKind::InvalidReject,
    FaultKind::Objected(Objection::NoReject),
    FaultKind::InvalidPartialSignature,
    FaultKind::InvalidCertificateSignature,
];

pub fn inject_fault(kind: &FaultKind, mut response: Response) -> Option<Response> {
    match (kind, &mut response) {
        (FaultKind::Silent, _) => return None,
        (FaultKind::MalformedResponse, Response::Nonces { nonces, .. }) => nonces.truncate(1),
        (FaultKind::InvalidNonce, Response::Nonces { nonces, .. }) => nonces[1][0] = 9,
        (FaultKind::InvalidReject, Response::Nonces { rejects, .. }) => {
            *rejects[0].signatures.last_mut().unwrap() = Signature([1; 64]);
        }
        (FaultKind::Objected(_), Response::Nonces { rejects, .. }) => rejects.clear(),
        (FaultKind::InvalidPartialSignature, Response::Partials { partials, .. }) => {
            partials.last_mut().unwrap()[31] ^= 1;
        }
        (FaultKind::InvalidCertificateSignature, Response::Certified(signature)) => {
            signature.0[0] ^= 1;
        }
        _ => {}
    }
    Some(response)
}

/// Returns the index of the certified vault.
fn assert_dropped(
    cluster: &Cluster,
    kind: FaultKind,
    edit_faulty: impl Fn(Response) -> Option<Response> + Sync,
) -> VaultIndex {
    let (mut coordinator, deposits) = (cluster.build_coordinator(0), [build_terms(0, 1_000)]);
    let edit =
        |index, response| if index == FAULTY { edit_faulty(response) } else { Some(response) };
    let faults = cluster.run_attempt(&mut coordinator, &deposits, edit).unwrap_err();
    assert_eq!(faults, [Fault { signer: cluster.get_address(FAULTY), kind }]);

    let response = cluster.run_attempt(&mut coordinator, &deposits, edit).unwrap().remove(0);
    assert_eq!(response.signers.len(), cluster.nodes.len() - 1);
    assert!(!response.signers.contains(&cluster.nodes[FAULTY].member));
    response.verify(&cluster.config.network_id, &cluster.config.parameters, &deposits[0]).unwrap();
    response.certificates[0].vault.index
}

#[test]
fn each_faulty_response_is_attributed_to_its_sender() {
    for kind in RESPONSE_FAULTS {
        assert_dropped(&Cluster::new(4, 1), kind.clone(), |response| inject_fault(&kind, response));
    }
}

#[test]
fn a_well_formed_nonce_that_the_signer_does_not_know_shows_in_its_partial_signature() {
    assert_dropped(&Cluster::new(4, 1), FaultKind::InvalidPartialSignature, |mut response| {
        if let Response::Nonces { nonces, .. } = &mut response {
            nonces.swap(1, 2);
        }
        Some(response)
    });
}

#[test]
fn a_failure_before_the_sign_round_wastes_no_vault_index() {
    assert_eq!(assert_dropped(&Cluster::new(4, 1), FaultKind::Silent, |_| None), VaultIndex(0));
}

#[test]
fn a_claim_aged_before_its_vault_exists_gets_no_partial_signature() {
    let mut cluster = Cluster::new(4, 1);
    let claim_tree = cluster.nodes[FAULTY].member.get_claim_tree();
    cluster.spent.extend(claim_tree.compute_leaf(VaultIndex(0)));
    assert_dropped(&cluster, FaultKind::Objected(Objection::LeafSpent), Some);
    for index in (0..5).filter(|&index| index != FAULTY) {
        let graphs = &cluster.nodes[index].disk.lock().graphs;
        assert_eq!(graphs.iter().map(|graph| graph.get_indexes()).collect::<Vec<_>>(), [(1..2); 1]);
    }
}

#[test]
fn a_claimant_without_the_watchers_channel_is_left_out() {
    let mut cluster = Cluster::new(4, 1);
    let claimant = cluster.get_address(FAULTY);
    cluster.nodes[WATCHER].required.remove(&claimant);
    assert_dropped(&cluster, FaultKind::Objected(Objection::NoChannel), Some);
}

#[test]
fn operators_enforce_the_channel_of_a_watcher_that_does_not_sign() {
    let mut cluster = Cluster::new(4, 1);
    let claimant = cluster.get_address(FAULTY);
    let root = OutPoint { txid: Txid([5; 32]), vout: 0 };
    let standing = FanOutTree { root, ..cluster.nodes[FAULTY].accepted[0] };
    for operator in [0, 1] {
        cluster.nodes[operator].required.insert(claimant, vec![standing]);
    }
    assert_dropped(&cluster, FaultKind::Objected(Objection::NoReject), Some);
}

#[test]
fn one_operator_cannot_exclude_another_by_repeating_an_objection() {
    let cluster = Cluster::new(4, 1);
    let refusal = Refusal::Objections(vec![(cluster.get_address(1), Objection::LeafSpent); 5]);
    assert_dropped(&cluster, FaultKind::Refused(refusal.clone()), |_| {
        Some(Response::Refused(refusal.clone()))
    });
}

#[test]
fn thirteen_of_forty_fail_in_different_rounds_and_all_are_named() {
    let cluster = Cluster::new(40, 1);
    let (mut coordinator, deposits) = (cluster.build_coordinator(0), [build_terms(0, 1_000)]);
    let edit = |index: usize, response| match index {
        1..=13 => inject_fault(&RESPONSE_FAULTS[index % RESPONSE_FAULTS.len()], response),
        _ => Some(response),
    };
    let mut named = Vec::new();
    let response = loop {
        match cluster.run_attempt(&mut coordinator, &deposits, edit) {
            Ok(mut responses) => break responses.remove(0),
            Err(faults) => {
                named.extend(faults.iter().map(|fault| cluster.find_index(&fault.signer)))
            }
        }
        assert!(named.len() <= 13, "named {named:?}");
    };
    named.sort_unstable();
    assert_eq!(named, Vec::from_iter(1..=13));
    assert_eq!(response.signers.len(), 28);
}

#[test]
fn a_silent_operator_signs_again_after_its_exclusion() {
    let cluster = Cluster::new(4, 1);
    let (mut coordinator, deposits) = (cluster.build_coordinator(0), [build_terms(0, 1_000)]);
    let edit = |index, response| (index != FAULTY).then_some(response);
    cluster.run_attempt(&mut coordinator, &deposits, edit).unwrap_err();
    let full_batch: Vec<_> = (1..=8).map(|serial| build_terms(serial, 1_000)).collect();
    cluster.run_attempt(&mut coordinator, &full_batch, edit).unwrap();
    let later = Duration::from_secs(2);
    assert_eq!([Duration::ZERO, later].map(|now| coordinator.get_batch_limit(now)), [16, 4]);
    let attempt = coordinator.start_attempt(&cluster.roster, deposits.into(), later).unwrap();
    let responses = cluster.deliver_round(&attempt, &edit);
    let Progress::Continue(attempt) = coordinator.finish_round(attempt, responses, later) else {
        panic!("the reservation failed");
    };
    assert_eq!(attempt.get_recipients().len(), 5);
}

#[test]
fn a_new_allocator_continues_after_the_last_one() {
    let mut cluster = Cluster::new(4, 2);
    let second_watcher = cluster.roster.watchers.pop().unwrap();
    for serial in 0..3 {
        cluster.certify_deposit(&build_terms(serial, 1_000)).unwrap();
    }
    cluster.roster.watchers = vec![second_watcher];
    let (mut coordinator, deposits) = (cluster.build_coordinator(0), [build_terms(3, 1_000)]);
    let mut run_attempt =
        || cluster.run_attempt(&mut coordinator, &deposits, |_, reply| Some(reply));
    run_attempt().unwrap_err();
    let response = run_attempt().unwrap().remove(0);
    assert_eq!((response.certificates[0].vault.index, response.signers.len()), (VaultIndex(3), 5));
}
