//! A node compiles each stored channel again, so a changed script would void its signatures.

use crate::support::Fixture;

/// The txid of the Challenge commits to every wire, gate and label index of every stage.
#[test]
fn a_channel_compiles_to_the_transactions_of_version_0_1() {
    let graph = &Fixture::get_guilty().graph;
    let txids = [graph.get_challenge_txid(), graph.build_reject_tree().root.txid];
    let expected = [
        "a10289216df372fa9d53c8556978b97860eb62304cd1b60fe900a72590a7ac78",
        "3f2d800324216a16d8fdda16db249ec6c768835f8fda4c19367777f1e992f13f",
    ];
    assert_eq!(txids.map(|txid| txid.to_string()), expected);
}
