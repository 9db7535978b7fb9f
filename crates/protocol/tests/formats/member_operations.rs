//! The Python client is tested against the same vectors.

use tovana_protocol::{Operation, encode};

#[test]
fn member_operations_match_their_vectors() {
    for line in include_str!("../fixtures/member-operations.jsonl").lines() {
        let (operation, expected): (Operation, String) = serde_json::from_str(line).unwrap();
        assert_eq!(hex::encode(encode(&operation)), expected);
    }
}
