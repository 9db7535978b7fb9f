//! The batches that operators recently sent to all, so that a proposal can name its operations.
//!
//! An operator can send its batch to the leader alone. Acknowledgments would show that, but only
//! after a round trip. So voters report what never arrived, and the leader stops naming the batches
//! of that operator.

use std::collections::hash_map::Entry::Vacant;
use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tovana_protocol::{Address, Digest, Domain};

use super::queues::Source;
use crate::runtime::Instant;

/// Longer than an operation waits for a block under overload.
const RETENTION: Duration = Duration::from_secs(3);
const MAX_BYTES_PER_OPERATOR: usize = 16 * 1024 * 1024;
/// Voters still have a batch of this age, and the leader has it until their reports arrive.
const MAX_NAMED_AGE: Duration = Duration::from_secs(2);
const EXCLUSION_TIME: Duration = Duration::from_secs(600);

/// Encoded operations, which may be malformed.
pub type Batch = Arc<Vec<Vec<u8>>>;

#[derive(Default)]
struct Usage {
    /// The arrival, digest and size of each batch, oldest first.
    batches: VecDeque<(Instant, Digest, usize)>,
    byte_count: usize,
}

struct CachedBatch {
    batch: Batch,
    source: Source,
    arrival: Instant,
    /// The voters that lacked it.
    reporters: HashSet<Address>,
}

#[derive(Default)]
struct Contents {
    batches: HashMap<Digest, CachedBatch>,
    excluded_until: HashMap<Source, Instant>,
    usages: HashMap<Source, Usage>,
}

#[derive(Default)]
pub struct BatchCache {
    contents: Mutex<Contents>,
    insertions: Notify,
}

impl BatchCache {
    /// `message` is the encoding of `batch`. Returns the digest that names it.
    pub fn insert(&self, source: Source, message: &[u8], batch: Batch, now: Instant) -> Digest {
        let digest = Digest::hash_parts(Domain::BlockBody, &[message]);
        let byte_count = message.len() + batch.len() * size_of::<Vec<u8>>();
        let Contents { batches, usages, .. } = &mut *self.contents.lock();
        if let Vacant(entry) = batches.entry(digest) {
            entry.insert(CachedBatch { batch, source, arrival: now, reporters: HashSet::new() });
            let usage = usages.entry(source).or_default();
            usage.batches.push_back((now, digest, byte_count));
            usage.byte_count += byte_count;
        }
        usages.retain(|_, usage| {
            while let Some((_, digest, size)) = usage.batches.pop_front_if(|(arrival, ..)| {
                now >= *arrival + RETENTION || usage.byte_count > MAX_BYTES_PER_OPERATOR
            }) {
                usage.byte_count -= size;
                batches.remove(&digest);
            }
            !usage.batches.is_empty()
        });
        self.insertions.notify_waiters();
        digest
    }

    /// Whether the voters probably have the batch.
    pub fn may_name(&self, digest: &Digest, now: Instant) -> bool {
        let Contents { batches, excluded_until, .. } = &*self.contents.lock();
        batches.get(digest).is_some_and(|cached| {
            now < cached.arrival + MAX_NAMED_AGE
                && excluded_until.get(&cached.source).is_none_or(|end| now >= *end)
        })
    }

    /// Excludes the batch's source once more than `fault_count` voters have lacked it.
    pub fn report_missing(
        &self,
        digest: &Digest,
        voter: Address,
        fault_count: usize,
        now: Instant,
    ) {
        let Contents { batches, excluded_until, .. } = &mut *self.contents.lock();
        if let Some(cached) = batches.get_mut(digest)
            && cached.reporters.insert(voter)
            && cached.reporters.len() > fault_count
        {
            excluded_until.insert(cached.source, now + EXCLUSION_TIME);
        }
    }

    pub fn list_missing(&self, digests: &[Digest]) -> Vec<Digest> {
        let batches = &self.contents.lock().batches;
        digests.iter().filter(|digest| !batches.contains_key(digest)).copied().collect()
    }

    /// Returns the batches once all have arrived.
    pub async fn wait_for_batches(&self, digests: &[Digest]) -> Vec<Batch> {
        let mut found = Vec::with_capacity(digests.len());
        loop {
            let insertion = self.insertions.notified();
            {
                let contents = self.contents.lock();
                let missing = digests[found.len()..].iter();
                found
                    .extend(missing.map_while(|digest| {
                        Some(Arc::clone(&contents.batches.get(digest)?.batch))
                    }));
            }
            if found.len() == digests.len() {
                return found;
            }
            insertion.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_batch_that_an_honest_voter_lacked_excludes_only_its_source() {
        let (cache, now) = (BatchCache::default(), Instant::now());
        let digests = [(1, 0), (1, 1), (2, 2)].map(|(operator, byte)| {
            cache.insert(Some(Address([operator; 32])), &[byte], Batch::default(), now)
        });
        for (voter, is_named) in [(7, true), (7, true), (8, false)] {
            cache.report_missing(&digests[0], Address([voter; 32]), 1, now);
            assert_eq!(digests.map(|it| cache.may_name(&it, now)), [is_named, is_named, true]);
        }
        assert!(!cache.may_name(&digests[2], now + MAX_NAMED_AGE));
    }

    #[test]
    fn an_operator_displaces_only_its_own_batches() {
        let (cache, now) = (BatchCache::default(), Instant::now());
        let insert = |operator, byte, now| {
            let message = vec![byte; MAX_BYTES_PER_OPERATOR / 2];
            cache.insert(Some(Address([operator; 32])), &message, Batch::default(), now)
        };
        let digests = [insert(1, 0, now), insert(2, 1, now), insert(2, 2, now), insert(2, 3, now)];
        let is_cached = |digest| cache.wait_for_batches(&[digest]).now_or_never().is_some();
        assert_eq!(digests.map(is_cached), [true, false, true, true]);
        insert(3, 4, now + RETENTION);
        assert_eq!(digests.map(is_cached), [false; 4]);
    }
}
