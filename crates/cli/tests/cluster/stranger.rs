//! `tovana challenge`, with a key that the network has never seen.

use tovana_harness::scenarios::false_claim::run_with_stranger;

use crate::support::{Fixture, assert_passed};

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_borrows_a_channel_and_defeats_a_false_claim() {
    let fixture = Fixture::acquire().await;
    assert_passed(run_with_stranger(&fixture.options).await.unwrap());
}
