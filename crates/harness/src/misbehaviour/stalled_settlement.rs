//! A node whose settlement falls behind the base chain, as on a machine that is too slow.

use tovana_node::{Context, Node};
use tovana_protocol::BaseHeight;

/// `argument` is the last base height that it executes.
pub fn stall_settlement(mut node: Node, argument: &str) -> anyhow::Result<Node> {
    let height = BaseHeight(argument.parse()?);
    let service = node.remove_service("settlement")?;
    node.add_service(service.stop_after(move |context: Context| async move {
        context.settlement.wait_for_height(height).await;
    }));
    Ok(node)
}
