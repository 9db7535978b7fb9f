//! The checkpoint for which withdrawals wait.
//!
//! Operators front a withdrawal only under a final checkpoint, so one goes into every block while a
//! withdrawal lacks it. With `t` as the tip at the withdrawal's receipt:
//!
//! | Tip | Who posts | The Payout's block |
//! |---|---|---|
//! | `t` | The operator on turn, unless it has posted at this tip | `t + 7` |
//! | `t + 1` | The next operator | `t + 8` |
//! | `t + 2` and later | Every operator | `t + 9` |

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_guard::payout::compute_block_subsidy;
use tovana_protocol::{Address, Amount, BaseHeight, Parameters};

/// Until a withdrawal has waited this long, it may have arrived just after a checkpoint was built.
const SINGLE_POSTER_BLOCKS: u32 = 2;

/// The pending withdrawals that no checkpoint in the base chain has.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct WaitingWithdrawals {
    /// The base tip when the oldest arrived.
    pub arrival_height: BaseHeight,
    pub fees: Amount,
}

impl WaitingWithdrawals {
    /// Returns the most that `address` bids, if it is to post a checkpoint at `tip`.
    pub(super) fn find_fee_cap(
        self,
        parameters: &Parameters,
        (operators, address): (&[Address], Address),
        tip: BaseHeight,
        base_fee: Amount,
    ) -> Option<Amount> {
        let own_index = operators.iter().position(|operator| *operator == address)?;
        let age_blocks = tip.count_blocks_since(self.arrival_height);
        let is_on_duty =
            age_blocks >= SINGLE_POSTER_BLOCKS || tip.0 as usize % operators.len() == own_index;
        // A refund returns most of a fee, so a user can name any fee at little cost.
        let fees = self.fees.min(parameters.challenge_reward);
        let fee_cap = fees.saturating_add(compute_block_subsidy(parameters));
        // After `fronting_timeout`, settlement is refusing these checkpoints or a stranger is outbidding
        // them. The regular duty handles both with one poster at a time.
        (is_on_duty && age_blocks < parameters.fronting_timeout && fee_cap >= base_fee)
            .then_some(fee_cap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUBSIDY: u64 = 69_444;

    /// Node 40 is a watcher.
    fn list_fee_caps(age_blocks: u32, fees: u64, base_fee: u64) -> Vec<(u8, u64)> {
        let operators: Vec<_> = (0..40).map(|index| Address([index; 32])).collect();
        let waiting = WaitingWithdrawals { arrival_height: BaseHeight(79), fees: Amount(fees) };
        let (tip, parameters) = (BaseHeight(79 + age_blocks), Parameters::default());
        let find_fee_cap = |index| {
            let poster = (&operators[..], Address([index; 32]));
            Some((index, waiting.find_fee_cap(&parameters, poster, tip, Amount(base_fee))?.0))
        };
        (0..=40).filter_map(find_fee_cap).collect()
    }

    #[test]
    fn two_operators_post_in_turn_and_then_all_until_the_fronting_timeout() {
        assert_eq!(list_fee_caps(0, 1_000, 0), [(39, 1_000 + SUBSIDY)]);
        assert_eq!(list_fee_caps(1, 1_000, 0), [(0, 1_000 + SUBSIDY)]);
        let counts = [2, 9, 10].map(|age_blocks| list_fee_caps(age_blocks, 1_000, 0).len());
        assert_eq!(counts, [40, 40, 0]);
    }

    #[test]
    fn fee_cap_is_bounded_and_must_reach_the_base_fee() {
        assert_eq!(list_fee_caps(0, u64::MAX, 0), [(39, 100_000_000 + SUBSIDY)]);
        let counts = [0, 1].map(|excess| list_fee_caps(2, 7, 7 + SUBSIDY + excess).len());
        assert_eq!(counts, [40, 0]);
    }
}
