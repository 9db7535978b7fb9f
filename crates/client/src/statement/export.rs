//! A statement as CSV.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use tovana_keys::format_base_address;

use crate::api::{BalanceChange, StatementEntry};

const COLUMNS: [&str; 13] = [
    "time",
    "account",
    "kind",
    "credit",
    "debit",
    "fee",
    "balance",
    "counterparty",
    "reference",
    "nonce",
    "operation_id",
    "txid",
    "cursor",
];
/// Without it, Excel reads a reference in the system's code page.
const BYTE_ORDER_MARK: &str = "\u{feff}";

pub struct StatementCsv<W: Write>(csv::Writer<W>);

/// Opens `path` for a [`StatementCsv`]. Fails if it holds anything but an earlier statement.
#[cfg(not(target_family = "wasm"))]
pub fn open_statement_file(path: &std::path::Path) -> io::Result<std::fs::File> {
    use tovana_storage::{match_prefix, open_output_file};

    open_output_file(path, match_prefix(BYTE_ORDER_MARK.to_owned() + &COLUMNS.join(",")))
}

impl<W: Write> StatementCsv<W> {
    /// Writes the header row.
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(BYTE_ORDER_MARK.as_bytes())?;
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(COLUMNS)?;
        writer.flush().map(|()| Self(writer))
    }

    /// Writes a row for each entry, and flushes the output.
    pub fn write_entries(&mut self, entries: &[StatementEntry]) -> io::Result<()> {
        for StatementEntry { cursor, timestamp_ms, change, cause } in entries {
            let BalanceChange { account, kind, credit, debit, fee, balance } = change;
            let destination = cause.destination.map(format_base_address);
            self.0.write_record([
                format_time(*timestamp_ms),
                account.to_string(),
                kind.to_string(),
                credit.to_string(),
                debit.to_string(),
                fee.to_string(),
                balance.to_string(),
                destination.unwrap_or_else(|| format_optional(cause.counterparty)),
                escape_text(&cause.reference),
                format_optional(cause.nonce),
                format_optional(cause.operation_id),
                format_optional(cause.txid),
                cursor.to_string(),
            ])?;
        }
        self.0.flush()
    }
}

/// Returns RFC 3339 in UTC, to the second.
pub fn format_time(timestamp_ms: u64) -> String {
    /// The end of the year 9999, beyond which RFC 3339 has no form.
    const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_000;
    let time = UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// A stranger chooses the reference. An apostrophe keeps a spreadsheet from reading it as a formula,
/// a number or a date. One also follows each character at which another locale would start a cell.
fn escape_text(text: &str) -> String {
    text.split_inclusive([';', '\t', '\r', '\n']).flat_map(|part| ["'", part]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_stay_text_in_a_spreadsheet() {
        let escaped = ["", "=1+1", "007", "a;=1\n@b"].map(escape_text);
        assert_eq!(escaped, ["", "'=1+1", "'007", "'a;'=1\n'@b"]);
    }
}
