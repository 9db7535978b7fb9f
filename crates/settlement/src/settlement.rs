//! The step function.

use tovana_ledger::schedule::{self, BlockContext};
use tovana_ledger::{Config, ImportCursor, Ledger, Origin, Queries, Rules};
use tovana_protocol::base::{FinalizedBlock, OutputKey, Tag, Transaction, TransactionPosition};
use tovana_protocol::{Address, BaseHeight, Genesis};
use tovana_state::Store;

use crate::cursor::{Execution, Phase, Task};
use crate::records::RecordKey;
use crate::source::SourceHost;
use crate::{BlockRecord, Cursor, LogId, Records, SegmentOutline, Source};

/// The coinbase has no tag that anyone but the base node chose.
const FIRST_SCANNED_INDEX: u32 = 1;

#[derive(Clone, Debug)]
pub struct Settlement<S> {
    /// The settled side ledger.
    pub ledger: S,
    /// See [`Records`] and [`schedule`].
    pub records: S,
    pub cursor: Cursor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("base block {actual} cannot start while settlement is at height {current}")]
    OutOfOrder { actual: BaseHeight, current: BaseHeight },
    #[error("base block {0} has an invalid finality signature")]
    InvalidSignature(BaseHeight),
}

impl<S: Store> Settlement<S> {
    /// Returns the state after base block 0. `ledger` is the genesis state, and `records` is empty.
    pub fn from_genesis(genesis: &Genesis, ledger: S, mut records: S) -> Self {
        let height = BaseHeight(0);
        let block = BlockRecord { hash: genesis.base_genesis_hash, transaction_count: 1 };
        records.put(RecordKey::Block(height).to_key(), &block);
        records.put(RecordKey::FinalityKey.to_key(), &genesis.base_finality_key);
        schedule::initialize(&mut records, &genesis.to_original());
        Self { ledger, records, cursor: Cursor { height, phase: Phase::Finished } }
    }

    /// Returns the constants for the current block. The ledger's lag behind after an upgrade.
    pub fn get_tip_config(&self) -> Config {
        schedule::get_config(&self.records, &self.ledger)
    }

    /// Runs the first step of a height. An error changes nothing.
    pub fn begin_height(&mut self, block: &FinalizedBlock) -> Result<(), BlockError> {
        let key = self.records.get::<OutputKey>(&RecordKey::FinalityKey.to_key());
        if !key.is_some_and(|key| block.verify_signature(&key)) {
            return Err(BlockError::InvalidSignature(block.height));
        }
        self.begin_verified_height(block)
    }

    /// The same as [`Self::begin_height`], for a block whose signature the caller has verified.
    pub fn begin_verified_height(&mut self, block: &FinalizedBlock) -> Result<(), BlockError> {
        let (height, current) = (block.height, self.cursor.height);
        if !self.cursor.is_finished() || height != current.next() {
            return Err(BlockError::OutOfOrder { actual: height, current });
        }
        let record = BlockRecord { hash: block.hash, transaction_count: block.transaction_count };
        self.records.put(RecordKey::Block(height).to_key(), &record);

        let next_segment = schedule::get_progress(&self.records).segment_count;
        let log =
            schedule::list_pending_checkpoints(&self.records).next().as_ref().map(LogId::from);
        let parameters = self.get_tip_config().parameters;
        let progress = schedule::begin_block(&mut self.records, &parameters, height);
        let workload = schedule::get_workload(&self.records);
        let execution = Execution {
            forced_height: workload.map_or(progress.forced_height, |it| it.forced_height),
            log: log.unwrap_or_default(),
            next_segment,
            end_segment: progress.segment_count,
            task: Task::SelectNext,
        };
        self.cursor = Cursor { height, phase: Phase::Execute(execution) };
        Ok(())
    }

    /// Runs `max_step_count` steps, or fewer if the height finishes, and returns how many ran.
    ///
    /// After an error the state is undefined, and the caller must drop it.
    pub fn run_steps<D: Source>(
        &mut self,
        source: &mut D,
        max_step_count: u64,
    ) -> Result<u64, D::Error> {
        let (tip_config, mut config) = (self.get_tip_config(), self.ledger.get_config());
        let mut step_count = 0;
        while step_count < max_step_count {
            self.cursor.phase = match self.cursor.phase {
                Phase::Finished => break,
                Phase::Scan(index) => self.scan_transaction(&tip_config, source, index)?,
                Phase::Execute(execution) => match execution.task {
                    Task::SelectNext => {
                        self.select_task(&config, &tip_config.rules, source, execution)?
                    }
                    Task::Operations { segment_index, next_index, count } => {
                        let (bytes, is_signed) =
                            source.read_operation(&execution.log, segment_index, next_index)?;
                        if tip_config.rules.meters_settlement() {
                            self.charge_operation(&bytes);
                        }
                        self.execute_operation(&config, source, segment_index, &bytes, is_signed)?;
                        let task = Task::from_operations(segment_index, next_index + 1, count);
                        Phase::Execute(Execution { task, ..execution })
                    }
                    Task::Import(cursor) => {
                        let limit = max_step_count - step_count;
                        let (task, import_step_count) =
                            self.continue_import(&config, source, cursor, limit)?;
                        step_count += import_step_count - 1;
                        // The import may have started an era.
                        config = self.ledger.get_config();
                        Phase::Execute(Execution { task, ..execution })
                    }
                },
            };
            step_count += 1;
        }
        Ok(step_count)
    }

