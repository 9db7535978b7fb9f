//! Feeds the [`Payer`] from the settled ledger, the base chain and the offers, and posts its Payouts.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::block_in_place;
use tovana_broadcaster::{Bidding, PostHandle};
use tovana_chain::{StoreError, ToBitcoin, ToProtocol};
use tovana_ledger::{MemberStatus, PendingWithdrawal, Queries, Rules};
use tovana_protocol::{Amount, BaseHeight};
use tovana_storage::Table;

use super::capital::subtract_bid_reserve;
use super::offers::Call;
use super::payer::{
    FrontedPayout, FrontedPayoutKey, Liquidity, MAX_PAYOUT_LENGTH, Payer, Payout, PayoutId,
    PayoutProgress, Selection, Source,
};
use super::recovery::find_unsettled_payouts;
use super::spends::fetch_spends;
use super::{
    ConnectorCheck, ConnectorState, FrontingOffer, Pacer, WithdrawalTracker, build_payout,
    check_watcher_capital, compute_turn,
};
use crate::health::Duty;
use crate::repayment::{IncomingRepayments, build_criteria};
use crate::settlement::{PostingRisk, SettledView};
use crate::{Guard, NodeKind, Service};

/// Lets the oldest withdrawals of a backlog be paid before all signatures are checked.
const MAX_VISITS_PER_ROUND: usize = 16_384;

const UNSETTLED_PAYOUTS: Table<(), Vec<(BaseHeight, Amount)>> = Table::new("unsettled_payouts_v1");
const FRONTED_PAYOUTS: Table<FrontedPayoutKey, FrontedPayout> = Table::new("fronted_payouts_v1");

struct Driver {
    guard: Guard,
    payer: Payer,
    tracker: WithdrawalTracker<ConnectorCheck>,
    incoming: IncomingRepayments,
    /// The value of [`UNSETTLED_PAYOUTS`].
    stored_payouts: Option<Vec<(BaseHeight, Amount)>>,
    /// The keys of [`FRONTED_PAYOUTS`].
    stored_keys: HashSet<FrontedPayoutKey>,
    handles: HashMap<PayoutId, PostHandle>,
    /// The last final block whose spends the payer has seen.
    scanned_height: BaseHeight,
}

pub(super) fn build_service(guard: &Guard) -> Service {
    let help = "Withdrawals that this node is due to pay and has no base coins for";
    let gauge = guard.metrics.register_gauge("unaffordable_withdrawals", help);
    Service::from_task("payer", move |guard| pay_withdrawals(guard, gauge.clone()))
}

