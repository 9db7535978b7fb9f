//! What the claimant and the challenger share: the statement, and the loop of moves.

use tokio::sync::Notify;
use tokio::task;
use tovana_broadcaster::{Broadcast, Class, Weights};
use tovana_circuit::{Statement, StrategyError};
use tovana_dispute::guarding::ClaimantGuard;
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{ChannelPhase, GameError, Move, Outcome};
use tovana_ledger::Queries;
use tovana_ledger::Rules;
use tovana_protocol::base::OutPoint;
use tovana_protocol::{BaseHeight, Parameters};
use tovana_transport::run_blocking;

use super::chain_view::ChainView;
use super::messages::CALL_TIMEOUT;
use super::records::Channel;
use crate::settlement::SettledView;
use crate::{Guard, NodeKind};

/// Builds a channel's statement from this node's own program and settlement state.
pub async fn build_statement(
    guard: &Guard,
    rules: &Rules,
    start_height: BaseHeight,
    channel_root: OutPoint,
    claim_root: OutPoint,
) -> anyhow::Result<Statement> {
    let wait = guard.settlement.wait_for_height(start_height);
    let _ = tokio::time::timeout(CALL_TIMEOUT, wait).await;
    let Some(start_state) = guard.settlement.get_digest(start_height)? else {
        anyhow::bail!("settlement has no state at start_height {start_height}");
    };
    let program_root = rules.get_program_root();
    Ok(Statement { program_root, start_height, start_state, channel_root, claim_root })
}

/// Runs the blocking `build_party`, and reports its failure as the game's.
pub async fn prepare_game<T: Send + 'static>(
    guard: &Guard,
    id: ChannelId,
    build_party: impl FnOnce(&Guard) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let result = run_blocking(guard, build_party).await;
    guard.channels.game_failures.report_result(&guard.health, id, result.as_ref().map(drop));
    result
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
    let report_result = |result: Result<(), GameError>| {
        guard.channels.game_failures.report_result(&guard.health, channel.id, result);
    };
    loop {
        let chain = ChainView::new(guard);
        if let Ok(ChannelPhase::Ended(outcome)) = chain.read_phase(channel) {
            report_result(Ok(()));
            return Ok(outcome);
        }
        let result;
        (result, take_move) = task::spawn_blocking(move || (take_move(&chain), take_move)).await?;
        let needs_retry = result.is_err();
        match result {
            Ok(Some(next_move)) => {
                let Move { kind, deadline, .. } = next_move;
                tracing::info!(channel = %channel.id, ?kind, %deadline, "dispute move");
                let settled = guard.settlement.get_view();
                let broadcast =
                    build_move_broadcast(&guard.genesis.parameters, &settled, next_move);
                let is_defence = guard.kind == NodeKind::Watcher
                    && channel.get_claim_tree().key == guard.keys.claim.get_output_key();
                guard.broadcaster.submit(vec![Broadcast { is_defence, ..broadcast }]).await;
                continue;
            }
            Ok(None) | Err(GameError::Strategy(StrategyError::VerdictPending)) => {
                report_result(Ok(()));
            }
            // Labels that a peer has yet to return, or a later read, may resolve it.
            Err(error) => report_result(Err(error)),
        }
        tokio::select! {
            result = heights.changed() => result?,
            result = settled_views.changed(), if needs_retry => result?,
            () = wakeup.notified() => {}
        }
    }
}

/// It has no fee cap, because the Repay that it races has none: a cap would give the claimant any
/// vault that is worth less than the market's fees.
pub fn build_reject_broadcast(reject: Move) -> Broadcast {
    to_broadcast(Class::Reject, reject)
}

/// Adds the weights of the Rejects that `guard` has still to send.
pub fn sum_unsent_weights(guard: &ClaimantGuard) -> Weights {
    guard.iterate_unsent_urgencies().map(|it| Weights::new(it.chain_length, it.value)).sum()
}

/// A game decides every vault that its claimant signed, which may be all of them. The second term
/// is for vaults that have yet to settle.
pub fn build_move_broadcast(
    parameters: &Parameters,
    settled: &SettledView,
    next_move: Move,
) -> Broadcast {
    let amount = settled.ledger.get_totals().vaults.saturating_add(parameters.max_vault_amount);
    let fee_cap = amount.max(parameters.challenge_reward);
    to_broadcast(Class::Move, next_move).with_fee_cap(bitcoin::Amount::from_sat(fee_cap.0))
}

fn to_broadcast(class: Class, next_move: Move) -> Broadcast {
    let Move { transaction, anchor_vout, anchor_key, deadline, weight, value, .. } = next_move;
    Broadcast::new(class, transaction)
        .with_anchor(anchor_vout, anchor_key)
        .with_deadline(deadline)
        .with_weight(weight)
        .with_value(value)
}

#[cfg(test)]
mod tests {
    use tovana_broadcaster::testing::chain::{Chain, build_transaction};
    use tovana_broadcaster::testing::node::Node;
    use tovana_dispute::MoveKind;
    use tovana_protocol::VaultIndex;

    use super::*;

    #[test]
    fn reject_confirms_while_a_slot_costs_more_than_a_small_vault() {
        let mut node = Node::new(0);
        let mut chain = Chain::new(node.build_coins(16, 5_000_000_000));
        let (connector, anchor_node) = (chain.take_connector(), Node::new(1));
        node.submit_broadcasts(vec![build_reject_broadcast(Move {
            kind: MoveKind::Reject(VaultIndex(0)),
            transaction: build_transaction([connector], anchor_node.build_coins(1, 0)),
            anchor_vout: 0,
            anchor_key: anchor_node.key,
            deadline: chain.get_height().add_blocks(30),
            weight: 1,
            value: 1,
        })]);
        for _ in 0..30 {
            chain.bid_for_block(250_000);
            node.run_rounds(&mut chain);
            chain.mine_block();
        }
        assert!(chain.get_spend_height(&connector).is_some());
    }
}
