//! The operations that a takeover dropped from the log. Leaders propose them before any others.
//!
//! An operator may issue a receipt and vanish before any other has the block's certificate, and
//! such a block cannot settle. More than a third of the operators voted to finalize it, though, so
//! every quorum of the new committee has an operator whose journal holds it.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tovana_ledger::schedule;
use tovana_protocol::{Address, NetworkId, Operation, OperationId, encode};
use tovana_signatures::verify_actions;

use super::admission::execute_on_copy;
use super::{Candidates, Pending};
use crate::View;
use crate::chain::Chain;
use crate::runtime::Instant;

/// The limit of one operator's list. It holds two full blocks.
pub const MAX_CARRYOVER_BYTES: usize = 16 * 1024 * 1024;

#[derive(Default)]
pub struct Carryover(Mutex<State>);

#[derive(Default)]
struct State {
    phase: Phase,
    /// The epoch of the last takeover, and the encoded list from this operator's journals.
    own_list: Option<(u64, Bytes)>,
    operations: Vec<Arc<Pending>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// The lists of a quorum have not arrived yet, so this operator proposes no operation.
    Collecting,
    Proposing,
    #[default]
    Finished,
}

impl Carryover {
    /// Begins with this operator's own `operations` for the takeover of `epoch`. Blocks the thread.
    pub fn start(&self, network_id: &NetworkId, epoch: u64, mut operations: Vec<Vec<u8>>) {
        let mut byte_count = size_of::<u32>();
        operations.retain(|encoded| {
            byte_count += size_of::<u32>() + encoded.len();
            byte_count <= MAX_CARRYOVER_BYTES
        });
        let own_list = Some((epoch, encode(&operations).into()));
        *self.0.lock() = State { phase: Phase::Collecting, own_list, operations: Vec::new() };
        self.insert_operations(network_id, operations);
    }

    /// Keeps the new actions with a valid signature. Each uses a nonce, so the list is finite even
    /// if a peer lies. Blocks the thread.
    pub fn insert_operations(&self, network_id: &NetworkId, operations: Vec<Vec<u8>>) {
        let mut ids: HashSet<_> = self.0.lock().operations.iter().map(|it| it.id).collect();
        let decode = |encoded: Vec<u8>| {
            let id = Some(OperationId::from_encoded(&encoded)).filter(|id| ids.insert(*id))?;
            let pending = Pending::decode(id, encoded, Instant::now()).ok()?;
            matches!(pending.operation, Operation::Signed(_)).then(|| Arc::new(pending))
        };
        let decoded: Vec<_> = operations.into_iter().filter_map(decode).collect();
        let verdicts = verify_actions(network_id, decoded.iter().map(|it| &it.operation));
        let verified = decoded.into_iter().zip(verdicts).filter(|(_, is_valid)| *is_valid);
        let mut state = self.0.lock();
        if state.phase != Phase::Finished {
            state.operations.extend(verified.map(|(pending, _)| pending));
        }
    }

    /// The lists of a quorum have arrived.
    pub fn allow_proposals(&self) {
        let phase = &mut self.0.lock().phase;
        if *phase == Phase::Collecting {
            *phase = Phase::Proposing;
        }
    }

    /// Returns `None` until this operator has read its journals after the takeover of `epoch`.
    pub fn get_own_list(&self, epoch: u64) -> Option<Bytes> {
        let own_list = self.0.lock().own_list.clone();
        own_list.filter(|(own_epoch, _)| *own_epoch == epoch).map(|(_, list)| list)
    }

    /// Returns `None` while no operation may be proposed.
    pub fn list_candidates(&self) -> Option<Candidates> {
        let state = self.0.lock();
        (state.phase != Phase::Collecting)
            .then(|| Candidates { operations: state.operations.clone(), settled_count: 0 })
    }

    /// Puts a `SkipAction` before each candidate, so that one that fails blocks no later one.
    /// A leader uses this once no candidate executes, because one may fund another.
    pub fn list_with_skips(&self) -> Option<Candidates> {
        let build_skip = |pending: &Pending| {
            let Operation::Signed(signed) = &pending.operation else { return None };
            let encoded = encode(&Operation::SkipAction(signed.clone().into()));
            Pending::decode(OperationId::from_encoded(&encoded), encoded, pending.arrival).ok()
        };
        let operations = (self.list_candidates()?.operations.into_iter())
            .flat_map(|pending| build_skip(&pending).map(Arc::new).into_iter().chain([pending]));
        Some(Candidates { operations: operations.collect(), settled_count: 0 })
    }

    pub fn has_operations(&self) -> bool {
        !self.0.lock().operations.is_empty()
    }

    /// Whether the log may lack acknowledged operations.
    pub fn is_pending(&self) -> bool {
        let state = self.0.lock();
        state.phase == Phase::Collecting || !state.operations.is_empty()
    }

    /// Whether `view` follows the end of forced progress, and may lack acknowledged operations.
    pub fn is_missing_from(&self, view: &View) -> bool {
        self.has_operations() && schedule::get_progress(&view.state).mode == schedule::Mode::Normal
    }

    pub fn is_finished(&self) -> bool {
        self.0.lock().phase == Phase::Finished
    }

    /// Finishes if receipts have resumed, and no operation executes on the finalized state. An
    /// operator with no seat proposes none, so it waits for none. Blocks the thread.
    pub fn finish_if_executed(&self, chain: &Chain, own_address: Address) {
        let view = chain.get_view();
        let Some(Candidates { operations, .. }) = self.list_with_skips() else { return };
        if view.check_receipts_allowed().is_ok()
            && (!view.committee.get_operators().contains(&own_address)
                || !operations
                    .iter()
                    .any(|it| execute_on_copy(chain, &view, &it.operation).is_ok()))
        {
            let mut state = self.0.lock();
            let empty_list = encode(&Vec::<Vec<u8>>::new()).into();
            let own_list = state.own_list.take().map(|(epoch, _)| (epoch, empty_list));
            *state = State { own_list, ..State::default() };
        }
    }
}
