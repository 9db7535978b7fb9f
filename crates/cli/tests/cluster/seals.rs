//! Outages and forks in an era with the seal. The base clock waits for the nodes.

use tovana_harness::devnet::BlockConsumer;

use crate::support::Fixture;

async fn acquire_fixture(lockstep_consumers: &'static [BlockConsumer]) -> Fixture {
    let mut fixture = Fixture::acquire().await;
    (fixture.options.lockstep_consumers, fixture.options.slowdown) = (lockstep_consumers, 0.1);
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn total_outage_reorders_no_receipt() {
    acquire_fixture(&BlockConsumer::ALL).await.pass_scenario("total-outage").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forked_quorum_takes_nothing_and_stops_no_exit() {
    acquire_fixture(&[BlockConsumer::Settlement]).await.pass_scenario("forked-quorum").await;
}
