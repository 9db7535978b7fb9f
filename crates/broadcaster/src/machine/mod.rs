//! The broadcaster's decisions as a deterministic state machine: events go in, actions come out.
//!
//! It reads only confirmed blocks. A bid in the mempool can be withdrawn at no cost, so none of its
//! fees depends on one. Each round starts from the chain, so evictions, reorgs and restarts need no
//! repair.

mod bid;
mod budget;
mod ceiling;
mod event;
mod market;
mod offer;
mod outbidding;
mod post_job;
mod queue;
mod reject_floor;
mod replies;
mod round;
mod scan;
mod selection;
mod sharing;
mod wallet;

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use tovana_chain::{BaseKey, FundedTransaction, FundingError, StoreError, fund_transaction};
use tovana_protocol::BaseHeight;

pub use self::budget::compute_fixed_reserve;
pub use self::event::{Action, ChainView, Event, Package, PackageId, PostId, Reply, Tip};
use self::market::Market;
use self::offer::Offer;
use self::queue::{JobId, Queue};
use self::reject_floor::RejectFloor;
use self::scan::Ready;
pub(crate) use self::sharing::MAX_PARENTS_PER_CHILD;
pub use self::wallet::CoinIndex;
use self::wallet::Wallet;
pub use crate::reserves::compute_bid_reserve;
use crate::{BroadcastFailure, BroadcasterStatus, Reserves, Weights};

/// A restart searches at most this many new blocks for coins.
const COIN_INDEX_INTERVAL_BLOCKS: u32 = 128;
/// Fewer failed broadcasts or missed blocks in a row are not reported.
const MIN_REPORTED_FAILURE_COUNT: u32 = 3;

/// What one call of [`FeeMachine::process_events`] has produced so far.
#[derive(Default)]
struct Output {
    actions: Vec<Action>,
    read_failure: Option<String>,
}

impl Output {
    /// A failed lookup skips only the job or the coin that needed it.
    fn check_read<T>(&mut self, result: Result<T, StoreError>) -> Option<T> {
        result.map_err(|error| self.read_failure = Some(error.to_string())).ok()
    }
}

pub struct FeeMachine {
    key: BaseKey,
    min_reserve: u64,
    reserves: Reserves,
    /// The highest total so far, less what funded transactions have paid out since.
    peak_total: u64,
    round_index: u64,
    /// `None` until the first [`Event::Tip`].
    finalized_height: Option<BaseHeight>,
    tip: BaseHeight,
    server_height: BaseHeight,
    market: Market,
    wallet: Wallet,
    queue: Queue,
    /// The jobs that have a slot in the next block, by priority and with parents first.
    ready: Vec<Ready>,
    offers: Vec<Offer>,
    /// The inputs of funded transactions that are not submitted yet. A first input maps to its
    /// transaction's change, and any other to zero.
    reserved: BTreeMap<OutPoint, u64>,
    forecast: Weights,
    /// Below this tip, each Reject has a fee child of its own.
    reject_sharing_height: BaseHeight,
    reject_floor: RejectFloor,
    /// The last tip whose block outbid Rejects.
    outbid_height: Option<BaseHeight>,
    /// The last tip that was checked for that.
    checked_height: BaseHeight,
    package_count: u64,
    coin_index_height: BaseHeight,
    /// The deadline of the last move or Reject that was invalid, and the reason.
    invalid_move: Option<(BaseHeight, String)>,
    output: Output,
}

impl FeeMachine {
    /// `coin_index` is the last one from [`Action::SaveCoinIndex`], or else the default.
    pub fn new(key: BaseKey, min_reserve: Amount, coin_index: CoinIndex) -> Self {
        Self {
            key,
            min_reserve: min_reserve.to_sat(),
            reserves: Reserves::default(),
            peak_total: 0,
            round_index: 0,
            finalized_height: None,
            tip: BaseHeight(0),
            server_height: BaseHeight(0),
            market: Market::default(),
            wallet: Wallet::new(key.build_script(), coin_index),
            queue: Queue::default(),
            ready: Vec::new(),
            offers: Vec::new(),
            reserved: BTreeMap::new(),
            forecast: Weights::default(),
            reject_sharing_height: BaseHeight(0),
            reject_floor: RejectFloor::default(),
            outbid_height: None,
            checked_height: BaseHeight(0),
            package_count: 0,
            coin_index_height: BaseHeight(0),
            invalid_move: None,
            output: Output::default(),
        }
    }

