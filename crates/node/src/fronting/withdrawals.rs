//! Offers the guard each acknowledged withdrawal whose turn has come for this operator.

use std::collections::HashSet;

use tokio::task::block_in_place;
use tovana_chain::StoreError;
use tovana_guard::payout::{
    ConnectorCheck, ConnectorState, FrontingOffer, MAX_OFFER_COUNT, WithdrawalTracker, compute_turn,
};
use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::BaseHeight;
use tovana_replica::View;

use super::handover::{extend_bounded, hand_over};
use crate::link::messages::OfferWithdrawals;
use crate::replica_process::ReplicaContext;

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
}

pub(crate) async fn offer_withdrawals(context: ReplicaContext) -> anyhow::Result<()> {
    let (mut heights, mut views) = (context.base.subscribe(), context.replica.watch_view());
    let mut turns = Turns::default();
    loop {
        let (tip, view) = (heights.borrow_and_update().tip, views.borrow_and_update().clone());
        let mut offers = Vec::new();
        if may_front(&context, &view, tip) {
            turns.schedule_withdrawals(&context, &view, context.handovers.take_ids(), tip);
            if turns.tracker.has_due_withdrawal(tip) {
                offers = block_in_place(|| turns.collect_offers(&context, &view, tip))?;
            }
        }
        drop(view);
        if offers.is_empty() {
            tokio::select! {
                result = heights.changed() => result?,
                result = views.changed() => result?,
                () = context.handovers.arrival.notified() => {}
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

    fn collect_offers(
        &mut self,
        context: &ReplicaContext,
        view: &View,
        tip: BaseHeight,
    ) -> Result<Vec<FrontingOffer>, StoreError> {
        let renewal_height = tip.add_blocks(context.genesis.parameters.fronting_timeout / 2);
        let mut offers = Vec::new();
        while offers.len() < MAX_OFFER_COUNT
            && let Some((pending, state)) = self.tracker.visit_next(&view.state, tip)
        {
            // Unusable connectors are free, so they must not take up the guard's room for offers.
            let connector = state.connector.read_state(&context.base, &pending.withdrawal)?;
            if let ConnectorState::Spendable { .. } = connector {
                self.tracker.schedule_visit(pending.id, renewal_height);
                offers.push(FrontingOffer { turn: get_turn(context, view, &pending), pending });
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
