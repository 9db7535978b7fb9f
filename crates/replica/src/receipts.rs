//! Finds executed operations, and proves them against any later header.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tovana_api::batch::{BlockReceipts, SegmentReceipts};
use tovana_archive::ArchiveError;
use tovana_protocol::base::Txid;
use tovana_protocol::{
    CertifiedHeader, FormatVersion, InclusionProof, Operation, OperationId, Receipt, Segment,
    merkle,
};

use crate::chain::Chain;
use crate::client_pools::{ARCHIVE_READS, ClientPool, LOOKUPS, SUBMISSIONS};
use crate::runtime::Instant;
use crate::segment::{HashedSegment, Position};
use crate::store::{Index, Tier};
use crate::{StoreError, View, runtime};

/// A reader waits for the index unless it is further behind than this.
pub const MAX_INDEX_LAG_SEGMENTS: u64 = 4_096;
/// A rollback can remove the segments that a reader waits for.
const INDEX_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds what one batch of refused operations costs.
const ARCHIVE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(3);

impl Chain {
    /// Runs `read` in `pool`, once the index covers the view that it receives.
    pub async fn read_index<T: Send + 'static>(
        self: &Arc<Self>,
        pool: &'static ClientPool,
        read: impl FnOnce(&Self, &Index, &View) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (chain, view) = (Arc::clone(self), self.get_view());
        let mut indexed_count = self.indexed_count.subscribe();
        let lag = view.header.segment_count.saturating_sub(*indexed_count.borrow());
        if lag > MAX_INDEX_LAG_SEGMENTS || self.log.get_extent().gap.is_some() {
            return Err(StoreError::IndexBehind { segment_count: lag });
        }
        let segment_count = view.header.segment_count;
        self.requested_count.send_modify(|count| *count = segment_count.max(*count));
        let coverage = indexed_count.wait_for(|count| *count >= segment_count);
        runtime::timeout(INDEX_TIMEOUT, coverage).await.ok();
        pool.run_work(move || {
            chain.metrics.index_reads.inc();
            chain.index.read_for_client(|index| {
                // The index may have been replaced meanwhile.
                let lag = segment_count.saturating_sub(*chain.indexed_count.borrow());
                if lag > 0 {
                    return Err(StoreError::IndexBehind { segment_count: lag });
                }
                read(&chain, index, &view)
            })
        })
        .await
    }

    pub async fn find_operation(
        self: &Arc<Self>,
        id: OperationId,
    ) -> Result<Option<Position>, StoreError> {
        Ok(self.find_operations(&LOOKUPS, HashSet::from([id])).await?.remove(&id))
    }

    /// Looks in memory first, because clients repeat mostly what has just executed.
    pub async fn find_operations(
        self: &Arc<Self>,
        pool: &'static ClientPool,
        mut ids: HashSet<OperationId>,
    ) -> Result<HashMap<OperationId, Position>, StoreError> {
        let (chain, mut found) = (Arc::clone(self), HashMap::new());
        (ids, found) = pool
            .run_work(move || {
                let mut filter = vec![false; 1 << u16::BITS];
                ids.iter().for_each(|id| filter[get_prefix(id)] = true);
                let segment_count = chain.get_view().header.segment_count;
                for (segment_index, hashed) in chain.log.list_recent_segments().into_iter().rev() {
                    for (index, id) in hashed.operation_ids.iter().enumerate() {
                        if filter[get_prefix(id)] && segment_index < segment_count && ids.remove(id)
                        {
                            found.insert(*id, Position::new(segment_index, index));
                        }
                    }
                    if ids.is_empty() {
                        break;
                    }
                }
                Ok((ids, found))
            })
            .await?;
        if ids.is_empty() {
            return Ok(found);
        }
        let read = move |chain: &Self, index: &Index, view: &View| {
            found.extend(chain.find_in_index(index, &ids, view)?);
            ids.retain(|id| !found.contains_key(id));
            Ok((ids, found))
        };
        (ids, found) = self.read_index(pool, read).await?;
        // Entries move to the archive, and never back, so a later search misses none.
        if !ids.is_empty() {
            let search = |chain: &Self, index: &Index, _: &View| chain.find_in_archive(index, ids);
            found.extend(self.read_index(&ARCHIVE_READS, search).await?);
        }
        Ok(found)
    }

    /// Returns the base transaction of each of `ids` that has executed from one.
    pub async fn find_posted_operations(
        self: &Arc<Self>,
        ids: Vec<OperationId>,
    ) -> Result<HashMap<OperationId, Txid>, StoreError> {
        let segment_count = self.get_view().header.segment_count;
        runtime::timeout(STATEMENT_TIMEOUT, self.statements.wait_for_count(segment_count))
            .await
            .ok();
        let read = move |chain: &Self, index: &Index, _: &View| {
            chain.statements.check_count(segment_count)?;
            let mut txids = HashMap::new();
            for id in ids {
                let Some(position) = index.find_posted_operation(&id)? else { continue };
                let missing =
                    StoreError::Missing { kind: "base block", index: position.height.0.into() };
                let transaction = chain.executor.base.get_finalized_transaction(position)?;
                txids.insert(id, transaction.ok_or(missing)?.compute_txid());
            }
            Ok(txids)
        };
        self.read_index(&SUBMISSIONS, read).await
    }

    /// Reads each segment once, because the operations of one request are mostly neighbours.
    fn find_in_index(
        &self,
        index: &Index,
        ids: &HashSet<OperationId>,
        view: &View,
    ) -> Result<Vec<(OperationId, Position)>, StoreError> {
        let mut candidates = Vec::new();
        for &id in ids {
            candidates.extend(
                index.list_candidates(&id, Tier::Local)?.into_iter().map(|position| (id, position)),
            );
        }
        candidates.retain(|(_, position)| *position < view.get_end_position());
        // The first execution counts, so it goes into the caller's map last.
        candidates.sort_unstable_by_key(|(_, position)| std::cmp::Reverse(*position));
        let mut found = Vec::new();
        for group in candidates
            .chunk_by(|left, right| left.1.get_segment_index() == right.1.get_segment_index())
        {
            let segment = self.log.read_segment(group[0].1.get_segment_index())?;
            found.extend(group.iter().filter(|(id, position)| {
                let encoded = segment.get_operations().get(position.get_operation_index());
                encoded.is_some_and(|encoded| OperationId::from_encoded(encoded) == *id)
            }));
        }
        Ok(found)
    }

    /// Each lookup takes requests to the archive, so it also tries the other `ids` in the segment that
    /// it finds.
    fn find_in_archive(
        &self,
        index: &Index,
        mut ids: HashSet<OperationId>,
    ) -> Result<Vec<(OperationId, Position)>, StoreError> {
        let (mut found, start) = (Vec::new(), Instant::now());
        for id in ids.clone() {
            if start.elapsed() > ARCHIVE_LOOKUP_TIMEOUT {
                return Err(ArchiveError::Busy.into());
            } else if !ids.contains(&id) {
                continue;
            }
            for candidate in index.list_candidates(&id, Tier::Archived)? {
                let segment_index = candidate.get_segment_index();
                let hashed = self.log.read_hashed_segment(segment_index)?;
                let matches =
                    hashed.operation_ids.iter().enumerate().filter(|(_, id)| ids.remove(id));
                found.extend(matches.map(|(index, id)| (*id, Position::new(segment_index, index))));
            }
        }
        Ok(found)
    }

    pub fn read_operation(&self, position: Position) -> Result<Operation, StoreError> {
        decode_operation(&self.log.read_segment(position.get_segment_index())?, position)
    }

    /// Reads a segment once for each run of positions in it.
    pub fn read_operations(&self, positions: &[Position]) -> Result<Vec<Operation>, StoreError> {
        let mut operations = Vec::with_capacity(positions.len());
        for run in positions.chunk_by(|a, b| a.get_segment_index() == b.get_segment_index()) {
            let segment = self.log.read_segment(run[0].get_segment_index())?;
            for &position in run {
                operations.push(decode_operation(&segment, position)?);
            }
        }
        Ok(operations)
    }

    /// Proves the operation against the root of the first `segment_count` segments.
    pub fn prove_operation(
        &self,
        position: Position,
        segment_count: u64,
    ) -> Result<InclusionProof, StoreError> {
        let segment_index = position.get_segment_index();
        let hashed = self.log.read_hashed_segment(segment_index)?;
        Ok(InclusionProof {
            operation_proof: prove_in_segment(&hashed, position)?,
            segment_proof: self.log.prove_segment(segment_index, segment_count)?,
        })
    }

    /// Returns the header for receipts up to `position`.
    fn get_receipt_header(&self, position: Position) -> Result<CertifiedHeader, StoreError> {
        let (view, index) = (self.get_view(), position.get_segment_index());
        let certified = self.find_irrevocable_header(&view)?;
        self.check_irrevocable(&view, index + 1)?;
        certified.filter(|it| it.header.segment_count > index).ok_or(StoreError::HeadersMissing)
    }

    /// Returns a receipt under the newest certified header.
    pub async fn build_receipt(
        self: &Arc<Self>,
        pool: &'static ClientPool,
        position: Position,
    ) -> Result<Receipt, StoreError> {
        let chain = Arc::clone(self);
        let pool = pool.select_for_position(position, self.log.count_archived_segments());
        pool.run_work(move || {
            let certified_header = chain.get_receipt_header(position)?;
            Ok(Receipt {
                version: FormatVersion::V1,
                operation: chain.read_operation(position)?,
                proof: chain.prove_operation(position, certified_header.header.segment_count)?,
                certified_header,
            })
        })
        .await
    }

    /// Returns the receipts of ascending `positions`, and hashes each of their segments once.
    pub fn build_receipts(&self, positions: &[Position]) -> Result<Vec<Receipt>, StoreError> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let BlockReceipts { certified_header, segments } =
            self.build_block_receipts((0..).zip(positions.iter().copied()).collect())?;
        let proofs = segments.into_iter().flat_map(|segment| {
            segment.operation_proofs.into_iter().map(move |(_, operation_proof)| InclusionProof {
                operation_proof,
                segment_proof: segment.segment_proof.clone(),
            })
        });
        let build_receipt = |(operation, proof)| Receipt {
            version: FormatVersion::V1,
            operation,
            proof,
            certified_header: certified_header.clone(),
        };
        Ok(self.read_operations(positions)?.into_iter().zip(proofs).map(build_receipt).collect())
    }

    /// Proves many operations under one certificate, with one log path for each segment.
    pub fn build_block_receipts(
        &self,
        mut included: Vec<(u32, Position)>,
    ) -> Result<BlockReceipts, StoreError> {
        included.sort_unstable_by_key(|(_, position)| *position);
        let last_position = included.last().map_or(Position(0), |(_, position)| *position);
        let certified_header = self.get_receipt_header(last_position)?;
        let segment_count = certified_header.header.segment_count;
        let build_segment = |group: &[(u32, Position)]| {
            let segment_index = group[0].1.get_segment_index();
            let hashed = self.log.read_hashed_segment(segment_index)?;
            let operation_proofs = (group.iter())
                .map(|&(index, position)| Ok((index, prove_in_segment(&hashed, position)?)))
                .collect::<Result<_, StoreError>>()?;
            let segment_proof = self.log.prove_segment(segment_index, segment_count)?;
            Ok(SegmentReceipts { segment_proof, operation_proofs })
        };
        let groups = included.chunk_by(|(_, left), (_, right)| {
            left.get_segment_index() == right.get_segment_index()
        });
        let segments = groups.map(build_segment).collect::<Result<_, StoreError>>()?;
        Ok(BlockReceipts { certified_header, segments })
    }
}

fn decode_operation(segment: &Segment, position: Position) -> Result<Operation, StoreError> {
    let encoded = segment.get_operations().get(position.get_operation_index());
    Ok(Operation::decode(encoded.ok_or_else(|| report_missing(position))?)?)
}

fn prove_in_segment(
    hashed: &HashedSegment,
    position: Position,
) -> Result<merkle::Proof, StoreError> {
    hashed.prove_operation(position.get_operation_index()).ok_or_else(|| report_missing(position))
}

fn get_prefix(id: &OperationId) -> usize {
    u16::from_le_bytes([id.0[0], id.0[1]]).into()
}

fn report_missing(position: Position) -> StoreError {
    StoreError::Missing { kind: "operation at position", index: position.0 }
}
