//! A recorded schedule: CSV with the columns `offset_ms,operation,sender,recipient,amount`.

use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use tovana_spreadsheet::{Row, read_rows};

use super::{AmountLimits, Request, RequestKind};

const COLUMNS: [&str; 5] = ["offset_ms", "operation", "sender", "recipient", "amount"];
const MAX_OFFSET_MS: f64 = 1e10;

/// Returns the requests in order of offset. Rows with equal offsets keep their order.
pub fn read_trace(
    path: &Path,
    account_count: u64,
    limits: AmountLimits,
) -> anyhow::Result<Vec<Request>> {
    let is_operation = |cell: &str| {
        ["transfer", "deposit", "withdraw"].iter().any(|name| cell.eq_ignore_ascii_case(name))
    };
    let mut requests =
        read_rows(path, &COLUMNS, is_operation, |row| parse_request(row, account_count, limits))?;
    ensure!(!requests.is_empty(), "{} has a header and no rows", path.display());
    requests.sort_by_key(|request| request.offset);
    Ok(requests)
}

fn parse_request(row: &Row, account_count: u64, limits: AmountLimits) -> anyhow::Result<Request> {
    let parse_account = |column| {
        let index = row.parse_integer(column)?;
        ensure!(
            index < account_count,
            "{column} is {index}; the devnet has {account_count} accounts"
        );
        Ok(index)
    };
    let offset_ms: f64 = row.parse_cell("offset_ms")?;
    ensure!(
        (0.0..=MAX_OFFSET_MS).contains(&offset_ms),
        "offset_ms is {offset_ms}; expected 0 to {MAX_OFFSET_MS}"
    );
    let kind = match row.get_cell("operation").to_ascii_lowercase().as_str() {
        "transfer" => RequestKind::Transfer { recipient: parse_account("recipient")? },
        "deposit" => RequestKind::Deposit,
        "withdraw" => RequestKind::Withdraw,
        other => bail!("operation is {other:?}; expected transfer, deposit or withdraw"),
    };
    let recipient = row.get_cell("recipient");
    ensure!(
        recipient.is_empty() || matches!(kind, RequestKind::Transfer { .. }),
        "recipient is {recipient:?}; expected none, because only a transfer has one"
    );
    let (sender, amount) = (parse_account("sender")?, row.parse_amount("amount")?);
    let limit = limits.clamp_amount(kind, amount);
    ensure!(amount >= limit, "amount is {amount}; a deposit needs at least {limit}");
    ensure!(amount <= limit, "amount is {amount}; a withdrawal takes at most {limit}");
    Ok(Request { offset: Duration::from_secs_f64(offset_ms / 1e3), kind, sender, amount })
}

#[cfg(test)]
mod tests {
    use tovana_protocol::Amount;

    use super::*;

    #[test]
    fn amount_outside_the_ledgers_limits_is_refused() {
        let limits = AmountLimits { min_deposit: Amount(10), max_withdrawal: Amount(90) };
        let read_row = |row: &str| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("{}\n{row}\n", COLUMNS.join(","))).unwrap();
            read_trace(file.path(), 2, limits).map_err(|error| format!("{error:#}"))
        };
        for row in ["0,deposit,0,,10", "0,withdraw,0,,90", "0,transfer,0,1,9"] {
            assert!(row.ends_with(&read_row(row).unwrap()[0].amount.to_string()));
        }
        assert!(read_row("0,deposit,0,,9").unwrap_err().contains("needs at least 10"));
        assert!(read_row("0,withdraw,0,,91").unwrap_err().contains("takes at most 90"));
    }
}
