//! Keeps what the operators stream to a watcher that lags, and commits it if the follower cannot.
//!
//! The oldest half of a full queue moves to the [`Spill`](super::spill::Spill). Some of the operator's
//! certificates travel in the same queue, so that the backlog can be committed in bounded steps. They
//! are verified only then, because the watcher may not know their committee yet.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tovana_protocol::{
    Address, CertifiedHeader, Committee, Digest, Header, SideHeight, decode, encode,
};

use super::certificates::{Newest, STALL_TIMEOUT, may_follow_fork};
use super::pool::{Entry, MAX_SHARDS_PER_OPERATOR, Queues, count_bytes};
use super::spill::MAX_SPILLED_BYTES;
use super::{MAX_FRAME_BYTES, Preface, ProposalPool, build_coding};
use crate::chain::Chain;
use crate::consensus::{Coding, Commitment};
use crate::sync::{SyncError, commit_proposals};
use crate::{StoreError, run_blocking, runtime};

/// A watcher that is nearer to a certificate commits it at once, and so need not store it.
const MIN_LAG_BLOCKS: u64 = 8;
/// A step of the backlog ends at each multiple of these, in the log's height and bytes.
const STEP_BLOCKS: u64 = 32;
const STEP_BYTES: u64 = 2 << 20;
/// For each operator. The files of an honest one have the frames of a step within this.
const MAX_LOADED_BYTES: u64 = MAX_FRAME_BYTES as u64;
const RETRY_DELAY: Duration = Duration::from_secs(3);

/// No block has this digest. It differs by height, so that each certificate makes the pool save.
fn build_certificate_digest(height: SideHeight) -> Digest {
    let mut digest = Digest::ZERO;
    digest.0[..8].copy_from_slice(&height.0.to_le_bytes());
    digest
}

fn is_certificate(entry: &Entry) -> bool {
    entry.preface.header_digest == build_certificate_digest(entry.preface.height)
}

/// Whether the certificate of `header` is needed although that of `next` follows.
fn ends_step(header: &Header, next: &Header) -> bool {
    let get_step = |it: &Header| (it.epoch, it.height.0 / STEP_BLOCKS, it.byte_count / STEP_BYTES);
    get_step(header) != get_step(next)
}

/// Whether `queue` would exceed `1 / divisor` of a limit with one more frame of `frame_bytes`.
fn exceeds_share(queue: &VecDeque<Entry>, frame_bytes: usize, divisor: usize) -> bool {
    queue.len() >= MAX_SHARDS_PER_OPERATOR / divisor
        || count_bytes(queue) + frame_bytes > MAX_FRAME_BYTES / divisor
}

impl Chain {
    /// Adds `frame` to the pool, and first spills the frames that it would displace.
    pub(super) async fn store_frame(
        self: &Arc<Self>,
        sender: Address,
        frame: Bytes,
    ) -> Option<Preface> {
        let (pool, frame_bytes) = (&self.proposals, frame.len());
        if pool.entries.lock().get(&sender).is_some_and(|it| exceeds_share(it, frame_bytes, 1)) {
            let committee = self.get_view().committee.clone();
            let quota_bytes = MAX_SPILLED_BYTES / committee.get_operators().len().max(1) as u64;
            if pool.may_spill(&sender, &committee, quota_bytes) {
                let chain = Arc::clone(self);
                run_blocking(move || chain.proposals.spill_frames(sender, frame_bytes)).await;
            }
        }
        pool.insert(sender, frame)
    }

    /// `previous` is the header of the last certificate that this function has stored for `sender`.
    pub(super) async fn store_certificate(
        self: &Arc<Self>,
        sender: Address,
        certified: &CertifiedHeader,
        previous: &mut Option<Header>,
    ) {
        let Header { height, segment_count, .. } = certified.header;
        if height.0 <= self.get_view().header.height.0 + MIN_LAG_BLOCKS {
            return;
        }
        let (header_digest, commitment) = (build_certificate_digest(height), Commitment::default());
        let preface = Preface { header_digest, height, segment_count, commitment };
        self.store_frame(sender, encode(&(preface, certified)).into()).await;
        if let Some(replaced) = previous.replace(certified.header.clone())
            && replaced.height != height
            && !ends_step(&replaced, &certified.header)
            && let Some(queue) = self.proposals.entries.lock().get_mut(&sender)
        {
            queue
                .retain(|it| it.preface.header_digest != build_certificate_digest(replaced.height));
        }
    }
}

