//! The operators whose terms go to substitutes. Each block carries the whole list.
//!
//! A block inherits the list of its parent, and may begin or end exclusions [`NOTICE_TERMS`] ahead.
//! So a block fixes the leaders of its own term and the next two, on its branch of the chain.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::MAX_OPERATORS;

/// The engine elects a leader up to one term ahead, and a block is final up to one term late.
pub const NOTICE_TERMS: u64 = 3;

/// A set of committee indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperatorSet(u64);

const _: () = assert!(MAX_OPERATORS <= u64::BITS as usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Exclusion {
    operator: u8,
    first_term: u64,
    /// The first term that the operator may lead again, once a block has set it.
    end_term: Option<u64>,
}

/// Sorted by operator. It must be the last field of its message, because an empty list takes no
/// bytes: a block without exclusions has the encoding and the digest that earlier releases expect.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exclusions(Vec<Exclusion>);

/// Returns the most operators that may be faulty, which is also the most that may be excluded.
pub fn count_tolerated_faults(operator_count: usize) -> usize {
    (operator_count - 1) / 3
}

impl OperatorSet {
    pub fn contains(self, operator: usize) -> bool {
        operator < MAX_OPERATORS && self.0 >> operator & 1 == 1
    }

    pub fn list_members(self) -> impl Iterator<Item = usize> {
        (0..MAX_OPERATORS).filter(move |operator| self.contains(*operator))
    }
}

impl FromIterator<usize> for OperatorSet {
    fn from_iter<I: IntoIterator<Item = usize>>(operators: I) -> Self {
        let operators = operators.into_iter().filter(|operator| *operator < MAX_OPERATORS);
        Self(operators.fold(0, |bits, operator| bits | 1 << operator))
    }
}

impl Exclusions {
    pub fn list_excluded(&self, term: u64) -> OperatorSet {
        let applies =
            |it: &&Exclusion| it.first_term <= term && it.end_term.is_none_or(|end| term < end);
        self.0.iter().filter(applies).map(|it| it.operator.into()).collect()
    }

    /// Lists the operators that are excluded once every announced change has taken effect.
    pub fn get_target(&self) -> OperatorSet {
        self.list_excluded(u64::MAX)
    }

    /// Returns the list of a child block in `term` that moves toward `target`. An operator waits
    /// while the list is full, or while its previous exclusion is ending.
    pub fn build_child(&self, term: u64, target: OperatorSet, operator_count: usize) -> Self {
        let change_term = term.saturating_add(NOTICE_TERMS);
        let mut entries = self.0.clone();
        entries.retain(|entry| entry.end_term.is_none_or(|end| term < end));
        for entry in entries.iter_mut().filter(|entry| !target.contains(entry.operator.into())) {
            entry.end_term.get_or_insert(change_term);
        }
        for operator in target.list_members().map(|operator| operator as u8) {
            if entries.len() < count_tolerated_faults(operator_count)
                && let Err(index) = entries.binary_search_by_key(&operator, |it| it.operator)
            {
                entries
                    .insert(index, Exclusion { operator, first_term: change_term, end_term: None });
            }
        }
        Self(entries)
    }

    /// Whether some chain of blocks can have this list in `term`.
    pub fn is_well_formed(&self, term: u64, operator_count: usize) -> bool {
        let is_valid = |entry: &Exclusion| {
            usize::from(entry.operator) < operator_count
                && entry.first_term.max(entry.end_term.unwrap_or(0))
                    <= term.saturating_add(NOTICE_TERMS)
        };
        self.0.len() <= count_tolerated_faults(operator_count)
            && self.0.is_sorted_by(|one, next| one.operator < next.operator)
            && self.0.iter().all(is_valid)
    }
}

impl BorshSerialize for Exclusions {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for Exclusions {
    /// Reads to the end of the message.
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut entries, mut first_byte) = (Vec::new(), [0]);
        while entries.len() < MAX_OPERATORS && reader.read(&mut first_byte)? > 0 {
            entries.push(Exclusion::deserialize_reader(&mut first_byte.chain(&mut *reader))?);
        }
        Ok(Self(entries))
    }
}

#[cfg(test)]
mod tests {
    use tovana_protocol::{decode, encode};

    use super::*;

    const OPERATOR_COUNT: usize = 7;

    fn build_child<const N: usize>(
        parent: &Exclusions,
        term: u64,
        target: [usize; N],
    ) -> Exclusions {
        let child = parent.build_child(term, target.into_iter().collect(), OPERATOR_COUNT);
        assert!(child.is_well_formed(term, OPERATOR_COUNT));
        assert_eq!(decode::<Exclusions>(&encode(&child)).unwrap(), child);
        for fixed_term in term..term + NOTICE_TERMS {
            assert_eq!(child.list_excluded(fixed_term), parent.list_excluded(fixed_term));
        }
        child
    }

    #[test]
    fn a_change_takes_effect_after_the_notice_and_at_most_a_third_are_excluded() {
        let list = |it: &Exclusions, term| Vec::from_iter(it.list_excluded(term).list_members());
        let first = build_child(&Exclusions::default(), 10, [5]);
        let second = build_child(&first, 11, [2, 5, 6]);
        assert_eq!([13, 14].map(|term| list(&second, term)), [vec![5], vec![2, 5]]);

        let third = build_child(&second, 12, [2, 6]);
        assert_eq!([14, 15].map(|term| list(&third, term)), [vec![2, 5], vec![2]]);
        assert_eq!(build_child(&third, 14, [2, 5, 6]), third);
        assert_eq!(list(&build_child(&third, 15, [2, 6]), 18), [2, 6]);
        assert!(encode(&build_child(&build_child(&third, 15, []), 18, [])).is_empty());
    }

    #[test]
    fn a_list_that_no_chain_of_blocks_can_have_is_malformed() {
        let entry = |operator| Exclusion { operator, first_term: 1, end_term: None };
        for entries in [
            vec![entry(0), entry(1), entry(2)],
            vec![entry(1), entry(1)],
            vec![entry(7)],
            vec![Exclusion { first_term: 14, ..entry(0) }],
            vec![Exclusion { end_term: Some(14), ..entry(0) }],
        ] {
            assert!(!Exclusions(entries).is_well_formed(10, OPERATOR_COUNT));
        }
    }
}
