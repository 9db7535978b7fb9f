//! The fixed transactions that are not final yet, and which of them the next block could hold.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::{OutPoint, TxIn, Txid, absolute, relative};
use tovana_protocol::BaseHeight;

use super::bid::Bid;
use super::{Broadcast, Outcome};
use tovana_chain::{Follower, StoreError};

/// A transaction that waits for a timelock is checked for conflicts this often.
const MAX_SLEEP_BLOCKS: u32 = 16;
/// Longer chains confirm over several blocks. It keeps packages within the base ledger's limit.
const MAX_CHAIN_DEPTH: usize = 8;

pub(super) struct Job {
    pub broadcast: Broadcast,
    pub bid: Bid,
    /// It is not looked at while the tip is lower.
    pub wake_height: BaseHeight,
    /// A conflict in the mempool must be outbid, so it does not share a fee child.
    pub is_contested: bool,
    order: Order,
}

/// Deadline, then order of submission.
type Order = (BaseHeight, u64, Txid);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Readiness {
    /// It is valid in the next block, together with its unconfirmed ancestors.
    Ready,
    /// It cannot be sent before the tip reaches this height.
    Waiting(BaseHeight),
    Finished(Outcome),
}

/// The result of one pass over the queue.
#[derive(Default)]
pub(super) struct Scan {
    /// Parents first, each with the earliest deadline among itself and its descendants.
    pub ready: Vec<(Txid, Option<BaseHeight>)>,
    pub finished: Vec<(Txid, Outcome)>,
    visited: HashMap<Txid, Readiness>,
}

#[derive(Default)]
pub(super) struct Queue {
    pub jobs: HashMap<Txid, Job>,
    order: BTreeSet<Order>,
    /// How many jobs spend each outpoint. The wallet must not spend these.
    input_counts: HashMap<OutPoint, usize>,
    next_sequence: u64,
}

impl Queue {
    pub fn insert(&mut self, txid: Txid, broadcast: Broadcast) {
        if self.jobs.contains_key(&txid) {
            return;
        }
        for input in &broadcast.transaction.input {
            *self.input_counts.entry(input.previous_output).or_default() += 1;
        }
        self.next_sequence += 1;
        let order = (broadcast.deadline.unwrap_or(BaseHeight(u32::MAX)), self.next_sequence, txid);
        self.order.insert(order);
        let (bid, wake_height) = (Bid::default(), BaseHeight(0));
        self.jobs.insert(txid, Job { broadcast, bid, wake_height, is_contested: false, order });
    }

    pub fn remove(&mut self, txid: &Txid) -> Option<Job> {
        let job = self.jobs.remove(txid)?;
        self.order.remove(&job.order);
        for TxIn { previous_output, .. } in &job.broadcast.transaction.input {
            match self.input_counts.get_mut(previous_output) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.input_counts.remove(previous_output)),
            }
        }
        Some(job)
    }

    /// Adds to `finished` the jobs that descend from a conflicted one, and so can never confirm.
    pub fn add_orphans(&self, finished: &mut Vec<(Txid, Outcome)>) {
        let conflicted = finished.iter().filter(|(_, outcome)| *outcome == Outcome::Conflicted);
        let mut generation: HashSet<_> = conflicted.map(|(txid, _)| *txid).collect();
        while !generation.is_empty() {
            let orphans = self.jobs.iter().filter(|(_, job)| {
                let mut inputs = job.broadcast.transaction.input.iter();
                inputs.any(|input| generation.contains(&input.previous_output.txid))
            });
            generation = orphans.map(|(txid, _)| *txid).collect();
            finished.extend(generation.iter().map(|txid| (*txid, Outcome::Conflicted)));
        }
    }

    pub fn has_input(&self, outpoint: &OutPoint) -> bool {
        self.input_counts.contains_key(outpoint)
    }

    /// Looks at jobs in deadline order until `ready_limit` are ready, so that the work for one
    /// block does not grow with the backlog.
    pub fn scan(
        &mut self,
        follower: &Follower,
        tip: BaseHeight,
        ready_limit: usize,
    ) -> Result<Scan, StoreError> {
        let mut scanner = Scanner { jobs: &self.jobs, follower, tip, scan: Scan::default() };
        for (_, _, txid) in &self.order {
            if scanner.scan.ready.len() >= ready_limit {
                break;
            }
            let job = &self.jobs[txid];
            if job.wake_height <= tip {
                scanner.visit(*txid, job.broadcast.deadline, 0)?;
            }
        }
        let scan = scanner.scan;
        for (txid, readiness) in &scan.visited {
            if let (Readiness::Waiting(height), Some(job)) = (readiness, self.jobs.get_mut(txid)) {
                job.wake_height = tip.add_blocks(MAX_SLEEP_BLOCKS).min(*height);
            }
        }
        Ok(scan)
    }
}

