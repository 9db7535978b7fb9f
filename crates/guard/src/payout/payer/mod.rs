//! Decides which withdrawals to pay, and in which Payouts. It does no I/O.
//!
//! The connector's spend says what is paid, so a restart, a second payer or a reorg can waste an
//! attempt but never pay twice. A round is [`Payer::select_withdrawals`], a lookup of the selected
//! connectors in the mempool, and [`Payer::build_payouts`].

mod exposure;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Amount, BaseHeight, Era, Parameters, Withdrawal};

use self::exposure::Exposure;
pub(super) use self::exposure::{FrontedPayout, FrontedPayoutKey};
use super::{MAX_OFFER_COUNT, compute_block_subsidy, get_last_payable_height};
use crate::settlement::PostingRisk;

pub(super) const MAX_PAYOUT_LENGTH: usize = 128;
/// The longest Payout for withdrawals that were in 0, 1, and 2 or more failed Payouts. Shrinking it
/// isolates a user who double-spends one connector after another.
const PAYOUT_LENGTHS: [usize; 3] = [MAX_PAYOUT_LENGTH, 8, 1];
/// Ten times the rate at which 2,000,000 exits are paid in 2 days, with one round in a block.
const MAX_ROUND_LENGTH: usize = 64 * MAX_PAYOUT_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The payer is certain to be credited, and pays at any base fee.
    Settled,
    /// A final checkpoint covers the withdrawal, so no fork can drop it. Its Payout is paid within
    /// the cap, out of the withdrawal's fee and the subsidy.
    Checkpointed,
    /// Only the quorum's log has the withdrawal, so [`Payer::instant_limit`] applies too.
    Offered,
}

impl Source {
    fn is_offer(self) -> bool {
        self != Self::Settled
    }
}

#[derive(Clone, Copy)]
pub(super) struct Liquidity {
    /// Base coins beyond the fee reserve and the unconfirmed Payouts.
    pub available: Amount,
    /// Repayments for which an older withdrawal may hold back all younger ones.
    pub incoming: Amount,
    /// The expected fee of one Payout.
    pub base_fee: Amount,
}

#[derive(Default)]
pub(super) struct Selection {
    pub connectors: Vec<OutPoint>,
    pub unaffordable_count: usize,
    /// The offers that are unaffordable or exceed [`Payer::instant_limit`].
    pub declined: Vec<WithdrawalId>,
    /// The smallest settled withdrawal that exceeds all of the liquidity.
    pub min_unpayable_amount: Option<Amount>,
}

/// A spend of a connector that the base ledger knows.
#[derive(Clone, Copy)]
pub(super) enum Spend {
    Unconfirmed(Txid),
    Confirmed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct PayoutId(u64);

pub(super) struct Payout {
    pub id: PayoutId,
    pub withdrawals: Vec<Withdrawal>,
    pub fee_cap: Option<Amount>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PayoutProgress {
    Unconfirmed,
    Confirmed,
    Final(BaseHeight, Txid),
    Failed,
}

/// The order of payment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    source: Source,
    turn: u32,
    sequence: u64,
    connector: OutPoint,
}

struct Candidate {
    id: WithdrawalId,
    withdrawal: Withdrawal,
    last_payable_height: BaseHeight,
    retry_height: BaseHeight,
    /// Whether another spend of the connector has had its block to confirm.
    has_waited_for_conflict: bool,
    failure_count: usize,
}

/// A Payout of this node that is not final yet.
struct OpenPayout {
    candidates: Vec<(Rank, Candidate)>,
    total: Amount,
    fronted: FrontedPayout,
    /// If it is unconfirmed by then, its withdrawals are checked again, since they may expire.
    cancel_height: BaseHeight,
}

pub(super) struct Payer {
    /// The settled ledger's era. It refunds by the rules of era 1 until it has imported the commit.
    pub settled_era: Era,
    /// A withdrawal that no final checkpoint has is paid only if at most this much then awaits
    /// settlement.
    pub instant_limit: Amount,
    /// An operator's, for the checkpoints that are pending now.
    pub posting_risk: PostingRisk,
    parameters: Parameters,
    queue: BTreeMap<Rank, Candidate>,
    /// Covers the queue and the open Payouts. Anyone can name any connector, but it is spent once.
    ranks: HashMap<OutPoint, Rank>,
    queued_offer_count: usize,
    open_payouts: HashMap<PayoutId, OpenPayout>,
    payout_count: u64,
    exposure: Exposure,
    /// The subsidy that is left at `subsidy_height`.
    subsidy: Amount,
    subsidy_height: Option<BaseHeight>,
    /// The first wallets of era 1 ignore the base fee, so there the subsidy may cover a part of it.
    /// Later it only raises the bid of a Payout whose fees cover the base fee.
    subsidizes_base_fee: bool,
}

impl Payer {
    /// `unsettled_payouts` is from [`Self::list_unsettled_payouts`], so that the cap outlives a crash.
    pub fn new(
        era: Era,
        parameters: Parameters,
        unsettled_payouts: Vec<(BaseHeight, Amount)>,
    ) -> Self {
        let (queue, ranks, queued_offer_count, open_payouts, payout_count) = Default::default();
        Self {
            settled_era: era,
            instant_limit: Amount::ZERO,
            posting_risk: PostingRisk::default(),
            parameters,
            queue,
            ranks,
            queued_offer_count,
            open_payouts,
            payout_count,
            exposure: Exposure::new(unsettled_payouts),
            subsidy: Amount::ZERO,
            subsidy_height: None,
            subsidizes_base_fee: era == Era::One,
        }
    }

