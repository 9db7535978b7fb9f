//! Attacks through the fee market and the mempool.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_base::BLOCK_SLOT_COUNT;
use tovana_broadcaster::Class;
use tovana_broadcaster::testing::chain::{OutsideCoin, build_open_output, build_spend};
use tovana_dispute::MoveKind;
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::Amount;
use tovana_protocol::base::{OutPoint, TxOut};

use super::faults::Faults;
use super::{Context, has_pending_move};
use crate::network::{Network, derive_keys};
use crate::watcher::Watcher;

/// The blocks that it fills between two idle periods. This bounds only the simulation's time.
const FULL_BLOCK_BUDGET: u32 = 16;
/// Anyone can stop a move by paying more than the watcher has.
const MAX_BLOCK_RATE: u64 = 10_000_000;
/// Far above any bid for a block, so that the output always confirms.
const OUTPUT_FEE: u64 = 10_000_000_000;

pub fn create_output(network: &mut Network, key: &BaseKey, amount: Amount) -> OutPoint {
    let mut transaction = build_spend(&network.chain.take_coins(1), &[], amount.0 + OUTPUT_FEE);
    let vout = transaction.output.len() as u32;
    transaction.output.push(TxOut::to_key(key.get_output_key(), amount).to_bitcoin());
    let txid = network.chain.ledger.submit_transaction(transaction).unwrap();
    OutPoint { txid: txid.to_protocol(), vout }
}

pub struct Market {
    pub block_fees: u64,
    spike_probability: f64,
    bluff_probability: f64,
    dust_probability: f64,
    purchase_probability: f64,
    sacrifice_probability: f64,
    /// Pinning is almost free, so it goes on for as long as it keeps a Reject out.
    pins_rejects: bool,
    full_block_budget: u32,
    /// The coins and the rate of the bids that it withdraws before the block.
    bluff: Option<(Vec<OutsideCoin>, u64)>,
}

impl Market {
    pub fn new(context: &mut Context) -> Self {
        Self {
            block_fees: 0,
            spike_probability: context.choose_probability(),
            bluff_probability: context.choose_probability(),
            dust_probability: context.choose_probability(),
            purchase_probability: context.choose_probability(),
            sacrifice_probability: context.choose_value(&[0.0, 0.9]),
            pins_rejects: context.random.random_bool(0.5),
            full_block_budget: FULL_BLOCK_BUDGET,
            bluff: None,
        }
    }

    pub fn renew_budget(&mut self) {
        self.full_block_budget = FULL_BLOCK_BUDGET;
    }

    /// Acts before the watcher does.
    pub fn open_block(
        &mut self,
        context: &mut Context,
        network: &mut Network,
        watcher: &Watcher,
        is_active: bool,
    ) {
        self.preempt_reject(context, network, watcher);
        if is_active
            && !context.targets.connectors.is_empty()
            && self.choose_full_block(context, self.bluff_probability, "withdrawn bid")
        {
            let rate = choose_rate(context);
            self.bluff = Some((network.chain.bid_for_block(rate), rate));
        }
    }

    /// Acts after the watcher's last chance to broadcast.
    pub fn close_block(
        &mut self,
        context: &mut Context,
        network: &mut Network,
        watcher: &Watcher,
        faults: &mut Faults,
    ) {
        if let Some((coins, rate)) = self.bluff.take() {
            network.chain.withdraw_bids(&coins, rate);
        }
        if !has_pending_move(watcher) {
            return;
        }
        if self.choose_full_block(context, self.dust_probability / 4.0, "flood of outputs") {
            let dust = watcher.broadcaster.build_coins(1_500, context.random.random_range(0..3));
            network.chain.pay_outputs(dust, 1);
        }
        self.buy_block(context, network, faults);
        for member_index in 1..=network.list_operators().len() {
            self.conflict_rejects(context, network, watcher, member_index);
        }
    }

    fn choose_full_block(
        &mut self,
        context: &mut Context,
        probability: f64,
        case: &'static str,
    ) -> bool {
        let is_chosen = self.full_block_budget > 0 && context.choose_case(probability, case);
        self.full_block_budget -= u32::from(is_chosen);
        is_chosen
    }

