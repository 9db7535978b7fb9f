//! The transactions that are not final yet, in order of priority.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Txid};
use tovana_protocol::BaseHeight;

use super::PostId;
use super::bid::{Bid, round_down};
use super::post_job::PostJob;
use crate::class::ByClass;
use crate::{Bidding, Broadcast, Class, Post, Weights};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum JobId {
    Broadcast(Txid),
    /// The machine's own post, which merges small coins.
    Consolidation,
    Post(PostId),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    pub class: Class,
    pub bidding: Bidding,
    pub deadline: Option<BaseHeight>,
    /// The blocks that a broadcast had left when it first had a finite deadline, plus
    /// [`Queue::uncontested_block_count`] at that time. It is 0 until then.
    pub timeout_blocks: u32,
    pub weight: u8,
    pub value: u64,
    pub min_rate: u64,
    pub max_rate: u64,
    pub reserved_fee: u64,
    pub is_defence: bool,
}

impl Terms {
    pub fn get_weights(&self) -> Weights {
        Weights::new(self.weight, self.value)
    }
}

pub(super) enum Subject {
    Broadcast(Broadcast),
    Post(Box<PostJob>),
}

pub(super) struct Job {
    pub subject: Subject,
    pub terms: Terms,
    pub bid: Bid,
    /// It is not looked at while the tip is lower.
    pub wake_height: BaseHeight,
    sequence: u64,
}

/// Class, then expedited jobs before the others, then deadline, weight and order of submission.
type Priority = (Class, bool, BaseHeight, Reverse<u8>, u64);

impl Job {
    fn get_priority(&self) -> Priority {
        let Terms { class, bidding, deadline, weight, .. } = self.terms;
        (
            class,
            bidding != Bidding::Expedited,
            deadline.unwrap_or(BaseHeight(u32::MAX)),
            Reverse(weight),
            self.sequence,
        )
    }

    fn get_value_priority(&self) -> Option<(Reverse<u128>, Priority)> {
        (self.terms.class == Class::Reject)
            .then(|| (Reverse(self.terms.get_weights().by_value), self.get_priority()))
    }
}

#[derive(Default)]
pub(super) struct Queue {
    jobs: BTreeMap<JobId, Job>,
    order: BTreeMap<Priority, JobId>,
    rejects_by_value: BTreeMap<(Reverse<u128>, Priority), JobId>,
    /// Each input of each broadcast.
    spends: BTreeSet<(OutPoint, Txid)>,
    pub job_counts: ByClass<usize>,
    pub total_weights: ByClass<Weights>,
    pub fees_paid: u64,
    /// The part of `fees_paid` that was for Rejects and defences, which an attacker can cause cheaply.
    pub provoked_fees: u64,
    /// The blocks so far that outbid no Reject. Waiting behind a backlog in those raises no bid.
    pub uncontested_block_count: u32,
    next_sequence: u64,
}

