//! The options that give a payment a reference and an idempotency key.

use std::convert::Infallible;
use std::path::Path;

use anyhow::ensure;
use tovana_client::{Client, IdempotencyKey, PaymentLabel};
use tovana_protocol::Amount;
use tovana_spreadsheet::{Row, read_rows};

use super::FileOptions;
use super::session::Session;

#[derive(clap::Args)]
pub struct LabelOptions {
    /// Public text for the recipient, such as an invoice number: up to 256 bytes. Needs era 2.
    #[arg(long, value_name = "TEXT")]
    pub reference: Option<String>,
    /// Pay once under this key, however often and wherever the command runs. Needs era 2.
    #[arg(long, value_name = "TEXT")]
    pub idempotency_key: Option<String>,
}

impl LabelOptions {
    pub async fn check_key_text(&self, session: &Session) -> anyhow::Result<()> {
        let Some(text) = &self.idempotency_key else { return Ok(()) };
        let client = session.get_client()?;
        Ok(client.check_key_text(session.load_key_file()?.address, text).await?)
    }

    pub fn build_label(&self, client: &Client) -> anyhow::Result<PaymentLabel> {
        let key = self.idempotency_key.as_deref().map(IdempotencyKey::from_text).transpose()?;
        let label = PaymentLabel { reference: self.reference.clone().unwrap_or_default(), key };
        Ok(client.check_label(&label).map(|()| label)?)
    }
}

impl FileOptions {
    /// Returns each row's payee, amount and reference. `reference` applies if no column is named.
    pub fn read_payments<Payee>(
        &self,
        client: &Client,
        path: &Path,
        reference: &str,
        payee_column: &str,
        parse_payee: fn(&str) -> anyhow::Result<Payee>,
    ) -> anyhow::Result<Vec<(Payee, Amount, String)>> {
        let reference_column = self.reference_column.as_deref();
        let columns: Vec<_> =
            [payee_column, "amount"].into_iter().chain(reference_column).collect();
        let is_payee = |cell: &str| parse_payee(cell).is_ok();
        read_rows(path, &columns, is_payee, |row: &Row| {
            let payee = row.parse_cell_with(payee_column, parse_payee)?;
            let amount = row.parse_grouped_amount("amount", self.thousands_separator)?;
            let reference = reference_column.map_or(reference, |column| row.get_cell(column));
            ensure!(
                !reference.contains(char::REPLACEMENT_CHARACTER),
                "the reference is {reference:.80?}; save the file as UTF-8"
            );
            client.check_reference(reference)?;
            Ok((payee, amount, reference.to_owned()))
        })
    }
}

/// Returns the form in which the header's cells are compared.
pub fn parse_column_name(text: &str) -> Result<String, Infallible> {
    Ok(text.trim().replace([' ', '-'], "_"))
}

pub fn parse_separator(text: &str) -> Result<char, &'static str> {
    let separator = text.parse().ok().filter(|separator| matches!(separator, ',' | '.'));
    separator.ok_or("expected a comma or a period; spaces and apostrophes need no option")
}
