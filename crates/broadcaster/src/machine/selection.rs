//! Which coins pay for which offer.
//!
//! Only confirmed coins are spent, because unconfirmed change would chain unrelated packages. When
//! the free coins are too few, an offer takes those of a lower class or value, and outbids their spender.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint};
use tovana_chain::Coin;
use tovana_chain::wallet::{MAX_SELECTED_COINS, sum_coins};
use tovana_protocol::BaseHeight;

use super::FeeMachine;
use super::offer::{Offer, Rank};
use super::queue::JobId;
use crate::Class;

/// The transaction that spends a coin, or is about to.
#[derive(Clone, Copy)]
struct Holder {
    rank: Rank,
    rate: u64,
    /// Whether its txid is fixed, so that it cannot be funded again.
    is_fixed: bool,
}

impl Holder {
    fn yields_to(self, offer: &Offer) -> bool {
        offer.get_rank() < self.rank
            && (!self.is_fixed || offer.class.is_dispute() && !offer.is_post())
    }
}

pub(super) struct CoinPool {
    /// Largest first.
    coins: Vec<Coin>,
    holders: BTreeMap<OutPoint, Holder>,
    cancelled_rates: BTreeMap<OutPoint, u64>,
    dust_limit: Amount,
    finalized_height: Option<BaseHeight>,
}

impl FeeMachine {
    pub(super) fn build_coin_pool(&self) -> CoinPool {
        let find_holder = |outpoint| {
            let spender = self.queue.find_spender(outpoint);
            if let Some(job) = spender.and_then(|txid| self.queue.get_job(JobId::Broadcast(txid))) {
                return Some(Holder {
                    rank: job.terms.class.into(),
                    rate: job.bid.rate.unwrap_or(0),
                    is_fixed: true,
                });
            }
            let is_fixed = self.reserved.contains_key(&outpoint);
            (is_fixed || self.wallet.contested.contains(&outpoint)).then_some(Holder {
                rank: Class::Routine.into(),
                rate: 0,
                is_fixed,
            })
        };
        let coins = self.wallet.list_coins().to_vec();
        let holders =
            coins.iter().filter_map(|coin| Some((coin.outpoint, find_holder(coin.outpoint)?)));
        let mut pool = CoinPool {
            holders: holders.collect(),
            cancelled_rates: self.wallet.cancelled_rates.clone(),
            coins,
            dust_limit: self.wallet.get_dust_limit(),
            finalized_height: self.finalized_height,
        };
        self.offers.iter().for_each(|offer| pool.hold_coins(offer));
        pool
    }
}

impl CoinPool {
    pub fn list_free_coins(&self) -> Vec<Coin> {
        self.coins
            .iter()
            .filter(|coin| !self.holders.contains_key(&coin.outpoint))
            .copied()
            .collect()
    }

    /// Returns how many coins are not dust, and how many of those `class` could take.
    pub fn count_usable_coins(&self, class: Class) -> (usize, usize) {
        let coins = self.coins.iter().take_while(|coin| coin.amount >= self.dust_limit);
        let is_available = |coin: &&Coin| {
            self.holders.get(&coin.outpoint).is_none_or(|holder| holder.rank > class.into())
        };
        (coins.clone().count(), coins.filter(is_available).count())
    }

    /// Whether a higher class has taken `coin` from an offer of `rank`.
    pub fn is_preempted(&self, coin: &Coin, rank: Rank) -> bool {
        self.holders.get(&coin.outpoint).is_some_and(|holder| holder.rank < rank)
    }

    pub fn hold_coins(&mut self, offer: &Offer) {
        let rate = offer.get_paid_rate().unwrap_or(0);
        for coin in &offer.coins {
            if !self.is_preempted(coin, offer.get_rank()) {
                self.holders.insert(
                    coin.outpoint,
                    Holder { rank: offer.get_rank(), rate, is_fixed: false },
                );
            }
        }
    }

    /// Extends the offer's coins to `required`. Also returns the highest rate among the spenders
    /// that it must replace.
    pub fn select_coins(
        &self,
        offer: &Offer,
        required: Amount,
        prefers_largest: bool,
    ) -> Option<(Vec<Coin>, Option<u64>)> {
        let (mut selected, mut replaced_rate) = (offer.coins.clone(), None);
        let mut total = sum_coins(&selected);
        let mut candidates = self.list_free_coins();
        let get_cancelled_rate = |coin: &Coin| self.cancelled_rates.get(&coin.outpoint).copied();
        candidates.sort_by_key(get_cancelled_rate);
        // The smallest sufficient coin leaves the large ones to Payouts. A final one keeps a reorg
        // of one transaction from invalidating the next.
        let sufficient =
            candidates.iter().filter(|coin| coin.amount >= required.max(self.dust_limit));
        let best_fit = sufficient.min_by_key(|coin| {
            (get_cancelled_rate(coin), coin.height > self.finalized_height, coin.amount)
        });
        if let Some(coin) = best_fit.filter(|_| !prefers_largest) {
            candidates = vec![*coin];
        }
        let list_held = |is_fixed| {
            self.coins.iter().copied().filter(move |coin| {
                let holder = self.holders.get(&coin.outpoint);
                holder.is_some_and(|holder| holder.is_fixed == is_fixed && holder.yields_to(offer))
            })
        };
        let mut candidates: Vec<_> =
            candidates.into_iter().chain(list_held(false)).chain(list_held(true)).collect();
        // Dust comes last, or it would use up the inputs that one transaction can have.
        candidates.sort_by_key(|coin| coin.amount < self.dust_limit);
        let mut candidates = candidates.into_iter();
        // The versions of a post conflict through its first coin.
        while total < required || selected.is_empty() && offer.is_post() {
            let coin = candidates.next().filter(|_| selected.len() < MAX_SELECTED_COINS)?;
            let held_rate = self.holders.get(&coin.outpoint).map(|holder| holder.rate);
            replaced_rate = replaced_rate.max(held_rate).max(get_cancelled_rate(&coin));
            total = total.checked_add(coin.amount)?;
            selected.push(coin);
        }
        Some((selected, replaced_rate))
    }
}