impl ProposalPool {
    /// Whether the queues of enough operators to rebuild a block are filling. Faulty ones are too few.
    pub(super) fn is_lagging(&self, committee: &Committee) -> bool {
        let required_count = build_coding(committee).map_or(1, Coding::count_required_shards);
        let is_filling = |queue: &&VecDeque<Entry>| exceeds_share(queue, 0, 4);
        self.entries.lock().values().filter(is_filling).count() >= required_count
    }

    fn may_spill(&self, sender: &Address, committee: &Committee, quota_bytes: u64) -> bool {
        let required_count = build_coding(committee).map_or(1, Coding::count_required_shards);
        (self.spill.count_operators() >= required_count || self.is_lagging(committee))
            && self.spill.has_room(sender, quota_bytes)
    }

    /// Leaves the queue of `sender` half full at most, with a frame of `frame_bytes`. Blocks the thread.
    fn spill_frames(&self, sender: Address, frame_bytes: usize) {
        let mut kept = self.entries.lock().get(&sender).cloned().unwrap_or_default();
        let oldest = std::iter::from_fn(|| {
            exceeds_share(&kept, frame_bytes, 2).then(|| kept.pop_front()).flatten()
        });
        let oldest = Vec::from_iter(oldest);
        let frames = Vec::from_iter(oldest.iter().map(|it| (it.preface.height, &*it.frame)));
        if let Err(error) = self.spill.write_file(sender, &frames) {
            tracing::warn!(%sender, %error, "cannot store the shards of uncommitted blocks");
        }
        // After an error too, so that the next frame does not repeat it.
        let pointers: HashSet<_> = oldest.iter().map(|entry| entry.frame.as_ptr()).collect();
        if let Some(queue) = self.entries.lock().get_mut(&sender) {
            queue.retain(|entry| !pointers.contains(&entry.frame.as_ptr()));
        }
    }

    /// Reads the frames of the next steps above `height` into memory. Blocks the thread.
    fn load_frames(&self, height: SideHeight, committee: &Committee) -> Queues {
        let load_queue = |operator: &Address| {
            let (mut queue, mut byte_count) = (VecDeque::new(), 0);
            for file in self.spill.list_files(operator, height) {
                // A block's shard may follow a later certificate, so one more file is read.
                let is_last = queue.iter().any(is_certificate) || byte_count >= MAX_LOADED_BYTES;
                byte_count += file.byte_count;
                let frames = self.spill.read_file(operator, &file).inspect_err(|error| {
                    tracing::warn!(%operator, %error, "cannot read a file of shards");
                });
                let entries = frames.into_iter().flatten().filter_map(|it| Entry::parse(it.into()));
                queue.extend(entries.filter(|entry| entry.preface.height > height));
                if is_last {
                    break;
                }
            }
            (*operator, queue)
        };
        committee.get_operators().iter().map(load_queue).collect()
    }

    /// Lists the distinct unverified certificates in memory above `height`, lowest first.
    fn list_certificates(&self, height: SideHeight) -> BTreeSet<(SideHeight, Address, Bytes)> {
        let list = |queues: &Queues| {
            let entries =
                queues.iter().flat_map(|(sender, it)| it.iter().map(move |it| (sender, it)));
            let entries =
                entries.filter(|(_, it)| is_certificate(it) && it.preface.height > height);
            Vec::from_iter(
                entries.map(|(sender, it)| (it.preface.height, *sender, it.shard.clone())),
            )
        };
        let loaded = list(&self.loaded.lock());
        loaded.into_iter().chain(list(&self.entries.lock())).collect()
    }
}

/// Runs while the follower commits nothing. Returns only if the disk fails.
pub(super) async fn commit_backlog(chain: &Arc<Chain>, newest: &Newest) -> StoreError {
    let mut certificates = newest.subscribe();
    loop {
        runtime::sleep(STALL_TIMEOUT).await;
        if chain.get_view().commit_time.elapsed() < STALL_TIMEOUT {
            continue;
        }
        certificates.mark_unchanged();
        // The follower is faster, so this yields to it for as long as the operators are up.
        while !may_follow_fork(chain) && certificates.has_changed().is_ok_and(|is_new| !is_new) {
            match commit_steps(chain).await {
                Ok(true) => {}
                Ok(false) if chain.proposals.spill.is_empty() => break,
                Ok(false) => {
                    runtime::sleep(RETRY_DELAY).await;
                    break;
                }
                Err(error) => return error,
            }
        }
    }
}

