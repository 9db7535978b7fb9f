//! Finds an unquoted `1,500` or `15,50` whose second part lands in the next column, where the
//! number of cells does not give it away.

use crate::number::parse_integer;
use crate::{AMOUNT_COLUMN, Row};

pub(crate) struct SplitNumbers<'a> {
    columns: Vec<Column<'a>>,
    column_count: usize,
    /// Whether a row omits its last cells. A row with a surplus comma can then look complete.
    has_short_row: bool,
}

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
    /// Three digits that start a longer text, or an amount that may be the end of the cell before it.
    UnlikelyThousands,
}

impl<'a> SplitNumbers<'a> {
    pub fn new(columns: &[(&'a str, usize)], column_count: usize) -> Self {
        let is_ignored = |index| columns.iter().all(|(_, required)| *required != index);
        let build_column = |&(name, index)| Column { name, index, ..Column::default() };
        let can_split =
            |(name, index): &&(&str, usize)| *name == AMOUNT_COLUMN || is_ignored(index + 1);
        let columns = columns.iter().filter(can_split).map(build_column).collect();
        Self { columns, column_count, has_short_row: false }
    }

    /// `text` is the row as the file has it.
    pub fn inspect_row(&mut self, row: &Row, text: &str) {
        self.has_short_row |= row.record.len() < self.column_count;
        for column in &mut self.columns {
            let get_cell = |offset| row.record.get(column.index + offset).unwrap_or_default();
            let (cell, next_cell) = (get_cell(0), get_cell(1));
            let next = strip_currency(next_cell);
            let mut add_suspect = |first: &str, second: &str, continuation| {
                if has_unquoted_pair(text, first, second) {
                    let joined = format!("{first},{second}");
                    column.suspects.push((row.line_number, joined, continuation));
                }
            };
            if !is_number(cell) && parse_integer(cell, None).is_err() {
                continue;
            }
            let previous = column.index.checked_sub(1).and_then(|index| row.record.get(index));
            let previous = previous.filter(|_| parse_integer(next_cell, None).is_ok());
            for (first, second) in [(previous.unwrap_or_default(), cell), (cell, next)] {
                let digit_count = second.bytes().take_while(u8::is_ascii_digit).count();
                if is_number(first) && first.len() <= 3 && digit_count == 3 {
                    add_suspect(first, &second[..3], Continuation::UnlikelyThousands);
                }
            }
            if !is_number(next) {
                column.precedes_text = true;
                continue;
            }
            // A note such as `3 days` is no identifier.
            let is_bare = next == next_cell;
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
            add_suspect(cell, next, continuation);
        }
    }

    pub fn into_errors(self) -> Vec<(u64, String)> {
        let mut errors = Vec::new();
        for column @ Column { name, suspects, .. } in &self.columns {
            for (line_number, joined, continuation) in suspects {
                let message = match continuation {
                    Continuation::UnlikelyThousands => format!(
                        "{joined} may be one number, because some rows have fewer cells than the \
                         header; put quotes around the {name}, or give every row all its cells"
                    ),
                    _ => format!(
                        "{name} may be all of {joined}, or only the part before the comma; put \
                         quotes around the {name}, or make it the last column"
                    ),
                };
                if column.is_ambiguous(continuation, self.has_short_row) {
                    errors.push((*line_number, message));
                }
            }
        }
        errors
    }
}

impl Column<'_> {
    fn is_ambiguous(&self, continuation: &Continuation, has_short_row: bool) -> bool {
        match continuation {
            Continuation::Thousands => true,
            _ if has_short_row => true,
            Continuation::UnlikelyThousands => false,
            _ if self.precedes_long_numbers => false,
            Continuation::Cents => self.precedes_text || !self.precedes_numbers,
            Continuation::ShortNumber => self.precedes_text,
        }
    }
}

fn is_number(cell: &str) -> bool {
    cell.split('.').all(|part| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit()))
}

/// Whether only a comma and white space separate `first` from `second` somewhere in `text`.
fn has_unquoted_pair(text: &str, first: &str, second: &str) -> bool {
    text.match_indices(',').any(|(index, _)| {
        text[..index].trim_end().ends_with(first)
            && text[index + 1..].trim_start().starts_with(second)
    })
}

/// Removes one final symbol or word, as in `500€`, `500EUR` and `500 US$`.
fn strip_currency(cell: &str) -> &str {
    cell.trim_end_matches(|it: char| !it.is_ascii_digit() && !it.is_whitespace()).trim_end()
}
