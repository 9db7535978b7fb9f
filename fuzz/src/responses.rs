//! What peers answer to a node that catches up, presigns or opens a channel.

use tovana_client::Verifier;
use tovana_client::api::CommitteeChange;
use tovana_guard::peer_requests as requests;
use tovana_ledger::schedule::Quorum;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{
    Address, BaseHeight, Committee, Digest, Segment, Signature, StateCommitment, encode,
};
use tovana_replica::fuzzing::{VoteReport, verify_first_page};
use tovana_transport::decode_prefix;
use tovana_transport::peer::PeerRequest;

use crate::Target;
use crate::fixture::FIXTURE;
use crate::formats::decode_canonical;

/// Whatever a replica accepts is a prefix of the certified log.
pub const COMMIT_PAGE: Target = Target {
    name: "commit-page",
    check_input: |input| {
        let segments = verify_first_page(&FIXTURE.network.genesis, input).unwrap_or_default();
        assert!(list_certified_segments().starts_with(&segments), "a forged segment is accepted");
        !segments.is_empty()
    },
    list_seeds: || {
        let keys = (0..4).map(|index| Actor::Operator(index).derive_key()).collect();
        let mut quorum = Quorum::new(&FIXTURE.network.genesis, keys);
        let commits = list_certified_segments().map(|segment| {
            let (log_root, segment_count) = (quorum.header.log_root, quorum.header.segment_count);
            let parent_state = StateCommitment { tree_root: Digest::ZERO, log_root, segment_count };
            quorum.header.parent_state_root = parent_state.compute_root();
            quorum.append_segment(segment.clone());
            (quorum.sign_checkpoint(0).certified_header, parent_state, vec![segment])
        });
        vec![encode(&&commits[..1]), encode(&commits.as_slice())]
    },
};

/// A verifier adopts only the committee that a quorum named.
pub const COMMITTEE_PAGE: Target = Target {
    name: "committee-page",
    check_input: |input| {
        let verifier = Verifier::new(&FIXTURE.network.genesis);
        for change in decode_prefix(input).unwrap_or_default() {
            verifier.apply_change(change).ok();
        }
        let changes = verifier.list_changes();
        changes.iter().for_each(|change| assert_eq!(change.next_committee, build_next_committee()));
        !changes.is_empty()
    },
    list_seeds: || {
        let (mut quorum, next_committee) = (FIXTURE.network.quorum.clone(), build_next_committee());
        quorum.header.next_committee = next_committee.compute_digest();
        let certified_header = quorum.sign_checkpoint(0).certified_header;
        vec![encode(&vec![CommitteeChange { certified_header, next_committee }])]
    },
};

/// Whatever decodes as the response to a peer call has no second encoding.
pub const PEER_RESPONSE: Target = Target {
    name: "peer-response",
    check_input: |input| {
        [
            decode_canonical::<VoteReport>(input).is_some(),
            decode_response::<requests::BorrowChannel>(input),
            decode_response::<requests::ConfirmChannel>(input),
            decode_response::<requests::FetchBackup>(input),
            decode_response::<requests::FetchLabels>(input),
            decode_response::<requests::FetchRejects>(input),
            decode_response::<requests::GetGraph>(input),
            decode_response::<requests::GetHighestReservation>(input),
            decode_response::<requests::ListBackups>(input),
            decode_response::<requests::OpenChannel>(input),
            decode_response::<requests::PresignCall>(input),
            decode_response::<requests::SignRejects>(input),
        ]
        .contains(&true)
    },
    list_seeds: || {
        let report = VoteReport {
            epoch: 1,
            highest_certificate: Some(vec![2]),
            recent_votes: vec![vec![3]],
        };
        let signature = Signature([4; 64]);
        vec![encode(&report), encode(&vec![signature]), encode(&vec![None, Some(signature)])]
    },
};

fn decode_response<R: PeerRequest>(input: &[u8]) -> bool {
    decode_canonical::<R::Response>(input).is_some()
}

fn list_certified_segments() -> [Segment; 2] {
    [Segment::Operations(vec![encode(&FIXTURE.receipt.operation)]), Segment::Import(BaseHeight(1))]
}

fn build_next_committee() -> Committee {
    (1..=4).map(|byte| Address([byte; 32])).collect()
}
