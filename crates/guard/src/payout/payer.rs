//! The service that pays withdrawals from the node's own base coins.
//!
//! It keeps nothing on disk. The ledger says what is owed, and the connector's spend says what is
//! paid, so a restart, a second payer or a reorg can waste an attempt but never pay twice.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use prometheus_client::metrics::gauge::Gauge;
use tovana_broadcaster::PostHandle;
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_ledger::schedule::check_receipts_allowed;
use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::{Address, Amount, BaseHeight};
use tovana_state::Tree;

use super::handover::{Inbox, hand_over};
use super::pacer::Pacer;
use super::selection::{Candidate, Liquidity, divide_into_batches, select_affordable};
use super::turns::compute_turn;
use super::{build_payout, proofs};
use crate::ledgers::Changes;
use crate::{Guard, NodeKind, Service};

const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// What the payer knows about one pending withdrawal.
#[derive(Default)]
struct Progress {
    /// The tip at which this node's turn begins.
    due_height: BaseHeight,
    /// Whether the connector exists as stated and its signature holds. A txid fixes both.
    is_valid: Option<bool>,
    is_handed_over: bool,
    /// Whether another spend of the connector has had its block to confirm.
    has_waited_for_conflict: bool,
    failure_count: usize,
}

/// A Payout of this node that is not final yet.
struct Batch {
    handle: PostHandle,
    ids: Vec<WithdrawalId>,
    total: Amount,
    /// If it is unconfirmed by then, its withdrawals are checked again, since they may expire.
    cancel_height: BaseHeight,
}

struct Payer {
    guard: Guard,
    inbox: Arc<Inbox>,
    unaffordable_gauge: Gauge,
    progress: HashMap<WithdrawalId, Progress>,
    batches: Vec<Batch>,
}

pub(super) fn build_service(guard: &Guard) -> Service {
    let inbox = Arc::new(Inbox::default());
    let routes = Arc::clone(&inbox).build_routes(guard);
    let help = "Withdrawals that this node is due to pay and has no base coins for";
    let gauge = guard.metrics.register_gauge("unaffordable_withdrawals", help);
    let run = move |guard| {
        let (inbox, unaffordable_gauge) = (Arc::clone(&inbox), gauge.clone());
        Payer { guard, inbox, unaffordable_gauge, progress: HashMap::new(), batches: Vec::new() }
            .run()
    };
    Service::from_task("payer", run).with_routes(routes)
}

impl Payer {
    async fn run(mut self) -> anyhow::Result<()> {
        let mut changes = Changes::subscribe(&self.guard);
        let mut pacer = Pacer::new(self.guard.base.get_tip_height());
        loop {
            let tip = self.guard.base.get_tip_height();
            self.collect_batches(tip);
            // Returning would drop the batches, which must outlive an outage of the base ledger.
            match self.pay_due_withdrawals(tip).await {
                Ok(0) => {}
                Ok(_) => pacer.pause(tip).await,
                Err(error) => tracing::warn!("cannot pay withdrawals: {error:#}"),
            }
            tokio::select! {
                result = changes.wait() => result?,
                () = self.inbox.arrival.notified() => {}
            }
        }
    }

    /// Returns the ledger whose pending withdrawals are certain to be credited, and the operators
    /// who take turns at them. A watcher trusts no quorum, so it reads the settled ledger.
    fn get_payable_ledger(&self, tip: BaseHeight) -> Option<(Tree, Vec<Address>)> {
        let (guard, address) = (&self.guard, self.guard.keys.get_address());
        let has_seat = guard.get_latest_ledger().get_member(&address)?.has_seat();
        if !has_seat || !guard.base.is_synced() {
            return None;
        }
        if guard.kind == NodeKind::Watcher {
            return Some((guard.settlement.get_view().ledger.clone(), vec![address]));
        }
        // Forced progress may undo blocks that are this old, or that get no receipt.
        let (head, parameters) = (guard.side_chain.get_head(), &guard.genesis.parameters);
        let is_safe = tip.count_blocks_since(head.ledger.get_imported_height())
            <= parameters.availability_window
            && check_receipts_allowed(&head.ledger, parameters, &head.header).is_ok();
        is_safe.then(|| (head.ledger.clone(), head.committee.get_operators().to_vec()))
    }