async fn pay_withdrawals(guard: Guard, unaffordable_gauge: Gauge) -> anyhow::Result<()> {
    guard.base.wait_until_synced().await;
    let stored_payouts = block_in_place(|| guard.database.get(UNSETTLED_PAYOUTS, &()))?;
    let unsettled_payouts = (stored_payouts.clone())
        .map_or_else(|| block_in_place(|| find_unsettled_payouts(&guard)), Ok)?;
    let (stored_keys, fronted_payouts) =
        block_in_place(|| guard.database.list(FRONTED_PAYOUTS))?.into_iter().unzip();
    let mut driver = Driver {
        guard: guard.clone(),
        payer: Payer::new(
            Rules::from_genesis(&guard.genesis).get_era(),
            guard.genesis.parameters.clone(),
            unsettled_payouts,
        ),
        tracker: WithdrawalTracker::default(),
        incoming: IncomingRepayments::new(guard.keys.get_address()),
        stored_payouts,
        stored_keys,
        handles: HashMap::new(),
        scanned_height: guard.base.get_finalized_height(),
    };
    driver.payer.instant_limit = guard.instant_fronting_limit;
    driver.payer.restore_fronted_payouts(fronted_payouts);
    let (mut heights, mut views) = (guard.base.subscribe(), guard.settlement.watch_view());
    let mut calls = guard.fronting_offers.receiver.lock().await;
    let (mut pacer, mut call) = (Pacer::new(guard.base.get_tip_height()), None::<Call>);
    let mut statuses = guard.broadcaster.watch_status();
    loop {
        guard.base.wait_until_synced().await;
        statuses.wait_for(|status| status.is_wallet_loaded).await?;
        let (tip, view) = (heights.borrow_and_update().tip, views.borrow_and_update().clone());
        let (offers, reply) = call.take().unzip();
        // Returning would drop the Payouts, which must outlive an outage of the base ledger.
        let result = driver.run_round(&view, offers.unwrap_or_default(), tip).await;
        let capital_check = driver.check_watcher_capital(&view);
        drop(view);
        match driver.store_payouts(tip).and(result) {
            Ok((selection, has_posted)) => {
                unaffordable_gauge.set(selection.unaffordable_count as i64);
                let check = driver.check_selection(&selection, tip).and(capital_check);
                guard.health.report(Duty::Payout, check);
                if let Some(reply) = reply {
                    let _ = reply.send(selection.declined);
                }
                if has_posted {
                    pacer.pause(tip).await;
                }
                if driver.tracker.has_due_withdrawal(tip) {
                    continue;
                }
            }
            Err(error) => {
                drop(reply);
                guard.health.report(Duty::Payout, Err(error));
            }
        }
        tokio::select! {
            result = heights.changed() => result?,
            result = views.changed() => result?,
            received = calls.recv() => call = received,
        }
    }
}

impl Guard {
    /// Sums this node's Payouts above `height` that have not settled, unconfirmed ones included.
    pub fn sum_payouts_after(&self, height: BaseHeight) -> Amount {
        let payouts = self.unsettled_payouts.lock();
        let later = payouts.iter().filter(|(payout_height, _)| *payout_height > height);
        later.map(|(_, total)| *total).fold(Amount::ZERO, Amount::saturating_add)
    }
}

impl Driver {
    fn check_watcher_capital(&mut self, view: &SettledView) -> anyhow::Result<()> {
        let guard = &self.guard;
        let record = view.ledger.get_member(&guard.keys.get_address());
        if guard.kind == NodeKind::Operator || !record.is_some_and(|record| record.has_seat()) {
            return Ok(());
        }
        let receivables =
            block_in_place(|| self.incoming.sum_receivables(&view.ledger, view.progress))
                .saturating_add(self.payer.sum_unsettled_payouts());
        let status = guard.broadcaster.get_status();
        check_watcher_capital(&guard.genesis.parameters, &status, receivables)
    }

    fn check_selection(&self, selection: &Selection, tip: BaseHeight) -> anyhow::Result<()> {
        let max_vault_amount = self.guard.genesis.parameters.max_vault_amount;
        let loss = self.payer.sum_losses(tip);
        ensure!(
            loss < max_vault_amount,
            "the settled ledger did not credit fronted withdrawals of {loss}; \
             check whether a checkpoint was void, or a quorum has certified a fork"
        );
        // A watcher is the payer of last resort for any withdrawal of up to one vault.
        let Some(amount) = selection.min_unpayable_amount else { return Ok(()) };
        ensure!(
            self.guard.kind == NodeKind::Operator || amount > max_vault_amount,
            "a settled withdrawal of {amount} exceeds the base coins and the repayments under way; \
             send coins to the node's payout address"
        );
        Ok(())
    }

