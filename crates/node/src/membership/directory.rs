//! Keeps the peer directory in step with the endpoints that the ledger records.
//!
//! Former members stay listed, because they may still hold graphs and defend their claims.

use tovana_api::{Network, NodeEntry};
use tovana_ledger::{MemberRecord, Queries};
use tovana_state::Tree;

use super::MIN_CHECK_INTERVAL;
use crate::Context;

pub(super) async fn update_directory(context: Context) -> anyhow::Result<()> {
    let mut views = context.replica.watch_view();
    loop {
        let ledger = views.borrow_and_update().state.clone();
        insert_endpoints(&context, ledger);
        tokio::time::sleep(MIN_CHECK_INTERVAL).await;
        views.changed().await?;
    }
}

/// A genesis member that never announced an endpoint keeps the one from the network file.
fn insert_endpoints(context: &Context, ledger: Tree) {
    let members =
        ledger.list_members().filter_map(|record| Some((record.member.address, record.endpoint?)));
    let watchers = ledger
        .list_standing_watchers()
        .into_iter()
        .map(|watcher| (watcher.address, watcher.endpoint));
    for (address, endpoint) in members.chain(watchers) {
        let p2p_address = endpoint.consensus_address.and_then(|text| text.parse().ok());
        context.peers.insert(address, &endpoint.url, p2p_address);
    }
}

/// Returns the node's network file, with the seated members in place of the original nodes.
pub(super) fn describe_network(context: &Context) -> Network {
    let (view, peers) =
        (context.replica.get_view(), context.peers.watch_directory().borrow().clone());
    let build_entry = |MemberRecord { member, .. }| {
        let peer = peers.iter().find(|peer| peer.address == member.address)?;
        let (api_url, p2p_address) = (peer.url.clone(), peer.p2p_address);
        Some(NodeEntry { address: member.address, role: member.role, api_url, p2p_address })
    };
    let nodes = view.state.list_members().filter(MemberRecord::has_seat).filter_map(build_entry);
    Network { nodes: nodes.collect(), ..context.network.clone() }
}
