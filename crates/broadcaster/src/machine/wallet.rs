//! The largest coins under one script, found in confirmed blocks.
//!
//! Anyone can pay to the script, so the set is bounded. Only a larger coin displaces another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_chain::wallet::sum_coins;
use tovana_chain::{BaseBlock, Coin, StoreError};
use tovana_protocol::{BaseHeight, FormatVersion};

use super::{ChainView, Output, Tip};

const MAX_COIN_COUNT: usize = 1_024;
const MAX_SCANNED_BLOCKS_PER_ROUND: u32 = 16;
/// An amount below this fraction of the wallet is not worth a transaction or a search of the chain.
const DUST_DIVISOR: u64 = 4_096;

/// The blocks that a restart must search for coins. It holds no coin itself, so a stale or damaged
/// index cannot make the wallet sign for one that does not exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoinIndex {
    version: FormatVersion,
    heights: Vec<Range<u32>>,
    /// Every block from here on must be searched too.
    next_height: u32,
}

pub(super) struct Wallet {
    script: ScriptBuf,
    /// Confirmed and unspent, largest first.
    coins: Vec<Coin>,
    /// The coins whose spend is not final yet.
    spent_coins: Vec<Coin>,
    /// Whether each of those two kinds of coin is unspent.
    outpoints: BTreeMap<OutPoint, bool>,
    /// Each lower block is final, and was searched or is in `backlog`.
    next_height: u32,
    /// The blocks from `next_height` on that were searched.
    scanned_hashes: BTreeMap<u32, BlockHash>,
    backlog: VecDeque<Range<u32>>,
    /// The lowest height and the total of the coins that did not fit.
    overflow: Option<(u32, u64)>,
    /// Coins that an unknown transaction in the mempool spends, such as one from before a restart.
    pub contested: BTreeSet<OutPoint>,
    /// Coins of cancelled posts, which may still be in the mempool, with the rate that each paid.
    pub cancelled_rates: BTreeMap<OutPoint, u64>,
}