    /// Starts the next forced import, or else the next segment, or else the scan.
    fn select_task<D: Source>(
        &mut self,
        config: &Config,
        tip_rules: &Rules,
        source: &mut D,
        mut execution: Execution,
    ) -> Result<Phase, D::Error> {
        let next_import = self.ledger.get_imported_height().next();
        let task = if next_import <= execution.forced_height {
            Some(self.start_import(config, source, Origin::ForcedImport(next_import), next_import))
        } else if tip_rules.meters_settlement() {
            self.select_granted_task(config, source, &mut execution)?
        } else {
            self.select_segment(config, source, &mut execution)?
        };
        let execute_task = |task| Phase::Execute(Execution { task, ..execution });
        Ok(task.map_or(Phase::Scan(FIRST_SCANNED_INDEX), execute_task))
    }

    fn select_segment<D: Source>(
        &mut self,
        config: &Config,
        source: &mut D,
        execution: &mut Execution,
    ) -> Result<Option<Task>, D::Error> {
        let segment_index = execution.next_segment;
        if segment_index >= execution.end_segment {
            return Ok(None);
        }
        execution.next_segment += 1;
        Ok(Some(match source.read_outline(&execution.log, segment_index)? {
            SegmentOutline::Operations { count } => Task::from_operations(segment_index, 0, count),
            SegmentOutline::Import(height) => {
                self.start_import(config, source, Origin::Segment(segment_index), height)
            }
        }))
    }

    /// Importing any block but the next one is a no-op. So is importing the current block, whose
    /// Claims must be judged before the ledger consumes their assignments.
    pub(crate) fn start_import(
        &mut self,
        config: &Config,
        source: &mut impl Source,
        origin: Origin,
        height: BaseHeight,
    ) -> Task {
        if height >= self.cursor.height {
            return Task::SelectNext;
        }
        let mut host = SourceHost::new(&self.records, source, None);
        let cursor = Ledger::new(config, &mut self.ledger, &mut host).start_import(origin, height);
        cursor.map_or(Task::SelectNext, Task::Import)
    }

    /// Runs 1 to `max_step_count` steps on one [`Ledger`], which parses each transaction once.
    fn continue_import<D: Source>(
        &mut self,
        config: &Config,
        source: &mut D,
        cursor: ImportCursor,
        max_step_count: u64,
    ) -> Result<(Task, u64), D::Error> {
        let mut host = SourceHost::new(&self.records, source, None);
        let mut ledger = Ledger::new(config, &mut self.ledger, &mut host);
        let (mut next_cursor, mut step_count) = (Some(cursor), 0);
        while let Some(cursor) = next_cursor.filter(|_| step_count < max_step_count) {
            next_cursor = ledger.step_import(cursor);
            step_count += 1;
        }
        host.into_result()?;
        Ok((next_cursor.map_or(Task::SelectNext, Task::Import), step_count))
    }

    fn execute_operation<D: Source>(
        &mut self,
        config: &Config,
        source: &mut D,
        segment_index: u64,
        bytes: &[u8],
        is_signed: Option<bool>,
    ) -> Result<(), D::Error> {
        let mut host = SourceHost::new(&self.records, source, is_signed);
        let mut ledger = Ledger::new(config, &mut self.ledger, &mut host);
        // A quorum may certify anything, and an operation that fails is a no-op.
        let _ = ledger.execute_encoded(Origin::Segment(segment_index), bytes);
        host.into_result()
    }

    fn scan_transaction<D: Source>(
        &mut self,
        config: &Config,
        source: &mut D,
        index: u32,
    ) -> Result<Phase, D::Error> {
        let height = self.cursor.height;
        let block = self.records.get_block(height);
        let Some(block) = block.filter(|block| index < block.transaction_count) else {
            if schedule::finish_block(&mut self.records, config, height).is_some()
                && !config.rules.meters_settlement()
            {
                self.start_metering();
            }
            return Ok(Phase::Finished);
        };
        if let Some(transaction) =
            source.read_transaction(&block, TransactionPosition { height, index })?
        {
            let tag = schedule::decode_tag(&self.records, config, height, &transaction);
            schedule::meter_transaction(&mut self.records, height, &transaction, tag.as_ref());
            let (stores, tagged) = ((&self.records, &self.ledger), (&transaction, tag.as_ref()));
            if let Some((start, _)) =
                schedule::authenticate_commit(stores, config, tagged, Address::verify_signature)
            {
                schedule::record_commit(&mut self.records, &start);
            }
            match tag {
                None => {}
                Some(Tag::Claim { .. }) => self.record_claim(&transaction),
                Some(Tag::Challenge { claim_root, .. }) => {
                    self.record_challenge(&transaction, &claim_root)
                }
                Some(tag) => self.update_schedule(config, &transaction, &tag),
            }
        }
        Ok(Phase::Scan(index + 1))
    }

    fn update_schedule(&mut self, config: &Config, transaction: &Transaction, tag: &Tag) {
        let committee = schedule::find_ledger_committee(&self.records, &self.ledger, tag);
        let block = BlockContext {
            network_id: &config.network_id,
            parameters: &config.parameters,
            height: self.cursor.height,
            ledger_committee: committee.as_ref(),
        };
        let verify = Address::verify_signature;
        // Anyone can write any tag, and a refused one is a no-op.
        let _ = schedule::observe_tag(&mut self.records, &block, transaction, tag, verify);
    }
}
