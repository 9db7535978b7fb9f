//! Finds an unquoted `1,500` or `15,50` whose second part lands in the next column, where the
//! number of cells does not give it away.

use crate::{AMOUNT_COLUMN, Row};

pub(crate) struct SplitNumbers<'a>(Vec<Column<'a>>);

/// The amount's column, or a required column that an ignored one follows.
struct Column<'a> {
    name: &'a str,
    index: usize,
    /// Whether the next column has numbers that cannot be cents, such as an identifier.
    precedes_numbers: bool,
    /// Each line number, the two cells as written, and whether the second looks like cents.
    suspects: Vec<(u64, String, bool)>,
}

impl<'a> SplitNumbers<'a> {
    pub fn new(columns: &[(&'a str, usize)]) -> Self {
        let is_ignored = |index| columns.iter().all(|(_, required)| *required != index);
        let build_column =
            |&(name, index)| Column { name, index, precedes_numbers: false, suspects: Vec::new() };
        let can_split =
            |(name, index): &&(&str, usize)| *name == AMOUNT_COLUMN || is_ignored(index + 1);
        Self(columns.iter().filter(can_split).map(build_column).collect())
    }

    /// `text` is the row as the file has it.
    pub fn inspect_row(&mut self, row: &Row, text: &str) {
        let is_number = |cell: &&str| {
            cell.split('.')
                .all(|part| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit()))
        };
        for column in &mut self.0 {
            let get_number = |index| row.record.get(index).filter(is_number);
            let (Some(cell), Some(next)) = (get_number(column.index), get_number(column.index + 1))
            else {
                continue;
            };
            let is_group = cell.len() <= 3 && next.find('.').unwrap_or(next.len()) == 3;
            let (is_cents, joined) = (next.len() == 2, format!("{cell},{next}"));
            if !is_group && !is_cents {
                column.precedes_numbers = true;
            } else if text.contains(&joined) {
                column.suspects.push((row.line_number, joined, is_cents));
            }
        }
    }

    pub fn into_errors(self) -> Vec<(u64, String)> {
        let mut errors = Vec::new();
        for Column { name, precedes_numbers, suspects, .. } in self.0 {
            for (line_number, joined, is_cents) in suspects {
                let message = format!(
                    "{name} may be all of {joined}, or only the part before the comma; put quotes \
                     around the {name}, or make it the last column"
                );
                errors.extend((!(is_cents && precedes_numbers)).then_some((line_number, message)));
            }
        }
        errors
    }
}
