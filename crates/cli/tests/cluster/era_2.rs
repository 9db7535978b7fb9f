//! Scenarios under the rules of era 2.

use tovana_harness::scenarios::build_short_parameters;
use tovana_protocol::Parameters;

use crate::support::Fixture;

async fn pass_scenario(name: &str, parameters: Parameters) {
    let mut fixture = Fixture::acquire().await;
    fixture.options.parameters = parameters;
    fixture.pass_scenario(name).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn remittance_passes() {
    // It plays no game, and the shortest one halves the wait for `claim_timeout`.
    let parameters =
        Parameters { select_timeout: 7, game_timeout: 588, ..build_short_parameters() };
    pass_scenario("remittance", parameters).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn false_claim_is_defeated_with_the_second_guest_image() {
    pass_scenario("false-claim", build_short_parameters()).await;
}
