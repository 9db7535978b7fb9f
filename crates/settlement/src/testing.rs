//! Serves settlement from a test network's blocks and log.

use alloc::vec::Vec;
use core::convert::Infallible;

use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::{BlockHash, FinalizedBlock, Transaction, TransactionPosition};
use tovana_protocol::{Segment, Signature};
use tovana_state::Tree;

use crate::{BlockRecord, LogId, SegmentOutline, Settlement, Source};

struct NetworkSource<'a>(&'a TestNetwork);

/// Executes the next height, in runs of at most `step_count` steps.
pub fn settle_height(settlement: &mut Settlement<Tree>, network: &TestNetwork, step_count: u64) {
    trace_height(settlement, network, step_count, |_| {});
}

/// Also passes the state after each run to `observe_state`.
pub fn trace_height(
    settlement: &mut Settlement<Tree>,
    network: &TestNetwork,
    step_count: u64,
    mut observe_state: impl FnMut(&Settlement<Tree>),
) {
    let height = settlement.cursor.get_height().next();
    let transaction_count = network.chain.blocks[height.0 as usize].len() as u32;
    let (hash, signature) = (BlockHash([0; 32]), Signature([0; 64]));
    let block = FinalizedBlock { height, hash, transaction_count, signature };
    settlement.begin_verified_height(&block).unwrap();
    while !settlement.cursor.is_finished() {
        let Ok(_) = settlement.run_steps(&mut NetworkSource(network), step_count);
        observe_state(settlement);
    }
}

impl NetworkSource<'_> {
    fn get_segment(&self, log: &LogId, index: u64) -> &Segment {
        assert!(index < log.segment_count, "segment {index} is outside {log:?}");
        &self.0.quorum.segments[index as usize]
    }
}

impl Source for NetworkSource<'_> {
    type Error = Infallible;

    fn read_transaction(
        &mut self,
        _: &BlockRecord,
        position: TransactionPosition,
    ) -> Result<Option<Transaction>, Infallible> {
        Ok(Some(self.0.chain.blocks[position.height.0 as usize][position.index as usize].clone()))
    }

    fn read_outline(&mut self, log: &LogId, index: u64) -> Result<SegmentOutline, Infallible> {
        Ok(match self.get_segment(log, index) {
            Segment::Import(height) => SegmentOutline::Import(*height),
            Segment::Operations(all) => SegmentOutline::Operations { count: all.len() as u32 },
        })
    }

    fn read_operation(
        &mut self,
        log: &LogId,
        segment_index: u64,
        index: u32,
    ) -> Result<(Vec<u8>, Option<bool>), Infallible> {
        Ok((self.get_segment(log, segment_index).get_operations()[index as usize].clone(), None))
    }
}