    /// A watcher has no fronting cap, so it stores nothing.
    fn store_payouts(&mut self, tip: BaseHeight) -> anyhow::Result<()> {
        let payouts: Vec<_> = self.payer.list_unsettled_payouts(tip).collect();
        // A later height is the end of a loss, and not a Payout's block.
        let max_height = tip.add_blocks(self.guard.genesis.parameters.confirmations);
        *self.guard.unsettled_payouts.lock() =
            payouts.iter().copied().filter(|(height, _)| *height <= max_height).collect();
        *self.guard.fronted_total.lock() = self.payer.sum_fronted_payouts();
        let keys: HashSet<_> =
            self.payer.list_fronted_payouts().map(FrontedPayout::get_key).collect();
        let is_stored = self.stored_payouts.as_ref() == Some(&payouts) && keys == self.stored_keys;
        if self.guard.kind == NodeKind::Watcher || is_stored {
            return Ok(());
        }
        block_in_place(|| {
            self.guard.database.write(|batch| {
                for key in self.stored_keys.difference(&keys) {
                    batch.remove(FRONTED_PAYOUTS, key)?;
                }
                for payout in self.payer.list_fronted_payouts() {
                    if !self.stored_keys.contains(&payout.get_key()) {
                        batch.put(FRONTED_PAYOUTS, &payout.get_key(), payout)?;
                    }
                }
                batch.put(UNSETTLED_PAYOUTS, &(), &payouts)
            })
        })?;
        (self.stored_payouts, self.stored_keys) = (Some(payouts), keys);
        Ok(())
    }

    /// Also returns whether it posted a Payout.
    async fn run_round(
        &mut self,
        view: &SettledView,
        offers: Vec<FrontingOffer>,
        tip: BaseHeight,
    ) -> anyhow::Result<(Selection, bool)> {
        self.handles
            .retain(|id, handle| self.payer.record_progress(*id, read_progress(handle), tip));
        let record = view.ledger.get_member(&self.guard.keys.get_address());
        // Such a node could not redeem its credit, or is taking its capital out.
        if record.as_ref().is_some_and(|record| {
            matches!(record.status, MemberStatus::Slashed | MemberStatus::Left { .. })
        }) {
            self.tracker = WithdrawalTracker::default();
            return Ok(Default::default());
        }
        block_in_place(|| {
            self.remove_spent_connectors()?;
            self.payer.record_settled_ledger(&view.ledger, tip);
            if record.is_some_and(|record| record.has_seat()) {
                self.add_settled_withdrawals(view, tip)?;
            }
            self.add_offers(view, offers, tip)
        })?;
        if !self.payer.has_queued_withdrawals() {
            return Ok(Default::default());
        }
        let liquidity = self.fetch_liquidity(view).await;
        let selection = block_in_place(|| {
            if self.guard.kind == NodeKind::Operator {
                self.payer.posting_risk = PostingRisk::read(view, &self.guard.genesis.parameters);
            }
            self.payer.select_withdrawals(liquidity, tip)
        });
        let spends =
            fetch_spends(self.guard.base.get_client(), selection.connectors.clone()).await?;
        let payouts = self.payer.build_payouts(spends, liquidity.base_fee, tip);
        payouts.iter().for_each(|payout| self.post_payout(payout, tip));
        Ok((selection, !payouts.is_empty()))
    }

    fn remove_spent_connectors(&mut self) -> Result<(), StoreError> {
        let finalized_height = self.guard.base.get_finalized_height();
        while self.payer.has_queued_withdrawals()
            && let Some(block) = self.guard.base.get_finalized_block(self.scanned_height.next())?
        {
            for input in block.block.txdata.iter().flat_map(|transaction| &transaction.input) {
                self.payer.remove_connector(&input.previous_output.to_protocol());
            }
            self.scanned_height = block.height;
        }
        self.scanned_height = self.scanned_height.max(finalized_height);
        Ok(())
    }

