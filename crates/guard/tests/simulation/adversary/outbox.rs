//! The adversary's signed transactions. Each is sent as soon as it is due and valid, at a rate that
//! wins every race. So a Dismiss, a Forfeit or a Repay is never left untaken.

use bitcoin::relative::LockTime;
use bitcoin::{OutPoint, Transaction, Txid};
use rand::seq::{IndexedRandom, SliceRandom};
use tovana_broadcaster::testing::chain::{Chain, build_open_output, build_spend};
use tovana_dispute::FinalizedChain;
use tovana_keys::{BaseKey, ToProtocol};
use tovana_protocol::BaseHeight;
use tovana_protocol::graph::padding;
use tovana_simulation::Random;

use crate::network::Network;

/// The last is the final block before a Dismiss.
const MOVE_DELAYS_BLOCKS: [u32; 8] = [0, 0, 0, 0, 0, 1, 6, 29];

struct Entry {
    txid: Txid,
    transaction: Transaction,
    anchor_key: BaseKey,
    min_height: BaseHeight,
}

#[derive(Default)]
pub struct Outbox(Vec<Entry>);

fn get_timeout_blocks(input: &bitcoin::TxIn) -> u32 {
    match input.sequence.to_relative_lock_time() {
        Some(LockTime::Blocks(block_count)) => block_count.value().into(),
        _ => 0,
    }
}

impl Outbox {
    /// The last output under `anchor_key` pays the fee, unless it is the link of a Padding.
    pub fn insert(
        &mut self,
        transaction: Transaction,
        anchor_key: BaseKey,
        min_height: BaseHeight,
    ) {
        self.0.push(Entry {
            txid: transaction.compute_txid(),
            transaction,
            anchor_key,
            min_height,
        });
    }

    /// Delays only the moves that have no timelock, because the others win a game.
    pub fn insert_moves(
        &mut self,
        moves: Vec<Transaction>,
        key: BaseKey,
        height: BaseHeight,
        random: &mut Random,
    ) {
        if moves.is_empty() {
            return;
        }
        let delay_blocks = *MOVE_DELAYS_BLOCKS.choose(random).unwrap();
        for transaction in moves {
            let is_win = transaction.input.iter().any(|input| get_timeout_blocks(input) > 0);
            self.insert(transaction, key, height.add_blocks(if is_win { 0 } else { delay_blocks }));
        }
    }

    pub fn has_due_within(&self, network: &Network, block_count: u32) -> bool {
        self.0.iter().any(|entry| entry.is_due_within(&network.chain, block_count))
    }

    /// Returns a transaction with the txid of `transaction` and another witness.
    pub fn find_other_witness(&self, txid: Txid, transaction: &Transaction) -> Option<Transaction> {
        let other = self.0.iter().find(|it| it.txid == txid && it.transaction != *transaction);
        other.map(|entry| entry.transaction.clone())
    }

    pub fn submit_due(&mut self, network: &mut Network, random: &mut Random) {
        let view = network.get_view();
        self.0.retain(|entry| {
            let mut outpoints =
                entry.transaction.input.iter().map(|it| it.previous_output.to_protocol());
            outpoints.all(|outpoint| view.find_spender(outpoint).unwrap().is_none())
        });
        self.0.shuffle(random);
        for entry in &self.0 {
            if entry.is_due_within(&network.chain, 1) {
                entry.submit_with_fee(&mut network.chain);
            }
        }
    }
}

impl Entry {
    fn is_due_within(&self, chain: &Chain, block_count: u32) -> bool {
        let max_height = chain.get_height().add_blocks(block_count);
        self.min_height <= max_height
            && self.transaction.input.iter().all(|input| {
                let height = chain.ledger.get_confirmation_height(&input.previous_output.txid);
                height.is_some_and(|height| height + get_timeout_blocks(input) <= max_height.0)
                    && chain.ledger.get_spender(&input.previous_output).is_none()
            })
    }

    fn submit_with_fee(&self, chain: &mut Chain) {
        let (script, outputs) = (self.anchor_key.build_script(), &self.transaction.output);
        let parent_txid = self.transaction.input[0].previous_output.txid.to_protocol();
        let padding = padding::build_padding(parent_txid, self.anchor_key.get_output_key());
        let vout = match padding.compute_txid() == self.txid.to_protocol() {
            true => padding::ANCHOR_VOUT as usize,
            false => outputs.iter().rposition(|output| output.script_pubkey == script).unwrap(),
        };
        let best_rate = chain.ledger.get_fee_market().bands.first().map_or(0, |band| band.fee_rate);
        let coins = chain.take_coins(1);
        let mut child =
            build_spend(&coins, &[OutPoint::new(self.txid, vout as u32)], 2 * (best_rate + 1));
        child.output[0].value += outputs[vout].value;
        self.anchor_key.sign_input(
            &mut child,
            1,
            &[build_open_output(coins[0].1), outputs[vout].clone()],
        );
        chain.ledger.submit_package(vec![self.transaction.clone(), child]).unwrap();
    }
}
