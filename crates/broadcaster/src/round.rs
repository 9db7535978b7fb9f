//! One round of broadcasts: price the packages, fund them, send them, and apply the replies.

use std::collections::{BTreeMap, HashSet};

use bitcoin::{OutPoint, Txid};
use futures::future::join_all;
use tovana_base_client::{BLOCK_SLOT_COUNT, FeeMarket};
use tovana_protocol::BaseHeight;

use super::Outcome;
use super::bid::{Bid, is_urgent};
use super::package::{Package, Payment, Subject, count_slots};
use super::worker::{Worker, WorkerError};
use tovana_chain::wallet::CoinPool;
use tovana_chain::{ClientError, Coin, RejectReason, Rejection, StoreError};

/// Above this many coins, each payment merges a few of the smallest.
const MAX_COIN_COUNT: usize = 160;
const MERGED_COIN_COUNT: usize = 4;
/// Below this many coins plus two for each package, change is split. Only confirmed coins are
/// spent, so the number of coins limits the packages in a block.
const MIN_COIN_COUNT: usize = 8;

/// What all packages of a round are priced and funded from.
struct Budget {
    tip: BaseHeight,
    winning_rate: u64,
    balance: u64,
    pool: CoinPool,
    reused_coins: HashSet<OutPoint>,
    change_count: u64,
}

impl Worker {
    /// `ready` includes the transactions that are already in the mempool for the next block.
    pub(super) async fn send_round(
        &mut self,
        tip: BaseHeight,
        ready: Vec<(Txid, Option<BaseHeight>)>,
    ) -> Result<(), WorkerError> {
        let mut packages = self.plan_packages(tip, &ready);
        if packages.is_empty() {
            return Ok(());
        }
        let client = self.follower.get_client().clone();
        let txids: Vec<_> = packages.iter().flat_map(Package::list_parents).copied().collect();
        let (market, unknown, coins) = tokio::try_join!(
            client.get_fee_market(),
            client.list_unknown(&txids),
            self.fetch_coins()
        )?;
        let unknown = HashSet::from_iter(unknown);
        let mut budget = self.compute_budget(market, coins, &ready, packages.len());
        for package in &mut packages {
            package.payment = self.build_payment(package, &mut budget)?;
        }

        packages.sort_by_key(|package| package.level);
        for level in packages.chunk_by(|left, right| left.level == right.level) {
            let send = async |package: &Package| {
                let transactions = package.list_transactions(&self.queue, &unknown);
                if transactions.is_empty() {
                    Ok(())
                } else {
                    client.broadcast_package(&transactions).await
                }
            };
            for (package, reply) in level.iter().zip(join_all(level.iter().map(send)).await) {
                self.apply_reply(package, reply, budget.tip);
            }
        }
        Ok(())
    }

    /// Returns the packages that are due, earliest deadline first.
    fn plan_packages(&self, tip: BaseHeight, ready: &[(Txid, Option<BaseHeight>)]) -> Vec<Package> {
        let is_due = |(txid, _): &(Txid, _)| self.queue.jobs[txid].bid.is_due(tip);
        let due: Vec<_> = ready.iter().copied().filter(is_due).collect();
        let mut packages = Package::group_parents(&self.queue, &due);
        let posts = self.posts.iter().enumerate();
        let posts = posts.filter(|(_, job)| job.is_unconfirmed() && job.bid.is_due(tip));
        packages.extend(posts.map(|(index, job)| Package::from_post(index, job)));
        packages.sort_by_key(|package| (package.deadline.is_none(), package.deadline));
        packages.truncate(BLOCK_SLOT_COUNT);
        packages
    }

    fn compute_budget(
        &mut self,
        mut market: FeeMarket,
        coins: Vec<Coin>,
        ready: &[(Txid, Option<BaseHeight>)],
        package_count: usize,
    ) -> Budget {
        let bids = ready.iter().map(|(txid, _)| &self.queue.jobs[txid].bid);
        let posts = self.posts.iter().filter(|job| job.is_unconfirmed());
        let bids: Vec<_> = bids.chain(posts.map(|job| &job.bid)).collect();
        let mut own_slot_counts = BTreeMap::<u64, usize>::new();
        for bid in bids.iter().filter(|bid| bid.sent_height.is_some()) {
            *own_slot_counts.entry(bid.fee_rate).or_default() += 1;
        }
        for (fee_rate, count) in own_slot_counts {
            market.exclude_slots(fee_rate, count_slots(count));
        }
        let winning_rate = market.compute_winning_rate(count_slots(bids.len()));
        let balance = self.update_status(&coins, winning_rate);
        let pool = CoinPool::new(self.list_free_coins(coins));
        let has_few_coins = pool.count_coins() < MIN_COIN_COUNT + 2 * package_count;
        Budget {
            tip: BaseHeight(market.tip_height),
            winning_rate,
            balance: balance.to_sat(),
            change_count: if has_few_coins { 2 } else { 1 },
            pool,
            reused_coins: HashSet::new(),
        }
    }

