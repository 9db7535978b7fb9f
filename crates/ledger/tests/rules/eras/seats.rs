//! Admission and eviction.

use k256::schnorr::SigningKey;
use tovana_ledger::testkit::Actor::{Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{MAX_STANDING_WATCHERS, MemberStatus, Queries};
use tovana_protocol::base::{OutputKey, Tag, TxOut};
use tovana_protocol::{Action, Amount, Member, Parameters, RootProof, Signature};

use super::{ERA, ERAS, get_code, join_network, start_network};
use crate::membership::finish_epoch;

/// Mines `epoch_count` epochs, in each of which the first `live_count` operators post a heartbeat.
pub fn post_heartbeats(network: &mut TestNetwork, live_count: u32, epoch_count: u32) {
    for _ in 0..epoch_count {
        for index in 0..live_count {
            network.mine_tag(&Tag::LeaseRenewal(network.sign_renewal(Operator(index))));
        }
        finish_epoch(network);
    }
}

#[test]
fn outage_costs_no_operator_its_seat() {
    let run_history = |era, live_count| {
        let mut network = start_network(era, 4);
        join_network(&mut network, Operator(4)).unwrap();
        post_heartbeats(&mut network, live_count, 6);
        network.get_member(Operator(4)).status
    };
    assert_eq!(ERAS.map(|era| run_history(era, 0)), [MemberStatus::Seated, MemberStatus::Queued]);
    assert_eq!(
        [2, 3].map(|count| run_history(ERA, count)),
        [MemberStatus::Queued, MemberStatus::Seated]
    );
}

#[test]
fn incumbents_remain_a_quorum_of_a_shrunken_committee() {
    for has_epoch_between in [true, false] {
        let run_history = |era| {
            let mut network = start_network(era, 13);
            (0..6)
                .for_each(|index| network.execute_action(Operator(index), Action::Leave).unwrap());
            if has_epoch_between {
                finish_epoch(&mut network);
            }
            (13..17).for_each(|index| join_network(&mut network, Operator(index)).unwrap());
            finish_epoch(&mut network);
            assert!(network.get_member(Operator(13)).has_seat());
            let incumbents =
                (0..13).filter(|index| network.get_member(Operator(*index)).has_seat());
            incumbents.count() >= network.state.get_committee().get_quorum()
        };
        assert_eq!(ERAS.map(run_history), [false, true]);
    }
}

#[test]
fn operator_needs_the_approval_of_more_than_a_third() {
    let join_unapproved = |era| {
        let mut network = start_network(era, 5);
        get_code(network.execute_action(User(0), network.build_join(User(0), &[])))
    };
    assert_eq!(ERAS.map(join_unapproved), [Ok(()), Err("invalid_application")]);

    let mut network = start_network(ERA, 5);
    let approvers = [Operator(0), Operator(1), Watcher(0)];
    let mut forged = network.build_join(User(0), &approvers);
    if let Action::JoinWithProof { application, .. } = &mut forged {
        application.approvals[2].1 = application.approvals[1].1;
    }
    for (action, expected) in [
        (network.build_join(User(0), &approvers[..2]), Err("invalid_application")),
        (network.build_join(User(0), &[Operator(0); 3]), Err("unordered_signers")),
        (network.build_join(User(0), &[Operator(0), Operator(1), User(1)]), Err("unknown_signer")),
        (forged, Err("invalid_signature")),
        (network.build_join(User(0), &approvers), Ok(())),
    ] {
        assert_eq!(get_code(network.execute_action(User(0), action)), expected);
    }
}

#[test]
fn applicant_cannot_take_the_musig_key_of_another() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        let approvers = if era == ERA { network.list_seated_actors() } else { Vec::new() };
        let honest = network.build_join(User(0), &approvers);
        let (Action::Join(original) | Action::JoinWithProof { application: original, .. }) =
            &honest
        else {
            panic!("{honest:?} is not an application");
        };
        let member = Member { musig_key: original.member.musig_key, ..User(1).build_member() };
        let application = network.approve_member(member, &approvers);
        let _ = network.execute_action(User(1), Action::Join(application.clone()));
        if let Action::JoinWithProof { key_proof, root_proof, .. } = honest.clone() {
            let action = Action::JoinWithProof { application, key_proof, root_proof };
            let _ = network.execute_action(User(1), action);
        }
        get_code(network.execute_action(User(0), honest))
    };
    assert_eq!(ERAS.map(run_history), [Err("invalid_application"), Ok(())]);
}

