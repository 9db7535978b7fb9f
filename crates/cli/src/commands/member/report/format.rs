//! A report as text and as CSV, which have the same rows.

use std::io::Write as _;
use std::path::Path;

use tovana_keys::format_base_address;
use tovana_node::treasury::{Holding, PaymentRequest};
use tovana_protocol::BaseHeight;
use tovana_storage::{match_prefix, open_output_file};

use super::books::{Movements, Reconciliation, Report, Sums};

const CSV_COLUMNS: [&str; 5] = ["section", "item", "amount", "due_height", "next_step"];

struct Section<'a> {
    name: &'static str,
    title: String,
    rows: Vec<Row<'a>>,
}

struct Row<'a> {
    item: String,
    amount: i128,
    holding: Option<&'a Holding>,
}

pub fn format_text(report: &Report) -> String {
    let mut text = report.address.to_string();
    for Section { title, rows, .. } in list_sections(report) {
        text += &format!("\n\n{title}");
        for Row { item, amount, holding } in rows {
            let next_step = holding.map(describe_next_step).unwrap_or_default();
            text += format!("\n  {item:<19}{amount:>20}  {next_step}").trim_end();
        }
    }
    text
}

pub fn format_csv(report: &Report) -> anyhow::Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(CSV_COLUMNS)?;
    for Section { name, rows, .. } in list_sections(report) {
        for Row { item, amount, holding } in rows {
            let due_height: Option<BaseHeight> = holding.and_then(|holding| holding.due_height);
            let next_step = holding.map(|holding| &holding.next_step);
            writer.serialize((name, item, amount, due_height, next_step))?;
        }
    }
    Ok(String::from_utf8(writer.into_inner()?)?)
}

pub fn write_csv(report: &Report, path: &Path) -> anyhow::Result<()> {
    let text = format_csv(report)?;
    Ok(open_output_file(path, match_prefix(CSV_COLUMNS.join(",")))?.write_all(text.as_bytes())?)
}

pub fn describe_next_step(Holding { due_height, next_step, .. }: &Holding) -> String {
    match due_height {
        Some(height) => format!("at base height {height} {next_step}"),
        None => next_step.clone(),
    }
}

fn list_sections(report: &Report) -> impl Iterator<Item = Section<'_>> {
    let Reconciliation { contributions, income, stake_losses, unexplained, capital } =
        report.reconciliation;
    let holdings = report.capital.iter().map(|holding| Row {
        holding: Some(holding),
        ..build_row(holding.location, holding.amount.0.into())
    });
    let (start, end) = (report.period.start.base_height, report.period.end.base_height);
    let reconciliation = [
        ("contributions", contributions),
        ("income", income),
        ("stake_losses", stake_losses),
        ("unexplained", unexplained),
        ("capital", capital),
    ];
    let payments = report.unreported_payments.iter().map(|payment| {
        let address = match payment.request {
            PaymentRequest::Side { recipient, .. } => recipient.to_string(),
            PaymentRequest::Base { destination, .. } => format_base_address(destination),
        };
        build_row(format!("{} to {address}", payment.id), payment.amount.0.into())
    });
    let payment_section = Section {
        name: "unreported_payments",
        title: "UNREPORTED PAYMENTS, which `member resume ID` finishes without paying twice".into(),
        rows: payments.collect(),
    };
    [
        (
            "capital",
            format!("CAPITAL at base height {}", report.base_height),
            holdings.chain([build_row("total", capital)]).collect(),
        ),
        (
            "income",
            format!("INCOME AND COSTS from base height {start} to before {end}"),
            list_sums(&report.income).chain([build_row("net", report.net_income)]).collect(),
        ),
        ("base_ledger", "BASE COINS in that period".into(), list_movements(&report.base_ledger)),
        ("side_ledger", "SIDE BALANCE in that period".into(), list_movements(&report.side_ledger)),
        (
            "reconciliation",
            "RECONCILIATION since genesis".into(),
            reconciliation.map(|(item, amount)| build_row(item, amount)).into(),
        ),
    ]
    .map(|(name, title, rows)| Section { name, title, rows })
    .into_iter()
    .chain(Some(payment_section).filter(|section| !section.rows.is_empty()))
}

fn list_movements(Movements { opening, changes, closing }: &Movements) -> Vec<Row<'_>> {
    let rows = [build_row("opening", *opening)].into_iter().chain(list_sums(changes));
    rows.chain([build_row("closing", *closing)]).collect()
}

fn list_sums(sums: &Sums) -> impl Iterator<Item = Row<'_>> {
    sums.iter().map(|(item, amount)| build_row(item, *amount))
}

fn build_row<'a>(item: impl ToString, amount: i128) -> Row<'a> {
    Row { item: item.to_string(), amount, holding: None }
}
