//! Moves a leaver's stake or standing bond to its balance as soon as the ledger allows.

use tovana_ledger::Queries;
use tovana_protocol::Address;
use tovana_state::Tree;

use super::ReplicaContext;
use crate::link::messages::ReleaseStake;
use crate::membership::MIN_CHECK_INTERVAL;

pub(super) async fn release_stake(context: ReplicaContext) -> anyhow::Result<()> {
    context.replica.wait_until_synced().await;
    loop {
        let height = context.replica.get_view().state.get_imported_height();
        tokio::time::sleep(MIN_CHECK_INTERVAL).await;
        let import = context.replica.wait_for_view(|view| view.header.base_height > height);
        if is_releasable(&import.await.state, &context.address) {
            context.guard.call(&ReleaseStake {}).await?;
            tracing::info!("released stake to the node's account");
        }
    }
}

fn is_releasable(ledger: &Tree, address: &Address) -> bool {
    let (config, height) = (ledger.get_config(), ledger.get_imported_height());
    match ledger.get_member(address) {
        Some(record) => record.get_releasable_stake(&config, height).is_ok(),
        None => (ledger.get_standing_watcher(address))
            .is_some_and(|watcher| watcher.get_releasable_bond(&config.parameters, height).is_ok()),
    }
}
