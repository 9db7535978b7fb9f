//! A settlement state in memory, and its position in the trace.

use std::io::{self, Read, Write};

use tovana_protocol::{BaseHeight, Digest, FormatVersion, Genesis};
use tovana_settlement::{Cursor, Settlement, StateHeader};
use tovana_state::{Overlay, SnapshotForm, Tree, catch_cold_error};

use crate::archive::ArchiveSource;
use crate::thread_pool::run_on_pool;
use crate::{Archive, ColdStores, HeightResult, HistoryError};

/// Between two slices, the accounts of the segments that were read ahead are loaded.
const STEPS_PER_SLICE: u64 = 128;

/// The point after `step_count` steps of a height. Any count past the last step means its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: BaseHeight,
    pub step_count: u64,
}

impl Position {
    fn new(cursor: &Cursor, step_count: u64) -> Self {
        match cursor.is_finished() {
            true => Self::at_end(cursor.get_height()),
            false => Self { height: cursor.get_height(), step_count },
        }
    }

    pub fn at_end(height: BaseHeight) -> Self {
        Self { height, step_count: u64::MAX }
    }

    pub fn is_end(&self) -> bool {
        self.step_count == u64::MAX
    }
}

/// Cloning takes constant time.
#[derive(Clone, Debug)]
pub struct State {
    pub settlement: Settlement<Tree>,
    /// The steps that have run at the current height.
    step_count: u64,
}

impl State {
    pub fn from_genesis(genesis: &Genesis, ledger: Tree) -> Self {
        Self {
            settlement: Settlement::from_genesis(genesis, ledger, Tree::default()),
            step_count: 0,
        }
    }

    pub fn get_height(&self) -> BaseHeight {
        self.settlement.cursor.get_height()
    }

    pub fn get_step_count(&self) -> u64 {
        self.step_count
    }

    pub fn get_position(&self) -> Position {
        Position::new(&self.settlement.cursor, self.step_count)
    }

    pub(crate) fn get_trees(&self) -> [&Tree; 2] {
        [&self.settlement.ledger, &self.settlement.records]
    }

    pub(crate) fn get_trees_mut(&mut self) -> [&mut Tree; 2] {
        [&mut self.settlement.ledger, &mut self.settlement.records]
    }

    /// Applies `update`, which must not change a root, to both trees. Returns the first error.
    pub(crate) fn update_trees(
        &mut self,
        update: fn(&mut Tree) -> io::Result<()>,
    ) -> io::Result<()> {
        run_on_pool(|| self.get_trees_mut().into_iter().map(update).fold(Ok(()), Result::and))
    }

    pub fn compute_header(&self) -> StateHeader {
        StateHeader {
            version: FormatVersion::V1,
            ledger_root: self.settlement.ledger.compute_root(),
            records_root: self.settlement.records.compute_root(),
            cursor: self.settlement.cursor,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        self.compute_header().compute_digest()
    }

    /// Runs steps until the state is at `target`, whose `step_count` is at least 1, and
    /// hashes the result.
    pub fn advance_to(self, archive: &dyn Archive, target: Position) -> Result<Self, HistoryError> {
        run_on_pool(|| catch_cold_error(|| self.run_steps(archive, target))?)
    }

    fn run_steps(self, archive: &dyn Archive, target: Position) -> Result<Self, HistoryError> {
        let Self { settlement: Settlement { ledger, records, cursor }, mut step_count } = self;
        let mut source = ArchiveSource::new(archive, &ledger);
        let mut settlement =
            Settlement { ledger: Overlay::new(ledger), records: Overlay::new(records), cursor };
        while Position::new(&settlement.cursor, step_count) < target {
            if settlement.cursor.is_finished() {
                let block = archive.get_finality(settlement.cursor.get_height().next())?;
                settlement.begin_verified_height(&block)?;
                step_count = 1;
            }
            let is_last_height = settlement.cursor.get_height() == target.height;
            let end = if is_last_height { target.step_count } else { u64::MAX };
            source.remaining_step_count = end.saturating_sub(step_count);
            let slice_step_count = source.remaining_step_count.min(STEPS_PER_SLICE);
            step_count += settlement.run_steps(&mut source, slice_step_count)?;
            settlement.ledger.load_values(std::mem::take(&mut source.upcoming_keys));
        }
        drop(source);
        let Settlement { ledger, records, cursor } = settlement;
        let (ledger, records) = (ledger.into_tree(), records.into_tree());
        let state = Self { settlement: Settlement { ledger, records, cursor }, step_count };
        state.compute_header();
        Ok(state)
    }

    /// Writes the version, step count and state header, then the ledger and the records.
    pub(crate) fn write_snapshot(
        &self,
        form: SnapshotForm,
        mut writer: impl Write,
    ) -> io::Result<()> {
        let header = self.compute_header();
        borsh::to_writer(
            &mut writer,
            &(FormatVersion::V1, self.step_count, header, header.compute_digest()),
        )?;
        self.get_trees().into_iter().try_for_each(|tree| tree.write_snapshot_as(form, &mut writer))
    }

    /// Writes the state for [`Self::receive_snapshot`]: its header, its step count, and both trees.
    pub fn send_snapshot(&self, mut writer: impl Write) -> io::Result<()> {
        borsh::to_writer(&mut writer, &(self.compute_header(), self.step_count))?;
        self.settlement.ledger.write_snapshot(&mut writer)?;
        self.settlement.records.write_snapshot(writer)
    }

    /// Reads a state from a source that is not trusted. Fails within a few megabytes of the first
    /// byte that does not belong to the state with the `expected` result.
    pub fn receive_snapshot(
        mut reader: impl Read,
        expected: HeightResult,
        cold_stores: &ColdStores,
    ) -> io::Result<Self> {
        let (header, step_count): (StateHeader, _) =
            borsh::BorshDeserialize::deserialize_reader(&mut reader)?;
        let actual = HeightResult { digest: header.compute_digest(), step_count };
        if actual != expected || !header.cursor.is_finished() {
            return Err(io::Error::other(format!(
                "the state is {actual:?}; expected {expected:?}"
            )));
        }
        let mut receive_tree = |empty: Tree, root| {
            empty.receive_related_snapshot(&mut reader, root).map_err(io::Error::other)
        };
        let [ledger, records] = cold_stores.create_trees();
        let ledger = receive_tree(ledger, header.ledger_root)?;
        let records = receive_tree(records, header.records_root)?;
        Ok(Self { settlement: Settlement { ledger, records, cursor: header.cursor }, step_count })
    }

    pub(crate) fn read_snapshot(
        mut reader: impl Read,
        [related_ledger, related_records]: [&Tree; 2],
    ) -> io::Result<Self> {
        let (FormatVersion::V1, step_count, header, expected): (_, _, StateHeader, Digest) =
            borsh::BorshDeserialize::deserialize_reader(&mut reader)?;
        let ledger = related_ledger.read_related_snapshot(&mut reader).map_err(io::Error::other)?;
        let records = related_records.read_related_snapshot(reader).map_err(io::Error::other)?;
        let state =
            Self { settlement: Settlement { ledger, records, cursor: header.cursor }, step_count };
        match state.compute_digest() {
            actual if actual == expected => Ok(state),
            actual => {
                Err(io::Error::other(format!("state digest is {actual}; expected {expected}")))
            }
        }
    }
}
