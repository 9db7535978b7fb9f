//! Stores an operator's channel on other members while it plays it.
//!
//! A challenger that stops moving forfeits its bond, and the claimant is the last peer that would
//! return a lost acceptance. All operators together hold 1,560 acceptances of megabytes each, so only
//! those in play have copies.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tovana_dispute::ChannelPhase;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{Address, BaseHeight};

use super::owner::{exchange_backups, rank_holders};
use crate::dispute::ChainView;
use crate::dispute::messages::CALL_TIMEOUT;
use crate::dispute::records::HeldChannel;
use crate::dispute::tasks::{retry_with_backoff, run_with_soft_timeout};
use crate::{Guard, NodeKind};

const GAME_COPY_COUNT: usize = 2;
/// The Challenge waits for the first copy for at most this many new blocks.
const MAX_DELAY_BLOCKS: u32 = 2;
/// A slower transfer gives up its permit.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct GameHolders {
    /// The peers that should have the whole of each channel in play.
    assignments: Mutex<HashSet<(ChannelId, Address)>>,
    /// Many games can start at once, and each transfer takes megabytes of memory.
    transfers: Semaphore,
}

impl Default for GameHolders {
    fn default() -> Self {
        Self { assignments: Mutex::default(), transfers: Semaphore::new(1) }
    }
}

impl GameHolders {
    pub fn is_assigned(&self, id: ChannelId, peer: Address) -> bool {
        self.assignments.lock().contains(&(id, peer))
    }
}

/// Keeps the copies of one channel complete until it is dropped.
pub struct GameBackup {
    guard: Guard,
    held: Arc<HeldChannel>,
    has_copy: watch::Receiver<bool>,
    _task: JoinSet<()>,
}

impl GameBackup {
    /// Returns `None` for a watcher, whose channels always have copies.
    pub fn start(guard: &Guard, held: &Arc<HeldChannel>) -> Option<Self> {
        if guard.kind == NodeKind::Watcher || has_game_ended(guard, held) {
            return None;
        }
        let ((sender, has_copy), mut task) = (watch::channel(false), JoinSet::new());
        let (guard, held) = (guard.clone(), held.clone());
        let (owner, channel) = (guard.clone(), held.clone());
        task.spawn(async move {
            retry_with_backoff("game backup", || store_copies(&owner, &channel, &sender)).await;
        });
        Some(Self { guard, held, has_copy, _task: task })
    }

    /// Returns once a peer has the channel. No peer can keep the operator from challenging in time,
    /// and a game that has begun does not wait.
    pub async fn wait_for_copy(&mut self, challenge_deadline: BaseHeight) {
        let Self { guard, held, has_copy, .. } = self;
        let last_height = guard.base.get_tip_height().add_blocks(MAX_DELAY_BLOCKS);
        let margin_blocks = challenge_deadline.count_blocks_since(last_height);
        if margin_blocks <= guard.genesis.parameters.confirmations
            || !ChainView::new(guard).is_live(&held.channel).unwrap_or(false)
        {
            return;
        }
        tokio::select! {
            _ = has_copy.wait_for(|has_copy| *has_copy) => {}
            () = guard.base.wait_for_tip(last_height) => {}
            () = tokio::time::sleep(CALL_TIMEOUT) => {}
        }
    }
}

impl Drop for GameBackup {
    fn drop(&mut self) {
        let assignments = &self.guard.channels.backups.game_holders.assignments;
        assignments.lock().retain(|(id, _)| *id != self.held.channel.id);
        // The next exchange deletes the copies of a game that has ended.
        self.guard.channels.notify_change();
    }
}

/// Rejects need no acceptance, so the copies would then only use up the operator's quota.
pub(super) fn has_game_ended(guard: &Guard, held: &HeldChannel) -> bool {
    matches!(ChainView::new(guard).read_phase(&held.channel), Ok(ChannelPhase::Ended(_)))
}

/// Tries the holders in the order of their rank, until enough of them have a copy.
async fn store_copies(
    guard: &Guard,
    held: &HeldChannel,
    has_copy: &watch::Sender<bool>,
) -> anyhow::Result<()> {
    let (id, holders) = (held.channel.id, rank_holders(guard, held));
    let required_count = GAME_COPY_COUNT.min(holders.len());
    let (state, holders) = (&guard.channels.backups.game_holders, Mutex::new(holders.into_iter()));
    let take_holder = || holders.lock().next();
    let store_copy = async || {
        while let Some(holder) = take_holder() {
            let permit = state.transfers.acquire().await;
            state.assignments.lock().insert((id, holder));
            let exchange = exchange_backups(guard, holder);
            if run_with_soft_timeout(exchange, PERMIT_TIMEOUT, || drop(permit)).await.is_ok() {
                has_copy.send_replace(true);
                return true;
            }
            state.assignments.lock().remove(&(id, holder));
        }
        false
    };
    let results = join_all((0..required_count).map(|_| store_copy())).await;
    ensure!(!results.contains(&false), "fewer than {required_count} members stored channel {id}");
    Ok(())
}
