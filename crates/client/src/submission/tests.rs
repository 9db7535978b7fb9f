//! What a node's answers change about whom the client asks next, and when.

use tovana_protocol::{FinalityCertificate, Header, merkle};

use super::*;
use crate::testing::build_offline_client;

const AWAITED: usize = 0;
const OTHER: usize = 1;

/// Returns a submission that has waited for [`AWAITED`] since 3 s ago.
fn build_submission() -> Submission {
    let awaited_node = Some((AWAITED, Instant::now() - Duration::from_secs(3)));
    let submission = build_offline_client().start_submission(vec![Vec::new()], 0);
    Submission { awaited_node, silent_node: awaited_node, ..submission }
}

fn refuse_operation(node_index: usize, code: ErrorCode) -> Submission {
    let mut submission = build_submission();
    submission.accept_answers(node_index, vec![(0, Err(ApiError::new(code, "refused")))]);
    submission
}

#[test]
fn only_a_receipt_from_the_awaited_node_is_a_latency_sample() {
    let is_sampled = |node_index| {
        let mut submission = build_submission();
        let (client, initial_delay) =
            (submission.client.clone(), submission.client.directory.get_hedge_delay());
        let header = Header::from_genesis(&client.get_network().genesis);
        let certificate =
            FinalityCertificate { epoch: 0, view: 0, parent_view: 0, votes: Vec::new() };
        let path = merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() };
        let inclusion = Inclusion {
            certified_header: Arc::new(CertifiedHeader { header, certificate }),
            proof: InclusionProof { operation_proof: path.clone(), segment_proof: path },
        };
        submission.accept_answers(node_index, vec![(0, Ok(inclusion))]);
        client.directory.get_hedge_delay() > initial_delay
    };
    assert_eq!([AWAITED, OTHER].map(is_sampled), [true, false]);
}

#[test]
fn only_an_unavailable_node_is_suspended() {
    let is_suspended = |code| {
        let client = refuse_operation(AWAITED, code).client;
        client.directory.prefer_nearby(&[Some(Duration::ZERO), None, None, None]);
        client.directory.get_working_nearby_node().is_none()
    };
    assert_eq!([ErrorCode::Unavailable, ErrorCode::Overloaded].map(is_suspended), [true, false]);
}

#[test]
fn only_an_overload_of_the_awaited_node_starts_a_backoff() {
    let overload_counts = [
        (AWAITED, ErrorCode::Overloaded),
        (OTHER, ErrorCode::Overloaded),
        (AWAITED, ErrorCode::Unavailable),
    ]
    .map(|(node_index, code)| refuse_operation(node_index, code).overload_count);
    assert_eq!(overload_counts, [1, 0, 0]);
}