    pub fn has_queued_withdrawals(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_queued(&self, withdrawal: &Withdrawal) -> bool {
        let rank = self.ranks.get(&withdrawal.connector.outpoint);
        rank.and_then(|rank| self.queue.get(rank)).is_some_and(|it| it.withdrawal == *withdrawal)
    }

    /// Queues a withdrawal whose connector is spendable and whose turn has begun, or refreshes it.
    pub fn add_withdrawal(
        &mut self,
        pending: PendingWithdrawal,
        source: Source,
        turn: u32,
        tip: BaseHeight,
    ) {
        let mut last_payable_height =
            get_last_payable_height(&pending, &self.parameters, self.settled_era);
        if source.is_offer() {
            last_payable_height =
                last_payable_height.min(tip.add_blocks(self.parameters.fronting_timeout));
        }
        let PendingWithdrawal { id, sequence, withdrawal, .. } = pending;
        let rank = Rank { source, turn, sequence, connector: withdrawal.connector.outpoint };
        if tip > last_payable_height {
            return;
        }
        let candidate = match self.ranks.get(&rank.connector) {
            // No offer may displace or alter a settled withdrawal.
            Some(known) if *known < rank => return,
            Some(&known) => match self.dequeue_candidate(known) {
                Some(queued) => Candidate { id, withdrawal, last_payable_height, ..queued },
                // It is in an open Payout.
                None => return,
            },
            None if source.is_offer() && self.queued_offer_count >= MAX_OFFER_COUNT => {
                return;
            }
            None => Candidate {
                id,
                withdrawal,
                last_payable_height,
                retry_height: tip,
                has_waited_for_conflict: false,
                failure_count: 0,
            },
        };
        self.enqueue_candidate(rank, candidate);
    }

    /// Forgets the queued withdrawal whose connector has a confirmed spend.
    pub fn remove_connector(&mut self, connector: &OutPoint) {
        if self
            .ranks
            .get(connector)
            .copied()
            .and_then(|rank| self.dequeue_candidate(rank))
            .is_some()
        {
            self.ranks.remove(connector);
        }
    }

    pub fn record_settled_ledger(&mut self, ledger: &impl Queries, tip: BaseHeight) {
        self.exposure.record_settled_ledger(ledger, &self.parameters, tip);
    }

    /// Returns what this node has lately fronted and the settled ledger has not credited.
    pub fn sum_losses(&self, tip: BaseHeight) -> Amount {
        self.exposure.sum_losses(&self.parameters, tip)
    }

    /// Returns whether the Payout is to be kept going. Otherwise it is final, or its withdrawals
    /// are queued again.
    pub fn record_progress(
        &mut self,
        id: PayoutId,
        progress: PayoutProgress,
        tip: BaseHeight,
    ) -> bool {
        let Some(payout) = self.open_payouts.remove(&id) else { return false };
        match progress {
            PayoutProgress::Final(height, txid) => {
                let fronted = FrontedPayout { height, txid: Some(txid), ..payout.fronted };
                self.exposure.add_payout(payout.total, fronted);
                for (rank, _) in &payout.candidates {
                    self.ranks.remove(&rank.connector);
                }
            }
            PayoutProgress::Failed => {
                let retry_height = if payout.candidates.len() > 1 { tip } else { tip.next() };
                for (rank, candidate) in payout.candidates {
                    let (failure_count, has_waited_for_conflict) =
                        (candidate.failure_count + 1, false);
                    let failed = Candidate {
                        retry_height,
                        failure_count,
                        has_waited_for_conflict,
                        ..candidate
                    };
                    self.enqueue_candidate(rank, failed);
                }
            }
            PayoutProgress::Unconfirmed if tip >= payout.cancel_height => {
                for (rank, candidate) in payout.candidates {
                    self.enqueue_candidate(rank, candidate);
                }
            }
            PayoutProgress::Unconfirmed | PayoutProgress::Confirmed => {
                self.open_payouts.insert(id, payout);
            }
        }
        self.open_payouts.contains_key(&id)
    }

    /// Lists what this node has paid or is paying, and the settled ledger has not credited.
    pub fn list_unsettled_payouts(
        &self,
        tip: BaseHeight,
    ) -> impl Iterator<Item = (BaseHeight, Amount)> {
        let open = self.open_payouts.values().map(move |payout| (tip.next(), payout.total));
        self.exposure.list_amounts().chain(open)
    }

    /// Lists the Payouts of offers that the settled ledger has yet to import.
    pub fn list_fronted_payouts(&self) -> impl Iterator<Item = &FrontedPayout> {
        let open = self.open_payouts.values().map(|payout| &payout.fronted);
        self.exposure.fronted_payouts.iter().chain(open).filter(|payout| !payout.offers.is_empty())
    }

    /// Returns the last height of those Payouts, and the total of their offers.
    pub fn sum_fronted_payouts(&self) -> Option<(BaseHeight, Amount)> {
        let height = self.list_fronted_payouts().map(|payout| payout.height).max()?;
        let offers = self.list_fronted_payouts().flat_map(|payout| &payout.offers);
        Some((height, sum_amounts(offers.map(|(_, amount)| *amount))))
    }

    /// `payouts` is from [`Self::list_fronted_payouts`] before a restart.
    pub fn restore_fronted_payouts(&mut self, payouts: Vec<FrontedPayout>) {
        self.exposure.fronted_payouts.extend(payouts);
    }

    pub fn sum_unsettled_payouts(&self) -> Amount {
        sum_amounts(self.list_unsettled_payouts(BaseHeight(0)).map(|(_, total)| total))
    }

    /// Selects the affordable withdrawals, in order of rank. One that incoming repayments will
    /// cover holds back all later ones. One that they will not cover is passed over.
    pub fn select_withdrawals(&mut self, liquidity: Liquidity, tip: BaseHeight) -> Selection {
        let Liquidity { mut available, incoming, base_fee } = liquidity;
        if self.subsidy_height < Some(tip) {
            self.subsidy_height = Some(tip);
            self.subsidy = compute_block_subsidy(&self.parameters);
        }
        let mut fronting_allowance = self.compute_fronting_allowance(available);
        let (_, fronted) = self.sum_fronted_payouts().unwrap_or_default();
        let reserve = self.posting_risk.compute_reserve(fronted);
        available = available.saturating_sub(reserve.saturating_sub(self.get_spare_fees()));
        let mut instant_allowance = self.instant_limit.saturating_sub(self.sum_unsettled_payouts());
        let (mut selection, mut offers, mut lapsed) =
            (Selection::default(), Vec::new(), Vec::new());
        for (index, (rank, candidate)) in self.order_candidates(base_fee).enumerate() {
            let (amount, is_offer) = (candidate.withdrawal.amount, rank.source.is_offer());
            if selection.connectors.len() + offers.len() == MAX_ROUND_LENGTH {
                break;
            } else if tip > candidate.last_payable_height {
                lapsed.push(rank.connector);
            } else if rank.source == Source::Offered && amount > instant_allowance {
                selection.declined.push(candidate.id);
            } else if is_offer && amount > available.min(fronting_allowance) {
                selection.unaffordable_count += 1;
                selection.declined.push(candidate.id);
            } else if amount > available.saturating_add(incoming) {
                selection.unaffordable_count += 1;
                let minimum = selection.min_unpayable_amount.get_or_insert(amount);
                *minimum = amount.min(*minimum);
            } else if amount > available {
                selection.unaffordable_count += self.queue.len() - index;
                break;
            } else if candidate.retry_height <= tip {
                available = available.saturating_sub(amount);
                if is_offer {
                    fronting_allowance = fronting_allowance.saturating_sub(amount);
                    instant_allowance = instant_allowance.saturating_sub(amount);
                    offers.push(&candidate.withdrawal);
                } else {
                    selection.connectors.push(rank.connector);
                }
            }
        }
        if self.covers_base_fee(sum_amounts(offers.iter().map(|offer| offer.fee)), base_fee) {
            selection.connectors.extend(offers.iter().map(|offer| offer.connector.outpoint));
        }
        lapsed.iter().for_each(|connector| self.remove_connector(connector));
        selection
    }

    /// Lists the queue by rank, but last the offers that cannot pay `base_fee` alone, by fee for
    /// each unit of amount. Those may never be paid, and must not use up the allowance of others.
    fn order_candidates(&self, base_fee: Amount) -> impl Iterator<Item = (&Rank, &Candidate)> {
        let is_underpriced = move |(rank, candidate): &(&Rank, &Candidate)| {
            rank.source.is_offer() && candidate.withdrawal.fee < base_fee
        };
        let offers = self.queue.iter().rev().take(self.queued_offer_count);
        let mut underpriced: Vec<_> = offers.filter(is_underpriced).collect();
        underpriced.sort_by_cached_key(|(rank, Candidate { withdrawal, .. })| {
            let scaled_fee = u128::from(withdrawal.fee.0) << 64;
            (Reverse(scaled_fee.checked_div(withdrawal.amount.0.into())), **rank)
        });
        self.queue.iter().filter(move |entry| !is_underpriced(entry)).chain(underpriced)
    }

    /// `spends` has the selected connectors. Offers that do not cover `base_fee` stay queued, until
    /// more of them share a Payout.
    pub fn build_payouts(
        &mut self,
        spends: impl IntoIterator<Item = (OutPoint, Option<Spend>)>,
        base_fee: Amount,
        tip: BaseHeight,
    ) -> Vec<Payout> {
        let mut payouts = Vec::new();
        for ((source, _, mut length), mut ranks) in self.group_candidates(spends, tip) {
            if source.is_offer() {
                ranks.sort_by_key(|rank| Reverse(self.queue[rank].withdrawal.fee));
                // A short last Payout may not cover `base_fee` where equal ones do.
                let equal_length = ranks.len().div_ceil(ranks.len().div_ceil(length));
                if ranks.chunks(equal_length).all(|ranks| self.sum_fees(ranks) >= base_fee) {
                    length = equal_length;
                }
            }
            for ranks in ranks.chunks(length) {
                if source == Source::Settled {
                    payouts.push(self.open_payout(ranks, None, tip));
                } else if let Some(fee_cap) = self.reserve_fee_cap(ranks, base_fee) {
                    payouts.push(self.open_payout(ranks, Some(fee_cap), tip));
                }
            }
        }
        payouts
    }

    fn sum_fees(&self, ranks: &[Rank]) -> Amount {
        sum_amounts(ranks.iter().map(|rank| self.queue[rank].withdrawal.fee))
    }

    fn covers_base_fee(&self, fees: Amount, base_fee: Amount) -> bool {
        let subsidy = if self.subsidizes_base_fee { self.subsidy } else { Amount::ZERO };
        fees.saturating_add(subsidy) >= base_fee
    }

    /// The subsidy raises the cap toward twice `base_fee`, which may rise before the next block.
    fn reserve_fee_cap(&mut self, ranks: &[Rank], base_fee: Amount) -> Option<Amount> {
        let fees =
            Some(self.sum_fees(ranks)).filter(|fees| self.covers_base_fee(*fees, base_fee))?;
        let subsidy = base_fee.saturating_add(base_fee).saturating_sub(fees).min(self.subsidy);
        self.subsidy = self.subsidy.saturating_sub(subsidy);
        Some(fees.saturating_add(subsidy))
    }

    /// Withdrawals share a Payout only if they have the same source, conflict and length limit.
    fn group_candidates(
        &mut self,
        spends: impl IntoIterator<Item = (OutPoint, Option<Spend>)>,
        tip: BaseHeight,
    ) -> BTreeMap<(Source, Option<Txid>, usize), Vec<Rank>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (connector, spend) in spends {
            let rank = self.ranks[&connector];
            let candidate = self.queue.get_mut(&rank).expect("a selected withdrawal is queued");
            let conflict = match spend {
                None => None,
                Some(Spend::Confirmed) => {
                    self.remove_connector(&connector);
                    continue;
                }
                // After one block it may be a pin, with too low a fee ever to confirm.
                Some(Spend::Unconfirmed(txid)) if candidate.has_waited_for_conflict => Some(txid),
                Some(Spend::Unconfirmed(_)) => {
                    (candidate.has_waited_for_conflict, candidate.retry_height) =
                        (true, tip.next());
                    continue;
                }
            };
            let length = PAYOUT_LENGTHS[candidate.failure_count.min(PAYOUT_LENGTHS.len() - 1)];
            groups.entry((rank.source, conflict, length)).or_default().push(rank);
        }
        groups
    }

