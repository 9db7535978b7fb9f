//! The options that several paying commands share.

use std::convert::Infallible;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use tovana_client::Client;
use tovana_spreadsheet::{Row, read_rows};
use tovana_wallet::{Kind, Payee, Request, Terms};

#[derive(clap::Args)]
pub struct IdentityOptions {
    /// Pay once under this key, however often and wherever the command runs.
    #[arg(long, visible_alias = "name", value_name = "TEXT")]
    pub idempotency_key: Option<String>,
    /// Make a second payment, although an equal one without a name is unfinished, or may have paid
    /// this file. A repeat under --name is still paid once.
    #[arg(long)]
    pub new: bool,
}

#[derive(clap::Args)]
pub struct ReferenceOption {
    /// Public text for the payee, such as an invoice number: up to 256 bytes.
    #[arg(long, value_name = "TEXT")]
    pub reference: Option<String>,
}

/// How `send` and `withdraw` read a file. `clap` waives `requires` when the required option conflicts
/// with a given one, so each option also names those conflicts.
#[derive(clap::Args)]
pub struct FileOptions {
    /// Pay each row of this CSV, once for each --name. Its columns are amount, and recipient for
    /// `send` or destination for `withdraw`.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["amount", "all"])]
    pub file: Option<PathBuf>,
    /// Read "1,500" or "1.500" in the file as 1500. Without it, such an amount is an error.
    #[arg(long, value_name = "CHARACTER", requires = "file", conflicts_with_all = ["amount", "all"], value_parser = parse_separator)]
    thousands_separator: Option<char>,
    /// Take each row's public reference from this column.
    #[arg(long, value_name = "NAME", requires = "file", conflicts_with_all = ["amount", "all", "reference"], value_parser = parse_column_name)]
    reference_column: Option<String>,
}

impl IdentityOptions {
    pub fn build_request(&self, kind: Kind, rows: Vec<Terms>) -> Request {
        let (key, allows_equal) = (self.idempotency_key.clone(), self.new);
        Request { key, allows_equal, ..Request::new(kind, rows) }
    }
}

impl ReferenceOption {
    pub fn get_text(&self) -> String {
        self.reference.clone().unwrap_or_default()
    }
}

impl FileOptions {
    /// Returns `None` without `--file`. `reference` applies if no column is named.
    pub fn read_payments(
        &self,
        client: &Client,
        (identity, reference): (&IdentityOptions, &ReferenceOption),
        payee_column: &str,
        parse_payee: fn(&str) -> anyhow::Result<Payee>,
    ) -> anyhow::Result<Option<Vec<Terms>>> {
        let Some(path) = &self.file else { return Ok(None) };
        let (reference_column, reference) =
            (self.reference_column.as_deref(), reference.get_text());
        let columns: Vec<_> =
            [payee_column, "amount"].into_iter().chain(reference_column).collect();
        let is_payee = |cell: &str| parse_payee(cell).is_ok();
        let rows = read_rows(path, &columns, is_payee, |row: &Row| {
            let payee = row.parse_cell_with(payee_column, parse_payee)?;
            let amount = row.parse_grouped_amount("amount", self.thousands_separator)?;
            let reference = reference_column.map_or(&*reference, |column| row.get_cell(column));
            ensure!(
                !reference.contains(char::REPLACEMENT_CHARACTER),
                "the reference is {reference:.80?}; save the file as UTF-8"
            );
            client.check_reference(reference)?;
            Ok(Terms { payee, amount, reference: reference.to_owned() })
        })?;
        ensure!(!rows.is_empty(), "{} has no rows", path.display());
        if identity.idempotency_key.is_none() {
            bail!(
                "nothing was sent: --file needs a --name, such as --name 2027-05, under which it is \
                 paid once. If an earlier release has begun this file without a name, run `tovana \
                 wallet resume` instead"
            );
        }
        Ok(Some(rows))
    }
}

/// Returns the form in which the header's cells are compared.
fn parse_column_name(text: &str) -> Result<String, Infallible> {
    Ok(text.trim().replace([' ', '-'], "_"))
}

fn parse_separator(text: &str) -> Result<char, &'static str> {
    let separator = text.parse().ok().filter(|separator| matches!(separator, ',' | '.'));
    separator.ok_or("expected a comma or a period; spaces and apostrophes need no option")
}
