//! Which duties are failing now. Each fires an alert, and all but one make the node unready.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Guard;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    BaseView,
    Broadcast,
    FeeReserve,
    DisputeCapital,
    Settlement,
    SettlementFiles,
    Checkpoint,
    CheckpointData,
    Takeover,
    Store,
    Mirror,
    Archive,
    ReplicaArchive,
    DiskSpace,
    Channels,
    Game,
    Rejects,
    Lease,
    Registry,
    Attestation,
    Cosigning,
    Permits,
    Registration,
    Payout,
    Proofs,
    Redeem,
    Repayment,
    Replica,
    Role,
    Stake,
    StakeDeposit,
    Upgrade,
    Sweeps,
}

/// Cheap to clone. Each duty has one reporter, because the last report replaces the others.
#[derive(Clone, Default)]
pub struct Health(Arc<Mutex<BTreeMap<Duty, String>>>);

impl Health {
    /// An error names the cause and the remedy. `Ok` ends the duty's failure.
    pub fn report(&self, duty: Duty, result: Result<(), impl Display>) {
        match result {
            Ok(()) => {
                if self.0.lock().remove(&duty).is_some() {
                    tracing::info!(%duty, "a duty has recovered");
                }
            }
            Err(error) => {
                if self.0.lock().insert(duty, format!("{error:#}")).is_none() {
                    tracing::error!(%duty, "a duty is failing: {error:#}");
                }
            }
        }
    }

    pub fn list_failures(&self) -> BTreeMap<Duty, String> {
        self.0.lock().clone()
    }
}

impl Guard {
    /// Awaits the `confirmation` of a post, and fails `duty` after half of `challenge_window`. The
    /// broadcaster reports only late moves and Rejects.
    pub(crate) async fn wait_for_post<T>(
        &self,
        duty: Duty,
        confirmation: impl Future<Output = T>,
    ) -> T {
        let post_height = self.base.get_tip_height();
        let due_height = post_height.add_blocks(self.genesis.parameters.challenge_window / 2);
        let report_delay = async {
            self.base.wait_for_tip(due_height).await;
            let message = format!(
                "the post of base height {post_height} has not confirmed; check the node's base \
                 coins and the base fee"
            );
            self.health.report(duty, Err(message));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = confirmation => result,
            never = report_delay => never,
        }
    }
}

impl Duty {
    /// A watcher with too few coins for every attack still serves its clients and holds all its data.
    pub fn affects_readiness(self) -> bool {
        self != Self::DisputeCapital
    }
}

impl Display for Duty {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
