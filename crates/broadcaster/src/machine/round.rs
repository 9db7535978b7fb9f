//! One round: renew the bids, group the ready jobs into offers, fund those, and send them.

use std::collections::BTreeSet;

use tovana_base_client::MAX_REORG_DEPTH;
use tovana_chain::wallet::{MAX_SELECTED_COINS, sum_coins};

use super::bid::step_up;
use super::budget::{Budget, Tier};
use super::offer::{Offer, Upload};
use super::queue::{JobId, Terms};
use super::selection::CoinPool;
use super::sharing::MAX_PARENTS_PER_CHILD;
use super::{Action, ChainView, FeeMachine, Package, PackageId};
use crate::{Class, Post};

/// Change is split below this many coins plus two for each offer, since each offer needs its own.
const MIN_COIN_COUNT: usize = 8;
/// Above this many coins, the small ones are merged. All of the rest fit in one transaction.
const MAX_UNMERGED_COIN_COUNT: usize = 400;
const KEPT_COIN_COUNT: usize = 64;
/// Coins are merged only if they are worth this many fees.
const MIN_MERGED_FEE_MULTIPLE: u64 = 256;

impl FeeMachine {
    pub(super) fn run_round(&mut self, chain: &dyn ChainView) {
        // The wallet was read first, so a post whose coin it saw spent is now seen confirmed.
        self.update_posts(chain);
        self.drop_lost_coins();
        self.plan_consolidation();
        self.detect_outbid_offers(chain);
        self.detect_outbid_rejects(chain);
        self.scan_queue(chain);
        self.renew_bids();
        let ready = self.ready.iter().map(|ready| ready.id).collect();
        self.renew_offers(&ready);
        self.create_offers();
        self.send_offers(&ready);
    }

    fn update_posts(&mut self, chain: &dyn ChainView) {
        for id in self.queue.list_post_ids().collect::<Vec<_>>() {
            let Some(job) = self.queue.get_post_mut(id) else { continue };
            self.output.check_read(job.update_progress(chain));
            if let JobId::Post(post_id) = id
                && job.reported_state != job.state
            {
                job.reported_state = job.state.clone();
                self.output.actions.push(Action::UpdatePost(post_id, job.state.clone()));
            }
            match job.state.progress {
                Ok(Some(found)) if found.is_final || id == JobId::Consolidation => {
                    self.queue.remove_job(id, true)
                }
                Ok(_) => {}
                Err(_) => self.queue.remove_job(id, false),
            }
        }
    }

    fn drop_lost_coins(&mut self) {
        for offer in &mut self.offers {
            let is_unspent = |coin: &_| self.wallet.is_unspent(coin);
            if offer.coins.iter().all(is_unspent) {
                continue;
            }
            offer.payment = None;
            if let Some(post) = self.queue.get_post(offer.members[0]) {
                // After a reorg, a confirmed post must spend the same coins again.
                if !post.is_unconfirmed() || self.output.read_failure.is_some() {
                    continue;
                }
                // A reorg could bring back the first coin, and with it the earlier versions.
                if post.can_pay_twice()
                    && !is_unspent(&offer.coins[0])
                    && let Some(job) = self.queue.get_job_mut(offer.members[0])
                {
                    job.wake_height = self.tip.add_blocks(MAX_REORG_DEPTH + 1);
                }
            }
            offer.retain_coins(is_unspent);
        }
    }

    fn plan_consolidation(&mut self) {
        if self.wallet.list_coins().len() <= MAX_UNMERGED_COIN_COUNT
            || self.offers.iter().any(|offer| offer.members[0] == JobId::Consolidation)
        {
            return;
        }
        let coins = self.build_coin_pool().list_free_coins().into_iter();
        let coins: Vec<_> = coins.skip(KEPT_COIN_COUNT).take(MAX_SELECTED_COINS).collect();
        // The first would remain a coin anyway, so only the others count as a gain.
        let gain = sum_coins(coins.get(1..).unwrap_or_default());
        if gain > self.wallet.get_dust_limit()
            && gain.to_sat() / MIN_MERGED_FEE_MULTIPLE >= self.market.get_median_rate()
        {
            self.queue
                .insert_post(JobId::Consolidation, Post::from_outputs(Class::Routine, Vec::new()));
            self.offers.push(Offer {
                coins,
                ..Offer::new(Class::Routine, JobId::Consolidation, self.tip)
            });
        }
    }