    /// Returns the number of new Payouts.
    async fn pay_due_withdrawals(&mut self, tip: BaseHeight) -> anyhow::Result<usize> {
        let Some((ledger, operators)) = self.get_payable_ledger(tip) else { return Ok(0) };
        let due = self.list_due_withdrawals(&ledger, &operators, tip)?;
        if due.is_empty() {
            self.unaffordable_gauge.set(0);
            return Ok(0);
        }
        let (affordable, unaffordable) = select_affordable(due, self.fetch_liquidity().await?);
        self.unaffordable_gauge.set(unaffordable.len() as i64);
        self.defer_withdrawals(&unaffordable, tip);

        let batches = divide_into_batches(self.check_mempool(affordable, tip).await?);
        let parameters = &self.guard.genesis.parameters;
        let deadline = tip.add_blocks(parameters.fronting_timeout);
        let cancel_height = tip.add_blocks(parameters.challenge_window / 2);
        for batch in &batches {
            let withdrawals = batch.iter().map(|pending| &pending.withdrawal);
            let total = withdrawals
                .clone()
                .map(|withdrawal| withdrawal.amount)
                .fold(Amount::ZERO, Amount::saturating_add);
            let payout = build_payout(self.guard.keys.get_address(), withdrawals);
            let handle = self.guard.broadcaster.post(payout.with_deadline(deadline));
            tracing::debug!(count = batch.len(), %total, "paying withdrawals");
            self.batches.push(Batch {
                handle,
                ids: batch.iter().map(|pending| pending.id).collect(),
                total,
                cancel_height,
            });
        }
        Ok(batches.len())
    }

    /// Forgets final Payouts, and returns the withdrawals of failed or stuck ones to the queue.
    fn collect_batches(&mut self, tip: BaseHeight) {
        self.batches.retain(|batch| match batch.handle.get_progress() {
            Ok(Some(confirmation)) => !confirmation.is_final,
            Ok(None) => tip < batch.cancel_height,
            Err(error) => {
                tracing::debug!(%error, count = batch.ids.len(), "Payout failed");
                for id in &batch.ids {
                    if let Some(progress) = self.progress.get_mut(id) {
                        progress.failure_count += 1;
                        progress.has_waited_for_conflict = false;
                        progress.due_height = if batch.ids.len() > 1 { tip } else { tip.next() };
                    }
                }
                false
            }
        });
    }

    /// Returns, oldest first, the unpaid withdrawals whose turn has come and that are safe to pay.
    fn list_due_withdrawals(
        &mut self,
        ledger: &Tree,
        operators: &[Address],
        tip: BaseHeight,
    ) -> anyhow::Result<Vec<PendingWithdrawal>> {
        let (parameters, address) = (&self.guard.genesis.parameters, self.guard.keys.get_address());
        let in_flight: HashSet<_> = self.batches.iter().flat_map(|batch| &batch.ids).collect();
        let mut previous = std::mem::take(&mut self.progress);
        let mut due = Vec::new();
        for pending in ledger.list_pending_withdrawals() {
            let Some(turn) = compute_turn(operators, address, pending.created_height) else {
                break;
            };
            let due_height = tip.add_blocks(turn * parameters.fronting_turn);
            let progress = previous
                .remove(&pending.id)
                .unwrap_or(Progress { due_height, ..Progress::default() });
            let progress = self.progress.entry(pending.id).or_insert(progress);
            if self.inbox.take_turn(&pending.id) && !progress.is_handed_over {
                progress.due_height = progress.due_height.min(tip);
            }
            if progress.due_height <= tip
                && !in_flight.contains(&pending.id)
                && !proofs::may_expire(&pending, parameters, tip)
                && is_spendable(&self.guard, &pending, progress)?
            {
                due.push(pending);
            }
        }
        Ok(due)
    }

