//! `send`.

use anyhow::Context as _;
use tovana_keys::parse_recipient;
use tovana_protocol::{Address, Amount};
use tovana_spreadsheet::parse_amount;
use tovana_wallet::{Kind, Payee, Request, Terms};

use super::options::{FileOptions, IdentityOptions, ReferenceOption};
use super::payment::{Presentation, pay_request};
use super::session::Session;

#[derive(clap::Args)]
pub struct Arguments {
    /// A side ledger address, tov1…
    #[arg(required_unless_present = "file", conflicts_with = "file", value_parser = parse_recipient)]
    recipient: Option<Address>,
    /// In minor units. The fee is debited on top.
    #[arg(required_unless_present_any = ["file", "all"], value_parser = parse_amount)]
    amount: Option<Amount>,
    /// Send the whole balance, less the fee.
    #[arg(long, conflicts_with = "amount")]
    all: bool,
    #[command(flatten)]
    file: FileOptions,
    #[command(flatten)]
    identity: IdentityOptions,
    #[command(flatten)]
    reference: ReferenceOption,
    /// Make every check, show what would be paid, and send nothing.
    #[arg(long)]
    dry_run: bool,
}

impl Arguments {
    /// Whether it works in every era.
    pub fn is_plain_transfer(&self) -> bool {
        let has_label =
            self.identity.idempotency_key.is_some() || self.reference.reference.is_some();
        self.file.file.is_none() && !has_label
    }
}

pub async fn send_transfers(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { recipient, amount, all, file, identity, reference, dry_run } = arguments;
    session.load_key_file()?;
    let parse_payee = |text: &str| Ok(Payee::Account(parse_recipient(text)?));
    let rows = file.read_payments(
        &session.get_client()?,
        (&identity, &reference),
        "recipient",
        parse_payee,
    )?;
    let presentation = Presentation { is_file: rows.is_some(), is_dry_run: dry_run };
    let (amount, reference) = (amount.unwrap_or_default(), reference.get_text());
    let single = recipient.map(|it| vec![Terms { payee: Payee::Account(it), amount, reference }]);
    let rows = rows.or(single).context("expected RECIPIENT or --file")?;
    let request = Request { is_whole_balance: all, ..identity.build_request(Kind::Transfer, rows) };
    // Deriving the key from the passphrase takes about as long as connecting.
    let (engine, _) =
        tokio::join!(session.open_engine(), session.timer.run_if(true, session.connect()));
    pay_request(session, &engine?, request, presentation).await
}
