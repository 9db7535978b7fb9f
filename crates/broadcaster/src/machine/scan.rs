//! Which jobs the next block could hold, and how its slots are divided among the classes.

use std::collections::BTreeMap;

use bitcoin::{Transaction, TxIn, Txid, absolute, relative};
use tovana_chain::StoreError;
use tovana_protocol::BaseHeight;
use tovana_protocol::base::MAX_DISPUTE_SLOTS;

use super::queue::{JobId, Queue, Subject, Terms};
use super::sharing::count_slots;
use super::{Action, ChainView, FeeMachine, Output};
use crate::class::ByClass;
use crate::{Class, Outcome};

/// A transaction that waits for a timelock is checked for conflicts this often.
const MAX_SLEEP_BLOCKS: u32 = 16;
/// Longer chains confirm over several blocks. It keeps packages within the base ledger's limit.
const MAX_CHAIN_DEPTH: usize = 8;
/// One class takes at most 90% of a block.
const MAX_CLASS_SLOT_COUNT: u64 = MAX_DISPUTE_SLOTS;

/// Returns the slots of `class` together with those above it. The total stays below a block, so a
/// node never outbids itself, and no flood of Rejects stops its exits or its checkpoints.
fn get_cumulative_slot_limit(class: Class) -> u64 {
    match class {
        Class::Move | Class::Reject => MAX_CLASS_SLOT_COUNT,
        Class::Exit => MAX_CLASS_SLOT_COUNT + 10,
        Class::Routine => MAX_CLASS_SLOT_COUNT + 15,
    }
}

fn get_delay_blocks(input: &TxIn) -> u32 {
    match input.sequence.to_relative_lock_time() {
        Some(relative::LockTime::Blocks(blocks)) => u32::from(blocks.value()),
        _ => 0,
    }
}

#[derive(Clone, Copy)]
pub(super) struct Ready {
    pub id: JobId,
    /// With the class, deadline, weight and value of its first descendant in the queue's order.
    pub terms: Terms,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Readiness {
    /// It is valid in the next block, together with its unconfirmed ancestors.
    Ready,
    /// It cannot be sent before the tip reaches this height.
    Waiting(BaseHeight),
    Finished(Outcome),
}

impl FeeMachine {
    /// Sets `ready`, and removes the finished broadcasts that it meets. It stops reading the chain
    /// once a class has its slots, so that a round's lookups do not grow with the backlog.
    pub(super) fn scan_queue(&mut self, chain: &dyn ChainView) {
        let parents_per_child = ByClass::from_fn(|class| self.get_parents_per_child(class));
        let (queue, tip, output) = (&self.queue, self.tip, &mut self.output);
        let (ready, visited, job_counts) = Default::default();
        let mut scanner =
            Scanner { queue, chain, tip, output, ready, visited, job_counts, parents_per_child };
        // A job whose cap is below the market would only hold a slot, so it gets what is left.
        for is_priced_out in [false, true] {
            for class in Class::ALL {
                let is_due =
                    |terms: &Terms| is_priced_out == self.market.has_outbid(terms.max_rate);
                // Otherwise outbidding the low bids for small vaults would keep a large one's Reject
                // in the queue. The other half of the slots still serves the earliest deadlines.
                if class == Class::Reject && self.outbid_height == Some(tip) {
                    let ids = queue.list_rejects_by_value();
                    scanner.visit_jobs(ids, (class, MAX_CLASS_SLOT_COUNT / 2), is_due);
                }
                scanner.visit_jobs(queue.list_class(class), (class, MAX_CLASS_SLOT_COUNT), is_due);
            }
        }
        let Scanner { ready, visited, .. } = scanner;
        self.ready = ready;
        for (id, readiness) in visited {
            match (readiness, id, self.queue.get_job_mut(id)) {
                (Readiness::Waiting(height), _, Some(job)) => {
                    job.wake_height = tip.add_blocks(MAX_SLEEP_BLOCKS).min(height);
                }
                (Readiness::Finished(outcome), JobId::Broadcast(txid), _) => {
                    self.finish_broadcast(txid, outcome);
                }
                _ => {}
            }
        }
    }

    /// The descendants of a conflicted transaction can never confirm, so they end with it.
    pub(super) fn finish_broadcast(&mut self, txid: Txid, outcome: Outcome) {
        let txids = match outcome {
            Outcome::Conflicted => self.queue.list_with_descendants(txid),
            Outcome::Finalized(_) => [txid].into(),
        };
        for txid in txids {
            if self.queue.get_broadcast(txid).is_some() {
                self.queue.remove_job(JobId::Broadcast(txid), outcome != Outcome::Conflicted);
                self.output.actions.push(Action::Finish(txid, outcome));
            }
        }
    }
}

struct Scanner<'a> {
    queue: &'a Queue,
    chain: &'a dyn ChainView,
    tip: BaseHeight,
    output: &'a mut Output,
    ready: Vec<Ready>,
    visited: BTreeMap<JobId, Readiness>,
    /// The ready broadcasts and the ready posts.
    job_counts: ByClass<(usize, u64)>,
    parents_per_child: ByClass<usize>,
}

