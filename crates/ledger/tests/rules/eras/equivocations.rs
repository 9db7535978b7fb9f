//! Which double votes cost the stake.

use tovana_ledger::MemberStatus;
use tovana_ledger::testkit::Actor::Operator;
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::Vote::{self, Finalize, Notarize, Nullify};
use tovana_protocol::{Action, Digest, Equivocation, Operation, Proposal};

use super::{ERA, ERAS, get_code, start_network};
use crate::membership::finish_epoch;

const FIRST: Proposal = Proposal { parent_view: 3, header_digest: Digest([1; 32]) };
const SECOND: Proposal = Proposal { parent_view: 3, header_digest: Digest([2; 32]) };

fn sign_votes(network: &TestNetwork, index: u32, view: u64, votes: [Vote; 2]) -> Equivocation {
    let (key, network_id) = (Operator(index).derive_key(), &network.config.network_id);
    let votes =
        votes.map(|vote| (vote, key.sign_message(&vote.build_message(network_id, 0, view))));
    Equivocation { operator: key.get_address(), epoch: 0, view, votes }
}

fn report_votes(network: &mut TestNetwork, evidence: &[Equivocation]) -> Result<(), &'static str> {
    let mut evidence = evidence.to_vec();
    evidence.sort_by_key(|entry| entry.operator);
    get_code(network.execute_operation(&Operation::ReportEquivocation(evidence)))
}

#[test]
fn only_votes_that_no_lost_journal_explains_cost_the_stake() {
    let networks = ERAS.map(|era| start_network(era, 7));
    for (votes, min_count) in [
        ([Finalize(FIRST), Finalize(SECOND)], Some(1)),
        ([Notarize(FIRST), Notarize(SECOND)], Some(3)),
        ([Finalize(FIRST), Nullify], Some(3)),
        ([Nullify, Finalize(FIRST)], Some(3)),
        ([Notarize(FIRST), Nullify], None),
        ([Notarize(FIRST), Finalize(SECOND)], None),
        ([Finalize(FIRST); 2], None),
        ([Nullify; 2], None),
    ] {
        let is_slashed = |network: &TestNetwork, count| {
            let mut network = network.clone();
            let evidence: Vec<_> =
                (0..count).map(|it| sign_votes(&network, it, 5, votes)).collect();
            let _ = report_votes(&mut network, &evidence);
            report_votes(&mut network, &evidence).unwrap_err();
            (0..count).all(|it| network.get_member(Operator(it)).status == MemberStatus::Slashed)
        };
        let find_min_count = |network| (1..=7).find(|count| is_slashed(network, *count));
        assert_eq!(networks.each_ref().map(find_min_count), [None, min_count], "{votes:?}");
    }
}

#[test]
fn tolerated_faulty_operators_cannot_slash_an_operator_that_lost_its_journal() {
    let mut network = start_network(ERA, 8);
    let (votes, finalizations) = ([Finalize(FIRST), Nullify], [Finalize(FIRST), Finalize(SECOND)]);
    let former = sign_votes(&network, 7, 5, finalizations);
    report_votes(&mut network, std::slice::from_ref(&former)).unwrap();
    finish_epoch(&mut network);
    let [victim, faulty_operator, third] =
        [0, 1, 2].map(|index| sign_votes(&network, index, 5, votes));
    let forge_vote = |index: usize| {
        let mut forged = third.clone();
        forged.votes[index] = faulty_operator.votes[index];
        forged
    };
    for (entry, expected) in [
        (faulty_operator.clone(), "unordered_signers"),
        (former, "no_equivocation"),
        (sign_votes(&network, 2, 6, votes), "no_equivocation"),
        (sign_votes(&network, 99, 5, votes), "not_a_member"),
        (forge_vote(0), "invalid_signature"),
        (forge_vote(1), "invalid_signature"),
    ] {
        let evidence = [victim.clone(), faulty_operator.clone(), entry];
        assert_eq!(report_votes(&mut network, &evidence), Err(expected));
    }
    let takeovers = sign_votes(&network, 0, 0, finalizations);
    assert_eq!(report_votes(&mut network, &[takeovers]), Err("no_equivocation"));
}

#[test]
fn faulty_operators_do_not_lower_the_threshold_by_leaving() {
    let mut network = start_network(ERA, 10);
    (1..4).for_each(|index| network.execute_action(Operator(index), Action::Leave).unwrap());
    finish_epoch(&mut network);
    let evidence = [0, 1, 2, 3].map(|it| sign_votes(&network, it, 5, [Finalize(FIRST), Nullify]));
    let results = [3, 4].map(|count| report_votes(&mut network, &evidence[..count]));
    assert_eq!(results, [Err("no_equivocation"), Ok(())]);
}
