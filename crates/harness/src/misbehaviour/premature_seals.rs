//! A cosigning watcher that seals every height at once, and helps no log to settle.

use tovana_broadcaster::{Class, Post};
use tovana_ledger::schedule;
use tovana_node::{Context, Node, Service};
use tovana_protocol::base::{Seal, Tag};

use super::remove_services;

pub fn add_premature_seals(node: Node) -> anyhow::Result<Node> {
    let names = "seal,prefix,checkpoint,attestation,data-posting,payer,exit-relay";
    let mut node = remove_services(node, names)?;
    node.add_service(Service::from_task("premature-seals", post_seals));
    Ok(node)
}

async fn post_seals(context: Context) -> anyhow::Result<()> {
    let parameters = &context.genesis.parameters;
    loop {
        let view = context.settlement.wait_for_view(|view| {
            schedule::find_unsealed_height(&view.records, parameters)
                .is_some_and(|height| height <= view.height)
        });
        drop(view.await);
        let seal =
            Seal::sign(&context.network_id, &context.keys.identity, context.base.get_tip_height());
        let mut post = context.broadcaster.post(Post::from_tag(Class::Routine, &Tag::Seal(seal)));
        context.settlement.wait_for_height(post.wait_for_finality().await?.position.height).await;
    }
}
