//! Runs settlement over everything that a test network has mined.

use std::collections::HashMap;
use std::sync::Arc;

use rayon::prelude::*;
use tovana_ledger::schedule::get_era_start;
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::write_genesis_state;
use tovana_protocol::base::FinalizedBlock;
use tovana_protocol::game::{abi, wrap_block, wrap_state};
use tovana_protocol::{BaseHeight, Digest, Era};
use tovana_prover::testing::TestArchive;
use tovana_prover::{
    Archive, ColdStores, History, Position, State, collect_step_preimages, get_era_program,
};
use tovana_state::Tree;
use tovana_storage::MemoryDisk;
use tovana_vm::Machine;

/// A key under which no verdict is recorded, so that the game never ends.
pub const UNUSED_KEY: Digest = Digest([7; 32]);

pub struct Fixture {
    pub archive: Arc<TestArchive>,
    pub genesis_state: State,
    pub tip: BaseHeight,
    pub disk: MemoryDisk,
    pub cold_stores: ColdStores,
    /// For how many blocks after the commit that replaced it the image of era 2 must still agree.
    pub transition_blocks: u32,
    /// The block of the commit that ended era 1.
    era_1_end: Option<BaseHeight>,
}

impl Fixture {
    pub fn new(network: &TestNetwork) -> Self {
        let (archive, mut ledger) = (TestArchive::new(network, false), Tree::default());
        write_genesis_state(&mut ledger, &network.genesis, &network.balances).unwrap();
        Self {
            genesis_state: State::from_genesis(&archive.bind_genesis(&network.genesis), ledger),
            archive: Arc::new(archive),
            tip: BaseHeight(network.chain.blocks.len() as u32 - 1),
            disk: MemoryDisk::new(0),
            cold_stores: ColdStores::default(),
            transition_blocks: network.config.parameters.availability_window,
            era_1_end: get_era_start(&network.state)
                .and_then(|start| Some(start.registry_origin?.height)),
        }
    }

    pub fn open_history(&self) -> History {
        self.open_history_with(self.archive.clone())
    }

    pub fn open_history_with(&self, archive: Arc<dyn Archive>) -> History {
        let state = self.genesis_state.clone();
        let load_genesis = Box::new(move || Ok(state.clone()));
        History::open(Arc::new(self.disk.clone()), archive, load_genesis, self.cold_stores.clone())
            .unwrap()
    }

    pub fn settle_to(&self, height: BaseHeight) -> State {
        self.genesis_state.clone().advance_to(&*self.archive, Position::at_end(height)).unwrap()
    }

    /// Returns `state`, and the state after one more step.
    pub fn run_step(&self, state: State) -> [State; 2] {
        let target = match state.get_position() {
            position if position.is_end() => {
                Position { height: position.height.next(), step_count: 1 }
            }
            position => Position { step_count: position.step_count + 1, ..position },
        };
        [state.clone(), state.advance_to(&*self.archive, target).unwrap()]
    }

    /// Returns the states before and after each step, from the end of `start` to the tip.
    pub fn list_steps(&self, start: BaseHeight) -> Vec<[State; 2]> {
        let (mut steps, mut state) = (Vec::new(), self.settle_to(start));
        while state.get_position() < Position::at_end(self.tip) {
            let step = self.run_step(state);
            state = step[1].clone();
            steps.push(step);
        }
        steps
    }

    /// Runs the image of the era of the step's block and each later one, which must all agree.
    /// Returns their output, or `None` if they trap, and the largest instruction count.
    pub fn run_guest(
        &self,
        state: &State,
        block: Option<&FinalizedBlock>,
        key: &Digest,
    ) -> (Option<Digest>, u64) {
        let mut wrappers = vec![wrap_state(&state.compute_digest(), key)];
        wrappers.extend(
            block
                .into_iter()
                .flat_map(|block| wrap_block(&wrappers[0].compress(), block))
                .collect::<Vec<_>>(),
        );
        let input = wrappers.last().unwrap().compress();
        let preimages =
            collect_step_preimages(&*self.archive, state, block.is_some(), key).unwrap();
        let oracle: HashMap<_, _> =
            (wrappers.into_iter().map(|preimage| (preimage.compress(), preimage)))
                .chain(preimages)
                .collect();
        let run_image = |era| {
            let mut machine = Machine::new(get_era_program(era), &input);
            if let Err(trap) = machine.run_until(abi::MAX_STEP_INSTRUCTIONS, &oracle) {
                println!(
                    "the image of era {era:?} trapped after {:?}: {trap}",
                    state.get_position()
                );
            }
            (machine.get_output(), machine.get_instruction_count())
        };
        let tip_era = state.settlement.get_tip_config().rules.get_era();
        // The frozen image of era 1 knows no commit, so it is false in the block of the first one.
        let has_left_era_1 = self.era_1_end.is_some_and(|height| height <= state.get_height());
        let is_in_transition = get_era_start(&state.settlement.records).is_some_and(|start| {
            let height = block.map_or(state.get_height(), |block| block.height);
            start.program_height > BaseHeight(0)
                && height <= start.program_height.add_blocks(self.transition_blocks)
        });
        let tip_era = if is_in_transition { tip_era.min(Era::Two) } else { tip_era };
        let first_era = if has_left_era_1 { tip_era.max(Era::Two) } else { tip_era };
        let results = Era::ALL.into_iter().filter(|era| *era >= first_era).map(run_image);
        let merged = results.reduce(|earlier, later| {
            assert_eq!(earlier.0, later.0, "the images differ after {:?}", state.get_position());
            earlier.max(later)
        });
        merged.unwrap()
    }

    /// Checks every `stride`-th step after `start`, and returns the largest instruction count.
    pub fn check_steps(&self, start: BaseHeight, stride: usize) -> u64 {
        let steps = self.list_steps(start);
        let [_, last] = steps.last().unwrap();
        assert_eq!(last.compute_digest(), self.settle_to(self.tip).compute_digest());
        println!("checking {} of {} steps", steps.len().div_ceil(stride), steps.len());
        steps.par_iter().step_by(stride).map(|step| self.check_step(step)).max().unwrap()
    }

    /// Checks one step in the guest, and returns its instruction count.
    pub fn check_step(&self, [before, after]: &[State; 2]) -> u64 {
        let starts_height = before.get_position().is_end();
        let block = starts_height.then(|| self.archive.get_finality(after.get_height()).unwrap());
        let (output, instruction_count) = self.run_guest(before, block.as_ref(), &UNUSED_KEY);
        assert_eq!(
            output,
            Some(wrap_state(&after.compute_digest(), &UNUSED_KEY).compress()),
            "the guest diverges after {:?}; a change of rules needs a new era",
            before.settlement.cursor,
        );
        instruction_count
    }
}