    /// Pays for every slot, just above the watcher's best bid or at an unrelated rate.
    fn buy_block(&mut self, context: &mut Context, network: &mut Network, faults: &mut Faults) {
        let bands = network.chain.ledger.get_fee_market().bands;
        let best_rate = bands.iter().map(|band| band.fee_rate).find(|rate| *rate < MAX_BLOCK_RATE);
        let rate = if self.choose_full_block(context, self.purchase_probability, "bought block") {
            best_rate.unwrap_or(0) + 1
        } else if self.choose_full_block(context, self.spike_probability, "fee spike") {
            context.choose_value(&[10, 1_000, 100_000])
        } else {
            return;
        };
        if faults.take_blocks(network, 1) {
            self.block_fees += rate * BLOCK_SLOT_COUNT as u64;
            network.chain.bid_for_block(rate);
        }
    }

    /// Spends a connector just before the Rejects that follow a final Forfeit.
    fn preempt_reject(&self, context: &mut Context, network: &mut Network, watcher: &Watcher) {
        let (chain, height) = (&network.chain, network.get_view().height);
        let mut forfeits = watcher.moves.iter().filter(|(_, it)| it.kind == MoveKind::Forfeit);
        if forfeits.any(|(_, it)| {
            chain.blocks[height.0 as usize].txids.contains(&it.transaction.compute_txid())
        }) && let Some(connector) =
            context.targets.connectors.choose(&mut context.random).map(ToBitcoin::to_bitcoin)
            && let Some(output) = chain.ledger.get_unspent_output(&connector)
            && context.choose_case(self.sacrifice_probability, "conflict before a Reject")
        {
            let mut keys =
                (1..=network.list_operators().len()).map(|index| derive_keys(index).claim);
            let key = keys.find(|key| key.build_script() == output.script_pubkey).unwrap();
            spend_connectors(network, &[connector], &key, choose_rate(context));
        }
    }

    fn conflict_rejects(
        &self,
        context: &mut Context,
        network: &mut Network,
        watcher: &Watcher,
        member_index: usize,
    ) {
        let (ledger, key) = (&network.chain.ledger, derive_keys(member_index).claim);
        let sent = watcher.broadcaster.sent.iter();
        let pending = sent.filter(|(txid, class)| {
            **class == Class::Reject && ledger.get_confirmation_height(txid).is_none()
        });
        let inputs =
            pending.filter_map(|(txid, _)| ledger.get_transaction(txid)).flat_map(|it| it.input);
        let is_connector = |outpoint: &_| {
            ledger
                .get_unspent_output(outpoint)
                .is_some_and(|it| it.script_pubkey == key.build_script())
        };
        let mut connectors: Vec<_> =
            inputs.map(|input| input.previous_output).filter(is_connector).collect();
        connectors.sort_unstable();
        // One void Claim invalidates the fee child of seven others.
        if connectors.len() > 1
            && context.choose_case(self.sacrifice_probability, "sacrificed Claim")
        {
            let sacrificed = connectors.split_off(connectors.len() - 1);
            spend_connectors(network, &sacrificed, &key, choose_rate(context));
        }
        if self.pins_rejects && !connectors.is_empty() {
            context.coverage.record_case("standby pin");
            let rate = network.chain.ledger.get_fee_market().bands[0].fee_rate + 1;
            let coins = spend_connectors(network, &connectors, &key, rate);
            network.chain.withdraw_bids(&coins, rate);
        }
    }
}

fn choose_rate(context: &mut Context) -> u64 {
    10u64.pow(context.random.random_range(4..=9))
}

/// Returns the coin that pays for the conflict.
fn spend_connectors(
    network: &mut Network,
    connectors: &[bitcoin::OutPoint],
    key: &BaseKey,
    rate: u64,
) -> Vec<OutsideCoin> {
    let coins = network.chain.take_coins(1);
    let mut conflict = build_spend(&coins, connectors, rate);
    let mut spent =
        vec![TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin(); conflict.input.len()];
    spent[0] = build_open_output(coins[0].1);
    (1..spent.len()).for_each(|index| key.sign_input(&mut conflict, index, &spent));
    network.chain.submit_transaction(conflict);
    coins
}
