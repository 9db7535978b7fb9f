//! Scenarios under the rules of era 2.

use tovana_node::genesis::build_era_2_parameters;

use crate::support::Fixture;

async fn pass_scenario(name: &str) {
    let mut fixture = Fixture::acquire().await;
    fixture.options.era_2 = Some(build_era_2_parameters());
    fixture.pass_scenario(name).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn remittance_passes() {
    pass_scenario("remittance").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn false_claim_is_defeated_with_the_second_guest_image() {
    pass_scenario("false-claim").await;
}
