//! Each kind of fault once, under load, with a Byzantine operator.

use crate::support::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn one_round_of_faults_breaks_no_promise() {
    Fixture::acquire().await.pass_scenario("chaos-short").await;
}
