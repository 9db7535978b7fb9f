//! Whose turn it is to pay a withdrawal.
//!
//! All withdrawals of one group start at the same operator, so that they share a Payout. Each turn
//! admits four times as many operators as the last, so even a long run of dead ones costs at most
//! three turns. Turns only avoid wasted effort: the connector is what prevents a second payment.

use tovana_protocol::Address;

const TURN_GROWTH: usize = 4;

/// Returns the first turn in which `operator` may pay, or `None` if it is not among `operators`.
pub fn compute_turn(operators: &[Address], operator: Address, group_index: u64) -> Option<u32> {
    let index = operators.iter().position(|other| *other == operator)?;
    let first_index = (group_index % operators.len() as u64) as usize;
    let rank = (index + operators.len() - first_index) % operators.len();
    Some(rank.checked_ilog(TURN_GROWTH).map_or(0, |exponent| exponent + 1))
}

/// Returns the other operators in ring order, starting after `address`.
pub fn list_successors(operators: &[Address], address: Address) -> impl Iterator<Item = Address> {
    let (earlier, later) = operators.split_at(operators.partition_point(|other| *other < address));
    later.iter().chain(earlier).copied().filter(move |other| *other != address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_operator_may_pay_by_the_fourth_turn() {
        let operators: Vec<_> = (0..40).map(|index| Address([index; 32])).collect();
        for height in 0..80 {
            let mut counts = [0; 4];
            for operator in &operators {
                counts[compute_turn(&operators, *operator, height).unwrap() as usize] += 1;
            }
            assert_eq!(counts, [1, 3, 12, 24]);
        }
        assert_eq!(compute_turn(&operators, operators[7], 47), Some(0));
        assert_eq!(compute_turn(&[], operators[7], 47), None);
    }

    #[test]
    fn successors_wrap_around() {
        let operators = [1, 2, 3].map(|index| Address([index; 32]));
        for (index, expected) in [(0, [1, 2]), (1, [2, 0]), (2, [0, 1])] {
            let successors: Vec<_> = list_successors(&operators, operators[index]).collect();
            assert_eq!(successors, expected.map(|index| operators[index]));
        }
        let [first, watcher, last] = operators;
        assert!(list_successors(&[first, last], watcher).eq([last, first]));
    }
}
