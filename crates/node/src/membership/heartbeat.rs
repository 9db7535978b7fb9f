//! Shows the ledger that this operator is alive, so that no queued operator takes its seat.

use tovana_broadcaster::{Class, Post};
use tovana_ledger::MemberRecord;
use tovana_protocol::base::{LeaseRenewal, Tag};
use tovana_protocol::{BaseHeight, Operation};

use super::MIN_CHECK_INTERVAL;
use crate::Context;

/// Sends a heartbeat after a quarter of `silence_timeout`. If the ledger has none after half, posts
/// it on the base ledger, which needs no quorum. Silence is measured at the base tip, because
/// the ledger will import all of an outage's blocks when it ends.
pub(super) async fn send_heartbeats(context: Context) -> anyhow::Result<()> {
    let quarter_blocks = context.genesis.parameters.silence_timeout / 4;
    let sign_heartbeat =
        |height| LeaseRenewal::sign(&context.network_id, &context.keys.identity, height);
    // The next post supersedes one that is still unconfirmed, so the handle ends with it.
    let (mut posted_height, mut _handle) = (BaseHeight(0), None);
    loop {
        context.base.wait_until_synced().await;
        let (tip, head) = (context.base.get_tip_height(), context.replica.get_head());
        let record = head.get_member(&context.keys.get_address());
        let imported_height = head.imported_height;
        if let Some(MemberRecord { last_seen, .. }) = record.filter(MemberRecord::has_seat) {
            // Posts overlap, because a gap would count as an outage and postpone evictions.
            if tip.count_blocks_since(last_seen) >= 2 * quarter_blocks
                && tip.count_blocks_since(posted_height) >= quarter_blocks
            {
                tracing::warn!(%last_seen, "posting a heartbeat on the base ledger");
                let post = Post::from_tag(Class::Routine, &Tag::LeaseRenewal(sign_heartbeat(tip)));
                let post = post.with_deadline(tip.add_blocks(quarter_blocks));
                (posted_height, _handle) = (tip, Some(context.broadcaster.post(post)));
            }
            if imported_height.count_blocks_since(last_seen) >= quarter_blocks {
                let heartbeat = Operation::Heartbeat(sign_heartbeat(imported_height));
                if let Err(error) = context.replica.submit(heartbeat).await {
                    tracing::debug!(%error, "cannot submit a heartbeat");
                }
            }
        }
        tokio::join!(context.base.wait_for_tip(tip.next()), tokio::time::sleep(MIN_CHECK_INTERVAL));
    }
}
