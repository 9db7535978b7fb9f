//! Connector proofs, for the withdrawals that stay unpaid.
//!
//! In era 1, a proof of the connector's creation stops the withdrawal from expiring and starts its premium.
//! A proof of a spend that preceded the withdrawal refunds it. The replica submits both to the
//! operators. A watcher posts on the base ledger those that its settled ledger still lacks.

use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post};
use tovana_chain::StoreError;
use tovana_ledger::{MAX_PROOFS_PER_HEIGHT, PendingWithdrawal, Queries, Rules, WithdrawalId};
use tovana_protocol::base::Tag;
use tovana_protocol::{Address, BaseHeight, Era, Operation, Parameters, Role, Withdrawal, encode};

use super::connector::can_expire;
use super::{ConnectorCheck, ConnectorState, WithdrawalTracker, get_last_payable_height};
use crate::Guard;
use crate::health::Duty;

/// The ledger refuses any more at one height.
pub const MAX_PROOFS_PER_BLOCK: usize = MAX_PROOFS_PER_HEIGHT as usize;

#[derive(Default)]
struct ProofState {
    connector: ConnectorCheck,
    /// The block that holds this node's last proof.
    posted_height: BaseHeight,
}

/// Decides which proofs a watcher posts. It does no I/O.
pub(super) struct ProofPlanner {
    address: Address,
    parameters: Parameters,
    tracker: WithdrawalTracker<ProofState>,
}

/// Returns the proof that would change `pending`, which is from a ledger at `imported_height`, if
/// it executes at `execution_height` or later.
pub fn build_proof(
    pending: &PendingWithdrawal,
    era: Era,
    connector: ConnectorState,
    imported_height: BaseHeight,
    execution_height: BaseHeight,
) -> Option<Operation> {
    let (position, max_height) = match connector {
        // A later spend needs no proof, because its import resolves the withdrawal.
        ConnectorState::Spent { spend } => (spend.position, imported_height),
        ConnectorState::Spendable { creation } if can_expire(pending, era) => {
            (creation.position, execution_height)
        }
        _ => return None,
    };
    let WithdrawalId { sender, nonce } = pending.id;
    (position.height <= max_height).then_some(Operation::ProveConnector { sender, nonce, position })
}

pub(super) async fn post_proofs(guard: Guard) -> anyhow::Result<()> {
    let result = follow_withdrawals(&guard).await;
    result.inspect_err(|error| guard.health.report(Duty::Proofs, Err(error)))
}

async fn follow_withdrawals(guard: &Guard) -> anyhow::Result<()> {
    let mut planner = ProofPlanner::new(guard.keys.get_address(), guard.genesis.parameters.clone());
    loop {
        guard.base.wait_until_synced().await;
        let finalized_height = guard.base.get_finalized_height();
        let view = guard.settlement.wait_for_height(finalized_height).await;
        let tip = guard.base.get_tip_height();
        let proofs = block_in_place(|| {
            planner.collect_proofs(&view.ledger, tip, finalized_height, |check, withdrawal| {
                check.read_state(&guard.base, withdrawal)
            })
        })?;
        drop(view);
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
            let confirmation = guard.wait_for_post(Duty::Proofs, handle.wait_for_confirmation());
            let posted_height = confirmation.await?.position.height;
            handle.detach();
            chunk.iter().for_each(|(id, _)| planner.record_post(*id, posted_height));
        }
        guard.health.report(Duty::Proofs, anyhow::Ok(()));
        guard.base.wait_for_tip(tip.next()).await;
    }
}

impl ProofPlanner {
    pub fn new(address: Address, parameters: Parameters) -> Self {
        Self { address, parameters, tracker: WithdrawalTracker::default() }
    }

    /// Returns the proofs for the block after `tip`.
    pub fn collect_proofs(
        &mut self,
        ledger: &impl Queries,
        tip: BaseHeight,
        finalized_height: BaseHeight,
        read_connector: impl Fn(&mut ConnectorCheck, &Withdrawal) -> Result<ConnectorState, StoreError>,
    ) -> Result<Vec<(WithdrawalId, Operation)>, StoreError> {
        let (Self { address, parameters, tracker }, era) =
            (self, ledger.get_config().rules.get_era());
        let mut watchers: Vec<_> = (ledger.list_members())
            .filter(|record| record.has_seat() && record.member.role == Role::CosigningWatcher)
            .map(|record| record.member.address)
            .collect();
        watchers.sort();
        let Ok(own_index) = watchers.binary_search(address) else { return Ok(Vec::new()) };
        // Most are paid at once, or their proof is in one of the next checkpoints.
        let due_height = tip.add_blocks(3 * parameters.fronting_timeout);
        tracker.add_new_withdrawals(ledger, |pending| {
            // Copies count toward the ledger's limit, so each watcher starts with its own share.
            let turn = ((pending.sequence + own_index as u64) % watchers.len() as u64) as u32;
            let expiring_height = get_last_payable_height(pending, parameters, era).next();
            expiring_height.min(due_height).add_blocks(turn * parameters.fronting_timeout)
        });
        let (imported_height, mut proofs) = (ledger.get_imported_height(), Vec::new());
        while proofs.len() < MAX_PROOFS_PER_BLOCK
            && let Some((pending, state)) = tracker.visit_next(ledger, tip)
        {
            if state.posted_height <= imported_height {
                let connector = read_connector(&mut state.connector, &pending.withdrawal)?;
                let proof =
                    build_proof(&pending, era, connector, imported_height, finalized_height);
                proofs.extend(proof.map(|proof| (pending.id, proof)));
            }
        }
        Ok(proofs)
    }

    /// The proof is not built again until the ledger has imported `height`.
    pub fn record_post(&mut self, id: WithdrawalId, height: BaseHeight) {
        if let Some(state) = self.tracker.get_state(id) {
            state.posted_height = height;
        }
    }
}
