//! A script's balance, and a bounded selection of its coins from which strangers can displace no
//! connector or root, and a coin only by giving larger ones.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::OutPoint;
use serde_json::json;

use super::coins::CoinEncoder;
use crate::ledger::chain::Coin;
use crate::{Ledger, MAX_INPUT_COUNT};

/// Enough for a transaction with the most inputs, beside as many reserved coins.
const MAX_LARGEST_COINS: usize = 2 * MAX_INPUT_COUNT;

/// Sorts as wallets select: the largest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    value: Reverse<u64>,
    outpoint: OutPoint,
    height: Option<u32>,
}

#[derive(Default)]
pub struct SummaryEncoder {
    balance: u64,
    largest_confirmed: BTreeSet<Row>,
    largest_unconfirmed: BTreeSet<Row>,
    oldest: Option<Row>,
    oldest_without_value: Option<Row>,
}

fn keep_oldest(oldest: &mut Option<Row>, row: Row) {
    *oldest = oldest.iter().copied().chain([row]).min_by_key(|it| (it.height, it.outpoint));
}

impl CoinEncoder for SummaryEncoder {
    const PREFIX: &str = "";

    fn append_coin(&mut self, _: &Ledger, outpoint: OutPoint, coin: &Coin, _: &mut String) {
        let value = coin.output.value.to_sat();
        let row = Row { value: Reverse(value), outpoint, height: coin.height };
        self.balance = self.balance.saturating_add(value);
        let largest = if coin.height.is_some() {
            keep_oldest(&mut self.oldest, row);
            if value == 0 {
                keep_oldest(&mut self.oldest_without_value, row);
            }
            &mut self.largest_confirmed
        } else {
            &mut self.largest_unconfirmed
        };
        largest.insert(row);
        if largest.len() > MAX_LARGEST_COINS {
            largest.pop_last();
        }
    }

    fn encode_suffix(self) -> String {
        let mut rows = Vec::from_iter(self.largest_confirmed);
        rows.extend(self.oldest.into_iter().chain(self.oldest_without_value));
        rows.extend(self.largest_unconfirmed);
        // The confirmed coins keep the order of the whole list, which decides a client's ties.
        rows.sort_by_key(|row| Reverse((row.height, row.outpoint)));
        rows.dedup();
        let describe_row = |Row { value, outpoint, height }| {
            let status = json!({ "confirmed": height.is_some(), "block_height": height });
            json!({ "txid": outpoint.txid, "vout": outpoint.vout, "value": value.0, "status": status })
        };
        let coins: Vec<_> = rows.into_iter().map(describe_row).collect();
        json!({ "balance": self.balance, "coins": coins }).to_string()
    }
}
