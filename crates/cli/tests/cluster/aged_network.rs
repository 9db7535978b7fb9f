//! A network whose nodes keep most of the state on disk.

use tovana_harness::devnet::BlockConsumer;

use crate::support::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn old_records_are_served_after_a_restart_and_by_a_new_watcher() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.lockstep_consumers = &BlockConsumer::ALL;
    // More records than the first batch of a snapshot, which stays in memory.
    fixture.options.scale = 0.002;
    let report = fixture.pass_scenario("aged-network").await;
    assert_eq!(report.get_measurement("cold_record_count"), Some(100_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn games_about_archived_heights_are_won_after_the_loss_of_the_data_directory() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.lockstep_consumers = &BlockConsumer::ALL;
    fixture.pass_scenario("archived-games").await;
}
