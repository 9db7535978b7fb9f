//! Each check of a signer, against a request that passes all the others.

use tovana_bridge::presign::{
    COORDINATOR_BURST, ChannelRejects, MAX_BATCH_VAULTS, MAX_CLAIMANT_CHANNELS, Objection, Refusal,
    Request, Reservation, Response,
};
use tovana_protocol::{BaseHeight, MAX_VAULT_SIGNERS, Signature, VaultIndex};

use crate::cluster::{Cluster, build_terms, derive_keys};
use crate::faulty_coordinator::{
    CERTIFY, OPERATOR, PROPOSE, SIGN, WATCHER, edit_proposal, expect_refusal,
    run_batch_until_round, run_until_round,
};

fn sign_reservation(
    cluster: &Cluster,
    allocator: usize,
    first_index: u32,
    vault_count: u32,
) -> Reservation {
    let (key, coordinator) = (derive_keys(allocator).identity, cluster.get_address(0));
    let network_id = &cluster.config.network_id;
    Reservation::sign(network_id, &key, coordinator, VaultIndex(first_index), vault_count)
}

#[track_caller]
fn assert_invalid(cluster: &Cluster, recipient: usize, request: Request, reason: &str) {
    assert_eq!(expect_refusal(cluster, recipient, request), Refusal::from_reason(reason));
}

/// Asserts that the watcher objects to node 0 alone.
#[track_caller]
fn assert_objection(cluster: &Cluster, request: Request, objection: Objection) {
    let expected = Refusal::Objections(vec![(cluster.get_address(0), objection)]);
    assert_eq!(expect_refusal(cluster, WATCHER, request), expected);
}

#[test]
fn only_a_member_reserves_indexes() {
    let (cluster, sender) = (Cluster::new(4, 1), derive_keys(9).get_address());
    let request = Request::Reserve { vault_count: 1, highest: None };
    let expected = Response::Refused(Refusal::from_reason("the sender is not a member"));
    assert_eq!(cluster.deliver_request_from(sender, WATCHER, request), expected);
}

#[test]
fn a_reservation_fits_one_batch() {
    let cluster = Cluster::new(4, 1);
    for vault_count in [0, MAX_BATCH_VAULTS + 1] {
        let request = Request::Reserve { vault_count, highest: None };
        assert_invalid(&cluster, WATCHER, request, "vault_count is out of range");
        let reservation = sign_reservation(&cluster, WATCHER, 0, vault_count);
        assert!(!reservation.verify(&cluster.config.network_id, BaseHeight(0)));
    }
}

#[test]
fn only_a_watchers_reservation_advances_the_allocator() {
    let cluster = Cluster::new(4, 1);
    for (allocator, expected_index) in [(OPERATOR, 0), (WATCHER, 101)] {
        let highest = Some(sign_reservation(&cluster, allocator, 100, 1));
        assert_eq!(
            cluster.deliver_request(0, WATCHER, Request::Reserve { vault_count: 1, highest }),
            Response::Reserved(sign_reservation(&cluster, WATCHER, expected_index, 1))
        );
    }
}

#[test]
fn indexes_are_reserved_up_to_the_limit_of_the_base_height() {
    let mut cluster = Cluster::new(4, 1);
    cluster.roster.base_height = BaseHeight(0);
    let limit = COORDINATOR_BURST * MAX_VAULT_SIGNERS as u32;
    let [previous, last, excess] =
        [limit - 2, limit - 1, limit].map(|index| sign_reservation(&cluster, WATCHER, index, 1));
    let network_id = &cluster.config.network_id;
    assert!(last.verify(network_id, BaseHeight(0)));
    assert!(!excess.verify(network_id, BaseHeight(0)));
    assert!(excess.verify(network_id, BaseHeight(1)));

    let request = Request::Reserve { vault_count: 1, highest: Some(previous) };
    assert_eq!(cluster.deliver_request(0, WATCHER, request.clone()), Response::Reserved(last));
    assert_eq!(expect_refusal(&cluster, WATCHER, request), Refusal::RateLimited);
}

#[test]
fn only_a_reservation_that_ends_higher_replaces_the_highest() {
    let (cluster, mut highest) = (Cluster::new(4, 1), None);
    let first = sign_reservation(&cluster, WATCHER, 0, 2);
    assert!(first.replace_if_higher(&mut highest));
    assert!(!sign_reservation(&cluster, WATCHER, 1, 1).replace_if_higher(&mut highest));
    assert_eq!(highest, Some(first));
}

#[test]
fn a_signer_refuses_a_foreign_payout_key_even_if_its_ledger_lists_it() {
    let mut cluster = Cluster::new(4, 1);
    let requests = run_until_round(&cluster, PROPOSE);
    let payout_key = cluster.nodes[0].member.payout_key;
    cluster.nodes[OPERATOR].member.payout_key = payout_key;
    let request = edit_proposal(&requests, |proposal| {
        proposal.signers.iter_mut().for_each(|signer| signer.payout_key = payout_key);
    });
    assert_invalid(&cluster, OPERATOR, request, "the recipient's keys are wrong");
}

