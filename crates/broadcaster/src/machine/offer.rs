//! One submission to the base ledger: broadcasts with their fee child, or one post.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::{Amount, Transaction, Txid};
use tovana_chain::wallet::Draft;
use tovana_chain::{BaseKey, Coin};
use tovana_protocol::BaseHeight;

use super::PackageId;
use super::budget::sum_outputs;
use super::outbidding::Delivery;
use super::queue::{JobId, Queue};
use crate::Class;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Upload {
    Due,
    InFlight(PackageId),
    Failed,
    Done,
}

/// The transaction that spends the wallet's coins: the fee child, or the post itself.
pub(super) struct Payment {
    pub transaction: Transaction,
    pub txid: Txid,

    pub fee: u64,
    /// What it pays out besides the fee.
    pub value: u64,
}

/// The lowest has the first choice of coins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    is_priced_out: bool,
    class: Class,
    /// Among moves, a lease or a demand has more time than a game does.
    is_post: bool,
    value: Reverse<u64>,
}

impl From<Class> for Rank {
    fn from(class: Class) -> Self {
        Self { is_priced_out: false, class, is_post: false, value: Reverse(1) }
    }
}

/// It lasts from block to block, so that its next payment replaces the last one and no other.
pub(super) struct Offer {
    pub class: Class,
    /// Whether its cap is below the market, so that its coins are better used by any other offer.
    pub is_priced_out: bool,
    /// The highest [`Broadcast::value`](crate::Broadcast::value) among its members.
    pub value: u64,
    /// Never empty.
    pub members: Vec<JobId>,
    /// The tip for which it was planned.
    pub height: BaseHeight,
    /// The size of its package. The base ledger counts the ancestors that other offers pay for too.
    pub slot_count: u64,
    pub coins: Vec<Coin>,
    pub payment: Option<Payment>,
    /// Whether it needed a payment for which the wallet had no coins.
    pub is_unfunded: bool,
    pub upload: Upload,
    pub delivery: Option<Delivery>,
    /// The number of consecutive failed uploads, and the last cause.
    pub upload_failure: Option<(u32, String)>,
    /// Whether it was already rebuilt for this block because of a conflict in the mempool.
    pub is_rebuilt: bool,
}

impl Offer {
    pub fn new(class: Class, member: JobId, height: BaseHeight) -> Self {
        Self {
            class,
            is_priced_out: false,
            value: 1,
            members: vec![member],
            height,
            slot_count: 1,
            coins: Vec::new(),
            payment: None,
            is_unfunded: false,
            upload: Upload::Due,
            delivery: None,
            upload_failure: None,
            is_rebuilt: false,
        }
    }

    pub fn get_rank(&self) -> Rank {
        Rank {
            is_priced_out: self.is_priced_out,
            class: self.class,
            is_post: self.is_post() && self.class == Class::Move,
            value: Reverse(self.value),
        }
    }

    pub fn is_post(&self) -> bool {
        !matches!(self.members[0], JobId::Broadcast(_))
    }

    pub fn retry_failed_upload(&mut self) {
        if self.upload == Upload::Failed {
            self.upload = Upload::Due;
        }
    }

    /// Returns false, and changes nothing, if no member would be left.
    pub fn retain_members(&mut self, is_kept: impl Fn(&JobId) -> bool) -> bool {
        let kept_count = self.members.iter().filter(|id| is_kept(id)).count();
        if (1..self.members.len()).contains(&kept_count) {
            self.members.retain(is_kept);
            self.payment = None;
        }
        kept_count > 0
    }

    pub fn retain_coins(&mut self, is_kept: impl Fn(&Coin) -> bool) {
        if !self.coins.iter().all(&is_kept) {
            self.coins.retain(is_kept);
            self.payment = None;
        }
    }

    pub fn get_payment_txid(&self) -> Option<Txid> {
        self.payment.as_ref().map(|payment| payment.txid)
    }

    pub fn get_paid_rate(&self) -> Option<u64> {
        self.payment.as_ref().map(|payment| payment.fee / self.slot_count)
    }

