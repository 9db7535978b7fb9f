//! Named runs on real processes. Each records a history, and checks it against the promises.

mod aged_network;
mod archived_games;
mod bank_run;
mod bridge_surge;
mod challenge_flood;
mod chaos;
mod checkpoint_tracker;
mod clock;
mod colluding_quorum;
mod data_withholding;
pub mod disputes;
mod eviction;
pub mod false_claim;
mod fee_reserve;
pub mod forced_exit;
mod forked_quorum;
mod frivolous_challenge;
mod options;
mod presign_dropout;
mod quorum_loss;
mod remittance;
mod resource_exhaustion;
mod rotation;
mod run;
mod staged_claims;
pub mod steps;
mod total_outage;
pub mod upgrade;
mod withdrawal_surge;

use anyhow::bail;

pub use self::options::{Options, build_short_parameters};
pub use self::run::Run;
use crate::check::Report;

/// Declares the list of names and the dispatcher from one table.
macro_rules! scenarios {
    ($($name:literal => $function:path,)+) => {
        pub const SCENARIO_NAMES: &[&str] = &[$($name),+];

        async fn dispatch_scenario(name: &str, options: &Options) -> anyhow::Result<Report> {
            match name {
                $($name => Box::pin($function(options)).await,)+
                _ => bail!("unknown scenario {name:?}; expected one of {SCENARIO_NAMES:?}"),
            }
        }
    };
}

scenarios! {
    "remittance" => remittance::run_scenario,
    "data-withholding" => data_withholding::run_scenario,
    "chaos" => chaos::run_scenario,
    "chaos-short" => chaos::run_short_scenario,
    "quorum-loss" => quorum_loss::run_scenario,
    "total-outage" => total_outage::run_scenario,
    "forked-quorum" => forked_quorum::run_scenario,
    "rotation" => rotation::run_scenario,
    "upgrade" => upgrade::run_scenario,
    "presign-dropout" => presign_dropout::run_scenario,
    "forced-exit" => forced_exit::run_scenario,
    "withdrawal-surge" => withdrawal_surge::run_scenario,
    "bridge-surge" => bridge_surge::run_scenario,
    "aged-network" => aged_network::run_scenario,
    "archived-games" => archived_games::run_scenario,
    "bank-run" => bank_run::run_scenario,
    "false-claim" => false_claim::run_scenario,
    "colluding-quorum" => colluding_quorum::run_scenario,
    "frivolous-challenge" => frivolous_challenge::run_scenario,
    "staged-claims" => staged_claims::run_scenario,
    "resource-exhaustion" => resource_exhaustion::run_scenario,
    "challenge-flood" => challenge_flood::run_scenario,
    "challenge-flood-scattered" => challenge_flood::run_scattered_scenario,
}

/// Runs the scenario and writes `report.json`, whose `violations` say whether it passed.
pub async fn run_scenario(name: &str, options: &Options) -> anyhow::Result<Report> {
    let report = dispatch_scenario(name, options).await?;
    report.save(&options.output_directory)?;
    Ok(report)
}
