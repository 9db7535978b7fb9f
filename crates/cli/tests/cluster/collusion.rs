//! One watcher against every operator.

use crate::support::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn colluding_quorum_moves_no_vault() {
    Fixture::acquire().await.pass_scenario("colluding-quorum").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn staged_claims_are_rejected_with_500_blocks_to_spare() {
    Fixture::acquire().await.pass_scenario("staged-claims").await;
}