    fn build_payment(
        &self,
        package: &Package,
        budget: &mut Budget,
    ) -> Result<Option<Payment>, StoreError> {
        let bids = package.list_bids(&self.queue, &self.posts);
        let fee_rate = self.compute_fee_rate(package, &bids, budget);
        let Some((draft, anchor_keys)) = package.build_draft(&self.queue, &self.posts, fee_rate)
        else {
            return Ok(None);
        };
        let Some(mut coins) = self.reuse_coins(package, &bids, budget)? else { return Ok(None) };
        if coins.is_empty() && budget.pool.count_coins() > MAX_COIN_COUNT {
            budget.pool.select_smallest(&mut coins, MERGED_COIN_COUNT);
        }
        if let Err(error) = budget.pool.select_coins(&mut coins, draft.compute_deficit()) {
            tracing::debug!(%error, "base transaction waits for confirmed coins");
            return Ok(None);
        }
        let mut funded = draft.sign(&self.key, &coins, budget.change_count);
        for (input_index, key) in anchor_keys.iter().enumerate() {
            if let Some(key) = key {
                key.sign_input(&mut funded.transaction, input_index, &funded.spent);
            }
        }
        let txid = funded.transaction.compute_txid();
        Ok(Some(Payment { transaction: funded.transaction, txid, coins, fee_rate }))
    }

    fn compute_fee_rate(&self, package: &Package, bids: &[&Bid], budget: &Budget) -> u64 {
        let Budget { winning_rate, tip, balance, .. } = *budget;
        let rates =
            bids.iter().map(|bid| bid.compute_next_rate(winning_rate, package.deadline, tip));
        // An urgent package may take half of the balance. Any other leaves enough for all the rest.
        let slot_count = if is_urgent(package.deadline, tip) {
            2 * package.count_slots() as u64
        } else {
            self.count_pending_slots().max(2)
        };
        rates.max().unwrap_or(0).min((balance / slot_count).max(1))
    }

    /// Returns the unspent coins of the earlier offers, or `None` if a post confirmed during this
    /// round. With other coins, it would confirm a second time.
    fn reuse_coins(
        &self,
        package: &Package,
        bids: &[&Bid],
        budget: &mut Budget,
    ) -> Result<Option<Vec<Coin>>, StoreError> {
        let mut coins = Vec::new();
        for coin in bids.iter().flat_map(|bid| &bid.coins) {
            match (self.follower.get_spend(&coin.outpoint)?, &package.subject) {
                (Some(spend), Subject::Post(index))
                    if self.posts[*index].has_version(&spend.txid) =>
                {
                    return Ok(None);
                }
                (None, _) if budget.reused_coins.insert(coin.outpoint) => coins.push(*coin),
                _ => {}
            }
        }
        Ok(Some(coins))
    }

    fn apply_reply(&mut self, package: &Package, reply: Result<(), ClientError>, tip: BaseHeight) {
        if let Err(error) = &reply {
            tracing::debug!(%error, "package was not admitted");
        }
        let rejection = match reply {
            Err(ClientError::Rejected(rejection)) => Some(rejection),
            // After a transport error the package may be in the mempool, so it counts as sent.
            _ => None,
        };
        if let Some(rejection) = &rejection
            && package.list_parents().contains(&rejection.txid)
        {
            return self.isolate_parent(package, rejection, tip);
        }
        let update_bid = |bid: &mut Bid| update_bid(bid, package, rejection.as_ref(), tip);
        match &package.subject {
            Subject::Parents(txids) => {
                for txid in txids {
                    if let Some(job) = self.queue.jobs.get_mut(txid) {
                        update_bid(&mut job.bid);
                    }
                }
            }
            Subject::Post(index) => {
                let job = &mut self.posts[*index];
                update_bid(&mut job.bid);
                // Even a refused version confirms if its conflict disappears.
                package.payment.iter().for_each(|payment| job.record_version(payment));
                rejection.into_iter().for_each(|rejection| job.apply_rejection(rejection));
            }
        }
    }

    /// One parent was refused. The others are sent again at once, without it.
    fn isolate_parent(&mut self, package: &Package, rejection: &Rejection, tip: BaseHeight) {
        self.is_round_requested = true;
        let Some(job) = self.queue.jobs.get_mut(&rejection.txid) else { return };
        match rejection.reason {
            RejectReason::ReplacementFee { conflict_rate, .. }
                if is_urgent(package.deadline, tip) && job.bid.fee_rate < conflict_rate =>
            {
                job.is_contested = true;
                job.bid.fee_rate = conflict_rate;
            }
            ref reason if reason.is_permanent() => {
                tracing::error!(%rejection, "dropping an invalid base transaction");
                self.finished.push((rejection.txid, Outcome::Conflicted));
            }
            _ => {
                job.bid.record_attempt(tip);
                job.wake_height = tip.max(self.follower.get_tip_height()).next();
            }
        }
    }
}

fn update_bid(bid: &mut Bid, package: &Package, rejection: Option<&Rejection>, tip: BaseHeight) {
    bid.record_attempt(tip);
    match (rejection.map(|rejection| &rejection.reason), &package.payment) {
        // The package is on standby, so its coins may still be spent.
        (Some(RejectReason::ReplacementFee { .. }), Some(payment)) => {
            bid.coins = payment.coins.clone()
        }
        (None, Some(payment)) => {
            bid.fee_rate = payment.fee_rate;
            bid.coins = payment.coins.clone();
            let fee = payment.fee_rate.saturating_mul(package.count_slots() as u64);
            bid.fee_share = fee / package.list_parents().len().max(1) as u64;
        }
        // A reorg destroyed the coin.
        (Some(RejectReason::MissingInput { outpoint }), _) => {
            bid.coins.retain(|coin| coin.outpoint != *outpoint)
        }
        _ => {}
    }
}