impl Scanner<'_> {
    /// Stops once `class` has `max_slot_count` slots, or the block has no more for it.
    fn visit_jobs(
        &mut self,
        ids: impl Iterator<Item = JobId>,
        (class, max_slot_count): (Class, u64),
        is_due: impl Fn(&Terms) -> bool,
    ) {
        for id in ids {
            if !self.has_free_slot(class, max_slot_count) {
                break;
            }
            if let Some(job) = self.queue.get_job(id).filter(|job| is_due(&job.terms)) {
                self.visit_job(id, &job.terms, 0);
            }
        }
    }

    fn has_free_slot(&self, class: Class, max_slot_count: u64) -> bool {
        let slot_counts = ByClass::from_fn(|class| {
            let (broadcast_count, post_count) = self.job_counts[class];
            count_slots(broadcast_count, self.parents_per_child[class]) + post_count
        });
        slot_counts[class] < max_slot_count
            && slot_counts.sum_through(Class::Routine) < get_cumulative_slot_limit(class)
    }

    /// `descendant` holds the terms of the job at depth 0.
    fn visit_job(&mut self, id: JobId, descendant: &Terms, depth: usize) -> Readiness {
        let job = self.queue.get_job(id).filter(|_| depth < MAX_CHAIN_DEPTH);
        // The parent may be submitted, or be visited in its own turn, before the next block.
        let Some(job) = job else { return Readiness::Waiting(self.tip) };
        if job.wake_height > self.tip {
            return Readiness::Waiting(job.wake_height);
        }
        if let Some(readiness) = self.visited.get(&id) {
            return *readiness;
        }
        let readiness = match &job.subject {
            Subject::Broadcast(broadcast) => {
                let result = self.assess_transaction(id, &broadcast.transaction, descendant, depth);
                self.output.check_read(result).unwrap_or(Readiness::Waiting(self.tip))
            }
            Subject::Post(post) if post.is_unconfirmed() => Readiness::Ready,
            Subject::Post(_) => Readiness::Waiting(self.tip),
        };
        if readiness == Readiness::Ready {
            let Terms { class, deadline, timeout_blocks, weight, value, .. } = *descendant;
            match job.subject {
                Subject::Broadcast(_) => self.job_counts[class].0 += 1,
                Subject::Post(_) => self.job_counts[class].1 += 1,
            }
            self.ready.push(Ready {
                id,
                terms: Terms { class, deadline, timeout_blocks, weight, value, ..job.terms },
            });
        }
        self.visited.insert(id, readiness);
        readiness
    }

    fn assess_transaction(
        &mut self,
        id: JobId,
        transaction: &Transaction,
        descendant: &Terms,
        depth: usize,
    ) -> Result<Readiness, StoreError> {
        // One lookup tells both whether it confirmed and whether a conflict did.
        for input in &transaction.input {
            match self.chain.get_spend(&input.previous_output)? {
                Some(spend) if !spend.is_final => return Ok(Readiness::Waiting(self.tip.next())),
                Some(spend) if JobId::Broadcast(spend.txid) == id => {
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
        let (timelocked, others): (Vec<_>, _) =
            transaction.input.iter().partition(|input| get_delay_blocks(input) > 0);
        for input in timelocked.into_iter().chain(others) {
            match self.assess_input(input, descendant, depth)? {
                Readiness::Ready => {}
                // It cannot confirm yet, so it must not raise the class of its other parents.
                waiting @ Readiness::Waiting(_)
                    if get_delay_blocks(input) > 0 && !descendant.class.is_dispute() =>
                {
                    return Ok(waiting);
                }
                Readiness::Waiting(height) => wake_height = wake_height.max(Some(height)),
                finished @ Readiness::Finished(_) => return Ok(finished),
            }
        }
        Ok(wake_height.map_or(Readiness::Ready, Readiness::Waiting))
    }

    fn assess_input(
        &mut self,
        input: &TxIn,
        descendant: &Terms,
        depth: usize,
    ) -> Result<Readiness, StoreError> {
        let parent_txid = input.previous_output.txid;
        let delay_blocks = get_delay_blocks(input);
        if let Some(parent) = self.chain.get_confirmation(&parent_txid)? {
            let wake_height = parent.position.height.add_blocks(delay_blocks.saturating_sub(1));
            return Ok(match delay_blocks {
                0 => Readiness::Ready,
                _ if wake_height <= self.tip => Readiness::Ready,
                _ if parent.is_final => Readiness::Waiting(wake_height),
                _ => Readiness::Waiting(self.tip.next()),
            });
        }
        // A Repay cannot share a block with its Claim, so it does not raise the Claim's class.
        if delay_blocks > 0 && !descendant.class.is_dispute() {
            return Ok(Readiness::Waiting(self.tip.add_blocks(delay_blocks)));
        }
        Ok(match self.visit_job(JobId::Broadcast(parent_txid), descendant, depth + 1) {
            Readiness::Ready if delay_blocks > 0 => Readiness::Waiting(self.tip.next()),
            Readiness::Finished(Outcome::Finalized(_)) => Readiness::Waiting(self.tip),
            readiness => readiness,
        })
    }
}
