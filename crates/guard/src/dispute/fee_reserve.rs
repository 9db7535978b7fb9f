//! Warns when the node may be unable to pay for its pending moves.

use crate::Guard;

pub async fn watch_fee_reserve(guard: Guard) -> anyhow::Result<()> {
    let mut heights = guard.base.subscribe();
    let mut was_below_reserve = false;
    loop {
        let status = guard.broadcaster.get_status();
        let (available, required) = (status.balance.to_sat(), status.required_fee_reserve.to_sat());
        if available < required && !was_below_reserve {
            tracing::warn!(available, required, "the base balance is below the fee reserve");
        }
        was_below_reserve = available < required;
        heights.changed().await?;
    }
}
