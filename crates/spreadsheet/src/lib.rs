//! CSV files as spreadsheets save them.
//!
//! The header is the first row that names every required column, in any order and letter case. It
//! also tells the separator. Title rows above it, blank rows and other columns are ignored. A
//! value that could be read in two ways is an error, never a guess.

mod number;
mod split_number;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::Read as _;
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context as _, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use tovana_protocol::Amount;

pub use crate::number::parse_amount;
use crate::number::{convert_to_amount, parse_integer};
use crate::split_number::SplitNumbers;

const SEPARATORS: [u8; 4] = *b",;\t|";
const AMOUNT_COLUMN: &str = "amount";
const MAX_TITLE_ROWS: usize = 20;
const MAX_LISTED_ERRORS: usize = 1_000;
/// The first bytes of a ZIP archive, such as `.xlsx` and `.ods`, and of an `.xls` file.
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];
const MAX_FILE_BYTES: u64 = 4 << 30;

pub struct Row<'a> {
    /// Each required column's name and index.
    columns: &'a [(&'a str, usize)],
    record: &'a StringRecord,
    /// As a spreadsheet or an editor numbers it.
    pub line_number: u64,
}

/// Parses each row below the header. An error names the file, and the line of each bad row.
///
/// `marks_row` recognizes a cell that only a data row has, such as a payee. A line with such a cell
/// is never skipped as a title, or as part of another row's quoted cell.
pub fn read_rows<T>(
    path: &Path,
    column_names: &[&str],
    marks_row: impl Fn(&str) -> bool,
    parse_row: impl FnMut(&Row) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<T>> {
    let read_file = || {
        let byte_count = path.metadata()?.len();
        ensure!(
            byte_count <= MAX_FILE_BYTES,
            "it has {byte_count} bytes; the limit is {MAX_FILE_BYTES}"
        );
        // The metadata of a pipe or a device has no length.
        let (mut file, mut bytes) = (File::open(path)?.take(MAX_FILE_BYTES + 1), Vec::new());
        file.read_to_end(&mut bytes)?;
        ensure!(file.limit() > 0, "it exceeds the limit of {MAX_FILE_BYTES} bytes");
        ensure!(
            !WORKBOOK_SIGNATURES.iter().any(|signature| bytes.starts_with(signature)),
            "it is a workbook, such as .xlsx, .xls or .ods; save the sheet as CSV"
        );
        // Follows a byte order mark. Required columns are ASCII, so other text may be garbled.
        let (text, _, _) = encoding_rs::UTF_8.decode(&bytes);
        parse_rows(&text, column_names, marks_row, parse_row)
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

fn parse_rows<T>(
    text: &str,
    column_names: &[&str],
    marks_row: impl Fn(&str) -> bool,
    mut parse_row: impl FnMut(&Row) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<T>> {
    let find_header = |separator| {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(separator).has_headers(false).flexible(true).trim(Trim::All);
        let mut records = builder.from_reader(text.as_bytes()).into_records();
        let header = (records.by_ref().take(MAX_TITLE_ROWS).flatten()).find(|record| {
            column_names.iter().all(|name| find_column(record, name).next().is_some())
        })?;
        Some((char::from(separator), header, records))
    };
    let (separator, header, mut records) = SEPARATORS
        .into_iter()
        .find_map(find_header)
        .with_context(|| format!("no header row names the columns {}", column_names.join(", ")))?;
    let mut columns = Vec::new();
    for name in column_names {
        let [index] = find_column(&header, name).collect::<Vec<_>>()[..] else {
            bail!("the header has more than one column {name:?}");
        };
        columns.push((*name, index));
    }
    let (mut rows, mut lines) = (Vec::new(), LineCounter { text, offset: 0, line_number: 1 });
    let has_unpaired_quote = text.matches('"').count() % 2 == 1;
    let (mut errors, mut split_numbers) =
        (BTreeMap::new(), SplitNumbers::new(&columns, count_cells(&header)));
    let list_data_lines = |range: Range<usize>| {
        let is_data = |line: &&str| {
            line.split(separator).any(|cell| marks_row(cell.trim().trim_matches('"').trim()))
        };
        let lines = text[range].split(['\r', '\n']).filter(is_data);
        Vec::from_iter(lines.map(|line| line.as_ptr().addr() - text.as_ptr().addr()))
    };
    for offset in list_data_lines(0..records.reader().position().byte() as usize) {
        let message = "the row is above the header, or inside its quotes; move the header to the top, or close the quote";
        errors.insert(lines.advance_to(offset), message.to_owned());
    }
    while let Some(record) = records.next().transpose()? {
        let (start, end) = (
            record.position().map_or(0, |position| position.byte() as usize),
            records.reader().position().byte() as usize,
        );
        let line_number = lines.advance_to(start);
        if count_cells(&record) == 0 {
            continue;
        }
        let row = Row { columns: &columns, record: &record, line_number };
        split_numbers.inspect_row(&row, &text[start..end]);
        let is_multiline = text[start..end].trim().contains(['\r', '\n']);
        let has_open_quote =
            is_multiline && (has_unpaired_quote || list_data_lines(start..end).len() > 1);
        match check_row_shape(&row, &header, has_open_quote).and_then(|()| parse_row(&row)) {
            Ok(parsed) => rows.push(parsed),
            Err(error) => drop(errors.insert(line_number, format!("{error:#}"))),
        }
        if errors.len() > MAX_LISTED_ERRORS {
            break;
        }
    }
    errors.extend(split_numbers.into_errors());
    let format_error = |(line_number, error)| format!("line {line_number}: {error}");
    let mut lines: Vec<_> = errors.iter().take(MAX_LISTED_ERRORS).map(format_error).collect();
    lines.extend((errors.len() > MAX_LISTED_ERRORS).then(|| "more rows have errors".to_owned()));
    ensure!(lines.is_empty(), "{}", lines.join("\n"));
    Ok(rows)
}

/// Catches an unquoted `1,000`, and an unclosed quote, which takes in the rows below it.
fn check_row_shape(row: &Row, header: &StringRecord, has_open_quote: bool) -> anyhow::Result<()> {
    ensure!(!has_open_quote, "a quote is not closed, so its cell includes the rows below");
    // A surplus empty cell may be the last column's, moved by a separator inside a value. It is
    // only padding if that column cannot be empty.
    let is_mandatory = |(name, index): &(&str, usize)| {
        index + 1 == header.len() && [row.columns[0].0, AMOUNT_COLUMN].contains(name)
    };
    let (cell_count, column_count) =
        if row.record.len() > header.len() && !row.columns.iter().any(is_mandatory) {
            (row.record.len(), header.len())
        } else {
            (count_cells(row.record), count_cells(header))
        };
    ensure!(
        cell_count <= column_count,
        "the row has {cell_count} cells, but the header has {column_count}; check for a \
         separator inside a value"
    );
    Ok(())
}

fn count_cells(record: &StringRecord) -> usize {
    record.len() - record.iter().rev().take_while(|cell| cell.is_empty()).count()
}

fn find_column<'a>(header: &'a StringRecord, name: &'a str) -> impl Iterator<Item = usize> + 'a {
    let is_match = move |cell: &str| cell.replace([' ', '-'], "_").eq_ignore_ascii_case(name);
    header.iter().enumerate().filter(move |(_, cell)| is_match(cell)).map(|(index, _)| index)
}

/// The `csv` crate's own line numbers ignore the line ends before a record.
struct LineCounter<'a> {
    text: &'a str,
    offset: usize,
    line_number: u64,
}

impl LineCounter<'_> {
    fn advance_to(&mut self, record_offset: usize) -> u64 {
        let record = self.text[record_offset..].trim_start_matches(['\r', '\n']);
        let offset = self.text.len() - record.len();
        let skipped = &self.text[self.offset..offset];
        self.line_number += skipped.matches('\n').count().max(skipped.matches('\r').count()) as u64;
        self.offset = offset;
        self.line_number
    }
}

impl Row<'_> {
    /// Returns the trimmed cell of a required column. It is empty if the row is short.
    pub fn get_cell(&self, column: &str) -> &str {
        let index = self.columns.iter().find(|(name, _)| *name == column).map(|(_, index)| *index);
        index.and_then(|index| self.record.get(index)).unwrap_or_default()
    }

    pub fn parse_cell<T: FromStr<Err: Display>>(&self, column: &str) -> anyhow::Result<T> {
        self.parse_cell_with(column, str::parse)
    }

    pub fn parse_cell_with<T, E: Display>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> anyhow::Result<T> {
        let cell = self.get_cell(column);
        ensure!(
            !cell.is_empty(),
            "{column} is empty; fill it in, or remove the row if it is a total or a note"
        );
        parse(cell).map_err(|error| anyhow!("{column} is {cell:.80?}: {error}"))
    }

    pub fn parse_integer(&self, column: &str) -> anyhow::Result<u64> {
        let cell = self.get_cell(column);
        parse_integer(cell, None).with_context(|| format!("{column} is {cell:.80?}"))
    }

    pub fn parse_amount(&self, column: &str) -> anyhow::Result<Amount> {
        self.parse_grouped_amount(column, None)
    }

    /// With a `thousands_separator`, `1,500` or `1.500` is no longer ambiguous.
    pub fn parse_grouped_amount(
        &self,
        column: &str,
        thousands_separator: Option<char>,
    ) -> anyhow::Result<Amount> {
        let cell = self.get_cell(column);
        let amount = parse_integer(cell, thousands_separator).and_then(convert_to_amount);
        amount.with_context(|| format!("{column} is {cell:.80?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_payments(text: &str) -> anyhow::Result<Vec<(String, u64)>> {
        let is_payee = |cell: &str| matches!(cell, "a" | "b" | "c" | "d");
        parse_rows(text, &["paid_to", "amount"], is_payee, |row| {
            Ok((row.get_cell("paid_to").to_owned(), row.parse_amount("amount")?.0))
        })
    }

    #[test]
    fn saved_forms_give_the_same_rows() {
        let expected = [("a".to_owned(), 1_500_000), ("b".to_owned(), 7)];
        for text in [
            "paid_to,amount\na,1500000\nb,7.0",
            "Paid To;AMOUNT\r\na;1.500.000\r\n;\r\n\r\nb;7\r\n",
            "sep=\t\nMay, 2027\n\nname\tamount\tpaid-to\t\nAnn\t1\u{a0}500\u{a0}000\t a \
             \t\nBo\t7\tb",
            "\"paid_to\",\"amount\"\r\"a\",\"1,500,000\"\r\"b\",\"7\"\r",
        ] {
            assert_eq!(parse_payments(text).unwrap(), expected, "{text:?}");
        }
    }

    #[test]
    fn ambiguous_values_name_their_line() {
        for amount in [
            "\"1,500\"",
            "1,500",
            "1.500",
            "15.00",
            "1E+06",
            "-5",
            "0",
            "",
            "$5",
            "1 50",
            "\"500\n250\"",
        ] {
            let error = parse_payments(&format!("paid_to,amount\r\n\r\na,1\r\nb,{amount}\r\n"));
            assert!(format!("{:#}", error.unwrap_err()).starts_with("line 4: "), "{amount}");
        }
    }

    #[test]
    fn amount_that_may_continue_in_the_next_column_is_an_error() {
        let parse_body = |rows: &str| parse_payments(&format!("paid_to,amount,note\n{rows}"));
        for row in [
            "b,1,500",
            "b,1,500,",
            "b,12,500.00",
            "b,1500,50",
            "b,1,500 euros",
            "b,1,500€",
            "b,1, 500",
            "b,15,5",
            "b,1500,000",
            "b,1 500,50",
            "b,1'500,00",
        ] {
            let error = parse_body(&format!("a,7,rent\n{row}")).unwrap_err().to_string();
            assert!(error.starts_with("line 3: amount may be"), "{error}");
        }
        for rows in ["a,\"1\",500", "a,1500,500", "a,1,500 Main Street", "a,1500,9\nb,1500,10"] {
            parse_body(rows).unwrap();
        }
        for rows in ["a,900,2027 bonus\nb,15,50", "a,900,5%\nb,1500,50", "a,1500,000", "a,15,5 EUR"]
        {
            assert!(parse_body(rows).is_err(), "{rows}");
        }
        parse_payments("paid_to;amount;note\na;1;500").unwrap();
    }

    #[test]
    fn split_amount_is_an_error_if_rows_omit_their_last_cells() {
        for text in [
            "paid_to,amount,note\na,7\nb,2,500",
            "paid_to,amount,note,team\na,7,x,y\nb,2,500",
            "paid_to,amount,note\na,7\nb,2,500EUR",
            "paid_to,amount,note\na,7,x\nb,2,500EUR",
            "paid_to,amount,note\na,7,x\nb,2,500 US$",
            "paid_to,amount,note\na,7,x\nb,2,500 Rs.",
            "paid_to,amount,note\na,7,x\nb,2 ,500",
            "paid_to,amount,note\na,7,x\nb,2,  500",
            "paid_to,amount,note\na,7\nb,2,500 per month",
            "paid_to,gross,amount,note\na,9,7\nb,2,500,900",
            "paid_to,amount,id,note\na,20,10002\nb,15,50,10001",
            "paid_to,gross,amount,note\na,9,7\nb,2,500,1900",
        ] {
            let error = parse_payments(text).expect_err(text).to_string();
            assert!(error.starts_with("line 3: "), "{text:?}: {error}");
        }
        parse_payments("paid_to,id,amount,year\na,9,7,\nb,2,500,1900").unwrap();
        parse_payments("paid_to,id,amount,note\na,9,7\nb,2,500,rent").unwrap();
    }

    #[test]
    fn payee_that_is_not_read_as_a_row_is_an_error() {
        for (text, expected) in [
            ("paid_to,amount,team\na,1,sales\nb,2,\"\nc,3,support\nd,4,\"\n", "line 3: a quote"),
            ("team,paid_to,amount\r\n\",a,1\r\n\",b,2\r\n", "line 2: a quote"),
            ("paid_to,amount,\"note\na,1,x\"\nb,2,y\n", "line 2: the row is above"),
            ("May\nAna,a,1\nName,Paid To,Amount\nZoe,b,2\n", "line 2: the row is above"),
            ("\"a\";1,500\npaid_to;amount\nb;2\n", "line 1: the row is above"),
        ] {
            let error = parse_payments(text).unwrap_err().to_string();
            assert!(error.starts_with(expected), "{text:?}: {error}");
        }
        let text = "name,paid_to,amount,note\n\"Ana\nP\",a,1,\"one\ntwo\"\nBo,b,2,\n";
        assert_eq!(parse_payments(text).unwrap().len(), 2);
    }

    #[test]
    fn separator_that_moves_an_empty_last_cell_is_an_error() {
        for text in [
            "paid_to,name,id,amount,note\na,Perez, Ana,904417,1500,\n",
            "paid_to,amount,note\na,15,5,\n",
        ] {
            let error = parse_payments(text).unwrap_err().to_string();
            assert!(error.starts_with("line 2: the row has"), "{text:?}: {error}");
        }
        assert_eq!(parse_payments("paid_to,amount\na,1,,\n").unwrap().len(), 1);
    }

    #[test]
    fn amount_that_may_continue_in_a_required_column_is_an_error() {
        let text = "paid_to,amount,invoice,note\na,1,500,INV-2\n";
        let error = parse_rows(text, &["paid_to", "amount", "invoice"], |_| false, |_| Ok(()));
        assert!(error.unwrap_err().to_string().starts_with("line 2: amount may be"));
    }

    #[test]
    fn every_bad_row_is_reported() {
        let error =
            parse_payments("paid_to,amount\na,x\nb,1\nc,0\nd,1,2\n").unwrap_err().to_string();
        let prefixes: Vec<_> = error.lines().map(|line| &line[..6]).collect();
        assert_eq!(prefixes, ["line 2", "line 4", "line 5"]);
    }

    #[test]
    fn missing_and_repeated_columns_are_errors() {
        assert!(parse_payments("a,1\n").is_err());
        assert!(parse_payments("paid_to,amount,Amount\na,1,2\n").is_err());
    }
}
