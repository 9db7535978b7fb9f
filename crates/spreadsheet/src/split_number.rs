//! Finds an unquoted `1,500` or `15,50` whose second part lands in the next column, where the
//! number of cells does not give it away.

use crate::number::parse_integer;
use crate::{AMOUNT_COLUMN, Row};

pub(crate) struct SplitNumbers<'a>(Vec<Column<'a>>);

/// The amount's column, or a required column that an ignored one follows.
#[derive(Default)]
struct Column<'a> {
    name: &'a str,
    index: usize,
    /// Whether the next column has numbers that cannot be cents, such as an identifier.
    precedes_numbers: bool,
    /// Whether one of those is too long for any part of an amount.
    precedes_long_numbers: bool,
    /// Whether a row has no number in the next column.
    precedes_text: bool,
    /// Each line number, the two cells, and what the second looks like.
    suspects: Vec<(u64, String, Continuation)>,
}

#[derive(PartialEq)]
enum Continuation {
    Thousands,
    Cents,
    /// Up to three digits, as in `15,5` and `1500,000`.
    ShortNumber,
}

impl<'a> SplitNumbers<'a> {
    pub fn new(columns: &[(&'a str, usize)]) -> Self {
        let is_ignored = |index| columns.iter().all(|(_, required)| *required != index);
        let build_column = |&(name, index)| Column { name, index, ..Column::default() };
        let can_split =
            |(name, index): &&(&str, usize)| *name == AMOUNT_COLUMN || is_ignored(index + 1);
        Self(columns.iter().filter(can_split).map(build_column).collect())
    }

    /// `text` is the row as the file has it.
    pub fn inspect_row(&mut self, row: &Row, text: &str) {
        for column in &mut self.0 {
            let get_cell = |offset| row.record.get(column.index + offset).unwrap_or_default();
            let (cell, next) = (get_cell(0), strip_currency(get_cell(1)));
            if !is_number(cell) && parse_integer(cell, None).is_err() {
                continue;
            }
            if !is_number(next) {
                column.precedes_text = true;
                continue;
            }
            // A note such as `3 days` is no identifier.
            let is_bare = next == get_cell(1);
            column.precedes_text |= !is_bare;
            let continuation = match (next.find('.').unwrap_or(next.len()), next.len()) {
                (3, _) if cell.len() <= 3 => Continuation::Thousands,
                (_, 2) => Continuation::Cents,
                _ if next == "000" => Continuation::Thousands,
                (1, 1) | (3, 3) => Continuation::ShortNumber,
                _ => {
                    column.precedes_long_numbers |= is_bare;
                    continue;
                }
            };
            column.precedes_numbers |= is_bare && continuation == Continuation::ShortNumber;
            let joined = format!("{cell},{next}");
            if text.contains(&joined) || text.contains(&format!("{cell}, {next}")) {
                column.suspects.push((row.line_number, joined, continuation));
            }
        }
    }

    pub fn into_errors(self) -> Vec<(u64, String)> {
        let mut errors = Vec::new();
        for column @ Column { name, suspects, .. } in &self.0 {
            for (line_number, joined, continuation) in suspects {
                let message = format!(
                    "{name} may be all of {joined}, or only the part before the comma; put quotes \
                     around the {name}, or make it the last column"
                );
                errors.extend(column.is_ambiguous(continuation).then_some((*line_number, message)));
            }
        }
        errors
    }
}

impl Column<'_> {
    fn is_ambiguous(&self, continuation: &Continuation) -> bool {
        match continuation {
            Continuation::Thousands => true,
            _ if self.precedes_long_numbers => false,
            Continuation::Cents => self.precedes_text || !self.precedes_numbers,
            Continuation::ShortNumber => self.precedes_text,
        }
    }
}

fn is_number(cell: &str) -> bool {
    cell.split('.').all(|part| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit()))
}

/// Removes a final symbol or separate word, as in `500€` and `500 EUR`.
fn strip_currency(cell: &str) -> &str {
    match cell.split_once(char::is_whitespace) {
        Some((number, word)) if word.chars().all(char::is_alphabetic) => number,
        _ => cell.trim_end_matches(|character: char| !character.is_alphanumeric()),
    }
}