/// Frees the loaded frames, also after a cancellation.
struct LoadedFrames<'a>(&'a ProposalPool);

impl Drop for LoadedFrames<'_> {
    fn drop(&mut self) {
        *self.0.loaded.lock() = Queues::new();
    }
}

/// Returns whether the head has moved.
async fn commit_steps(chain: &Arc<Chain>) -> Result<bool, StoreError> {
    let (view, reader) = (chain.get_view(), Arc::clone(chain));
    let (start_height, epoch) = (view.header.height, view.epoch);
    let load = move || reader.proposals.load_frames(start_height, &view.committee);
    let (loaded, pool) = (run_blocking(load).await, LoadedFrames(&chain.proposals));
    *pool.0.loaded.lock() = loaded;
    let mut failed_senders = HashSet::new();
    for (height, sender, bytes) in pool.0.list_certificates(start_height) {
        let get_height = || chain.get_view().header.height;
        if height <= get_height() || failed_senders.contains(&sender) {
            continue;
        }
        let certified = decode::<CertifiedHeader>(&bytes).ok();
        let Some(certified) =
            certified.filter(|it| it.header.height == height && it.header.epoch == epoch)
        else {
            continue;
        };
        let adds_segments = certified.header.segment_count > chain.get_view().header.segment_count;
        match commit_proposals(chain, certified).await {
            Err(SyncError::Store(error)) => return Err(error),
            Err(SyncError::Certificate(_)) => drop(failed_senders.insert(sender)),
            // Each later block needs these segments.
            result if adds_segments && get_height() < height => {
                tracing::debug!(%height, ?result, "cannot commit the stored shards");
                break;
            }
            _ => {}
        }
    }
    Ok(chain.get_view().header.height > start_height)
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA_BYTES: u64 = 3 * MAX_FRAME_BYTES as u64;
    const FRAME_BYTES: usize = 1 << 20;

    fn stream_frame(pool: &ProposalPool, committee: &Committee, sender: Address, height: u64) {
        let (header_digest, commitment) = (Digest([1; 32]), Commitment::default());
        let preface =
            Preface { header_digest, height: SideHeight(height), segment_count: 1, commitment };
        let frame = [encode(&preface), vec![0; FRAME_BYTES]].concat();
        let is_full =
            pool.entries.lock().get(&sender).is_some_and(|it| exceeds_share(it, frame.len(), 1));
        if is_full && pool.may_spill(&sender, committee, QUOTA_BYTES) {
            pool.spill_frames(sender, frame.len());
        }
        pool.insert(sender, frame.into());
    }

    #[test]
    fn each_operator_has_its_own_quota_and_faulty_ones_alone_spill_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let open_pool = || ProposalPool::open(directory.path().join("proposals")).unwrap();
        let committee: Committee = (0..4).map(|byte| Address([byte; 32])).collect();
        let (pool, &[faulty, honest, ..]) = (open_pool(), committee.get_operators()) else {
            panic!()
        };
        (1..=20).for_each(|height| stream_frame(&pool, &committee, faulty, height));
        assert!(pool.spill.is_empty());

        for height in 1..=20 {
            stream_frame(&pool, &committee, honest, height);
            (0..3).for_each(|_| stream_frame(&pool, &committee, faulty, u64::MAX));
        }
        let pool = open_pool();
        let count_spilled = |sender| {
            pool.spill
                .list_files(&sender, SideHeight(0))
                .iter()
                .map(|it| it.byte_count)
                .sum::<u64>()
        };
        assert!(
            (QUOTA_BYTES..QUOTA_BYTES + MAX_FRAME_BYTES as u64).contains(&count_spilled(faulty))
        );
        let loaded = &pool.load_frames(SideHeight(0), &committee)[&honest];
        assert!(loaded.iter().map(|entry| entry.preface.height.0).take(10).eq(1..=10));

        pool.spill.remove_files(SideHeight(20), &[honest]);
        assert!(open_pool().spill.is_empty());
    }
}
