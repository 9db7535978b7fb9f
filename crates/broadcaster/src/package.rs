//! One submission to the mempool: fixed transactions with their fee child, or one post.

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, Transaction, Txid};
use tovana_protocol::BaseHeight;

use super::bid::Bid;
use super::post::PostJob;
use super::queue::Queue;
use tovana_chain::wallet::Draft;
use tovana_chain::{BaseKey, Coin};

/// A cheater can evict a child by double-spending one parent, so more would delay too many.
const PARENTS_PER_CHILD: usize = 8;
/// Includes the parents that have no anchor.
const MAX_PARENT_COUNT: usize = 4 * PARENTS_PER_CHILD;
/// Keeps a package well below the base ledger's request limit.
const MAX_PARENT_BYTES: usize = 4 << 20;

/// Returns the block slots that `parent_count` transactions take with their fee children.
pub(super) fn count_slots(parent_count: usize) -> usize {
    parent_count + parent_count.div_ceil(PARENTS_PER_CHILD)
}

pub(super) enum Subject {
    Parents(Vec<Txid>),
    /// An index into the worker's posts.
    Post(usize),
}

pub(super) struct Package {
    pub subject: Subject,
    pub deadline: Option<BaseHeight>,
    /// Packages of one level are sent together, after the levels that hold their ancestors.
    pub level: usize,
    pub payment: Option<Payment>,
}

/// The transaction that spends the wallet's coins: the fee child, or the post itself.
pub(super) struct Payment {
    pub transaction: Transaction,
    pub txid: Txid,
    pub coins: Vec<Coin>,
    pub fee_rate: u64,
}

impl Package {
    pub fn from_post(index: usize, job: &PostJob) -> Self {
        Self { subject: Subject::Post(index), deadline: job.post.deadline, level: 0, payment: None }
    }

    /// Groups `ready`, which lists parents first, into packages with one fee child each.
    pub fn group_parents(queue: &Queue, ready: &[(Txid, Option<BaseHeight>)]) -> Vec<Self> {
        let (mut packages, mut levels, mut remaining) = (Vec::new(), HashMap::new(), ready);
        while !remaining.is_empty() {
            let (group, rest) = remaining.split_at(count_next_group(queue, remaining));
            let txids: Vec<_> = group.iter().map(|(txid, _)| *txid).collect();
            let inputs =
                txids.iter().flat_map(|txid| &queue.jobs[txid].broadcast.transaction.input);
            let parent_level =
                inputs.filter_map(|input| levels.get(&input.previous_output.txid)).max();
            let level = parent_level.map_or(0, |level| level + 1);
            levels.extend(txids.iter().map(|txid| (*txid, level)));
            let deadline = group.iter().filter_map(|(_, deadline)| *deadline).min();
            packages.push(Self {
                subject: Subject::Parents(txids),
                deadline,
                level,
                payment: None,
            });
            remaining = rest;
        }
        packages
    }

    pub fn list_parents(&self) -> &[Txid] {
        match &self.subject {
            Subject::Parents(txids) => txids,
            Subject::Post(_) => &[],
        }
    }

    pub fn count_slots(&self) -> usize {
        self.list_parents().len() + 1
    }

    pub fn list_bids<'a>(&self, queue: &'a Queue, posts: &'a [PostJob]) -> Vec<&'a Bid> {
        match &self.subject {
            Subject::Parents(txids) => txids.iter().map(|txid| &queue.jobs[txid].bid).collect(),
            Subject::Post(index) => vec![&posts[*index].bid],
        }
    }

    /// Returns the unfunded payment and the keys of its first inputs, or `None` if the package
    /// goes without a fee child.
    pub fn build_draft(
        &self,
        queue: &Queue,
        posts: &[PostJob],
        fee_rate: u64,
    ) -> Option<(Draft, Vec<Option<BaseKey>>)> {
        let fee = Amount::from_sat(fee_rate.saturating_mul(self.count_slots() as u64));
        match &self.subject {
            Subject::Parents(txids) => {
                let anchors = txids
                    .iter()
                    .filter_map(|txid| queue.jobs[txid].broadcast.build_anchor_input(*txid));
                let (inputs, keys): (Vec<_>, _) = anchors.unzip();
                (fee_rate > 0 && !inputs.is_empty())
                    .then(|| (Draft { inputs, outputs: Vec::new(), fee }, keys))
            }
            Subject::Post(index) => {
                let post = posts[*index].post.clone();
                Some((Draft { inputs: post.inputs, outputs: post.outputs, fee }, Vec::new()))
            }
        }
    }

    /// Returns the transactions that the base ledger lacks.
    pub fn list_transactions(&self, queue: &Queue, unknown: &HashSet<Txid>) -> Vec<Transaction> {
        let parents = self.list_parents().iter().filter(|txid| unknown.contains(*txid));
        let parents = parents.map(|txid| &queue.jobs[txid].broadcast.transaction);
        parents.chain(self.payment.as_ref().map(|payment| &payment.transaction)).cloned().collect()
    }
}

fn count_next_group(queue: &Queue, ready: &[(Txid, Option<BaseHeight>)]) -> usize {
    let (mut anchor_count, mut byte_count) = (0, 0);
    for (index, (txid, _)) in ready.iter().enumerate() {
        let job = &queue.jobs[txid];
        if job.is_contested {
            return index.max(1);
        }
        anchor_count += usize::from(job.broadcast.anchor.is_some());
        byte_count += job.broadcast.transaction.total_size();
        if anchor_count == PARENTS_PER_CHILD
            || byte_count > MAX_PARENT_BYTES
            || index + 1 == MAX_PARENT_COUNT
        {
            return index + 1;
        }
    }
    ready.len()
}
