//! What the claimant and the challenger share: the statement, and the loop of moves.

use tokio::sync::Notify;
use tokio::task;
use tovana_broadcaster::{Broadcast, Class};
use tovana_circuit::{Statement, StrategyError};
use tovana_dispute::{GameError, Move, Outcome};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::OutPoint;
use tovana_prover::find_network_program;

use super::chain_view::ChainView;
use super::messages::CALL_TIMEOUT;
use super::records::Channel;
use crate::Guard;

/// Builds a channel's statement from this node's own program and settlement state.
pub async fn build_statement(
    guard: &Guard,
    start_height: BaseHeight,
    channel_root: OutPoint,
    claim_root: OutPoint,
) -> anyhow::Result<Statement> {
    let wait = guard.settlement.wait_for_height(start_height);
    let _ = tokio::time::timeout(CALL_TIMEOUT, wait).await;
    let Some(start_state) = guard.settlement.get_digest(start_height)? else {
        anyhow::bail!("settlement has no state at start_height {start_height}");
    };
    let program_root = find_network_program(&guard.genesis)?.get_root();
    Ok(Statement { program_root, start_height, start_state, channel_root, claim_root })
}

/// Submits a party's moves as they fall due, and returns the outcome of the game. It asks for a
/// move after each block, and when `wakeup` is notified.
pub async fn play_moves(
    guard: &Guard,
    channel: &Channel,
    wakeup: &Notify,
    mut take_move: impl FnMut(&ChainView) -> Result<Option<Move>, GameError> + Send + 'static,
) -> anyhow::Result<Outcome> {
    let mut heights = guard.base.subscribe();
    let mut settled_views = guard.settlement.watch_view();
    loop {
        let chain = ChainView::new(guard);
        if let Some(outcome) = chain.find_outcome(channel)? {
            return Ok(outcome);
        }
        let result;
        (result, take_move) = task::spawn_blocking(move || (take_move(&chain), take_move)).await?;
        match result {
            Ok(Some(next_move)) => {
                let Move { kind, deadline, .. } = next_move;
                tracing::info!(channel = %channel.id, ?kind, %deadline, "dispute move");
                submit_moves(guard, vec![next_move]).await?;
                continue;
            }
            Err(GameError::Strategy(StrategyError::VerdictPending)) => {
                settled_views.changed().await?;
                continue;
            }
            // Labels that a peer has yet to return, or a later read, may resolve it.
            Err(error) => tracing::warn!(channel = %channel.id, %error, "no dispute move"),
            Ok(None) => {}
        }
        tokio::select! {
            result = heights.changed() => result?,
            () = wakeup.notified() => {}
        }
    }
}

pub async fn submit_moves(guard: &Guard, moves: Vec<Move>) -> anyhow::Result<()> {
    let to_broadcast = |Move { kind, transaction, anchor_vout, anchor_key, deadline }| {
        let class = match kind {
            tovana_dispute::MoveKind::Reject(_) | tovana_dispute::MoveKind::RejectTreeNode => {
                Class::Reject
            }
            _ => Class::Move,
        };
        Broadcast::new(class, transaction)
            .with_anchor(anchor_vout, anchor_key)
            .with_deadline(deadline)
    };
    guard.broadcaster.submit(moves.into_iter().map(to_broadcast).collect()).await;
    Ok(())
}
