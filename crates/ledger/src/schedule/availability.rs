//! Demands for a checkpoint's data, and the posts that answer them.

use alloc::vec::Vec;
use core::ops::Range;

use tovana_protocol::base::{DemandGrant, PostedSegments, Tag, Transaction, TxOut, WatcherDemand};
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Address, Amount, Digest, Parameters, Segment, Signature};
use tovana_state::{Key, ReadStore, Store};

use super::meter::Meter;
use super::records::{RecordKey, Schedule};
use super::{
    Availability, BlockContext, CheckpointRecord, ScheduleError, get_checkpoint, get_registry,
};
use crate::Rules;

/// The segment bytes that fit in a transaction next to its proof, inputs and change.
pub const MAX_POST_BYTES: usize = 390_000;
/// These two limits bound the hashing in one step.
pub const MAX_POST_SEGMENTS: usize = 1_024;
pub const MAX_POST_OPERATIONS: usize = 8_192;

/// The most checkpoints that one demand covers if settlement is metered.
pub const MAX_DEMANDED_CHECKPOINTS: usize = 256;
/// A header's size is only the quorum's statement, so a capped price counts at most this many posts.
const MAX_PRICED_POSTS: u64 = 100;

const WORD_BITS: u64 = u128::BITS as u64;

/// What a paid demand must spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DemandPrice {
    /// To the checkpoint's poster, in the first output.
    pub payment: Amount,
    /// In the tag's output.
    pub burn: Amount,
}

impl CheckpointRecord {
    pub fn compute_demand_price(&self, rules: &Rules, parameters: &Parameters) -> DemandPrice {
        let post_count = self.get_data_weight().div_ceil(MAX_POST_BYTES as u64);
        let price_posts = |count| Amount(parameters.demand_price.0.saturating_mul(count));
        if rules.caps_demand_price() {
            DemandPrice {
                payment: Amount::ZERO,
                burn: price_posts(post_count.min(MAX_PRICED_POSTS)),
            }
        } else {
            DemandPrice { payment: price_posts(post_count), burn: price_posts(post_count) }
        }
    }

    /// Returns the first and the last output of a paid demand.
    pub fn build_demand_outputs(&self, price: DemandPrice) -> [TxOut; 2] {
        let tag = Tag::PaidDemand { checkpoint_index: self.index }.to_output();
        [TxOut::to_key(self.poster_key, price.payment), TxOut { amount: price.burn, ..tag }]
    }

    /// Returns the indexes of the posted segments, if they are part of this checkpoint.
    pub fn check_post(&self, post: &PostedSegments) -> Result<Range<u64>, ScheduleError> {
        let segment_count = post.segments.len();
        let operation_count =
            post.segments.iter().map(|segment| segment.get_operations().len()).sum();
        if segment_count > MAX_POST_SEGMENTS || operation_count > MAX_POST_OPERATIONS {
            return Err(ScheduleError::OversizedPost { segment_count, operation_count });
        }
        post.segments.iter().try_for_each(Segment::check_limits)?;
        let start = post.first_segment_index;
        let leaves: Vec<_> = post.segments.iter().map(Segment::compute_digest).collect();
        let root = post.proof.compute_root(start, &leaves, self.segment_count);
        let range = self.get_segment_range();
        let has_other_prefix = start == range.start && !post.proof.has_prefix(&self.start.log);
        if !range.contains(&start) || root != Some(self.log_root) || has_other_prefix {
            return Err(ScheduleError::WrongSegments(start));
        }
        Ok(start..start + segment_count as u64)
    }

    fn is_demandable(&self, rules: &Rules, block: &BlockContext) -> bool {
        let is_replaceable = rules.admits_racing_checkpoints() && block.height == self.height;
        self.availability == Availability::NotDemanded
            && !is_replaceable
            && block.height < self.get_window_end(block.parameters)
    }

    fn open_demand(mut self, store: &mut impl Store) {
        let range = self.get_segment_range();
        self.availability = Availability::Demanded { missing_count: range.end - range.start };
        self.save(store);
    }
}

/// Whether pending checkpoint `index` has executed in part, and so can no longer be demanded.
pub fn has_started_execution(store: &impl ReadStore, index: u64) -> bool {
    Schedule::load(store).is_executing(store, index)
}

impl Schedule {
    fn is_executing(&self, store: &impl ReadStore, index: u64) -> bool {
        index == self.checkpoints.start
            && self.rules.meters_settlement()
            && Meter::load(store).is_some_and(|meter| meter.has_partial_checkpoint())
    }
}

/// Whether `address` is a cosigning or retired watcher in the registry. In era 1, whether it is a
/// cosigning watcher of genesis, or has a grant from one that is or has.
pub fn has_free_demands(store: &impl ReadStore, address: &Address) -> bool {
    if Schedule::load(store).rules.has_watcher_registry() {
        let registry = get_registry(store);
        return registry.get_entry(address).is_some_and(|it| it.kind != WatcherKind::Standing);
    }
    store.contains(&RecordKey::Watcher(*address).to_key())
}

fn authenticate_watcher(
    store: &impl ReadStore,
    watcher: &Address,
    digest: &Digest,
    signature: &Signature,
    mut verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let is_authentic =
        has_free_demands(store, watcher) && verify_signature(watcher, &digest.0, signature);
    is_authentic.then_some(()).ok_or(ScheduleError::NotAWatcher(*watcher))
}

pub(super) fn accept_grant(
    store: &mut impl Store,
    block: &BlockContext,
    grant: &DemandGrant,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let digest = DemandGrant::compute_signed_digest(block.network_id, &grant.grantee);
    authenticate_watcher(store, &grant.watcher, &digest, &grant.signature, verify_signature)?;
    store.set(RecordKey::Watcher(grant.grantee).to_key(), &[]);
    Ok(())
}

