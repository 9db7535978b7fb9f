//! Offers the guard each withdrawal whose turn has come for this operator.
//!
//! Turns count from the finality of the withdrawal's checkpoint. An operator that fronts instantly
//! also has a turn that counts from the withdrawal's receipt.

use std::collections::HashSet;

use tokio::task::block_in_place;
use tovana_guard::payout::{
    ConnectorCheck, ConnectorState, FrontingOffer, MAX_OFFER_COUNT, WithdrawalTracker, compute_turn,
};
use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::BaseHeight;
use tovana_replica::View;

use super::audit::{Coverage, OwnLog as _};
use super::handover::{extend_bounded, hand_over};
use crate::link::messages::OfferWithdrawals;
use crate::replica_process::ReplicaContext;

/// The turns up to this one start at the checkpoint's finality, and all others one block later. That
/// is four operators, because 10 blocks leave no time for more than one absent group.
const LAST_IMMEDIATE_TURN: u32 = 1;

#[derive(Default)]
struct OfferState {
    connector: ConnectorCheck,
    is_handed_over: bool,
}

#[derive(Default)]
struct Turns {
    tracker: WithdrawalTracker<OfferState>,
    /// Handovers that arrived before the block with their withdrawal.
    early_handovers: HashSet<WithdrawalId>,
    /// The turns have been scheduled for the withdrawals with a lower sequence.
    covered_count: u64,
}

pub(crate) async fn offer_withdrawals(context: ReplicaContext) -> anyhow::Result<()> {
    let (mut heights, mut views) = (context.base.subscribe(), context.replica.watch_view());
    let (mut coverages, mut turns) = (context.fronting.coverage.subscribe(), Turns::default());
    loop {
        let (tip, view) = (heights.borrow_and_update().tip, views.borrow_and_update().clone());
        // A checkpoint may be void by the time that a lagging settlement has caught up.
        let max_lag_blocks = context.genesis.parameters.max_availability_delay / 2;
        let coverage = coverages.borrow_and_update().filter(|coverage| {
            tip.count_blocks_since(coverage.height) <= max_lag_blocks
                && coverage.log.segment_count <= view.header.segment_count
        });
        let mut offers = Vec::new();
        if may_front(&context, &view, tip) {
            turns.schedule_withdrawals(&context, &view, context.fronting.handovers.take_ids(), tip);
            turns.schedule_covered_withdrawals(&context, &view, coverage, tip);
            if turns.tracker.has_due_withdrawal(tip) {
                offers = block_in_place(|| turns.collect_offers(&context, &view, coverage, tip))?;
            }
        }
        drop(view);
        if offers.is_empty() {
            tokio::select! {
                result = heights.changed() => result?,
                result = views.changed() => result?,
                result = coverages.changed() => result?,
                () = context.fronting.handovers.arrival.notified() => {}
            }
            continue;
        }
        let request = OfferWithdrawals { offers, tip: context.base.get_tip_height() };
        let mut declined = context.guard.call(&request).await?;
        declined.retain(|id| turns.mark_handed_over(*id));
        if !declined.is_empty() {
            tokio::spawn(hand_over(context.clone(), declined));
        }
    }
}

/// Forced progress may undo blocks that are this old, or that get no receipt.
fn may_front(context: &ReplicaContext, view: &View, tip: BaseHeight) -> bool {
    let parameters = &context.genesis.parameters;
    view.committee.get_operators().contains(&context.address)
        && tip.count_blocks_since(view.state.get_imported_height())
            <= parameters.availability_window
        && view.check_receipts_allowed().is_ok()
        && context.replica.is_irrevocable(view)
        && view.state.get_member(&context.address).is_some_and(|it| it.has_seat())
}

fn get_turn(context: &ReplicaContext, view: &View, pending: &PendingWithdrawal) -> u32 {
    let (operators, address) = (view.committee.get_operators(), context.address);
    compute_turn(operators, address, pending.created_height.0.into())
        .expect("`may_front` found this operator in the committee")
}

impl Turns {
    fn schedule_withdrawals(
        &mut self,
        context: &ReplicaContext,
        view: &View,
        mut handovers: HashSet<WithdrawalId>,
        tip: BaseHeight,
    ) {
        handovers.retain(|id| {
            let Some(state) = self.tracker.get_state(*id) else { return true };
            if !state.is_handed_over {
                self.tracker.schedule_visit(*id, tip);
            }
            false
        });
        extend_bounded(&mut self.early_handovers, handovers);
        let turn_blocks = context.genesis.parameters.fronting_turn;
        self.tracker.add_new_withdrawals(&view.state, |pending| {
            match self.early_handovers.remove(&pending.id) {
                true => tip,
                false => tip.add_blocks(get_turn(context, view, pending) * turn_blocks),
            }
        });
    }

    fn schedule_covered_withdrawals(
        &mut self,
        context: &ReplicaContext,
        view: &View,
        coverage: Option<Coverage>,
        tip: BaseHeight,
    ) {
        let end = coverage.map_or(0, |coverage| coverage.withdrawal_count);
        let start = std::mem::replace(&mut self.covered_count, end);
        if start >= end {
            return;
        }
        let newest = view.state.list_newest_pending_withdrawals();
        for pending in newest.take_while(|it| it.sequence >= start).filter(|it| it.sequence < end) {
            let delay_blocks = u32::from(get_turn(context, view, &pending) > LAST_IMMEDIATE_TURN);
            self.tracker.restart_visits(pending.id, tip.add_blocks(delay_blocks));
            if let Some(state) = self.tracker.get_state(pending.id) {
                state.is_handed_over = false;
            }
        }
    }

    fn collect_offers(
        &mut self,
        context: &ReplicaContext,
        view: &View,
        mut coverage: Option<Coverage>,
        tip: BaseHeight,
    ) -> anyhow::Result<Vec<FrontingOffer>> {
        if let Some(Coverage { lineage, log, .. }) = coverage
            && !(context.replica.has_prefix(log)?
                && context.replica.find_lineage(view)? == Some(lineage))
        {
            coverage = None;
        }
        let renewal_height = tip.add_blocks(context.genesis.parameters.fronting_timeout / 2);
        let mut offers = Vec::new();
        while offers.len() < MAX_OFFER_COUNT
            && let Some((mut pending, state)) = self.tracker.visit_next(&view.state, tip)
        {
            let coverage = coverage.filter(|it| pending.sequence < it.withdrawal_count);
            match coverage {
                // In era 1 a connector proof ends the expiry, and a fork can drop a later proof.
                Some(coverage) => {
                    pending.verified_height.take_if(|height| *height >= coverage.imported_height);
                }
                None if context.fronting.is_instant => {}
                None => continue,
            }
            // Unusable connectors are free, so they must not take up the guard's room for offers.
            let connector = state.connector.read_state(&context.base, &pending.withdrawal)?;
            if let ConnectorState::Spendable { .. } = connector {
                self.tracker.schedule_visit(pending.id, renewal_height);
                let turn = get_turn(context, view, &pending);
                offers.push(FrontingOffer { pending, turn, is_checkpointed: coverage.is_some() });
            }
        }
        Ok(offers)
    }

    /// Returns `false` after the first time, so that a handover goes around the ring only once.
    fn mark_handed_over(&mut self, id: WithdrawalId) -> bool {
        let state = self.tracker.get_state(id);
        state.is_some_and(|state| !std::mem::replace(&mut state.is_handed_over, true))
    }
}
