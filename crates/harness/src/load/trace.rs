//! A recorded schedule: CSV with the columns `offset_ms,operation,sender,recipient,amount`.

use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use tovana_spreadsheet::{Row, read_rows};

use super::{Request, RequestKind};

const COLUMNS: [&str; 5] = ["offset_ms", "operation", "sender", "recipient", "amount"];
const MAX_OFFSET_MS: f64 = 1e10;

/// Returns the requests in order of offset. Rows with equal offsets keep their order.
pub fn read_trace(path: &Path, account_count: u64) -> anyhow::Result<Vec<Request>> {
    let is_operation = |cell: &str| {
        ["transfer", "deposit", "withdraw"].iter().any(|name| cell.eq_ignore_ascii_case(name))
    };
    let mut requests =
        read_rows(path, &COLUMNS, is_operation, |row| parse_request(row, account_count))?;
    ensure!(!requests.is_empty(), "{} has a header and no rows", path.display());
    requests.sort_by_key(|request| request.offset);
    Ok(requests)
}

fn parse_request(row: &Row, account_count: u64) -> anyhow::Result<Request> {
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
    Ok(Request {
        offset: Duration::from_secs_f64(offset_ms / 1e3),
        kind,
        sender: parse_account("sender")?,
        amount: row.parse_amount("amount")?,
    })
}