#[test]
fn a_claimant_without_a_channel_is_refused_in_either_round() {
    for round in [PROPOSE, SIGN] {
        let mut cluster = Cluster::new(4, 1);
        let request = run_until_round(&cluster, round).remove(round);
        let claimant = cluster.get_address(0);
        cluster.nodes[WATCHER].required.remove(&claimant);
        assert_objection(&cluster, request, Objection::NoChannel);
    }
}

#[test]
fn a_replayed_proposal_does_not_replace_the_nonces() {
    let cluster = Cluster::new(4, 1);
    let mut requests = run_until_round(&cluster, SIGN);
    let proposal = requests[PROPOSE].clone();
    assert_invalid(&cluster, OPERATOR, proposal, "the proposal already has a session");
    let response = cluster.deliver_request(0, OPERATOR, requests.remove(SIGN));
    assert!(matches!(response, Response::Partials { .. }), "{response:?}");
}

#[test]
fn a_spent_leaf_of_any_vault_prevents_partial_signatures() {
    for index in [0, 1].map(VaultIndex) {
        let mut cluster = Cluster::new(4, 1);
        let request = run_batch_until_round(&cluster, 2, SIGN).remove(SIGN);
        cluster.spent.extend(cluster.nodes[0].member.get_claim_tree().compute_leaf(index));
        assert_objection(&cluster, request, Objection::LeafSpent);
    }
}

#[test]
fn every_required_channel_needs_a_reject() {
    let mut cluster = Cluster::new(4, 1);
    let request = run_until_round(&cluster, SIGN).remove(SIGN);
    let (claimant, second_channel) = (cluster.get_address(0), cluster.nodes[OPERATOR].accepted[0]);
    cluster.nodes[WATCHER].required.get_mut(&claimant).unwrap().push(second_channel);
    assert_objection(&cluster, request, Objection::NoReject);
}

#[test]
fn malformed_rejects_are_refused_by_a_signer_that_requires_none() {
    let edits: [fn(&mut Vec<Vec<ChannelRejects>>); 3] = [
        |rejects| rejects.push(Vec::new()),
        |rejects| rejects.iter_mut().flatten().for_each(|channel| channel.signatures.clear()),
        |rejects| rejects[0] = vec![rejects.concat().remove(0); MAX_CLAIMANT_CHANNELS + 1],
    ];
    for edit in edits {
        let cluster = Cluster::new(4, 1);
        let mut request = run_until_round(&cluster, SIGN).remove(SIGN);
        let Request::Sign { rejects, .. } = &mut request else { unreachable!() };
        edit(rejects);
        assert_invalid(&cluster, OPERATOR, request, "rejects does not match the batch");
    }
}

#[test]
fn a_graph_that_the_signer_could_not_recover_is_not_certified() {
    type Edit = fn(&mut Vec<Signature>, &mut Vec<Signature>);
    let cases: [(Edit, &str); 3] = [
        (|attestations, _| attestations.rotate_left(1), "attestations lacks the recipient's"),
        (
            |attestations, _| attestations.push(attestations[0]),
            "attestations lacks the recipient's",
        ),
        (|_, repays| repays.clear(), "a Repay signature for the recipient is invalid"),
    ];
    for (edit, reason) in cases {
        let cluster = Cluster::new(4, 1);
        let mut request = run_until_round(&cluster, CERTIFY).remove(CERTIFY);
        let Request::Certify { attestations, repay_signatures, .. } = &mut request else {
            unreachable!()
        };
        edit(attestations, repay_signatures);
        assert_invalid(&cluster, OPERATOR, request, reason);
    }
}

#[test]
fn a_proposal_has_exactly_its_reserved_vaults_and_at_most_a_batch() {
    let cluster = Cluster::new(4, 1);
    let Request::Propose(mut proposal) = run_until_round(&cluster, PROPOSE).remove(PROPOSE) else {
        unreachable!()
    };
    for (deposit_count, reserved_count, expected) in
        [(64, 64, Some(64)), (65, 64, None), (65, 65, None)]
    {
        proposal.deposits = (0..deposit_count).map(|serial| build_terms(serial, 1)).collect();
        proposal.reservation.vault_count = reserved_count;
        assert_eq!(proposal.build_vaults(&cluster.config).ok().map(|it| it.len()), expected);
    }
}

#[test]
fn a_later_graph_has_signatures_for_its_own_indexes_only() {
    let cluster = Cluster::new(4, 1);
    for serial in 0..2 {
        cluster.certify_deposit(&build_terms(serial, 1)).unwrap();
    }
    let graph = cluster.nodes[0].disk.lock().graphs.remove(1);
    let claimant = graph.proposal.signers[0].address;
    let signatures = [0, 1, 2].map(|index| graph.get_repay_signature(&claimant, VaultIndex(index)));
    assert_eq!(signatures, [None, Some(graph.repay_signatures[0]), None]);
}