struct Scanner<'a> {
    jobs: &'a HashMap<Txid, Job>,
    follower: &'a Follower,
    tip: BaseHeight,
    scan: Scan,
}

impl Scanner<'_> {
    fn visit(
        &mut self,
        txid: Txid,
        deadline: Option<BaseHeight>,
        depth: usize,
    ) -> Result<Readiness, StoreError> {
        if let Some(readiness) = self.scan.visited.get(&txid) {
            return Ok(*readiness);
        }
        let job = self.jobs.get(&txid).filter(|_| depth < MAX_CHAIN_DEPTH);
        // The parent may be submitted, or be visited in its own turn, before the next block.
        let Some(job) = job else { return Ok(Readiness::Waiting(self.tip)) };
        if job.wake_height > self.tip {
            return Ok(Readiness::Waiting(job.wake_height));
        }
        let readiness = self.compute_readiness(txid, &job.broadcast, deadline, depth)?;
        match readiness {
            Readiness::Ready => self.scan.ready.push((txid, deadline)),
            Readiness::Finished(outcome) => self.scan.finished.push((txid, outcome)),
            Readiness::Waiting(_) => {}
        }
        self.scan.visited.insert(txid, readiness);
        Ok(readiness)
    }

    fn compute_readiness(
        &mut self,
        txid: Txid,
        Broadcast { transaction, .. }: &Broadcast,
        deadline: Option<BaseHeight>,
        depth: usize,
    ) -> Result<Readiness, StoreError> {
        // One lookup tells both whether it confirmed and whether a conflict did.
        for input in &transaction.input {
            match self.follower.get_spend(&input.previous_output)? {
                Some(spend) if !spend.is_final => return Ok(Readiness::Waiting(self.tip.next())),
                Some(spend) if spend.txid == txid => {
                    return Ok(Readiness::Finished(Outcome::Finalized(spend)));
                }
                Some(_) => return Ok(Readiness::Finished(Outcome::Conflicted)),
                None => {}
            }
        }
        let mut wake_height = match transaction.lock_time {
            absolute::LockTime::Blocks(height) if transaction.is_lock_time_enabled() => {
                Some(BaseHeight(height.to_consensus_u32())).filter(|height| *height > self.tip)
            }
            _ => None,
        };
        for input in &transaction.input {
            match self.assess_input(input, deadline, depth)? {
                Readiness::Ready => {}
                Readiness::Waiting(height) => wake_height = wake_height.max(Some(height)),
                finished @ Readiness::Finished(_) => return Ok(finished),
            }
        }
        Ok(wake_height.map_or(Readiness::Ready, Readiness::Waiting))
    }

    fn assess_input(
        &mut self,
        input: &TxIn,
        deadline: Option<BaseHeight>,
        depth: usize,
    ) -> Result<Readiness, StoreError> {
        let parent_txid = input.previous_output.txid;
        let delay_blocks = match input.sequence.to_relative_lock_time() {
            Some(relative::LockTime::Blocks(blocks)) => u32::from(blocks.value()),
            _ => 0,
        };
        if let Some(parent) = self.follower.get_confirmation(&parent_txid)? {
            let wake_height = parent.position.height.add_blocks(delay_blocks.saturating_sub(1));
            return Ok(match delay_blocks {
                0 => Readiness::Ready,
                _ if wake_height <= self.tip => Readiness::Ready,
                _ if parent.is_final => Readiness::Waiting(wake_height),
                _ => Readiness::Waiting(self.tip.next()),
            });
        }
        Ok(match self.visit(parent_txid, deadline, depth + 1)? {
            Readiness::Ready if delay_blocks > 0 => Readiness::Waiting(self.tip.next()),
            Readiness::Finished(Outcome::Finalized(_)) => Readiness::Waiting(self.tip),
            readiness => readiness,
        })
    }
}