    /// Watchers pay at once. Operators follow in turns, each at its own part of the backlog.
    fn add_settled_withdrawals(
        &mut self,
        view: &SettledView,
        tip: BaseHeight,
    ) -> Result<(), StoreError> {
        self.payer.settled_era = view.ledger.get_config().rules.get_era();
        let (guard, committee) = (&self.guard, view.ledger.get_committee());
        let (address, turn_blocks) =
            (guard.keys.get_address(), guard.genesis.parameters.fronting_timeout);
        let get_turn = |pending: &PendingWithdrawal| {
            let group_index = pending.sequence / MAX_PAYOUT_LENGTH as u64;
            compute_turn(committee.get_operators(), address, group_index).map_or(0, |turn| turn + 1)
        };
        self.tracker.add_new_withdrawals(&view.ledger, |pending| {
            tip.add_blocks(get_turn(pending) * turn_blocks)
        });
        for _ in 0..MAX_VISITS_PER_ROUND {
            let Some((pending, check)) = self.tracker.visit_next(&view.ledger, tip) else { break };
            if let ConnectorState::Spendable { .. } =
                check.read_state(&guard.base, &pending.withdrawal)?
            {
                let turn = get_turn(&pending);
                self.payer.add_withdrawal(pending, Source::Settled, turn, tip);
            }
        }
        Ok(())
    }

    fn add_offers(
        &mut self,
        view: &SettledView,
        mut offers: Vec<FrontingOffer>,
        tip: BaseHeight,
    ) -> Result<(), StoreError> {
        // A watcher's coins back the forced exits, so it risks none of them on a quorum's log.
        offers.retain(|offer| {
            self.guard.kind == NodeKind::Operator
                && view.ledger.get_withdrawal(&offer.pending.id).is_none()
        });
        for FrontingOffer { pending, turn, is_checkpointed } in offers {
            let withdrawal = &pending.withdrawal;
            if self.payer.is_queued(withdrawal)
                || matches!(
                    ConnectorCheck::default().read_state(&self.guard.base, withdrawal)?,
                    ConnectorState::Spendable { .. }
                )
            {
                let source = if is_checkpointed { Source::Checkpointed } else { Source::Offered };
                self.payer.add_withdrawal(pending, source, turn, tip);
            }
        }
        Ok(())
    }

    async fn fetch_liquidity(&mut self, view: &SettledView) -> Liquidity {
        let guard = &self.guard;
        let status = guard.broadcaster.fetch_status().await;
        let (available, base_fee) = (status.liquidity.to_protocol(), Amount(status.fee_rate));
        match guard.kind {
            NodeKind::Watcher => block_in_place(|| {
                let (criteria, credit) =
                    (build_criteria(guard), self.payer.sum_unsettled_payouts());
                let incoming =
                    self.incoming.compute_total(&view.ledger, view.progress, &criteria, credit);
                let liquidity = Liquidity { available, incoming, base_fee };
                subtract_bid_reserve(&guard.genesis.parameters, liquidity)
            }),
            // One large withdrawal would otherwise stop all fronting for a repayment cycle.
            NodeKind::Operator => Liquidity { available, incoming: Amount::ZERO, base_fee },
        }
    }

    fn post_payout(&mut self, payout: &Payout, tip: BaseHeight) {
        tracing::debug!(count = payout.withdrawals.len(), "paying withdrawals");
        let post = build_payout(self.guard.keys.get_address(), &payout.withdrawals)
            .with_deadline(tip.add_blocks(self.guard.genesis.parameters.fronting_timeout));
        let post = match payout.fee_cap {
            Some(fee_cap) => {
                post.with_bidding(Bidding::Expedited).with_fee_cap(fee_cap.to_bitcoin())
            }
            None => post,
        };
        self.handles.insert(payout.id, self.guard.broadcaster.post(post));
    }
}

fn read_progress(handle: &PostHandle) -> PayoutProgress {
    match handle.get_progress() {
        Ok(None) => PayoutProgress::Unconfirmed,
        Ok(Some(found)) if found.is_final => {
            PayoutProgress::Final(found.position.height, found.txid.to_protocol())
        }
        Ok(Some(_)) => PayoutProgress::Confirmed,
        Err(error) => {
            tracing::debug!(%error, "Payout failed");
            PayoutProgress::Failed
        }
    }
}
