use tovana_protocol::{SecretKey, Segment};

use super::*;

const NETWORK_ID: NetworkId = NetworkId([7; 32]);
const SEGMENT_INDEX: u64 = 5;
const RECEIPT_SEGMENT_COUNT: u64 = 9;
const OPERATORS: [u8; 4] = [0, 1, 2, 3];
const WATCHERS: [u8; 2] = [10, 11];

fn derive_key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

fn list_addresses<T: FromIterator<Address>>(indexes: &[u8]) -> T {
    indexes.iter().map(|&index| derive_key(index).get_address()).collect()
}

/// Each segment has one operation. That at `forked_index` differs from the receipt's log.
fn build_log(forked_index: Option<u8>) -> merkle::Tree {
    let get_operation = |index| vec![index + 100 * u8::from(Some(index) == forked_index)];
    (0..20).map(|index| Segment::Operations(vec![get_operation(index)]).compute_digest()).collect()
}

fn sign_log(log: &merkle::Tree, segment_count: u64, signers: &[u8]) -> SignedLog {
    let segment_proof = log.prove(SEGMENT_INDEX, segment_count).unwrap();
    let leaf = Segment::Operations(vec![vec![SEGMENT_INDEX as u8]]).compute_digest();
    let log_root = segment_proof.compute_root(leaf).unwrap();
    let message = CustodyStatement { segment_count, log_root }.build_message(&NETWORK_ID);
    let keys = signers.iter().map(|&index| derive_key(index));
    let signatures = keys.map(|key| (key.get_address(), key.sign_message(&message))).collect();
    SignedLog { segment_proof, signatures }
}

fn verify_logs(logs: Vec<SignedLog>, watchers: &[u8]) -> Result<(), CustodyError> {
    let proof = InclusionProof {
        operation_proof: merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() },
        segment_proof: build_log(None).prove(SEGMENT_INDEX, RECEIPT_SEGMENT_COUNT).unwrap(),
    };
    Custody { logs }.verify(
        (OperationId::from_encoded(&[SEGMENT_INDEX as u8]), &proof),
        &CustodyRequest { watchers: list_addresses(watchers) },
        &list_addresses(&OPERATORS),
        |signer, statement, signature| {
            signer.verify_signature(&statement.build_message(&NETWORK_ID), signature)
        },
    )
}

#[test]
fn custody_needs_every_watcher_and_at_least_one_or_a_quorum_of_operators() {
    for (signers, watchers, is_complete) in [
        (&[10, 11][..], &WATCHERS[..], true),
        (&[0, 1, 3], &WATCHERS, true),
        (&[0, 1, 3], &[], true),
        (&[10], &WATCHERS, false),
        (&[10, 10, 0, 1, 1, 12], &WATCHERS, false),
        (&[10, 11], &[], false),
        (&[], &[], false),
    ] {
        let result = verify_logs(vec![sign_log(&build_log(None), 9, signers)], watchers);
        assert_eq!(result.is_ok(), is_complete, "signers {signers:?}, watchers {watchers:?}");
    }
}

#[test]
fn signers_may_hold_logs_of_any_length_that_have_the_segment() {
    let log = build_log(None);
    for segment_count in SEGMENT_INDEX + 1..=20 {
        let logs = vec![sign_log(&log, segment_count, &[10]), sign_log(&log, 13, &[11])];
        assert_eq!(verify_logs(logs, &WATCHERS), Ok(()));
    }
}

#[test]
fn a_log_that_forks_before_the_segment_is_refused() {
    for forked_index in 0..SEGMENT_INDEX as u8 {
        let logs = vec![sign_log(&build_log(Some(forked_index)), 12, &WATCHERS)];
        assert_eq!(verify_logs(logs, &WATCHERS), Err(CustodyError::OtherLog(12)));
    }
}

#[test]
fn a_signature_of_another_log_is_refused() {
    let log = build_log(None);
    let signatures = sign_log(&log, 12, &[10]).signatures;
    let logs = vec![SignedLog { signatures, ..sign_log(&log, 13, &[]) }];
    let expected = CustodyError::InvalidSignature(derive_key(10).get_address());
    assert_eq!(verify_logs(logs, &[10]), Err(expected));
}

#[test]
fn an_oversized_custody_is_refused() {
    let logs = vec![sign_log(&build_log(None), 9, &[10]); MAX_VAULT_SIGNERS + 1];
    assert_eq!(verify_logs(logs, &[10]), Err(CustodyError::TooLarge(MAX_VAULT_SIGNERS + 1)));
}

#[test]
fn a_request_survives_its_text_form_and_a_malformed_one_names_the_value() {
    for watchers in [&[][..], &[10], &WATCHERS] {
        let request = CustodyRequest { watchers: list_addresses(watchers) };
        assert_eq!(request.to_string().parse(), Ok(request));
    }
    assert!("true".parse::<CustodyRequest>().unwrap_err().contains("\"true\""));
}
