//! Checks the node's promises against the chain alone.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use tovana_broadcaster::testing::node::MIN_RESERVE;
use tovana_broadcaster::{Class, Outcome};
use tovana_protocol::BaseHeight;

use crate::world::{CAPITAL, World};

/// A move is bid above the market even when nobody else pays.
const FEE_ALLOWANCE_PER_MOVE: u64 = 50_000;
const MAX_FEE_AMPLIFICATION: u64 = 3;

#[derive(Default)]
pub struct Checker {
    /// Each output that must be spent, with its deadline.
    pub moves: Vec<(OutPoint, BaseHeight)>,
    pub claims: Vec<(OutPoint, BaseHeight)>,
    payment_amounts: BTreeSet<u64>,
}

impl Checker {
    /// Returns an amount near `amount` that identifies one payment.
    pub fn register_payment(&mut self, amount: u64) -> u64 {
        (amount.max(2_000) - 1_000..).find(|amount| self.payment_amounts.insert(*amount)).unwrap()
    }

    pub fn is_resolved(&self, world: &World) -> bool {
        self.moves.iter().chain(&self.claims).all(|(connector, _)| world.is_spent(connector))
    }

    /// Nothing that an attacker gets for free may delay a move by even one block.
    pub fn check_block(&self, world: &World, is_disturbed: bool) {
        let height = world.chain.get_height();
        for (connector, deadline) in self.moves.iter().chain(&self.claims) {
            assert!(
                height < *deadline || world.is_spent(connector),
                "{connector} missed its deadline"
            );
        }
        let [previous, block] = world.chain.blocks.last_chunk().unwrap();
        let [previous_rate, rate] = [previous, block].map(|block| {
            let txid = block.txids.get(292).filter(|txid| !world.node.sent.contains_key(*txid));
            txid.map(|txid| world.chain.fees[txid])
        });
        if !is_disturbed && rate <= previous_rate {
            let is_confirmed = self.moves.iter().all(|(connector, _)| world.is_spent(connector));
            assert!(is_confirmed, "a move missed block {height}, although the market did not rise");
        }
    }

    pub fn check_end(&self, World { chain, node, .. }: &World) {
        let others = chain.fees.iter().filter(|(txid, _)| !node.sent.contains_key(*txid));
        let (own_fees, other_fees) =
            (node.sum_fees(chain, |_| true), others.map(|(_, fee)| fee).sum::<u64>());
        let allowance = FEE_ALLOWANCE_PER_MOVE * self.moves.len() as u64;
        assert!(
            own_fees <= MAX_FEE_AMPLIFICATION * other_fees + allowance,
            "the node paid {own_fees} in fees, and everyone else {other_fees}"
        );

        let mut paid = BTreeSet::new();
        let own = chain.list_transactions().filter(|(txid, _)| node.sent.contains_key(txid));
        for output in own.map(|(_, transaction)| &transaction.output[0]) {
            let amount = output.value.to_sat();
            if amount > 0 && !output.script_pubkey.is_p2tr() {
                assert!(paid.insert(amount), "the payment of {amount} confirmed twice");
            }
        }
        let spent = paid.iter().sum::<u64>() + node.sum_fees(chain, |class| class > Class::Reject);
        let gifts = chain.list_transactions().filter(|(txid, _)| !node.sent.contains_key(txid));
        let gifts = gifts.flat_map(|(_, transaction)| &transaction.output);
        let gifts = gifts
            .filter(|output| output.script_pubkey.is_p2tr())
            .map(|output| output.value.to_sat());
        let remainder = CAPITAL + gifts.sum::<u64>() - spent;
        assert!(remainder >= MIN_RESERVE, "exits and routine posts left only {remainder}");

        for (txid, outcome) in &node.outcomes {
            let is_confirmed = chain.ledger.get_confirmation_height(txid).is_some();
            assert_eq!(is_confirmed, *outcome != Outcome::Conflicted, "outcome of {txid}");
        }
    }
}
