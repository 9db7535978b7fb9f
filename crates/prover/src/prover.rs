//! The true trace, as the strategies of a dispute read it.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::JoinHandle;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_circuit::{Trace, TraceError};

use tovana_protocol::base::FinalizedBlock;
use tovana_protocol::game::{Preimage, Verdict};
use tovana_protocol::{BaseHeight, Digest};
use tovana_settlement::Records;
use tovana_vm::{PreimageOracle, Program};

use crate::answers::Query;
use crate::program::find_program;
use crate::{History, HistoryError, Position, State, collect_step_preimages};

/// A chaining value and a block.
type EncodedPreimage = ([u8; 32], [u8; 64]);

/// Its calls block, and may replay settlement for seconds.
pub struct Prover {
    history: Arc<History>,
    program: Option<&'static Program>,
    disputed_height: Option<BaseHeight>,
    /// The replay to the start of that height, until a call has waited for it.
    background_replay: Option<JoinHandle<()>>,
}

impl From<HistoryError> for TraceError {
    fn from(error: HistoryError) -> Self {
        Self::new(error)
    }
}

impl Prover {
    pub fn new(history: Arc<History>) -> Self {
        Self { history, program: None, disputed_height: None, background_replay: None }
    }

    /// Selects a channel's program, if this binary has it. Up to a commit, the programs of the eras
    /// before and after it have the same trace.
    #[must_use]
    pub fn with_program(self, program_root: Digest) -> Self {
        Self { program: find_program(program_root), ..self }
    }

    /// Starts the one long replay of a game, from the nearest snapshot to the start of `height`.
    /// It runs in the background, because the first stages of a height seldom need it. The result is
    /// saved, because other games may evict it from memory before a stage does.
    fn prepare_height(&mut self, height: BaseHeight) {
        if self.disputed_height.replace(height) == Some(height) {
            return;
        }
        let (history, start) = (self.history.clone(), get_start(height));
        // An error shows again in the first replay that needs the state.
        let replay = move || _ = history.replay_to(start).map(|state| history.retain_state(state));
        self.background_replay = Some(std::thread::spawn(replay));
    }

    fn replay_to(&mut self, target: Position) -> Result<State, HistoryError> {
        self.background_replay.take().map(JoinHandle::join);
        self.history.replay_to(target)
    }

    fn get_or_compute<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        query: &Query,
        compute: impl FnOnce(&mut Self) -> Result<T, HistoryError>,
    ) -> Result<T, HistoryError> {
        if let Some(answer) = self.history.answers.get(query) {
            return Ok(answer);
        }
        let answer = compute(self)?;
        self.history.answers.insert(query, &answer, self.history.get_head().get_height());
        Ok(answer)
    }

    fn compute_step_digests(
        &mut self,
        height: BaseHeight,
        step_counts: &[u64],
    ) -> Result<Vec<Digest>, HistoryError> {
        self.prepare_height(height);
        let last_step_count = self.history.get_step_count(height)?;
        if let Some(&step_count) = step_counts.first().filter(|first| **first < last_step_count) {
            self.history.retain_nearest_state(Position { height, step_count });
        }
        let compute_digest = |&step_count: &u64| match step_count < last_step_count {
            true => {
                self.replay_to(Position { height, step_count }).map(|state| state.compute_digest())
            }
            false => self.history.get_digest(height),
        };
        step_counts.iter().map(compute_digest).collect()
    }

    fn compute_preimages(
        &mut self,
        height: BaseHeight,
        step_index: u64,
        verdict_key: &Digest,
    ) -> Result<Vec<EncodedPreimage>, HistoryError> {
        self.prepare_height(height);
        let position = match step_index {
            0 => get_start(height),
            _ if step_index >= self.history.get_step_count(height)? => Position::at_end(height),
            step_count => Position { height, step_count },
        };
        let state = self.replay_to(position)?;
        let archive = self.history.get_archive();
        let preimages = collect_step_preimages(archive, &state, step_index == 0, verdict_key)?;
        Ok(preimages.into_iter().map(|(_, it)| (it.chaining_value, it.block)).collect())
    }
}

fn get_start(height: BaseHeight) -> Position {
    Position::at_end(BaseHeight(height.0.saturating_sub(1)))
}

impl Trace for Prover {
    fn get_program(&self) -> &Program {
        self.program.unwrap_or_else(|| {
            let rules = self.history.get_head().settlement.get_tip_config().rules;
            find_program(rules.get_program_root())
                .expect("a node starts only if it has the network's program")
        })
    }

    fn find_verdict(&mut self, key: &Digest) -> Result<Option<(BaseHeight, Verdict)>, TraceError> {
        let record = self.history.get_head().settlement.records.get_challenge(key);
        let record = record.inspect(|record| self.history.retain_verdict(record.height));
        Ok(record.map(|record| (record.height, record.verdict)))
    }

    fn get_block(&mut self, height: BaseHeight) -> Result<FinalizedBlock, TraceError> {
        Ok(self.history.get_archive().get_finality(height)?)
    }

    fn get_height_state(&mut self, height: BaseHeight) -> Result<Digest, TraceError> {
        Ok(self.history.get_digest(height)?)
    }

    fn get_step_states(
        &mut self,
        height: BaseHeight,
        step_counts: &[u64],
    ) -> Result<Vec<Digest>, TraceError> {
        let compute = |prover: &mut Self| prover.compute_step_digests(height, step_counts);
        Ok(self.get_or_compute(&Query::StepDigests { height, step_counts }, compute)?)
    }

    fn get_preimages(
        &mut self,
        height: BaseHeight,
        step_index: u64,
        verdict_key: &Digest,
    ) -> Result<Box<dyn PreimageOracle + Send>, TraceError> {
        let query = Query::Preimages { height, step_index, verdict_key };
        let compute = |prover: &mut Self| prover.compute_preimages(height, step_index, verdict_key);
        let preimages = (self.get_or_compute(&query, compute)?.into_iter())
            .map(|(chaining_value, block)| Preimage { chaining_value, block });
        Ok(Box::new(HashMap::<_, _>::from_iter(preimages.map(|it| (it.compress(), it)))))
    }
}
