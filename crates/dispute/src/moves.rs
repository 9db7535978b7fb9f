//! The output of the state machines.

use bitcoin::Transaction;
use tovana_circuit::StageId;
use tovana_keys::BaseKey;
use tovana_protocol::{BaseHeight, VaultIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MoveKind {
    Challenge,
    Assert(StageId),
    Select(StageId),
    Dismiss(StageId),
    Disprove,
    Forfeit,
    RejectTreeNode,
    Reject(VaultIndex),
}

/// A signed transaction that pays no fee. The caller rebroadcasts it, with a fee child on its
/// anchor, until it or a conflicting transaction is final. It may be returned before its timelock
/// has expired or its parent has confirmed.
#[derive(Clone, Debug)]
pub struct Move {
    pub kind: MoveKind,
    pub transaction: Transaction,
    pub anchor_vout: u32,
    pub anchor_key: BaseKey,
    /// The last height at which a confirmation is still safe. It is `u32::MAX` for the Reject of a
    /// Claim whose timeout has not started.
    pub deadline: BaseHeight,
    /// Its share of the fees: the [chain length](crate::Urgency) of a Reject, and otherwise 1.
    pub weight: u8,
    /// The [value](crate::Urgency) that a Reject protects, and otherwise 1.
    pub value: u64,
}

/// Returns the last height before a relative timelock of `timeout_blocks` lets the other party
/// spend an output that confirmed at `height`.
pub(crate) fn compute_deadline(height: BaseHeight, timeout_blocks: u32) -> BaseHeight {
    height.add_blocks(timeout_blocks.saturating_sub(1))
}
