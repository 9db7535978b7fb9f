//! A cosigning watcher that demands data which it has downloaded, and defends nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_broadcaster::{Class, Post};
use tovana_node::{Context, Node, Service};
use tovana_protocol::Address;
use tovana_protocol::base::{Tag, WatcherDemand};
use tovana_transport::peer::{self, PeerRequest};

/// Demands every pending checkpoint, and answers once the demand is final.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct DemandAllCheckpoints;

impl PeerRequest for DemandAllCheckpoints {
    const NAME: &str = "demand-all-checkpoints";
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

pub fn add_spurious_demands(mut node: Node) -> anyhow::Result<Node> {
    for name in ["demand", "challenger", "data-posting"] {
        node.remove_service(name)?;
    }
    let routes = peer::route(node.get_context(), post_demand);
    node.add_service(Service::from_routes("spurious-demands", routes));
    Ok(node)
}

async fn post_demand(context: Context, _: Address, _: DemandAllCheckpoints) -> anyhow::Result<()> {
    let demand = WatcherDemand::sign(&context.network_id, &context.keys.identity, 0, u64::MAX);
    context
        .broadcaster
        .post(Post::from_tag(Class::Routine, &Tag::WatcherDemand(demand)))
        .wait_for_finality()
        .await?;
    Ok(())
}