#[test]
fn standing_watchers_past_their_notice_are_released() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        let bond = network.config.get_standing_bond().unwrap();
        let holders = (100..).map(User).take(MAX_STANDING_WATCHERS);
        for holder in holders.clone() {
            network.deposit(holder, bond);
            network.mine_renewal(holder);
            network
                .execute_action(holder, Action::BondWatcher { endpoint: holder.build_endpoint() })
                .unwrap();
        }
        holders.skip(1).for_each(|holder| network.execute_action(holder, Action::Leave).unwrap());
        let Parameters { certificate_lifetime, epoch_length, .. } = network.config.parameters;
        post_heartbeats(&mut network, 4, certificate_lifetime / epoch_length + 1);
        (network.state.list_standing_watchers().len(), network.get_balance(User(101)) == bond)
    };
    assert_eq!(ERAS.map(run_history), [(MAX_STANDING_WATCHERS, false), (1, true)]);
}

#[test]
fn applicant_cannot_take_the_claim_root_of_another() {
    let mut network = start_network(ERA, 4);
    let approvers = network.list_seated_actors();
    let [victim, mut thief] = [0, 1].map(|index| network.build_join(User(index), &approvers));
    let (
        Action::JoinWithProof { application, root_proof, .. },
        Action::JoinWithProof { root_proof: thief_proof, .. },
    ) = (&victim, &mut thief)
    else {
        panic!("{victim:?} has no proof");
    };
    let (member, network_id) = (&application.member, network.config.network_id);
    assert!(member.verify_root_proof(&network_id, root_proof));

    // The thief signs with its own claim key. It shows the root's transaction, or one of its own.
    let key = SigningKey::from_slice(&[1; 32]).unwrap();
    let own_key = OutputKey(key.verifying_key().to_bytes().into());
    let own = network.build_spend(&[], vec![TxOut::to_key(own_key, Amount::ZERO)]).encode();
    let real = &root_proof.transaction;
    for (claim_key, transaction) in [(member.claim_key, real), (own_key, real), (own_key, &own)] {
        let forged = Member { address: User(1).get_address(), claim_key, ..*member };
        let digest = forged.compute_possession_digest(&network_id);
        let signature = Signature(key.sign_raw(&digest.0, &[0; 32]).unwrap().to_bytes());
        let proof = RootProof { transaction: transaction.clone(), signature };
        assert!(!forged.verify_root_proof(&network_id, &proof));
    }
    thief_proof.clone_from(root_proof);
    assert_eq!(get_code(network.execute_action(User(1), thief)), Err("invalid_application"));
}

#[test]
fn announcements_are_limited_for_each_height() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        let action = Action::Announce { endpoint: Operator(0).build_endpoint() };
        [(); 2].map(|()| {
            network.mine_blocks(1);
            (0..9).flat_map(|_| network.execute_action(Operator(0), action.clone())).count()
        })
    };
    assert_eq!(ERAS.map(run_history), [[9, 9], [4, 4]]);
}

/// Otherwise the tolerated faulty operators and the first honest operators to return evict all the
/// others.
#[test]
fn silence_counts_only_from_the_end_of_an_outage() {
    let mut network = start_network(ERA, 10);
    post_heartbeats(&mut network, 0, 5);
    let committee_sizes = [4, 1].map(|epoch_count| {
        post_heartbeats(&mut network, 6, epoch_count);
        network.state.get_committee().get_operators().len()
    });
    assert_eq!(committee_sizes, [10, 6]);
}
