//! Encodings that signatures and txids depend on. A change here needs a new format version.

use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{
    Address, Digest, EraParameters, Genesis, Operation, VaultIndex, decode, encode,
};

use crate::samples::{self, OUTPOINT};

#[track_caller]
fn assert_lines(actual: impl IntoIterator<Item = String>, fixture: &str) {
    let actual: String = actual.into_iter().map(|line| line + "\n").collect();
    assert!(actual == fixture, "the encoding differs from its fixture:\n{actual}");
}

#[test]
fn operations_match_their_fixture() {
    let lines = samples::list_operations().into_iter().map(|it| hex::encode(encode(&it)));
    assert_lines(lines, include_str!("../fixtures/operations.hex"));
}

#[test]
fn tags_match_their_fixture() {
    let lines = samples::list_tags().into_iter().map(|tag| hex::encode(tag.to_output().script));
    assert_lines(lines, include_str!("../fixtures/tags.hex"));
}

#[test]
fn claim_txids_match_their_fixture() {
    let tree = ClaimTree { root: OUTPOINT, key: samples::build_withdrawal().destination };
    let lines = [0, 1_023, 1_024, (1 << 30) - 1].map(VaultIndex).map(|index| {
        tree.build_claim(index, tree.compute_leaf(index).unwrap()).compute_txid().to_string()
    });
    assert_lines(lines, include_str!("../fixtures/claim_txids.hex"));
}

#[test]
fn operations_survive_json() {
    for operation in samples::list_operations() {
        let json = serde_json::to_string(&operation).unwrap();
        assert_eq!(serde_json::from_str::<Operation>(&json).unwrap(), operation);
    }
}

#[test]
fn address_checksum_detects_each_changed_character() {
    let address = samples::derive_key(1).get_address();
    let text = address.to_string();
    assert_eq!(text.parse(), Ok(address));
    assert_eq!(text.to_uppercase().parse(), Ok(address));
    for (index, character) in text.char_indices() {
        let mut changed = text.clone();
        changed.replace_range(index..=index, if character == 'q' { "p" } else { "q" });
        assert!(changed.parse::<Address>().is_err(), "{changed} was accepted");
    }
}

/// The released binary generated the fixture, and printed this identifier.
#[test]
fn released_genesis_keeps_its_network_id_and_its_text() {
    let text = include_str!("../fixtures/genesis_era_1.json");
    let genesis: Genesis = serde_json::from_str(text).unwrap();
    let expected = "c03a44516dd93855e00eaac12671ec3e767820353eb34ded672624cc80e26012";
    assert_eq!(genesis.compute_network_id().to_string(), expected);
    assert_eq!(serde_json::to_string_pretty(&genesis).unwrap(), text.trim_end());
}

#[test]
fn network_id_commits_to_the_era() {
    let era_1 = samples::build_genesis(4);
    let era_2 = Genesis { era_2: Some(EraParameters::new(Digest::ZERO)), ..era_1.clone() };
    assert_ne!(era_1.compute_network_id(), era_2.compute_network_id());
    for genesis in [era_1, era_2] {
        assert_eq!(decode(&encode(&genesis)), Ok(genesis));
    }
}
