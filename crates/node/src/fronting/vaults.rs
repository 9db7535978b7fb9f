//! Offers the guard the vaults that this operator's head balance covers.

use tokio::task::block_in_place;
use tovana_guard::repayment::{FreeVault, FreeVaults, accept_redeem_offer, build_criteria};
use tovana_ledger::{Account, Queries};
use tovana_protocol::{Address, Amount, BaseHeight, MAX_REDEEM_VAULTS};
use tovana_replica::View;

use crate::Context;

pub(super) async fn offer_vaults(context: Context) -> anyhow::Result<()> {
    let address = context.keys.get_address();
    let (mut vaults, mut previous_inputs) = (FreeVaults::new(address), None);
    loop {
        context.replica.wait_until_synced().await;
        let has_changed = |view: &View| Some(read_inputs(view, &address)) != previous_inputs;
        let view = context.replica.wait_for_view(has_changed).await;
        let (account, ..) = *previous_inputs.insert(read_inputs(&view, &address));
        let action = block_in_place(|| {
            vaults.update(&view.state);
            let criteria = build_criteria(&context);
            let selected =
                vaults.select_vaults(&view.state, &criteria, account.balance, MAX_REDEEM_VAULTS);
            let indexes: Vec<_> = selected.into_iter().map(FreeVault::get_index).collect();
            (!indexes.is_empty()).then(|| accept_redeem_offer(&context, indexes)).transpose()
        })?;
        drop(view);
        // Usually a failure means that another claimant took one of the vaults.
        if let Some(action) = action
            && let Err(error) = context.execute_action(action).await
        {
            tracing::debug!(%error, "Redeem did not execute");
        }
    }
}

/// The selection changes only with these.
fn read_inputs(view: &View, address: &Address) -> (Account, BaseHeight, Amount) {
    let totals = view.state.get_totals();
    let free_amount = totals.vaults.saturating_sub(totals.assigned_vaults);
    (view.state.get_account(address), view.header.base_height, free_amount)
}
