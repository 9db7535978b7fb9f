//! Offers the guard the vaults that this operator's head balance covers.

use std::collections::HashMap;

use tokio::task::block_in_place;
use tovana_guard::repayment::{Criteria, FreeVault, FreeVaults};
use tovana_ledger::{Account, Queries};
use tovana_protocol::{Address, Amount, BaseHeight, MAX_REDEEM_VAULTS};
use tovana_replica::View;

use crate::link::messages::OfferVaults;
use crate::replica_process::ReplicaContext;

/// The guard may recover a missing Repay from its peers.
const RETRY_BLOCKS: u32 = 10;

pub(crate) async fn offer_vaults(context: ReplicaContext) -> anyhow::Result<()> {
    let (address, mut refused) = (context.address, HashMap::<_, BaseHeight>::new());
    let (mut vaults, mut previous_inputs) = (FreeVaults::new(address), None);
    loop {
        context.replica.wait_until_synced().await;
        let has_changed = |view: &View| Some(read_inputs(view, &address)) != previous_inputs;
        let view = context.replica.wait_for_view(has_changed).await;
        let (account, ..) = *previous_inputs.insert(read_inputs(&view, &address));
        refused.retain(|_, retry_height| *retry_height > view.header.base_height);
        let indexes: Vec<_> = block_in_place(|| {
            vaults.set_drain_plan(context.guard_status.borrow().drain_plan.clone());
            vaults.update(&view.state);
            let criteria = Criteria {
                parameters: &view.state.get_config().parameters,
                base_fee: context.guard_status.borrow().base_fee,
                has_repay: Box::new(|index| !refused.contains_key(&index)),
            };
            let selected =
                vaults.select_vaults(&view.state, &criteria, account.balance, MAX_REDEEM_VAULTS);
            selected.into_iter().map(FreeVault::get_index).collect()
        });
        let retry_height = view.header.base_height.add_blocks(RETRY_BLOCKS);
        drop(view);
        if !indexes.is_empty() {
            for index in context.guard.call(&OfferVaults { indexes }).await? {
                refused.insert(index, retry_height);
                previous_inputs = None;
            }
        }
    }
}

/// The selection changes only with these.
fn read_inputs(view: &View, address: &Address) -> (Account, BaseHeight, Amount) {
    (view.state.get_account(address), view.header.base_height, view.state.sum_free_vaults())
}
