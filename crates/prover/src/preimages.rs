//! The preimage oracle of one step.
//!
//! The step runs natively on stores and a source that record what it reads. The guest runs the
//! same code, so it opens exactly the paths to that data.

use std::cell::RefCell;
use std::collections::BTreeSet;

use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{Digest, Domain, Segment, encode, merkle};
use tovana_settlement::{BlockRecord, LogId, SegmentOutline, Settlement, Source};
use tovana_state::{Key, PreimageMap, ReadStore, Store, Tree, catch_cold_error};

use crate::archive::ArchiveSource;
use crate::{Archive, HistoryError, State};

/// Returns what the guest opens in the step after `state`.
///
/// If the height is finished and `starts_height` is set, the step is the next height's first. What
/// it opens does not depend on a valid block's content. `verdict_key` is looked up before it.
pub fn collect_step_preimages(
    archive: &dyn Archive,
    state: &State,
    starts_height: bool,
    verdict_key: &Digest,
) -> Result<PreimageMap, HistoryError> {
    catch_cold_error(|| record_step(archive, state, starts_height, verdict_key))?
}

fn record_step(
    archive: &dyn Archive,
    state: &State,
    starts_height: bool,
    verdict_key: &Digest,
) -> Result<PreimageMap, HistoryError> {
    let mut preimages = PreimageMap::default();
    preimages.insert_parts(Domain::SettlementState, &[&encode(&state.compute_header())]);
    let Settlement { ledger, records, cursor } = &state.settlement;
    records.collect_preimages(verdict_key, &mut preimages);

    let mut recorded = Settlement {
        ledger: RecordingStore::new(ledger),
        records: RecordingStore::new(records),
        cursor: *cursor,
    };
    if starts_height {
        match archive.get_finality(state.get_height().next()) {
            Ok(block) => recorded.begin_height(&block)?,
            // The guest stops at a recorded verdict, before it looks at the next block.
            Err(HistoryError::MissingBlock(_)) if records.contains(verdict_key) => {}
            Err(error) => return Err(error),
        }
    } else {
        let inner = ArchiveSource::new(archive, ledger);
        recorded
            .run_steps(&mut RecordingSource { archive, inner, preimages: &mut preimages }, 1)?;
    }
    for (tree, store) in [(ledger, recorded.ledger), (records, recorded.records)] {
        store.keys.into_inner().iter().for_each(|key| tree.collect_preimages(key, &mut preimages));
    }
    Ok(preimages)
}

struct RecordingStore {
    tree: Tree,
    keys: RefCell<BTreeSet<Key>>,
}

impl RecordingStore {
    fn new(tree: &Tree) -> Self {
        Self { tree: tree.clone(), keys: RefCell::default() }
    }
}

impl ReadStore for RecordingStore {
    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.keys.borrow_mut().insert(*key);
        self.tree.read(key, read)
    }
}

impl Store for RecordingStore {
    fn set(&mut self, key: Key, value: &[u8]) {
        self.keys.get_mut().insert(key);
        self.tree.set(key, value);
    }

    fn remove(&mut self, key: &Key) {
        self.keys.get_mut().insert(*key);
        self.tree.remove(key);
    }
}

struct RecordingSource<'a> {
    archive: &'a dyn Archive,
    inner: ArchiveSource<'a>,
    preimages: &'a mut PreimageMap,
}

impl RecordingSource<'_> {
    fn insert_double_hash(&mut self, message: &[u8]) -> [u8; 32] {
        let inner = self.preimages.insert_message(message);
        self.preimages.insert_message(&inner.0).0
    }

    /// Inserts a leaf, and the nodes from it up to its tree's root.
    fn insert_path(&mut self, domain: Domain, leaf: &[u8], proof: &merkle::Proof) {
        let leaf = self.preimages.insert_parts(domain, &[leaf]);
        proof.compute_root_with(leaf, |left, right| {
            self.preimages.insert_parts(Domain::MerkleNode, &[&left.0, &right.0])
        });
    }

    fn insert_segment(&mut self, log: &LogId, index: u64) -> Result<Segment, HistoryError> {
        let segment = self.archive.get_segment(log, index)?.segment;
        let proof = self.archive.prove_segment(log, index)?;
        self.insert_path(Domain::Segment, &encode(&segment.summarize()), &proof);
        Ok(segment)
    }
}

impl Source for RecordingSource<'_> {
    type Error = HistoryError;

    fn read_transaction(
        &mut self,
        _: &BlockRecord,
        position: TransactionPosition,
    ) -> Result<Option<Transaction>, HistoryError> {
        let outline = self.archive.get_block_outline(position.height)?;
        self.insert_double_hash(&outline.header);
        let mut level: Vec<_> = outline.txids.iter().map(|txid| txid.0).collect();
        while level.len() > 1 {
            // Bitcoin pairs the last node of an odd level with itself.
            let pairs = level.chunks(2).map(|pair| [pair[0], pair[pair.len() - 1]]);
            level = pairs.map(|pair| self.insert_double_hash(pair.as_flattened())).collect();
        }
        let transaction = self.archive.get_transaction(position)?;
        self.insert_double_hash(&transaction.encode());
        Ok(Some(transaction))
    }

    fn read_outline(&mut self, log: &LogId, index: u64) -> Result<SegmentOutline, HistoryError> {
        self.insert_segment(log, index)?;
        self.inner.read_outline(log, index)
    }

    fn read_operation(
        &mut self,
        log: &LogId,
        segment_index: u64,
        operation_index: u32,
    ) -> Result<(Vec<u8>, Option<bool>), HistoryError> {
        let tree: merkle::Tree =
            self.insert_segment(log, segment_index)?.compute_leaves().into_iter().collect();
        let (bytes, is_signed) = self.inner.read_operation(log, segment_index, operation_index)?;
        if let Some(proof) = tree.prove(operation_index.into(), tree.get_leaf_count()) {
            self.insert_path(Domain::Operation, &bytes, &proof);
        }
        Ok((bytes, is_signed))
    }
}