impl Wallet {
    pub fn new(script: ScriptBuf, index: CoinIndex) -> Self {
        Self {
            script,
            coins: Vec::new(),
            spent_coins: Vec::new(),
            outpoints: BTreeMap::new(),
            next_height: index.next_height,
            scanned_hashes: BTreeMap::new(),
            backlog: index.heights.into(),
            overflow: None,
            contested: BTreeSet::new(),
            cancelled_rates: BTreeMap::new(),
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.backlog.is_empty()
    }

    pub fn list_coins(&self) -> &[Coin] {
        &self.coins
    }

    /// Includes the coins whose spend is not final.
    pub fn contains(&self, outpoint: &OutPoint) -> bool {
        self.outpoints.contains_key(outpoint)
    }

    pub fn is_unspent(&self, coin: &Coin) -> bool {
        self.outpoints.get(&coin.outpoint) == Some(&true)
    }

    pub fn get_dust_limit(&self) -> Amount {
        sum_coins(&self.coins) / DUST_DIVISOR
    }

    pub fn build_index(&self) -> CoinIndex {
        let mut listed = BTreeSet::new();
        let heights = self.coins.iter().chain(&self.spent_coins).filter_map(|coin| coin.height);
        let heights =
            heights.filter(|height| listed.insert(*height)).map(|height| height.0..height.0 + 1);
        let overflow = self.overflow.map(|(height, _)| height..self.next_height);
        let heights = heights.chain(self.backlog.iter().cloned()).chain(overflow).collect();
        CoinIndex { version: FormatVersion::V1, heights, next_height: self.next_height }
    }

    pub fn apply_tip(&mut self, tip: &Tip, chain: &dyn ChainView, output: &mut Output) {
        self.contested.clear();
        let (end, unfinalized) = (tip.block.height.next().0, tip.finalized_height.next().0);
        // The chain is shorter than before while the follower downloads it again.
        let start = std::mem::replace(&mut self.next_height, unfinalized).min(unfinalized);
        let recent_start = start.max(end.saturating_sub(MAX_SCANNED_BLOCKS_PER_ROUND));
        if start < recent_start {
            self.backlog.push_front(start..recent_start);
        }
        self.scan_blocks(recent_start..end, chain, output);
        self.scanned_hashes.retain(|height, _| (unfinalized..end).contains(height));
        self.refresh_coins(chain, output);

        if let Some((height, total)) = self.overflow
            && self.is_loaded()
            && self.coins.len() <= MAX_COIN_COUNT * 3 / 4
            && total > self.get_dust_limit().to_sat()
        {
            self.overflow = None;
            self.scanned_hashes.clear();
            self.backlog.push_back(height..end);
        }
    }

    /// Searches a few blocks, newest first. Returns whether the wallet's total rose.
    pub fn scan_backlog(&mut self, chain: &dyn ChainView, output: &mut Output) -> bool {
        let heights = self.backlog.iter_mut().flat_map(Iterator::rev);
        let heights: Vec<_> = heights.take(MAX_SCANNED_BLOCKS_PER_ROUND as usize).collect();
        self.backlog.retain(|range| !Range::is_empty(range));
        let (previous_count, previous_total) = (self.coins.len(), sum_coins(&self.coins));
        self.scan_blocks(heights, chain, output);
        if self.coins.len() > previous_count {
            self.refresh_coins(chain, output);
        }
        sum_coins(&self.coins) > previous_total
    }

    /// Appends to `coins`, which [`Self::refresh_coins`] must then check and sort.
    fn scan_blocks(
        &mut self,
        heights: impl IntoIterator<Item = u32>,
        chain: &dyn ChainView,
        output: &mut Output,
    ) {
        for height in heights {
            match output.check_read(chain.get_block(BaseHeight(height))) {
                Some(Some(block)) => {
                    if self.scanned_hashes.insert(height, block.hash) != Some(block.hash) {
                        self.scan_block(&block, chain);
                    }
                }
                Some(None) => {}
                None => self.backlog.push_back(height..height + 1),
            }
        }
    }

    fn scan_block(&mut self, block: &BaseBlock, chain: &dyn ChainView) {
        // Zero-value outputs are connectors and roots, never coins.
        let (mut found, mut floor) = (Vec::new(), Amount::ZERO);
        for (txid, _, transaction) in block.list_transactions() {
            for (output, vout) in transaction.output.iter().zip(0..) {
                let outpoint = OutPoint { txid, vout };
                if output.script_pubkey != self.script || self.contains(&outpoint) {
                    continue;
                }
                let coin = Coin { outpoint, amount: output.value, height: Some(block.height) };
                if coin.amount <= floor {
                    self.record_overflow(&coin);
                } else if !matches!(chain.get_spend(&outpoint), Ok(Some(spend)) if spend.is_final) {
                    found.push(coin);
                }
                if found.len() == 2 * MAX_COIN_COUNT {
                    self.keep_largest(&mut found);
                    floor = found[MAX_COIN_COUNT - 1].amount;
                }
            }
        }
        self.outpoints.extend(found.iter().map(|coin| (coin.outpoint, true)));
        self.coins.extend(found);
    }

    /// Applies spends and reorgs. A coin whose lookup fails keeps its state.
    fn refresh_coins(&mut self, chain: &dyn ChainView, output: &mut Output) {
        let (mut coins, mut spent_coins) = (Vec::new(), Vec::new());
        for coin in self.coins.iter().chain(&self.spent_coins) {
            let state = output.check_read(look_up_coin(coin, chain));
            match state.unwrap_or(Some((*coin, self.is_unspent(coin)))) {
                Some((coin, true)) => coins.push(coin),
                Some((coin, false)) => spent_coins.push(coin),
                None => {}
            }
        }
        self.keep_largest(&mut coins);
        let states = coins.iter().map(|coin| (coin.outpoint, true));
        self.outpoints =
            states.chain(spent_coins.iter().map(|coin| (coin.outpoint, false))).collect();
        (self.coins, self.spent_coins) = (coins, spent_coins);
    }

    fn keep_largest(&mut self, coins: &mut Vec<Coin>) {
        // Among equal coins the oldest stay, because pending transactions may spend them.
        coins.sort_unstable_by_key(|coin| (Reverse(coin.amount), coin.height, coin.outpoint));
        for coin in coins.drain(MAX_COIN_COUNT.min(coins.len())..) {
            self.record_overflow(&coin);
        }
    }

    fn record_overflow(&mut self, coin: &Coin) {
        if let Some(BaseHeight(coin_height)) = coin.height
            && coin.amount > Amount::ZERO
        {
            let (height, total) = self.overflow.unwrap_or((coin_height, 0));
            self.overflow =
                Some((height.min(coin_height), total.saturating_add(coin.amount.to_sat())));
        }
    }
}

/// Returns the coin at its current height, and whether it is unspent. `None` means that a reorg
/// removed it, or that its spend is final.
fn look_up_coin(coin: &Coin, chain: &dyn ChainView) -> Result<Option<(Coin, bool)>, StoreError> {
    let Some(creation) = chain.get_confirmation(&coin.outpoint.txid)? else { return Ok(None) };
    let spend = chain.get_spend(&coin.outpoint)?;
    let coin = Coin { height: Some(creation.position.height), ..*coin };
    Ok(spend.is_none_or(|spend| !spend.is_final).then_some((coin, spend.is_none())))
}
