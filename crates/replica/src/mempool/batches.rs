//! The batches that operators recently sent to all, so that a proposal can name its operations.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tovana_protocol::{Digest, Domain};

use super::queues::Source;

/// Longer than an operation waits for a block under overload.
const RETENTION: Duration = Duration::from_secs(3);
const MAX_BYTES_PER_OPERATOR: usize = 16 * 1024 * 1024;

/// Encoded operations, which may be malformed.
pub type Batch = Arc<Vec<Vec<u8>>>;

#[derive(Default)]
struct Usage {
    /// The arrival, digest and size of each batch, oldest first.
    batches: VecDeque<(Instant, Digest, usize)>,
    byte_count: usize,
}

#[derive(Default)]
struct Contents {
    batches: HashMap<Digest, Batch>,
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
        let Contents { batches, usages } = &mut *self.contents.lock();
        if batches.insert(digest, batch).is_none() {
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

    /// Returns the batches once all have arrived.
    pub async fn wait_for_batches(&self, digests: &[Digest]) -> Vec<Batch> {
        let mut found = Vec::with_capacity(digests.len());
        loop {
            let insertion = self.insertions.notified();
            {
                let contents = self.contents.lock();
                let missing = digests[found.len()..].iter();
                found.extend(missing.map_while(|digest| contents.batches.get(digest).cloned()));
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
    use tovana_protocol::Address;

    use super::*;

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