pub(super) fn accept_watcher_demand(
    store: &mut impl Store,
    block: &BlockContext,
    demand: &WatcherDemand,
    verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Result<(), ScheduleError> {
    let digest = demand.compute_signed_digest(block.network_id);
    authenticate_watcher(store, &demand.watcher, &digest, &demand.signature, verify_signature)?;
    let schedule = Schedule::load(store);
    let limit =
        if schedule.rules.meters_settlement() { MAX_DEMANDED_CHECKPOINTS } else { usize::MAX };
    let is_named = |index: &u64| (demand.first_index..=demand.last_index).contains(index);
    for index in schedule.checkpoints.to_range().filter(is_named).take(limit) {
        if let Some(checkpoint) = find_demandable(store, &schedule, block, index) {
            checkpoint.open_demand(store);
        }
    }
    Ok(())
}

pub(super) fn accept_paid_demand(
    store: &mut impl Store,
    block: &BlockContext,
    transaction: &Transaction,
    index: u64,
) -> Result<(), ScheduleError> {
    let schedule = Schedule::load(store);
    let checkpoint = find_demandable(store, &schedule, block, index)
        .ok_or(ScheduleError::NotDemandable(index))?;
    let price = checkpoint.compute_demand_price(&schedule.rules, block.parameters);
    let pays_poster = |output: &TxOut| {
        output.get_key() == Some(checkpoint.poster_key) && output.amount >= price.payment
    };
    match transaction.outputs.as_slice() {
        [payment, .., tag] if pays_poster(payment) && tag.amount >= price.burn => {
            checkpoint.open_demand(store);
            Ok(())
        }
        _ => Err(ScheduleError::UnderpaidDemand { index, price }),
    }
}

fn find_demandable(
    store: &impl ReadStore,
    schedule: &Schedule,
    block: &BlockContext,
    index: u64,
) -> Option<CheckpointRecord> {
    CheckpointRecord::load(store, index).filter(|it| {
        index >= schedule.checkpoints.start
            && !schedule.is_executing(store, index)
            && it.is_demandable(&schedule.rules, block)
    })
}

pub(super) fn accept_post(
    store: &mut impl Store,
    post: &PostedSegments,
) -> Result<(), ScheduleError> {
    let index = post.checkpoint_index;
    let mut checkpoint = get_checkpoint(store, index).ok_or(ScheduleError::NotDemanded(index))?;
    let bitmap = PostedBitmap { checkpoint_index: index, prefix: None };
    checkpoint.availability = bitmap.record_post(store, &checkpoint, post)?;
    checkpoint.save(store);
    Ok(())
}

pub fn is_segment_posted(
    store: &impl ReadStore,
    checkpoint_index: u64,
    segment_index: u64,
) -> bool {
    PostedBitmap { checkpoint_index, prefix: None }.contains(store, segment_index)
}

fn get_word_indexes(segments: &Range<u64>) -> Range<u64> {
    segments.start / WORD_BITS..segments.end.div_ceil(WORD_BITS)
}

/// The posted segments of a demanded checkpoint, or of one of its prefixes.
#[derive(Clone, Copy)]
pub(super) struct PostedBitmap {
    pub checkpoint_index: u64,
    /// The digest of the prefix's header.
    pub prefix: Option<Digest>,
}

impl PostedBitmap {
    pub fn contains(self, store: &impl ReadStore, segment_index: u64) -> bool {
        let word = store.get::<u128>(&self.get_word_key(segment_index / WORD_BITS));
        word.is_some_and(|word| word >> (segment_index % WORD_BITS) & 1 == 1)
    }

    /// Checks `post` against `checkpoint`, and returns the checkpoint's availability after it.
    pub fn record_post(
        self,
        store: &mut impl Store,
        checkpoint: &CheckpointRecord,
        post: &PostedSegments,
    ) -> Result<Availability, ScheduleError> {
        let Availability::Demanded { missing_count } = checkpoint.availability else {
            return Err(ScheduleError::NotDemanded(checkpoint.index));
        };
        Ok(match missing_count - self.insert_range(store, checkpoint.check_post(post)?) {
            0 => Availability::Posted,
            missing_count => Availability::Demanded { missing_count },
        })
    }

    /// Lists the keys of the records that have the bits of `segments`.
    pub fn list_keys(self, segments: Range<u64>) -> impl Iterator<Item = Key> {
        get_word_indexes(&segments).map(move |word_index| self.get_word_key(word_index))
    }

    /// Returns how many of `segments` had not been posted before.
    fn insert_range(self, store: &mut impl Store, segments: Range<u64>) -> u64 {
        let mut new_count = 0;
        for word_index in get_word_indexes(&segments) {
            let key = self.get_word_key(word_index);
            let mask = (0..WORD_BITS)
                .filter(|bit| segments.contains(&(word_index * WORD_BITS + bit)))
                .fold(0u128, |mask, bit| mask | 1 << bit);
            let word: u128 = store.get(&key).unwrap_or(0);
            new_count += u64::from((mask & !word).count_ones());
            store.put(key, &(word | mask));
        }
        new_count
    }

    fn get_word_key(self, word_index: u64) -> Key {
        let checkpoint_index = self.checkpoint_index;
        match self.prefix {
            None => RecordKey::PostedBits { checkpoint_index, word_index },
            Some(header_digest) => {
                RecordKey::PrefixBits { checkpoint_index, header_digest, word_index }
            }
        }
        .to_key()
    }
}
