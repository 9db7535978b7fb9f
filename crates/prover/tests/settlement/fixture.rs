//! Runs settlement over everything that a test network has mined.

use std::collections::HashMap;
use std::sync::Arc;

use tempfile::TempDir;
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::write_genesis_state;
use tovana_protocol::base::FinalizedBlock;
use tovana_protocol::game::{abi, wrap_block, wrap_state};
use tovana_protocol::{BaseHeight, Digest};
use tovana_prover::{Archive, History, Position, State, collect_step_preimages, get_guest_program};
use tovana_state::Tree;
use tovana_vm::Machine;

use crate::archive::TestArchive;

/// A key under which no verdict is recorded, so that the game never ends.
pub const UNUSED_KEY: Digest = Digest([7; 32]);

pub struct Fixture {
    pub archive: Arc<TestArchive>,
    pub genesis_state: State,
    pub tip: BaseHeight,
    pub directory: TempDir,
}

impl Fixture {
    pub fn new(network: &TestNetwork) -> Self {
        let (archive, mut ledger) = (TestArchive::new(network, false), Tree::default());
        write_genesis_state(&mut ledger, &network.genesis, &network.balances).unwrap();
        Self {
            genesis_state: State::from_genesis(&archive.bind_genesis(&network.genesis), ledger),
            archive: Arc::new(archive),
            tip: BaseHeight(network.chain.blocks.len() as u32 - 1),
            directory: TempDir::new().unwrap(),
        }
    }

    pub fn open_history(&self) -> History {
        let state = self.genesis_state.clone();
        let load_genesis = Box::new(move || Ok(state.clone()));
        let related_ledger = &self.genesis_state.settlement.ledger;
        History::open(self.directory.path(), self.archive.clone(), load_genesis, related_ledger)
            .unwrap()
    }

    pub fn settle_to(&self, height: BaseHeight) -> State {
        self.genesis_state.clone().advance_to(&*self.archive, Position::at_end(height)).unwrap()
    }

    /// Returns the states before and after each step, from the end of `start` to the tip.
    pub fn list_steps(&self, start: BaseHeight) -> Vec<[State; 2]> {
        let (mut steps, mut state) = (Vec::new(), self.settle_to(start));
        while state.get_position() < Position::at_end(self.tip) {
            let target = match state.get_position() {
                position if position.is_end() => {
                    Position { height: position.height.next(), step_count: 1 }
                }
                position => Position { step_count: position.step_count + 1, ..position },
            };
            let next = state.clone().advance_to(&*self.archive, target).unwrap();
            steps.push([std::mem::replace(&mut state, next.clone()), next]);
        }
        steps
    }

    /// Returns the guest's output, or `None` if it traps, and its instruction count.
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
        let mut machine = Machine::new(get_guest_program(), &wrappers.last().unwrap().compress());
        let preimages =
            collect_step_preimages(&*self.archive, state, block.is_some(), key).unwrap();
        let oracle: HashMap<_, _> =
            (wrappers.into_iter().map(|preimage| (preimage.compress(), preimage)))
                .chain(preimages)
                .collect();
        if let Err(trap) = machine.run_until(abi::MAX_STEP_INSTRUCTIONS, &oracle) {
            println!("the guest trapped after {:?}: {trap}", state.get_position());
        }
        (machine.get_output(), machine.get_instruction_count())
    }

    /// Checks one step in the guest, and returns its instruction count.
    pub fn check_step(&self, [before, after]: &[State; 2]) -> u64 {
        let starts_height = before.get_position().is_end();
        let block = starts_height.then(|| self.archive.get_finality(after.get_height()).unwrap());
        let (output, instruction_count) = self.run_guest(before, block.as_ref(), &UNUSED_KEY);
        assert_eq!(
            output,
            Some(wrap_state(&after.compute_digest(), &UNUSED_KEY).compress()),
            "the guest diverges after {:?}; if the rules changed, run guest/build.sh",
            before.settlement.cursor,
        );
        instruction_count
    }
}
