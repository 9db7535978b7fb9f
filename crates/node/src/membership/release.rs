//! Moves a leaver's stake or standing bond to its balance as soon as the ledger allows.

use tovana_ledger::Queries;
use tovana_protocol::{Action, Address, Parameters};
use tovana_state::Tree;

use super::wait_for_import;
use crate::Context;

pub(super) async fn release_stake(context: Context) -> anyhow::Result<()> {
    let (address, parameters) = (context.keys.get_address(), &context.genesis.parameters);
    context.replica.wait_until_synced().await;
    loop {
        if is_releasable(&wait_for_import(&context).await.state, parameters, &address) {
            context.execute_action(Action::ReleaseStake).await?;
            tracing::info!("released stake to the node's account");
        }
    }
}

fn is_releasable(ledger: &Tree, parameters: &Parameters, address: &Address) -> bool {
    let height = ledger.get_imported_height();
    match ledger.get_member(address) {
        Some(record) => record.get_releasable_stake(&ledger.get_config(), height).is_ok(),
        None => (ledger.get_standing_watcher(address))
            .is_some_and(|watcher| watcher.get_releasable_bond(parameters, height).is_ok()),
    }
}