    /// Applies `events` in order, and then runs one round.
    pub fn process_events(
        &mut self,
        events: impl IntoIterator<Item = Event>,
        chain: &impl ChainView,
    ) -> Vec<Action> {
        self.output.read_failure = None;
        self.round_index += 1;
        events.into_iter().for_each(|event| self.apply_event(event, chain));
        if self.finalized_height.is_some() {
            self.scan_for_coins(chain);
            self.peak_total = self.peak_total.max(self.compute_budget().total);
            self.run_round(chain);
        }
        std::mem::take(&mut self.output.actions)
    }

    /// Whether blocks remain to be searched for coins. Each round searches a few, so the next one
    /// should follow at once.
    pub fn is_scanning(&self) -> bool {
        self.finalized_height.is_some()
            && !self.wallet.is_loaded()
            && self.output.read_failure.is_none()
    }

    /// Signs a transaction that pays `outputs` and no fee, and reserves its coins. It may spend the
    /// minimum reserve, as a stake or a bond must, but not the fees of pending moves and Rejects.
    pub fn fund_outputs(&mut self, outputs: Vec<TxOut>) -> Result<FundedTransaction, FundingError> {
        let required = Amount::from_sat(budget::sum_outputs(&outputs));
        let available = Amount::from_sat(self.compute_budget().get_fundable_value());
        if required > available {
            return Err(FundingError::InsufficientFunds { required, available });
        }
        let coins = self.build_coin_pool().list_free_coins();
        let mut final_coins = coins.clone();
        final_coins.retain(|coin| coin.height <= self.finalized_height);
        let funded = fund_transaction(&self.key, &final_coins, outputs.clone(), Amount::ZERO)
            .or_else(|_| fund_transaction(&self.key, &coins, outputs, Amount::ZERO))?;
        let mut change = funded.transaction.output[funded.change_vout as usize].value.to_sat();
        for input in &funded.transaction.input {
            self.reserved.insert(input.previous_output, std::mem::take(&mut change));
        }
        self.peak_total = self.peak_total.saturating_sub(required.to_sat());
        Ok(funded)
    }

    pub fn get_status(&self) -> BroadcasterStatus {
        let budget = self.compute_budget();
        let margins = self.ready.iter().filter_map(|ready| self.compute_margin(ready));
        BroadcasterStatus {
            is_wallet_loaded: self.finalized_height.is_some() && self.wallet.is_loaded(),
            balance: Amount::from_sat(budget.get_balance()),
            liquidity: Amount::from_sat(budget.compute_liquidity()),
            required_fee_reserve: Amount::from_sat(budget.compute_required_reserve()),
            fees_paid: Amount::from_sat(self.queue.fees_paid),
            fee_rate: bid::round_up(self.market.get_median_rate()),
            pending_count: self.queue.count_jobs(),
            min_deadline_margin_blocks: margins.min(),
            failure: self.find_failure(),
        }
    }

    fn apply_event(&mut self, event: Event, chain: &dyn ChainView) {
        match event {
            Event::Tip(tip) => self.apply_tip(&tip, chain),
            Event::Submit(broadcasts) => {
                for broadcast in broadcasts {
                    self.release_inputs(&broadcast.transaction);
                    self.queue.insert_broadcast(broadcast, self.tip);
                }
            }
            Event::Post(id, post) => self.queue.insert_post(JobId::Post(id), post),
            Event::RaiseFeeCap(id, fee_cap) => {
                self.queue.raise_max_rate(JobId::Post(id), fee_cap.to_sat())
            }
            Event::Cancel(id) => self.cancel_post(JobId::Post(id)),
            Event::Release(transaction) => self.release_inputs(&transaction),
            Event::Forecast(forecast) => self.forecast = forecast,
            Event::Reserves(reserves) => self.reserves = reserves,
            Event::Reply(id, reply) => self.apply_reply(id, reply),
            Event::Retry => self.offers.iter_mut().for_each(Offer::retry_failed_upload),
        }
    }

