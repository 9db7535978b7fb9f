//! The colluding operators. They have a vault for every index.

use std::collections::BinaryHeap;
use std::iter::Cycle;
use std::ops::RangeInclusive;

use bitcoin::{OutPoint, Transaction};
use tovana_base::BLOCK_SLOT_COUNT;
use tovana_bridge::{sign_branch, sign_claim, sign_paddings};
use tovana_broadcaster::testing::chain::{Chain, build_open_output, build_spend};
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::VaultIndex;
use tovana_protocol::base::Txid;
use tovana_protocol::graph::padding::{self, PADDING_COUNT};
use tovana_protocol::graph::{
    CLAIM_ANCHOR_VOUT, CLAIM_CONNECTOR_VOUT, ClaimTerms, ClaimTree, FAN_OUT_ARITY,
};

/// With its fee child, a third of a block.
const PACKAGE_LENGTH: usize = BLOCK_SLOT_COUNT / 3 - 1;

pub struct FiledClaim {
    pub operator_index: usize,
    pub vault_index: VaultIndex,
    pub txid: Txid,
    last_txid: Txid,
    length: u8,
}

impl FiledClaim {
    fn get_connector(&self) -> OutPoint {
        OutPoint::new(self.txid.to_bitcoin(), CLAIM_CONNECTOR_VOUT)
    }
}

pub struct Operators {
    pub outbidding_cost: u64,
    trees: Vec<(ClaimTree, BaseKey)>,
    terms: ClaimTerms,
    staged_lengths: Cycle<RangeInclusive<u8>>,
    claims: Vec<FiledClaim>,
    /// The index in `claims` of the chain that is growing, and the length at which it stops.
    current: Option<(usize, u8)>,
    /// The length and index of each staged chain.
    staged: BinaryHeap<(u8, usize)>,
    unconfirmed_txids: Vec<bitcoin::Txid>,
    /// Every earlier one of `claims` is rejected.
    open_index: usize,
}

impl Operators {
    /// Confirms every node of the claim trees that they will need. That makes nobody guilty.
    pub fn new(
        chain: &mut Chain,
        trees: Vec<(ClaimTree, BaseKey)>,
        terms: ClaimTerms,
        staged_lengths: RangeInclusive<u8>,
    ) -> Self {
        let index_count = terms.timeout * BLOCK_SLOT_COUNT as u32 / trees.len() as u32;
        for index in (0..=index_count).step_by(FAN_OUT_ARITY as usize).map(VaultIndex) {
            for (tree, key) in &trees {
                chain.ledger.submit_package(sign_branch(tree, index, key).unwrap().into()).unwrap();
            }
            chain.mine_block();
        }
        Self {
            outbidding_cost: 0,
            trees,
            terms,
            staged_lengths: staged_lengths.cycle(),
            claims: Vec::new(),
            current: None,
            staged: BinaryHeap::new(),
            unconfirmed_txids: Vec::new(),
            open_index: 0,
        }
    }

    /// In the order of their submission.
    pub fn list_claims(&self) -> &[FiledClaim] {
        &self.claims
    }

    /// Keeps a block of transactions with no fee in the mempool.
    pub fn fill_free_slots(&mut self, chain: &mut Chain, is_completing: bool) {
        self.unconfirmed_txids.retain(|txid| chain.ledger.get_confirmation_height(txid).is_none());
        while self.unconfirmed_txids.len() < BLOCK_SLOT_COUNT {
            let (_, transaction) = self.sign_next_transaction(is_completing);
            self.unconfirmed_txids.push(chain.ledger.submit_transaction(transaction).unwrap());
        }
    }

    /// Outbids the watcher with a block of Claims and Paddings, which also dilute its later bids.
    pub fn buy_block(&mut self, chain: &mut Chain) {
        let bands = chain.ledger.get_fee_market().bands;
        let rate = bands.first().map_or(0, |band| band.fee_rate) + 1;
        self.outbidding_cost += rate * BLOCK_SLOT_COUNT as u64;
        for _ in 0..BLOCK_SLOT_COUNT / (PACKAGE_LENGTH + 1) {
            let (mut indexes, mut package): (Vec<_>, Vec<_>) =
                (0..PACKAGE_LENGTH).map(|_| self.sign_next_transaction(true)).unzip();
            indexes.dedup();
            // The base ledger also counts a chain's start in the previous package.
            let fee = rate * (PACKAGE_LENGTH as u64 + 1 + u64::from(PADDING_COUNT));
            package.push(self.sign_fee_child(chain, &indexes, fee));
            chain.ledger.submit_package(package).unwrap();
            // The fee child has spent the link of a Claim that ends the package.
            self.current.take_if(|(index, _)| self.claims[*index].length == 1);
        }
    }

