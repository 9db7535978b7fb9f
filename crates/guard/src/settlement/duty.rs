//! Who performs a task that any node may perform.
//!
//! Each task has one operator on duty. While it stays undone, the number of nodes on duty doubles
//! in every round, so a single live node takes over within 8 rounds, with no coordination.

use tovana_protocol::{Address, Committee, Parameters};

#[derive(Clone, Copy)]
pub struct Duty {
    /// `None` for a node outside the committee, whose turn comes last.
    own_index: Option<u64>,
    operator_count: u64,
}

impl Duty {
    pub fn new(committee: &Committee, address: &Address) -> Self {
        let operators = committee.get_operators();
        let own_index = operators.iter().position(|operator| operator == address);
        Self {
            own_index: own_index.map(|index| index as u64),
            operator_count: operators.len().max(1) as u64,
        }
    }

    pub fn has_rank(self) -> bool {
        self.own_index.is_some()
    }

    pub fn is_on_duty(self, task_index: u64, round: u32) -> bool {
        round >= self.get_first_round(task_index)
    }

    pub fn get_first_round(self, task_index: u64) -> u32 {
        let count = self.operator_count;
        let rank =
            self.own_index.map_or(count, |index| (index + count - task_index % count) % count);
        u64::BITS - rank.leading_zeros()
    }
}

/// A round is long enough for a transaction to be built, confirmed and finalized.
pub fn get_round_blocks(parameters: &Parameters) -> u32 {
    parameters.confirmations
        + (parameters.max_availability_delay / 64).clamp(2, parameters.confirmations)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_on_duty_double_in_each_round() {
        let addresses: Vec<_> = (0..=40).map(|byte| Address([byte; 32])).collect();
        let committee = addresses[..40].iter().copied().collect();
        for task_index in [0, 39, u64::MAX] {
            let counts = [0, 1, 5, 6, 200].map(|round| {
                let is_on_duty = |address: &&Address| {
                    Duty::new(&committee, address).is_on_duty(task_index, round)
                };
                addresses.iter().filter(is_on_duty).count()
            });
            assert_eq!(counts, [1, 2, 32, 41, 41]);
        }
    }
}
