//! Connector proofs, for the withdrawals that stay unpaid.
//!
//! A proof of the connector's creation stops the withdrawal from expiring and starts its premium.
//! A proof of a spend that preceded the withdrawal refunds it. The replica submits both to the
//! operators. A watcher posts on the base ledger those that its settled ledger still lacks.

use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post};
use tovana_chain::StoreError;
use tovana_ledger::{MAX_PROOFS_PER_HEIGHT, PendingWithdrawal, Queries, Rules, WithdrawalId};
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Operation, encode};

use super::{ConnectorCheck, ConnectorState, WithdrawalTracker, get_last_payable_height};
use crate::Guard;

/// The ledger refuses any more at one height.
pub const MAX_PROOFS_PER_BLOCK: usize = MAX_PROOFS_PER_HEIGHT as usize;

#[derive(Default)]
struct ProofState {
    connector: ConnectorCheck,
    /// The block that holds this node's last proof.
    posted_height: BaseHeight,
}

/// Returns the proof that would change `pending`, which is from a ledger at `imported_height`, if
/// it executes at `execution_height` or later.
pub fn build_proof(
    pending: &PendingWithdrawal,
    connector: ConnectorState,
    imported_height: BaseHeight,
    execution_height: BaseHeight,
) -> Option<Operation> {
    let (position, max_height) = match connector {
        // A later spend needs no proof, because its import resolves the withdrawal.
        ConnectorState::Spent { spend } => (spend.position, imported_height),
        ConnectorState::Spendable { creation } if pending.verified_height.is_none() => {
            (creation.position, execution_height)
        }
        _ => return None,
    };
    let WithdrawalId { sender, nonce } = pending.id;
    (position.height <= max_height).then_some(Operation::ProveConnector { sender, nonce, position })
}

pub(super) async fn post_proofs(guard: Guard) -> anyhow::Result<()> {
    let mut tracker = WithdrawalTracker::default();
    loop {
        guard.base.wait_until_synced().await;
        guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let tip = guard.base.get_tip_height();
        let proofs = block_in_place(|| collect_proofs(&guard, &mut tracker, tip))?;
        let deadline = tip.add_blocks(guard.genesis.parameters.fronting_timeout);
        // All proofs have the same estimated cost.
        let operations = proofs.iter().map(|(_, proof)| proof);
        let chunk_length = Rules::from_genesis(&guard.genesis).count_postable(operations).max(1);
        let posts = proofs.chunks(chunk_length).map(|chunk| {
            let tag = Tag::Operations(chunk.iter().map(|(_, proof)| encode(proof)).collect());
            (
                chunk,
                guard.broadcaster.post(Post::from_tag(Class::Exit, &tag).with_deadline(deadline)),
            )
        });
        // The next proofs wait for these, so that no block holds more than the ledger accepts.
        for (chunk, mut handle) in posts.collect::<Vec<_>>() {
            let posted_height = handle.wait_for_confirmation().await?.position.height;
            handle.detach();
            for (id, _) in chunk {
                tracker.get_state(*id).expect("it was just visited").posted_height = posted_height;
            }
        }
        guard.base.wait_for_tip(tip.next()).await;
    }
}

fn collect_proofs(
    guard: &Guard,
    tracker: &mut WithdrawalTracker<ProofState>,
    tip: BaseHeight,
) -> Result<Vec<(WithdrawalId, Operation)>, StoreError> {
    let (ledger, parameters) = (&guard.settlement.get_view().ledger, &guard.genesis.parameters);
    if !ledger.get_member(&guard.keys.get_address()).is_some_and(|record| record.has_seat()) {
        return Ok(Vec::new());
    }
    // Most are paid at once, or their proof is in one of the next checkpoints.
    let due_height = tip.add_blocks(3 * parameters.fronting_timeout);
    tracker.add_new_withdrawals(ledger, |pending| {
        get_last_payable_height(pending, parameters).next().min(due_height)
    });
    let (imported, finalized) = (ledger.get_imported_height(), guard.base.get_finalized_height());
    let mut proofs = Vec::new();
    while proofs.len() < MAX_PROOFS_PER_BLOCK
        && let Some((pending, state)) = tracker.visit_next(ledger, tip)
    {
        if state.posted_height <= imported {
            let connector = state.connector.read_state(&guard.base, &pending.withdrawal)?;
            let proof = build_proof(&pending, connector, imported, finalized);
            proofs.extend(proof.map(|proof| (pending.id, proof)));
        }
    }
    Ok(proofs)
}
