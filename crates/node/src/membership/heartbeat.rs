//! Shows the ledger that this operator is alive, so that no queued operator takes its seat.

use tovana_broadcaster::{Class, Post};
use tovana_ledger::{MemberRecord, Queries};
use tovana_protocol::Operation;
use tovana_protocol::base::{LeaseRenewal, Tag};

use super::wait_for_import;
use crate::Context;

/// Sends a heartbeat after a quarter of `silence_timeout`. If the other operators have not
/// included it after half, posts it on the base ledger, where they cannot censor it.
pub(super) async fn send_heartbeats(context: Context) -> anyhow::Result<()> {
    let silence_timeout = context.genesis.parameters.silence_timeout;
    context.replica.wait_until_synced().await;
    loop {
        let view = wait_for_import(&context).await;
        let height = view.header.base_height;
        let record = view.state.get_member(&context.keys.get_address());
        drop(view);
        let Some(record) = record.filter(MemberRecord::has_seat) else { continue };
        let silent_blocks = height.count_blocks_since(record.last_seen);
        if silent_blocks < silence_timeout / 4 {
            continue;
        }
        let heartbeat = LeaseRenewal::sign(&context.network_id, &context.keys.identity, height);
        let result = context.replica.execute(Operation::Heartbeat(heartbeat.clone())).await;
        if let Err(error) = result
            && silent_blocks >= silence_timeout / 2
        {
            tracing::warn!(%error, silent_blocks, "posting a heartbeat on the base ledger");
            let mut post = context
                .broadcaster
                .post(Post::from_tag(Class::Move, &Tag::LeaseRenewal(heartbeat)));
            let posted_height = post.wait_for_finality().await?.position.height;
            context.replica.wait_for_view(|view| view.header.base_height >= posted_height).await;
        }
    }
}
