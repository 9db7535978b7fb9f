//! `member report`: where a node's capital is, and what it has earned.

mod books;
mod format;

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use tovana_client::{Client, StatementFilter, format_time};
use tovana_node::NodeAdminClient;

use self::books::{Books, Boundary};
pub use self::format::describe_next_step;
use super::print_json;
use crate::commands::wallet::statement::DAY_MS;
use crate::output::print_result;
use crate::time_argument::parse_time_ms;

#[derive(clap::Args)]
pub struct Arguments {
    /// Count income from this day or this time, in UTC: 2027-05-01 or 2027-05-01T08:00:00Z.
    #[arg(long = "from", value_name = "DATE", value_parser = |text: &str| parse_time_ms(text, 0))]
    start_ms: Option<u64>,
    /// End after this day, or before this time.
    #[arg(long = "to", value_name = "DATE", value_parser = |text: &str| parse_time_ms(text, DAY_MS))]
    end_ms: Option<u64>,
    /// Write CSV to this file, or to standard output for "-".
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

pub async fn show_report(
    admin: &NodeAdminClient,
    Arguments { start_ms, end_ms, csv }: Arguments,
    is_json: bool,
) -> anyhow::Result<()> {
    if let Some((start_ms, end_ms)) = start_ms.zip(end_ms) {
        ensure!(start_ms < end_ms, "--from is {}, which is after --to", format_time(start_ms));
    }
    let client = Client::new(admin.get_network().await?)?;
    let treasury = admin.read_treasury().await?;
    let present = Boundary {
        cursor: client.list_takeovers().await?.get_cursor(treasury.segment_count),
        base_height: treasury.base_height.next(),
    };
    let start = find_boundary(&client, start_ms).await?.unwrap_or_default().min(present);
    let end = find_boundary(&client, end_ms).await?.unwrap_or(present).min(present);

    let account = Some(treasury.membership.address);
    let filter = StatementFilter { account, ..StatementFilter::default() };
    let mut statement = client.open_statement(filter).await?;
    let mut books = Books::open(treasury, start..end, statement.get_balance().unwrap_or_default());
    while statement.get_next_cursor() < present.cursor {
        tokio::time::timeout(client.get_timeout(), statement.wait_for_blocks())
            .await
            .context("the other nodes lack blocks that this node has")??;
        for entry in statement.read_page().await?.unwrap_or_default() {
            if entry.cursor < present.cursor {
                books.record_side_entry(&entry);
            }
        }
    }

    let report = books.close();
    match csv {
        Some(path) if path.as_os_str() == "-" => {
            print_result(format::format_csv(&report)?.trim_end())?;
        }
        Some(path) => format::write_csv(&report, &path)
            .with_context(|| format!("cannot write {}", path.display()))?,
        None if is_json => print_json(&report)?,
        None => print_result(format::format_text(&report))?,
    }
    let difference = report.reconciliation.unexplained;
    ensure!(difference == 0, "the capital differs from its history by {difference}");
    Ok(())
}

/// Base blocks carry no real time, so each belongs to the day on which the side ledger imported it.
async fn find_boundary(client: &Client, time_ms: Option<u64>) -> anyhow::Result<Option<Boundary>> {
    if time_ms.is_none() {
        return Ok(None);
    }
    let (header, takeovers) = client.find_header_with_takeovers(time_ms).await?;
    Ok(Some(header.map_or_else(Boundary::default, |header| Boundary {
        cursor: takeovers.get_cursor(header.segment_count),
        base_height: header.base_height.next(),
    })))
}
