//! Attests to checkpoints, so that they settle early.
//!
//! The watcher attests once the data is durable, its signatures are verified, and settlement has
//! executed everything that is due. Executing the checkpoint ahead of that would prove nothing more:
//! every log executes, at a cost that the schedule has metered.

use std::time::Duration;

use tokio::time::timeout;
use tovana_broadcaster::{Class, Post};
use tovana_protocol::base::{Attestation, Tag};

use super::plan::list_unattested;
use crate::Guard;
use crate::health::Duty;
use crate::lease::confirm_post;

/// How often to look for the end of a download.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn attest_checkpoints(guard: Guard, early_window: u32) -> anyhow::Result<()> {
    let (parameters, address) = (&guard.genesis.parameters, guard.keys.get_address());
    let (mut views, mut confirmed_end) = (guard.settlement.watch_view(), 0);
    loop {
        guard.base.wait_until_synced().await;
        let view = views.borrow_and_update().clone();
        let lag_blocks = guard.base.get_finalized_height().count_blocks_since(view.height);
        let mut checkpoints = list_unattested(&view.records, parameters, &address);
        checkpoints.retain(|checkpoint| checkpoint.index >= confirmed_end);
        if checkpoints.is_empty() || lag_blocks > early_window {
            guard.health.report(Duty::Attestation, anyhow::Ok(()));
            views.changed().await?;
            continue;
        }
        let stored = checkpoints.iter().take_while(|it| guard.settlement.data.is_stored(it));
        let Some(last) = stored.last() else {
            timeout(POLL_INTERVAL, views.changed()).await.unwrap_or(Ok(()))?;
            continue;
        };
        let attestation =
            Attestation::sign(&guard.network_id, &guard.keys.identity, last.index, last.log_root);
        let post = Post::from_tag(Class::Exit, &Tag::Attestation(attestation));
        let deadline = guard.base.get_tip_height().add_blocks(early_window);
        if let Some(handle) = confirm_post(&guard, Duty::Attestation, post, deadline).await {
            handle.detach();
            confirmed_end = last.index + 1;
        }
    }
}
