//! Reports failing broadcasts and a low fee reserve while there is still time to act.

use anyhow::ensure;
use tovana_broadcaster::BroadcasterStatus;

use crate::Guard;
use crate::health::Duty;

pub async fn watch_fee_reserve(guard: Guard) -> anyhow::Result<()> {
    let mut statuses = guard.broadcaster.watch_status();
    loop {
        let status = statuses.borrow_and_update().clone();
        // While the follower catches up, the balance is that of an old block.
        if status.is_wallet_loaded && guard.base.is_synced() {
            guard.health.report(Duty::FeeReserve, check_reserve(&status));
        }
        guard.health.report(Duty::Broadcast, status.failure.map_or(Ok(()), Err));
        statuses.changed().await?;
    }
}

fn check_reserve(status: &BroadcasterStatus) -> anyhow::Result<()> {
    let (balance, reserve) = (status.balance.to_sat(), status.required_fee_reserve.to_sat());
    ensure!(
        balance >= reserve,
        "the base balance is {balance}, below the fee reserve of {reserve}; send base coins to the \
         base address that `tovana key show` prints"
    );
    Ok(())
}