    fn apply_tip(&mut self, tip: &Tip, chain: &dyn ChainView) {
        // Anyone can pay to the wallet, so only inputs identify its transactions.
        self.market.record_block(tip, |txid, transaction| {
            self.queue.get_job(JobId::Broadcast(*txid)).is_some()
                || transaction
                    .input
                    .iter()
                    .any(|input| self.wallet.contains(&input.previous_output))
        });
        (self.tip, self.finalized_height) = (tip.block.height, Some(tip.finalized_height));
        self.server_height = tip.server_height;
        self.wallet.apply_tip(tip, chain, &mut self.output);
        self.detect_invalidated_children(chain);
        self.invalid_move.take_if(|(deadline, _)| *deadline < self.tip);
    }

    fn cancel_post(&mut self, id: JobId) {
        let mut rates = std::mem::take(&mut self.wallet.cancelled_rates);
        rates.retain(|outpoint, _| self.wallet.contains(outpoint));
        if let Some(offer) = self.offers.iter().find(|offer| offer.members[0] == id)
            && let Some(rate) = offer.get_paid_rate()
        {
            rates.extend(offer.coins.iter().map(|coin| (coin.outpoint, rate)));
        }
        self.wallet.cancelled_rates = rates;
        self.queue.remove_job(id, false);
    }

    fn release_inputs(&mut self, transaction: &Transaction) {
        for input in &transaction.input {
            self.reserved.remove(&input.previous_output);
        }
    }

    fn scan_for_coins(&mut self, chain: &dyn ChainView) {
        if self.wallet.scan_backlog(chain, &mut self.output) {
            // After a restart, a move must not wait a block for the coins that were just found.
            for offer in self.offers.extract_if(.., |offer| offer.is_unfunded) {
                self.queue.update_bids(&offer.members, bid::Bid::reopen);
            }
        }
        if self.tip.count_blocks_since(self.coin_index_height) >= COIN_INDEX_INTERVAL_BLOCKS
            && self.wallet.is_loaded()
        {
            self.coin_index_height = self.tip;
            self.output.actions.push(Action::SaveCoinIndex(self.wallet.build_index()));
        }
    }

    fn compute_margin(&self, Ready { terms, .. }: &Ready) -> Option<i64> {
        let deadline = terms.deadline.filter(|_| terms.class.is_dispute())?;
        Some(i64::from(deadline.0) - i64::from(self.tip.next().0))
    }

    fn find_failure(&self) -> Option<BroadcastFailure> {
        let failed_upload = self.offers.iter().find_map(|offer| {
            let (attempt_count, cause) = offer.upload_failure.clone()?;
            (attempt_count >= MIN_REPORTED_FAILURE_COUNT)
                .then_some(BroadcastFailure::Send { attempt_count, cause })
        });
        // It is reported after a third of its time, which leaves two thirds to act.
        let unconfirmed = self.ready.iter().find_map(|ready| {
            let (margin_blocks, bid) =
                (self.compute_margin(ready)?, &self.queue.get_job(ready.id)?.bid);
            let (class, missed_block_count) = (ready.terms.class, bid.missed_block_count);
            let is_late = missed_block_count >= MIN_REPORTED_FAILURE_COUNT
                && 2 * i64::from(missed_block_count) >= margin_blocks;
            let fee_rate = bid.rate.unwrap_or(0);
            is_late.then_some(BroadcastFailure::Unconfirmed {
                class,
                missed_block_count,
                fee_rate,
                margin_blocks,
            })
        });
        failed_upload
            .or(unconfirmed)
            .or(self.invalid_move.clone().map(|(_, reason)| BroadcastFailure::Invalid(reason)))
            .or(self.output.read_failure.clone().map(BroadcastFailure::Chain))
    }
}
