//! Records what the watcher reports about its fee reserve.

use std::convert::Infallible;

use tovana_node::{NodeStatus, STATUS_PATH};
use tovana_protocol::{Amount, BaseHeight};

use super::Run;
use super::disputes::WATCHER;
use crate::check::Report;

#[derive(Default)]
pub struct FeeReserve {
    /// The highest reserve that the watcher required, and its balance at that time.
    peak: (Amount, Amount),
    /// The highest number of block slots that a reported reserve would have paid for at the fee rate
    /// of its time, before any Reject could be sent.
    forecast_slot_count: u64,
}

impl FeeReserve {
    /// Runs until it is dropped. `game_end` is a height before the first Forfeit.
    pub async fn record_reports(
        &mut self,
        run: &Run,
        game_end: BaseHeight,
    ) -> anyhow::Result<Infallible> {
        let url = format!("http://{}{STATUS_PATH}", run.devnet.get_listen_addresses(WATCHER).admin);
        let http = reqwest::Client::new();
        loop {
            run.wait_for_blocks(10).await?;
            // The watcher may still be starting.
            let Ok(response) = http.get(&url).send().await else { continue };
            let status: NodeStatus = response.error_for_status()?.json().await?;
            self.peak = self.peak.max((status.required_fee_reserve, status.base_balance));
            let fee_rate = run.base.estimate_fee_rate().await?.max(1);
            if run.base.get_tip_height().await? < game_end {
                let min_reserve = run.get_parameters().challenge_reward;
                let slot_count =
                    status.required_fee_reserve.saturating_sub(min_reserve).0 / fee_rate;
                self.forecast_slot_count = self.forecast_slot_count.max(slot_count);
            }
        }
    }

    pub fn check_goals(&self, claim_count: usize, report: &mut Report) {
        let Self { peak: (required, balance), forecast_slot_count } = *self;
        report.add_measurement("peak_required_fee_reserve", required.0);
        report.add_measurement("watcher_base_balance", balance.0);
        report.require(
            forecast_slot_count >= claim_count as u64,
            format_args!(
                "during the game, the watcher's required_fee_reserve covered {forecast_slot_count} \
                 slots; expected at least {claim_count}"
            ),
        );
    }
}