    async fn fetch_liquidity(&self) -> anyhow::Result<Liquidity> {
        let (guard, parameters) = (&self.guard, &self.guard.genesis.parameters);
        let sum = |amounts: &mut dyn Iterator<Item = Amount>| {
            amounts.fold(Amount::ZERO, Amount::saturating_add)
        };
        // A Payout in the mempool is subtracted twice, which is safe and lasts one block.
        let unconfirmed =
            self.batches.iter().filter(|batch| batch.handle.get_progress() == Ok(None));
        let unconfirmed = sum(&mut unconfirmed.map(|batch| batch.total));
        let coins = guard.base.get_client().list_coins(&guard.keys.payout.build_script()).await?;
        let balance = sum(&mut coins.iter().map(|coin| coin.amount.to_protocol()));
        // Disputes must stay affordable, and `challenge_reward` is what one is expected to cost.
        let reserve = guard
            .broadcaster
            .get_status()
            .required_fee_reserve
            .to_protocol()
            .max(parameters.challenge_reward);

        let (ledger, address) = (guard.get_latest_ledger(), guard.keys.get_address());
        let assigned =
            sum(&mut ledger.list_assignments(&address).map(|record| record.vault.amount));
        let credit = sum(&mut self.batches.iter().map(|batch| batch.total))
            .saturating_add(ledger.get_account(&address).balance);
        // A smaller credit may be too little for any vault.
        let redeemable = if credit >= parameters.max_vault_amount { credit } else { Amount::ZERO };
        Ok(Liquidity {
            available: balance.saturating_sub(unconfirmed).saturating_sub(reserve),
            incoming: assigned.saturating_add(redeemable),
        })
    }

    /// Looks at them again after the next block. An operator also passes its turn on, once.
    fn defer_withdrawals(&mut self, withdrawals: &[PendingWithdrawal], tip: BaseHeight) {
        let mut ids = Vec::new();
        for PendingWithdrawal { id, .. } in withdrawals {
            let progress = self.progress.entry(*id).or_default();
            progress.due_height = tip.next();
            if !std::mem::replace(&mut progress.is_handed_over, true) {
                ids.push(*id);
            }
        }
        if self.guard.kind == NodeKind::Operator && !ids.is_empty() {
            tokio::spawn(hand_over(self.guard.clone(), ids));
        }
    }

    /// A spend that is already in the mempool gets one block. After that it may be a pin, with too
    /// low a fee ever to confirm, so this node's Payout tries to replace it.
    async fn check_mempool(
        &mut self,
        withdrawals: Vec<PendingWithdrawal>,
        tip: BaseHeight,
    ) -> anyhow::Result<Vec<Candidate>> {
        let client = self.guard.base.get_client();
        let lookups: Vec<_> = withdrawals
            .iter()
            .map(|pending| client.get_spend(pending.withdrawal.connector.outpoint.to_bitcoin()))
            .collect();
        let spends: Vec<_> =
            stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
        let mut candidates = Vec::new();
        for (pending, spend) in withdrawals.into_iter().zip(spends) {
            let progress = self.progress.entry(pending.id).or_default();
            if spend
                .is_some_and(|spend| spend.height.is_some() || !progress.has_waited_for_conflict)
            {
                progress.has_waited_for_conflict = true;
                progress.due_height = tip.next();
            } else {
                let conflict = spend.map(|spend| spend.txid);
                candidates.push(Candidate {
                    pending,
                    failure_count: progress.failure_count,
                    conflict,
                });
            }
        }
        Ok(candidates)
    }
}

/// Whether the connector is confirmed, unspent, and signed into the payment.
fn is_spendable(
    guard: &Guard,
    pending: &PendingWithdrawal,
    progress: &mut Progress,
) -> anyhow::Result<bool> {
    let (withdrawal, outpoint) =
        (&pending.withdrawal, pending.withdrawal.connector.outpoint.to_bitcoin());
    if guard.base.get_spend(&outpoint)?.is_some()
        || guard.base.get_confirmation(&outpoint.txid)?.is_none()
    {
        return Ok(false);
    }
    if progress.is_valid.is_none() {
        progress.is_valid = proofs::check_connector(guard, withdrawal)?;
    }
    Ok(progress.is_valid == Some(true))
}