    /// Returns the highest bid among its members.
    pub fn get_rate(&self, queue: &Queue) -> Option<u64> {
        self.members.iter().filter_map(|id| queue.get_job(*id)?.bid.rate).max()
    }

    pub fn sum_fee_caps(&self, queue: &Queue) -> u64 {
        let max_rates =
            self.members.iter().filter_map(|id| Some(queue.get_job(*id)?.terms.max_rate));
        max_rates.fold(0, u64::saturating_add).saturating_mul(if self.is_post() { 1 } else { 2 })
    }

    /// Returns what its coins must cover at `rate`, or `None` if it has no anchor to pay through.
    pub fn compute_deficit(&self, queue: &Queue, rate: u64) -> Option<Amount> {
        let fee = rate.saturating_mul(self.slot_count);
        if let Some(job) = queue.get_post(self.members[0]) {
            return Some(Amount::from_sat(job.value.saturating_add(fee)));
        }
        let anchors = self.build_draft(queue, fee).0.inputs;
        let anchor_total = sum_outputs(anchors.iter().map(|(_, spent)| spent));
        (!anchors.is_empty()).then(|| Amount::from_sat(fee.saturating_sub(anchor_total)))
    }

    /// Its coins must cover the deficit at `rate`.
    pub fn sign_payment(
        &self,
        queue: &Queue,
        key: &BaseKey,
        rate: u64,
        change_count: u64,
    ) -> Payment {
        let fee = rate.saturating_mul(self.slot_count);
        let (draft, anchor_keys) = self.build_draft(queue, fee);
        let mut funded = draft.sign(key, &self.coins, change_count);
        for (input_index, anchor_key) in anchor_keys.iter().enumerate() {
            if let Some(anchor_key) = anchor_key {
                anchor_key.sign_input(&mut funded.transaction, input_index, &funded.spent);
            }
        }
        let value = queue.get_post(self.members[0]).map_or(0, |job| job.value);
        Payment {
            txid: funded.transaction.compute_txid(),
            transaction: funded.transaction,
            fee,
            value,
        }
    }

    /// Returns its broadcasts and their ancestors in `ready`, parents first.
    pub fn list_broadcasts<'a>(
        &self,
        queue: &'a Queue,
        ready: &BTreeSet<JobId>,
    ) -> Vec<&'a Transaction> {
        let (mut transactions, mut visited) = (Vec::new(), BTreeSet::new());
        let mut stack: Vec<_> = self.list_parents().rev().map(|txid| (txid, false)).collect();
        while let Some((txid, are_ancestors_listed)) = stack.pop() {
            let Some(broadcast) = queue.get_broadcast(txid) else { continue };
            if are_ancestors_listed {
                transactions.push(&broadcast.transaction);
            } else if ready.contains(&JobId::Broadcast(txid)) && visited.insert(txid) {
                stack.push((txid, true));
                stack.extend(
                    broadcast
                        .transaction
                        .input
                        .iter()
                        .map(|input| (input.previous_output.txid, false)),
                );
            }
        }

        transactions
    }

    fn list_parents(&self) -> impl DoubleEndedIterator<Item = Txid> {
        self.members.iter().filter_map(|id| match id {
            JobId::Broadcast(txid) => Some(*txid),
            JobId::Consolidation | JobId::Post(_) => None,
        })
    }

    /// Returns the unfunded payment, and the keys of its first inputs.
    fn build_draft(&self, queue: &Queue, fee: u64) -> (Draft, Vec<Option<BaseKey>>) {
        let fee = Amount::from_sat(fee);
        if let Some(job) = queue.get_post(self.members[0]) {
            let (inputs, outputs) = (job.post.inputs.clone(), job.post.outputs.clone());
            return (Draft { inputs, outputs, fee }, Vec::new());
        }
        let anchors = self
            .list_parents()
            .filter_map(|txid| queue.get_broadcast(txid)?.build_anchor_input(txid));
        let (inputs, keys) = anchors.unzip();
        (Draft { inputs, outputs: Vec::new(), fee }, keys)
    }
}
