//! Reports the failures that no other service meets as an error.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};
use tovana_ledger::MemberStatus;

use crate::health::Duty;
use crate::{Guard, Service};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A reconnection or a burst of blocks takes less time.
const MAX_UNSYNCED_DURATION: Duration = Duration::from_secs(5);

pub(crate) fn build_services(_: &Guard) -> Vec<Service> {
    vec![Service::from_task("monitor", report_duties)]
}

impl Guard {
    /// Settlement judges a false Claim long before the settled ledger imports it.
    pub fn is_slashed(&self) -> bool {
        let (view, address) = (self.settlement.get_view(), self.keys.get_address());
        let ledgers = self.list_ledgers().into_iter().filter(|ledger| !ledger.is_provisional);
        ledgers.filter_map(|ledger| ledger.get_member(&address)).any(|record| {
            record.status == MemberStatus::Slashed
                || view.get_first_false_claim(&record.member.claim_root).is_some()
        })
    }
}

async fn report_duties(guard: Guard) -> anyhow::Result<()> {
    let mut synced_time = Instant::now();
    loop {
        if guard.base.is_synced() {
            synced_time = Instant::now();
        }
        guard.health.report(Duty::BaseView, check_base_view(&guard, synced_time.elapsed()));
        guard.health.report(Duty::Stake, check_stake(&guard));
        sleep(CHECK_INTERVAL).await;
    }
}

fn check_base_view(guard: &Guard, unsynced_duration: Duration) -> anyhow::Result<()> {
    let status = guard.base.get_status();
    ensure!(
        !status.is_repairing,
        "the copy of the base chain is corrupt, and is being downloaded again; check the disk"
    );
    ensure!(
        unsynced_duration <= MAX_UNSYNCED_DURATION,
        "the node is at least {} blocks behind the base ledger, which last answered {} s ago; \
         check the connection to {}",
        status.lag_blocks,
        status.view_age.as_secs(),
        guard.network.base_url
    );
    Ok(())
}

fn check_stake(guard: &Guard) -> anyhow::Result<()> {
    ensure!(
        !guard.is_slashed(),
        "this node is slashed, and has lost its stake and seat; treat its key file as exposed, and \
         join again with a new one"
    );
    Ok(())
}