    /// Returns the margin of the oldest Claim that has no Reject, or `None` if all have one.
    pub fn find_oldest_open_margin(&mut self, chain: &Chain) -> Option<i64> {
        let is_rejected =
            |claim: &&FiledClaim| chain.ledger.get_spender(&claim.get_connector()).is_some();
        self.open_index += self.claims[self.open_index..].iter().take_while(is_rejected).count();
        Some(self.compute_margin(chain, self.claims.get(self.open_index)?).unwrap_or(i64::MAX))
    }

    /// Returns the margin of each Claim whose timeout has started.
    pub fn list_margins(&self, chain: &Chain) -> Vec<i64> {
        self.claims.iter().filter_map(|claim| self.compute_margin(chain, claim)).collect()
    }

    /// Returns the blocks from the Reject of `claim`, or else the tip, to its Repay.
    fn compute_margin(&self, chain: &Chain, claim: &FiledClaim) -> Option<i64> {
        (claim.length == self.get_complete_length()).then_some(())?;
        let start_height = chain.ledger.get_confirmation_height(&claim.last_txid.to_bitcoin())?;
        let end_height =
            chain.get_spend_height(&claim.get_connector()).unwrap_or(chain.get_height());
        Some(i64::from(start_height + self.terms.timeout) - i64::from(end_height.0))
    }

    fn get_complete_length(&self) -> u8 {
        if self.terms.is_padded { 1 + PADDING_COUNT } else { 1 }
    }

    /// While `is_completing`, the longest staged chains go first. Also returns the Claim's index.
    fn sign_next_transaction(&mut self, is_completing: bool) -> (usize, Transaction) {
        let complete_length = self.get_complete_length();
        if let Some((index, length)) =
            self.current.take_if(|(index, length)| self.claims[*index].length == *length)
            && length < complete_length
        {
            self.staged.push((length, index));
        }
        if self.current.is_none() && is_completing {
            self.current = self.staged.pop().map(|(_, index)| (index, complete_length));
        }
        if let Some((index, _)) = self.current {
            let claim = &mut self.claims[index];
            let key = &self.trees[claim.operator_index].1;
            let padding = sign_paddings(claim.last_txid, key).next().unwrap();
            claim.last_txid = padding.compute_txid().to_protocol();
            claim.length += 1;
            return (index, padding);
        }
        let (index, operator_count) = (self.claims.len(), self.trees.len());
        let (operator_index, vault_index) =
            (index % operator_count, VaultIndex((index / operator_count) as u32));
        let (tree, key) = &self.trees[operator_index];
        let claim = sign_claim(tree, vault_index, key).unwrap();
        let txid = claim.compute_txid().to_protocol();
        self.claims.push(FiledClaim {
            operator_index,
            vault_index,
            txid,
            last_txid: txid,
            length: 1,
        });
        let is_complete = is_completing || index < operator_count;
        let length =
            if is_complete { complete_length } else { self.staged_lengths.next().unwrap() };
        self.current = Some((index, length));
        (index, claim)
    }

    /// Pays for the chains of `indexes` through the anchor of each one's last transaction.
    fn sign_fee_child(&self, chain: &mut Chain, indexes: &[usize], fee: u64) -> Transaction {
        let claims = indexes.iter().map(|index| &self.claims[*index]);
        let get_anchor = |claim: &FiledClaim| {
            let vout = if claim.length == 1 { CLAIM_ANCHOR_VOUT } else { padding::ANCHOR_VOUT };
            (OutPoint::new(claim.last_txid.to_bitcoin(), vout), self.trees[claim.operator_index].1)
        };
        let (anchors, keys): (Vec<_>, Vec<_>) = claims.map(get_anchor).unzip();
        let coins = chain.take_coins(1);
        let mut child = build_spend(&coins, &anchors, fee);
        let build_anchor = |key: &BaseKey| bitcoin::TxOut {
            value: bitcoin::Amount::ZERO,
            script_pubkey: key.build_script(),
        };
        let spent: Vec<_> = [build_open_output(coins[0].1)]
            .into_iter()
            .chain(keys.iter().map(build_anchor))
            .collect();
        (1..)
            .zip(&keys)
            .for_each(|(input_index, key)| key.sign_input(&mut child, input_index, &spent));
        child
    }
}