    fn open_payout(&mut self, ranks: &[Rank], fee_cap: Option<Amount>, tip: BaseHeight) -> Payout {
        let dequeue = |rank: &Rank| Some((*rank, self.dequeue_candidate(*rank)?));
        let candidates: Vec<_> = ranks.iter().filter_map(dequeue).collect();
        let withdrawals: Vec<_> = candidates.iter().map(|(_, it)| it.withdrawal.clone()).collect();
        let total = sum_amounts(withdrawals.iter().map(|withdrawal| withdrawal.amount));
        let cancel_height = tip.add_blocks(self.parameters.challenge_window / 2);
        let id = PayoutId(self.payout_count);
        self.payout_count += 1;
        let offers = (candidates.iter())
            .filter(|(rank, _)| rank.source.is_offer())
            .map(|(_, candidate)| (candidate.id, candidate.withdrawal.amount));
        let fronted = FrontedPayout {
            first_connector: ranks[0].connector,
            height: tip.next(),
            txid: None,
            offers: offers.collect(),
        };
        self.open_payouts.insert(id, OpenPayout { candidates, total, fronted, cancel_height });
        Payout { id, withdrawals, fee_cap }
    }

    /// A final checkpoint is still void if its data is demanded and every post of it is outbid. So at
    /// most half of the capital awaits settlement, or else the one vault's worth that every operator
    /// is expected to front, and never so much that the outbidding would pay.
    fn compute_fronting_allowance(&self, available: Amount) -> Amount {
        let unsettled = self.sum_unsettled_payouts();
        let capital = available.saturating_add(unsettled);
        let coins = capital.saturating_add(self.get_spare_fees());
        (Amount(capital.0 / 2).max(self.parameters.max_vault_amount))
            .min(self.posting_risk.compute_max_fronted(&self.parameters, coins))
            .saturating_sub(unsettled)
    }

    /// Half of the coins that the liquidity leaves for the fees of repayments can pay for data too.
    fn get_spare_fees(&self) -> Amount {
        Amount(self.parameters.challenge_reward.0 / 8)
    }

    fn enqueue_candidate(&mut self, rank: Rank, candidate: Candidate) {
        self.queued_offer_count += usize::from(rank.source.is_offer());
        self.ranks.insert(rank.connector, rank);
        self.queue.insert(rank, candidate);
    }

    /// The connector stays taken.
    fn dequeue_candidate(&mut self, rank: Rank) -> Option<Candidate> {
        let candidate = self.queue.remove(&rank)?;
        self.queued_offer_count -= usize::from(rank.source.is_offer());
        Some(candidate)
    }
}

fn sum_amounts(amounts: impl Iterator<Item = Amount>) -> Amount {
    amounts.fold(Amount::ZERO, Amount::saturating_add)
}