    /// An offer that was sent holds its coins until the next block, whatever becomes of its members.
    fn renew_offers(&mut self, ready: &BTreeSet<JobId>) {
        let (queue, tip) = (&self.queue, self.tip);
        self.offers.retain_mut(|offer| {
            if std::mem::replace(&mut offer.height, tip) != tip {
                if offer.is_unfunded {
                    return false;
                }
                offer.is_rebuilt = false;
                // A second upload would only slow down the first, but a dispute cannot wait for it.
                if offer.class.is_dispute() || !matches!(offer.upload, Upload::InFlight(_)) {
                    offer.upload = Upload::Due;
                }
            }
            if offer.upload != Upload::Due {
                return true;
            }
            if offer.is_post() {
                return queue.get_job(offer.members[0]).is_some();
            }
            if !offer.retain_members(|id| ready.contains(id)) {
                return false;
            }
            let (class, rate) = (offer.class, offer.get_rate(queue));
            offer.retain_members(|id| {
                queue
                    .get_job(*id)
                    .is_some_and(|job| job.bid.rate == rate && job.terms.class >= class)
            })
        });
    }

    /// Broadcasts share a fee child if they have the same class and bid.
    fn create_offers(&mut self) {
        let offered: BTreeSet<_> = self.offers.iter().flat_map(|offer| &offer.members).collect();
        let jobs = self.ready.iter().filter(|ready| !offered.contains(&ready.id));
        let mut jobs: Vec<_> = jobs
            .filter_map(|ready| {
                Some(((ready.terms.class, self.queue.get_job(ready.id)?.bid.rate), ready.id))
            })
            .collect();
        if jobs.is_empty() {
            return;
        }
        for ((class, _), id) in jobs.extract_if(.., |(_, id)| !matches!(id, JobId::Broadcast(_))) {
            self.offers.push(Offer::new(class, id, self.tip));
        }
        jobs.sort_by_key(|(bid, _)| *bid);
        // While the coins last, each move has its own child, so that no opponent delays another game.
        let move_count = jobs.iter().filter(|((class, _), _)| *class == Class::Move).count();
        let (_, coin_count) = self.build_coin_pool().count_usable_coins(Class::Move);
        if coin_count == 0 {
            jobs.retain(|((class, _), id)| *class != Class::Move || !self.join_fee_child(*id));
        }
        let moves_per_child = move_count.div_ceil(coin_count.max(1)).min(MAX_PARENTS_PER_CHILD);
        for equal_bids in jobs.chunk_by(|left, right| left.0 == right.0) {
            let (class, _) = equal_bids[0].0;
            let parent_count = match class {
                Class::Move => moves_per_child,
                _ => self.get_parents_per_child(class),
            };
            for group in equal_bids.chunks(parent_count) {
                let members = group.iter().map(|(_, id)| *id).collect();
                self.offers.push(Offer { members, ..Offer::new(class, group[0].1, self.tip) });
            }
        }
    }

    /// Adds a move to the fee child of another one, which it replaces at a higher rate.
    fn join_fee_child(&mut self, id: JobId) -> bool {
        let offer = self.offers.iter_mut().find(|offer| {
            offer.get_rank() == Class::Move.into()
                && offer.members.len() < MAX_PARENTS_PER_CHILD
                && !offer.coins.is_empty()
                && offer
                    .members
                    .iter()
                    .all(|member| self.ready.iter().any(|ready| ready.id == *member))
        });
        let Some(offer) = offer else { return false };
        offer.members.push(id);
        let rate = offer.get_rate(&self.queue).max(offer.get_paid_rate().map(step_up));
        self.queue.update_bids(&offer.members, |bid| bid.rate = rate);
        (offer.payment, offer.upload) = (None, Upload::Due);
        true
    }