impl Queue {
    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn get_job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id)
    }

    pub fn get_job_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(&id)
    }

    pub fn get_broadcast(&self, txid: Txid) -> Option<&Broadcast> {
        match &self.get_job(JobId::Broadcast(txid))?.subject {
            Subject::Broadcast(broadcast) => Some(broadcast),
            Subject::Post(_) => None,
        }
    }

    pub fn get_post(&self, id: JobId) -> Option<&PostJob> {
        match &self.get_job(id)?.subject {
            Subject::Post(post) => Some(post),
            Subject::Broadcast(_) => None,
        }
    }

    pub fn get_post_mut(&mut self, id: JobId) -> Option<&mut PostJob> {
        match &mut self.get_job_mut(id)?.subject {
            Subject::Post(post) => Some(post),
            Subject::Broadcast(_) => None,
        }
    }

    pub fn list_post_ids(&self) -> impl Iterator<Item = JobId> {
        self.jobs.range(JobId::Consolidation..).map(|(id, _)| *id)
    }

    /// Returns the jobs of `class` in order of priority.
    pub fn list_class(&self, class: Class) -> impl Iterator<Item = JobId> {
        let range = (class, false, BaseHeight(0), Reverse(u8::MAX), 0)
            ..=(class, true, BaseHeight(u32::MAX), Reverse(0), u64::MAX);
        self.order.range(range).map(|(_, id)| *id)
    }

    /// Returns the Rejects that may bid the most first, and equal ones in order of priority.
    pub fn list_rejects_by_value(&self) -> impl Iterator<Item = JobId> {
        self.rejects_by_value.values().copied()
    }

    /// Returns a broadcast that spends `outpoint`.
    pub fn find_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        let (spent, txid) = self.spends.range((outpoint, Txid::all_zeros())..).next()?;
        (*spent == outpoint).then_some(*txid)
    }

    pub fn list_with_descendants(&self, txid: Txid) -> BTreeSet<Txid> {
        let (mut txids, mut stack) = (BTreeSet::new(), vec![txid]);
        while let Some(parent) = stack.pop() {
            if txids.insert(parent) {
                let spends = self.spends.range((OutPoint::new(parent, 0), Txid::all_zeros())..);
                let spends = spends.take_while(|(spent, _)| spent.txid == parent);
                stack.extend(spends.map(|(_, child)| *child));
            }
        }
        txids
    }

    pub fn update_bids(&mut self, ids: &[JobId], update: impl Fn(&mut Bid)) {
        for id in ids {
            if let Some(job) = self.jobs.get_mut(id) {
                update(&mut job.bid);
            }
        }
    }

    /// A repeated submission can only raise the priority and the fee cap.
    pub fn insert_broadcast(&mut self, broadcast: Broadcast, tip: BaseHeight) {
        let txid = broadcast.transaction.compute_txid();
        let Broadcast { class, deadline, fee_cap, weight, value, is_defence, .. } = broadcast;
        // At worst it has a fee child to itself, and so pays for two slots.
        let max_rate = fee_cap.map_or(u64::MAX, |cap| round_down(cap.to_sat() / 2));
        let timeout_blocks =
            (deadline.filter(|deadline| deadline.0 < u32::MAX)).map_or(0, |deadline| {
                deadline.count_blocks_since(tip).max(1).saturating_add(self.uncontested_block_count)
            });
        if let Some(mut job) = self.detach_job(JobId::Broadcast(txid)) {
            if job.terms.timeout_blocks == 0 {
                job.terms.timeout_blocks = timeout_blocks;
            }
            job.terms.class = job.terms.class.min(class);
            job.terms.deadline = job.terms.deadline.into_iter().chain(deadline).min();
            job.terms.weight = job.terms.weight.max(weight);
            job.terms.value = job.terms.value.max(value);
            job.terms.max_rate = job.terms.max_rate.max(max_rate);
            job.terms.is_defence = is_defence;
            return self.attach_job(JobId::Broadcast(txid), job);
        }
        self.spends
            .extend(broadcast.transaction.input.iter().map(|input| (input.previous_output, txid)));
        let terms = Terms {
            class,
            bidding: Bidding::ByClass,
            deadline,
            timeout_blocks,
            weight,
            value,
            min_rate: 0,
            max_rate,
            reserved_fee: 0,
            is_defence,
        };
        self.insert_job(JobId::Broadcast(txid), Subject::Broadcast(broadcast), terms);
    }

    pub fn insert_post(&mut self, id: JobId, post: Post) {
        let Post { class, bidding, deadline, fee_cap, min_fee, reserved_fee, .. } = post;
        let max_rate = fee_cap.map_or(u64::MAX, Amount::to_sat);
        let terms = Terms {
            class,
            bidding,
            deadline,
            timeout_blocks: 0,
            // It precedes the posts that have the same deadline and no reserve.
            weight: 1 + u8::from(reserved_fee > Amount::ZERO),
            value: 1,
            min_rate: min_fee.to_sat(),
            max_rate,
            reserved_fee: reserved_fee.to_sat(),
            is_defence: false,
        };
        self.insert_job(id, Subject::Post(Box::new(PostJob::new(post))), terms);
    }

    pub fn raise_max_rate(&mut self, id: JobId, max_rate: u64) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.terms.max_rate = job.terms.max_rate.max(max_rate);
        }
    }

    pub fn remove_job(&mut self, id: JobId, is_confirmed: bool) {
        let Some(job) = self.detach_job(id) else { return };
        if is_confirmed {
            self.fees_paid = self.fees_paid.saturating_add(job.bid.fee_share);
            if job.terms.class == Class::Reject || job.terms.is_defence {
                self.provoked_fees = self.provoked_fees.saturating_add(job.bid.fee_share);
            }
        }
        if let (JobId::Broadcast(txid), Subject::Broadcast(broadcast)) = (id, job.subject) {
            for input in broadcast.transaction.input {
                self.spends.remove(&(input.previous_output, txid));
            }
        }
    }

    fn insert_job(&mut self, id: JobId, subject: Subject, terms: Terms) {
        self.next_sequence += 1;
        let (bid, wake_height, sequence) = (Bid::default(), BaseHeight(0), self.next_sequence);
        self.attach_job(id, Job { subject, terms, bid, wake_height, sequence });
    }

    fn attach_job(&mut self, id: JobId, job: Job) {
        self.job_counts[job.terms.class] += 1;
        self.total_weights[job.terms.class] += job.terms.get_weights();
        self.rejects_by_value.extend(job.get_value_priority().zip(Some(id)));
        self.order.insert(job.get_priority(), id);
        self.jobs.insert(id, job);
    }

    fn detach_job(&mut self, id: JobId) -> Option<Job> {
        let job = self.jobs.remove(&id)?;
        self.job_counts[job.terms.class] -= 1;
        self.total_weights[job.terms.class] -= job.terms.get_weights();
        if let Some(priority) = job.get_value_priority() {
            self.rejects_by_value.remove(&priority);
        }
        self.order.remove(&job.get_priority());
        Some(job)
    }
}
