//! When an operator sends a Reject that others could send too.

use tovana_protocol::graph::FAN_OUT_ARITY;
use tovana_protocol::{BaseHeight, Parameters};

use crate::FalseClaim;

/// Half of the Rejects that fit in a base block with their fee children.
const MIN_REJECTS_PER_BLOCK: usize = 128;

/// An operator's index among `count` operators. Their Rejects of one Claim conflict, and each needs
/// its own reject tree nodes, so they would not fit in the blocks if all were sent at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RejectTurn {
    pub index: u32,
    pub count: u32,
}

impl RejectTurn {
    /// Watchers have the first turn. The last one starts while one operator alone still has twice
    /// the time that `backlog_count` Rejects take, and half of the remaining slack.
    pub(super) fn compute_start_height(
        self,
        parameters: &Parameters,
        claim: &FalseClaim,
        forfeit_height: BaseHeight,
        backlog_count: usize,
    ) -> BaseHeight {
        let first_height = forfeit_height.max(claim.height);
        let backlog_blocks = backlog_count.div_ceil(MIN_REJECTS_PER_BLOCK) as u32;
        let slack_blocks = (claim.urgency.repay_height.unwrap_or(BaseHeight(u32::MAX)))
            .count_blocks_since(first_height.add_blocks(backlog_blocks));
        let turn_blocks = (slack_blocks / 2 / self.count).min(parameters.select_timeout);
        // Indexes under one tree node share a turn, so that only one operator pays for that node.
        let rank = (self.index + claim.vault_index.0 / FAN_OUT_ARITY) % self.count;
        first_height.add_blocks((1 + rank) * turn_blocks)
    }
}