    fn send_offers(&mut self, ready: &BTreeSet<JobId>) {
        let is_due =
            |offer: &Offer| offer.upload == Upload::Due && ready.contains(&offer.members[0]);
        if !self.offers.iter().any(is_due) {
            return;
        }
        for offer in &mut self.offers {
            let job = self.queue.get_job(offer.members[0]);
            offer.is_priced_out = job.is_some_and(|job| self.market.has_outbid(job.terms.max_rate));
            let jobs = offer.members.iter().filter_map(|id| self.queue.get_job(*id));
            offer.value = jobs.map(|job| job.terms.value).max().unwrap_or(1);
        }
        let (mut budget, mut pool) = (self.compute_budget(), self.build_coin_pool());
        let mut offers = std::mem::take(&mut self.offers);
        offers.sort_by_key(Offer::get_rank);
        let active_count = offers.iter().filter(|offer| ready.contains(&offer.members[0])).count();
        let target_count = (MIN_COIN_COUNT + 2 * active_count).min(MAX_UNMERGED_COIN_COUNT * 3 / 4);
        let mut missing_coin_count =
            target_count.saturating_sub(pool.count_usable_coins(Class::Move).0) as u64;

        for offer in offers.iter_mut().filter(|offer| is_due(offer)) {
            let (class, rank) = (offer.class, offer.get_rank());
            // A post keeps its coins until another spend confirms, so that its versions conflict.
            if offer.is_post() && offer.coins.iter().any(|coin| pool.is_preempted(coin, rank)) {
                continue;
            }
            if let Some(payment) = &offer.payment {
                budget.offered_value -= payment.value;
                budget.offered_fees[class] -= payment.fee;
            }
            offer.retain_coins(|coin| !pool.is_preempted(coin, rank));
            let mut transactions: Vec<_> =
                offer.list_broadcasts(&self.queue, ready).into_iter().cloned().collect();
            offer.slot_count = transactions.len() as u64 + 1;
            let split_count = missing_coin_count.min(if offer.is_post() { 1 } else { 3 });
            let is_funded = self.fund_offer(offer, &budget, &pool, 1 + split_count);
            pool.hold_coins(offer);
            if let Some(payment) = &offer.payment {
                missing_coin_count -= split_count;
                budget.offered_value += payment.value;
                budget.offered_fees[class] += payment.fee;
            }
            offer.is_unfunded = !is_funded && offer.coins.is_empty();
            // A bid rises only from what was really offered.

            let fee = offer.payment.as_ref().map_or(0, |payment| payment.fee);
            let (rate, fee_share) = (
                offer.get_paid_rate().or(is_funded.then_some(0)),
                fee / offer.members.len() as u64,
            );
            self.queue
                .update_bids(&offer.members, |bid| (bid.rate, bid.fee_share) = (rate, fee_share));
            if offer.is_post() && offer.payment.is_none() {
                continue;
            }
            // Without a fee child, the parents still confirm in a block that has room.
            self.package_count += 1;
            let id = PackageId(self.package_count);
            transactions.extend(offer.payment.as_ref().map(|payment| payment.transaction.clone()));
            offer.upload = Upload::InFlight(id);
            self.output.actions.push(Action::Send(Package { id, class, transactions }));
        }
        self.offers = offers;
    }

    /// Signs a payment at the members' bid, unless the last one suffices. Returns false if the
    /// class's coins do not cover it.
    fn fund_offer(
        &mut self,
        offer: &mut Offer,
        budget: &Budget,
        pool: &CoinPool,
        change_count: u64,
    ) -> bool {
        let value = self.queue.get_post(offer.members[0]).map_or(0, |post| post.value);
        let Some(job) = self.queue.get_job(offer.members[0]) else { return false };
        let terms = Terms { class: offer.class, value: offer.value, ..job.terms };
        let tier = Tier::from_job(offer.members[0], &terms);
        if value > budget.get_payable_value(tier) {
            return false;
        }
        let Some(bid_rate) = offer.get_rate(&self.queue) else { return false };
        let max_fee = offer.sum_fee_caps(&self.queue).min(budget.get_share(tier) - value);
        let max_rate = max_fee / offer.slot_count;
        let mut rate = bid_rate.min(max_rate);
        if offer.get_paid_rate() >= Some(rate) {
            return true;
        }
        if rate == 0 && !offer.is_post() {
            return max_rate > 0;
        }
        offer.coins = loop {
            let Some(deficit) = offer.compute_deficit(&self.queue, rate) else { return true };
            match pool.select_coins(offer, deficit, change_count > 1) {
                Some((_, Some(replaced_rate))) if replaced_rate >= rate && rate < max_rate => {
                    // Whole steps past the allowance would let a series of replacements bid every coin.
                    let allowed_rate =
                        budget.compute_block_allowance(offer.class, tier) / offer.slot_count;
                    rate = step_up(replaced_rate)
                        .min(allowed_rate)
                        .max(replaced_rate + 1)
                        .min(max_rate);
                }
                Some((coins, _)) => break coins,
                None => return false,
            }
        };
        let payment = offer.sign_payment(&self.queue, &self.key, rate, change_count);
        if let Some(post) = self.queue.get_post_mut(offer.members[0]) {
            post.record_version(payment.txid, payment.transaction.input[0].previous_output);
        }
        offer.payment = Some(payment);
        true
    }
}
