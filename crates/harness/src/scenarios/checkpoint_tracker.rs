//! Runs the schedule over a recorded base chain, to learn what became of each checkpoint.

use std::collections::BTreeMap;

use tovana_chain::ToProtocol;
use tovana_ledger::schedule::{self, Availability, BlockContext, CheckpointRecord};
use tovana_protocol::{Address, BaseHeight, Genesis, NetworkId, Parameters};
use tovana_state::Tree;

use crate::check::Chain;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointState {
    Pending,
    Settled,
    Void,
}

pub struct TrackedCheckpoint {
    /// As it was last seen while pending.
    pub record: CheckpointRecord,
    /// The block in which the last demanded segment was posted.
    pub posted_height: Option<BaseHeight>,
    pub state: CheckpointState,
    /// The length of the admitted log at the start of the height at which it stopped being pending.
    pub admitted_count: u64,
}

pub struct CheckpointTracker {
    network_id: NetworkId,
    parameters: Parameters,
    store: Tree,
    transaction_count: usize,
    /// By index. A prefix that settles at the height of its admission is missing.
    pub checkpoints: BTreeMap<u64, TrackedCheckpoint>,
}

impl CheckpointTracker {
    pub fn new(genesis: &Genesis) -> Self {
        let mut store = Tree::default();
        schedule::initialize(&mut store, genesis);
        let (network_id, parameters) = (genesis.compute_network_id(), genesis.parameters.clone());
        Self { network_id, parameters, store, transaction_count: 0, checkpoints: BTreeMap::new() }
    }

    pub fn get_settled_segment_count(&self) -> u64 {
        schedule::get_progress(&self.store).segment_count
    }

    /// Returns the index after that of the last tracked checkpoint.
    pub fn get_end_index(&self) -> u64 {
        self.checkpoints.last_key_value().map_or(0, |(index, _)| index + 1)
    }

    /// Reads the blocks that `chain` has gained since the last call.
    pub fn follow_chain(&mut self, chain: &Chain) {
        let first_height = schedule::get_progress(&self.store).height.next();
        for height in (first_height.0..=chain.get_tip_height().0).map(BaseHeight) {
            schedule::begin_block(&mut self.store, &self.parameters, height);
            let admitted_count = schedule::get_admitted_position(&self.store).log.get_leaf_count();
            let block = BlockContext {
                network_id: &self.network_id,
                parameters: &self.parameters,
                height,
                ledger_committee: None,
            };
            let remaining = &chain.list_transactions()[self.transaction_count..];
            for entry in remaining.iter().take_while(|entry| entry.height <= height) {
                self.transaction_count += 1;
                let transaction = entry.transaction.to_protocol();
                schedule::meter_transaction(
                    &mut self.store,
                    height,
                    &transaction,
                    entry.tag.as_ref(),
                );
                if let Some(tag) = &entry.tag {
                    let verify = Address::verify_signature;
                    let _ =
                        schedule::observe_tag(&mut self.store, &block, &transaction, tag, verify);
                }
            }
            self.update_checkpoints(height, admitted_count);
        }
    }

    fn update_checkpoints(&mut self, height: BaseHeight, admitted_count: u64) {
        let settled_count = self.get_settled_segment_count();
        let state = CheckpointState::Pending;
        for record in schedule::list_pending_checkpoints(&self.store) {
            let tracked = TrackedCheckpoint { record, posted_height: None, state, admitted_count };
            self.checkpoints.entry(tracked.record.index).or_insert(tracked);
        }
        for tracked in self.checkpoints.values_mut().filter(|tracked| tracked.state == state) {
            tracked.admitted_count = admitted_count;
            match schedule::get_checkpoint(&self.store, tracked.record.index) {
                Some(record) => tracked.record = record,
                None if tracked.record.segment_count <= settled_count => {
                    tracked.state = CheckpointState::Settled
                }
                None => tracked.state = CheckpointState::Void,
            }
            if tracked.record.availability == Availability::Posted {
                tracked.posted_height.get_or_insert(height);
            }
        }
    }
}
