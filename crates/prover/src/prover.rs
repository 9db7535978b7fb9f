//! The true trace, as the strategies of a dispute read it.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::JoinHandle;

use tovana_circuit::{Trace, TraceError};
use tovana_ledger::Queries;
use tovana_protocol::base::FinalizedBlock;
use tovana_protocol::game::Verdict;
use tovana_protocol::{BaseHeight, Digest};
use tovana_settlement::Records;
use tovana_vm::{PreimageOracle, Program};

use crate::program::find_program;
use crate::{History, HistoryError, Position, State, collect_step_preimages};

/// Its calls block, and may replay settlement for seconds.
pub struct Prover {
    history: Arc<History>,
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
        Self { history, disputed_height: None, background_replay: None }
    }

    /// Starts the one long replay of a game, from the nearest snapshot to the start of `height`.
    /// It runs in the background, because the first stages of a height seldom need it.
    fn prepare_height(&mut self, height: BaseHeight) {
        if self.disputed_height.replace(height) == Some(height) {
            return;
        }
        let (history, start) = (self.history.clone(), get_start(height));
        // An error shows again in the first replay that needs the state.
        let replay = move || _ = history.replay_to(start).map(|state| state.compute_digest());
        self.background_replay = Some(std::thread::spawn(replay));
    }

    fn replay_to(&mut self, target: Position) -> Result<State, HistoryError> {
        self.background_replay.take().map(JoinHandle::join);
        self.history.replay_to(target)
    }
}

fn get_start(height: BaseHeight) -> Position {
    Position::at_end(BaseHeight(height.0.saturating_sub(1)))
}

impl Trace for Prover {
    fn get_program(&self) -> &Program {
        let rules = self.history.get_head().settlement.ledger.get_config().rules;
        find_program(&rules).expect("a node starts only if it has the network's program")
    }

    fn find_verdict(&mut self, key: &Digest) -> Result<Option<(BaseHeight, Verdict)>, TraceError> {
        let record = self.history.get_head().settlement.records.get_challenge(key);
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
        self.prepare_height(height);
        let last_step_count = self.history.get_step_count(height)?;
        let compute_digest = |&step_count: &u64| match step_count < last_step_count {
            true => {
                self.replay_to(Position { height, step_count }).map(|state| state.compute_digest())
            }
            false => self.history.get_digest(height),
        };
        Ok(step_counts.iter().map(compute_digest).collect::<Result<_, _>>()?)
    }

    fn get_preimages(
        &mut self,
        height: BaseHeight,
        step_index: u64,
        verdict_key: &Digest,
    ) -> Result<Box<dyn PreimageOracle + Send>, TraceError> {
        self.prepare_height(height);
        let position = match step_index {
            0 => get_start(height),
            _ if step_index >= self.history.get_step_count(height)? => Position::at_end(height),
            step_count => Position { height, step_count },
        };
        let state = self.replay_to(position)?;
        let preimages = collect_step_preimages(
            self.history.get_archive(),
            &state,
            step_index == 0,
            verdict_key,
        )?;
        Ok(Box::new(HashMap::<_, _>::from_iter(preimages)))
    }
}
